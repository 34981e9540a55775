//! Which keys may have been written since the tables that the reader knows were made.
//!
//! Those are in fjall's memtables, or in newer tables. A search of a memtable's skip list misses the processor's cache at
//! nearly every step, and is nearly always in vain, since what was written lately is cached above the store.

use std::sync::Arc;

use super::filter::Filter;
use super::stem::{Stem, hash_of};

/// A filter takes about this many keys, in 256 KiB. A memtable has one to four times as many.
const KEYS_PER_FILTER: usize = 1 << 16;

/// The oldest come first.
#[derive(Default)]
pub struct RecentKeys(Vec<Generation>);

struct Generation {
    filter: Arc<Filter>,
    keys: usize,
    /// The serial number of the last write whose keys it has.
    last_write: u64,
}

/// Where the keys of one write are to be noted, before any of them is written.
pub struct Notes(Arc<Filter>);

impl Notes {
    pub fn add(&self, key: &[u8]) {
        self.0.add(hash_of(key));
        self.0.add(Stem::of(key).hash());
    }
}

impl RecentKeys {
    /// Nothing is known of the keys of the writes up to `last_write`.
    pub fn unknown_until(last_write: u64) -> RecentKeys {
        let filter = Arc::new(Filter::saturated());
        RecentKeys(vec![Generation { filter, keys: KEYS_PER_FILTER, last_write }])
    }

    /// Makes room for the write with that `serial` number, which has so many `keys`.
    pub fn begin_write(&mut self, serial: u64, keys: usize) -> Notes {
        if self.0.last().is_none_or(|last| last.keys + keys > KEYS_PER_FILTER) {
            let filter = Arc::new(Filter::with_capacity(2 * keys.max(KEYS_PER_FILTER)));
            self.0.push(Generation { filter, keys: 0, last_write: serial });
        }
        let last = self.0.last_mut().expect("one has been pushed");
        (last.keys, last.last_write) = (last.keys + keys, serial);
        Notes(last.filter.clone())
    }

    /// The reader's tables now have the writes up to `serial`.
    pub fn forget_until(&mut self, serial: u64) {
        self.0.retain(|it| it.last_write > serial);
    }

    /// `hash` is that of a key or of a stem.
    pub fn may_contain(&self, hash: u64) -> bool {
        self.0.iter().any(|it| it.filter.may_contain(hash))
    }
}
