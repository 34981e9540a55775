//! Keeping a file from being purged while a read of it waits for storage nodes that are out of reach.

use std::time::Duration;

use parking_lot::Mutex;
use tidewater_protocol::{FileId, Time, read};
use tokio::time::timeout;

use crate::Client;

/// A read that has taken this long is waiting. A guess.
pub(super) const LONG_WAIT: Duration = Duration::from_secs(1);

/// A file is kept for the retention period after it was found or pinned, so it need not be pinned
/// before this share of that has passed. With the default retention that takes an outage of hours.
const PINS_IN_RETENTION: u32 = 4;

/// What the reads of one open file share.
pub(crate) struct Pin {
    file: FileId,
    /// When it was found, or last pinned.
    kept_from: Mutex<Time>,
    /// Held by the one read that is renewing it.
    renewing: tokio::sync::Mutex<()>,
}

impl Pin {
    pub fn new(file: FileId, seen: Time) -> Pin {
        Pin { file, kept_from: seen.into(), renewing: Default::default() }
    }

    /// Pins the file if that is due. If this fails, the next call tries again.
    pub async fn renew(&self, client: &Client) {
        let Ok(_renewing) = self.renewing.try_lock() else { return };
        let now = client.now();
        if now.since(*self.kept_from.lock()) >= client.map().retention / PINS_IN_RETENTION {
            let call = read::Pin { file: self.file };
            let pinned =
                timeout(2 * LONG_WAIT, client.call_replica(self.file.home().into(), &call));
            if let Ok(Ok(())) = pinned.await {
                *self.kept_from.lock() = now;
            }
        }
    }
}
