//! What a lock needs of a draft: a file that all mounts agree on, and the newest version of it.

use tidewater_client::{Inode, Located, No};
use tidewater_protocol::{Access, Entry};

use super::{Base, Draft, Origin};
use crate::error::{Error, Result};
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

    /// Moves it to the newest version of its file, wherever that is by now, unless that would undo a write.
    /// Returns false if there is a newer one and it `may_move` not.
    pub async fn catch_up(&self, may_move: bool) -> Result<bool> {
        let mut work = self.work.lock().await;
        let (place, own, placed) = {
            let outline = self.outline.lock();
            (outline.place.clone(), outline.version(), outline.placed)
        };
        let (Some(place), Some(own)) = (place, own) else { return Ok(true) };
        let located = self.desk.locate(&place, placed, own.inode, None).await?;
        let mut outline = self.outline.lock();
        let is_busy = outline.has_unsaved_bytes() || work.unsettled.is_some();
        let Some(Located { found, is_in_place }) = located else {
            outline.is_displaced = outline.is_listed();
            return if outline.is_displaced && !is_busy { Err(Error::CONFLICT) } else { Ok(true) };
        };
        outline.is_displaced = !is_in_place;
        outline.is_claim_listed |= !is_in_place && matches!(outline.origin, Origin::Claimed(_));
        let Entry::File(file) = &found.value.entry else { return Ok(true) };
        if is_busy || own == file.version() {
            return Ok(true);
        }
        if may_move {
            outline.move_to(stat_of_found(&found), file);
            work.upload.restart(file.size());
            work.body.reset(Some(Base::Found(found.into())));
            work.claim = None;
        }
        Ok(may_move)
    }
}
