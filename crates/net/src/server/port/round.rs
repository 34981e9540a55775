//! One thread's round: receive a batch, call the peers that it needs, answer what is ready, and send.
//!
//! It never waits. Its driver gives it the packets, and is told how to rest.

use std::collections::BTreeSet;
use std::sync::Arc;

use smallvec::SmallVec;
use tidewater_protocol::vitals::PortCounts;
use tidewater_protocol::{Method, PrimaryEpoch, RpcError, Serial};
use tokio::sync::watch;
use tokio::time::Instant;

use super::backlog::{CROWDED_WAIT, Verdict};
use super::handover::{are_handlers_full, hand_over};
use super::intake::Intake;
use super::outgoing::{Outgoing, ReplyTo};
use super::peers::PeerPorts;
use super::{FastPath, Progress, Shared};
use crate::datagram::{
    CallRef, Calls, DatagramSocket, News, PacketKind, Rejection, Source, Take, peek,
};
use crate::server::traffic::{Answered, Arrival};

/// A socket that gives this many packets at once may have more.
const FULL_BATCH_PACKETS: usize = 32;

/// A round receives no more once it has this many calls or packets, so that peers wait about a millisecond at most.
const ROUND_CALLS: usize = 96;

/// A round that sorts receives up to this many packets, which takes about a millisecond too.
const SORTED_PACKETS: usize = 512;

/// A round sorts the rest of a batch that has more calls than this, as one can whose packets the kernel has joined.
const MAX_ROUND_CALLS: usize = 512;

/// In a crowd a call waits this many times as long before it is handed over, since handlers take their time from consensus.
const CROWDED_TIMEOUT_FACTOR: u32 = 10;

/// Further calls wait in their handlers, where each user has a budget. This is over 100 ms of a crowd's calls to one thread.
const MAX_WAITING_CALLS: usize = 8192;

/// Which of its two sockets a round wants packets from.
#[derive(Clone, Copy)]
pub enum Side {
    Clients = 0,
    Nodes = 1,
}

/// What the driver is to wait for before the next round. Packets from nodes always end the wait.
pub struct Rest {
    pub until: Option<Instant>,
    pub wakes_for_clients: bool,
    /// Whether more has arrived than this round could take.
    pub has_backlog: bool,
}

pub struct Round<F: FastPath> {
    shared: Arc<Shared>,
    nodes: Arc<dyn DatagramSocket>,
    fast_path: F,
    intake: Intake,
    peers: PeerPorts,
    outgoing: Outgoing,
    waiting: Vec<Waiting<F::Call>>,
    /// Those that have begun to wait in this round.
    arrivals: Vec<Waiting<F::Call>>,
    /// Whether packets go to the backlog, and those that are about to.
    is_sorting: bool,
    sorted: Vec<Queued>,
    revoked: watch::Receiver<BTreeSet<Serial>>,
    /// The last reading of the clock.
    now: Instant,
    /// Both of this round, and added to the server's counts at its end.
    answered: Vec<Answered>,
    counts: PortCounts,
}

/// A packet in the backlog.
pub struct Queued {
    to: ReplyTo,
    came: Instant,
    records: Vec<u8>,
}

impl Queued {
    fn calls(&self) -> Calls<'_> {
        Calls { uid: self.to.share, records: &self.records }
    }
}

struct Waiting<C> {
    call: C,
    to: ReplyTo,
    arrival: Arrival,
    /// Later than its arrival, if it has been in the backlog.
    began: Instant,
    /// Both in case it is handed over after all.
    epoch: PrimaryEpoch,
    message: SmallVec<[u8; 120]>,
}

impl<F: FastPath> Round<F> {
    pub fn new(shared: Arc<Shared>, nodes: Arc<dyn DatagramSocket>, fast_path: F) -> Round<F> {
        let now = Instant::now();
        let (outgoing, waiting, arrivals, answered, counts) = Default::default();
        let (intake, peers) = (Intake::new(now), PeerPorts::new(shared.env.clone(), nodes.clone()));
        Round {
            revoked: shared.env.revocations().subscribe(),
            shared,
            nodes,
            fast_path,
            intake,
            peers,
            outgoing,
            waiting,
            arrivals,
            is_sorting: false,
            sorted: Vec::new(),
            now,
            answered,
            counts,
        }
    }

    /// By their [`Side`].
    pub fn sockets(&self) -> [Arc<dyn DatagramSocket>; 2] {
        [self.shared.clients.clone(), self.nodes.clone()]
    }

    /// `receive` passes on one batch of packets, all of which had arrived before it passed on the first, and counts them.
    pub fn run(&mut self, now: Instant, mut receive: impl FnMut(Side, Take) -> usize) -> Rest {
        self.now = now;
        self.take_batch(Side::Nodes, &mut receive);
        self.outgoing.send(&*self.nodes);

        let mut has_backlog = false;
        if self.intake.gathers_until(now).is_none() {
            // What has been confirmed need not wait until a whole new batch is decoded.
            if !self.waiting.is_empty() && self.intake.is_crowd() {
                self.poll_waiting();
                self.outgoing.send(&*self.shared.clients);
            }
            has_backlog = self.take_calls(&mut receive);
            self.intake.end_round(now, has_backlog);
        }

        // The peers work on the new batch's calls while the earlier batch is answered.
        self.call_peers();
        if !self.waiting.is_empty() {
            self.poll_waiting();
            self.call_peers();
        }
        self.waiting.append(&mut self.arrivals);
        self.outgoing.send(&*self.shared.clients);

        self.counts.rounds = 1;
        self.shared.router.traffic.count(&mut self.answered);
        self.shared.router.traffic.count_at_port(std::mem::take(&mut self.counts));
        let due = (!self.waiting.is_empty()).then(|| self.fast_path.deadline());
        let gathering = self.intake.gathers_until(now);
        let until = has_backlog.then_some(now).or(gathering).or(due);
        Rest { until, wakes_for_clients: gathering.is_none(), has_backlog }
    }

    /// Begins a round's worth of clients' calls, and says whether any are left.
    fn take_calls(&mut self, receive: &mut impl FnMut(Side, Take) -> usize) -> bool {
        self.is_sorting =
            self.intake.should_sort(self.now) || !self.shared.backlog.lock().is_empty();
        let mut packets = 0;
        let has_more = loop {
            let batch = self.take_batch(Side::Clients, receive);
            packets += batch;
            let has_enough = match self.is_sorting {
                true => packets >= SORTED_PACKETS,
                false => packets.max(self.intake.calls_in_round()) >= ROUND_CALLS,
            };
            if batch < FULL_BATCH_PACKETS || has_enough {
                break batch >= FULL_BATCH_PACKETS;
            }
            self.call_peers();
        };
        (self.is_sorting && self.take_from_backlog()) || has_more
    }

    /// The same, for calls that have been sorted.
    fn take_from_backlog(&mut self) -> bool {
        let mut backlog = self.shared.backlog.lock();
        self.sorted.drain(..).for_each(|packet| {
            backlog.push(packet.to.share, packet.came, packet.calls().count() as u32, packet)
        });
        let (mut taken, mut calls) = (Vec::new(), self.intake.calls_in_round());
        self.now = Instant::now();
        while calls < ROUND_CALLS
            && let Some((packet, verdict)) = backlog.pop(self.now)
        {
            calls += packet.calls().count().max(1);
            taken.push((packet, verdict));
        }
        let has_more = !backlog.is_empty();
        drop(backlog);
        // Another thread may have received some of them since this one last looked at the present.
        self.tell_time();
        for (packet, verdict) in taken {
            match verdict {
                _ if self.shared.tickets.is_revoked(&packet.to.caller) => {}
                Verdict::Serve { is_crowded } => {
                    let to = ReplyTo { is_crowded, ..packet.to.clone() };
                    self.serve(&to, packet.calls(), packet.came);
                }
                Verdict::Defer(pause) => {
                    for call in packet.calls() {
                        self.outgoing.replies.defer(call.id, pause);
                        self.counts.deferred += 1;
                    }
                    self.outgoing.seal(&packet.to);
                }
            }
        }
        has_more
    }

    fn take_batch(&mut self, side: Side, receive: &mut impl FnMut(Side, Take) -> usize) -> usize {
        let mut is_first = true;
        receive(side, &mut |packet, source| {
            // What the fast path learns of the present must be no older than any call of the batch.
            if std::mem::take(&mut is_first) {
                self.now = Instant::now();
                self.tell_time();
            }
            match side {
                Side::Clients => self.handle_client_packet(packet, source),
                Side::Nodes => self.handle_node_packet(packet, source),
            }
        })
    }

    fn tell_time(&mut self) {
        self.outgoing.news = self.fast_path.handle_time(self.now);
    }

    fn open<'a>(&mut self, packet: &'a mut [u8], source: Source) -> Option<(ReplyTo, Calls<'a>)> {
        match self.shared.tickets.open(packet, source.address.ip(), self.now) {
            Ok((caller, calls)) => {
                let uid = caller.role().user().map(|user| user.uid);
                return Some((
                    ReplyTo {
                        caller,
                        source,
                        uid,
                        share: uid.unwrap_or(calls.uid),
                        is_crowded: false,
                    },
                    calls,
                ));
            }
            Err(Rejection::Refuse(refusal)) => self.outgoing.trains.push(source, &refusal),
            Err(Rejection::Ignore) => {}
        }
        self.counts.rejected_packets += 1;
        None
    }

    /// Only what can be answered at once is served on this socket, and only to nodes.
    fn handle_node_packet(&mut self, packet: &mut [u8], source: Source) {
        if let Some((PacketKind::Reply | PacketKind::Refusal, ticket)) = peek(packet) {
            return self.peers.handle_packet(ticket, packet, &mut self.fast_path);
        }
        let opened = self.open(packet, source).filter(|(to, _)| to.caller.role().node().is_some());
        let Some((to, calls)) = opened else { return };
        for call in calls {
            match self.start(&to, call, false) {
                Ok((Progress::Answered(_), _)) => {
                    self.answered.push(Answered::new(self.arrival_of(call), None));
                }
                _ => self.outgoing.replies.decline(call.id),
            }
        }
        self.outgoing.seal(&to);
    }

    fn handle_client_packet(&mut self, packet: &mut [u8], source: Source) {
        let Some((to, calls)) = self.open(packet, source) else { return };
        self.is_sorting |= self.intake.calls_in_round() >= MAX_ROUND_CALLS;
        if !self.is_sorting {
            return self.serve(&to, calls, self.now);
        }
        self.sorted.push(Queued { to, came: self.now, records: calls.records.to_vec() });
    }

    fn serve(&mut self, to: &ReplyTo, calls: Calls<'_>, arrived: Instant) {
        for call in calls {
            self.intake.handle_call(to.caller.ticket(), to.uid);
            if call.method == Method::Mutate as u8 && self.shared.router.write_rounds.is_some() {
                match super::writes::take(&self.shared, to, call, arrived) {
                    Ok(()) => self.counts.writes += 1,
                    Err(failure) => self.outgoing.replies.fail(call.id, &failure),
                }
                continue;
            }
            let method = Method::from_number(call.method).filter(|it| it.may_go_by_datagram());
            let Some(method) = method else {
                self.outgoing.replies.decline(call.id);
                continue;
            };
            let is_repeat = to.caller.is_repeat(call.id);
            let started = match method.is_costly() && self.intake.has_had_its_share(to.uid) {
                true => Ok((Progress::LeftToHandler, None)),
                false => self.start(to, call, is_repeat),
            };
            let has_room = self.waiting.len() + self.arrivals.len() < MAX_WAITING_CALLS;
            let arrival = Arrival { is_repeat, arrived, ..self.arrival_of(call) };
            let CallRef { epoch, message, .. } = call;
            match started {
                Ok((Progress::Waiting, Some(call))) if has_room => {
                    let (to, message) = (to.clone(), SmallVec::from_slice(message));
                    self.arrivals.push(Waiting {
                        call,
                        to,
                        arrival,
                        began: self.now,
                        epoch,
                        message,
                    });
                }
                ended => self.finish(to, arrival, epoch, message, ended.map(|it| it.0)),
            }
        }
        self.outgoing.seal(to);
    }

    fn arrival_of(&self, CallRef { id, method, .. }: CallRef) -> Arrival {
        Arrival { id, method, arrived: self.now, is_repeat: false }
    }

    fn start(
        &mut self,
        to: &ReplyTo,
        CallRef { id, method, message, .. }: CallRef,
        is_repeat: bool,
    ) -> Result<(Progress, Option<F::Call>), RpcError> {
        let role = to.caller.role();
        // This comes first, so that a client's bytes never reach the decoders meant for nodes.
        let method = Method::from_number(method).filter(|method| method.allows(role));
        let method = method.ok_or(RpcError::Forbidden)?;
        let Some(mut call) = self.fast_path.begin(role, method, message)? else {
            return Ok((Progress::LeftToHandler, None));
        };
        let reply = self.outgoing.reply(to, id, is_repeat);
        Ok((self.fast_path.poll(role, &mut call, Default::default(), reply)?, Some(call)))
    }

    fn poll_waiting(&mut self) {
        self.tell_time();
        let mut waiting = std::mem::take(&mut self.waiting);
        // A connection would have been closed, and its open calls with it.
        if self.revoked.has_changed().unwrap_or(false) {
            self.revoked.mark_unchanged();
            waiting.retain(|it| !self.shared.tickets.is_revoked(&it.to.caller));
        }
        // The calls of one packet lie together, and their replies share one too.
        let mut unsealed: Option<ReplyTo> = None;
        waiting.retain_mut(|Waiting { call, to, arrival, began, epoch, message }| {
            unsealed.take_if(|it| !it.is(to)).inspect(|it| self.outgoing.seal(it));
            let (waited, reply) =
                (self.now - *began, self.outgoing.reply(to, arrival.id, arrival.is_repeat));
            // A long wait shows a crowd, wherever the queue is. A handler would only start the call afresh, at a higher cost.
            to.is_crowded |= waited >= CROWDED_WAIT;
            let waited = if to.is_crowded { waited / CROWDED_TIMEOUT_FACTOR } else { waited };
            let is_costly = || Method::from_number(arrival.method).is_some_and(Method::is_costly);
            let polled = match self.intake.has_had_its_share(to.uid) && is_costly() {
                true => Ok(Progress::LeftToHandler),
                false => self.fast_path.poll(to.caller.role(), call, waited, reply),
            };
            let goes_on = matches!(polled, Ok(Progress::Waiting));
            if !goes_on {
                self.finish(to, *arrival, *epoch, message, polled);
                unsealed.get_or_insert_with(|| to.clone());
            }
            goes_on
        });
        unsealed.inspect(|it| self.outgoing.seal(it));
        self.waiting = waiting;
    }

    /// Ends this thread's part in a call.
    fn finish(
        &mut self,
        to: &ReplyTo,
        arrival: Arrival,
        epoch: PrimaryEpoch,
        message: &[u8],
        result: Result<Progress, RpcError>,
    ) {
        match &result {
            Ok(Progress::Answered(bytes)) => self.intake.charge_reply(to.uid, *bytes),
            Err(failure) => self.outgoing.replies.fail(arrival.id, failure),
            Ok(_) if are_handlers_full(&self.shared) => {
                let pause = self.shared.backlog.lock().book_return(to.share, 1, self.now);
                self.counts.deferred += 1;
                return self.outgoing.replies.defer(arrival.id, pause);
            }
            Ok(Progress::Waiting | Progress::LeftToHandler) => {
                let news = News { is_crowded: to.is_crowded, ..self.outgoing.news };
                match hand_over(&self.shared, to.clone(), arrival, epoch, message, news) {
                    Ok(()) => self.counts.handed_over += 1,
                    Err(failure) => self.finish(to, arrival, epoch, message, Err(failure)),
                }
                return;
            }
        }
        self.counts.answered += 1;
        self.answered.push(Answered::new(arrival, result.as_ref().err()));
    }

    fn call_peers(&mut self) {
        while let Some(call) = self.fast_path.poll_peer_call() {
            self.peers.send(call, self.now, &mut self.fast_path);
        }
    }
}
