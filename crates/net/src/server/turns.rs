//! Keeping one user's costly calls, or a crowd's handshakes, from crowding out all other work.
//!
//! A listing takes a thousand times as long to answer as to ask for. Thousands of them, all ready to
//! run, would keep even Raft's messages waiting for seconds.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;

use futures::FutureExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use crate::Env;

/// How many steps of one user's costly calls may run before other tasks have had their turn.
const STEPS_AT_ONCE: usize = 32;

/// The turns of one user, on all of their connections, or of one listener's handshakes.
#[derive(Clone)]
pub struct FairScheduler {
    free: Arc<Semaphore>,
    spent: mpsc::Sender<OwnedSemaphorePermit>,
}

impl FairScheduler {
    pub fn new(env: &Env) -> FairScheduler {
        let (turns, freeing) = FairScheduler::with_steps(STEPS_AT_ONCE);
        env.spawn(freeing);
        turns
    }

    /// The future needs a task of its own. It frees the spent turns, so that no call waits while any is left.
    pub fn with_steps(at_once: usize) -> (FairScheduler, impl Future<Output = ()>) {
        let (spent, mut to_free) = mpsc::channel(at_once);
        let freeing = async move {
            let mut turns = Vec::new();
            while to_free.recv_many(&mut turns, at_once).await > 0 {
                tokio::task::yield_now().await;
                turns.clear();
            }
        };
        (FairScheduler { free: Arc::new(Semaphore::new(at_once)), spent }, freeing)
    }

    /// Runs each step of a handler in a turn. It holds none while it waits, as for a new leader.
    pub async fn pace<F: Future + Unpin>(self, mut handling: F) -> F::Output {
        loop {
            let mut turn = self.free.clone().acquire_owned().await.ok();
            let step = poll_fn(|context| match turn.take() {
                Some(turn) => {
                    let handled = handling.poll_unpin(context);
                    drop(self.spent.try_send(turn));
                    handled.map(Some)
                }
                None => Poll::Ready(None),
            });
            if let Some(handled) = step.await {
                return handled;
            }
        }
    }
}
