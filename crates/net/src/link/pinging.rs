//! Telling a server that is slow from one that has gone.
//!
//! A handler may take any time, so a missing answer proves nothing. But a server answers a ping at
//! once. So a link pings while anything is outstanding, and hangs up only if nothing at all comes back.
//!
//! A crowd's pings would load a server just when it is busy. So a client pings a metadata node only after a silence, ever
//! more rarely, and not at all while the node's datagrams say that it is crowded.

use std::mem::replace;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::{Link, State};
use crate::{Frame, FrameKind};

/// How often a server is pinged while it owes an answer or a notice is unconfirmed.
pub const PING_INTERVAL: Duration = Duration::from_millis(200);

/// A link hangs up after this long without a sign of life.
pub const SILENCE: Duration = Duration::from_secs(2);

/// The same for a connection that is one of many that fill the network. TCP starves some of those
/// for seconds.
pub const STARVED_SILENCE: Duration = Duration::from_secs(15);

/// The same for a client's link to a metadata node. Its calls go elsewhere long before, and a crowd
/// that hung up on a node for being overloaded would all come back with a handshake.
const NEAR_SILENCE: Duration = Duration::from_secs(6);

/// Such a link first pings after this much silence, and up to an interval more. That leaves the pong half of the link's timeout.
const NEAR_PING_AFTER: Duration = Duration::from_millis(300);

impl State {
    /// A ping behind one that is unanswered tells nothing new, unless that was lost. So those are ever further apart.
    fn is_near_ping_due(&self, now: Instant) -> bool {
        let Some(since) = self.silent_since.or(self.flow.heard) else { return true };
        let due = match self.last_ping.filter(|&last| self.silent_since.is_some() && last >= since)
        {
            Some(last) => last + (last - since).max(NEAR_PING_AFTER),
            None => since + NEAR_PING_AFTER,
        };
        now >= due && !self.is_known_busy(now)
    }

    /// A server that has just said that it is crowded, or when to come back, has shown that it lives.
    fn is_known_busy(&self, now: Instant) -> bool {
        let busy_until = self.channel().and_then(|it| it.busy_until());
        busy_until.is_some_and(|it| now < it + PING_INTERVAL / 2)
    }
}

impl Link {
    /// Pings the server while anything is outstanding, and returns if it stops answering.
    pub(super) async fn until_silent(&self) {
        // Adding up the intervals, not reading the clock, keeps a pause of this process from being
        // blamed on the server.
        let (mut quiet_intervals, mut heard) = (0, self.heard());
        loop {
            self.until_waiting().await;
            sleep(PING_INTERVAL).await;
            let max_silence = self.consult_witness();
            let (mut state, now) = (self.state.lock(), Instant::now());
            let is_alive =
                replace(&mut heard, state.heard) < state.heard || state.is_known_busy(now);
            quiet_intervals = if is_alive { 0 } else { quiet_intervals + 1 };
            let (max_silence, is_ping_due) = match state.is_near {
                true => (NEAR_SILENCE, state.is_near_ping_due(now)),
                false => (max_silence.max(2 * state.round_trip.get()), true),
            };
            if PING_INTERVAL * quiet_intervals >= max_silence {
                return;
            }
            if state.is_waiting() && is_ping_due && !self.is_backed_up() {
                self.ping(&mut state, now);
            }
        }
    }

    pub(super) fn ping(&self, state: &mut State, now: Instant) {
        let queued = self.queue(state, Frame::empty(FrameKind::Ping, 0));
        state.last_ping = Some(Instant::now());
        if let (Ok(id), false) = (queued, state.is_near) {
            state.round_trip.handle_ping(id, now);
        }
    }
}
