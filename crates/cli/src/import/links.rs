//! Hard links. The first name of a file that the import meets is copied, and its others are linked to that.

use std::collections::HashMap;
use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_client::{Client, DirId, FsError, InodeNumber, Result};
use tokio::sync::OwnedMutexGuard;
use xxhash_rust::xxh3::xxh3_64;

/// The most files whose further names are waited for. Each takes about 200 bytes, and those names may never come.
const MAX_AWAITED: usize = 2_000_000;

/// A local file, until it changes: its device, its inode and its ctime.
type Key = (u64, u64, i64, i64);

type Slot = tokio::sync::Mutex<Option<FirstCopy>>;

/// The local files that have further names, each with how many.
#[derive(Default)]
pub struct HardLinks(Mutex<HashMap<Key, (u64, Arc<Slot>)>>);

pub struct FirstCopy {
    pub at: (DirId, Vec<u8>),
    pub inode: InodeNumber,
}

impl HardLinks {
    /// Waits for the turn of one name of a file.
    pub async fn turn(&self, file: &Metadata) -> OwnedMutexGuard<Option<FirstCopy>> {
        let slot = {
            let (mut all, key) =
                (self.0.lock(), (file.dev(), file.ino(), file.ctime(), file.ctime_nsec()));
            let (names, slot) = all.remove(&key).unwrap_or((file.nlink(), Arc::default()));
            if names > 1 && all.len() < MAX_AWAITED {
                all.insert(key, (names - 1, slot.clone()));
            }
            slot
        };
        slot.lock_owned().await
    }

    /// Whether further files are not remembered.
    pub fn is_full(&self) -> bool {
        self.0.lock().len() >= MAX_AWAITED
    }
}

impl FirstCopy {
    /// Gives it the name `target`. If that `is_taken`, the link is made beside it and renamed.
    pub async fn link(
        &self,
        client: &Client,
        target: (DirId, &[u8]),
        is_taken: bool,
    ) -> Result<()> {
        let from = (self.at.0, &self.at.1[..]);
        if !is_taken {
            return client.link_file(from, Some(self.inode), target).await.map(drop);
        }
        // The next run finds what a killed one has left.
        let beside = (target.0, format!(".import-{:016x}", xxh3_64(target.1)).into_bytes());
        match client.remove(&beside).await {
            Err(error) if error.is(FsError::NotFound) => {}
            removed => _ = removed?,
        }
        client.link_file(from, Some(self.inode), &beside).await?;
        client.rename(&beside, target).await.map(drop)
    }
}
