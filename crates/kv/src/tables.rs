//! Which of a machine's tables the store has no row of. A *table* is all the keys that have the same first byte.
//!
//! Many are empty in nearly every cluster, yet must be asked about each file that is purged. Each answer would cost a
//! search of the store, and a place in the cache of rows.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};

/// A bit for each table. One that has neither has yet to be looked at.
#[derive(Default)]
pub struct Tables {
    found_empty: [AtomicU64; 4],
    has_had_rows: [AtomicU64; 4],
    /// Those of which the cache has ever been given a single row.
    was_cached: [AtomicU64; 4],
}

fn has(bits: &[AtomicU64; 4], tag: u8) -> bool {
    bits[usize::from(tag / 64)].load(Acquire) & 1 << (tag % 64) != 0
}

fn set(bits: &[AtomicU64; 4], tag: u8) {
    if !has(bits, tag) {
        bits[usize::from(tag / 64)].fetch_or(1 << (tag % 64), Release);
    }
}

impl Tables {
    pub fn is_empty(&self, tag: u8) -> bool {
        has(&self.found_empty, tag) && !has(&self.has_had_rows, tag)
    }

    pub fn is_known(&self, tag: u8) -> bool {
        has(&self.found_empty, tag) || has(&self.has_had_rows, tag)
    }

    /// A table that has had a row never counts as empty again, so the order of the notes does not matter.
    pub fn note(&self, tag: u8, has_rows: bool) {
        set(if has_rows { &self.has_had_rows } else { &self.found_empty }, tag);
    }

    /// Must come before a row of the table enters the cache.
    pub fn note_cached(&self, tag: u8) {
        set(&self.was_cached, tag);
    }

    /// Whether the cache may have a row of the table. Half of the rows of a flush are history, which is seldom read.
    pub fn may_be_cached(&self, tag: u8) -> bool {
        has(&self.was_cached, tag)
    }
}
