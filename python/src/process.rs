//! What belongs to one process: the runtime, and everything that runs on it.
//!
//! A forked child has a copy of its parent's memory, and none of its threads. If it used a client
//! from there, two processes would send different requests under one id, and the cluster would
//! answer one with the outcome of the other. Even dropping one would take the parent's sockets out
//! of the epoll set that both share. So the child leaves all of it alone, and starts afresh.

use std::cell::Cell;
use std::io;
use std::mem::ManuallyDrop;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, Once, PoisonError};
use std::time::Duration;

use pyo3::prelude::*;
use tokio::runtime::{Builder, Runtime};

/// How long Ctrl-C may go unnoticed.
const SIGNAL_INTERVAL: Duration = Duration::from_millis(50);

/// A machine often runs a worker process on every core, so each keeps to a few threads.
const MAX_WORKER_THREADS: usize = 4;
const MAX_CODING_THREADS: usize = 8;

/// How many forks lie between the first process and this one. Unlike a pid, it never comes again.
fn generation() -> u64 {
    static FORKS: AtomicU64 = AtomicU64::new(0);
    static COUNTING: Once = Once::new();
    extern "C" fn count() {
        FORKS.fetch_add(1, Ordering::Relaxed);
    }
    COUNTING.call_once(|| {
        // SAFETY: the handler only changes an atomic, and Python never unloads a module.
        let error = unsafe { libc::pthread_atfork(None, None, Some(count)) };
        assert_eq!(error, 0, "no memory for a fork handler");
    });
    FORKS.load(Ordering::Relaxed)
}

/// A value that only the process which made it can use or drop.
pub struct Unshared<T> {
    generation: u64,
    value: ManuallyDrop<T>,
}

impl<T> Unshared<T> {
    pub fn new(value: T) -> Unshared<T> {
        Unshared { generation: generation(), value: ManuallyDrop::new(value) }
    }

    /// The value, unless it was inherited.
    pub fn get(&self) -> Option<&T> {
        (self.generation == generation()).then_some(&self.value)
    }
}

impl<T> Drop for Unshared<T> {
    fn drop(&mut self) {
        if self.get().is_some() {
            // SAFETY: this is the last use of the value.
            unsafe { ManuallyDrop::drop(&mut self.value) }
        }
    }
}

/// A value that each process makes for itself, when it first needs it.
pub struct PerProcess<T>(Mutex<Option<Unshared<Arc<T>>>>);

impl<T> PerProcess<T> {
    pub const fn new() -> PerProcess<T> {
        PerProcess(Mutex::new(None))
    }

    /// It asks for the GIL, since nobody can fork while that is held.
    pub fn get(&self, _: Python<'_>, make: impl FnOnce() -> io::Result<T>) -> io::Result<Arc<T>> {
        let mut slot = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(value) = slot.as_ref().and_then(Unshared::get) {
            return Ok(value.clone());
        }
        let value = Arc::new(make()?);
        *slot = Some(Unshared::new(value.clone()));
        Ok(value)
    }
}

/// Runs `work` on this thread without the GIL. If a signal's handler raises, `work` is dropped.
pub fn wait<T: Send>(py: Python<'_>, work: impl Future<Output = T> + Send) -> PyResult<T> {
    static RUNTIME: PerProcess<Runtime> = PerProcess::new();
    let runtime = RUNTIME.get(py, start_runtime)?;
    reseed_after_fork()?;
    let mut work = pin!(work);
    loop {
        let a_while = async { tokio::time::timeout(SIGNAL_INTERVAL, &mut work).await };
        match py.detach(|| runtime.block_on(a_while)) {
            Ok(value) => return Ok(value),
            Err(_) => py.check_signals()?,
        }
    }
}

fn start_runtime() -> io::Result<Runtime> {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    Builder::new_multi_thread()
        .worker_threads(cores.min(MAX_WORKER_THREADS))
        .max_blocking_threads(MAX_CODING_THREADS)
        .thread_name("tidewater")
        .enable_all()
        .build()
}

/// The ids of clients and files come from this thread's generator, which a fork copies too. Left as
/// it is, every child would draw the same ones.
fn reseed_after_fork() -> io::Result<()> {
    thread_local!(static SEEDED_IN: Cell<u64> = const { Cell::new(0) });
    if SEEDED_IN.get() != generation() {
        rand::rng().reseed().map_err(io::Error::other)?;
        SEEDED_IN.set(generation());
    }
    Ok(())
}
