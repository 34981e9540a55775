//! Commands on their way into the log, and those who wait for them.

use std::collections::VecDeque;

use bytes::Bytes;
use tidewater_protocol::{NodeId, RpcError, Time};
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use super::{Context, Replica};
use crate::Machine;
use crate::message::Position;
use crate::payload::Payload;

/// While nobody is known to lead, a proposal waits this long, so that its caller can be told of the
/// winner at once instead of guessing when to try again.
const PARK_TICKS: u64 = 5;

/// A leader takes no more while it has this much that is not applied.
const MAX_UNAPPLIED_ENTRIES: u64 = 8192;
const MAX_UNAPPLIED_BYTES: usize = 16 << 20;

type Outcome<M> = Result<(<M as Machine>::Output, Time), RpcError>;

/// A command, and the way back to its caller.
pub struct Proposal<M: Machine> {
    command: Bytes,
    reply: oneshot::Sender<Outcome<M>>,
    /// Its share of the node's room for proposals.
    _room: OwnedSemaphorePermit,
}

impl<M: Machine> Proposal<M> {
    pub fn new(
        command: Bytes,
        room: OwnedSemaphorePermit,
    ) -> (Self, oneshot::Receiver<Outcome<M>>) {
        let (reply, outcome) = oneshot::channel();
        (Proposal { command, reply, _room: room }, outcome)
    }

    /// One that is dropped without an answer counts as lost.
    pub fn answer(self, outcome: (M::Output, Time)) {
        drop(self.reply.send(Ok(outcome)));
    }

    pub fn fail(self, failure: RpcError) {
        drop(self.reply.send(Err(failure)));
    }
}

pub struct Proposals<M: Machine> {
    /// Not in the log, each with the tick at which it came.
    parked: VecDeque<(u64, Proposal<M>)>,
    logged: VecDeque<(Position, Proposal<M>)>,
}

impl<M: Machine> Default for Proposals<M> {
    fn default() -> Self {
        Proposals { parked: VecDeque::new(), logged: VecDeque::new() }
    }
}

impl<M: Machine> Proposals<M> {
    /// The proposal of a committed entry. If another leader's took the place of ours, ours is lost.
    pub fn take(&mut self, committed: Position) -> Option<Proposal<M>> {
        let (at, proposal) = self.logged.pop_front_if(|(at, _)| at.index == committed.index)?;
        (at == committed).then_some(proposal)
    }

    /// Stops waiting for the entries after `index`, whose fate is now up to another leader.
    pub fn abandon_after(&mut self, index: u64) {
        while let Some((_, proposal)) = self.logged.pop_back_if(|(at, _)| at.index > index) {
            proposal.fail(RpcError::Lost);
        }
    }
}

impl<M: Machine> Replica<M> {
    pub fn handle_proposal(&mut self, cx: &Context<M>, proposal: Proposal<M>) {
        self.proposals.parked.push_back((cx.tick, proposal));
        self.unpark_proposals(cx);
    }

    /// Logs or refuses the proposals that need not wait any longer.
    pub(super) fn unpark_proposals(&mut self, cx: &Context<M>) {
        let (is_open, hint) = (self.is_open(), self.other_leader());
        let is_settled = is_open || hint.is_some() || !self.is_voter();
        let is_due = |(since, _): &mut (u64, _)| is_settled || cx.tick - *since >= PARK_TICKS;
        while let Some((_, mut proposal)) = self.proposals.parked.pop_front_if(is_due) {
            if self.is_blank() {
                proposal.fail(RpcError::NotHere);
            } else if !is_open {
                proposal.fail(RpcError::NotLeader { hint });
            } else if self.is_full() || !self.can_be_logged(cx) {
                proposal.fail(RpcError::Busy);
            } else {
                let command = std::mem::take(&mut proposal.command);
                let index = self.append(&Payload::Command(cx.shared.clock.now(), command));
                self.proposals
                    .logged
                    .push_back((Position { term: self.raft.term, index }, proposal));
            }
        }
    }

    /// Whether it leads, and is not handing over.
    pub(super) fn is_open(&self) -> bool {
        self.leadership.as_ref().is_some_and(|leadership| leadership.hand_over.is_none())
    }

    pub(super) fn other_leader(&self) -> Option<NodeId> {
        self.leader().filter(|_| !self.is_leader())
    }

    /// An entry that full disks keep from being committed would stop the group's reads too.
    fn can_be_logged(&self, cx: &Context<M>) -> bool {
        cx.links.can_log(cx.me) && self.members().has_majority(|voter| cx.links.can_log(voter))
    }

    fn is_full(&self) -> bool {
        self.tail().last().index - self.applied_index() >= MAX_UNAPPLIED_ENTRIES
            || self.tail().recent_bytes() >= MAX_UNAPPLIED_BYTES
    }
}
