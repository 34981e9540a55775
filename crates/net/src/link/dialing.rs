//! Getting a link a connection.
//!
//! Calls queue during the first dial. If that fails or takes long the link is *down*, and calls fail
//! at once. It then dials again only after another call has been turned away, so that a crowd does not
//! all dial a server in the instant of its return. When nobody has tried it for a while it forgets that
//! it was down, and rests. Within a region, a hang-up or a slow dial is by itself no reason to dial.

use std::pin::pin;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidewater_protocol::RpcError;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::{Link, RoundTrip};
use crate::Connection;

/// Calls wait this long for a first connection.
const DOWN_TIMEOUT: Duration = Duration::from_secs(2);

/// A dial is abandoned after this long.
const DIAL_TIMEOUT: Duration = Duration::from_secs(10);
const NEAR_DIAL_TIMEOUT: Duration = Duration::from_secs(5);

/// A dial that began while the network was cut may never end, so another one starts beside it.
const DIAL_OVERLAP: Duration = Duration::from_secs(1);

/// Inside a region a slow dial more likely means a node with many handshakes to do.
const NEAR_DIAL_OVERLAP: Duration = Duration::from_secs(4);

/// The wait after a dial that has failed doubles between these.
const MIN_BACKOFF: Duration = Duration::from_millis(10);
const MAX_BACKOFF: Duration = Duration::from_millis(250);

/// A link that is down rests once nobody has tried it for this long.
const FORGET_AFTER: Duration = Duration::from_secs(3);

/// A time after every call that has been turned away so far, even if the clock stands still.
fn after_now() -> Instant {
    Instant::now() + Duration::from_nanos(1)
}

impl Link {
    /// Dials until there is a connection, or nobody wants one any more.
    pub(super) async fn connect(&self) -> Option<Connection> {
        let (is_near, is_down) = {
            let state = self.state.lock();
            (state.is_near, state.down.is_some())
        };
        // A crowd that has hung up on an overloaded node must not all come back unasked.
        if is_near && is_down && !self.is_tried_after(after_now()).await {
            return None;
        }
        let mut dials = FuturesUnordered::new();
        let overlap = if is_near { NEAR_DIAL_OVERLAP } else { DIAL_OVERLAP };
        let mut next_dial = pin!(sleep(overlap));
        let mut timer = pin!(sleep(DOWN_TIMEOUT));
        let (mut backoff, mut dialed) = (MIN_BACKOFF, Instant::now());
        dials.push(self.dial());
        loop {
            let is_down = self.state.lock().down.is_some();
            let is_wanted = async {
                next_dial.as_mut().await;
                self.is_tried_after(dialed).await
            };
            tokio::select! {
                biased;
                Some(result) = dials.next() => match result {
                    Ok(connection) => return Some(connection),
                    Err(failure) => {
                        self.fail_calls(Some(failure));
                        let jitter = backoff * (self.env.random() % 256) as u32 / 512;
                        next_dial.as_mut().reset(Instant::now() + backoff - jitter);
                        backoff = MAX_BACKOFF.min(backoff * 2);
                    }
                },
                () = &mut timer, if !is_down => {
                    self.fail_calls(Some(RpcError::Unreachable));
                    // Nor is a slow dial a reason for another, unless a later call asks for one.
                    if is_near {
                        dialed = after_now();
                    }
                }
                is_wanted = is_wanted => {
                    if !is_wanted {
                        return None;
                    }
                    dials.push(self.dial());
                    dialed = Instant::now();
                    next_dial.as_mut().reset(dialed + overlap);
                }
            }
        }
    }

    async fn dial(&self) -> Result<Connection, RpcError> {
        let (began, is_near) = (Instant::now(), self.state.lock().is_near);
        let limit = if is_near { NEAR_DIAL_TIMEOUT } else { DIAL_TIMEOUT };
        let dial = timeout(limit, self.env.platform().connect(&self.address));
        let connection = dial.await.map_err(|_| RpcError::Unreachable)??;
        if !is_near {
            self.state.lock().round_trip = RoundTrip::after_dial(began.elapsed());
        }
        match connection.role.node() {
            _ if self.expected.admits(&connection.role) => Ok(connection),
            // The address has passed to another node, and the caller's map will catch up.
            found => {
                tracing::debug!(address = %self.address, ?found, ?self.expected, "wrong node");
                Err(RpcError::Unreachable)
            }
        }
    }

    /// Whether another dial is wanted: calls are queued, or one has been turned away since `dialed`.
    /// It waits for such a call. If none comes, the link forgets that it was down.
    async fn is_tried_after(&self, dialed: Instant) -> bool {
        loop {
            let forgets_at = {
                let mut state = self.state.lock();
                let last_tried = state.down.as_ref().map(|down| down.last_tried);
                let Some(last_tried) = last_tried.filter(|&last| last < dialed) else {
                    return true;
                };
                if last_tried.elapsed() >= FORGET_AFTER {
                    (state.down, state.silent_since) = (None, None);
                    return false;
                }
                last_tried + FORGET_AFTER
            };
            _ = timeout_at(forgets_at, self.used.notified()).await;
        }
    }
}
