//! Going back in time with a primary that has been restored from a backup.
//!
//! A write must come after all that its client has seen, and a client's word never moves the cluster's
//! clock. So a client that has seen a time which the cluster has lost could not write until that time
//! came round again. It takes the primary's newest time instead. That is after all that has been answered
//! and still stands, so nothing is reordered if the client was wrong to suspect a loss.

use std::sync::atomic::Ordering;
use std::time::Duration;

use tidewater_protocol::GroupId;
use tidewater_protocol::node::{CatchUp, ClockReading};
use tidewater_protocol::write::RequestId;
use tokio::time::Instant;

use crate::Client;

/// A clock that is less far behind soon catches up. A guess, above the delays between regions.
const FAR_BEHIND: Duration = Duration::from_secs(2);

impl Client {
    /// How often this client has found that the cluster's time has gone back. Times that it gave out
    /// before then may be later than [`Client::seen`], and belong to writes that were given up.
    pub fn rewinds(&self) -> u64 {
        self.shared.rewinds.load(Ordering::Acquire)
    }

    /// Whether a request was made before the last of those.
    pub(crate) fn is_from_lost_time(&self, request: RequestId) -> bool {
        request.sequence < self.shared.rewound_at_sequence.load(Ordering::Acquire)
    }

    /// Asks the primary for its time, while the caller goes on, if a node's `clock` is far behind.
    pub(crate) fn doubt_time(&self, clock: ClockReading, asked: Instant) {
        if self.seen().since(clock.time + clock.stopped_for + asked.elapsed()) > FAR_BEHIND {
            self.env().spawn(self.clone().rewind_if_ahead());
        }
    }

    /// Empties the cache of paths if writes may have been lost. The shards do break all paths then, but as of
    /// their own time, and one from the lost writes may have a later date.
    pub(crate) fn doubt_paths(&self, leap: u64) {
        if self.shared.leap.fetch_max(leap, Ordering::Relaxed) < leap {
            self.shared.paths.clear();
            self.shared.snapshots.forget_names();
        }
    }

    async fn rewind_if_ahead(self) {
        let (shared, seen) = (&self.shared, self.seen());
        let Some(recount) = shared.clock.recount() else { return };
        let Ok(newest) = self.call_replica(GroupId::Coordinator, &CatchUp).await else { return };
        if seen.since(newest) > FAR_BEHIND {
            tracing::warn!(by = ?seen.since(newest), "the cluster's time has gone back");
            shared.paths.clear();
            shared.snapshots.forget_names();
            recount.finish(newest);
            let sequence = shared.sequence.load(Ordering::Relaxed);
            shared.rewound_at_sequence.store(sequence, Ordering::Release);
            shared.rewinds.fetch_add(1, Ordering::Release);
        }
    }
}
