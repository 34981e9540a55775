//! What a replica writes to the log, and the messages that must wait until that is synced.
//!
//! An acknowledgement or a vote is a promise that has to survive a power cut. So it is held until the
//! write that is due, or else the one that is running, has ended.

use std::mem::take;

use raft::eraftpb::HardState;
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
    writing: Option<Writing>,
}

/// This group's part of the write that is running.
struct Writing {
    last: Position,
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
            writing: None,
        }
    }

    /// Drops the messages that are held for `node`.
    pub fn withdraw(&mut self, node: NodeId) {
        let writing = self.writing.as_mut().map(|writing| &mut writing.held);
        for held in writing.into_iter().chain([&mut self.held]) {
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

    /// The members, leaving out a change that a power cut could make this replica forget. Operators
    /// switch nodes off on the strength of these.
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
}
