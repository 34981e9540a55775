//! Keeping one user's costly calls from crowding out all other work.
//!
//! A listing takes a thousand times as long to answer as to ask for. Thousands of them, all ready to
//! run, would keep other users' calls waiting for seconds.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;

use futures::FutureExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use crate::Env;

/// How many steps of one user's costly calls may run before other tasks have had their turn.
const STEPS_AT_ONCE: usize = 32;

/// The turns of one user, on all of their connections.
#[derive(Clone)]
pub struct FairScheduler {
    free: Arc<Semaphore>,
    spent: mpsc::Sender<OwnedSemaphorePermit>,
}

impl FairScheduler {
    /// Its task frees the spent turns, so that no call waits while any is left.
    pub fn new(env: &Env) -> FairScheduler {
        let (spent, mut to_free) = mpsc::channel(STEPS_AT_ONCE);
        env.spawn(async move {
            let mut turns = Vec::new();
            while to_free.recv_many(&mut turns, STEPS_AT_ONCE).await > 0 {
                tokio::task::yield_now().await;
                turns.clear();
            }
        });
        FairScheduler { free: Arc::new(Semaphore::new(STEPS_AT_ONCE)), spent }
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
