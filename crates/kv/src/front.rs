//! What the cache holds of a run: all its rows up to some key, or to its end.
//!
//! The store steps over a tombstone for each deleted row until a compaction drops it, however few rows a scan returns.
//! A front is kept up to date by flushes, and a scan that gets to its end goes on from there and extends it. So
//! while a front is cached, no tombstone below its end is stepped over again.

use bytes::Bytes;
use smallvec::SmallVec;

use crate::layer::Change;
use crate::run::{Packer, Segment};
use crate::{KvError, Scan};

#[derive(Clone, Default)]
pub struct Front {
    /// In key order. None is empty. A flush copies only those that it changes.
    segments: SmallVec<[Segment; 1]>,
    /// The first key that it does not cover, unless it has the whole run.
    pub end: Option<Bytes>,
    /// Its size when a scan last extended it. Writes alone let it grow by one segment more.
    scanned_bytes: usize,
    /// See [`State::note`](crate::State::note).
    pub note: Option<Bytes>,
}

/// A row of a front: its segment, and its number there.
#[derive(Clone, Copy)]
pub struct Position(usize, usize);

impl Front {
    /// One that covers nothing yet.
    pub fn before(first: &[u8]) -> Front {
        Front { end: Some(Bytes::copy_from_slice(first)), ..Front::default() }
    }

    pub fn size_bytes(&self) -> usize {
        let rows: usize = self.segments.iter().map(Segment::size_bytes).sum();
        rows + self.note.as_ref().map_or(0, Bytes::len)
    }

    pub fn covers(&self, key: &[u8]) -> bool {
        self.end.as_ref().is_none_or(|end| key < end)
    }

    /// The value at a key that it covers.
    pub fn get(&self, key: &[u8]) -> Option<Bytes> {
        self.segments.get(self.segment_of(key))?.get(key)
    }

    /// The first row whose key is not below `key`.
    pub fn seek(&self, key: &[u8]) -> Position {
        let number = self.segment_of(key);
        Position(number, self.segments.get(number).map_or(0, |segment| segment.seek(key)))
    }

    pub fn next_row(&self, at: &mut Position) -> Option<(Bytes, Bytes)> {
        if at.1 == self.segments.get(at.0)?.rows() {
            *at = Position(at.0 + 1, 0);
        }
        let row = self.segments.get(at.0)?.row(at.1);
        at.1 += 1;
        Some(row)
    }

    pub fn rows_from(&self, key: &[u8]) -> usize {
        let Position(segment, row) = self.seek(key);
        self.segments[segment..].iter().map(Segment::rows).sum::<usize>() - row
    }

    /// About how much of its size is of the rows from `key` on.
    pub fn bytes_from(&self, key: &[u8]) -> usize {
        let Position(segment, row) = self.seek(key);
        let passed = self.segments.get(segment).map_or(0, |it| it.size_bytes() * row / it.rows());
        self.segments[segment..].iter().map(Segment::size_bytes).sum::<usize>() - passed
    }

    /// The same with one more segment, of the `rows` that the store has from its end on.
    pub fn extended(&self, rows: Scan, segment_bytes: usize) -> Result<Front, KvError> {
        let (mut packer, mut end) = (Packer::default(), None);
        for row in rows {
            let (key, value) = row?;
            packer.push(&key, &value);
            if packer.size_bytes() > segment_bytes {
                end = Some([&key[..], &[0]].concat().into());
                break;
            }
        }
        let segments = self.segments.iter().cloned().chain(packer.finish()).collect();
        let front = Front { segments, end, scanned_bytes: 0, note: self.note.clone() };
        Ok(Front { scanned_bytes: front.size_bytes(), ..front })
    }

    /// The front after `changes`, which come in key order.
    pub fn changed(&self, changes: &[Change], segment_bytes: usize) -> Front {
        let mut changes = &changes[..changes.partition_point(|(key, _)| self.covers(key))];
        let mut segments = SmallVec::<[Segment; 1]>::new();
        for number in 0..self.segments.len().max(1) {
            let next = self.segments.get(number + 1).map(Segment::first_key);
            let count = changes.partition_point(|&(key, _)| next.is_none_or(|next| key < next));
            let old = self.segments.get(number).cloned().unwrap_or_default();
            match changes.split_off(..count).unwrap_or_default() {
                [] => segments.extend(Some(old).filter(|it| it.rows() > 0)),
                own => segments.extend(old.changed(own).cut(segment_bytes)),
            }
        }
        let mut bytes = 0;
        let excess = segments.iter().position(|segment| {
            bytes += segment.size_bytes();
            bytes > self.scanned_bytes + segment_bytes
        });
        let end = excess.map(|number| Bytes::copy_from_slice(segments[number].first_key()));
        segments.truncate(excess.unwrap_or(usize::MAX));
        Front {
            segments,
            end: end.or(self.end.clone()),
            scanned_bytes: self.scanned_bytes,
            note: None,
        }
    }

    fn segment_of(&self, key: &[u8]) -> usize {
        let later = self.segments.get(1..).unwrap_or_default();
        later.partition_point(|segment| segment.first_key() <= key)
    }
}
