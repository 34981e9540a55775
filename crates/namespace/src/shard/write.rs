//! The two ways in which a shard's entries change: by an operation that it decides alone, in one
//! log entry, and by its part in a transaction, in two.
//!
//! Both gather facts under the same locks, and end in the same effects. They differ only in who
//! applies the rules in between: this shard, or the coordinator.

use tidewater_kv::{KvError, State};
use tidewater_protocol::format::Level;
use tidewater_protocol::lease::Leased;
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::txn::{Effect, Fact, Lock, Question, Steps, Sweep, Vote};
use tidewater_protocol::write::{Mutation, Op, Removed, RequestId};
use tidewater_protocol::{Date, DateOffset, DirId, Entry, FsError, Time, Timed, TxnId, codec};

use super::{
    Audience, Output, Shard, conditions, dirs, history, links, long_joins, receipts, successors,
    tails, unfinished, usage,
};
use crate::coordinator::shard_of_lock;
use crate::rules::{self, OpContext, Plan};
use crate::{level, locks, tally};

/// A batch gets no more votes once they are this large, so that they fit one message. A short prepare can have a long vote.
/// Its other prepares still take their locks, and get their votes when the coordinator sends them again.
const FULL_VOTES_BYTES: usize = 1 << 20;

impl Shard {
    /// Runs an operation that touches no other shard, unless it has been run before.
    pub(super) fn mutate(
        &mut self,
        state: &mut dyn State,
        now: Time,
        offset: DateOffset,
        request: &Mutation,
        is_after_decisions: bool,
    ) -> Result<Output, KvError> {
        if let Some(reply) = self.outcomes.recall(state, &request.id, now)? {
            return Ok(Output::Outcome(reply));
        }
        if now > request.not_after {
            return self.decline(state, now, &request.id, FsError::TooLate);
        }
        // Replicas of 0.2.0 set a quota whatever is locked, so at the first level only the leader can hold that back.
        let meets_intent = match request.op {
            Op::SetQuota { .. } if crate::level::of(state)? > Level::FIRST => {
                self.must_wait(request)
            }
            _ => self.meets_intent(request),
        };
        // Nor do they look at the other names of a linked file.
        let is_among_intents = match is_after_decisions || self.intents.len() == 0 {
            true => false,
            false if level::of(state)? == Level::FIRST => self.has_place_among_intents(request),
            false => self.is_among_intents(state, request)?,
        };
        if meets_intent || is_among_intents {
            return Ok(Output::MetIntent);
        }
        let value = match self.judge(state, now, offset.date_of(now), request)? {
            _ if let Op::Snapshot(op) = &request.op => {
                super::catalog::apply(state, now, &request.user, op)?.map(|()| None)
            }
            Ok(Plan { effects, made }) => {
                self.carry_out(state, now, offset, effects).map(|()| Ok(made))?
            }
            Err(no) => Err(no),
        };
        let outcome = Timed { time: now, value };
        self.outcomes.remember(state, &request.id, &outcome, now)?;
        Ok(Output::Outcome(Ok(outcome)))
    }

    /// Gives a request the outcome `no`, unless it has one. No copy of it is run after that.
    pub(super) fn decline(
        &mut self,
        state: &mut dyn State,
        now: Time,
        id: &RequestId,
        no: FsError,
    ) -> Result<Output, KvError> {
        if let Some(reply) = self.outcomes.recall(state, id, now)? {
            return Ok(Output::Outcome(reply));
        }
        let outcome = Timed { time: now, value: Err(no) };
        self.outcomes.remember(state, id, &outcome, now)?;
        Ok(Output::Outcome(Ok(outcome)))
    }

    /// Checks the request's paths, and puts what is under its names before the rules.
    fn judge(
        &self,
        state: &dyn State,
        now: Time,
        date: Date,
        request: &Mutation,
    ) -> Result<Result<Plan, FsError>, KvError> {
        let Mutation { op, user, .. } = request;
        if !request.dirs().all(|dir| self.breaks.holds(dir, Time::MAX)) {
            return Ok(Err(FsError::StalePath));
        }
        let mut dirs = Vec::new();
        for dir in request.dirs() {
            match dirs::get(state, dir.id)? {
                Some(live) => dirs.push((dir.id, live.version.value.access)),
                None => return Ok(Err(dir.gone())),
            }
        }
        let mut facts = self.facts(state, now, &locks::needed_by(request, self.shards))?;
        let level = level::of(state)?;
        let plan = OpContext {
            write: request,
            op,
            user,
            level,
            now,
            date,
            facts: &facts,
            dirs: &dirs,
            new_dir: None,
            fits_in_tree: None,
        }
        .plan();
        let Ok(plan) = plan else { return Ok(plan) };
        let mut taken = Vec::new();
        loop {
            let mut more = rules::links::locks(op, &facts, level);
            more.retain(|lock| !taken.contains(lock));
            if more.is_empty() {
                return Ok(rules::links::complete(op, &facts, self.shards, (now, level), plan));
            }
            let here = Some(request.group(self.shards));
            let is_here = |lock| shard_of_lock(self.shards, lock).map(Into::into) == here;
            if !more.iter().all(is_here) || self.intents.locks().excludes(&more) {
                return Ok(Err(FsError::NeedsCoordinator));
            }
            facts.extend(self.facts(state, now, &more)?);
            taken.extend(more);
        }
    }

    /// Applies a batch from the coordinator. The same batch may come any number of times, in any
    /// order.
    pub(super) fn take_steps(
        &mut self,
        state: &mut dyn State,
        now: &mut Time,
        steps: Steps,
        audience: Audience,
    ) -> Result<Vec<Vote>, KvError> {
        let is_in_order = self.intents.admit(state, &steps);
        for mut settle in steps.settles {
            // A settle whose intent is gone is a repeat, and its effects were carried out the first
            // time.
            if let Some(since) = self.intents.settle(state, settle.txn, settle.time) {
                // What is logged here from now on may depend on this, so it must come later.
                *now = settle.time.max(*now);
                tally::count_settle(state, &settle)?;
                self.last_loss.mark_settled(&mut settle.effects, since);
                self.carry_out(state, settle.time, settle.offset, settle.effects)?;
            }
        }
        let mut votes = Vec::new();
        if let Some(Sweep { paths_broke, tally }) = steps.sweep {
            if !planted::is(Bug::SkipSweep) && self.intents.sweep(state, steps.leadership) {
                // If the coordinator has lost the decision, other shards may have done their part.
                self.last_loss.note(state, *now);
            }
            *now = paths_broke.max(*now);
            self.breaks.add(state, paths_broke, DirId::ROOT);
            let excess = tally::before(state, steps.leadership)?.wrapping_sub(tally);
            if excess != 0 {
                let txn = TxnId { leadership: steps.leadership, number: 0 };
                votes.push(Vote { txn, time: *now, facts: vec![Fact::Tally(excess)] });
            }
        }
        let mut vote_bytes = 0;
        for prepare in steps.prepares.iter().filter(|_| is_in_order) {
            if let Some(time) = self.intents.prepare(state, prepare, *now)
                && audience == Audience::Proposer
                && vote_bytes < FULL_VOTES_BYTES
            {
                let mut facts = self.facts(state, *now, &prepare.locks)?;
                for lock in &prepare.locks {
                    if let Lock::Name(dir, _) | Lock::Directory(dir) = *lock
                        && dirs::get(state, dir)?.is_none()
                    {
                        facts.push(Fact::NoDirectory(dir));
                    }
                }
                vote_bytes += codec::size(&facts);
                votes.push(Vote { txn: prepare.txn, time, facts });
            }
        }
        Ok(votes)
    }

    /// What is under `locks` now.
    pub fn facts(
        &self,
        state: &dyn State,
        now: Time,
        locks: &[Lock],
    ) -> Result<Vec<Fact>, KvError> {
        let mut facts = Vec::new();
        for lock in locks {
            facts.extend(match lock {
                Lock::Name(dir, name) => dirs::entry(state, *dir, name)?.map(|mut found| {
                    if let Entry::File(file) = &mut found.entry {
                        self.last_loss.mark(file, found.since);
                    }
                    Fact::Entry(*dir, name.clone(), found.entry)
                }),
                Lock::Lease(inode) => self.leases.fact(Leased::File(*inode)),
                Lock::Directory(dir) if !dirs::is_empty(state, *dir)? => Some(Fact::NotEmpty(*dir)),
                Lock::Directory(dir) => self.leases.claims_in(*dir, now),
                Lock::Removed(removed) => {
                    history::owned(state, removed)?.map(|(mut file, since)| {
                        self.last_loss.mark(&mut file, since);
                        Fact::Restorable(file)
                    })
                }
                Lock::Record(file) => {
                    self.files.is_spent(state, *file)?.then_some(Fact::Spent(*file))
                }
                Lock::Shared(_, records) => self.files.can_share(state, records)?,
                Lock::Passed(dir, name, since) => dirs::entry(state, *dir, name)?
                    .is_none_or(|found| found.since != *since)
                    .then_some(Fact::FsError(FsError::StalePath)),
                Lock::Ask(Question::IsLastRemoved(removed, time)) => {
                    (!history::is_last_removed(state, removed, *time)?)
                        .then_some(Fact::FsError(FsError::StalePath))
                }
                Lock::Ask(Question::Holds(condition)) => {
                    (!conditions::holds(state, &self.policies, condition)?)
                        .then_some(Fact::FsError(FsError::Outdated))
                }
                Lock::Ask(Question::HasRoomForLease(_, uid)) => {
                    (!self.leases.has_room_for(*uid)).then_some(Fact::FsError(FsError::NoSpace))
                }
                Lock::Ask(Question::Share(inode, id)) => self.leases.share(*inode, *id, now),
                Lock::Ask(Question::ShareAgainst(inode, ranges, own)) => {
                    self.leases.share_against(*inode, ranges, *own, now)
                }
                Lock::Ask(Question::Xattrs(dir)) => {
                    dirs::get(state, *dir)?.map(|it| Fact::Xattrs(it.version.value.xattrs))
                }
                Lock::Ask(Question::Directory(dir)) => Some(match dirs::get(state, *dir)? {
                    Some(it) => Fact::Directory(*dir, it.parent.value, it.version.value.access),
                    None => Fact::NoDirectory(*dir),
                }),
                Lock::Ask(Question::NameOf(parent, dir)) => {
                    Some(Fact::NameOf(*parent, *dir, dirs::name_of(state, *parent, *dir)?))
                }
                Lock::Ask(Question::LongJoin(_, tail)) => {
                    let extents = self.long_join(state, **tail)?;
                    extents.map(|it| Fact::LongJoin(tail.map(|tail| (tail, it))))
                }
                Lock::Links(id) => links::fact(state, *id)?,
                Lock::NewDirectory(_) | Lock::PathsThrough(_) => None,
            });
            if let Lock::Name(dir, name) = lock {
                facts.extend(self.leases.claim(*dir, name));
            }
            if let Lock::Removed(removed) = lock {
                let past = history::get(state, removed)?;
                let (shared, kept) = past.map_or((0, None), |it| (it.shared_bytes, it.kept));
                facts.extend(kept.map(Fact::Kept));
                facts.extend((shared > 0).then_some(Fact::SharedBytes(shared)));
            }
            if let Lock::Name(dir, _) | Lock::Directory(dir) | Lock::Removed(Removed { dir, .. }) =
                *lock
            {
                facts.extend(usage::account(state, dir)?.into_fact(dir));
                facts.extend(self.policies.fact(state, dir)?);
            }
            if let Lock::Shared(_, records) = lock {
                facts.extend(self.files.shared_regions(state, records)?);
            }
        }
        Ok(facts)
    }

    /// Applies `effects` as of `time`. For a transaction that can be earlier than the log time,
    /// which is safe because its intent has kept everyone from reading or changing what it touches
    /// since.
    fn carry_out(
        &mut self,
        state: &mut dyn State,
        time: Time,
        offset: DateOffset,
        effects: Vec<Effect>,
    ) -> Result<(), KvError> {
        use history::Ending::{LivesOn, MovedTo, Removed};
        effects.into_iter().try_for_each(|effect| match effect {
            Effect::Put(dir, name, entry) => {
                self.leases.end_claim(state, dir, &name);
                dirs::set(state, time, offset, dir, name, Some(entry), Removed)
            }
            Effect::Remove(dir, name, bulk) => {
                dirs::set(state, time, offset, dir, name.clone(), None, Removed)?;
                bulk.map_or(Ok(()), |bulk| history::note_bulk(state, (dir, name, time), bulk))
            }
            Effect::MoveOut(dir, name) => dirs::set(state, time, offset, dir, name, None, LivesOn),
            Effect::MoveFile(dir, name, to_dir, to_name) => {
                dirs::set(state, time, offset, dir, name, None, MovedTo(to_dir, to_name))
            }
            Effect::Amend(dir, name, entry) => {
                dirs::amend(state, time, offset, (dir, name), entry, LivesOn, 0)
            }
            Effect::Rewrite(dir, name, entry, shared_bytes) => {
                self.leases.end_claim(state, dir, &name);
                dirs::amend(state, time, offset, (dir, name), entry, Removed, shared_bytes)
            }
            Effect::BeginTail(file, tail, moved) => {
                tails::begin(state, file, tail, moved);
                Ok(())
            }
            Effect::Extend(tail, extent) => {
                tails::extend(state, time, tail, extent);
                Ok(())
            }
            Effect::Join(file, tail, extents) => self.files.join(state, file, tail, extents),
            Effect::KeepLongJoin(_, join) => {
                long_joins::keep(state, time, join);
                Ok(())
            }
            Effect::Links(id, names) => {
                super::link_counts::note(state, id, time)?;
                links::set(state, time, offset.date_of(time), id, names);
                Ok(())
            }
            Effect::Lease(on, grant) => {
                self.leases.set(state, on, grant);
                Ok(())
            }
            Effect::DirXattrs(dir, xattrs) => dirs::set_xattrs(state, time, offset, dir, xattrs),
            Effect::FirstXattrs(dir, xattrs) => {
                dirs::set_first_xattrs(state, dir, xattrs.into_inner())
            }
            Effect::Reclaim(removed) => history::disown(state, time, &removed),
            Effect::PassDiscount(restored, name) => {
                usage::pass_discount(state, time, restored, name.into_inner())
            }
            Effect::CountAsKept(dir, name, kept) => {
                history::count_as_kept(state, (dir, name, time), kept)
            }
            Effect::Interrupt(dir, after) => history::note_interrupted(state, dir, after, time),
            Effect::KeepReceipt(dir, receipt) => receipts::add(state, time, dir, receipt),
            Effect::HandOn(version, successor) => successors::add(state, time, version, successor),
            Effect::HandOnDir(dir, successor, descent) => {
                successors::add_for_dir(state, time, dir, successor, descent.map(|it| *it))
            }
            Effect::Record(file, layout) => self.files.record(state, time, file, layout, None),
            Effect::PlacedRecord(file, layout, regions) => {
                self.files.record(state, time, file, layout, Some(regions))
            }
            Effect::Policy(dir, effect) => {
                self.carry_out_policy(state, time, dir, effect.into_inner())
            }
            Effect::EraseAbandoned(file, origin, spans) => {
                self.files.erase_abandoned(state, time, (file, origin), spans);
                Ok(())
            }
            Effect::MakeDir(dir, parent, access) => {
                dirs::make(state, time, offset, dir, parent, access);
                usage::open_account(state, dir, access.uid)
            }
            Effect::Label(dir, quotas) => self.inherit_quotas(state, time, dir, quotas),
            Effect::SetQuota(dir, change) => self.set_quota(state, dir, change),
            Effect::SetParent(dir, parent) => dirs::set_parent(state, time, dir, parent),
            Effect::ChangeDir(dir, access, change) => {
                dirs::change(state, time, offset, dir, access, &change)
            }
            Effect::RemoveDir(dir, emptied_after) => {
                if let Some(after) = emptied_after {
                    history::note_emptied(state, dir, after)?;
                }
                dirs::remove(state, time, dir)?;
                self.policies.forget(state, dir)?;
                usage::close_account(state, dir)
            }
            Effect::KeepUnfinished(dir, name, file) => {
                let when = (time, offset.date_of(time));
                unfinished::add(state, &mut self.files, (dir, name), when, file)
            }
            Effect::BreakPaths(dir) => {
                self.breaks.add(state, time, dir);
                Ok(())
            }
        })
    }
}
