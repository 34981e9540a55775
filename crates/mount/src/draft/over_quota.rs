//! Renaming a log whose last lines wait for room in a quota.
//!
//! A move out of a full quota must work, and must not publish the log without those lines. They fit only after the move, so
//! one request appends them and moves the file.

use tidewater_client::{Error as ClientError, FsError, Quotas, Time, Writing};
use tidewater_protocol::quota::Amount;

use super::Frozen;
use super::save::{Attempt, Unsettled};
use crate::error::{Error, Result};
use crate::inodes::Place;
use crate::procfs::Pid;

const OVER_QUOTA: Error = Error(libc::EDQUOT);

impl Frozen<'_> {
    /// Judges a save that comes before the thread's rename `to` that place. Lines that wait for room in a quota go along if
    /// they have room there. They also do if a stranger rotates the log while its writers are there to hear of them.
    pub async fn excuse_quota(&self, saved: Result<()>, thread: Pid, to: &Place) -> Result<()> {
        if saved != Err(OVER_QUOTA) || !self.waits_for_quota() {
            return saved;
        }
        let bytes = match &*self.draft.outline.lock() {
            it if it.is_listed() && it.only_grows() => it.stat.size.saturating_sub(it.saved_len),
            _ => return saved,
        };
        if !self.has_lines_to_bring(thread) {
            return Ok(());
        }
        let (client, wanted) = (self.draft.client(), Amount { bytes, files: 0 });
        Ok(Quotas::of(&client).require_room(to.dir, wanted, false).await?)
    }

    fn waits_for_quota(&self) -> bool {
        self.work.fate.last_failure() == Some(OVER_QUOTA) && self.draft.is_pending(&self.work)
    }

    /// Whether it has such lines, and the thread's rename must not take effect without them.
    pub fn has_lines_to_bring(&self, thread: Pid) -> bool {
        let (draft, is_left) = (self.draft, self.draft.outline.lock().is_left);
        self.waits_for_quota()
            && (is_left || draft.writers.lock().are_all_gone() || draft.is_kin(thread))
    }

    /// Saves them and renames the file, in one step and with the rights of the `mover`. [`Frozen::after_move`] must follow.
    pub async fn save_and_move(
        &mut self,
        mover: Writing<'_>,
        to: &Place,
        replace: bool,
    ) -> tidewater_client::Result<Time> {
        let (draft, work) = (self.draft, &mut *self.work);
        let refused = || ClientError::from(FsError::QuotaExceeded);
        draft.outline.lock().append_instead();
        let plan = draft.outline.lock().plan();
        let (place, (onto, from)) = draft.place().zip(plan).ok_or_else(refused)?;
        let sending = work.upload.send(draft, &mut work.body, (onto, from)).await;
        let mut writer = sending.map_err(|_| refused())?.writer;
        writer.set_move(mover, (to.dir, to.name.clone()), replace);
        let attempt = {
            let mut outline = draft.outline.lock();
            let is_dated = outline.describe(writer.set_path(&place)?, onto);
            draft.draft_table.locks.fence(outline.stat.inode(), &mut writer);
            outline.being_saved = outline.unsaved.take();
            Attempt { place, onto, id: writer.id(), from, size: outline.stat.size, is_dated }
        };
        match draft.send_noted(work, &mut writer, &attempt).await {
            Ok(saved) => {
                let time = saved.time;
                draft.note_saved(work, Attempt { place: to.clone(), ..attempt }, saved).await;
                Ok(time)
            }
            Err(error @ ClientError::OutcomeUnknown(_)) => {
                work.unsettled = Some(Unsettled { writer, attempt });
                Err(error)
            }
            Err(error) => {
                draft.note_not_saved();
                if error.is(FsError::Outdated) {
                    // The kernel tries the rename again.
                    _ = draft.find_home(onto, attempt.id).await;
                }
                Err(error)
            }
        }
    }

    /// Its file has been moved. Lines that have not gone along may have room now.
    pub async fn after_move(&mut self) {
        if self.waits_for_quota() {
            _ = self.save_if_pending().await;
        } else if self.work.fate.last_failure() == Some(OVER_QUOTA) && !self.draft.is_dirty() {
            self.draft.after_save(&mut self.work, Ok(())).await;
        }
    }
}
