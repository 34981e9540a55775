//! Every shard's part in snapshots: some pages of their manifests, and the pins of its own files.
//!
//! # Why a snapshot cannot lose a file
//!
//! 1. The `catalog` gives each attempt an id, and lists it as [`Building`].
//! 2. Every shard logs that list, and from then on prunes nothing that ended after the attempt began.
//! 3. Only then is the instant chosen. A file that is listed at that instant is owned by a version that
//!    ends later, on whichever shard the file has been moved to. So nothing purges it meanwhile.
//! 4. The subtree is read at the instant, and each file is pinned at its home.
//! 5. The catalog publishes the snapshot, if that attempt is still the one that it lists. Only that
//!    takes the attempt off the list, and lets pruning go on.
//!
//! Each step brings the list along, and a shard keeps the newest that it has seen. So a step that
//! comes late, or from a deposed leader, can neither stop pruning nor leave rows that nobody drops.

use serde::{Deserialize, Serialize};
use tidewater_protocol::inspect::Row;
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::{FileId, SnapshotId, Time};
use tidewater_store::{Fault, State};

use super::Shard;
use crate::Inspection;
use crate::manifest::Page;
use crate::table::{Cell, PRUNE_BATCH, Table};

const BUILDING: Cell<Building> = Table::new(b'5');
const PAGES: Table<(SnapshotId, u32), Page> = Table::new(b'6');

/// How many pages one command drops. It has to read them, and these are about a mebibyte.
const DROPPED_PAGES: usize = 16;

/// The attempts that the catalog had under way at one time.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Building {
    /// When the catalog last changed. Of two lists, the later is right.
    pub as_of: Time,
    /// Each with a time that its instant is not before.
    pub attempts: Vec<(SnapshotId, Time)>,
}

impl Building {
    pub(super) fn load(state: &dyn State) -> Result<Building, Fault> {
        BUILDING.load(state)
    }

    /// History must stay readable from this time on.
    pub(super) fn earliest_instant(&self) -> Time {
        let began = self.attempts.iter().map(|&(_, began)| began).min();
        began.filter(|_| !planted::is(Bug::PruneUnderSnapshot)).unwrap_or(Time::MAX)
    }

    fn has(&self, id: SnapshotId) -> bool {
        self.attempts.iter().any(|&(other, _)| other == id)
    }
}

/// What the catalog's leader asks of a shard. Each may come any number of times.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// Nothing but to take note of what is being built.
    Note,
    /// Stores the page of that number, if the attempt is still under way.
    Store(SnapshotId, u32, Page),
    /// Pins the batch of that number, if the attempt is still under way.
    Pin(SnapshotId, u32, Vec<FileId>),
    /// Drops some pages or pins. It is done when none is left.
    Drop(SnapshotId),
}

impl Step {
    /// The most files in one batch of pins: each costs about as much as a version that is pruned.
    pub const MAX_PINS: usize = PRUNE_BATCH;
}

impl Shard {
    /// When the catalog had last changed, as far as this shard has heard.
    pub fn heard_of_catalog(&self) -> Time {
        self.building.as_of
    }

    /// A page of a manifest, if it is here.
    pub fn manifest_page(
        &self,
        state: &dyn State,
        snapshot: SnapshotId,
        number: u32,
    ) -> Result<Option<Page>, Fault> {
        PAGES.get(state, &(snapshot, number))
    }

    /// Returns whether the step is done.
    pub(super) fn take_snapshot_step(
        &mut self,
        state: &mut dyn State,
        now: Time,
        building: Building,
        step: Step,
    ) -> Result<bool, Fault> {
        if building.as_of > self.building.as_of {
            BUILDING.put(state, &(), &building);
            self.building = building;
        }
        match step {
            Step::Note => {}
            Step::Store(id, ..) | Step::Pin(id, ..) if !self.building.has(id) => return Ok(false),
            Step::Store(id, number, page) => PAGES.put(state, &(id, number), &page),
            Step::Pin(id, number, files) => self.files.pin(state, (id, number), files)?,
            Step::Drop(id) => {
                assert!(!self.building.has(id), "what is dropped can gain no more rows");
                let pages = PAGES.scan(state, &id, &()).take(DROPPED_PAGES);
                let pages: Vec<_> = pages.map(|row| Ok(row?.0)).collect::<Result<_, Fault>>()?;
                pages.iter().for_each(|page| PAGES.delete(state, page));
                let had_pins = self.files.unpin(state, now, id)?;
                return Ok(!had_pins && pages.len() < DROPPED_PAGES);
            }
        }
        Ok(true)
    }
}

pub(super) fn inspect(state: &dyn State, page: &mut Inspection) -> Result<(), Fault> {
    PAGES.inspect(state, page, |(snapshot, _), _| Ok(Some(Row::ManifestPage(snapshot))))
}

pin_tables!(BUILDING, PAGES);
