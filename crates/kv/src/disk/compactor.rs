//! The threads that compact in place of fjall's, by the [plan](super::plan), and the writers' waits for them.
//!
//! fjall halts a writer while its first level has 30 runs or four memtables wait for a flush, and goes on
//! halting it if its workers have died of an error. So a writer waits here before it gets that far, and
//! hears of any error.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use bytes::Bytes;
use fjall::{AbstractTree, Database, Keyspace, PersistMode};
use parking_lot::Mutex;

use super::plan::{Aim, FIRST_LEVEL_TABLES, MIN_TABLE_BYTES, plan};
use super::reader::Reader;
use super::usage::{live_bytes, look};
use crate::Room;

/// As many as fjall would have. Each but the first works only with room for this share of the store more,
/// which is two of its largest steps.
const MAX_THREADS: usize = 3;
const THREAD_SHARE: u64 = 5;

/// Others can fill the disk, so an idle thread looks at it this often.
const LOOK_EVERY: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_millis(10);

/// Up to five memtables may yet be flushed after a writer's look, and fjall begins to stall writers at 20.
const MAX_RUNS: usize = 14;

/// The last write and this one may each seal another memtable after the look.
const MAX_SEALED: usize = 1;

/// The first level is merged whole. So a memtable takes at most this share of the free room, which keeps
/// [`MAX_RUNS`] of them under half of it, but this much in any case.
const MEMTABLE_SHARE: u64 = 32;
const MIN_MEMTABLE_BYTES: u64 = 2 << 20;

/// Writing a store anew leaves this much for the memtables that are yet to be flushed.
const REWRITE_MARGIN_BYTES: u64 = 4 * MIN_MEMTABLE_BYTES;

/// Bulk writes wait for compactions while the upper levels take this share of the free room. A guess.
const UPPER_SHARE: u64 = 2;

/// Fewer tombstones than this share of the keys are not worth a compaction of their own. A guess.
const TOMBSTONE_SHARE: u64 = 200;

/// Under load there is always more to compact, so reclaiming ends after this long at the latest. A guess.
const RECLAIM_TIMEOUT: Duration = Duration::from_secs(600);

/// A snapshot of which nothing has been written for this long waits for no tombstones. A guess.
const WAIT_TIMEOUT: Duration = Duration::from_secs(600);

/// fjall looks for versions that nobody reads whenever so many snapshots have been closed.
const SNAPSHOTS_PER_LOOK: usize = 10_000;

pub struct Compactor {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
}

struct Shared {
    database: Database,
    keys: Keyspace,
    reader: Arc<Reader>,
    /// As of the last step or full memtable. It is locked only to be cloned or replaced.
    room: Mutex<Arc<Room>>,
    /// How much of the disk writers may yet take while the store is written anew.
    spare_bytes: Mutex<Option<u64>>,
    aim: Mutex<Aim>,
    last_bulk_write: Mutex<Instant>,
    /// The last version of the tree in which there was nothing to do.
    idle_version: AtomicU64,
    /// How many threads are looking for a step, or taking one.
    busy: AtomicU64,
    /// Set by an error, and when the store closes.
    has_ended: AtomicBool,
}

impl Compactor {
    /// One that has no threads, for a store that is only read.
    pub fn idle(
        database: &Database,
        keys: &Keyspace,
        reader: &Arc<Reader>,
    ) -> fjall::Result<Compactor> {
        let shared = Shared {
            database: database.clone(),
            keys: keys.clone(),
            reader: reader.clone(),
            room: Mutex::new(Arc::new(look(keys)?)),
            spare_bytes: Mutex::default(),
            aim: Mutex::new(Aim::Usual),
            last_bulk_write: Mutex::new(Instant::now()),
            idle_version: u64::MAX.into(),
            busy: 0.into(),
            has_ended: false.into(),
        };
        Ok(Compactor { shared: Arc::new(shared), threads: Vec::new() })
    }

    pub fn start(
        database: &Database,
        keys: &Keyspace,
        reader: &Arc<Reader>,
    ) -> fjall::Result<Compactor> {
        let mut compactor = Compactor::idle(database, keys, reader)?;
        let cores = thread::available_parallelism().map_or(1, usize::from);
        for rank in 0..(cores - 1).clamp(1, MAX_THREADS) as u64 {
            let shared = compactor.shared.clone();
            let builder = thread::Builder::new().name("compactor".into());
            compactor.threads.push(builder.spawn(move || shared.work(rank))?);
        }
        Ok(compactor)
    }

    pub fn room(&self) -> Arc<Room> {
        let room = self.shared.room.lock().clone();
        match self.shared.has_ended.load(SeqCst) {
            true => Arc::new(Room { size_bytes: room.size_bytes, ..Room::default() }),
            false => room,
        }
    }

    pub fn end(&self) {
        self.shared.has_ended.store(true, SeqCst);
        self.wake();
    }

    /// Returns once fjall will take one write without halting.
    pub fn admit_write(&self) -> fjall::Result<()> {
        let Shared { keys, room, spare_bytes, .. } = &*self.shared;
        let most_bytes = MIN_MEMTABLE_BYTES.max(self.room().free_bytes / MEMTABLE_SHARE);
        let bytes = keys.tree.active_memtable().size();
        if bytes > most_bytes {
            keys.rotate_memtable()?;
            // Each row goes to the journal and to a table.
            spare_bytes.lock().iter_mut().for_each(|it| *it = it.saturating_sub(2 * bytes));
            // Writers can use up a small disk's reserve between two looks of an idle thread.
            let now = Arc::new(look(keys)?);
            *room.lock() = now;
        }
        if keys.l0_table_count() >= FIRST_LEVEL_TABLES.into() {
            self.wake();
        }
        self.wait_while(|| {
            keys.tree.l0_run_count() > MAX_RUNS
                || keys.tree.sealed_memtable_count() > MAX_SEALED
                || *spare_bytes.lock() == Some(0)
        })
    }

    /// Returns once compactions have given back what room they should before much more is written.
    pub fn admit_bulk(&self) -> fjall::Result<()> {
        let Shared { keys, idle_version, last_bulk_write, .. } = &*self.shared;
        *last_bulk_write.lock() = Instant::now();
        self.shared.change_aim(Aim::Usual, Aim::Wait);
        self.wait_while(|| {
            let version = keys.tree.current_version();
            let sizes: Vec<_> = version.iter_levels().map(|level| level.size()).collect();
            idle_version.load(SeqCst) != version.id()
                && sizes.iter().rev().skip(1).sum::<u64>() > self.room().free_bytes / UPPER_SHARE
        })
    }

    /// Drops the tables that hold only `keys`.
    pub fn drop_tables(&self, keys: Range<Bytes>) -> fjall::Result<()> {
        let dropped = self.shared.keys.tree.drop_range(keys);
        self.shared.has_ended.fetch_or(dropped.is_err(), SeqCst);
        self.shared.reader.refresh(&self.shared.keys);
        self.wake();
        Ok(dropped?)
    }

    /// Returns once the tables that there are have been compacted as far as is worth it.
    pub fn reclaim(&self) -> fjall::Result<()> {
        let (aim, end) = (&self.shared.aim, Instant::now() + RECLAIM_TIMEOUT);
        for stage in [Aim::Gather, Aim::Merge] {
            *aim.lock() = stage;
            self.wait_while(|| *aim.lock() == stage && Instant::now() < end)?;
        }
        *aim.lock() = Aim::Usual;
        Ok(())
    }

    /// The tombstones of a small store fit in a table or two, which span all keys, so that no step of the plan
    /// can take them down. Such a store is written anew, if enough has been removed to make that worth it.
    pub fn drop_removed(&self, settle: impl FnOnce() -> fjall::Result<()>) -> fjall::Result<()> {
        let (tree, room) = (&self.shared.keys.tree, look(&self.shared.keys)?);
        if tree.tombstone_count() < tree.approximate_len() as u64 / TOMBSTONE_SHARE {
            return Ok(());
        }
        let usable_bytes = room.free_bytes.saturating_sub(REWRITE_MARGIN_BYTES);
        let needed_bytes = match room.held_bytes {
            bytes if bytes > Room::SMALL_STORE_BYTES => return self.reclaim(),
            bytes if bytes <= usable_bytes => Some(bytes),
            _ => live_bytes(&self.shared.keys, usable_bytes)?,
        };
        let Some(needed_bytes) = needed_bytes else { return self.reclaim() };
        // What was found removed must be so in the tables.
        settle()?;
        let unread = self.shared.free_old_versions()?;
        let free_bytes = look(&self.shared.keys)?.free_bytes;
        let Some(spare_bytes) = free_bytes.checked_sub(needed_bytes + REWRITE_MARGIN_BYTES) else {
            return Ok(());
        };
        *self.shared.spare_bytes.lock() = Some(spare_bytes);
        let compacted = tree.major_compact(MIN_TABLE_BYTES, unread);
        let freed = self.shared.free_old_versions();
        *self.shared.spare_bytes.lock() = None;
        self.wake();
        freed.and(Ok(compacted?))
    }

    /// It fails if a compaction or a flush has.
    pub fn wait_while(&self, must_wait: impl Fn() -> bool) -> fjall::Result<()> {
        while !self.shared.has_ended.load(SeqCst) {
            if !must_wait() {
                return Ok(());
            }
            self.shared.database.persist(PersistMode::Buffer)?;
            self.wake();
            thread::sleep(RETRY_AFTER);
        }
        Err(fjall::Error::Poisoned)
    }

    fn wake(&self) {
        self.threads.iter().for_each(|it| it.thread().unpark());
    }
}

impl Drop for Compactor {
    fn drop(&mut self) {
        self.end();
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

/// Tells the writers that a thread has ended, even by a panic.
struct Ending<'a>(&'a AtomicBool);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}

impl Shared {
    fn work(&self, rank: u64) {
        let _ending = Ending(&self.has_ended);
        while !self.has_ended.load(SeqCst) {
            match self.step(rank) {
                Ok(true) => {}
                Ok(false) if rank == 0 && self.reader.read_more_stems() => {}
                Ok(false) => thread::park_timeout(LOOK_EVERY),
                Err(error) => return tracing::error!(%error, "a compaction failed"),
            }
        }
    }

    /// Does one compaction if any is due, and says whether the tree has changed.
    fn step(&self, rank: u64) -> fjall::Result<bool> {
        // After a failed flush the manifest may be in doubt, and nothing more must be built on it.
        self.database.persist(PersistMode::Buffer)?;
        let (tree, unread) = (&self.keys.tree, self.free_old_versions()?);
        let (version, room) = (tree.current_version().id(), Arc::new(look(&self.keys)?));
        *self.room.lock() = room.clone();
        if room.free_bytes < rank * room.held_bytes / THREAD_SHARE {
            return Ok(false);
        }
        if self.last_bulk_write.lock().elapsed() > WAIT_TIMEOUT {
            self.change_aim(Aim::Wait, Aim::Usual);
        }
        let (aim, has_changed) = (*self.aim.lock(), || tree.current_version().id() != version);
        self.busy.fetch_add(1, SeqCst);
        for strategy in plan(&self.keys, &room, aim).into_iter().take_while(|_| !has_changed()) {
            tree.compact(Arc::new(strategy), unread)?;
        }
        // Another thread's step may have been in the way of this one.
        if self.busy.fetch_sub(1, SeqCst) == 1 && !has_changed() {
            self.idle_version.store(version, SeqCst);
            match aim {
                Aim::Gather => self.change_aim(aim, Aim::Wait),
                Aim::Merge => self.change_aim(aim, Aim::Usual),
                Aim::Usual | Aim::Wait => {}
            }
        }
        Ok(has_changed())
    }

    fn change_aim(&self, from: Aim, to: Aim) {
        let mut aim = self.aim.lock();
        if *aim == from {
            *aim = to;
        }
    }

    /// Deletes the tables that nobody reads any more, which fjall would keep until it next seals a
    /// memtable. Returns the sequence number below which nobody reads.
    fn free_old_versions(&self) -> fjall::Result<u64> {
        let (tree, supervisor) = (&self.keys.tree, &self.database.supervisor);
        let tracker = &supervisor.snapshot_tracker;
        self.reader.refresh(&self.keys);
        if tree.version_free_list_len() > 0 || tracker.get_seqno_safe_to_gc() == 0 {
            // The newest version must be older than the present, or the one before it would be kept.
            tracker.publish(supervisor.seqno.next());
            (0..SNAPSHOTS_PER_LOOK).for_each(|_| drop(tracker.open()));
            let unread = tracker.get_seqno_safe_to_gc();
            tree.get_version_history_lock().maintenance(self.keys.path(), unread)?;
        }
        Ok(tracker.get_seqno_safe_to_gc())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{CorruptionGuard, DiskStore, Source, Store};

    #[test]
    fn a_write_goes_through_when_the_first_level_is_full_and_no_compaction_is_due() {
        let directory = tempfile::tempdir().unwrap();
        let store =
            DiskStore::open(CorruptionGuard::new(directory.path().join("store")), 1 << 20).unwrap();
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
