//! The versions of one name, and the unfinished ones in particular.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tidewater_protocol::permissions::within;
use tidewater_protocol::read::{Found, ListRemoved, Listed};
use tidewater_protocol::receipts::FindReceipt;
use tidewater_protocol::unfinished::ListUnfinished;
use tidewater_protocol::write::{Receipt, Removed};
use tidewater_protocol::{Access, Date, DirId, Entry, FsError, Name, Resolved, Time, Timed};

use crate::path::{Ending, Path};
use crate::retry::Purpose;
use crate::walk::Walk;
use crate::{AsPath, Client, Error, Id, Onto, Reader, Result, Stat};

/// [`History::of`] looks into so many of the directories that have had one path, the newest. A guess.
const MAX_FORMER_DIRS: usize = 64;

/// For each name on the path to a directory, the one that was removed there, with the last time at which it was listed.
pub(crate) type Way = Vec<Option<Timed<DirId>>>;

/// What a path holds and has held, as far as it is still kept. A link at the end of the path is not followed.
pub struct History<'a> {
    client: &'a Client,
    path: Path,
    name: Name,
    /// The directory that the name is in, and those that were removed from that path.
    dirs: Vec<DirId>,
    /// How each of those that were removed was reached.
    ways: BTreeMap<DirId, Way>,
}

/// One version of a file.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct VersionStat {
    /// When it was saved, moved here or last changed.
    pub date: Date,
    /// Its length.
    pub size: u64,
    /// Whether it is of bytes that could not be saved.
    pub is_unfinished: bool,
}

impl<'a> History<'a> {
    /// The history of `path`. Its directory may have been removed, or made again.
    pub async fn of(client: &'a Client, path: impl AsPath) -> Result<History<'a>> {
        History::within(client, path, MAX_FORMER_DIRS).await
    }

    /// Like [`History::of`], however often its directory has been made again. That takes a read for each time.
    pub async fn whole(client: &'a Client, path: impl AsPath) -> Result<History<'a>> {
        History::within(client, path, usize::MAX).await
    }

    async fn within(client: &'a Client, path: impl AsPath, max_dirs: usize) -> Result<History<'a>> {
        let path = Path::new(path)?;
        if path.ending != Ending::Name {
            return Err(FsError::IsDirectory.into());
        }
        let name = path.name(&path.last())?;
        let mut history = History { client, path, name, dirs: Vec::new(), ways: BTreeMap::new() };
        (history.dirs, history.ways) = history.find_dirs(max_dirs).await?;
        Ok(history)
    }

    async fn find_dirs(&self, max_dirs: usize) -> Result<(Vec<DirId>, BTreeMap<DirId, Way>)> {
        let (mut dirs, mut missing) = (vec![self.path.base], FsError::NotFound.into());
        let mut ways = BTreeMap::<_, Way>::new();
        for (depth, component) in self.path.components(0..self.path.last().start).enumerate() {
            // The present is read first, so a directory that is removed meanwhile is found by one of the two reads.
            let way = (self.path.base, self.path.prefix(component.end));
            let listed = match self.client.stat(way).await.map(|stat| stat.id) {
                Ok(Id::Directory(dir)) => Some(dir),
                Ok(Id::File(_)) => None,
                Err(no @ Error::FsError(..)) => {
                    missing = no;
                    None
                }
                Err(error) => return Err(error),
            };
            let mut former = Vec::new();
            for &dir in dirs.iter().filter(|_| self.path.bytes(&component) != b"..") {
                for (until, listed) in self.removed(dir, &self.path.name(&component)?).await? {
                    let Listed::Directory(value) = listed else { continue };
                    let mut way = ways.get(&dir).cloned().unwrap_or(vec![None; depth]);
                    way.push(Some(Timed { time: until.previous(), value }));
                    ways.insert(value, way);
                    former.push((until, value));
                }
            }
            former.sort_by_key(|(until, _)| Reverse(*until));
            dirs = Vec::from_iter(listed.filter(|&dir| former.iter().all(|it| it.1 != dir)));
            dirs.extend(former.iter().take(max_dirs).map(|it| it.1));
        }
        if dirs.is_empty() { Err(missing) } else { Ok((dirs, ways)) }
    }

    /// The way to one of its directories, which is empty for the one that is listed.
    pub(crate) fn way_to(&self, dir: DirId) -> Way {
        self.ways.get(&dir).cloned().unwrap_or_default()
    }

    /// What can be restored of a name, with when it was removed. Nothing if the user may not list `dir`.
    async fn removed(&self, dir: DirId, name: &Name) -> Result<Vec<(Time, Listed)>> {
        let walk = Walk::new(self.client, &self.path, Purpose::Read);
        let page = unless_no(walk.versions(Resolved::handle(dir), Some(name)).await)?;
        let entries = page.into_iter().flat_map(|page| page.value.entries);
        Ok(entries.map(|(until, .., listed)| (until, listed)).collect())
    }

    /// What was removed or replaced, oldest first. It fails if a purged version has come after those, or a closed one may have.
    pub(crate) async fn restorable(&self) -> Result<Vec<(Removed, Listed)>> {
        let mut all = Vec::new();
        for &dir in &self.dirs {
            let version =
                |(until, listed)| (Removed { dir, name: self.name.clone(), until }, listed);
            all.extend(self.removed(dir, &self.name).await?.into_iter().map(version));
        }
        all.sort_by_key(|(version, _)| version.until);
        let Some((last, _)) = all.last() else { return Ok(all) };
        let walk = Walk::new(self.client, &self.path, Purpose::Read);
        let is_older =
            |dir| self.way_to(dir).pop().flatten().is_some_and(|it| it.time < last.until);
        for &dir in self.dirs.iter().filter(|&&it| !is_older(it)) {
            let after = Some((self.name.clone(), last.until));
            let later =
                walk.versions_with_purged(Resolved::handle(dir), Some(&self.name), after).await;
            if !later?.entries.is_empty() {
                return Err(Error::FsError(FsError::Purged, self.client.seen()));
            }
        }
        Ok(all)
    }

    /// The unfinished versions that the user may see, newest first.
    async fn unfinished(&self) -> Result<Vec<Timed<Found>>> {
        let mut all = Vec::new();
        for &dir in &self.dirs {
            let walk = Walk::new(self.client, &self.path, Purpose::Read);
            let scope = walk.scope(Resolved::handle(dir));
            let call = ListUnfinished { scope, name: self.name.clone() };
            if let Some(Timed { time, value }) = unless_no(walk.ask(&call.scope, &call).await)? {
                all.extend(value.0.into_iter().map(|value| Timed { time, value }));
            }
        }
        all.sort_by_key(|found| Reverse(found.value.since));
        Ok(all)
    }

    fn whole_path(&self) -> (DirId, &[u8]) {
        (self.path.base, self.path.prefix(self.path.end() - 1))
    }

    async fn present(&self) -> Result<Option<Found>> {
        match self.client.lookup(self.whole_path()).await {
            Err(error) if error.is(FsError::NotFound) || error.is(FsError::NotDirectory) => {
                Ok(None)
            }
            found => Ok(Some(found?.value)),
        }
    }

    /// The present version, those that can be restored, and the user's unfinished ones, newest first.
    pub async fn versions(&self) -> Result<Vec<VersionStat>> {
        let stat = |listed, is_unfinished| match listed {
            Listed::File(it) => Some(VersionStat { date: it.ctime, size: it.size, is_unfinished }),
            Listed::Directory(_) => None,
        };
        let present = self.present().await?;
        let mut ended = Vec::new();
        for &dir in &self.dirs {
            ended.extend(self.removed(dir, &self.name).await?);
        }
        ended.sort_by_key(|(until, _)| Reverse(*until));
        let mut saved: Vec<_> = present.iter().map(Listed::from).collect();
        saved.extend(ended.into_iter().map(|(_, listed)| listed));
        let mut all: Vec<_> = saved.into_iter().filter_map(|it| stat(it, false)).collect();
        let unfinished = self.unfinished().await?;
        all.extend(unfinished.iter().filter_map(|it| stat(Listed::from(&it.value), true)));
        all.sort_by_key(|version| Reverse(version.date));
        // The present version may have been replaced between the two reads.
        all.dedup();
        match present {
            Some(Found { entry: Entry::Directory(_), .. }) if all.is_empty() => {
                Err(FsError::IsDirectory.into())
            }
            _ => Ok(all),
        }
    }

    /// The file that is there, and those that were removed or replaced after `time` and can be restored.
    pub async fn files_since(&self, time: Time) -> Result<Vec<Timed<Found>>> {
        let present = self.present().await?;
        let mut all =
            Vec::from_iter(present.map(|value| Timed { time: self.client.seen(), value }));
        // The directories are found anew, so that no version falls between the present and the past.
        for dir in unless_no(self.find_dirs(MAX_FORMER_DIRS).await)?.unwrap_or_default().0 {
            for (until, _) in self.removed(dir, &self.name).await? {
                if until > time {
                    let before = self.client.at(Time(until.0 - 1));
                    all.extend(unless_no(before.lookup((dir, &self.name)).await)?);
                }
            }
        }
        Ok(all)
    }

    /// The directories that were removed from the name, oldest first, each with its last moment.
    pub(crate) async fn directories(&self) -> Result<Vec<Timed<DirId>>> {
        let mut ended = Vec::new();
        for &dir in &self.dirs {
            ended.extend(self.removed(dir, &self.name).await?);
        }
        ended.sort_by_key(|(until, _)| *until);
        let directories = ended.into_iter().filter_map(|(until, listed)| match listed {
            Listed::Directory(value) => Some(Timed { time: until.previous(), value }),
            Listed::File(_) => None,
        });
        Ok(directories.collect())
    }

    async fn newest_unfinished(&self) -> Result<Timed<Found>> {
        let newest = self.unfinished().await?.into_iter().next();
        newest.ok_or(Error::FsError(FsError::NotFound, self.client.seen()))
    }

    /// Opens the newest unfinished version that the user may see.
    pub async fn open_unfinished(&self) -> Result<Reader> {
        self.client.open_found(self.newest_unfinished().await?).await
    }

    /// As [`Client::access_of_copy`], for such a version: no right that the file which it was written for has lost since.
    pub async fn access_of_copy(&self, unfinished: &Stat) -> Result<Access> {
        let present = match self.present().await?.map(|it| it.entry) {
            Some(Entry::File(it)) if Some(it.inode().number()) == unfinished.inode() => {
                Some(it.access)
            }
            _ => None,
        };
        Ok(within(unfinished.access, present, false))
    }

    /// Saves a copy of that version under the path. It is the next version of the file that it was written for, if
    /// that is still there. Any other file is replaced, and can be restored in its turn.
    pub async fn restore_unfinished(&self) -> Result<Time> {
        let newest = self.newest_unfinished().await.map_err(Error::before_write)?;
        let present = self.present().await.map_err(Error::before_write)?;
        let onto = match (present.map(|it| it.entry), &newest.value.entry) {
            (Some(Entry::File(file)), Entry::File(own)) if file.inode() == own.inode() => {
                Onto::Follow(file.version())
            }
            _ => Onto::Replace,
        };
        self.client.copy_version(newest, self.whole_path(), onto).await
    }
}

impl Client {
    /// When the user `uid` first changed a `name` of `dir`, or else its own attributes, by a write with that receipt.
    pub async fn find_receipt(
        &self,
        dir: DirId,
        name: Option<&Name>,
        uid: u32,
        receipt: Receipt,
    ) -> Result<Option<Time>> {
        let path = Path::new(dir)?;
        let walk = Walk::new(self, &path, Purpose::Read);
        let call = FindReceipt {
            scope: walk.scope(Resolved::handle(dir)),
            name: name.cloned(),
            uid,
            receipt,
        };
        Ok(walk.ask(&call.scope, &call).await?.value.0)
    }

    /// What has been removed, replaced or moved away from a `name` of `dir`, and when, even if it has been purged since.
    /// Nothing if the user may not list `dir`.
    pub async fn departures(&self, (dir, name): (DirId, &Name)) -> Result<Vec<(Time, Listed)>> {
        let path = Path::new((dir, name))?;
        let walk = Walk::new(self, &path, Purpose::Read);
        let call = ListRemoved {
            scope: walk.scope(Resolved::handle(dir)),
            only: Some(name.clone()),
            after: None,
            with_purged: true,
            with_moved: true,
        };
        let page = unless_no(walk.all_pages(call).await)?;
        Ok(page.into_iter().flat_map(|it| it.value.entries).map(|it| (it.0, it.3)).collect())
    }
}

fn unless_no<T>(answer: Result<T>) -> Result<Option<T>> {
    match answer {
        Err(Error::FsError(..)) => Ok(None),
        answer => answer.map(Some),
    }
}
