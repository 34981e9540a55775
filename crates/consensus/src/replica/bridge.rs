//! Into and out of the `raft` crate.

use raft::Raft;
use raft::eraftpb::{self, ConfState, HardState, MessageType};
use tidewater_protocol::{NodeId, codec};

use super::tail::{Tail, to_raft};
use super::{Context, Replica, node_id, raft_id};
use crate::Limits;
use crate::layout::Applied;
use crate::message::{Message, Position};
use crate::payload::Payload;
use crate::{Entry, Machine};

/// How many appends can be on their way to one follower: a few thousand a second over 150 ms.
const APPENDS_IN_FLIGHT: usize = 512;

/// A follower, with the term, vote and commit index of `hard` as far as they fit its log.
pub fn new_raft(
    me: NodeId,
    limits: &Limits,
    mut hard: HardState,
    mut tail: Tail,
    applied: &Applied,
) -> Raft<Tail> {
    if hard.term < applied.position.term {
        (hard.term, hard.vote) = (applied.position.term, raft::INVALID_ID);
    }
    hard.commit = hard.commit.clamp(applied.position.index, tail.last().index);
    let members = &applied.members.placement;
    let [voters, learners] =
        [&members.voters, &members.learners].map(|nodes| nodes.iter().copied().map(raft_id));
    tail.initial = raft::RaftState::new(hard, ConfState::from((voters, learners)));
    let config = raft::Config {
        applied: applied.position.index,
        max_size_per_msg: limits.append_bytes() as u64,
        max_inflight_msgs: APPENDS_IN_FLIGHT,
        pre_vote: true,
        // Commits are announced by a message that needs no answer.
        skip_bcast_commit: true,
        ..raft::Config::new(raft_id(me))
    };
    let silent = slog::Logger::root(slog::Discard, slog::o!());
    Raft::new(&config, tail, &silent).expect("the settings and the members are valid")
}

impl<M: Machine> Replica<M> {
    /// Gives a message to Raft.
    pub(super) fn step(&mut self, cx: &mut Context<M>, from: NodeId, message: Message) {
        let (term, is_append) = match message {
            Message::Append { term, .. } => (term, true),
            _ => (0, false),
        };
        let Some(mut message) = into_raft(message) else { return };
        (message.from, message.to) = (raft_id(from), self.raft.id);
        if let Err(error) = self.raft.step(message) {
            tracing::debug!(group = %self.group, %from, %error, "Raft refused a message");
        }
        if is_append && term == self.raft.term {
            self.timers.hear_leader(term);
        }
        self.collect(cx);
    }

    /// Adds an entry to a leader's log, and returns its index. The end of the turn sends it.
    pub(super) fn append(&mut self, payload: &Payload) -> u64 {
        let entry = Entry { index: 0, term: 0, data: codec::encode_shared(payload) };
        let appended = self.raft.append_entry(&mut [to_raft(entry)]);
        assert!(appended && self.is_leader(), "a leader's log takes any entry");
        self.collect_entries();
        self.tail().last().index
    }

    /// Takes over all that Raft has produced. This follows every call into it, so that a message is
    /// judged by the state in which it was made.
    pub(super) fn collect(&mut self, cx: &mut Context<M>) {
        self.collect_entries();
        self.notice_term(cx);
        self.notice_leadership(cx);
        while !self.raft.msgs.is_empty() {
            let message = self.raft.msgs.remove(0);
            let to = node_id(message.to);
            if let Some(message) = self.out_of_raft(message) {
                self.send_when_synced(cx, to, message);
            }
        }
    }

    fn collect_entries(&mut self) {
        let log = &mut self.raft.raft_log;
        for entry in &log.unstable.entries {
            log.store.append(Entry {
                index: entry.index,
                term: entry.term,
                data: entry.data.clone(),
            });
        }
        if let Some(&eraftpb::Entry { index, term, .. }) = log.unstable.entries.last() {
            log.stable_entries(index, term);
        }
    }
}

fn into_raft(message: Message) -> Option<eraftpb::Message> {
    use MessageType::*;
    let new = |msg_type, term, at: Position, commit: Position| eraftpb::Message {
        msg_type,
        term,
        index: at.index,
        log_term: at.term,
        commit: commit.index,
        commit_term: commit.term,
        ..Default::default()
    };
    let (nowhere, at) = (Position::default(), |index| Position { term: 0, index });
    Some(match message {
        Message::Append { term, after, entries, commit } => {
            let numbered = entries.into_iter().zip(after.index + 1..);
            let entries =
                numbered.map(|((term, data), index)| to_raft(Entry { index, term, data }));
            eraftpb::Message {
                entries: entries.collect(),
                ..new(MsgAppend, term, after, at(commit))
            }
        }
        Message::Accepted { term, at: entry, .. } => {
            new(MsgAppendResponse, term, at(entry.index), nowhere)
        }
        Message::Rejected { term, index, hint } => eraftpb::Message {
            reject: true,
            reject_hint: hint.index,
            ..new(MsgAppendResponse, term, Position { term: hint.term, index }, nowhere)
        },
        Message::RequestVote { term, trial, last, commit, .. } => {
            new(if trial { MsgRequestPreVote } else { MsgRequestVote }, term, last, commit)
        }
        Message::Vote { term, trial, granted, commit } => {
            let kind = if trial { MsgRequestPreVoteResponse } else { MsgRequestVoteResponse };
            eraftpb::Message { reject: !granted, ..new(kind, term, nowhere, commit) }
        }
        Message::TimeoutNow { term } => new(MsgTimeoutNow, term, nowhere, nowhere),
        _ => return None,
    })
}

impl<M: Machine> Replica<M> {
    fn out_of_raft(&self, message: eraftpb::Message) -> Option<Message> {
        use MessageType::*;
        let eraftpb::Message { msg_type, term, index, log_term, reject, .. } = message;
        let at = Position { term: log_term, index };
        let commit = Position { term: message.commit_term, index: message.commit };
        let trial = matches!(msg_type, MsgRequestPreVote | MsgRequestPreVoteResponse);
        Some(match msg_type {
            MsgAppend => {
                let entries = message.entries.into_iter().map(|entry| (entry.term, entry.data));
                Message::Append {
                    term,
                    after: at,
                    entries: entries.collect(),
                    commit: commit.index,
                }
            }
            MsgAppendResponse if reject => Message::Rejected {
                term,
                index,
                hint: Position { index: message.reject_hint, ..at },
            },
            MsgAppendResponse => self.acceptance(term, index),
            MsgRequestPreVote | MsgRequestVote => {
                Message::RequestVote { term, trial, last: at, commit, landmarks: self.landmarks() }
            }
            MsgRequestPreVoteResponse | MsgRequestVoteResponse => {
                Message::Vote { term, trial, granted: !reject, commit }
            }
            _ => return None,
        })
    }
}
