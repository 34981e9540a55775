//! Gets and short scans that go straight to the blocks of fjall's tables, and need not wait for the disk.
//!
//! fjall's own reads wait for one block after another, search its memtables, and take a lock that it holds while it syncs a
//! manifest. This reader keeps an older version of the tree, and filters of the keys that were written since. For any other key
//! that version is still right. For those keys, and for long scans, the reader is [unable](Stop::Unable), and fjall is asked.
//!
//! `tables` is the version, and `recent` the filters. `table` finds a block by its `index` and reads it from the `file`. A `stem`
//! is what a run's keys share, so that a `filter` can rule a table out of a scan, whose `rows` are merged. See journal/cheap-misses.md.

mod file;
mod filter;
mod index;
mod recent;
mod rows;
mod stem;
mod table;
mod tables;

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use fjall::{AbstractTree, Keyspace};
use parking_lot::{Mutex, RwLock};

use super::serial_of;
use crate::{Batch, NotAtHand, Scan};
use recent::RecentKeys;
use stem::{Stem, hash_of};
use tables::{Tables, Version};

pub struct Reader {
    view: RwLock<View>,
    /// The version that the view has. It is locked while a newer one is indexed.
    version: Mutex<Option<u64>>,
}

struct View {
    tables: Option<Arc<Tables>>,
    /// It has every key that was written after those.
    recent: RecentKeys,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Wait {
    Never,
    ForDisk,
}

/// Why a read has no answer.
#[derive(Debug)]
pub enum Stop {
    /// The disk has begun to read what it needs.
    Reading,
    /// Only fjall can answer.
    Unable,
    Failed(lsm_tree::Error),
}

impl From<lsm_tree::Error> for Stop {
    fn from(error: lsm_tree::Error) -> Stop {
        Stop::Failed(error)
    }
}

impl From<io::Error> for Stop {
    fn from(error: io::Error) -> Stop {
        Stop::Failed(error.into())
    }
}

impl From<Stop> for NotAtHand {
    /// A failure is left to the read that waits. It may only mean that the file system knows no other kind.
    fn from(stop: Stop) -> NotAtHand {
        match stop {
            Stop::Reading => NotAtHand::Soon,
            Stop::Unable | Stop::Failed(_) => NotAtHand::MustWait,
        }
    }
}

impl Reader {
    /// One that is unable until it is refreshed. `keys` has the writes up to `serial`, and takes none meanwhile.
    pub fn new(keys: &Keyspace, serial: u64) -> Reader {
        // The journal has been replayed into memtables, of which fjall shows only the newest. Its lowest serial key is the
        // tombstone for the write before its own.
        let memtable = keys.tree.active_memtable();
        let earlier = memtable.iter().find_map(|it| serial_of(&it.key.user_key));
        let mut recent = RecentKeys::unknown_until(earlier.unwrap_or(serial));
        let notes = recent.begin_write(serial, memtable.len());
        memtable.iter().for_each(|it| notes.add(&it.key.user_key));
        Reader { view: RwLock::new(View { tables: None, recent }), version: Mutex::default() }
    }

    /// Must come before the write of `batch`, which has that `serial` number, and after the write before it.
    pub fn note_write(&self, serial: u64, batch: &Batch) {
        let notes = self.view.write().recent.begin_write(serial, batch.len());
        batch.iter().for_each(|(key, _)| notes.add(key));
    }

    /// Goes over to the newest version of the tree. The files of the tables that the last one had are kept until then.
    pub fn refresh(&self, keys: &Keyspace) {
        let mut shown = self.version.lock();
        if *shown == Some(keys.tree.current_version().id()) {
            return;
        }
        // This outlives the lock on the view, since dropping a table can remove its file.
        let old = self.view.read().tables.clone();
        let Version { id, last_write, tables } = Version::current(keys, old.as_deref());
        let mut view = self.view.write();
        view.tables = tables.map(Arc::new);
        view.recent.forget_until(last_write);
        *shown = Some(id);
    }

    /// Reads the stems of one upper table that lacks them, and says whether there was one.
    pub fn read_more_stems(&self) -> bool {
        let unread = |all: &Arc<Tables>| all.upper().find(|it| !it.has_read_stems()).cloned();
        let table = self.view.read().tables.as_ref().and_then(unread);
        table.inspect(|it| it.read_stems()).is_some()
    }

    pub fn get(&self, key: &[u8], wait: Wait) -> Result<Option<Bytes>, Stop> {
        let hash = hash_of(key);
        self.unless_recent(hash, wait, |tables| tables.get(key, hash, wait))
    }

    pub fn scan(&self, from: &[u8], to: &[u8], wait: Wait) -> Result<Scan<'static>, Stop> {
        let stem = Stem::of_range(from, to).filter(|_| from < to).ok_or(Stop::Unable)?;
        self.unless_recent(stem.hash(), wait, |tables| tables.scan(from, to, stem, wait))
    }

    fn unless_recent<T>(
        &self,
        hash: u64,
        wait: Wait,
        read: impl FnOnce(&Tables) -> Result<T, Stop>,
    ) -> Result<T, Stop> {
        let view = self.view.read();
        let tables = view.tables.as_ref().filter(|_| !view.recent.may_contain(hash));
        let tables = tables.ok_or(Stop::Unable)?;
        if wait == Wait::Never {
            // Under the lock this thread is never the last to hold a table, which would have it remove the file.
            return read(tables);
        }
        let tables = tables.clone();
        drop(view);
        read(&tables)
    }
}
