//! Watching the disk of the data directory, for `status`. An idle node writes nothing else, and so would
//! not notice that its disk hangs. Nor does it read its store, so that is scrubbed.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tidewater_kv::Store;
use tidewater_protocol::node::DataDisk;
use tokio::time::{Instant, sleep};

use crate::node::Node;

/// Both are guesses. A disk that is only busy must not be reported.
const LOOK_PERIOD: Duration = Duration::from_secs(2);
const TIMEOUT: Duration = Duration::from_secs(15);

/// A restart begins the scrub again, so a long period must not slow it beyond this. Guesses.
const MIN_SCRUB_PAUSE: Duration = Duration::from_millis(250);
const MAX_SCRUB_PAUSE: Duration = Duration::from_secs(300);

impl Node {
    /// Reads the store through at least once in each scrub period. Damage ends the process, and the next one mends it.
    pub async fn scrub_store(self: Arc<Self>, store: Arc<dyn Store>) {
        let (mut from, mut parts) = (0, 1);
        loop {
            let pause = self.map().care.scrub_period / (parts as u32 + 1);
            sleep(pause.clamp(MIN_SCRUB_PAUSE, MAX_SCRUB_PAUSE)).await;
            let store = store.clone();
            (from, parts) = match self.env.blocking(move || store.scrub(from)).await {
                Ok(read) => read.map_or((0, parts), |(number, parts)| (number + 1, parts)),
                Err(fault) => return drop(self.stop(fault)),
            };
        }
    }

    pub async fn watch_data_disk(self: Arc<Self>, directory: PathBuf) {
        *self.last_look.lock() = Some((Instant::now(), DataDisk::default()));
        loop {
            let directory = directory.clone();
            match self.env.blocking(move || tidewater_consensus::look_at(&directory)).await {
                Ok(found) => *self.last_look.lock() = Some((Instant::now(), found)),
                Err(error) => tracing::warn!(%error, "cannot write to the data directory"),
            }
            sleep(LOOK_PERIOD).await;
        }
    }

    pub fn data_disk(&self) -> DataDisk {
        let Some((at, found)) = self.last_look.lock().clone() else { return DataDisk::default() };
        DataDisk {
            is_stalled: at.elapsed() > TIMEOUT,
            is_nearly_full: found.is_nearly_full || self.reserve.is_own_disk_short(),
            refuses_growth: self.reserve.refuses_growth(),
            ..found
        }
    }
}
