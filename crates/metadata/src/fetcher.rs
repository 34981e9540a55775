//! Reads of the disk, on threads that may wait for it.
//!
//! A blocking task for each would cost its caller a wake each time. And on a busy machine the runtime
//! would start threads by the hundred, since it does not count those that have yet to be given a core.
//! So misses queue, and *runners* empty the queue. They start one after another, each waking the next.
//!
//! A read is admitted before its first fetch, or sent to another node. Once admitted it waits for all
//! its fetches, so none is made in vain, even when every replica is cold.
//!
//! What can be had without waiting takes no runner. The read port gets nearly all its rows so, and hands in the other misses
//! a batch at a time: see `reads::cold`.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use smallvec::{SmallVec, smallvec};
use tidewater_kv::{KvError, Miss};
use tidewater_net::{Env, Room};
use tokio::sync::{OwnedSemaphorePermit, oneshot, watch};
use tokio::time::timeout;

/// How many reads wait for the disk at once.
const MAX_RUNNERS: usize = 32;

/// How many reads may be fetching at once. A guess: enough that the runners find work while readers
/// wait for a core, and a small part of a crowd that meets a node which has just started.
const MAX_ADMITTED: usize = 512;

/// A read that waits longer to be admitted goes to another node, which may be warmer. A guess, well
/// within the 1.5 s that a node's failure may cost.
pub const ADMISSION_TIMEOUT: Duration = Duration::from_millis(250);

/// One runner works a batch off. A guess: a disk that takes its reads one after another needs about a millisecond for so many.
const BATCH_MISSES: usize = 8;

pub struct Fetcher {
    env: Env,
    room: Room,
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
    misses: SmallVec<[(Miss, Admission); 1]>,
    done: Option<oneshot::Sender<()>>,
}

/// A read's right to fetch. Its fetch holds it too, so the queue stays bounded if the reader leaves.
#[derive(Clone)]
pub struct Admission {
    room: Arc<OwnedSemaphorePermit>,
}

/// Misses that are to be fetched one after another.
#[derive(Default)]
pub struct MissBatch(SmallVec<[(Miss, Admission); 1]>);

/// Says when a miss of a [`MissBatch`] is over, for a thread that cannot be woken.
pub struct BatchReceipt(Weak<OwnedSemaphorePermit>);

impl MissBatch {
    /// `admission` must be the only one of its read.
    pub fn push(&mut self, miss: Miss, admission: Admission) -> BatchReceipt {
        let receipt = BatchReceipt(Arc::downgrade(&admission.room));
        self.0.push((miss, admission));
        receipt
    }

    pub fn is_full(&self) -> bool {
        self.0.len() >= BATCH_MISSES
    }
}

impl BatchReceipt {
    /// The fetch may have failed, and then its read misses again.
    pub fn is_over(&self) -> bool {
        self.0.strong_count() == 0
    }
}

impl Fetcher {
    pub fn new(env: Env, fault: watch::Sender<Option<KvError>>) -> Arc<Fetcher> {
        let room = env.room("the reads that fetch", MAX_ADMITTED);
        Arc::new(Fetcher { env, room, queue: Mutex::default(), fault })
    }

    /// Nothing if the disk has too much to do.
    pub async fn admit(&self) -> Option<Admission> {
        let room = timeout(ADMISSION_TIMEOUT, self.room.take(1)).await.ok()?;
        Some(Admission { room: Arc::new(room) })
    }

    /// The same, if that needs no wait.
    pub fn try_admit(&self) -> Option<Admission> {
        Some(Admission { room: Arc::new(self.room.try_take(1)?) })
    }

    /// Brings what was missed into the cache, and returns whether it could.
    pub async fn fetch(self: &Arc<Self>, mut miss: Miss, admission: &Admission) -> bool {
        // Even to begin a read can block this thread, if the disk's own queue is full.
        if self.room.is_half_free() && miss.try_fetch().is_ok() {
            return true;
        }
        let (done, result) = oneshot::channel();
        let fetch = Fetch { misses: smallvec![(miss, admission.clone())], done: Some(done) };
        self.change(|queue| queue.fetches.push_back(fetch));
        result.await.is_ok()
    }

    pub fn submit(self: &Arc<Self>, MissBatch(misses): MissBatch) {
        self.change(|queue| queue.fetches.push_back(Fetch { misses, done: None }));
    }

    fn run(self: Arc<Self>) {
        let mut next = self.change(|queue| {
            queue.is_starting = false;
            queue.take()
        });
        while let Some(Fetch { misses, done }) = next {
            match misses.into_iter().try_for_each(|(miss, _admission)| miss.fetch()) {
                // The reader may have given up.
                Ok(()) => _ = done.map(|done| done.send(())),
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
