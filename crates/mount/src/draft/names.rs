//! Who finds a draft under its name, and what happens to it when that name is moved or removed.

use std::sync::Arc;

use tidewater_client::{Kind, User};
use tidewater_protocol::{Entry, File};
use tokio::sync::MutexGuard;

use super::{Draft, Work};
use crate::error::Result;
use crate::inodes::Place;
use crate::procfs::Pid;

/// A draft that cannot be written or saved for now, because its name is being changed.
pub struct Frozen<'a> {
    pub draft: &'a Arc<Draft>,
    work: MutexGuard<'a, Work>,
}

impl Draft {
    pub fn is_listed(&self) -> bool {
        self.outline.lock().is_listed()
    }

    /// Whether the thread's process is one of the draft's writers, or descends from one.
    pub fn is_kin(&self, thread: Pid) -> bool {
        self.writers.lock().include_kin(thread)
    }

    /// Whether its writers should find it in place of `entry`, which the cluster has under its name. Once they
    /// have saved it they get the saved version, which can be cached and mapped.
    pub fn stands_in_for(&self, entry: &Entry) -> bool {
        let (Entry::File(file), outline) = (entry, self.outline.lock()) else { return false };
        let is_in_use = outline.is_reopened && outline.version() == Some(file.version());
        let is_same_file = file.contents.kind() == Kind::File && outline.is_of(file);
        is_same_file && (outline.unsaved.is_some() || is_in_use)
    }

    /// Whether an open to write shares this draft. `file` is what the name holds, if anything.
    pub fn is_shared_with(
        &self,
        thread: Pid,
        user: &User,
        flags: i32,
        file: Option<&File>,
    ) -> bool {
        let outline = self.outline.lock();
        if !file.map_or(!outline.is_listed(), |file| outline.is_of(file)) {
            return false;
        }
        let is_current = outline.unsaved.is_some()
            || flags & libc::O_TRUNC != 0
            || outline.version() == file.map(File::version);
        // It is saved with its first opener's rights, so another user's lines go by a draft of their own.
        let both_append =
            flags & libc::O_APPEND != 0 && outline.appends && outline.client.user().uid == user.uid;
        drop(outline);
        is_current && (both_append || self.is_kin(thread))
    }

    /// Freezes several drafts. The fixed order keeps two renames from waiting for each other.
    pub async fn freeze(drafts: &mut Vec<Arc<Draft>>) -> Vec<Frozen<'_>> {
        drafts.sort_by_key(|draft| draft.ino);
        drafts.dedup_by_key(|draft| draft.ino);
        let mut frozen = Vec::new();
        for draft in &*drafts {
            frozen.push(Frozen { draft, work: draft.work.lock().await });
        }
        frozen.retain(|it| it.work.failure.is_none());
        frozen
    }
}

impl Frozen<'_> {
    pub fn is_at(&self, place: &Place) -> bool {
        self.draft.place().as_ref() == Some(place)
    }

    pub async fn sync(&mut self, thread: Pid) -> Result<()> {
        self.draft.sync_with(thread, &mut self.work).await
    }

    pub fn move_to(&self, place: &Place) {
        self.draft.leave_table();
        self.draft.outline.lock().place = Some(place.clone());
        self.draft.desk.drafts.lock().insert(place.clone(), self.draft.clone());
    }

    /// Takes its name, so that it is never saved again. Returns whether its claim may have been listed.
    pub async fn unlink(&mut self) -> Result<bool> {
        self.draft.leave_table();
        self.draft.outline.lock().place = None;
        self.work.upload.restart(u64::MAX);
        match self.work.claim.take() {
            Some(claim) => Ok(!claim.release().await?),
            None => Ok(false),
        }
    }
}
