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
        self.book_within(uid, gap, Duration::MAX, now)
    }

    /// The same, but the pause is longer than the shortest by no more than `slack`.
    pub fn book_within(
        &mut self,
        uid: u32,
        gap: Duration,
        slack: Duration,
        now: Instant,
    ) -> Duration {
        let (shortest, longest) = self.pauses.clone().into_inner();
        if self.last_by_uid.len() == self.last_by_uid.capacity() {
            self.last_by_uid.retain(|_, last| *last > now);
        }
        let last = self.last_by_uid.entry(uid).or_insert(now);
        let pause =
            (*last + gap - now).clamp(shortest, longest.min(shortest.saturating_add(slack)));
        *last = now + pause;
        pause
    }
}
