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

/// What a server holds for all clients together, unless it [says otherwise](crate::Router::hold_at_most). Nodes have as much again
/// to themselves, so that clients cannot starve them.
const SERVER_CALLS: usize = 4 * MAX_OPEN_CALLS;
pub const SERVER_BYTES: usize = 1 << 30;

/// What nodes pass on for clients may take one part in this many of their calls. The rest is kept for their own.
const PASSED_ON_PARTS: usize = 2;

pub struct Shares {
    client_bytes: usize,
    nodes: Arc<Budget>,
    clients: Arc<Budget>,
    /// It is apart from that of the clients, since a client's call at another node keeps its room while it waits for one of these.
    passed_on: Arc<Budget>,
    by_uid: Mutex<BTreeMap<u32, UserShare>>,
}

struct UserShare {
    own: Arc<Budget>,
    passed_on: Arc<Budget>,
    turns: FairScheduler,
}

impl Default for Shares {
    fn default() -> Shares {
        Shares::with(SERVER_BYTES, None)
    }
}

impl Shares {
    pub fn new(env: &Env, client_bytes: usize) -> Shares {
        let shares = Shares::with(client_bytes, env.tight_limit());
        env.watch("the clients' share", &shares.clients);
        env.watch("the share of calls that were passed on", &shares.passed_on);
        shares
    }

    fn with(client_bytes: usize, passed_on_calls: Option<usize>) -> Shares {
        let passed_on_calls = passed_on_calls.unwrap_or(SERVER_CALLS / PASSED_ON_PARTS);
        Shares {
            client_bytes,
            nodes: Budget::new(SERVER_CALLS, SERVER_BYTES, None),
            clients: Budget::new(SERVER_CALLS, client_bytes, None),
            passed_on: Budget::new(passed_on_calls, client_bytes, None),
            by_uid: Mutex::default(),
        }
    }

    /// The budget that the holder of `role` shares with others, and a user's turns.
    pub fn of(&self, env: &Env, role: &Role) -> (Arc<Budget>, Option<FairScheduler>) {
        match role.user() {
            Some(user) => self.of_user(env, user.uid, |it| &it.own),
            None if role.node().is_some() => (self.nodes.clone(), None),
            None => (self.clients.clone(), None),
        }
    }

    /// The same for a call that another node makes for a client, and for the user `uid` if it names one.
    pub fn passed_on(&self, env: &Env, uid: Option<u32>) -> (Arc<Budget>, Option<FairScheduler>) {
        match uid {
            Some(uid) => self.of_user(env, uid, |it| &it.passed_on),
            None => (self.passed_on.clone(), None),
        }
    }

    fn of_user(
        &self,
        env: &Env,
        uid: u32,
        budget: fn(&UserShare) -> &Arc<Budget>,
    ) -> (Arc<Budget>, Option<FairScheduler>) {
        let part_of = |calls: usize, all: &Arc<Budget>| {
            Budget::new(calls / USER_PARTS, self.client_bytes / USER_PARTS, Some(all.clone()))
        };
        let mut by_uid = self.by_uid.lock();
        let share = by_uid.entry(uid).or_insert_with(|| UserShare {
            own: part_of(SERVER_CALLS, &self.clients),
            // Less than one connection takes, which another user's calls may share.
            passed_on: part_of(MAX_OPEN_CALLS, &self.passed_on),
            turns: FairScheduler::new(env),
        });
        (budget(share).clone(), Some(share.turns.clone()))
    }
}
