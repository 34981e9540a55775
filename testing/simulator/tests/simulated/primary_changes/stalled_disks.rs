//! Learners that have applied more than their disks hold, and voters that uphold seals with no sync, meet a change of primary.

use futures::future::join;
use tidewater_simulator::sim::Machine;

use super::*;
use crate::check;

/// The simulator takes any work on another thread for a use of the disk, so these nodes apply on their drivers.
fn applying_at_once() -> Shape {
    Shape { sets: 1, limits: Limits { inline_entries: 1024, ..Limits::default() }, ..shape() }
}

/// Gives each disk a new speed, several times. Some are left stalled.
async fn stall_by_turns(cluster: &Cluster, nodes: &[Node]) {
    for _ in 0..4 {
        for node in nodes {
            let latency_ms = cluster.world.pick(&[1, 1, 1, 150, 900]);
            node.machine.set_disk_latency(latency_ms..=latency_ms);
        }
        sleep(cluster.world.draw_ms(200..=900)).await;
    }
}

fn mend_disks(nodes: &[Node]) {
    nodes.iter().for_each(|it| it.machine.set_disk_latency(Machine::DISK_LATENCY_MS));
}

fn reboot(nodes: &[Node]) {
    nodes.iter().for_each(|it| it.machine.stop(Death::PowerCut));
    mend_disks(nodes);
    nodes.iter().for_each(Node::start);
}

#[test]
fn a_promotion_keeps_all_that_learners_with_stalled_disks_have_shown() {
    check(0..6, applying_at_once(), async |cluster| {
        spread_out(cluster);
        let world = &cluster.world;
        let mut learners = [WEST, NORTH].map(|it| cluster.nodes(it, NodeKind::Meta)).concat();
        let events = async {
            stall_by_turns(cluster, &learners).await;
            power_off(cluster, EAST);
            sleep(world.draw_ms(0..=150)).await;
            let share = world.pick(&[0.0, 0.5, 1.0]);
            reboot(&Vec::from_iter(learners.extract_if(.., |_| world.chance(share))));
            let mend = async {
                sleep(world.draw_ms(0..=3000)).await;
                mend_disks(&learners);
            };
            join(promote(cluster, without_east(world.pick(&[WEST, NORTH]))), mend).await.0
        };
        under_load(cluster, |it| if it == EAST { SECOND } else { 30 * SECOND }, events).await?;
        forget_what_was_given_up(cluster).await?;
        cluster.nodes(EAST, NodeKind::Meta).iter().for_each(Node::start);
        rejoin(cluster, EAST).await
    });
}

#[test]
fn no_time_that_was_shown_is_reopened_by_power_cuts_and_moves_among_stalled_disks() {
    check(0..3, applying_at_once(), async |cluster| {
        spread_out(cluster);
        let world = &cluster.world;
        let regions = [EAST, WEST, NORTH].map(|it| cluster.nodes(it, NodeKind::Meta));
        let events = async {
            for _ in 0..2 {
                stall_by_turns(cluster, &regions.concat()).await;
                regions.iter().filter(|_| world.chance(0.6)).for_each(|it| reboot(it));
            }
            let mend = async {
                stall_by_turns(cluster, &regions.concat()).await;
                mend_disks(&regions.concat());
            };
            join(move_primary(cluster, world.pick(&[WEST, NORTH])), mend).await.0
        };
        under_load(cluster, |_| 30 * SECOND, events).await
    });
}
