//! Followers that must catch up while the load goes on, and what that costs the others' disks.

use std::collections::BTreeSet;

use super::cluster::{Cluster, placement};
use super::script::FIRST;
use crate::Limits;
use crate::message::Message;

const KB: u64 = 1000;
const MB: u64 = 1000 * KB;

const VOTER: u32 = 1;
const LEARNER: u32 = 2;

/// One voter, whose learner is 150 ms away. Each group's state grows by all that it logs.
struct Region {
    cluster: Cluster,
    line: String,
    lines_per_s: u64,
    /// The most that the voter's log has taken.
    peak_log_bytes: u64,
    /// The snapshots that the learner has been sent a piece of.
    snapshots: BTreeSet<(u32, u64)>,
}

impl Region {
    fn new(groups: u16, chunk_bytes: u64, log_bytes: u64, line_bytes: u64, rate: u64) -> Region {
        let limits =
            Limits { chunk_bytes: chunk_bytes as usize, chunks_per_pull: 1, ..Limits::default() };
        Region::with(limits, groups, log_bytes, line_bytes, rate)
    }

    fn with(limits: Limits, groups: u16, log_bytes: u64, line_bytes: u64, rate: u64) -> Region {
        let limits = Limits { min_log_entries: 8, ..limits };
        let mut cluster = Cluster::found(placement(1, &[VOTER], &[LEARNER]), groups, limits);
        cluster.server(VOTER).disks.set_log_bytes(log_bytes);
        cluster.server(LEARNER).distance_ms = 75;
        let (line, lines_per_s) = ("x".repeat(line_bytes as usize), rate / line_bytes);
        Region { cluster, line, lines_per_s, peak_log_bytes: 0, snapshots: BTreeSet::new() }
    }

    fn write_for(&mut self, seconds: u64) {
        let cluster = &mut self.cluster;
        for _ in 0..seconds * 1000 {
            let [from, to] = [0, 1].map(|ms| (cluster.now_ms + ms) * self.lines_per_s / 1000);
            for number in from..to {
                let group = cluster.groups[number as usize % cluster.groups.len()];
                drop(cluster.propose(VOTER, group, &self.line));
            }
            cluster.tape = Some(Vec::new());
            cluster.step();
            for (group, message) in cluster.tape.iter().flatten().flat_map(|it| it.messages()) {
                if let Message::Chunk(chunk) = message {
                    self.snapshots.insert((group.number(), chunk.applied.position.index));
                }
            }
            let used = cluster.server(VOTER).disks.used_log_bytes();
            self.peak_log_bytes = self.peak_log_bytes.max(used);
        }
    }

    fn write_during_cut(&mut self, seconds: u64) {
        self.cluster.isolate(&[LEARNER]);
        self.write_for(seconds);
        self.cluster.cuts.clear();
    }

    /// Writes until the learner is less than a second behind.
    #[track_caller]
    fn write_until_caught_up(&mut self, most_seconds: u64) {
        for _ in 0..most_seconds {
            self.write_for(1);
            let [voter, learner] = [VOTER, LEARNER]
                .map(|id| self.cluster.statuses(id).iter().map(|it| it.applied).sum::<u64>());
            if voter - learner < self.lines_per_s {
                return;
            }
        }
        panic!("still behind after the snapshots {:?}", self.snapshots);
    }
}

#[test]
fn a_snapshot_during_which_the_log_overflows_many_times_is_enough() {
    for groups in [1, 4] {
        let mut region = Region::new(groups, 16 * KB, 200 * KB, KB, 70 * KB);
        region.cluster.server(LEARNER).bytes_per_ms = Some(100);
        region.write_during_cut(30);
        // The snapshot takes 45 s. The 3.2 MB that are logged meanwhile get what is left of the link,
        // which is 20 KB/s beside the new entries and the overhead of messages.
        region.write_until_caught_up(220);
        assert_eq!(region.snapshots.len(), usize::from(groups));
        assert!(region.peak_log_bytes > 1000 * KB, "too little was written meanwhile");
        region.write_for(5);
        assert!(region.cluster.server(VOTER).disks.used_log_bytes() < 200 * KB);
    }
}

/// A chunk then takes longer than a pull waits before it is repeated, and than a beat may be late.
#[test]
fn a_narrow_link_carries_each_chunk_once() {
    let mut region = Region::new(1, 100 * KB, 200 * KB, KB, 50 * KB);
    region.cluster.server(LEARNER).bytes_per_ms = Some(100);
    region.write_during_cut(30);
    // What is missing shrinks by 50 KB a second at best, from 1,500.
    region.write_until_caught_up(45);
    assert_eq!(region.snapshots.len(), 1);
}

#[test]
fn a_snapshot_goes_on_where_a_second_cut_has_stopped_it() {
    let mut region = Region::new(1, 16 * KB, 200 * KB, KB, 20 * KB);
    region.write_during_cut(60);
    region.write_for(5);
    region.write_during_cut(15);
    region.write_until_caught_up(60);
    assert_eq!(region.snapshots.len(), 1);
}

#[test]
fn a_backlog_in_one_group_is_sent_faster_than_it_grows() {
    let mut region = Region::new(1, 2 * MB, 1000 * MB, 20 * KB, 12 * MB);
    region.write_during_cut(2);
    region.write_until_caught_up(4);
    assert_eq!(region.snapshots.len(), 0);
}

#[test]
fn an_absence_that_fits_the_log_takes_no_snapshot_however_many_entries_it_is() {
    let mut region = Region::new(1, 2 * MB, 10 * MB, 10, 50 * KB);
    region.write_during_cut(8);
    region.write_until_caught_up(10);
    assert_eq!(region.snapshots.len(), 0);
}

#[test]
fn a_follower_that_can_never_catch_up_does_not_fill_the_disk() {
    let mut region = Region::new(1, 4 * KB, 200 * KB, KB, 100 * KB);
    region.cluster.server(LEARNER).bytes_per_ms = Some(10);
    region.write_during_cut(30);
    region.write_for(60);
    assert!(region.peak_log_bytes < 800 * KB, "{} bytes", region.peak_log_bytes);
}

/// One chunk a round trip would be a fifth of the load, and the log grows by only four times what is sent.
#[test]
fn a_snapshot_is_not_limited_to_one_chunk_a_round_trip() {
    let limits = Limits { chunk_bytes: 2000, ..Limits::default() };
    let mut region = Region::with(limits, 1, 20 * KB, 100, 60 * KB);
    region.write_during_cut(3);
    region.write_until_caught_up(30);
}

/// Its region then shows the past, but a past that moves on, so its writes are still answered.
#[test]
fn a_follower_that_the_log_outruns_still_gets_each_snapshot_whole() {
    let mut region = Region::new(1, 2 * KB, 20 * KB, KB, 100 * KB);
    region.write_during_cut(2);
    let applied = |region: &mut Region, id| region.cluster.statuses(id)[0].applied;
    let at_heal = applied(&mut region, VOTER);
    // The first snapshot has 236 lines, and one comes in each round trip.
    region.write_for(45);
    assert!(applied(&mut region, LEARNER) >= at_heal, "after {:?}", region.snapshots);
}

#[test]
fn no_log_is_kept_for_a_follower_that_needs_a_snapshot_anyway() {
    let mut region = Region::new(1, 16 * KB, 1000 * KB, KB, 100 * KB);
    region.cluster.kill(LEARNER);
    region.write_for(15);
    assert!(region.peak_log_bytes > 1000 * KB);
    assert!(region.cluster.server(VOTER).disks.used_log_bytes() < 200 * KB);
    region.cluster.start(LEARNER);
    region.write_until_caught_up(60);
}

#[test]
fn a_new_leader_still_has_the_log_for_a_follower_that_is_away_and_a_learner_does_not() {
    let mut cluster = Cluster::found(placement(1, &[1, 2, 3], &[4, 5]), 1, Limits::default());
    cluster.fill(400);
    cluster.kill(5);
    cluster.fill(1000);
    let [leader] = cluster.cast();
    cluster.kill(leader);
    cluster.fill(1000);
    cluster.run(1000);
    assert!(cluster.status(4).log_entries < 400);
    cluster.tape = Some(Vec::new());
    cluster.start(5);
    cluster.catch_up(5);
    let mut sent = cluster.tape.iter().flatten().flat_map(|parcel| parcel.messages());
    assert!(!sent.any(|it| matches!(it, (FIRST, Message::Chunk(_)))));
}

/// A ring is freed from its oldest end, and a quiet group's last few entries can be very old.
#[test]
fn a_quiet_group_does_not_keep_the_log_full_while_all_keep_up() {
    let mut region = Region::new(2, 16 * KB, 4000 * KB, KB, 100 * KB);
    let quiet = region.cluster.groups.pop().unwrap();
    region.cluster.write_to(quiet, "old");
    region.write_for(40);
    assert!(region.peak_log_bytes < 1500 * KB, "{} bytes", region.peak_log_bytes);
}

/// Its threads take 10 ms to wake, as on a machine that has more work than cores.
#[test]
fn a_follower_that_is_far_behind_applies_faster_than_the_load() {
    let mut region = Region::new(1, 2 * MB, 100 * MB, 10, 80 * KB);
    region.cluster.server(LEARNER).batch_delay_ms = 10;
    region.write_during_cut(3);
    region.write_until_caught_up(10);
}
