//! A link's use of [datagrams](crate::datagram), and its falling back on the connection.
//!
//! Reads go over the connection until a probe has shown that datagrams get through, so a firewall costs no call any
//! time. Neither a stall nor a queue sends them back there. A datagram that is very late counts toward the link's silence, and has the
//! server pinged. If only datagrams stop, the probes begin again under the same ticket.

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

use super::{Link, PING_INTERVAL, SILENCE, State};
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

/// For this long after a server has said that it is crowded, a datagram that it does not answer is no sign of a firewall. A guess.
const BUSY_COUNTS_FOR: Duration = Duration::from_secs(3);

/// Until a datagram is this old, a server that is crowded or silent is neither pinged for it nor suspected. At the onset of a
/// flood a port is silent before it can say that it is crowded, and a whole crowd's pings would keep it so.
const PATIENCE: Duration = Duration::from_millis(700);

/// A call that has been held gets no early repeat, so it need not be looked at any sooner.
const CROWDED_TIMEOUT: Duration = Duration::from_millis(100);

/// A queue in the network shows only in a late pong, which counts in the same way until a timely one comes. This outlasts
/// the rests of a quiet client.
const LATE_PONG_COUNTS_FOR: Duration = Duration::from_secs(10);

/// While a write that went by datagram is unanswered, its server is probed this often, or once in half of the write's age if that
/// is longer. Most writes end sooner, even from afar.
const WRITE_PROBE_INTERVAL: Duration = Duration::from_millis(200);

pub enum Datagrams {
    Unused {
        reads: u8,
    },
    /// A task is getting a ticket, probing or resting.
    Pending,
    Open {
        channel: Arc<Channel>,
        /// Dropping it has that task probe again.
        _is_open: oneshot::Sender<()>,
    },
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
            Datagrams::Open { channel, .. } => Some(channel),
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
            Datagrams::Open { channel, .. } => {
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
                self.state.lock().datagrams = Datagrams::Pending;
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

    /// Whether datagrams get through.
    pub async fn probe(&self, channel: &Arc<Channel>) -> bool {
        self.probe_with(channel, Bytes::new()).await
    }

    async fn probe_with(&self, channel: &Arc<Channel>, message: Bytes) -> bool {
        // The probe has no method, so the server declines it.
        let (heard, probe) = (channel.heard(), Outgoing::read(0, message, 0));
        if let Some(open) = channel.clone().call(probe, Instant::now()) {
            Box::pin(self.until_answered(open)).await;
        }
        channel.heard() != heard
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
            let (_is_open, blocked) = oneshot::channel();
            self.state.lock().datagrams = Datagrams::Open { channel: channel.clone(), _is_open };
            (opening, rest) = (None, REST);
            _ = blocked.await;
        }
    }

    pub async fn ticket(&self) -> Result<Option<Ticket>, RpcError> {
        let origin = || self.state.lock().origin;
        // Only a connection tells which port was dialed, so without one the first call just makes it.
        for _ in 0..2 {
            let server = origin();
            let dialed_port = server.map_or(0, |server| server.address.port());
            let call = GetTicket { dialed_port, takes_receipts: true };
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
                self.probe_with(&channel, Bytes::copy_from_slice(&id.to_le_bytes())).await;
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
        let mut schedule = Schedule::new(open.timeout);
        let mut last_sent = open.sent.unwrap_or_else(Instant::now);
        let (mut timer, mut was_silent) =
            (pin!(sleep_until(last_sent + schedule.next_wait())), false);
        loop {
            let event = poll_fn(|context| match open.poll_event(context) {
                Poll::Pending if open.sent.is_some() => timer.as_mut().poll(context).map(|()| None),
                event => event.map(Some),
            });
            match event.await {
                Some(Event::Ended(ending)) => {
                    if was_silent && ending.is_some() {
                        self.state.lock().silent_since = None;
                    }
                    return ending;
                }
                Some(Event::Held) => continue,
                Some(Event::Sent(sent)) => {
                    (schedule, last_sent) = (Schedule::new(open.timeout.max(CROWDED_TIMEOUT)), sent)
                }
                None if let Some(due) = open.due() => {
                    if due > Instant::now() {
                        timer.as_mut().reset(due);
                        continue;
                    }
                    // Either the answer is lost, or the server sends another receipt.
                    open.repeat(false);
                    last_sent = Instant::now();
                }
                None => {
                    let signs = self.signs_of_life(&open.channel, &schedule, last_sent)?;
                    if schedule.is_late() && matches!(signs, Signs::None) {
                        open.handle_silence();
                        was_silent = true;
                    }
                    let is_repeated = match schedule.handle_timeout(signs) {
                        Step::Wait => false,
                        Step::RepeatEarly => open.repeat(true),
                        Step::Repeat => {
                            last_sent = Instant::now();
                            open.repeat(false)
                        }
                        Step::UseConnection => return None,
                        Step::Close => {
                            self.handle_blockage(&open.channel);
                            return None;
                        }
                    };
                    self.state.lock().repeats += u64::from(is_repeated);
                }
            }
            timer.as_mut().reset(Instant::now() + schedule.next_wait());
        }
    }

    fn handle_blockage(&self, channel: &Channel) {
        channel.doubt();
        channel.decline_all();
        let datagrams = &mut self.state.lock().datagrams;
        if let Datagrams::Open { .. } = datagrams {
            *datagrams = Datagrams::Pending;
        }
    }

    /// What has come from the server since a call was `last_sent`, unless the link is down. If nothing has and the call is
    /// late, the server is silent, and is pinged in time.
    fn signs_of_life(
        &self,
        channel: &Channel,
        schedule: &Schedule,
        last_sent: Instant,
    ) -> Option<Signs> {
        let (answered, busy_until, now) = (channel.heard(), channel.busy_until(), Instant::now());
        let mut state = self.state.lock();
        let heard = answered.max(state.flow.heard);
        if state.down.is_some() {
            return None;
        }
        let late_pong = state.lag.late_pong(Duration::ZERO);
        let is_busy = busy_until.is_some_and(|until| now < until + BUSY_COUNTS_FOR)
            || late_pong.is_some_and(|came| now < came + LATE_PONG_COUNTS_FOR);
        if (is_busy || heard <= Some(last_sent)) && schedule.age() < PATIENCE {
            return Some(Signs::None);
        }
        if heard > Some(last_sent) {
            return Some(match () {
                () if is_busy => Signs::Busy,
                () if answered > Some(last_sent) => Signs::Datagrams,
                () => Signs::Connection,
            });
        }
        if schedule.is_late() {
            let silence = heard.map_or(Duration::MAX, |heard| now - heard).min(schedule.age());
            if silence >= PING_INTERVAL && state.is_ping_due(now) && !self.is_backed_up() {
                self.ping(&mut state, now);
            }
            state.silent_since = Some(state.silent_since.unwrap_or(now).min(now - silence));
            self.used.notify_one();
        }
        Some(Signs::None)
    }
}
