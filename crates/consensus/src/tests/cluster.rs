//! Nodes, their disks and the network between them, a millisecond at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tidewater_kv::KvError;
use tidewater_protocol::{Date, GroupId, NodeId, RpcError, ShardId, codec};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::oneshot;

use super::ledger::{Ledger, Witness};
use crate::applier::{Batch, Outcome, Progress, Runner};
use crate::group::Shared;
use crate::job::Job;
use crate::links::TICK;
use crate::memory::MemoryDisks;
use crate::message::{Envelope, Message};
use crate::node::{CHECK_PERIOD, Node};
use crate::reads::{Ask, RETRY_PERIOD, ReadIndexResponse, Reads, RoundId};
use crate::{Config, Disks, EpochConfig, Limits, Placement};

/// The true wall time when a test starts.
pub const EPOCH: Date = Date(1_800_000_000_000_000_000);

pub const TINY: Limits = Limits {
    min_log_entries: 2,
    max_log_entries: 12,
    flush_bytes: 1024,
    chunk_bytes: 256,
    chunks_per_pull: 1,
    window_bytes: 8 << 20,
    cache_bytes: 2048,
    inline_entries: 0,
};

/// Nodes are named by plain numbers here, which keeps the scenarios short.
pub struct Cluster {
    pub now_ms: u64,
    pub groups: Vec<GroupId>,
    pub limits: Limits,
    /// Whether the nodes that are started may bootstrap their groups.
    pub may_found: bool,
    pub witness: Witness,
    pub rng: StdRng,
    pub servers: BTreeMap<u32, Server>,
    /// Pairs of sender and receiver between which nothing passes.
    pub cuts: BTreeSet<(u32, u32)>,
    /// The chances that an envelope is lost, and that it comes again up to a second later.
    pub loss: f64,
    pub repeats: f64,
    /// If present, only the messages that it lets through are sent.
    pub filter: Option<fn(&Message) -> bool>,
    /// If present, gathers every envelope that is delivered.
    pub tape: Option<Vec<Parcel>>,
    /// By when each is due, and then in the order of sending.
    wire: BTreeMap<(u64, u64), Parcel>,
    pub envelopes_sent: u64,
    founders: Placement,
    /// Only for its paused clock.
    pub runtime: Runtime,
}

#[derive(Clone)]
pub struct Parcel {
    pub from: u32,
    pub to: u32,
    pub content: Content,
}

#[derive(Clone)]
pub enum Content {
    Envelope(Envelope),
    /// A call and its reply belong to a connection of the asking process, which has that boot nonce.
    Ask(u64, RoundId, Ask),
    Answer(u64, RoundId, ReadIndexResponse),
}

impl Parcel {
    pub fn envelope(&mut self) -> Option<&mut Envelope> {
        if let Content::Envelope(envelope) = &mut self.content { Some(envelope) } else { None }
    }

    pub fn messages(&self) -> &[(GroupId, Message)] {
        if let Content::Envelope(envelope) = &self.content { &envelope.messages } else { &[] }
    }
}

#[derive(Default)]
pub struct Server {
    pub disks: MemoryDisks,
    pub process: Option<Process>,
    pub is_paused: bool,
    /// As when others have lost their route to it. Its own calls are still answered.
    pub gets_no_envelopes: bool,
    pub wall_error_s: i64,
    /// Whether it is outside the primary region, where its tide mark is zero at each start.
    pub has_tide_mark: bool,
    /// Added to each envelope to or from it, and to each job.
    pub distance_ms: u64,
    pub disk_delay_ms: u64,
    /// If present, envelopes reach it through one queue at this rate, which is busy until then.
    pub bytes_per_ms: Option<u64>,
    busy_until_us: u64,
    /// Added to the time until the node hears what a batch did.
    pub batch_delay_ms: u64,
    /// Holds back the writes to its log, and no other job.
    pub is_log_stuck: bool,
    /// The same for the flushes to its store.
    pub is_store_stuck: bool,
    /// The same for its batches, as when they wait for a read of the store.
    pub are_reads_stuck: bool,
    /// What stopped its last process.
    pub fault: Option<KvError>,
}

pub struct Process {
    pub node: Node<Ledger>,
    pub shared: Arc<Shared<Ledger>>,
    reads: Arc<Reads>,
    readers: Vec<BoxFuture<'static, ()>>,
    boot: u64,
    pub disks: Disks,
    inbox: Vec<Parcel>,
    jobs: Vec<(u64, Job)>,
    /// Batches that will run in the next turn, and those that have run, with when the node will hear.
    batches: Vec<Batch<Ledger>>,
    applied: Vec<(u64, Result<Vec<Progress>, KvError>)>,
    cold_batches: Vec<Batch<Ledger>>,
    next_tick_ms: u64,
}

pub fn placement(version: u64, voters: &[u32], learners: &[u32]) -> Placement {
    let [voters, learners] =
        [voters, learners].map(|ids| ids.iter().copied().map(NodeId).collect());
    Placement { version, voters, learners, ..Placement::default() }
}

impl Cluster {
    /// A cluster of which no node has been started.
    pub fn plan(founders: Placement, groups: u16, seed: u64) -> Cluster {
        Cluster {
            now_ms: 0,
            groups: (0..groups).map(|shard| ShardId(shard).into()).collect(),
            limits: Limits::default(),
            may_found: true,
            witness: Witness::default(),
            rng: StdRng::seed_from_u64(seed),
            servers: founders.nodes().map(|node| (node.0, Server::default())).collect(),
            cuts: BTreeSet::new(),
            loss: 0.0,
            repeats: 0.0,
            filter: None,
            tape: None,
            wire: BTreeMap::new(),
            envelopes_sent: 0,
            founders,
            runtime: Builder::new_current_thread()
                .enable_time()
                .start_paused(true)
                .build()
                .unwrap(),
        }
    }

    pub fn server(&mut self, id: u32) -> &mut Server {
        self.servers.entry(id).or_default()
    }

    /// Starts a process, in place of any that is running there.
    pub fn start(&mut self, id: u32) {
        let handle = self.runtime.handle().clone();
        let _virtual_time = handle.enter();
        let founding = self.groups.iter().map(|&group| (group, self.founders.clone())).collect();
        let config = Config {
            node: NodeId(id),
            addresses: BTreeMap::new(),
            founding,
            may_found: self.may_found,
            has_witnesses: false,
            epoch: EpochConfig {
                holds_flushes: self.server(id).has_tide_mark,
                ..Default::default()
            },
            limits: self.limits,
        };
        let (disks, shared) = (self.server(id).disks.open(), Arc::new(Shared::new()));
        let (boot, load) = (self.rng.random(), self.witness.loader());
        let node = Node::recover(&config, &disks, boot, shared.clone(), load).unwrap();
        let (inbox, jobs, next_tick_ms) = (Vec::new(), Vec::new(), self.now_ms);
        let reads = Arc::new(Reads::new(NodeId(id)));
        let (readers, batches, applied, cold_batches) = Default::default();
        let server = self.server(id);
        server.process = Some(Process {
            node,
            shared,
            reads,
            readers,
            boot,
            disks,
            inbox,
            jobs,
            batches,
            applied,
            cold_batches,
            next_tick_ms,
        });
        server.is_paused = false;
    }

    /// Hands an envelope to whichever process runs at its destination.
    pub fn deliver(&mut self, parcel: Parcel) {
        let server = self.server(parcel.to);
        let is_lost = server.gets_no_envelopes && matches!(parcel.content, Content::Envelope(_));
        if let Some(process) = server.process.as_mut().filter(|_| !is_lost) {
            process.inbox.push(parcel);
        }
    }

    pub fn step(&mut self) {
        self.runtime.block_on(tokio::time::advance(Duration::from_millis(1)));
        self.now_ms += 1;
        while let Some(due) = self.wire.first_entry().filter(|due| due.key().0 <= self.now_ms) {
            let parcel = due.remove();
            if !self.cuts.contains(&(parcel.from, parcel.to)) {
                self.tape.iter_mut().for_each(|tape| tape.push(parcel.clone()));
                self.deliver(parcel);
            }
        }
        let handle = self.runtime.handle().clone();
        let _virtual_time = handle.enter();
        let mut sent = Vec::new();
        let running = self.servers.iter().filter(|(_, server)| server.process.is_some());
        let running: Vec<_> = running.map(|(&id, _)| NodeId(id)).collect();
        for (&id, server) in self.servers.iter_mut().filter(|(_, server)| !server.is_paused) {
            if let Err(fault) = server.turn(id, self.now_ms, &running, &mut self.rng, &mut sent) {
                (server.process, server.fault) = (None, Some(fault));
            }
        }
        sent.into_iter().for_each(|parcel| self.post(parcel));
    }

    fn post(&mut self, mut parcel: Parcel) {
        if let Some((filter, envelope)) = self.filter.zip(parcel.envelope()) {
            envelope.messages.retain(|(_, message)| filter(message));
        }
        let delay_ms =
            1 + self.server(parcel.from).distance_ms + self.server(parcel.to).distance_ms;
        let delay_ms = delay_ms + self.queue(&parcel);
        if self.rng.random_bool(self.repeats) {
            self.put_on_wire(parcel.clone(), delay_ms..=delay_ms + 1000);
        }
        if !self.rng.random_bool(self.loss) {
            self.put_on_wire(parcel, delay_ms..=delay_ms);
        }
    }

    /// How many milliseconds the parcel takes to get through a narrow link.
    fn queue(&mut self, parcel: &Parcel) -> u64 {
        let (now_ms, to) = (self.now_ms, self.server(parcel.to));
        let Some(bytes_per_ms) = to.bytes_per_ms else { return 0 };
        let bytes: usize = parcel.messages().iter().map(|(_, it)| it.size_bytes()).sum();
        to.busy_until_us = to.busy_until_us.max(now_ms * 1000) + bytes as u64 * 1000 / bytes_per_ms;
        to.busy_until_us / 1000 - now_ms
    }

    fn put_on_wire(&mut self, parcel: Parcel, delay_ms: RangeInclusive<u64>) {
        self.envelopes_sent += 1;
        let due_ms = self.now_ms + self.rng.random_range(delay_ms);
        self.wire.insert((due_ms, self.envelopes_sent), parcel);
    }
}

impl Server {
    /// Does what the driver does.
    fn turn(
        &mut self,
        id: u32,
        now_ms: u64,
        running: &[NodeId],
        rng: &mut StdRng,
        sent: &mut Vec<Parcel>,
    ) -> Result<(), KvError> {
        let Some(process) = &mut self.process else { return Ok(()) };
        process.confirm(id, now_ms, sent);
        let Process {
            node, disks, inbox, jobs, batches, applied, cold_batches, next_tick_ms, ..
        } = process;
        let wall = Date(EPOCH.0 + (now_ms as i64 + self.wall_error_s * 1000) * 1_000_000);
        let is_stuck = |job: &Job| match job {
            Job::WriteLog(..) | Job::WriteMark(_) => self.is_log_stuck,
            Job::Flush(_) => self.is_store_stuck,
            _ => false,
        };
        for (_, job) in jobs.extract_if(.., |(due_ms, job)| *due_ms <= now_ms && !is_stuck(job)) {
            node.handle_done(job.run(disks)?)?;
        }
        for batch in batches.extract_if(.., |_| !self.are_reads_stuck) {
            // A flush or a snapshot may find the state ahead of its replica.
            applied.push((now_ms + now_ms % 5 + self.batch_delay_ms, batch.run()));
        }
        for (_, progress) in applied.extract_if(.., |(due_ms, _)| *due_ms <= now_ms) {
            node.handle_applied(progress?)?;
        }
        for batch in cold_batches.extract_if(.., |_| !self.are_reads_stuck) {
            node.handle_progress(batch.run()?)?;
        }
        for Parcel { from, content, .. } in inbox.drain(..) {
            let Content::Envelope(envelope) = content else { unreachable!("taken to confirm") };
            node.handle_envelope(NodeId(from), codec::decode(&codec::encode(&envelope)).unwrap());
        }
        if now_ms >= *next_tick_ms {
            *next_tick_ms = now_ms + TICK.as_millis() as u64;
            node.handle_tick(wall);
        }
        if node.wants_checks()
            && (now_ms + 3 * u64::from(id)).is_multiple_of(CHECK_PERIOD.as_millis() as u64)
        {
            node.handle_check(|peer| running.contains(&peer));
        }
        node.turn();
        while let Some(batch) = node.poll_batch() {
            if node.is_small(&batch) {
                let Outcome { progress, cold } = batch.run_resident(Runner::Driver)?;
                cold_batches.extend(cold);
                node.handle_applied(progress)?;
                node.turn();
            } else {
                batches.push(batch);
            }
        }
        while let Some(job) = node.poll_job() {
            jobs.push((now_ms + self.disk_delay_ms + rng.random_range(1..=3), job));
        }
        while let Some((to, envelope)) = node.poll_envelope(wall) {
            assert!(envelope.messages.iter().all(|(_, m)| m.is_well_formed()), "{envelope:?}");
            sent.push(Parcel { from: id, to: to.0, content: Content::Envelope(envelope) });
        }
        Ok(())
    }
}

impl Process {
    /// The reader arrives now, and goes on in each turn.
    pub fn add_reader(&mut self, group: GroupId, reply: oneshot::Sender<Result<(), RpcError>>) {
        let (reads, shared) = (self.reads.clone(), self.shared.clone());
        let confirm = async move { reads.confirm(group, shared.group(group)?).await };
        let mut reader = confirm.map(|outcome| drop(reply.send(outcome))).boxed();
        if (&mut reader).now_or_never().is_none() {
            self.readers.push(reader);
        }
    }

    /// Does what the confirmer does.
    fn confirm(&mut self, id: u32, now_ms: u64, sent: &mut Vec<Parcel>) {
        let is_for_it = |parcel: &mut Parcel| !matches!(parcel.content, Content::Envelope(_));
        for Parcel { from, content, .. } in self.inbox.extract_if(.., is_for_it) {
            match content {
                Content::Ask(boot, ticket, ask) => {
                    let content =
                        Content::Answer(boot, ticket, self.shared.bulletin.answer(self.boot, ask));
                    sent.push(Parcel { from: id, to: from, content });
                }
                Content::Answer(boot, ticket, update) if boot == self.boot => {
                    self.reads.handle_answer(NodeId(from), ticket, update);
                }
                _ => {}
            }
        }
        if now_ms.is_multiple_of(RETRY_PERIOD.as_millis() as u64) {
            self.reads.handle_retry();
        }
        self.readers.retain_mut(|reader| reader.now_or_never().is_none());
        while let Some((to, ticket, ask)) = self.reads.poll_ask() {
            sent.push(Parcel { from: id, to: to.0, content: Content::Ask(self.boot, ticket, ask) });
        }
    }
}
