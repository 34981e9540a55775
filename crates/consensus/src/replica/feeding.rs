//! Sending to learners in rounds.
//!
//! No commit waits for a learner, and its region's tide mark moves only with seals. So a leader sends it
//! nothing for each entry. In a *round* all of a node's leaders send their new entries, their commit
//! indexes and their seals in one envelope, which the learner stores with one write. Learners that confirm
//! reads are *prompt* instead, like voters.

use tidewater_protocol::NodeId;

use super::{Context, Replica};
use crate::Machine;

/// This many entries of a group do not wait for a round, since waiting would save little more.
const FULL_ENTRIES: u64 = 64;

/// How far a leader's learners are due its log, and the commit index of the last round.
pub struct Fed {
    pub index: u64,
    commit: u64,
}

impl Fed {
    pub fn up_to(index: u64) -> Fed {
        Fed { index, commit: 0 }
    }

    pub fn is_behind(&self, last: u64, committed: u64) -> bool {
        self.index < last || self.commit < committed
    }

    /// Takes the end of the log between two rounds.
    pub fn keep_up_with(&mut self, last: u64) {
        if last >= self.index + FULL_ENTRIES {
            self.index = last;
        }
    }
}

impl<M: Machine> Replica<M> {
    /// Whether a member is sent each entry and each commit at once.
    pub(super) fn is_prompt(&self, cx: &Context<M>, node: NodeId) -> bool {
        self.members().voters.contains(&node) || cx.prompt_learners.contains(&node)
    }

    /// The members that are not prompt.
    pub(super) fn fed_learners(&self, cx: &Context<M>) -> Vec<NodeId> {
        self.members().learners.difference(&cx.prompt_learners).copied().collect()
    }

    /// Takes part in a round, if it leads.
    pub fn feed(&mut self, cx: &mut Context<M>) {
        let Some(reign) = &self.reign else { return };
        let fed = Fed { index: self.tail().last().index, commit: self.committed_index() };
        if reign.fed.is_behind(fed.index, fed.commit) {
            for node in self.fed_learners(cx) {
                let next = |it: &mut Self| it.follower(node).map(|(_, progress)| progress.next_idx);
                let before = next(self);
                if before.is_some_and(|next| next <= fed.index) {
                    self.send_next(cx, node);
                }
                // An append has the commit index too.
                if next(self) == before {
                    self.send_lead(cx, node);
                }
            }
            self.reign.as_mut().expect("it leads").fed = fed;
        }
        self.announce_seal(cx);
    }
}
