//! The records of the files whose home this shard is, and the decisions that let blocks be erased.
//!
//! There are two such decisions, and each is final: a file with a record is *purged*, and an id
//! without one is *fenced*, so that its writer can never save it. Nothing is fenced while records may
//! be missing, and nothing is purged while it may have a second owner: see `reconcile`.

mod backup;
mod chores;
pub(super) mod holds;
pub(super) mod owners;
mod pins;
mod placement;
mod recent_chores;
mod shares;
mod survivors;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_kv::{KvError, State};
use tidewater_protocol::codec::{Added, Since};
use tidewater_protocol::format::Level;
use tidewater_protocol::inspect::Row;
use tidewater_protocol::losses::RecordPage;
use tidewater_protocol::policy::RegionSet;
use tidewater_protocol::reconcile::{ListedFile, Progress};
use tidewater_protocol::slice::SliceLayout;
use tidewater_protocol::txn::Lock;
use tidewater_protocol::upkeep::Task;
use tidewater_protocol::{
    Extent, File, FileId, FsError, Layout, MAX_SPANS, RegionId, ShardId, Tail, Time,
};

use self::chores::Queue;
use self::placement::Placement;
pub use self::placement::{Narrow, TailCursor};
use super::tails;
use super::usage::remains;
use super::youngest::RecentFileIds;
use crate::locks::{Locks, SharedRecords};
use crate::table::{Cell, Table, due_keys};
use crate::{Inspection, level};

/// How long after its file's birth a fence was kept before format level 2. Now the leader says when it joins [`FENCED_UP_TO`].
const FENCE_KEPT_FOR: Duration = Duration::from_secs(30 * 24 * 60 * 60);

/// The most fences that one command drops. They lie together, in a few blocks of the store.
const FENCES_PER_COMMAND: usize = 256;

/// A file that is purged younger than this leaves a fence, or a disk that missed the purge would take it for one that is
/// still open. It is the default of `abandon_after`, after which the sweep asks anyway.
const MAY_BE_OPEN_FOR: Duration = Duration::from_hours(24);

/// A writer cannot fence a file that is said to be born further in the future: that fence would never be dropped. A guess, far
/// above the error of an honest client's clock.
const MAX_POSTDATING: Duration = Duration::from_hours(24);

const RECORDS: Table<FileId, Record> = Table::new(b'r');
const FENCES: Table<FileId, ()> = Table::new(b'f');
const COUNTS: Cell<Counts> = Table::new(b'C');
const PROGRESS: Cell<Progress> = Table::new(b'K');

/// Files that are listed, and whose lost records could not be written again. They are not fenced
/// until they have been purged. The tails that have lost extents are here too, only to be counted.
const SPARED: Table<FileId, ()> = Table::new(b'k');

/// Stands for the fences that were dropped: no id up to this one can be saved. Going by an id's age
/// instead would fail every file that is open when the cluster's clocks jump ahead.
const FENCED_UP_TO: Cell<Option<FileId>> = Table::new(b'F');

/// Files that this shard's history has let go, and whose homes have yet to be told.
///
/// Their keys all begin with [`ONE_RUN`], so that the cache holds them together. Otherwise each
/// look for them would go to the store, and step over all that were ever relayed and are not yet
/// compacted away.
const UNRELAYED: Table<(u64, FileId), ()> = Table::in_runs(b'u');
const ONE_RUN: u64 = 0;

/// Files of this home whose purge has been put off, because the command had done enough, or a pass
/// of `reconcile` would have taken their records for lost.
const DEFERRED: Table<(u64, FileId), ()> = Table::in_runs(b'v');

/// A command stops at about this many spans, which is one file of the greatest size. Counting files
/// is not enough: a purge copies the file's layout once for each region.
const SPANS_PER_COMMAND: usize = MAX_SPANS;

#[derive(Serialize, Deserialize)]
struct Record {
    layout: Layout,
    /// The number of its copy chores.
    chore: u64,
    #[serde(default, with = "Added::<4585>")]
    placement: Option<Since<2, Placement>>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Counts {
    next_chore: u64,
    backlog_bytes: Vec<u64>,
    /// The highest id that was ever fenced. Nearly every file that is being saved is younger.
    last_fenced: Option<FileId>,
    /// The highest id that ever had a record.
    last_recorded: Option<FileId>,
    last_purge: Time,
}

/// A shard's records, fences and chores.
#[derive(Debug)]
pub struct Files {
    shard: ShardId,
    counts: Counts,
    progress: Progress,
    youngest: RecentFileIds,
    /// Those in [`SPARED`] that have got no record since.
    broken: BTreeSet<FileId>,
    /// One for each region.
    queues: Vec<Queue>,
    has_placed: bool,
    /// How many spans the command that is being applied has purged.
    spans_purged: usize,
    /// The records that an intent was about to share when that command began. No command purges after a prepare.
    being_shared: SharedRecords,
}

impl Files {
    pub(super) fn load(
        shard: ShardId,
        regions: usize,
        state: &dyn State,
    ) -> Result<Files, KvError> {
        let mut counts = COUNTS.load(state)?;
        counts.backlog_bytes.resize(regions, 0);
        let queues = chores::load_queues(state, regions, counts.next_chore)?;
        let mut broken = BTreeSet::new();
        for row in SPARED.all(state) {
            let (id, ()) = row?;
            broken.extend(RECORDS.get(state, &id)?.is_none().then_some(id));
        }
        Ok(Files {
            shard,
            broken,
            youngest: RecentFileIds::above(counts.last_recorded),
            counts,
            progress: PROGRESS.load(state)?,
            queues,
            has_placed: placement::has_placed(state)?,
            spans_purged: 0,
            being_shared: SharedRecords::default(),
        })
    }

    /// The layout of a file that is saved and not purged.
    pub fn layout(&self, state: &dyn State, file: FileId) -> Result<Option<Layout>, KvError> {
        Ok(RECORDS.get(state, &file)?.map(|record| record.layout))
    }

    /// The records from `from` on of the files that `region` should hold. The page ends once those that
    /// were looked at have `max_spans` spans.
    pub fn record_page(
        &self,
        state: &dyn State,
        region: RegionId,
        from: Option<FileId>,
        max_spans: usize,
    ) -> Result<RecordPage, KvError> {
        let (mut page, mut spans) = (RecordPage::default(), 0);
        page.copied_late = self.copied_late(region);
        for row in RECORDS.scan(state, &(), &from.unwrap_or(FileId([0; 16]))) {
            let (file, record) = row?;
            if spans >= max_spans {
                page.next = Some(file);
                break;
            }
            spans += record.layout.spans.len().max(1);
            if record.is_held_in(state, region)? {
                page.files.push((file, record.layout));
            }
        }
        Ok(page)
    }

    /// A page of the extents of `tail`, from the one that holds `offset`, if that is here.
    pub fn extents(
        &self,
        state: &dyn State,
        tail: Tail,
        offset: u64,
    ) -> Result<Option<Vec<(u64, Extent)>>, KvError> {
        tails::page(state, tail, offset, tails::MAX_PAGE_EXTENTS)
    }

    /// The spans of the slice that holds `offset` in `tail`, if there is such a slice.
    pub fn slice(
        &self,
        state: &dyn State,
        tail: Tail,
        offset: u64,
    ) -> Result<Option<SliceLayout>, KvError> {
        let page = tails::page(state, tail, offset, 1)?;
        let Some(&[(_, Extent::Slice { id, start, len, .. })]) = page.as_deref() else {
            return Ok(None);
        };
        Ok(self.layout(state, id)?.map(|layout| SliceLayout::new(id, &layout, start..start + len)))
    }

    /// Whether `tail` has the right key for its length, as far as that version is here.
    pub fn has_tail_key(&self, state: &dyn State, tail: Tail) -> Result<bool, KvError> {
        tails::has_key(state, tail)
    }

    /// The version of the tail of `file` that was the newest at `time`, unless it had none or is purged.
    pub fn tail_of(
        &self,
        state: &dyn State,
        file: FileId,
        time: Time,
    ) -> Result<Option<Tail>, KvError> {
        tails::of(state, file)?.map_or(Ok(None), |id| tails::newest_at(state, id, time))
    }

    /// What `tail` was at `time`, which the safe time has passed, unless it was empty.
    pub fn tail_at(
        &self,
        state: &dyn State,
        tail: Tail,
        time: Time,
    ) -> Result<Result<Option<Tail>, FsError>, KvError> {
        tails::at(state, tail, time)
    }

    /// The regions that have all of a file's blocks, as far as their chores tell, unless the file
    /// has no record.
    pub fn holders(
        &self,
        state: &dyn State,
        file: FileId,
    ) -> Result<Option<Vec<RegionId>>, KvError> {
        RECORDS.get(state, &file)?.map(|record| self.holders_of(state, &record)).transpose()
    }

    /// When a file was last purged here.
    pub fn last_purge(&self) -> Time {
        self.counts.last_purge
    }

    /// A batch of the files whose purge must be relayed to their homes. None is until a pass has read them.
    pub fn unrelayed(&self, state: &dyn State) -> Result<Vec<FileId>, KvError> {
        if self.is_reconciling() {
            return Ok(Vec::new());
        }
        batch_of(&UNRELAYED, state).collect()
    }

    /// Whether `file` can no longer be saved.
    pub(super) fn is_spent(&self, state: &dyn State, file: FileId) -> Result<bool, KvError> {
        Ok(self.is_fenced(state, file)?
            || (self.youngest.may_have_record(file) && RECORDS.get(state, &file)?.is_some()))
    }

    /// Whether `file` has no record, and can never get one.
    pub fn is_fenced(&self, state: &dyn State, file: FileId) -> Result<bool, KvError> {
        Ok(Some(file) <= self.counts.last_fenced
            && (Some(file) <= FENCED_UP_TO.load(state)? || FENCES.get(state, &file)?.is_some()))
    }

    pub(super) fn record(
        &mut self,
        state: &mut dyn State,
        time: Time,
        file: FileId,
        layout: Layout,
        regions: Option<Since<2, RegionSet>>,
    ) -> Result<(), KvError> {
        let may_be_fenced = Some(file) <= self.counts.last_fenced;
        assert!(
            !may_be_fenced || FENCES.get(state, &file)?.is_none(),
            "a fenced file is never saved"
        );
        self.youngest.add(file);
        self.broken.remove(&file);
        self.counts.last_recorded = self.counts.last_recorded.max(Some(file));
        let wanted = regions.map_or(RegionSet::ALL, Since::into_inner);
        assert!(wanted.contains(layout.origin), "a file is kept in the region that wrote it");
        let chore = self.add_copies(state, time, file, &layout, wanted);
        let placement = regions.map(|it| it.map(|regions| self.place(state, regions)));
        RECORDS.put(state, &file, &Record { layout, chore, placement });
        Ok(())
    }

    /// How many records and tails of files that are listed or restorable lack what a pass could not write again.
    pub fn broken(&self) -> u64 {
        self.broken.len() as u64
    }

    /// Whether records may be missing, and whether a pass is looking for them.
    pub fn progress(&self) -> Progress {
        self.progress
    }

    /// Whether a pass is needed or under way.
    pub(super) fn is_reconciling(&self) -> bool {
        self.progress != Progress::default()
    }

    pub(super) fn set_progress(&mut self, state: &mut dyn State, progress: Progress) {
        self.progress = progress;
        PROGRESS.put(state, &(), &progress);
    }

    /// Makes sure that the blocks of a file which some shard lists are not taken for abandoned.
    pub(super) fn keep_listed(
        &mut self,
        state: &mut dyn State,
        now: Time,
        (file, layout): ListedFile,
        locks: &Locks,
    ) -> Result<(), KvError> {
        let is_decided =
            RECORDS.get(state, &file)?.is_some() || FENCES.get(state, &file)?.is_some();
        if file.home() != self.shard || is_decided {
            return Ok(());
        }
        // An intent may be about to write the record, and a second one would queue its copies twice.
        match layout.filter(|_| locks.on(&Lock::Record(file)).is_none()) {
            Some(layout) => self.record(state, now, file, layout, None)?,
            None => {
                SPARED.put(state, &file, &());
                self.broken.insert(file);
            }
        }
        Ok(())
    }

    /// Reads what [`Files::keep_listed`] and [`Files::knows`] will. Nearly every file has a record, and needs no other row.
    pub(super) fn rehearse_finding(&self, state: &dyn State, id: FileId) -> Result<(), KvError> {
        if RECORDS.rehearse_absence(state, &id)? {
            FENCES.rehearse(state, &id)?;
            self.knows(state, id)?;
        }
        Ok(())
    }

    /// Whether the record or the tail that has this id is here, or stands for one that was lost.
    pub(super) fn knows(&self, state: &dyn State, id: FileId) -> Result<bool, KvError> {
        Ok(RECORDS.get(state, &id)?.is_some()
            || SPARED.get(state, &id)?.is_some()
            || tails::is_kept(state, id)?)
    }

    /// Purges a file that nothing owns any more, or notes that its home must.
    pub(super) fn let_go(
        &mut self,
        state: &mut dyn State,
        now: Time,
        file: &File,
    ) -> Result<(), KvError> {
        file.records().try_for_each(|id| self.let_go_of(state, now, id))
    }

    /// The same for one record or tail.
    pub(super) fn let_go_of(
        &mut self,
        state: &mut dyn State,
        now: Time,
        id: FileId,
    ) -> Result<(), KvError> {
        if id.home() == self.shard {
            return self.purge(state, now, id);
        }
        UNRELAYED.put(state, &(ONE_RUN, id), &());
        Ok(())
    }

    pub(super) fn begin_command(&mut self, being_shared: &SharedRecords) {
        if !Arc::ptr_eq(&self.being_shared, being_shared) {
            self.being_shared = being_shared.clone();
        }
        self.spans_purged = 0;
    }

    pub(super) fn any_deferred(&self, state: &dyn State) -> Result<bool, KvError> {
        Ok(!self.is_reconciling() && batch_of(&DEFERRED, state).next().transpose()?.is_some())
    }

    /// Goes on with the purges that were put off.
    pub(super) fn purge_deferred(
        &mut self,
        state: &mut dyn State,
        now: Time,
    ) -> Result<(), KvError> {
        for file in batch_of(&DEFERRED, state).collect::<Result<Vec<_>, _>>()? {
            DEFERRED.delete(state, &(ONE_RUN, file));
            self.purge(state, now, file)?;
        }
        Ok(())
    }

    /// Whether a record would stay if one of the files that have it were purged.
    pub fn is_kept(&self, state: &dyn State, record: FileId) -> Result<bool, KvError> {
        Ok(shares::has_several_holders(state, record)?
            || self.is_held(state, record)?
            || pins::is_pinned(state, record)?)
    }

    /// Goes on with the purging of tails.
    pub(super) fn prune_tails(&mut self, state: &mut dyn State, now: Time) -> Result<(), KvError> {
        for (record, is_shared) in tails::prune(state)? {
            if !is_shared || shares::give_up(state, record)? {
                self.purge(state, now, record)?;
            }
        }
        Ok(())
    }

    pub(super) fn relayed(&self, state: &mut dyn State, file: &FileId) {
        UNRELAYED.delete(state, &(ONE_RUN, *file));
    }

    /// Does `task`, and returns the files that it fenced.
    pub(super) fn upkeep(
        &mut self,
        state: &mut dyn State,
        now: Time,
        task: Task,
        locks: &Locks,
    ) -> Result<Vec<FileId>, KvError> {
        match task {
            Task::Done(region, finished) => self.finish_chores(state, now, region, finished)?,
            Task::Suspect(region, time) => self.note_suspicion(state, region, time),
            Task::Purge(files) => {
                files.into_iter().try_for_each(|file| self.purge(state, now, file))?
            }
            Task::Lost(region, chores) => {
                chores.into_iter().try_for_each(|chore| self.note_lost(state, region, chore))?;
            }
            Task::Found(files) => {
                for file in files {
                    if let Some(record) = RECORDS.get(state, &file)? {
                        self.note_found(state, &record)?;
                    }
                }
            }
            Task::Pin(files, at_most) => {
                files.into_iter().try_for_each(|file| pins::renew(state, now, file, at_most))?
            }
            Task::Fence(files) => return self.fence(state, files, locks),
            Task::GiveUp(file, ..) if file.born() > now + MAX_POSTDATING => {}
            Task::GiveUp(file, origin, spans) => {
                let fenced = self.fence(state, vec![file], locks)?;
                if fenced == [file] {
                    self.erase_abandoned(state, now, (file, origin), spans);
                }
                return Ok(fenced);
            }
        }
        Ok(Vec::new())
    }

    pub(super) fn any_stale_fence(&self, state: &dyn State, now: Time) -> Result<bool, KvError> {
        Ok(level::of(state)? < Level(2) && stale_fences(state, now).next().transpose()?.is_some())
    }

    /// The time of birth before which fences may go at `now`, if there are any such. No file that old can be saved after
    /// that, so it is well beyond `abandon_after`, and beyond [`MAY_BE_OPEN_FOR`] however short that setting is.
    pub fn droppable_fences(
        &self,
        state: &dyn State,
        now: Time,
        abandon_after: Duration,
    ) -> Result<Option<Time>, KvError> {
        let born_before = now - (abandon_after.max(MAY_BE_OPEN_FOR) / 4).saturating_mul(5);
        if born_before == Time::ZERO || self.counts.last_fenced <= FENCED_UP_TO.load(state)? {
            return Ok(None);
        }
        Ok(fences_before(state, born_before)?.next().transpose()?.map(|_| born_before))
    }

    /// Drops a batch of the fences of files that were born before that time.
    pub(super) fn drop_fences(
        &self,
        state: &mut dyn State,
        born_before: Time,
    ) -> Result<(), KvError> {
        let stale = fences_before(state, born_before)?.collect::<Result<_, _>>()?;
        replace_by_floor(state, stale)
    }

    pub(super) fn prune_fences(&self, state: &mut dyn State, now: Time) -> Result<(), KvError> {
        if level::of(state)? >= Level(2) {
            return Ok(());
        }
        let stale = stale_fences(state, now).collect::<Result<_, _>>()?;
        replace_by_floor(state, stale)
    }

    /// From level 2 on, the floor stands for the fences below it.
    fn add_fence(&mut self, state: &mut dyn State, file: FileId) -> Result<(), KvError> {
        if level::of(state)? < Level(2) || Some(file) > FENCED_UP_TO.load(state)? {
            FENCES.put(state, &file, &());
        }
        self.counts.last_fenced = self.counts.last_fenced.max(Some(file));
        Ok(())
    }

    fn fence(
        &mut self,
        state: &mut dyn State,
        files: Vec<FileId>,
        locks: &Locks,
    ) -> Result<Vec<FileId>, KvError> {
        let mut fenced = Vec::new();
        if self.progress.lost_after.is_some() {
            return Ok(fenced);
        }
        for file in files {
            // Only the home knows that there is no record, and an intent may be about to write one.
            let is_ours = file.home() == self.shard && locks.on(&Lock::Record(file)).is_none();
            if is_ours
                && RECORDS.get(state, &file)?.is_none()
                && SPARED.get(state, &file)?.is_none()
            {
                self.add_fence(state, file)?;
                COUNTS.put(state, &(), &self.counts);
                fenced.push(file);
            }
        }
        Ok(fenced)
    }

    pub(super) fn rehearse_dropping_fences(
        &self,
        state: &dyn State,
        born_before: Time,
    ) -> Result<(), KvError> {
        fences_before(state, born_before)?.try_for_each(|file| file.map(drop))
    }

    /// Reads what the purges of those of `files` will whose home this is.
    pub(super) fn rehearse_purges(
        &self,
        state: &dyn State,
        files: &[FileId],
    ) -> Result<(), KvError> {
        for &file in files.iter().filter(|file| file.home() == self.shard) {
            FENCED_UP_TO.rehearse(state, &())?;
            _ = (owners::has_had_two(state, file)?, self.is_kept(state, file)?);
            SPARED.rehearse(state, &file)?;
            survivors::rehearse(state, file)?;
            let Some(record) = RECORDS.get(state, &file)? else { continue };
            for region in self.all_regions() {
                let chore = record.chore_in(region).map(|number| (number, file));
                self.rehearse_finishing(state, region, chore.as_slice())?;
            }
        }
        Ok(())
    }

    /// Purges the record or the tail that has this id.
    fn purge(&mut self, state: &mut dyn State, now: Time, file: FileId) -> Result<(), KvError> {
        if self.spans_purged >= SPANS_PER_COMMAND
            || self.is_reconciling()
            || self.being_shared.contains_key(&file)
        {
            DEFERRED.put(state, &(ONE_RUN, file), &());
            return Ok(());
        }
        let has_had_two = owners::has_had_two(state, file)?;
        // Such a tail is never purged, and would be counted for ever.
        if has_had_two
            && self.broken.contains(&file)
            && tails::is_kept(state, file)?
            && level::of(state)? > Level::FIRST
        {
            SPARED.delete(state, &file);
            self.broken.remove(&file);
        }
        if has_had_two
            || pins::put_off_purge(state, now, file)?
            || holds::put_off_purge(state, file)?
            || shares::put_off_purge(state, file)?
        {
            return Ok(());
        }
        self.counts.last_purge = now;
        if SPARED.get(state, &file)?.is_some() {
            SPARED.delete(state, &file);
            self.broken.remove(&file);
        }
        let Some(record) = RECORDS.get(state, &file)? else {
            COUNTS.put(state, &(), &self.counts);
            self.note_survivors(state, file)?;
            return tails::purge(state, file);
        };
        RECORDS.delete(state, &file);
        survivors::forget(state, file)?;
        if now.since(file.born()) < MAY_BE_OPEN_FOR && level::of(state)? > Level::FIRST {
            self.add_fence(state, file)?;
        }
        self.spans_purged += record.layout.spans.len();
        for region in self.all_regions() {
            if let Some(number) = record.chore_in(region) {
                self.drop_chore(state, region, number, file)?;
            }
        }
        self.add_erasures(state, now, file, record.layout);
        Ok(())
    }
}

fn batch_of<'a>(
    files: &Table<(u64, FileId), ()>,
    state: &'a dyn State,
) -> impl Iterator<Item = Result<FileId, KvError>> + use<'a> {
    due_keys(files.queue(state, &ONE_RUN, &()), |_| true).map(|key| Ok(key?.1))
}

fn stale_fences(state: &dyn State, now: Time) -> impl Iterator<Item = Result<FileId, KvError>> {
    due_keys(FENCES.queue(state, &(), &()), move |file| file.born() + FENCE_KEPT_FOR < now)
}

/// The scan begins at the floor, past the store's tombstones.
fn fences_before(
    state: &dyn State,
    born_before: Time,
) -> Result<impl Iterator<Item = Result<FileId, KvError>>, KvError> {
    let fences = FENCES.queue(state, &(), &FENCED_UP_TO.load(state)?);
    Ok(due_keys(fences, move |file| file.born() < born_before).take(FENCES_PER_COMMAND))
}

/// `fences` are in order.
fn replace_by_floor(state: &mut dyn State, fences: Vec<FileId>) -> Result<(), KvError> {
    fences.iter().for_each(|file| FENCES.delete(state, file));
    if fences.last().copied() > FENCED_UP_TO.load(state)? {
        FENCED_UP_TO.put(state, &(), &fences.last().copied());
    }
    Ok(())
}

pub fn inspect_unrelayed(state: &dyn State, page: &mut Inspection) -> Result<(), KvError> {
    UNRELAYED.inspect(state, page, |(_, file), ()| Ok(Some(Row::Unrelayed(file))))
}

pub fn inspect(
    files: &Files,
    state: &dyn State,
    region: RegionId,
    page: &mut Inspection,
) -> Result<(), KvError> {
    inspect_unrelayed(state, page)?;
    DEFERRED.inspect(state, page, |(_, file), ()| Ok(Some(Row::Unrelayed(file))))?;
    remains::inspect(state, page)?;
    pins::inspect(state, page)?;
    holds::inspect(state, page)?;
    owners::inspect(state, page)?;
    RECORDS.inspect(state, page, |file, record| {
        let is_here = record.is_held_in(state, region)?;
        let is_lost = |number| chores::is_lost(state, region, number);
        let elsewhere = match is_here || record.chore_in(region).map_or(Ok(false), is_lost)? {
            true => Vec::new(),
            false => files.holders(state, file)?.unwrap_or_default(),
        };
        let is_let_go = shares::is_purge_due(state, file)? && !owners::has_had_two(state, file)?;
        Ok(Some(Row::Record { file, layout: record.layout, is_here, elsewhere, is_let_go }))
    })
}

pin_tables!(RECORDS, FENCES, COUNTS, PROGRESS, SPARED, FENCED_UP_TO, UNRELAYED, DEFERRED);
