//! The server's end of one connection.
//!
//! All its calls run on the connection's own task, those that wait too. So calls that came together
//! and wait for the same thing cost one wake and one write, and share nothing with other cores.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use tidewater_protocol::{Method, Role, RpcError, codec};
use tokio::sync::watch;
use tokio::time::Instant;

use super::budget::{Budget, Charge};
use super::crowd::Admission;
use super::receipts::Receipts;
use super::repeats::Repeats;
use super::router::Handled;
use super::traffic::{Answered, Arrival};
use super::turns::FairScheduler;
use super::waiting::{Started, Waiting};
use crate::exchange::{End, exchange};
use crate::link::MAX_GAP;
use crate::outbox::Outbox;
use crate::{Connection, Env, Frame, FrameKind, Line, Router};

/// A connection is not read while this much waits to be sent on it.
const MAX_UNSENT_FRAMES: usize = 4096;
const MAX_UNSENT_BYTES: usize = 32 << 20;

/// Beyond this much that is unsent, a user's replies count against the budget as payloads do.
const FREE_UNSENT_BYTES: usize = 64 << 10;

/// A reply this short never counts, and so is never refused. The reply to every write is this short:
/// to answer `Busy` in its place would say that the write had not happened.
const FREE_REPLY_BYTES: usize = 128;

/// A user's message is charged this many times its length, which is what it can take once it is decoded:
/// a name of one letter has 2 bytes on the wire, and 40 in memory.
pub const DECODED_GROWTH: usize = 20;

/// A call this large gets its own task at once, since its handler will take a while.
const INLINE_BYTES: usize = 64 << 10;

/// After this many answers they are sent, so that the caller can work on them meanwhile, and other
/// tasks get a turn.
const ANSWERS_IN_A_TURN: usize = 32;

/// Answers calls until the connection fails or loses its `admission`, and lets those end that had begun.
pub async fn converse(
    env: Env,
    router: Arc<Router>,
    budget: Arc<Budget>,
    turns: Option<FairScheduler>,
    connection: Connection,
    line: Line,
    admission: Admission,
) {
    let (outbox, role) = (Outbox::default(), Arc::new(connection.role.clone()));
    let mut news = router.news.clone().filter(|_| role.node().is_none()).map(|it| (0, it));
    news.iter_mut().for_each(|(_, news)| news.mark_unchanged());
    let poster = router.poster.clone().filter(|_| role.node().is_none());
    let mut poster = poster.map(|(method, it)| (method as u8, it));
    poster.iter_mut().for_each(|(_, poster)| poster.mark_changed());
    let is_used = AtomicBool::new(true);
    let mut session = Session {
        env,
        router,
        role,
        line,
        outbox: &outbox,
        is_used: &is_used,
        repeats: Repeats::default(),
        receipts: Receipts::new(),
        waiting: Waiting::default(),
        answered: Vec::new(),
        charge: budget.charge(0, 0),
        budget,
        turns,
    };
    tokio::select! {
        biased;
        () = admission.until_dismissed(&is_used) => {}
        () = pass_on(news, &outbox) => {}
        () = pass_on(poster, &outbox) => {}
        error = exchange(connection, &outbox, &mut session) => {
            tracing::debug!(role = ?session.role, %error, "connection closed");
            session.line.handle_end(&error);
        }
    }
    session.line.close();
    outbox.withdraw_all();
    while session.waiting.calls() > 0 {
        drop(poll_fn(|context| session.waiting.poll_next(context)).await);
        session.settle();
    }
}

/// Never returns. A client that does not read what it has been sent misses the news.
async fn pass_on(news: Option<(u8, watch::Receiver<Bytes>)>, outbox: &Outbox) {
    if let Some((method, mut news)) = news {
        while news.changed().await.is_ok() {
            let message = news.borrow_and_update().clone();
            if !message.is_empty()
                && !is_backed_up(outbox)
                && Frame::check_size(message.len(), 0).is_ok()
            {
                outbox.push(Frame { method, message, ..Frame::empty(FrameKind::Notice, 0) });
            }
        }
    }
    std::future::pending().await
}

fn is_backed_up(outbox: &Outbox) -> bool {
    outbox.holds(MAX_UNSENT_FRAMES, MAX_UNSENT_BYTES)
}

struct Session<'a> {
    env: Env,
    router: Arc<Router>,
    role: Arc<Role>,
    line: Line,
    outbox: &'a Outbox,
    is_used: &'a AtomicBool,
    repeats: Repeats,
    receipts: Receipts,
    waiting: Waiting,
    /// Those of this turn, which are counted together at its end.
    answered: Vec<Answered>,
    budget: Arc<Budget>,
    /// What the calls that are waiting take of the budget.
    charge: Charge,
    /// Nothing unless the caller is a user, since only a user's costly calls take turns.
    turns: Option<FairScheduler>,
}

impl End for Session<'_> {
    fn may_read(&self) -> bool {
        !is_backed_up(self.outbox)
    }

    fn deliver(&mut self, frames: Vec<Frame>) {
        self.is_used.store(true, Ordering::Relaxed);
        if self.receipts.is_due(&frames) {
            self.outbox.push(Frame::empty(FrameKind::Pong, 0));
        }
        let arrived = Instant::now();
        for frame in frames {
            if self.repeats.is_new(frame.id) {
                self.handle(frame, arrived);
            }
        }
    }

    fn advance(&mut self, context: &mut Context<'_>) {
        let mut answers = 0;
        while let Poll::Ready((arrival, result)) = self.waiting.poll_next(context) {
            self.answer(arrival, result);
            answers += 1;
            if answers == ANSWERS_IN_A_TURN {
                context.waker().wake_by_ref();
                break;
            }
        }
        self.settle();
    }
}

impl Session<'_> {
    /// Brings the budget and the counts up to date, once for all that a turn has done.
    fn settle(&mut self) {
        self.charge.set(self.waiting.calls(), self.waiting.bytes());
        self.router.traffic.count(&mut self.answered);
        self.answered.shrink_to(ANSWERS_IN_A_TURN);
    }

    fn handle(&mut self, frame: Frame, arrived: Instant) {
        match frame.kind {
            FrameKind::Call => self.start(frame, arrived),
            // A pong from the pool of consensus would keep other nodes waiting for calls that hang.
            FrameKind::Ping if self.env.have_calls_stalled() => {}
            FrameKind::Ping => self.pong(frame),
            FrameKind::Notice => {
                if let Err(failure) =
                    self.router.notice(&self.role, &self.line, &self.budget, frame)
                {
                    tracing::debug!(role = ?self.role, %failure, "dropped a notice");
                }
            }
            FrameKind::Reply | FrameKind::RpcError | FrameKind::Pong => {}
        }
    }

    /// A caller that gathers its calls says for how long, and its answers are gathered too.
    fn pong(&mut self, ping: Frame) {
        let gap: Duration = codec::decode_message(&ping.message).unwrap_or_default();
        self.outbox.set_gap(gap.min(MAX_GAP) / 2);
        self.outbox.push(Frame::empty(FrameKind::Pong, ping.id));
    }

    fn start(&mut self, frame: Frame, arrived: Instant) {
        let arrival = Arrival { id: frame.id, method: frame.method, arrived, is_repeat: false };
        let growth = if self.role.user().is_some() { DECODED_GROWTH - 1 } else { 0 };
        let is_long = frame.size_bytes() >= INLINE_BYTES;
        let bytes = frame.size_bytes()
            + growth * frame.message.len()
            + self.router.handler_bytes(frame.method);
        // The calls of this batch have yet to be charged, and a few bytes of each may start a large handler.
        let uncharged = self.waiting.bytes().saturating_sub(self.charge.bytes());
        if !self.budget.has_room(uncharged + bytes) {
            return self.answer(arrival, Err(RpcError::Busy));
        }
        let handling =
            match self.router.call(&self.env, &self.role, &self.line, &self.budget, frame) {
                Ok(handling) if is_long => Box::pin(self.env.spawn_owned(handling)),
                Ok(handling) => match &self.turns {
                    Some(turns)
                        if Method::from_number(arrival.method).is_some_and(Method::is_costly) =>
                    {
                        Box::pin(turns.clone().pace(handling))
                    }
                    _ => handling,
                },
                Err(failure) => return self.answer(arrival, Err(failure)),
            };
        if let Some((arrival, result)) = self.waiting.start(Started { arrival, bytes, handling }) {
            self.answer(arrival, result);
        }
    }

    fn answer(&mut self, arrival: Arrival, result: Handled) {
        let id = arrival.id;
        let reply = result.and_then(|(message, payload)| {
            Frame::check_size(message.len(), payload.len())?;
            let message =
                if self.piles_up(&message) { self.budget.hold(message)? } else { message };
            let payload = self.budget.hold(payload)?;
            Ok(Frame { message, payload, ..Frame::empty(FrameKind::Reply, id) })
        });
        self.answered.push(Answered::new(arrival, reply.as_ref().err()));
        self.outbox.push(reply.unwrap_or_else(|failure| Frame {
            method: failure.class(),
            message: codec::encode_message(&failure),
            ..Frame::empty(FrameKind::RpcError, id)
        }));
    }

    /// Whether a reply must count against the budget. Calls that have begun go on being answered
    /// while their caller reads nothing, so a user could otherwise fill the server's memory.
    fn piles_up(&self, reply: &[u8]) -> bool {
        reply.len() > FREE_REPLY_BYTES
            && self.role.user().is_some()
            && self.outbox.holds(usize::MAX, FREE_UNSENT_BYTES.saturating_sub(reply.len()))
    }
}
