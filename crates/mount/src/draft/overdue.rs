//! Answering a write, an `fsync` or a close of a private file that waits for a spool that hangs.
//!
//! A call to the disk cannot be taken back. So only the caller stops waiting, with `ETIMEDOUT`, and the work goes on when the disk
//! does. The file is never saved again, since its writer may have given up or written it anew, and becomes an unfinished version.
//! A stream's writer waits: the error would end its job, and the next command could publish the start of its output.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::time::sleep;

use super::{Draft, Work};
use crate::error::{Error, Result};

/// How often a call that waits has the disk tried. A guess.
const PROBE_EVERY: Duration = Duration::from_secs(1);

pub const OVERDUE: Error = Error(libc::ETIMEDOUT);

/// When the last try of the disk began, and a token that lives until it has ended.
#[derive(Default)]
pub struct Probe(Mutex<Option<(Instant, Weak<()>)>>);

impl Draft {
    /// Returns once the call has lasted for the timeout, and the spool's disk has not made a file in as long a time.
    /// The caller must then be told [`OVERDUE`].
    pub async fn until_overdue(&self) {
        let (began, timeout) = (Instant::now(), self.desk.client.timeout());
        loop {
            sleep(PROBE_EVERY).await;
            let is_private = !self.is_log() && !self.writers.lock().rules.has_stream();
            if is_private && self.probe_spool() >= timeout && began.elapsed() >= timeout {
                self.is_overdue.store(true, SeqCst);
                return;
            }
        }
    }

    /// For how long the disk has been tried in vain. It begins a try unless one is under way.
    fn probe_spool(&self) -> Duration {
        let mut probe = self.desk.probe.0.lock();
        if let Some((began, _)) = probe.as_ref().filter(|(_, token)| token.strong_count() > 0) {
            return began.elapsed();
        }
        let (token, directory) = (Arc::new(()), self.desk.room.directory.clone());
        *probe = Some((Instant::now(), Arc::downgrade(&token)));
        self.desk.runtime.spawn_blocking(move || drop((tempfile::tempfile_in(directory), token)));
        Duration::ZERO
    }

    pub(super) fn is_given_up(&self) -> bool {
        self.is_overdue.load(SeqCst)
    }

    pub(super) fn require_not_given_up(&self, work: &mut Work) -> Result<()> {
        if self.is_given_up() { Err(self.fail(work, OVERDUE)) } else { Ok(()) }
    }
}
