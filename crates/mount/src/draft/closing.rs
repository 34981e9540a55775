//! Closing a draft, and how long it lives after that.
//!
//! A draft ends once nothing holds it and no save of it is *pending*. A save is pending in two cases:
//!
//! * Its opener's last close is still to come. That can be a close of another draft: a process has two drafts of
//!   one file if another machine rewrote it between two opens, and `/proc` shows the same inode number for both.
//! * It is a log whose close met an outage. The periodic save then goes on until the cluster is back.

use std::sync::Arc;
use std::time::Duration;

use super::{Draft, Work};
use crate::error::{Error, Result};
use crate::procfs::Pid;

/// A program that opens a log, appends and closes within this time is taken to check its close, and to append
/// again if that is refused. One that keeps a log open no longer has the lines. A guess.
const ONE_APPEND_TAKES: Duration = Duration::from_secs(2);

impl Draft {
    /// One descriptor has been closed. This is the answer to that close.
    pub async fn flush(self: &Arc<Draft>, thread: Pid) -> Result<()> {
        let (file, age) = (self.writers.lock().file, self.began.elapsed());
        let awaits_this = |draft: &Draft| draft.writers.lock().awaits_close(thread, file);
        let mut outcome = Ok(());
        for other in self.desk.pending_drafts() {
            if other.ino != self.ino && awaits_this(&other) {
                let mut work = other.work.lock().await;
                if awaits_this(&other) {
                    outcome = outcome.and(other.flush_with(thread, age, &mut work).await);
                }
            }
        }
        outcome.and(self.flush_with(thread, age, &mut *self.work.lock().await).await)
    }

    /// `age` is how long the file had been open when the close began.
    async fn flush_with(
        self: &Arc<Draft>,
        thread: Pid,
        age: Duration,
        work: &mut Work,
    ) -> Result<()> {
        // This comes before the look at the descriptors. Another thread may close the one that is seen there
        // at once, and its flush must find this draft.
        self.desk.pending.lock().insert(self.ino, self.clone());
        let decision = self.writers.lock().flushed_by(thread, self.is_dirty());
        self.note_if_pending(work);
        tracing::debug!(ino = self.ino, thread, ?decision, "flushed");
        let mut outcome = self.act_on(decision, work).await;
        self.writers.lock().closed_by(thread, outcome.is_err());
        if work.is_held_up() && outcome.is_err() && self.writers.lock().is_log() {
            outcome = Err(self.ride_out_or_refuse(thread, age, work));
        }
        self.end_if_done(work).await;
        outcome
    }

    /// Decides what becomes of a log whose close has met an outage, and returns the close's error.
    ///
    /// `EROFS` promises that the lines never arrive, so that the caller may append them again. That is of use
    /// only to a caller who is there to hear it and still has them. For any other the mount goes on trying, and
    /// the outcome is unknown. It must not go on under a lock, which the close may be about to give up.
    fn ride_out_or_refuse(&self, thread: Pid, age: Duration, work: &mut Work) -> Error {
        let error = work.last_failure.expect("its save has failed");
        let can_repeat = age < ONE_APPEND_TAKES
            && self.writers.lock().are_all_gone()
            && !self.desk.processes.is_doomed(thread);
        let file = self.outline.lock().stat.inode();
        work.is_riding_out |=
            !(error == Error::REFUSED && can_repeat || self.desk.locks.is_leased(file));
        if work.is_riding_out {
            return Error::OUTCOME_UNKNOWN;
        }
        // The next open to append must not join it, and have the refused lines saved after all.
        self.outline.lock().appends = false;
        error
    }

    pub(super) async fn release(self: Arc<Draft>) {
        let mut work = self.work.lock().await;
        work.holds -= 1;
        self.end_if_done(&mut work).await;
    }

    /// Ends it if its pending save has been made, or never will be.
    pub(super) async fn review(self: Arc<Draft>) {
        if let Ok(mut work) = self.work.try_lock() {
            self.writers.lock().forget_ended();
            self.end_if_done(&mut work).await;
        }
    }

    async fn end_if_done(self: &Arc<Draft>, work: &mut Work) {
        if work.holds == 0 && work.is_riding_out {
            work.is_riding_out = self.outline.lock().forgo_overwriting();
        }
        if !self.note_if_pending(work) && work.holds == 0 && !work.has_ended() {
            let decision = self.writers.lock().released();
            tracing::debug!(ino = self.ino, ?decision, "released");
            self.end(work, decision).await;
        }
    }

    /// Keeps the table of pending saves true of this draft, and returns whether it is there.
    fn note_if_pending(self: &Arc<Draft>, work: &mut Work) -> bool {
        work.is_riding_out &= work.is_held_up() && self.is_dirty();
        let is_pending = work.is_riding_out || self.writers.lock().awaits_any_close();
        match is_pending {
            true => self.desk.pending.lock().insert(self.ino, self.clone()),
            false => self.desk.pending.lock().remove(&self.ino),
        };
        is_pending
    }
}
