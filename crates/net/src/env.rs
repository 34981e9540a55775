//! The handle through which servers and clients reach their machine.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering};
use std::task::{Context, Poll};

use tidewater_protocol::upgrade::Release;
use tidewater_protocol::{Date, PrimaryEpoch};
use tokio::sync::oneshot;

use crate::tls::{Notary, RealPlatform, Solo};
use crate::{ClusterFile, ConfigError, JobTimes, Platform, Revocations};

/// The machine that this code runs on, real or simulated. Cheap to clone.
#[derive(Clone)]
pub struct Env {
    platform: Arc<dyn Platform>,
    revocations: Arc<Revocations>,
    epoch: Arc<AtomicU16>,
    release: Arc<Release>,
}

impl Env {
    /// Runs on the given platform.
    pub fn new(platform: Arc<dyn Platform>) -> Env {
        Env {
            platform,
            revocations: Arc::default(),
            epoch: Arc::default(),
            release: Release::own().into(),
        }
    }

    /// Runs on the current tokio runtime and real sockets, with the file's credential and routes.
    ///
    /// # Panics
    /// Outside a tokio runtime. The handle itself can then be used from any thread.
    pub fn real(file: &ClusterFile) -> Result<Env, ConfigError> {
        Env::real_with(file, None)
    }

    /// Like [`Env::real`], for a node, which has its runtime to itself. Its tasks keep to one thread while one is enough.
    pub fn for_node(file: &ClusterFile) -> Result<Env, ConfigError> {
        Env::real_with(file, Solo::start(tokio::runtime::Handle::current()))
    }

    fn real_with(file: &ClusterFile, solo: Option<Arc<Solo>>) -> Result<Env, ConfigError> {
        let revocations = Arc::new(Revocations::checked_by(Notary(file.clone())));
        revocations.add(&file.revoked()?);
        Ok(Env {
            platform: Arc::new(RealPlatform::new(file, revocations.clone(), solo)?),
            revocations,
            epoch: Arc::default(),
            release: Release::own().into(),
        })
    }

    /// The same machine, for a server that is of `release`.
    pub fn of_release(self, release: Release) -> Env {
        Env { release: release.into(), ..self }
    }

    /// The build that this process runs.
    pub fn release(&self) -> &Release {
        &self.release
    }

    /// Runs a task until it ends by itself.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.platform.spawn(Box::pin(task));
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
        self.platform.spawn_timed(times, Box::new(move || drop(result.send(work()))));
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
