//! Answering calls: accepting connections, and the bounds on what a server holds for them.
//!
//! Each connection is a `session`, which has the `router` start a handler for each call, keeps those
//! that are `waiting`, and counts the `traffic`. It runs no call twice (`repeats`), and shows a caller
//! with much to send that it is alive (`receipts`). No caller can take more than its share of the
//! server's memory (`budget`), connections (`crowd`) or time (`turns`), and when clients ask for
//! more than it has time for, there is `shedding`. Datagrams come to a `port`.

mod budget;
mod crowd;
mod port;
mod receipts;
mod repeats;
mod router;
mod session;
mod shedding;
mod traffic;
mod turns;
mod waiting;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use crate::link::MAX_OPEN_CALLS;
use crate::{Env, Listener, Task};
use budget::Budget;
use crowd::Crowd;
pub use router::{Context, Router};
use session::{Share, converse};
use shedding::Shedding;
pub use traffic::Traffic;
use turns::Turns;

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
    _tasks: Vec<Task>,
}

impl Server {
    /// The address that it is bound to, which tells the port if it was asked for port 0.
    pub fn address(&self) -> &str {
        &self.address
    }
}

/// Listens at `address` and answers with the router's handlers.
pub fn serve(env: &Env, address: &str, router: Router) -> io::Result<Server> {
    let (mut listener, router) = (env.platform().listen(address)?, Arc::new(router));
    let (address, mut tasks) = (listener.address(), Vec::new());
    if router.takes_datagrams {
        for port in listener.bind_datagrams()? {
            tasks.push(env.spawn_on_own_thread(port::answer_datagrams(port, router.clone())));
        }
    }
    tasks.push(env.spawn_owned(accept_forever(env.clone(), listener, router)));
    Ok(Server { address, _tasks: tasks })
}

/// The nodes or the clients of one server.
struct Callers {
    budget: Arc<Budget>,
    by_uid: BTreeMap<u32, (Arc<Budget>, Turns)>,
    crowd: Crowd,
}

impl Callers {
    /// What a connection shares with others.
    fn share_of(&mut self, env: &Env, uid: Option<u32>) -> (Arc<Budget>, Option<Turns>) {
        let all = self.budget.clone();
        let Some(uid) = uid else { return (all, None) };
        let new = || Budget::new(SERVER_CALLS / USER_PARTS, SERVER_BYTES / USER_PARTS, Some(all));
        let (budget, turns) = self.by_uid.entry(uid).or_insert_with(|| (new(), Turns::new(env)));
        (budget.clone(), Some(turns.clone()))
    }
}

async fn accept_forever(env: Env, mut listener: Box<dyn Listener>, router: Arc<Router>) {
    let [mut nodes, mut clients] = [usize::MAX, MAX_CLIENT_CONNECTIONS].map(|limit| Callers {
        budget: Budget::new(SERVER_CALLS, SERVER_BYTES, None),
        by_uid: BTreeMap::new(),
        crowd: Crowd::new(limit),
    });
    let shedding = router.sheds_load.then(Shedding::new);
    loop {
        let connection = listener.accept().await;
        let is_node = connection.role.node().is_some();
        let callers = if is_node { &mut nodes } else { &mut clients };
        let uid = connection.role.user().map(|user| user.uid);
        let Some(admission) = callers.crowd.admit(uid) else { continue };
        let (shared, turns) = callers.share_of(&env, uid);
        let budget = Budget::new(MAX_OPEN_CALLS, CONNECTION_BYTES, Some(shared));
        let shedding = shedding.as_ref().filter(|_| !is_node);
        let (gate, reads) = shedding.map(|it| (it.gate(uid), it.reads(uid))).unzip();
        let share = Share { budget, turns, gate, reads };
        let session = converse(env.clone(), router.clone(), share, connection, admission);
        match shedding {
            // Left unboxed, the session's state would be stored twice.
            Some(shedding) => env.spawn(shedding.steps(uid).run(Box::pin(session))),
            None => env.spawn(session),
        }
    }
}
