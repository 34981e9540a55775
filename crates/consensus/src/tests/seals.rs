//! A sealed time is never followed by an earlier entry. The ledgers check that of every time shown.

use std::time::Duration;

use tidewater_protocol::Time;

use super::cluster::{Cluster, placement};
use super::script::FIRST;
use crate::Limits;
use crate::message::Message;
use crate::node::Request;

const HOUR: Duration = Duration::from_secs(3600);

fn three_voters_and_a_learner() -> Cluster {
    Cluster::found(placement(1, &[1, 2, 3], &[4]), 1, Limits::default())
}

/// Has the leader seal a time that no wall clock will come near, and waits until `id` shows it.
fn seal_far_ahead(cluster: &mut Cluster, leader: u32, id: u32) -> Time {
    let time = cluster.shown_time(leader, FIRST).unwrap() + HOUR;
    cluster.ask(leader, Request::Seal(time));
    cluster.wait(|cluster| cluster.shown_time(id, FIRST) >= Some(time));
    time
}

#[test]
fn a_seal_moves_time_on_every_member_without_an_entry() {
    let mut cluster = three_voters_and_a_learner();
    let [leader] = cluster.cast();
    cluster.write("line");
    let applied = cluster.status(leader).applied;
    let time = seal_far_ahead(&mut cluster, leader, leader);
    cluster.run(20);
    for id in 1..=4 {
        assert!(cluster.shown_time(id, FIRST) >= Some(time));
        assert_eq!(cluster.status(id).applied, applied);
        assert_eq!(cluster.held(id, FIRST).unwrap(), ["line"]);
    }
}

#[test]
fn a_seal_binds_a_leader_that_never_heard_of_it_after_a_restart() {
    let mut cluster = three_voters_and_a_learner();
    let [leader, upholder, ignorant] = cluster.cast();
    cluster.write("before");
    cluster.run(20);
    cluster.kill(ignorant);
    let time = seal_far_ahead(&mut cluster, leader, 4);
    [leader, upholder, 4].into_iter().for_each(|id| cluster.kill(id));
    // What is still on the wire would give the time away.
    cluster.run(10);
    [ignorant, upholder].into_iter().for_each(|id| cluster.start(id));
    assert!(cluster.write("after") > time);
}

#[test]
fn a_seal_soon_after_a_write_needs_no_sync_and_outlasts_a_power_cut() {
    let mut cluster = Cluster::of(3);
    let ([leader], written) = (cluster.cast(), cluster.write("line"));
    cluster.run(20);
    cluster.ids().into_iter().for_each(|id| cluster.server(id).is_log_stuck = true);
    let mut sealed = Vec::new();
    for _ in 0..20 {
        cluster.ask(leader, Request::Seal(sealed.last().unwrap_or(&written).next()));
        cluster.run(10);
        sealed.extend(cluster.shown_time(leader, FIRST));
    }
    sealed.dedup();
    assert!((5..10).contains(&sealed.len()), "{} seals", sealed.len());
    for id in cluster.ids() {
        cluster.cut_power(id);
        cluster.start(id);
        let clock = cluster.process(id).shared.clone();
        let _virtual_time = cluster.runtime.enter();
        assert!(Some(&clock.clock.now()) > sealed.last());
    }
}

#[test]
fn a_deposed_leader_seals_nothing() {
    let mut cluster = three_voters_and_a_learner();
    let [leader] = cluster.cast();
    cluster.server(leader).is_paused = true;
    cluster.isolate(&[leader]);
    cluster.write("missed");
    cluster.run(10);

    cluster.cuts.clear();
    cluster.server(leader).is_paused = false;
    let mut others = (1..=3).filter(|&id| id != leader);
    // Its motion goes out before it hears of the new term, and only upholds come back.
    cluster.filter =
        Some(|message| matches!(message, Message::CloseTime { .. } | Message::CloseTimeAck { .. }));
    let time = cluster.shown_time(others.next().unwrap(), FIRST).unwrap() + HOUR;
    cluster.ask(leader, Request::Seal(time));
    cluster.run(100);
    assert!(cluster.status(leader).seat.leading, "it has noticed nothing");
    assert!(cluster.shown_time(leader, FIRST) < Some(time));
}

#[test]
fn a_learner_shows_the_same_time_again_after_a_power_cut() {
    let mut cluster = Cluster::plan(placement(1, &[1, 2, 3], &[4]), 1, 0);
    cluster.server(4).has_tide_mark = true;
    cluster.ids().into_iter().for_each(|id| cluster.start(id));
    let [leader] = cluster.cast();
    cluster.write("line");
    cluster.server(4).disk_delay_ms = 50;
    let time = seal_far_ahead(&mut cluster, leader, 4);
    cluster.isolate(&[4]);
    for _ in 0..2 {
        cluster.cut_power(4);
        cluster.start(4);
        assert!(cluster.shown_time(4, FIRST) >= Some(time));
        cluster.run(100);
    }
}

#[test]
fn an_unproven_voter_upholds_no_seal() {
    let mut cluster = Cluster::of(3);
    let [leader, rebooted, away] = cluster.cast();
    cluster.write("line");
    cluster.kill(away);
    // The leader must not hear that it is unproven, or the entry to prove it would hold the seal up.
    cluster.filter = Some(is_about_a_seal);
    cluster.cut_power(rebooted);
    cluster.start(rebooted);
    let time = cluster.shown_time(leader, FIRST).unwrap() + HOUR;
    cluster.ask(leader, Request::Seal(time));
    cluster.run(1000);
    assert!(cluster.status(leader).seat.leading && !cluster.status(rebooted).proven);
    assert!(cluster.shown_time(leader, FIRST) < Some(time));
}

#[test]
fn a_seal_waits_until_its_index_is_committed() {
    let mut cluster = Cluster::of(3);
    let [leader] = cluster.cast();
    let time = cluster.write("committed") + HOUR;
    cluster.filter = Some(is_about_a_seal);
    cluster.tape = Some(Vec::new());
    let pending = cluster.propose(leader, FIRST, "in flight");
    cluster.run(5);
    cluster.ask(leader, Request::Seal(time));
    cluster.run(100);
    let tape = cluster.tape.take().unwrap();
    let sent = || tape.iter().flat_map(|parcel| parcel.messages()).map(|(_, message)| message);
    assert!(sent().any(|message| matches!(message, Message::CloseTimeAck { .. })));
    assert!(!sent().any(|message| matches!(message, Message::TimeClosed { .. })));

    cluster.filter = None;
    cluster.answer(pending).unwrap();
    cluster.wait(|cluster| cluster.shown_time(leader, FIRST) >= Some(time));
}

fn is_about_a_seal(message: &Message) -> bool {
    matches!(
        message,
        Message::CloseTime { .. } | Message::CloseTimeAck { .. } | Message::TimeClosed { .. }
    )
}
