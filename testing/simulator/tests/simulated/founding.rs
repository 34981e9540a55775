//! The first half second of a cluster, and nodes that look as if it were.

use std::time::Duration;

use tidewater_consensus::memory::Image;
use tidewater_protocol::NodeKind;
use tidewater_simulator::cluster::{Cluster, Shape, add_node};
use tidewater_simulator::history::{Data, Op};
use tidewater_simulator::sim::{Death, Detail, World};
use tokio::time::sleep;

use crate::{EAST, check};

/// Some groups then have an entry, so the cluster has been in use, while others look never founded.
#[test]
fn a_power_cut_of_all_during_the_first_elections_needs_no_operator() {
    for cut_ms in (350..550).step_by(5) {
        let report = World::run(cut_ms, Detail::from_environment(), async |world| {
            let cluster =
                Cluster::start(world, Shape { disk_latency_ms: 1..=40, ..Shape::default() });
            sleep(Duration::from_millis(cut_ms)).await;
            let nodes = cluster.nodes(EAST, NodeKind::Meta);
            nodes.iter().for_each(|node| node.machine.stop(Death::PowerCut));
            nodes.iter().for_each(|node| node.start());
            cluster.until_caught_up().await?;
            cluster.verify().await
        });
        report.assert_passed();
    }
}

/// An empty disk has the groups that its node began with, and one of those has since left it.
/// The node hears of that from the other region.
#[test]
fn a_set_that_has_lost_shards_to_another_recognises_its_disks_after_a_start_without_them() {
    check(0..4, Shape { regions: 2, storage_nodes: 3, ..Shape::default() }, async |cluster| {
        // Simulated nodes always have leave to bootstrap. A block shows them that the cluster is in use.
        let data = Data { number: 1, size: 5000 };
        let save = Op::Save { path: "/f".into(), data, mode: 0o644, replace: false };
        cluster.caller(EAST).await?.must(save).await?;
        let (first, mut map) = (cluster.nodes(EAST, NodeKind::Meta), cluster.map());
        let second = first.iter().map(|_| add_node(&mut map, EAST, NodeKind::Meta)).collect();
        map.regions[0].sets.push(second);
        cluster.set_map(map).await?;
        cluster.until_caught_up().await?;

        let mut images = vec![Image::default(); first.len()];
        for _ in ["empty", "their own"] {
            first.iter().for_each(|node| node.machine.stop(Death::Kill));
            for (node, image) in first.iter().zip(&mut images) {
                let disks = cluster.meta_disks(node.id);
                disks.restore_both(std::mem::replace(image, disks.image()));
            }
            first.iter().for_each(|node| node.start());
            sleep(Duration::from_secs(5)).await;
        }
        Ok(())
    });
}
