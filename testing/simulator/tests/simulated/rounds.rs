//! So many clients write now and then that their writes are logged in rounds.

use futures::future::{try_join, try_join_all};
use tidewater_protocol::NodeKind;
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::Shape;
use tidewater_simulator::sim::Death;
use tokio::time::sleep;

use crate::{EAST, NORTH, WEST, check};

const CLIENTS: usize = 240;

#[test]
fn a_crowd_reads_its_own_writes_in_every_region_while_nodes_lose_power() {
    check(0..4, Shape { regions: 3, ..Shape::default() }, async |cluster| {
        let client = async |(client, &region)| -> Result<(), Violation> {
            let (writer, reader) = (cluster.caller(region).await?, cluster.caller(region).await?);
            let (a, b) = (format!("/a{client}"), format!("/b{client}"));
            for (write, path) in [
                (format!("mkdir {a}"), a.clone()),
                (format!("mkdir {b}"), b.clone()),
                (format!("put {a}/x 1"), format!("{a}/x")),
                (format!("mv {a}/x {b}/y"), format!("{b}/y")),
                (format!("put {b}/z 2"), format!("{b}/z")),
            ] {
                sleep(cluster.world.draw_ms(50..250)).await;
                writer.must(write).await?;
                reader.must(format!("stat {path}")).await?;
            }
            Ok(())
        };
        let faults = async {
            for region in [EAST, WEST] {
                sleep(cluster.world.draw_ms(300..600)).await;
                let node = cluster.nodes(region, NodeKind::Meta).remove(0);
                node.machine.stop(Death::PowerCut);
                sleep(cluster.world.draw_ms(0..600)).await;
                node.start();
            }
            Ok(())
        };
        let regions = [EAST, WEST, NORTH];
        let crowd = try_join_all(regions.iter().cycle().take(CLIENTS).enumerate().map(client));
        try_join(crowd, faults).await.map(drop)
    });
}
