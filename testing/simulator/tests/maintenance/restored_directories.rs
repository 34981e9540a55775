//! Restoring a directory whose removal took several runs, or is partly past its retention.

use std::time::Duration;

use tidewater_client::{Bulk, Client, Error, FsError, WriteOptions};
use tidewater_protocol::{Access, Role, Special, User, XattrChange};
use tidewater_simulator::cluster::Shape;

use crate::shelf::violation;
use crate::{EAST, Shelf, check, pass_s, shape};

const FILES: [&str; 5] = ["/top/1", "/top/2", "/top/a/1", "/top/b/1", "/top/b/2"];
const WHOLE: [&str; 7] = ["1", "2", "a", "a/1", "b", "b/1", "b/2"];

async fn make(client: &Client) {
    for dir in ["/top/a", "/top/b", "/top/old"] {
        client.make_dir_all(dir, 0o755).await.unwrap();
    }
    for path in FILES.into_iter().chain(["/top/old/1", "/top/b/old"]) {
        client.put(path, "bytes").await.unwrap();
    }
    client.remove_all("/top/old").await.unwrap();
    client.remove_all("/top/b/old").await.unwrap();
}

async fn tree(client: &Client) -> Vec<String> {
    let tree = client.list_tree("/top").await.unwrap().value;
    let mut paths: Vec<_> =
        tree.iter().map(|it| String::from_utf8_lossy(&it.path).into()).collect();
    paths.sort();
    paths
}

#[test]
fn what_an_interrupted_removal_took_comes_back_wherever_it_was_interrupted() {
    check(0..1, shape(1, 3), async |shelf| {
        let client = shelf.client(EAST);
        for after_ms in (0..).step_by(3) {
            make(client).await;
            let run = client.remove_all("/top");
            let is_whole = tokio::time::timeout(Duration::from_millis(after_ms), run).await.is_ok();
            pass_s(40).await;
            _ = client.remove_all("/top").await;
            client.restore("/top").await.map_err(violation)?;
            assert_eq!(tree(client).await, WHOLE, "after {after_ms} ms");
            client.rename("/top", format!("/{after_ms}ms").as_str()).await.map_err(violation)?;
            if is_whole {
                break;
            }
        }
        Ok(())
    });
}

#[test]
fn directories_come_back_with_their_extended_attributes() {
    check(0..1, shape(1, 3), async |shelf| {
        let client = shelf.client(EAST);
        make(client).await;
        for dir in ["/top", "/top/a"] {
            let change =
                XattrChange { name: "user.of".into(), value: Some(dir.into()), expect: None };
            client.change_xattr(dir, None, change).await.map_err(violation)?;
        }
        client.remove_all("/top").await.map_err(violation)?;
        client.restore("/top").await.map_err(violation)?;
        for dir in ["/top", "/top/a"] {
            let xattrs = client.xattrs(dir).await.map_err(violation)?.value;
            assert_eq!(xattrs.get(b"user.of"), Some(dir.into()));
        }
        Ok(())
    });
}

#[test]
fn another_users_file_comes_back_as_a_copy_or_if_it_is_closed_keeps_no_other_away() {
    for is_closed in [false, true] {
        check(0..1, shape(1, 3), async |shelf| {
            let (root, user) = (shelf.client(EAST), User { uid: 7, gid: 7, ..User::ROOT });
            let owner = shelf.cluster.caller_as(EAST, Role::User(user.clone())).await?;
            let owner = owner.client.as_user(user);
            make(&owner).await;
            root.chown("/top/a/1", Some(8), Some(8)).await.map_err(violation)?;
            if is_closed {
                root.chmod("/top/a/1", 0o600).await.map_err(violation)?;
            }
            owner.remove_all("/top").await.map_err(violation)?;
            let restored = owner.restore("/top").await;
            if is_closed {
                assert!(restored.is_err_and(|error| error.is(FsError::AccessDenied)));
                assert_eq!(tree(root).await, ["1", "2", "a", "b", "b/1", "b/2"]);
                root.remove_all("/top").await.map_err(violation)?;
                root.restore("/top").await.map_err(violation)?;
            } else {
                restored.map_err(violation)?;
            }
            assert_eq!(tree(root).await, WHOLE);
            assert_eq!(root.get("/top/a/1").await.map_err(violation)?, "bytes");
            Ok(())
        });
    }
}

/// User 7, who is in the groups 7 and 9, and has made the tree.
async fn its_owner(shelf: &Shelf<'_>) -> Client {
    let user = User { uid: 7, gid: 7, groups: vec![9] };
    let owner = shelf.cluster.caller_as(EAST, Role::User(user.clone())).await.unwrap();
    let owner = owner.client.as_user(user);
    make(&owner).await;
    owner
}

async fn give(root: &Client, path: &str, Access { mode, uid, gid }: Access) {
    root.chown(path, Some(uid), Some(gid)).await.unwrap();
    root.chmod(path, mode).await.unwrap();
}

#[test]
fn nor_does_a_closed_directory_or_a_device() {
    // An empty directory, one that cannot be listed, and one that cannot be entered.
    for closed in [None, Some(("/top/0", 0o700)), Some(("/top/a", 0o711)), Some(("/top/a", 0o744))]
    {
        check(0..1, shape(1, 3), async |shelf| {
            let (root, owner) = (shelf.client(EAST), its_owner(shelf).await);
            if let Some((dir, mode)) = closed {
                root.make_dir_all(dir, 0o755).await.map_err(violation)?;
                give(root, dir, Access { mode, uid: 8, gid: 8 }).await;
            } else {
                let made = root.make_special("/top/a/0", Special::CharDevice(1), 0o666);
                made.await.map_err(violation)?;
            }
            let whole = tree(root).await;
            root.remove_all("/top").await.map_err(violation)?;
            for _ in 0..2 {
                let restored = owner.restore("/top").await;
                let is_denied =
                    |it: &Error| it.is(FsError::AccessDenied) || it.is(FsError::NotPermitted);
                assert!(restored.as_ref().is_err_and(is_denied), "{closed:?}: {restored:?}");
                let back = tree(root).await;
                let has = |path: &str| back.iter().any(|it| it == path);
                assert!(["1", "2", "b/1", "b/2"].into_iter().all(has), "{closed:?}: {back:?}");
                assert_eq!(has("a/1"), closed.is_none_or(|it| it.0 != "/top/a"));
            }
            root.remove_all("/top").await.map_err(violation)?;
            root.restore("/top").await.map_err(violation)?;
            assert_eq!(tree(root).await, whole);
            Ok(())
        });
    }
}

#[test]
fn a_group_gains_nothing_by_taking_the_place_of_one_that_the_user_is_not_in() {
    check(0..1, shape(1, 3), async |shelf| {
        let (root, owner) = (shelf.client(EAST), its_owner(shelf).await);
        let access = |mode, uid, gid| Access { mode, uid, gid };
        let cases = [
            ("/top/1", access(0o6775, 8, 8), access(0o755, 7, 7)),
            ("/top/2", access(0o6770, 8, 9), access(0o770, 7, 9)),
            ("/top/a", access(0o2777, 8, 8), access(0o777, 7, 7)),
            ("/top/a/1", access(0o604, 8, 8), access(0o600, 7, 7)),
            ("/top/b", access(0o2770, 7, 8), access(0o700, 7, 7)),
        ];
        for (path, before, _) in cases {
            give(root, path, before).await;
        }
        owner.remove_all("/top").await.map_err(violation)?;
        owner.restore("/top").await.map_err(violation)?;
        for (path, _, after) in cases {
            assert_eq!(root.stat(path).await.map_err(violation)?.access, after, "{path}");
        }
        // A group that the directory above hands down is kept.
        give(root, "/top", access(0o2775, 7, 8)).await;
        give(root, "/top/b", access(0o770, 7, 8)).await;
        give(root, "/top/1", access(0o640, 7, 8)).await;
        owner.remove_all("/top/b").await.map_err(violation)?;
        owner.restore("/top/b").await.map_err(violation)?;
        pass_s(1).await;
        let date = owner.date();
        pass_s(1).await;
        owner.rename("/top/1", "/top/moved").await.map_err(violation)?;
        owner.restore_as_of("/top/1", date).await.map_err(violation)?;
        assert_eq!(root.stat("/top/b").await.map_err(violation)?.access, access(0o770, 7, 8));
        assert_eq!(root.stat("/top/1").await.map_err(violation)?.access, access(0o640, 7, 8));
        Ok(())
    });
}

#[test]
fn a_restore_says_so_if_part_of_the_removal_has_been_pruned_and_only_then() {
    for (regions, is_cut_short) in [(1, false), (1, true), (2, false), (2, true)] {
        let shape = Shape { retention: Duration::from_secs(100), ..shape(regions, 3) };
        check(0..1, shape, async |shelf| {
            let client = shelf.client(EAST);
            make(client).await;
            if is_cut_short {
                let first_run = client.with(WriteOptions::in_bulk(Some(Bulk::Surely)));
                first_run.remove_all("/top/a").await.map_err(violation)?;
                first_run.remove("/top/b/1").await.map_err(violation)?;
            }
            pass_s(60).await;
            client.remove_all("/top").await.map_err(violation)?;
            pass_s(60).await;
            let restored = client.restore("/top").await;
            if is_cut_short {
                assert!(restored.is_err_and(|error| error.is(FsError::PartlyPruned)));
                assert_eq!(tree(client).await, ["1", "2", "b", "b/2"]);
            } else {
                restored.map_err(violation)?;
                assert_eq!(tree(client).await, WHOLE);
            }
            Ok(())
        });
    }
}
