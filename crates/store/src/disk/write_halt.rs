//! Keeping fjall from halting writes for good.
//!
//! fjall halts a writer while its first level has 30 runs, but looks for something to compact only after
//! a flush. If that many pile up behind one long compaction, no flush follows it, and the writer waits
//! forever. So a writer that finds the level deep does the compacting itself.
//!
//! fjall also halts a writer while four memtables wait for a flush, even if its workers have died of an
//! error. So the writer waits here instead, where it hears of that.

use std::time::Duration;

use fjall::{AbstractTree, Database, Keyspace, PersistMode};

/// Up to five memtables may yet be flushed after the look, and fjall begins to stall writers at 20.
const MAX_RUNS: usize = 14;

/// The last write and this one may each seal another memtable after the look.
const MAX_SEALED: usize = 1;

/// A compaction that another thread has under way may keep this one from finding any.
const RETRY_AFTER: Duration = Duration::from_millis(10);

/// Returns once fjall will take one write without halting.
pub fn make_room(database: &Database, keys: &Keyspace) -> fjall::Result<()> {
    let is_deep = || keys.tree.l0_run_count() > MAX_RUNS;
    while is_deep() || keys.tree.sealed_memtable_count() > MAX_SEALED {
        // This fails if a worker has.
        database.persist(PersistMode::Buffer)?;
        if is_deep() {
            let unread = database.supervisor.snapshot_tracker.get_seqno_safe_to_gc();
            keys.tree.compact(keys.config.compaction_strategy.clone(), unread)?;
        }
        std::thread::sleep(RETRY_AFTER);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{DiskStore, Source, Store, Ward};

    #[test]
    fn a_write_goes_through_when_the_first_level_is_full_and_no_compaction_is_due() {
        let directory = tempfile::tempdir().unwrap();
        let store = DiskStore::open(Ward::new(directory.path().join("store")), 1 << 20).unwrap();
        // Flushes below fjall ask for no compaction.
        let tree = &store.tree.keys.tree;
        for _ in 0..30 {
            tree.insert("key", "old", store.database.supervisor.seqno.next());
            tree.flush_active_memtable(0).unwrap();
        }
        let (done, written) = std::sync::mpsc::channel();
        std::thread::spawn(move || {
            store.write(vec![("key".into(), Some("new".into()))], true).unwrap();
            done.send(store.get(b"key").unwrap())
        });
        assert_eq!(written.recv_timeout(Duration::from_secs(120)), Ok(Some("new".into())));
    }
}
