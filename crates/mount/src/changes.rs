//! Which names this mount has changed since some moment. Names share counters, so it errs towards yes.

use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use crate::inodes::Place;

const COUNTERS: usize = 4096;

/// How many changes there had been at some moment.
#[derive(Clone, Copy, Default)]
pub struct Stamp(u64);

pub struct Changes {
    count: AtomicU64,
    /// The number of the last change to any of the names that hash here.
    latest: Vec<AtomicU64>,
    hasher: RandomState,
}

impl Changes {
    pub fn new() -> Changes {
        let latest = (0..COUNTERS).map(|_| AtomicU64::new(0)).collect();
        Changes { count: AtomicU64::new(0), latest, hasher: RandomState::new() }
    }

    pub fn stamp(&self) -> Stamp {
        Stamp(self.count.load(SeqCst))
    }

    /// Must come after the cluster has made the change, and before the kernel is told.
    pub fn note(&self, place: &Place) {
        self.counter(place).fetch_max(self.count.fetch_add(1, SeqCst) + 1, SeqCst);
    }

    pub fn may_include(&self, place: &Place, since: Stamp) -> bool {
        self.counter(place).load(SeqCst) > since.0
    }

    fn counter(&self, place: &Place) -> &AtomicU64 {
        &self.latest[self.hasher.hash_one(place) as usize % COUNTERS]
    }
}
