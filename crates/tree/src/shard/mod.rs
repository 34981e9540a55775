//! A shard: some directories with their entries and history, and the records of the files born
//! there.
//!
//! `write` changes it, `read` says when it can be read, and `queries` and `listing` what a read
//! finds. What it holds is in `dirs` (the present), `history` (the past), `held` (what outlives its
//! retention), `files` (records and chores), `tails` (what was appended), `leases` (locks and
//! claims), `intents` (transactions under way) and `breaks` (which cached paths are stale).
//! `position` says where a directory was, `locating` where a file has gone, and `uptime` how old the history is.
//! Every shard has a part in `snapshots`, and one keeps their `catalog`.

mod breaks;
pub mod catalog;
mod dirs;
mod files;
mod held;
mod history;
mod intents;
mod leases;
mod listing;
mod locating;
mod position;
mod queries;
mod read;
pub mod snapshots;
mod tails;
mod uptime;
mod write;
mod youngest;

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_protocol::txn::{Steps, Vote};
use tidewater_protocol::upkeep::Task;
use tidewater_protocol::write::{Mutate, Op, Outcome, Removed};
use tidewater_protocol::{
    ClusterMap, DateOffset, Entry, Failure, FileId, MAX_DEPTH, RegionId, Resolved, ShardId, Time,
};
use tidewater_store::{Fault, State};

use crate::outcomes::Outcomes;
use crate::{Inspection, locks};
use breaks::Breaks;
pub use files::Files;
pub use held::HeldVersion;
use intents::Intents;
use leases::Leases;
pub use position::Position;
pub use queries::Query;
pub use read::{Detached, Polled, Reading};
pub use uptime::Uptime;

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
    /// These held versions, newest first, have no replacement left to wait for.
    Release(Vec<Removed>),
    /// Drops a batch of the erasures that were queued by this time, and are still not done.
    ExpireChores(Time),
    /// The map says that this region is retired.
    RetireRegion(RegionId),
    /// The leader has served for this long since the shard's uptime was last added to.
    AddUptime(Duration),
    /// What the catalog's leader has done about a snapshot.
    Catalog(catalog::Update),
    /// This shard's part in making or dropping a snapshot, with what the catalog was building.
    Snapshot(snapshots::Building, snapshots::Step),
}

/// What applying a [`Command`] gives back to whoever proposed it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Output {
    /// The reply to a mutation.
    Outcome(Result<Outcome, Failure>),
    /// The mutation met an intent, and nothing was done. Propose it again when that is settled.
    MetIntent,
    /// The reply to steps.
    Votes(Vec<Vote>),
    /// The reply to upkeep.
    Fenced(Vec<FileId>),
    /// There is nothing to say.
    Done,
    /// Whether a step of a snapshot, or an update of the catalog, is done.
    IsDone(bool),
}

/// The part of a shard that is also kept in memory. All of it can be loaded from the shard's keys.
#[derive(Debug)]
pub struct Shard {
    intents: Intents,
    breaks: Breaks,
    files: Files,
    leases: Leases,
    outcomes: Outcomes,
    uptime: Uptime,
    /// The earliest time that can still be read.
    history_begins: Time,
    /// The latest that it has heard from the catalog.
    building: snapshots::Building,
}

impl Shard {
    /// Loads shard `id`. Of the map it uses only what never changes.
    pub fn load(id: ShardId, map: &ClusterMap, state: &dyn State) -> Result<Shard, Fault> {
        Ok(Shard {
            intents: Intents::load(state)?,
            breaks: Breaks::load(state)?,
            files: Files::load(id, map.regions.len(), state)?,
            leases: Leases::load(state)?,
            outcomes: Outcomes::load(state)?,
            uptime: Uptime::load(state)?,
            history_begins: history::begins(state)?,
            building: snapshots::Building::load(state)?,
        })
    }

    /// Applies the next entry of the log at log time `now`, which a settle may raise. `offset`
    /// gives its date.
    pub fn apply(
        &mut self,
        state: &mut dyn State,
        now: &mut Time,
        offset: DateOffset,
        command: Command,
    ) -> Result<Output, Fault> {
        self.files.begin_command();
        Ok(match command {
            Command::Mutate(request) => self.mutate(state, *now, offset, &request)?,
            Command::Steps(steps) => Output::Votes(self.take_steps(state, now, steps)?),
            Command::Upkeep(task) => {
                Output::Fenced(self.files.upkeep(state, *now, task, self.intents.locks())?)
            }
            Command::Prune(until) => {
                self.prune(state, *now, until)?;
                Output::Done
            }
            Command::Relayed(files) => {
                files.iter().for_each(|file| self.files.relayed(state, file));
                Output::Done
            }
            Command::Release(versions) => {
                self.release(state, *now, versions).map(|()| Output::Done)?
            }
            Command::Catalog(update) => Output::IsDone(catalog::update(state, *now, update)?),
            Command::Snapshot(building, step) => {
                Output::IsDone(self.take_snapshot_step(state, *now, building, step)?)
            }
            Command::RetireRegion(region) => {
                self.files.retire(state, region);
                Output::Done
            }
            Command::AddUptime(counted) => {
                self.uptime.add(state, *now, counted, self.history_begins);
                Output::Done
            }
            Command::ExpireChores(time) => {
                self.files.expire_chores(state, *now, time).map(|()| Output::Done)?
            }
        })
    }

    /// Whether `op` would meet an intent now.
    pub fn meets_intent(&self, op: &Op) -> bool {
        self.intents.len() > 0
            && (self.intents.locks().excludes(&locks::needed_by(op))
                || op.dirs().any(|dir| self.intents.on_path(dir).is_some()))
    }

    /// The *safe time*: the latest time whose state is final here. It is the log time `now`, unless
    /// an intent may commit earlier.
    pub fn safe_time(&self, now: Time) -> Time {
        self.intents.safe_time(now)
    }

    /// Whether the path to `dir` is stale. Even a replica that is behind can be sure of a yes.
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

    /// For how long it has been up.
    pub fn uptime(&self) -> &Uptime {
        &self.uptime
    }

    /// Whether any version is waiting for its retention to pass.
    pub fn has_history(&self, state: &dyn State) -> Result<bool, Fault> {
        history::any_ended_by(state, Time::MAX)
    }

    /// Whether `Command::Prune(until)` would find anything to drop at log time `now`.
    pub fn needs_pruning(&self, state: &dyn State, now: Time, until: Time) -> Result<bool, Fault> {
        Ok(self.outcomes.any_expired(state, now)?
            || history::any_ended_by(state, self.prunable(now, until))?
            || self.leases.any_abandoned(now)
            || tails::any_purging(state)?
            || self.files.any_deferred(state)?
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
        tails::inspect(state, page)?;
        files::inspect(state, region, page)?;
        snapshots::inspect(state, page)?;
        catalog::inspect(state, page)
    }

    fn prune(&mut self, state: &mut dyn State, now: Time, until: Time) -> Result<(), Fault> {
        self.outcomes.prune(state, now)?;
        self.leases.prune(state, now);
        self.files.prune_fences(state, now)?;
        self.files.purge_deferred(state, now)?;
        let has_other_regions = self.files.all_regions().count() > 1;
        for entry in history::prune(state, now, self.prunable(now, until), has_other_regions)? {
            if let Entry::File(file) = entry {
                self.files.let_go(state, now, &file)?;
            }
        }
        self.files.prune_tails(state, now)?;
        self.history_begins = history::begins(state)?;
        Ok(())
    }

    /// How far the history may be pruned. Not past the safe time, since a settle may yet add to
    /// what follows that, and not as far as a removed version that a transaction is about to
    /// restore, or as the instant of a snapshot that is being built.
    fn prunable(&self, now: Time, until: Time) -> Time {
        let wanted = self.intents.locks().earliest_removed().unwrap_or(Time::MAX);
        let until = until.min(self.building.earliest_instant());
        until.min(self.safe_time(now)).min(Time(wanted.0.saturating_sub(1)))
    }
}

#[cfg(test)]
tidewater_formats::pin!(Wire, Metadata: |samples| _ = samples.of::<Command>());
