//! When to stand for election, and when to stop leading.
//!
//! All voters lose a dead leader at the same moment. So instead of drawing lots they stand one after
//! another, in the group's order of succession, and a split vote is rare.

use raft::StateRole;
use tidewater_protocol::NodeId;

use super::{Context, Replica, raft_id};
use crate::Machine;
use crate::history::JUMP_TERMS;
use crate::links::{SILENCE_TICKS, STEADY_TICKS};
use crate::message::Message;

/// How long each voter has to win before the next one stands.
const TURN_TICKS: u64 = 2;

/// A voter that has heard its leader this recently lends no hand to replace it.
const LOYAL_TICKS: u64 = 5;

/// How long an election is given. It doubles with each term that brings no leader, in case disks
/// are slow.
const ELECTION_TICKS: u64 = 3;
const MAX_DOUBLINGS: u64 = 4;

pub struct Timers {
    /// How long no leader has been heard.
    silent_ticks: u64,
    /// How long an election that is under way still has.
    wait_ticks: u64,
    seen_term: u64,
    /// The last term that is known to have had a leader.
    led_term: u64,
}

impl Timers {
    pub fn new(term: u64) -> Timers {
        Timers { silent_ticks: 0, wait_ticks: 0, seen_term: term, led_term: term }
    }

    pub fn hear_leader(&mut self, term: u64) {
        *self = Timers::new(term);
    }

    /// How long ago the leader of `term` was heard, if nothing has been heard of an election since.
    pub fn since_leader(&self, term: u64) -> Option<u64> {
        (self.wait_ticks == 0 && self.seen_term == term && self.led_term == term)
            .then_some(self.silent_ticks)
    }

    pub fn resume(&mut self, silent_ticks: u64) {
        self.silent_ticks = silent_ticks;
    }
}

impl<M: Machine> Replica<M> {
    pub(super) fn run_election_timers(&mut self, cx: &mut Context<M>) {
        if self.is_leader() {
            self.timers.hear_leader(self.raft.term);
            self.age_entries(cx);
            if !self.members().has_majority(|voter| cx.links.is_in_touch(voter))
                || self.is_stuck(cx)
            {
                self.step_down(cx);
            }
            return;
        }
        self.timers.silent_ticks += 1;
        self.timers.wait_ticks = self.timers.wait_ticks.saturating_sub(1);
        if self.timers.silent_ticks < SILENCE_TICKS {
            return;
        }
        self.raft.leader_id = raft::INVALID_ID;
        let has_majority = self.members().has_majority(|voter| cx.links.is_in_touch(voter));
        if !has_majority || !self.may_stand() {
            // The turns start from the moment at which there can be an election.
            self.timers.silent_ticks = SILENCE_TICKS - 1;
        } else if self.timers.wait_ticks == 0 && self.is_my_turn(cx) {
            self.wait_for_election(cx);
            self.stand(cx);
        }
    }

    /// Acts as if the leader's heartbeats had been missed. A pre-vote is repeated, since the other voters come to
    /// suspect the leader a moment apart.
    pub fn hasten_election(&mut self, cx: &mut Context<M>) {
        if self.leader().is_some() {
            self.raft.leader_id = raft::INVALID_ID;
            self.timers.silent_ticks = SILENCE_TICKS;
        }
        let is_free = self.timers.wait_ticks == 0 || self.raft.state == StateRole::PreCandidate;
        if is_free && self.may_stand() && self.is_my_turn(cx) {
            self.stand(cx);
        }
    }

    pub(super) fn handle_lead(
        &mut self,
        cx: &mut Context<M>,
        from: NodeId,
        term: u64,
        commit: u64,
        needed_after: u64,
    ) {
        if term < self.raft.term {
            // This tells a deposed leader of the later term.
            return self.acknowledge(cx, from, 0);
        }
        if term == self.raft.term && self.is_leader() {
            return;
        }
        self.timers.hear_leader(term);
        if term > self.raft.term || self.leader() != Some(from) {
            self.raft.become_follower(term, raft_id(from));
            self.collect(cx);
        }
        // This does nothing unless the entry at `commit` is of that term, and so is the leader's own.
        self.raft.raft_log.maybe_commit(commit, term);
        (self.needed_after, self.heard_commit) = (needed_after, commit);
        if self.download.is_some() {
            cx.lagging_until = cx.tick + STEADY_TICKS;
        }
    }

    /// Gives Raft a message about an election, unless this replica must stay out of it.
    pub(super) fn handle_ballot(&mut self, cx: &mut Context<M>, from: NodeId, message: Message) {
        let takes_part = match message {
            Message::RequestVote { trial: true, .. } if self.is_loyal() => false,
            Message::RequestVote { last, .. } if !self.may_vote_for(last) => {
                // This replica may not even know that it is a voter, or who the others are. The
                // candidate's report starts its survey.
                cx.links.send(from, self.group, Message::RecoveryRequest);
                false
            }
            Message::RequestVote { last, ref landmarks, .. }
                if last >= self.tail().last()
                    && landmarks.iter().any(|&it| self.is_contradicted_by(it)) =>
            {
                // Raft would take this log for the better one, but it lacks committed entries.
                false
            }
            Message::RequestVote { last, .. } => {
                if last >= self.tail().last() {
                    self.wait_for_election(cx);
                } else if self.timers.silent_ticks >= SILENCE_TICKS {
                    // The candidate is refused, so its turn need not be waited out.
                    self.timers.silent_ticks += TURN_TICKS;
                }
                true
            }
            _ => self.may_stand(),
        };
        if takes_part {
            self.step(cx, from, message);
        }
    }

    /// A new term without a leader means that someone is standing.
    pub(super) fn notice_term(&mut self, cx: &Context<M>) {
        let seen_term = std::mem::replace(&mut self.timers.seen_term, self.raft.term);
        if self.raft.term >= seen_term + JUMP_TERMS {
            // The terms that were skipped are no elections that failed.
            self.timers.led_term = self.raft.term;
        }
        if seen_term != self.raft.term {
            self.wait_for_election(cx);
        }
    }

    pub(super) fn step_down(&mut self, cx: &mut Context<M>) {
        self.raft.become_follower(self.raft.term, raft::INVALID_ID);
        self.collect(cx);
    }

    fn stand(&mut self, cx: &mut Context<M>) {
        // A pre-vote needs no sync. So a voter whose disk hangs would win one after another, and make the others wait for
        // elections that it can never hold.
        if !self.is_term_synced() {
            return;
        }
        let mut hup = raft::eraftpb::Message::default();
        hup.set_msg_type(raft::eraftpb::MessageType::MsgHup);
        self.raft.step(hup).expect("Raft takes any request to stand");
        self.collect(cx);
    }

    fn may_stand(&self) -> bool {
        self.is_voter()
            && self.may_vote_for(self.tail().last())
            && self.is_log_synced()
            && self.download.is_none()
    }

    fn is_loyal(&self) -> bool {
        self.raft.state == StateRole::Leader
            || (self.leader().is_some() && self.timers.silent_ticks < LOYAL_TICKS)
    }

    /// Voters that are willing to lead go first, and those that cannot stand take no turn.
    fn is_my_turn(&self, cx: &Context<M>) -> bool {
        let is_willing =
            |voter| if voter == cx.me { cx.willing } else { cx.links.is_willing(voter, 0) };
        let mut order: Vec<_> = self.members().succession(self.group).collect();
        order.retain(|&voter| cx.links.is_in_touch(voter) && !cx.links.is_suspect(voter));
        order.sort_by_key(|&voter| !is_willing(voter));
        let turns = order.iter().take_while(|&&voter| voter != cx.me).count() as u64;
        self.timers.silent_ticks >= SILENCE_TICKS + turns * TURN_TICKS
    }

    fn wait_for_election(&mut self, cx: &Context<M>) {
        let doublings = MAX_DOUBLINGS.min(self.raft.term.saturating_sub(self.timers.led_term));
        let ticks = (ELECTION_TICKS << doublings) + cx.jitter(self.group, ELECTION_TICKS + 1);
        // The candidate syncs its vote and then the voters sync theirs, and each may find a write under way.
        self.timers.wait_ticks = ticks + doublings * cx.sync_ticks;
    }
}
