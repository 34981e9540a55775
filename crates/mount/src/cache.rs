//! How old an answer may be, on a mount with `--cache`. Without it, every answer here is "not at all".
//!
//! An answer's age counts from when the question was sent, so a slow answer lives shorter. What this mount changes
//! itself is no matter of age: see `fs/caching.rs`.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_getres};

use crate::changes::Stamp;

pub struct Cache {
    pub time: Duration,
    /// Whether the kernel checks permissions. It must if users differ, since it shares what it keeps among them.
    pub kernel_checks_permissions: bool,
    /// The kernel rounds a lifetime up to its next tick, and keeps the answer until the end of that tick.
    rounding: Duration,
    /// When this mount was last granted an exclusive lock, or a name for `O_EXCL`.
    granted_at: Mutex<Instant>,
}

impl Cache {
    pub fn new(time: Duration, users_differ: bool) -> Cache {
        let tick = Duration::try_from(clock_getres(ClockId::MonotonicCoarse)).unwrap_or(time);
        Cache {
            time,
            kernel_checks_permissions: users_differ && !time.is_zero(),
            rounding: tick.saturating_mul(2),
            granted_at: Mutex::new(Instant::now()),
        }
    }

    pub fn is_on(&self) -> bool {
        !self.time.is_zero()
    }

    /// The lifetime that the kernel is given for the answer to what was `asked`.
    pub fn lifetime(&self, asked: Stamp) -> Duration {
        self.rest_of(self.time, asked)
    }

    /// The same, for an answer that may get as old as `limit`.
    pub fn rest_of(&self, limit: Duration, asked: Stamp) -> Duration {
        limit.saturating_sub(asked.at.elapsed() + self.rounding)
    }

    /// Whether the mount may use that answer again.
    pub fn is_fresh(&self, asked: Stamp) -> bool {
        self.is_on() && asked.at.elapsed() < self.time && !self.predates_grant(asked)
    }

    /// A lock's holder must open what the last holder left, in any file. So older answers no longer do for that.
    pub fn note_grant(&self) {
        *self.granted_at.lock() = Instant::now();
    }

    pub fn predates_grant(&self, asked: Stamp) -> bool {
        asked.at < *self.granted_at.lock()
    }
}
