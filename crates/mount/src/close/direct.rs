//! Refusing the direct descriptors of an `io_uring`.
//!
//! Closing one returns 0 at once and sends no flush. So the close could neither wait for the save nor report its
//! failure, and the mount could not tell it from the death of its process.

use super::{Writers, require_sight};
use crate::error::{Error, Result};
use crate::fs::Handle;
use crate::procfs::{Pid, Processes, Sight};

/// Comes before an open to write with those `flags`, which `may_create` the file. Nothing shows whether a ring's open
/// is direct, so any that could be is refused, unless all that it can change is saved by the write that does so.
pub async fn require_flushable(
    processes: &dyn Processes,
    thread: Pid,
    flags: i32,
    may_create: bool,
) -> Result<()> {
    let is_synchronous = flags & (libc::O_DSYNC | libc::O_TRUNC) == libc::O_DSYNC && !may_create;
    let is_by_ring =
        || Ok::<_, Error>(processes.thread(thread).ok_or(Error::WRITER_UNSEEN)?.is_ring_worker);
    if !is_synchronous && is_by_ring()? && processes.may_open_directly(thread).await {
        return Err(refuse(thread));
    }
    Ok(())
}

impl Writers {
    /// Comes before a change through `handle` that a close would have to save. A program can put an ordinary
    /// descriptor in a ring's table, and then close the ordinary one.
    pub fn require_descriptor(&mut self, thread: Pid, handle: Handle) -> Result<()> {
        if self.rules.is_flush_due(handle) {
            return Ok(());
        }
        let sight = Sight::begin();
        let is_by_ring = self.processes.thread(thread).is_some_and(|it| it.is_ring_worker);
        if is_by_ring && !self.may_still_write(thread) {
            return Err(refuse(thread));
        }
        require_sight(&sight)?;
        self.rules.expect_flush(handle);
        Ok(())
    }
}

fn refuse(thread: Pid) -> Error {
    tracing::warn!(thread, "refused an io_uring that may write through a direct descriptor");
    Error::NO_FLUSH
}
