//! The first half second of a cluster.

use std::time::Duration;

use tidewater_lab::cluster::{Cluster, Shape};
use tidewater_lab::sim::{Death, Detail, World};
use tidewater_protocol::NodeKind;
use tokio::time::sleep;

use crate::EAST;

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
