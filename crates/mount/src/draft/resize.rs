//! Changing a draft's length.
//!
//! A length means something only for the version that the draft follows. Most saves are refused if the file has another
//! by then. But a log's bytes go after those that others have added, and an unchanged draft is not saved at all. Either
//! would leave the file longer than was asked, so there the call itself has to meet the conflict.

use tidewater_client::{Located, RegionId, Version};

use super::following::version_of;
use super::outline::Unsaved;
use super::{Draft, Work};
use crate::caller::Caller;
use crate::error::{Error, Result};
use crate::inodes::Place;

/// The zeros that a truncation has added to a log, while that call saves them.
pub struct Padding {
    from: u64,
    /// What was unsaved without them.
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
        if is_log {
            self.settle_first(&mut work).await?;
            self.require_newest().await?;
        }
        let padding = Padding { from: self.size(), unsaved: self.outline.lock().unsaved };
        self.set_size(caller, &mut work, size).await?;
        if !is_log || size <= padding.from {
            return Ok(());
        }
        work.padding = Some(padding);
        let saved = self.sync_with(thread, &mut work).await;
        match (work.padding.take(), saved) {
            (None, _) => Err(Error::CONFLICT),
            // The zeros stay for a later save.
            (Some(_), Err(Error(libc::EROFS))) => Err(Error(libc::ETIMEDOUT)),
            (Some(_), saved) => saved,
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
    pub(super) async fn drop_padding(&self, work: &mut Work) -> Result<bool> {
        let Some(Padding { from, unsaved }) = work.padding.take() else { return Ok(false) };
        {
            let mut outline = self.outline.lock();
            (outline.stat.size, outline.unsaved) = (from, unsaved);
        }
        work.upload.touch(from);
        let dropped = async {
            self.renew_note(work).await?;
            work.body.resize(from).await
        };
        dropped.await.map(|()| true).map_err(|error| self.fail(work, error))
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
