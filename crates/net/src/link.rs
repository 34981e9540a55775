//! One lazily made connection to one server, and the calls that are open on it.
//!
//! A link rests until it is used. Then it dials, and calls queue meanwhile. If dialing fails or the
//! server falls silent, the link is *down*: calls fail at once, and each dial in the background waits
//! for another call to fail. So a crowd does not all dial a server in the instant of its return.
//! When nobody has tried it for a while it forgets, and rests again.

use std::mem::{replace, take};
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tidewater_protocol::{Failure, HashMap, NodeId, Role, codec};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::exchange::{End, Outbox, exchange};
use crate::flow::{Flow, Place};
use crate::lag::Lag;
use crate::{Connection, Env, Frame, FrameKind};

/// How often a server is pinged while it owes an answer or a notice is unconfirmed.
pub const PING_INTERVAL: Duration = Duration::from_millis(200);

/// A link hangs up after this long without a sign of life.
pub const SILENCE: Duration = Duration::from_secs(2);

/// The same for a connection that is one of many that fill a link. TCP starves some of those for seconds.
pub const STARVED_SILENCE: Duration = Duration::from_secs(15);

/// A link that has a witness pings that too, once its own silence is this long.
const DOUBT: Duration = Duration::from_millis(50);

/// Where there is lag it waits this many times that more, since a new connection would add to it.
const LAGS_OF_SILENCE: u32 = 40;

/// Calls wait this long for a first connection.
const DIAL_PATIENCE: Duration = Duration::from_secs(2);

/// A dial is abandoned after this long.
const DIAL_TIMEOUT: Duration = Duration::from_secs(5);

/// A dial that began while the network was cut may never end, so another one starts beside it.
const DIAL_OVERLAP: Duration = Duration::from_secs(1);

const MIN_BACKOFF: Duration = Duration::from_millis(10);
const MAX_BACKOFF: Duration = Duration::from_millis(250);

/// A link that is down rests once nobody has tried it for this long.
const FORGET_AFTER: Duration = Duration::from_secs(3);

/// The most calls that can be open on one connection.
pub const MAX_OPEN_CALLS: usize = 16_384;

/// Notices are dropped while this much is waiting to be sent.
const MAX_QUEUED_FRAMES: usize = 2 * MAX_OPEN_CALLS;
const MAX_QUEUED_BYTES: usize = 64 << 20;

/// The frame that answers a call, or why none will come.
pub type Answer = Result<Frame, Failure>;

/// Who is given the news that servers send, once anybody wants it.
pub type Audience = Arc<OnceLock<Box<dyn Fn(&[u8]) + Send + Sync>>>;

pub struct Link {
    env: Env,
    address: Arc<str>,
    expected: Option<NodeId>,
    max_silence: Duration,
    audience: Audience,
    state: Mutex<State>,
    /// Pushed to only under the lock on `state`, so its frames are in order of id.
    outbox: Outbox,
    used: Notify,
    /// Another link to the same server. While that hears from it, this one is only starved.
    witness: OnceLock<Arc<Link>>,
}

#[derive(Default)]
struct State {
    last_id: u64,
    calls: HashMap<u64, oneshot::Sender<Answer>>,
    down: Option<Down>,
    /// When the oldest thing was sent that no sign of life has followed.
    silent_since: Option<Instant>,
    /// Counts signs of life.
    heard: u64,
    flow: Flow,
    lag: Lag,
    /// Whether it measures lag. Far away, a long round trip is only distance.
    is_near: bool,
    /// Whether the server's news is believed.
    is_meta: bool,
}

struct Down {
    failure: Failure,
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
        expected: Option<NodeId>,
        max_silence: Duration,
        audience: Audience,
    ) -> Link {
        let (state, outbox, used, witness) = Default::default();
        Link { env, address, expected, max_silence, audience, state, outbox, used, witness }
    }

    /// Queues a call, and returns its id and where its answer will arrive.
    pub fn call(&self, frame: Frame) -> Result<(u64, oneshot::Receiver<Answer>), Failure> {
        let (sender, answer) = oneshot::channel();
        let mut state = self.state.lock();
        if state.calls.len() >= MAX_OPEN_CALLS {
            return Err(Failure::Busy);
        }
        let id = self.queue(&mut state, frame)?;
        if state.is_near && !state.calls.is_empty() {
            state.lag.handle_overlap(Instant::now());
        }
        state.calls.insert(id, sender);
        Ok((id, answer))
    }

    /// Queues a notice, unless the link is down or backed up.
    pub fn notify(&self, frame: Frame) -> bool {
        !self.is_backed_up() && self.queue(&mut self.state.lock(), frame).is_ok()
    }

    /// Frees the slot of a call that nobody waits for any more.
    pub fn abandon(&self, id: u64) {
        self.state.lock().calls.remove(&id);
        self.outbox.withdraw(id);
    }

    /// Since when the server has owed a sign of life, and given none here or to the witness.
    pub fn silent_since(&self) -> Option<Instant> {
        let since = self.state.lock().silent_since?;
        Some(self.witnessed().map_or(since, |witnessed| witnessed.max(since)))
    }

    pub fn set_witness(&self, witness: impl FnOnce() -> Arc<Link>) {
        self.witness.get_or_init(witness);
    }

    fn witnessed(&self) -> Option<Instant> {
        self.witness.get()?.state.lock().flow.heard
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

    pub fn set_near(&self) {
        self.state.lock().is_near = true;
    }

    fn is_backed_up(&self) -> bool {
        self.outbox.holds(MAX_QUEUED_FRAMES, MAX_QUEUED_BYTES)
    }

    fn queue(&self, state: &mut State, mut frame: Frame) -> Result<u64, Failure> {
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
        frame.id = state.last_id;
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

    /// Dials until there is a connection, or nobody wants one any more.
    async fn connect(&self) -> Option<Connection> {
        let mut dials = FuturesUnordered::new();
        let mut next_dial = pin!(sleep(DIAL_OVERLAP));
        let mut patience = pin!(sleep(DIAL_PATIENCE));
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
                () = &mut patience, if !is_down => self.fail_calls(Some(Failure::Unreachable)),
                is_wanted = is_wanted => {
                    if !is_wanted {
                        return None;
                    }
                    dials.push(self.dial());
                    dialed = Instant::now();
                    next_dial.as_mut().reset(dialed + DIAL_OVERLAP);
                }
            }
        }
    }

    async fn dial(&self) -> Result<Connection, Failure> {
        let dial = timeout(DIAL_TIMEOUT, self.env.platform().connect(&self.address));
        let connection = dial.await.map_err(|_| Failure::Unreachable)??;
        match connection.role.node() {
            Some(id) if self.expected.is_none_or(|expected| expected == id) => Ok(connection),
            // The address has passed to another node, and the caller's map will catch up.
            found => {
                tracing::debug!(address = %self.address, ?found, ?self.expected, "wrong node");
                Err(Failure::Unreachable)
            }
        }
    }

    /// Waits until calls are queued or have been turned away since `dialed`. If none come, it forgets.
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

    async fn converse(&self, connection: Connection) {
        {
            let mut state = self.state.lock();
            state.down = None;
            state.silent_since = None;
            state.lag = Lag::default();
            state.is_meta = matches!(connection.role, Role::Meta(_));
            self.outbox.set_gap(Duration::ZERO);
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
                Some(Failure::Unreachable)
            }
        };
        self.fail_calls(down);
    }

    /// Pings the server while anything is outstanding, and returns if it stops answering.
    async fn until_silent(&self) {
        // Adding up the intervals, not reading the clock, keeps a pause of this process from being
        // blamed on the server.
        let (mut silence, mut heard) = (Duration::ZERO, self.heard());
        loop {
            self.until_waiting().await;
            sleep(PING_INTERVAL).await;
            let max_silence = self.consult_witness();
            let (mut state, now) = (self.state.lock(), Instant::now());
            let is_alive = replace(&mut heard, state.heard) < state.heard;
            silence = if is_alive { Duration::ZERO } else { silence + PING_INTERVAL };
            if silence >= max_silence + LAGS_OF_SILENCE * state.lag.get(now) {
                return;
            }
            self.outbox.set_gap(state.lag.gap(now));
            if state.is_waiting() && state.lag.is_ping_due(now) && !self.is_backed_up() {
                self.ping(&mut state, now);
            }
        }
    }

    /// Has the witness ping the server if there is doubt of it, and returns how long a silence to bear.
    fn consult_witness(&self) -> Duration {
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

    /// A ping tells the server the gap, so that it gathers its answers too.
    fn ping(&self, state: &mut State, now: Instant) {
        let message = codec::encode_shared(&state.lag.gap(now));
        let queued = self.queue(state, Frame { message, ..Frame::empty(FrameKind::Ping, 0) });
        if let (Ok(id), true) = (queued, state.is_near) {
            state.lag.handle_ping(id, now);
        }
    }

    /// Fails every open call. With a failure the link goes down, and without one it rests.
    fn fail_calls(&self, down: Option<Failure>) {
        let mut state = self.state.lock();
        let unsent = down.clone().unwrap_or(Failure::Unreachable);
        for frame in self.outbox.withdraw_all() {
            if let Some(caller) = state.calls.remove(&frame.id) {
                drop(caller.send(Err(unsent.clone())));
            }
        }
        for (_, caller) in take(&mut state.calls) {
            drop(caller.send(Err(Failure::Lost)));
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
            news.filter(|_| self.state.lock().is_meta).for_each(|frame| hear(&frame.message));
        }
        let (mut state, now) = (self.state.lock(), Instant::now());
        state.silent_since = None;
        state.heard += 1;
        state.flow.handle(&frames, now);
        for pong in frames.iter().filter(|frame| frame.kind == FrameKind::Pong) {
            state.lag.handle_pong(pong.id, now);
            self.outbox.set_gap(state.lag.gap(now));
        }
        let answers: Vec<_> = frames
            .into_iter()
            .filter(|frame| matches!(frame.kind, FrameKind::Reply | FrameKind::Failure))
            .filter_map(|frame| Some((state.calls.remove(&frame.id)?, frame)))
            .collect();
        drop(state);
        for (caller, frame) in answers {
            drop(caller.send(Ok(frame)));
        }
    }
}
