//! Calling other processes.

use std::collections::BTreeMap;
use std::num::NonZeroU8;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::TryFutureExt;
use parking_lot::{Mutex, RwLock};
use serde::de::DeserializeOwned;
use tidewater_buffers::prefetch;
use tidewater_protocol::{Call, HashMap, NodeId, RpcError, codec};
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::datagram::{Direct, MAX_REPLY_BYTES, News, Outgoing, SentRead, Ticket};
use crate::link::{
    Expected, Link, PING_INTERVAL, Place, PushHandler, SILENCE, STARVED_SILENCE, Way,
};
use crate::{Env, Frame, FrameKind, Pool, Task};

/// See [`Peer::call_unless_dead`]. A guess.
const BUSY_PATIENCE: u32 = 10;

/// A pool of connections, each made when it is first used. Clones share the pool.
#[derive(Clone)]
pub struct Peers {
    env: Env,
    max_silence: Duration,
    audience: PushHandler,
    by_address: Arc<RwLock<HashMap<String, Vec<Peer>>>>,
}

impl Peers {
    /// An empty pool.
    pub fn new(env: Env) -> Peers {
        let (audience, by_address) = Default::default();
        Peers { env, max_silence: SILENCE, audience, by_address }
    }

    /// An empty pool for bulk transfers that nobody waits for. Its calls fail only after fifteen
    /// seconds of silence, since hanging up throws away all that is on its way.
    pub fn patient(env: Env) -> Peers {
        Peers { max_silence: STARVED_SILENCE, ..Peers::new(env) }
    }

    /// Gives `hear` what the metadata nodes of this pool [announce](crate::Router::announce) from now on. It
    /// runs on a connection's task, so it must not block.
    pub fn on_news(&self, hear: impl Fn(&Frame) + Send + Sync + 'static) {
        assert!(self.audience.set(Box::new(hear)).is_ok(), "two handlers for news");
    }

    /// Whichever node of this cluster listens at `address`.
    pub fn at(&self, address: &str) -> Peer {
        self.get(address, Expected::AnyNode)
    }

    /// Whichever metadata node of this cluster listens at `address`.
    pub fn metadata_at(&self, address: &str) -> Peer {
        self.get(address, Expected::Metadata)
    }

    /// The node `id`. It is unreachable while another node listens at `address`.
    pub fn node(&self, id: NodeId, address: &str) -> Peer {
        self.get(address, Expected::Node(id))
    }

    /// Hangs up on `address`, or stops dialling it, once no [`Peer`] for it is left.
    pub fn forget(&self, address: &str) {
        self.by_address.write().remove(address);
    }

    /// How often a call has been sent again as a datagram, since its answer was late.
    pub fn repeated_datagrams(&self) -> u64 {
        self.by_address.read().values().flatten().map(|peer| peer.link.repeats()).sum()
    }

    fn get(&self, address: &str, expected: Expected) -> Peer {
        let find = |peers: &Vec<Peer>| peers.iter().find(|p| p.lanes.expected == expected).cloned();
        if let Some(peer) = self.by_address.read().get(address).and_then(find) {
            return peer;
        }
        let mut by_address = self.by_address.write();
        let peers = by_address.entry(address.to_owned()).or_default();
        find(peers).unwrap_or_else(|| {
            let lanes = Lanes {
                env: self.env.clone(),
                address: address.into(),
                expected,
                max_silence: self.max_silence,
                audience: self.audience.clone(),
                links: Mutex::default(),
                channel_task: Mutex::default(),
            };
            let peer = Arc::new(lanes).lane(0, Pool::Calls);
            peers.push(peer.clone());
            peer
        })
    }
}

/// The connections to one server. They close when this is dropped.
struct Lanes {
    env: Env,
    address: Arc<str>,
    expected: Expected,
    max_silence: Duration,
    audience: PushHandler,
    links: Mutex<BTreeMap<u8, (Arc<Link>, Task)>>,
    channel_task: Mutex<Option<Task>>,
}

impl Lanes {
    fn lane(self: &Arc<Self>, lane: u8, pool: Pool) -> Peer {
        let mut links = self.links.lock();
        let (link, _) = links.entry(lane).or_insert_with(|| {
            let link = Arc::new(Link::new(
                self.env.clone(),
                self.address.clone(),
                self.expected,
                self.max_silence,
                self.audience.clone(),
            ));
            (link.clone(), self.env.in_pool(pool).spawn_owned(link.run()))
        });
        Peer { lanes: self.clone(), link: link.clone() }
    }
}

/// One connection to one server, on which calls are pipelined. Cheap to clone.
#[derive(Clone)]
pub struct Peer {
    lanes: Arc<Lanes>,
    link: Arc<Link>,
}

impl Peer {
    /// A separate connection to the same server, so that bulk bytes do not delay small calls, or
    /// so that a copy can use several streams. [`Peers`] hands out lane 0.
    pub fn lane(&self, lane: u8) -> Peer {
        self.lanes.lane(lane, Pool::Calls)
    }

    /// A lane above 0 that is served in [`Pool::Consensus`] at both ends, so that no load silences it. While the server is
    /// heard there, it does not count as silent on lane 0.
    pub fn consensus_lane(&self, lane: NonZeroU8) -> Peer {
        let peer = self.lanes.lane(lane.get(), Pool::Consensus);
        self.lane(0).link.set_witness(|| peer.link.clone());
        peer
    }

    /// A lane above 0 for bytes that may fill the network. TCP then starves some connections for
    /// seconds, so the server counts as silent only if it does not answer pings on lane 0 either.
    pub fn bulk_lane(&self, lane: NonZeroU8) -> Peer {
        let peer = self.lane(lane.get());
        peer.link.set_witness(|| self.lane(0).link);
        peer
    }

    /// Starts to load what a call needs into the processor's cache.
    pub fn prefetch(&self) {
        prefetch(&*self.lanes);
        prefetch(&*self.link);
    }

    /// Follows the call that has just been made, or is about to be.
    pub fn turn(&self) -> Turn {
        Turn { link: self.link.clone(), place: self.link.place(), began: Instant::now() }
    }

    /// Says that the server is in this region, so that [`Peer::lag`] can be measured. While there
    /// is some, small calls wait up to a second for others to share their packet.
    pub fn near(self) -> Peer {
        self.link.set_near();
        self
    }

    /// How long pings take to be answered, if they keep taking 10 ms or more. Otherwise zero.
    pub fn lag(&self) -> Duration {
        self.link.lag()
    }

    /// How long the last ping took, unless the server is [near](Peer::near).
    pub fn round_trip(&self) -> Duration {
        self.link.round_trip()
    }

    /// When a [near](Peer::near) server last answered a ping, if that took 200 ms more than the `distance` explains.
    pub fn late_pong(&self, distance: Duration) -> Option<Instant> {
        self.link.late_pong(distance)
    }

    /// Whether a call would go out without a dial.
    pub fn is_connected(&self) -> bool {
        self.link.is_connected()
    }

    /// Whether a read would go by datagram.
    pub fn takes_datagrams(&self) -> bool {
        self.link.has_channel()
    }

    /// When the server last said that it is crowded, or until when it has deferred a read.
    pub fn busy_until(&self) -> Option<Instant> {
        self.link.busy_until()
    }

    /// The [`News::shed_lots`] of its last datagram, while reads go that way. Otherwise zero.
    pub fn shed_lots(&self) -> u8 {
        self.link.channel().map_or(0, |channel| channel.shed_lots())
    }

    /// Has all that is sent from now until then leave together, unless an earlier hold is still in force.
    pub fn hold_until(&self, until: Instant) {
        self.link.hold_until(until);
    }

    /// Queues a call at once, and returns a future for its reply. Dropping that frees its slot.
    ///
    /// Besides the server's own failures there are [`RpcError::Unreachable`], [`RpcError::Busy`] and
    /// [`RpcError::Untrusted`], after which the call certainly did not run, and [`RpcError::Lost`],
    /// after which it may have. A server that is silent for two seconds, or six if it is
    /// [near](Peer::near), fails its calls. One that is alive may take any time to answer.
    pub fn call<C: Call>(
        &self,
        call: &C,
    ) -> impl Future<Output = Result<C::Reply, RpcError>> + Send + use<C> {
        self.call_with(call, Bytes::new()).map_ok(|(reply, _)| reply)
    }

    /// Like [`Peer::call`], but an answer that takes longer than `time_limit` is [`RpcError::Lost`].
    pub fn call_within<C: Call>(
        &self,
        time_limit: Duration,
        call: &C,
    ) -> impl Future<Output = Result<C::Reply, RpcError>> + Send + use<C> {
        tokio::time::timeout(time_limit, self.call(call)).unwrap_or_else(|_| Err(RpcError::Lost))
    }

    /// Like [`Peer::call_within`], for a call that changes nothing and whose caller takes a failure for a death. A server
    /// that does not answer in time, but then shakes hands as quickly, is only busy, and gets ten times as long.
    pub async fn call_unless_dead<C: Call>(
        &self,
        time_limit: Duration,
        call: &C,
    ) -> Result<C::Reply, RpcError> {
        match self.call_within(time_limit, call).await {
            Err(RpcError::Lost) if self.is_connected() => {}
            answer => return answer,
        }
        let Lanes { env, address, expected, .. } = &*self.lanes;
        let anew = Peers::patient(env.clone()).get(address, *expected);
        let mut answer = pin!(anew.call_within(BUSY_PATIENCE * time_limit, call));
        match tokio::time::timeout(time_limit, &mut answer).await {
            Err(_) if anew.is_connected() => answer.await,
            early => early.unwrap_or(Err(RpcError::Lost)),
        }
    }

    /// Like [`Peer::call`], with raw bytes beside the call and beside the reply.
    pub fn call_with<C: Call>(
        &self,
        call: &C,
        payload: Bytes,
    ) -> impl Future<Output = Result<(C::Reply, Bytes), RpcError>> + Send + use<C> {
        let answer = frame(FrameKind::Call, call, payload).map(|frame| self.send(frame));
        async move { read_reply(answer?.await?) }
    }

    /// Like [`Peer::call_with`], for a call that another node has encoded. The reply stays encoded too.
    pub async fn call_encoded(
        &self,
        method: u8,
        message: Bytes,
        payload: Bytes,
    ) -> Result<(Bytes, Bytes), RpcError> {
        Frame::check_size(message.len(), payload.len())?;
        let answer = self
            .send(Frame { method, message, payload, ..Frame::empty(FrameKind::Call, 0) })
            .await?;
        match answer.kind {
            FrameKind::RpcError => read_reply(answer),
            _ => Ok((answer.message, answer.payload)),
        }
    }

    fn send(&self, call: Frame) -> impl Future<Output = Result<Frame, RpcError>> + Send + use<> {
        let opened = self.link.call(call);
        let opened = opened.map(|(id, answer)| (Slot { peer: self.clone(), id: Some(id) }, answer));
        async move {
            let (slot, answer) = opened?;
            let answer = answer.await;
            slot.answered();
            answer.map_err(|_| RpcError::Lost)?
        }
    }

    /// Like [`Peer::call`] on lane 0, but a read goes [by datagram](crate::datagram) where it can. Its reply then brings
    /// news in place of a payload. At a crowded server it takes the turn of the user `uid`.
    /// Nothing is sent until the future is polled.
    pub fn call_cheaply<C: Call>(
        &self,
        call: &C,
        uid: u32,
    ) -> impl Future<Output = Result<(C::Reply, Option<News>, Bytes), RpcError>> + Send {
        self.finish_read(call, uid, None, None)
    }

    /// Like [`Peer::call_cheaply`], for a call that may have been `sent` already, by this server's [`Peer::direct`].
    /// A crowded server is spared it if the `deadline` is too near.
    pub async fn finish_read<C: Call>(
        &self,
        call: &C,
        uid: u32,
        sent: Option<SentRead>,
        deadline: Option<Instant>,
    ) -> Result<(C::Reply, Option<News>, Bytes), RpcError> {
        let call = frame(FrameKind::Call, call, Bytes::new())?;
        let way = match &sent {
            Some(SentRead(open)) => Some(Way::Datagram(open.channel.clone())),
            None => C::METHOD.may_go_by_datagram().then(|| self.link.way_for_read(false)),
        };
        match &way {
            Some(Way::Datagram(channel)) => {
                let read = || Outgoing::read(call.method, call.message.clone(), uid);
                let send = || channel.clone().call(Outgoing { deadline, ..read() }, Instant::now());
                if let Some(open) = sent.map(|it| it.0).or_else(send)
                    && let Some((answer, news)) = self.link.until_answered(open).await
                {
                    return Ok((read_reply(answer)?.0, Some(news), Bytes::new()));
                }
                // The server has probably restarted, and its whole crowd must not dial it at once.
                if channel.was_refused() && !self.is_connected() {
                    return Err(RpcError::Unreachable);
                }
            }
            Some(Way::ConnectionUntilOpen) => drop(self.open_channel()),
            Some(Way::Connection) | None => {}
        }
        let answer = self.send(call).await?;
        if let (Some(Way::Datagram(channel)), true) = (way, C::METHOD.is_costly()) {
            channel.expect_long_reply(answer.message.len() > MAX_REPLY_BYTES);
        }
        read_reply(answer).map(|(reply, payload)| (reply, None, payload))
    }

    /// The way that reads take, while that is by datagram.
    pub fn direct(&self) -> Option<Direct> {
        self.link.channel().map(Direct::new)
    }

    /// How long nearly all reads by datagram have lately taken, or zero if none goes that way. Nothing if the server has
    /// hung up, and has answered none since.
    pub fn usual_wait(&self) -> Option<Duration> {
        self.link.channel().map_or(Some(Duration::ZERO), |channel| channel.usual_wait())
    }

    /// Waits for the server's port to answer an empty call, if reads go there.
    pub async fn probe(&self) {
        if let Some(channel) = self.link.channel() {
            self.link.probe(&channel).await;
        }
    }

    /// Sends any call as one datagram, which is never repeated. Nothing means that the call has certainly not run, and
    /// should go over the connection: there is no channel, or no room in it, or the server has said so under its seal.
    /// If the channel ends meanwhile, that is [`RpcError::Lost`]. A packet that is lost leaves the call waiting for ever.
    pub async fn call_once<C: Call>(
        &self,
        call: &C,
        uid: u32,
    ) -> Result<Option<(C::Reply, News)>, RpcError> {
        let read = Outgoing::read(C::METHOD as u8, codec::encode_message(call), uid);
        match self.link.call_once(Outgoing { is_once: true, ..read }).await? {
            Some((answer, news)) => Ok(Some((read_reply(answer)?.0, news))),
            None => Ok(None),
        }
    }

    /// Gets ready for [`Peer::call_cheaply`] now, and not after the first few reads.
    pub async fn prepare_datagrams(&self) {
        match self.link.way_for_read(true) {
            Way::ConnectionUntilOpen => _ = self.open_channel().await,
            // A server that has restarted refuses the ticket, so the next call of this gets a new one.
            Way::Datagram(channel) if !self.is_connected() => _ = self.link.probe(&channel).await,
            Way::Datagram(_) | Way::Connection => {}
        }
    }

    /// The result ends once the channel is open, or cannot be.
    fn open_channel(&self) -> oneshot::Receiver<()> {
        let (opening, opened) = oneshot::channel();
        let task = self.lanes.env.spawn_owned(self.link.clone().keep_channel(opening));
        *self.lanes.channel_task.lock() = Some(task);
        opened
    }

    /// Asks for leave to send datagrams, for a caller with a socket of its own. The server may give none.
    pub async fn ticket(&self) -> Result<Option<Ticket>, RpcError> {
        self.link.ticket().await
    }

    /// Sends a message that gets no answer. Those that arrive on one connection do so in order.
    ///
    /// Returns false if it was dropped because the server is down, the queue is full or connections keep breaking.
    pub fn notify<C: Call>(&self, notice: &C) -> bool {
        self.notify_with(notice, Bytes::new())
    }

    /// Like [`Peer::notify`], with raw bytes beside the notice.
    pub fn notify_with<C: Call>(&self, notice: &C, payload: Bytes) -> bool {
        frame(FrameKind::Notice, notice, payload).is_ok_and(|frame| self.link.notify(frame))
    }

    /// How long this connection has waited for a sign of life. Zero if nothing is outstanding.
    ///
    /// For a live server that is at most a round trip, however slow its handlers are. If only
    /// notices are sent, it can be 200 ms more.
    pub fn silence(&self) -> Duration {
        self.link.silent_since().map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// Like [`Peer::silence`], for a caller who has just read the clock.
    pub fn silence_at(&self, now: Instant) -> Duration {
        self.link.silent_since().map_or(Duration::ZERO, |since| now - since)
    }

    /// A count that rises with each sign of life.
    pub fn heard(&self) -> u64 {
        self.link.heard()
    }

    /// Waits until [`Peer::silence`] reaches `limit`. Racing a call against this gives up on a
    /// paused server early without giving up on a slow one.
    pub async fn until_silent(&self, limit: Duration) {
        while let Some(left) = limit.checked_sub(self.silence()).filter(|left| !left.is_zero()) {
            tokio::time::sleep(left.min(PING_INTERVAL)).await;
        }
    }
}

/// A call's wait for the network.
pub struct Turn {
    link: Arc<Link>,
    place: Place,
    began: Instant,
}

impl Turn {
    /// When the call was last seen to wait for the network and not for its server, if it has been:
    /// its own bytes or those ahead of it were moving, or its connection was starved.
    pub fn moved(&self) -> Option<Instant> {
        self.link.moved(self.place).filter(|&moved| moved > self.began)
    }
}

/// The reply in the frame that answers a call, and its payload.
pub(crate) fn read_reply<R: DeserializeOwned>(answer: Frame) -> Result<(R, Bytes), RpcError> {
    if answer.kind == FrameKind::RpcError {
        return Err(read_answer(&answer.message, RpcError::of_class(answer.method))?);
    }
    let if_newer = RpcError::LaterRelease { may_have_applied: true, is_transient: false };
    Ok((read_answer(&answer.message, if_newer)?, answer.payload))
}

/// An answer that is garbled says nothing about whether the call ran.
fn read_answer<T: DeserializeOwned>(message: &[u8], if_newer: RpcError) -> Result<T, RpcError> {
    codec::decode_message(message)
        .map_err(|error| if error.may_be_newer() { if_newer } else { RpcError::Lost })
}

pub(crate) fn frame<C: Call>(kind: FrameKind, call: &C, payload: Bytes) -> Result<Frame, RpcError> {
    tracing::trace!(method = ?C::METHOD, "calling");
    let message = codec::encode_message(call);
    Frame::check_size(message.len(), payload.len())?;
    Ok(Frame { method: C::METHOD as u8, message, payload, ..Frame::empty(kind, 0) })
}

/// An open call's place on its connection, which it also keeps from closing.
struct Slot {
    peer: Peer,
    id: Option<u64>,
}

impl Slot {
    fn answered(mut self) {
        self.id = None;
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        if let Some(id) = self.id {
            self.peer.link.abandon(id);
        }
    }
}
