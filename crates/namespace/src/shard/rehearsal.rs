//! Reading the rows that a command will read, without applying it, so that those on the disk can be fetched first.
//!
//! This only saves time: a row that is left out is read while the shard is locked. The tests of the tree check that
//! a command reads no other row whenever its rehearsal says so.

use tidewater_kv::{KvError, State};
use tidewater_protocol::policy::PolicyEffect;
use tidewater_protocol::txn::{Effect, Lock, Settle, Steps};
use tidewater_protocol::upkeep::Task;
use tidewater_protocol::write::{Mutation, NewFile, Onto, Op};
use tidewater_protocol::{DirId, Entry, Name, Time};

use super::policies::PolicyStep;
use super::{Audience, Command, Shard, dirs, history, usage};
use crate::{level, tally};

impl Command {
    /// Whether it is about as quick as a write. Others may have much to do, even if memory has all their rows.
    pub fn is_brief(&self) -> bool {
        use Command::*;
        matches!(self, Write { .. } | Decline(..) | Steps(_) | Tick(_) | Relayed(_))
            || matches!(self, Upkeep(Task::Done(..)) | AddUptime { .. })
    }
}

impl Shard {
    /// Reads what `command` will read at about log time `now`. Returns whether that was surely all.
    pub fn rehearse(
        &self,
        state: &dyn State,
        now: Time,
        command: &Command,
        audience: Audience,
    ) -> Result<bool, KvError> {
        match command {
            Command::Write { mutation, .. } => self.rehearse_write(state, now, mutation),
            Command::Decline(id, _) => self.outcomes.recall(state, id, now).map(|_| true),
            Command::Steps(steps) => self.rehearse_steps(state, steps, audience),
            Command::Tick(_) | Command::Relayed(_) | Command::AddUptime { .. } => Ok(true),
            Command::Upkeep(Task::Done(region, done)) => {
                self.files.rehearse_finishing(state, *region, &done.chores).map(|()| true)
            }
            Command::Upkeep(Task::Purge(files)) => {
                self.files.rehearse_purges(state, files).map(|()| false)
            }
            Command::Prune(until) => {
                // Each of these looks at the tables in turn, until one has something that is due.
                self.outcomes.any_expired(state, now)?;
                self.needs_pruning(state, Time::ZERO, Time::ZERO)?;
                let owned = history::rehearse_pruning(state, self.prunable(now, *until))?;
                self.files.rehearse_purges(state, &owned).map(|()| false)
            }
            Command::DropFences(born_before) => {
                self.files.rehearse_dropping_fences(state, **born_before).map(|()| false)
            }
            Command::Reconcile(step) => self.rehearse_reconciling(state, step).map(|()| false),
            Command::Policy(step) => self.rehearse_policy_step(state, step).map(|()| false),
            _ => Ok(false),
        }
    }

    fn rehearse_policy_step(&self, state: &dyn State, step: &PolicyStep) -> Result<(), KvError> {
        match step {
            PolicyStep::Label(labels) => {
                labels.iter().try_for_each(|it| self.policies.of(state, it.dir).map(drop))
            }
            PolicyStep::Sweep(pages) => {
                let mut names = pages.iter().flat_map(|page| page.names());
                names.try_for_each(|(dir, name)| dirs::rehearse_entry(state, dir, name))
            }
            PolicyStep::Widen(records) => {
                records.iter().try_for_each(|it| self.files.layout(state, it.0).map(drop))
            }
            PolicyStep::Spread(_) | PolicyStep::Relayed(_) => Ok(()),
        }
    }

    fn rehearse_write(
        &self,
        state: &dyn State,
        now: Time,
        request: &Mutation,
    ) -> Result<bool, KvError> {
        self.outcomes.recall(state, &request.id, now)?;
        level::of(state)?;
        let mut is_all = is_plain(request);
        if let Op::Save { file, .. } = &request.op {
            self.files.is_spent(state, file.id)?;
            for uid in [request.user.uid].into_iter().chain(file.change.uid) {
                usage::rehearse_owner(state, uid, None)?;
            }
        }
        for at in request.op.places() {
            dirs::rehearse(state, at.dir.id)?;
            self.policies.fact(state, at.dir.id)?;
            is_all &= rehearse_name(state, at.dir.id, &at.name, true)?;
        }
        Ok(is_all)
    }

    fn rehearse_steps(
        &self,
        state: &dyn State,
        steps: &Steps,
        audience: Audience,
    ) -> Result<bool, KvError> {
        let mut is_all = steps.sweep.is_none();
        // A directory that grows large begins its index only at a level that has one.
        if !steps.settles.is_empty() {
            level::of(state)?;
        }
        for settle in &steps.settles {
            if settle.effects.iter().any(tally::counts) {
                tally::before(state, steps.leadership)?;
            }
            for effect in &settle.effects {
                is_all &= self.rehearse_effect(state, settle, effect)?;
            }
        }
        if audience == Audience::Nobody {
            return Ok(is_all);
        }
        for lock in steps.prepares.iter().flat_map(|prepare| &prepare.locks) {
            match lock {
                Lock::Name(dir, name) => {
                    dirs::rehearse(state, *dir)?;
                    dirs::rehearse_entry(state, *dir, name)?;
                    usage::account(state, *dir)?;
                    self.policies.fact(state, *dir)?;
                }
                Lock::Directory(dir) => {
                    _ = (dirs::get(state, *dir)?, usage::account(state, *dir)?);
                    self.policies.fact(state, *dir)?;
                }
                Lock::Record(file) => _ = self.files.is_spent(state, *file)?,
                Lock::NewDirectory(_) | Lock::PathsThrough(_) | Lock::Lease(_) => {}
                _ => is_all = false,
            }
        }
        Ok(is_all)
    }

    fn rehearse_effect(
        &self,
        state: &dyn State,
        settle: &Settle,
        effect: &Effect,
    ) -> Result<bool, KvError> {
        let (dir, name, may_end) = match effect {
            Effect::MoveFile(dir, name, ..) | Effect::MoveOut(dir, name) => (*dir, name, false),
            Effect::Remove(dir, name, _) | Effect::Put(dir, name, _) => (*dir, name, true),
            Effect::Record(file, _) | Effect::PlacedRecord(file, ..) => {
                return self.files.is_spent(state, *file).map(|_| true);
            }
            Effect::Policy(_, it) if matches!(**it, PolicyEffect::Widen(_)) => return Ok(true),
            Effect::Policy(dir, _) => return self.policies.of(state, *dir).map(|_| false),
            Effect::MakeDir(..) => return usage::is_counted(state).map(|_| true),
            Effect::BreakPaths(_) => return Ok(true),
            Effect::SetParent(dir, _) => return dirs::rehearse(state, *dir).map(|()| true),
            Effect::RemoveDir(dir, _) => {
                _ = (dirs::get(state, *dir)?, usage::account(state, *dir)?);
                return Ok(false);
            }
            _ => return Ok(false),
        };
        if let Effect::Put(.., Entry::File(file)) = effect {
            usage::rehearse_owner(state, file.access.uid, None)?;
        }
        // A settle that is earlier than the directory's version changes the history of that too.
        let is_latest = dirs::get(state, dir)?.is_some_and(|it| it.version.time <= settle.time);
        Ok(rehearse_name(state, dir, name, may_end)? && is_latest)
    }
}

/// Whether the request reads only the rows of its names, and of the record that it writes.
fn is_plain(request: &Mutation) -> bool {
    let is_whole =
        |file: &NewFile| file.joined().is_none() && file.link_of.is_none() && file.opened.is_none();
    let is_plain_op = match &request.op {
        Op::Save { file, onto: Onto::Nothing | Onto::Replace, .. } => is_whole(file),
        Op::Remove { .. } | Op::Move { .. } => true,
        _ => false,
    };
    is_plain_op
        && request.conditions.is_empty()
        && request.restoring.is_none()
        && request.receipt.is_none()
}

/// Reads what a change of a name does, but for its directory's own row. Its file `may_end` in the history, and be counted there.
fn rehearse_name(
    state: &dyn State,
    dir: DirId,
    name: &Name,
    may_end: bool,
) -> Result<bool, KvError> {
    usage::rehearse_account(state, dir)?;
    let Some(Entry::File(file)) = dirs::entry(state, dir, name)?.map(|it| it.entry) else {
        return Ok(true);
    };
    usage::rehearse_owner(state, file.access.uid, may_end.then_some(dir))?;
    Ok(file.link.is_none() && file.long_join().is_none())
}
