//! Keeping one user's costly calls from crowding out all other work.
//!
//! A listing takes a thousand times as long to answer as to ask for. Thousands of them, all ready to
//! run, would keep even Raft's messages waiting for seconds.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;

use futures::FutureExt;
use tokio::sync::Semaphore;

use crate::router::{Handled, Handling};

/// How many steps of one user's costly calls may run before other tasks have had their turn.
const STEPS_AT_ONCE: usize = 32;

/// The turns of one user, on all of their connections.
#[derive(Clone)]
pub struct Turns(Arc<Semaphore>);

impl Turns {
    pub fn new() -> Turns {
        Turns(Arc::new(Semaphore::new(STEPS_AT_ONCE)))
    }

    /// Runs each step of a handler in a turn. It holds none while it waits, as for a new leader.
    pub async fn pace(self, mut handling: Handling) -> Handled {
        loop {
            let mut turn = Some(self.0.acquire().await);
            tokio::task::yield_now().await;
            let step = poll_fn(|context| match turn.take() {
                Some(_turn) => handling.poll_unpin(context).map(Some),
                None => Poll::Ready(None),
            });
            if let Some(handled) = step.await {
                return handled;
            }
        }
    }
}
