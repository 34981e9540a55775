//! Accepting connections and answering their calls, within bounds.

use std::io;
use std::sync::Arc;
use std::task::{Poll, Waker};

use bytes::Bytes;
use tidewater_protocol::{Failure, Role, codec};
use tokio::sync::watch;

use crate::budget::{Budget, Charge};
use crate::exchange::{Outbox, exchange};
use crate::link::MAX_OPEN_CALLS;
use crate::pulse::Pulse;
use crate::repeats::Repeats;
use crate::{Connection, Env, Frame, FrameKind, Listener, Router, Task};

/// What a server holds for all clients together. Nodes have as much again to themselves, so that
/// clients cannot starve them.
const SERVER_CALLS: usize = 4 * MAX_OPEN_CALLS;
const SERVER_BYTES: usize = 1 << 30;

/// What a server holds for one connection.
const CONNECTION_BYTES: usize = 256 << 20;

/// Leaves file descriptors for nodes and for disks under a limit of 20,000.
const MAX_CLIENT_CONNECTIONS: usize = 18_000;

/// A connection is not read while this much waits to be sent on it.
const MAX_UNSENT_FRAMES: usize = 4096;
const MAX_UNSENT_BYTES: usize = 32 << 20;

/// A call this large gets its own task at once, since its handler will take a while.
const INLINE_BYTES: usize = 64 << 10;

/// A running server. Dropping it closes its port and all its connections.
#[must_use = "the server stops when this is dropped"]
pub struct Server {
    address: String,
    _accepting: Task,
}

impl Server {
    /// The address that it is bound to, which tells the port if it was asked for port 0.
    pub fn address(&self) -> &str {
        &self.address
    }
}

/// Listens at `address` and answers with the router's handlers.
pub fn serve(env: &Env, address: &str, router: Router) -> io::Result<Server> {
    let listener = env.platform().listen(address)?;
    let address = listener.address();
    let accepting = env.spawn_owned(accept_forever(env.clone(), listener, Arc::new(router)));
    Ok(Server { address, _accepting: accepting })
}

/// The nodes or the clients of one server.
struct Callers {
    budget: Arc<Budget>,
    /// Each connection holds a receiver, which counts it and tells it when the server has stopped.
    connections: watch::Sender<()>,
}

async fn accept_forever(env: Env, mut listener: Box<dyn Listener>, router: Arc<Router>) {
    let [nodes, clients] = [(); 2].map(|()| Callers {
        budget: Budget::new(SERVER_CALLS, SERVER_BYTES, None),
        connections: watch::Sender::new(()),
    });
    loop {
        let Connection { role, sender, receiver } = listener.accept().await;
        let callers = match role {
            Role::Node(_) => &nodes,
            _ if clients.connections.receiver_count() < MAX_CLIENT_CONNECTIONS => &clients,
            _ => continue,
        };
        let mut stopped = callers.connections.subscribe();
        let session = Arc::new(Session {
            env: env.clone(),
            router: router.clone(),
            role: Arc::new(role),
            budget: Budget::new(MAX_OPEN_CALLS, CONNECTION_BYTES, Some(callers.budget.clone())),
            outbox: Outbox::default(),
        });
        env.spawn(async move {
            let may_read = || !session.is_backed_up();
            let (mut repeats, mut pulse) = (Repeats::default(), Pulse::new());
            let deliver = |frames: Vec<Frame>| {
                if pulse.is_due(&frames) {
                    session.outbox.push(Frame::empty(FrameKind::Pong, 0));
                }
                let new = frames.into_iter().filter(|frame| repeats.is_new(frame.id));
                new.for_each(|frame| session.deliver(frame));
            };
            tokio::select! {
                biased;
                _ = stopped.changed() => {}
                () = session.pass_on_news() => {}
                error = exchange(sender, receiver, &session.outbox, may_read, deliver) => {
                    tracing::debug!(role = ?session.role, %error, "connection closed");
                }
            }
            session.outbox.withdraw_all();
        });
    }
}

/// The server's end of one connection.
struct Session {
    env: Env,
    router: Arc<Router>,
    role: Arc<Role>,
    budget: Arc<Budget>,
    outbox: Outbox,
}

impl Session {
    fn is_backed_up(&self) -> bool {
        self.outbox.holds(MAX_UNSENT_FRAMES, MAX_UNSENT_BYTES)
    }

    /// Never returns. A client that does not read what it has been sent misses the news.
    async fn pass_on_news(&self) {
        let is_client = !matches!(*self.role, Role::Node(_));
        if let Some(mut news) = self.router.news.clone().filter(|_| is_client) {
            news.mark_unchanged();
            while news.changed().await.is_ok() {
                let message = news.borrow_and_update().clone();
                if !self.is_backed_up() && Frame::check_size(message.len(), 0).is_ok() {
                    self.outbox.push(Frame { message, ..Frame::empty(FrameKind::Notice, 0) });
                }
            }
        }
        std::future::pending().await
    }

    fn deliver(self: &Arc<Self>, frame: Frame) {
        match frame.kind {
            FrameKind::Call => self.start(frame),
            FrameKind::Ping => self.outbox.push(Frame::empty(FrameKind::Pong, frame.id)),
            FrameKind::Notice => {
                if let Err(failure) = self.router.notice(&self.role, frame) {
                    tracing::debug!(role = ?self.role, %failure, "dropped a notice");
                }
            }
            FrameKind::Reply | FrameKind::Failure | FrameKind::Pong => {}
        }
    }

    fn start(self: &Arc<Self>, frame: Frame) {
        let (id, bytes) = (frame.id, frame.size_bytes());
        if !self.budget.has_room(bytes) {
            return self.answer(id, Err(Failure::Busy));
        }
        let mut handling = match self.router.call(&self.role, frame) {
            Ok(handling) => handling,
            Err(failure) => return self.answer(id, Err(failure)),
        };
        // Most calls never wait, and then need no task. The others register a real waker when
        // their task polls them again.
        let unwoken = &mut std::task::Context::from_waker(Waker::noop());
        if bytes < INLINE_BYTES
            && let Poll::Ready(result) = handling.as_mut().poll(unwoken)
        {
            return self.answer(id, result);
        }
        let (session, charge) = (self.clone(), self.budget.charge(bytes));
        self.env.spawn(async move {
            let result = handling.await;
            drop(charge);
            session.answer(id, result);
        });
    }

    fn answer(&self, id: u64, result: Result<(Bytes, Bytes), Failure>) {
        let reply = result.and_then(|(message, payload)| {
            Frame::check_size(message.len(), payload.len())?;
            let payload = self.charge_until_sent(payload)?;
            Ok(Frame { message, payload, ..Frame::empty(FrameKind::Reply, id) })
        });
        self.outbox.push(reply.unwrap_or_else(|failure| Frame {
            message: codec::encode(&failure).into(),
            ..Frame::empty(FrameKind::Failure, id)
        }));
    }

    fn charge_until_sent(&self, payload: Bytes) -> Result<Bytes, Failure> {
        if payload.is_empty() {
            return Ok(payload);
        }
        if !self.budget.has_room(payload.len()) {
            return Err(Failure::Busy);
        }
        Ok(Bytes::from_owner(Charged { _charge: self.budget.charge(payload.len()), payload }))
    }
}

/// A payload that counts against a budget for as long as it exists.
struct Charged {
    payload: Bytes,
    _charge: Charge,
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.payload
    }
}
