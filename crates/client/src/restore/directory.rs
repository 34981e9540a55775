//! Bringing back a directory, as it was when its removal began.
//!
//! That takes many writes. Until the last one the new directory has a mode that means nothing else,
//! so a second run can tell that it is unfinished, and goes on filling it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::FutureExt;
use tidewater_protocol::read::{Emptied, Listed};
use tidewater_protocol::write::{Bulk, Op, Removed};
use tidewater_protocol::{
    Access, DirId, Directory, FsError, Name, Resolved, Time, Timed, XattrChange, Xattrs,
};

use crate::error::IsNo;
use crate::path::Path;
use crate::retry::Purpose;
use crate::walk::Walk;
use crate::{Client, Error, Id, Onto, Result, run_steps};

/// How many files of one directory are restored at once.
const PARALLEL_RESTORES: usize = 128;

/// Closed to others, and sticky, which does nothing in such a directory.
const UNFINISHED_MODE: u16 = 0o1700;

/// Removals that do not say what they are for, as in `rm d/*; rmdir d`, count as one unless a pause between
/// them is longer than this, the default timeout of a call.
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

/// What the removal of a directory took.
struct Taken {
    access: Access,
    xattrs: Xattrs,
    began: Time,
    entries: BTreeMap<Name, Part>,
    /// Whether it took more, at any depth, which has been pruned.
    is_partial: bool,
}

enum Part {
    File(Removed),
    Directory(Taken),
    /// A directory that the user may not look into, with the no that says so.
    Closed(Error),
}

impl Taken {
    /// Whether it took an entry that was removed at `until`, given that it has all later ones that it took.
    fn includes(&self, emptied: Emptied, until: Time, bulk: Option<Bulk>) -> bool {
        let is_just_before = until > self.began - LONGEST_PAUSE;
        match (bulk, emptied.after) {
            // Any earlier `rm -r` was interrupted, since the directory was still there.
            (Some(Bulk::Surely), _) => true,
            (_, Some(after)) if until > after => true,
            (Some(Bulk::Maybe), _) | (None, None) => is_just_before,
            (None, Some(_)) => false,
        }
    }

    /// Adds what an unfinished restore had yet to take from the directory that it was restoring.
    fn finish_from(&mut self, original: Taken) {
        if self.access.mode & 0o1777 != UNFINISHED_MODE {
            return;
        }
        (self.access, self.xattrs) = (original.access, original.xattrs);
        self.is_partial |= original.is_partial;
        for (name, part) in original.entries {
            match (self.entries.get_mut(&name), part) {
                (Some(Part::Directory(half)), Part::Directory(whole)) => half.finish_from(whole),
                (Some(_), _) => {}
                (None, part) => _ = self.entries.insert(name, part),
            }
        }
    }
}

impl Client {
    /// Restores the last of the directories that were `removed` at a path, which come oldest first.
    pub(super) async fn restore_dir(
        &self,
        at: (DirId, &[u8]),
        mut removed: Vec<Timed<DirId>>,
    ) -> Result<Timed<DirId>> {
        let survey = async |Timed { time, value }| {
            self.at(time).survey(value, time).await.map_err(Error::before_write)
        };
        let mut taken = survey(removed.pop().ok_or(FsError::NotFound)?).await?;
        while taken.access.mode & 0o1777 == UNFINISHED_MODE
            && let Some(earlier) = removed.pop()
        {
            match survey(earlier).await {
                // Its name is only held, as the way to a version whose replacement is lost.
                Err(error) if error.is(FsError::Pruned) => break,
                earlier => taken.finish_from(earlier?),
            }
        }
        let is_partial = taken.is_partial;
        let new = self.fill(at, taken).await?;
        if is_partial { Err(Error::FsError(FsError::PartlyPruned, new.time)) } else { Ok(new) }
    }

    /// Finds what the removal of `dir` took, which ended at `until`. This view is of a time after that
    /// and before any restore, so each run finds the same.
    async fn survey(&self, dir: DirId, until: Time) -> Result<Taken> {
        let (path, before) = (Path::new(dir)?, self.at(until.previous()));
        let last = Walk::new(&before, &path, Purpose::Read).stat_dir(Resolved::handle(dir)).await?;
        let Directory { access, xattrs, .. } = last.value;
        let walk = Walk::new(self, &path, Purpose::Read);
        let page = walk.versions(Resolved::handle(dir), None).await?.value;
        let mut versions = page.entries;
        versions.sort_by_key(|(until, ..)| Reverse(*until));
        let mut taken =
            Taken { access, xattrs, began: until, entries: BTreeMap::new(), is_partial: false };
        let mut names = BTreeSet::new();
        for (until, name, bulk, listed) in versions {
            if !names.insert(name.clone()) || !taken.includes(page.emptied, until, bulk) {
                continue;
            }
            // A version that was replaced was not there for the removal to take.
            if bulk.is_none() && page.emptied.after.is_none() {
                match self.at(until).has(dir, &name).await {
                    Ok(false) => {}
                    Err(error) if !error.is(FsError::Pruned) => return Err(error),
                    _ => continue,
                }
            }
            let (began, part) = match listed {
                Listed::File(_) => (until, Part::File(Removed { dir, name: name.clone(), until })),
                Listed::Directory(child) => match Box::pin(self.survey(child, until)).await {
                    Err(error) if error.is(FsError::Pruned) => {
                        taken.is_partial = true;
                        continue;
                    }
                    Err(error) if error.is(FsError::AccessDenied) => (until, Part::Closed(error)),
                    Err(error) => return Err(error),
                    Ok(child) => {
                        taken.is_partial |= child.is_partial;
                        (child.began, Part::Directory(child))
                    }
                },
            };
            taken.began = taken.began.min(began);
            taken.entries.insert(name, part);
        }
        let pruned = page.emptied.pruned;
        taken.is_partial |= pruned.is_some_and(|(at, bulk)| taken.includes(page.emptied, at, bulk));
        Ok(taken)
    }

    async fn has(&self, dir: DirId, name: &Name) -> Result<bool> {
        let found = self.lookup((dir, name)).await;
        if found.is_no(FsError::NotFound) { Ok(false) } else { found.map(|_| true) }
    }

    async fn fill(&self, at: (DirId, &[u8]), taken: Taken) -> Result<Timed<DirId>> {
        let new = self.unfinished_dir(at).await?;
        let (mut files, mut denials) = (Vec::new(), Vec::new());
        for (name, part) in taken.entries {
            match part {
                Part::File(removed) => {
                    files.push(self.restore_into(new, removed).map(denial_in));
                }
                Part::Directory(child) => {
                    let filled = Box::pin(self.fill((new, name.as_bytes()), child)).await;
                    denials.push(denial_in(unless_there(filled))?);
                }
                Part::Closed(denial) => {
                    let is_back = self.has(new, &name).await.map_err(Error::before_write)?;
                    denials.push((!is_back).then_some(denial));
                }
            }
        }
        denials.extend(run_steps(files, PARALLEL_RESTORES).await?);
        if let Some(denial) = denials.into_iter().flatten().next() {
            return Err(denial);
        }
        for name in taken.xattrs.names() {
            let change = XattrChange { value: taken.xattrs.get(&name), name, expect: None };
            self.change_xattr(new, None, change).await?;
        }
        Ok(Timed { time: self.give_access(new, taken.access).await?, value: new })
    }

    /// Makes the directory, or finds the one that an earlier run of this user has left.
    async fn unfinished_dir(&self, at: (DirId, &[u8])) -> Result<DirId> {
        let made = self.make_dir(at, UNFINISHED_MODE).await;
        if made.is_no(FsError::Exists) {
            let there = self.lstat(at).await.map_err(Error::before_write)?;
            if let Id::Directory(dir) = there.id
                && there.access.mode & 0o1777 == UNFINISHED_MODE
                && there.access.uid == self.user().uid
            {
                return Ok(dir);
            }
        }
        Ok(made?.value)
    }

    async fn restore_into(&self, dir: DirId, from: Removed) -> Result<()> {
        let restore = |to| Op::Restore { from: from.clone(), to, replace: false, last_as_of: None };
        let to = (dir, &from.name);
        let restored = self.write_file_at(&Path::new(to)?, FsError::Invalid, restore).await;
        if !restored.is_no(FsError::NotFound) && !restored.is_no(FsError::NotPermitted) {
            return unless_there(restored);
        }
        // An earlier run has restored it, or it is another user's. Unless it is there, this is a copy.
        if self.has(dir, &from.name).await.map_err(Error::before_write)? {
            return Ok(());
        }
        let old = self.at(from.until.previous()).lookup((from.dir, &from.name)).await;
        unless_there(self.copy_version(old.map_err(Error::before_write)?, to, Onto::Nothing).await)
    }
}

fn unless_there<T>(restored: Result<T>) -> Result<()> {
    if restored.is_no(FsError::Exists) { Ok(()) } else { restored.map(drop) }
}

/// A file that is closed to the user, or a device, leaves its directory unfinished. It does not keep the rest from coming back.
fn denial_in(restored: Result<()>) -> Result<Option<Error>> {
    match restored {
        Err(error) if error.is(FsError::AccessDenied) || error.is(FsError::NotPermitted) => {
            Ok(Some(error))
        }
        restored => restored.map(|()| None),
    }
}
