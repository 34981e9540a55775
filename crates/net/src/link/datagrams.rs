//! A link's use of [datagrams](crate::datagram), and its falling back on the connection.
//!
//! Reads go over the connection until a probe has shown that datagrams get through, so a firewall costs no call any
//! time. Neither a stall nor a queue sends them back there. A late datagram counts toward the link's silence, and at
//! first causes only probes, which the port answers. Once the link's timeout has passed, the server is pinged. If it turns out
//! that only datagrams have stopped, reads take the connection, and the probes begin again under the same ticket.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use futures::future::select;
use tidewater_buffers::prefetch;
use tidewater_protocol::RpcError;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::{Link, SILENCE, State};
use crate::datagram::{
    Channel, Ending, Event, GetTicket, News, OpenCall, Outgoing, Schedule, Signs, Step, Ticket,
};
use crate::peer::{frame, read_reply};
use crate::{Frame, FrameKind};

/// A command that makes fewer reads than this is not worth a ticket and a socket.
const READS_BEFORE_TICKET: u8 = 4;

/// How long reads keep to the connection after a channel has ended, and after none could be had.
/// The rest between two probes doubles from the one to half of the other.
const REST: Duration = Duration::from_secs(1);
const REST_IF_BLOCKED: Duration = Duration::from_secs(30);

/// For this long after a server has said that it is crowded, a call that it does not answer is neither repeated nor late
/// before it has the second age. Guesses.
const BUSY_COUNTS_FOR: Duration = Duration::from_secs(3);
const BUSY_TIMEOUT: Duration = Duration::from_millis(400);

/// A call that has been held gets no early repeat, so it need not be looked at any sooner.
const CROWDED_TIMEOUT: Duration = Duration::from_millis(100);

/// A port that has been silent for this long is probed, and again as often.
const PROBE_INTERVAL: Duration = Duration::from_millis(200);

/// While a write that went by datagram is unanswered, its server is probed this often, or once in half of the write's age if that
/// is longer. Most writes end sooner, even from afar.
const WRITE_PROBE_INTERVAL: Duration = Duration::from_millis(200);

pub enum Datagrams {
    Unused {
        reads: u8,
    },
    /// A task is getting a ticket, probing or resting.
    Pending,
    Open(Arc<Channel>),
}

impl Default for Datagrams {
    fn default() -> Datagrams {
        Datagrams::Unused { reads: 0 }
    }
}

/// How a read should go.
pub enum Way {
    Datagram(Arc<Channel>),
    Connection,
    /// Over the connection, and its caller starts [`Link::keep_channel`].
    ConnectionUntilOpen,
}

impl State {
    pub(super) fn channel(&self) -> Option<&Arc<Channel>> {
        match &self.datagrams {
            Datagrams::Open(channel) => Some(channel),
            Datagrams::Unused { .. } | Datagrams::Pending => None,
        }
    }
}

impl Link {
    /// A read that is `eager` asks for a channel however few have come before it.
    pub fn way_for_read(&self, is_eager: bool) -> Way {
        let state = &mut *self.state.lock();
        if state.down.is_some() {
            return Way::Connection;
        }
        match &mut state.datagrams {
            Datagrams::Open(channel) => {
                prefetch(&**channel);
                Way::Datagram(channel.clone())
            }
            Datagrams::Pending => Way::Connection,
            Datagrams::Unused { reads } if *reads + 1 < READS_BEFORE_TICKET && !is_eager => {
                *reads += 1;
                Way::Connection
            }
            Datagrams::Unused { .. } => {
                state.datagrams = Datagrams::Pending;
                Way::ConnectionUntilOpen
            }
        }
    }

    /// Opens a channel, drops `opening`, and keeps the channel for as long as its ticket is good.
    pub async fn keep_channel(self: Arc<Self>, opening: oneshot::Sender<()>) {
        let rest = match Box::pin(self.open_channel()).await {
            Ok(Some((channel, renew_at))) => {
                // If a probe is deferred, the channel's task sends it again.
                let (opening, run) = (pin!(self.keep_open(&channel, opening)), pin!(channel.run()));
                _ = timeout_at(renew_at, select(opening, run)).await;
                self.keep_to_connection();
                channel.close();
                if channel.heard().is_some() { REST } else { REST_IF_BLOCKED }
            }
            failed => {
                drop(opening);
                if failed.is_err_and(|it| it.is_transient()) { REST } else { REST_IF_BLOCKED }
            }
        };
        sleep(rest).await;
        self.state.lock().datagrams = Datagrams::Unused { reads: READS_BEFORE_TICKET - 1 };
    }

    async fn open_channel(&self) -> Result<Option<(Arc<Channel>, Instant)>, RpcError> {
        let Some(ticket) = self.ticket().await? else { return Ok(None) };
        let renew_at = ticket.renew_at;
        let channel = Channel::new(&self.env, ticket).map(Arc::new);
        let channel =
            channel.inspect_err(|error| tracing::debug!(%error, "no socket for datagrams"));
        Ok(channel.ok().map(|channel| (channel, renew_at)))
    }

    /// Whether datagrams get through within the link's timeout.
    pub async fn probe(&self, channel: &Arc<Channel>) -> bool {
        probe_with(channel, Bytes::new(), self.timeout).await
    }

    /// Lets reads use the channel whenever a probe has come back. Never returns.
    async fn keep_open(&self, channel: &Arc<Channel>, opening: oneshot::Sender<()>) {
        let (mut opening, mut rest) = (Some(opening), REST);
        loop {
            if !self.probe(channel).await {
                drop(opening.take());
                sleep(rest).await;
                rest = (2 * rest).min(REST_IF_BLOCKED / 2);
                continue;
            }
            self.state.lock().datagrams = Datagrams::Open(channel.clone());
            (opening, rest) = (None, REST);
            loop {
                self.late.notified().await;
                if Box::pin(self.is_blocked(channel)).await {
                    break;
                }
                self.state.lock().late_since = None;
            }
            self.keep_to_connection();
            channel.doubt();
            channel.decline_all();
        }
    }

    fn keep_to_connection(&self) {
        let mut state = self.state.lock();
        (state.datagrams, state.late_since) = (Datagrams::Pending, None);
    }

    /// Nothing has come by datagram `since` a call left.
    fn handle_late(&self, since: Instant) {
        let mut state = self.state.lock();
        if state.late_since.is_none() && state.channel().is_some() {
            state.late_since = Some(since);
            self.late.notify_one();
        }
    }

    /// Follows a late datagram up, until the port answers or the server turns out to answer only on the connection. This goes
    /// on if the call has gone elsewhere, so that no later call has to find out again.
    async fn is_blocked(&self, channel: &Arc<Channel>) -> bool {
        let Some(since) = self.state.lock().late_since else { return false };
        let has_answered = || channel.heard().max(channel.busy_until()) > Some(since);
        sleep_until(since + PROBE_INTERVAL).await;
        let left = self.timeout.saturating_sub(since.elapsed()).max(PROBE_INTERVAL);
        if has_answered() || probe_with(channel, Bytes::new(), left).await {
            return false;
        }
        let heard = self.heard();
        while self.heard() == heard && !has_answered() {
            {
                let mut state = self.state.lock();
                if !state.is_waiting() {
                    self.ping(&mut state, Instant::now());
                }
            }
            sleep(PROBE_INTERVAL / 4).await;
        }
        // After a stall, the pong may only have been the first to come.
        !has_answered() && !probe_with(channel, Bytes::new(), PROBE_INTERVAL).await
    }

    pub async fn ticket(&self) -> Result<Option<Ticket>, RpcError> {
        let origin = || self.state.lock().origin;
        // Only a connection tells which port was dialed, so without one the first call just makes it.
        for _ in 0..2 {
            let server = origin();
            let call = GetTicket { dialed_port: server.map_or(0, |server| server.address.port()) };
            let (id, answer) = self.call(frame(FrameKind::Call, &call, Default::default())?)?;
            let answer = timeout(SILENCE, answer).await.inspect_err(|_| self.abandon(id));
            let answer = answer.ok().and_then(Result::ok).ok_or(RpcError::Lost)??;
            let (grant, _) = read_reply::<Option<_>>(answer)?;
            if let Some(server) = server.filter(|&server| Some(server) == origin()) {
                return Ok(grant.map(|grant| Ticket::new(&self.env, grant, server)));
            }
        }
        Ok(None)
    }

    /// The channel, while reads take it.
    pub fn channel(&self) -> Option<Arc<Channel>> {
        let state = self.state.lock();
        state.channel().filter(|_| state.down.is_none()).cloned()
    }

    /// Sends a call by datagram, and never again. Nothing means that it has certainly not run.
    pub async fn call_once(&self, call: Outgoing) -> Result<Option<(Frame, News)>, RpcError> {
        let Some(mut open) = self.channel().and_then(|it| it.call(call, Instant::now())) else {
            return Ok(None);
        };
        // A probe that is late counts toward the link's silence.
        // Each also recalls the call, which the server then declines if its packet has not come.
        let (channel, id) = (open.channel.clone(), open.id());
        let probes = async {
            let began = Instant::now();
            loop {
                sleep(WRITE_PROBE_INTERVAL.max(began.elapsed() / 2)).await;
                let (recall, sent) = (Bytes::copy_from_slice(&id.to_le_bytes()), Instant::now());
                if !probe_with(&channel, recall, PROBE_INTERVAL).await {
                    self.handle_late(sent - WRITE_PROBE_INTERVAL);
                }
            }
        };
        let event = tokio::select! {
            biased;
            event = poll_fn(|context| open.poll_event(context)) => event,
            never = probes => never,
        };
        match event {
            Event::Ended(Some(answer)) => Ok(Some(answer)),
            _ if open.was_declined() => Ok(None),
            _ => Err(RpcError::Lost),
        }
    }

    /// Repeats a call until it is answered or had better go over the connection.
    pub async fn until_answered(&self, mut open: OpenCall) -> Ending {
        let mut schedule = Schedule::new(open.timeout, self.timeout);
        let mut last_sent = open.sent.unwrap_or_else(Instant::now);
        let mut timer = pin!(sleep_until(last_sent + schedule.next_wait()));
        loop {
            let event = poll_fn(|context| match open.poll_event(context) {
                Poll::Pending if open.sent.is_some() => timer.as_mut().poll(context).map(|()| None),
                event => event.map(Some),
            });
            match event.await {
                Some(Event::Ended(ending)) => return ending,
                Some(Event::Held) => continue,
                Some(Event::Sent(sent)) => {
                    (schedule, last_sent) =
                        (Schedule::new(open.timeout.max(CROWDED_TIMEOUT), self.timeout), sent)
                }
                None => {
                    let signs = self.signs_of_life(&open.channel, &schedule, last_sent)?;
                    if schedule.is_late() && matches!(signs, Signs::None) {
                        open.handle_silence();
                    }
                    let is_repeated = match schedule.handle_timeout(signs) {
                        Step::Wait => false,
                        Step::RepeatEarly => open.repeat(true),
                        Step::Repeat => {
                            last_sent = Instant::now();
                            open.repeat(false)
                        }
                        Step::UseConnection => return None,
                    };
                    self.state.lock().repeats += u64::from(is_repeated);
                }
            }
            timer.as_mut().reset(Instant::now() + schedule.next_wait());
        }
    }

    /// What has come from the port since a call was `last_sent`, unless the link is down.
    fn signs_of_life(
        &self,
        channel: &Channel,
        schedule: &Schedule,
        last_sent: Instant,
    ) -> Option<Signs> {
        if self.state.lock().down.is_some() {
            return None;
        }
        let now = Instant::now();
        let is_busy = channel.busy_until().is_some_and(|until| now < until + BUSY_COUNTS_FOR);
        Some(match channel.heard() > Some(last_sent) {
            _ if is_busy && schedule.age() < BUSY_TIMEOUT => Signs::None,
            true if is_busy => Signs::Busy,
            true => Signs::Datagrams,
            false => {
                if schedule.is_late() {
                    self.handle_late(last_sent);
                }
                Signs::None
            }
        })
    }
}

/// Whether the port answers anything within about that `time`. The intervals are counted, so that a pause of this process is not
/// blamed on the network.
async fn probe_with(channel: &Arc<Channel>, message: Bytes, time: Duration) -> bool {
    // The probe has no method, so the server declines it.
    let (heard, probe) = (channel.heard(), Outgoing::read(0, message, 0));
    let (mut open, mut left) = (channel.clone().call(probe, Instant::now()), time);
    while !left.is_zero() && channel.heard() == heard {
        let (wait, answer) = (left.min(PROBE_INTERVAL), async {
            match &mut open {
                Some(open) => {
                    while !matches!(poll_fn(|it| open.poll_event(it)).await, Event::Ended(_)) {}
                }
                // The channel is full of calls, which do as probes.
                None => std::future::pending().await,
            }
        });
        if timeout(wait, answer).await.is_ok() {
            break;
        }
        left -= wait;
        open.iter_mut()
            .filter(|it| it.sent.is_some() && !left.is_zero())
            .for_each(|it| _ = it.repeat(false));
    }
    channel.heard() != heard
}
