//! What each kind of caller may take of a server, over all of its connections and the read port together.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_protocol::Role;

use super::USER_PARTS;
use super::budget::Budget;
use super::turns::FairScheduler;
use crate::Env;
use crate::link::MAX_OPEN_CALLS;

/// What a server holds for all clients together. Nodes have as much again to themselves, so that
/// clients cannot starve them.
const SERVER_CALLS: usize = 4 * MAX_OPEN_CALLS;
const SERVER_BYTES: usize = 1 << 30;

pub struct Shares {
    nodes: Arc<Budget>,
    clients: Arc<Budget>,
    by_uid: Mutex<BTreeMap<u32, (Arc<Budget>, FairScheduler)>>,
}

impl Default for Shares {
    fn default() -> Shares {
        let [nodes, clients] = [(); 2].map(|()| Budget::new(SERVER_CALLS, SERVER_BYTES, None));
        Shares { nodes, clients, by_uid: Mutex::default() }
    }
}

impl Shares {
    /// The budget that the holder of `role` shares with others, and a user's turns.
    pub fn of(&self, env: &Env, role: &Role) -> (Arc<Budget>, Option<FairScheduler>) {
        let all = if role.node().is_some() { self.nodes.clone() } else { self.clients.clone() };
        let Some(user) = role.user() else { return (all, None) };
        let new = || Budget::new(SERVER_CALLS / USER_PARTS, SERVER_BYTES / USER_PARTS, Some(all));
        let mut by_uid = self.by_uid.lock();
        let (budget, turns) =
            by_uid.entry(user.uid).or_insert_with(|| (new(), FairScheduler::new(env)));
        (budget.clone(), Some(turns.clone()))
    }
}
