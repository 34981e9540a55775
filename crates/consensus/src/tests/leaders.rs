//! Elections, failover, and the spread of leaders.

use tidewater_protocol::{NodeId, RpcError};
use tokio::sync::oneshot;

use super::cluster::{Cluster, placement};
use super::script::{FIRST, poll};
use crate::message::{Message, Position};
use crate::node::Request;
use crate::{Fitness, Limits};

fn many_groups(voters: &[u32]) -> Cluster {
    Cluster::found(placement(1, voters, &[]), 258, Limits::default())
}

fn led(cluster: &Cluster, id: u32) -> usize {
    cluster.groups.iter().filter(|&&group| cluster.leader_of(group) == Some(id)).count()
}

fn is_spread_over(cluster: &Cluster, ids: &[u32]) -> bool {
    let shares: Vec<_> = ids.iter().map(|&id| led(cluster, id)).collect();
    let fair = cluster.groups.len() / ids.len();
    shares.iter().sum::<usize>() == cluster.groups.len()
        && shares.iter().all(|share| share.abs_diff(fair) <= 3)
}

#[test]
fn a_dead_nodes_groups_are_shared_out_within_600_ms_in_one_term() {
    for voters in [&[1, 2, 3][..], &[1, 2, 3, 4, 5]] {
        let mut cluster = many_groups(voters);
        assert!(is_spread_over(&cluster, voters));
        let before = cluster.statuses(2);
        cluster.kill(1);
        cluster.run(600);
        assert!(is_spread_over(&cluster, &voters[1..]));
        let after = cluster.statuses(2);
        assert!(before.iter().zip(after).all(|(old, new)| new.seat.term <= old.seat.term + 1));
    }
}

/// Runs for so long, with a write every 10 ms.
fn run_with_writes(cluster: &mut Cluster, ms: u64) {
    for _ in 0..ms / 10 {
        cluster.leader_of(FIRST).map(|leader| cluster.propose(leader, FIRST, "line"));
        cluster.run(10);
    }
}

fn stall(cluster: &mut Cluster, ids: &[u32], ms: u64) {
    ids.iter().for_each(|&id| cluster.server(id).is_paused = true);
    cluster.run(ms);
    ids.iter().for_each(|&id| cluster.server(id).is_paused = false);
}

/// How many terms all groups have had.
fn terms(cluster: &mut Cluster) -> u64 {
    cluster.statuses(2).iter().map(|status| status.seat.term).sum()
}

#[test]
fn under_writes_a_killed_leader_is_replaced_within_80_ms_and_a_paused_one_within_200() {
    for voters in [&[1, 2, 3][..], &[1, 2, 3, 4, 5]] {
        for is_killed in [true, false] {
            let mut cluster = Cluster::found(placement(1, voters, &[]), 30, Limits::default());
            run_with_writes(&mut cluster, 300);
            let expected = terms(&mut cluster) + led(&cluster, 1) as u64;
            match is_killed {
                true => cluster.kill(1),
                false => cluster.server(1).is_paused = true,
            }
            cluster.run(if is_killed { 80 } else { 200 });
            cluster.kill(1);
            assert!(is_spread_over(&cluster, &voters[1..]));
            assert_eq!(terms(&mut cluster), expected);
        }
    }
}

#[test]
fn a_successor_that_lacks_an_entry_does_not_hold_up_the_election() {
    for lacking in 0..2 {
        let mut cluster = Cluster::of(3);
        let [leader, second, third] = cluster.cast();
        run_with_writes(&mut cluster, 300);
        cluster.cuts.insert((leader, [second, third][lacking]));
        run_with_writes(&mut cluster, 10);
        cluster.kill(leader);
        cluster.run(80);
        assert_eq!(cluster.leader_of(FIRST), Some([third, second][lacking]));
    }
}

#[test]
fn stalls_of_100_ms_start_no_election_and_longer_ones_only_once() {
    let mut cluster = Cluster::found(placement(1, &[1, 2, 3], &[]), 30, Limits::default());
    let away_and_back = 2 * led(&cluster, 1) as u64;
    let mut elections_in_stalls_of = |ms| {
        let before = terms(&mut cluster);
        for round in 0..12 {
            run_with_writes(&mut cluster, 100 + 10 * round);
            stall(&mut cluster, &[1], ms);
        }
        run_with_writes(&mut cluster, 2000);
        terms(&mut cluster) - before
    };
    assert_eq!([100, 250, 250].map(&mut elections_in_stalls_of), [0, away_and_back, 0]);
}

/// That is how a voter looks whose turns are long. Only the node itself can tell those from stalls, and then hands over.
#[test]
fn a_voter_that_speaks_only_every_100_ms_is_not_deposed() {
    for voters in [&[1, 2, 3][..], &[1, 2, 3, 4, 5]] {
        let mut cluster = Cluster::found(placement(1, voters, &[]), 30, Limits::default());
        run_with_writes(&mut cluster, 300);
        let before = terms(&mut cluster);
        for _ in 0..80 {
            cluster.server(1).is_paused = true;
            run_with_writes(&mut cluster, 90);
            cluster.server(1).is_paused = false;
            run_with_writes(&mut cluster, 10);
        }
        assert_eq!(terms(&mut cluster), before);
    }
}

#[test]
fn a_suspect_that_comes_back_is_on_probation() {
    let mut cluster = Cluster::found(placement(1, &[1, 2, 3], &[]), 30, Limits::default());
    run_with_writes(&mut cluster, 300);
    stall(&mut cluster, &[1], 250);
    run_with_writes(&mut cluster, 4000);
    assert!(is_spread_over(&cluster, &[2, 3]));
    run_with_writes(&mut cluster, 2000);
    assert!(is_spread_over(&cluster, &[1, 2, 3]));
}

#[test]
fn a_voter_that_keeps_falling_silent_is_not_handed_its_groups_after_each_time() {
    let mut cluster = Cluster::found(placement(1, &[1, 2, 3], &[]), 30, Limits::default());
    let (before, away_and_back) = (terms(&mut cluster), 2 * led(&cluster, 1) as u64);
    for _ in 0..10 {
        run_with_writes(&mut cluster, 7000);
        stall(&mut cluster, &[1], 600);
    }
    run_with_writes(&mut cluster, 33_000);
    assert!(is_spread_over(&cluster, &[1, 2, 3]));
    assert_eq!((terms(&mut cluster) - before) / away_and_back, 3);

    cluster.run(30_000);
    stall(&mut cluster, &[1], 600);
    cluster.run(6000);
    assert!(is_spread_over(&cluster, &[1, 2, 3]), "its lapses are forgotten in time");
}

#[test]
fn two_unfit_voters_of_five_both_give_up_their_groups() {
    let mut cluster = many_groups(&[1, 2, 3, 4, 5]);
    for id in [1, 2] {
        cluster.ask(id, Request::SetFitness(Fitness::Unfit));
        cluster.run(1000);
    }
    assert_eq!([1, 2].map(|id| led(&cluster, id)), [0, 0]);
    cluster.ask(3, Request::SetFitness(Fitness::Unfit));
    cluster.run(5000);
    assert!(led(&cluster, 3) > 0, "a majority goes on leading");
}

#[test]
fn voters_that_stutter_together_depose_nobody() {
    for ids in [&[2, 3][..], &[1, 2, 3]] {
        let mut cluster = Cluster::found(placement(1, &[1, 2, 3], &[]), 30, Limits::default());
        let before = terms(&mut cluster);
        for _ in 0..20 {
            run_with_writes(&mut cluster, 20);
            stall(&mut cluster, ids, 80);
        }
        run_with_writes(&mut cluster, 500);
        assert_eq!(terms(&mut cluster), before);
    }
}

#[test]
fn voters_that_stall_themselves_are_patient_with_their_leader() {
    let mut cluster = Cluster::found(placement(1, &[1, 2, 3], &[]), 30, Limits::default());
    let before = terms(&mut cluster);
    for (ids, ms) in [(&[2, 3][..], 100), (&[1], 250)] {
        run_with_writes(&mut cluster, 500);
        stall(&mut cluster, ids, ms);
    }
    run_with_writes(&mut cluster, 500);
    assert_eq!(terms(&mut cluster), before);
}

#[test]
fn leaders_move_back_to_a_returning_node_without_losing_a_call() {
    let mut cluster = Cluster::found(placement(1, &[1, 2, 3], &[]), 30, Limits::default());
    cluster.kill(1);
    cluster.run(1000);
    cluster.start(1);
    let mut pending = Vec::new();
    while !is_spread_over(&cluster, &[1, 2, 3]) {
        for group in cluster.groups.clone() {
            let leader = cluster.leader_of(group);
            pending.extend(leader.map(|leader| cluster.propose(leader, group, "line")));
        }
        cluster.step();
        assert!(cluster.now_ms < 8000);
    }
    let redirected = RpcError::NotLeader { hint: Some(NodeId(1)) };
    let failures: Vec<_> = pending.into_iter().filter_map(|p| cluster.answer(p).err()).collect();
    assert!(!failures.is_empty() && failures.iter().all(|f| *f == redirected), "{failures:?}");
}

#[test]
fn a_node_that_is_stopping_hands_over_all_its_groups() {
    let mut cluster = many_groups(&[1, 2, 3]);
    let (reply, mut done) = oneshot::channel();
    cluster.ask(1, Request::HandOver(reply));
    cluster.run(100);
    assert_eq!(done.try_recv(), Err(oneshot::error::TryRecvError::Closed));
    assert!(is_spread_over(&cluster, &[2, 3]));
    cluster.run(5000);
    assert!(is_spread_over(&cluster, &[2, 3]));
}

#[test]
fn idle_groups_cost_no_envelopes_and_no_elections() {
    let mut cluster = many_groups(&[1, 2, 3]);
    let (sent, before) = (cluster.envelopes_sent, cluster.statuses(1));
    cluster.run(5000);
    assert_eq!(cluster.envelopes_sent - sent, 3 * 2 * 50, "ten beats a second on each link");
    assert_eq!(cluster.statuses(1), before);
}

#[test]
fn a_leader_that_can_only_hear_or_only_speak_is_replaced_and_says_so() {
    for is_deaf in [true, false] {
        let mut cluster = Cluster::of(3);
        let [leader, second, third] = cluster.cast();
        let cut = |other| if is_deaf { (other, leader) } else { (leader, other) };
        cluster.cuts.extend([cut(second), cut(third)]);
        let mut pending = cluster.propose(leader, FIRST, "doubtful");
        cluster.run(1100);
        assert_eq!(poll(&mut pending), Some(Err(RpcError::Lost)));
        assert!(cluster.leader_of(FIRST).is_some_and(|new| new != leader));
    }
}

#[test]
fn a_follower_that_loses_only_its_leader_disturbs_nobody() {
    let mut cluster = Cluster::of(3);
    let [leader, follower] = cluster.cast();
    let seat = cluster.status(leader).seat;
    cluster.cuts.extend([(leader, follower), (follower, leader)]);
    cluster.run(5000);
    cluster.cuts.clear();
    cluster.run(1000);
    assert_eq!(cluster.status(leader).seat, seat);
}

fn with_learners() -> Cluster {
    Cluster::found(placement(1, &[1, 2, 3], &[4, 5, 6]), 30, Limits::default())
}

#[test]
fn a_voter_that_has_lost_its_learners_leads_nothing_until_they_are_back() {
    for (outward, inward) in [(true, true), (true, false), (false, true)] {
        let mut cluster = with_learners();
        // One is dead, so no voter reaches all.
        cluster.kill(6);
        cluster.cuts.extend([(1, 4), (1, 5)].into_iter().filter(|_| outward));
        cluster.cuts.extend([(4, 1), (5, 1)].into_iter().filter(|_| inward));
        cluster.run(3000);
        assert!(is_spread_over(&cluster, &[2, 3]));
        let terms =
            |cluster: &mut Cluster| Vec::from_iter(cluster.statuses(2).iter().map(|it| it.seat));
        let before = terms(&mut cluster);
        cluster.fill(1);
        (4..=5).for_each(|id| cluster.catch_up(id));
        cluster.run(10_000);
        assert_eq!(terms(&mut cluster), before);

        cluster.kill(2);
        cluster.wait(|cluster| is_spread_over(cluster, &[3]));
        cluster.cuts.clear();
        cluster.wait(|cluster| is_spread_over(cluster, &[1, 3]));
    }
}

#[test]
fn a_leader_that_is_to_leave_hands_over_to_voters_who_miss_a_learner_of_another_group() {
    let mut cluster = with_learners();
    let (kept, groups) = (placement(2, &[1, 2, 3], &[4]), cluster.groups.clone());
    let led = *groups.iter().find(|&&it| cluster.leader_of(it) == Some(1)).unwrap();
    let place = |cluster: &mut Cluster, group, wanted: crate::Placement| {
        (1..=6).for_each(|id| cluster.ask(id, crate::node::Request::Place(group, wanted.clone())));
    };
    for group in groups {
        let wanted = if group == led { kept.clone() } else { placement(2, &[2, 3], &[5, 6]) };
        place(&mut cluster, group, wanted);
    }
    cluster.run(10_000);
    cluster.kill(6);
    cluster.run(3000);
    assert_eq!(cluster.leader_of(led), Some(1));
    place(&mut cluster, led, placement(3, &[2, 3], &[4]));
    cluster.wait(|cluster| cluster.statuses(1).is_empty());
}

#[test]
fn learners_that_every_voter_loses_move_no_leader() {
    let mut cluster = with_learners();
    let before = cluster.statuses(1);
    cluster.isolate(&[4, 5, 6]);
    cluster.run(5000);
    for voter in 1..=3 {
        cluster.cuts.retain(|&(from, to)| from != voter && to != voter);
        cluster.run(500);
    }
    cluster.run(5000);
    assert_eq!(cluster.statuses(1), before);
}

#[test]
fn a_pause_of_all_nodes_at_once_starts_no_election() {
    let mut cluster = Cluster::of(3);
    let seat = cluster.status(1).seat;
    for is_paused in [true, false] {
        (1..=3).for_each(|id| cluster.server(id).is_paused = is_paused);
        cluster.run(3000);
    }
    assert_eq!(cluster.status(1).seat, seat);
}

#[test]
fn a_leader_whose_disk_hangs_is_replaced() {
    let mut cluster = Cluster::of(3);
    let [leader] = cluster.cast();
    cluster.server(leader).disk_delay_ms = 60_000;
    drop(cluster.propose(leader, FIRST, "first"));
    cluster.run(1300);
    assert!(cluster.leader_of(FIRST).is_some_and(|new| new != leader));
    cluster.write("second");
}

#[test]
fn slow_disks_everywhere_still_elect_a_leader() {
    let mut cluster = Cluster::of(3);
    let [leader] = cluster.cast();
    (1..=3).for_each(|id| cluster.server(id).disk_delay_ms = 400);
    cluster.kill(leader);
    cluster.write("line");
}

#[test]
fn a_leader_that_cannot_commit_says_busy_instead_of_growing() {
    let mut cluster = Cluster::of(3);
    let [leader] = cluster.cast();
    let mut pending: Vec<_> = (0..10_000).map(|_| cluster.propose(leader, FIRST, "x")).collect();
    assert_eq!(poll(&mut pending[9_999]), Some(Err(RpcError::Busy)));
    assert!(cluster.answer(pending.remove(0)).is_ok());
}

#[test]
fn impossible_messages_are_dropped() {
    let mut cluster = Cluster::of(3);
    cluster.tape = Some(Vec::new());
    cluster.write("before");
    let (term, far) = (cluster.status(1).seat.term, u64::MAX);
    let at = |term, index| Position { term, index };
    let messages = [
        Message::Append { term, after: at(0, 1 << 40), entries: Vec::new(), commit: far },
        Message::Append {
            term,
            after: at(term, far),
            entries: vec![(term, "x".into())],
            commit: 0,
        },
        Message::RequestVote {
            term: 0,
            trial: false,
            last: at(far, far),
            commit: at(far, far),
            landmarks: Vec::new(),
        },
        Message::Heartbeat { term: far, commit: far, needed_after: far },
        Message::Accepted { term, at: at(term, far), unproven_at: None },
        Message::Rejected { term, index: far, hint: at(far, 1 << 40) },
        Message::SnapshotOffer { term, cut: at(0, 0) },
    ];
    for mut parcel in cluster.tape.take().unwrap() {
        let envelope = parcel.envelope().unwrap();
        envelope.messages = messages.iter().map(|m| (FIRST, m.clone())).collect();
        envelope.received_bytes = far;
        cluster.deliver(parcel);
    }
    cluster.write("after");
    (1..=3).for_each(|id| cluster.expect(id, &["before", "after"]));
}
