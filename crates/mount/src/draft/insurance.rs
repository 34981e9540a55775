//! A private file that stays open gets a note in the spool too. If its mount is killed, the next one makes an unfinished
//! version of what it had at the last note. It is never saved, since nobody has said that it is whole.

use super::spool::Spool;
use super::{Draft, Work};

impl Draft {
    /// Comes every few seconds, with `tending` held.
    pub(super) async fn insure(&self) {
        // The note does not say which bytes their writer may not read.
        let is_write_only = self.outline.lock().is_write_only;
        let is_private = || self.is_dirty() && !self.is_stream();
        if is_write_only || !is_private() {
            return;
        }
        // A disk that hangs already must not hold up a writer that has no need of it.
        let can_spare = Spool::can_spare_a_file(&self.draft_table.room, self.size()).await;
        let work = &mut *self.work.lock().await;
        if work.fate.has_ended() {
            return;
        }
        if can_spare
            && is_private()
            && self.size() > work.body.kept
            && !work.body.is_copied_by_proxy
        {
            work.has_private_note = true;
            drop(self.renew_note(work).await);
        } else {
            self.end_insurance(work);
        }
    }

    pub(super) fn is_insured(&self, work: &Work) -> bool {
        work.has_private_note && !self.is_stream()
    }

    /// Comes before a save, and before a write over bytes whose checksums are in the note.
    pub(super) fn end_insurance(&self, work: &mut Work) {
        if self.is_insured(work) {
            work.body.spool.unname();
        }
        work.has_private_note = false;
    }
}
