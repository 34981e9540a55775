//! Telling a connection that is starved from a server that has gone.
//!
//! When bulk bytes fill the network, TCP lets some connections carry nothing for seconds, not even
//! pings. So such a link has a *witness*: a quiet link to the same server. While the witness hears from
//! the server, the starved link does not hang up, which would throw away all that is on its way.
//!
//! Between metadata nodes the witness is the link of consensus, whose pongs do not queue behind calls.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use super::{Link, SILENCE, STARVED_SILENCE};

/// A link that has a witness pings that too, once its own silence is this long.
const DOUBT: Duration = Duration::from_millis(50);

impl Link {
    pub fn set_witness(&self, witness: impl FnOnce() -> Arc<Link>) {
        self.witness.get_or_init(witness);
    }

    /// When the witness last heard from the server.
    pub(super) fn witnessed(&self) -> Option<Instant> {
        self.witness.get()?.state.lock().flow.heard
    }

    /// Has the witness ping the server if there is doubt of it, and returns how long a silence to bear.
    pub(super) fn consult_witness(&self) -> Duration {
        let (since, now) = (self.state.lock().silent_since, Instant::now());
        let (Some(witness), Some(since)) = (self.witness.get(), since) else {
            return self.max_silence;
        };
        let mut state = witness.state.lock();
        if now >= since + DOUBT && state.lag.is_ping_due(now) && !witness.is_backed_up() {
            witness.ping(&mut state, now);
        }
        let is_alive = state.flow.heard.is_some_and(|heard| now - heard < SILENCE);
        if is_alive { STARVED_SILENCE } else { self.max_silence }
    }
}
