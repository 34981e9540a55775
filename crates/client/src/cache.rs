//! The directories that paths led to. Nothing here needs to be right: servers check every use.

use std::sync::Arc;

use foldhash::fast::FixedState;
use parking_lot::Mutex;
use quick_cache::unsync::{Cache, DefaultLifecycle};
use quick_cache::{Equivalent, Weighter};
use tidewater_protocol::{DirId, Resolved, User};

use crate::path::Path;

/// About 90,000 directories at depth 6. Memory is taken only as it is needed.
const CAPACITY_BYTES: u64 = 16 << 20;

pub(crate) struct PathCache(Mutex<Cache<Key, Resolved, InBytes, FixedState>>);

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

impl Weighter<Key, Resolved> for InBytes {
    fn weight(&self, key: &Key, dir: &Resolved) -> u64 {
        (size_of::<(Key, Resolved)>() + key.2.len() + size_of_val(&dir.via[..])) as u64
    }
}

impl Default for PathCache {
    fn default() -> PathCache {
        let (hasher, lifecycle) = (FixedState::default(), DefaultLifecycle::default());
        PathCache(Mutex::new(Cache::with(CAPACITY_BYTES, InBytes, hasher, lifecycle)))
    }
}

impl PathCache {
    /// The directory that `path` leads to as far as `end`.
    pub fn get(&self, user: &User, path: &Path, end: usize) -> Option<Resolved> {
        self.0.lock().get(&Wanted(user, path.base, path.prefix(end))).cloned()
    }

    /// Keeps `dir`, unless the same path is known as of a later time.
    pub fn insert(&self, user: &Arc<User>, path: &Path, end: usize, dir: Resolved) {
        let key = Key(user.clone(), path.base, path.prefix(end).into());
        let mut cache = self.0.lock();
        if cache.peek(&key).is_none_or(|known| known.at <= dir.at) {
            cache.insert(key, dir);
        }
    }

    pub fn clear(&self) {
        self.0.lock().clear();
    }

    pub fn remove(&self, user: &User, path: &Path, end: usize) {
        self.0.lock().remove(&Wanted(user, path.base, path.prefix(end)));
    }
}
