//! A shard: some directories with their entries and history, and the records of the files born there.

mod dirs;
mod files;
mod history;
mod intents;
mod paths;
mod read;
mod youngest;

use serde::{Deserialize, Serialize};
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::txn::{Effect, Fact, Lock, Steps, Vote};
use tidewater_protocol::upkeep::Task;
use tidewater_protocol::write::{Mutate, Op, Outcome};
use tidewater_protocol::{
    ClusterMap, Entry, Failure, FileId, MAX_DEPTH, No, RegionId, Resolved, ShardId, Time, Timed,
};
use tidewater_store::{Fault, State};

use crate::outcomes::Outcomes;
use crate::rules::Case;
use crate::{Inspection, locks};
pub use files::Files;
use intents::Intents;
use paths::Breaks;
pub use read::{Query, Reading};

/// An entry in a shard's log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// An operation that touches no other shard.
    Mutate(Box<Mutate>),
    /// This shard's part in transactions.
    Steps(Steps),
    /// Background work on files.
    Upkeep(Task),
    /// Drops a batch of what has expired, including history that ended by this time.
    Prune(Time),
    /// The home shards of these files have logged their purge.
    Relayed(Vec<FileId>),
}

/// What applying a [`Command`] gives back to whoever proposed it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Output {
    /// The reply to a mutation.
    Outcome(Result<Outcome, Failure>),
    /// The mutation met an intent, and nothing was done. Propose it again when that is settled.
    Blocked,
    /// The reply to steps.
    Votes(Vec<Vote>),
    /// The reply to upkeep.
    Fenced(Vec<FileId>),
    /// There is nothing to say.
    Done,
}

/// The part of a shard that is also kept in memory. All of it can be loaded from the shard's keys.
#[derive(Debug)]
pub struct Shard {
    intents: Intents,
    breaks: Breaks,
    files: Files,
    outcomes: Outcomes,
    /// The earliest time that can still be read.
    history_begins: Time,
}

impl Shard {
    /// Loads shard `id`. Of the map it uses only what never changes.
    pub fn load(id: ShardId, map: &ClusterMap, state: &dyn State) -> Result<Shard, Fault> {
        Ok(Shard {
            intents: Intents::load(state)?,
            breaks: Breaks::load(state)?,
            files: Files::load(id, map.regions.len(), state)?,
            outcomes: Outcomes::load(state)?,
            history_begins: history::begins(state)?,
        })
    }

    /// Applies the next entry of the log at log time `now`, which a settle may raise.
    pub fn apply(
        &mut self,
        state: &mut dyn State,
        now: &mut Time,
        command: Command,
    ) -> Result<Output, Fault> {
        Ok(match command {
            Command::Mutate(request) => self.mutate(state, *now, &request)?,
            Command::Steps(steps) => Output::Votes(self.step(state, now, steps)?),
            Command::Upkeep(task) => {
                Output::Fenced(self.files.upkeep(state, task, self.intents.locks())?)
            }
            Command::Prune(until) => {
                self.prune(state, *now, until)?;
                Output::Done
            }
            Command::Relayed(files) => {
                files.iter().for_each(|file| self.files.relayed(state, file));
                Output::Done
            }
        })
    }

    /// Whether `op` would meet an intent now.
    pub fn blocks(&self, op: &Op) -> bool {
        self.intents.len() > 0
            && (self.intents.locks().excludes(&locks::needed_by(op))
                || op.dirs().any(|dir| self.intents.on_path(dir).is_some()))
    }

    /// The latest time whose state is final here, given the log time.
    pub fn safe_time(&self, now: Time) -> Time {
        self.intents.safe_time(now)
    }

    /// Whether the path to `dir` is stale already, whatever else is still to be applied.
    pub fn has_broken(&self, dir: &Resolved) -> bool {
        dir.via.len() <= MAX_DEPTH && !self.breaks.holds(dir, Time::MAX)
    }

    /// When the oldest intent was logged.
    pub fn oldest_intent(&self) -> Option<Time> {
        self.intents.oldest()
    }

    /// How many intents are waiting to be settled.
    pub fn intents(&self) -> usize {
        self.intents.len()
    }

    /// The records and chores.
    pub fn files(&self) -> &Files {
        &self.files
    }

    /// Whether `Command::Prune(until)` would find anything to drop at log time `now`.
    pub fn needs_pruning(&self, state: &dyn State, now: Time, until: Time) -> Result<bool, Fault> {
        Ok(self.outcomes.any_expired(state, now)?
            || history::any_ended_by(state, self.prunable(now, until))?
            || self.files.any_stale_fence(state, now)?)
    }

    /// Fills `page` with rows, as a replica in `region` sees them.
    pub fn inspect(
        &self,
        state: &dyn State,
        region: RegionId,
        page: &mut Inspection,
    ) -> Result<(), Fault> {
        dirs::inspect(state, page)?;
        history::inspect(state, page)?;
        files::inspect(state, region, page)
    }

    fn mutate(
        &mut self,
        state: &mut dyn State,
        now: Time,
        request: &Mutate,
    ) -> Result<Output, Fault> {
        if let Some(reply) = self.outcomes.recall(state, &request.id, now)? {
            return Ok(Output::Outcome(reply));
        }
        if self.blocks(&request.op) {
            return Ok(Output::Blocked);
        }
        let value = match self.decide(state, now, request)? {
            Ok(effects) => self.carry_out(state, now, effects).map(|()| Ok(None))?,
            Err(no) => Err(no),
        };
        let outcome = Timed { time: now, value };
        self.outcomes.remember(state, &request.id, &outcome, now)?;
        Ok(Output::Outcome(Ok(outcome)))
    }

    fn decide(
        &self,
        state: &dyn State,
        now: Time,
        Mutate { op, user, .. }: &Mutate,
    ) -> Result<Result<Vec<Effect>, No>, Fault> {
        if !op.dirs().all(|dir| self.breaks.holds(dir, Time::MAX)) {
            return Ok(Err(No::StalePath));
        }
        let mut dirs = Vec::new();
        for dir in op.dirs() {
            match dirs::get(state, dir.id)? {
                Some(live) => dirs.push((dir.id, live.version.value.access)),
                None => return Ok(Err(dir.gone())),
            }
        }
        // A version that goes back to its own name was chosen for being the last one there.
        if let Op::Restore { from, to, .. } = op
            && (from.dir, &from.name) == (to.dir.id, &to.name)
            && !history::is_last_removed(state, from)?
        {
            return Ok(Err(No::StalePath));
        }
        let facts = &self.facts(state, &locks::needed_by(op))?;
        Ok(Case { op, user, now, facts, dirs: &dirs, new_dir: None, makes_cycle: None }.decide())
    }

    fn step(
        &mut self,
        state: &mut dyn State,
        now: &mut Time,
        steps: Steps,
    ) -> Result<Vec<Vote>, Fault> {
        let is_in_order = self.intents.admit(state, &steps);
        for settle in steps.settles {
            if self.intents.settle(state, settle.txn, settle.time) {
                // What is logged here from now on may depend on this, so it must come later.
                *now = settle.time.max(*now);
                self.carry_out(state, settle.time, settle.effects)?;
            }
        }
        if steps.sweep && !planted::is(Bug::SkipSweep) {
            self.intents.sweep(state, steps.reign);
        }
        let mut votes = Vec::new();
        for prepare in steps.prepares.iter().filter(|_| is_in_order) {
            if let Some(time) = self.intents.prepare(state, prepare, *now) {
                let facts = self.facts(state, &prepare.locks)?;
                votes.push(Vote { txn: prepare.txn, time, facts });
            }
        }
        Ok(votes)
    }

    fn facts(&self, state: &dyn State, locks: &[Lock]) -> Result<Vec<Fact>, Fault> {
        let mut facts = Vec::new();
        for lock in locks {
            facts.extend(match lock {
                Lock::Name(dir, name) => dirs::entry(state, *dir, name)?
                    .map(|found| Fact::Entry(*dir, name.clone(), found.entry)),
                Lock::Directory(dir) => {
                    (!dirs::is_empty(state, *dir)?).then_some(Fact::NotEmpty(*dir))
                }
                Lock::Removed(removed) => history::owned(state, removed)?.map(Fact::Restorable),
                Lock::Record(file) => {
                    self.files.is_spent(state, *file)?.then_some(Fact::Spent(*file))
                }
                Lock::NewDirectory(_) | Lock::PathsThrough(_) => None,
            });
        }
        Ok(facts)
    }

    /// Applies `effects` as of `time`. For a transaction that can be earlier than the log time, which is
    /// safe because its intent has kept everyone from reading or changing what it touches since.
    fn carry_out(
        &mut self,
        state: &mut dyn State,
        time: Time,
        effects: Vec<Effect>,
    ) -> Result<(), Fault> {
        use history::Ending::{LivesOn, Removed};
        effects.into_iter().try_for_each(|effect| match effect {
            Effect::Put(dir, name, entry) => {
                dirs::set(state, time, dir, name, Some(entry), Removed)
            }
            Effect::Remove(dir, name) => dirs::set(state, time, dir, name, None, Removed),
            Effect::MoveOut(dir, name) => dirs::set(state, time, dir, name, None, LivesOn),
            Effect::Amend(dir, name, entry) => dirs::amend(state, time, dir, name, entry),
            Effect::Reclaim(removed) => history::disown(state, time, &removed),
            Effect::Record(file, layout) => self.files.record(state, file, layout),
            Effect::MakeDir(dir, access) => {
                dirs::make(state, time, dir, access);
                Ok(())
            }
            Effect::ChangeDir(dir, access, change) => {
                dirs::change(state, time, dir, access, &change)
            }
            Effect::RemoveDir(dir) => dirs::remove(state, time, dir),
            Effect::BreakPaths(dir) => {
                self.breaks.add(state, time, dir);
                Ok(())
            }
        })
    }

    fn prune(&mut self, state: &mut dyn State, now: Time, until: Time) -> Result<(), Fault> {
        self.outcomes.prune(state, now)?;
        self.files.prune_fences(state, now)?;
        for entry in history::prune(state, self.prunable(now, until))? {
            if let Entry::File(file) = entry {
                self.files.let_go(state, &file)?;
            }
        }
        self.history_begins = history::begins(state)?;
        Ok(())
    }

    /// Pruning stays behind what a transaction may yet add to the history, or take back from it.
    fn prunable(&self, now: Time, until: Time) -> Time {
        let wanted = self.intents.locks().earliest_removed().unwrap_or(Time::MAX);
        until.min(self.safe_time(now)).min(Time(wanted.0.saturating_sub(1)))
    }
}
