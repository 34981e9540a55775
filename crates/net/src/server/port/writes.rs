//! The write port: writes that come as datagrams, and are started and answered a round at a time.
//!
//! A crowd's writes wait for the next round of group commit anyway. Here they wait as bytes, and wake nobody. One task then
//! starts the handlers of all, and sends the replies that are ready together with one system call.
//!
//! A failure must prove that the write has not run, as it does on a connection. It does, since the client sends a write
//! this way only once and the port opens each packet only once. So a write is never declined or deferred once it is
//! here. Where a connection would be closed, the port stays silent, and the client repeats the write over its connection.
//!
//! A client cannot tell a lost packet from a slow write, so it [`recall`]s one that is late.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tidewater_protocol::RpcError;
use tidewater_protocol::planted::{self, Bug};
use tokio::time::{Instant, sleep_until};

use super::Shared;
use super::outgoing::ReplyTo;
use super::packets::Packets;
use crate::datagram::{CallRef, News, Replies};
use crate::server::budget::{Budget, Charge};
use crate::server::router::Handled;
use crate::server::session::DECODED_GROWTH;
use crate::server::traffic::{Answered, Arrival};
use crate::server::waiting::{Started, Waiting};
use crate::{Frame, FrameKind, Line};

/// The task lets others run once it has started or answered this many, which takes a millisecond or two.
const WRITES_IN_A_TURN: usize = 256;

/// What the write port asks of its server.
pub trait WriteRounds: Send + Sync + 'static {
    /// When the writes that have arrived should be started, unless at once.
    fn next_start(&self) -> Option<Instant>;

    /// What replies that leave now are to say of the server.
    fn news(&self) -> News;
}

/// The writes on their way from the port's threads to the task.
#[derive(Default)]
pub struct Inbox {
    writes: Mutex<VecDeque<Arrived>>,
    /// Registered only while the task has no round to wait for.
    task: AtomicWaker,
}

struct Arrived {
    frame: Frame,
    budget: Arc<Budget>,
    sender: Sender,
}

struct Sender {
    to: ReplyTo,
    arrival: Arrival,
    _charge: Charge,
}

/// Queues a write, unless its caller's share of the server is used up.
pub fn take(
    shared: &Shared,
    to: &ReplyTo,
    call: CallRef,
    arrived: Instant,
) -> Result<(), RpcError> {
    let CallRef { id, method, epoch, message } = call;
    // No client of ours sends a write in a second packet. Like a connection, the port would not run it twice.
    if to.caller.is_repeat(id) && !planted::is(Bug::RunWriteFromEachPacket) {
        return Ok(());
    }
    let (budget, _) = shared.router.shares.of(&shared.env, to.caller.role());
    let bytes = DECODED_GROWTH * message.len() + shared.router.handler_bytes(method);
    let _charge = budget.admit(bytes)?;
    let message = Bytes::copy_from_slice(message);
    let frame = Frame { method, epoch, message, ..Frame::empty(FrameKind::Call, id) };
    let arrival = Arrival { id, method, arrived, is_repeat: false };
    let sender = Sender { to: to.clone(), arrival, _charge };
    shared.writes.writes.lock().push_back(Arrived { frame, budget, sender });
    shared.writes.task.wake();
    Ok(())
}

/// The id of the write that a `probe` recalls, if that has not come. It then never runs, since [`take`] takes it for a repeat.
pub fn recall(to: &ReplyTo, probe: CallRef) -> Option<u64> {
    let id = u64::from_le_bytes(probe.message.try_into().ok()?);
    (probe.method == 0 && id < probe.id && !to.caller.is_repeat(id)).then_some(id)
}

/// The task. It never returns.
pub async fn run(shared: Arc<Shared>, rounds: Arc<dyn WriteRounds>) {
    let (waiting, due, ended, replies, packets, answered) = Default::default();
    let mut port = WritePort { shared, waiting, due, ended, replies, packets, answered };
    let (mut round, mut awaits_round) = (pin!(sleep_until(Instant::now())), false);
    poll_fn(|context| {
        let inbox = &port.shared.writes;
        if awaits_round && round.as_mut().poll(context).is_ready() {
            let mut arrived = inbox.writes.lock();
            // In a crowd the next round will have writes too, and the first of those need not wake the task.
            let next = (!arrived.is_empty()).then(|| rounds.next_start()).flatten();
            port.due.append(&mut arrived);
            awaits_round = next.inspect(|&next| round.as_mut().reset(next)).is_some();
        }
        if !awaits_round {
            inbox.task.register(context.waker());
            let mut arrived = inbox.writes.lock();
            match (!arrived.is_empty()).then(|| rounds.next_start()).flatten() {
                Some(next) => {
                    round.as_mut().reset(next);
                    awaits_round = true;
                    inbox.task.take();
                }
                None => port.due.append(&mut arrived),
            }
        }
        let is_round_due = awaits_round && round.as_mut().poll(context).is_ready();
        port.advance(context);
        port.answer(&*rounds);
        if is_round_due || !port.due.is_empty() {
            context.waker().wake_by_ref();
        }
        Poll::Pending
    })
    .await
}

struct WritePort {
    shared: Arc<Shared>,
    /// Those whose round has come, and then those whose handlers wait, and have ended.
    due: VecDeque<Arrived>,
    waiting: Waiting<Sender>,
    ended: Vec<(Sender, Handled)>,
    /// These three are empty between turns.
    replies: Replies,
    packets: Packets,
    answered: Vec<Answered>,
}

impl WritePort {
    fn advance(&mut self, context: &mut Context<'_>) {
        let count = self.due.len().min(WRITES_IN_A_TURN);
        for Arrived { frame, budget, sender } in self.due.drain(..count) {
            let caller = &sender.to.caller;
            if self.shared.tickets.is_revoked(caller) {
                continue;
            }
            let (role, line) = (Arc::new(caller.role().clone()), Line::of_write(caller.machine()));
            self.ended.extend(
                match self.shared.router.call(&self.shared.env, &role, &line, &budget, frame) {
                    Ok(handling) => {
                        self.waiting.start(Started { arrival: sender, bytes: 0, handling })
                    }
                    Err(failure) => Some((sender, Err(failure))),
                },
            );
        }
        while let Poll::Ready(ended) = self.waiting.poll_next(context) {
            self.ended.push(ended);
            if self.ended.len() >= WRITES_IN_A_TURN {
                return context.waker().wake_by_ref();
            }
        }
    }

    fn answer(&mut self, rounds: &dyn WriteRounds) {
        if self.ended.is_empty() {
            return;
        }
        // Only now, so that a term jump which a write has met is in its reply.
        let news = rounds.news();
        for (Sender { to, arrival, .. }, handled) in self.ended.drain(..) {
            self.answered.push(Answered::new(arrival, handled.as_ref().err()));
            match handled {
                _ if self.shared.tickets.is_revoked(&to.caller) => continue,
                Ok((reply, _)) => self.replies.reply(arrival.id, |to| to.extend_from_slice(&reply)),
                Err(failure) => self.replies.fail(arrival.id, &failure),
            }
            self.replies.seal(&to.caller, news, |train| self.packets.push(to.source, train));
        }
        self.shared.router.traffic.count(&mut self.answered);
        self.shared.clients.send_all(&Vec::from_iter(self.packets.iter()));
        self.packets.clear();
    }
}
