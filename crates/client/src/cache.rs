//! The directories that paths led to. Servers check every use, against the moves of their own history.
//! So a path is kept only within one [`Era`].

use std::sync::Arc;
use std::sync::atomic::AtomicI8;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::fast::FixedState;
use parking_lot::Mutex;
use quick_cache::unsync::{Cache, DefaultLifecycle};
use quick_cache::{Equivalent, Weighter};
use tidewater_protocol::{DirId, Resolved, User};

use crate::path::Path;
use crate::rewind::Era;

/// About 90,000 directories at depth 6. Memory is taken only as it is needed.
const CAPACITY_BYTES: u64 = 16 << 20;

/// A read by path takes one request with or without the cache, and a miss costs it more than a hit saves. So once misses
/// outnumber hits by this many, only one such read in [`READS_PER_SAMPLE`] uses the cache, until one hits. Guesses.
const MAX_CREDIT: i8 = 16;
const READS_PER_SAMPLE: i8 = 64;

/// A read that would have needed the cache is worth this many misses. A guess: the main job has one in a hundred.
const CREDIT_FOR_NEED: i8 = 2;

pub(crate) struct PathCache {
    entries: Mutex<Cache<Key, (Era, Resolved), InBytes, FixedState>>,
    /// Hits less misses. Below zero it counts the reads until the next sample. Threads may lose each other's counts.
    credit: AtomicI8,
}

/// Permission to search is checked when a path is resolved, so each user has their own entries.
#[derive(PartialEq, Eq, Hash)]
struct Key(Arc<User>, DirId, Box<[u8]>);

/// Borrows the parts of a [`Key`], and hashes the same.
#[derive(Hash)]
struct Wanted<'a>(&'a User, DirId, &'a [u8]);

impl Equivalent<Key> for Wanted<'_> {
    fn equivalent(&self, key: &Key) -> bool {
        (self.0, self.1, self.2) == (&*key.0, key.1, &*key.2)
    }
}

#[derive(Clone)]
struct InBytes;

impl Weighter<Key, (Era, Resolved)> for InBytes {
    fn weight(&self, key: &Key, (_, dir): &(Era, Resolved)) -> u64 {
        (size_of::<(Key, Era, Resolved)>() + key.2.len() + size_of_val(&dir.via[..])) as u64
    }
}

impl Default for PathCache {
    fn default() -> PathCache {
        let (hasher, lifecycle) = (FixedState::default(), DefaultLifecycle::default());
        let entries = Mutex::new(Cache::with(CAPACITY_BYTES, InBytes, hasher, lifecycle));
        PathCache { entries, credit: MAX_CREDIT.into() }
    }
}

impl PathCache {
    /// Whether the next read by path should neither look here nor add anything.
    pub fn should_bypass(&self) -> bool {
        let credit = self.credit.load(Relaxed);
        if credit < 0 {
            self.credit.store(credit + 1, Relaxed);
        }
        credit < 0
    }

    pub fn count_hit(&self) {
        let credit = self.credit.load(Relaxed);
        if credit < MAX_CREDIT {
            self.credit.store(credit.max(0) + 1, Relaxed);
        }
    }

    pub fn count_miss(&self) {
        let credit = self.credit.load(Relaxed);
        self.credit.store(if credit > 0 { credit - 1 } else { 1 - READS_PER_SAMPLE }, Relaxed);
    }

    /// A read has come that takes a second request unless the cache has its directory.
    pub fn count_need(&self) {
        let credit = self.credit.load(Relaxed).max(0) + CREDIT_FOR_NEED;
        self.credit.store(credit.min(MAX_CREDIT), Relaxed);
    }

    /// The directory that `path` leads to as far as `end`.
    pub fn get(&self, era: Era, user: &User, path: &Path, end: usize) -> Option<Resolved> {
        let cache = self.entries.lock();
        let (learnt_in, dir) = cache.get(&Wanted(user, path.base, path.prefix(end)))?;
        (*learnt_in == era).then(|| dir.clone())
    }

    /// Keeps `dir`, unless the same path is known as of a later time.
    pub fn insert(&self, era: Era, user: &Arc<User>, path: &Path, end: usize, dir: Resolved) {
        let key = Key(user.clone(), path.base, path.prefix(end).into());
        let mut cache = self.entries.lock();
        if cache.peek(&key).is_none_or(|known| (known.0, known.1.at) <= (era, dir.at)) {
            cache.insert(key, (era, dir));
        }
    }

    pub fn remove(&self, user: &User, path: &Path, end: usize) {
        self.entries.lock().remove(&Wanted(user, path.base, path.prefix(end)));
    }
}
