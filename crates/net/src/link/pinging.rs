//! Telling a server that is slow from one that has gone.
//!
//! A handler may take any time, so a missing answer proves nothing. But a server answers a ping at
//! once. So a link pings while anything is outstanding, and hangs up only if nothing at all comes back.

use std::mem::replace;
use std::time::Duration;

use tidewater_protocol::TIMEOUTS;
use tokio::time::sleep;

use super::{Link, State};
use crate::{Frame, FrameKind};

/// How often a server is pinged while it owes an answer or a notice is unconfirmed.
pub const PING_INTERVAL: Duration = Duration::from_millis(200);

/// A link hangs up after this long without a sign of life.
pub const SILENCE: Duration = TIMEOUTS.hang_up;

/// The same for a connection that is one of many that fill the network. TCP starves some of those
/// for seconds.
pub const STARVED_SILENCE: Duration = Duration::from_secs(15);

/// How often a link pings whose callers probe the server themselves. It has only to find a connection
/// that is dead for good, and for a crowd each ping is one more call to answer.
const PROBED_PING_INTERVAL: Duration = TIMEOUTS.client_hang_up.checked_div(6).unwrap();

impl Link {
    /// Pings the server while anything is outstanding, and returns if it stops answering.
    pub(super) async fn until_silent(&self) {
        // Adding up the intervals, not reading the clock, keeps a pause of this process from being
        // blamed on the server.
        let (mut silence, mut heard) = (Duration::ZERO, self.state.lock().heard);
        loop {
            self.until_waiting().await;
            let is_probed = self.state.lock().is_probed;
            let interval = if is_probed { PROBED_PING_INTERVAL } else { PING_INTERVAL };
            sleep(interval).await;
            let max_silence =
                if is_probed { TIMEOUTS.client_hang_up } else { self.consult_witness() };
            let mut state = self.state.lock();
            let is_alive = replace(&mut heard, state.heard) < state.heard;
            silence = if is_alive { Duration::ZERO } else { silence + interval };
            if silence >= max_silence {
                return;
            }
            if state.is_waiting() && !(is_probed && is_alive) {
                self.ping(&mut state);
            }
        }
    }

    pub(super) fn ping(&self, state: &mut State) {
        if !self.is_backed_up() {
            drop(self.queue(state, Frame::empty(FrameKind::Ping, 0)));
        }
    }
}
