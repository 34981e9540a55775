//! Telling a server that is slow from one that has gone.
//!
//! A handler may take any time, so a missing answer proves nothing. But a server answers a ping at
//! once. So a link pings while anything is outstanding, and hangs up only if nothing at all comes back.

use std::mem::replace;
use std::time::Duration;

use tidewater_protocol::codec;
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

/// Where there is lag, a link waits longer by this many times the lag, since dialing again would
/// only add to the congestion.
const LAGS_OF_SILENCE: u32 = 40;

impl State {
    pub(super) fn is_ping_due(&self, now: Instant) -> bool {
        self.lag.is_ping_due(now) && !self.is_known_busy(now)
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
        let (mut silence, mut heard) = (Duration::ZERO, self.heard());
        loop {
            self.until_waiting().await;
            sleep(PING_INTERVAL).await;
            let max_silence = self.consult_witness();
            let (mut state, now) = (self.state.lock(), Instant::now());
            let is_alive =
                replace(&mut heard, state.heard) < state.heard || state.is_known_busy(now);
            silence = if is_alive { Duration::ZERO } else { silence + PING_INTERVAL };
            let max_silence = if state.is_near {
                NEAR_SILENCE
            } else {
                max_silence.max(2 * state.round_trip.get())
            };
            if silence >= max_silence + LAGS_OF_SILENCE * state.lag.get(now) {
                return;
            }
            self.outbox.set_gap(state.lag.gap(now));
            if state.is_waiting() && state.is_ping_due(now) && !self.is_backed_up() {
                self.ping(&mut state, now);
            }
        }
    }

    /// A ping tells the server the gap, so that it gathers its answers too.
    pub(super) fn ping(&self, state: &mut State, now: Instant) {
        let message = codec::encode_message(&state.lag.gap(now));
        let queued = self.queue(state, Frame { message, ..Frame::empty(FrameKind::Ping, 0) });
        match queued {
            Ok(id) if state.is_near => state.lag.handle_ping(id, now),
            Ok(id) => state.round_trip.handle_ping(id, now),
            Err(_) => {}
        }
    }
}
