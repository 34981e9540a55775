//! A change of voters outlasts any one fault, on any node and at any step.

use super::cluster::{Cluster, TINY, placement};
use super::script::FIRST;
use crate::Placement;
use crate::node::Request;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Fault {
    Kill,
    Pause,
    Reboot,
}

/// Runs until some node has logged or applied `steps` times, or says that the change has ended sooner.
fn run_steps(cluster: &mut Cluster, wanted: &Placement, steps: usize) -> bool {
    let progress = |cluster: &mut Cluster| -> Vec<_> {
        let all = cluster.ids().into_iter().flat_map(|id| cluster.statuses(id));
        all.map(|it| (it.log.last, it.applied, it.members, it.proven)).collect()
    };
    for _ in 0..steps {
        if has_ended(cluster, wanted) {
            return false;
        }
        let before = progress(cluster);
        cluster.wait(|cluster| progress(cluster) != before);
    }
    true
}

fn has_ended(cluster: &mut Cluster, wanted: &Placement) -> bool {
    wanted.nodes().all(|it| cluster.statuses(it.0).first().is_some_and(|it| it.members == *wanted))
}

/// Whether a write is confirmed within ten seconds.
fn serves(cluster: &mut Cluster) -> bool {
    (0..20).any(|_| {
        cluster.run(500);
        cluster.leader_of(FIRST).is_some_and(|leader| {
            let written = cluster.propose(leader, FIRST, "line");
            cluster.answer(written).is_ok()
        })
    })
}

/// Changes the voters 1 to 3, of which one may be `dead`, into `voters`.
fn strike_at_each_step(voters: &[u32], dead: Option<u32>) {
    let (wanted, last) = (placement(2, voters, &[]), *voters.last().unwrap());
    let mut failures = Vec::new();
    for victim in (1..=last).filter(|&id| Some(id) != dead) {
        for fault in [Fault::Kill, Fault::Pause, Fault::Reboot] {
            for steps in 0.. {
                let mut cluster = Cluster::of(3);
                cluster.write("before");
                dead.into_iter().for_each(|id| cluster.kill(id));
                (4..=last).for_each(|id| cluster.start(id));
                cluster.run(1000);
                cluster.place(&wanted);
                if !run_steps(&mut cluster, &wanted, steps) {
                    assert!(steps > 6);
                    break;
                }
                match fault {
                    Fault::Kill => cluster.kill(victim),
                    Fault::Pause => cluster.server(victim).is_paused = true,
                    Fault::Reboot => cluster.cut_power(victim),
                }
                // Beside a dead voter, the loss of another old one leaves no majority.
                let meanwhile = serves(&mut cluster) || (dead.is_some() && victim <= 3);
                match fault {
                    Fault::Pause => cluster.server(victim).is_paused = false,
                    _ => cluster.start(victim),
                }
                cluster.place(&wanted);
                // Nor are those that have not rebooted a majority then, which is a case for the operator.
                if dead.is_some() && victim <= 3 && fault == Fault::Reboot {
                    cluster.run(1000);
                    cluster.ask(victim, Request::Vouch);
                }
                let afterwards = serves(&mut cluster);
                let ends = (0..200).any(|_| {
                    cluster.run(100);
                    has_ended(&mut cluster, &wanted)
                });
                if !(meanwhile && afterwards && ends) {
                    failures.push((victim, fault, steps, [meanwhile, afterwards, ends]));
                }
            }
        }
    }
    assert_eq!(failures, []);
}

#[test]
fn the_replacement_of_a_dead_voter_outlasts_any_fault() {
    strike_at_each_step(&[1, 2, 4], Some(3));
}

#[test]
fn the_replacement_of_any_running_voter_outlasts_any_fault() {
    [[1, 2, 4], [1, 3, 4], [2, 3, 4]].iter().for_each(|voters| strike_at_each_step(voters, None));
}

/// A limit: while a set has four voters, the loss of two stops it until one of them is back.
#[test]
fn a_set_that_loses_a_running_voter_and_its_replacement_waits_for_one_of_them() {
    let mut has_waited = false;
    for steps in 0.. {
        let (mut cluster, wanted) = (Cluster::of(3), placement(2, &[1, 2, 4], &[]));
        cluster.write("before");
        cluster.start(4);
        cluster.run(1000);
        cluster.place(&wanted);
        if !run_steps(&mut cluster, &wanted, steps) {
            return assert!(has_waited);
        }
        [3, 4].into_iter().for_each(|id| cluster.kill(id));
        if !serves(&mut cluster) {
            has_waited = true;
            cluster.start(3);
            assert!(serves(&mut cluster), "after {steps} steps");
        }
    }
}

#[test]
fn growing_to_five_outlasts_any_fault() {
    strike_at_each_step(&[1, 2, 3, 4, 5], None);
}

#[test]
fn a_move_to_other_nodes_outlasts_any_fault() {
    strike_at_each_step(&[4, 5, 6], None);
}

#[test]
fn a_voter_that_has_missed_a_replacement_votes_with_the_newcomer() {
    let (mut cluster, wanted) = (Cluster::of(3), placement(2, &[1, 2, 4], &[]));
    cluster.write("before");
    cluster.kill(1);
    cluster.start(4);
    cluster.place(&wanted);
    cluster.wait(|cluster| cluster.statuses(4).first().is_some_and(|it| it.members == wanted));
    [2, 3].into_iter().for_each(|id| cluster.kill(id));
    cluster.run(3000);
    cluster.start(1);
    cluster.write("after");
    cluster.expect(1, &["before", "after"]);
}

#[test]
fn a_node_that_is_placed_back_while_it_drops_its_replica_gets_it_again() {
    let mut cluster = Cluster::found(placement(1, &[1, 2, 3], &[]), 1, TINY);
    cluster.write("before");
    cluster.run(2000);
    cluster.server(3).is_store_stuck = true;
    cluster.start(4);
    let back = placement(3, &[1, 2, 3], &[]);
    for wanted in [&placement(2, &[1, 2, 4], &[]), &back] {
        cluster.place(wanted);
        cluster.run(4000);
    }
    cluster.server(3).is_store_stuck = false;
    cluster.run(2000);
    cluster.wait(|cluster| has_ended(cluster, &back));
    cluster.expect(3, &["before"]);
}
