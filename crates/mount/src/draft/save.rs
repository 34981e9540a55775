//! Saving a draft as the next version of its file. `fate` has what becomes of one that cannot be saved.

use std::sync::Arc;
use std::time::Instant;

use futures::{TryFutureExt, future};
use tidewater_client::{
    Error as ClientError, FileId, FsError, Onto, Pause, SetTime, Timed, Version, Writer,
};
use tidewater_protocol::{Entry, RpcError};
use tokio::sync::MutexGuard;

use super::body::Base;
use super::fate::LINKED;
use super::intents::Loss;
use super::merge::Carrying;
use super::upload::Sending;
use super::{Draft, Origin, Work};
use crate::close::{Decision, FailedClose};
use crate::error::{Error, Result};
use crate::fs::Handle;
use crate::inodes::Place;
use crate::procfs::{Pid, Thread};
use crate::steps::require_current;

/// A save whose outcome is unknown. It is sent again before any other, so that an append is neither lost
/// nor made twice.
pub struct Unsettled {
    pub writer: Writer,
    pub attempt: Attempt,
}

/// What one save takes of the draft.
pub struct Attempt {
    pub place: Place,
    pub onto: Onto,
    /// Of the version or the append that it stores.
    pub id: FileId,
    pub from: u64,
    pub size: u64,
    /// Whether it sets the time of modification.
    pub is_dated: bool,
}

impl Draft {
    /// One descriptor has been closed. This is the answer to that close.
    pub async fn flush(&self, thread: Pid, handle: Handle) -> Result<()> {
        let mut work = self.between_writes(thread).await;
        let mut told = self.writers.lock().take_loss_at_close(thread, handle);
        let decision = self.writers.lock().flushed_by(thread, handle, self.is_dirty());
        tracing::debug!(ino = self.ino, thread, ?decision, "flushed");
        self.anchor_output(&mut work, thread).await;
        let outcome = self.act_on(decision, &mut work).await;
        let (mut work, mut outcome) = self.outwait_outage(thread, work, outcome).await;
        if decision == Decision::Save && !work.fate.has_ended() {
            self.give_up_waiting(&mut work).await;
            told = told.and(self.writers.lock().take_loss_at_close(thread, handle));
            if outcome == Err(LINKED) && !self.is_dirty() {
                // Those who have lost lines are told, and the closer's may all be saved.
                outcome = told;
            }
            outcome = outcome.map_err(|error| self.fail_close(&mut work, (thread, handle), error));
        }
        self.until_marked(&mut work).await;
        if let Some(place) = self.place().filter(|_| outcome.is_err()) {
            // The mount may be replaced as soon as the writer has exited.
            Box::pin(self.draft_table.intents.write(&place)).await;
        }
        self.writers.lock().closed_by(thread, outcome.is_err());
        told.and(outcome)
    }

    /// Repeats a save that an outage has failed, on a mount that waits for the primary. The draft is not locked meanwhile:
    /// a rename would wait for that with its directory locked, and every child of the writer flushes the file.
    async fn outwait_outage<'a>(
        &'a self,
        thread: Pid,
        mut work: MutexGuard<'a, Work>,
        mut outcome: Result<()>,
    ) -> (MutexGuard<'a, Work>, Result<()>) {
        let Some(mut waiter) = self.draft_table.waiter(thread) else { return (work, outcome) };
        // A stream is saved after the outage anyway.
        waiter.outlasts_exit = !self.is_stream();
        while matches!(outcome, Err(Error(libc::EROFS | libc::ETIMEDOUT)))
            && !work.fate.has_ended()
            && work.fate.refused_write().is_none()
            && let Some(place) = self.place()
        {
            drop(work);
            let is_back = Box::pin(waiter.until_primary(place.dir)).await;
            work = self.between_writes(thread).await;
            if !is_back && self.is_dirty() {
                break;
            }
            outcome = Box::pin(self.sync_with(thread, &mut work)).await;
        }
        (work, outcome)
    }

    /// The answer to a close whose save has failed. It is a refusal only if the caller's bytes will never be saved.
    fn fail_close(&self, work: &mut Work, (thread, handle): (Pid, Handle), error: Error) -> Error {
        if self.is_pending(work) {
            return Error(libc::ETIMEDOUT);
        }
        let FailedClose { is_told, is_shared, has_given_up } =
            self.writers.lock().judge_failed_close(thread, handle);
        let seen = self.outline.lock().seen;
        if let Some(place) =
            self.place().filter(|_| !is_told || seen.is_some_and(|it| it.size == 0))
        {
            self.draft_table.note_lost(
                &place,
                seen,
                if is_told { Loss::Told } else { Loss::Unheard },
            );
        }
        match error {
            Error(libc::EROFS | libc::EAGAIN) if is_shared => Error(libc::ETIMEDOUT),
            // A process that has inherited the file must not save them either.
            Error(libc::EROFS | libc::EAGAIN) if is_told && has_given_up => self.fail(work, error),
            error => error,
        }
    }

    /// Saves it now, for a call that passes an error on.
    pub async fn sync(&self, thread: Pid) -> Result<()> {
        self.sync_through(thread, None).await
    }

    pub async fn sync_through(&self, thread: Pid, handle: Option<Handle>) -> Result<()> {
        let mut work = self.between_writes(thread).await;
        let outcome = self.sync_with(thread, &mut work).await;
        let (mut work, outcome) = self.outwait_outage(thread, work, outcome).await;
        self.end_sync((thread, handle), &mut work, outcome).await
    }

    /// Like [`Draft::sync`], for a call that has a directory locked, and so must not wait out an outage.
    pub async fn sync_at_once(&self, thread: Pid) -> Result<()> {
        let work = &mut *self.between_writes(thread).await;
        let outcome = self.sync_with(thread, work).await;
        self.end_sync((thread, None), work, outcome).await
    }

    async fn end_sync(
        &self,
        (thread, handle): (Pid, Option<Handle>),
        work: &mut Work,
        outcome: Result<()>,
    ) -> Result<()> {
        self.give_up_waiting(work).await;
        self.writers.lock().take_loss(thread, handle)?;
        outcome.map_err(|error| self.as_told(work, error))
    }

    /// Whether the thread's process has written bytes that were set aside, and has yet to hear of that.
    pub fn has_loss_for(&self, thread: Pid) -> bool {
        self.writers.lock().has_loss_for(thread)
    }

    /// Saves the holder's changes for the unlock of another file. That may have waited behind another thread's
    /// close. If the close was refused, the changes are no longer the holder's, and must never be saved.
    pub async fn sync_for_unlock(&self, holder: &Thread, locked_at: Instant) -> Result<()> {
        let mut work = self.between_writes(holder.id).await;
        if !self.has_changes_of(holder.process, locked_at) {
            return Ok(());
        }
        // `/proc` does not always show whether that close was the last.
        if let Some(failure) = work.fate.last_failure()
            && !self.writers.lock().can_surely_write(holder.id)
        {
            return Err(self.as_told(&work, failure));
        }
        self.sync_and_tell(holder.id, &mut work).await
    }

    async fn sync_and_tell(&self, thread: Pid, work: &mut Work) -> Result<()> {
        self.sync_with(thread, work).await.map_err(|error| self.as_told(work, error))
    }

    /// Nobody must hear that bytes were refused which are to be saved after the outage.
    fn as_told(&self, work: &Work, error: Error) -> Error {
        if self.is_pending(work) { Error(libc::ETIMEDOUT) } else { error }
    }

    /// The same, for a call that has just changed it. The change stays for a later save if this one is refused, so
    /// the caller must not hear that nothing has changed.
    pub async fn sync_change(&self, thread: Pid) -> Result<()> {
        self.sync(thread).await.map_err(|error| match error {
            Error(libc::EROFS | libc::EAGAIN) => Error(libc::ETIMEDOUT),
            error => error,
        })
    }

    /// Like [`Draft::sync`], unless a save has failed since a lock was taken, or at the thread's last close.
    pub async fn sync_unless_failed(&self, thread: Pid, locked_at: Instant) -> Result<()> {
        let mut work = self.work.lock().await;
        if let Some(failure) = work.fate.last_failure()
            && (work.fate.has_failed_since(locked_at)
                || !self.writers.lock().can_surely_write(thread))
        {
            return Err(self.as_told(&work, failure));
        }
        // Its last close may have come while this waited.
        if work.holds == 0 && !self.is_dirty() {
            return Ok(());
        }
        self.sync_and_tell(thread, &mut work).await
    }

    /// An open file has been released. Nobody is told if a save fails now.
    pub async fn note_release(&self, handle: Handle) {
        self.readers.lock().forget(handle);
        self.writers.lock().note_unmapping(handle);
        let was_output = !self.writers.lock().rules.has_released_outputs();
        let decision = self.writers.lock().rules.released(handle);
        if decision == Decision::Save {
            let mut work = self.work.lock().await;
            if work.fate.last_failure().is_none() {
                let _ = self.act_on(decision, &mut work).await;
            }
        }
        if was_output {
            let work = &mut *self.work.lock().await;
            work.anchor.take_if(|_| self.writers.lock().rules.has_released_outputs());
            self.unmark_if_whole(work).await;
        }
    }

    pub(super) async fn sync_with(&self, thread: Pid, work: &mut Work) -> Result<()> {
        let decision = self.writers.lock().synced_by(thread);
        self.act_on(decision, work).await
    }

    /// Saves it if it is a stream that grows at its end, unless it is being saved already. One that has gone back on
    /// saved bytes would be sent whole each time, so that waits for its close. Nobody is there to be told of a failure.
    pub async fn save_if_growing(self: Arc<Draft>) {
        if !self.is_stream() || self.is_ticking.swap(true, super::SeqCst) {
            return;
        }
        let mut work = self.between_writes(0).await;
        let grows = self.outline.lock().saves_only_new_bytes();
        if self.is_stream() && (grows || self.is_log() || self.is_pending(&work)) {
            let _ = self.act_on(Decision::Save, &mut work).await;
        }
        self.is_ticking.store(false, super::SeqCst);
    }

    pub fn is_changed_by(&self, thread: Pid) -> bool {
        self.is_dirty() && self.writers.lock().is_changed_by(thread)
    }

    pub fn is_log(&self) -> bool {
        self.writers.lock().is_log()
    }

    /// Whether it is being written anew as a private file, though it may be open to append too.
    pub(super) fn is_private_rewrite(&self) -> bool {
        let overwrites = self.outline.lock().overwrites();
        overwrites && !self.is_stream()
    }

    /// Whether it has unsaved changes that are a stream's.
    pub fn is_stream(&self) -> bool {
        self.is_dirty() && self.writers.lock().rules.has_streamed()
    }

    pub fn is_dirty(&self) -> bool {
        let outline = self.outline.lock();
        outline.place.is_some() && outline.is_dirty()
    }

    async fn act_on(&self, decision: Decision, work: &mut Work) -> Result<()> {
        work.require_sound()?;
        match decision {
            _ if !self.is_dirty() => Ok(()),
            Decision::Wait => Ok(()),
            Decision::Cancel => Err(Error::WRITER_KILLED),
            Decision::Unseen => Err(Error::WRITER_UNSEEN),
            Decision::Save => self.save(work).await,
        }
    }

    pub(super) async fn save(&self, work: &mut Work) -> Result<()> {
        work.demand.clear();
        self.end_insurance(work);
        self.outline.lock().begin_save();
        let attempts = async {
            loop {
                match self.try_to_save(work).await {
                    Err(error) if !work.fate.has_ended() && self.follows_away(error).await? => {}
                    outcome => break outcome,
                }
            }
        };
        let outcome = attempts.await.map_err(|error| match error {
            // The bytes that it keeps of the last version could not be read.
            Error::OUT_OF_REACH if !self.draft_table.client.is_overloaded() => Error(libc::EROFS),
            error => error,
        });
        self.after_save(work, outcome).await;
        outcome
    }

    async fn try_to_save(&self, work: &mut Work) -> Result<()> {
        self.note_ahead(work).await;
        Box::pin(self.declare_intent(work)).await;
        self.settle(work).await?;
        work.require_sound()?;
        work.fate.refused_write().map_or(Ok(()), |write| Err(write.error))?;
        Box::pin(self.foresee_save(work)).await.inspect_err(|_| work.upload.pause())?;
        let unchecked: Vec<_> = work.unchecked.values().flatten().cloned().collect();
        match require_current(&self.draft_table.client, &unchecked).await {
            Err(Error::CONFLICT) => return Err(self.fail(work, Error::CONFLICT)),
            checked => checked.map(|()| work.unchecked.clear())?,
        }
        Box::pin(self.follow_route(work)).await?;
        let mut carrying = Carrying::default();
        loop {
            let Some((onto, from)) = self.outline.lock().plan() else { return Ok(()) };
            self.confirm_name(work).await?;
            let Some(place) = self.place() else { return Ok(()) };
            let mut sending = work.upload.send(self, &mut work.body, (onto, from)).await?;
            let was_shortcut = sending.is_shortcut;
            let onto = match self.carry((&place, onto), &mut sending.writer, &mut carrying).await {
                Ok(Some(onto)) => onto,
                Ok(None) => continue,
                Err(Error::CONFLICT) => return Err(self.fail(work, Error::CONFLICT)),
                Err(error) => return Err(error),
            };
            let pause = carrying.pause.take();
            let ready = self.get_ready(work, &mut sending.writer, &place).await;
            sending.writer.set_streaming(self.marks_next_save(work));
            sending.writer.set_guards(self.guards(work, onto));
            let (attempt, fence) = {
                let mut outline = self.outline.lock();
                let is_dated = outline.describe(sending.writer.set_path(&place)?, onto);
                let fence = self.draft_table.locks.fence(outline.stat.inode(), &mut sending.writer);
                outline.being_saved = outline.unsaved.take();
                let (id, size) = (sending.writer.id(), outline.stat.size);
                (Attempt { place, onto, id, from, size, is_dated }, fence)
            };
            let saving = self.send_noted(work, &mut sending.writer, &attempt);
            let error = match future::ready(ready).and_then(|()| saving).await {
                Ok(version) => {
                    pause.into_iter().for_each(Pause::saved);
                    break self.note_saved(work, attempt, version).await;
                }
                Err(error @ ClientError::OutcomeUnknown(_)) => {
                    let Sending { writer, .. } = sending;
                    work.unsettled = Some(Unsettled { writer, attempt });
                    return Err(error.into());
                }
                Err(error) => error,
            };
            drop(pause);
            self.note_not_saved();
            if error.is(FsError::Outdated) && self.find_home(onto, sending.writer.id()).await? {
                continue;
            }
            drop(sending);
            if let ClientError::FsError(FsError::Outdated | FsError::Exists, time) = error
                && (self.undo_truncation(work).await?
                    || self.merge(onto, time, &mut carrying).await?)
            {
                continue;
            }
            let may_overwrite_claim = self.outline.lock().may_overwrite_claim();
            match error {
                // What was sent long ago may have been given up or lost since.
                ClientError::FsError(FsError::Fenced | FsError::TooLarge, _)
                | ClientError::Refused(RpcError::Unreadable)
                    if was_shortcut =>
                {
                    work.upload.distrust()
                }
                ClientError::FsError(FsError::LeaseLost, _)
                    if fence.is_some_and(|it| it.is_lifted()) => {}
                ClientError::FsError(FsError::LeaseLost, _)
                    if onto.appends() && self.spare_for_bystander(work) => {}
                ClientError::FsError(FsError::Linked, _) => {
                    self.outline.lock().stat.is_linked = true;
                    return Err(error.into());
                }
                ClientError::FsError(FsError::Outdated, _) if may_overwrite_claim => {
                    self.outline.lock().give_up_claim();
                    work.claim = None;
                }
                ClientError::FsError(FsError::Exists, _) if self.outline.lock().is_exclusive => {
                    return Err(self.fail(work, FsError::Exists.into()));
                }
                ClientError::FsError(
                    FsError::Outdated | FsError::LeaseLost | FsError::Exists,
                    _,
                ) => {
                    return Err(self.fail(work, Error::CONFLICT));
                }
                error => return Err(error.into()),
            }
        }
        Ok(())
    }

    /// An append is refused if the file's home has become another shard than that of its `extent`. This
    /// returns whether that was so, and then the next attempt goes to the right shard.
    pub(super) async fn find_home(&self, onto: Onto, extent: FileId) -> Result<bool> {
        let (Onto::Append(_), Some(place)) = (onto, self.place()) else { return Ok(false) };
        let found = self.look_up(&place).await?.map(|found| found.value.entry);
        let mut outline = self.outline.lock();
        let home = match found {
            Some(Entry::File(file)) if outline.is_of(&file) => file.id.home(),
            _ => return Ok(false),
        };
        let is_elsewhere = home != extent.home();
        if is_elsewhere && let Origin::Saved(last) | Origin::Claimed(last) = &mut outline.origin {
            last.home = home;
        }
        Ok(is_elsewhere)
    }

    /// Settles a save that is in doubt, ahead of a call that must know whether the file is listed. If that fails
    /// the call has done nothing.
    pub(super) async fn settle_first(&self, work: &mut Work) -> Result<()> {
        if work.unsettled.is_some() {
            self.note_ahead(work).await;
        }
        if self.settle(work).await.is_err() && !work.fate.has_ended() {
            return Err(Error::unserved(self.draft_table.client.is_overloaded()));
        }
        self.finish_if_left(work).await;
        Ok(())
    }

    /// Finds out what became of a save whose outcome was unknown.
    async fn settle(&self, work: &mut Work) -> Result<()> {
        let Some(unsettled) = &mut work.unsettled else { return Ok(()) };
        let saved = match unsettled.writer.ask_again().await {
            Ok(version) => Some(version),
            Err(ClientError::FsError(..)) => None,
            Err(ClientError::OutcomeUnknown(RpcError::Expired)) => {
                let request = unsettled.writer.in_doubt().expect("it has just been asked about");
                match Box::pin(self.draft_table.client.find_forgotten_save(request)).await {
                    Err(ClientError::OutcomeUnknown(RpcError::Expired)) => {
                        return Err(self.fail(work, Error(libc::ETIMEDOUT)));
                    }
                    saved => saved.or(Err(Error(libc::ETIMEDOUT)))?,
                }
            }
            Err(_) => return Err(Error(libc::ETIMEDOUT)),
        };
        let Unsettled { writer, mut attempt } =
            work.unsettled.take().expect("it was there a moment ago");
        if let Some((dir, name)) = writer.moves_to().filter(|_| saved.is_some()) {
            attempt.place = Place { dir, name };
            self.move_to(&attempt.place);
        }
        match saved {
            Some(version) => self.note_saved(work, attempt, version).await,
            None => self.note_not_saved(),
        }
        Ok(())
    }

    pub(super) fn note_not_saved(&self) {
        let mut outline = self.outline.lock();
        outline.unsaved = outline.being_saved.take().map(|changes| changes.and(outline.unsaved));
    }

    pub(super) async fn note_saved(
        &self,
        work: &mut Work,
        attempt: Attempt,
        saved: Timed<Version>,
    ) {
        let (Attempt { place, onto, id, from, size, is_dated }, Timed { time, value: version }) =
            (attempt, saved);
        // The mark goes before the bytes do, or it would say that those were lost.
        if self.outline.lock().unsaved.is_none() && std::mem::take(&mut work.is_marked) {
            self.draft_table.prefixes.unmark(&place);
            self.draft_table.prefixes.write_unwritten().await;
        }
        work.has_saved = true;
        work.output.note_saved(onto, version);
        self.draft_table.stats.count_save(size - from);
        self.draft_table.note_saved(&place, matches!(onto, Onto::Append(_)));
        self.draft_table.locks.note_saved(Timed { time, value: version });
        if let Some(claim) = work.claim.take() {
            claim.saved();
        }
        if let Onto::Append(Some(last)) = onto
            && last.id != version.id
            && (last.size > 0 || size > from)
        {
            let old = self.old_base(work, last, place.clone());
            self.leave_behind(old, |_| true);
        }
        let mut outline = self.outline.lock();
        (outline.being_saved, outline.stat.as_of, outline.truncates_exactly) = (None, time, false);
        outline.is_overwrite &= !matches!(onto, Onto::Append(_)) && onto.carried() == 0;
        if outline.unsaved.is_some() {
            // It has been written to while this save was unsettled, and keeps its own offsets. If another
            // machine's appends came in between, no version has this length, and only an append can follow.
            outline.follow(Origin::Saved(Version { size, ..version }));
            outline.saved_len = size;
        } else {
            outline.follow(Origin::Saved(version));
            outline.overtaken(version.size);
            self.readers.lock().settle(version.size == size + onto.carried());
            let date = outline.client.date_of(time);
            if is_dated && outline.is_date_shown && outline.pending.mtime != Some(SetTime::Now) {
                self.draft_table.ctimes.note_save(
                    version.inode.number().0,
                    outline.stat.ctime,
                    (time, date),
                );
            }
            (outline.saved_len, outline.stat.ctime) = (version.size, date);
            if !is_dated && (size > from || !onto.appends()) {
                outline.stat.times.mtime_ns = outline.stat.ctime.0;
            }
            (outline.pending, outline.has_pending_xattrs, outline.is_reopened) = Default::default();
            outline.opened.access_changes = None;
            if !work.body.stays_local(size) || from != 0 || version.size != size {
                let base = Base::saved(version, place, time);
                let mut ids = std::iter::once(id).chain(work.body.pinned_id());
                ids.find(|it| it.redacted() == version.id)
                    .inspect(|&it| base.pin(&self.draft_table.client, it));
                work.body.reset(Some(base));
            }
            work.upload.restart(version.size);
            self.writers.lock().start_afresh();
        }
        outline.is_displaced = false;
        outline.doubt = None;
        outline.note_admitted();
        self.writers.lock().file[1] = version.inode.number().0;
    }

    /// Nothing holds it any more, or the mount is ending. It is saved only if `decision` says so and no
    /// close has reported an error, since the caller of that close may have written the file anew. A stream
    /// is left to wait for the end of an outage.
    pub(super) async fn end(&self, work: &mut Work, decision: Decision) {
        let is_in_use = decision != Decision::Wait || work.fate.last_failure().is_some();
        if work.fate.last_failure().is_none() {
            let _ = self.act_on(decision, work).await;
        }
        self.unmark_if_whole(work).await;
        if !self.is_pending(work) {
            return self.finish(work, is_in_use).await;
        }
        self.keep_pending(work).await;
        self.outline.lock().leave();
    }

    pub(super) async fn finish_if_left(&self, work: &mut Work) {
        self.unmark_if_whole(work).await;
        if self.outline.lock().is_left && !self.is_pending(work) {
            self.finish(work, true).await;
        }
    }

    pub(super) async fn finish(&self, work: &mut Work, is_in_use: bool) {
        self.outline.lock().is_left = false;
        let why = work.fate.end().or(work.fate.last_failure()).unwrap_or(Error::WRITER_KILLED);
        if self.is_dirty() && is_in_use {
            if self.draft_table.outages.is_cut_off() {
                // The mount is ending under its writers, who may exit without hearing of that.
                work.intent = None;
            }
            work.upload.drain_if_short(self, &mut work.body).await;
            self.set_aside(work, why).await;
        } else if let Some(place) = self.place().filter(|_| !self.is_dirty()) {
            let stat = self.outline.lock().stat;
            self.draft_table.inodes.lock().retire(self.ino, place, stat);
        }
        work.fate.note_finished();
        Box::pin(self.declare_intent(work)).await;
        work.anchor = None;
        self.writers.lock().forget_mappers();
        work.demand.clear();
        self.leave_table();
        let lent = self.outline.lock().lent_inode.take();
        lent.inspect(|&it| self.draft_table.inodes.lock().take_back(it));
        work.body.reset(None);
        work.upload.restart(0);
        if let Some(claim) = work.claim.take() {
            drop(claim.release().await);
        }
        work.body.spool.settle_removals().await;
    }
}
