//! Mallory, who has a user's credential, against Alice's files.

use std::time::Duration;

use tidewater_client::{Error, Id};
use tidewater_protocol::block::{BlockServiceError, ReadBlock, WriteKey};
use tidewater_protocol::by_path::ByPath;
use tidewater_protocol::read::{GetLayout, List, ListRemoved, Listed, Lookup, Scope, When};
use tidewater_protocol::write::{Change, NewContents, NewFile, Onto, Removed, SetTime};
use tidewater_protocol::{FileId, FsError, InodeNumber, RpcError, Stored};

use super::*;
use crate::harness::{PROGRAM, noise, run};

pub const ALICE: &str = "user:1001:100";
pub const MALLORY: &str = "user:1002:200:300";

/// Mallory's own connection to one metadata node.
pub struct Mallory {
    client: Client,
    node: Peer,
}

impl Mallory {
    /// In the west her writes are passed on under a node's credential.
    pub fn in_each_region(cluster: &Cluster) -> [Mallory; 2] {
        let file = issue(cluster, MALLORY);
        cluster.ok("--region west sync");
        ["east", "west"].map(|region| Mallory {
            client: client_for(cluster, &file, region),
            node: connect(cluster, &file, &format!("{region}-meta-1")),
        })
    }

    pub fn scope(&self, dir: Resolved) -> Scope {
        Scope { user: self.client.user().clone(), when: When::Latest { seen: Time::ZERO }, dir }
    }

    fn lookup(&self, Place { dir, name }: Place) -> Lookup {
        Lookup { scope: self.scope(dir), name, is_of_walk: false }
    }

    pub fn request(&self, op: Op) -> Mutate {
        request(self.client.now(), self.client.user().clone(), op)
    }

    /// Asks again while the node is not ready, as a client would.
    pub async fn ask<C: tidewater_protocol::Call>(&self, call: &C) -> Result<C::Reply, RpcError> {
        let deadline = std::time::Instant::now() + TIMEOUT;
        loop {
            match self.node.call(call).await {
                Err(failure) if failure.is_transient() && std::time::Instant::now() < deadline => {
                    tokio::time::sleep(Duration::from_millis(10)).await;
                }
                answer => return answer,
            }
        }
    }

    pub async fn attempt(&self, op: Op) -> Result<(), FsError> {
        self.ask(&self.request(op)).await.unwrap().value.map(drop)
    }
}

pub async fn put(client: &Client, path: &str, mode: u16, len: usize) -> FileId {
    let mut writer = client.create(path).await.unwrap();
    writer.set_mode(mode).write(noise(1, len)).await.unwrap();
    writer.close().await.unwrap().value
}

fn save(at: Place, id: FileId, key: Option<WriteKey>) -> Op {
    let contents = NewContents::Inline { bytes: Default::default(), crc: 0 };
    let file = NewFile { key, ..NewFile::new(id, contents) };
    Op::Save { at, file, onto: Onto::Replace }
}

#[test]
fn a_file_that_may_not_be_read_gives_away_neither_its_bytes_nor_its_id() {
    let cluster = Cluster::up(TWO_REGIONS);
    let alice = client_for(&cluster, &issue(&cluster, ALICE), "east");
    let (dir, ids, (block, at)) = cluster.block_on(async {
        let dir = alice.make_dir("/a", 0o755).await.unwrap().value;
        let mut ids = Vec::new();
        for (name, mode, len) in [("long", 0o622, 5000), ("short", 0o600, 9), ("was", 0o600, 5000)]
        {
            ids.push(put(&alice, &format!("/a/{name}"), mode, len).await);
        }
        alice.remove("/a/was").await.unwrap();
        (dir, ids, first_block(&alice, "/a/long").await)
    });
    let holder = connect(&cluster, &issue(&cluster, MALLORY), &alice.map().nodes[&at.node].name);

    for mallory in Mallory::in_each_region(&cluster) {
        cluster.block_on(async {
            mallory.client.sync().await.unwrap();
            let mut told = Vec::new();
            for (name, size) in [("long", 5000), ("short", 9)] {
                let read = mallory.lookup(place(dir, name));
                let by_id = mallory.ask(&read).await.unwrap();
                let by_path = ByPath { names: vec![Name::new("a").unwrap()], read };
                for answer in [by_id, mallory.ask(&by_path).await.unwrap().answer.unwrap()] {
                    let file = file_in(answer.value.unwrap());
                    assert_eq!(file.contents, Contents::Stored(Stored::of_size(size)));
                    told.push(file.id);
                }
            }
            let scope = || mallory.scope(Resolved::handle(dir));
            let page = mallory.ask(&List { scope: scope(), after: None, limit: 9 }).await;
            let removed = mallory
                .ask(&ListRemoved {
                    scope: scope(),
                    only: None,
                    after: None,
                    with_purged: false,
                    with_moved: false,
                })
                .await;
            let listed = page.unwrap().value.unwrap().entries.into_iter().map(|it| it.1);
            let removed = removed.unwrap().value.unwrap().entries.into_iter().map(|it| it.3);
            told.extend(listed.chain(removed).map(|listed| match listed {
                Listed::File(file) => file.id,
                Listed::Directory(_) => panic!(),
            }));
            assert_eq!(told.len(), 7);
            assert!(told.iter().all(|told| ids.iter().all(|id| id.random() != told.random())));

            let (file, seen) = (told[0], mallory.client.seen());
            assert_eq!(mallory.ask(&GetLayout::new(file, seen)).await, Ok(Err(FsError::NotFound)));
            let block = SpanId { file, ..block.span }.block(0);
            let read = ReadBlock { disk: at.disk, block, pages: 0..1 };
            assert_eq!(holder.call(&read).await, Ok(Err(BlockServiceError::Missing)));

            // It is still one file to her, and she may do with it what its permissions say.
            let stat = mallory.client.stat("/a/long").await.unwrap();
            let inode = stat.inode().unwrap();
            assert_eq!(stat.id, Id::File(ids[0].redacted()));
            assert_ne!(inode, InodeNumber::of(ids[0]), "it would confirm a guess at the id");
            let touch = Change { mtime: Some(SetTime::Now), ..Change::default() };
            mallory.client.change_file("/a/long", inode, touch).await.unwrap();
            let opened = mallory.client.get("/a/long").await;
            assert!(matches!(opened, Err(Error::FsError(FsError::AccessDenied, _))), "{opened:?}");

            // Once she may not write it either, she is told nothing that would confirm one.
            alice.chmod("/a/long", 0o600).await.unwrap();
            mallory.client.sync().await.unwrap();
            let listed = mallory.client.list("/a").await.unwrap().entries;
            let masked = ids[0].masked(inode);
            assert!(listed.iter().any(|it| matches!(it.1, Listed::File(it) if it.id == masked)));
            assert_eq!(mallory.client.stat("/a/long").await.unwrap().id, Id::File(masked));
            assert_ne!(masked, ids[0].redacted());
            alice.chmod("/a/long", 0o622).await.unwrap();
        });
    }
}

#[test]
fn a_request_can_claim_no_other_user_group_or_file() {
    let cluster = Cluster::up("--regions 2 --meta-nodes 1 --storage-nodes 0 --shards 2");
    let alice = client_for(&cluster, &issue(&cluster, ALICE), "east");
    let hers = cluster.block_on(put(&alice, "/hers", 0o644, 0));
    for mallory in Mallory::in_each_region(&cluster) {
        cluster.block_on(async {
            let claims = [(0, 200, &[300][..]), (1001, 200, &[300]), (1002, 200, &[100, 300])];
            // The last would make her a stranger to what her own group is shut out of.
            for (uid, gid, groups) in claims.into_iter().chain([(1002, 300, &[][..])]) {
                let user = User { uid, gid, groups: groups.to_vec() };
                let mut read = mallory.lookup(place(DirId::ROOT, "hers"));
                let mut write = mallory.request(Op::Remove { at: place(DirId::ROOT, "hers") });
                (read.scope.user, write.user) = (user.clone(), user);
                assert_eq!(mallory.ask(&read).await, Err(RpcError::Forbidden));
                assert_eq!(mallory.ask(&write).await, Err(RpcError::Forbidden));
            }
            let key = mallory.client.new_key();
            for key in [None, Some(key)] {
                let twin = mallory.request(save(place(DirId::ROOT, "twin"), hers, key));
                assert_eq!(mallory.ask(&twin).await, Err(RpcError::Forbidden));
            }
        });
    }
}

#[test]
fn to_know_the_id_of_a_closed_directory_opens_nothing() {
    let cluster = Cluster::up("--regions 2 --meta-nodes 1 --storage-nodes 0 --shards 2");
    let alice = client_for(&cluster, &issue(&cluster, ALICE), "east");
    let (dir, until) = cluster.block_on(async {
        let dir = alice.make_dir("/a", 0o700).await.unwrap().value;
        alice.make_dir("/a/open", 0o777).await.unwrap();
        put(&alice, "/a/f", 0o666, 9).await;
        put(&alice, "/a/was", 0o666, 9).await;
        (dir, alice.remove("/a/was").await.unwrap())
    });
    for mallory in Mallory::in_each_region(&cluster) {
        cluster.block_on(async {
            let claimed = Resolved { id: dir, via: vec![DirId::ROOT], at: Time::MAX };
            for way in [Resolved::handle(dir), claimed] {
                let at = Place { dir: way.clone(), name: Name::new("f").unwrap() };
                let scope = || mallory.scope(way.clone());
                let list = List { scope: scope(), after: None, limit: 9 };
                let history = ListRemoved {
                    scope: scope(),
                    only: None,
                    after: None,
                    with_purged: false,
                    with_moved: false,
                };
                let (key, loot) = (mallory.client.new_key(), place(DirId::ROOT, "loot"));
                let own = FileId::new(alice.map().shards.of(dir), until, key.id_part());
                let from = Removed { dir, name: Name::new("was").unwrap(), until };
                let change = Change { mode: Some(0o777), ..Change::default() };
                let (to, replace, maybe_directory) = (loot.clone(), false, true);
                let mut answers = vec![
                    mallory.ask(&mallory.lookup(at.clone())).await.unwrap().value.map(drop),
                    mallory.ask(&list).await.unwrap().value.map(drop),
                    mallory.ask(&history).await.unwrap().value.map(drop),
                ];
                for op in [
                    Op::Remove { at: at.clone() },
                    Op::Move { from: at.clone(), to, replace, maybe_directory },
                    save(at, own, Some(key)),
                    Op::ChangeDir { dir: way.clone(), change },
                ] {
                    answers.push(mallory.attempt(op).await);
                }
                let restore = Op::Restore { from, to: loot, replace };
                assert_eq!(mallory.attempt(restore).await, Err(FsError::NotFound));
                let refusals =
                    [FsError::AccessDenied, FsError::NotPermitted, FsError::StalePath].map(Err);
                assert!(answers.iter().all(|answer| refusals.contains(answer)), "{answers:?}");
            }
            let names = ["a", "open"].map(|name| Name::new(name).unwrap()).into();
            let walk = ByPath { names, read: mallory.lookup(place(DirId::ROOT, "f")) };
            let walked = mallory.ask(&walk).await.unwrap();
            assert_eq!((walked.dirs.value, walked.answer), (vec![dir], None));
        });
    }
}

#[test]
fn a_time_in_the_far_future_moves_no_clock() {
    let cluster = Cluster::up("--regions 2 --meta-nodes 1 --storage-nodes 0 --shards 2");
    let future = cluster.client("east").now() + Duration::from_secs(365 * 24 * 60 * 60);
    for mallory in Mallory::in_each_region(&cluster) {
        cluster.block_on(async {
            let make = mallory.request(Op::MakeDir { at: place(DirId::ROOT, "d"), mode: 0 });
            let dated = Mutate { id: RequestId { first_sent: future, ..make.id }, ..make.clone() };
            assert_eq!(mallory.ask(&dated).await, Err(RpcError::Expired));
            assert!(mallory.node.call(&Mutate { seen: future, ..make }).await.is_err());
            let mut read = mallory.lookup(place(DirId::ROOT, "d"));
            read.scope.when = When::At(future);
            assert!(mallory.node.call(&read).await.is_err());
        });
    }
    assert!(cluster.block_on(cluster.client("west").make_dir("/d", 0)).unwrap().time < future);
}

#[test]
fn a_name_cannot_command_the_terminal_of_whoever_lists_it() {
    const NAME: &str = "\x1b]0;owned\x07";
    let cluster = Cluster::up("--regions 1 --meta-nodes 1 --storage-nodes 0 --shards 2");
    cluster.put(&format!("/{NAME}"), "");
    let mut terminal = std::process::Command::new("python3");
    terminal.args(["-c", "import pty, sys; pty.spawn(sys.argv[1:])", PROGRAM, "ls", "/"]);
    terminal.env("TIDEWATER_CLUSTER", cluster.local("tw/cluster.toml"));
    assert_eq!(String::from_utf8_lossy(&run(terminal, &[]).stdout).trim(), "?]0;owned?");
    assert_eq!(cluster.ok("ls /").trim_end(), NAME);
    cluster.fails(&format!("rmdir /{NAME}"), 1, "/?]0;owned?");
}

#[test]
fn the_mode_of_a_link_lets_nobody_hold_its_name() {
    let cluster = Cluster::up("--regions 1 --meta-nodes 1 --storage-nodes 0 --shards 2");
    let [alice, mallory] =
        [ALICE, MALLORY].map(|role| client_for(&cluster, &issue(&cluster, role), "east"));
    cluster.block_on(async {
        alice.make_dir("/a", 0o755).await.unwrap();
        alice.symlink("one", "/a/current").await.unwrap();
        let paused = mallory.pause("/a/current").await;
        alice.remove("/a/current").await.unwrap();
        let made = alice.symlink("two", "/a/current").await;
        assert!(paused.is_err() && made.is_ok(), "a stranger held the name: {made:?}");
    });
}
