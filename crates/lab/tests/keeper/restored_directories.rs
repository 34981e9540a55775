//! Restoring a directory whose removal took several runs, or is partly past its retention.

use std::time::Duration;

use tidewater_client::{Bulk, Client, No};
use tidewater_lab::cluster::Shape;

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
