//! Changing a draft's length.
//!
//! A length means something only for the version that the draft follows. Most saves are refused if the file has another
//! by then. But a log's bytes go after those that others have added, and an unchanged draft is not saved at all. Either
//! would leave the file longer than was asked, so there the call itself has to meet the conflict.

use tidewater_client::{Located, Version};

use super::backing::Backings;
use super::following::version_of;
use super::outline::Unsaved;
use super::spool::Spool;
use super::{Base, Draft, Work};
use crate::caller::Caller;
use crate::error::{Error, Result};
use crate::inodes::Place;
use crate::procfs::Pid;

/// What a log was before a truncation, while that call saves it.
pub struct Undo {
    size: u64,
    unsaved: Option<Unsaved>,
    /// How many saved bytes it kept, and its spool, if the truncation leaves nothing of that.
    cut_off: Option<(u64, Spool, Backings)>,
}

impl Draft {
    /// Gives its file the length `size`, or fails. Only after `ETIMEDOUT` may that have changed anything.
    pub async fn truncate(&self, caller: &Caller, size: u64) -> Result<()> {
        let (thread, mut work) = (caller.thread, self.work.lock().await);
        work.require_sound()?;
        if size == self.size() && !self.is_dirty() {
            return self.require_true_size().await;
        }
        self.require_unlinked().await?;
        let file = self.writers.lock().file;
        let is_log = self.place().is_some()
            && ((self.is_log() && !self.is_private_rewrite())
                || self.draft_table.processes.is_stderr(thread, file));
        if !is_log || !self.prepare_log(thread, &mut work, size).await? {
            let shrinks = size < self.size();
            self.set_size(caller, &mut work, size).await?;
            if shrinks && work.body.spool.note_outlives().is_some() {
                Box::pin(self.renew_note(&mut work)).await?;
                Box::pin(self.declare_intent(&mut work)).await;
            }
            return Ok(());
        }
        let saved = self.save_size(caller, &mut work, size).await;
        let is_refused = saved.is_err() && work.unsettled.is_none() && !work.fate.has_ended();
        if is_refused && self.undo_truncation(&mut work).await? {
            if !self.is_dirty() {
                work.fate.note_save(Ok(()));
            }
            Box::pin(self.declare_intent(&mut work)).await;
            return saved;
        }
        work.undo.take().map_or(Err(Error::CONFLICT), |_| saved)
    }

    /// Truncates a log and saves it. If the outcome is unknown, the truncation must not end the log later either.
    async fn save_size(&self, caller: &Caller, work: &mut Work, size: u64) -> Result<()> {
        let (unsaved, has_only_lines) = {
            let outline = self.outline.lock();
            (outline.unsaved, outline.only_grows() || outline.may_yield())
        };
        let (body, empty) = (&mut work.body, Spool::new(self.draft_table.room.clone()));
        let cut_off = (size <= body.kept).then(|| {
            (
                body.kept,
                std::mem::replace(&mut body.spool, empty),
                std::mem::take(&mut body.backing),
            )
        });
        work.undo = Some(Undo { size: self.size(), unsaved, cut_off });
        self.set_size(caller, work, size).await?;
        self.outline.lock().let_yield(has_only_lines);
        if let Some((kept, mut spool, backing)) =
            work.undo.as_mut().and_then(|it| it.cut_off.take())
        {
            let moved = self.take_note_from(work, &mut spool).await;
            work.undo.as_mut().expect("it was there a moment ago").cut_off =
                Some((kept, spool, backing));
            moved?;
        }
        self.sync_with(caller.thread, work).await
    }

    /// Comes before a log's truncation to `size`, and returns whether that call is to save it. Two machines' zeros would
    /// add up. And if a later save of a shorter version were overtaken, the log would end for all who append to it.
    async fn prepare_log(&self, thread: Pid, work: &mut Work, size: u64) -> Result<bool> {
        self.settle_first(work).await?;
        self.require_newest().await?;
        let (old, cuts_saved_bytes) = {
            let outline = self.outline.lock();
            (
                outline.stat.size,
                outline.may_yield() || (size < outline.saved_len && !outline.overwrites()),
            )
        };
        if !cuts_saved_bytes && size <= old {
            return Ok(false);
        }
        // If the truncation is given up, so is all that is unsaved before its length.
        match self.sync_with(thread, work).await {
            Ok(()) if self.size() == old => Ok(true),
            Ok(()) => Err(Error::CONFLICT),
            // A full cluster or quota must not keep a log from being emptied.
            Err(Error(libc::ENOSPC | libc::EDQUOT)) if size <= work.body.kept => Ok(true),
            Err(error) => Err(error),
        }
    }

    /// Makes it at least `size` bytes long.
    pub async fn allocate(&self, caller: &Caller, size: u64) -> Result<()> {
        let mut work = self.work.lock().await;
        work.require_sound()?;
        self.require_unlinked().await?;
        self.set_size(caller, &mut work, size.max(self.size())).await
    }

    async fn set_size(&self, caller: &Caller, work: &mut Work, size: u64) -> Result<()> {
        let (thread, old) = (caller.thread, self.size());
        if size > old {
            self.foresee_growth(work, size).await?;
        }
        // The size that it asks for may be another's unsaved change, which its close must then save.
        if size != old || self.is_dirty() {
            let is_streamed = self.is_log() && !self.is_private_rewrite();
            self.writers.lock().resized_by(thread, is_streamed)?;
        }
        if size != old {
            self.guard_change(work, thread);
            if size < work.body.kept {
                self.prepare_rewrite(&mut work.body);
            }
            work.body.resize(size).await?;
            if size < old {
                work.demand.clear();
            }
            work.upload.resized(size);
            // Those zeros are right now. And the kernel could not drop a changed page before this call has returned.
            self.readers.lock().keep_zeros_from(old);
            if size == 0 {
                work.output.forget_refusals();
            }
            let (is_log, mut outline) = (self.is_log(), self.outline.lock());
            outline.note_hole(size, is_log);
            work.output.has_emptied_marked |= size == 0 && outline.was_cut_short;
            outline.modified(caller, size.min(old), size, false);
        }
        Box::pin(self.declare_intent(work)).await;
        Ok(())
    }

    /// A save has been refused. Takes back the truncation that is being saved, if any, and returns whether it has.
    pub(super) async fn undo_truncation(&self, work: &mut Work) -> Result<bool> {
        let Some(Undo { size, unsaved, cut_off }) = work.undo.take() else { return Ok(false) };
        work.output.has_emptied_marked = false;
        let lost_base = {
            let mut outline = self.outline.lock();
            let version = outline.version().filter(|_| outline.stat.size < size);
            (outline.stat.size, outline.unsaved) = (size, unsaved);
            version
                .zip(outline.place.clone())
                .map(|(it, at)| Base::saved(it, at, outline.stat.as_of))
        };
        work.upload.resized(size);
        let undone = async {
            if let Some(cut_off) = cut_off {
                work.body.spool.drop_note().await?;
                (work.body.kept, work.body.spool, work.body.backing) = cut_off;
                self.note_ahead(work).await;
                return Ok(());
            }
            self.renew_note(work).await?;
            if lost_base.is_some() {
                work.body.reset(lost_base);
            }
            work.body.resize(size).await
        };
        undone.await.map(|()| true).map_err(|error| self.fail(work, error))
    }

    /// Fails if the file has another length than the draft.
    async fn require_true_size(&self) -> Result<()> {
        match self.find_newest().await? {
            Some((newest, _)) if newest.size != self.size() => Err(Error::CONFLICT),
            _ => Ok(()),
        }
    }

    /// Fails if a log's next save would meet contents that it has not seen. Otherwise it follows its file's moves.
    async fn require_newest(&self) -> Result<()> {
        let Some((newest, place)) = self.find_newest().await? else { return Ok(()) };
        let seen = {
            let outline = self.outline.lock();
            if outline.overwrites() { outline.truncated } else { outline.version() }
        };
        let contents = |it: Version| (it.size > 0).then_some((it.id, it.size));
        if contents(newest) != seen.and_then(contents) {
            return Err(Error::CONFLICT);
        }
        if self.place().as_ref() != Some(&place) {
            self.move_to(&place);
        }
        Ok(())
    }

    /// The version that a save would meet in the primary, and where.
    pub(super) async fn find_newest(&self) -> Result<Option<(Version, Place)>> {
        let (client, Some(place)) = (&self.draft_table.client, self.place()) else {
            return Ok(None);
        };
        let find = async {
            if client.must_catch_up() {
                client.sync().await?;
            }
            if self.outline.lock().overwrites() {
                return Ok(self.look_up(&place).await?.zip(Some(place.clone())));
            }
            let Some(Located { found, place }) = self.newest().await? else { return Ok(None) };
            Ok(place.map(|(dir, name)| (found, Place { dir, name })))
        };
        let found = tokio::select! {
            found = find => found,
            error = self.draft_table.until_outage(place.dir) => Err(error.into()),
        };
        match found {
            Err(Error::OUT_OF_REACH) => {
                Err(Error::unserved(self.draft_table.client.is_overloaded()))
            }
            found => Ok(found?.and_then(|(found, place)| Some((version_of(&found)?, place)))),
        }
    }
}
