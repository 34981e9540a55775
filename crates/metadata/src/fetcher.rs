//! Reads of the disk, on threads that may wait for it.
//!
//! A blocking task for each would cost its caller a wake each time. And on a busy machine the runtime
//! would start threads by the hundred, since it does not count those that have yet to be given a core.
//! So misses queue, and *runners* empty the queue. They start one after another, each waking the next.
//!
//! A read is admitted before its first fetch, or sent to another node. Once admitted it waits for all
//! its fetches, so none is made in vain, even when every replica is cold.
//!
//! The read port hands in a round's misses a batch at a time, while the disk is quick and has room: see `reads::cold`.

use std::collections::VecDeque;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use smallvec::{SmallVec, smallvec};
use tidewater_kv::{KvError, Miss};
use tidewater_net::{Env, Room};
use tokio::sync::{OwnedSemaphorePermit, oneshot, watch};
use tokio::time::{Instant, timeout};

/// How many reads wait for the disk at once.
const MAX_RUNNERS: usize = 32;

/// How many reads may be fetching at once. A guess: enough that the runners find work while readers
/// wait for a core, and a small part of a crowd that meets a node which has just started.
const MAX_ADMITTED: usize = 512;

/// A read that waits longer to be admitted goes to another node, which may be warmer. A guess, well
/// within the 1.5 s that a node's failure may cost.
const ADMISSION_TIMEOUT: Duration = Duration::from_millis(250);

/// A batch is as many misses as one runner fetches in this long, up to so many. Guesses: a crowd's read can wait for three in a row.
const BATCH_TIME: Duration = Duration::from_micros(400);
const MAX_BATCH_MISSES: usize = 16;

/// A disk whose mean fetch takes longer gets no batches. Their reads might outlast the port's wait, and be fetched twice. A guess.
const MAX_BATCHED_FETCH: Duration = Duration::from_millis(2);

/// That mean is of about this many fetches or batches. A guess.
const MEAN_OF_FETCHES: u64 = 32;

pub struct Fetcher {
    env: Env,
    room: Room,
    queue: Mutex<Queue>,
    /// How long a miss has lately taken. Runners may lose each other's updates.
    mean_ns: AtomicU64,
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
    misses: SmallVec<[Miss; 1]>,
    done: Option<oneshot::Sender<()>>,
    admission: Admission,
}

/// A read's right to fetch. Its fetch holds it too, so the queue stays bounded if the reader leaves.
#[derive(Clone)]
pub struct Admission {
    room: Arc<OwnedSemaphorePermit>,
}

/// Misses that are to be fetched one after another, under one admission.
pub struct MissBatch {
    fetch: Fetch,
    capacity: usize,
}

/// Says when a [`MissBatch`] is over, for a thread that cannot be woken. The default is over.
#[derive(Default)]
pub struct BatchReceipt(Weak<OwnedSemaphorePermit>);

impl MissBatch {
    pub fn push(&mut self, miss: Miss) -> BatchReceipt {
        self.fetch.misses.push(miss);
        BatchReceipt(Arc::downgrade(&self.fetch.admission.room))
    }

    pub fn is_full(&self) -> bool {
        self.fetch.misses.len() >= self.capacity
    }
}

impl BatchReceipt {
    /// The batch may have failed, and then its reads miss again.
    pub fn is_over(&self) -> bool {
        self.0.strong_count() == 0
    }
}

impl Fetcher {
    pub fn new(env: Env, fault: watch::Sender<Option<KvError>>) -> Arc<Fetcher> {
        let room = env.room("the reads that fetch", MAX_ADMITTED);
        Arc::new(Fetcher { env, room, queue: Mutex::default(), mean_ns: 0.into(), fault })
    }

    /// Nothing if the disk has too much to do.
    pub async fn admit(&self) -> Option<Admission> {
        let room = timeout(ADMISSION_TIMEOUT, self.room.take(1)).await.ok()?;
        Some(Admission { room: Arc::new(room) })
    }

    /// Brings what was missed into the cache, and returns whether it could.
    pub async fn fetch(self: &Arc<Self>, miss: Miss, admission: &Admission) -> bool {
        let (done, result) = oneshot::channel();
        let fetch =
            Fetch { misses: smallvec![miss], done: Some(done), admission: admission.clone() };
        self.change(|queue| queue.fetches.push_back(fetch));
        result.await.is_ok()
    }

    /// Not while the disk is slow or has a queue. Reads must then wait to be admitted one by one.
    pub fn takes_batches(&self) -> bool {
        self.mean() <= MAX_BATCHED_FETCH && self.room.is_half_free()
    }

    fn mean(&self) -> Duration {
        Duration::from_nanos(self.mean_ns.load(Relaxed))
    }

    pub fn begin_batch(&self) -> Option<MissBatch> {
        let room = self.takes_batches().then(|| self.room.try_take(1))??;
        let admission = Admission { room: Arc::new(room) };
        let capacity =
            (BATCH_TIME.div_duration_f32(self.mean()) as usize).clamp(1, MAX_BATCH_MISSES);
        let misses = SmallVec::with_capacity(capacity);
        Some(MissBatch { fetch: Fetch { misses, done: None, admission }, capacity })
    }

    pub fn submit(self: &Arc<Self>, batch: MissBatch) {
        self.change(|queue| queue.fetches.push_back(batch.fetch));
    }

    fn run(self: Arc<Self>) {
        let mut next = self.change(|queue| {
            queue.is_starting = false;
            queue.take()
        });
        while let Some(Fetch { misses, done, admission }) = next {
            let (began, count) = (Instant::now(), misses.len().max(1) as u64);
            match misses.into_iter().try_for_each(Miss::fetch) {
                // The reader may have given up.
                Ok(()) => _ = done.map(|done| done.send(())),
                Err(fault) => _ = self.fault.send_replace(Some(fault)),
            }
            drop(admission);
            let earlier_ns = self.mean_ns.load(Relaxed) * (MEAN_OF_FETCHES - 1);
            let took_ns = began.elapsed().as_nanos() as u64 / count;
            self.mean_ns.store((earlier_ns + took_ns) / MEAN_OF_FETCHES, Relaxed);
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
