//! What a read does while a file's contents are out of reach.
//!
//! Python, Perl and numpy take `EAGAIN` from a read for the end of the file, and report success. So a read
//! waits, as on a hard NFS mount, until the bytes come, its thread gets a fatal signal, or the mount ends.
//! The only error that it has is `EIO`.
//!
//! The kernel's read-ahead is the exception. All files share a few slots for it, and every cached read needs one, so
//! read-ahead that stalls may keep only some of them. Nobody sees the rest fail: the kernel asks again for a page that is needed.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::error::{Error, Result};
use crate::fuse::MAX_BACKGROUND_REQUESTS;
use crate::procfs::{Pid, Processes};
use crate::stats::Counters;

/// The pause between attempts, and between looks at whether anyone still waits for them. A guess.
const PAUSE: Duration = Duration::from_millis(500);

/// Read-ahead that takes this long has stalled. A guess, far above the time of a read from another region.
const STALLED_AFTER: Duration = Duration::from_secs(3);

pub struct Outages {
    processes: Arc<dyn Processes>,
    stats: Arc<Counters>,
    /// Whether the mount is ending, or the kernel has ended the connection.
    is_cut_off: AtomicBool,
    /// The slots that stalled read-ahead may keep.
    stalled: Semaphore,
}

impl Outages {
    pub fn new(processes: Arc<dyn Processes>, stats: Arc<Counters>) -> Outages {
        let stalled = Semaphore::new(usize::from(MAX_BACKGROUND_REQUESTS / 4));
        Outages { processes, stats, is_cut_off: AtomicBool::new(false), stalled }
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
        let retry = async {
            loop {
                match attempt().await {
                    Err(Error::OUT_OF_REACH) => self.stats.count_read_retry(),
                    Err(Error(libc::ENOSPC)) => return Err(Error(libc::ENOSPC)),
                    outcome => return outcome.map_err(|_| Error::GONE),
                }
                sleep(PAUSE).await;
            }
        };
        let watch = async {
            let (began, mut is_read_ahead, mut slot) = (Instant::now(), false, None);
            sleep(PAUSE).await;
            while !self.is_cut_off() && !self.processes.is_doomed(thread) {
                // Nothing in a request marks it as read-ahead, but the thread of any other waits for the answer.
                is_read_ahead = is_read_ahead || self.processes.sleeps_elsewhere(thread);
                if is_read_ahead && slot.is_none() && began.elapsed() >= STALLED_AFTER {
                    let Ok(kept) = self.stalled.try_acquire() else { break };
                    slot = Some(kept);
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
    async fn a_read_waits_for_as_long_as_it_takes_and_never_says_eagain() {
        let (unseen, gone) = (0, Pid::MAX);
        assert_eq!(read(unseen, Error(libc::EAGAIN)).await, (Ok(()), 24));
        assert_eq!(read(gone, Error(libc::EAGAIN)).await, (Err(Error(libc::EIO)), 0));
        assert_eq!(read(unseen, Error(libc::ENOENT)).await, (Err(Error(libc::EIO)), 0));
    }
}
