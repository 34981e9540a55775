//! Unfinished versions are their writers' alone, change nothing that is listed, and are cared for like any file.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join;
use tidewater_client::{Client, Error, FsError, History, Onto, Snapshots, Time, User, WriteKey};
use tidewater_protocol::read::{Scope, When};
use tidewater_protocol::registry::StoragePolicy;
use tidewater_protocol::unfinished::{ListUnfinished, MAX_PER_NAME};
use tidewater_protocol::{Name, RegionId, Resolved, Role};
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::Shape;
use tidewater_simulator::faults::{Fault, Nemesis};

use crate::shelf::{contents, violation};
use crate::{EAST, Shelf, WEST, check, pass_s, shape};

type Result<T> = tidewater_client::Result<T>;

async fn user(shelf: &Shelf<'_>, region: RegionId, uid: u32) -> Client {
    let user = User { uid, gid: uid, groups: Vec::new() };
    let caller = shelf.cluster.caller_as(region, Role::User(user.clone())).await.unwrap();
    let client = caller.client.as_user(user);
    client.sync().await.unwrap();
    client
}

async fn keep_with(client: &Client, path: &str, key: WriteKey, bytes: Bytes) -> Result<()> {
    let mut writer =
        client.writer_with(path, Onto::Unfinished, client.secret_with(key), Time::ZERO).await?;
    writer.write(bytes).await?;
    writer.close().await.map(drop)
}

async fn keep(client: &Client, path: &str, bytes: impl Into<Bytes>) -> Result<()> {
    keep_with(client, path, client.new_key(), bytes.into()).await
}

async fn newest(client: &Client, path: &str) -> Result<Bytes> {
    History::of(client, path).await?.open_unfinished().await?.read_to_end().await
}

/// The size of each version, and whether it is unfinished.
async fn versions(client: &Client, path: &str) -> Vec<(u64, bool)> {
    let all = History::of(client, path).await.unwrap().versions().await.unwrap();
    all.iter().map(|it| (it.size, it.is_unfinished)).collect()
}

fn is_no<T>(result: Result<T>, no: FsError) -> bool {
    result.is_err_and(|error| error.is(no))
}

async fn with_dir(shelf: &Shelf<'_>) -> std::result::Result<(), Violation> {
    shelf.client(EAST).make_dir("/d", 0o777).await.map(drop).map_err(violation)
}

#[test]
fn only_its_writer_and_root_see_one_and_nothing_else_does() {
    check(0..2, shape(2, 6), async |shelf| {
        with_dir(shelf).await?;
        let (root, alice) = (shelf.client(EAST), user(shelf, WEST, 1).await);
        alice.put("/d/f", "first").await.unwrap();
        let saved = alice.replace("/d/f", "second").await.unwrap();
        let (before, dir) =
            (root.stat("/d").await.unwrap(), root.directories_to("/d").await.unwrap()[0]);
        keep(&alice, "/d/f", contents(2)).await.unwrap();
        keep(&alice, "/d/never", "short").await.unwrap();
        assert_eq!(root.stat("/d").await.unwrap().ctime, before.ctime);
        assert_eq!(root.list("/d").await.unwrap().entries.len(), 1);
        assert_eq!(root.snapshot().await.unwrap().get("/d/f").await.unwrap(), "second");
        assert!(is_no(root.restore("/d/never").await, FsError::NotFound));
        assert!(is_no(newest(&root.at(saved.time), "/d/f").await, FsError::NotFound));

        shelf.until_copied(EAST).await?;
        for region in [EAST, WEST] {
            let (alice, bob) = (user(shelf, region, 1).await, user(shelf, region, 2).await);
            for own in [&alice, shelf.client(region)] {
                own.sync().await.unwrap();
                assert_eq!(versions(own, "/d/f").await, [(270_001, true), (6, false), (5, false)]);
                assert_eq!(newest(own, "/d/f").await.unwrap(), contents(2));
            }
            assert_eq!(versions(&bob, "/d/f").await, [(6, false), (5, false)]);
            assert!(is_no(newest(&bob, "/d/never").await, FsError::NotFound));
            let ask_as = async |user: &User| {
                let (when, shard) = (When::Latest { seen: bob.seen() }, bob.map().shards.of(dir));
                let scope = Scope { user: user.clone(), when, dir: Resolved::handle(dir) };
                let call = ListUnfinished { scope, name: Name::new("f").unwrap() };
                bob.call_replica(shard.into(), &call).await
            };
            assert_eq!(ask_as(bob.user()).await.unwrap().value.unwrap().0, []);
            assert!(ask_as(alice.user()).await.is_err() && ask_as(&User::ROOT).await.is_err());
        }

        alice.restore("/d/f").await.unwrap();
        assert_eq!(alice.get("/d/f").await.unwrap(), "first");
        for (path, bytes) in [("/d/f", contents(2)), ("/d/never", "short".into())] {
            History::of(root, path).await.unwrap().restore_unfinished().await.unwrap();
            assert_eq!(root.get(path).await.unwrap(), bytes);
            assert_eq!(root.stat(path).await.unwrap().access.uid, 1);
        }
        root.chmod("/d", 0o700).await.unwrap();
        assert!(newest(&user(shelf, EAST, 1).await, "/d/f").await.is_err());
        Ok(())
    });
}

#[test]
fn it_takes_the_right_to_write_the_directory_or_the_file() {
    check(0..1, shape(1, 3), async |shelf| {
        let (root, alice) = (shelf.client(EAST), user(shelf, EAST, 1).await);
        root.make_dir("/d", 0o755).await.unwrap();
        for path in ["/d/closed", "/d/open"] {
            root.put(path, "old").await.unwrap();
        }
        root.chmod("/d/open", 0o666).await.unwrap();
        for path in ["/d/closed", "/d/free"] {
            assert!(is_no(keep(&alice, path, "new").await, FsError::AccessDenied));
        }
        keep(&alice, "/d/open", "new").await.map_err(violation)
    });
}

#[test]
fn one_user_cannot_push_out_anothers_and_what_is_pushed_out_is_erased() {
    check(0..1, shape(1, 3), async |shelf| {
        with_dir(shelf).await?;
        let (alice, bob) = (user(shelf, EAST, 1).await, user(shelf, EAST, 2).await);
        keep(&alice, "/d/f", "alice's").await.unwrap();
        keep(&bob, "/d/f", contents(0)).await.unwrap();
        for size in 1..=40 {
            keep(&bob, "/d/f", vec![0; size]).await.unwrap();
        }
        let newest_of_bob = (1..=40).rev().take(MAX_PER_NAME - 1);
        let expected: Vec<_> = newest_of_bob.chain([7]).map(|size| (size, true)).collect();
        assert_eq!(versions(shelf.client(EAST), "/d/f").await, expected);
        assert_eq!(newest(&alice, "/d/f").await.unwrap(), "alice's");
        shelf.until("no block is left", || shelf.blocks(EAST).is_empty()).await
    });
}

#[test]
fn one_holds_up_no_rmdir_outlives_its_directory_and_is_purged_after_the_retention() {
    check(0..2, Shape { retention: Duration::from_secs(60), ..shape(2, 6) }, async |shelf| {
        with_dir(shelf).await?;
        let alice = user(shelf, EAST, 1).await;
        alice.make_dir("/d/job", 0o755).await.unwrap();
        keep(&alice, "/d/job/f", contents(2)).await.unwrap();
        keep(&alice, "/d/job/f", "short").await.unwrap();
        alice.remove_dir("/d/job").await.unwrap();
        assert_eq!(newest(&alice, "/d/job/f").await.unwrap(), "short");
        alice.make_dir("/d/job", 0o755).await.unwrap();
        pass_s(45).await;
        assert_eq!(versions(&alice, "/d/job/f").await, [(5, true), (270_001, true)]);
        shelf.until_sound(WEST).await?;
        pass_s(30).await;
        for region in [EAST, WEST] {
            shelf.until("no block is left", || shelf.blocks(region).is_empty()).await?;
        }
        assert_eq!(versions(&alice, "/d/job/f").await, []);
        Ok(())
    });
}

#[test]
fn one_is_copied_and_repaired() {
    check(0..2, shape(2, 7), async |shelf| {
        keep(shelf.client(EAST), "/0/f", contents(2)).await.unwrap();
        shelf.until_copied(WEST).await?;
        let blocks = shelf.blocks(WEST);
        let holder = shelf.nodes(WEST).into_iter().find(|it| !shelf.disk(it).blocks().is_empty());
        shelf.destroy(&holder.unwrap());
        shelf.until("its block is back", || shelf.blocks(WEST) == blocks).await?;
        assert_eq!(newest(shelf.client(WEST), "/0/f").await.unwrap(), contents(2));
        Ok(())
    });
}

#[test]
fn they_go_first_when_space_is_short() {
    check(0..1, Shape { disk_bytes: 16 << 20, ..shape(1, 3) }, async |shelf| {
        with_dir(shelf).await?;
        let root = shelf.client(EAST);
        root.put("/d/removed", contents(2)).await.unwrap();
        root.remove("/d/removed").await.unwrap();
        keep(root, "/d/f", contents(2)).await.unwrap();
        keep(root, "/d/f", "takes no storage").await.unwrap();
        pass_s(10).await;
        assert_eq!(versions(root, "/d/f").await.len(), 2);
        let mut count = 0;
        while root.put(format!("/d/{count}").as_str(), vec![1; 200_000]).await.is_ok() {
            count += 1;
        }
        pass_s(10).await;
        assert_eq!(versions(root, "/d/f").await, [(16, true)]);
        root.restore("/d/removed").await.unwrap();
        assert_eq!(root.get("/d/removed").await.unwrap(), contents(2));
        Ok(())
    });
}

/// Each writer starts over after any failure, as a mount does, and once more after its success, as one that crashed then.
#[test]
fn each_is_stored_once_whatever_fails() {
    let care = StoragePolicy { abandon_after: Duration::from_secs(120), ..StoragePolicy::DEV };
    check(0..6, Shape { care, ..shape(2, 6) }, async |shelf| {
        with_dir(shelf).await?;
        shelf.client(EAST).symlink("../d", "/0/link").await.unwrap();
        let write = async |client: Client, path: &str| {
            let client = client.with_timeout(Duration::from_secs(2));
            for number in 0..12 {
                let (key, mut successes) = (client.new_key(), 0);
                while successes < 2 {
                    match keep_with(&client, path, key, contents(number)).await {
                        Ok(()) => successes += 1,
                        Err(Error::FsError(no, _)) => assert_ne!(no, FsError::Invalid),
                        Err(_) => {}
                    }
                    pass_s(1).await;
                }
            }
        };
        // The link takes the second through the coordinator.
        let (alice, bob) = (user(shelf, WEST, 1).await, user(shelf, EAST, 2).await);
        let writing = join(write(alice, "/d/f"), write(bob, "/0/link/f"));
        let (nemesis, kinds) =
            (Nemesis::new(shelf.cluster), [Fault::Kill, Fault::Pause, Fault::Isolate]);
        join(writing, nemesis.rage(&kinds, 10, Duration::from_secs(30))).await.1?;
        shelf.client(EAST).remove("/0/link").await.unwrap();
        shelf.verify().await?;
        let expected: Vec<_> = (0..12).rev().map(|it| (contents(it).len() as u64, true)).collect();
        for (region, uid) in [(EAST, 1), (WEST, 2)] {
            let client = user(shelf, region, uid).await;
            assert_eq!(versions(&client, "/d/f").await, expected);
            assert_eq!(newest(&client, "/d/f").await.unwrap(), contents(11));
        }
        Ok(())
    });
}

#[test]
fn a_snapshot_neither_shows_nor_keeps_them() {
    check(0..1, crate::snapshots::forgetful(1), async |shelf| {
        let east = shelf.client(EAST);
        east.put("/0/old", "saved").await.unwrap();
        for path in ["/0/old", "/0/new"] {
            keep(east, path, contents(0)).await.unwrap();
        }
        Snapshots::of(east).create("/0", "s").await.unwrap();
        assert_eq!(east.list("/.snapshots/s").await.unwrap().entries.len(), 1);
        assert_eq!(versions(east, "/.snapshots/s/old").await, [(5, false)]);
        east.remove("/0/old").await.unwrap();
        crate::snapshots::until_no_block_is_left(shelf).await
    });
}
