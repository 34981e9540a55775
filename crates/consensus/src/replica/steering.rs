//! Moving a group toward its wanted members, and its leadership to the node whose turn it is.

use tidewater_protocol::NodeId;

use super::{Context, Replica};
use crate::links::STEADY_TICKS;
use crate::members::MemberRole;
use crate::message::{Message, Report};
use crate::payload::Payload;
use crate::{Machine, Placement};

/// A hand-over that takes this long is given up, and not tried again for a while.
const HAND_OVER_TICKS: u64 = 4;
const HAND_OVER_REST_TICKS: u64 = 100;

/// A follower this close to the commit index is caught up.
const CAUGHT_UP_ENTRIES: u64 = 256;

/// A follower may have this many entries to apply just because it lets them gather. Any more are its *lag*.
const USUAL_BACKLOG: u64 = 16;

/// A node whose replicas together lag by this much is catching up, and not merely busy.
const LAGGING_ENTRIES: u64 = 1024;

/// This much takes about 100 ms to apply, and a reader that is turned away finds another node sooner.
const FAR_BEHIND_ENTRIES: u64 = 4096;

/// How often a replica that is not wanted asks whether it has been removed.
const LEAVE_TICKS: u64 = 10;

/// While a leader hands over it parks new proposals, and finishes those it has. So none is lost.
pub struct HandOver {
    to: NodeId,
    started_at: u64,
    is_sent: bool,
}

impl<M> Context<M> {
    /// Takes the sum of all replicas' lags. A node that is catching up is too busy to be handed any group, however
    /// well it keeps up with that one.
    pub fn handle_lag(&mut self, entries: u64) {
        self.is_far_behind = entries > FAR_BEHIND_ENTRIES;
        if entries > LAGGING_ENTRIES {
            self.lagging_until = self.tick + STEADY_TICKS;
        }
    }
}

impl<M: Machine> Replica<M> {
    pub(super) fn steer(&mut self, cx: &mut Context<M>) {
        if self.is_unwanted(cx) && cx.tick.is_multiple_of(LEAVE_TICKS) {
            let voters = self.wanted(cx).voters.clone();
            voters
                .into_iter()
                .for_each(|node| cx.links.call_on(node, self.group, Message::RecoveryRequest));
        }
        let Some(leadership) = &mut self.leadership else { return };
        let is_late = |hand_over: &mut HandOver| cx.tick - hand_over.started_at > HAND_OVER_TICKS;
        if leadership.hand_over.take_if(is_late).is_some() {
            leadership.settled_at = cx.tick + HAND_OVER_REST_TICKS;
            return;
        }
        let is_free =
            (cx.tick >= leadership.settled_at && !self.should_stay(cx)) || cx.must_hand_over();
        // A change made before the term has committed anything could undo an earlier leader's.
        let may_change = self.is_established() && !self.raft.has_pending_conf();
        // A leader that cannot apply would never get that far, so it hands over as it is.
        if !self.is_open() || !(may_change || cx.is_disk_stalled) {
            return;
        }
        let is_ready = |node| node == cx.me || self.is_ready(cx, node);
        let is_absent = |node| !cx.links.is_in_touch(node);
        let toward_wanted =
            || self.members().step_toward(self.wanted(cx), cx.me, is_ready, is_absent);
        if may_change && let Some(next) = toward_wanted() {
            self.raft.pending_conf_index = self.append(&Payload::Members(next));
        } else if is_free && let Some(to) = self.successor(cx) {
            let hand_over = HandOver { to, started_at: cx.tick, is_sent: false };
            self.leadership.as_mut().expect("it leads").hand_over = Some(hand_over);
        }
    }

    /// Only a leader lets its log grow for those who are catching up, so its successor might have to
    /// send them a whole snapshot. An even spread of leaders can wait. A change of members cannot.
    fn should_stay(&self, cx: &Context<M>) -> bool {
        self.is_feeding_a_laggard(cx) && self.wanted(cx).part(cx.me) == MemberRole::Voter
    }

    /// How far it is behind its leader's last heartbeat, beyond what is usual.
    pub fn lag(&self) -> u64 {
        let lag = self.heard_commit.saturating_sub(self.applied_index() + USUAL_BACKLOG);
        if self.other_leader().is_some() && !self.has_diverged { lag } else { 0 }
    }

    /// Tells the successor to stand, once it has the whole log and every proposer has an answer.
    /// A leader whose disk hangs cannot give those, and does not wait to.
    pub(super) fn finish_hand_over(&mut self, cx: &mut Context<M>) {
        let (last, applied) = (self.tail().last().index, self.applied_index());
        if let Some(leadership) = &mut self.leadership
            && let Some(HandOver { to, is_sent: is_sent @ false, .. }) = &mut leadership.hand_over
            && leadership.followers.get(to).is_some_and(|follower| follower.holds == last)
            && (applied == last || cx.is_disk_stalled)
        {
            *is_sent = true;
            cx.links.send(*to, self.group, Message::TimeoutNow { term: self.raft.term });
        }
    }

    /// Whether a node that is stopping should still wait for this group to get another leader.
    pub fn could_hand_over(&self, cx: &Context<M>) -> bool {
        let has_successor =
            || self.members().voters.iter().any(|&node| cx.links.is_willing(node, 0));
        // A successor may need this node's vote, so the wait goes on until it has won.
        self.is_voter() && self.other_leader().is_none() && has_successor()
    }

    /// Drops the replica if it is not wanted, and a leader that knows all it knows has removed it.
    pub(super) fn consider_leaving(&mut self, cx: &mut Context<M>, from: NodeId, report: &Report) {
        // No leader talks to a replica that it has removed, so none would ever reach this one's term.
        if self.is_unwanted(cx)
            && report.leading
            && report.term < self.raft.term
            && !self.has_diverged
        {
            return self.acknowledge(cx, from, 0);
        }
        if self.is_unwanted(cx)
            && !self.has_diverged
            && report.leading
            && report.term >= self.raft.term
            && report.last >= self.tail().last()
            && report.members.index >= self.state.applied.members.index
            && report.members.placement.is_valid()
            && report.members.placement.part(cx.me) == MemberRole::Outsider
        {
            self.step_down(cx);
            self.vacate(report.members.clone());
        }
    }

    fn is_unwanted(&self, cx: &Context<M>) -> bool {
        !self.is_blank() && self.wanted(cx).part(cx.me) == MemberRole::Outsider
    }

    pub fn wanted<'a>(&'a self, cx: &'a Context<M>) -> &'a Placement {
        let wanted = cx.wanted.get(&self.group);
        wanted.filter(|wanted| wanted.version >= self.members().version).unwrap_or(self.members())
    }

    /// Whether a follower could be counted on as a voter right now.
    fn is_ready(&self, cx: &Context<M>, node: NodeId) -> bool {
        let behind = self.committed_index().saturating_sub(CAUGHT_UP_ENTRIES);
        let needed = behind.max(self.tail().cut().index);
        let follower =
            self.leadership.as_ref().and_then(|leadership| leadership.followers.get(&node));
        cx.links.is_in_touch(node) && follower.is_some_and(|f| f.is_proven && f.holds >= needed)
    }

    /// The first voter in the order of succession that is fit to lead, unless that is this one.
    fn successor(&self, cx: &Context<M>) -> Option<NodeId> {
        let may_stay = self.wanted(cx).part(cx.me) == MemberRole::Voter;
        let is_trusted = |node| match cx.must_hand_over() {
            true => cx.links.is_willing(node, 0),
            false => {
                cx.links.is_willing(node, STEADY_TICKS)
                    && !cx.links.is_on_probation(node)
                    && !(may_stay && cx.links.is_flapping(node))
            }
        };
        let is_fit = |&node: &NodeId| match node == cx.me {
            true => !cx.must_hand_over(),
            false => is_trusted(node) && self.is_ready(cx, node),
        };
        let voters = self.wanted(cx).succession(self.group);
        let mut voters = voters.filter(|node| self.members().voters.contains(node));
        voters.find(is_fit).filter(|&node| node != cx.me)
    }
}
