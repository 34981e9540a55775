//! Confirmed reads are never stale.

use std::collections::BTreeSet;

use tidewater_protocol::NodeId;

use super::cluster::{Cluster, TINY, placement};
use super::script::{FIRST, poll};
use crate::Limits;
use crate::members::Members;
use crate::message::{Message, Position};
use crate::reads::{LeaderCommit, ReadState, ReadVote};

#[test]
fn every_member_reads_the_last_write() {
    let mut cluster = Cluster::found(placement(1, &[1, 2, 3, 4, 5], &[6]), 1, Limits::default());
    cluster.server(2).disk_delay_ms = 30;
    cluster.server(6).distance_ms = 75;
    for id in 1..=6 {
        cluster.write("line");
        assert_eq!(cluster.read(id).unwrap().len(), id as usize);
    }
}

#[test]
fn a_read_takes_one_round_trip_and_shares_it_with_all_groups() {
    let mut cluster = Cluster::found(placement(1, &[1, 2, 3], &[]), 64, Limits::default());
    let (start_ms, sent) = (cluster.now_ms, cluster.envelopes_sent);
    let groups = cluster.groups.clone();
    let pending: Vec<_> = groups.into_iter().map(|group| cluster.confirm(1, group)).collect();
    pending.into_iter().for_each(|pending| cluster.answer(pending).unwrap());
    assert_eq!(cluster.now_ms - start_ms, 3, "a turn, there, and back");
    assert!(cluster.envelopes_sent - sent <= 4 + 6, "to each peer and back, and perhaps beats");
}

#[test]
fn a_read_that_comes_during_a_round_does_not_wait_for_its_end() {
    let mut cluster = Cluster::of(3);
    cluster.write("line");
    cluster.server(1).distance_ms = 1;
    cluster.run(100 - cluster.now_ms % 10);
    let first = cluster.confirm(1, FIRST);
    cluster.run(2);
    let (start_ms, second) = (cluster.now_ms, cluster.confirm(1, FIRST));
    [first, second].into_iter().for_each(|pending| cluster.answer(pending).unwrap());
    assert_eq!(cluster.now_ms - start_ms, 5, "a turn, and two each way");
}

#[test]
fn a_deposed_leader_and_its_follower_do_not_answer_whatever_is_replayed_to_them() {
    let mut cluster = Cluster::of(5);
    let [leader, follower] = cluster.cast();
    cluster.tape = Some(Vec::new());
    cluster.write("old");
    cluster.expect(leader, &["old"]);
    cluster.expect(follower, &["old"]);
    let tape = cluster.tape.take().unwrap();

    cluster.isolate(&[leader, follower]);
    [leader, follower].into_iter().for_each(|id| cluster.server(id).is_paused = true);
    cluster.write("new");
    [leader, follower].into_iter().for_each(|id| cluster.server(id).is_paused = false);

    assert!(cluster.status(leader).seat.leading, "it has noticed nothing");
    let pending = [leader, follower].map(|id| cluster.confirm(id, FIRST));
    cluster.step();
    tape.into_iter().for_each(|parcel| cluster.deliver(parcel));
    pending.into_iter().for_each(|pending| assert!(cluster.answer(pending).is_err()));
}

#[test]
fn an_old_disk_does_not_uphold_a_deposed_leader() {
    let mut cluster = Cluster::of(3);
    let [leader, forgetful, third] = cluster.cast();
    let old = cluster.server(forgetful).disks.image();
    cluster.server(leader).is_paused = true;
    cluster.isolate(&[leader]);
    cluster.write("new");

    cluster.kill(third);
    cluster.server(forgetful).disks.restore_both(old);
    cluster.start(forgetful);
    // What is still on the wire would give the new term away.
    cluster.run(10);
    cluster.cuts.clear();
    cluster.server(leader).is_paused = false;
    assert!(cluster.read(leader).is_err());
    assert_eq!(cluster.status(forgetful).seat.leader, Some(NodeId(leader)), "it was asked");
}

#[test]
fn an_idle_group_is_read_without_its_leader() {
    let mut cluster = Cluster::of(3);
    let [leader, reader, other] = cluster.cast();
    cluster.write("line");
    cluster.run(10);
    cluster.server(leader).is_paused = true;
    let start_ms = cluster.now_ms;
    [reader, other].into_iter().for_each(|id| assert_eq!(cluster.read(id).unwrap(), ["line"]));
    assert!(cluster.now_ms - start_ms < 50, "an election takes ten times that");
}

#[test]
fn a_read_does_not_wait_for_a_write_in_flight() {
    let mut cluster = Cluster::of(5);
    let [leader] = cluster.cast();
    (1..=5).for_each(|id| cluster.server(id).disk_delay_ms = 200);
    let mut written = cluster.propose(leader, FIRST, "slow");
    cluster.run(5);
    (1..=5).for_each(|id| assert!(cluster.read(id).unwrap().is_empty()));
    assert!(poll(&mut written).is_none());
}

#[test]
fn a_voter_that_has_forgotten_an_entry_does_not_speak_for_its_log() {
    let mut cluster = Cluster::of(3);
    let [leader, forgetful, reader] = cluster.cast();
    let old = cluster.server(forgetful).disks.image();
    cluster.kill(reader);
    cluster.write("line");

    // A survey proves it, but it gets no entries, and then the leader is lost.
    cluster.filter =
        Some(|message| matches!(message, Message::RecoveryRequest | Message::Report(_)));
    cluster.server(forgetful).disks.restore_both(old);
    [forgetful, reader].into_iter().for_each(|id| cluster.start(id));
    cluster.wait(|cluster| cluster.status(forgetful).proven);
    cluster.kill(leader);
    assert!(cluster.read(reader).is_err() && cluster.read(forgetful).is_err());
}

/// Most of the voters that the reader knows need not meet any majority of the leader's.
#[test]
fn a_claim_counts_only_among_the_voters_that_it_goes_by() {
    let members = Members { term: 1, index: 5, placement: placement(1, &[1, 2, 3], &[]) };
    let at = |index| Position { term: 2, index };
    let mut standing = ReadState::default();
    (standing.members, standing.applied) = (members, at(6));
    let needed = |members_index| {
        let follower = ReadVote { term: Some(2), last: Some(at(9)), ..ReadVote::default() };
        let claim = Some(LeaderCommit { term: 2, members_index, commit: 9 });
        let leader = ReadVote { claim, ..follower };
        standing.needed_entry([(NodeId(1), leader), (NodeId(2), follower)].into_iter())
    };
    assert_eq!([4, 5, 8].map(needed), [None, Some(at(9)), None]);
}

#[test]
fn readers_see_new_members_as_soon_as_the_entry_that_made_them() {
    let mut cluster = Cluster::found(placement(1, &[1, 2, 3], &[4, 5]), 1, TINY);
    let (wanted, mut seen) = (placement(2, &[1, 4, 5], &[2, 3]), Vec::new());
    cluster.place(&wanted);
    cluster.wait(|cluster| {
        for id in cluster.ids() {
            let standing = cluster.process(id).shared.group(FIRST).unwrap().standing.lock();
            seen.push((standing.applied.index, standing.members.index));
        }
        (1..=5).all(|id| cluster.status(id).members == wanted)
    });
    let changes: BTreeSet<_> = seen.iter().map(|&(_, members_index)| members_index).collect();
    assert_eq!(changes.len(), 5, "the founders, two who come and two who go");
    for (applied, members_index) in seen {
        assert_eq!(changes.range(..=applied).next_back(), Some(&members_index));
    }
}

#[test]
fn entries_gather_at_a_follower_only_briefly_and_only_until_it_is_read() {
    let mut cluster = Cluster::of(3);
    let [_, read, unread] = cluster.cast();
    ["a", "b"].into_iter().for_each(|line| _ = cluster.write(line));
    cluster.run(5);
    assert_eq!(cluster.held(read, FIRST).unwrap(), ["a"]);

    let began_ms = cluster.now_ms;
    assert_eq!(cluster.read(read).unwrap(), ["a", "b"]);
    assert!(cluster.now_ms - began_ms < 10);
    assert_eq!(cluster.held(unread, FIRST).unwrap(), ["a"]);
    cluster.run(100);
    assert_eq!(cluster.held(unread, FIRST).unwrap(), ["a", "b"]);
}

#[test]
fn an_old_entry_that_a_read_has_missed_is_never_committed() {
    for are_paused in [false, true] {
        let mut cluster = Cluster::of(3);
        let [leader, reader, other] = cluster.cast();
        cluster.write("first");
        cluster.run(500);
        cluster.isolate(&[leader]);
        [reader, other].into_iter().for_each(|id| cluster.server(id).is_paused = true);
        let _given_up = cluster.propose(leader, FIRST, "late");
        cluster.run(5000);
        for id in [reader, other] {
            if are_paused { cluster.server(id).is_paused = false } else { cluster.start(id) }
        }
        cluster.expect(reader, &["first"]);

        cluster.kill(other);
        cluster.cuts.clear();
        cluster.run(5000);
        cluster.expect(reader, &["first"]);
    }
}

/// How long a client holds its next write back for one that it has given up.
const IN_FLIGHT_MS: u64 = 3500;

/// Whether a read misses an entry that has been logged for that long, and is committed all the same.
fn lands_after_a_read(cluster: &mut Cluster, leader: u32, reader: u32) -> bool {
    let _given_up = cluster.propose(leader, FIRST, "late");
    cluster.run(IN_FLIGHT_MS);
    let is_missed = cluster.read(reader).is_ok_and(|lines| !lines.contains(&"late".into()));
    cluster.run(10_000);
    is_missed && cluster.witness.lines(FIRST).contains(&"late".into())
}

#[test]
fn no_read_misses_an_old_entry_of_a_leader_that_commits_slowly() {
    for delay_ms in (1000..3000).step_by(100) {
        let mut cluster = Cluster::of(3);
        let voters @ [leader, ..] = cluster.cast::<3>();
        voters.into_iter().for_each(|id| cluster.server(id).disk_delay_ms = delay_ms);
        let _ahead = cluster.propose(leader, FIRST, "first");
        cluster.run(100);
        assert!(!lands_after_a_read(&mut cluster, leader, leader), "{delay_ms} ms");
    }
}

#[test]
fn no_read_misses_an_old_entry_that_is_still_on_its_way_to_the_followers() {
    let mut cluster = Cluster::of(3);
    let [leader, reader] = cluster.cast();
    // The delay grows so slowly that the leader never falls silent.
    for _ in 0..100 {
        cluster.server(leader).distance_ms += 50;
        cluster.run(200);
    }
    assert!(!lands_after_a_read(&mut cluster, leader, reader));
}
