//! When those who are turned away for lack of time may come back. There is no clock in here.
//!
//! The times are spaced out, so however large the crowd, turning it away again takes a fixed share of a core.

use std::ops::RangeInclusive;
use std::time::Duration;

use tidewater_protocol::HashMap;
use tokio::time::Instant;

/// A book of appointments for each user, so that one user's flood lengthens no other's pause.
pub struct Returns {
    pauses: RangeInclusive<Duration>,
    last_by_uid: HashMap<u32, Instant>,
}

impl Returns {
    /// An empty book, which asks only for such `pauses`.
    pub fn new(pauses: RangeInclusive<Duration>) -> Returns {
        Returns { pauses, last_by_uid: HashMap::default() }
    }

    /// The pause for the next caller who acts for `uid`, so as to come back `gap` after the last.
    pub fn book(&mut self, uid: u32, gap: Duration, now: Instant) -> Duration {
        if self.last_by_uid.len() == self.last_by_uid.capacity() {
            self.last_by_uid.retain(|_, last| *last > now);
        }
        let last = self.last_by_uid.entry(uid).or_insert(now);
        let pause = (*last + gap - now).clamp(*self.pauses.start(), *self.pauses.end());
        *last = now + pause;
        pause
    }
}
