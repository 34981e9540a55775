//! Sharing a disk among its readers in turns, so that one user's thousands of reads do not all come before another's first.
//!
//! A disk serves its queue in order. Each reader may have only so many reads in that queue, and the rest wait in a line of the
//! reader's own. That is round robin. See journal/troubles-at-full-size.md.

use std::net::IpAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_net::Context;
use tidewater_protocol::{DiskId, HashMap};
use tokio::sync::Semaphore;

/// Whose turn a read takes. A read of a block names no user, so a mount or gateway that speaks for all counts as its machine.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Reader {
    User(u32),
    Machine(Option<IpAddr>),
}

impl Reader {
    pub fn of(context: &Context) -> Reader {
        let user = context.role.user().map(|user| Reader::User(user.uid));
        user.unwrap_or(Reader::Machine(context.line.machine()))
    }
}

/// Only those who have a read open.
#[derive(Default)]
pub(crate) struct Readers(Mutex<HashMap<(DiskId, Reader), Arc<Semaphore>>>);

/// One read's hold on its reader's line.
struct InLine<'a> {
    readers: &'a Readers,
    key: (DiskId, Reader),
    line: Option<Arc<Semaphore>>,
}

impl Readers {
    /// Runs `read` once its reader has fewer than `at_once` others at the disk.
    pub async fn in_turn<T>(
        &self,
        key: (DiskId, Reader),
        at_once: usize,
        read: impl Future<Output = T>,
    ) -> T {
        let line =
            self.0.lock().entry(key).or_insert_with(|| Semaphore::new(at_once).into()).clone();
        let in_line = InLine { readers: self, key, line: Some(line) };
        let _turn = in_line.line.as_ref().expect("only its drop takes that").acquire().await;
        read.await
    }
}

impl Drop for InLine<'_> {
    fn drop(&mut self) {
        // Each count changes under the lock, so the last to leave sees that it is.
        let mut lines = self.readers.0.lock();
        drop(self.line.take());
        if lines.get(&self.key).is_some_and(|line| Arc::strong_count(line) == 1) {
            lines.remove(&self.key);
        }
    }
}
