//! Time limits that do not run out while bytes are moving.
//!
//! On a full network a block can take any time. To give it up throws away what has arrived, and
//! asking again makes the network fuller.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

/// When some piece of work last got further. Clones share that.
#[derive(Clone, Default)]
pub struct Progress(Arc<Mutex<Option<Instant>>>);

impl Progress {
    /// Whether any bytes have been seen to move.
    pub fn has_moved(&self) -> bool {
        self.0.lock().is_some()
    }

    /// Notes that some have, at that instant.
    pub fn note(&self, moved: Instant) {
        let mut last = self.0.lock();
        *last = Some(moved).max(*last);
    }

    /// Waits for `work` until `deadline`, and beyond that until it has stood still for `timeout`.
    pub async fn wait<T>(
        &self,
        mut deadline: Instant,
        timeout: Duration,
        work: impl Future<Output = T>,
    ) -> Option<T> {
        let mut work = pin!(work);
        loop {
            if let Ok(done) = timeout_at(deadline, &mut work).await {
                return Some(done);
            }
            let moved = (*self.0.lock())?;
            deadline = moved.checked_add(timeout).filter(|&later| later > deadline)?;
        }
    }
}
