//! Which regions hold a record. Everything that asks that comes to [`Record::is_held_in`].
//!
//! A region holds a record if the record wants it, and the region's copy has left the queue. An empty queue alone says
//! nothing, since no copy is ever queued for a region that is not wanted. The wanted regions only grow, and each
//! *widening* is a chore with a number of its own.

use serde::{Deserialize, Serialize};
use tidewater_kv::{KvError, State};
use tidewater_protocol::codec::Since;
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::policy::{Copies, RegionSet};
use tidewater_protocol::txn::Fact;
use tidewater_protocol::{FileId, RegionId, Tail, Time};

use super::{Files, RECORDS, Record, chores, tails};
use crate::table::{Cell, Table};

/// Set once any record here has had a [`Placement`].
const HAS_PLACED: Cell<Since<2, ()>> = Table::new(b'/');

/// How many records, or extents, one read looks at. A shard is read under its lock.
const MAX_LOOKED_AT: usize = 256;

/// The regions that a record wants. A record without one wants all that the cluster was founded with.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Placement {
    /// Those that it was saved with. Their copies have the record's own number.
    first: RegionSet,
    /// Those that were added later, with the numbers of their copies.
    widenings: Vec<(RegionSet, u64)>,
}

/// Where to go on in a tail: a branch, and the end of an extent on it.
pub type TailCursor = (u64, u64);

/// Some records, and where the next page begins.
type RecordsPage<Cursor> = (Vec<FileId>, Option<Cursor>);

/// A record that lacks some regions, with how many spans it has.
pub type Narrow = (FileId, usize);

pub(super) fn has_placed(state: &dyn State) -> Result<bool, KvError> {
    Ok(HAS_PLACED.get(state, &())?.is_some())
}

impl Record {
    /// The number of the copy to `region`, unless that region is not wanted.
    pub(super) fn chore_in(&self, region: RegionId) -> Option<u64> {
        match self.placement.as_deref().filter(|it| !it.first.contains(region)) {
            Some(it) => it.widenings.iter().find(|it| it.0.contains(region)).map(|it| it.1),
            None => Some(self.chore),
        }
    }

    pub(super) fn is_held_in(&self, state: &dyn State, region: RegionId) -> Result<bool, KvError> {
        match self.chore_in(region) {
            Some(number) => Ok(!chores::is_queued(state, region, number)?),
            None => Ok(planted::is(Bug::TakeNoChoreForACopy)),
        }
    }

    fn wanted(&self) -> RegionSet {
        let Some(placement) = &self.placement else { return RegionSet::ALL };
        placement.widenings.iter().fold(placement.first, |all, it| all | it.0)
    }
}

impl Files {
    /// The placement of a new record that wants `regions`.
    pub(super) fn place(&mut self, state: &mut dyn State, regions: RegionSet) -> Placement {
        if !std::mem::replace(&mut self.has_placed, true) {
            HAS_PLACED.put(state, &(), &Since::in_base(()));
        }
        Placement { first: regions & self.all_regions().collect(), widenings: Vec::new() }
    }

    /// Whether any record here has ever wanted only some regions.
    pub fn has_placed(&self) -> bool {
        self.has_placed
    }

    /// Which regions want a file's blocks, and which have them all as far as their chores tell, unless it has no record.
    pub fn copies(&self, state: &dyn State, file: FileId) -> Result<Option<Copies>, KvError> {
        let Some(record) = RECORDS.get(state, &file)? else { return Ok(None) };
        let wanted = self.unretired().filter(|&it| record.chore_in(it).is_some()).collect();
        Ok(Some(Copies { wanted, held: self.holders_of(state, &record)? }))
    }

    /// Whether the record or the tail with this id may have been lost in a restore of this shard. It must not pass for purged.
    pub fn may_have_lost(&self, state: &dyn State, id: FileId) -> Result<bool, KvError> {
        Ok(self.broken.contains(&id)
            || (self.progress.lost_after.is_some() && !self.knows(state, id)?))
    }

    pub(super) fn holders_of(
        &self,
        state: &dyn State,
        record: &Record,
    ) -> Result<Vec<RegionId>, KvError> {
        let mut holders = Vec::new();
        for region in self.unretired() {
            holders.extend(record.is_held_in(state, region)?.then_some(region));
        }
        Ok(holders)
    }

    /// The regions that this shard has not logged as retired.
    pub fn unretired(&self) -> impl Iterator<Item = RegionId> {
        self.all_regions().filter(|&region| !self.is_retired(region))
    }

    /// The records of a page of `tail` from `offset` on, and where the next page begins.
    pub fn records_in(
        &self,
        state: &dyn State,
        tail: Tail,
        offset: u64,
    ) -> Result<Option<RecordsPage<u64>>, KvError> {
        let page = tails::page(state, tail, offset, MAX_LOOKED_AT)?;
        Ok(page.map(|page| (tail.records_on(&page).collect(), tail.goes_on_at(&page))))
    }

    /// The records of a page of the tail `id`, on all of its branches, and where the next page begins.
    pub fn records_on_branches(
        &self,
        state: &dyn State,
        id: FileId,
        from: TailCursor,
    ) -> Result<RecordsPage<TailCursor>, KvError> {
        tails::records_from(state, id, from, MAX_LOOKED_AT)
    }

    /// Whether `region` is not meant to store `file`. A replica that lacks the record may only be behind, and a copy
    /// that is wanted has its chore in any case.
    pub fn is_foreign(
        &self,
        state: &dyn State,
        region: RegionId,
        file: FileId,
    ) -> Result<bool, KvError> {
        Ok(self.has_placed
            && RECORDS.get(state, &file)?.is_none_or(|it| it.chore_in(region).is_none()))
    }

    /// The regions that any of these records wants, and those that all want, unless none has a placement.
    pub(crate) fn shared_regions(
        &self,
        state: &dyn State,
        records: &[(FileId, u64)],
    ) -> Result<Option<Fact>, KvError> {
        let (mut in_some, mut in_all) = (RegionSet::NONE, RegionSet::ALL);
        for (id, _) in records.iter().filter(|_| self.has_placed) {
            if let Some(record) = RECORDS.get(state, id)? {
                (in_some, in_all) = (in_some | record.wanted(), in_all & record.wanted());
            }
        }
        let fact = || Fact::SharedRegions(Since::in_base((in_some, in_all)));
        Ok((in_all != RegionSet::ALL).then(fact))
    }

    /// The record `id`, if it does not yet want all of `regions`.
    pub fn if_narrower(
        &self,
        state: &dyn State,
        id: FileId,
        regions: RegionSet,
    ) -> Result<Option<Narrow>, KvError> {
        let record = RECORDS.get(state, &id)?;
        let record = record.filter(|it| self.lacked_by(it, regions) != RegionSet::NONE);
        Ok(record.map(|it| (id, it.layout.spans.len())))
    }

    /// Those of a page of records that want none of `regions`, and where the next page begins.
    pub fn kept_outside(
        &self,
        state: &dyn State,
        regions: RegionSet,
        from: Option<FileId>,
    ) -> Result<(Vec<Narrow>, Option<FileId>), KvError> {
        let (mut found, mut spans) = (Vec::new(), 0);
        for row in RECORDS.scan(state, &(), &from) {
            let (id, record) = row?;
            if spans >= MAX_LOOKED_AT {
                return Ok((found, Some(id)));
            }
            spans += record.layout.spans.len().max(1);
            if record.wanted() & regions == RegionSet::NONE {
                found.push((id, record.layout.spans.len()));
            }
        }
        Ok((found, None))
    }

    /// Has the record `id` want `regions` too, unless it has been purged.
    pub(in crate::shard) fn widen(
        &mut self,
        state: &mut dyn State,
        now: Time,
        (id, regions): (FileId, RegionSet),
    ) -> Result<(), KvError> {
        let Some(mut record) = RECORDS.get(state, &id)? else { return Ok(()) };
        let added = self.lacked_by(&record, regions);
        if let Some(placement) = record.placement.as_mut().filter(|_| added != RegionSet::NONE) {
            let number = self.add_copies(state, now, id, &record.layout, added);
            placement.widenings.push((added, number));
            RECORDS.put(state, &id, &record);
        }
        Ok(())
    }

    fn lacked_by(&self, record: &Record, regions: RegionSet) -> RegionSet {
        (regions & self.all_regions().collect()) - record.wanted()
    }
}

pin_tables!(HAS_PLACED);
