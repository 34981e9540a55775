//! The read port: calls that come as datagrams, answered in batches by threads that do nothing else.
//!
//! A call that can be answered from memory runs to completion on such a thread, with no task, timer or wake-up of its own.
//! The server says how, in a [`FastPath`]. Any other call is passed to its ordinary handler (`handover`), and `writes` wait
//! for their round.
//!
//! A `round` takes packets in and puts packets out, and is the same on a real `thread` and in a simulator's `task`.
//! `intake` says when to receive, `backlog` whose turn it is and how long that will take, `held` keeps batches until they are confirmed, `outgoing` gathers replies, and `peers` calls the ports of
//! other nodes. See journal/read-port.md.

mod backlog;
mod handover;
mod held;
mod intake;
mod outgoing;
mod packets;
mod peers;
mod round;
mod task;
mod thread;
mod writes;

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_protocol::{GroupId, Method, NodeId, Role, RpcError};
use tokio::time::Instant;

use crate::datagram::{CallRef, DatagramSocket, News, Tickets};
use crate::{Env, Peer, Router, Task};
use backlog::Backlog;
pub use outgoing::Reply;
use round::{Queued, Round};
pub use writes::WriteRounds;

/// A server's way to answer calls without waiting. Each thread of the port has its own. No method may block.
pub trait FastPath: Send + 'static {
    /// A decoded call, and how far it has come.
    type Call: Send;

    /// How far the confirmation of a held batch has come.
    type Batch: Send;

    /// Comes after each batch has been received and before any of its calls begins, and again before calls that wait are polled.
    /// Returns what the replies are to say of the server.
    fn handle_time(&mut self, now: Instant) -> News;

    /// Whether such a call would only wait for the peers' next answers if it began now, and so had better be held.
    fn holds(&self, method: Method) -> bool;

    /// Has the peers asked for the calls that have been held in this round.
    fn begin_batch(&mut self) -> Self::Batch;

    /// Whether its calls should begin. It must say so once the batch has `waited` long.
    fn poll_batch(&mut self, batch: &mut Self::Batch, waited: Duration) -> bool;

    /// Starts to load what these calls will touch into the processor's cache. They are about to begin, and may be garbage.
    fn prefetch(&self, calls: &[CallRef]);

    /// Takes on a call that `role` may make, or gives `None` to leave it to its handler. It may have been held in a `batch`.
    fn begin(
        &mut self,
        role: &Role,
        method: Method,
        message: &[u8],
        batch: Option<&Self::Batch>,
    ) -> Result<Option<Self::Call>, RpcError>;

    /// Takes a call as far as it can go. It must give up on one that has `waited` long.
    fn poll(
        &mut self,
        role: &Role,
        call: &mut Self::Call,
        waited: Duration,
        reply: Reply<'_>,
    ) -> Result<Progress, RpcError>;

    /// No further call is polled until the next round.
    fn end_round(&mut self);

    /// When the calls and batches that wait must be polled again, even if nothing arrives.
    fn deadline(&self) -> Instant;

    /// The next call to send to another node's port.
    fn poll_peer_call(&mut self) -> Option<PeerCall>;

    /// The connection on which to ask that node for a ticket.
    fn peer(&self, node: NodeId) -> Option<Peer>;

    /// Takes the reply to a [`PeerCall`]. One that was sent twice may be answered twice.
    fn handle_peer_reply(&mut self, from: NodeId, id: u64, message: &[u8]);

    /// A [`PeerCall`] could not be sent, or was turned away.
    fn handle_peer_failure(&mut self, at: NodeId);
}

/// What came of [`FastPath::poll`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Progress {
    /// It has been given a [`Reply`] that was as much work as encoding so many bytes.
    Answered(usize),
    /// Poll it again in the next round.
    Waiting,
    /// Its handler is to start it afresh.
    LeftToHandler,
    /// The same, but the handler need not confirm this group again, which would take calls over connections.
    LeftConfirmed(GroupId),
}

/// A call from one node's port to another's. It is sent once, and may be lost.
pub struct PeerCall {
    /// The node.
    pub to: NodeId,
    /// Comes back with the reply.
    pub id: u64,
    /// One that the node's [`FastPath`] answers at once.
    pub method: Method,
    /// The encoded call.
    pub message: Bytes,
}

/// What the threads of a port share with each other, and with the handlers that they start.
struct Shared {
    env: Env,
    router: Arc<Router>,
    tickets: Arc<Tickets>,
    /// One queue for all threads, so that as few work as the load needs and none has a backlog of its own.
    clients: Arc<dyn DatagramSocket>,
    backlog: Mutex<Backlog<Queued>>,
    /// How many calls are with handlers.
    handed_over: AtomicUsize,
    writes: writes::Inbox,
}

/// A port that is open until this is dropped.
pub(super) enum Port {
    Threads { _threads: thread::Threads },
    Task { _task: Task },
}

impl Port {
    /// Takes datagrams at the listener's `address`, and adds the issuing of tickets to the router. The task starts the `writes`.
    pub fn open<F: FastPath>(
        env: &Env,
        address: &str,
        mut router: Router,
        fast_path: impl Fn() -> F,
    ) -> io::Result<(Port, Option<Task>, Arc<Router>)> {
        let bind = |port| env.platform().bind_datagrams(address, port);
        // Nodes call each other on sockets of their own, so that they never queue behind clients.
        let (clients, nodes, tickets) = (bind(None)?, bind(Some(0))?, Tickets::new(env));
        let ports = [clients.port(), nodes.port()];
        tickets.routes(&mut router, move |role| Some(ports[usize::from(role.node().is_some())]));

        let router = Arc::new(router);
        let shared = Arc::new(Shared {
            env: env.clone(),
            router: router.clone(),
            tickets,
            clients,
            backlog: Mutex::default(),
            handed_over: 0.into(),
            writes: Default::default(),
        });
        let writes = router.write_rounds.clone();
        let writes = writes.map(|rounds| env.spawn_owned(writes::run(shared.clone(), rounds)));
        let round = |nodes| Round::new(shared.clone(), nodes, fast_path());
        let port = match shared.clients.fd() {
            None => Port::Task { _task: env.spawn_owned(task::run(round(nodes))) },
            Some(_) => {
                let helpers = (1..thread::count()).map(|_| bind(Some(0)));
                let rounds = [Ok(nodes)].into_iter().chain(helpers).map(|it| it.map(round));
                Port::Threads { _threads: thread::start(rounds.collect::<Result<_, _>>()?)? }
            }
        };
        Ok((port, writes, router))
    }
}
