//! Mallory has the id of one of Alice's directories, and tries it where or when its path is closed.

use tidewater_protocol::read::{List, ListRemoved, Listed, Locate, Lookup, Scope, StatDir, When};
use tidewater_protocol::write::{Change, Onto, Outcome, Removed};
use tidewater_protocol::{FsError, Inode, Timed};

use super::user::{ALICE, Mallory, put};
use super::*;

const NO_STORAGE: &str = "--regions 2 --meta-nodes 1 --storage-nodes 0 --shards 4";

fn name(name: &str) -> Name {
    Name::new(name).unwrap()
}

fn chmod(mode: u16) -> Change {
    Change { mode: Some(mode), ..Change::default() }
}

impl Mallory {
    /// What a lookup of `f`, a listing and a stat of `dir` come to.
    async fn reads(&self, dir: DirId, when: When) -> [Result<(), FsError>; 3] {
        let scope = || Scope { when, ..self.scope(Resolved::handle(dir)) };
        let lookup = self.ask(&Lookup { scope: scope(), name: name("f"), is_of_walk: false }).await;
        let list = self.ask(&List { scope: scope(), after: None, limit: 9 }).await;
        let stat = self.ask(&StatDir { scope: scope() }).await;
        [
            lookup.unwrap().value.map(drop),
            list.unwrap().value.map(drop),
            stat.unwrap().value.map(drop),
        ]
    }

    /// Sends `op` anew while its path is stale, as a client does. Returns the last request too.
    async fn write(&self, op: Op) -> (Mutate, Outcome) {
        loop {
            let request = self.request(op.clone());
            let outcome = self.ask(&request).await.unwrap();
            if outcome.value != Err(FsError::StalePath) {
                return (request, outcome);
            }
        }
    }

    async fn removed(
        &self,
        dir: DirId,
    ) -> Vec<(Time, Name, Option<tidewater_client::Bulk>, Listed)> {
        let call = ListRemoved {
            scope: self.scope(Resolved::handle(dir)),
            only: None,
            after: None,
            with_purged: false,
            with_moved: false,
        };
        self.ask(&call).await.unwrap().value.unwrap().entries
    }
}

/// Alice makes `/closed/mid/d`, which is open to all but for `/closed`, and saves `f` and `g` there.
async fn hide(alice: &Client) -> (DirId, Time) {
    alice.make_dir("/closed", 0o700).await.unwrap();
    alice.make_dir("/closed/mid", 0o777).await.unwrap();
    let dir = alice.make_dir("/closed/mid/d", 0o777).await.unwrap().value;
    put(alice, "/closed/mid/d/f", 0o666, 9).await;
    put(alice, "/closed/mid/d/g", 0o666, 9).await;
    (dir, alice.seen())
}

/// Alice removes `f` and replaces `g` before she `opens` the way, and removes `h` after that.
fn what_was_hidden_stays_so(opens: impl AsyncFn(&Client)) {
    let cluster = Cluster::up(NO_STORAGE);
    let alice = client_for(&cluster, &issue(&cluster, ALICE), "east");
    let (dir, hidden, f_until, open, h) = cluster.block_on(async {
        let (dir, hidden) = hide(&alice).await;
        let f_until = alice.remove((dir, "f")).await.unwrap();
        let h = put(&alice, "/closed/mid/d/h", 0o666, 9).await;
        put(&alice, "/closed/mid/d/new", 0o666, 9).await;
        alice.rename((dir, "new"), (dir, "g")).await.unwrap();
        opens(&alice).await;
        let open = alice.seen();
        alice.remove((dir, "h")).await.unwrap();
        (dir, hidden, f_until, open, h)
    });
    for mallory in Mallory::in_each_region(&cluster) {
        cluster.block_on(async {
            // The present comes first, so that the node has the open path in its cache.
            let now = [Err(FsError::NotFound), Ok(()), Ok(())];
            assert_eq!(mallory.reads(dir, When::Latest { seen: open }).await, now);
            assert_eq!(mallory.reads(dir, When::At(hidden)).await, [Err(FsError::AccessDenied); 3]);
            assert_eq!(mallory.reads(dir, When::At(open)).await, now);

            let removed = mallory.removed(dir).await;
            let [(_, only, _, Listed::File(file))] = &removed[..] else { panic!("{removed:?}") };
            assert_eq!((only, file.id), (&name("h"), h.redacted()));

            let from = Removed { dir, name: name("f"), until: f_until };
            let restore = Op::Restore { from, to: place(dir, "f"), replace: true };
            assert_eq!(mallory.attempt(restore).await, Err(FsError::NotFound));
        });
    }
    cluster.block_on(async {
        assert_eq!(alice.at(hidden).list(dir).await.unwrap().entries.len(), 2);
        assert_eq!(alice.list_removed(dir, None).await.unwrap().entries.len(), 3);
        alice.restore((dir, "f")).await.unwrap();
    });
}

#[test]
fn moving_a_directory_into_the_open_does_not_open_its_past() {
    what_was_hidden_stays_so(async |alice| _ = alice.rename("/closed/mid", "/open").await.unwrap());
}

#[test]
fn opening_an_ancestor_does_not_open_the_past_below_it() {
    what_was_hidden_stays_so(async |alice| {
        _ = alice.change("/closed", chmod(0o755)).await.unwrap()
    });
}

#[test]
fn a_region_that_lags_does_not_show_the_past_to_an_id_from_the_present() {
    let cluster = Cluster::up(NO_STORAGE);
    let alice = client_for(&cluster, &issue(&cluster, ALICE), "east");
    let (dir, _) = cluster.block_on(hide(&alice));
    let [_, west] = Mallory::in_each_region(&cluster);
    cluster.block_on(cluster.dev.cut("west")).unwrap();
    cluster.block_on(async {
        alice.remove((dir, "f")).await.unwrap();
        alice.rename("/closed/mid/d", "/open").await.unwrap();
        let latest = When::Latest { seen: Time::ZERO };
        assert_eq!(west.reads(dir, latest).await, [Err(FsError::AccessDenied); 3]);
    });
}

#[test]
fn an_id_gets_past_no_closed_ancestor_but_a_repeated_write_keeps_its_outcome() {
    let cluster = Cluster::up(NO_STORAGE);
    let alice = client_for(&cluster, &issue(&cluster, ALICE), "east");
    let (dir, _) = cluster.block_on(hide(&alice));
    for (mallory, own) in Mallory::in_each_region(&cluster).into_iter().zip(["e", "w"]) {
        cluster.block_on(async {
            let seen = alice.change("/closed", chmod(0o711)).await.unwrap();
            let (make, made) =
                mallory.write(Op::MakeDir { at: place(dir, own), mode: 0o755 }).await;
            assert!(made.value.is_ok(), "{made:?}");
            assert_eq!(mallory.reads(dir, When::Latest { seen }).await, [Ok(()); 3]);

            let seen = alice.change("/closed", chmod(0o700)).await.unwrap();
            assert_eq!(mallory.ask(&make).await, Ok(made));
            let (from, to) = (place(dir, "f"), place(DirId::ROOT, "loot"));
            let steal = Op::Move { from, to, replace: false, maybe_directory: true };
            for op in [steal, Op::Remove { at: place(dir, "g") }] {
                assert_eq!(mallory.write(op).await.1.value, Err(FsError::NotFound));
            }
            let denied = [Err(FsError::AccessDenied); 3];
            assert_eq!(mallory.reads(dir, When::Latest { seen }).await, denied);
        });
    }
}

/// Mallory learns the inode of `/top/d/f` while all is open. Then Alice `acts`, and Mallory asks what became of it.
fn locating_after(acts: impl AsyncFn(&Client)) -> [Result<(), FsError>; 2] {
    let cluster = Cluster::up(NO_STORAGE);
    let alice = client_for(&cluster, &issue(&cluster, ALICE), "east");
    let (dir, saved) = cluster.block_on(async {
        alice.make_dir("/top", 0o755).await.unwrap();
        let dir = alice.make_dir("/top/d", 0o755).await.unwrap().value;
        let saved = rewrite(&alice, "public").await;
        acts(&alice).await;
        (dir, saved)
    });
    Mallory::in_each_region(&cluster).map(|mallory| {
        let when = When::Latest { seen: alice.seen() };
        let scope = Scope { when, ..mallory.scope(Resolved::handle(dir)) };
        let (since, inode) = (saved.time, saved.value);
        let call = Locate { scope, name: name("f"), since, inode, only: None };
        cluster.block_on(mallory.ask(&call)).unwrap().value.map(drop)
    })
}

async fn rewrite(alice: &Client, text: &'static str) -> Timed<Inode> {
    let mut writer = alice.writer("/top/d/f", Onto::Overwrite).await.unwrap();
    writer.write(text).await.unwrap();
    let saved = writer.save().await.unwrap();
    Timed { time: saved.time, value: saved.value.inode }
}

#[test]
fn an_inode_does_not_lead_to_a_version_that_was_hidden_all_its_life() {
    for closed in ["/top", "/top/d"] {
        let hides = async |alice: &Client| {
            alice.change(closed, chmod(0o700)).await.unwrap();
            rewrite(alice, "secret").await;
            alice.remove("/top/d/f").await.unwrap();
            alice.change(closed, chmod(0o755)).await.unwrap();
        };
        assert_eq!(locating_after(hides), [Err(FsError::AccessDenied); 2], "{closed}");
    }
}

#[test]
fn an_inode_leads_to_a_new_name_only_in_a_directory_that_is_open() {
    for (mode, outcome) in [(0o700, Err(FsError::AccessDenied)), (0o755, Ok(()))] {
        let moves = async |alice: &Client| {
            alice.make_dir("/other", mode).await.unwrap();
            alice.rename("/top/d/f", "/other/secret").await.unwrap();
        };
        assert_eq!(locating_after(moves), [outcome; 2]);
    }
}

#[test]
fn a_user_can_locate_a_file_that_was_removed_with_its_directory() {
    let removes = async |alice: &Client| _ = alice.remove_all("/top").await.unwrap();
    assert_eq!(locating_after(removes), [Ok(()); 2]);
}
