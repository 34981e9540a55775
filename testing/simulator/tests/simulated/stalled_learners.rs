//! Learners whose disks stand still for a while.

use std::time::Duration;

use tidewater_consensus::Limits;
use tidewater_protocol::planted::Bug;
use tidewater_protocol::{NodeKind, Role};
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::Shape;
use tidewater_simulator::sim::{Death, Machine, Route, Side, Trouble};
use tokio::time::{Instant, sleep};

use crate::read_port::{stat, warm_caller};
use crate::{EAST, WEST, check, check_and_catch};

const STALL_MS: u64 = 1000;

/// The simulator takes any work on another thread for a use of the disk, so these learners apply on their drivers.
fn shape() -> Shape {
    Shape { regions: 2, limits: Limits::default(), ..Shape::default() }
}

#[test]
fn a_learner_whose_disk_stalls_answers_at_the_mark_of_its_peers() {
    check(0..3, shape(), async |cluster| {
        let node = cluster.world.pick(&cluster.nodes(WEST, NodeKind::Meta));
        let (mut reader, writer) =
            (warm_caller(cluster, &node).await?, cluster.caller(WEST).await?);
        node.machine.set_disk_latency(STALL_MS..=STALL_MS);
        for number in 0..8 {
            writer.must(format!("put /{number} 1")).await?;
            let (began, found) = (Instant::now(), stat(&mut reader, &number.to_string()).await);
            assert!(matches!(found, Ok(Ok(_))), "{found:?}");
            assert!(began.elapsed() < Duration::from_millis(STALL_MS / 20));
        }
        node.machine.set_disk_latency(Machine::DISK_LATENCY_MS);
        Ok(())
    });
}

#[test]
fn a_power_cut_of_a_region_takes_back_nothing_that_its_learners_have_shown() {
    check_and_catch(
        (Bug::CountUnsyncedEntries, "was taken back"),
        0..3,
        shape(),
        async |cluster| {
            let (nodes, voters) = [WEST, EAST].map(|it| cluster.nodes(it, NodeKind::Meta)).into();
            let mut reader = warm_caller(cluster, &nodes[0]).await?;
            nodes.iter().for_each(|it| it.machine.set_disk_latency(STALL_MS..=STALL_MS));
            cluster.caller(EAST).await?.must("put /x 1").await?;
            while !matches!(stat(&mut reader, "x").await, Ok(Ok(_))) {
                sleep(Duration::from_millis(10)).await;
            }
            let [west, east] =
                [&nodes, &voters].map(|it| Side::of(it.iter().map(|it| &it.machine)));
            let cut = cluster.world.afflict(Route::between(west, east), Trouble::Cut);
            nodes.iter().for_each(|it| it.machine.stop(Death::PowerCut));
            for node in &nodes {
                node.machine.set_disk_latency(Machine::DISK_LATENCY_MS);
                node.start();
            }
            sleep(Duration::from_secs(2)).await;
            let found = stat(&mut cluster.port_caller(&nodes[0], Role::Host).await?, "x").await;
            cluster.world.mend(cut);
            match found {
                Ok(Ok(_)) => Ok(()),
                other => Err(Violation(format!("the file was taken back: {other:?}"))),
            }
        },
    );
}
