//! Taking one long-dead voter out of every quorum, until it returns.
//!
//! A rebooted voter may have an old disk, so it must hear from all other voters before it votes again
//! (`proof.rs`): any one of them may hold the only other copy of an entry. So with one voter of three
//! dead, the reboot of a second would stop the group. It need not wait for a voter that is known to
//! have been in no quorum, and a logged *suspension* makes that known.
//!
//! The suspended node remains a voter, and a quorum remains a majority of all voters. Raft is told
//! nothing, and its own guarantees do not depend on this file. While a replica's log has the entry that
//! suspends a node, committed or not, and until it has applied the entry that reinstates the node:
//!
//! * as a leader it sends that node only committed entries, and counts neither its acknowledgements
//!   nor its support for a seal;
//! * as a candidate it does not count that node's vote;
//! * if it is that node, it does not stand for election.
//!
//! A survey goes by the opposite ends of that period. It skips the node only if the suspension is known
//! to be committed, and none of the other voters has a reinstatement in its log. Then all that was ever
//! committed is on a majority without that node, and no leader of a later term owes its election to it.
//!
//! The price is that a suspended node cannot stand in for a second voter that fails before it has been
//! reinstated. journal/suspension.md says why no rule among the voters can allow both. An operator can
//! override the suspension, and witnesses then keep surveys from relying on it (`testimony.rs`).

use tidewater_protocol::NodeId;
use tidewater_protocol::codec::decode;

use super::{Context, Replica};
use crate::message::Message;
use crate::payload::Payload;
use crate::{Machine, Placement};

impl<M: Machine> Replica<M> {
    /// The voter that this replica must not count.
    pub(super) fn suspended(&self) -> Option<NodeId> {
        let applied = self.members().suspended;
        let may_be_pending = !self.is_leader() || self.raft.has_pending_conf();
        let pending = || {
            let unapplied = self.tail().recent_from(self.applied_index() + 1);
            let mut changes = unapplied.filter(|entry| Payload::changes_members(&entry.data));
            changes.find_map(|entry| match decode(&entry.data) {
                Ok(Payload::Members(placement)) => placement.suspended,
                _ => None,
            })
        };
        let suspended = applied.or_else(|| may_be_pending.then(pending).flatten());
        suspended.filter(|_| !self.overrides_suspension)
    }

    /// The leader's next change of members, if that is to suspend a voter or to reinstate one.
    pub(super) fn suspension_step(
        &self,
        cx: &Context<M>,
        is_ready: impl Fn(NodeId) -> bool,
    ) -> Option<Placement> {
        let members = self.members();
        if let Some(node) = members.suspended {
            let is_back = is_ready(node) || self.overrides_suspension;
            return is_back.then(|| Placement { suspended: None, ..members.clone() });
        }
        let is_dead = |&&node: &&NodeId| cx.links.silence(node) >= cx.limits.suspend_after;
        let suspended = Some(*members.voters.iter().find(is_dead)?);
        Some(Placement { suspended, ..members.clone() }).filter(|next| next.has_quorum(is_ready))
    }

    /// Takes the uncommitted entries out of an append to a suspended voter. Its log is then never the
    /// best, which matters because it cannot stand for election.
    pub(super) fn withhold_uncommitted(&self, to: NodeId, message: &mut Message) {
        if let Message::Append { after, entries, commit, .. } = message
            && self.suspended() == Some(to)
        {
            entries.truncate(commit.saturating_sub(after.index) as usize);
        }
    }

    /// On the operator's word, counts a suspended voter that is back while the group has no leader.
    /// If this replica is then elected, it reinstates that voter at once.
    pub(super) fn override_suspension(&mut self, cx: &Context<M>) {
        if self.could_override(cx) && self.has_told_of_override(cx) {
            tracing::warn!(group = %self.group, "counting a suspended voter on the operator's word");
            self.overrides_suspension = true;
        }
    }

    pub(super) fn could_override(&self, cx: &Context<M>) -> bool {
        self.leader().is_none() && self.suspended().is_some_and(|it| cx.links.is_in_touch(it))
    }
}
