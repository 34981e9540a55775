//! One thread's round: receive a batch, call the peers that it needs, answer what is ready, and send.
//!
//! It never waits. Its driver gives it the packets, and is told how to rest.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use smallvec::SmallVec;
use tidewater_protocol::vitals::PortCounts;
use tidewater_protocol::{Method, PrimaryEpoch, RpcError, Serial};
use tokio::sync::watch;
use tokio::time::Instant;

use super::backlog::{CROWDED_WAIT, Delay, Entry, Owner};
use super::handover::{are_handlers_full, hand_over};
use super::held::{Batch, HeldBatches};
use super::intake::{Intake, REPLY_BYTES_PER_CALL};
use super::outgoing::{Outgoing, ReplyTo};
use super::packets::Packets;
use super::peers::PeerPorts;
use super::{FastPath, Progress, Shared};
use crate::datagram::{
    CallRef, Calls, DatagramSocket, News, PacketKind, Rejection, Source, Take, peek,
};
use crate::server::traffic::{Answered, Arrival};

/// A socket that gives this many packets at once may have more.
const FULL_BATCH_PACKETS: usize = 32;

/// A round that sorts receives up to this many packets, which takes about a millisecond too.
const SORTED_PACKETS: usize = 512;

/// A round sorts the rest of a batch that has more calls than this, as one can whose packets the kernel has joined.
/// And it begins no further held batch once it has served so many.
const MAX_ROUND_CALLS: usize = 512;

/// Further calls wait in their handlers, where each user has a budget. This is over 100 ms of a crowd's calls to one thread.
const MAX_WAITING_CALLS: usize = 8192;

/// No packet leaves the backlog while a thread holds this many calls. Those who wait for slow peers wait there instead, where
/// they cost nothing and users take turns. It is 2 ms of the most that a thread can serve.
const MAX_HELD_CALLS: usize = 1024;

/// The memory of this many held calls is asked for at once. More would push each other out of the nearest cache. A guess.
const PREFETCHED_CALLS: usize = 16;

/// A call that is left to its handler costs about this many lookups.
const HANDOVER_WORK: usize = 10;

/// Between a crowd's rounds, the calls that wait are looked at no more often than this, since each look is a wake-up. A guess.
const MIN_LOOK_GAP: Duration = Duration::from_micros(500);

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
    /// A batch that has been received and not yet opened.
    received: Packets,
    held: HeldBatches<F::Batch>,
    waiting: Vec<Waiting<F::Call>>,
    /// Those that have begun to wait in this round.
    arrivals: Vec<Waiting<F::Call>>,
    /// Whether packets go to the backlog.
    is_sorting: bool,
    /// While they do, the work that users' calls have taken beyond that of a lookup each.
    charges: Vec<(Owner, u64)>,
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
    records: Vec<u8>,
}

impl Queued {
    fn calls(&self) -> Calls<'_> {
        Calls { uid: self.to.share, records: &self.records }
    }
}

fn owner_of(to: &ReplyTo) -> Owner {
    Owner { uid: to.share, takes_receipts: to.caller.takes_receipts() }
}

fn is_write(call: &CallRef) -> bool {
    call.method == Method::Mutate as u8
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
            received: Packets::default(),
            held: HeldBatches::default(),
            waiting,
            arrivals,
            is_sorting: false,
            charges: Vec::new(),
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

        let (mut has_backlog, mut has_queued) = (false, false);
        if self.intake.gathers_until(now).is_none() {
            has_backlog = self.take_calls(&mut receive);
            has_queued = self.is_sorting && self.take_from_backlog();
            self.held.close(self.now, || self.fast_path.begin_batch());
            self.intake.end_round(now, has_backlog || has_queued);
        }

        // The peers work on the new batch's calls while the earlier batch is answered.
        self.call_peers();
        if !self.waiting.is_empty() || self.held.calls() > 0 {
            self.tell_time();
            self.drop_revoked();
            self.poll_waiting();
            has_backlog |= self.serve_held();
            self.call_peers();
        }
        self.fast_path.end_round();
        self.waiting.append(&mut self.arrivals);
        self.outgoing.send(&*self.shared.clients);
        has_backlog |= has_queued && self.room_to_begin() > 0;

        self.counts.rounds = 1;
        self.shared.router.traffic.count(&mut self.answered);
        self.shared.router.traffic.count_at_port(std::mem::take(&mut self.counts));
        let due =
            (!self.waiting.is_empty() || self.held.calls() > 0).then(|| self.fast_path.deadline());
        let gathering = self.intake.gathers_until(now);
        let look = |next: Instant| due.map_or(next, |due| next.min(due.max(now + MIN_LOOK_GAP)));
        let until = has_backlog.then_some(now).or(gathering.map(look)).or(due);
        Rest { until, wakes_for_clients: gathering.is_none(), has_backlog }
    }

    /// Begins or sorts a round's worth of clients' calls, and says whether any are left.
    fn take_calls(&mut self, receive: &mut impl FnMut(Side, Take) -> usize) -> bool {
        self.is_sorting =
            self.intake.should_sort(self.now) || !self.shared.backlog.lock().is_empty();
        let mut packets = 0;
        loop {
            let batch = self.take_batch(Side::Clients, receive);
            packets += batch;
            let has_enough = match self.is_sorting {
                true => packets >= SORTED_PACKETS || self.intake.has_told_enough(),
                false => packets.max(self.intake.calls_in_round()) >= self.intake.room(),
            };
            if batch < FULL_BATCH_PACKETS || has_enough {
                break batch >= FULL_BATCH_PACKETS;
            }
        }
    }

    /// Begins a round's worth of the calls that have been sorted, and says whether any are left.
    fn take_from_backlog(&mut self) -> bool {
        let mut backlog = self.shared.backlog.lock();
        self.charges.drain(..).for_each(|(owner, work)| backlog.charge(owner, work));
        let room = self.intake.room_left().min(self.room_to_begin());
        let (mut taken, mut calls) = (Vec::new(), 0);
        while calls < room
            && let Some(entry) = backlog.pop()
        {
            calls += entry.calls as usize;
            taken.push(entry);
        }
        let has_more = !backlog.is_empty();
        drop(backlog);
        // Another thread may have received some of them since this one last looked at the present.
        self.now = Instant::now();
        self.tell_time();
        for Entry { came, packet, .. } in taken {
            if !self.shared.tickets.is_revoked(&packet.to.caller) {
                let is_crowded = self.now - came >= CROWDED_WAIT;
                self.admit(ReplyTo { is_crowded, ..packet.to.clone() }, packet.calls(), came);
            }
        }
        has_more
    }

    fn take_batch(&mut self, side: Side, receive: &mut impl FnMut(Side, Take) -> usize) -> usize {
        let mut received = std::mem::take(&mut self.received);
        let count = receive(side, &mut |packet, source| received.push(source, packet));
        if count > 0 {
            // What the fast path learns of the present must be no older than any call of the batch.
            self.now = Instant::now();
            self.tell_time();
            self.shared.tickets.prefetch(received.iter().map(|it| it.1));
        }
        received.drain(|packet, source| match side {
            Side::Clients => self.handle_client_packet(packet, source),
            Side::Nodes => self.handle_node_packet(packet, source),
        });
        self.received = received;
        count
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
            match self.start(&to, call, false, None, &mut None) {
                Ok(Progress::Answered(_)) => {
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
        // Writes take their turns at their own gate, and would outlive their requests in a long line.
        if !self.is_sorting || calls.clone().all(|call| is_write(&call)) {
            return self.admit(to, calls, self.now);
        }
        let ids = calls.clone().map(|call| call.id).collect::<SmallVec<[_; 16]>>();
        let (owner, ticket) = (owner_of(&to), to.caller.ticket());
        let packet = || Queued { to: to.clone(), records: calls.records.to_vec() };
        let Some(delay) = self.shared.backlog.lock().push(owner, ticket, &ids, self.now, packet)
        else {
            return;
        };
        self.counts.deferred += ids.len() as u64;
        self.intake.handle_notice();
        for id in ids {
            match delay {
                Delay::Queued(within) => self.outgoing.replies.acknowledge(id, within),
                Delay::Deferred(pause) => {
                    self.intake.handle_deferral(self.now + pause);
                    self.outgoing.replies.defer(id, pause);
                }
            }
        }
        self.outgoing.seal(&ReplyTo { is_crowded: true, ..to });
    }

    /// Holds a packet whose turn has come, or else serves it now.
    fn admit(&mut self, to: ReplyTo, calls: Calls<'_>, arrived: Instant) {
        let (mut count, mut are_held) = (0, self.has_room());
        for call in calls.clone() {
            self.intake.handle_call(to.caller.ticket(), to.uid);
            count += 1;
            are_held &= Method::from_number(call.method).is_some_and(|it| self.fast_path.holds(it));
        }
        match are_held && count > 0 {
            true => self.held.push(to, arrived, &calls, count),
            false => self.serve(&to, calls, arrived, None),
        }
    }

    fn has_room(&self) -> bool {
        self.begun_calls() < MAX_WAITING_CALLS
    }

    fn room_to_begin(&self) -> usize {
        let room = MAX_WAITING_CALLS.saturating_sub(self.begun_calls());
        room.min(MAX_HELD_CALLS.saturating_sub(self.held.calls()))
    }

    fn begun_calls(&self) -> usize {
        self.held.calls() + self.waiting.len() + self.arrivals.len()
    }

    /// Serves the batches that are ready. Says whether it has stopped early, so that the peers do not wait long.
    fn serve_held(&mut self) -> bool {
        let held_before = self.held.calls();
        while held_before - self.held.calls() < MAX_ROUND_CALLS {
            let Some(mut batch) = self
                .held
                .pop_if(|it| self.fast_path.poll_batch(&mut it.confirmation, self.now - it.began))
            else {
                return false;
            };
            let mut held = std::mem::take(&mut batch.held);
            let mut rest = &mut held.packets[..];
            while !rest.is_empty() {
                let (mut calls, mut count) = (SmallVec::<[_; 2 * PREFETCHED_CALLS]>::new(), 0);
                while count < rest.len() && calls.len() < PREFETCHED_CALLS {
                    rest[count].to.caller.prefetch();
                    calls.extend(rest[count].calls(&held.records));
                    count += 1;
                }
                self.fast_path.prefetch(&calls);
                for packet in rest.split_off_mut(..count).expect("it has that many") {
                    packet.to.handle_wait(self.now - batch.began, held_before + self.waiting.len());
                    self.serve(
                        &packet.to,
                        packet.calls(&held.records),
                        packet.arrived,
                        Some(&batch),
                    );
                }
            }
            self.held.recycle(held);
        }
        self.held.calls() > 0
    }

    fn serve(
        &mut self,
        to: &ReplyTo,
        calls: Calls<'_>,
        arrived: Instant,
        batch: Option<&Batch<F::Batch>>,
    ) {
        for call in calls {
            if is_write(&call) && self.shared.router.write_rounds.is_some() {
                match super::writes::take(&self.shared, to, call, arrived) {
                    Ok(()) => self.counts.writes += 1,
                    Err(failure) => self.outgoing.replies.fail(call.id, &failure),
                }
                continue;
            }
            let method = Method::from_number(call.method).filter(|it| it.may_go_by_datagram());
            let Some(method) = method else {
                let declined = super::writes::recall(to, call).into_iter().chain([call.id]);
                declined.for_each(|id| self.outgoing.replies.decline(id));
                continue;
            };
            let is_repeat = to.caller.is_repeat(call.id);
            let mut begun = None;
            let started = match method.is_costly() && self.intake.has_had_its_share(to.uid) {
                true => Ok(Progress::LeftToHandler),
                false => self.start(to, call, is_repeat, batch, &mut begun),
            };
            let arrival = Arrival { is_repeat, arrived, ..self.arrival_of(call) };
            let CallRef { epoch, message, .. } = call;
            match started {
                Ok(Progress::Waiting) if self.has_room() => {
                    let call = begun.expect("only a call that has begun waits");
                    let (to, message) = (to.clone(), SmallVec::from_slice(message));
                    self.arrivals.push(Waiting {
                        call,
                        to,
                        arrival,
                        began: batch.map_or(self.now, |it| it.began),
                        epoch,
                        message,
                    });
                }
                ended => self.finish(to, arrival, epoch, message, ended),
            }
        }
        self.outgoing.seal(to);
    }

    fn arrival_of(&self, CallRef { id, method, .. }: CallRef) -> Arrival {
        Arrival { id, method, arrived: self.now, is_repeat: false }
    }

    /// The call is left in `begun`, in case it has to wait.
    fn start(
        &mut self,
        to: &ReplyTo,
        CallRef { id, method, message, .. }: CallRef,
        is_repeat: bool,
        batch: Option<&Batch<F::Batch>>,
        begun: &mut Option<F::Call>,
    ) -> Result<Progress, RpcError> {
        let role = to.caller.role();
        // This comes first, so that a client's bytes never reach the decoders meant for nodes.
        let method = Method::from_number(method).filter(|method| method.allows(role));
        let method = method.ok_or(RpcError::Forbidden)?;
        *begun = self.fast_path.begin(role, method, message, batch.map(|it| &it.confirmation))?;
        let Some(call) = begun else { return Ok(Progress::LeftToHandler) };
        let waited = batch.map_or(Duration::ZERO, |it| to.discount(self.now - it.began));
        self.fast_path.poll(role, call, waited, self.outgoing.reply(to, id, is_repeat))
    }

    /// A connection would have been closed, and its open calls with it.
    fn drop_revoked(&mut self) {
        if self.revoked.has_changed().unwrap_or(false) {
            self.revoked.mark_unchanged();
            let is_good = |to: &ReplyTo| !self.shared.tickets.is_revoked(&to.caller);
            self.waiting.retain(|it| is_good(&it.to));
            self.arrivals.retain(|it| is_good(&it.to));
            self.held.retain(is_good);
        }
    }

    fn poll_waiting(&mut self) {
        let calls = self.held.calls() + self.waiting.len();
        let mut waiting = std::mem::take(&mut self.waiting);
        // The calls of one packet lie together, and their replies share one too.
        let mut unsealed: Option<ReplyTo> = None;
        waiting.retain_mut(|Waiting { call, to, arrival, began, epoch, message }| {
            unsealed.take_if(|it| !it.is(to)).inspect(|it| self.outgoing.seal(it));
            to.handle_wait(self.now - *began, calls);
            let (waited, reply) = (
                to.discount(self.now - *began),
                self.outgoing.reply(to, arrival.id, arrival.is_repeat),
            );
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
            Ok(Progress::Answered(bytes)) => {
                self.intake.charge_reply(to.uid, *bytes);
                self.charge(to, bytes / REPLY_BYTES_PER_CALL);
            }
            Err(failure) => self.outgoing.replies.fail(arrival.id, failure),
            Ok(_) if are_handlers_full(&self.shared) => {
                let pause = self.shared.backlog.lock().book_return(to.share, 1, self.now);
                self.counts.deferred += 1;
                return self.outgoing.replies.defer(arrival.id, pause);
            }
            Ok(left) => {
                let confirmed =
                    if let Progress::LeftConfirmed(group) = *left { Some(group) } else { None };
                self.charge(to, HANDOVER_WORK);
                let news = News { is_crowded: to.is_crowded, ..self.outgoing.news };
                match hand_over(&self.shared, to.clone(), arrival, epoch, message, news, confirmed)
                {
                    Ok(()) => self.counts.handed_over += 1,
                    Err(failure) => self.finish(to, arrival, epoch, message, Err(failure)),
                }
                return;
            }
        }
        self.counts.answered += 1;
        self.answered.push(Answered::new(arrival, result.as_ref().err()));
    }

    fn charge(&mut self, to: &ReplyTo, work: usize) {
        if work > 0 && self.is_sorting {
            self.charges.push((owner_of(to), work as u64));
        }
    }

    fn call_peers(&mut self) {
        while let Some(call) = self.fast_path.poll_peer_call() {
            self.peers.send(call, self.now, &mut self.fast_path);
        }
    }
}
