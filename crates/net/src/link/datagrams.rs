//! A link's use of [datagrams](crate::datagram), and its falling back on the connection.
//!
//! Reads go over the connection until a probe has shown that datagrams get through, so a firewall costs no call any
//! time. Whether the server is alive is still judged by the connection: a datagram that is late has it pinged.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use tidewater_buffers::prefetch;
use tidewater_protocol::{Method, RpcError};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::{Link, PING_INTERVAL, SILENCE, State};
use crate::datagram::{CallRef, Channel, Ending, GetTicket, Schedule, Signs, Step, Ticket};
use crate::peer::{frame, read_reply};
use crate::{Frame, FrameKind};

/// A command that makes fewer reads than this is not worth a ticket and a socket.
const READS_BEFORE_TICKET: u8 = 4;

/// How long reads keep to the connection after a channel has ended, and after none could be had.
const REST: Duration = Duration::from_secs(1);
const REST_IF_BLOCKED: Duration = Duration::from_secs(30);

/// With 15 s, the crowd of `simulated/overload.rs` goes back to datagrams before the set has recovered.
const CONGESTION_COUNTS_FOR: Duration = Duration::from_secs(60);

pub enum Datagrams {
    Unused {
        reads: u8,
    },
    /// A task is getting a ticket, or resting.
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
    /// Where packets are short the connection does better, since it gathers calls and TCP backs off.
    fn seems_congested(&self) -> bool {
        self.lag
            .late_pong(Duration::ZERO)
            .is_some_and(|came| came.elapsed() < CONGESTION_COUNTS_FOR)
            || self.silent_since.is_some_and(|since| since.elapsed() > PING_INTERVAL)
    }
}

impl Link {
    /// A read that is `eager` asks for a channel however few have come before it.
    pub fn way_for_read(&self, is_eager: bool) -> Way {
        let state = &mut *self.state.lock();
        if state.down.is_some() || state.seems_congested() {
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
                self.state.lock().datagrams = Datagrams::Open(channel.clone());
                drop(opening);
                _ = timeout_at(renew_at, channel.run()).await;
                self.state.lock().datagrams = Datagrams::Pending;
                channel.close();
                REST
            }
            failed => {
                drop(opening);
                if failed.is_err_and(|it| it.is_transient()) { REST } else { REST_IF_BLOCKED }
            }
        };
        sleep(rest).await;
        self.state.lock().datagrams = Datagrams::default();
    }

    async fn open_channel(&self) -> Result<Option<(Arc<Channel>, Instant)>, RpcError> {
        let Some(ticket) = self.ticket().await? else { return Ok(None) };
        let renew_at = ticket.renew_at;
        let channel = Channel::new(&self.env, ticket).map(Arc::new);
        let channel =
            channel.inspect_err(|error| tracing::debug!(%error, "no socket for datagrams"));
        let Ok(channel) = channel else { return Ok(None) };
        // The probe has no method, so the server declines it.
        self.call_by_datagram(&channel, &Frame::empty(FrameKind::Call, 0)).await;
        Ok(channel.heard().map(|_| (channel, renew_at)))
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

    /// Sends a call, and repeats it until it is answered or had better go over the connection.
    pub async fn call_by_datagram(&self, channel: &Channel, call: &Frame) -> Ending {
        let Frame { method, ref message, .. } = *call;
        let is_costly = Method::from_number(method).is_some_and(Method::is_costly);
        let mut open =
            channel.call(CallRef { id: 0, method, epoch: self.env.epoch(), message }, is_costly)?;
        let mut schedule = Schedule::new(open.timeout);
        let (mut timer, mut last_sent) =
            (pin!(sleep_until(open.sent + schedule.next_wait())), open.sent);
        loop {
            let wait = poll_fn(|context| match open.poll_ending(context) {
                Poll::Ready(ending) => Poll::Ready(Some(ending)),
                Poll::Pending => timer.as_mut().poll(context).map(|()| None),
            });
            if let Some(ending) = wait.await {
                return ending;
            }
            let step = schedule.handle_timeout(self.signs_of_life(channel, open.sent, last_sent)?);
            let is_repeated = match step {
                Step::Wait => false,
                Step::RepeatEarly => open.repeat(true),
                Step::Repeat => {
                    last_sent = Instant::now();
                    open.repeat(false)
                }
                Step::UseConnection => return None,
                Step::Close => {
                    channel.close();
                    return None;
                }
            };
            self.state.lock().repeats += u64::from(is_repeated);
            timer.as_mut().reset(Instant::now() + schedule.next_wait());
        }
    }

    /// What has come from the server since a call was `last_sent`, unless the link is down or congested. It pings a server that has
    /// been silent for too long since the call `began`.
    fn signs_of_life(
        &self,
        channel: &Channel,
        began: Instant,
        last_sent: Instant,
    ) -> Option<Signs> {
        let (answered, is_crowded, now) = (channel.heard(), channel.is_crowded(), Instant::now());
        let mut state = self.state.lock();
        let silent_since = answered.max(state.flow.heard).map_or(began, |heard| heard.max(began));
        if now - silent_since >= PING_INTERVAL && state.lag.is_ping_due(now) && !self.is_backed_up()
        {
            self.ping(&mut state, now);
            state.silent_since = state.silent_since.map(|since| since.min(silent_since));
        }
        let is_congested = state.lag.late_pong(Duration::ZERO) > Some(began);
        (state.down.is_none() && !is_congested).then_some(match () {
            () if answered > Some(last_sent) && is_crowded => Signs::Shedding,
            () if answered > Some(last_sent) => Signs::Datagrams,
            () if state.flow.heard > Some(last_sent) => Signs::Connection,
            () => Signs::None,
        })
    }
}
