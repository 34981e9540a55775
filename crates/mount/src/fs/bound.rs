//! Opens and `stat` through a bind mount of one file.
//!
//! They come with no lookup, so no second walk can lead them to another inode. The bound inode itself therefore moves to the
//! newest version, and is lent to a draft for as long as that is open. It has one length and one set of pages, so an open
//! that needs it for something else meanwhile gets `ESTALE`.

use std::time::Instant;

use tidewater_client::{Kind, Located};
use tidewater_protocol::Entry;

use super::FileSystem;
use super::files::{opens_to_write, permissions_for};
use super::handover::{READER_GRACE, READER_POLL};
use super::names::unpack;
use crate::attributes::Attributes;
use crate::caller::Caller;
use crate::draft::{Base, Draft, Hold, Outline};
use crate::error::{Error, Result};
use crate::inodes::{Ino, Place, stat_of_found};

impl FileSystem {
    /// Moves a version's inode to the newest, for an open that has come with no lookup. Returns whether the kernel's length
    /// may be too short, as it also is after a draft that was not saved.
    pub(super) async fn refresh_unwalked(&self, caller: &Caller, ino: Ino) -> Result<bool> {
        // A descriptor that is opened again keeps its version.
        if self.open_inodes().contains(&ino) && !self.may_be_by_bind_mount(caller, ino).await? {
            return Ok(false);
        }
        let old = self.inode(ino)?;
        let Some(newest) = self.newest_of(ino).await? else { return Ok(false) };
        if !self.refresh_inode(ino, Some(&newest.found), |_| false).await? {
            return Err(Error::WALK_AGAIN);
        }
        Ok(old.bound.is_some() || self.inode(ino)?.stat.size > old.stat.size)
    }

    /// What a `stat` that has come with no lookup must show, if it has come through a bind mount.
    pub(super) async fn newest_by_bind_mount(
        &self,
        caller: &Caller,
        ino: Ino,
    ) -> Result<Option<Attributes>> {
        let inode = self.inode(ino)?;
        // Of a caller outside the mount's pid namespace no mounts can be seen, and its open files must answer `fstat`.
        if inode.stat.kind != Kind::File || (caller.thread == 0 && inode.is_in_use()) {
            return Ok(None);
        }
        let has_path = async || {
            let call = self.scout.call_of(caller).await?;
            Some(call.paths.first().is_some_and(|it| !it.is_empty()))
        };
        // Most of these calls are an open file's `fstat`, and the caller's table of mounts may be long.
        if has_path().await == Some(false) || !self.may_be_by_bind_mount(caller, ino).await? {
            return Ok(None);
        }
        if let Some(window) = caller.window() {
            window.once_asleep().await;
        }
        let has_path = has_path().await.or((!inode.is_in_use()).then_some(true));
        if has_path == Some(false) {
            return Ok(None);
        }
        let newest = match &inode.draft {
            Some(draft) => draft
                .newest()
                .await?
                .filter(|it| !(draft.stands_in_for(&it.found) && draft.is_kin(caller.thread))),
            None => self.newest_of(ino).await?,
        };
        let Some(Located { found, place }) = newest else { return Ok(None) };
        if has_path.is_none() && stat_of_found(&found).id != inode.attributes(ino).stat.id {
            // A `stat` is owed the rewrite, and an `fstat` the version that is open.
            return Err(Error::CONFLICT);
        }
        // This drops no page, but the kernel then shows the reply without taking its length for the inode's.
        self.drop_pages(ino, u64::MAX).await?;
        Ok(Some(Attributes { has_name: place.is_some(), ..Attributes::new(ino, unpack(found).0) }))
    }

    /// Only a bind mount and a descriptor's link in `/proc` lead to an inode with no lookup.
    pub(super) async fn may_be_by_bind_mount(&self, caller: &Caller, ino: Ino) -> Result<bool> {
        let inode = self.inode(ino)?;
        let is_listed = |it: Place| {
            self.draft_table.processes.may_have_bound(caller.thread, it.name.as_bytes())
        };
        // Once it has been lent, the kernel may list the bind mount under any name that the file has had since.
        let may_be_bound = || inode.bound.is_some() || inode.place.is_some_and(is_listed);
        if caller.walked.end == Some(ino) || !may_be_bound() {
            return Ok(false);
        }
        let call = self.scout.call_of(caller).await;
        Ok(!call.is_some_and(|it| it.paths.first().is_some_and(|it| names_descriptor(it))))
    }

    /// Begins a draft of the newest version, on the inode of a saved one.
    pub(super) async fn draft_on(&self, caller: &Caller, ino: Ino, flags: i32) -> Result<Hold> {
        self.client.catch_up().await?;
        let began = Instant::now();
        loop {
            if let Some(draft) = self.hold_for_open(caller, ino, flags).await? {
                return Ok(draft);
            }
            let Some(Located { found, place: Some((dir, name)) }) = self.newest_of(ino).await?
            else {
                return Err(Error::WALK_AGAIN);
            };
            let (place, own) = (Place { dir, name }, unpack(found).0.inode());
            let (stat, file) = match unpack(caller.client().lookup(&place).await?) {
                (stat, Some(file)) if (stat.kind, stat.inode()) == (Kind::File, own) => {
                    (stat, file)
                }
                _ => return Err(Error::WALK_AGAIN),
            };
            caller.require(stat.access, permissions_for(flags))?;
            self.outwait_readers(ino, |_| false).await;
            if self.draft_table.inodes.lock().reserve(ino, (&stat, &file)) {
                let base = Base::saved(file.version(), place.clone(), stat.as_of);
                base.pin(&self.client, file.id);
                let outline = Outline::of_saved_file(caller, place, stat, &file);
                let outline = Outline { lent_inode: Some(ino), ..outline };
                let draft =
                    Draft::begin(&self.draft_table, caller.thread, outline, Some(base), None);
                return self.show_draft(&draft).await.map(|()| draft);
            } else if began.elapsed() >= READER_GRACE && self.inode(ino)?.draft.is_none() {
                return Err(Error::WALK_AGAIN);
            }
            tokio::time::sleep(READER_POLL).await;
        }
    }

    /// Like [`FileSystem::hold_draft`]. A lent inode is reached by strangers too, so this checks what a lookup would have.
    pub(super) async fn hold_for_open(
        &self,
        caller: &Caller,
        ino: Ino,
        flags: i32,
    ) -> Result<Option<Hold>> {
        let is_lent = || {
            self.draft_table
                .inodes
                .lock()
                .get(ino)
                .is_ok_and(|it| it.bound.is_some() && it.draft.is_some())
        };
        let held = self.hold_draft(ino).await?;
        let Some(draft) = held.as_ref().filter(|_| is_lent()) else { return Ok(held) };
        if Box::pin(self.may_share(caller, draft, flags)).await? {
            return Ok(held);
        }
        // The kernel tells of a last close only after it has returned.
        draft.release().await;
        let began = Instant::now();
        while is_lent() && began.elapsed() < READER_GRACE {
            tokio::time::sleep(READER_POLL).await;
        }
        if is_lent() { Err(Error::WALK_AGAIN) } else { Ok(None) }
    }

    async fn may_share(&self, caller: &Caller, draft: &Draft, flags: i32) -> Result<bool> {
        let has_walked = caller.walked.end == Some(draft.ino);
        if !has_walked && !self.may_be_by_bind_mount(caller, draft.ino).await? {
            return Ok(true);
        }
        let Some(Located { found, .. }) = draft.newest().await? else { return Ok(false) };
        let Entry::File(file) = &found.value.entry else { return Ok(false) };
        caller.require(file.access, permissions_for(flags))?;
        draft.follow_for(None).await?;
        Ok(match opens_to_write(flags) {
            true => draft.is_shared_with(caller, flags, Some((found.time, file))),
            false => draft.stands_in_for(&found) && draft.is_kin(caller.thread),
        })
    }
}

fn names_descriptor(path: &[u8]) -> bool {
    matches!(
        path.split(|&byte| byte == b'/').collect::<Vec<_>>()[..],
        [b"", b"dev", b"stdin" | b"stdout" | b"stderr"]
            | [b"", b"dev", b"fd", _]
            | [b"", b"proc", _, b"fd", _]
            | [b"", b"proc", _, b"exe"]
    )
}
