//! A shard's *part* of a snapshot: some pages of its manifest, and the holds on the files of this home.
//!
//! A part that is released ages as a removed file does, and pruning then drops it. So a reader that has
//! a file open, and a region that has not reached the deletion, lose nothing.

use serde::{Deserialize, Serialize};
use tidewater_kv::{KvError, State};
use tidewater_protocol::codec::Added;
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::{DirId, FileId, SnapshotId, Time};

use super::ONE_RUN;
use crate::manifest::Page;
use crate::shard::Files;
use crate::shard::files::holds;
use crate::table::{Cell, PRUNE_BATCH, Table};

const SUMMARY: Cell<Parts> = Table::new(b'5');
const PARTS: Table<SnapshotId, Part> = Table::new(b'+');
const PAGES: Table<(SnapshotId, u32), Page> = Table::new(b'6');

/// What each part holds, in the batches in which it came. Each has a random id.
const BATCHES: Table<(SnapshotId, u64), Vec<FileId>> = Table::new(b'8');

/// The parts that are released, by when they were.
const RELEASED: Table<(u64, Time, SnapshotId), ()> = Table::in_runs(b'-');

/// How many pages one command drops. It has to read them, and these are about a mebibyte.
const PRUNED_PAGES: usize = 16;

/// What a shard has of one snapshot.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// What it is kept for.
    pub phase: Phase,
    /// The number of its pages plus the ids of its batches, wrapping. It shows whether any was lost.
    pub checksum: u64,
}

/// What a part is kept for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// It takes pages and holds, and keeps the shard from pruning.
    Open,
    /// Its snapshot is complete.
    Kept,
    /// Its snapshot was gone at that time.
    Released(Time),
}

/// A change to a part. Each may come any number of times.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants describe their fields")]
pub enum PartStep {
    /// Begins it.
    Open,
    /// Stores the page of that number, if the part is open.
    Store(u32, Page),
    /// Holds the batch of that id, if the part is open. Its files are under those quotas.
    Hold(u64, Vec<FileId>, #[serde(default, with = "Added::<4006>")] Vec<DirId>),
    /// Its snapshot is complete.
    Keep,
    /// Its snapshot is gone.
    Release,
    /// Holds a `batch` after a restore, if the `pass` that began here then is still under way. If that pass
    /// `has_counted` the owners of these files, one that has none is purged with its last hold.
    HoldAgain { pass: Time, batch: u64, files: Vec<FileId>, has_counted: bool },
}

impl PartStep {
    /// The most files in one batch. The shard's writers wait for it, for about a millisecond.
    pub const MAX_HOLDS: usize = 256;

    /// What it adds to the [checksum](Part::checksum).
    pub fn checksum(&self) -> u64 {
        match self {
            PartStep::Store(..) => 1,
            PartStep::Hold(batch, ..) | PartStep::HoldAgain { batch, .. } => *batch,
            PartStep::Open | PartStep::Keep | PartStep::Release => 0,
        }
    }
}

/// What a shard keeps in memory of its parts.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Parts {
    /// Those that are open, each with since when.
    open: Vec<(SnapshotId, Time)>,
    /// How many are open or kept.
    unreleased: u64,
    /// When a phase last changed.
    changed: Time,
}

impl Parts {
    /// How many parts [`Parts::list`] gives at most.
    pub const PAGE: usize = 1024;

    pub(in crate::shard) fn load(state: &dyn State) -> Result<Parts, KvError> {
        SUMMARY.load(state)
    }

    /// When a phase last changed, unless all parts are released.
    pub fn last_change(&self) -> Option<Time> {
        (self.unreleased > 0).then_some(self.changed)
    }

    /// A page of the parts whose ids come after `after`.
    pub fn list(state: &dyn State, after: SnapshotId) -> Result<Vec<(SnapshotId, Part)>, KvError> {
        PARTS.scan(state, &(), &after.0.saturating_add(1)).take(Parts::PAGE).collect()
    }

    /// A page of a manifest, if it is here.
    pub fn page(state: &dyn State, id: SnapshotId, number: u32) -> Result<Option<Page>, KvError> {
        PAGES.get(state, &(id, number))
    }

    /// History must stay readable from this time on.
    pub(in crate::shard) fn earliest_instant(&self) -> Time {
        let opened = self.open.iter().map(|&(_, since)| since).min();
        opened.filter(|_| !planted::is(Bug::PruneUnderSnapshot)).unwrap_or(Time::MAX)
    }

    /// Returns whether the step was heeded.
    pub(in crate::shard) fn take_step(
        &mut self,
        state: &mut dyn State,
        files: &Files,
        now: Time,
        (id, step): (SnapshotId, PartStep),
    ) -> Result<bool, KvError> {
        let old = PARTS.get(state, &id)?;
        let is_open = old.is_some_and(|part| part.phase == Phase::Open);
        let mut part = old.unwrap_or(Part { phase: Phase::Open, checksum: 0 });
        let with_step = part.checksum.wrapping_add(step.checksum());
        match &step {
            PartStep::Open => {}
            PartStep::Keep => part.phase = Phase::Kept,
            PartStep::Release if matches!(part.phase, Phase::Released(_)) => {}
            PartStep::Release => part.phase = Phase::Released(now),
            PartStep::Store(..) | PartStep::Hold(..) if !is_open => return Ok(false),
            PartStep::HoldAgain { pass, .. } if files.progress().began != Some(*pass) => {
                return Ok(false);
            }
            PartStep::Store(number, _) if PAGES.get(state, &(id, *number))?.is_some() => {}
            PartStep::Hold(batch, ..) | PartStep::HoldAgain { batch, .. }
                if BATCHES.get(state, &(id, *batch))?.is_some() => {}
            PartStep::Store(number, page) => {
                PAGES.insert(state, &(id, *number), page);
                part.checksum = with_step;
            }
            PartStep::Hold(batch, held, _) | PartStep::HoldAgain { batch, files: held, .. } => {
                let quotas = if let PartStep::Hold(.., quotas) = &step { &quotas[..] } else { &[] };
                held.iter().try_for_each(|&file| holds::add(state, file, quotas))?;
                BATCHES.insert(state, &(id, *batch), held);
                part.checksum = with_step;
            }
        }
        if let PartStep::HoldAgain { pass, files, has_counted, .. } = step {
            part.phase = Phase::Kept;
            for file in files.into_iter().filter(|_| has_counted) {
                holds::note_if_unowned(state, pass, file)?;
            }
        }
        self.store(state, now, id, old.map(|it| it.phase), part);
        Ok(true)
    }

    /// Stores `part`, whose phase was `old`. One that is neither open nor has anything is dropped.
    fn store(
        &mut self,
        state: &mut dyn State,
        now: Time,
        id: SnapshotId,
        old: Option<Phase>,
        part: Part,
    ) {
        let new = Some(part.phase).filter(|&phase| phase == Phase::Open || part.checksum != 0);
        match new {
            Some(_) => PARTS.put(state, &id, &part),
            None => PARTS.delete(state, &id),
        }
        if old == new {
            return;
        }
        match old {
            Some(Phase::Released(time)) => RELEASED.delete(state, &(ONE_RUN, time, id)),
            Some(Phase::Open | Phase::Kept) => self.unreleased -= 1,
            None => {}
        }
        match new {
            Some(Phase::Released(time)) => RELEASED.put(state, &(ONE_RUN, time, id), &()),
            Some(Phase::Open | Phase::Kept) => self.unreleased += 1,
            None => {}
        }
        self.open.retain(|&(other, _)| other != id);
        self.open.extend((new == Some(Phase::Open)).then_some((id, now)));
        self.changed = now.max(self.changed.next());
        SUMMARY.put(state, &(), self);
    }

    pub(in crate::shard) fn first_released_by(
        state: &dyn State,
        time: Time,
    ) -> Result<Option<(Time, SnapshotId)>, KvError> {
        let first = RELEASED.queue(state, &ONE_RUN, &()).next().transpose()?;
        Ok(first.map(|((_, released, id), ())| (released, id)).filter(|it| it.0 <= time))
    }

    /// Drops a batch of the pages and holds of one part that was released by `until`.
    pub(in crate::shard) fn prune(
        &mut self,
        state: &mut dyn State,
        files: &mut Files,
        now: Time,
        until: Time,
    ) -> Result<(), KvError> {
        let Some((released, id)) = Parts::first_released_by(state, until)? else { return Ok(()) };
        let mut checksum = PARTS.get(state, &id)?.map_or(0, |part| part.checksum);
        let pages = PAGES.scan(state, &id, &()).take(PRUNED_PAGES);
        for key in pages.map(|row| Ok(row?.0)).collect::<Result<Vec<_>, KvError>>()? {
            PAGES.delete(state, &key);
            checksum = checksum.wrapping_sub(1);
        }
        let batches = BATCHES.scan(state, &id, &()).take(PRUNE_BATCH / PartStep::MAX_HOLDS);
        for (key, held) in batches.collect::<Result<Vec<_>, _>>()? {
            BATCHES.delete(state, &key);
            checksum = checksum.wrapping_sub(key.1);
            held.into_iter().try_for_each(|file| files.end_hold(state, now, file))?;
        }
        let phase = Phase::Released(released);
        self.store(state, now, id, Some(phase), Part { phase, checksum });
        Ok(())
    }
}

pin_tables!(SUMMARY, PARTS, PAGES, BATCHES, RELEASED);
