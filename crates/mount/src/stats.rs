//! What a mount counts. A shell ignores the result of `close`, and an exit has none, so these and the log
//! are where such a failure shows.

use std::collections::BTreeMap;

use nix::errno::Errno;
use parking_lot::Mutex;
use tidewater_client::CacheStats;

use crate::error::Error;

/// What has happened since the mount began.
#[derive(Debug, Clone, Default)]
pub struct Stats {
    /// Versions saved.
    pub saves: u64,
    /// The bytes that those saves added, or for a rewrite its whole length.
    pub saved_bytes: u64,
    /// Saves that failed, by the name of the errno. A later one may have succeeded.
    pub failed_saves: BTreeMap<String, u64>,
    /// Files whose last changes were never saved, because a save failed or a writer was killed.
    pub unsaved_files: u64,
    /// Attempts to read that found the contents out of reach, and were made again.
    pub read_retries: u64,
    /// Exclusive locks that were found to be lost when they were given up.
    pub lost_locks: u64,
    /// What it has done with the cache on this machine's disk.
    pub disk_cache: CacheStats,
}

#[derive(Default)]
pub struct Counters(Mutex<Stats>);

impl Counters {
    pub fn read(&self) -> Stats {
        self.0.lock().clone()
    }

    pub fn count_save(&self, bytes: u64) {
        let mut stats = self.0.lock();
        (stats.saves, stats.saved_bytes) = (stats.saves + 1, stats.saved_bytes + bytes);
    }

    pub fn count_failed_save(&self, error: Error) {
        let name = format!("{:?}", Errno::from_raw(error.0));
        *self.0.lock().failed_saves.entry(name).or_default() += 1;
    }

    pub fn count_unsaved_file(&self) {
        self.0.lock().unsaved_files += 1;
    }

    pub fn count_read_retry(&self) {
        self.0.lock().read_retries += 1;
    }

    pub fn count_lost_lock(&self) {
        self.0.lock().lost_locks += 1;
    }
}
