//! Each region's queue of copies and erasures, and what keeps it bounded while the region is away.
//!
//! There is at most one copy for each record, since a purge drops it. So copies are never given up:
//! they are also the only note of which of its wanted regions lack a file. Erasures could pile up without limit,
//! so the old ones *expire*, and the region is told to sweep its disks instead. A region that is
//! retired gets no more chores, and all that it has expire.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use serde::{Deserialize, Serialize};
use tidewater_kv::{KvError, State};
use tidewater_protocol::codec::Since;
use tidewater_protocol::policy::RegionSet;
use tidewater_protocol::upkeep::{ChoreKind, Finished, ReplicationTask};
use tidewater_protocol::{FileId, Layout, NumberedSpan, RegionId, Time};

use super::recent_chores::RecentChores;
use super::{COUNTS, Files, Record, SPANS_PER_COMMAND};
use crate::table::Table;

/// The most chores that one read steps over, or one command expires. A guess, lower than other
/// batches because a chore has a whole layout in it.
const MAX_SCANNED: usize = 256;

const CHORES: Table<(RegionId, u64), ReplicationTask> = Table::new(b'c');
const QUEUES: Table<RegionId, Stored> = Table::new(b'Q');

/// What is known about one region's chores as a whole.
#[derive(Debug)]
pub struct Queue {
    stored: Stored,
    /// Where readers last found the first chore, the first copy, and the first chore that has not been passed over
    /// by expiry. Starting there saves stepping over what the store has yet to compact away. Applying relies on `first`
    /// too, so no reader of the chores may be a rehearsal, to which rows on the disk look absent.
    first: AtomicU64,
    first_copy: AtomicU64,
    first_unexpired: AtomicU64,
    recent: RecentChores,
}

impl Queue {
    fn new(stored: Stored, next_chore: u64) -> Queue {
        let (first, first_copy, first_unexpired) = Default::default();
        let recent = RecentChores::starting_at(next_chore);
        Queue { stored, first, first_copy, first_unexpired, recent }
    }
}

/// It seldom changes, unlike the counts.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Stored {
    /// No erasure is left below this number.
    expired_below: u64,
    /// When an erasure last expired.
    erasures_dropped: Time,
    /// How many chores are [`ChoreKind::CopyLost`].
    lost_files: u64,
    is_retired: bool,
    /// The latest time of a [`Task::Suspect`](tidewater_protocol::upkeep::Task::Suspect).
    suspected: Time,
    /// As in [`RecordPage`](tidewater_protocol::losses::RecordPage).
    copied_late: Time,
}

pub fn load_queues(
    state: &dyn State,
    regions: usize,
    next_chore: u64,
) -> Result<Vec<Queue>, KvError> {
    let load = |index| {
        let region = RegionId(index as u8);
        let stored = QUEUES.get(state, &region)?.unwrap_or_default();
        let first = CHORES.scan(state, &region, &()).next().transpose()?;
        let first = first.map_or(next_chore, |((_, number), _)| number).into();
        Ok(Queue { first, ..Queue::new(stored, next_chore) })
    };
    (0..regions).map(load).collect()
}

pub fn is_queued(state: &dyn State, region: RegionId, number: u64) -> Result<bool, KvError> {
    Ok(CHORES.get(state, &(region, number))?.is_some())
}

/// Whether `region` has found that no region has the blocks that this chore is to copy.
pub fn is_lost(state: &dyn State, region: RegionId, number: u64) -> Result<bool, KvError> {
    Ok(CHORES.get(state, &(region, number))?.is_some_and(|it| it.kind == ChoreKind::CopyLost))
}

impl Files {
    /// The chores of `region`, from number `from` on.
    pub fn chores<'a>(
        &'a self,
        state: &'a dyn State,
        region: RegionId,
        from: u64,
    ) -> impl Iterator<Item = Result<ReplicationTask, KvError>> + use<'a> {
        let queue = self.queues.get(usize::from(region.0));
        let first = queue.map(|queue| &queue.first);
        let known = first.map_or(0, |first| first.load(Relaxed));
        let recent = queue.and_then(|queue| queue.recent.since(from.max(known)));
        let stored = recent.is_none().then(|| CHORES.scan(state, &region, &from.max(known)));
        let stored = stored.into_iter().flatten().map(|row| Ok(row?.1));
        let mut rows =
            recent.into_iter().flatten().map(|it| Ok((**it).clone())).chain(stored).peekable();
        if let Some(first) = first.filter(|_| from <= known) {
            match rows.peek() {
                Some(Ok(chore)) => first.store(chore.number, Relaxed),
                Some(Err(_)) => {}
                None => first.store(self.counts.next_chore, Relaxed),
            }
        }
        rows
    }

    /// The number that the next chore will have.
    pub fn next_chore(&self) -> u64 {
        self.counts.next_chore
    }

    /// For each region, the bytes that it has yet to copy. Lost files are not counted.
    pub fn backlog_bytes(&self) -> &[u64] {
        &self.counts.backlog_bytes
    }

    /// How many files `region` cannot copy, because no region has them.
    pub fn lost_files(&self, region: RegionId) -> u64 {
        self.queue(region).stored.lost_files
    }

    /// When erasures that `region` had not done last expired, or zero.
    pub fn erasures_dropped(&self, region: RegionId) -> Time {
        self.queue(region).stored.erasures_dropped
    }

    /// The time that a report of `region` must name to count.
    pub fn suspected(&self, region: RegionId) -> Time {
        self.queue(region).stored.suspected
    }

    pub(super) fn copied_late(&self, region: RegionId) -> Time {
        self.queue(region).stored.copied_late
    }

    /// The numbers from the first chore that `region` may still have to copy, up to the next chore.
    pub fn uncopied(&self, state: &dyn State, region: RegionId) -> Result<Range<u64>, KvError> {
        let (first_copy, end) = (&self.queue(region).first_copy, self.counts.next_chore);
        if self.counts.backlog_bytes[usize::from(region.0)] == 0 {
            first_copy.store(end, Relaxed);
            return Ok(end..end);
        }
        for chore in batch(self.chores(state, region, first_copy.load(Relaxed))) {
            let chore = chore?;
            first_copy.fetch_max(chore.number, Relaxed);
            if chore.kind == ChoreKind::Copy {
                break;
            }
        }
        Ok(first_copy.load(Relaxed)..end)
    }

    /// When the file was saved, if chore `number` is a copy that `region` is waited for to make.
    pub fn copy_since(
        &self,
        state: &dyn State,
        region: RegionId,
        number: u64,
    ) -> Result<Option<Time>, KvError> {
        let chore = self.counted_chore(state, region, number)?;
        Ok(chore.filter(|chore| chore.kind == ChoreKind::Copy).map(|chore| chore.since))
    }

    /// Whether expiry has any chore to look at that was queued by `time`.
    pub fn any_chore_due(&self, state: &dyn State, time: Time) -> Result<bool, KvError> {
        for region in self.all_regions() {
            let first = self.unexpired(state, region).next().transpose()?;
            let number = first.as_ref().map_or(self.counts.next_chore, |chore| chore.number);
            self.queue(region).first_unexpired.fetch_max(number, Relaxed);
            if first.is_some_and(|chore| self.is_due(region, &chore, time)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Looks at a batch of each region's chores that were queued by `time`, and drops the erasures.
    pub(in crate::shard) fn expire_chores(
        &mut self,
        state: &mut dyn State,
        now: Time,
        time: Time,
    ) -> Result<(), KvError> {
        for region in self.all_regions() {
            let is_due =
                |it: &Result<_, _>| it.as_ref().map_or(true, |it| self.is_due(region, it, time));
            let due = batch(self.unexpired(state, region)).take_while(is_due);
            let mut due: Vec<_> =
                due.map(|it| it.map(|it| (it.number, it.kind))).collect::<Result<_, _>>()?;
            let Some(&(last, _)) = due.last() else { continue };
            due.retain(|&(_, kind)| kind == ChoreKind::Erase || self.is_retired(region));
            due.iter().for_each(|&(number, _)| self.delete_chore(state, region, number));
            self.change_queue(state, region, |queue| {
                queue.expired_below = last + 1;
                if !due.is_empty() {
                    queue.erasures_dropped = now;
                }
            });
        }
        Ok(())
    }

    fn is_due(&self, region: RegionId, chore: &ReplicationTask, time: Time) -> bool {
        chore.since <= time || self.is_retired(region)
    }

    /// Whether this shard has logged that `region` is retired.
    pub fn is_retired(&self, region: RegionId) -> bool {
        self.queues.get(usize::from(region.0)).is_none_or(|queue| queue.stored.is_retired)
    }

    pub(in crate::shard) fn retire(&mut self, state: &mut dyn State, region: RegionId) {
        if !self.is_retired(region) {
            self.queues[usize::from(region.0)] =
                Queue::new(Stored::default(), self.counts.next_chore);
            self.change_queue(state, region, |queue| queue.is_retired = true);
            self.counts.backlog_bytes[usize::from(region.0)] = 0;
            COUNTS.put(state, &(), &self.counts);
        }
    }

    fn unexpired<'a>(
        &'a self,
        state: &'a dyn State,
        region: RegionId,
    ) -> impl Iterator<Item = Result<ReplicationTask, KvError>> + use<'a> {
        let Queue { stored, first_unexpired, .. } = self.queue(region);
        self.chores(state, region, stored.expired_below.max(first_unexpired.load(Relaxed)))
    }

    /// Queues a copy for each of `regions` but the file's origin, and returns the number that they share.
    pub(super) fn add_copies(
        &mut self,
        state: &mut dyn State,
        since: Time,
        file: FileId,
        layout: &Layout,
        regions: RegionSet,
    ) -> u64 {
        let (number, kind) = (self.counts.next_chore, ChoreKind::Copy);
        let chore =
            ReplicationTask { number, since, file, kind, layout: layout.clone(), abandoned: None };
        self.queue_in(state, chore, |region| region != layout.origin && regions.contains(region));
        number
    }

    /// Queues an erasure for every region. One that was not wanted may have stored the file for a reader.
    pub(super) fn add_erasures(
        &mut self,
        state: &mut dyn State,
        since: Time,
        file: FileId,
        layout: Layout,
    ) {
        let (number, kind) = (self.counts.next_chore, ChoreKind::Erase);
        let chore = ReplicationTask { number, since, file, kind, layout, abandoned: None };
        self.queue_in(state, chore, |_| true);
    }

    /// Has the `origin` of `file` erase `spans`. The file must be fenced, or have a record that has none of them.
    pub(in crate::shard) fn erase_abandoned(
        &mut self,
        state: &mut dyn State,
        since: Time,
        (file, origin): (FileId, RegionId),
        spans: Since<2, Vec<NumberedSpan>>,
    ) {
        let layout = Layout { origin, crc: 0, spans: spans.iter().map(|it| it.span).collect() };
        let abandoned = Some(spans.map(|all| all.iter().map(|it| it.number).collect()));
        let (number, kind) = (self.counts.next_chore, ChoreKind::Erase);
        let chore = ReplicationTask { number, since, file, kind, layout, abandoned };
        self.queue_in(state, chore, |region| region == origin);
    }

    fn queue_in(
        &mut self,
        state: &mut dyn State,
        chore: ReplicationTask,
        is_for: impl Fn(RegionId) -> bool,
    ) {
        let (number, chore) = (chore.number, &Arc::new(chore));
        assert_eq!(number, self.counts.next_chore, "chores are queued in order");
        for region in self.all_regions() {
            if !self.is_retired(region) && is_for(region) {
                CHORES.insert(state, &(region, number), chore);
                self.counts.backlog_bytes[usize::from(region.0)] += bytes_to_copy(chore);
                self.queues[usize::from(region.0)].recent.add(chore);
            }
        }
        self.counts.next_chore += 1;
        COUNTS.put(state, &(), &self.counts);
    }

    pub(super) fn note_suspicion(&mut self, state: &mut dyn State, region: RegionId, time: Time) {
        if !self.is_retired(region) && time > self.suspected(region) {
            self.change_queue(state, region, |queue| queue.suspected = time);
        }
    }

    /// Drops the chores of a report, unless their region may have lost blocks since it read them.
    pub(super) fn finish_chores(
        &mut self,
        state: &mut dyn State,
        now: Time,
        region: RegionId,
        Finished { chores, suspected, late_after }: Finished,
    ) -> Result<(), KvError> {
        if self.is_retired(region) || suspected != self.suspected(region) {
            return Ok(());
        }
        let mut any_late = false;
        for (number, file) in chores {
            let is_copy = |kind| kind != ChoreKind::Erase;
            let dropped = self.drop_chore(state, region, number, file)?;
            any_late |= dropped.is_some_and(is_copy) && now.since(file.born()) > late_after;
        }
        if any_late {
            self.change_queue(state, region, |queue| queue.copied_late = now);
        }
        Ok(())
    }

    /// Reads what dropping `chores` will.
    pub(in crate::shard) fn rehearse_finishing(
        &self,
        state: &dyn State,
        region: RegionId,
        chores: &[(u64, FileId)],
    ) -> Result<(), KvError> {
        chores.iter().try_for_each(|it| self.counted_chore(state, region, it.0).map(drop))
    }

    /// Returns the chore's kind, if there was such a chore.
    pub(super) fn drop_chore(
        &mut self,
        state: &mut dyn State,
        region: RegionId,
        number: u64,
        file: FileId,
    ) -> Result<Option<ChoreKind>, KvError> {
        let chore = self.counted_chore(state, region, number)?;
        let Some(chore) = chore.filter(|chore| chore.file == file) else { return Ok(None) };
        self.delete_chore(state, region, number);
        self.leave_backlog(state, region, &chore);
        if chore.kind == ChoreKind::CopyLost {
            self.change_queue(state, region, |queue| queue.lost_files -= 1);
        }
        Ok(Some(chore.kind))
    }

    pub(super) fn note_lost(
        &mut self,
        state: &mut dyn State,
        region: RegionId,
        (number, file): (u64, FileId),
    ) -> Result<(), KvError> {
        let chore = self.counted_chore(state, region, number)?;
        if let Some(chore) = chore.filter(|it| it.file == file && it.kind == ChoreKind::Copy) {
            self.leave_backlog(state, region, &chore);
            self.change_queue(state, region, |queue| queue.lost_files += 1);
            self.change_chore(
                state,
                region,
                ReplicationTask { kind: ChoreKind::CopyLost, ..Arc::unwrap_or_clone(chore) },
            );
        }
        Ok(())
    }

    pub(super) fn note_found(
        &mut self,
        state: &mut dyn State,
        record: &Record,
    ) -> Result<(), KvError> {
        for region in self.all_regions() {
            let Some(number) = record.chore_in(region) else { continue };
            let chore = self.counted_chore(state, region, number)?;
            if let Some(chore) = chore.filter(|chore| chore.kind == ChoreKind::CopyLost) {
                let chore =
                    ReplicationTask { kind: ChoreKind::Copy, ..Arc::unwrap_or_clone(chore) };
                self.counts.backlog_bytes[usize::from(region.0)] += bytes_to_copy(&chore);
                COUNTS.put(state, &(), &self.counts);
                self.change_queue(state, region, |queue| queue.lost_files -= 1);
                self.queue(region).first_copy.fetch_min(number, Relaxed);
                self.change_chore(state, region, chore);
            }
        }
        Ok(())
    }

    /// A retired region's chores are in no count, and only wait to expire.
    fn counted_chore(
        &self,
        state: &dyn State,
        region: RegionId,
        number: u64,
    ) -> Result<Option<Arc<ReplicationTask>>, KvError> {
        // A purge asks for the copies of its file, which were nearly always done long ago.
        if self.is_retired(region) || number < self.queue(region).first.load(Relaxed) {
            return Ok(None);
        }
        match self.queue(region).recent.since(number) {
            Some(mut recent) => Ok(recent.next().filter(|chore| chore.number == number).cloned()),
            None => Ok(CHORES.get(state, &(region, number))?.map(Arc::new)),
        }
    }

    fn delete_chore(&mut self, state: &mut dyn State, region: RegionId, number: u64) {
        self.queues[usize::from(region.0)].recent.remove(number);
        CHORES.delete(state, &(region, number));
    }

    fn change_chore(&mut self, state: &mut dyn State, region: RegionId, chore: ReplicationTask) {
        self.queues[usize::from(region.0)].recent.forget_through(chore.number);
        CHORES.put(state, &(region, chore.number), &chore);
    }

    fn leave_backlog(&mut self, state: &mut dyn State, region: RegionId, chore: &ReplicationTask) {
        self.counts.backlog_bytes[usize::from(region.0)] -= bytes_to_copy(chore);
        COUNTS.put(state, &(), &self.counts);
    }

    /// Every region that the cluster has ever had.
    pub(in crate::shard) fn all_regions(&self) -> impl Iterator<Item = RegionId> + use<> {
        (0..self.queues.len()).map(|index| RegionId(index as u8))
    }

    fn queue(&self, region: RegionId) -> &Queue {
        &self.queues[usize::from(region.0)]
    }

    fn change_queue(
        &mut self,
        state: &mut dyn State,
        region: RegionId,
        change: impl FnOnce(&mut Stored),
    ) {
        let stored = &mut self.queues[usize::from(region.0)].stored;
        change(stored);
        QUEUES.put(state, &region, stored);
    }
}

/// As many of `chores` as one read or command should look at. It is at least two, so that one who
/// begins at the last of the batch before gets further.
fn batch(
    chores: impl Iterator<Item = Result<ReplicationTask, KvError>>,
) -> impl Iterator<Item = Result<ReplicationTask, KvError>> {
    chores.take(MAX_SCANNED).scan(0, |spans, chore| {
        let has_room = *spans <= SPANS_PER_COMMAND;
        *spans += chore.as_ref().map_or(0, |chore| chore.layout.spans.len());
        has_room.then_some(chore)
    })
}

fn bytes_to_copy(chore: &ReplicationTask) -> u64 {
    if chore.kind == ChoreKind::Copy { chore.layout.size() } else { 0 }
}

pin_tables!(CHORES, QUEUES);
