//! A network that is slow or crowded makes reads, writes and copies slower, and does nothing else.

use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use tidewater_client::Client;
use tidewater_protocol::NodeKind;
use tidewater_protocol::registry::StoragePolicy;
use tidewater_simulator::cluster::Cluster;
use tidewater_simulator::sim::{Detail, Route, Side, Trouble, World};
use tokio::time::{Instant, sleep};

use crate::{EAST, WEST, shape};

/// A full span on six nodes.
const FILE_BYTES: usize = 16 << 20;
const TIMEOUT: Duration = Duration::from_secs(30);

fn run(regions: usize, scenario: impl AsyncFn(&Cluster, Client, Bytes)) {
    for seed in 0..2 {
        let report = World::run(seed, Detail::from_environment(), async |world| {
            // A scrub that came by would read the span too, and its bytes would be counted.
            let mut shape = shape(regions, 6);
            shape.care.scrub_period = StoragePolicy::DEFAULT.scrub_period;
            let cluster = Cluster::found(world, shape).await?;
            let caller = cluster.caller(EAST).await?;
            let bytes: Vec<_> = (0..FILE_BYTES).map(|offset| (offset % 251) as u8).collect();
            scenario(&cluster, caller.client.with_timeout(TIMEOUT), bytes.into()).await;
            Ok(())
        });
        report.assert_passed();
    }
}

/// Reads a file that many times at once, and says how many times its length the nodes sent for each.
async fn cost_of_reads(cluster: &Cluster, client: &Client, bytes: &Bytes, count: usize) -> f64 {
    let before = cluster.world.block_bytes_sent(EAST, EAST);
    let reads = try_join_all((0..count).map(|_| client.get("/file"))).await.unwrap();
    assert!(reads.iter().all(|read| read == bytes));
    // Whatever was asked for in vain may still be on its way.
    sleep(TIMEOUT).await;
    (cluster.world.block_bytes_sent(EAST, EAST) - before) as f64 / (count * FILE_BYTES) as f64
}

#[test]
fn reads_that_outlast_every_timeout_get_each_byte_once() {
    run(1, async |cluster, client, bytes| {
        client.put("/file", bytes.clone()).await.unwrap();
        cluster.world.afflict(Route::everywhere(), Trouble::Narrow { bytes_per_s: 200_000 });
        let began = Instant::now();
        assert_eq!(cost_of_reads(cluster, &client, &bytes, 3).await, 1.0);
        assert!(began.elapsed() > 3 * TIMEOUT);
    });
}

#[test]
fn a_connection_that_starves_for_seconds_is_not_taken_for_a_dead_node() {
    run(1, async |cluster, client, bytes| {
        cluster.world.afflict(Route::everywhere(), Trouble::Narrow { bytes_per_s: 4_000_000 });
        cluster.world.afflict(Route::everywhere(), Trouble::Starvation(Duration::from_secs(6)));
        client.put("/file", bytes.clone()).await.unwrap();
        assert_eq!(cost_of_reads(cluster, &client, &bytes, 3).await, 1.0);
    });
}

#[test]
fn a_write_that_outlasts_every_timeout_sends_each_block_once() {
    run(1, async |cluster, client, bytes| {
        cluster.world.afflict(Route::everywhere(), Trouble::Narrow { bytes_per_s: 400_000 });
        let began = Instant::now();
        client.put("/file", bytes).await.unwrap();
        // The six blocks take 63 s, and a seventh would take 10 more.
        assert!((62..68).contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());
    });
}

#[test]
fn a_copy_that_outlasts_every_timeout_crosses_once() {
    run(2, async |cluster, client, bytes| {
        let (world, abroad) =
            (&cluster.world, Route::one_way(Side::Region(EAST), Side::Region(WEST)));
        world.afflict(abroad, Trouble::Narrow { bytes_per_s: 50_000 });
        client.put("/file", bytes).await.unwrap();
        sleep(Duration::from_secs(100)).await;
        for node in cluster.nodes(WEST, NodeKind::Storage) {
            assert_eq!(cluster.storage_disks(node.id)[0].blocks().len(), 1);
        }
        assert_eq!(world.block_bytes_sent(EAST, WEST), FILE_BYTES as u64);
    });
}
