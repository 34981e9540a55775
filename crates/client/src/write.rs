//! Making directories, removing entries, and finding the place that any write is to change.
//!
//! Each write returns the log time at which it took effect.

use tidewater_protocol::write::{Condition, Detour, Made, Op};
use tidewater_protocol::{DirId, Entry, FsError, Place, RpcError, Time, Timed};

use crate::error::IsNo;
use crate::path::{Ending, Path};
use crate::read::LastLink;
use crate::retry::Purpose;
use crate::walk::{Target, Walk};
use crate::{AsPath, Client, Error, Result, Writing};

impl Client {
    /// Makes a directory with the permission bits `mode`.
    pub async fn make_dir(&self, path: impl AsPath, mode: u16) -> Result<Timed<DirId>> {
        self.plain().make_dir(path, mode).await
    }

    /// Makes a directory and those above it, as far as they are missing.
    pub async fn make_dir_all(&self, path: impl AsPath, mode: u16) -> Result<Timed<DirId>> {
        self.make_dir_and_parents(path, mode, mode).await
    }

    /// Like [`Client::make_dir_all`], with a mode of their own for those above it.
    pub async fn make_dir_and_parents(
        &self,
        path: impl AsPath,
        mode: u16,
        parents_mode: u16,
    ) -> Result<Timed<DirId>> {
        let whole = self.ensure_dir(path.parts(), mode).await;
        if !whole.is_no(FsError::NotFound) {
            return whole;
        }
        let (steps, path, mut made) = (self.in_steps(), Path::new(path)?, whole);
        for component in path.components(0..path.end()) {
            // The names that may not be links are counted from the end of the whole path.
            let names_left = path.components(component.end..path.end()).count();
            let steps = steps.without_links_in_last(self.plain_names.saturating_sub(names_left));
            let mode = if component.end == path.end() { mode } else { parents_mode | 0o300 };
            let dir = steps.ensure_dir((path.base, path.prefix(component.end - 1)), mode).await;
            made = Ok(dir.map_err(|error| steps.after_steps(error))?);
        }
        made
    }

    async fn ensure_dir(&self, path: (DirId, &[u8]), mode: u16) -> Result<Timed<DirId>> {
        let made = self.make_dir(path, mode).await;
        if !made.is_no(FsError::Exists) {
            return made;
        }
        let mut found = self.lookup(path).await.map_err(Error::before_write)?;
        if matches!(&found.value.entry, Entry::File(it) if it.contents.kind() == crate::Kind::Symlink)
        {
            // The caller is going to fill it, so a stranger's link must not choose which directory that is.
            self.stat_to_change(path).await.map_err(Error::before_write)?;
            let followed = self.find(&Path::new(path)?, LastLink::Follow).await;
            found = followed.map_err(Error::before_write)?;
        }
        let Timed { time, value: found } = found;
        match found.entry {
            Entry::Directory(value) => Ok(Timed { time, value }),
            Entry::File(_) => Err(Error::FsError(FsError::Exists, time)),
        }
    }

    /// Removes anything but a directory.
    pub async fn remove(&self, path: impl AsPath) -> Result<Time> {
        self.plain().remove(path).await
    }

    /// Removes an empty directory.
    pub async fn remove_dir(&self, path: impl AsPath) -> Result<Time> {
        self.plain().remove_dir(path).await
    }

    /// Like [`Client::remove_dir`], for a caller that listed it at the time `after` and has emptied it since. A
    /// restore leaves out what had been removed before, unless that went [in bulk](crate::WriteOptions::bulk).
    pub async fn remove_emptied_dir(&self, path: impl AsPath, after: Option<Time>) -> Result<Time> {
        self.plain().remove_emptied_dir(path, after).await
    }

    pub(crate) fn walk_to_write<'a>(&'a self, path: &'a Path) -> Result<Walk<'a>> {
        match self.past {
            None => Ok(Walk::new(self, path, Purpose::Write)),
            Some(_) => Err(FsError::NotPermitted.into()),
        }
    }
}

#[allow(missing_docs, reason = "as in Client")]
impl Writing<'_> {
    pub async fn make_dir(&self, path: impl AsPath, mode: u16) -> Result<Timed<DirId>> {
        let path = Path::new(path)?;
        let mut walk = self.walk_to_write(&path)?;
        loop {
            let made = walk.make_dir(mode).await;
            if walk.stands(&made).await? {
                return made;
            }
        }
    }

    pub async fn remove(&self, path: impl AsPath) -> Result<Time> {
        self.write_file_at(&Path::new(path)?, FsError::IsDirectory, None, |at| Op::Remove { at })
            .await
    }

    pub async fn remove_dir(&self, path: impl AsPath) -> Result<Time> {
        self.remove_emptied_dir(path, None).await
    }

    pub async fn remove_emptied_dir(&self, path: impl AsPath, after: Option<Time>) -> Result<Time> {
        let path = Path::new(path)?;
        let mut walk = self.walk_to_write(&path)?;
        loop {
            let removed = walk.remove_dir(after).await;
            if walk.stands(&removed).await? {
                return removed;
            }
        }
    }

    /// Applies an operation to the file at `path`, or says `if_directory` if the path names one.
    pub(crate) async fn write_file_at(
        &self,
        path: &Path,
        if_directory: FsError,
        condition: Option<Condition>,
        op: impl Fn(Place) -> Op + Sync,
    ) -> Result<Time> {
        let mut walk = self.walk_to_write(path)?;
        loop {
            let done = match walk.file_place(if_directory).await {
                Ok(at) => {
                    walk.mutate_if(op(at), condition.clone()).await.map(|outcome| outcome.time)
                }
                Err(error) => Err(error),
            };
            if walk.stands(&done).await? {
                return done;
            }
        }
    }
}

impl Walk<'_> {
    /// The entry that the path names. If it names a directory but no entry, the answer is `if_dot`.
    pub(crate) async fn place(&mut self, if_dot: FsError) -> Result<Place> {
        match self.target(Ending::Dot).await? {
            Target::Entry(place) => self.snapshots().require_writable(&place).await.map(|()| place),
            Target::Directory(dir) => Err(Error::FsError(if_dot, self.stat_dir(dir).await?.time)),
        }
    }

    /// Like [`Walk::place`], for an entry that cannot be a directory, so takes no trailing slash.
    pub(crate) async fn file_place(&mut self, if_directory: FsError) -> Result<Place> {
        let place = self.place(if_directory).await?;
        if self.path.ending == Ending::Slash {
            return Err(Error::FsError(if_directory, self.require_directory(place).await?));
        }
        Ok(place)
    }

    pub(crate) async fn require_directory(&mut self, place: Place) -> Result<Time> {
        let (place, found) = self.lookup(place, self.path.before(self.path.end())).await?;
        self.note(Detour::Entry(place, found.value.since));
        match found.value.entry {
            Entry::Directory(_) => Ok(found.time),
            Entry::File(_) => Err(Error::FsError(FsError::NotDirectory, found.time)),
        }
    }

    async fn make_dir(&mut self, mode: u16) -> Result<Timed<DirId>> {
        let at = self.place(FsError::Exists).await?;
        let parent = at.dir.clone();
        let Timed { time, value } = self.mutate(Op::MakeDir { at, mode }).await?;
        let Some(Made::Directory(id)) = value else {
            let unreadable = RpcError::Malformed("a new directory came without its id".into());
            return Err(Error::OutcomeUnknown(unreadable));
        };
        self.descend(parent, id, self.path.end(), time);
        Ok(Timed { time, value: id })
    }

    async fn remove_dir(&mut self, emptied_after: Option<Time>) -> Result<Time> {
        let at = self.place(FsError::Invalid).await?;
        let time = self.mutate(Op::RemoveDir { at, emptied_after }).await?.time;
        self.forget();
        Ok(time)
    }
}
