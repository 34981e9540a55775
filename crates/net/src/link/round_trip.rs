//! How long a server takes to answer a ping, so that one which is far away is not taken for silent.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// More pings than a link sends before it hangs up.
const MAX_PINGS: usize = 128;

#[derive(Default)]
pub struct RoundTrip {
    latest: Duration,
    /// The ids of those that have not been answered, in order.
    pings: VecDeque<(u64, Instant)>,
}

impl RoundTrip {
    /// Until the first pong it goes by how long the dial took.
    pub fn after_dial(took: Duration) -> RoundTrip {
        RoundTrip { latest: took, pings: VecDeque::new() }
    }

    /// After a stall the latest ping has waited least, so a stall does not pass for distance.
    pub fn get(&self) -> Duration {
        self.latest
    }

    pub fn handle_ping(&mut self, id: u64, now: Instant) {
        if self.pings.len() == MAX_PINGS {
            self.pings.pop_front();
        }
        self.pings.push_back((id, now));
    }

    pub fn handle_pong(&mut self, id: u64, now: Instant) {
        while let Some((_, sent)) = self.pings.pop_front_if(|ping| ping.0 <= id) {
            self.latest = now - sent;
        }
    }
}
