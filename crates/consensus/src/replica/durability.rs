//! What a replica gives to the disks, and what must wait until it is there.

use std::mem::take;

use raft::eraftpb::HardState;
use tidewater_protocol::{NodeId, codec};
use tidewater_store::{Changes, Fault};

use super::{Context, Replica};
use crate::group::Contents;
use crate::layout::{Checkpoint, Record};
use crate::message::{Message, Position};
use crate::{GroupWrite, Machine, Placement};

#[derive(Clone, Copy, PartialEq, Eq)]
struct Ballot {
    term: u64,
    vote: u64,
}

pub struct Durability {
    /// As last given to the log, and as last synced.
    given: Ballot,
    given_commit: u64,
    synced_term: u64,
    pub synced_commit: u64,
    /// The members before the last change.
    pub former_members: Placement,
    /// Whether the record has changed in some other way.
    pub is_record_stale: bool,
    /// The messages that wait for the next write.
    held: Vec<(NodeId, Message)>,
    writing: Option<Writing>,

    /// The applied index as last given to the store, and as last synced.
    flushing_index: u64,
    flushed_index: u64,
}

struct Writing {
    last: Position,
    /// Whether the log has all that it may have lost, once this is written.
    is_whole: bool,
    held: Vec<(NodeId, Message)>,
}

impl Durability {
    pub fn new(hard: &HardState, applied_index: u64) -> Durability {
        Durability {
            given: Ballot { term: hard.term, vote: hard.vote },
            given_commit: hard.commit,
            synced_term: hard.term,
            synced_commit: hard.commit,
            former_members: Placement::default(),
            is_record_stale: false,
            held: Vec::new(),
            writing: None,
            flushing_index: applied_index,
            flushed_index: applied_index,
        }
    }

    /// Drops the messages that are held for `node`.
    pub fn withdraw(&mut self, node: NodeId) {
        let writing = self.writing.as_mut().map(|writing| &mut writing.held);
        for held in writing.into_iter().chain([&mut self.held]) {
            held.retain(|(to, _)| *to != node);
        }
    }

    /// The store has synced a whole new state.
    pub fn installed(&mut self, index: u64) {
        (self.flushing_index, self.flushed_index) = (index, index);
        self.synced_commit = index;
        self.given_commit = index;
    }
}

impl<M: Machine> Replica<M> {
    /// Sends a message once all that it may promise is on the disk.
    pub(super) fn send_when_synced(&mut self, cx: &mut Context<M>, to: NodeId, message: Message) {
        let promises_nothing = match message {
            // A leader writes its entries while its followers do, but never under a term that it
            // could forget and then lead again.
            Message::Append { term, .. } => term == self.durability.synced_term,
            Message::Canvass { trial, .. } | Message::Vote { trial, .. } => trial,
            _ => false,
        };
        if !promises_nothing && self.needs_write() {
            self.durability.held.push((to, message));
        } else if !promises_nothing && let Some(writing) = &mut self.durability.writing {
            writing.held.push((to, message));
        } else {
            cx.links.send(to, self.group, message);
        }
    }

    /// A voter's commit index only rides along with other changes. A learner's is written for its
    /// own sake, since a learner applies only what it would apply again after a power cut.
    pub fn needs_write(&self) -> bool {
        let Durability { given, given_commit, is_record_stale, .. } = self.durability;
        is_record_stale
            || given != self.ballot()
            || self.tail().has_unwritten()
            || (given_commit < self.committed_index() && !self.is_voter())
    }

    pub fn take_write(&mut self, cx: &Context<M>) -> GroupWrite {
        let (ballot, commit, last) = (self.ballot(), self.committed_index(), self.tail().last());
        let is_whole = !self.is_unsure();
        let record = Record {
            term: ballot.term,
            vote: ballot.vote,
            commit,
            terms: self.tail().terms().to_vec(),
            last_index: last.index,
            proof: self.proof,
            loss: cx.loss,
            has_lost: self.has_lost && !is_whole,
        };
        let durability = &mut self.durability;
        (durability.given, durability.given_commit) = (ballot, commit);
        (durability.is_record_stale, self.is_due_a_write) = (false, false);
        durability.writing = Some(Writing { last, is_whole, held: take(&mut durability.held) });
        let (clear, entries) = self.raft.mut_store().take_unwritten();
        let (first_index, record) = (self.tail().cut().index + 1, codec::encode_shared(&record));
        GroupWrite { group: self.group, clear, entries, first_index, record }
    }

    pub fn handle_written(&mut self, cx: &mut Context<M>) {
        let Some(Writing { last, is_whole, held }) = self.durability.writing.take() else { return };
        self.has_lost &= !is_whole;
        self.durability.synced_term = self.durability.given.term;
        self.durability.synced_commit = self.durability.given_commit;
        for (to, message) in held {
            cx.links.send(to, self.group, message);
        }
        self.raft.on_persist_entries(last.index, last.term);
        self.collect(cx);
    }

    /// Shows a change only once it would survive a power cut, since operators act on it.
    pub(super) fn durable_members(&self) -> &Placement {
        let is_synced = self.state.applied.members.index <= self.durability.synced_commit;
        if is_synced { self.members() } else { &self.durability.former_members }
    }

    pub(super) fn is_log_synced(&self) -> bool {
        self.raft.raft_log.persisted == self.tail().last().index
    }

    fn ballot(&self) -> Ballot {
        Ballot { term: self.raft.term, vote: self.raft.vote }
    }

    pub fn needs_flush(&self) -> bool {
        self.durability.flushing_index < self.applied_index() || self.awaits_install()
    }

    /// Installs go the same way as changes, so that the store gets a group's checkpoints in order.
    pub fn take_flush(&mut self, cx: &mut Context<M>) -> Option<(Checkpoint, Option<Changes>)> {
        if let Some(checkpoint) = self.begin_install(cx) {
            return Some((checkpoint, None));
        }
        let mut contents = self.shown.contents.write();
        let Contents { state, applied, .. } = contents.as_mut()?;
        self.durability.flushing_index = applied.position.index;
        let checkpoint = Checkpoint { applied: applied.clone(), generation: self.state.generation };
        Some((checkpoint, Some(state.begin_flush())))
    }

    pub fn handle_flushed(&mut self, cx: &mut Context<M>) -> Result<(), Fault> {
        if self.is_installing() {
            return self.end_install(cx);
        }
        if let Some(contents) = &mut *self.shown.contents.write() {
            contents.state.end_flush();
        }
        self.durability.flushed_index = self.durability.flushing_index;

        // A follower that is in touch and catching up by the log is never cut off from it.
        let (flushed, limits) = (self.durability.flushed_index, cx.limits);
        let needless = self.everywhere.min(flushed).saturating_sub(limits.min_log_entries);
        let excess = flushed.saturating_sub(limits.max_log_entries).min(self.replicated_index(cx));
        let index = needless.max(excess);
        // A cut costs a write, so it waits until it is worth one.
        if index > self.tail().cut().index + limits.min_log_entries / 4 {
            self.cut_log(index);
        }
        Ok(())
    }

    /// Cuts the log, but only behind a synced state, and not past a snapshot that is being sent.
    pub fn cut_log(&mut self, index: u64) {
        let sent = self.uploads.values().map(|upload| upload.index());
        let done = self.durability.flushed_index.min(self.done_index());
        let index = sent.fold(index.min(done), Ord::min);
        if index > self.tail().cut().index {
            self.raft.mut_store().cut_to(index);
            self.durability.is_record_stale = true;
        }
    }
}
