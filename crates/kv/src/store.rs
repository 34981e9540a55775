//! What a disk has to provide to keep states.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use crate::{KvError, Room, Scan};

/// Keys to set, or to remove where there is no value. No key is in it twice.
pub type Batch = Vec<(Bytes, Option<Bytes>)>;

/// Why a read that may not wait has no answer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum NotAtHand {
    /// The disk has begun to read it. Ask again in a while, or else wait: a read that fails never comes to hand.
    Soon,
    /// Only a read that waits can have it.
    MustWait,
}

/// Keys and values that can be read from any thread.
pub trait Source: Send + Sync {
    /// The value at `key`.
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, KvError>;

    /// Every key from `from` up to, but not including, `to`. Empty unless `from < to`.
    fn scan(&self, from: &[u8], to: &[u8]) -> Scan<'_>;

    /// Like [`Source::get`], without waiting for the disk.
    fn try_get(&self, _key: &[u8]) -> Result<Option<Bytes>, NotAtHand> {
        Err(NotAtHand::MustWait)
    }

    /// Like [`Source::scan`], without waiting for the disk, now or while the rows are taken.
    fn try_scan(&self, _from: &[u8], _to: &[u8]) -> Result<Scan<'static>, NotAtHand> {
        Err(NotAtHand::MustWait)
    }

    /// Whether a read can have to wait for a disk. However quick the last ones were, the next may not be.
    fn may_wait(&self) -> bool {
        false
    }

    /// The contents as they are now, if a scan here can take long enough to be worth a snapshot.
    fn snapshot_to_scan(&self) -> Option<Arc<dyn Source>> {
        None
    }
}

/// How far a store's writes have come, in numbers that only grow while it is open.
///
/// A write is first kept in a journal, which ends at its first bad bit. So whoever can make a write again
/// should stay able to until it has *settled* in a table, where damage costs only the keys that it strikes.
#[derive(Debug, Clone, Copy, Default)]
pub struct Writes {
    /// That of the last write.
    pub last: u64,
    /// Those up to this one have settled.
    pub settled: u64,
}

/// Keys and values that outlive the process. Keys that start with 0xff are the store's own.
pub trait Store: Source {
    /// Writes all of `batch` or none of it. A power cut loses only a suffix of the writes since the
    /// last one with `sync`.
    fn write(&self, batch: Batch, sync: bool) -> Result<(), KvError>;

    /// The contents as they are now, whatever is written later.
    fn freeze(&self) -> Arc<dyn Source>;

    /// How far the writes have come. Without a journal, each settles at once.
    fn writes(&self) -> Writes {
        Writes::default()
    }

    /// Returns once all writes so far have settled.
    fn settle(&self) -> Result<(), KvError> {
        Ok(())
    }

    /// How full its disk lately was, if that can fill. It does not block.
    fn room(&self) -> Option<Arc<Room>> {
        None
    }

    /// Writes a part of a snapshot, without syncing. If room is short, it may wait for some.
    fn write_bulk(&self, batch: Batch) -> Result<(), KvError> {
        self.write(batch, false)
    }

    /// Removes any, all or none of `keys`, which must never be needed again, where that gives room back at
    /// once. Some that were removed earlier may come back. No crash or damage undoes an earlier write but not this.
    fn discard(&self, _keys: Range<Bytes>) -> Result<(), KvError> {
        Ok(())
    }

    /// Reads one part of the store through, to find damage: the first whose number is `from` or more. Returns that number,
    /// and how many parts there are.
    fn scrub(&self, _from: u64) -> Result<Option<(u64, usize)>, KvError> {
        Ok(None)
    }

    /// Gives back the room of removed keys, as far as there is room to do that in.
    fn compact(&self) -> Result<(), KvError> {
        Ok(())
    }

    /// Returns once the room of keys that snapshots have replaced has been given back.
    fn reclaim(&self) -> Result<(), KvError> {
        Ok(())
    }
}
