//! When a tick would do nothing for a replica (see `node/resting.rs`).

use tidewater_protocol::NodeId;

use super::replication::Nodes;
use super::{Context, Replica};
use crate::Machine;

/// What the heartbeats of an idle group say, and what its node must do about them.
pub struct Rest {
    pub term: u64,
    pub commit: u64,
    pub needed_after: u64,
    pub duty: Duty,
}

pub enum Duty {
    Lead(Nodes),
    Follow { leader: NodeId, silent_ticks: u64 },
}

impl<M: Machine> Replica<M> {
    /// Its rest, if it has nothing to do for as long as its node hears all voters and need not hand over.
    pub fn rest(&self, cx: &Context<M>) -> Option<Rest> {
        let (members, commit) = (self.held_members()?, self.committed_index());
        let is_idle = self.done_index() == self.tail().last().index
            && !self.needs_write()
            && !self.needs_round()
            && self.has_met_most
            && !self.is_unsure()
            && !self.has_diverged
            && self.download.is_none()
            && self.uploads.is_empty()
            && (&members.voters, &members.learners)
                == (&self.wanted(cx).voters, &self.wanted(cx).learners);
        let duty = match self.other_leader() {
            _ if !is_idle => return None,
            Some(leader) => {
                Duty::Follow { leader, silent_ticks: self.timers.since_leader(self.raft.term)? }
            }
            None if self.is_established()
                && self.is_open()
                && members.succession(self.group).next() == Some(cx.me) =>
            {
                Duty::Lead(self.content_followers(cx)?)
            }
            None => return None,
        };
        Some(Rest { term: self.raft.term, commit, needed_after: self.needed_after, duty })
    }

    /// Does what the ticks of its rest would have done.
    pub fn end_rest(&mut self, cx: &Context<M>, rest: Rest) {
        assert_eq!((rest.term, rest.commit), (self.raft.term, self.tail().last().index));
        match rest.duty {
            Duty::Lead(_) => self.restart_leader_timers(cx),
            Duty::Follow { silent_ticks, .. } => self.timers.resume(silent_ticks),
        }
    }
}
