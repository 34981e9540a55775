//! Bringing back what was removed or replaced.

mod as_of;
mod directory;

use tidewater_protocol::permissions::of_new_file;
use tidewater_protocol::read::{FileStat, Found, ListRemoved, Listed, RemovedPage};
use tidewater_protocol::write::{Change, NewContents, Op, Removed, SetTime};
use tidewater_protocol::{
    Access, Contents, Date, DirId, Entry, FsError, Name, Resolved, Time, Timed,
};

use crate::path::Path;
use crate::retry::Purpose;
use crate::walk::Walk;
use crate::{AsPath, Client, Error, Onto, Result};

/// What a restore has taken for the removal of a directory.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RestoredDir {
    /// The last time before that removal began.
    pub as_of: Time,
    /// What had been removed apart from it, and so is not back: when, and its path below the directory. The last comes first.
    pub left_out: Vec<(Time, Vec<u8>)>,
}

/// What was last removed at a name.
enum Last {
    /// A file, which is now back.
    Restored(Timed<Listed>),
    /// A directory. It comes last among those that were removed there.
    Directories(Vec<Timed<DirId>>),
}

impl Client {
    /// Brings back the version of `path` that was last removed or replaced.
    ///
    /// A file replaces the one that is there, which can be restored in its turn. A directory is made
    /// anew, with what it held when its removal began. If that is interrupted, another call finishes it.
    /// If some of that is past its retention, the rest is restored and the answer is [`FsError::PartlyPruned`].
    pub async fn restore(&self, path: impl AsPath) -> Result<Timed<Listed>> {
        Ok(self.restore_and_report(path).await?.0)
    }

    /// Like [`Client::restore`], and says where it has drawn the line if that was a directory.
    pub async fn restore_and_report(
        &self,
        path: impl AsPath,
    ) -> Result<(Timed<Listed>, Option<RestoredDir>)> {
        let parsed = Path::new(&path)?;
        let mut walk = self.walk_to_write(&parsed)?;
        walk.catch_up().await?;
        let removed = loop {
            let last = walk.restore_file().await;
            if walk.stands(&last).await? {
                match last? {
                    Last::Restored(file) => return Ok((file, None)),
                    Last::Directories(removed) => break removed,
                }
            }
        };
        let steps = self.in_steps();
        let restored = steps.restore_dir(path.parts(), removed).await;
        let (new, report) = restored.map_err(|error| steps.after_steps(error))?;
        Ok((Timed { time: new.time, value: Listed::Directory(new.value) }, Some(report)))
    }

    /// Brings back the directory that `path` led to on `date` and that has been removed since, with what it held then.
    /// What has been moved out of it since stays where it is.
    pub async fn restore_dir_as_of(&self, path: impl AsPath, date: Date) -> Result<Timed<DirId>> {
        let find = async {
            self.sync().await?;
            let then = self.at_date(date).await?;
            let (found, parsed) = (then.lookup(&path).await?, Path::new(&path)?);
            let Entry::Directory(dir) = found.value.entry else {
                return Err(Error::FsError(FsError::IsDirectory, found.time));
            };
            let mut walk = Walk::new(&then, &parsed, Purpose::Read);
            let place = walk.place(FsError::Invalid).await?;
            let walk = Walk::new(self, &parsed, Purpose::Read);
            let all = walk.versions(Resolved::handle(place.dir.id), Some(&place.name)).await?;
            let removal = all.value.entries.iter().find(|it| it.3 == Listed::Directory(dir));
            let (until, ..) = removal.ok_or(Error::FsError(FsError::IsDirectory, all.time))?;
            Ok((Timed { time: *until, value: dir }, found.time))
        };
        let (removed, time) = find.await.map_err(Error::before_write)?;
        let steps = self.in_steps();
        let restored = steps.restore_dir_at(path.parts(), removed, time).await;
        restored.map_err(|error| steps.after_steps(error))
    }

    /// Saves a copy of a version that was found in the past, with its attributes unless it follows another.
    pub(crate) async fn copy_version(
        &self,
        old: Timed<Found>,
        to: impl AsPath,
        onto: Onto,
    ) -> Result<Time> {
        let Entry::File(file) = old.value.entry.clone() else {
            return Err(Error::FsError(FsError::IsDirectory, old.time));
        };
        let mut writer = self.writer(&to, onto).await?;
        if onto.is_new_file() {
            let (Access { mut mode, uid, gid }, user) = (file.access, self.user());
            let may_set_group = user.is_root() || user.is_in(gid);
            if !may_set_group && self.group_of_new_file(&to).await? != gid {
                mode = under_another_group(mode);
            }
            let is_owner = file.access.is_owned_by(user);
            writer.set_mode(if is_owner { mode } else { mode & 0o777 }).set_change(Change {
                mode: is_owner.then_some(mode),
                uid: user.is_root().then_some(uid),
                gid: may_set_group.then_some(gid),
                mtime: Some(SetTime::To(file.times.mtime_ns)),
                ..Change::default()
            });
            writer.set_xattrs(file.xattrs);
        }
        match file.contents {
            Contents::Symlink(target) => writer.set_contents(NewContents::Symlink(target)),
            Contents::Special(special) => writer.set_contents(NewContents::Special(special)),
            _ if !file.access.allows(self.user(), Access::READ) => {
                return Err(Error::FsError(FsError::AccessDenied, old.time));
            }
            _ => {
                let mut reader = self.open_found(old).await.map_err(Error::before_write)?;
                while let Some(bytes) = reader.read().await.map_err(Error::before_write)? {
                    writer.write(bytes).await?;
                }
            }
        }
        Ok(writer.close().await?.time)
    }

    async fn group_of_new_file(&self, path: impl AsPath) -> Result<u32> {
        let path = Path::new(path)?;
        let above = [path.prefix(path.last().start), b"."].concat();
        let above = self.stat((path.base, &above[..])).await.map_err(Error::before_write)?;
        Ok(of_new_file(above.access, self.user(), 0).gid)
    }

    /// One page of what was removed from or replaced in `dir` and is still kept, by name and then
    /// oldest first. `after` is the `next` of the page before.
    pub async fn list_removed(
        &self,
        dir: DirId,
        after: Option<(Name, Time)>,
    ) -> Result<RemovedPage> {
        let path = Path::new(dir)?;
        let walk = Walk::new(self, &path, Purpose::Read);
        let call = ListRemoved { scope: walk.scope(Resolved::handle(dir)), only: None, after };
        Ok(walk.ask(&call.scope, &call).await?.value)
    }
}

/// The `mode` for a copy that cannot have the group of its original. Users move between the group and the others, so
/// both keep only what both had. The set-gid bit would be for the wrong group, and a private directory is not left
/// sticky, which marks an unfinished restore.
fn under_another_group(mode: u16) -> u16 {
    match mode & mode >> 3 & 0o7 {
        0 => mode & 0o4700,
        both => mode & 0o5700 | both << 3 | both,
    }
}

impl Walk<'_> {
    /// Restores the last version if that is a file.
    async fn restore_file(&mut self) -> Result<Last> {
        let to = self.place(FsError::Invalid).await?;
        let Timed { time: as_of, value: all } =
            self.versions(to.dir.clone(), Some(&to.name)).await?;
        let (until, .., last) =
            all.entries.last().ok_or(Error::FsError(FsError::NotFound, as_of))?;
        let Listed::File(file) = *last else {
            let directories = all.entries.iter().filter_map(|&(time, .., listed)| match listed {
                Listed::Directory(value) => Some(Timed { time, value }),
                Listed::File(_) => None,
            });
            return Ok(Last::Directories(directories.collect()));
        };
        let dir = to.dir.id;
        let from = Removed { dir, name: to.name.clone(), until: *until };
        let restore = Op::Restore { from, to, replace: true, last_as_of: Some(as_of) };
        let time = match self.mutate(restore).await {
            // A version that has gone makes the path stale. One that is closed to the user is not found.
            Err(Error::FsError(FsError::NotFound, time)) if self.client.stat(dir).await.is_ok() => {
                return Err(Error::FsError(FsError::AccessDenied, time));
            }
            restored => restored?.time,
        };
        let value = Listed::File(FileStat { ctime: self.client.date_of(time), ..file });
        Ok(Last::Restored(Timed { time, value }))
    }

    /// All that can be restored from `dir`, under `only` that name or under any.
    pub(crate) async fn versions(
        &self,
        dir: Resolved,
        only: Option<&Name>,
    ) -> Result<Timed<RemovedPage>> {
        let mut call = ListRemoved { scope: self.scope(dir), only: only.cloned(), after: None };
        let mut entries = Vec::new();
        loop {
            let Timed { time, value: mut page } = self.ask(&call.scope, &call).await?;
            call.after = page.next();
            entries.append(&mut page.entries);
            if call.after.is_none() {
                return Ok(Timed { time, value: RemovedPage { entries, ..page } });
            }
        }
    }
}
