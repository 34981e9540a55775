//! How congested the way to a server is, judged by its answers to pings.
//!
//! Thousands of clients that each send one small packet at a time are not slowed down by TCP, and can
//! swamp a network or a server. But several calls in a packet cost little more than one.

use std::time::Duration;

use tokio::time::Instant;

/// A shorter round trip is not worth holding any call back for.
const MIN_LAG: Duration = Duration::from_millis(10);

/// The longest that a call is held back.
const MAX_GAP: Duration = Duration::from_millis(100);

/// Times one ping at a time, and goes by the quicker of the last two. So one stall means nothing.
#[derive(Default)]
pub struct Lag {
    /// The ping that is being timed, by its id, and when it was sent.
    timed: Option<(u64, Instant)>,
    round_trips: [Duration; 2],
}

impl Lag {
    pub fn handle_ping(&mut self, id: u64, now: Instant) {
        self.timed.get_or_insert((id, now));
    }

    /// The pong of a later ping will do, in case one was lost.
    pub fn handle_pong(&mut self, id: u64, now: Instant) {
        if let Some((_, sent)) = self.timed.take_if(|(timed, _)| *timed <= id) {
            self.round_trips = [now - sent, self.round_trips[0]];
        }
    }

    /// The round trip, if it has been long for a while, or else zero.
    pub fn get(&self) -> Duration {
        let lag = self.round_trips[0].min(self.round_trips[1]);
        if lag < MIN_LAG { Duration::ZERO } else { lag }
    }

    /// How far apart packets should be that are not full.
    pub fn gap(&self) -> Duration {
        MAX_GAP.min(2 * self.get())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lasting_delay_is_lag_and_one_quick_answer_ends_it() {
        let (mut lag, now) = (Lag::default(), Instant::now());
        for (id, (took_ms, lag_ms)) in (1..).zip([(900, 0), (2, 0), (40, 0), (60, 40), (3, 0)]) {
            lag.handle_ping(id, now);
            lag.handle_pong(0, now);
            lag.handle_pong(id, now + Duration::from_millis(took_ms));
            assert_eq!(lag.get(), Duration::from_millis(lag_ms));
        }
    }
}
