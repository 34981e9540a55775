//! The node's hybrid clock.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::Mutex;
use tidewater_protocol::Time;
use tokio::time::Instant;

/// Runs on the monotonic clock, never goes back, and rises to any later time that it is shown.
///
/// It never reads this machine's wall clock. It is only shown the wall time that most voters have
/// reached, so a minority of wrong clocks cannot drag it.
pub struct Clock {
    started: Instant,
    /// What the clock would have read at `started`.
    origin_ns: AtomicU64,
    /// The same for the agreed wall time.
    wall_origin: Mutex<Option<Time>>,
}

impl Clock {
    pub(crate) fn new() -> Clock {
        Clock { started: Instant::now(), origin_ns: 0.into(), wall_origin: None.into() }
    }

    /// The time now.
    pub fn now(&self) -> Time {
        Time(self.origin_ns.load(SeqCst)) + self.started.elapsed()
    }

    /// Makes every later reading at least `time`.
    pub fn observe(&self, time: Time) {
        let origin_ns = self.origin_of(time).0;
        // Looking first keeps the cache line shared, since few times are news.
        if origin_ns > self.origin_ns.load(SeqCst) {
            self.origin_ns.fetch_max(origin_ns, SeqCst);
        }
    }

    /// The latest time that the wall clocks of most voters have reached. Unlike [`Clock::now`] it
    /// can fall, and it is unknown while most voters are out of reach.
    pub fn agreed_wall_time(&self) -> Option<Time> {
        self.wall_origin.lock().map(|origin| origin + self.started.elapsed())
    }

    /// What a clock that reads `time` now would have read when this one started.
    pub(crate) fn origin_of(&self, time: Time) -> Time {
        time - self.started.elapsed()
    }

    /// Rises to the wall time that a majority of so many `voters` have reached. `origins` are those
    /// of the wall clocks that can be heard, as [`Clock::origin_of`] gives them.
    pub(crate) fn follow(&self, mut origins: Vec<Time>, voters: usize) {
        origins.sort_unstable_by(|a, b| b.cmp(a));
        let agreed = origins.get(voters / 2).copied();
        *self.wall_origin.lock() = agreed;
        self.origin_ns.fetch_max(agreed.unwrap_or_default().0, SeqCst);
    }
}
