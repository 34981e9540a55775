//! Reboots while a voter is away, and what the durable high-water mark can and cannot prove.

use tidewater_protocol::node::{MarkFound, Trust};
use tidewater_protocol::{NodeId, RpcError, Time, codec};
use tokio::sync::oneshot;

use super::cluster::{Cluster, placement};
use super::script::{FIRST, poll};
use crate::layout::{Header, Record};
use crate::memory::{Image, MemoryDisks};
use crate::node::Request;
use crate::payload::Payload;
use crate::{Entry, GroupWrite, LogWrite, Placement};

const ON: Trust = Trust { version: 1, is_on: true };
const OFF_AGAIN: Trust = Trust { version: 2, is_on: false };

type Restore = fn(&MemoryDisks, Image);
const DATA: Restore = MemoryDisks::restore;
const MARK: Restore = |disks, image| disks.restore_mark(&image);
const BOTH: Restore = MemoryDisks::restore_both;

fn set_trust(cluster: &mut Cluster, trust: Trust) {
    cluster.ids().into_iter().for_each(|id| cluster.ask(id, Request::SetTrust(trust)));
    cluster.run(100);
}

fn reboot(cluster: &mut Cluster, ids: &[u32]) {
    ids.iter().for_each(|&id| cluster.cut_power(id));
    ids.iter().for_each(|&id| cluster.start(id));
}

fn knows_of_loss(cluster: &mut Cluster, id: u32) -> bool {
    let (reply, mut answer) = oneshot::channel();
    cluster.ask(id, Request::KnowsOfLoss(reply));
    answer.try_recv().unwrap()
}

/// Only nodes 1 and 2 get the line "precious". Then the power goes, and 2 and 3 start with `harm` done to 2.
fn harm_one_of_two_holders(cluster: &mut Cluster, harm: impl FnOnce(&MemoryDisks)) {
    cluster.kill(3);
    cluster.write("precious");
    (1..=3).for_each(|id| cluster.cut_power(id));
    harm(&cluster.server(2).disks);
    // Their last envelopes would give an old disk away.
    cluster.run(100);
    cluster.cuts.clear();
    (2..=3).for_each(|id| cluster.start(id));
}

#[test]
fn what_a_rebooted_node_makes_of_its_disks() {
    use MarkFound::*;
    let (sound, waits, lost) = ((true, false), (false, false), (false, true));
    // What goes back, whether to nothing, the mark's verdict, and (serves, knows of a loss) by default and with trust.
    let cases: [(Restore, bool, MarkFound, _, Option<_>); 7] = [
        (|_, _| {}, false, Sound, waits, Some(sound)),
        (DATA, false, AheadOfLog, lost, Some(lost)),
        (DATA, true, AheadOfLog, lost, Some(lost)),
        (MARK, false, Old, waits, Some(waits)),
        (MARK, true, Missing, waits, Some(waits)),
        (BOTH, true, Missing, lost, Some(lost)),
        (BOTH, false, Sound, waits, None),
    ];
    for (case, (restore, is_emptied, found, by_default, with_trust)) in
        cases.into_iter().enumerate()
    {
        for (trust, expected) in [(Trust::default(), Some(by_default)), (ON, with_trust)] {
            let Some((serves, has_lost)) = expected else { continue };
            println!("case {case}, {trust:?}");
            let mut cluster = Cluster::of(3);
            cluster.may_found = false;
            set_trust(&mut cluster, trust);
            let image = if is_emptied { Image::default() } else { cluster.server(2).disks.image() };
            cluster.write("old");
            cluster.run(100);
            harm_one_of_two_holders(&mut cluster, |disks| restore(disks, image));
            assert_eq!(cluster.process(2).shared.marks.borrow().found, found);
            // A second power cut changes nothing.
            for _ in 0..2 {
                assert_eq!(knows_of_loss(&mut cluster, 2), has_lost);
                match serves {
                    true => cluster.expect(3, &["old", "precious"]),
                    false => cluster.expect_no_service(&[2, 3]),
                }
                reboot(&mut cluster, &[2, 3]);
            }
            cluster.start(1);
            cluster.expect(2, &["old", "precious"]);
        }
    }
}

#[test]
fn with_trust_any_majority_serves_at_once_and_without_a_term_jump_wherever_the_power_goes() {
    for (voters, ms) in [3, 5].into_iter().flat_map(|it| (0..12).map(move |ms| (it, ms))) {
        let mut cluster = Cluster::of(voters);
        set_trust(&mut cluster, ON);
        cluster.write("precious");
        let [leader] = cluster.cast();
        drop(cluster.propose(leader, FIRST, "in flight"));
        cluster.run(ms);
        (1..=voters).for_each(|id| cluster.cut_power(id));
        let (began_ms, majority) = (cluster.now_ms, voters / 2 + 1);
        (1..=majority).for_each(|id| cluster.start(id));
        cluster.write("after");
        assert!(cluster.now_ms - began_ms < 2000);
        assert_eq!(cluster.until(|it| it.read(1).ok())[0], "precious");
        assert_eq!(cluster.status(1).seat.term_jump, 0);
    }
}

#[test]
fn overlapping_writes_are_answered_only_behind_their_marks_and_leave_those_sound() {
    let mut most_behind = 0;
    for ms in 10..50 {
        let mut cluster = Cluster::of(1);
        set_trust(&mut cluster, ON);
        let header_and_mark = |cluster: &mut Cluster| {
            let disks = &cluster.process(1).disks;
            let found = disks.log.recover().unwrap();
            let header: Header = codec::decode(&found.header.unwrap()).unwrap();
            let last_index = Record::decode(&found.records[0].1).unwrap().last_index;
            (header.mark.writes, last_index, disks.high_water.synced().unwrap().write.writes)
        };
        let (write, first_index, _) = header_and_mark(&mut cluster);
        let mut entries_by_write = std::collections::BTreeMap::from([(write, 0)]);
        let (mut pending, mut answered, mut behind) = (Vec::new(), 0, 0);
        for line in 0..ms {
            pending.push(cluster.propose(1, FIRST, &line.to_string()));
            cluster.step();
            answered += pending.extract_if(.., |it| poll(it).is_some()).count() as u64;
            let (write, last_index, marked) = header_and_mark(&mut cluster);
            entries_by_write.insert(write, last_index - first_index);
            assert!(answered <= entries_by_write[&marked]);
            behind = write - marked;
        }
        most_behind = most_behind.max(behind);
        reboot(&mut cluster, &[1]);
        assert_eq!(cluster.process(1).shared.marks.borrow().found, MarkFound::Sound);
        assert!(cluster.until(|it| it.read(1).ok()).len() as u64 >= answered);
    }
    assert_eq!(most_behind, 2);
}

/// The write is in the follower's log, and its mark is one behind.
#[test]
fn a_node_that_cannot_raise_its_mark_acknowledges_nothing_and_is_sound_afterwards() {
    let mut cluster = Cluster::of(3);
    set_trust(&mut cluster, ON);
    let [leader, follower, away] = cluster.cast();
    cluster.kill(away);
    cluster.write("before");
    cluster.run(100);
    cluster.server(follower).disks.set_mark_broken(true);
    let pending = cluster.propose(leader, FIRST, "in doubt");
    assert_eq!(cluster.answer(pending), Err(RpcError::Lost));
    assert!(cluster.server(follower).fault.is_some());
    assert_eq!(cluster.witness.lines(FIRST), ["before"]);

    cluster.server(follower).disks.set_mark_broken(false);
    cluster.kill(leader);
    reboot(&mut cluster, &[follower, away]);
    cluster.write("after");
}

/// Nodes 2 and 3 have not heard each other since the image, so no serial gives it away.
#[test]
fn an_image_from_when_marks_were_trusted_is_not_trusted_once_that_has_ended() {
    let mut cluster = Cluster::of(3);
    set_trust(&mut cluster, ON);
    cluster.cuts = [(2, 3), (3, 2)].into();
    let image = cluster.server(2).disks.image();
    set_trust(&mut cluster, OFF_AGAIN);
    harm_one_of_two_holders(&mut cluster, |disks| disks.restore_both(image));
    // Node 3 is as good as one that has not rebooted. Node 2 restarts before it has heard anything.
    cluster.ask(3, Request::Vouch);
    cluster.start(2);
    assert!(cluster.status(2).proven);
    for _ in 0..2 {
        cluster.expect_no_service(&[2, 3]);
        cluster.start(2);
    }
    cluster.start(1);
    cluster.expect(2, &["precious"]);
}

#[test]
fn turning_trust_off_costs_running_voters_nothing_and_a_node_that_was_away_hears_of_each_change() {
    let mut cluster = Cluster::found(placement(1, &[1, 2, 3], &[4]), 1, Default::default());
    for trust in [ON, OFF_AGAIN] {
        [3, 4].into_iter().for_each(|id| cluster.kill(id));
        set_trust(&mut cluster, trust);
        cluster.write("line");
        [3, 4].into_iter().for_each(|id| cluster.start(id));
        cluster.run(1000);
        reboot(&mut cluster, &[4]);
        assert!((3..=4).all(|id| cluster.process(id).shared.marks.borrow().trust == trust));
    }
}

#[test]
fn a_voter_that_missed_the_end_of_trust_and_has_not_rebooted_since_counts_at_once() {
    let mut cluster = Cluster::of(3);
    set_trust(&mut cluster, ON);
    reboot(&mut cluster, &[3]);
    cluster.run(1000);
    cluster.kill(3);
    set_trust(&mut cluster, OFF_AGAIN);
    cluster.kill(1);
    cluster.start(3);
    cluster.write("after");
}

#[test]
fn of_five_one_can_be_dead_while_the_others_reboot_in_turn_with_any_disk() {
    let mut cluster = Cluster::of(5);
    let old = [1, 2, 3, 4].map(|id| cluster.server(id).disks.image());
    cluster.kill(5);
    cluster.write("precious");
    for ((id, image), restore) in (1..).zip(old).zip([DATA, MARK, BOTH, |_, _| {}]) {
        cluster.cut_power(id);
        restore(&cluster.server(id).disks, image);
        cluster.start(id);
        cluster.wait(|cluster| cluster.status(id).caught_up);
        cluster.expect(id, &["precious"]);
    }
}

#[test]
fn by_default_a_set_waits_for_a_dead_voter_unless_most_have_not_rebooted() {
    for (voters, rebooted) in [(3, &[1][..]), (3, &[1, 2]), (5, &[1, 2]), (5, &[1, 2, 3, 4])] {
        let mut cluster = Cluster::of(voters);
        cluster.kill(voters);
        cluster.write("precious");
        cluster.run(60_000);
        reboot(&mut cluster, rebooted);
        cluster.run(5000);
        cluster.expect_no_service(&Vec::from_iter(1..voters));
        cluster.start(voters);
        cluster.expect(1, &["precious"]);
    }
}

#[test]
fn a_voter_that_was_away_for_long_stands_in_for_another() {
    let mut cluster = Cluster::of(3);
    let [leader, _, away] = cluster.cast();
    cluster.kill(away);
    cluster.write("precious");
    cluster.run(60_000);
    cluster.kill(leader);
    cluster.start(away);
    cluster.write("after");
    cluster.expect(away, &["precious", "after"]);
}

#[test]
fn what_vouched_voters_have_confirmed_outlasts_any_disk_of_one() {
    for (restore, is_emptied) in [(DATA, false), (DATA, true), (BOTH, false), (BOTH, true)] {
        let mut cluster = Cluster::of(3);
        cluster.may_found = false;
        cluster.kill(3);
        cluster.run(60_000);
        cluster.kill(1);
        let image = if is_emptied { Image::default() } else { cluster.server(2).disks.image() };
        reboot(&mut cluster, &[2, 3]);
        cluster.run(1000);
        (2..=3).for_each(|id| cluster.ask(id, Request::Vouch));
        cluster.write("after the vouch");
        (2..=3).for_each(|id| cluster.cut_power(id));
        restore(&cluster.server(2).disks, image);
        (1..=2).for_each(|id| cluster.start(id));
        cluster.expect_no_service(&[1, 2]);
        cluster.start(3);
        cluster.expect(1, &["after the vouch"]);
    }
}

/// Adds the entry by which format 13 suspended node 3, and a line that was committed after it.
fn log_a_suspension(disks: &MemoryDisks) {
    let log = disks.open().log;
    let recovered = log.recover().unwrap();
    let mut record = Record::decode(&recovered.records[0].1).unwrap();
    let header = recovered.header.unwrap();
    let members = Placement { unused_suspended: Some(NodeId(3)), ..placement(1, &[1, 2, 3], &[]) };
    let payloads = [Payload::Members(members), Payload::Command(Time(1), "precious".into())];
    let entry =
        |(index, payload)| Entry { index, term: record.term, data: codec::encode_shared(&payload) };
    let entries = (record.last_index + 1..).zip(payloads).map(entry).collect();
    record.last_index += 2;
    let record = codec::encode_shared(&record);
    let group = GroupWrite { group: FIRST, clear: false, entries, first_index: 0, record };
    log.write(LogWrite { header, groups: vec![group] }).unwrap();
}

#[test]
fn logs_of_format_13_that_suspend_a_voter_go_on_by_rafts_rules() {
    for starters in [[1, 2], [2, 3]] {
        let mut cluster = Cluster::of(3);
        (1..=3).for_each(|id| cluster.kill(id));
        (1..=2).for_each(|id| log_a_suspension(&cluster.server(id).disks));
        starters.into_iter().for_each(|id| cluster.start(id));
        cluster.write("after");
        (1..=3).for_each(|id| cluster.start(id));
        cluster.expect(3, &["precious", "after"]);
    }
}

#[test]
fn a_set_grows_from_three_to_five() {
    let mut cluster = Cluster::of(3);
    cluster.write("precious");
    (4..=5).for_each(|id| cluster.start(id));
    let wanted = placement(2, &[1, 2, 3, 4, 5], &[]);
    cluster.place(&wanted);
    let has_grown = |it: &crate::Status| it.members == wanted && it.caught_up;
    cluster.wait(|cluster| (1..=5).all(|id| cluster.statuses(id).iter().any(has_grown)));
    cluster.kill(1);
    reboot(&mut cluster, &[2]);
    cluster.wait(|cluster| cluster.status(2).caught_up);
    cluster.kill(3);
    cluster.expect(2, &["precious"]);
}

#[test]
fn a_voter_that_stops_again_and_again_between_its_first_write_and_its_marks_still_counts() {
    for loses_power in [false, true] {
        let mut cluster = Cluster::of(3);
        set_trust(&mut cluster, Trust { version: 1, is_on: loses_power });
        cluster.write("line");
        cluster.run(1000);
        [1, 3].into_iter().for_each(|id| cluster.kill(id));
        let before = cluster.server(1).disks.image();
        let volatile = cluster.server(1).disks.open().high_water.get().unwrap();
        for _ in 0..3 {
            cluster.start(1);
            cluster.kill(1);
            cluster.server(1).disks.restore_mark(&before);
            cluster.server(1).disks.open().high_water.raise(volatile).unwrap();
            if loses_power {
                cluster.cut_power(1);
            }
        }
        cluster.start(1);
        cluster.expect(1, &["line"]);
    }
}
