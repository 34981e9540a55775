//! Answering calls: accepting connections, and the bounds on what a server holds for them.
//!
//! Each connection is a `session`, which has the `router` start a handler for each call, keeps those
//! that are `waiting`, and counts the `traffic`. It runs no call twice (`repeats`), and shows a caller
//! with much to send that it is alive (`receipts`). No caller can take more than its share of the
//! server's memory (`budget`), connections (`crowd`) or time (`turns`).

mod budget;
mod crowd;
mod line;
mod receipts;
mod repeats;
mod router;
mod session;
mod traffic;
mod turns;
mod waiting;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use crate::link::MAX_OPEN_CALLS;
use crate::{Env, Listener, Task};
use budget::Budget;
pub use budget::Charge;
use crowd::ConnectionLimiter;
pub use line::Line;
pub use router::{Context, Router};
use session::converse;
pub use traffic::Traffic;
use turns::FairScheduler;

/// What a server holds for all clients together. Nodes have as much again to themselves, so that
/// clients cannot starve them.
const SERVER_CALLS: usize = 4 * MAX_OPEN_CALLS;
const SERVER_BYTES: usize = 1 << 30;

/// Those with the credentials of one user get one part in this many of what all clients do.
pub(crate) const USER_PARTS: usize = 2;

/// What a server holds for one connection.
const CONNECTION_BYTES: usize = 256 << 20;

/// Leaves file descriptors for nodes and for disks under a limit of 20,000.
const MAX_CLIENT_CONNECTIONS: usize = 18_000;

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
    by_uid: BTreeMap<u32, (Arc<Budget>, FairScheduler)>,
    crowd: ConnectionLimiter,
}

impl Callers {
    /// What a connection shares with others.
    fn share_of(&mut self, env: &Env, uid: Option<u32>) -> (Arc<Budget>, Option<FairScheduler>) {
        let all = self.budget.clone();
        let Some(uid) = uid else { return (all, None) };
        let new = || Budget::new(SERVER_CALLS / USER_PARTS, SERVER_BYTES / USER_PARTS, Some(all));
        let (budget, turns) =
            self.by_uid.entry(uid).or_insert_with(|| (new(), FairScheduler::new(env)));
        (budget.clone(), Some(turns.clone()))
    }
}

async fn accept_forever(env: Env, mut listener: Box<dyn Listener>, router: Arc<Router>) {
    let [mut nodes, mut clients] = [usize::MAX, MAX_CLIENT_CONNECTIONS].map(|limit| Callers {
        budget: Budget::new(SERVER_CALLS, SERVER_BYTES, None),
        by_uid: BTreeMap::new(),
        crowd: ConnectionLimiter::new(limit),
    });
    loop {
        let connection = listener.accept().await;
        let callers = if connection.role.node().is_some() { &mut nodes } else { &mut clients };
        let uid = connection.role.user().map(|user| user.uid);
        let Some(admission) = callers.crowd.admit(uid) else { continue };
        let (shared, turns) = callers.share_of(&env, uid);
        let budget = Budget::new(MAX_OPEN_CALLS, CONNECTION_BYTES, Some(shared));
        env.spawn(converse(env.clone(), router.clone(), budget, turns, connection, admission));
    }
}
