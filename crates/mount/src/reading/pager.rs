//! Has the kernel read a file ahead on this mount's threads, and not on the reader's.
//!
//! Most of what a cold read costs its caller is the kernel putting 4 KiB pages into its cache, which it does on the
//! thread that starts a read-ahead. So these threads open the reader's file, through its descriptor in `/proc`, and
//! call `fadvise`. What they ask of the mount is answered from the reader's own handle. Any failure only leaves the work
//! to the reader.
//!
//! No other thread of the mount may send it a request. If the mount were killed then, that thread could not end, and would
//! keep `/dev/fuse` open for ever. These have tables of descriptors of their own, without it.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::fd::RawFd;
use std::sync::{Arc, OnceLock};

use nix::sched::{CloneFlags, unshare};
use parking_lot::Mutex;
use rustix::fs::{Advice, fadvise};
use tokio::sync::mpsc::{Receiver, Sender, channel};

use crate::error::{Error, Result};
use crate::fs::Handle;
use crate::inodes::Ino;
use crate::procfs::{Numbers, Pid, Procfs};

/// Each puts about 2 GB a second into the page cache, and one reader takes about 4.
const THREADS: usize = 3;

/// With more windows than this waiting there are many readers, and they have threads enough between them.
const MAX_WAITING: usize = 8;

/// Linux's. One `fadvise` reads no more than this, and only root can raise it.
const DEFAULT_READ_AHEAD_BYTES: u64 = 128 << 10;

/// Marks a reader's handle as it is given to these threads. Releasing that releases nothing.
const BORROWED: Handle = 1 << 63;

/// A file that a program is reading.
pub struct Target {
    pub thread: Pid,
    pub ino: Ino,
    pub numbers: Numbers,
    pub handle: Handle,
    /// The thread's descriptor for it, once that has been looked for.
    pub descriptor: OnceLock<Option<u32>>,
}

type Job = (Arc<Target>, Range<u64>);

/// Clones are the same threads, which end with the last.
#[derive(Clone)]
pub struct Pager {
    jobs: Sender<Job>,
    shared: Arc<Shared>,
}

struct Shared {
    procfs: Arc<Procfs>,
    waiting: Mutex<Receiver<Job>>,
    /// What each thread has opened last.
    targets: Mutex<HashMap<Pid, Arc<Target>>>,
    /// The most that one `fadvise` reads, once that has been raised.
    widened_to: OnceLock<u64>,
}

impl Pager {
    pub fn start(procfs: Arc<Procfs>) -> io::Result<Pager> {
        let ((jobs, waiting), (targets, widened_to)) = (channel(MAX_WAITING), Default::default());
        let shared = Arc::new(Shared { procfs, waiting: waiting.into(), targets, widened_to });
        for shared in std::iter::repeat_n(shared.clone(), THREADS) {
            let thread = std::thread::Builder::new().name("pager".into());
            thread.spawn(move || match leave_descriptors() {
                Ok(()) => shared.work(),
                Err(error) => tracing::debug!(%error, "readers fill the page cache themselves"),
            })?;
        }
        Ok(Pager { jobs, shared })
    }

    /// Notes that the kernel now reads that far ahead.
    pub fn note_read_ahead(&self, bytes: u64) {
        self.shared.widened_to.get_or_init(|| bytes);
    }

    /// Has `range` put into the page cache, unless the threads are busy.
    pub fn page_in(&self, target: Arc<Target>, range: Range<u64>) {
        drop(self.jobs.try_send((target, range)));
    }

    /// If `thread` is one of these, the answer to its open.
    pub fn open_by(&self, thread: Pid, ino: Ino) -> Option<Result<Handle>> {
        let target = self.shared.targets.lock().get(&thread)?.clone();
        Some(if target.ino == ino { Ok(target.handle | BORROWED) } else { Err(Error::GONE) })
    }

    /// The reader's handle, if `handle` was given to one of these threads.
    pub fn borrowed_from(handle: Handle) -> Option<Handle> {
        (handle & BORROWED != 0).then_some(handle & !BORROWED)
    }
}

impl Shared {
    fn work(&self) {
        let me = nix::unistd::gettid().as_raw().cast_unsigned();
        let next = || self.waiting.lock().blocking_recv();
        while let Some((target, range)) = next() {
            self.targets.lock().insert(me, target.clone());
            let Some(file) = self.open(&target) else { continue };
            let step = self.widened_to.get().copied().unwrap_or(DEFAULT_READ_AHEAD_BYTES);
            for start in range.clone().step_by(step as usize) {
                let len = NonZeroU64::new(step.min(range.end - start));
                _ = fadvise(&file, start, len, Advice::WillNeed);
            }
        }
    }

    fn open(&self, Target { thread, numbers, descriptor, .. }: &Target) -> Option<File> {
        let descriptor = descriptor.get_or_init(|| self.procfs.descriptor_for(*thread, *numbers));
        self.procfs.reopen(*thread, (*descriptor)?, *numbers)
    }
}

/// Gives this thread a table of descriptors of its own, with only the standard streams.
/// From then on it must not use or drop anything that owns a descriptor of the process.
fn leave_descriptors() -> io::Result<()> {
    unshare(CloneFlags::CLONE_FILES)?;
    let number = |entry: fs::DirEntry| entry.file_name().to_str()?.parse().ok();
    let copies: Vec<RawFd> =
        fs::read_dir("/proc/thread-self/fd")?.flatten().filter_map(number).collect();
    for copy in copies.into_iter().filter(|&copy| copy > libc::STDERR_FILENO) {
        // One of them was the listing's own.
        _ = nix::unistd::close(copy);
    }
    Ok(())
}
