//! Cutting logs, and catching up from them or without them.

use std::collections::BTreeSet;

use tokio::sync::oneshot;

use super::cluster::{Cluster, TINY, placement};
use super::script::{FIRST, LONG_MS};
use crate::message::{Message, Position};
use crate::node::Request;
use crate::{Limits, RoleState, Status};

/// Node 4, a learner, holds 5 lines and is down. The others hold 100, and have cut their logs.
fn with_laggard(groups: u16) -> Cluster {
    let mut cluster = Cluster::found(placement(1, &[1, 2, 3], &[4]), groups, TINY);
    cluster.fill(5);
    cluster.catch_up(4);
    // A learner applies before its sync. Its safe time tells what its disk has.
    for group in cluster.groups.clone() {
        let last = cluster.witness.last_time(group);
        cluster.wait(|cluster| cluster.process(4).shared.safe_time(group) >= last);
    }
    cluster.kill(4);
    cluster.fill(95);
    cluster.run(1000);
    assert!(cluster.status(1).log_entries <= TINY.max_log_entries + 1);
    cluster.tape = Some(Vec::new());
    cluster
}

fn chunks(cluster: &Cluster) -> usize {
    let messages = cluster.tape.iter().flatten().flat_map(|parcel| parcel.messages());
    messages.filter(|(_, message)| matches!(message, Message::Chunk(_))).count()
}

/// How many different snapshots a node has been sent a piece of.
fn snapshots_for(id: u32, cluster: &Cluster) -> usize {
    let parcels = cluster.tape.iter().flatten().filter(|parcel| parcel.to == id);
    let positions = parcels.flat_map(|parcel| parcel.messages()).filter_map(|it| match it {
        (_, Message::Chunk(chunk)) => Some(chunk.applied.position),
        _ => None,
    });
    positions.collect::<BTreeSet<_>>().len()
}

#[test]
fn logs_are_short_while_all_members_keep_up() {
    let limits = Limits { max_log_entries: 1000, ..TINY };
    let mut cluster = Cluster::found(placement(1, &[1, 2, 3], &[4]), 1, limits);
    cluster.fill(100);
    cluster.run(1000);
    (1..=4).for_each(|id| assert!(cluster.status(id).log_entries < 20));
}

#[test]
fn a_short_absence_is_made_up_from_the_log_on_disk() {
    let mut cluster = Cluster::of(3);
    let [_, follower] = cluster.cast();
    cluster.kill(follower);
    cluster.run(1000);
    (0..200).for_each(|_| _ = cluster.write(&"x".repeat(10_000)));
    cluster.tape = Some(Vec::new());
    cluster.start(follower);
    cluster.catch_up(follower);
    assert_eq!(chunks(&cluster), 0);
}

#[test]
fn readers_see_the_old_state_until_the_whole_snapshot_is_there() {
    let mut cluster = with_laggard(1);
    cluster.start(4);
    let first_change = cluster.until(|c| Some(c.held(4, FIRST).unwrap().len()).filter(|&n| n != 5));
    assert_eq!(first_change, 100);
    assert!(chunks(&cluster) > 10);
}

#[test]
fn a_power_cut_at_any_moment_of_a_snapshot_leaves_one_whole_state_and_no_garbage() {
    for after_ms in (0..260).step_by(3) {
        let mut cluster = with_laggard(1);
        cluster.start(4);
        cluster.run(after_ms);
        let before = cluster.held(4, FIRST).unwrap().len();
        cluster.cut_power(4);
        cluster.start(4);
        let after = cluster.held(4, FIRST).unwrap().len();
        assert!(after >= before && [5, 100].contains(&after), "{before} became {after}");
        cluster.catch_up(4);
        cluster.wait(|cluster| cluster.server(4).disks.stored_keys() == 100 + 1);
    }
}

#[test]
fn a_snapshot_outlives_its_source_and_a_bad_network() {
    let mut cluster = with_laggard(1);
    (cluster.loss, cluster.repeats) = (0.1, 0.3);
    cluster.start(4);
    cluster.wait(|cluster| chunks(cluster) >= 5);
    let [leader] = cluster.cast();
    cluster.kill(leader);
    cluster.catch_up(4);
}

#[test]
fn a_slow_snapshot_is_not_overtaken_by_the_cut_of_a_busy_log() {
    let mut cluster = with_laggard(1);
    cluster.server(4).distance_ms = 75;
    cluster.start(4);
    while cluster.held(4, FIRST).unwrap().len() + 60 < cluster.witness.lines(FIRST).len() {
        cluster.fill(1);
        assert!(cluster.now_ms < 15_000);
    }
}

/// Starts node 4 far away, and waits until its snapshot has begun. It will take several seconds.
fn begin_slow_snapshot(cluster: &mut Cluster) {
    cluster.fill(200);
    cluster.server(4).distance_ms = 75;
    cluster.tape = Some(Vec::new());
    cluster.start(4);
    cluster.wait(|cluster| chunks(cluster) >= 3);
}

/// Keeps the group busy until node 4 has caught up, and returns the length of its first new state.
fn write_until_caught_up(cluster: &mut Cluster) -> usize {
    let (deadline_ms, mut first) = (cluster.now_ms + 3 * LONG_MS, None);
    loop {
        let held = cluster.held(4, FIRST).unwrap().len();
        first = first.or((held != 5).then_some(held));
        if held + TINY.max_log_entries as usize >= cluster.witness.lines(FIRST).len() {
            return first.unwrap();
        }
        assert!(cluster.now_ms < deadline_ms);
        cluster.fill(1);
        cluster.run(30);
    }
}

#[test]
fn a_leader_gives_a_group_back_only_when_that_wastes_no_snapshot() {
    let mut cluster = with_laggard(1);
    let [rightful] = cluster.cast();
    cluster.kill(rightful);
    begin_slow_snapshot(&mut cluster);
    let lines = cluster.witness.lines(FIRST).len();
    cluster.start(rightful);
    assert_eq!(write_until_caught_up(&mut cluster), lines);
    assert_eq!(snapshots_for(4, &cluster), 1);
    cluster.wait(|cluster| cluster.leader_of(FIRST) == Some(rightful));
}

#[test]
fn a_snapshot_that_the_next_leaders_log_does_not_reach_is_not_finished() {
    let mut cluster = with_laggard(1);
    begin_slow_snapshot(&mut cluster);
    let ([leader], lines) = (cluster.cast(), cluster.witness.lines(FIRST).len());
    cluster.fill(3 * TINY.max_log_entries as usize);
    let snapshot_index = cluster.status(leader).applied - 3 * TINY.max_log_entries;
    for id in (1..=3).filter(|&id| id != leader) {
        cluster.wait(|cluster| cluster.status(id).log.terms[0].1 > snapshot_index);
    }
    cluster.ask(leader, Request::HandOver(oneshot::channel().0));
    assert!(write_until_caught_up(&mut cluster) > lines);
}

#[test]
fn a_snapshot_that_the_next_leaders_log_reaches_is_the_only_one() {
    let mut cluster = with_laggard(1);
    begin_slow_snapshot(&mut cluster);
    let ([leader], lines) = (cluster.cast(), cluster.witness.lines(FIRST).len());
    cluster.ask(leader, Request::HandOver(oneshot::channel().0));
    assert_eq!(write_until_caught_up(&mut cluster), lines);
    assert_eq!(snapshots_for(4, &cluster), 1);
}

#[test]
fn all_groups_at_once_get_their_snapshots_over_a_long_link() {
    let mut cluster = with_laggard(256);
    cluster.limits.chunk_bytes = Limits::default().chunk_bytes;
    (1..=3).for_each(|id| cluster.start(id));
    cluster.run(2000);
    cluster.server(4).distance_ms = 75;
    cluster.start(4);
    let start_ms = cluster.now_ms;
    cluster.catch_up(4);
    assert!(cluster.now_ms - start_ms < 3000, "took {} ms", cluster.now_ms - start_ms);
}

#[test]
fn a_distant_learner_keeps_up_with_a_busy_group() {
    let mut cluster = Cluster::found(placement(1, &[1, 2, 3], &[4]), 1, Limits::default());
    cluster.server(4).distance_ms = 75;
    cluster.fill(300);
    cluster.run(75 + 15);
    assert_eq!(cluster.held(4, FIRST).unwrap().len(), 300);
}

#[test]
fn a_node_is_handed_no_group_while_it_is_catching_up_in_another() {
    let mut cluster = Cluster::found(placement(1, &[1, 2, 3], &[]), 6, TINY);
    cluster.kill(1);
    (0..2000).for_each(|_| _ = cluster.write("line"));
    cluster.start(1);
    let leads =
        |cluster: &mut Cluster| cluster.statuses(1).iter().any(|status| status.seat.leading);
    let start_ms = cluster.now_ms;
    cluster.wait(|cluster| {
        assert!(!leads(cluster));
        cluster.held(1, FIRST).unwrap().len() == 2000
    });
    assert!(cluster.now_ms - start_ms > 1500, "the snapshot was too quick to show anything");
    cluster.wait(leads);
}

/// The voters' disks are made so slow that one read would show.
#[test]
fn small_entries_that_a_learner_missed_during_a_cut_are_not_read_from_the_disk() {
    let mut cluster = Cluster::found(placement(1, &[1, 2, 3], &[4]), 1, Limits::default());
    cluster.fill(5);
    cluster.catch_up(4);
    cluster.isolate(&[4]);
    cluster.run(1000);
    cluster.fill(500);
    cluster.run(1000);
    (1..=3).for_each(|id| cluster.server(id).disk_delay_ms = 2000);
    cluster.cuts.clear();
    cluster.run(1000);
    assert_eq!(cluster.held(4, FIRST).unwrap().len(), 505);
}

#[test]
fn a_snapshot_that_the_log_overtakes_is_given_up_while_writes_go_on() {
    let limits = Limits { chunk_bytes: 256, chunks_per_pull: 1, ..Limits::default() };
    let mut cluster = Cluster::found(placement(1, &[1, 2, 3], &[]), 1, limits);
    let [leader, follower] = cluster.cast();
    cluster.tape = Some(Vec::new());
    cluster.fill(100);
    let tape = cluster.tape.take().unwrap();
    let mut parcel = tape.into_iter().rfind(|it| (it.from, it.to) == (leader, follower)).unwrap();

    // An offer that was on its way when the entries got through after all.
    let Status { seat: RoleState { term, .. }, applied, .. } = cluster.status(leader);
    let offer = Message::SnapshotOffer { term, cut: Position { term, index: applied + 1 } };
    parcel.envelope().unwrap().messages = vec![(FIRST, offer)];
    cluster.deliver(parcel);
    cluster.step();
    assert!(!cluster.status(follower).caught_up, "it is pulling");
    cluster.fill(100);
    assert!(cluster.status(follower).caught_up);
}
