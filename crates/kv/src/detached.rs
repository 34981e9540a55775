//! A copy of some rows, for a scan that is too slow to run under the overlay's lock.
//!
//! Counting rows does not bound a scan of the store. It also steps over the tombstones of deleted rows
//! until they are compacted away, and gives no sign of that. So a reader that expects many of them takes
//! a snapshot of the store, with the writes above it, and scans that on a thread that may block.

use std::sync::Arc;

use crate::layer::Layer;
use crate::overlay::covered;
use crate::stored::{Seen, Stored};
use crate::{KvError, Scan, Source, State, ValueRef, Write};

/// An overlay's rows for one id, as they were at one moment.
pub struct Detached {
    pub id: [u8; 8],
    pub dirty: Layer,
    pub flushing: Arc<Layer>,
    pub seen: Seen,
    pub snapshot: Arc<dyn Source>,
    /// The overlay's view of the store as it is now.
    pub stored: Arc<Stored>,
}

impl Detached {
    fn check(&self, key: &[u8]) {
        assert!(key[1..].starts_with(&self.id), "only the rows of one id were copied");
    }
}

impl State for Detached {
    fn get(&self, key: &[u8]) -> Result<Option<ValueRef<'_>>, KvError> {
        self.check(key);
        match self.dirty.get(key).or_else(|| self.flushing.get(key)) {
            Some(value) => Ok(value.map(ValueRef::from)),
            None => Ok(self.snapshot.get(&self.stored.whole_key(key))?.map(ValueRef::from)),
        }
    }

    fn get_in_memory(&self, _: &[u8]) -> Option<Option<ValueRef<'_>>> {
        None
    }

    /// This also extends the run's front, so that the next scan of it needs no copy.
    fn scan(&self, from: &[u8], to: &[u8]) -> Scan<'_> {
        self.check(from);
        let stored = self.stored.scan_run(&*self.snapshot, self.seen.clone(), from, to);
        covered(stored, [&self.flushing, &self.dirty], from, Some(to))
    }

    fn write(&mut self, _: &[u8], _: Write) {
        unreachable!("a copy is only read");
    }
}
