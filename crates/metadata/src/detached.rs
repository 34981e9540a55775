//! The steps of listings that read a copy of their directory, on threads that may block.
//!
//! Such a step can take a second. So neither one directory nor one user gets all of the threads, and
//! a step seldom waits behind any but those of its own user.

use tidewater_namespace::shard::{Detached, Polled, Query, Reading};
use tidewater_net::{Env, Room};
use tidewater_protocol::RpcError;
use tidewater_protocol::read::Answer;

use crate::node::Node;

/// How many steps one user may run at once, and how many of those in one directory. Guesses, which
/// leave most of a server's cores to the rest.
const STEPS_PER_USER: usize = 4;
const STEPS_PER_DIRECTORY: usize = 2;

/// Users and directories share turns by their ids. A prime spreads regular ids evenly.
const STRIPES: usize = 61;

pub struct DetachedSteps {
    by_user: [Room; STRIPES],
    by_user_and_directory: [Room; STRIPES],
}

impl DetachedSteps {
    pub fn new(env: &Env) -> DetachedSteps {
        let stripes = |permits| std::array::from_fn(|_| env.room("the steps of listings", permits));
        DetachedSteps {
            by_user: stripes(STEPS_PER_USER),
            by_user_and_directory: stripes(STEPS_PER_DIRECTORY),
        }
    }
}

impl Node {
    /// Takes one step of `reading` on `copy`, once it is its turn.
    pub async fn step_detached<Q: Query>(
        &self,
        query: Q,
        mut reading: Reading<Q>,
        copy: Detached,
    ) -> Result<(Reading<Q>, Polled<Answer<Q::Value>>), RpcError> {
        let DetachedSteps { by_user, by_user_and_directory } = &self.detached_steps;
        let (user, dir) = (query.scope().user.uid as usize, query.scope().dir.id.0 as usize);
        let _directorys_turn = by_user_and_directory[(user ^ dir) % STRIPES].take(1).await;
        let _users_turn = by_user[user % STRIPES].take(1).await;
        let step = move || reading.step_detached(&query, copy).map(|polled| (reading, polled));
        self.env.blocking(step).await.map_err(|fault| self.stop(fault))
    }
}
