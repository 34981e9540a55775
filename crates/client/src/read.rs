//! Reading one entry or one directory's attributes.

use bytes::Bytes;
use tidewater_protocol::by_path::{ByPath, Walked};
use tidewater_protocol::read::{Answer, FileStat, Found, Listed, ListedInode, Lookup};
use tidewater_protocol::{
    Access, Contents, Date, DirId, Directory, Entry, File, FileId, FsError, GroupId, InodeNumber,
    Kind, Place, Resolved, Time, Timed, Times,
};

use crate::path::{Ending, Path};
use crate::retry::Purpose;
use crate::slots::Tenant;
use crate::walk::{Target, Walk};
use crate::{AsPath, Client, Error, Result, out_of_line};

/// What a file or directory is known by, wherever it moves.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Id {
    /// A directory.
    Directory(DirId),
    /// Anything else.
    File(FileId),
}

/// The attributes of a file or directory.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Stat {
    /// Its id.
    pub id: Id,
    /// A file's inode number, unless that follows from its id. See [`Stat::inode`].
    pub inherited: Option<InodeNumber>,
    /// Whether a file has other names, and so cannot be changed in place.
    pub is_linked: bool,
    /// Its type.
    pub kind: Kind,
    /// Its length. Zero for a directory.
    pub size: u64,
    /// Its owner and permissions.
    pub access: Access,
    /// Its times of modification and access.
    pub times: Times,
    /// When it was saved, moved or last changed.
    pub ctime: Date,
    /// How many of a directory's entries are directories, if that is known.
    pub subdirectories: Option<u32>,
    /// The time at which all this was true.
    pub as_of: Time,
}

impl Stat {
    /// The attributes of a file that was listed or found at time `as_of`.
    pub fn of_file(file: FileStat, as_of: Time) -> Stat {
        let FileStat { id, inherited, kind, size, access, times, ctime } = file;
        Stat {
            id: Id::File(id),
            inherited: inherited.map(ListedInode::number),
            is_linked: inherited.is_some_and(ListedInode::is_linked),
            kind,
            size,
            access,
            times,
            ctime,
            subdirectories: None,
            as_of,
        }
    }

    /// The number that a file has in all of its versions. A directory has none.
    pub fn inode(&self) -> Option<InodeNumber> {
        let Id::File(id) = self.id else { return None };
        Some(self.inherited.unwrap_or_else(|| InodeNumber::of(id)))
    }

    /// The attributes of a file that was looked up. The entry of a directory has none.
    pub fn of_found(found: &Timed<Found>) -> Result<Stat> {
        match found.value.entry {
            Entry::File(_) => Ok(Stat::of_found_file(found)),
            Entry::Directory(_) => Err(Error::FsError(FsError::IsDirectory, found.time)),
        }
    }

    fn of_found_file(found: &Timed<Found>) -> Stat {
        match Listed::from(&found.value) {
            Listed::File(file) => Stat::of_file(file, found.time),
            Listed::Directory(_) => unreachable!("the walk steps into a directory"),
        }
    }

    fn of_directory(id: DirId, Timed { time: as_of, value }: Timed<Directory>) -> Stat {
        let Directory { access, times, ctime, subdirectories, .. } = value;
        let (id, kind) = (Id::Directory(id), Kind::Directory);
        Stat {
            id,
            inherited: None,
            is_linked: false,
            kind,
            size: 0,
            access,
            times,
            ctime,
            subdirectories,
            as_of,
        }
    }
}

/// What to do about a symbolic link at the end of a path.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum LastLink {
    Follow,
    Keep,
}

/// What is at the end of a path.
#[allow(clippy::large_enum_variant, reason = "it is only ever returned, and most are entries")]
pub(crate) enum Reached {
    /// A directory. No shard may have checked its path yet.
    Directory(Resolved),
    /// An entry, which a shard has just read.
    Entry(Place, Timed<Found>),
}

impl Client {
    /// The attributes of what `path` leads to.
    pub async fn stat(&self, path: impl AsPath) -> Result<Stat> {
        self.stat_with(&Path::new(path)?, LastLink::Follow, Purpose::Read).await
    }

    /// Like [`Client::stat`], but of a symbolic link itself.
    pub async fn lstat(&self, path: impl AsPath) -> Result<Stat> {
        self.stat_with(&Path::new(path)?, LastLink::Keep, Purpose::Read).await
    }

    /// Like [`Client::stat`], for a caller who will change what it finds. It follows only the links that a write would.
    pub async fn stat_to_change(&self, path: impl AsPath) -> Result<Stat> {
        self.stat_with(&Path::new(path)?, LastLink::Follow, Purpose::Write).await
    }

    /// The entry at `path`, be it a symbolic link. For a directory that is only its id, which saves
    /// the request that [`Client::lstat`] needs for the attributes.
    pub async fn lookup(&self, path: impl AsPath) -> Result<Timed<Found>> {
        self.find(&Path::new(path)?, LastLink::Keep).await
    }

    /// The target of the symbolic link at `path`.
    pub async fn read_link(&self, path: impl AsPath) -> Result<Timed<Bytes>> {
        let Timed { time, value: found } = self.lookup(path).await?;
        match found.entry {
            Entry::File(File { contents: Contents::Symlink(value), .. }) => {
                Ok(Timed { time, value })
            }
            _ => Err(Error::FsError(FsError::Invalid, time)),
        }
    }

    /// The directory that `path` leads to, by whatever links, after all those above it but the root.
    pub async fn directories_to(&self, path: impl AsPath) -> Result<Vec<DirId>> {
        let path = Path::new(path)?;
        let mut walk = Walk::new(self, &path, Purpose::Read);
        loop {
            let directories = walk.directories().await;
            if walk.stands(&directories).await? {
                return directories;
            }
        }
    }

    async fn stat_with(&self, path: &Path, last_link: LastLink, purpose: Purpose) -> Result<Stat> {
        let walk = &mut Walk::new(self, path, purpose);
        if let Some(stat) = walk.find_file_at_once(|found| Stat::of_found_file(&found)).await {
            return stat;
        }
        out_of_line(|| async {
            loop {
                let stat = walk.stat(last_link).await;
                if walk.stands(&stat).await? {
                    return stat;
                }
            }
        })
        .await
    }

    pub(crate) async fn find(&self, path: &Path, last_link: LastLink) -> Result<Timed<Found>> {
        self.find_naming(path, last_link, None).await.map(|(found, _)| found)
    }

    /// The same, and a file that has `min_size` bytes is put in a [slot](crate::slots) on the way, if it can be.
    pub(crate) async fn find_naming(
        &self,
        path: &Path,
        last_link: LastLink,
        min_size: Option<u64>,
    ) -> Result<(Timed<Found>, Option<Tenant>)> {
        let walk = &mut Walk::new(self, path, Purpose::Read);
        walk.names_from = min_size;
        let found = match walk.find_file_at_once(|found| found).await {
            Some(found) => found,
            None => {
                out_of_line(|| async {
                    loop {
                        let found = walk.find(last_link).await;
                        if walk.stands(&found).await? {
                            return found;
                        }
                    }
                })
                .await
            }
        };
        Ok((found?, walk.tenant.get_mut().take()))
    }
}

impl Walk<'_> {
    pub(crate) async fn reach(&mut self, last_link: LastLink) -> Result<Reached> {
        loop {
            let (place, found) = match self.lookup_by_path().await? {
                Some(entry) => entry,
                None => match self.target(Ending::Slash).await? {
                    Target::Directory(dir) => return Ok(Reached::Directory(dir)),
                    Target::Entry(place) => self.lookup(place, self.path.last().start).await?,
                },
            };
            let is_link = matches!(&found.value.entry, Entry::File(file) if file.contents.kind() == Kind::Symlink);
            if !is_link || last_link == LastLink::Keep {
                return Ok(Reached::Entry(place, found));
            }
            self.follow(self.path.last(), place, &found).await?;
        }
    }

    /// The first request of a lookup that does without the cache, made before any of the walk's larger state exists.
    /// If that finds a file or no entry, it is the only one. Otherwise its reply is left for the walk.
    async fn find_file_at_once<T>(
        &mut self,
        take: impl FnOnce(Timed<Found>) -> T,
    ) -> Option<Result<T>> {
        if !self.bypasses_cache {
            return None;
        }
        let (shard, call) = self.lookup_call().ok()??;
        let is_final = |answer: &Answer<Found>| match &answer.value {
            Ok(Found { entry: Entry::File(file), .. }) => file.contents.kind() != Kind::Symlink,
            Ok(Found { entry: Entry::Directory(_), .. }) => false,
            Err(no) => *no == FsError::NotFound,
        };
        match self.send_lookup(shard, &call).await {
            Ok(Walked { dirs, answer: Some(answer) })
                if is_final(&answer) && !self.may_have_read_too_soon() =>
            {
                self.client.shared.clock.saw(dirs.time);
                Some(self.take_in(answer).map(take))
            }
            reply => {
                self.first_reply = Some(Box::new(reply));
                None
            }
        }
    }

    fn lookup_call(&mut self) -> Result<Option<(GroupId, ByPath<Lookup>)>> {
        if self.path.ending != Ending::Name {
            return Ok(None);
        }
        let (last, is_of_walk) = (self.path.last(), self.client.is_in_walk());
        let lookup = |scope, path: &Path| Ok(Lookup { scope, name: path.name(&last)?, is_of_walk });
        self.call_by_path(last.start, lookup)
    }

    async fn lookup_by_path(&mut self) -> Result<Option<(Place, Timed<Found>)>> {
        let walked = match self.first_reply.take() {
            Some(reply) => (*reply)?,
            None => {
                let Some((shard, call)) = self.lookup_call()? else { return Ok(None) };
                self.send_lookup(shard, &call).await?
            }
        };
        let last = self.path.last();
        let Some((dir, found)) = self.take_walked(last.start, walked)? else { return Ok(None) };
        Ok(Some((Place { dir, name: self.path.name(&last)? }, found)))
    }

    /// Like [`Walk::reach`], but every directory is [`Reached::Directory`], from the cache if it can be.
    pub(crate) async fn reach_into(&mut self, last_link: LastLink) -> Result<Reached> {
        if !self.bypasses_cache
            && let Some(dir) = self.cached(self.path.end())
        {
            self.client.shared.paths.count_need();
            return Ok(Reached::Directory(dir));
        }
        Ok(match self.reach(last_link).await? {
            Reached::Entry(
                place,
                Timed { time, value: Found { entry: Entry::Directory(id), .. } },
            ) => {
                self.client.shared.paths.count_need();
                Reached::Directory(self.descend(place.dir, id, self.path.end(), time))
            }
            other => other,
        })
    }

    async fn find(&mut self, last_link: LastLink) -> Result<Timed<Found>> {
        match self.reach(last_link).await? {
            Reached::Entry(_, found) => Ok(found),
            Reached::Directory(dir) => {
                let entry = Entry::Directory(dir.id);
                let Timed { time, value } = self.stat_dir(dir).await?;
                Ok(Timed { time, value: Found { since: value.changed, ctime: value.ctime, entry } })
            }
        }
    }

    async fn directories(&mut self) -> Result<Vec<DirId>> {
        match self.reach_into(LastLink::Follow).await? {
            Reached::Directory(dir) => self.stat_dir(dir.clone()).await.map(|_| dir.via),
            Reached::Entry(_, found) => Err(Error::FsError(FsError::NotDirectory, found.time)),
        }
    }

    async fn stat(&mut self, last_link: LastLink) -> Result<Stat> {
        match self.reach_into(last_link).await? {
            Reached::Directory(dir) => {
                let directory = self.stat_dir(dir.clone()).await?;
                self.redate(&dir, self.path.end(), directory.time);
                Ok(Stat::of_directory(dir.id, directory))
            }
            Reached::Entry(_, found) => Ok(Stat::of_found_file(&found)),
        }
    }
}
