//! Which names this mount has changed since some moment. Names share counters, so it errs towards yes.

use std::hash::{BuildHasher, Hash, RandomState};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Instant;

use tidewater_client::DirId;

use crate::inodes::Place;

const COUNTERS: usize = 1 << 16;

/// How many changes there had been at some moment.
#[derive(Clone, Copy, Default)]
pub struct Stamp(u64);

/// When a question was sent.
#[derive(Clone, Copy)]
pub struct Asked {
    pub at: Instant,
    pub stamp: Stamp,
}

impl Asked {
    pub fn now(changes: &Changes) -> Asked {
        Asked { at: Instant::now(), stamp: changes.stamp() }
    }
}

/// What an answer is about.
#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Subject {
    /// What is under that name.
    Name(Place),
    /// Its attributes and its listing.
    Directory(DirId),
}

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
        self.note_about(&Subject::Name(place.clone()));
        self.note_about(&Subject::Directory(place.dir));
    }

    pub fn note_about(&self, subject: &Subject) {
        self.counter_of(subject).fetch_max(self.count.fetch_add(1, SeqCst) + 1, SeqCst);
    }

    pub fn may_concern(&self, subject: &Subject, since: Stamp) -> bool {
        self.counter_of(subject).load(SeqCst) > since.0
    }

    pub fn may_include(&self, place: &Place, since: Stamp) -> bool {
        self.counter(place).load(SeqCst) > since.0
    }

    fn counter_of(&self, subject: &Subject) -> &AtomicU64 {
        match subject {
            Subject::Name(place) => self.counter(place),
            Subject::Directory(dir) => self.counter(dir),
        }
    }

    fn counter(&self, key: &impl Hash) -> &AtomicU64 {
        &self.latest[self.hasher.hash_one(key) as usize % COUNTERS]
    }
}
