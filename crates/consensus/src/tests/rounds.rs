//! What a node does for all of its groups at once.

use std::time::Duration;

use tidewater_protocol::{NodeId, RpcError};

use super::cluster::{Cluster, placement};
use super::script::{FIRST, poll};
use crate::Limits;
use crate::message::Message;
use crate::node::Request;

const LEARNER: u32 = 4;

fn many_groups() -> Cluster {
    Cluster::found(placement(1, &[1, 2, 3], &[LEARNER]), 30, Limits::default())
}

fn taped_for(cluster: &mut Cluster, to: u32) -> Vec<Message> {
    let parcels = cluster.tape.iter().flatten().filter(|parcel| parcel.to == to);
    parcels.flat_map(|parcel| parcel.messages()).map(|(_, message)| message.clone()).collect()
}

#[test]
fn one_message_from_each_leader_seals_all_groups() {
    let mut cluster = many_groups();
    let time = cluster.write("line") + Duration::from_secs(1);
    cluster.tape = Some(Vec::new());
    (1..=3).for_each(|id| cluster.ask(id, Request::Seal(time)));
    cluster.run(30);
    let heard = taped_for(&mut cluster, LEARNER);
    assert_eq!(heard.iter().filter(|it| matches!(it, Message::TimeClosed { .. })).count(), 3);
    for group in cluster.groups.clone() {
        assert!(cluster.shown_time(LEARNER, group) >= Some(time));
        assert!(cluster.process(LEARNER).shared.safe_time(group) >= time);
    }
}

#[test]
fn a_group_that_cannot_commit_holds_up_only_its_own_seal() {
    let mut cluster = many_groups();
    let time = cluster.write("line") + Duration::from_secs(1);
    let [leader] = cluster.cast();
    cluster.filter = Some(|message| !matches!(message, Message::Append { .. }));
    let _pending = cluster.propose(leader, FIRST, "stuck");
    (1..=3).for_each(|id| cluster.ask(id, Request::Seal(time)));
    cluster.run(100);
    for group in cluster.groups.clone() {
        for id in 1..=LEARNER {
            assert_eq!(cluster.shown_time(id, group) >= Some(time), group != FIRST);
        }
    }
}

#[test]
fn a_learner_gets_all_that_was_committed_in_one_append_even_if_the_expected_seal_never_comes() {
    for has_seal in [true, false] {
        let mut cluster = many_groups();
        let [leader] = cluster.cast();
        cluster.tape = Some(Vec::new());
        cluster.ask(leader, Request::ExpectSeal(Duration::from_millis(100)));
        let [.., time] = ["a", "b", "c"].map(|line| cluster.write(line));
        if has_seal {
            cluster.ask(leader, Request::Seal(time));
        }
        cluster.run(if has_seal { 20 } else { 120 });
        assert_eq!(cluster.held(LEARNER, FIRST).unwrap(), ["a", "b", "c"]);
        let heard = taped_for(&mut cluster, LEARNER);
        assert_eq!(heard.iter().filter(|it| matches!(it, Message::Append { .. })).count(), 1);
    }
}

#[test]
fn a_new_leader_feeds_a_learner_that_lacks_the_last_round_after_one_round_trip() {
    let mut cluster = many_groups();
    let [old] = cluster.cast();
    cluster.server(LEARNER).distance_ms = 75;
    cluster.ask(old, Request::ExpectSeal(Duration::from_secs(1)));
    cluster.write("unfed");
    cluster.kill(old);
    cluster.cast::<1>();
    cluster.run(160);
    cluster.write("next");
    cluster.run(100);
    assert_eq!(cluster.held(LEARNER, FIRST).unwrap(), ["unfed", "next"]);
}

#[test]
fn a_node_that_is_a_little_behind_in_many_groups_turns_readers_away_and_is_handed_none() {
    let mut cluster = many_groups();
    let [late] = cluster.cast();
    cluster.server(late).is_paused = true;
    cluster.run(1000);
    cluster.fill(300);
    (cluster.server(late).is_paused, cluster.server(late).are_reads_stuck) = (false, true);
    cluster.run(200);
    assert_eq!(poll(&mut cluster.confirm(late, FIRST)), Some(Err(RpcError::Behind)));
    cluster.run(2000);
    assert!(cluster.statuses(late).iter().all(|it| it.seat.leader != Some(NodeId(late))));
    cluster.server(late).are_reads_stuck = false;
    cluster.wait(|cluster| cluster.leader_of(FIRST) == Some(late));
    assert_eq!(cluster.read(late).unwrap().len(), 300);
}
