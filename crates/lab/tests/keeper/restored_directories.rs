//! Restoring a directory whose removal took several runs, or is partly past its retention.

use std::time::Duration;

use tidewater_client::{Bulk, Client, No};
use tidewater_lab::cluster::Shape;
use tidewater_protocol::{Role, User, XattrChange};

use crate::shelf::violation;
use crate::{EAST, check, pass_s, shape};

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
                assert!(restored.is_err_and(|error| error.is(No::AccessDenied)));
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

#[test]
fn a_restore_says_so_if_part_of_the_removal_has_been_pruned_and_only_then() {
    for (regions, is_cut_short) in [(1, false), (1, true), (2, false), (2, true)] {
        let shape = Shape { retention: Duration::from_secs(100), ..shape(regions, 3) };
        check(0..1, shape, async |shelf| {
            let client = shelf.client(EAST);
            make(client).await;
            if is_cut_short {
                let first_run = client.in_bulk(Some(Bulk::Surely));
                first_run.remove_all("/top/a").await.map_err(violation)?;
                first_run.remove("/top/b/1").await.map_err(violation)?;
            }
            pass_s(60).await;
            client.remove_all("/top").await.map_err(violation)?;
            pass_s(60).await;
            let restored = client.restore("/top").await;
            if is_cut_short {
                assert!(restored.is_err_and(|error| error.is(No::PartlyPruned)));
                assert_eq!(tree(client).await, ["1", "2", "b", "b/2"]);
            } else {
                restored.map_err(violation)?;
                assert_eq!(tree(client).await, WHOLE);
            }
            Ok(())
        });
    }
}
