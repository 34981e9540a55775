//! A shard: some directories with their entries and history, and the records of the files born
//! there.
//!
//! `write` changes it, `read` says when it can be read, and `queries` and `listing` what a read
//! finds. What it holds is in `dirs` (the present), `history` (the past), `held` (what outlives its
//! retention), `files` (records and chores), `tails` (what was appended), `leases` (locks and
//! claims), `intents` (transactions under way) and `breaks` (which cached paths are stale).
//! `position` says where a directory was, and `uptime` how old the history is. `reconcile` gets
//! back the records that were lost in a restore, and finds the files that it left with two names.
//! `sharing` keeps the appends by those names apart. `unfinished` has the bytes that could not be saved.
//! `usage` adds all that up, for quotas. `policies` has the labels that say where files are kept, and for how long. `rehearsal` finds out what a command will read.

mod backup;
mod breaks;
pub mod changes;
mod conditions;
pub mod differences;
mod dirs;
mod files;
mod first_page;
mod held;
mod history;
mod intents;
mod leases;
mod link_counts;
mod links;
mod listing;
mod locating;
mod long_joins;
pub mod policies;
mod position;
mod queries;
mod read;
mod receipts;
mod reconcile;
mod rehearsal;
mod sharing;
pub mod snapshots;
mod successors;
mod tails;
mod unfinished;
mod uptime;
pub mod usage;
mod whole;
mod write;
mod youngest;

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_kv::{KvError, State};
use tidewater_protocol::codec::Since;
use tidewater_protocol::lease::{LastKnownLock, Ranges};
use tidewater_protocol::reconcile::{Progress, Step};
use tidewater_protocol::txn::{Steps, Vote};
use tidewater_protocol::upkeep::Task;
use tidewater_protocol::write::{Mutation, Op, Outcome, Removed, RequestId, frozen};
use tidewater_protocol::{
    ClusterMap, DateOffset, Entry, FileId, FsError, MAX_DEPTH, RegionId, Resolved, RpcError,
    ShardCount, ShardId, SnapshotId, Time,
};

use crate::outcomes::ReplyCache;
use crate::table::{Cell, Table};
use crate::{Inspection, locks};
use breaks::PathInvalidations;
pub use files::{Files, Narrow, TailCursor};
pub use held::{Awaited, HeldVersion, SingleCopy};
use intents::Intents;
use leases::Leases;
pub use position::Position;
pub use queries::Query;
pub use read::{Cleared, Detached, Polled, Reading};
use sharing::LastLoss;
use snapshots::parts::{PartStep, Parts};
use snapshots::{builds, catalog};
use unfinished::Space;
pub use uptime::{Moment, Uptime};
pub use whole::WholeDirectory;

const REPORTED_TERM_JUMP: Cell<u64> = Table::new(b'R');

/// An entry in a shard's log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// A [`Command::Write`] from before format level 2.
    OldWrite(Box<frozen::Mutate>),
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
    /// The same as [`Command::OldWrite`], with `is_after_decisions` set.
    OldWriteAfterDecisions(Box<frozen::Mutate>),
    /// Gives a request this outcome unless it has one, for a reason that only the leader can see.
    Decline(RequestId, FsError),
    /// Adds to the shard's [`Uptime`].
    AddUptime {
        /// For how long the leader has served since the last such entry.
        counted: Duration,
        /// The lowest tide mark that it has heard of.
        shown: Time,
    },
    /// The coordinator has been told that writes from before this term may have been lost.
    TermJumpReported(u64),
    /// A step of the pass that writes lost records again.
    Reconcile(Step),
    /// Storage is short, so a batch of the oldest unfinished versions that have blocks is dropped.
    DropUnfinished,
    /// A change to the snapshots that are being built, on the shard of their catalog.
    Catalog(builds::Update),
    /// A change to this shard's part of a snapshot.
    SnapshotPart(SnapshotId, PartStep),
    /// Work on usage and quotas.
    Usage(usage::UsageStep),
    /// Shows that the shard serves, so that its leases age.
    Tick(Since<1, ()>),
    /// An operation that touches no other shard.
    Write {
        /// The operation, and all that goes with it.
        mutation: Since<2, Box<Mutation>>,
        /// Whether the leader's clock has passed every decision that was made before the request came. See
        /// [`Shard::is_among_intents`].
        is_after_decisions: bool,
    },
    /// Drops a batch of the fences of files that were born before this time. A floor then refuses their ids, and all lower.
    DropFences(Since<2, Time>),
    /// Work on policies.
    Policy(Since<2, policies::PolicyStep>),
}

impl Command {
    /// A [`Command::Write`] from a leader that has not waited for decisions.
    pub fn write(mutation: Mutation) -> Command {
        Command::Write { mutation: Since::in_base(Box::new(mutation)), is_after_decisions: false }
    }
}

/// What applying a [`Command`] gives back to whoever proposed it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Output {
    /// The reply to a mutation.
    Outcome(Result<Outcome, RpcError>),
    /// The mutation met an intent, and nothing was done. Propose it again when that is settled.
    MetIntent,
    /// The reply to steps.
    Votes(Vec<Vote>),
    /// The reply to upkeep.
    Fenced(Vec<FileId>),
    /// The reply to a step of reconciling.
    Progress(Progress),
    /// Whether a command about snapshots or usage took effect.
    IsHeeded(bool),
    /// There is nothing to say.
    Done,
}

/// Who gets a command's [`Output`]. The shard's state does not depend on it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Audience {
    /// The leader that proposed it.
    Proposer,
    /// So it is on all other replicas, which need not gather the facts of a vote.
    Nobody,
}

/// The part of a shard that is also kept in memory. All of it can be loaded from the shard's keys.
#[derive(Debug)]
pub struct Shard {
    shards: ShardCount,
    intents: Intents,
    breaks: PathInvalidations,
    files: Files,
    parts: Parts,
    leases: Leases,
    policies: policies::Policies,
    outcomes: ReplyCache,
    uptime: Uptime,
    last_loss: LastLoss,
    /// The earliest time that can still be read.
    history_begins: Time,
    reported_term_jump: u64,
}

impl Shard {
    /// Loads shard `id`. Of the map it uses only what never changes.
    pub fn load(id: ShardId, map: &ClusterMap, state: &dyn State) -> Result<Shard, KvError> {
        Ok(Shard {
            shards: map.shards,
            intents: Intents::load(state)?,
            breaks: PathInvalidations::load(state)?,
            files: Files::load(id, map.regions.len(), state)?,
            parts: Parts::load(state)?,
            leases: Leases::load(state)?,
            policies: policies::Policies::load(state)?,
            outcomes: ReplyCache::load(state)?,
            uptime: Uptime::load(state)?,
            last_loss: LastLoss::load(state)?,
            history_begins: history::begins(state)?,
            reported_term_jump: REPORTED_TERM_JUMP.load(state)?,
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
    ) -> Result<Output, KvError> {
        self.apply_for(Audience::Proposer, state, now, offset, command)
    }

    /// Like [`Shard::apply`]. For [`Audience::Nobody`] the output may lack votes.
    pub fn apply_for(
        &mut self,
        audience: Audience,
        state: &mut dyn State,
        now: &mut Time,
        offset: DateOffset,
        command: Command,
    ) -> Result<Output, KvError> {
        self.files.begin_command(self.intents.locks().shared_records());
        self.leases.discount_outage(state, *now);
        Ok(match command {
            Command::Tick(level) => {
                self.leases.tick(state, level.map(|()| *now));
                Output::Done
            }
            Command::Write { mutation, is_after_decisions } => {
                self.mutate(state, *now, offset, &mutation, is_after_decisions)?
            }
            Command::OldWrite(old) => self.mutate(state, *now, offset, &(*old).into(), false)?,
            Command::OldWriteAfterDecisions(old) => {
                self.mutate(state, *now, offset, &(*old).into(), true)?
            }
            Command::Decline(id, no) => self.decline(state, *now, &id, no)?,
            Command::Steps(steps) => Output::Votes(self.take_steps(state, now, steps, audience)?),
            Command::Upkeep(task) => {
                Output::Fenced(self.files.upkeep(state, *now, task, self.intents.locks())?)
            }
            Command::Prune(until) => {
                self.prune(state, *now, until)?;
                Output::Done
            }
            Command::AddUptime { counted, shown } => {
                self.uptime.add(state, Moment { time: *now, shown }, counted, self.history_begins);
                self.policies.add_uptime(state, Moment { time: *now, shown }, counted);
                Output::Done
            }
            Command::DropUnfinished => {
                unfinished::prune(state, &mut self.files, *now, Space::Blocks, Time::MAX)?;
                Output::Done
            }
            Command::Catalog(update) => Output::IsHeeded(builds::update(state, *now, update)?),
            Command::SnapshotPart(id, step) => {
                Output::IsHeeded(self.parts.take_step(state, &self.files, *now, (id, step))?)
            }
            Command::Usage(step) => Output::IsHeeded(self.take_usage_step(state, *now, step)?),
            Command::Policy(step) => {
                Output::IsHeeded(self.take_policy_step(state, *now, step.into_inner())?)
            }
            Command::TermJumpReported(term) => {
                self.reported_term_jump = term;
                REPORTED_TERM_JUMP.put(state, &(), &term);
                Output::Done
            }
            Command::Reconcile(step) => {
                Output::Progress(self.reconcile(state, *now, offset, step)?)
            }
            Command::Relayed(_) | Command::Release(_) if self.files.is_reconciling() => {
                Output::Done
            }
            Command::Relayed(files) => {
                files.iter().for_each(|file| self.files.relayed(state, file));
                Output::Done
            }
            Command::Release(versions) => {
                self.release(state, *now, versions).map(|()| Output::Done)?
            }
            Command::DropFences(born_before) => {
                self.files.drop_fences(state, *born_before).map(|()| Output::Done)?
            }
            Command::RetireRegion(region) => {
                self.files.retire(state, region);
                Output::Done
            }
            Command::ExpireChores(time) => {
                self.files.expire_chores(state, *now, time).map(|()| Output::Done)?
            }
        })
    }

    /// Whether `request` would meet an intent now.
    pub fn meets_intent(&self, request: &Mutation) -> bool {
        self.intents.len() > 0
            && (self.intents.locks().excludes(&locks::needed_by(request, self.shards))
                || request.dirs().any(|dir| self.intents.on_path(dir).is_some()))
    }

    /// Whether the leader must hold `request` back. A change of a quota would not meet the intent of an earlier one,
    /// which may have been answered already, and whose settle would then undo it.
    pub fn must_wait(&self, request: &Mutation) -> bool {
        self.meets_intent(request)
            || matches!(&request.op, Op::SetQuota { dir, .. }
                if self.intents.locks().on_dir(dir.id).is_some())
    }

    /// Whether `request` changes a directory in which some name has an intent. That transaction may
    /// have been answered already, at a time that this shard has yet to reach. A listing shows the
    /// directory as of one time, so the request must not be given an earlier one.
    /// A change of a linked file can change the directories of its other names too.
    pub fn is_among_intents(&self, state: &dyn State, request: &Mutation) -> Result<bool, KvError> {
        Ok(self.has_place_among_intents(request) || self.has_link_among_intents(state, request)?)
    }

    fn has_place_among_intents(&self, request: &Mutation) -> bool {
        request.op.places().any(|at| self.intents.locks().any_name_in(at.dir.id))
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

    /// The earliest time that can still be read.
    pub fn history_begins(&self) -> Time {
        self.history_begins
    }

    /// When the oldest intent was logged.
    pub fn oldest_intent(&self) -> Option<Time> {
        self.intents.oldest()
    }

    /// How many intents are waiting to be settled.
    pub fn intents(&self) -> usize {
        self.intents.len()
    }

    /// How many locks and claims a user has here.
    pub fn leases_of(&self, uid: u32) -> usize {
        self.leases.count_of(uid)
    }

    /// See [`LastKnownLock`].
    pub fn last_known_lock(&self, call: &LastKnownLock) -> Option<(Time, Ranges)> {
        self.leases.lock_held_at(call.inode, call.at).map(|it| (it.since, it.ranges.clone()))
    }

    /// The term of the last [`Command::TermJumpReported`], or zero.
    pub fn reported_term_jump(&self) -> u64 {
        self.reported_term_jump
    }

    /// The last log time after which it may have lost writes, or zero.
    pub fn last_loss(&self) -> Time {
        self.last_loss.get()
    }

    /// The records and chores.
    pub fn files(&self) -> &Files {
        &self.files
    }

    /// Its parts of snapshots.
    pub fn parts(&self) -> &Parts {
        &self.parts
    }

    /// For how long it has been up.
    pub fn uptime(&self) -> &Uptime {
        &self.uptime
    }

    /// Whether it keeps anything until the retention period has passed.
    pub fn has_history(&self, state: &dyn State) -> Result<bool, KvError> {
        self.any_ended_by(state, Time::MAX)
    }

    fn any_ended_by(&self, state: &dyn State, time: Time) -> Result<bool, KvError> {
        Ok(history::any_ended_by(state, time)?
            || self.files.any_pin_ended_by(state, time)?
            || Parts::first_released_by(state, time)?.is_some()
            || link_counts::any_ended_by(state, time)?
            || receipts::any_left_by(state, time)?
            || catalog::any_deleted_by(state, time)?
            || unfinished::any_stored_by(state, Space::Inline, time)?
            || unfinished::any_stored_by(state, Space::Blocks, time)?)
    }

    /// Whether a [`Command::Tick`] is due. They begin once the primary has several replica sets, since time stops with a lone one.
    pub fn needs_tick(&self, now: Time, has_other_sets: bool) -> bool {
        self.leases.needs_tick(now, has_other_sets)
    }

    /// Whether [`Command::DropUnfinished`] would find anything to drop.
    pub fn has_unfinished_blocks(&self, state: &dyn State) -> Result<bool, KvError> {
        unfinished::any_stored_by(state, Space::Blocks, Time::MAX)
    }

    /// Whether `Command::Prune(until)` would find anything to drop at log time `now`.
    pub fn needs_pruning(
        &self,
        state: &dyn State,
        now: Time,
        until: Time,
    ) -> Result<bool, KvError> {
        Ok(self.outcomes.any_expired(state, now)?
            || self.any_ended_by(state, self.prunable(now, until))?
            || self.leases.any_abandoned(now)
            || tails::any_purging(state)?
            || self.files.any_deferred(state)?
            || self.files.any_stale_owner(state)?
            || self.files.any_stale_fence(state, now)?)
    }

    /// How far one [`Command::Prune`] should go on the way to `until`.
    pub fn next_prune(&self, state: &dyn State, until: Time) -> Result<Time, KvError> {
        history::end_of_batch(state, until)
    }

    /// Fills `page` with rows, as a replica in `region` sees them.
    pub fn inspect(
        &self,
        state: &dyn State,
        region: RegionId,
        page: &mut Inspection,
    ) -> Result<(), KvError> {
        dirs::inspect(state, page)?;
        history::inspect(state, page)?;
        unfinished::inspect(state, page)?;
        tails::inspect(state, page)?;
        links::inspect(state, page)?;
        files::inspect(&self.files, state, region, page)
    }

    fn prune(&mut self, state: &mut dyn State, now: Time, until: Time) -> Result<(), KvError> {
        self.outcomes.prune(state, now)?;
        self.leases.prune(state, now);
        self.files.prune_fences(state, now)?;
        self.files.prune_owners(state)?;
        self.files.purge_deferred(state, now)?;
        let has_other_regions = self.files.all_regions().count() > 1;
        let until = self.prunable(now, until);
        self.files.prune_pins(state, now, until)?;
        self.parts.prune(state, &mut self.files, now, until)?;
        catalog::prune(state, until)?;
        link_counts::prune(state, until)?;
        receipts::prune(state, until)?;
        for space in [Space::Inline, Space::Blocks] {
            unfinished::prune(state, &mut self.files, now, space, until)?;
        }
        for entry in history::prune(state, now, until, has_other_regions)? {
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
    /// restore, or the instant of a snapshot that is being built. And not at all until a pass that is due has read it.
    fn prunable(&self, now: Time, until: Time) -> Time {
        if self.files.is_reconciling() {
            return Time::ZERO;
        }
        let until = until.min(self.parts.earliest_instant());
        let wanted = self.intents.locks().earliest_removed().unwrap_or(Time::MAX);
        until.min(self.safe_time(now)).min(Time(wanted.0.saturating_sub(1)))
    }
}

pin_tables!(REPORTED_TERM_JUMP);

#[cfg(test)]
tidewater_formats::pin!(Wire, Metadata: |samples| _ = samples.of::<Command>());
