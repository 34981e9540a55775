//! What a lock needs of a draft: a file that all mounts agree on, and the newest version of it.

use std::time::Instant;

use tidewater_client::{Found, Inode, InodeNumber, Located, No, Timed};
use tidewater_protocol::{Access, Entry};

use super::{Base, Draft, Origin};
use crate::error::Result;
use crate::inodes::{Place, number_of, stat_of_found};
use crate::procfs::Pid;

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

    pub fn file_number(&self) -> InodeNumber {
        InodeNumber(number_of(&self.outline.lock().stat))
    }

    pub fn has_changes_of(&self, process: Pid, locked_at: Instant) -> bool {
        self.writers.lock().has_changes_of(process, locked_at)
    }

    /// The newest version of its file, wherever that is by now. Nothing if none is listed, or can be found.
    pub async fn newest(&self) -> Result<Option<Located>> {
        let (place, origin, time) = {
            let outline = self.outline.lock();
            (outline.place.clone(), outline.origin, outline.stat.as_of)
        };
        let Some(place) = place else { return Ok(None) };
        if let Origin::Saved(version) = origin {
            return self.desk.locate(&place, time, version.inode).await;
        }
        let is_own = |found: &Timed<Found>| matches!(&found.value.entry, Entry::File(file) if self.outline.lock().is_of(file));
        let found = self.look_up(&place).await?.filter(is_own);
        Ok(found.map(|found| Located { found, place: Some((place.dir, place.name)) }))
    }

    /// Moves it to the newest version of its file, unless that would undo a write. If that version cannot be found,
    /// its reads fail from now on. Returns whether the kernel's pages and length may be out of date.
    pub async fn catch_up(&self) -> Result<bool> {
        let mut work = self.work.lock().await;
        let Some(place) = self.place() else { return Ok(false) };
        let newest = self.newest().await?;
        let mut outline = self.outline.lock();
        let now_at = newest.as_ref().and_then(|it| it.place.clone());
        let is_in_place = now_at.is_some_and(|(dir, name)| Place { dir, name } == place);
        outline.is_displaced = outline.is_listed() && !is_in_place;
        if outline.has_unsaved_bytes() || work.unsettled.is_some() {
            return Ok(false);
        }
        work.is_outdated = outline.is_listed() && newest.is_none();
        let Some(Located { found, .. }) = newest else { return Ok(work.is_outdated) };
        let Entry::File(file) = &found.value.entry else { return Ok(false) };
        if outline.version() == Some(file.version()) {
            // A log takes in others' lines by itself, and does not tell the kernel.
            return Ok(outline.appends);
        }
        outline.move_to(stat_of_found(&found), file);
        work.body.reset(Some(Base::found(file.version(), place, found.clone())));
        work.upload.restart(file.size());
        work.claim = None;
        Ok(true)
    }
}
