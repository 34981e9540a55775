//! One voter that is dead for long, and what the others can and cannot do without it.

use tidewater_protocol::{NodeId, RpcError};

use super::cluster::{Cluster, placement};
use super::script::{FIRST, LONG_MS, poll};
use crate::memory::Image;
use crate::message::Message;
use crate::node::Request;

const MINUTE_MS: u64 = 60_000;

/// The leader, a follower, and a node that has been dead for a minute. It lacks the line "precious".
fn with_one_long_dead() -> (Cluster, [u32; 3]) {
    let mut cluster = Cluster::of(3);
    let [leader, follower, dead] = cluster.cast();
    cluster.kill(dead);
    cluster.write("precious");
    cluster.run(MINUTE_MS);
    (cluster, [leader, follower, dead])
}

fn suspended(cluster: &mut Cluster, id: u32) -> Option<u32> {
    cluster.status(id).members.suspended.map(|NodeId(id)| id)
}

/// Reads may go on.
fn expect_no_leader(cluster: &mut Cluster) {
    for _ in 0..LONG_MS {
        cluster.step();
        assert_eq!(cluster.leader_of(FIRST), None);
    }
}

#[test]
fn either_of_the_other_two_can_reboot_with_any_disk() {
    for (victim, disk) in [0, 1].into_iter().flat_map(|it| [(it, 0), (it, 1), (it, 2)]) {
        let mut cluster = Cluster::of(3);
        let nodes: [u32; 3] = cluster.cast();
        let (victim, dead) = (nodes[victim], nodes[2]);
        let old = cluster.server(victim).disks.image();
        cluster.kill(dead);
        cluster.run(MINUTE_MS);
        cluster.write("precious");

        cluster.cut_power(victim);
        let disks = [cluster.server(victim).disks.image(), old, Image::default()];
        cluster.server(victim).disks.restore(disks[disk].clone());
        cluster.run(5000);
        cluster.start(victim);
        cluster.write("after");
        cluster.expect(victim, &["precious", "after"]);
    }
}

#[test]
fn nodes_that_are_too_busy_for_most_pulses_suspend_within_a_minute_too() {
    let mut cluster = Cluster::of(3);
    let [leader, follower, dead] = cluster.cast();
    cluster.kill(dead);
    for _ in 0..MINUTE_MS / 200 {
        for (is_paused, ms) in [(true, 180), (false, 20)] {
            [leader, follower].into_iter().for_each(|id| cluster.server(id).is_paused = is_paused);
            cluster.run(ms);
        }
    }
    assert_eq!(suspended(&mut cluster, follower), Some(dead));
}

#[test]
fn restarts_of_the_others_do_not_put_it_off() {
    // One that is down meanwhile has the count from the other. Two that restart together have stored it.
    for together in [false, true] {
        let mut cluster = Cluster::of(3);
        let [leader, follower, dead] = cluster.cast();
        cluster.kill(dead);
        if !together {
            cluster.kill(leader);
        }
        cluster.run(35_000);
        if together {
            cluster.write("line");
            cluster.start(follower);
        }
        cluster.start(leader);
        cluster.run(1000);
        if !together {
            cluster.start(follower);
        }
        cluster.wait(|cluster| suspended(cluster, follower) == Some(dead));
    }
}

#[test]
fn all_the_others_can_lose_power_at_once() {
    for voters in [3, 4, 5] {
        let mut cluster = Cluster::of(voters);
        cluster.kill(voters);
        cluster.run(MINUTE_MS);
        cluster.write("precious");
        (1..voters).for_each(|id| cluster.cut_power(id));
        (1..voters).for_each(|id| cluster.start(id));
        cluster.expect(1, &["precious"]);
    }
}

#[test]
fn two_that_have_both_lost_their_disks_still_wait() {
    let (mut cluster, [leader, follower, dead]) = with_one_long_dead();
    [leader, follower]
        .into_iter()
        .for_each(|id| cluster.server(id).disks.restore(Image::default()));
    (1..=3).for_each(|id| cluster.start(id));
    cluster.expect_no_service(&[leader, follower, dead]);
}

#[test]
fn a_second_voter_is_never_suspended_and_the_quorum_does_not_shrink() {
    let mut cluster = Cluster::of(5);
    let [leader, _, third, fourth, fifth] = cluster.cast();
    cluster.kill(fifth);
    cluster.run(MINUTE_MS);
    cluster.kill(fourth);
    cluster.run(2 * MINUTE_MS);
    assert_eq!(suspended(&mut cluster, leader), Some(fifth));

    cluster.kill(third);
    let pending = cluster.propose(leader, FIRST, "on two disks of five");
    assert_eq!(cluster.answer(pending), Err(RpcError::Lost));
    cluster.start(third);
    cluster.start(fifth);
    cluster.wait(|cluster| suspended(cluster, third) == Some(fourth));
}

#[test]
fn it_is_reinstated_before_it_calls_itself_caught_up() {
    let (mut cluster, [leader, _, dead]) = with_one_long_dead();
    cluster.start(dead);
    cluster.wait(|cluster| {
        let status = cluster.status(dead);
        status.caught_up && status.seat.leader.is_some()
    });
    cluster.kill(leader);
    cluster.write("after");
    cluster.expect(dead, &["precious", "after"]);
}

/// If it did, the voter that is away would later take itself for the holder of everything.
#[test]
fn it_does_not_stand_in_for_another_until_an_operator_says_so() {
    for reboots in [false, true] {
        let (mut cluster, [leader, follower, dead]) = with_one_long_dead();
        cluster.kill(leader);
        if reboots {
            cluster.cut_power(dead);
        }
        cluster.start(dead);
        expect_no_leader(&mut cluster);

        [follower, dead].into_iter().for_each(|id| cluster.ask(id, Request::Vouch));
        cluster.write("after");
        cluster.expect(dead, &["precious", "after"]);
        cluster.wait(|cluster| suspended(cluster, follower) != Some(dead));
    }
}

#[test]
fn a_leader_counts_it_for_no_commit_and_no_seal_and_sends_it_nothing_uncommitted() {
    let (mut cluster, [leader, follower, dead]) = with_one_long_dead();
    let committed = cluster.status(leader).log.last;
    cluster.start(dead);
    cluster.isolate(&[follower]);
    cluster.wait(|cluster| cluster.status(dead).log.last == committed);
    let (mut pending, time) =
        (cluster.propose(leader, FIRST, "new"), cluster.shown_time(leader, FIRST));
    cluster.run(1000);
    assert_eq!(poll(&mut pending), Some(Err(RpcError::Lost)));
    assert_eq!(cluster.witness.lines(FIRST), ["precious"]);
    assert_eq!(cluster.status(dead).log.last, committed);
    assert_eq!(cluster.shown_time(leader, FIRST), time);
}

/// Until then it would take writes that it cannot commit, and leave their outcomes unknown.
#[test]
fn a_leader_that_hears_only_it_steps_down_as_soon_as_one_that_hears_nobody() {
    let (mut cluster, [_, follower, dead]) = with_one_long_dead();
    cluster.kill(follower);
    cluster.start(dead);
    cluster.run(500);
    expect_no_leader(&mut cluster);
}

#[test]
fn it_does_not_stand_for_election_though_its_log_is_as_good_as_any() {
    let (mut cluster, [leader, _, dead]) = with_one_long_dead();
    cluster.filter = Some(|message| !matches!(message, Message::Accepted { .. }));
    cluster.start(dead);
    cluster.wait(|cluster| suspended(cluster, dead) == Some(dead));
    cluster.kill(leader);
    cluster.filter = None;
    expect_no_leader(&mut cluster);
}

/// Otherwise the voters that hold the suspension need not hold all that is committed with it.
#[test]
fn it_does_not_help_to_commit_its_own_suspension() {
    let mut cluster = Cluster::of(3);
    let [leader, follower, dead] = cluster.cast();
    let last = cluster.status(leader).log.last;
    cluster.kill(dead);
    cluster.run(30_000);
    cluster.wait(|cluster| cluster.status(leader).log.last > last);
    cluster.isolate(&[follower]);
    cluster.start(dead);
    cluster.run(LONG_MS);
    assert_eq!(cluster.status(leader).log.applied, last);
}

#[test]
fn its_support_alone_seals_no_time() {
    let (mut cluster, [leader, follower, dead]) = with_one_long_dead();
    // The leader hears of no acknowledgement, and so has no cause to reinstate it.
    cluster.filter = Some(|message| !matches!(message, Message::Accepted { .. }));
    cluster.start(dead);
    cluster.run(1000);
    cluster.isolate(&[follower]);
    let before = cluster.shown_time(leader, FIRST).unwrap();
    cluster.ask(leader, Request::Seal(before.next()));
    cluster.run(1000);
    assert_eq!(cluster.shown_time(leader, FIRST), Some(before));
}

/// The node that was dead and the forgetful one alone hold a line. The third has only logged, or
/// also applied, the reinstatement that made that possible.
#[test]
fn once_it_may_have_been_reinstated_it_is_waited_for_again() {
    for third_has_applied in [false, true] {
        let (mut cluster, [forgetful, third, dead]) = with_one_long_dead();
        let (old, last) = (cluster.server(forgetful).disks.image(), cluster.status(third).log.last);
        cluster.start(dead);
        cluster.wait(|cluster| cluster.status(third).log.last > last);
        if third_has_applied {
            cluster.wait(|cluster| suspended(cluster, third).is_none());
        }
        cluster.cuts = [(forgetful, third), (dead, third)].into();
        cluster
            .wait(|cluster| suspended(cluster, dead).is_none() && cluster.status(dead).caught_up);
        cluster.write("newest");
        assert_eq!(suspended(&mut cluster, third).is_none(), third_has_applied);

        cluster.kill(dead);
        cluster.cut_power(forgetful);
        cluster.server(forgetful).disks.restore(old);
        cluster.cuts.clear();
        cluster.start(forgetful);
        cluster.expect_no_service(&[forgetful, third]);
        cluster.start(dead);
        cluster.expect(forgetful, &["precious", "newest"]);
    }
}

#[test]
fn it_can_be_replaced() {
    let (mut cluster, [leader, follower, _]) = with_one_long_dead();
    let wanted = placement(2, &[leader, follower, 4], &[]);
    cluster.start(4);
    cluster.place(&wanted);
    cluster.wait(|cluster| cluster.status(follower).members == wanted);
    cluster.kill(leader);
    cluster.expect(4, &["precious"]);
}
