//! The policies of this shard's directories, and the work that they leave for its leader.
//!
//! A directory that is made or moved gets its parent's label in that transaction. A label that changes leaves up to two
//! rows of work, which are as durable as the change:
//!
//! * It is *spread* to the subdirectories, as a quota's label is.
//! * If it wants more regions, the directory is *swept*: each file's entry is given them.
//!
//! An entry that gains regions leaves a third row, a [`Widening`], until the file's home has logged it. The leader waits
//! for the intents that voted with the old label before it spreads or sweeps. Later transactions carry the new one.
//!
//! Each row has the time of the change that caused it in its key, so a client can wait for all that came before its call.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_kv::{KvError, State};
use tidewater_protocol::codec::Since;
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::policy::{
    DirPolicy, Policy, PolicyChange, PolicyEffect, PolicyWork, RegionSet, Widening,
};
use tidewater_protocol::txn::Fact;
use tidewater_protocol::{DirId, Entry, FileId, Name, Time};

use super::{Moment, Shard, Uptime, dirs};
use crate::table::{Cell, Table};

/// A directory has a row from when a policy first reaches it. That row outlasts the policy, so that a late label is known as such.
const LABELS: Table<DirId, Since<2, Labelled>> = Table::new(b'?');

/// The directories that have policies of their own, and those whose labels have an expiry.
const OWN: Table<DirId, Since<2, Policy>> = Table::new(b',');
const EXPIRING: Table<DirId, Since<2, Duration>> = Table::new(b'.');

const UNSPREAD: Table<(u64, Time, DirId), Since<2, ()>> = Table::in_runs(b')');
const UNSWEPT: Table<(u64, Time, DirId), Since<2, Sweep>> = Table::in_runs(b'_');

/// The key ends in the regions and the file, and the value is its tail.
const WIDENINGS: Table<WideningKey, Since<2, Option<FileId>>> = Table::in_runs(b'"');
type WideningKey = (u64, Time, (u32, FileId));

/// There is none until a policy has reached this shard, and until then no other table here is read.
const SUMMARY: Cell<Since<2, Summary>> = Table::new(b':');

/// What files expire by. The shard's own [`Uptime`] goes back only as far as its history.
const AGES: Cell<Since<2, Uptime>> = Table::new(b'\\');

/// The keys of a table that is polled all begin with this, so that the cache holds them together.
const ONE_RUN: u64 = 0;

/// How many rows one read or command takes. A guess that keeps a log entry short.
pub const BATCH: usize = 256;

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
struct Labelled {
    own: Policy,
    /// When that was last set or removed.
    changed: Time,
    /// The parent's label, and a time at which the parent had it.
    above: Policy,
    inherited: Time,
    /// How often the label has changed.
    generation: u64,
}

impl Labelled {
    fn label(&self) -> Policy {
        self.own.or(self.above)
    }
}

#[derive(Debug, Serialize, Deserialize)]
struct Sweep {
    regions: RegionSet,
    /// The last name that has been looked at.
    after: Option<Name>,
}

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
struct Summary {
    /// As in [`PolicyWork`].
    spreads: u64,
    /// How many rows [`EXPIRING`] has, and the shortest time in any since it was last empty.
    expiring: u64,
    shortest: Option<Duration>,
}

/// A row of work on a directory, as the leader has read it. It stays if the label has changed since.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Job {
    /// The time of the change that caused it.
    pub cause: Time,
    /// The directory.
    pub dir: DirId,
    generation: u64,
}

/// Tells `dir` that its `parent` had this `label` at that `time`, because of a change at the time `cause`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "described above")]
pub struct PolicyLabel {
    pub dir: DirId,
    pub parent: DirId,
    pub label: Policy,
    pub time: Time,
    pub cause: Time,
}

/// One page of a sweep: the files on it that lack regions, and its last name unless the directory ends there.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SweptPage {
    job: Job,
    narrow: Vec<Name>,
    last: Option<Name>,
}

/// What a shard's leader logs about policies.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum PolicyStep {
    /// Gives directories the labels of their parents. It is heeded unless some must be sent again.
    Label(Vec<PolicyLabel>),
    /// The subdirectories of each have been given its label.
    Spread(Vec<Job>),
    /// Widens the entries on these pages.
    Sweep(Vec<SweptPage>),
    /// Has each of these records, whose home this is, want those regions too.
    Widen(Vec<(FileId, RegionSet)>),
    /// The homes have logged these widenings.
    Relayed(Vec<(Time, Widening)>),
}

/// What a shard keeps in memory of its policies.
#[derive(Debug)]
pub struct Policies {
    summary: Option<Summary>,
    ages: Since<2, Uptime>,
}

impl Policies {
    pub(super) fn load(state: &dyn State) -> Result<Policies, KvError> {
        let ages = AGES.get(state, &())?.unwrap_or(Since::in_base(Uptime::default()));
        Ok(Policies { summary: SUMMARY.get(state, &())?.map(Since::into_inner), ages })
    }

    /// Whether any policy, or any file that was made under one, has left a row here.
    pub fn are_in_use(&self) -> bool {
        self.summary.is_some()
    }

    fn row(&self, state: &dyn State, dir: DirId) -> Result<Option<Labelled>, KvError> {
        match self.are_in_use() {
            true => Ok(LABELS.get(state, &dir)?.map(Since::into_inner)),
            false => Ok(None),
        }
    }

    /// What the rules must know of `dir`.
    pub(super) fn fact(&self, state: &dyn State, dir: DirId) -> Result<Option<Fact>, KvError> {
        let describe = |it: Labelled| Since::in_base((it.label(), it.own != Policy::default()));
        Ok(self.row(state, dir)?.map(|it| Fact::Policy(dir, describe(it))))
    }

    /// The own policy and the parent of `dir`, if it exists.
    pub fn of(&self, state: &dyn State, dir: DirId) -> Result<Option<DirPolicy>, KvError> {
        let Labelled { own, changed, .. } = self.row(state, dir)?.unwrap_or_default();
        let parent = dirs::get(state, dir)?.map(|live| live.parent);
        Ok(parent.map(|it| DirPolicy { dir, parent: it.value, moved: it.time, own, changed }))
    }

    /// The directories that have policies of their own.
    pub fn own(&self, state: &dyn State) -> Result<Vec<(DirId, Policy)>, KvError> {
        OWN.all(state).map(|row| row.map(|(dir, policy)| (dir, *policy))).collect()
    }

    /// What is left to do, unless nothing has ever been.
    pub fn work(&self, state: &dyn State) -> Result<Option<PolicyWork>, KvError> {
        let Some(Summary { spreads, .. }) = self.summary else { return Ok(None) };
        let unspread = UNSPREAD.scan(state, &ONE_RUN, &()).next().transpose()?.map(|it| it.0.1);
        let unswept = UNSWEPT.scan(state, &ONE_RUN, &()).next().transpose()?.map(|it| it.0.1);
        let unrelayed = WIDENINGS.scan(state, &ONE_RUN, &()).next().transpose()?.map(|it| it.0.1);
        let unwidened = unswept.into_iter().chain(unrelayed).min();
        Ok(Some(PolicyWork { unspread, unwidened, spreads }))
    }

    fn job(&self, state: &dyn State, cause: Time, dir: DirId) -> Result<Job, KvError> {
        Ok(Job { cause, dir, generation: self.row(state, dir)?.unwrap_or_default().generation })
    }

    fn is_current(&self, state: &dyn State, job: Job) -> Result<bool, KvError> {
        Ok(self.job(state, job.cause, job.dir)? == job)
    }

    /// A batch of the labels that have yet to be spread, oldest first.
    pub fn unspread(&self, state: &dyn State) -> Result<Vec<(Job, Policy)>, KvError> {
        let describe = |row: Result<((u64, Time, DirId), _), KvError>| {
            let (_, cause, dir) = row?.0;
            Ok((self.job(state, cause, dir)?, self.row(state, dir)?.unwrap_or_default().label()))
        };
        UNSPREAD.scan(state, &ONE_RUN, &()).take(BATCH).map(describe).collect()
    }

    /// A batch of the directories that have yet to be swept, oldest first.
    pub fn unswept(&self, state: &dyn State) -> Result<Vec<Job>, KvError> {
        let rows = UNSWEPT.scan(state, &ONE_RUN, &()).take(BATCH);
        rows.map(|row| row.and_then(|((_, cause, dir), _)| self.job(state, cause, dir))).collect()
    }

    /// The next page of the sweep `job`, unless that is over.
    pub fn page_to_sweep(&self, state: &dyn State, job: Job) -> Result<Option<SweptPage>, KvError> {
        let Some(sweep) = UNSWEPT.get(state, &(ONE_RUN, job.cause, job.dir))? else {
            return Ok(None);
        };
        let mut page = SweptPage { job, narrow: Vec::new(), last: None };
        for (count, row) in (1..=BATCH).zip(dirs::entries(state, job.dir, &sweep.after)) {
            let (name, found) = row?;
            page.last = (count == BATCH).then(|| name.clone());
            if matches!(found.entry, Entry::File(it) if !it.wanted_regions().covers(sweep.regions))
            {
                page.narrow.push(name);
            }
        }
        Ok(Some(page))
    }

    /// A batch of the widenings that their homes have yet to log, oldest first.
    pub fn unrelayed(&self, state: &dyn State) -> Result<Vec<(Time, Widening)>, KvError> {
        let describe = |((_, time, (regions, file)), tail): (WideningKey, Since<2, _>)| {
            (time, Widening { file, tail: *tail, regions: RegionSet(regions) })
        };
        WIDENINGS.scan(state, &ONE_RUN, &()).take(BATCH).map(|row| row.map(describe)).collect()
    }

    /// No label here has a shorter expiry than this. It is `None` if none has any.
    pub fn shortest_lifetime(&self) -> Option<Duration> {
        self.summary?.shortest
    }

    /// A batch of the directories whose labels have an expiry, from that one on.
    pub fn expiring(
        &self,
        state: &dyn State,
        from: Option<DirId>,
    ) -> Result<Vec<(DirId, Duration)>, KvError> {
        let rows = EXPIRING.scan(state, &(), &from).take(BATCH);
        rows.map(|row| row.map(|(dir, lifetime)| (dir, *lifetime))).collect()
    }

    /// A page of the entries of `dir`. Each comes with when it last changed, unless it is a directory.
    pub fn changes_in(
        &self,
        state: &dyn State,
        dir: DirId,
        after: &Option<Name>,
    ) -> Result<Vec<(Name, Option<Time>)>, KvError> {
        let describe = |row: Result<(Name, tidewater_protocol::read::Found), KvError>| {
            row.map(|(name, it)| (name, matches!(it.entry, Entry::File(_)).then_some(it.since)))
        };
        dirs::entries(state, dir, after).take(BATCH).map(describe).collect()
    }

    /// The latest log time since which the shard is known to have been up for `age`.
    pub fn ago(&self, age: Duration) -> Time {
        self.ages.ago(age).time
    }

    pub(super) fn add_uptime(&mut self, state: &mut dyn State, now: Moment, counted: Duration) {
        if self.shortest_lifetime().is_some() {
            self.ages.push(now, counted, Time::ZERO);
            AGES.put(state, &(), &self.ages);
        }
    }

    fn change_summary(&mut self, state: &mut dyn State, change: impl FnOnce(&mut Summary)) {
        let summary = self.summary.get_or_insert_default();
        change(summary);
        SUMMARY.put(state, &(), &Since::in_base(*summary));
    }

    fn begin_use(&mut self, state: &mut dyn State) {
        if !self.are_in_use() {
            self.change_summary(state, |_| ());
        }
    }

    fn queue(&mut self, state: &mut dyn State, widening: (Time, Widening)) {
        self.begin_use(state);
        WIDENINGS.put(state, &key_of(widening), &Since::in_base(widening.1.tail));
    }

    /// Keeps the indexes true as the row of `dir` goes from `old` to `new`.
    fn index(&mut self, state: &mut dyn State, dir: DirId, old: &Labelled, new: &Labelled) {
        match new.own {
            own if own == old.own => {}
            own if own == Policy::default() => OWN.delete(state, &dir),
            own => OWN.put(state, &dir, &Since::in_base(own)),
        }
        let (had, has) = (old.label().lifetime(), new.label().lifetime());
        if had == has {
            return;
        }
        match has {
            Some(lifetime) => EXPIRING.put(state, &dir, &Since::in_base(lifetime)),
            None => EXPIRING.delete(state, &dir),
        }
        self.change_summary(state, |it| {
            it.expiring = it.expiring + u64::from(has.is_some()) - u64::from(had.is_some());
            it.shortest = it.shortest.into_iter().chain(has).min().filter(|_| it.expiring > 0);
        });
        if self.shortest_lifetime().is_none() {
            *self.ages = Uptime::default();
            AGES.delete(state, &());
        }
    }

    /// Comes when `dir` is removed. Its rows of work find nothing left to do.
    pub(super) fn forget(&mut self, state: &mut dyn State, dir: DirId) -> Result<(), KvError> {
        if let Some(old) = self.row(state, dir)? {
            self.index(state, dir, &old, &Labelled::default());
            LABELS.delete(state, &dir);
        }
        Ok(())
    }

    /// An entry changes in place, since no user sees its regions. A transaction that has voted with the
    /// old entry has voted with the new label too, and so writes those regions itself.
    fn sweep(&mut self, state: &mut dyn State, page: SweptPage) -> Result<(), KvError> {
        let (key, dir) = ((ONE_RUN, page.job.cause, page.job.dir), page.job.dir);
        let Some(mut sweep) = UNSWEPT.get(state, &key)? else { return Ok(()) };
        if !self.is_current(state, page.job)? {
            return Ok(());
        }
        for name in page.narrow {
            let Some(mut found) = dirs::entry(state, dir, &name)? else { continue };
            let Entry::File(file) = &mut found.entry else { continue };
            file.regions = file.regions.map(|it| it.map(|had| had | sweep.regions));
            if let Some(value) = Widening::of(file) {
                self.queue(state, (page.job.cause, value));
            }
            dirs::ENTRIES.put(state, &(dir, name), &found);
        }
        sweep.after = page.last;
        match sweep.after {
            Some(_) => UNSWEPT.put(state, &key, &sweep),
            None => UNSWEPT.delete(state, &key),
        }
        Ok(())
    }
}

impl SweptPage {
    /// How many rows it changes.
    pub fn rows(&self) -> usize {
        1 + self.narrow.len()
    }

    pub(super) fn names(&self) -> impl Iterator<Item = (DirId, &Name)> {
        self.narrow.iter().map(|name| (self.job.dir, name))
    }
}

fn key_of((time, value): (Time, Widening)) -> WideningKey {
    (ONE_RUN, time, (value.regions.0, value.file))
}

impl Shard {
    /// Its policies.
    pub fn policies(&self) -> &Policies {
        &self.policies
    }

    pub(super) fn carry_out_policy(
        &mut self,
        state: &mut dyn State,
        time: Time,
        dir: DirId,
        effect: PolicyEffect,
    ) -> Result<(), KvError> {
        let old = self.policies.row(state, dir)?.unwrap_or_default();
        let new = match effect {
            PolicyEffect::Change(PolicyChange::Set(given)) => {
                Labelled { own: given.or(old.own), changed: time, ..old }
            }
            PolicyEffect::Change(PolicyChange::Remove) => {
                Labelled { own: Policy::default(), changed: time, ..old }
            }
            PolicyEffect::Inherit(above) => {
                Labelled { above, inherited: time.max(old.inherited), ..old }
            }
            PolicyEffect::Widen(value) => {
                self.policies.queue(state, (time, value));
                return Ok(());
            }
        };
        self.change_label(state, (time, dir), old, new)
    }

    /// Returns whether the step was heeded.
    pub(super) fn take_policy_step(
        &mut self,
        state: &mut dyn State,
        now: Time,
        step: PolicyStep,
    ) -> Result<bool, KvError> {
        match step {
            PolicyStep::Label(labels) => return self.take_policy_labels(state, labels),
            PolicyStep::Spread(jobs) => {
                for job in jobs {
                    if self.policies.is_current(state, job)? {
                        UNSPREAD.delete(state, &(ONE_RUN, job.cause, job.dir));
                    }
                }
                self.policies.change_summary(state, |it| it.spreads += 1);
            }
            PolicyStep::Sweep(pages) => {
                pages.into_iter().try_for_each(|page| self.policies.sweep(state, page))?
            }
            PolicyStep::Widen(records) => {
                records.into_iter().try_for_each(|it| self.files.widen(state, now, it))?
            }
            PolicyStep::Relayed(done) => {
                done.into_iter().for_each(|it| WIDENINGS.delete(state, &key_of(it)))
            }
        }
        Ok(true)
    }

    /// A label can come late or twice. One from a former parent, or from before the last, is dropped.
    fn take_policy_labels(
        &mut self,
        state: &mut dyn State,
        labels: Vec<PolicyLabel>,
    ) -> Result<bool, KvError> {
        let mut is_heeded = true;
        for PolicyLabel { dir, parent, label, time, cause } in labels {
            let placed = dirs::get(state, dir)?.map(|live| live.parent);
            let old = self.policies.row(state, dir)?.unwrap_or_default();
            if self.may_yet_change(dir, time) {
                is_heeded = false;
            } else if placed.is_some_and(|it| it.value == parent && it.time <= time)
                && old.inherited <= time
            {
                let new = Labelled { above: label, inherited: time, ..old };
                self.change_label(state, (cause, dir), old, new)?;
            }
        }
        Ok(is_heeded)
    }

    fn change_label(
        &mut self,
        state: &mut dyn State,
        (cause, dir): (Time, DirId),
        old: Labelled,
        mut new: Labelled,
    ) -> Result<(), KvError> {
        // This shard may have lost the directory with a restore.
        let Some(live) = dirs::get(state, dir)? else { return Ok(()) };
        self.policies.begin_use(state);
        self.policies.index(state, dir, &old, &new);
        let (key, may_gain) = ((ONE_RUN, cause, dir), self.intents.locks().any_name_in(dir));
        if new.label() != old.label() {
            new.generation += 1;
            if may_gain || live.version.value.subdirectories != Some(0) {
                UNSPREAD.put(state, &key, &Since::in_base(()));
            }
        }
        if !old.label().wanted().covers(new.label().wanted())
            && (may_gain || live.entries > 0)
            && !planted::is(Bug::SkipPolicySweep)
        {
            let earlier = UNSWEPT.get(state, &key)?.map_or(RegionSet::NONE, |it| it.regions);
            let sweep = Sweep { regions: earlier | new.label().wanted(), after: None };
            UNSWEPT.put(state, &key, &Since::in_base(sweep));
        }
        LABELS.put(state, &dir, &Since::in_base(new));
        Ok(())
    }
}

pin_tables!(LABELS, OWN, EXPIRING, UNSPREAD, UNSWEPT, WIDENINGS, SUMMARY, AGES);
