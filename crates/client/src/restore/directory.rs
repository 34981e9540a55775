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

use super::RestoredDir;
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
    /// The names that had been removed apart from it, and when.
    left_out: Vec<(Time, Name)>,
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

    /// Adds all that it leaves out, at any depth, by paths that begin with `above`.
    fn list_left_out(&self, above: &[u8], all: &mut Vec<(Time, Vec<u8>)>) {
        let absent = self.left_out.iter().filter(|(_, name)| !self.entries.contains_key(name));
        all.extend(absent.map(|(until, name)| (*until, [above, name.as_bytes()].concat())));
        for (name, part) in &self.entries {
            if let Part::Directory(child) = part {
                child.list_left_out(&[above, name.as_bytes(), b"/"].concat(), all);
            }
        }
    }

    /// Adds what an unfinished restore had yet to take from the directory that it was restoring.
    fn finish_from(&mut self, original: Taken) {
        if self.access.mode & 0o1777 != UNFINISHED_MODE {
            return;
        }
        (self.access, self.xattrs) = (original.access, original.xattrs);
        self.is_partial |= original.is_partial;
        self.began = original.began;
        self.left_out.extend(original.left_out);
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
    ) -> Result<(Timed<DirId>, RestoredDir)> {
        let survey = async |Timed { time, value }| {
            self.at(time).survey(value, time, None).await.map_err(Error::before_write)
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
        let mut report = RestoredDir { as_of: taken.began.previous(), left_out: Vec::new() };
        taken.list_left_out(b"", &mut report.left_out);
        report.left_out.sort_by_key(|(until, _)| Reverse(*until));
        Ok((self.fill_whole(at, taken).await?, report))
    }

    /// Restores a directory that was `removed`, with the entries that it had at `time`.
    pub(super) async fn restore_dir_at(
        &self,
        at: (DirId, &[u8]),
        removed: Timed<DirId>,
        time: Time,
    ) -> Result<Timed<DirId>> {
        let taken = self.at(removed.time).survey(removed.value, removed.time, Some(time)).await;
        self.fill_whole(at, taken.map_err(Error::before_write)?).await
    }

    async fn fill_whole(&self, at: (DirId, &[u8]), taken: Taken) -> Result<Timed<DirId>> {
        let is_partial = taken.is_partial;
        let new = self.fill(at, taken).await?;
        if is_partial { Err(Error::FsError(FsError::PartlyPruned, new.time)) } else { Ok(new) }
    }

    /// Finds what the removal of `dir` took, which ended at `until`. This view is of a time after that
    /// and before any restore, so each run finds the same. With `as_of`, that is all that it had at that time.
    async fn survey(&self, dir: DirId, until: Time, as_of: Option<Time>) -> Result<Taken> {
        let (path, before) = (Path::new(dir)?, self.at(until.previous()));
        let last = Walk::new(&before, &path, Purpose::Read).stat_dir(Resolved::handle(dir)).await?;
        let Directory { access, xattrs, .. } = last.value;
        let walk = Walk::new(self, &path, Purpose::Read);
        let page = walk.versions(Resolved::handle(dir), None).await?.value;
        let mut versions = page.entries;
        versions.sort_by_key(|(until, ..)| Reverse(*until));
        if let Some(time) = as_of {
            // A name's version of that time is the first that ended after it.
            let had = self.at(time).list(dir).await?.entries;
            let had: BTreeSet<_> = had.into_iter().map(|(name, _)| name).collect();
            versions.retain(|(until, name, ..)| *until > time && had.contains(name));
            versions.reverse();
        }
        let (entries, left_out, is_partial) = Default::default();
        let mut taken = Taken { access, xattrs, began: until, entries, is_partial, left_out };
        let mut names = BTreeSet::new();
        for (until, name, bulk, listed) in versions {
            if !names.insert(name.clone()) {
                continue;
            }
            if as_of.is_none() && !taken.includes(page.emptied, until, bulk) {
                taken.left_out.push((until, name));
                continue;
            }
            // A version that was replaced was not there for the removal to take.
            if as_of.is_none() && bulk.is_none() && page.emptied.after.is_none() {
                match self.at(until).has(dir, &name).await {
                    Ok(false) => {}
                    Err(error) if !error.is(FsError::Pruned) => return Err(error),
                    _ => continue,
                }
            }
            let (began, part) = match listed {
                Listed::File(_) => (until, Part::File(Removed { dir, name: name.clone(), until })),
                Listed::Directory(child) => {
                    match Box::pin(self.survey(child, until, as_of)).await {
                        Err(error) if error.is(FsError::Pruned) => {
                            taken.is_partial = true;
                            continue;
                        }
                        Err(error) if error.is(FsError::AccessDenied) => {
                            (until, Part::Closed(error))
                        }
                        Err(error) => return Err(error),
                        Ok(child) => {
                            taken.is_partial |= child.is_partial;
                            (child.began, Part::Directory(child))
                        }
                    }
                }
            };
            taken.began = taken.began.min(began);
            taken.entries.insert(name, part);
        }
        let pruned = page.emptied.pruned.filter(|_| as_of.is_none());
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
