//! What a lock needs of a draft: a file that all mounts agree on, and the newest version of it.

use tidewater_client::{Inode, No};
use tidewater_protocol::{Access, Entry};

use super::{Base, Draft, Origin};
use crate::error::Result;
use crate::inodes::{Place, stat_of_found};

impl Draft {
    /// The file that a lock on this draft is for. Nothing if it never had a name in the cluster, and never will.
    ///
    /// Two opens of a free name make two drafts. So the first to lock claims the name, which lists nothing
    /// unless another comes, and that other then takes the file that the claim has become.
    pub async fn identify(&self) -> Result<Option<Inode>> {
        let mut work = self.work.lock().await;
        work.require_sound()?;
        loop {
            let (version, client, mode, key) = {
                let outline = self.outline.lock();
                (outline.version(), outline.client.clone(), outline.stat.access.mode, outline.key)
            };
            let (None, Some(place)) = (version, self.place()) else {
                return Ok(version.map(|version| version.inode));
            };
            if self.desk.locks.are_local || work.unsettled.is_some() {
                self.save(&mut work).await?;
                continue;
            }
            match client.claim_with(&place, mode, key).await {
                Ok(claim) => {
                    self.outline.lock().follow(Origin::Claimed(claim.version()));
                    work.claim = Some(claim);
                }
                Err(error) if error.is(No::Exists) => self.adopt(&place).await?,
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// Makes it a draft of the file that another has created at `place`, as that was while still empty.
    async fn adopt(&self, place: &Place) -> Result<()> {
        let Some(found) = self.look_up(place).await? else { return Ok(()) };
        let Entry::File(file) = found.value.entry else { return Err(No::IsDirectory.into()) };
        if !file.access.allows(self.outline.lock().client.user(), Access::WRITE) {
            return Err(No::AccessDenied.into());
        }
        self.outline.lock().adopt(&file);
        Ok(())
    }

    /// Moves it to the newest version of its file, unless that would undo a write. Returns false if there is a
    /// newer one and it `may_move` not.
    pub async fn catch_up(&self, may_move: bool) -> Result<bool> {
        let mut work = self.work.lock().await;
        let Some(place) = self.place() else { return Ok(true) };
        let found = self.look_up(&place).await?;
        let mut outline = self.outline.lock();
        let newest = found.as_ref().and_then(|found| match &found.value.entry {
            Entry::File(file) if outline.is_of(file) => Some((stat_of_found(found), file)),
            _ => None,
        });
        outline.is_displaced = outline.is_listed() && newest.is_none();
        let Some((stat, file)) = newest else { return Ok(true) };
        let is_busy = outline.has_unsaved_bytes() || work.unsettled.is_some();
        if is_busy || outline.version() == Some(file.version()) {
            return Ok(true);
        }
        if may_move {
            outline.move_to(stat, file);
            work.body.reset(Some(Base { version: file.version(), place, time: stat.as_of }));
            work.upload.restart(file.size());
            work.claim = None;
        }
        Ok(may_move)
    }
}
