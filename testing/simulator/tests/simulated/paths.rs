//! What a path costs a client that has never used it.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_protocol::RegionId;
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::{Cluster, Shape};
use tokio::time::sleep;

use crate::{EAST, WEST, check};

const DEEP_FILE: [&str; 4] = ["mkdir /a", "mkdir /a/b", "mkdir /a/b/c", "put /a/b/c/x 1"];

fn three_sets() -> Shape {
    Shape { regions: 2, sets: 3, shards: 6, ..Shape::default() }
}

/// How many requests each of these calls takes, when a new client makes them in turn.
async fn costs(cluster: &Cluster, region: RegionId, calls: &[&str]) -> Result<Vec<u64>, Violation> {
    // By then every region has all that was written.
    sleep(Duration::from_secs(2)).await;
    let (caller, mut costs) = (cluster.caller(region).await?, Vec::new());
    for &call in calls {
        let before = caller.client.requests();
        caller.call(call).await;
        costs.push(caller.client.requests() - before);
    }
    Ok(costs)
}

#[test]
fn a_read_by_an_unknown_path_is_one_request_in_any_region() {
    check(0..8, three_sets(), async |cluster| {
        cluster.caller(EAST).await?.script(&DEEP_FILE).await?;
        for region in [EAST, WEST, EAST, WEST] {
            let calls = ["stat /a/b/c/x", "ls /a/b", "stat /a/missing"];
            assert_eq!(costs(cluster, region, &calls).await?, [1, 1, 1]);
        }
        Ok(())
    });
}

#[test]
fn a_moved_directory_costs_each_client_one_more_request_at_most() {
    check(0..8, three_sets(), async |cluster| {
        let writer = cluster.caller(EAST).await?;
        writer.script(&DEEP_FILE).await?;
        writer.script(&["mkdir /a/d", "put /a/d/y 2", "mv /a /moved"]).await?;
        let costs = costs(cluster, EAST, &["stat /moved/b/c/x", "stat /moved/d/y"]).await?;
        assert!(matches!(costs[..], [1 | 2, 1]), "{costs:?}");
        Ok(())
    });
}

#[test]
fn nodes_do_not_go_on_naming_a_directory_that_has_moved_twice() {
    check(0..8, three_sets(), async |cluster| {
        let writer = cluster.caller(EAST).await?;
        writer.script(&DEEP_FILE).await?;
        writer.must("mv /a/b/c /a/b/d").await?;
        for _ in 0..6 {
            costs(cluster, EAST, &["stat /a/b/d/x"]).await?;
        }
        writer.must("mv /a/b/d /a/b/e").await?;
        // One request to find where the path ends, and one to be told there that the name is missing.
        assert_eq!(costs(cluster, EAST, &["stat /a/b/d/x"]).await?, [2]);
        Ok(())
    });
}

/// The model checks the answers. No client asks twice, so only nodes can have the old path.
#[test]
fn what_a_node_remembers_of_a_path_does_not_outlive_it() {
    let changes: [&[&str]; 3] = [
        &["mv /a/b /a/elsewhere"],
        &["mv /a /old", "mkdir /a", "mkdir /a/b", "mkdir /a/b/c", "put /a/b/c/x 2"],
        &["rm /a/b/c/x", "rmdir /a/b/c", "mkdir /a/b/c", "put /a/b/c/x 3"],
    ];
    check(0..24, three_sets(), async |cluster| {
        let writer = cluster.caller(EAST).await?;
        writer.script(&DEEP_FILE).await?;
        let read_everywhere = async || {
            for region in [EAST, WEST].repeat(6) {
                cluster.caller(region).await?.call("get /a/b/c/x").await;
            }
            Ok::<_, Violation>(())
        };
        read_everywhere().await?;
        writer.script(cluster.world.pick(&changes)).await?;
        sleep(Duration::from_millis(cluster.world.pick(&[0, 2000]))).await;
        read_everywhere().await
    });
}

#[test]
fn directories_that_are_published_from_one_name_spread_over_the_shards() {
    check(0..2, three_sets(), async |cluster| {
        let (writer, mut shards) = (cluster.caller(EAST).await?, BTreeSet::new());
        for number in 0..24 {
            // The parent is made anew each time too.
            let publish = format!("mv /tmp/staging /{number}");
            writer.script(&["mkdir /tmp", "mkdir /tmp/staging", &publish, "rmdir /tmp"]).await?;
            let dir = writer.client.list(format!("/{number}")).await.unwrap().dir;
            shards.insert(writer.client.map().shards.of(dir));
        }
        assert!(shards.len() > 3, "{shards:?}");

        // Names from which nothing has moved still give the shard.
        writer.script(&["mkdir /tmp", "mkdir /tmp/other", "put /tmp/other/x 1"]).await?;
        assert_eq!(costs(cluster, EAST, &["stat /tmp/other/x"]).await?, [1]);
        Ok(())
    });
}
