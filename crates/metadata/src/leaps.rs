//! Keeping a leap of cluster time out of the ages of removed files.
//!
//! Time goes on while one of several replica sets is down. If that set returns and hears no other, it
//! logs removals by its old time, and then leaps to the others' time when they meet. Those files would
//! seem old at once. So for one retention after a leap, pruning goes by the time without it.

use std::time::Duration;

use tidewater_protocol::Time;
use tokio::time::Instant;

/// Clocks that hear each other differ by far less than this. A guess.
const LEAST_LEAP: Duration = Duration::from_secs(1);

/// The leaps that one node's clock has made while it was running. A clock that stood still is only
/// catching up, and its node has logged nothing by it.
#[derive(Default)]
pub struct Leaps {
    /// The last reading, if the clock was running then.
    last: Option<(Instant, Time)>,
    /// How far the recent leaps went in all, and where the latest landed.
    distance: Duration,
    landed: Time,
}

impl Leaps {
    /// Takes a reading of the clock, and returns it less the leaps of the last `retention`.
    pub fn discount(&mut self, now: Time, is_running: bool, retention: Duration) -> Time {
        let expected = self.last.map_or(now, |(read_at, then)| then + read_at.elapsed());
        self.last = is_running.then(|| (Instant::now(), now));
        if now.since(expected) >= LEAST_LEAP {
            (self.distance, self.landed) = (self.distance + now.since(expected), now);
        } else if now.since(self.landed) >= retention {
            self.distance = Duration::ZERO;
        }
        now - self.distance
    }
}
