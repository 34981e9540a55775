//! Changing the attributes of a draft.
//!
//! A file that is not listed yet gets them with its first save, so that a publish is one log entry. One that
//! is listed gets them at once, with the rights of whoever changes them. Only its times wait for the bytes,
//! whose save would otherwise undo them.

use tidewater_client::{Change, InodeNumber, No, XattrChange, Xattrs};
use tidewater_protocol::Access;

use super::Draft;
use crate::caller::Caller;
use crate::error::{Error, Result};
use crate::inodes::Place;

impl Draft {
    pub async fn change(&self, caller: &Caller, change: &Change) -> Result<()> {
        let mut work = self.work.lock().await;
        let is_opener = self.outline.lock().client.user().uid == caller.user().uid;
        if !is_opener && !self.is_listed() && change.uid.or(change.gid).is_some() {
            // The opener's rights may not be enough for this, and the caller's must not be lent to the save.
            self.sync_with(caller.thread, &mut work).await?;
        }
        let times_wait = {
            let outline = self.outline.lock();
            outline.unsaved.is_some() && outline.stat.access.is_owned_by(outline.client.user())
        };
        let times = Change { mtime: change.mtime, atime: change.atime, ..Change::default() };
        let (now, mut later) = match times_wait {
            true => (Change { mtime: None, atime: None, ..*change }, times),
            false => (*change, Change::default()),
        };
        let change_listed = async |place: Place, number| {
            caller.client().change_file(place, number, now).await.map(drop)
        };
        if now != Change::default() && !self.change_if_listed(change_listed).await? {
            later = *change;
        }
        let mut outline = self.outline.lock();
        outline.show(caller, change)?;
        outline.defer(&later);
        Ok(())
    }

    pub fn xattrs(&self) -> Xattrs {
        self.outline.lock().xattrs.clone()
    }

    pub async fn change_xattr(&self, caller: &Caller, change: XattrChange) -> Result<()> {
        let _work = self.work.lock().await;
        caller.require(self.attributes().stat.access, Access::WRITE)?;
        let change_listed = async |place: Place, number| {
            caller.client().change_xattr(place, Some(number), change.clone()).await.map(drop)
        };
        if self.change_if_listed(change_listed).await? {
            self.show_xattr(&change);
        } else {
            let mut outline = self.outline.lock();
            outline.xattrs.apply(&change)?;
            outline.has_pending_xattrs = true;
        }
        Ok(())
    }

    /// Shows a change that the cluster has made. It checked that against attributes that may be newer than these.
    pub fn show_change(&self, caller: &Caller, change: &Change) {
        let _ = self.outline.lock().show(caller, change);
    }

    /// Like [`Draft::show_change`].
    pub fn show_xattr(&self, change: &XattrChange) {
        let _ = self.outline.lock().xattrs.apply(&XattrChange { expect: None, ..change.clone() });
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
            Err(error) if error.is(No::NotFound) && is_dirty => Ok(false),
            Err(error) if error.is(No::NotFound) => Err(Error::CONFLICT),
            changed => Ok(changed.map(|()| true)?),
        }
    }
}
