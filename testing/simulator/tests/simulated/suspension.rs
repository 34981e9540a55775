//! A voter that has long been dead.

use std::time::Duration;

use tidewater_consensus::Limits;
use tidewater_protocol::node::{ReplicaStatus, Vouch};
use tidewater_protocol::{GroupId, NodeKind};
use tidewater_simulator::cluster::{PATIENCE, Shape};
use tidewater_simulator::faults::{Fault, Nemesis};
use tidewater_simulator::seed::Load;
use tidewater_simulator::sim::Death;
use tidewater_simulator::workload::Mix;
use tokio::time::sleep;

use crate::{EAST, WEST, check};

#[test]
fn after_a_minute_the_others_reboot_in_turn_and_together_without_an_operator() {
    check(0..4, Shape { regions: 2, ..Shape::default() }, async |cluster| {
        let (east, west) = (cluster.caller(EAST).await?, cluster.caller(WEST).await?);
        let [dead, second, third] = &cluster.voters(GroupId::Coordinator)[..] else { panic!() };
        let old = cluster.meta_disks(second.id).image();
        dead.machine.stop(Death::PowerCut);
        east.script(&["mkdir /a", "put /x 1"]).await?;
        sleep(Duration::from_secs(60)).await;

        second.machine.stop(Death::PowerCut);
        cluster.meta_disks(second.id).restore(old);
        second.start();
        west.script(&["get /x", "mv /x /a/x"]).await?;
        let now = cluster.survey().await;
        cluster.until(|survey| survey.has_caught_up(second.id, &now)).await?;
        for rebooted in [&[third][..], &[second, third]] {
            rebooted.iter().for_each(|node| node.machine.stop(Death::PowerCut));
            rebooted.iter().for_each(|node| node.start());
            east.script(&["mv /a/x /x", "mv /x /a/x"]).await?;
        }
        dead.start();
        cluster.until_caught_up().await
    });
}

/// Most of these faults then suspend a voter. None destroys one, which takes an operator's word if
/// another is suspended at that moment.
#[test]
fn every_promise_holds_if_voters_are_suspended_at_once() {
    use Fault::*;
    let faults = [
        Kill,
        PowerCut,
        Blackout,
        Pause,
        Isolate,
        Split,
        Lag,
        OldDisk,
        OldDiskAtTheWorstTime,
        EmptyDisk,
        ChangeMembers,
    ];
    let shape = Shape::default();
    let limits = Limits { suspend_after: Duration::from_millis(100), ..shape.limits };
    for voters in [3, 5] {
        check(0..40, Shape { voters, limits, ..shape.clone() }, async |cluster| {
            let load = Load { mix: Mix::default(), clients: 4, think_ms: 100, timeout: PATIENCE };
            let nemesis = Nemesis::new(cluster);
            load.during(cluster, nemesis.rage(&faults, 12, Duration::from_secs(10))).await
        });
    }
}

/// An operator vouches whenever a write has waited for long. No disk is rolled back, so that is true.
#[test]
fn and_with_an_operator_if_a_voter_is_destroyed_while_another_is_suspended() {
    use Fault::*;
    let (faults, shape) = ([Kill, PowerCut, Pause, Isolate, DestroyNode], Shape::default());
    let limits = Limits { suspend_after: Duration::from_millis(100), ..shape.limits };
    check(0..40, Shape { limits, ..shape }, async |cluster| {
        let probe = cluster.caller(EAST).await?.client.with_timeout(Duration::from_secs(8));
        let operator = async {
            // A suspended voter and one other answer reads, so the operator looks for that case too.
            let is_stuck = |replica: &ReplicaStatus| {
                let is_gone = |&voter| {
                    Some(voter) != replica.suspended && !cluster.node(voter).machine.is_running()
                };
                replica.leader.is_none()
                    && replica.suspended.is_some()
                    && replica.voters.iter().any(is_gone)
            };
            let mut stuck_s = 0;
            loop {
                sleep(Duration::from_secs(1)).await;
                let survey = cluster.survey().await;
                let mut replicas = cluster.map().shards.groups().flat_map(|it| survey.replicas(it));
                stuck_s = if replicas.any(is_stuck) { stuck_s + 1 } else { 0 };
                if probe.sync().await.is_err() || stuck_s > 8 {
                    for (_, node) in cluster.map().nodes_in(EAST, NodeKind::Meta) {
                        _ = cluster.observer.call(&node.address, &Vouch).await;
                    }
                }
            }
        };
        let load = Load { mix: Mix::default(), clients: 4, think_ms: 100, timeout: PATIENCE };
        let nemesis = Nemesis::new(cluster);
        tokio::select! {
            biased;
            result = load.during(cluster, nemesis.rage(&faults, 12, Duration::from_secs(10))) => result,
            never = operator => never,
        }
    });
}
