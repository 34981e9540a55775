//! Replicas that return with writes which their group has given up.

use super::cluster::{Cluster, TINY, placement};
use super::ledger::Witness;
use super::script::{FIRST, LONG_MS};
use crate::Limits;
use crate::memory::Image;
use crate::message::Message;
use crate::node::Request;

const LOST_LINES: usize = 8;

/// Gives up all lines but the first, and returns the witness of the history that had them.
fn give_up(cluster: &mut Cluster) -> Witness {
    let kept = cluster.witness.up_to(FIRST, 1);
    std::mem::replace(&mut cluster.witness, kept)
}

/// Starts a node whose disk is of the history that `lost` has witnessed.
fn start_with(cluster: &mut Cluster, id: u32, lost: &Witness) {
    let current = std::mem::replace(&mut cluster.witness, lost.clone());
    cluster.start(id);
    cluster.witness = current;
}

fn vouch(cluster: &mut Cluster, ids: &[u32]) {
    ids.iter().for_each(|&id| cluster.start(id));
    cluster.run(1000);
    ids.iter().for_each(|&id| cluster.ask(id, Request::Vouch));
}

/// Nodes 2 and 3 go on without lines that only node 1 still has, and write that many others.
fn go_on_without_the_first(limits: Limits, lines: usize) -> (Cluster, Witness) {
    let mut cluster = Cluster::found(placement(1, &[1, 2, 3], &[]), 1, limits);
    cluster.write("old");
    cluster.catch_up(3);
    cluster.kill(3);
    cluster.run(1000);
    cluster.fill(LOST_LINES);
    cluster.run(1000);
    (1..=2).for_each(|id| cluster.kill(id));
    cluster.server(2).disks.restore_both(Image::default());
    let lost = give_up(&mut cluster);
    vouch(&mut cluster, &[2, 3]);
    cluster.fill(lines);
    cluster.run(1000);
    (cluster, lost)
}

/// The node says that it has diverged, keeps its lines and confirms no read, also after a reboot alone.
#[track_caller]
fn expect_diverged(cluster: &mut Cluster, id: u32, lost: &Witness) {
    cluster.wait(|cluster| cluster.status(id).diverged);
    cluster.fill(40);
    cluster.run(2000);
    assert!(cluster.read(id).is_err());
    cluster.cut_power(id);
    start_with(cluster, id, lost);
    assert!(cluster.status(id).diverged);
    cluster.run(2000);
    assert!(cluster.status(id).diverged && !cluster.status(id).caught_up);
    assert_eq!(cluster.held(id, FIRST).unwrap(), lost.lines(FIRST));
}

/// The new log is shorter than the lost one, or longer, or has been cut beyond it.
#[test]
fn a_voter_that_returns_after_the_others_were_vouched_for_stands_still() {
    for (limits, lines) in [(Limits::default(), 1), (Limits::default(), 30), (TINY, 60)] {
        let (mut cluster, lost) = go_on_without_the_first(limits, lines);
        start_with(&mut cluster, 1, &lost);
        assert!(cluster.read(1).is_err());
        expect_diverged(&mut cluster, 1, &lost);

        cluster.server(1).disks.restore_both(Image::default());
        cluster.start(1);
        cluster.catch_up(1);
        cluster.wait(|cluster| cluster.status(1).caught_up);
    }
}

#[test]
fn it_confirms_no_read_before_it_has_noticed() {
    let (mut cluster, lost) = go_on_without_the_first(Limits::default(), 1);
    cluster.filter = Some(|message| !matches!(message, Message::Append { .. }));
    start_with(&mut cluster, 1, &lost);
    cluster.run(1000);
    assert!(!cluster.status(1).diverged && cluster.read(1).is_err());
}

#[test]
fn it_does_not_count_toward_a_commit() {
    let (mut cluster, lost) = go_on_without_the_first(Limits::default(), 1);
    let [leader] = cluster.cast();
    cluster.kill(5 - leader);
    start_with(&mut cluster, 1, &lost);
    let pending = cluster.propose(leader, FIRST, "on one disk only");
    assert!(cluster.answer(pending).is_err());
    cluster.expect_no_service(&[1, leader]);
}

#[test]
fn it_does_not_keep_another_voter_from_being_proven() {
    let (mut cluster, lost) = go_on_without_the_first(Limits::default(), 1);
    start_with(&mut cluster, 1, &lost);
    cluster.wait(|cluster| cluster.status(1).diverged);
    (2..=3).for_each(|id| cluster.cut_power(id));
    (2..=3).for_each(|id| cluster.start(id));
    cluster.write("after a power cut");
}

#[test]
fn an_operator_can_go_back_to_it_when_the_others_are_lost() {
    let (mut cluster, lost) = go_on_without_the_first(Limits::default(), 1);
    start_with(&mut cluster, 1, &lost);
    cluster.wait(|cluster| cluster.status(1).diverged);
    (2..=3).for_each(|id| cluster.kill(id));
    (2..=3).for_each(|id| cluster.server(id).disks.restore_both(Image::default()));
    cluster.witness = lost;
    vouch(&mut cluster, &[1, 2, 3]);
    cluster.write("new");
    assert_eq!(cluster.until(|it| it.read(2).ok()).len(), 1 + LOST_LINES + 1);
}

/// A cluster whose learner, node 4, is down with lines that the voters' returned backups lack. There
/// has been a term jump since the backups, so the lost terms are far beyond theirs.
fn with_backups(limits: Limits) -> (Cluster, Vec<Image>) {
    let mut cluster = Cluster::found(placement(1, &[1, 2, 3], &[4]), 1, limits);
    cluster.write("old");
    cluster.run(1000);
    let backups = (1..=3).map(|id| cluster.server(id).disks.image()).collect();
    (1..=3).for_each(|id| cluster.cut_power(id));
    (1..=3).for_each(|id| cluster.start(id));
    cluster.fill(LOST_LINES);
    cluster.run(LONG_MS);
    (1..=4).for_each(|id| cluster.kill(id));
    (cluster, backups)
}

fn reboot_with(cluster: &mut Cluster, images: &[Image]) {
    for (id, image) in (1..).zip(images) {
        cluster.cut_power(id);
        cluster.server(id).disks.restore_both(image.clone());
    }
    (1..).zip(images).for_each(|(id, _)| cluster.start(id));
}

#[test]
fn a_learner_notices_that_the_voters_were_rolled_back_and_rebooted() {
    for wall_error_s in [0, -3600] {
        for (limits, lines) in [(Limits::default(), 1), (Limits::default(), 30), (TINY, 60)] {
            let (mut cluster, backups) = with_backups(limits);
            let lost = give_up(&mut cluster);
            (1..=3).for_each(|id| cluster.server(id).wall_error_s = wall_error_s);
            reboot_with(&mut cluster, &backups);
            cluster.fill(lines);
            cluster.run(1000);
            start_with(&mut cluster, 4, &lost);
            expect_diverged(&mut cluster, 4, &lost);
        }
    }
}

/// A seal that it took would show its lost tree at a time of the new history. Here the leader is kept
/// from hearing of the learner's later term, as it is for the first round trip.
#[test]
fn its_time_stands_still_even_if_the_lost_history_has_the_later_terms() {
    for limits in [Limits::default(), TINY] {
        let (mut cluster, backups) = with_backups(limits);
        let lost = give_up(&mut cluster);
        (1..=3).for_each(|id| cluster.server(id).wall_error_s = -3600);
        reboot_with(&mut cluster, &backups);
        let written = cluster.write("new");
        cluster.filter = Some(|it| !matches!(it, Message::Accepted { at, .. } if at.index == 0));
        start_with(&mut cluster, 4, &lost);
        let time = |cluster: &mut Cluster| {
            cluster.process(4).shared.group(FIRST).unwrap().read(|_, _, now| now).unwrap()
        };
        let before = time(&mut cluster);
        cluster.run(1000);
        (1..=3).for_each(|id| cluster.ask(id, Request::Seal(written.max(before).next())));
        cluster.run(1000);
        assert_eq!(time(&mut cluster), before);
    }
}

#[test]
fn a_learner_follows_again_once_the_right_disks_are_back() {
    let (mut cluster, backups) = with_backups(Limits::default());
    let right: Vec<_> = (1..=3).map(|id| cluster.server(id).disks.image()).collect();
    let lost = give_up(&mut cluster);
    reboot_with(&mut cluster, &backups);
    start_with(&mut cluster, 4, &lost);
    cluster.wait(|cluster| cluster.status(4).diverged);

    cluster.witness = lost;
    reboot_with(&mut cluster, &right);
    cluster.run(5000);
    cluster.write("new");
    cluster.catch_up(4);
    assert!(!cluster.status(4).diverged);
}

/// With the wall clocks set back, the lost history has the later terms, and so looks the better log.
#[test]
fn a_lost_history_with_later_terms_is_not_elected() {
    let (mut cluster, backups) = with_backups(Limits::default());
    let lost = give_up(&mut cluster);
    (1..=2).for_each(|id| cluster.server(id).wall_error_s = -3600);
    reboot_with(&mut cluster, &backups[..2]);
    vouch(&mut cluster, &[1, 2]);
    cluster.write("new");
    cluster.run(1000);

    cluster.kill(1);
    start_with(&mut cluster, 3, &lost);
    cluster.expect_no_service(&[2, 3]);
    cluster.start(1);
    cluster.expect(1, &["old", "new"]);
    expect_diverged(&mut cluster, 3, &lost);
}
