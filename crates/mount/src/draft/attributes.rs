//! Changing the attributes of a draft.
//!
//! A file that is not listed yet gets them with its first save, so that a publish is one log entry. One that
//! is listed gets them at once, with the rights of whoever changes them. Its times wait for the bytes,
//! whose save would otherwise undo them. So does what lets more users in, if the name still holds bytes that it is not meant for.
//! The save then leaves alone whatever another has set in the meantime.

use tidewater_client::{Change, FsError, InodeNumber, Opened, Time, XattrChange, Xattrs};
use tidewater_protocol::permissions::{changed_access, widens};
use tidewater_protocol::write::SetTime;
use tidewater_protocol::{Access, Entry, File};

use super::outline::opened;
use super::{Draft, Outline, Work};
use crate::caller::Caller;
use crate::error::{Error, Result};
use crate::inodes::Place;

impl Draft {
    pub async fn change(&self, caller: &Caller, change: &Change) -> Result<()> {
        let mut work = self.work.lock().await;
        self.settle_first(&mut work).await?;
        if !self.is_opened_by(caller) && !self.is_listed() && change.uid.or(change.gid).is_some() {
            changed_access(self.attributes().stat.access, caller.user(), change, false)?;
            // The opener's rights may not be enough for this, and the caller's must not be lent to the save.
            self.sync_with(caller.thread, &mut work).await?;
        }
        let narrowing = self.narrowing_only(caller, change, &mut work).await?;
        let times_wait = {
            let outline = self.outline.lock();
            outline.unsaved.is_some() && outline.stat.access.is_owned_by(outline.client.user())
        };
        let times = Change { mtime: change.mtime, atime: change.atime, ..Change::default() };
        let (now, mut later) = match narrowing {
            Some(narrowing) => (narrowing, *change),
            None if times_wait => (Change { mtime: None, atime: None, ..*change }, times),
            None => (*change, Change::default()),
        };
        let change_listed = async |place: Place, number| {
            let time = caller.guarded().change_file(place, number, now).await?;
            self.note_changed_at(time);
            let counts = &mut self.outline.lock().opened.access_changes;
            *counts = counts.map(|it| it.after(&now));
            Ok(())
        };
        // A `touch` must reach the entry at once, or the file could expire while a job has it mapped. Even a change of nothing
        // renews it. A writer that dates its own bytes, as `cp -p` does, is about to save them.
        let dates_own_bytes = matches!(change.mtime, Some(SetTime::To(_)))
            && self.writers.lock().rules.has_writes_of(caller.thread);
        let renews = times != Change::default() && !dates_own_bytes;
        if (renews || now != Change::default()) && !self.change_if_listed(change_listed).await? {
            later = *change;
        }
        {
            let mut outline = self.outline.lock();
            outline.show(caller, change)?;
            outline.keep_set_id_of(change);
            outline.defer(&later);
        }
        if later != Change::default() {
            self.writers.lock().deferred_by(caller.thread);
        }
        Ok(())
    }

    /// If `change` would open bytes that the draft replaces to more users, the part of it that need not wait for the save.
    async fn narrowing_only(
        &self,
        caller: &Caller,
        change: &Change,
        work: &mut Work,
    ) -> Result<Option<Change>> {
        if !change.touches_access() || !self.outline.lock().replaces_saved_bytes() {
            return Ok(None);
        }
        self.draft_table
            .client
            .sync()
            .await
            .map_err(|_| Error::unserved(self.draft_table.client.is_overloaded()))?;
        let Some(saved) = self.saved_access().await? else { return Ok(None) };
        let (new, may_wait) = {
            let Outline { stat, client, .. } = &*self.outline.lock();
            let by = |user| changed_access(stat.access, user, change, false);
            (by(caller.user())?, by(client.user()).is_ok())
        };
        if !widens(saved, new) {
            return Ok(None);
        }
        if !may_wait {
            // The save has only the opener's rights.
            return self.sync_with(caller.thread, work).await.map(|()| None);
        }
        let mode = Some(saved.mode & new.mode).filter(|&mode| mode != saved.mode);
        Ok(Some(Change { mode, ..Change::default() }))
    }

    /// Looks up the permissions that its file has now, if that is still under its name. The caller holds `work`.
    async fn saved_access(&self) -> Result<Option<Access>> {
        let Some(place) = self.place().filter(|_| self.is_listed()) else { return Ok(None) };
        let Some(found) = self.look_up(&place).await? else { return Ok(None) };
        let Entry::File(file) = &found.value.entry else { return Ok(None) };
        self.learn_access(file, found.time);
        let mut outline = self.outline.lock();
        if !outline.is_of(file) {
            return Ok(None);
        }
        if outline.replaces_saved_bytes() {
            outline.give_way_to(file);
        }
        Ok(Some(file.access))
    }

    /// Takes in what a lookup of its name has found.
    pub fn learn_access(&self, file: &File, time: Time) {
        self.outline.lock().learn_access(file, time);
    }

    /// The same for the date of the entry's last change.
    pub fn learn_ctime(&self, file: &File, ctime: tidewater_client::Date) {
        if self.unchanged_version() == Some(file.version()) {
            let own = &mut self.outline.lock().stat.ctime;
            *own = ctime.max(*own);
        }
    }

    pub(super) fn note_changed_at(&self, time: Time) {
        let as_of = &mut self.outline.lock().access_as_of;
        *as_of = as_of.map(|known| known.max(time));
    }

    /// Whether it is saved with the rights of the caller's user.
    pub fn is_opened_by(&self, caller: &Caller) -> bool {
        self.outline.lock().client.user().uid == caller.user().uid
    }

    /// Comes before its permissions are checked for `caller`. The draft is read and saved with its opener's rights,
    /// so for another user nothing but that check counts, and it must be of the real file.
    pub async fn prepare_for(&self, caller: &Caller) -> Result<()> {
        if self.is_opened_by(caller) {
            return Ok(());
        }
        let _work = self.work.lock().await;
        self.saved_access().await?;
        let mut outline = self.outline.lock();
        outline.opened.is_shared = true;
        outline.access_as_of.map(drop).ok_or(FsError::AccessDenied.into())
    }

    /// Makes the file that it now follows the one that was opened. This is for an open that has shown no other.
    pub fn open_anew(&self) {
        let mut outline = self.outline.lock();
        let Opened { is_shared, has_unprivileged_write, .. } = outline.opened;
        outline.opened = Opened { is_shared, has_unprivileged_write, ..opened(&outline.stat) };
    }

    /// Most libraries call `fstat` after each open, so that of an empty file counts only if it is surely new.
    pub fn note_stat(&self) {
        let mut outline = self.outline.lock();
        outline.is_date_shown = outline.stat.size > 0 || outline.is_exclusive;
    }

    pub fn xattrs(&self) -> Xattrs {
        self.outline.lock().xattrs.clone()
    }

    pub async fn change_xattr(&self, caller: &Caller, change: XattrChange) -> Result<()> {
        let mut work = self.work.lock().await;
        self.settle_first(&mut work).await?;
        caller.require(self.attributes().stat.access, Access::WRITE)?;
        let change_listed = async |place: Place, number| {
            caller.guarded().change_xattr(place, Some(number), change.clone()).await.map(drop)
        };
        // These describe the bytes that have yet to be saved. On the listed version they would be false, and the save
        // would take the digests for outdated. A log keeps its bytes.
        let is_s3 = tidewater_protocol::is_s3_xattr(&change.name);
        let describes_bytes =
            change.name == tidewater_protocol::DIGESTS_XATTR || (is_s3 && !self.is_log());
        let waits_for_save = describes_bytes && self.outline.lock().unsaved.is_some();
        if !waits_for_save && self.change_if_listed(change_listed).await? {
            self.show_xattr(&change);
        } else {
            let mut outline = self.outline.lock();
            outline.xattrs.apply_to_file(&change)?;
            outline.has_only_s3_xattrs =
                is_s3 && (outline.has_only_s3_xattrs || !outline.has_pending_xattrs);
            outline.has_pending_xattrs = true;
        }
        Ok(())
    }

    /// Shows a change that the cluster has made. It checked that against attributes that may be newer than these.
    pub fn show_change(&self, caller: &Caller, change: &Change, time: Time) {
        self.note_changed_at(time);
        let _ = self.outline.lock().show(caller, change);
    }

    /// Like [`Draft::show_change`].
    pub fn show_xattr(&self, change: &XattrChange) {
        let _ = self
            .outline
            .lock()
            .xattrs
            .apply_to_file(&XattrChange { expect: None, ..change.clone() });
    }

    /// Makes a change in the cluster. False if it has to be left to the next save.
    async fn change_if_listed<F: Future<Output = tidewater_client::Result<()>>>(
        &self,
        change: impl FnOnce(Place, InodeNumber) -> F,
    ) -> Result<bool> {
        let (place, version, is_dirty) = {
            let outline = self.outline.lock();
            let version = outline.version().filter(|_| outline.is_listed());
            (outline.place.clone(), version, outline.unsaved.is_some())
        };
        let Some((place, version)) = place.zip(version) else { return Ok(false) };
        match change(place, version.inode.number()).await {
            Err(error) if error.is(FsError::NotFound) && is_dirty => Ok(false),
            Err(error) if error.is(FsError::NotFound) => Err(Error::CONFLICT),
            changed => Ok(changed.map(|()| true)?),
        }
    }
}
