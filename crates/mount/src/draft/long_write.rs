//! Keeps a save from coming between the pieces of one append, where another machine's could then land.
//!
//! The kernel sends a long write in pieces, and does not say which is the last. The writer's system call does. If the mount
//! may not see that, any piece of 256 bytes may have a sequel, and a save waits until the call has returned.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{MutexGuard, OwnedMutexGuard};
use tokio::time::timeout;

use super::{Draft, Work};
use crate::procfs::{Pid, Processes};

/// A shorter write is taken to be whole. The kernel cuts after 256 pages, or as many buffers of a `writev`.
const MAY_BE_PIECE_BYTES: u64 = 256;

/// The least that 256 pages of one buffer hold.
const FULL_PIECE_BYTES: u64 = 255 * 4096;

/// How long a write is taken to be at most, if its system call cannot be seen. A guess.
const UNSEEN_BYTES: u64 = 256 << 20;

/// The most that Linux writes in one call, or a little less if its pages are large.
const MAX_WRITE_BYTES: u64 = (2 << 30) - (64 << 10);

/// A write whose next piece has not come for this long has ended early. A guess.
const ENDED_AFTER: Duration = Duration::from_secs(5);

/// If nothing can be seen of a writer, short pieces are taken for one write until they pause for the first of these, and
/// for no longer than the second. Guesses: each close of the file may have to wait so long.
const BLIND_PAUSE: Duration = Duration::from_millis(100);
const BLIND_FOR: Duration = Duration::from_secs(2);

/// How often a call that waits for the end of a write looks at the writer. A guess.
const LOOK_EVERY: Duration = Duration::from_millis(5);

#[derive(Default)]
pub struct LongWrites {
    /// Held from the first piece to the last. It is fair, so a save gets in before the next write.
    turn: Arc<tokio::sync::Mutex<()>>,
    paused: Mutex<Option<LongWrite>>,
}

pub struct LongWrite {
    thread: Pid,
    left: u64,
    sight: Sight,
    began: Instant,
    /// When its last piece was written, and whether that was as long as a piece can be.
    paused_at: Instant,
    was_full: bool,
    _turn: OwnedMutexGuard<()>,
}

/// What the mount can see of a write's system call.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Sight {
    /// Its length, and that it has one buffer. A short piece then shows that the kernel has cut the write short.
    OneBuffer,
    /// Its length, and that any piece may be short.
    Buffers,
    /// Only how many calls to write its thread had returned from.
    Count(u64),
    Nothing,
}

impl LongWrite {
    /// Whether more pieces are known or likely to come.
    fn is_expected(&self) -> bool {
        self.is_seen() || self.was_full
    }

    fn is_seen(&self) -> bool {
        matches!(self.sight, Sight::OneBuffer | Sight::Buffers)
    }

    fn is_overdue(&self) -> bool {
        match self.sight {
            Sight::Nothing if !self.was_full => {
                self.paused_at.elapsed() >= BLIND_PAUSE || self.began.elapsed() >= BLIND_FOR
            }
            _ => self.paused_at.elapsed() >= ENDED_AFTER,
        }
    }
}

impl LongWrites {
    /// The write that an append of `len` bytes is a piece of, if it is not all of it.
    pub async fn resume(
        &self,
        processes: &dyn Processes,
        thread: Pid,
        len: u64,
    ) -> Option<LongWrite> {
        // The kernel lets one append run at a time, so another thread's has ended.
        let paused = self.paused.lock().take().filter(|it| it.thread == thread);
        if let Some(write) = paused
            && !(write.sight == Sight::Nothing && write.is_overdue())
            && !has_returned(processes, thread, write.sight).await
        {
            return Some(write);
        } else if len < MAY_BE_PIECE_BYTES {
            return None;
        }
        let seen = match processes.window(thread) {
            Some(window) => window.write_len().await,
            None => None,
        };
        let (left, sight) = match seen {
            Some((all, true)) if len >= FULL_PIECE_BYTES => (all, Sight::OneBuffer),
            Some((_, true)) => return None,
            Some((all, false)) => (all, Sight::Buffers),
            None => (
                UNSEEN_BYTES,
                processes.count_writes(thread).await.map_or(Sight::Nothing, Sight::Count),
            ),
        };
        let left = left.min(MAX_WRITE_BYTES);
        if left <= len {
            return None;
        }
        let (_turn, now) = (self.turn.clone().lock_owned().await, Instant::now());
        Some(LongWrite { thread, left, sight, began: now, paused_at: now, was_full: false, _turn })
    }

    /// A piece of `len` bytes has been written.
    pub fn pause(&self, write: Option<LongWrite>, len: u64) {
        let was_full = len >= FULL_PIECE_BYTES;
        let goes_on = |it: &LongWrite| match it.sight {
            _ if it.left <= len => false,
            Sight::OneBuffer => was_full,
            Sight::Buffers => true,
            Sight::Count(_) | Sight::Nothing => len >= MAY_BE_PIECE_BYTES,
        };
        let rest = |it: LongWrite| LongWrite {
            left: it.left - len,
            paused_at: Instant::now(),
            was_full,
            ..it
        };
        *self.paused.lock() = write.filter(goes_on).map(rest);
    }

    /// Ends the paused write if it has ended, or if the caller `cannot_wait` for it.
    async fn end_if_over(
        &self,
        processes: &dyn Processes,
        cannot_wait: impl Fn(&LongWrite) -> bool,
    ) {
        self.paused.lock().take_if(|it| cannot_wait(it) || it.is_overdue());
        let paused = self.paused.lock().as_ref().map(|it| (it.thread, it.sight));
        if let Some((thread, sight)) = paused
            && has_returned(processes, thread, sight).await
        {
            self.paused.lock().take_if(|it| (it.thread, it.sight) == (thread, sight));
        }
    }
}

/// Whether the thread is seen to have left the call of which the mount has that `sight`.
async fn has_returned(processes: &dyn Processes, thread: Pid, sight: Sight) -> bool {
    let Sight::Count(before) = sight else { return false };
    processes
        .count_writes(thread)
        .await
        .map_or_else(|| processes.has_ended(thread), |now| now != before)
}

impl Draft {
    /// Whether the thread's append is seen to have more pieces to come.
    pub fn expects_more_of(&self, thread: Pid) -> bool {
        self.long_writes
            .paused
            .lock()
            .as_ref()
            .is_some_and(|it| it.thread == thread && it.is_seen())
    }

    /// Whether any append is likely to have more pieces to come.
    pub fn is_amid_write(&self) -> bool {
        self.long_writes
            .paused
            .lock()
            .as_ref()
            .is_some_and(|it| it.is_expected() && !it.is_overdue())
    }

    /// Takes `work` for a call by `thread` that may save.
    pub(super) async fn between_writes(&self, thread: Pid) -> MutexGuard<'_, Work> {
        self.between(|it| it.thread == thread).await
    }

    /// The same for a read that has a page locked. Unless the draft [is amid a write](Draft::is_amid_write), the answer
    /// to a piece waits for that page.
    pub(super) async fn between_writes_with_page(&self, thread: Pid) -> MutexGuard<'_, Work> {
        self.between(|it| it.thread == thread || !it.is_expected()).await
    }

    async fn between(&self, cannot_wait: impl Fn(&LongWrite) -> bool) -> MutexGuard<'_, Work> {
        let mut turn = pin!(self.long_writes.turn.lock());
        loop {
            self.long_writes.end_if_over(&*self.draft_table.processes, &cannot_wait).await;
            if let Ok(_turn) = timeout(LOOK_EVERY, &mut turn).await {
                return self.work.lock().await;
            }
        }
    }
}
