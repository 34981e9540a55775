//! What a replica writes to the log, and the messages that must wait until that is synced.
//!
//! An acknowledgement or a vote is a promise that has to survive a power cut. So it is held until the
//! write that is due, or else the last one that is under way, has ended.

use std::mem::take;

use raft::eraftpb::HardState;
use smallvec::SmallVec;
use tidewater_protocol::{NodeId, codec};

use super::{Context, Replica};
use crate::layout::Record;
use crate::message::{Message, Position};
use crate::{GroupWrite, Machine, Placement};

#[derive(Clone, Copy, PartialEq, Eq)]
struct Ballot {
    term: u64,
    vote: u64,
}

pub struct Durability {
    /// As last given to the log.
    given: Ballot,
    given_commit: u64,
    /// As last synced.
    synced_term: u64,
    pub synced_commit: u64,
    /// The members before the last change.
    pub former_members: Placement,
    /// Whether the record must be written though its ballot and its entries are as they were.
    pub is_record_stale: bool,
    /// The messages that wait for the next write.
    held: Vec<(NodeId, Message)>,
    /// The oldest first (see `node/log_writes.rs`).
    writing: SmallVec<[Writing; 2]>,
}

/// This group's part of a write that is under way.
struct Writing {
    term: u64,
    commit: u64,
    /// Where the log ends, unless a later write is replacing some of those entries.
    last: Option<Position>,
    /// Whether the log has all that it may have lost, once this is written.
    is_whole: bool,
    held: Vec<(NodeId, Message)>,
}

impl Durability {
    pub fn new(hard: &HardState) -> Durability {
        Durability {
            given: Ballot { term: hard.term, vote: hard.vote },
            given_commit: hard.commit,
            synced_term: hard.term,
            synced_commit: hard.commit,
            former_members: Placement::default(),
            is_record_stale: false,
            held: Vec::new(),
            writing: SmallVec::new(),
        }
    }

    /// Drops the messages that are held for `node`.
    pub fn withdraw(&mut self, node: NodeId) {
        let writing = self.writing.iter_mut().map(|writing| &mut writing.held);
        for held in writing.chain([&mut self.held]) {
            held.retain(|(to, _)| *to != node);
        }
    }

    /// Drops all messages that are held.
    pub fn withdraw_all(&mut self) {
        self.held.clear();
        self.writing.iter_mut().for_each(|writing| writing.held.clear());
    }

    /// The store has synced a whole new state.
    pub fn installed(&mut self, index: u64) {
        self.synced_commit = index;
        self.given_commit = index;
        self.writing.iter_mut().for_each(|writing| writing.commit = index);
    }
}

impl<M: Machine> Replica<M> {
    /// Sends a message once all that it may promise is on the disk.
    pub(super) fn send_when_synced(&mut self, cx: &mut Context<M>, to: NodeId, message: Message) {
        let promises_nothing = match message {
            // A leader writes its entries while its followers do, but never under a term that it
            // could forget and then lead again.
            Message::Append { term, .. } => term == self.durability.synced_term,
            Message::RequestVote { trial, .. } | Message::Vote { trial, .. } => trial,
            _ => false,
        };
        if !promises_nothing && self.needs_write() {
            self.durability.held.push((to, message));
        } else if !promises_nothing && let Some(writing) = self.durability.writing.last_mut() {
            writing.held.push((to, message));
        } else {
            cx.links.send(to, self.group, message);
        }
    }

    /// A voter's commit index only rides along with other changes. A learner's is written for its
    /// own sake, since only what it would apply again after a power cut counts (see `lasting`).
    pub fn needs_write(&self) -> bool {
        let Durability { given, given_commit, is_record_stale, .. } = self.durability;
        is_record_stale
            || given != self.ballot()
            || self.tail().has_unwritten()
            || (given_commit < self.committed_index() && !self.is_voter())
    }

    pub fn take_write(&mut self, cx: &mut Context<M>) -> GroupWrite {
        cx.highest_term = cx.highest_term.max(self.raft.term);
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
            has_diverged: self.has_diverged,
        };
        let durability = &mut self.durability;
        (durability.given, durability.given_commit) = (ballot, commit);
        (durability.is_record_stale, self.is_due_a_write) = (false, false);
        let (clear, entries) = self.raft.mut_store().take_unwritten();
        let replaces =
            |last: Position| clear || entries.first().is_some_and(|it| it.index <= last.index);
        for earlier in durability.writing.iter_mut().filter(|it| it.last.is_some_and(replaces)) {
            (earlier.last, earlier.is_whole) = (None, false);
        }
        let (term, held) = (ballot.term, take(&mut durability.held));
        durability.writing.push(Writing { term, commit, last: Some(last), is_whole, held });
        let (first_index, record) = (self.tail().cut().index + 1, codec::encode_shared(&record));
        GroupWrite { group: self.group, clear, entries, first_index, record }
    }

    /// The oldest of its writes has ended.
    pub fn handle_written(&mut self, cx: &mut Context<M>) {
        let Writing { term, commit, last, is_whole, held } = self.durability.writing.remove(0);
        self.has_lost &= !is_whole;
        (self.durability.synced_term, self.durability.synced_commit) = (term, commit);
        for (to, message) in held {
            cx.links.send(to, self.group, message);
        }
        if let Some(last) = last {
            self.raft.on_persist_entries(last.index, last.term);
        }
        self.collect(cx);
    }

    /// No write that is under way makes up for this loss.
    pub(super) fn note_loss(&mut self) {
        self.has_lost = true;
        self.durability.writing.iter_mut().for_each(|writing| writing.is_whole = false);
    }

    /// The members, leaving out a change that a power cut could make this replica forget. Operators
    /// switch nodes off on the strength of these.
    pub(super) fn durable_members(&self) -> &Placement {
        let is_synced = self.state.applied.members.index <= self.durability.synced_commit;
        if is_synced { self.members() } else { &self.durability.former_members }
    }

    pub(super) fn is_log_synced(&self) -> bool {
        self.raft.raft_log.persisted == self.tail().last().index
    }

    pub(super) fn is_term_synced(&self) -> bool {
        self.durability.synced_term == self.raft.term
    }

    fn ballot(&self) -> Ballot {
        Ballot { term: self.raft.term, vote: self.raft.vote }
    }
}
