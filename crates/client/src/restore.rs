//! Bringing back what was removed or replaced.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use tidewater_protocol::read::{FileStat, ListRemoved, Listed, RemovedPage};
use tidewater_protocol::write::{Change, Op, Removed};
use tidewater_protocol::{Access, Date, DirId, Entry, Name, No, Resolved, Time, Timed};

use crate::path::Path;
use crate::retry::Purpose;
use crate::walk::Walk;
use crate::{AsPath, Client, Error, Onto, Result};

/// How many files of one directory are restored at once.
const PARALLEL_RESTORES: usize = 128;

/// A directory has these permissions until it is filled, whatever its own are.
const MODE_WHILE_FILLING: u16 = 0o700;

/// For each name, its last version and when that was removed.
type Versions = BTreeMap<Name, Timed<Listed>>;

impl Client {
    /// Brings back the version of `path` that was last removed or replaced.
    ///
    /// A file replaces the one that is there, which can be restored in its turn. A directory is made
    /// anew, and gets the last version that is still kept of each name that was in it.
    pub async fn restore(&self, path: impl AsPath) -> Result<Timed<Listed>> {
        let parsed = Path::new(&path)?;
        let mut walk = self.walk_to_write(&parsed)?;
        let restored = loop {
            let restored = walk.restore_file().await;
            if walk.stands(&restored).await? {
                break restored?;
            }
        };
        let Listed::Directory(old) = restored.value else { return Ok(restored) };
        let Timed { time, value: new } = self.restore_dir(path.parts(), old, restored.time).await?;
        Ok(Timed { time, value: Listed::Directory(new) })
    }

    /// Brings back the oldest version of the file at `path` that was removed or replaced after `date`,
    /// which is the one that it had then, if that is still kept. It replaces the file that is there.
    /// A file that has only grown since then is cut back to what it held.
    pub async fn restore_as_of(&self, path: impl AsPath, date: Date) -> Result<Time> {
        let then = self.at_date(date).await.map_err(Error::before_write)?;
        if let Some(time) = self.undo_appends(&path, &then).await.map_err(Error::before_write)? {
            return Ok(time);
        }
        let (path, time) = (Path::new(&path)?, then.past.expect("it is a view of the past"));
        let mut walk = self.walk_to_write(&path)?;
        loop {
            let restored = walk.restore_first_after(time).await;
            if walk.stands(&restored).await? {
                return restored;
            }
        }
    }

    /// Saves what the file held `then` as its next version, if it has only grown since. A shorter
    /// version shares its tail with the longer ones, so it has to be copied.
    async fn undo_appends(&self, path: &impl AsPath, then: &Client) -> Result<Option<Time>> {
        let entry = async |view: &Client| match view.lookup(path).await {
            Err(Error::No(..)) => Ok(None),
            found => found.map(|found| Some(found.value.entry)),
        };
        let (Some(Entry::File(old)), Some(Entry::File(new))) =
            (entry(then).await?, entry(self).await?)
        else {
            return Ok(None);
        };
        if old.id != new.id || old.size() >= new.size() {
            return Ok(None);
        }
        let mut reader = then.open(path).await?;
        let mut writer = self.writer(path, Onto::Follow(new.version())).await?;
        while let Some(bytes) = reader.read().await? {
            writer.write(bytes).await?;
        }
        Ok(Some(writer.save().await?.time))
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

    async fn restore_dir(
        &self,
        at: (DirId, &[u8]),
        old: DirId,
        until: Time,
    ) -> Result<Timed<DirId>> {
        let just_before = self.at(until.previous());
        let Access { mode, uid, gid } =
            just_before.stat(old).await.map_err(Error::before_write)?.access;
        let versions =
            self.walk_to_write(&Path::new(old)?)?.versions(Resolved::handle(old), None).await?;
        let new = self.make_dir(at, MODE_WHILE_FILLING).await?.value;
        let mut files = Vec::new();
        for (name, Timed { time: until, value }) in versions.value {
            if let Listed::Directory(child) = value {
                Box::pin(self.restore_dir((new, name.as_bytes()), child, until)).await?;
            } else {
                files.push(self.restore_into(new, Removed { dir: old, name, until }));
            }
        }
        stream::iter(files).buffer_unordered(PARALLEL_RESTORES).try_collect::<()>().await?;
        let if_root = |id| self.user().is_root().then_some(id);
        let access =
            Change { mode: Some(mode), uid: if_root(uid), gid: if_root(gid), ..Change::default() };
        Ok(Timed { time: self.change(new, access).await?, value: new })
    }

    async fn restore_into(&self, dir: DirId, from: Removed) -> Result<()> {
        let restore = |to| Op::Restore { from: from.clone(), to, replace: false, last_as_of: None };
        self.write_file_at(&Path::new((dir, &from.name))?, No::Invalid, restore).await.map(drop)
    }
}

impl Walk<'_> {
    /// Restores the last version if that is a file. If it is a directory, says when it was removed.
    async fn restore_file(&mut self) -> Result<Timed<Listed>> {
        let to = self.place(No::Invalid).await?;
        let versions = self.versions(to.dir.clone(), Some(&to.name)).await?;
        let last = versions.value.into_values().next();
        let last = last.ok_or(Error::No(No::NotFound, versions.time))?;
        let Listed::File(file) = last.value else { return Ok(last) };
        let from = Removed { dir: to.dir.id, name: to.name.clone(), until: last.time };
        let last_as_of = Some(versions.time);
        let time = self.mutate(Op::Restore { from, to, replace: true, last_as_of }).await?.time;
        Ok(Timed {
            time,
            value: Listed::File(FileStat { ctime: self.client.date_of(time), ..file }),
        })
    }

    async fn restore_first_after(&mut self, time: Time) -> Result<Time> {
        let to = self.place(No::Invalid).await?;
        let (only, after) = (Some(to.name.clone()), Some((to.name.clone(), time)));
        let mut call = ListRemoved { scope: self.scope(to.dir.clone()), only, after };
        let (until, name) = loop {
            let Timed { time, value: page } = self.ask(&call.scope, &call).await?;
            call.after = page.next();
            match page.entries.into_iter().next() {
                Some((until, name, Listed::File(_))) => break (until, name),
                Some(_) => return Err(Error::No(No::IsDirectory, time)),
                None if call.after.is_none() => return Err(Error::No(No::NotFound, time)),
                None => {}
            }
        };
        let from = Removed { dir: to.dir.id, name, until };
        Ok(self.mutate(Op::Restore { from, to, replace: true, last_as_of: None }).await?.time)
    }

    /// What can be restored from `dir`, under `only` that name or under any.
    async fn versions(&self, dir: Resolved, only: Option<&Name>) -> Result<Timed<Versions>> {
        let mut call = ListRemoved { scope: self.scope(dir), only: only.cloned(), after: None };
        let mut versions = Versions::new();
        loop {
            let Timed { time, value: page } = self.ask(&call.scope, &call).await?;
            call.after = page.next();
            for (until, name, value) in page.entries {
                versions.insert(name, Timed { time: until, value });
            }
            if call.after.is_none() {
                return Ok(Timed { time, value: versions });
            }
        }
    }
}
