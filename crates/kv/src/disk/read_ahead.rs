//! Keeping the kernel from reading ahead in fjall's tables.
//!
//! It takes a read next to cached pages for part of a stream, and reads up to megabytes more. When a
//! store is larger than memory that happens all the time, and pushes out the pages that are wanted.
//! Compactions open the tables for themselves, and so still have read-ahead.

use std::fs::File;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use fjall::{AbstractTree, Keyspace};
use rustix::fs::{Advice, fadvise};

/// The version of the tree whose tables have been seen to.
pub struct ReadAhead(AtomicU64);

impl Default for ReadAhead {
    fn default() -> ReadAhead {
        ReadAhead(AtomicU64::new(u64::MAX))
    }
}

impl ReadAhead {
    /// Turns it off in any tables that are new. It only saves time, so failures are passed over.
    pub fn keep_off(&self, keys: &Keyspace) {
        let (tree, version) = (&keys.tree, keys.tree.current_version());
        if self.0.load(Relaxed) == version.id()
            || self.0.swap(version.id(), Relaxed) == version.id()
        {
            return;
        }
        let Some(open_files) = &tree.tree_config().descriptor_table else { return };
        for table in version.iter_tables() {
            let id = (tree.id(), table.id()).into();
            let open = || File::open(&*table.path).ok().map(Arc::new);
            if let Some(file) = open_files.access_for_table(&id).or_else(open) {
                let _ = fadvise(&file, 0, None, Advice::Random);
                open_files.insert_for_table(id, file);
            }
        }
    }
}
