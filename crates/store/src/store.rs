//! What a disk has to provide to keep states.

use std::sync::Arc;

use bytes::Bytes;

use crate::{Fault, Scan};

/// Keys to set, or to remove where there is no value. No key is in it twice.
pub type Batch = Vec<(Bytes, Option<Bytes>)>;

/// Keys and values that can be read from any thread.
pub trait Source: Send + Sync {
    /// The value at `key`.
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, Fault>;

    /// Every key from `from` up to, but not including, `to`. Empty unless `from < to`.
    fn scan(&self, from: &[u8], to: &[u8]) -> Scan<'_>;

    /// Whether reads have lately taken longer than handing them to another thread would.
    fn is_slow(&self) -> bool {
        false
    }

    /// The contents as they are now, if a scan here can take long enough to be worth a snapshot.
    fn snapshot_to_scan(&self) -> Option<Arc<dyn Source>> {
        None
    }
}

/// Keys and values that outlive the process. Keys that start with 0xff are the store's own.
pub trait Store: Source {
    /// Writes all of `batch` or none of it. A power cut loses only a suffix of the writes since the
    /// last one with `sync`.
    fn write(&self, batch: Batch, sync: bool) -> Result<(), Fault>;

    /// The contents as they are now, whatever is written later.
    fn freeze(&self) -> Arc<dyn Source>;
}
