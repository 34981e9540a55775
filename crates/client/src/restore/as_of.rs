//! Bringing back the file that a name had at some time.
//!
//! Before the retention period the history has gaps. But the versions that are held for a lost
//! replacement are there, and so is every length that a file which is kept has had.

use tidewater_protocol::read::{FileStat, Found, GetTailAt, Listed};
use tidewater_protocol::write::Removed;
use tidewater_protocol::{
    Contents, Date, DirId, Entry, File, FileId, FsError, Name, Resolved, Time, Timed,
};

use super::version::file_of;
use crate::error::IsNo;
use crate::path::Path;
use crate::retry::Purpose;
use crate::walk::Walk;
use crate::{AsPath, Client, Error, Id, Onto, Result, Stat, bits_for_copy};

impl Client {
    /// Gives `path` the file that it had on `date`, in place of the one that is there, and makes the
    /// directories above it again if they have gone. If that version is no longer kept, it is the oldest
    /// one that was replaced since and is, or else the present one, without what was appended since.
    pub async fn restore_as_of(&self, path: impl AsPath, date: Date) -> Result<Time> {
        let then = self.at_date(date).await.map_err(Error::before_write)?;
        self.restore_at(path.parts(), then.past.expect("it is a view of the past")).await
    }

    pub(super) async fn restore_at(&self, path: (DirId, &[u8]), time: Time) -> Result<Time> {
        let steps = self.in_steps();
        let restored = Box::pin(steps.restore_version(path, time)).await;
        restored.map_err(|error| steps.after_steps_of_one_write(error))
    }

    async fn restore_version(&self, path: impl AsPath, time: Time) -> Result<Time> {
        // A region that lags could show the file as it was, and have nothing to undo.
        self.sync().await?;
        let old = match self.at(time).lookup(&path).await {
            Err(error) if error.is(FsError::Pruned) => self.oldest_kept(&path, time, error).await?,
            // A file that was moved here can no longer be found by the name that it had then.
            Err(error)
                if error.is(FsError::NotFound) && self.now().since(time) > self.map().retention =>
            {
                match self.shortened(self.present_file(&path).await?, time).await? {
                    Some(shortened) => shortened,
                    None if self.came_with_its_directory(&path, time).await? => {
                        self.oldest_kept(&path, time, error).await?
                    }
                    None => return Err(error),
                }
            }
            old => old?,
        };
        let file = file_of(&old)?;
        let is_same = |id: FileId, size| id.is_like(file.id) && size == file.size();
        let current = self.present_file(&path).await?;
        let onto = match current.as_ref().map(file_of).transpose()? {
            // What a link leads to may have changed, and is not restored.
            Some(it) if it.id == file.id && matches!(it.contents, Contents::Symlink(_)) => {
                return Err(Error::FsError(FsError::NotFound, self.seen()));
            }
            Some(it) if is_same(it.id, it.size()) => return Ok(self.seen()),
            // The next version would keep the present permissions, under which more users may read.
            Some(it)
                if it.inode() == file.inode() && it.link.is_none() && !opens_more(it, file) =>
            {
                Onto::Follow(it.version())
            }
            Some(_) => Onto::Replace,
            None => {
                if self.place_of(&path).await.is_no(FsError::NotFound) {
                    let from = self.at(old.time).place_of(&path).await.ok();
                    let from =
                        from.map(|(dir, name)| Removed { dir, name, until: old.time.next() });
                    self.require_restorable(&old, from.as_ref(), &path).await?;
                }
                self.remake_parents(&path, time).await.map(|()| Onto::Replace)?
            }
        };
        let mut removed = self.removed_after(self, &path, time).await?;
        let origin = match self.at(old.time).place_of(&path).await {
            Err(Error::FsError(..)) => self.place_of(&path).await,
            place => place,
        };
        let origin = origin.map(|(dir, name)| Removed { dir, name, until: old.time.next() })?;
        if onto.is_new_file() && self.is_removed(origin.dir).await? {
            match self.removed_after(self, (origin.dir, &origin.name), time).await {
                Err(Error::FsError(..)) => {}
                // Only its owner may take a file to another directory.
                former => removed
                    .extend(former?.into_iter().filter(|it| it.1.access.is_owned_by(self.user()))),
            }
        }
        self.put_back((origin, old), &removed, path, onto, None).await
    }

    /// The directory that `path` leads into, and its last name.
    async fn place_of(&self, path: impl AsPath) -> Result<(DirId, Name)> {
        let path = Path::new(path)?;
        let mut walk = Walk::new(self, &path, Purpose::Read);
        loop {
            let place = async {
                let place = walk.place(FsError::Invalid).await?;
                // Only the directory's shard can tell whether a cached path holds.
                walk.stat_dir(place.dir.clone()).await.map(|_| (place.dir.id, place.name))
            };
            let place = place.await;
            if walk.stands(&place).await? {
                return place;
            }
        }
    }

    /// What comes nearest to the file that `path` had at `time`, which has been `pruned`.
    async fn oldest_kept(
        &self,
        path: impl AsPath,
        time: Time,
        pruned: Error,
    ) -> Result<Timed<Found>> {
        let current = self.present_file(&path).await?;
        let removed = match self.removed_after(&self.at(time), &path, time).await {
            Err(Error::FsError(..)) => self.removed_in_later_parent(&path, time).await?,
            removed => removed?,
        };
        let Some((version, listed)) = removed.into_iter().next() else {
            return self.shortened(current, time).await?.ok_or(pruned);
        };
        let found = self.at(version.until.previous()).lookup((version.dir, &version.name)).await;
        let id = found.as_ref().ok().and_then(|it| file_of(it).ok()).map_or(listed.id, |it| it.id);
        // A version is no older than the one that it replaced, unless an earlier run has put it back.
        let is_back = |current: &Timed<Found>| {
            let births = file_of(current).ok().and_then(|it| birth(it.id)).zip(birth(id));
            births.is_some_and(|(current, removed)| removed > current.max(time))
        };
        let kept = match (current.filter(is_back), found) {
            (Some(current), _) => current,
            // Its directory has changed since, so it can be read only once it is back.
            (None, Err(Error::FsError(..))) => {
                self.remake_parents(&path, time).await?;
                self.reclaim(&version, &path, true)
                    .await?
                    .ok_or(Error::FsError(FsError::NotFound, self.seen()))?;
                self.lookup(&path).await?
            }
            (None, found) => found?,
        };
        self.without_appends(kept, time).await
    }

    /// Whether a directory that was moved to `path` since `time` may have had its last name then.
    async fn came_with_its_directory(&self, path: impl AsPath, time: Time) -> Result<bool> {
        for (dir, name) in self.later_places(path, time).await? {
            match self.at(time).lookup((dir, &name)).await {
                Err(error) if error.is(FsError::NotFound) => {}
                Ok(_) | Err(Error::FsError(..)) => return Ok(true),
                Err(error) => return Err(error),
            }
        }
        Ok(false)
    }

    /// Like [`Client::removed_after`], in the directory that `path` leads to now, or else in one that was
    /// removed there since `time`.
    async fn removed_in_later_parent(
        &self,
        path: impl AsPath,
        time: Time,
    ) -> Result<Vec<(Removed, FileStat)>> {
        let present = self.removed_after(self, &path, time).await;
        // An interrupted run may have made the directory again.
        let has_none =
            present.is_no(FsError::NotFound) || present.as_ref().is_ok_and(Vec::is_empty);
        if !has_none || self.present_file(&path).await?.is_some() {
            return present;
        }
        for (dir, name) in self.later_places(&path, time).await? {
            match self.removed_after(self, (dir, &name), time).await {
                Ok(removed) if !removed.is_empty() => return Ok(removed),
                Ok(_) | Err(Error::FsError(..)) => {}
                Err(error) => return Err(error),
            }
        }
        present
    }

    /// The last name of `path`, in each directory that is still kept of those that its other names have led
    /// to since `time`: those that are there, and those that were removed there.
    async fn later_places(&self, path: impl AsPath, time: Time) -> Result<Vec<(DirId, Name)>> {
        let path = Path::new(path)?;
        let Ok(mut names) = path.names(path.end()) else { return Ok(Vec::new()) };
        let Some(last) = names.pop() else { return Ok(Vec::new()) };
        let (mut dirs, walk) = (vec![path.base], Walk::new(self, &path, Purpose::Read));
        for name in &names {
            for dir in std::mem::take(&mut dirs) {
                match self.stat((dir, name)).await {
                    Ok(Stat { id: Id::Directory(there), .. }) => dirs.push(there),
                    Ok(_) | Err(Error::FsError(..)) => {}
                    Err(error) => return Err(error),
                }
                let removed = match walk.versions(Resolved::handle(dir), Some(name)).await {
                    Err(Error::FsError(..)) => continue,
                    removed => removed?.value.entries,
                };
                dirs.extend(removed.into_iter().filter_map(|(until, .., listed)| match listed {
                    Listed::Directory(dir) if until > time => Some(dir),
                    _ => None,
                }));
            }
        }
        Ok(dirs.into_iter().map(|dir| (dir, last.clone())).collect())
    }

    /// The `current` file as it was at `time`, if it has grown since.
    async fn shortened(
        &self,
        current: Option<Timed<Found>>,
        time: Time,
    ) -> Result<Option<Timed<Found>>> {
        let Some(current) = current else { return Ok(None) };
        Ok(Some(self.without_appends(current.clone(), time).await?).filter(|it| *it != current))
    }

    /// A file as long as it was at `time`, if it is that old.
    async fn without_appends(&self, mut found: Timed<Found>, time: Time) -> Result<Timed<Found>> {
        let seen = found.time;
        if let Entry::File(file) = &mut found.value.entry
            && let Some(tail) = file.tail
            && birth(file.id).is_some_and(|born| born <= time)
        {
            let call = GetTailAt { tail, time, max_len: tail.len, seen };
            let earlier = self.call_replica(tail.id.home().into(), &call).await?;
            file.tail = earlier.map_err(|no| Error::FsError(no, seen))?;
        }
        Ok(found)
    }

    pub(super) async fn present_file(&self, path: impl AsPath) -> Result<Option<Timed<Found>>> {
        match self.lookup(path).await {
            Err(error) if error.is(FsError::NotFound) => Ok(None),
            found => found.and_then(|found| file_of(&found).map(drop).map(|()| Some(found))),
        }
    }

    /// The files that can be restored, oldest first, that were removed after `time` under the last
    /// name of `path`. Its directory is the one that the path leads to in `view`.
    async fn removed_after(
        &self,
        view: &Client,
        path: impl AsPath,
        time: Time,
    ) -> Result<Vec<(Removed, FileStat)>> {
        let path = Path::new(path)?;
        let mut walk = Walk::new(view, &path, Purpose::Read);
        let (dir, name, all) = loop {
            let listed = async {
                let place = walk.place(FsError::Invalid).await?;
                let id = place.dir.id;
                let dir = if view.past.is_some() { Resolved::handle(id) } else { place.dir };
                let now = Walk::new(self, &path, Purpose::Read);
                let all = now.versions(dir, Some(&place.name)).await?;
                Ok((id, place.name, all.value.entries))
            };
            let listed = listed.await;
            if walk.stands(&listed).await? {
                break listed?;
            }
        };
        let files = all.into_iter().filter_map(|(until, .., listed)| match listed {
            Listed::File(file) if until > time => {
                Some((Removed { dir, name: name.clone(), until }, file))
            }
            _ => None,
        });
        Ok(files.collect())
    }
}

/// Whether the group or others may read `now` though they could not read `then`, which has other bytes.
fn opens_more(now: &File, then: &File) -> bool {
    now.id != then.id && now.access.mode & 0o044 & !bits_for_copy(then.access.mode) != 0
}

/// A redacted id does not tell.
fn birth(id: FileId) -> Option<Time> {
    (id != id.redacted()).then(|| id.born())
}
