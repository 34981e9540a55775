//! Bringing back one version, alone or as a part of a directory, with no right that has been taken since.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidewater_protocol::permissions::{of_new_file, under_another_group, within};
use tidewater_protocol::quota::Sources;
use tidewater_protocol::read::{FileStat, Found};
use tidewater_protocol::successors::{GetPresentAccess, Original};
use tidewater_protocol::write::{Change, Condition, NewContents, Op, Removed, SetTime, StreamEnd};
use tidewater_protocol::{
    Access, Contents, DIGESTS_XATTR, DirId, Entry, File, FsError, Time, Timed, Version,
    XattrChange, is_closed_to,
};

use crate::error::IsNo;
use crate::path::Path;
use crate::{AsPath, Client, Error, Onto, Result, WriteOptions, Writer};

impl Client {
    /// Gives `to` the `old` version, which had the name of `origin` just before that time.
    ///
    /// If one of the `removed` versions is the same, its file is handed over. Otherwise the file has grown or changed, or been
    /// moved or restored, and this saves a copy. `sources` are those of the whole restore, if this is a part of one.
    pub(super) async fn put_back(
        &self,
        (origin, mut old): (Removed, Timed<Found>),
        removed: &[(Removed, FileStat)],
        to: impl AsPath,
        onto: Onto,
        sources: Option<&Arc<Sources>>,
    ) -> Result<Time> {
        let file = file_of(&old)?;
        let has_its_bytes = |it: &FileStat| it.id.is_like(file.id) && it.size >= file.size();
        if let Some((from, last)) = removed.iter().find(|(_, it)| has_its_bytes(it)) {
            let will_do = last.size == file.size()
                && (last.ctime == old.value.ctime
                    || self.will_do_for(file, from, last, onto).await?);
            if (will_do || (onto.is_new_file() && self.beats_a_copy(file, last, &to).await?))
                && let Some(time) = self.reclaim(from, &to, onto != Onto::Nothing).await?
            {
                return if will_do {
                    Ok(time)
                } else {
                    Box::pin(self.turn_back(to, old, sources)).await
                };
            }
        }
        let mut options = WriteOptions::default();
        if let Entry::File(file) = &mut old.value.entry
            && onto.is_new_file()
        {
            (options, file.access) = self.copying(Original::File(origin), file.access).await?;
        }
        let xattrs = file_of(&old)?.xattrs.clone();
        options.sources = sources.cloned();
        let mut copy = self.begin_copy(old, to, onto, options).await?;
        copy.set_own_xattrs(xattrs);
        Ok(copy.close().await?.time)
    }

    /// Whether a later version with the bytes of `file` comes as near to its attributes as a copy would.
    async fn will_do_for(
        &self,
        file: &File,
        later: &Removed,
        last: &FileStat,
        onto: Onto,
    ) -> Result<bool> {
        if !onto.is_new_file() || !last.access.is_owned_by(self.user()) {
            return Ok(true);
        }
        // Another user's restore may have dropped them, and then a copy gets them back.
        let has_its_set_id_bits = file.access.mode & 0o6000 & !last.access.mode == 0;
        Ok(last.times.mtime_ns == file.times.mtime_ns
            && has_its_set_id_bits
            && last.access == within(file.access, [last.access], false)
            && match self.just_before(later).await {
                Err(Error::FsError(..)) => true,
                found => file_of(&found?)?.xattrs == file.xattrs,
            })
    }

    /// Whether the user owns the `last` version of `file`, and could make no copy of it, or none with its group.
    async fn beats_a_copy(&self, file: &File, last: &FileStat, to: impl AsPath) -> Result<bool> {
        Ok(last.access.is_owned_by(self.user())
            && match file.access.allows(self.user(), Access::READ) {
                true => !self.can_have_group(to, last.access.gid).await?,
                false => last.size == file.size(),
            })
    }

    /// Undoes what was done to the file at `path` since it was the `old` version, and gives no permission back.
    async fn turn_back(
        &self,
        path: impl AsPath,
        old: Timed<Found>,
        sources: Option<&Arc<Sources>>,
    ) -> Result<Time> {
        let (then, found) = (file_of(&old)?.clone(), self.lookup(&path).await?);
        let now = file_of(&found)?;
        if !now.id.is_like(then.id) {
            return Err(Error::FsError(FsError::Outdated, found.time));
        } else if now.size() != then.size() {
            let options = WriteOptions { sources: sources.cloned(), ..WriteOptions::default() };
            self.begin_copy(old, &path, Onto::Follow(now.version()), options)
                .await?
                .close()
                .await?;
        }
        let only = Some(now.inode().number());
        let (all, mut has) = (
            BTreeSet::from_iter(now.xattrs.names().chain(then.xattrs.names())),
            now.xattrs.clone(),
        );
        // Setting the digests can take others away.
        for name in [DIGESTS_XATTR.into()].into_iter().chain(all) {
            let value = then.xattrs.get(&name);
            if value != has.get(&name) {
                self.change_xattr(&path, only, XattrChange { name, value, expect: None }).await?;
                has = file_of(&self.lookup(&path).await?)?.xattrs.clone();
            }
        }
        let mode = Some(now.access.mode & then.access.mode).filter(|&it| it != now.access.mode);
        let change =
            Change { mode, mtime: Some(SetTime::To(then.times.mtime_ns)), ..Change::default() };
        let change = |at| Op::ChangeFile { at, change, stream_end: None };
        self.plain()
            .write_file_at(
                &Path::new(path)?,
                FsError::Invalid,
                only.map(Condition::SameFile),
                change,
            )
            .await
    }

    /// Fails if this user can neither take the `old` version `from` its directory to another nor copy it, or if it would not fit.
    /// No directory is made for it then.
    pub(super) async fn require_restorable(
        &self,
        old: &Timed<Found>,
        from: Option<&Removed>,
        to: impl AsPath,
    ) -> Result<()> {
        let file = file_of(old)?;
        if is_closed_to(self.user(), file.contents.kind(), file.access) {
            return Err(Error::FsError(FsError::AccessDenied, old.time));
        }
        match (file.access.is_owned_by(self.user()), from) {
            (true, None) => self.require_room_with_parents(to, 0, None).await,
            (is_own, _) => {
                self.require_room_with_parents(to, file.size(), from.filter(|_| is_own)).await
            }
        }
    }

    /// What the name of `version` led to just before its time.
    pub(super) async fn just_before(&self, version: &Removed) -> Result<Timed<Found>> {
        let then = self.at(version.until.previous());
        then.lookup((version.dir, &version.name)).await.map_err(Error::before_write)
    }

    /// Hands the file of a removed version to `path`. `None` if at most a copy can be had: the version no longer owns its
    /// file, or that is another user's and would enter a new directory.
    pub(super) async fn reclaim(
        &self,
        from: &Removed,
        path: impl AsPath,
        replace: bool,
    ) -> Result<Option<Time>> {
        let restore = |to| Op::Restore { from: from.clone(), to, replace };
        let whole = match Box::pin(self.marked_though_whole(from)).await {
            Err(Error::FsError(..)) => None,
            found => found.map_err(Error::before_write)?,
        };
        let time = match self
            .plain()
            .write_file_at(&Path::new(&path)?, FsError::Invalid, None, restore)
            .await
        {
            no if no.is_no(FsError::NotFound) || (no.is_no(FsError::NotPermitted) && !replace) => {
                return Ok(None);
            }
            restored => restored?,
        };
        if let Some(version) = whole {
            // The file is back, so the restore has succeeded even if the mark stays.
            drop(Box::pin(self.end_stream(&path, version, StreamEnd::Whole)).await);
        }
        Ok(Some(time))
    }

    /// The `removed` version, if it is [cut short](File::cut_short) only because a mount has marked it before `job > file`
    /// replaced it. A true prefix has had its mark since it was saved.
    async fn marked_though_whole(&self, removed: &Removed) -> Result<Option<Version>> {
        let at = async |time| self.at(time).lookup((removed.dir, &removed.name)).await;
        let last = at(removed.until.previous()).await?;
        let file = file_of(&last)?;
        if file.cut_short.is_none() || !file_of(&at(removed.until).await?)?.is_overwrite {
            return Ok(None);
        }
        let earlier = at(last.value.since.previous()).await?;
        let earlier = file_of(&earlier)?;
        Ok((earlier.cut_short.is_none() && earlier.version() == file.version())
            .then(|| file.version()))
    }

    /// The permissions with which `original` comes back, given the `old` ones that it had.
    pub(crate) async fn restored_access(&self, original: Original, old: Access) -> Result<Access> {
        let shard = self.shared.routing.shards.of(original.dir());
        let is_dir = matches!(original, Original::Directory(_));
        let call = GetPresentAccess { original, seen: self.seen() };
        let present = self.call_replica(shard.into(), &call).await.map_err(Error::before_write)?;
        Ok(within(old, present, is_dir))
    }

    /// The options for a write of a copy of `original`, and the copy's permissions. Only its owner's copy is its successor.
    pub(super) async fn copying(
        &self,
        original: Original,
        old: Access,
    ) -> Result<(WriteOptions, Access)> {
        let access = self.restored_access(original.clone(), old).await?;
        let copy_of = access.is_owned_by(self.user()).then(|| Box::new(original));
        Ok((WriteOptions { copy_of, ..WriteOptions::default() }, access))
    }

    /// Saves a copy of a version that was found in the past, with its attributes unless it follows another.
    pub(crate) async fn copy_version(
        &self,
        old: Timed<Found>,
        to: impl AsPath,
        onto: Onto,
    ) -> Result<Time> {
        Ok(self.begin_copy(old, to, onto, WriteOptions::default()).await?.close().await?.time)
    }

    async fn begin_copy(
        &self,
        old: Timed<Found>,
        to: impl AsPath,
        onto: Onto,
        mut options: WriteOptions,
    ) -> Result<Writer> {
        let Entry::File(file) = old.value.entry.clone() else {
            return Err(Error::FsError(FsError::IsDirectory, old.time));
        };
        options.sources.get_or_insert_with(|| Arc::new(Sources::of([file.id])));
        let mut writer = self.with(options).writer(&to, onto).await?;
        // It is a whole file and no update, so a writer that has truncated the file may replace it.
        writer.set_continues_overwrite(true);
        if onto.is_new_file() {
            let (Access { mut mode, uid, gid }, user) = (file.access, self.user());
            let may_set_group = user.is_root() || user.is_in(gid);
            if !self.can_have_group(&to, gid).await? {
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
        Ok(writer)
    }

    /// Whether a file that this user makes at `path` can have that group.
    async fn can_have_group(&self, path: impl AsPath, gid: u32) -> Result<bool> {
        if self.user().is_root() || self.user().is_in(gid) {
            return Ok(true);
        }
        let above = self.access_above(path).await.map_err(Error::before_write)?;
        Ok(of_new_file(above, self.user(), 0).gid == gid)
    }

    /// Gives `dir`, which was made for `original`, as much of that one's `old` permissions as this user may, and `at_least` these bits.
    pub(super) async fn give_access(
        &self,
        dir: DirId,
        original: DirId,
        old: Access,
        at_least: u16,
    ) -> Result<Time> {
        let (options, access) = self.copying(Original::Directory(original), old).await?;
        let (Access { mut mode, uid, gid }, is_root) = (access, self.user().is_root());
        let may_set_group = is_root || self.user().is_in(gid);
        if !may_set_group && self.stat(dir).await.map_err(Error::before_write)?.access.gid != gid {
            mode = under_another_group(mode);
        }
        let (uid, gid) = (is_root.then_some(uid), may_set_group.then_some(gid));
        self.with(options)
            .change(dir, Change { mode: Some(mode | at_least), uid, gid, ..Change::default() })
            .await
    }
}

pub(super) fn file_of(found: &Timed<Found>) -> Result<&File> {
    match &found.value.entry {
        Entry::File(file) => Ok(file),
        Entry::Directory(_) => Err(Error::FsError(FsError::IsDirectory, found.time)),
    }
}
