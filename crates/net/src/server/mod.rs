//! Answering calls: accepting connections, and the bounds on what a server holds for them.
//!
//! Each connection is a `session`, which has the `router` start a handler for each call, keeps those
//! that are `waiting`, and counts the `traffic`. It runs no call twice (`repeats`), and shows a caller
//! with much to send that it is alive (`receipts`). No caller can take more than its share of the
//! server's memory (`budget`, `shares`), connections (`crowd`) or time (`turns`). Small reads may come to the `port` instead.

mod budget;
mod busiest;
mod cause;
mod crowd;
mod line;
mod port;
mod receipts;
mod repeats;
mod returns;
mod router;
mod session;
mod shares;
mod traffic;
mod turns;
mod waiting;

use std::io;
use std::sync::Arc;
use std::task::Poll;

use futures::future::{BoxFuture, poll_fn};

use crate::link::MAX_OPEN_CALLS;
use crate::{Env, Listener, Pool, Task};
use budget::Budget;
pub use budget::Charge;
pub use busiest::CallerCounts;
pub use cause::name_cause;
use crowd::ConnectionLimiter;
pub use line::Line;
use port::Port;
pub use port::{FastPath, PeerCall, Progress, Reply, WriteRounds};
pub use returns::Returns;
pub use router::{Context, Gate, Router, Stamp, decode_call};
use session::converse;
pub use traffic::Traffic;

/// Those with the credentials of one user get one part in this many of what all clients do.
pub(crate) const USER_PARTS: usize = 2;

/// What a server holds for one connection.
const CONNECTION_BYTES: usize = 256 << 20;

/// A running server. Dropping it closes its port and all its connections.
#[must_use = "the server stops when this is dropped"]
pub struct Server {
    address: String,
    _accepting: Task,
    _port: Option<(Port, Option<Task>)>,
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
    Ok(Server { address, _accepting: accepting, _port: None })
}

/// Like [`serve`], and also answers datagrams at the same address, by a `fast_path` for each of the port's threads.
pub fn serve_with_port<F: FastPath>(
    env: &Env,
    address: &str,
    router: Router,
    fast_path: impl Fn() -> F,
) -> io::Result<Server> {
    let listener = env.platform().listen(address)?;
    let address = listener.address();
    let (port, writes, router) = Port::open(env, &address, router, fast_path)?;
    let accepting = env.spawn_owned(accept_forever(env.clone(), listener, router));
    Ok(Server { address, _accepting: accepting, _port: Some((port, writes)) })
}

async fn accept_forever(env: Env, mut listener: Box<dyn Listener>, router: Arc<Router>) {
    let [mut nodes, mut clients] = [usize::MAX, listener.max_clients()].map(ConnectionLimiter::new);
    loop {
        let connection = listener.accept().await;
        let crowd = if connection.role.node().is_some() { &mut nodes } else { &mut clients };
        let Some(admission) = crowd.admit(connection.role.user().map(|user| user.uid)) else {
            continue;
        };
        let (shared, turns) = router.shares.of(&env, &connection.role);
        let budget = Budget::new(MAX_OPEN_CALLS, CONNECTION_BYTES, Some(shared));
        let (line, router) = (Line::new(connection.origin), router.clone());
        let session =
            converse(env.clone(), router, budget, turns, connection, line.clone(), admission);
        env.spawn(in_pool_of(line, env.clone(), Box::pin(session)));
    }
}

/// Runs a session here, and in the pool of consensus once one of its handlers has asked for that.
async fn in_pool_of(line: Line, env: Env, mut session: BoxFuture<'static, ()>) {
    let moves = poll_fn(|context| match session.as_mut().poll(context) {
        Poll::Pending if !line.is_for_consensus() => Poll::Pending,
        polled => Poll::Ready(polled.is_pending()),
    });
    if moves.await {
        env.in_pool(Pool::Consensus).spawn(session);
    }
}
