//! What the replicas of one node have in common.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tidewater_kv::{Cache, Store, Writes};
use tidewater_protocol::node::{Committed, Trust};
use tidewater_protocol::{Date, GroupId, HashMap, NodeId};
use tokio::sync::Semaphore;

use super::download::MAX_DOWNLOADS;
use super::pacing::Pacing;
use crate::group::Shared;
use crate::job::{Fetch, Job, MarkWrite};
use crate::layout::Header;
use crate::links::Links;
use crate::machine::Loader;
use crate::message::Message;
use crate::{Config, Fitness, Limits, Mark, Placement};

/// A node hands over once another voter has reached more learners for this long. Links mend a little
/// apart when a learner or a region returns, and that should move no leader. Two seconds are a guess.
const OUTREACHED_TICKS: u64 = 40;

pub struct Context<M> {
    pub me: NodeId,
    /// The nonce that this process drew at its start, or when it last came to distrust its disk.
    pub boot: u64,
    /// These two are as in the [`Header`] of the log.
    pub lineage: u64,
    pub loss: u64,
    /// Whether others may rely on this log, since it is whole or a replica has been proven. Until
    /// then the high-water mark is left as it was found, so a node that was started on the wrong
    /// disk still recognises the right one.
    pub is_relied_on: bool,
    /// Whether only trust in the durable mark made the log whole, and most voters have yet to have the chance
    /// to say that trust has ended. The volatile mark waits for that, so the next process knows it too.
    pub rests_on_trust: bool,
    pub limits: Limits,
    pub may_found: bool,
    /// The term in the durable high-water mark that this process found, and the one for the next mark.
    pub marked_term: u64,
    pub highest_term: u64,
    /// What the witnesses know to be committed, once those in reach have answered.
    pub witnessed: Option<Committed>,
    /// Whether so many have answered that voters which may all be old can go by their word.
    pub has_witness_quorum: bool,
    pub shared: Arc<Shared<M>>,
    pub load: Loader<M>,
    /// Only to be read, by machines and snapshots.
    pub store: Arc<dyn Store>,
    /// How old the oldest write of the log was when a sync last ended.
    pub sync_ticks: u64,
    /// How old the running one is, if the other voters seem to be no quicker.
    pub shared_stall_ticks: u64,
    /// How far the store's writes had come when it last said, and whether a log waits for them to settle.
    pub writes: Writes,
    pub needs_settling: bool,
    pub cache: Arc<Cache>,
    pub links: Links,
    /// How many ticks there have been.
    pub tick: u64,
    /// This machine's wall clock at the last of them.
    pub wall: Date,
    /// Whether this node would take on more leaderships.
    pub willing: bool,
    /// The reasons to give up those that it has. The last is for how long another voter has reached more
    /// of the learners, which only a leader feeds.
    pub is_leaving: bool,
    pub is_disk_stalled: bool,
    pub fitness: Fitness,
    pub outreached_ticks: u64,
    /// The tick until which it counts as catching up.
    pub lagging_until: u64,
    /// Whether that will take so long that readers had better ask another node.
    pub is_far_behind: bool,
    /// Where each group should be.
    pub wanted: HashMap<GroupId, Placement>,
    pub download_slots: Arc<Semaphore>,
    pub pacing: Pacing,

    /// Entries to be read back from the log: at most one fetch for each follower of each group.
    pub fetches: VecDeque<Fetch>,
    /// Jobs that wait for no other: the chunks of snapshots, and the freeing of flushed changes.
    pub ready_jobs: VecDeque<Job>,
    /// The keys of generations that are not in use, which are to be erased.
    pub garbage: VecDeque<Range<Bytes>>,
    /// Messages that wait until a write of the log has stored the clock.
    pub after_clock_is_written: Vec<(NodeId, GroupId, Message)>,
    /// The size of the changes that the next flush will take.
    pub dirty_bytes: usize,

    /// News for the node, which clears it when it has acted.
    pub members_changed: bool,
}

impl<M> Context<M> {
    pub fn new(
        config: &Config,
        header: &Header,
        store: Arc<dyn Store>,
        shared: Arc<Shared<M>>,
        load: Loader<M>,
    ) -> Context<M> {
        let (me, boot) = (config.node, header.mark.boot);
        Context {
            me,
            boot,
            lineage: header.lineage,
            loss: header.loss,
            is_relied_on: header.lineage != boot,
            rests_on_trust: false,
            limits: config.limits,
            may_found: config.may_found,
            marked_term: 0,
            highest_term: 0,
            witnessed: (!config.has_witnesses).then(Committed::new),
            has_witness_quorum: !config.has_witnesses,
            shared,
            load,
            writes: store.writes(),
            needs_settling: false,
            store,
            sync_ticks: 0,
            shared_stall_ticks: 0,
            cache: Arc::new(Cache::new(config.limits.cache_bytes)),
            links: Links::new(
                me,
                boot,
                config.addresses.get(&me).cloned(),
                config.limits.window_bytes,
            ),
            tick: 0,
            wall: Date(0),
            willing: true,
            is_leaving: false,
            is_disk_stalled: false,
            fitness: Fitness::Fit,
            outreached_ticks: 0,
            lagging_until: 0,
            is_far_behind: false,
            wanted: HashMap::default(),
            download_slots: Arc::new(Semaphore::new(MAX_DOWNLOADS)),
            pacing: Pacing::default(),
            fetches: VecDeque::new(),
            ready_jobs: VecDeque::new(),
            garbage: VecDeque::new(),
            after_clock_is_written: Vec::new(),
            dirty_bytes: 0,
            members_changed: true,
        }
    }

    /// What follows the write of the log that has `header`.
    pub fn mark_write(&self, header: &Header, trust: Option<Trust>) -> MarkWrite {
        let mark =
            Mark { write: header.mark, serial: header.serials.own(), term: self.highest_term };
        let durable = self.is_relied_on.then_some(mark);
        let volatile = (self.is_relied_on && !self.rests_on_trust).then_some(mark.write);
        MarkWrite { trust, volatile, durable }
    }

    /// The results of jobs may overtake each other.
    pub fn note_writes(&mut self, Writes { last, settled }: Writes) {
        let known = self.writes;
        self.writes = Writes { last: last.max(known.last), settled: settled.max(known.settled) };
    }

    pub fn must_hand_over(&self) -> bool {
        self.is_leaving
            || self.is_disk_stalled
            || self.fitness == Fitness::Unfit
            || self.outreached_ticks >= OUTREACHED_TICKS
    }

    /// As many fetches as could fill one window.
    pub fn take_fetches(&mut self) -> Vec<Fetch> {
        let count = self.fetches.len().min(Limits::APPENDS_PER_WINDOW);
        self.fetches.drain(..count).collect()
    }

    /// A number below `bound` that differs between processes, groups and ticks.
    pub fn jitter(&self, group: GroupId, bound: u64) -> u64 {
        self.wanted.hasher().hash_one((self.boot, group, self.tick)) % bound
    }
}
