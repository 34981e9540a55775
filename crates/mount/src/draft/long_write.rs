//! Keeps a save from coming between the pieces of one append, where another machine's could then land.
//!
//! The kernel sends a long write in pieces, and does not say which is the last. The writer's system call does.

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

#[derive(Default)]
pub struct LongWrites {
    /// Held from the first piece to the last. It is fair, so a save gets in before the next write.
    turn: Arc<tokio::sync::Mutex<()>>,
    paused: Mutex<Option<(LongWrite, Instant)>>,
}

pub struct LongWrite {
    thread: Pid,
    left: u64,
    is_seen: bool,
    /// Whether any piece may be short. Otherwise one that is shows that the kernel has cut the write short.
    is_scattered: bool,
    _turn: OwnedMutexGuard<()>,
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
        let paused = self.paused.lock().take().filter(|(it, _)| it.thread == thread);
        if paused.is_some() || len < MAY_BE_PIECE_BYTES {
            return paused.map(|(it, _)| it);
        }
        let seen = match processes.window(thread) {
            Some(window) => window.write_len().await,
            None => None,
        };
        let is_scattered = matches!(seen, Some((_, false)));
        let left = seen.map_or(UNSEEN_BYTES, |(it, _)| it.min(MAX_WRITE_BYTES));
        if left <= len || (len < FULL_PIECE_BYTES && !is_scattered) {
            return None;
        }
        let _turn = self.turn.clone().lock_owned().await;
        Some(LongWrite { thread, left, is_seen: seen.is_some(), is_scattered, _turn })
    }

    /// A piece of `len` bytes has been written.
    pub fn pause(&self, write: Option<LongWrite>, len: u64) {
        let goes_on =
            |it: &LongWrite| it.left > len && (it.is_scattered || len >= FULL_PIECE_BYTES);
        let rest = |it: LongWrite| (LongWrite { left: it.left - len, ..it }, Instant::now());
        *self.paused.lock() = write.filter(goes_on).map(rest);
    }
}

impl Draft {
    /// Whether the thread's append is seen to have more pieces to come.
    pub fn expects_more_of(&self, thread: Pid) -> bool {
        self.long_writes
            .paused
            .lock()
            .as_ref()
            .is_some_and(|(it, _)| it.thread == thread && it.is_seen)
    }

    /// Whether any append may have more pieces to come.
    pub fn is_amid_write(&self) -> bool {
        self.long_writes.paused.lock().as_ref().is_some_and(|it| it.1.elapsed() < ENDED_AFTER)
    }

    /// Takes `work` for a call by `thread` that may save.
    pub(super) async fn between_writes(&self, thread: Pid) -> MutexGuard<'_, Work> {
        let LongWrites { turn, paused } = &self.long_writes;
        let mut turn = pin!(turn.lock());
        loop {
            paused.lock().take_if(|(it, at)| it.thread == thread || at.elapsed() >= ENDED_AFTER);
            if let Ok(_turn) = timeout(ENDED_AFTER / 4, &mut turn).await {
                return self.work.lock().await;
            }
        }
    }
}
