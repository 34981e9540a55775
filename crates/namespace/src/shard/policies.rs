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
//! A label says only what is wanted now, so what leaves a directory before its label arrives would never hear of it. The
//! rows of a label that gains regions therefore carry a [`Gain`], which also goes to all that has left since the change.
//!
//! Each row has the time of the change that caused it in its key, so a client can wait for all that came before its call.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_kv::{KvError, State};
use tidewater_protocol::codec::{Added, Since};
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::policy::{
    DirPolicy, Policy, PolicyChange, PolicyEffect, PolicyWork, RecentSpreads, RegionSet, Widening,
};
use tidewater_protocol::read::Found;
use tidewater_protocol::txn::Fact;
use tidewater_protocol::{DirId, Entry, File, FileId, Name, Time, Timed};

use super::{Moment, Shard, Uptime, dirs, history};
use crate::table::{Cell, Table};

/// A directory has a row from when a policy first reaches it. That row outlasts the policy, so that a late label is known as such.
const LABELS: Table<DirId, Since<2, Labelled>> = Table::new(b'?');

/// The directories that have policies of their own, and those whose labels have an expiry.
const OWN: Table<DirId, Since<2, Policy>> = Table::new(b',');
const EXPIRING: Table<DirId, Since<2, Duration>> = Table::new(b'.');

const UNSPREAD: Table<(u64, Time, DirId), Since<2, ()>> = Table::in_runs(b')');
const UNSWEPT: Table<(u64, Time, DirId), Since<2, Sweep>> = Table::in_runs(b'_');

/// What some rows of [`UNSPREAD`] pass on besides the label.
const GAINS: Table<(u64, Time, DirId), Since<3, Gain>> = Table::in_runs(b'!');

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

#[derive(Debug, Default, Serialize, Deserialize)]
struct Sweep {
    regions: RegionSet,
    /// The last name that has been looked at.
    after: Option<Name>,
    /// For a [`Gain`], the versions that ended between these times are widened after the last name.
    #[serde(default, with = "Added::<937>")]
    ended: Option<Since<3, (Time, Time)>>,
}

/// Regions for all that has been in a directory at any time since `from`, wherever it is by now.
///
/// A subdirectory gets it from no earlier than when it came there. So it ends even if two directories have each been in the other.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "described above")]
pub struct Gain {
    pub regions: RegionSet,
    pub from: Time,
}

impl Gain {
    /// One that does what both do.
    pub fn join(
        one: Option<Since<3, Gain>>,
        other: Option<Since<3, Gain>>,
    ) -> Option<Since<3, Gain>> {
        let both = |(a, b): (Since<3, Gain>, Since<3, Gain>)| {
            a.map(|a| Gain { regions: a.regions | b.regions, from: a.from.min(b.from) })
        };
        one.zip(other).map(both).or(one).or(other)
    }
}

/// Whom a [`Gain`] is sent to.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Gainer {
    /// A subdirectory, which gets the label too.
    Child,
    /// One that has been moved or removed since, and gets no label.
    FormerChild,
    /// The files of the directory alone, for a client that waits for them.
    Files,
    /// One that the parent lists, after writes were lost. It gets the label and that parent, whichever it has, and gains nothing.
    Listed,
}

/// Directories, each after its parent and that one's label, and the entry that the next page begins with.
type ListedPage = (Vec<(DirId, Policy, DirId)>, Option<(DirId, Name)>);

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
    #[serde(default, with = "Added::<938>")]
    pub gain: Option<Since<3, (Gain, Gainer)>>,
}

/// How old a file is.
#[derive(Debug, Clone, Copy)]
pub struct Age {
    /// What it expires by.
    pub began: Time,
    /// When its entry last changed, which its removal is conditional on.
    pub entry_since: Time,
}

/// A label that has yet to be spread.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs, reason = "named by their types")]
pub struct Unspread {
    pub job: Job,
    pub label: Policy,
    pub gain: Option<Since<3, Gain>>,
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
    recent: RecentSpreads,
}

impl Policies {
    pub(super) fn load(state: &dyn State) -> Result<Policies, KvError> {
        let ages = AGES.get(state, &())?.unwrap_or(Since::in_base(Uptime::default()));
        let summary = SUMMARY.get(state, &())?.map(Since::into_inner);
        let recent = RecentSpreads::unknown(summary.unwrap_or_default().spreads);
        Ok(Policies { summary, ages, recent })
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
        Ok(Some(PolicyWork { unspread, unwidened, spreads, recent: self.recent.clone() }))
    }

    fn job(&self, state: &dyn State, cause: Time, dir: DirId) -> Result<Job, KvError> {
        Ok(Job { cause, dir, generation: self.row(state, dir)?.unwrap_or_default().generation })
    }

    fn is_current(&self, state: &dyn State, job: Job) -> Result<bool, KvError> {
        Ok(self.job(state, job.cause, job.dir)? == job)
    }

    /// A batch of the labels that have yet to be spread, oldest first.
    pub fn unspread(&self, state: &dyn State) -> Result<Vec<Unspread>, KvError> {
        let describe = |row: Result<((u64, Time, DirId), _), KvError>| {
            let key @ (_, cause, dir) = row?.0;
            Ok(Unspread {
                job: self.job(state, cause, dir)?,
                label: self.label(state, dir)?,
                gain: GAINS.get(state, &key)?,
            })
        };
        UNSPREAD.scan(state, &ONE_RUN, &()).take(BATCH).map(describe).collect()
    }

    /// The label of `dir`, which may be out of date.
    pub fn label(&self, state: &dyn State, dir: DirId) -> Result<Policy, KvError> {
        Ok(self.row(state, dir)?.unwrap_or_default().label())
    }

    /// Some of the subdirectories that have left `dir` after `time`, each with when it had come, and the time to go on after.
    pub fn former_children(
        &self,
        state: &dyn State,
        dir: DirId,
        time: Time,
    ) -> Result<(Vec<Timed<DirId>>, Option<Time>), KvError> {
        let (ended, next) = history::ended_in(state, dir, time)?;
        let dirs = ended.into_iter().filter_map(|found| match found.entry {
            Entry::Directory(value) => Some(Timed { time: found.since, value }),
            Entry::File(_) => None,
        });
        Ok((dirs.collect(), next))
    }

    /// The directories on a page of all the shard's entries that have been listed there since `time` or before.
    pub fn listed_by(
        &self,
        state: &dyn State,
        time: Time,
        from: &Option<(DirId, Name)>,
    ) -> Result<ListedPage, KvError> {
        let mut listed = Vec::new();
        for (count, row) in dirs::ENTRIES.scan(state, &(), from).enumerate() {
            let ((parent, name), found) = row?;
            if count == BATCH {
                return Ok((listed, Some((parent, name))));
            } else if let (Entry::Directory(dir), true) = (found.entry, found.since <= time) {
                listed.push((parent, self.label(state, parent)?, dir));
            }
        }
        Ok((listed, None))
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

    /// A page of the entries of `dir`. Each comes with its times, unless it is a directory.
    pub fn changes_in(
        &self,
        state: &dyn State,
        dir: DirId,
        after: &Option<Name>,
    ) -> Result<Vec<(Name, Option<Age>)>, KvError> {
        let describe = |row: Result<(Name, Found), KvError>| {
            let (name, found) = row?;
            let age = Age { began: found.ages_from(), entry_since: found.since };
            Ok((name, matches!(found.entry, Entry::File(_)).then_some(age)))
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
            if old.own != Policy::default() {
                history::note_policy(state, dir, old.own)?;
            }
        }
        Ok(())
    }

    /// An entry changes in place, since no user sees its regions. A transaction that has voted with the
    /// old entry has voted with the new label too, and so writes those regions itself.
    fn sweep(&mut self, state: &mut dyn State, now: Time, page: SweptPage) -> Result<(), KvError> {
        let (key, dir) = ((ONE_RUN, page.job.cause, page.job.dir), page.job.dir);
        let Some(mut sweep) = UNSWEPT.get(state, &key)? else { return Ok(()) };
        if !self.is_current(state, page.job)? {
            return Ok(());
        }
        for name in page.narrow {
            let Some(mut found) = dirs::entry(state, dir, &name)? else { continue };
            let Entry::File(file) = &mut found.entry else { continue };
            self.widen(state, page.job.cause, file, sweep.regions);
            dirs::ENTRIES.put(state, &(dir, name), &found);
        }
        let (mut goes_on, regions) = (page.last.is_some(), sweep.regions);
        if goes_on {
            sweep.after = page.last;
        } else if let Some(times) = &mut sweep.ended {
            // Last of all, so that no file can leave between the two.
            let ((ended, next), until) =
                (history::ended_in(state, dir, times.0)?, times.1.min(now));
            for found in ended {
                if let Entry::File(mut file) = found.entry
                    && !file.wanted_regions().covers(regions)
                {
                    self.widen(state, page.job.cause, &mut file, regions);
                }
            }
            **times = (next.unwrap_or(until), until);
            goes_on = times.0 < until;
        }
        match goes_on {
            true => UNSWEPT.put(state, &key, &sweep),
            false => UNSWEPT.delete(state, &key),
        }
        Ok(())
    }

    fn widen(&mut self, state: &mut dyn State, cause: Time, file: &mut File, regions: RegionSet) {
        file.regions = file.regions.map(|it| it.map(|had| had | regions));
        if let Some(value) = Widening::of(file) {
            self.queue(state, (cause, value));
        }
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

/// Comes as `new` takes the place of the `old` entry. A linked file's entry also changes when another of its names goes, and
/// its last name would otherwise take twice the time to expire.
pub(super) fn keep_age(
    state: &dyn State,
    old: Option<&Found>,
    new: &mut File,
) -> Result<(), KvError> {
    let lost_a_name = |found: &&Found| match &found.entry {
        Entry::File(old)
            if old.link.is_some() && (old.link, old.regions) != (new.link, new.regions) =>
        {
            *new == File { link: new.link, regions: new.regions, ..old.clone() }
        }
        _ => false,
    };
    new.unchanged_since = match old.filter(lost_a_name) {
        Some(old) => Since::new(crate::level::of(state)?, old.ages_from()).ok(),
        None => None,
    };
    Ok(())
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
            PolicyStep::Label(labels) => return self.take_policy_labels(state, now, labels),
            PolicyStep::Spread(jobs) => {
                let cause = jobs.iter().map(|it| it.cause).min().unwrap_or(now);
                for job in jobs {
                    if self.policies.is_current(state, job)? {
                        let key = (ONE_RUN, job.cause, job.dir);
                        UNSPREAD.delete(state, &key);
                        if GAINS.get(state, &key)?.is_some() {
                            GAINS.delete(state, &key);
                        }
                    }
                }
                self.policies.change_summary(state, |it| it.spreads += 1);
                self.policies.recent.note(cause, self.policies.summary.unwrap_or_default().spreads);
            }
            PolicyStep::Sweep(pages) => {
                pages.into_iter().try_for_each(|page| self.policies.sweep(state, now, page))?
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
        now: Time,
        labels: Vec<PolicyLabel>,
    ) -> Result<bool, KvError> {
        let mut is_heeded = true;
        for PolicyLabel { dir, parent, label, time, cause, gain } in labels {
            let gainer = gain.map_or(Gainer::Child, |it| it.1);
            // A move that is under way could settle at a time before this entry's, and must find the parent that it voted with.
            if self.may_yet_change(dir, if gainer == Gainer::Listed { Time::MAX } else { time }) {
                is_heeded = false;
                continue;
            } else if gainer == Gainer::Listed {
                self.mend_place(state, now, (parent, dir), Timed { time, value: label })?;
                continue;
            }
            let placed = dirs::get(state, dir)?.map(|live| live.parent);
            let came =
                placed.filter(|it| it.value == parent && gainer == Gainer::Child).map(|it| it.time);
            let old = self.policies.row(state, dir)?.unwrap_or_default();
            if came.is_some_and(|it| it <= time) && old.inherited <= time {
                let new = Labelled { above: label, inherited: time, ..old };
                self.change_label(state, (cause, dir), old, new)?;
            }
            let Some(gain) = gain else { continue };
            let gain =
                gain.map(|(it, _)| Gain { from: it.from.max(came.unwrap_or_default()), ..it });
            // Its own regions decide, unless they may have been set since.
            if gainer == Gainer::Files || old.own.regions.is_none() || old.changed > gain.from {
                self.take_gain(state, (cause, dir), gain, gainer)?;
            }
        }
        Ok(is_heeded)
    }

    /// Gives `dir` the `parent` that listed it at the time of that one's `label`, unless it has heard of something later.
    fn mend_place(
        &mut self,
        state: &mut dyn State,
        now: Time,
        (parent, dir): (DirId, DirId),
        label: Timed<Policy>,
    ) -> Result<(), KvError> {
        let placed = dirs::get(state, dir)?.map(|live| live.parent);
        let Some(placed) = placed.filter(|it| it.time <= label.time && it.time < now) else {
            return Ok(());
        };
        if placed.value != parent {
            dirs::set_parent(state, now, dir, parent)?;
        }
        let old = self.policies.row(state, dir)?.unwrap_or_default();
        if old.above == label.value || old.inherited > label.time {
            return Ok(());
        }
        self.change_label(
            state,
            (label.time, dir),
            old,
            Labelled { above: label.value, inherited: label.time, ..old },
        )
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
        let may_gain = self.intents.locks().any_name_in(dir);
        if new.label() != old.label() {
            new.generation += 1;
            if may_gain || live.version.value.subdirectories != Some(0) {
                queue_spread(state, (cause, dir), None)?;
            }
        }
        LABELS.put(state, &dir, &Since::in_base(new));
        let regions = new.label().wanted();
        if old.label().wanted().covers(regions) {
            return Ok(());
        }
        match Since::new(
            crate::level::of(state)?,
            Gain { regions, from: cause.max(live.parent.time) },
        ) {
            Ok(gain) => self.take_gain(state, (cause, dir), gain, Gainer::Child),
            Err(_) if may_gain || live.entries > 0 => {
                queue_sweep(state, (cause, dir), regions, None)
            }
            Err(_) => Ok(()),
        }
    }

    /// The directory may have been removed, and still have a history.
    fn take_gain(
        &mut self,
        state: &mut dyn State,
        job @ (_, dir): (Time, DirId),
        gain: Since<3, Gain>,
        gainer: Gainer,
    ) -> Result<(), KvError> {
        self.policies.begin_use(state);
        let live = dirs::get(state, dir)?;
        if live.is_some() {
            // What the leader is doing for an earlier gain must not pass for this one's.
            let old = self.policies.row(state, dir)?.unwrap_or_default();
            LABELS.put(
                state,
                &dir,
                &Since::in_base(Labelled { generation: old.generation + 1, ..old }),
            );
        }
        let still = live.filter(|it| {
            it.version.value.changed < gain.from && !self.intents.locks().any_name_in(dir)
        });
        if gainer != Gainer::Files
            && still.as_ref().is_none_or(|it| it.version.value.subdirectories != Some(0))
        {
            queue_spread(state, job, Some(gain))?;
        }
        if still.is_none_or(|it| it.entries > 0) {
            queue_sweep(state, job, gain.regions, Some(gain.map(|it| it.from)))?;
        }
        Ok(())
    }
}

fn queue_spread(
    state: &mut dyn State,
    (cause, dir): (Time, DirId),
    gain: Option<Since<3, Gain>>,
) -> Result<(), KvError> {
    let key = (ONE_RUN, cause, dir);
    UNSPREAD.put(state, &key, &Since::in_base(()));
    if let Some(gain) = Gain::join(GAINS.get(state, &key)?, gain) {
        GAINS.put(state, &key, &gain);
    }
    Ok(())
}

fn queue_sweep(
    state: &mut dyn State,
    (cause, dir): (Time, DirId),
    regions: RegionSet,
    from: Option<Since<3, Time>>,
) -> Result<(), KvError> {
    if !planted::is(Bug::SkipPolicySweep) {
        let earlier =
            UNSWEPT.get(state, &(ONE_RUN, cause, dir))?.map(Since::into_inner).unwrap_or_default();
        let ended = from.map(|from| {
            from.map(|it| (earlier.ended.map_or(it, |earlier| earlier.0.min(it)), Time::MAX))
        });
        let sweep = Sweep { regions: earlier.regions | regions, after: None, ended };
        UNSWEPT.put(state, &(ONE_RUN, cause, dir), &Since::in_base(sweep));
    }
    Ok(())
}

pin_tables!(LABELS, OWN, EXPIRING, UNSPREAD, GAINS, UNSWEPT, WIDENINGS, SUMMARY, AGES);
