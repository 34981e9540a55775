//! Reads of the disk, on threads that may wait for it.
//!
//! A blocking task for each would cost its caller a wake each time. And on a busy machine the runtime
//! would start threads by the hundred, since it does not count those that have yet to be given a core.
//! So misses queue, and *runners* empty the queue. They start one after another, each waking the next.
//!
//! A read is admitted before its first fetch, or sent to another node. Once admitted it waits for all
//! its fetches, so none is made in vain, even when every replica is cold.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_kv::{KvError, Miss};
use tidewater_net::Env;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot, watch};
use tokio::time::timeout;

/// How many reads wait for the disk at once.
const MAX_RUNNERS: usize = 32;

/// How many reads may be fetching at once. A guess: enough that the runners find work while readers
/// wait for a core, and a small part of a crowd that meets a node which has just started.
const MAX_ADMITTED: usize = 512;

/// A read that waits longer to be admitted goes to another node, which may be warmer. A guess, well
/// within the 1.5 s that a node's failure may cost.
const ADMISSION_TIMEOUT: Duration = Duration::from_millis(250);

pub struct Fetcher {
    env: Env,
    room: Arc<Semaphore>,
    queue: Mutex<Queue>,
    /// Told by the runner itself, since a bad sector can take longer than a reader stays.
    fault: watch::Sender<Option<KvError>>,
}

#[derive(Default)]
struct Queue {
    fetches: VecDeque<Fetch>,
    runners: usize,
    /// Whether the newest runner has yet to begin.
    is_starting: bool,
}

struct Fetch {
    miss: Miss,
    done: oneshot::Sender<()>,
    _admission: Admission,
}

/// A read's right to fetch. Its fetch holds it too, so the queue stays bounded if the reader leaves.
#[derive(Clone)]
pub struct Admission {
    _room: Arc<OwnedSemaphorePermit>,
}

impl Fetcher {
    pub fn new(env: Env, fault: watch::Sender<Option<KvError>>) -> Arc<Fetcher> {
        let room = Arc::new(Semaphore::new(MAX_ADMITTED));
        Arc::new(Fetcher { env, room, queue: Mutex::default(), fault })
    }

    /// Nothing if the disk has too much to do.
    pub async fn admit(&self) -> Option<Admission> {
        let room = timeout(ADMISSION_TIMEOUT, self.room.clone().acquire_owned()).await.ok()?;
        Some(Admission { _room: Arc::new(room.expect("it is never closed")) })
    }

    /// Brings what was missed into the cache, and returns whether it could.
    pub async fn fetch(self: &Arc<Self>, miss: Miss, admission: &Admission) -> bool {
        let (done, result) = oneshot::channel();
        let fetch = Fetch { miss, done, _admission: admission.clone() };
        self.change(|queue| queue.fetches.push_back(fetch));
        result.await.is_ok()
    }

    fn run(self: Arc<Self>) {
        let mut next = self.change(|queue| {
            queue.is_starting = false;
            queue.take()
        });
        while let Some(Fetch { miss, done, .. }) = next {
            match miss.fetch() {
                // The reader may have given up.
                Ok(()) => _ = done.send(()),
                Err(fault) => _ = self.fault.send_replace(Some(fault)),
            }
            next = self.change(Queue::take);
        }
    }

    /// Changes the queue, and then starts a runner if it needs another.
    fn change<R>(self: &Arc<Self>, change: impl FnOnce(&mut Queue) -> R) -> R {
        let mut queue = self.queue.lock();
        let result = change(&mut queue);
        if !queue.fetches.is_empty() && !queue.is_starting && queue.runners < MAX_RUNNERS {
            (queue.runners, queue.is_starting) = (queue.runners + 1, true);
            drop(queue);
            let fetcher = self.clone();
            drop(self.env.blocking(move || fetcher.run()));
        }
        result
    }
}

impl Queue {
    /// A runner that gets nothing must end.
    fn take(&mut self) -> Option<Fetch> {
        let fetch = self.fetches.pop_front();
        self.runners -= usize::from(fetch.is_none());
        fetch
    }
}
