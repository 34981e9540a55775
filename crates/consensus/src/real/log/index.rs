//! What the frames of the log add up to: the header, the records, and the place of each entry.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use tidewater_protocol::{GroupId, HashMap};

use super::frame::{Change, Frame, Place, Sequence, Summary};
use crate::{GroupWrite, LogWrite, Recovered};

/// No group's log comes near this length.
const MAX_ENTRIES: u64 = 1 << 26;

/// Room for this many places is kept, however short a group's log has become.
const IDLE_CAPACITY: usize = 4096;

#[derive(Default)]
pub struct Index {
    header: Option<Bytes>,
    groups: HashMap<GroupId, Group>,
}

#[derive(Default)]
struct Group {
    record: Bytes,
    first_index: u64,
    /// There are gaps only during recovery: where the segments of entries that were cut later are gone, and
    /// where there is damage.
    places: VecDeque<Option<Place>>,
}

impl Index {
    /// Describes a write. With `is_complete` that includes the groups which it does not change.
    pub fn summary(&self, write: &LogWrite, is_complete: bool) -> Summary {
        let mut changes: Vec<_> = write.groups.iter().map(|it| self.change(it)).collect();
        if is_complete {
            let changed: BTreeSet<_> = write.groups.iter().map(|it| it.group).collect();
            let others = self.groups.iter().filter(|(group, _)| !changed.contains(group));
            changes.extend(others.map(|(&group, it)| Change {
                group,
                record: it.record.clone(),
                indexes: it.indexes(),
                added: 0,
            }));
        }
        Summary { header: write.header.clone(), changes }
    }

    fn change(&self, write: &GroupWrite) -> Change {
        let old = self.groups.get(&write.group).filter(|it| !write.clear && !it.places.is_empty());
        let (old, added) = (old.map(Group::indexes), write.entries.len() as u64);
        let new = write.entries.first().map(|first| first.index..first.index + added);
        let start = old.as_ref().or(new.as_ref()).map_or(0, |it| it.start).max(write.first_index);
        let end = new.or(old).map_or(0, |it| it.end).max(start);
        Change { group: write.group, record: write.record.clone(), indexes: start..end, added }
    }

    /// Takes in a frame that starts at `offset` in its segment, unless it makes no sense.
    pub fn add(&mut self, frame: Frame, offset: u64) -> Option<()> {
        let mut places = frame.places(offset);
        self.header = Some(frame.summary.header);
        for Change { group, record, indexes, added } in frame.summary.changes {
            let group = self.groups.entry(group).or_default();
            group.record = record;
            group.keep(&indexes)?;
            for index in indexes.end.checked_sub(added)?..indexes.end {
                let place = places.next()?;
                if let Some(at) = index.checked_sub(indexes.start) {
                    group.places[at as usize] = Some(place);
                }
            }
        }
        Some(())
    }

    /// Cuts each group's log after the last entry that it lacks, and returns the indexes of those.
    pub fn cut_gaps(&mut self) -> Vec<(GroupId, u64)> {
        let cut = |(&group, it): (&GroupId, &mut Group)| {
            let last = it.first_index + it.places.iter().rposition(Option::is_none)? as u64;
            it.keep(&(last + 1..it.indexes().end)).map(|()| (group, last))
        };
        self.groups.iter_mut().filter_map(cut).collect()
    }

    pub fn recovered(&self, is_cut_short: bool) -> Recovered {
        let records = self.groups.iter().map(|(&group, it)| (group, it.record.clone()));
        Recovered { header: self.header.clone(), records: records.collect(), is_cut_short }
    }

    pub fn place(&self, group: GroupId, index: u64) -> Option<Place> {
        let group = self.groups.get(&group)?;
        *group.places.get(index.checked_sub(group.first_index)? as usize)?
    }

    /// For each group that has entries, the first and the last segment that they are in.
    pub fn extents(&self) -> impl Iterator<Item = (Sequence, Sequence)> {
        let extent =
            |it: &Group| Some(((*it.places.front()?)?.sequence, (*it.places.back()?)?.sequence));
        self.groups.values().filter_map(extent)
    }

    /// Each group's last entry in the segments up to `sequence`, if it has any there.
    pub fn last_entries_through(&self, sequence: Sequence) -> Vec<(GroupId, u64)> {
        let is_old = |place: &Option<Place>| place.is_some_and(|it| it.sequence <= sequence);
        let last = |(&group, it): (&GroupId, &Group)| {
            Some((group, it.first_index + it.places.partition_point(is_old).checked_sub(1)? as u64))
        };
        self.groups.iter().filter_map(last).collect()
    }
}

impl Group {
    fn indexes(&self) -> Range<u64> {
        self.first_index..self.first_index + self.places.len() as u64
    }

    /// Makes its places those of `indexes`. A log begins earlier than it did only if it was cleared.
    fn keep(&mut self, indexes: &Range<u64>) -> Option<()> {
        let length = indexes.end.checked_sub(indexes.start).filter(|&it| it <= MAX_ENTRIES)?;
        let cut = indexes.start.checked_sub(self.first_index).unwrap_or(u64::MAX);
        self.places.drain(..self.places.len().min(cut as usize));
        self.places.resize(length as usize, None);
        if self.places.capacity() > IDLE_CAPACITY.max(4 * self.places.len()) {
            self.places.shrink_to(2 * self.places.len());
        }
        self.first_index = indexes.start;
        Some(())
    }
}
