//! What a new client needs before its first answer.

use std::time::Duration;

use futures::future::try_join_all;
use tidewater_client::Client;
use tidewater_protocol::NodeKind;
use tidewater_simulator::cluster::{Cluster, Shape};
use tidewater_simulator::sim::{Route, Side, Trouble};
use tokio::time::sleep;

use crate::{EAST, WEST, check};

fn shape() -> Shape {
    Shape { regions: 2, learners: 3, ..Shape::default() }
}

fn connections(cluster: &Cluster, client: &Client) -> usize {
    let nodes = cluster.nodes(client.region(), NodeKind::Meta);
    nodes.iter().filter(|node| client.peers().at(node.machine.name()).is_connected()).count()
}

#[test]
fn a_new_client_shakes_hands_with_one_node_and_sees_its_regions_last_write() {
    check(0..4, shape(), async |cluster| {
        for region in [EAST, WEST] {
            let path = format!("/{}", region.0);
            cluster.caller(region).await?.must(format!("mkdir {path}")).await?;
            for caller in try_join_all((0..20).map(|_| cluster.caller(region))).await? {
                caller.must(format!("ls {path}")).await?;
                assert_eq!(connections(cluster, &caller.client), 1);
            }
        }
        Ok(())
    });
}

#[test]
fn a_new_client_does_not_start_from_the_mark_of_a_node_that_hears_no_other() {
    check(0..4, shape(), async |cluster| {
        let nodes = [WEST, EAST].map(|region| cluster.nodes(region, NodeKind::Meta)).concat();
        let [alone, others] =
            [&nodes[..1], &nodes[1..]].map(|it| Side::of(it.iter().map(|node| &node.machine)));
        let cut = cluster.world.afflict(Route::between(alone, others), Trouble::Cut);
        sleep(Duration::from_secs(3)).await;
        let writer = cluster.caller(WEST).await?;
        writer.must("mkdir /a").await?;
        for caller in try_join_all((0..12).map(|_| cluster.caller(WEST))).await? {
            assert!(caller.client.seen() >= writer.client.seen());
        }
        cluster.world.mend(cut);
        Ok(())
    });
}
