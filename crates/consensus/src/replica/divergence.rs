//! A replica that has committed entries which its group has given up (see `history.rs`).
//!
//! It may hold the last copy of confirmed writes. So it keeps its log and its state, takes no
//! snapshot, and stays unproven: it does not vote, count toward a commit, or confirm a read. That is
//! stored, and shown to operators. It ends when the disk is emptied, when a leader turns out to have
//! those entries after all, or when an operator vouches for it in a group that has no leader.
//!
//! No answer depends on its having noticed. A leader counts no acknowledgement of an entry that it
//! lacks, no voter helps to elect a log that contradicts its own, and readers compare terms.

use tidewater_protocol::NodeId;

use super::{Context, Replica};
use crate::Machine;
use crate::layout::Applied;
use crate::message::{Message, Position};

impl<M: Machine> Replica<M> {
    /// Gives Raft an append, unless it is of another history. Raft would acknowledge any append that
    /// starts before the commit index, without a look at it.
    pub(super) fn handle_append(&mut self, cx: &mut Context<M>, from: NodeId, mut append: Message) {
        let Message::Append { term, after, ref entries, commit } = append else { return };
        let committed = self.committed_index();
        if term >= self.raft.term {
            let overlap = entries.iter().zip(after.index + 1..=committed);
            let overlap = overlap.map(|(&(term, _), index)| Position { term, index });
            let mut shown = std::iter::once(after).chain(overlap);
            if let Some(entry) = shown.find(|&entry| self.is_contradicted_by(entry)) {
                // An entry that is not committed may only be that of a deposed leader.
                if entry.index <= commit {
                    self.diverge();
                }
                return;
            }
            if after.index >= committed && self.tail().term_at(after.index) == Some(after.term) {
                self.forget_divergence();
            }
        }
        // Raft drops an append that begins among the committed entries, and a new leader's guess at a learner's log mostly does.
        if let Message::Append { after, entries, .. } = &mut append
            && let Some(known @ 1..) = committed.checked_sub(after.index).map(|it| it as usize)
            && known < entries.len()
            && !self.is_voter()
        {
            *after = Position { term: entries[known - 1].0, index: committed };
            entries.drain(..known);
        }
        self.step(cx, from, append);
    }

    /// Whether a log with `entry` cannot have all that is committed here.
    pub fn is_contradicted_by(&self, entry: Position) -> bool {
        let index = entry.index.min(self.committed_index()).max(self.tail().cut().index);
        self.tail().term_at(index).is_some_and(|term| entry.contradicts(Position { term, index }))
            || self.state.applied.landmarks.contradict(entry)
    }

    /// Whether a snapshot lacks entries that are committed here, though it goes beyond them.
    pub(super) fn is_contradicted_by_state(&self, applied: &Applied) -> bool {
        let mut entries = applied.landmarks.iter().chain([applied.position]);
        entries.any(|entry| self.is_contradicted_by(entry))
    }

    /// The entries by which another replica can tell whether this log goes with its own.
    pub(super) fn landmarks(&self) -> Vec<Position> {
        self.state.applied.landmarks.iter().chain(self.tail().terms().iter().copied()).collect()
    }

    pub fn has_diverged(&self) -> bool {
        self.has_diverged
    }

    pub(super) fn diverge(&mut self) {
        if !std::mem::replace(&mut self.has_diverged, true) {
            tracing::error!(group = %self.group, "diverged: it has writes that its group has lost");
            self.proof = None;
            self.durability.is_record_stale = true;
        }
    }

    pub(super) fn forget_divergence(&mut self) {
        if std::mem::take(&mut self.has_diverged) {
            tracing::warn!(group = %self.group, "no longer diverged");
            self.durability.is_record_stale = true;
        }
    }
}
