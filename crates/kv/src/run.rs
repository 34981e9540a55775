//! Runs: rows that belong together, and are cached together.
//!
//! With a whole run in memory, neither a scan nor the search for a key that is absent needs the store.

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::fast::FixedState;
use tidewater_buffers::prefetch;

use crate::layer::Change;

/// A key whose first byte has this bit is in a run, with all the keys that have the same first
/// nine bytes.
pub const IN_RUN: u8 = 0x80;

/// How the keys of one run begin: a byte, and then eight more.
pub type Head = [u8; 9];

/// What a row takes beyond its key and its value.
const ROW_OVERHEAD_BYTES: usize = size_of::<u16>() + size_of::<Place>();

/// How many fingerprints a search passes over at a time.
const STRIDE: usize = 64;

/// The head of the run that `key` is in, if it is in one.
pub fn head_of(key: &[u8]) -> Option<Head> {
    key.first_chunk().copied().filter(|head: &Head| head[0] & IN_RUN != 0)
}

/// Whether `key` is the head of a run, and no more.
pub fn is_head(key: &[u8]) -> bool {
    head_of(key).is_some_and(|head| head.len() == key.len())
}

/// Consecutive rows of a run, packed in key order.
#[derive(Clone, Default)]
pub struct Segment {
    /// A short hash of each key. Going through these touches less memory than a binary search does.
    fingerprints: Arc<[u16]>,
    places: Arc<[Place]>,
    bytes: Bytes,
}

/// Where a row's key begins, where its value does, and where that ends.
#[derive(Clone, Copy)]
struct Place([u32; 3]);

impl Place {
    fn key(self) -> Range<usize> {
        self.0[0] as usize..self.0[1] as usize
    }

    fn value(self) -> Range<usize> {
        self.0[1] as usize..self.0[2] as usize
    }
}

fn fingerprint_of(key: &[u8]) -> u16 {
    FixedState::default().hash_one(key) as u16
}

impl Segment {
    pub fn rows(&self) -> usize {
        self.places.len()
    }

    pub fn first_key(&self) -> &[u8] {
        &self.bytes[self.places[0].key()]
    }

    pub fn size_bytes(&self) -> usize {
        self.bytes.len() + self.places.len() * ROW_OVERHEAD_BYTES
    }

    pub fn get(&self, key: &[u8]) -> Option<Bytes> {
        prefetch(&self.fingerprints[..self.rows().min(4 * STRIDE)]);
        prefetch(&self.places[..self.rows().min(STRIDE)]);
        let wanted = fingerprint_of(key);
        for (fingerprints, places) in
            self.fingerprints.chunks(STRIDE).zip(self.places.chunks(STRIDE))
        {
            // Unlike `any`, this has no branch, so the compiler compares many at once.
            if fingerprints
                .iter()
                .fold(false, |is_there, fingerprint| is_there | (*fingerprint == wanted))
            {
                let mut alike = fingerprints
                    .iter()
                    .zip(places)
                    .filter(|(fingerprint, _)| **fingerprint == wanted);
                if let Some((_, place)) = alike.find(|(_, place)| self.bytes[place.key()] == *key) {
                    return Some(self.bytes.slice(place.value()));
                }
            }
        }
        None
    }

    /// The number of the first row whose key is not below `key`.
    pub fn seek(&self, key: &[u8]) -> usize {
        self.places.partition_point(|place| self.bytes[place.key()] < *key)
    }

    pub fn row(&self, number: usize) -> (Bytes, Bytes) {
        let place = self.places[number];
        (self.bytes.slice(place.key()), self.bytes.slice(place.value()))
    }

    /// Its rows in pieces of about `segment_bytes`, if it has twice that. No piece is empty.
    pub fn cut(self, segment_bytes: usize) -> impl Iterator<Item = Segment> {
        let rows = self.rows().div_ceil((self.size_bytes() / segment_bytes.max(1)).max(1)).max(1);
        (0..self.rows()).step_by(rows).filter_map(move |first| {
            if rows == self.rows() {
                return Some(self.clone());
            }
            let mut packer = Packer::default();
            packer.copy(&self, first..self.rows().min(first + rows));
            packer.finish()
        })
    }

    /// The rows after `changes`, which come in key order.
    pub fn changed(&self, changes: &[Change]) -> Segment {
        let added = changes.iter().filter_map(|&(key, value)| Some(key.len() + value?.len()));
        let (rows, bytes) = (self.places.len() + added.clone().count(), added.sum::<usize>());
        let (fingerprints, places) = (Vec::with_capacity(rows), Vec::with_capacity(rows));
        let bytes = Vec::with_capacity(self.bytes.len() + bytes);
        let (mut packer, mut next) = (Packer { fingerprints, places, bytes }, 0);
        for &(key, value) in changes {
            let at = self.seek(key);
            packer.copy(self, next..at);
            let is_replaced = self.places.get(at).is_some_and(|old| self.bytes[old.key()] == *key);
            next = at + usize::from(is_replaced);
            value.inspect(|value| packer.push(key, value));
        }
        packer.copy(self, next..self.places.len());
        packer.finish().unwrap_or_default()
    }
}

/// A segment that is being put together, in key order.
#[derive(Default)]
pub struct Packer {
    fingerprints: Vec<u16>,
    places: Vec<Place>,
    bytes: Vec<u8>,
}

impl Packer {
    pub fn size_bytes(&self) -> usize {
        self.bytes.len() + self.places.len() * ROW_OVERHEAD_BYTES
    }

    pub fn push(&mut self, key: &[u8], value: &[u8]) {
        let ends = [0, key.len(), key.len() + value.len()];
        self.fingerprints.push(fingerprint_of(key));
        self.places.push(Place(ends.map(|end| (self.bytes.len() + end) as u32)));
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(value);
    }

    fn copy(&mut self, run: &Segment, rows: Range<usize>) {
        let places = &run.places[rows.clone()];
        let (Some(first), Some(last)) = (places.first(), places.last()) else { return };
        let (from, to) = (first.0[0], self.bytes.len() as u32);
        self.fingerprints.extend_from_slice(&run.fingerprints[rows]);
        self.places.extend(places.iter().map(|place| Place(place.0.map(|at| at - from + to))));
        self.bytes.extend_from_slice(&run.bytes[first.key().start..last.value().end]);
    }

    /// The segment, unless it has no rows.
    pub fn finish(self) -> Option<Segment> {
        let Packer { fingerprints, places, bytes } = self;
        // An allocator may keep the spare room of a vector that shrinks, and a copy has none.
        let bytes = if bytes.capacity() > bytes.len() * 9 / 8 { bytes.clone() } else { bytes };
        (!places.is_empty()).then(|| Segment {
            fingerprints: fingerprints.into(),
            places: places.into(),
            bytes: bytes.into(),
        })
    }
}
