//! One lazily made connection to one server, and the calls that are open on it.
//!
//! A link rests until it is used, then gets a connection (`dialing`), and keeps it until it fails or
//! the server falls silent (`pinging`, `witness`). It also tells callers how congested the way is
//! (`lag`), and whether a slow call is only waiting behind bytes that are moving (`flow`).
//! Small reads may go beside the connection (`datagrams`).
//!
//! When a connection ends, a call that had not left the outbox certainly did not run. One that had
//! left is [`RpcError::Lost`]. Callers rely on that difference to know what is safe to try again.

mod datagrams;
mod dialing;
mod flow;
mod lag;
mod pinging;
mod round_trip;
mod witness;

use std::mem::take;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_protocol::{HashMap, NodeId, Role, RpcError};
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

use crate::exchange::{End, exchange};
use crate::outbox::Outbox;
use crate::{Connection, Env, Frame, FrameKind, Origin};
use datagrams::Datagrams;
pub use datagrams::Way;
use flow::Flow;
pub use flow::Place;
use lag::Lag;
pub use lag::MAX_GAP;
pub use pinging::{PING_INTERVAL, SILENCE, STARVED_SILENCE};
use round_trip::RoundTrip;

/// The most calls that can be open on one connection.
pub const MAX_OPEN_CALLS: usize = 16_384;

/// Notices are dropped while this much is waiting to be sent.
const MAX_QUEUED_FRAMES: usize = 2 * MAX_OPEN_CALLS;
const MAX_QUEUED_BYTES: usize = 64 << 20;

/// After this many connections in a row have broken without a sign of life, notices are dropped until
/// there is one. A guess: one or two break so whenever a server restarts.
const MAX_BARREN_CONNECTIONS: u32 = 3;

/// The frame that answers a call, or why none will come.
pub type Answer = Result<Frame, RpcError>;

/// Who is given the news that servers send, once anybody wants it.
pub type PushHandler = Arc<OnceLock<Box<dyn Fn(&Frame) + Send + Sync>>>;

/// Who must answer at an address.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Expected {
    AnyNode,
    Metadata,
    Node(NodeId),
}

impl Expected {
    fn admits(self, role: &Role) -> bool {
        match self {
            Expected::AnyNode => role.node().is_some(),
            Expected::Metadata => matches!(role, Role::Meta(_)),
            Expected::Node(id) => role.node() == Some(id),
        }
    }
}

pub struct Link {
    env: Env,
    address: Arc<str>,
    /// The node that must be at the address, if any one must.
    expected: Expected,
    max_silence: Duration,
    audience: PushHandler,
    state: Mutex<State>,
    /// Pushed to only under the lock on `state`, so its frames are in order of id.
    outbox: Outbox,
    /// Wakes the link's task when an idle link is used, or one that is down is tried.
    used: Notify,
    /// Another link to the same server. While that hears from it, this one is only starved.
    witness: OnceLock<Arc<Link>>,
}

#[derive(Default)]
struct State {
    last_id: u64,
    calls: HashMap<u64, oneshot::Sender<Answer>>,
    down: Option<Down>,
    is_connected: bool,
    /// When the oldest thing was sent that no sign of life has followed.
    silent_since: Option<Instant>,
    /// Counts signs of life.
    heard: u64,
    /// How many connections have broken since the last of them.
    barren_connections: u32,
    flow: Flow,
    lag: Lag,
    /// Whether it measures lag. Far away, a long round trip is only distance.
    is_near: bool,
    /// Zero if it is near.
    round_trip: RoundTrip,
    /// Whether the server is a metadata node. No other's news is believed.
    is_meta: bool,
    /// The server of the latest connection.
    origin: Option<Origin>,
    datagrams: Datagrams,
    /// How often a call has been sent again as a datagram.
    repeats: u64,
}

/// Why calls are being turned away, and when the last one was.
struct Down {
    failure: RpcError,
    last_tried: Instant,
}

impl State {
    fn is_waiting(&self) -> bool {
        self.silent_since.is_some() || !self.calls.is_empty()
    }
}

impl Link {
    pub fn new(
        env: Env,
        address: Arc<str>,
        expected: Expected,
        max_silence: Duration,
        audience: PushHandler,
    ) -> Link {
        let (state, outbox, used, witness) = Default::default();
        Link { env, address, expected, max_silence, audience, state, outbox, used, witness }
    }

    /// Queues a call, and returns its id and where its answer will arrive.
    pub fn call(&self, frame: Frame) -> Result<(u64, oneshot::Receiver<Answer>), RpcError> {
        let (sender, answer) = oneshot::channel();
        let mut state = self.state.lock();
        if state.calls.len() >= MAX_OPEN_CALLS {
            return Err(RpcError::Busy);
        }
        let id = self.queue(&mut state, frame)?;
        if state.is_near && !state.calls.is_empty() {
            state.lag.handle_overlap(Instant::now());
        }
        state.calls.insert(id, sender);
        Ok((id, answer))
    }

    /// Queues a notice, unless the link is down, is backed up or keeps breaking.
    pub fn notify(&self, frame: Frame) -> bool {
        if self.is_backed_up() {
            return false;
        }
        let mut state = self.state.lock();
        // Notices may get through where no call can be answered. The node at the other end would then
        // pass for healthy, and go on leading. So a ping goes instead, and its answer ends this.
        if state.barren_connections >= MAX_BARREN_CONNECTIONS {
            if !state.is_waiting() || state.down.is_some() {
                self.ping(&mut state, Instant::now());
            }
            return false;
        }
        self.queue(&mut state, frame).is_ok()
    }

    pub fn hold_until(&self, until: Instant) {
        self.outbox.hold_until(until);
    }

    /// Frees the slot of a call that nobody waits for any more.
    pub fn abandon(&self, id: u64) {
        self.state.lock().calls.remove(&id);
        self.outbox.withdraw(id);
    }

    /// Since when the server has owed a sign of life, and given none here, by datagram or to the witness.
    pub fn silent_since(&self) -> Option<Instant> {
        let state = self.state.lock();
        let since = Some(state.silent_since?).max(state.channel().and_then(|it| it.heard()));
        let since = since.max(state.channel().and_then(|it| it.busy_until()));
        drop(state);
        since.max(self.witnessed())
    }

    pub fn busy_until(&self) -> Option<Instant> {
        self.state.lock().channel()?.busy_until()
    }

    pub fn has_channel(&self) -> bool {
        self.state.lock().channel().is_some()
    }

    /// The place of the latest call.
    pub fn place(&self) -> Place {
        let state = self.state.lock();
        state.flow.place(state.last_id, state.calls.len())
    }

    /// When the call in `place` was last seen to be held up by the network alone.
    pub fn moved(&self, place: Place) -> Option<Instant> {
        let (witnessed, state) = (self.witnessed(), self.state.lock());
        let is_starved =
            |&at: &Instant| state.silent_since.is_some_and(|since| at >= since + PING_INTERVAL);
        state.flow.moved(place).max(witnessed.filter(is_starved))
    }

    pub fn heard(&self) -> u64 {
        self.state.lock().heard
    }

    pub fn lag(&self) -> Duration {
        self.state.lock().lag.get(Instant::now())
    }

    pub fn round_trip(&self) -> Duration {
        self.state.lock().round_trip.get()
    }

    pub fn late_pong(&self, distance: Duration) -> Option<Instant> {
        self.state.lock().lag.late_pong(distance)
    }

    pub fn is_connected(&self) -> bool {
        self.state.lock().is_connected
    }

    pub fn repeats(&self) -> u64 {
        self.state.lock().repeats
    }

    pub fn set_near(&self) {
        self.state.lock().is_near = true;
    }

    fn is_backed_up(&self) -> bool {
        self.outbox.holds(MAX_QUEUED_FRAMES, MAX_QUEUED_BYTES)
    }

    fn queue(&self, state: &mut State, mut frame: Frame) -> Result<u64, RpcError> {
        if let Some(down) = &mut state.down {
            down.last_tried = Instant::now();
            self.used.notify_one();
            return Err(down.failure.clone());
        }
        if !state.is_waiting() {
            self.used.notify_one();
        }
        state.silent_since.get_or_insert_with(Instant::now);
        state.last_id += 1;
        (frame.id, frame.epoch) = (state.last_id, self.env.epoch());
        self.outbox.push(frame);
        Ok(state.last_id)
    }

    /// Connects whenever the link is in use. Never returns.
    pub async fn run(self: Arc<Self>) {
        loop {
            self.until_waiting().await;
            if let Some(connection) = self.connect().await {
                self.converse(connection).await;
            }
        }
    }

    async fn until_waiting(&self) {
        while !self.state.lock().is_waiting() {
            self.used.notified().await;
        }
    }

    async fn converse(&self, connection: Connection) {
        {
            let mut state = self.state.lock();
            (state.down, state.is_connected) = (None, true);
            state.silent_since = None;
            (state.lag, state.origin) = (Lag::default(), connection.origin);
            state.is_meta = matches!(connection.role, Role::Meta(_));
            self.outbox.set_gap(Duration::ZERO);
            // A slow dial may have waited for a cut to end, and must not count for long.
            if state.round_trip.get() >= PING_INTERVAL {
                self.ping(&mut state, Instant::now());
            }
        }
        let mut end = self;
        // The connection is gone before any call fails, so that an unsent call stays unsent.
        let down = tokio::select! {
            biased;
            error = exchange(connection, &self.outbox, &mut end) => {
                tracing::debug!(address = %self.address, %error, "connection closed");
                None
            }
            () = self.until_silent() => {
                tracing::debug!(address = %self.address, "peer fell silent");
                Some(RpcError::Unreachable)
            }
        };
        if down.is_none() {
            let count = &mut self.state.lock().barren_connections;
            *count = count.saturating_add(1);
        }
        self.fail_calls(down);
    }

    /// Fails every open call. With a failure the link goes down, and without one it rests.
    fn fail_calls(&self, down: Option<RpcError>) {
        let mut state = self.state.lock();
        state.is_connected = false;
        let unsent = down.clone().unwrap_or(RpcError::Unreachable);
        for frame in self.outbox.withdraw_all() {
            if let Some(caller) = state.calls.remove(&frame.id) {
                drop(caller.send(Err(unsent.clone())));
            }
        }
        for (_, caller) in take(&mut state.calls) {
            drop(caller.send(Err(RpcError::Lost)));
        }
        // A server with a crowd closes idle connections, and its tickets outlast those.
        match (&down, state.channel()) {
            (Some(_), Some(channel)) => channel.close(),
            (None, Some(channel)) => channel.doubt(),
            (_, None) => {}
        }
        let last_tried = state.down.as_ref().map_or_else(Instant::now, |down| down.last_tried);
        state.down = down.map(|failure| Down { failure, last_tried });
        if state.down.is_none() {
            state.silent_since = None;
        }
    }
}

impl End for &Link {
    fn deliver(&mut self, frames: Vec<Frame>) {
        if let Some(hear) = self.audience.get() {
            let news = frames.iter().filter(|frame| frame.kind == FrameKind::Notice);
            news.filter(|_| self.state.lock().is_meta).for_each(hear);
        }
        let (mut state, now) = (self.state.lock(), Instant::now());
        state.silent_since = None;
        (state.heard, state.barren_connections) = (state.heard + 1, 0);
        state.flow.handle(&frames, now);
        for pong in frames.iter().filter(|frame| frame.kind == FrameKind::Pong) {
            state.lag.handle_pong(pong.id, now);
            state.round_trip.handle_pong(pong.id, now);
            self.outbox.set_gap(state.lag.gap(now));
            if state.lag.may_have_been_a_stall() {
                self.ping(&mut state, now);
            }
        }
        let answers: Vec<_> = frames
            .into_iter()
            .filter(|frame| matches!(frame.kind, FrameKind::Reply | FrameKind::RpcError))
            .filter_map(|frame| Some((state.calls.remove(&frame.id)?, frame)))
            .collect();
        drop(state);
        for (caller, frame) in answers {
            drop(caller.send(Ok(frame)));
        }
    }
}
