//! Changing a draft's length.
//!
//! A length means something only for the version that the draft follows. Most saves are refused if the file has another
//! by then. But a log's bytes go after those that others have added, and an unchanged draft is not saved at all. Either
//! would leave the file longer than was asked, so there the call itself has to meet the conflict.

use tidewater_client::{Located, RegionId, Version};

use super::following::version_of;
use super::outline::Unsaved;
use super::{Base, Draft, Work};
use crate::caller::Caller;
use crate::error::{Error, Result};
use crate::inodes::Place;
use crate::procfs::Pid;

/// What a log was before a truncation, while that call saves it.
pub struct Undo {
    size: u64,
    /// Nothing if the truncation has shortened it.
    unsaved: Option<Unsaved>,
}

impl Draft {
    /// Gives its file the length `size`, or fails with a conflict and changes nothing.
    pub async fn truncate(&self, caller: &Caller, size: u64) -> Result<()> {
        let (thread, mut work) = (caller.thread, self.work.lock().await);
        work.require_sound()?;
        if size == self.size() && !self.is_dirty() {
            return self.require_true_size().await;
        }
        let file = self.writers.lock().file;
        let is_log = self.place().is_some()
            && (self.is_log() || self.desk.processes.is_stderr(thread, file));
        if !is_log || !self.prepare_log(thread, &mut work, size).await? {
            return self.set_size(caller, &mut work, size).await;
        }
        let undo = Undo { size: self.size(), unsaved: self.outline.lock().unsaved };
        self.set_size(caller, &mut work, size).await?;
        work.undo = Some(undo);
        let saved = self.sync_with(thread, &mut work).await;
        match (work.undo.take(), saved) {
            (None, _) => Err(Error::CONFLICT),
            // The change stays for a later save.
            (Some(_), Err(Error(libc::EROFS))) => Err(Error(libc::ETIMEDOUT)),
            (Some(_), saved) => saved,
        }
    }

    /// Comes before a log's truncation to `size`, and returns whether that call is to save it. Two machines' zeros would
    /// add up. And if a later save of a shorter version were overtaken, the log would end for all who append to it.
    async fn prepare_log(&self, thread: Pid, work: &mut Work, size: u64) -> Result<bool> {
        self.settle_first(work).await?;
        self.require_newest().await?;
        let (old, cuts_saved_bytes) = {
            let outline = self.outline.lock();
            (outline.stat.size, size < outline.saved_len && !outline.overwrites())
        };
        if !cuts_saved_bytes {
            return Ok(size > old);
        }
        // Unsaved lines could not be brought back.
        match self.sync_with(thread, work).await {
            Ok(()) if self.size() == old => Ok(true),
            Ok(()) => Err(Error::CONFLICT),
            // A full cluster must not keep a log from being emptied.
            Err(Error(libc::ENOSPC)) => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// Makes it at least `size` bytes long.
    pub async fn allocate(&self, caller: &Caller, size: u64) -> Result<()> {
        let mut work = self.work.lock().await;
        work.require_sound()?;
        self.set_size(caller, &mut work, size.max(self.size())).await
    }

    async fn set_size(&self, caller: &Caller, work: &mut Work, size: u64) -> Result<()> {
        let (thread, old) = (caller.thread, self.size());
        // The size that it asks for may be another's unsaved change, which its close must then save.
        if size != old || self.is_dirty() {
            self.writers.lock().written_by(thread, false)?;
        }
        if size != old {
            self.guard_change(work, thread);
            if size < work.body.kept {
                self.prepare_rewrite(&mut work.body);
            }
            work.body.resize(size).await?;
            work.upload.touch(size);
            work.lines.forget();
            self.outline.lock().modified(caller, size.min(old), size, false);
        }
        Ok(())
    }

    /// Another's save has come first. Takes back the truncation that is being saved, if any, and returns whether it has.
    pub(super) async fn undo_truncation(&self, work: &mut Work, place: &Place) -> Result<bool> {
        let Some(Undo { size, unsaved }) = work.undo.take() else { return Ok(false) };
        let lost_base = {
            let mut outline = self.outline.lock();
            let version = outline.version().filter(|_| outline.stat.size < size);
            (outline.stat.size, outline.unsaved) = (size, unsaved);
            version.map(|it| Base::saved(it, place.clone(), outline.stat.as_of))
        };
        work.upload.touch(size);
        let undone = async {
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
    async fn find_newest(&self) -> Result<Option<(Version, Place)>> {
        let (client, Some(place)) = (&self.desk.client, self.place()) else { return Ok(None) };
        let find = async {
            if client.region() != RegionId::PRIMARY {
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
            error = self.desk.until_outage(place.dir) => Err(error.into()),
        };
        match found {
            Err(Error::OUT_OF_REACH) => Err(Error(libc::EROFS)),
            found => Ok(found?.and_then(|(found, place)| Some((version_of(&found)?, place)))),
        }
    }
}
