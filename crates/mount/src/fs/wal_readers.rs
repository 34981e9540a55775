//! SQLite's readers of a database in WAL mode that cannot write its index, `NAME-shm`.
//!
//! Such a reader builds an index in its own memory, and so needs no claim. For each transaction it takes a shared lock on one
//! byte of the file, which keeps any claim out, and then looks whether the log has changed. It takes no new lock on the
//! database or the log, so that one grant must bring both up to date.

use std::ops::RangeInclusive;
use std::sync::Arc;

use super::FileSystem;
use super::files::{Open, are_sqlites};
use crate::caller::Caller;
use crate::error::{Error, Result};
use crate::inodes::Place;
use crate::locks::{FileLocks, Lock};

/// The bytes of the index that SQLite locks, and the one that such a reader holds for a transaction.
const INDEX_LOCK_BYTES: RangeInclusive<u64> = 120..=128;
const READ_LOCK_BYTE: u64 = 123;

impl FileSystem {
    /// In an outage no index can be claimed. A connection that only reads is refused its open, and does without.
    /// Any other is not, since it could then not write after the outage either.
    pub(super) async fn before_opening_index(
        &self,
        caller: &Caller,
        index: &Place,
        flags: i32,
    ) -> Result<()> {
        let Some(name) = database_of(index).filter(|_| are_sqlites(flags)) else { return Ok(()) };
        let process = self.draft_table.processes.thread(caller.thread).map(|it| it.process);
        let is_database = |it: &Arc<Open>| {
            let is_there = |at: Place| at.dir == index.dir && at.name.as_bytes() == name;
            it.may_be_database
                && Some(it.process) == process
                && self.place_of_open(it).is_some_and(is_there)
        };
        let opens: Vec<_> = self.files.all().into_iter().filter(is_database).collect();
        if !opens.is_empty() && opens.iter().all(|it| it.mappable().is_none()) {
            self.client.require_no_outage(index.dir).await?;
        }
        Ok(())
    }

    /// Comes before the grant of any lock.
    pub(super) async fn catch_up_wal_reader(
        &self,
        (open, locks): (&Open, &FileLocks),
        wanted: &Lock,
    ) -> Result<()> {
        if !is_reader(open)
            || [wanted.first, wanted.last] != [READ_LOCK_BYTE; 2]
            || locks.table.lock().any(Lock::is_claim)
        {
            return Ok(());
        }
        // The log has gone with the index, and its old pages must not be read over a newer database.
        let (dir, name) =
            self.newest(open).await?.and_then(|it| it.place).ok_or(Error::CONFLICT)?;
        self.mappings().catch_up_indexed(&Place { dir, name }, wanted).await
    }

    pub(super) fn place_of_open(&self, open: &Open) -> Option<Place> {
        open.draft().map_or_else(|| self.inode(open.ino).ok()?.place, |it| it.place())
    }
}

/// Whether such a reader takes or tests `lock` on its index.
pub(super) fn is_readers_lock(open: &Open, lock: &Lock) -> bool {
    is_reader(open) && [lock.first, lock.last].iter().all(|it| INDEX_LOCK_BYTES.contains(it))
}

fn is_reader(open: &Open) -> bool {
    open.may_be_database && open.mappable().is_none()
}

pub(super) fn database_of(index: &Place) -> Option<&[u8]> {
    index.name.as_bytes().strip_suffix(b"-shm")
}

/// Whether that is how SQLite names a log, or its index.
pub(super) fn is_of_wal(place: &Place) -> bool {
    place.name.as_bytes().ends_with(b"-wal") || database_of(place).is_some()
}
