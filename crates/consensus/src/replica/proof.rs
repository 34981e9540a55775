//! Coming back with a disk that may be old, or empty, which is only the oldest a disk can be.
//!
//! Such a replica may have forgotten votes and acknowledgements that others still rely on. So it is
//! *unproven*: it follows, but does not vote, count toward a commit, or uphold a read. It is proven by
//!
//! * the high-water marks, at start, if they show that the log is whole (`node/marks.rs`) and no other
//!   voter knows better (`node/serials.rs`);
//! * an entry with its boot nonce. That was committed without it, so the leader was current after the
//!   boot, and the log up to there has all that the replica can have acknowledged;
//! * a *survey* of every other voter. It then sits out the highest term heard, and helps to elect no
//!   log that is behind the best heard. That is the best there ever was only if every majority has
//!   a voter that has lost nothing, so the survey waits while a majority *know* that they have.
//!   Founding a group is a survey among empty logs, which takes the server's leave, since voters
//!   that have all lost their disks look the same;
//! * or an operator's word, which ends a survey early.
//!
//! Unless most voters are sure of their logs, they may all have lost the same entries without knowing
//! it. So such a survey ends with a jump to terms that those entries cannot have had (`history.rs`).
//! It also waits for a quorum of *witnesses*, and until some log has the last entry that any of them knows to be
//! committed. Witnesses are the other nodes in reach, such as learners and storage nodes. Their word can only refuse a proof.
//! A proof that rests on trusted marks takes it as its floor, since the marks may have been restored with the log.

use std::collections::BTreeSet;

use tidewater_protocol::NodeId;
use tidewater_protocol::codec::decode;
use tidewater_protocol::planted::{self, Bug};

use super::{Context, Replica};
use crate::Machine;
use crate::history::JUMP_TERMS;
use crate::layout::{FOUNDING, Proof};
use crate::members::Members;
use crate::message::{MAX_NUMBER, Message, Position, Report};
use crate::payload::Payload;

/// How often a survey is repeated while its floor stands in the way of an election.
const RESURVEY_TICKS: u64 = 10;

/// A term jump ends at random within this many terms, which keeps two apart if the wall clock does not.
/// It also skips at least as many, since versions of the cluster map tell terms apart only by the million.
const JUMP_SPREAD_TERMS: u64 = 1 << 20;
const _: () = assert!(JUMP_SPREAD_TERMS >= JUMP_TERMS);

impl<M: Machine> Replica<M> {
    /// Its proof, once that can be relied on: a voter's may rest on a mark that most voters would contradict.
    pub(super) fn counted_proof(&self) -> Option<Proof> {
        self.proof.filter(|_| self.has_met_most || !self.is_voter())
    }

    /// Whether it has a proof that most voters have had no chance to contradict. A learner's counts too,
    /// since it may have forgotten that it was made a voter.
    pub fn has_untried_proof(&self) -> bool {
        self.proof.is_some() && !self.has_met_most
    }

    pub(super) fn may_vote_for(&self, last: Position) -> bool {
        self.counted_proof().is_some_and(|proof| last >= proof.floor)
            || planted::is(Bug::VoteWhileUnproven)
    }

    /// How far it has applied, if it is unproven.
    pub(super) fn unproven_at(&self) -> Option<u64> {
        self.counted_proof().is_none().then(|| self.applied_index())
    }

    pub(super) fn apply_proof(&mut self, cx: &mut Context<M>, node: NodeId, boot: u64) {
        if (node, boot) == (cx.me, cx.boot) && !self.has_diverged {
            self.has_met_most = true;
            if self.proof.is_none() {
                self.prove(cx, Position::default());
            }
        }
    }

    /// The disk has turned out to be older than its high-water mark says.
    pub fn lose_proof(&mut self, cx: &mut Context<M>) {
        self.proof = None;
        self.reports.clear();
        self.step_down(cx);
        self.durability.withdraw_all();
        self.show_standing(cx);
    }

    /// The log lacks writes that were relied on. A replica that is sure has been proven since, and has them back.
    pub fn learn_of_loss(&mut self) {
        match self.is_unsure() {
            true => self.note_loss(),
            false => self.durability.is_record_stale = true,
        }
    }

    pub(super) fn notice_voters_met(&mut self, cx: &Context<M>) {
        if !self.has_met_most && self.members().has_majority(|it| cx.links.has_met(it)) {
            self.handle_most_met(cx);
        }
    }

    /// Lets its proof count. One that rests on trust waits for the witnesses too.
    fn handle_most_met(&mut self, cx: &Context<M>) {
        if cx.rests_on_trust && !self.has_met_most {
            let floor = self.witnessed(cx);
            if cx.witnessed.is_none() {
                return;
            } else if self.tail().last() < floor
                && let Some(proof) = &mut self.proof
            {
                proof.floor = proof.floor.max(floor);
                self.durability.is_record_stale = true;
            }
        }
        self.has_met_most = true;
    }

    pub fn seek_proof(&mut self, cx: &mut Context<M>) {
        if !self.is_unsure() || self.has_diverged {
            return self.reports.clear();
        }
        let is_due = cx.tick.is_multiple_of(RESURVEY_TICKS);
        if is_due {
            self.tell_leader(cx);
        }
        let is_only_behind = self.proof.is_some() && self.leader().is_some();
        if is_only_behind || (!self.is_voter() && self.reports.is_empty()) {
            return;
        }
        // The best log heard may since have been lost, and then no candidate would ever do.
        let is_repeat = is_due && self.leader().is_none();
        for node in self.surveyed() {
            if is_repeat || !self.reports.contains_key(&node) {
                cx.links.call_on(node, self.group, Message::RecoveryRequest);
            }
        }
        self.conclude_survey(cx);
        if is_repeat {
            self.borrow_floor(cx);
        }
    }

    pub(super) fn handle_inquiry(&mut self, cx: &mut Context<M>, from: NodeId) {
        if let Some(mut report) = self.report() {
            // Or the inquirer could end its survey a moment before this replica hears of its own loss.
            report.has_lost |= self.proof.is_none() && !self.has_met_all(cx);
            cx.links.send(from, self.group, Message::Report(Box::new(report)));
        }
    }

    fn has_met_all(&self, cx: &Context<M>) -> bool {
        self.newest_members().placement.voters.iter().all(|&voter| cx.links.has_met(voter))
    }

    /// Takes back the doubt in its earlier reports, once no voter has told it of a loss.
    pub(super) fn correct_reports(&mut self, cx: &mut Context<M>) {
        if self.proof.is_none() && !self.has_lost && self.is_voter() && self.has_met_all(cx) {
            self.surveyed().into_iter().for_each(|voter| self.handle_inquiry(cx, voter));
        }
    }

    pub(super) fn handle_report(&mut self, cx: &mut Context<M>, from: NodeId, report: Report) {
        self.consider_leaving(cx, from, &report);
        // The voters that it last knew may have been replaced while it was away.
        if report.members.index > self.state.applied.members.index
            && report.members.placement.has_majority(|it| cx.links.has_met(it))
        {
            self.handle_most_met(cx);
        }
        if self.is_unsure() && !self.has_diverged {
            self.reports.insert(from, report);
            self.conclude_survey(cx);
        }
    }

    /// Whether [`Replica::vouch`] would prove it, though it is known to lack writes that it or its group has had.
    pub fn knows_of_loss(&self, cx: &Context<M>) -> bool {
        let has_lost = self.has_lost || self.lacks_what_was_witnessed(cx);
        has_lost && self.is_unsure() && !self.has_diverged && self.is_member()
    }

    /// Its last applied entry, unless that is of a history that was given up.
    pub fn committed_entry(&self) -> Option<(u64, u64)> {
        let Position { term, index } = self.state.applied.position;
        (!self.has_diverged).then_some((term, index))
    }

    /// A jump past that entry's term has settled whether it is lost. So an operator's word holds even if the power goes
    /// before the first entry that follows it.
    fn witnessed(&self, cx: &Context<M>) -> Position {
        let entry = cx.witnessed.as_ref().and_then(|all| all.get(&self.group));
        let entry = entry.filter(|(term, _)| self.raft.term.saturating_sub(*term) < JUMP_TERMS);
        entry.map_or_else(Position::default, |&(term, index)| Position { term, index })
    }

    fn lacks_what_was_witnessed(&self, cx: &Context<M>) -> bool {
        self.best_log() < self.witnessed(cx)
    }

    fn best_log(&self) -> Position {
        self.reports.values().map(|it| it.last).fold(self.tail().last(), Ord::max)
    }

    /// Returns whether it has gone on without a leader, and so has given up what it may have lost.
    pub fn vouch(&mut self, cx: &mut Context<M>) -> bool {
        if self.leader().is_none() {
            self.forget_divergence();
        }
        if self.is_unsure() && !self.has_diverged && self.is_member() {
            tracing::warn!(group = %self.group, "proven on the operator's word");
            self.reports.retain(|&node, _| cx.links.is_in_touch(node));
            if cx.may_found || !self.finds_no_past() {
                self.accept_reports(cx);
            }
            if self.proof.is_some() && self.leader().is_none() {
                self.jump_term(cx);
                self.has_lost = false;
                return true;
            }
        }
        false
    }

    /// Goes on in a far later term. Another replica may still hold entries that the voters have lost.
    /// If their terms were used again, it would mistake them for the new entries at the same indexes.
    ///
    /// The lost entries may have had term jumps of their own. The wall clock, in microseconds, takes this
    /// one beyond those, so that the new history also wins elections against the old. So do the
    /// durable mark and the witnesses, if the clock has been set back.
    fn jump_term(&mut self, cx: &mut Context<M>) {
        let by_wall = tidewater_protocol::PrimaryEpoch::split(self.raft.term).0.term_at(cx.wall);
        let known = self.witnessed(cx).term.max(cx.marked_term).min(MAX_NUMBER / 2);
        let least = by_wall.max(self.raft.term.max(known) + JUMP_SPREAD_TERMS);
        let term = least + cx.jitter(self.group, JUMP_SPREAD_TERMS);
        self.raft.become_follower(term, raft::INVALID_ID);
        self.collect(cx);
    }

    /// Whether it is unproven, or behind its floor.
    pub(super) fn is_unsure(&self) -> bool {
        self.proof.is_none_or(|proof| self.tail().last() < proof.floor)
    }

    /// What it tells an inquirer. There is no report while a committed change of members is
    /// unapplied, so the voters of today are either its members or the ones that it calls proposed.
    fn report(&self) -> Option<Report> {
        if self.has_diverged {
            // Of the history that goes on it has nothing, like an empty disk.
            return Some(Report { term: self.raft.term, has_lost: true, ..Report::default() });
        }
        let mut proposed_voters = Vec::new();
        let unapplied = self.tail().recent_from(self.applied_index() + 1);
        for entry in unapplied.filter(|entry| Payload::changes_members(&entry.data)) {
            let Ok(Payload::Members(placement)) = decode(&entry.data) else { return None };
            if entry.index <= self.committed_index() {
                return None;
            }
            proposed_voters.extend(placement.voters);
        }
        let (term, last, members) =
            (self.raft.term, self.tail().last(), self.state.applied.members.clone());
        let (leading, has_lost, is_sure) =
            (self.is_established(), self.has_lost, !self.is_unsure());
        Some(Report { term, last, members, proposed_voters, leading, has_lost, is_sure })
    }

    /// An old disk also has old members. But a later change was logged by most of the voters before
    /// it, and a removed replica keeps the members that left it out. So the reports lead on to the
    /// members of today.
    pub(super) fn newest_members(&self) -> &Members {
        let heard = self.reports.values().map(|report| &report.members);
        heard.fold(&self.state.applied.members, |a, b| if b.index > a.index { b } else { a })
    }

    /// The other nodes that may have been in a quorum.
    fn surveyed(&self) -> BTreeSet<NodeId> {
        let (newest, own) = (self.newest_members(), self.report());
        let current = self.reports.values().chain(&own).filter(|r| r.members.index == newest.index);
        let proposed = current.flat_map(|report| &report.proposed_voters);
        let voters = newest.placement.voters.iter();
        voters.chain(proposed).copied().filter(|&node| node != self.me()).collect()
    }

    /// A replica that has been removed must not be proven. It would lend its empty log to a former
    /// voter that has missed the change. And it would raise the high-water mark, so that a node that is
    /// running on the wrong disk would no longer recognise the right one.
    fn is_member(&self) -> bool {
        self.newest_members().placement.nodes().any(|node| node == self.me())
    }

    fn conclude_survey(&mut self, cx: &mut Context<M>) {
        let has_heard_all = self.surveyed().iter().all(|node| self.reports.contains_key(node));
        if !self.is_member() || !has_heard_all {
            return;
        }
        // An empty disk counts as lost until its group is founded. So if most have lost nothing and yet
        // there is no past, the power went between the founding and its first entry.
        let (are_sure, is_behind) = (self.most_are_sure(), self.lacks_what_was_witnessed(cx));
        let is_unopposed = are_sure || (cx.has_witness_quorum && !is_behind);
        if (is_unopposed && !self.most_have_lost()) || (cx.may_found && self.finds_no_past()) {
            let must_jump =
                self.proof.is_none() && !are_sure && (is_behind || !self.finds_no_past());
            self.accept_reports(cx);
            if must_jump {
                self.jump_term(cx);
            }
        }
    }

    /// Whether most voters have lost nothing, or have been through a survey and its term jump already.
    fn most_are_sure(&self) -> bool {
        let is_sure = |voter| self.reports.get(&voter).is_some_and(|report| report.is_sure);
        self.newest_members().placement.has_majority(is_sure)
    }

    /// Whether an entry may have been committed by voters that have all lost it.
    fn most_have_lost(&self) -> bool {
        self.newest_members().placement.has_majority(|voter| match voter == self.me() {
            true => self.has_lost,
            false => self.reports.get(&voter).is_some_and(|it| it.has_lost),
        })
    }

    /// Whether no log that was heard of has an entry, so that the group looks newly founded.
    fn finds_no_past(&self) -> bool {
        self.best_log() <= FOUNDING
    }

    /// Ends a survey. The replica may have voted in any term that was reported, so it votes in none
    /// of them. The best log that was reported becomes its floor.
    fn accept_reports(&mut self, cx: &mut Context<M>) {
        if self.proof.is_none() {
            let term = self.reports.values().map(|report| report.term).max().unwrap_or(0);
            if term > self.raft.term {
                self.raft.become_follower(term, raft::INVALID_ID);
            }
            // A vote for itself, in a term in which it does not stand, is a vote for nobody.
            if self.raft.vote == raft::INVALID_ID {
                self.raft.vote = self.raft.id;
            }
            self.collect(cx);
        }
        // One who is only about to be a voter cannot stand, so its log would be a floor that nobody
        // reaches. It is not needed if the voters are odd: any majority with it has one without it.
        let (voters, surveyed) = (&self.newest_members().placement.voters, self.surveyed());
        let counts = |node: &&NodeId| voters.contains(node) || voters.len().is_multiple_of(2);
        let logs = surveyed.iter().filter(counts).filter_map(|node| self.reports.get(node));
        self.prove(cx, logs.map(|report| report.last).max().unwrap_or_default());
    }

    fn prove(&mut self, cx: &mut Context<M>, floor: Position) {
        let proof = Some(Proof { lineage: cx.lineage, floor });
        let old = std::mem::replace(&mut self.proof, proof);
        self.durability.is_record_stale |= old != proof;
        cx.is_relied_on = true;
        if old.is_none() {
            self.tell_leader(cx);
        }
    }

    /// Says whether it is proven, unasked: an idle leader goes by the last word that reached it.
    fn tell_leader(&mut self, cx: &mut Context<M>) {
        if let Some(leader) = self.other_leader() {
            self.acknowledge(cx, leader, self.committed_index());
        }
    }
}
