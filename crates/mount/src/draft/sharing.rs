//! Drafts of linked files, which cannot be changed, and drafts that are copies of other files.

use std::ops::Range;

use tidewater_client::{Found, FsError, InodeNumber, Time, Timed, Version};
use tidewater_protocol::Entry;

use super::body::may_read;
use super::{Base, Draft, Frozen};
use crate::caller::Caller;
use crate::error::{Error, Result};
use crate::fs::Handle;
use crate::inodes::{Place, is_redacted, stat_of_found};

impl Draft {
    /// Comes before each change, with `work` held. Its save would be refused, but not every program hears of that.
    pub(super) async fn require_unlinked(&self) -> Result<()> {
        if !self.outline.lock().stat.is_linked {
            return Ok(());
        }
        let look = async {
            // Only the primary can say no to a write.
            self.draft_table.client.catch_up().await?;
            self.newest().await.map_err(|it| {
                if it == Error::OUT_OF_REACH {
                    Error::unserved(self.draft_table.client.is_overloaded())
                } else {
                    it
                }
            })
        };
        match Box::pin(look).await?.map(|it| it.found.value.entry) {
            Some(Entry::File(file)) if file.link.is_none() => {
                self.outline.lock().stat.is_linked = false
            }
            _ => return Err(FsError::Linked.into()),
        }
        Ok(())
    }

    /// Whether the name that it follows is known to have been removed. No end of a link lets it be saved after that.
    pub(super) async fn has_lost_its_name(&self) -> bool {
        self.newest().await.is_ok_and(|it| it.is_none_or(|it| it.place.is_none()))
    }

    /// This mount has moved a linked file's name `from` one place `to` another.
    pub fn note_moved_link(&self, from: &Place, to: &Place) {
        let names = &mut self.outline.lock().linked_to;
        names.iter_mut().filter(|it| *it == from).for_each(|it| it.clone_from(to));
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
        let is_shareable = file.records().next().is_some()
            && !is_redacted(file)
            && may_read(self.outline.lock().client.user(), file.access);
        let goes_on = range.start == self.size()
            && (range.start == 0 || work.body.original() == Some(version));
        let is_untroubled = work.unsettled.is_none()
            && work.fate.last_failure().is_none()
            && work.fate.refused_write().is_none();
        let may_share =
            is_shareable && goes_on && is_untroubled && !range.is_empty() && !self.is_log();
        let target = self.place().filter(|_| may_share).ok_or(Error::COPY_BY_HAND)?;
        // A write knows what to do in an outage.
        self.draft_table
            .forecast
            .require_primary(target.dir)
            .await
            .map_err(|_| Error::COPY_BY_HAND)?;
        self.admit_write(&mut work, thread, handle).await?;
        self.foresee_copy(&mut work, range.end).await?;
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
            outline.stat.is_linked = true;
            outline.linked_to.retain(|it| it != to);
            outline.linked_to.push(to.clone());
        }
    }

    /// Its name has been taken from its file, which has others. A link and an unlink are a rename, so it goes on under the
    /// last name that this mount has linked it to. If it has only others, which are not known here, its writes go on failing.
    /// The new name's version at that `time` stands for the `last` under the old one, and for no earlier one.
    pub(super) async fn outlives_name(&mut self, last: Version, time: Time) -> bool {
        let draft = self.draft;
        draft.outline.lock().stat.is_linked = true;
        let names = draft.outline.lock().linked_to.clone();
        for place in names.into_iter().rev() {
            if let Ok(Some(found)) = draft.look_up(&place).await
                && let Entry::File(entry) = &found.value.entry
                && self.is_of(Some(entry.inode().number()))
            {
                draft.move_to(&place);
                if draft.unchanged_version() == Some(last) && found.value.since <= time {
                    draft.outline.lock().move_to(stat_of_found(&found), entry);
                    self.work.upload.restart(entry.size());
                    self.work.body.reset(Some(Base::found(entry.version(), place, found.clone())));
                }
                return true;
            }
        }
        if !draft.is_dirty() {
            return false;
        }
        // Without this its changes would vanish in silence, though the file lives on.
        draft.fail(&mut self.work, FsError::Linked.into());
        draft.keep_pending(&mut self.work).await;
        draft.finish_if_left(&mut self.work).await;
        true
    }
}
