//! Reaching a floor that no voter's log reaches.
//!
//! If the power goes while a learner is being promoted, its log may be the best. It may hold the last
//! copy of a committed entry, so it is everyone's floor (`proof.rs`), yet it cannot stand for election.
//! So the voters copy the end of that log. To take a better log is as safe as a late append from the
//! leader of its last term: it has all that is committed in this one, and nothing is acknowledged.

use bytes::Bytes;
use raft::StateRole;
use tidewater_protocol::NodeId;

use super::replication::for_append;
use super::tail::to_raft;
use super::{Context, Replica};
use crate::message::{Message, Position};
use crate::{Entry, Machine};

impl<M: Machine> Replica<M> {
    pub(super) fn borrow_floor(&self, cx: &mut Context<M>) {
        let Some(floor) = self.unreached_floor() else { return };
        let (voters, reports) = (&self.newest_members().placement.voters, self.reports.iter());
        let holders = reports.filter(|(_, report)| report.last >= floor).map(|(&node, _)| node);
        let message =
            Message::Borrow { committed: self.committed_index(), last: self.tail().last() };
        for node in holders.filter(|node| !voters.contains(node)) {
            cx.links.send(node, self.group, message.clone());
        }
    }

    /// Entries that have left the memory are committed, so some voter has them, and that one can
    /// borrow the rest.
    pub(super) fn handle_borrow(
        &self,
        cx: &mut Context<M>,
        from: NodeId,
        committed: u64,
        last: Position,
    ) {
        let shared =
            if self.tail().term_at(last.index) == Some(last.term) { last.index } else { committed };
        let index = shared.max(self.tail().first_recent() - 1);
        if let Some(term) = self.tail().term_at(index).filter(|_| !self.has_diverged) {
            let entries = for_append(self.tail().recent_from(index + 1), &cx.limits);
            cx.links.send(
                from,
                self.group,
                Message::Lend { after: Position { term, index }, entries },
            );
        }
    }

    pub(super) fn handle_lend(
        &mut self,
        cx: &mut Context<M>,
        after: Position,
        entries: Vec<(u64, Bytes)>,
    ) {
        let numbered = entries.into_iter().zip(after.index + 1..);
        let entries: Vec<_> =
            numbered.map(|((term, data), index)| to_raft(Entry { index, term, data })).collect();
        let is_better = entries.last().is_some_and(|last| {
            last.term <= self.raft.term
                && Position { term: last.term, index: last.index } > self.tail().last()
        });
        if is_better && self.unreached_floor().is_some() && after.index >= self.committed_index() {
            self.raft.raft_log.maybe_append(after.index, after.term, 0, &entries);
            self.collect(cx);
        }
    }

    /// The floor of a voter that is behind it and has no leader.
    fn unreached_floor(&self) -> Option<Position> {
        let may_borrow = self.is_voter()
            && self.leader().is_none()
            && self.raft.state != StateRole::Candidate
            && self.download.is_none();
        self.proof
            .map(|proof| proof.floor)
            .filter(|&floor| may_borrow && self.tail().last() < floor)
    }
}
