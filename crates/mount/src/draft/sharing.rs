//! Drafts of linked files, which cannot be changed, and drafts that are copies of other files.

use std::ops::Range;

use tidewater_client::{Found, FsError, InodeNumber, Time, Timed};
use tidewater_protocol::Entry;

use super::body::may_read;
use super::{Base, Draft, Frozen, Work};
use crate::caller::Caller;
use crate::close::require_seen;
use crate::error::{Error, Result};
use crate::fs::Handle;
use crate::inodes::{Place, is_veiled, stat_of_found};

impl Draft {
    /// Comes before each change, with `work` held. Its save would be refused, but not every program hears of that.
    pub(super) async fn require_unlinked(&self) -> Result<()> {
        if !self.outline.lock().stat.is_linked {
            return Ok(());
        }
        let look = async {
            // Only the primary can say no to a write.
            self.desk.client.catch_up().await?;
            self.newest()
                .await
                .map_err(|it| if it == Error::OUT_OF_REACH { Error(libc::EROFS) } else { it })
        };
        match Box::pin(look).await?.map(|it| it.found.value.entry) {
            Some(Entry::File(file)) if file.link.is_none() => {
                self.outline.lock().stat.is_linked = false
            }
            _ => return Err(FsError::Linked.into()),
        }
        Ok(())
    }

    /// A log may lack lines. Other output must not pass for whole, so its draft ends.
    pub(super) async fn require_unlinked_for_write(&self, work: &mut Work) -> Result<()> {
        self.require_unlinked().await.map_err(|error| {
            let is_stream = self.writers.lock().rules.has_stream();
            if is_stream && !self.is_log() { self.fail(work, error) } else { error }
        })
    }

    /// A link has overtaken a log's unsaved lines. They become an unfinished version, and the log goes on without them
    /// once it has one name again.
    pub(super) async fn set_lines_aside(&self, work: &mut Work) {
        if self.move_to_newest(work, true).await.is_ok() && !self.is_dirty() {
            self.readers.lock().settle(false);
            self.outline.lock().is_overtaken = true;
        }
    }

    /// Like a write at its end of that `range` of an original, but the bytes stay in the cluster and the save shares them.
    /// The original becomes the draft's base, so there can be only one.
    pub async fn share(
        &self,
        caller: &Caller,
        handle: Handle,
        (place, found): (Place, Timed<Found>),
        range: Range<u64>,
    ) -> Result<u32> {
        let Entry::File(file) = &found.value.entry else { return Err(Error::COPY_BY_HAND) };
        let (version, thread) = (file.version(), caller.thread);
        let range = range.start
            ..range.end.min(version.size).min(range.start.saturating_add(i32::MAX as u64));
        let mut work = self.work.lock().await;
        work.require_sound()?;
        self.require_unlinked_for_write(&mut work).await?;
        let is_shareable = file.records().next().is_some()
            && !is_veiled(file)
            && may_read(self.outline.lock().client.user(), file.access);
        let goes_on = range.start == self.size()
            && (range.start == 0 || work.body.original() == Some(version));
        let is_untroubled =
            work.unsettled.is_none() && work.last_failure.is_none() && work.refused_write.is_none();
        let may_share =
            is_shareable && goes_on && is_untroubled && !range.is_empty() && !self.is_log();
        let target = self.place().filter(|_| may_share).ok_or(Error::COPY_BY_HAND)?;
        // A write knows what to do in an outage.
        self.desk.forecast.require_primary(target.dir).await.map_err(|_| Error::COPY_BY_HAND)?;
        self.guard_write(&mut work, thread).await?;
        let admitted = self.writers.lock().written_by(thread, handle);
        require_seen(thread).and(admitted).map_err(|error| self.fail(&mut work, error))?;
        self.foresee_copy(&mut work, target.dir, range.end).await?;
        if range.start == 0 {
            work.body.begin_copy(Base::found(version, place, found));
        }
        work.body.keep_of_original(range.clone());
        work.upload.restart(range.end);
        let mut outline = self.outline.lock();
        outline.own_end = Some(range.end);
        outline.modified(caller, range.start, range.end, false);
        Ok((range.end - range.start) as u32)
    }
}

impl Frozen<'_> {
    /// This mount has given the `file` the further name `to`, at `time`.
    pub fn note_link(&mut self, file: Option<InodeNumber>, to: &Place, time: Time) {
        if self.is_of(file) {
            self.draft.note_changed_at(time);
            let mut outline = self.draft.outline.lock();
            (outline.stat.is_linked, outline.linked_to) = (true, Some(to.clone()));
        }
    }

    /// Its name has been taken from the `file`. A link and an unlink are a rename, so it goes on under the name that this
    /// mount has linked it to. If it is linked to others, which are not known here, its writes go on failing.
    pub(super) async fn outlives_name(&mut self, file: Option<InodeNumber>) -> bool {
        let (draft, is_its_own) = (self.draft, self.is_of(file));
        let other = {
            let mut outline = draft.outline.lock();
            if !is_its_own || !outline.stat.is_linked {
                return false;
            }
            outline.linked_to.take()
        };
        if draft.is_dirty() {
            // Without this its changes would vanish in silence, though the file lives on.
            draft.fail(&mut self.work, FsError::Linked.into());
        } else if let Some(place) = other
            && let Ok(Some(found)) = draft.look_up(&place).await
            && let Entry::File(entry) = &found.value.entry
            && Some(entry.inode().number()) == file
        {
            draft.move_to(&place);
            draft.outline.lock().move_to(stat_of_found(&found), entry);
            self.work.upload.restart(entry.size());
            self.work.body.reset(Some(Base::found(entry.version(), place, found.clone())));
        } else {
            return false;
        }
        true
    }
}
