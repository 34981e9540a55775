//! Every kind of fault at random, under load. The ledgers check that no replica ever forks.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use tidewater_protocol::node::Trust;
use tidewater_protocol::{GroupId, Time};

use super::cluster::{Cluster, TINY, placement};
use super::script::{FIRST, Pending, Written, poll, seeds};
use crate::memory::Image;
use crate::node::Request;
use crate::{Limits, Placement};

const NODES: u32 = 7;
const FAULTY_MS: u64 = 15_000;

#[test]
fn no_answer_is_wrong_and_service_returns() {
    for seed in seeds("CONSENSUS_SEEDS", 0..60) {
        println!("seed {seed}");
        Run::new(seed).finish();
    }
}

/// Either the data or the mark goes back, but never both.
#[test]
fn nor_when_marks_are_trusted() {
    for seed in seeds("CONSENSUS_SEEDS", 0..60) {
        println!("seed {seed}");
        let mut run = Run::new(seed);
        run.trust_marks();
        run.finish();
    }
}

/// No disk is harmed, so however the reboots interrupt each other's surveys and term jumps, nobody diverges
/// and no operator is needed.
#[test]
fn nor_when_machines_keep_rebooting() {
    for seed in seeds("CONSENSUS_SEEDS", 0..30) {
        println!("seed {seed}");
        let mut run = Run::new(seed);
        run.inject = Run::inject_reboots;
        if run.cluster.rng.random() {
            run.trust_marks();
        }
        run.finish();
    }
}

/// Leaders then hand over before they have applied their own entries, or a change of members.
#[test]
fn nor_when_disks_are_slow_or_hang() {
    for seed in seeds("CONSENSUS_SEEDS", 0..20) {
        println!("seed {seed}");
        let mut run = Run::new(seed);
        (run.inject, run.faulty_ms) = (Run::inject_slowness, 3 * FAULTY_MS);
        run.finish();
    }
}

/// Whatever the journals of the stores lose, the logs still have, unless a snapshot has only just brought it.
#[test]
fn nor_when_stores_lose_their_journals() {
    for seed in seeds("CONSENSUS_SEEDS", 0..20) {
        println!("seed {seed}");
        let mut run = Run::new(seed);
        run.inject = Run::inject_lost_journals;
        run.faulty_ms = 4 * FAULTY_MS;
        for id in 1..=NODES {
            run.cluster.server(id).disks.set_log_bytes(2048);
            run.cluster.server(id).disks.keep_journal();
        }
        run.finish();
    }
}

#[test]
fn a_seed_repeats_itself() {
    assert_eq!(Run::new(1).finish(), Run::new(1).finish());
}

struct Run {
    cluster: Cluster,
    inject: fn(&mut Run),
    faulty_ms: u64,
    wanted: Placement,
    /// Earlier contents of each node's disk, and the one node that has yet to recover from such.
    images: BTreeMap<u32, Vec<Image>>,
    harmed: Option<u32>,
    trusts_marks: bool,
    writes: Vec<(GroupId, String, Written)>,
    /// Each with the least that it may see.
    reads: Vec<(u32, GroupId, usize, Pending<()>)>,
    /// How many lines of each group some answer has shown.
    shown: BTreeMap<GroupId, usize>,
    refused: Vec<(GroupId, String)>,
}

impl Run {
    fn new(seed: u64) -> Run {
        let voters: &[u32] = if seed.is_multiple_of(2) { &[1, 2, 3] } else { &[1, 2, 3, 4, 5] };
        let wanted = placement(1, voters, &[6]);
        let mut cluster = Cluster::plan(wanted.clone(), 3, seed);
        cluster.limits = TINY;
        cluster.limits.chunk_bytes = 4096;
        cluster.limits.chunks_per_pull = Limits::default().chunks_per_pull;
        cluster.limits.max_log_entries = *[12, 300].choose(&mut cluster.rng).unwrap();
        (1..=NODES).for_each(|id| cluster.start(id));
        let shown = cluster.groups.iter().map(|&group| (group, 0)).collect();
        let images = (1..=NODES).map(|id| (id, vec![Image::default()])).collect();
        let (writes, reads, refused) = Default::default();
        let (inject, faulty_ms, harmed) = (Run::inject_fault, FAULTY_MS, None);
        Run {
            cluster,
            inject,
            faulty_ms,
            wanted,
            images,
            harmed,
            trusts_marks: false,
            writes,
            reads,
            shown,
            refused,
        }
    }

    fn trust_marks(&mut self) {
        self.trusts_marks = true;
        (1..=NODES).for_each(|id| {
            self.cluster.ask(id, Request::SetTrust(Trust { version: 1, is_on: true }))
        });
    }

    /// Returns a summary of what happened.
    fn finish(mut self) -> (u64, BTreeMap<GroupId, usize>) {
        while self.cluster.now_ms < self.faulty_ms {
            if self.cluster.rng.random_ratio(1, 150) {
                (self.inject)(&mut self);
            }
            if self.cluster.rng.random_ratio(1, 3) {
                self.call();
            }
            self.cluster.step();
            self.check_answers();
        }
        self.heal();
        self.check_recovery();
        (self.cluster.envelopes_sent, self.shown)
    }

    fn call(&mut self) {
        let cluster = &mut self.cluster;
        let group = *cluster.groups.choose(&mut cluster.rng).unwrap();
        let anyone = cluster.rng.random_range(1..=NODES);
        if cluster.server(anyone).is_paused {
            return;
        }
        let leader = cluster.leader_of(group).unwrap_or(anyone);
        match cluster.rng.random_range(0..8) {
            0..4 => {
                let pending = cluster.confirm(anyone, group);
                self.reads.push((anyone, group, self.shown[&group], pending));
            }
            4 => cluster.ask(anyone, Request::Seal(cluster_time(cluster.now_ms))),
            choice => {
                let line = cluster.now_ms.to_string();
                let pending =
                    cluster.propose(if choice == 5 { anyone } else { leader }, group, &line);
                self.writes.push((group, line, pending));
            }
        }
    }

    fn check_answers(&mut self) {
        for group in self.cluster.groups.clone() {
            (1..=NODES).for_each(|id| _ = self.cluster.shown_time(id, group));
        }
        let Run { cluster, writes, reads, shown, refused, .. } = self;
        let mut show = |group, count: usize| shown.insert(group, count.max(shown[&group]));
        writes.retain_mut(|(group, line, pending)| {
            match poll(pending) {
                None => return true,
                Some(Ok((count, _))) => {
                    assert_eq!(cluster.witness.lines(*group)[count - 1], *line);
                    show(*group, count);
                }
                Some(Err(failure)) if failure.may_have_applied() => {}
                Some(Err(_)) => refused.push((*group, line.clone())),
            }
            false
        });
        reads.retain_mut(|(id, group, least, pending)| {
            let Some(answer) = poll(pending) else { return true };
            let count = |()| cluster.process(*id).shared.group(*group)?.read(|it, _, _| it.count);
            if let Ok(count) = answer.and_then(count) {
                assert!(count >= *least, "node {id} read {count} lines of {group}, not {least}");
                show(*group, count);
            }
            false
        });
    }

    fn inject_fault(&mut self) {
        let cluster = &mut self.cluster;
        let [id, other] = [(); 2].map(|()| cluster.rng.random_range(1..=NODES));
        match cluster.rng.random_range(0..24) {
            0 => cluster.kill(id),
            1 => cluster.cut_power(id),
            2 => cluster.server(id).is_paused = true,
            3 => cluster.isolate(&[id, other]),
            4 => cluster.cuts.extend((1..=other).map(|other| (id, other))),
            5 => (cluster.loss, cluster.repeats) = (0.1, 0.2),
            6 => cluster.server(id).disk_delay_ms = cluster.rng.random_range(0..200),
            7 => cluster.server(id).distance_ms = cluster.rng.random_range(0..75),
            8 if other == 1 => (1..=NODES).for_each(|id| cluster.cut_power(id)),
            8..11 => self.images.get_mut(&id).unwrap().push(cluster.server(id).disks.image()),
            11..14 => self.harm_disk(id),
            14 => self.change_members(),
            15..18 => self.start(id),
            _ => self.heal(),
        }
    }

    fn inject_reboots(&mut self) {
        let cluster = &mut self.cluster;
        let [id, other] = [(); 2].map(|()| cluster.rng.random_range(1..=NODES));
        match cluster.rng.random_range(0..24) {
            0..3 => {
                let share = *[0.3, 0.6, 1.0].choose(&mut cluster.rng).unwrap();
                let struck: Vec<_> =
                    (1..=NODES).filter(|_| cluster.rng.random_bool(share)).collect();
                struck.iter().for_each(|&id| cluster.cut_power(id));
                for id in struck.into_iter().filter(|&id| id != other) {
                    let error_s = *[-3600, 0, 0, 3600].choose(&mut self.cluster.rng).unwrap();
                    self.cluster.server(id).wall_error_s = error_s;
                    self.start(id);
                }
            }
            3 => cluster.isolate(&[id, other]),
            4 | 5 => cluster.server(id).disk_delay_ms = cluster.rng.random_range(0..200),
            6 => cluster.server(id).distance_ms = cluster.rng.random_range(0..75),
            7 => self.change_members(),
            8 | 9 => self.start(id),
            10..16 => self.heal(),
            _ => {}
        }
    }

    fn inject_slowness(&mut self) {
        let cluster = &mut self.cluster;
        let anyone = cluster.rng.random_range(1..=NODES);
        let id = cluster.leader_of(FIRST).filter(|_| cluster.rng.random()).unwrap_or(anyone);
        match cluster.rng.random_range(0..80) {
            0..3 => cluster.server(id).are_reads_stuck = true,
            3 => cluster.server(id).is_log_stuck = true,
            4 => cluster.server(id).is_store_stuck = true,
            5 => cluster.server(id).batch_delay_ms = cluster.rng.random_range(0..6000),
            6 | 7 => cluster.server(id).disk_delay_ms = cluster.rng.random_range(400..1200),
            8..11 => self.change_members(),
            11 => cluster.isolate(&[id]),
            12 => self.start(id),
            13..15 => self.heal(),
            _ => {}
        }
    }

    fn inject_lost_journals(&mut self) {
        let id = self.cluster.rng.random_range(1..=NODES);
        match self.cluster.rng.random_range(0..24) {
            0 => self.cluster.kill(id),
            1 => self.cluster.isolate(&[id]),
            2 => self.change_members(),
            3 => self.start(id),
            4 => {
                self.heal();
                self.check_recovery();
                self.cluster.run(3000);
                self.check_answers();
                for id in 1..=NODES {
                    self.cluster.server(id).disks.lose_journal();
                    self.start(id);
                }
            }
            5..8 => self.heal(),
            _ => {}
        }
    }

    fn start(&mut self, id: u32) {
        self.cluster.start(id);
        self.cluster.place(&self.wanted);
    }

    /// An entry may be on only two disks, so a second is harmed only once the first has caught up.
    fn harm_disk(&mut self, id: u32) {
        if self.harmed.is_some_and(|harmed| harmed != id && !self.has_recovered(harmed)) {
            return;
        }
        self.harmed = Some(id);
        let cluster = &mut self.cluster;
        let image = self.images[&id].choose(&mut cluster.rng).unwrap().clone();
        let disks = cluster.server(id).disks.clone();
        if !self.trusts_marks {
            disks.restore_mark(&image);
        }
        match cluster.rng.random_range(0..4) {
            0 => disks.restore_log(image),
            1 => disks.restore_store(image),
            2 if self.trusts_marks => disks.restore_mark(&image),
            _ => disks.restore(image),
        }
        if cluster.rng.random() {
            disks.power_cut();
        }
        self.start(id);
    }

    fn has_recovered(&mut self, id: u32) -> bool {
        let cluster = &mut self.cluster;
        let terms = (1..=NODES).flat_map(|id| cluster.statuses(id)).map(|s| (s.group, s.applied));
        let all: Vec<_> = terms.collect();
        let own = cluster.statuses(id);
        let is_current =
            |s: &crate::Status| all.iter().all(|&(g, a)| g != s.group || a <= s.applied);
        own.len() == cluster.groups.len() && own.iter().all(|s| s.caught_up && is_current(s))
    }

    fn change_members(&mut self) {
        let rng = &mut self.cluster.rng;
        let mut ids: Vec<_> = (1..=NODES).collect();
        ids.shuffle(rng);
        let (voters, others) = ids.split_at(*[3, 5].choose(rng).unwrap());
        self.wanted = placement(self.wanted.version + 1, voters, &others[..1]);
        self.cluster.place(&self.wanted);
    }

    fn heal(&mut self) {
        self.cluster.cuts.clear();
        for id in 1..=NODES {
            assert!(self.cluster.statuses(id).iter().all(|it| !it.diverged), "{id} has diverged");
        }
        (self.cluster.loss, self.cluster.repeats) = (0.0, 0.0);
        for id in 1..=NODES {
            let server = self.cluster.server(id);
            assert!(server.fault.is_none(), "{:?}", server.fault);
            (server.is_paused, server.disk_delay_ms, server.distance_ms) = (false, 0, 0);
            (server.are_reads_stuck, server.batch_delay_ms) = (false, 0);
            (server.is_log_stuck, server.is_store_stuck) = (false, false);
            if server.process.is_none() {
                self.start(id);
            }
        }
    }

    fn check_recovery(&mut self) {
        let Run { cluster, wanted, .. } = self;
        for id in 1..=NODES {
            let is_member = wanted.nodes().any(|node| node.0 == id);
            cluster.wait(|cluster| {
                let statuses = cluster.statuses(id);
                let is_final = |members: &Placement| {
                    members.nodes().eq(wanted.nodes()) && members.voters == wanted.voters
                };
                statuses.len() == if is_member { cluster.groups.len() } else { 0 }
                    && statuses.iter().all(|status| status.proven && is_final(&status.members))
            });
        }
        cluster.run(2000);
        cluster.groups.clone().into_iter().for_each(|group| _ = cluster.write_to(group, "last"));
        wanted.nodes().for_each(|node| cluster.catch_up(node.0));
        for (group, line) in &self.refused {
            assert!(!cluster.witness.lines(*group).iter().any(|applied| applied == line));
        }
    }
}

fn cluster_time(now_ms: u64) -> Time {
    Time::ZERO + Duration::from_millis(now_ms)
}
