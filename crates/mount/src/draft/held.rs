//! The bytes of a spool that are in memory. They stay in the pieces in which they were written, so an upload copies none.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::{Bytes, BytesMut};
use tokio::sync::OwnedSemaphorePermit;

/// A write that is shorter than this goes on the end of the piece before, up to the length of the kernel's longest.
const SHORT_BYTES: usize = 64 << 10;
const MAX_JOINED_BYTES: usize = 1 << 20;

/// What keeping a piece costs besides its bytes, roughly.
const PIECE_COST_BYTES: usize = 128;

/// By their offsets. No two overlap.
#[derive(Default)]
pub struct Held(BTreeMap<u64, Piece>);

pub struct Piece {
    pub bytes: Bytes,
    /// Its share of the mount's memory.
    memory: OwnedSemaphorePermit,
}

pub fn range_of(offset: u64, bytes: &[u8]) -> Range<u64> {
    offset..offset + bytes.len() as u64
}

/// What two ranges that overlap have in common.
pub fn common(a: &Range<u64>, b: &Range<u64>) -> Range<u64> {
    a.start.max(b.start)..a.end.min(b.end)
}

/// Where `range` lies in bytes that begin at `offset`.
pub fn within(offset: u64, range: &Range<u64>) -> Range<usize> {
    (range.start - offset) as usize..(range.end - offset) as usize
}

impl Held {
    /// How much memory to take for `len` bytes at `offset`.
    pub fn cost(&self, offset: u64, len: usize) -> u32 {
        (len + if self.end() == offset { 0 } else { PIECE_COST_BYTES }) as u32
    }

    /// Where the last piece ends.
    pub fn end(&self) -> u64 {
        self.0.last_key_value().map_or(0, |(&at, piece)| range_of(at, &piece.bytes).end)
    }

    /// Adds bytes that lie beyond all the others.
    pub fn push(&mut self, offset: u64, bytes: Bytes, memory: OwnedSemaphorePermit) {
        assert!(offset >= self.end(), "pieces do not overlap");
        let is_short = offset == self.end() && bytes.len() < SHORT_BYTES;
        let has_room = |last: &&mut Piece| {
            last.bytes.len() + bytes.len() <= MAX_JOINED_BYTES
                && std::sync::Arc::ptr_eq(last.memory.semaphore(), memory.semaphore())
        };
        match self.0.values_mut().next_back().filter(|it| is_short && has_room(it)) {
            Some(last) => {
                last.change(|own| own.extend_from_slice(&bytes));
                last.memory.merge(memory);
            }
            None => _ = self.0.insert(offset, Piece { bytes, memory }),
        }
    }

    /// Writes over what it has of that range, and adds nothing.
    pub fn patch(&mut self, offset: u64, bytes: &[u8]) {
        let range = range_of(offset, bytes);
        for (&at, piece) in self.0.range_mut(self.first_in(&range)..range.end) {
            let part = common(&range_of(at, &piece.bytes), &range);
            let new = &bytes[within(offset, &part)];
            piece.change(|own| own[within(at, &part)].copy_from_slice(new));
        }
    }

    /// What it has of `range`, in order, each with its offset.
    pub fn parts(&self, range: Range<u64>) -> impl Iterator<Item = (u64, Bytes)> {
        self.0.range(self.first_in(&range)..range.end).map(move |(&at, piece)| {
            let part = common(&range_of(at, &piece.bytes), &range);
            (part.start, piece.bytes.slice(within(at, &part)))
        })
    }

    /// Takes out the pieces for which `is_wanted` holds.
    pub fn take(&mut self, is_wanted: impl Fn(Range<u64>) -> bool) -> Vec<(u64, Piece)> {
        self.0.extract_if(.., |&at, piece| is_wanted(range_of(at, &piece.bytes))).collect()
    }

    pub fn truncate(&mut self, len: u64) {
        self.0.split_off(&len);
        if let Some((&at, last)) = self.0.iter_mut().next_back() {
            last.bytes.truncate((len - at) as usize);
        }
    }

    /// No piece that begins before this offset overlaps `range`, and no other ends before it.
    fn first_in(&self, range: &Range<u64>) -> u64 {
        let before = self.0.range(..range.start).next_back();
        let overlapping = before.filter(|(at, it)| range_of(**at, &it.bytes).end > range.start);
        overlapping.map_or(range.start, |(&at, _)| at)
    }
}

impl Piece {
    /// It is copied first if an upload has it too.
    fn change(&mut self, change: impl FnOnce(&mut BytesMut)) {
        let mut own = BytesMut::from(std::mem::take(&mut self.bytes));
        change(&mut own);
        self.bytes = own.freeze();
    }
}
