//! Finding, making, removing and moving entries.

use std::sync::Arc;

use bytes::Bytes;
use tidewater_client::{Found, Id, Listed, No, Special, Stat, Timed};
use tidewater_protocol::permissions::check_sticky;
use tidewater_protocol::{Contents, Entry};

use super::FileSystem;
use crate::attributes::Attributes;
use crate::caller::Caller;
use crate::draft::Draft;
use crate::error::{Error, Result};
use crate::inodes::{Ino, Place, number_of, stat_of};
use crate::process::Pid;
use crate::scout::Trail;

/// What a caller means by a name that it removes or moves.
struct Meant {
    drafts: Vec<Arc<Draft>>,
    /// Whether it means what the cluster has under the name too.
    saved: bool,
}

impl FileSystem {
    pub async fn lookup(
        &self,
        caller: &Caller,
        parent: Ino,
        place: Result<Place>,
    ) -> Result<Attributes> {
        let (last, trail) = (self.sightings.take(caller.thread), self.scout.take(caller.thread));
        let place = place?;
        let found = self.find(caller, trail, parent, place.clone()).await;
        let number = found.as_ref().ok().map(|found| number_of(found.stat.id));
        if self.sightings.admit(caller.thread, last.as_ref(), (parent, place), number) {
            return found;
        }
        self.scout.take(caller.thread);
        self.inodes.lock().forget(found?.ino, 1);
        Err(Error::WALK_AGAIN)
    }

    /// Drops what a thread's lookups have left behind.
    pub fn end_walk(&self, thread: Pid) {
        self.sightings.take(thread);
        self.scout.take(thread);
    }

    async fn find(
        &self,
        caller: &Caller,
        trail: Option<Trail>,
        parent: Ino,
        place: Place,
    ) -> Result<Attributes> {
        if let Some(draft) = self.detours.at(caller.thread, &place) {
            return Ok(self.inodes.lock().found_draft(&draft));
        }
        // A draft that is saved during the lookup is in the table now, or in the answer.
        let draft = self.desk.drafts.lock().at(&place).pop();
        let answer = match self.scout.answer(caller, trail, &place, &self.changes).await {
            Some(answer) => answer.map_err(Into::into),
            None => caller.client().lookup(&place).await,
        };
        let found = match (answer, draft) {
            (Err(error), Some(draft)) if error.is(No::NotFound) => {
                return Ok(self.inodes.lock().found_draft(&draft));
            }
            (found, _) => found.inspect_err(|_| drop(self.detours.end(caller.thread)))?,
        };
        let (stat, contents) = unpack(found);
        let attributes = self.inodes.lock().looked_up(parent, place, stat, contents);
        let attributes = self.introduce(attributes).await;
        let admitted = self.require_no_watch(caller, attributes).await;
        admitted.inspect_err(|_| self.inodes.lock().forget(attributes.ino, 1))?;
        Ok(attributes)
    }

    /// Reads a directory's attributes the first time that it is found, so that those who ask the
    /// kernel for whatever it has get true ones.
    async fn introduce(&self, found: Attributes) -> Attributes {
        let is_new = || self.inodes.lock().get(found.ino).is_ok_and(|it| it.read_at.is_none());
        if matches!(found.stat.id, Id::Directory(_)) && is_new() {
            return self.attributes(found.ino).await.unwrap_or(found);
        }
        found
    }

    /// What a file holds. A lookup brought that, unless the inode came from a draft.
    pub(super) async fn contents(&self, caller: &Caller, ino: Ino) -> Result<Contents> {
        let inode = self.inode(ino)?;
        if let Some(contents) = inode.contents {
            return Ok(contents);
        }
        let found = caller.client().lookup(inode.place.ok_or(Error::WALK_AGAIN)?).await?;
        match found.value.entry {
            Entry::File(file) if Id::File(file.id) == inode.stat.id => Ok(file.contents),
            _ => Err(Error::WALK_AGAIN),
        }
    }

    pub async fn read_link(&self, caller: &Caller, ino: Ino) -> Result<Bytes> {
        match self.contents(caller, ino).await? {
            Contents::Symlink(target) => Ok(target),
            _ => Err(No::Invalid.into()),
        }
    }

    pub async fn make_dir(
        &self,
        caller: &Caller,
        parent: Ino,
        place: Place,
        mode: u16,
    ) -> Result<Attributes> {
        let made = caller.client().make_dir(&place, mode).await?;
        self.changes.note(&place);
        let stat = stat_of(Listed::Directory(made.value), made.time);
        Ok(self.inodes.lock().looked_up(parent, place, stat, None))
    }

    pub async fn symlink(
        &self,
        caller: &Caller,
        place: Place,
        target: &[u8],
    ) -> Result<Attributes> {
        let made = caller.client().symlink(target, &place).await?;
        self.find_made(caller, place, made).await
    }

    /// Makes a special file, or an empty regular one.
    pub async fn make_node(
        &self,
        caller: &Caller,
        place: Place,
        special: Option<Special>,
        mode: u16,
    ) -> Result<Attributes> {
        let made = if let Some(special) = special {
            caller.client().make_special(&place, special, mode).await?
        } else {
            let mut writer = caller.client().create(&place).await?;
            writer.set_mode(mode);
            writer.close().await?
        };
        self.find_made(caller, place, made).await
    }

    /// Looks at the time of the save, since the name may lead elsewhere by now.
    async fn find_made<T>(&self, caller: &Caller, at: Place, made: Timed<T>) -> Result<Attributes> {
        self.changes.note(&at);
        let (stat, contents) = unpack(caller.client().at(made.time).lookup(&at).await?);
        Ok(self.inodes.lock().found(at, stat, contents))
    }

    pub async fn remove(&self, caller: &Caller, parent: Ino, place: &Place) -> Result<()> {
        let Meant { drafts, mut saved } = self.meant(caller, parent, place).await?;
        for draft in drafts {
            saved |= !draft.unlink().await;
        }
        if saved { self.remove_saved(caller, place).await } else { Ok(()) }
    }

    async fn remove_saved(&self, caller: &Caller, place: &Place) -> Result<()> {
        let time = caller.client().remove(place).await?;
        self.inodes.lock().removed(place, time, self.client.date_of(time));
        Ok(())
    }

    pub async fn remove_dir(&self, caller: &Caller, place: &Place) -> Result<()> {
        self.require_no_drafts_within(place)?;
        let time = caller.client().remove_dir(place).await?;
        self.inodes.lock().removed(place, time, self.client.date_of(time));
        Ok(())
    }

    /// Each end is a directory's inode, and a place in it.
    pub async fn rename(
        &self,
        caller: &Caller,
        (source, from): (Ino, Place),
        (target, to): (Ino, Place),
        replace: bool,
    ) -> Result<()> {
        self.require_no_drafts_within(&to)?;
        let moving = self.meant(caller, source, &from).await?;
        let replaced = self.meant(caller, target, &to).await?.drafts;
        let mut moved_a_draft = false;
        for draft in moving.drafts {
            self.require_writable(caller, target).await?;
            moved_a_draft |= draft.rename(caller, &to, replace).await?;
        }
        if !moved_a_draft {
            let time = match replace {
                true => caller.client().rename(&from, &to).await?,
                false => caller.client().rename_no_replace(&from, &to).await?,
            };
            self.inodes.lock().moved(
                (source, &from),
                (target, to),
                time,
                self.client.date_of(time),
            );
        } else if moving.saved {
            // To its writer, the draft took that file's place when it was opened.
            self.remove_saved(caller, &from).await?;
        }
        for draft in replaced {
            draft.unlink().await;
        }
        Ok(())
    }

    /// Also checks that the caller may take those drafts' name from them.
    async fn meant(&self, caller: &Caller, parent: Ino, place: &Place) -> Result<Meant> {
        let mut drafts = self.desk.drafts.lock().at(place);
        let mut saved = drafts.is_empty()
            || match caller.client().lookup(place).await {
                Err(error) if error.is(No::NotFound) => false,
                found => found.map(|_| true)?,
            };
        if saved {
            drafts = self.hidden_drafts(caller, place).await;
            // A draft that was to have a free name has no claim on the file that took it meanwhile.
            saved = drafts.is_empty() || drafts.iter().any(|draft| draft.replaces());
        }
        for draft in &drafts {
            let directory = self.require_writable(caller, parent).await?;
            check_sticky(directory, draft.attributes().stat.access, caller.user())?;
        }
        Ok(Meant { drafts, saved })
    }

    /// The caller's own drafts at `place`, behind a saved file. What it does by that name it means
    /// to do to them.
    pub(super) async fn hidden_drafts(&self, caller: &Caller, place: &Place) -> Vec<Arc<Draft>> {
        let (all, mut own) = (self.desk.drafts.lock().at(place), Vec::new());
        for draft in all {
            if draft.is_held_by(caller.thread).await {
                own.push(draft);
            }
        }
        own
    }

    /// The kernel has just looked the name up, so what it leads to is known.
    fn require_no_drafts_within(&self, place: &Place) -> Result<()> {
        let id = self.inodes.lock().at(place).map(|inode| inode.stat.id);
        match id {
            Some(Id::Directory(dir)) if !self.desk.drafts.lock().within(dir).is_empty() => {
                Err(No::NotEmpty.into())
            }
            _ => Ok(()),
        }
    }
}

fn unpack(found: Timed<Found>) -> (Stat, Option<Contents>) {
    let listed = stat_of(Listed::from(&found.value), found.time);
    let contents = match found.value.entry {
        Entry::File(file) => Some(file.contents),
        Entry::Directory(_) => None,
    };
    (Stat { ctime: found.value.ctime, ..listed }, contents)
}
