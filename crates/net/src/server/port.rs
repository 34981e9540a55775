//! The server's end of one datagram port.
//!
//! One task takes a batch of calls, runs their handlers and sends the answers. A read that is answered
//! from memory has no task, timer or wake-up of its own, and those that wait for the same thing share one.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll};

use tidewater_protocol::{Failure, Method, Terms};
use tokio::time::Instant;

use super::router::Handled;
use super::traffic::{Answered, Arrival};
use super::waiting::{Started, Waiting};
use crate::datagram::MAX_REPLY_BYTES;
use crate::link::MAX_OPEN_CALLS;
use crate::{Datagram, DatagramPort, Frame, FrameKind, Responder, Router, Shedder};

/// After this many answers other tasks get a turn, where the port has no thread to itself.
const ANSWERS_IN_A_TURN: usize = 8;

type Caller = (Arrival, Box<dyn Responder>);

struct Port {
    socket: Box<dyn DatagramPort>,
    router: Arc<Router>,
    shedder: Shedder,
    batch: Vec<Datagram>,
    waiting: Waiting<Caller>,
    /// Those of this turn, which are counted together at its end.
    answered: Vec<Answered>,
}

/// Never returns.
pub async fn answer_datagrams(socket: Box<dyn DatagramPort>, router: Arc<Router>) {
    let (shedder, batch, waiting, answered) = Default::default();
    let mut port = Port { socket, router, shedder, batch, waiting, answered };
    poll_fn(|context| port.take_turn(context)).await
}

impl Port {
    /// Calls that are begun come first. No new one is taken while any of those can be answered.
    fn take_turn(&mut self, context: &mut Context<'_>) -> Poll<()> {
        if self.finish_calls(context) || self.start_calls(context) {
            context.waker().wake_by_ref();
        }
        self.router.traffic.count(&mut self.answered);
        Poll::Pending
    }

    /// Returns whether more may be ready.
    fn finish_calls(&mut self, context: &mut Context<'_>) -> bool {
        (0..ANSWERS_IN_A_TURN).all(|_| {
            let ended = self.waiting.poll_next(context);
            ended.map(|(caller, result)| self.answer(caller, result)).is_ready()
        })
    }

    /// Returns whether more may have come.
    fn start_calls(&mut self, context: &mut Context<'_>) -> bool {
        let mut batch = std::mem::take(&mut self.batch);
        let is_ready = self.socket.poll_receive(context, &mut batch).is_ready();
        let now = Instant::now();
        batch.drain(..).for_each(|datagram| self.handle(datagram, now));
        self.batch = batch;
        is_ready
    }

    fn handle(&mut self, Datagram { role, frame, queued_for, responder }: Datagram, now: Instant) {
        match frame.kind {
            FrameKind::Call => {}
            FrameKind::Ping => return responder.respond(&Frame::empty(FrameKind::Pong, frame.id)),
            _ => return,
        }
        let arrived = now.checked_sub(queued_for).unwrap_or(now);
        let caller = (Arrival { id: frame.id, method: frame.method, arrived }, responder);
        let bytes = frame.size_bytes();
        let handling = match Method::from_number(frame.method) {
            Some(method) if !method.may_go_by_datagram() => Err(Failure::Forbidden),
            _ if self.waiting.calls() >= MAX_OPEN_CALLS => Err(Failure::Busy),
            _ if role.node().is_some() => self.router.call(&role, frame),
            _ => {
                let terms = Terms::of_caller(frame.terms, role.user().map(|user| user.uid));
                let admitted = self.shedder.admit(terms, arrived, now);
                admitted.and_then(|()| self.router.call(&role, frame))
            }
        };
        let ended = match handling {
            Ok(handling) => self.waiting.start(Started { arrival: caller, bytes, handling }),
            Err(failure) => Some((caller, Err(failure))),
        };
        if let Some((caller, result)) = ended {
            self.answer(caller, result);
        }
    }

    fn answer(&mut self, (arrival, responder): Caller, result: Handled) {
        self.answered.push(Answered::new(arrival, result.as_ref().err()));
        responder.respond(&match result {
            Ok((message, payload)) if message.len() + payload.len() <= MAX_REPLY_BYTES => {
                Frame { message, payload, ..Frame::empty(FrameKind::Reply, arrival.id) }
            }
            Ok(_) => Frame::empty(FrameKind::TooLong, arrival.id),
            Err(failure) => Frame::failure(arrival.id, &failure),
        });
    }
}
