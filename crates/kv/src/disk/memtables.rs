//! Freeing fjall's old memtables where no reader waits for it.
//!
//! fjall lets go of them under the lock that every read takes, and freeing one takes some 30 ms.
//! So the last reference to each is kept here.

use std::sync::Arc;

use fjall::{AbstractTree, Keyspace};
use parking_lot::Mutex;

/// fjall does not export the type of a memtable.
#[derive(Default)]
pub struct Memtables(Mutex<Vec<Arc<dyn Send + Sync>>>);

impl Memtables {
    /// Holds on to the one that is being written, and frees those that fjall has done with.
    pub fn tend(&self, keys: &Keyspace) {
        let active: Arc<dyn Send + Sync> = keys.tree.active_memtable();
        let mut held = self.0.lock();
        held.retain(|memtable| Arc::strong_count(memtable) > 1);
        if !held.iter().any(|memtable| Arc::ptr_eq(memtable, &active)) {
            held.push(active);
        }
    }
}

#[cfg(test)]
mod tests {
    use fjall::{Database, KeyspaceCreateOptions};

    use super::*;

    #[test]
    fn a_memtable_outlives_fjalls_use_of_it_until_the_next_tending() {
        let (directory, memtables) = (tempfile::tempdir().unwrap(), Memtables::default());
        let database = Database::builder(&directory).open().unwrap();
        let keys = database.keyspace("keys", KeyspaceCreateOptions::default).unwrap();
        let first = Arc::downgrade(&keys.tree.active_memtable());
        memtables.tend(&keys);
        memtables.tend(&keys);
        for _ in 0..100 {
            if first.strong_count() > 1 {
                keys.insert("key", "value").unwrap();
                keys.rotate_memtable_and_wait().unwrap();
            }
        }
        assert_eq!(first.strong_count(), 1);
        memtables.tend(&keys);
        assert_eq!(first.strong_count(), 0);
    }
}
