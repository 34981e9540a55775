//! Which names and directories this mount has changed since some moment. They share counters, so it errs towards yes.

use std::hash::{BuildHasher, Hash, RandomState};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Instant;

use tidewater_client::DirId;

use crate::inodes::Place;

const COUNTERS: usize = 4096;

/// A moment just before the cluster was asked something. The answer is at least as new as that.
#[derive(Clone, Copy)]
pub struct Stamp {
    /// How many changes there had been.
    changes: u64,
    pub at: Instant,
}

impl Stamp {
    /// For what the cluster was not asked about: any change may have come after it.
    pub fn before_all_changes() -> Stamp {
        Stamp { changes: 0, at: Instant::now() }
    }

    pub fn or_later(self, other: Stamp) -> Stamp {
        Stamp { changes: self.changes.max(other.changes), at: self.at.max(other.at) }
    }
}

pub struct Changes {
    count: AtomicU64,
    /// The number of the last change to any of the names and directories that hash here.
    latest: Vec<AtomicU64>,
    hasher: RandomState,
}

impl Changes {
    pub fn new() -> Changes {
        let latest = (0..COUNTERS).map(|_| AtomicU64::new(0)).collect();
        Changes { count: AtomicU64::new(0), latest, hasher: RandomState::new() }
    }

    pub fn stamp(&self) -> Stamp {
        Stamp { changes: self.count.load(SeqCst), at: Instant::now() }
    }

    /// Must come after the cluster has made the change, and before the kernel is told.
    pub fn note(&self, place: &Place) {
        self.advance(place);
        self.note_directory(place.dir);
    }

    /// The same, for a change to a directory's attributes.
    pub fn note_directory(&self, dir: DirId) {
        self.advance(dir);
    }

    pub fn may_include(&self, place: &Place, since: Stamp) -> bool {
        self.counter(place).load(SeqCst) > since.changes
    }

    /// Whether the directory's attributes or any of its entries may have changed.
    pub fn may_include_directory(&self, dir: DirId, since: Stamp) -> bool {
        self.counter(dir).load(SeqCst) > since.changes
    }

    fn advance(&self, what: impl Hash) {
        self.counter(what).fetch_max(self.count.fetch_add(1, SeqCst) + 1, SeqCst);
    }

    fn counter(&self, what: impl Hash) -> &AtomicU64 {
        &self.latest[self.hasher.hash_one(what) as usize % COUNTERS]
    }
}
