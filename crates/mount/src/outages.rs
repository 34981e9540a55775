//! What a read does while a file's contents are out of reach.
//!
//! Python, Perl and numpy take `EAGAIN` from a read for the end of the file, and report success. So a read
//! waits, as on a hard NFS mount, until the bytes come, its thread gets a fatal signal, or the mount ends.
//! If they will never come it gives `EIO`, and if the credential may not have them, `EACCES`.
//!
//! The kernel's read-ahead is the exception. All files share a few slots for it, and every cached read needs one, so
//! read-ahead that stalls may keep only some of them. Nobody sees the rest fail: the kernel asks again for a page that is needed.
//! A read that stalls and that somebody may be waiting for cannot be failed, so the kernel is given another slot in its place.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::error::{Error, Result};
use crate::fuse::MAX_BACKGROUND_REQUESTS;
use crate::fusectl::BackgroundLimit;
use crate::mount::THREADS;
use crate::procfs::{Pid, Processes};
use crate::stats::Counters;

/// The pause between attempts, and between looks at whether anyone still waits for them. A guess.
const PAUSE: Duration = Duration::from_millis(500);

/// Read-ahead that takes this long has stalled. A guess, far above the time of a read from another region.
const STALLED_AFTER: Duration = Duration::from_secs(3);

/// A thread that waits for a read sends no other. Yet this many of its earlier ones may be noted later: one that the kernel
/// has held back, and one in each of the mount's other threads.
const MAX_LATE_READS: u64 = THREADS as u64;

pub struct Outages {
    processes: Arc<dyn Processes>,
    stats: Arc<Counters>,
    /// Whether the mount is ending, or the kernel has ended the connection.
    is_cut_off: AtomicBool,
    /// The slots that stalled read-ahead may keep.
    stalled: Semaphore,
    /// Nothing if the mount may not change it.
    pub background_limit: OnceLock<BackgroundLimit>,
    readers: Arc<Mutex<HashMap<Pid, Reader>>>,
}

/// A thread with reads under way.
#[derive(Default)]
struct Reader {
    under_way: usize,
    /// Rises with each of its reads.
    progress: u64,
}

/// Lasts as long as one read.
pub struct Read {
    thread: Pid,
    readers: Arc<Mutex<HashMap<Pid, Reader>>>,
}

impl Drop for Read {
    fn drop(&mut self) {
        let mut readers = self.readers.lock();
        let reader = readers.get_mut(&self.thread).expect("this read is under way");
        reader.under_way -= 1;
        if reader.under_way == 0 {
            readers.remove(&self.thread);
        }
    }
}

impl Outages {
    pub fn new(processes: Arc<dyn Processes>, stats: Arc<Counters>) -> Outages {
        let stalled = Semaphore::new(usize::from(MAX_BACKGROUND_REQUESTS / 4));
        Outages {
            processes,
            stats,
            is_cut_off: AtomicBool::new(false),
            stalled,
            background_limit: OnceLock::new(),
            readers: Arc::default(),
        }
    }

    /// Call this as soon as a read has come from the kernel. One that `is_direct` is never read-ahead, so all its
    /// thread's others are.
    pub fn note_read(&self, thread: Pid, is_direct: bool) -> Read {
        let mut readers = self.readers.lock();
        let reader = readers.entry(thread).or_default();
        reader.under_way += 1;
        reader.progress += if is_direct { MAX_LATE_READS + 1 } else { 1 };
        Read { thread, readers: self.readers.clone() }
    }

    /// All callers outside the pid namespace have the id 0.
    fn progress_of(&self, thread: Pid) -> u64 {
        self.readers.lock().get(&thread).filter(|_| thread != 0).map_or(0, |it| it.progress)
    }

    pub fn cut_off(&self) {
        self.is_cut_off.store(true, Ordering::Relaxed);
    }

    pub fn is_cut_off(&self) -> bool {
        self.is_cut_off.load(Ordering::Relaxed)
    }

    /// Repeats `attempt` for as long as it says "retry later" and `thread` is there to be answered.
    pub async fn ride_out<T, F: Future<Output = Result<T>>>(
        &self,
        thread: Pid,
        attempt: impl Fn() -> F,
    ) -> Result<T> {
        let progress = self.progress_of(thread);
        let retry = async {
            loop {
                match attempt().await {
                    Err(Error::OUT_OF_REACH) => self.stats.count_read_retry(),
                    Err(error @ Error(libc::ENOSPC | libc::EACCES)) => return Err(error),
                    outcome => return outcome.map_err(|_| Error::GONE),
                }
                sleep(PAUSE).await;
            }
        };
        let watch = async {
            let (began, mut is_read_ahead, mut slot) = (Instant::now(), false, None);
            // Nothing bounds the read-ahead of callers outside the pid namespace but the limit itself.
            let (limit, mut extra) = (self.background_limit.get().filter(|_| thread != 0), None);
            sleep(PAUSE).await;
            while !self.is_cut_off() && !self.processes.is_doomed(thread) {
                // Nothing in a request marks it as read-ahead, but the thread of any other waits for the answer.
                is_read_ahead = is_read_ahead
                    || self.progress_of(thread) > progress + MAX_LATE_READS
                    || self.processes.sleeps_elsewhere(thread);
                if is_read_ahead && slot.is_none() && began.elapsed() >= STALLED_AFTER {
                    let Ok(kept) = self.stalled.try_acquire() else { break };
                    slot = Some(kept);
                }
                if extra.is_none() && began.elapsed() >= STALLED_AFTER {
                    extra = limit.map(BackgroundLimit::raise);
                }
                sleep(PAUSE).await;
            }
        };
        tokio::select! {
            biased;
            outcome = retry => outcome,
            () = watch => Err(Error::GONE),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::procfs::Procfs;

    /// The outcome of a read that fails with `error` for a day, and how many whole hours it took.
    async fn read(thread: Pid, error: Error) -> (Result<()>, u64) {
        let (outages, began) =
            (Outages::new(Arc::new(Procfs::default()), Arc::default()), Instant::now());
        let hours = || began.elapsed().as_secs() / 3600;
        let attempt = || async { if hours() < 24 { Err(error) } else { Ok(()) } };
        (outages.ride_out(thread, attempt).await, hours())
    }

    #[tokio::test(start_paused = true)]
    async fn only_reads_that_their_thread_has_gone_past_are_given_up() {
        // This thread runs whenever it is looked at, so `/proc` tells nothing.
        let thread = nix::unistd::gettid().as_raw().cast_unsigned();
        for (is_last_direct, spared) in [(false, MAX_LATE_READS as usize + 1), (true, 1)] {
            let outages = Outages::new(Arc::new(Procfs::default()), Arc::default());
            outages.stalled.forget_permits(usize::MAX);
            let read = async |number| {
                let _under_way = outages.note_read(thread, is_last_direct && number == 19);
                let stalled = outages.ride_out(thread, async || Err::<(), _>(Error::OUT_OF_REACH));
                tokio::time::timeout(10 * STALLED_AFTER, stalled).await.is_err()
            };
            let waits = futures::future::join_all((0..20).map(read)).await;
            assert_eq!(waits, (0..20).map(|it| it >= 20 - spared).collect::<Vec<_>>());
            assert!(outages.readers.lock().is_empty());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_read_waits_for_as_long_as_it_takes_and_never_says_eagain() {
        let (unseen, gone) = (0, Pid::MAX);
        assert_eq!(read(unseen, Error(libc::EAGAIN)).await, (Ok(()), 24));
        assert_eq!(read(gone, Error(libc::EAGAIN)).await, (Err(Error(libc::EIO)), 0));
        assert_eq!(read(unseen, Error(libc::ENOENT)).await, (Err(Error(libc::EIO)), 0));
    }
}
