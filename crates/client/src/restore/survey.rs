//! What a removed directory is to get back: what its removal took, or what it listed at one instant.
//!
//! Any user can make a tree thousands of levels deep, so nothing here takes stack for each level. A future that awaited its
//! child's would, in every poll, so each directory has a task of its own.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Deref, DerefMut};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use tidewater_protocol::codec::Since;
use tidewater_protocol::read::{Emptied, FileStat, Listed, RemovedPage};
use tidewater_protocol::write::{Bulk, Removed};
use tidewater_protocol::{
    Access, DirId, Directory, FileId, FsError, Name, Resolved, Time, Timed, Xattrs,
};

use super::Difference;
use super::directory::is_unfinished;
use crate::error::IsNo;
use crate::path::Path;
use crate::retry::Purpose;
use crate::walk::Walk;
use crate::{Client, Error, Result};

/// Removals that do not say what they are for, as in `rm d/*; rmdir d`, count as one unless a pause between
/// them is longer than this, the default timeout of a call.
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

/// A directory as it is to be restored.
pub(super) struct Survey {
    pub dir: DirId,
    pub access: Access,
    pub xattrs: Xattrs,
    pub entries: Parts,
    /// Whether its removal took more entries, which have been pruned with their names.
    pub is_partial: bool,
    /// When its removal began.
    pub began: Time,
    /// The names that had been removed apart from that, and when each of those removals began.
    left_out: Vec<(Time, Name)>,
    /// Those of them that an earlier run of its removal may have taken.
    pub doubtful: Vec<Name>,
    /// Whether the removal is known to be one that marks all it takes, as `tidewater rm -r` does.
    is_marked: bool,
}

/// A directory's entries, which are dropped in a loop.
#[derive(Default)]
pub(super) struct Parts(BTreeMap<Name, Part>);

impl Deref for Parts {
    type Target = BTreeMap<Name, Part>;
    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl DerefMut for Parts {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}

impl IntoIterator for Parts {
    type Item = (Name, Part);
    type IntoIter = std::collections::btree_map::IntoIter<Name, Part>;
    fn into_iter(mut self) -> Self::IntoIter {
        std::mem::take(&mut self.0).into_iter()
    }
}

impl Drop for Parts {
    fn drop(&mut self) {
        let mut ahead = Vec::from_iter(std::mem::take(&mut self.0).into_values());
        while let Some(part) = ahead.pop() {
            if let Part::Directory(child) = part {
                ahead.extend(child.entries.into_iter().map(|(_, part)| part));
            }
        }
    }
}

pub(super) enum Part {
    File(Box<Wanted>),
    Directory(Survey),
    /// A directory that does not come back.
    Missing(Difference),
}

/// A file as it is to be restored.
pub(super) struct Wanted {
    /// It had this name just before that time.
    pub origin: Removed,
    pub stat: FileStat,
    /// The removed version that has these bytes, and perhaps more, if its directory has one.
    pub removed: Option<(Removed, FileStat)>,
}

impl Survey {
    /// Whether its removal took an entry that was removed at `until`, given that it has all later ones that it took.
    fn includes(&self, emptied: Emptied, until: Time, bulk: Option<Bulk>) -> bool {
        let is_just_before = until > self.began - LONGEST_PAUSE;
        let was_then = |run: Since<1, (Time, Time)>| run.0 < until && until <= run.1;
        match (bulk, emptied.after) {
            // Any earlier `rm -r` was interrupted, since the directory was still there.
            (Some(Bulk::Surely), _) => true,
            (Some(Bulk::Maybe), _) if emptied.interrupted.is_some_and(was_then) => true,
            (_, Some(after)) if until > after => true,
            // A worker that lists a queue and deletes each finished job looks like an `rm -r` on a mount.
            (Some(Bulk::Maybe), _) if self.is_marked => false,
            (Some(Bulk::Maybe), _) | (None, None) => is_just_before,
            (None, Some(_)) => false,
        }
    }

    /// Adds all that it leaves out, at any depth, by paths that begin with `above`.
    pub fn list_left_out(&self, above: &[u8], all: &mut Vec<(Time, Vec<u8>)>) {
        let mut ahead = vec![(above.to_vec(), self)];
        while let Some((above, survey)) = ahead.pop() {
            let path_of = |name: &Name, end: &[u8]| [&above, name.as_bytes(), end].concat();
            let absent = survey.left_out.iter().filter(|it| !survey.entries.contains_key(&it.1));
            all.extend(absent.map(|(until, name)| (*until, path_of(name, b""))));
            for (name, part) in survey.entries.iter().rev() {
                if let Part::Directory(child) = part {
                    ahead.push((path_of(name, b"/"), child));
                }
            }
        }
    }

    /// The contents of all its files, at any depth.
    pub fn files(&self) -> Vec<FileId> {
        let (mut files, mut ahead) = (Vec::new(), Vec::from_iter(self.entries.values()));
        while let Some(part) = ahead.pop() {
            match part {
                Part::File(wanted) => files.push(wanted.stat.id),
                Part::Directory(child) => ahead.extend(child.entries.values()),
                Part::Missing(_) => {}
            }
        }
        files
    }

    /// Adds what an unfinished restore had yet to take from the directory that it was restoring.
    fn finish_from(&mut self, original: Survey) {
        let mut ahead = vec![(self, original)];
        while let Some((half, mut whole)) = ahead.pop() {
            if !is_unfinished(half.access) {
                continue;
            }
            (half.dir, half.access, half.xattrs) = (whole.dir, whole.access, whole.xattrs);
            half.is_partial |= whole.is_partial;
            half.began = whole.began;
            half.left_out.extend(whole.left_out);
            half.doubtful.extend(whole.doubtful);
            let untaken = whole.entries.extract_if(.., |name, _| !half.entries.contains_key(name));
            let untaken = Vec::from_iter(untaken);
            half.entries.extend(untaken);
            for (name, part) in half.entries.iter_mut() {
                if let (Part::Directory(half), Some(Part::Directory(whole))) =
                    (part, whole.entries.remove(name))
                {
                    ahead.push((half, whole));
                }
            }
        }
    }
}

impl Client {
    /// What the removal took of the last of the directories that were `removed` at a path, which come oldest first.
    pub(super) async fn survey_last(&self, mut removed: Vec<Timed<DirId>>) -> Result<Survey> {
        let survey =
            async |Timed { time, value }| self.at(time).survey_removal(value, time, false).await;
        let mut taken = survey(removed.pop().ok_or(FsError::NotFound)?).await?;
        while is_unfinished(taken.access)
            && let Some(earlier) = removed.pop()
        {
            match survey(earlier).await {
                // Its name is only held, as the way to a version whose replacement is lost.
                Err(error) if error.is(FsError::Pruned) => break,
                earlier => taken.finish_from(earlier?),
            }
        }
        Ok(taken)
    }

    /// Finds what the removal of `dir` took, which ended at `until`. This view is of a time after that
    /// and before any restore, so each run finds the same.
    fn survey_removal(
        &self,
        dir: DirId,
        until: Time,
        is_marked: bool,
    ) -> BoxFuture<'static, Result<Survey>> {
        let client = self.clone();
        self.env()
            .spawn_owned(async move { client.find_taken(dir, until, is_marked).await })
            .boxed()
    }

    async fn find_taken(&self, dir: DirId, until: Time, is_marked: bool) -> Result<Survey> {
        let (mut taken, RemovedPage { entries: mut versions, emptied, .. }) =
            self.begin_survey(dir, until.previous()).await?;
        taken.is_marked = is_marked;
        versions.sort_by_key(|(until, ..)| Reverse(*until));
        // A version that was purged is noted as pruned too, but it still has its name.
        let mut pruned = emptied.pruned;
        let mut names = BTreeSet::new();
        for (until, name, bulk, listed) in versions {
            if !names.insert(name.clone()) {
                continue;
            }
            let is_marked = bulk == Some(Bulk::Surely);
            taken.is_marked |= is_marked;
            let is_taken = taken.includes(emptied, until, bulk);
            // A version that was replaced was not there for the removal to take.
            if is_taken && bulk.is_none() && emptied.after.is_none() {
                match self.at(until).lookup((dir, &name)).await {
                    Err(Error::FsError(FsError::NotFound, _)) => {}
                    Ok(_) | Err(Error::FsError(FsError::Pruned | FsError::Purged, _)) => continue,
                    Err(error) => return Err(error),
                }
            }
            let part = match listed {
                Listed::File(stat) => {
                    let origin = Removed { dir, name: name.clone(), until };
                    Part::File(Box::new(Wanted {
                        removed: Some((origin.clone(), stat)),
                        origin,
                        stat,
                    }))
                }
                Listed::Directory(child) => {
                    part_of(self.survey_removal(child, until, is_marked).await)?
                }
            };
            let began = if let Part::Directory(child) = &part { child.began } else { until };
            if is_taken {
                pruned.take_if(|(at, _)| *at == until);
                taken.began = taken.began.min(began);
                taken.entries.insert(name, part);
            } else {
                taken.doubtful.extend(bulk.map(|_| name.clone()));
                taken.left_out.push((began, name));
            }
        }
        taken.is_partial = pruned.is_some_and(|(at, bulk)| taken.includes(emptied, at, bulk));
        Ok(taken)
    }

    /// What `dir` listed at `time`. It has been removed since.
    pub(super) fn survey_instant(
        &self,
        dir: DirId,
        time: Time,
    ) -> BoxFuture<'static, Result<Survey>> {
        let client = self.clone();
        self.env().spawn_owned(async move { client.find_listed(dir, time).await }).boxed()
    }

    async fn find_listed(&self, dir: DirId, time: Time) -> Result<Survey> {
        let (mut survey, versions) = self.begin_survey(dir, time).await?;
        let mut by_bytes = BTreeMap::new();
        for (until, name, _, listed) in versions.entries {
            if let Listed::File(stat) = listed {
                by_bytes.insert(stat.id.redacted(), (Removed { dir, name, until }, stat));
            }
        }
        for (name, listed) in self.at(time).list(dir).await?.entries {
            let part = match listed {
                Listed::File(stat) => {
                    let origin = Removed { dir, name: name.clone(), until: time.next() };
                    let removed = by_bytes.remove(&stat.id.redacted());
                    Part::File(Box::new(Wanted { origin, stat, removed }))
                }
                Listed::Directory(child) if self.is_removed(child).await? => {
                    part_of(self.survey_instant(child, time).await)?
                }
                Listed::Directory(_) => Part::Missing(Difference::MovedOut),
            };
            survey.entries.insert(name, part);
        }
        Ok(survey)
    }

    /// The attributes that `dir` had at `time`, and all versions that have ended in it.
    async fn begin_survey(&self, dir: DirId, time: Time) -> Result<(Survey, RemovedPage)> {
        let (path, then) = (Path::new(dir)?, self.at(time));
        let last = Walk::new(&then, &path, Purpose::Read).stat_dir(Resolved::handle(dir)).await?;
        let Directory { access, xattrs, .. } = last.value;
        let walk = Walk::new(self, &path, Purpose::Read);
        let versions = walk.versions_with_purged(Resolved::handle(dir), None, None).await?;
        let (entries, left_out, doubtful, is_partial) = Default::default();
        Ok((
            Survey {
                dir,
                access,
                xattrs,
                entries,
                is_partial,
                began: time.next(),
                left_out,
                doubtful,
                is_marked: false,
            },
            versions,
        ))
    }

    pub(super) async fn is_removed(&self, dir: DirId) -> Result<bool> {
        match self.stat(dir).await {
            stat @ (Ok(_) | Err(Error::FsError(..))) => Ok(stat.is_no(FsError::NotFound)),
            Err(error) => Err(error),
        }
    }
}

/// A directory that cannot be read does not keep the rest from coming back.
fn part_of(child: Result<Survey>) -> Result<Part> {
    match child {
        Err(Error::FsError(no @ (FsError::Pruned | FsError::AccessDenied), _)) => {
            Ok(Part::Missing(Difference::Missing(no)))
        }
        child => child.map(Part::Directory),
    }
}
