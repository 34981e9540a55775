//! The view of its own keys that one state machine gets.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included};

use bytes::Bytes;

use crate::run::is_head;
use crate::{ValueRef, successor};

/// The disk failed, or returned what was never written. The replica cannot be trusted after this.
#[derive(Debug, Clone, thiserror::Error)]
#[error("the state store failed: {0}")]
pub struct KvError(pub String);

impl KvError {
    const PASSING: &str = " (a new start may succeed)";

    pub(crate) fn passing(reason: String) -> KvError {
        KvError(reason + KvError::PASSING)
    }

    /// Whether a new process may succeed, as when a disk that was full has room again.
    pub fn is_passing(&self) -> bool {
        self.0.ends_with(KvError::PASSING)
    }
}

/// Keys and their values, in key order.
pub type Scan<'a> = Box<dyn Iterator<Item = Result<(Bytes, Bytes), KvError>> + 'a>;

/// One state machine's keys. Writes are visible at once, and reach the disk later, together with
/// the index of the log entry that made them.
pub trait State {
    /// The value at `key`.
    fn get(&self, key: &[u8]) -> Result<Option<ValueRef<'_>>, KvError>;

    /// The same, without the scan that may bring the key's whole run into memory.
    fn get_alone(&self, key: &[u8]) -> Result<Option<ValueRef<'_>>, KvError> {
        self.get(key)
    }

    /// The same, if that is known without the store.
    fn get_in_memory(&self, key: &[u8]) -> Option<Option<ValueRef<'_>>>;

    /// Every key from `from` up to, but not including, `to`. Empty unless `from < to`.
    fn scan(&self, from: &[u8], to: &[u8]) -> Scan<'_>;

    /// The same, for a reader who wants no row that was last written at `time` or before. It may leave those out, which
    /// spares it the store if nothing later has been flushed. Times are those of [`Overlay::begin_flush`](crate::Overlay::begin_flush).
    fn scan_since(&self, from: &[u8], to: &[u8], _time: u64) -> Scan<'_> {
        self.scan(from, to)
    }

    /// Like [`State::scan`], for the head of a queue: a reader who comes back to the same `to`, with a `from` that seldom
    /// goes back, and mostly wants few rows. Those are kept in memory for good, so `to` must be one of a few constants.
    fn scan_queue(&self, from: &[u8], to: &[u8]) -> Scan<'_> {
        self.scan(from, to)
    }

    /// Changes what is at `key`.
    fn write(&mut self, key: &[u8], write: Write);

    /// Says that there is no row at `key`, or none in the run if `key` is the head of one. That must be true. Memory then
    /// answers for them, also once they have been written and flushed, until the cache needs the room.
    fn note_absent(&mut self, _key: &[u8]) {}

    /// Whether a scan from `key` is known to find so many `rows` in memory, or else the end of its run.
    fn has_rows(&self, _key: &[u8], _rows: usize) -> bool {
        false
    }

    /// What a reader has worked out from the rows of the run of `key`, unless any of them has changed since.
    fn note(&self, _key: &[u8]) -> Option<Bytes> {
        None
    }

    /// Offers that. It is made only if it can be kept.
    fn keep_note(&self, _key: &[u8], _note: &dyn Fn() -> Bytes) {}

    /// A copy, for reading on another thread, of the run of `key` and of all rows whose keys have the same id after
    /// their first byte. There is none if scans here cost no more than the rows that they return.
    fn detach(&self, _key: &[u8]) -> Option<Box<dyn State + Send>> {
        None
    }
}

/// A change to one key.
#[derive(Debug, Clone, Copy)]
pub enum Write<'a> {
    /// Sets its value.
    Put(&'a [u8]),
    /// Sets the value of a key that has none. If it is deleted soon, the disk hears of neither.
    Insert(&'a [u8]),
    /// Removes it, if it is there.
    Delete,
}

/// A state that is kept nowhere but in memory.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct MemoryState(BTreeMap<Bytes, Bytes>);

impl State for MemoryState {
    fn get(&self, key: &[u8]) -> Result<Option<ValueRef<'_>>, KvError> {
        Ok(self.0.get(key).map(|value| value[..].into()))
    }

    fn get_in_memory(&self, key: &[u8]) -> Option<Option<ValueRef<'_>>> {
        self.get(key).ok()
    }

    fn scan(&self, from: &[u8], to: &[u8]) -> Scan<'_> {
        let range = self.0.range::<[u8], _>((Included(from), Excluded(to.max(from))));
        Box::new(range.map(|(key, value)| Ok((key.clone(), value.clone()))))
    }

    fn write(&mut self, key: &[u8], write: Write) {
        let is_new = matches!(write, Write::Insert(_));
        let old = match write {
            Write::Put(value) | Write::Insert(value) => {
                self.0.insert(Bytes::copy_from_slice(key), Bytes::copy_from_slice(value))
            }
            Write::Delete => self.0.remove(key),
        };
        assert!(!is_new || old.is_none(), "only a new key is inserted");
    }

    fn note_absent(&mut self, key: &[u8]) {
        let end = if is_head(key) { successor(key) } else { [key, &[0]].concat() };
        assert!(self.scan(key, &end).next().is_none(), "a row is there");
    }
}
