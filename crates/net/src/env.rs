//! The handle through which servers and clients reach their machine.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU16, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::upgrade::Release;
use tidewater_protocol::{Date, PrimaryEpoch};
use tokio::sync::oneshot;

use crate::tls::{Notary, Pools, RealPlatform};
use crate::{ClusterFile, ConfigError, Gauges, JobTimes, Platform, Pool, Revocations};

/// The threads that serve calls have stalled once they have got through nothing for so many looks, this far apart. That is
/// about when clients leave a silent node.
const STALL_LOOKS: u32 = 5;
const STALL_LOOK_GAP: Duration = Duration::from_millis(200);

/// The machine that this code runs on, real or simulated. Cheap to clone.
#[derive(Clone)]
pub struct Env {
    platform: Arc<dyn Platform>,
    pool: Pool,
    have_calls_stalled: Arc<AtomicBool>,
    revocations: Arc<Revocations>,
    epoch: Arc<AtomicU16>,
    release: Arc<Release>,
    gauges: Option<Arc<Gauges>>,
}

impl Env {
    /// Runs on the given platform.
    pub fn new(platform: Arc<dyn Platform>) -> Env {
        Env {
            platform,
            pool: Pool::Calls,
            have_calls_stalled: Arc::default(),
            revocations: Arc::default(),
            epoch: Arc::default(),
            release: Release::own().into(),
            gauges: None,
        }
    }

    /// Runs on the current tokio runtime and real sockets, with the file's credential and routes.
    ///
    /// # Panics
    /// Outside a tokio runtime. The handle itself can then be used from any thread.
    pub fn real(file: &ClusterFile) -> Result<Env, ConfigError> {
        Env::real_with(file, Pools::shared())
    }

    /// Like [`Env::real`], for a node, which has its runtime to itself. Each [`Pool`] has its own threads, and keeps to one while one is enough.
    pub fn for_node(file: &ClusterFile) -> Result<Env, ConfigError> {
        Env::real_with(file, Pools::of_node())
    }

    fn real_with(file: &ClusterFile, pools: Pools) -> Result<Env, ConfigError> {
        let revocations = Arc::new(Revocations::checked_by(Notary(file.clone())));
        revocations.add(&file.revoked()?);
        Ok(Env {
            platform: Arc::new(RealPlatform::new(file, revocations.clone(), pools)?),
            pool: Pool::Calls,
            have_calls_stalled: Arc::default(),
            revocations,
            epoch: Arc::default(),
            release: Release::own().into(),
            gauges: None,
        })
    }

    /// The same machine, for a server that is of `release`.
    pub fn of_release(self, release: Release) -> Env {
        Env { release: release.into(), ..self }
    }

    /// The same machine, for tasks that are to run in `pool`.
    pub fn in_pool(&self, pool: Pool) -> Env {
        let pool = if planted::is(Bug::ConsensusBehindCalls) { Pool::Calls } else { pool };
        Env { pool, ..self.clone() }
    }

    /// Returns if the threads of [`Pool::Calls`] stand still, as in a deadlock, with a future that ends once they go on. A queue,
    /// however long, is no stall. The caller must run in another pool.
    pub async fn until_calls_stall(&self) -> impl Future<Output = ()> + use<> {
        let calls = self.in_pool(Pool::Calls);
        let (mut canary, mut busy_time, mut looks) = (calls.spawn_owned(async {}), None, 0);
        while looks < STALL_LOOKS {
            tokio::time::sleep(STALL_LOOK_GAP).await;
            let has_run = (&mut canary).now_or_never().is_some();
            if has_run {
                canary = calls.spawn_owned(async {});
            }
            let has_worked = busy_time.replace(self.platform.busy_time()) != busy_time;
            looks = if has_run || has_worked { 0 } else { looks + 1 };
        }
        let have_stalled = self.have_calls_stalled.clone();
        have_stalled.store(true, Ordering::Relaxed);
        canary.map(move |()| have_stalled.store(false, Ordering::Relaxed))
    }

    /// Whether such a stall is under way.
    pub(crate) fn have_calls_stalled(&self) -> bool {
        self.have_calls_stalled.load(Ordering::Relaxed)
    }

    /// The same machine, for a simulated process whose [rooms](Env::room) are small and are looked into.
    pub fn with_gauges(self, gauges: Option<Arc<Gauges>>) -> Env {
        Env { gauges, ..self }
    }

    pub(crate) fn gauges(&self) -> Option<&Gauges> {
        self.gauges.as_deref()
    }

    /// The build that this process runs.
    pub fn release(&self) -> &Release {
        &self.release
    }

    /// Runs a task until it ends by itself.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.platform.spawn(self.pool, Box::pin(task));
    }

    /// Runs a task until it ends or its handle is dropped.
    pub fn spawn_owned<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        let (mut result, handle) = oneshot::channel();
        // Left unboxed, the task's state would be stored twice in the block below.
        let task = Box::pin(task);
        self.spawn(async move {
            tokio::select! {
                biased;
                () = result.closed() => {}
                value = task => drop(result.send(value)),
            }
        });
        Task(Some(handle))
    }

    /// Starts work that may block. It runs to its end even if the handle is dropped.
    pub fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Task<T> {
        let (result, handle) = oneshot::channel();
        self.platform.spawn_blocking(Box::new(move || drop(result.send(work()))));
        Task(Some(handle))
    }

    /// Like [`Env::blocking`], for a small write to a disk. `times` belongs to all such writes to that disk. The work must
    /// wait for no task.
    pub fn blocking_timed<T: Send + 'static>(
        &self,
        times: &JobTimes,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Task<T> {
        let (result, handle) = oneshot::channel();
        self.platform.spawn_timed(self.pool, times, Box::new(move || drop(result.send(work()))));
        Task(Some(handle))
    }

    /// This machine's wall clock, which may jump either way.
    pub fn wall_time(&self) -> Date {
        self.platform.wall_time()
    }

    /// A uniformly random number.
    pub fn random(&self) -> u64 {
        self.platform.random()
    }

    /// The credentials that this process refuses. Only real connections have any.
    pub fn revocations(&self) -> &Arc<Revocations> {
        &self.revocations
    }

    /// The latest epoch of any map that this process has gone by. Each of its calls and notices carries that.
    pub fn epoch(&self) -> PrimaryEpoch {
        PrimaryEpoch(self.epoch.load(Ordering::Relaxed))
    }

    /// Takes note of a map's epoch.
    pub fn observe_epoch(&self, epoch: PrimaryEpoch) {
        self.epoch.fetch_max(epoch.0, Ordering::Relaxed);
    }

    /// The platform behind it, for another that wraps this one.
    pub fn platform(&self) -> &dyn Platform {
        &*self.platform
    }
}

/// A running task. Await it for its result.
#[must_use = "dropping the handle ends the task or discards its result"]
pub struct Task<T = ()>(Option<oneshot::Receiver<T>>);

impl<T> Future for Task<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        let Some(handle) = &mut self.0 else { return Poll::Pending };
        let result = std::task::ready!(Pin::new(handle).poll(context));
        self.0 = None;
        // A task vanishes only with its whole process, which is about to take the waiter too.
        result.map_or(Poll::Pending, Poll::Ready)
    }
}
