//! Changing the owner, the permissions and the times of a file or directory.

use tidewater_protocol::codec::Since;
use tidewater_protocol::write::{Change, Op};
use tidewater_protocol::{Entry, File, FsError, InodeNumber, Place, Resolved, Time, Version};

use crate::path::Path;
use crate::read::{LastLink, Reached};
use crate::walk::Walk;
use crate::{AsPath, Client, Error, Result};

impl Client {
    /// Sets the permission bits.
    pub async fn chmod(&self, path: impl AsPath, mode: u16) -> Result<Time> {
        self.change(path, Change { mode: Some(mode), ..Change::default() }).await
    }

    /// Sets the owner, the group, or both.
    pub async fn chown(
        &self,
        path: impl AsPath,
        uid: Option<u32>,
        gid: Option<u32>,
    ) -> Result<Time> {
        self.change(path, Change { uid, gid, ..Change::default() }).await
    }

    /// Sets several attributes of a file or directory at once.
    pub async fn change(&self, path: impl AsPath, change: Change) -> Result<Time> {
        self.change_with(&Path::new(path)?, LastLink::Follow, change).await
    }

    /// Like [`Client::change`], but of a symbolic link itself.
    pub async fn lchange(&self, path: impl AsPath, change: Change) -> Result<Time> {
        self.change_with(&Path::new(path)?, LastLink::Keep, change).await
    }

    /// Changes the file `inode` if it is at `path`, and never another that has taken its name.
    pub async fn change_file(
        &self,
        path: impl AsPath,
        inode: InodeNumber,
        change: Change,
    ) -> Result<Time> {
        let op = |at| Op::ChangeFile {
            at,
            only: Some(inode),
            change,
            unless_symlink: None,
            cut_short: None,
        };
        self.write_file_at(&Path::new(path)?, FsError::IsDirectory, op).await
    }

    /// Keeps the file at `path` from being moved or linked, since the rest of its `version` will never be saved. A file that
    /// has been overwritten since stays as it is.
    pub async fn mark_cut_short(&self, path: impl AsPath, version: Version) -> Result<Time> {
        let cut_short = Some(Since::in_base(version.id));
        let (only, change) = (Some(version.inode.number()), Change::default());
        let op = |at| Op::ChangeFile { at, only, change, unless_symlink: None, cut_short };
        self.write_file_at(&Path::new(path)?, FsError::IsDirectory, op).await
    }

    async fn change_with(&self, path: &Path, last_link: LastLink, change: Change) -> Result<Time> {
        let of_dir = |dir| Op::ChangeDir { dir, change };
        // Tied to the file that was seen, the change of one that is often replaced could be overtaken at every try.
        let unless_symlink = (!matches!(last_link, LastLink::Keep)).then(|| Since::in_base(()));
        let of_file = |at, _: &File| Op::ChangeFile {
            at,
            only: None,
            change,
            unless_symlink,
            cut_short: None,
        };
        self.change_either(path, last_link, of_dir, of_file).await
    }

    /// Applies one operation or the other, by what `path` leads to.
    pub(crate) async fn change_either(
        &self,
        path: &Path,
        last_link: LastLink,
        of_dir: impl Fn(Resolved) -> Op + Sync,
        of_file: impl Fn(Place, &File) -> Op + Sync,
    ) -> Result<Time> {
        let mut walk = self.walk_to_write(path)?;
        loop {
            let changed = walk.change(last_link, &of_dir, &of_file).await;
            if walk.stands(&changed).await? {
                return changed;
            }
        }
    }
}

impl Walk<'_> {
    async fn change(
        &mut self,
        last_link: LastLink,
        of_dir: impl Fn(Resolved) -> Op,
        of_file: impl Fn(Place, &File) -> Op,
    ) -> Result<Time> {
        let (at, found) = match self.reach_into(last_link).await? {
            Reached::Directory(dir) => return Ok(self.mutate(of_dir(dir)).await?.time),
            Reached::Entry(at, found) => (at, found),
        };
        let Entry::File(file) = found.value.entry else {
            unreachable!("the walk steps into a directory")
        };
        match self.mutate(of_file(at, &file)).await {
            // Whatever has the name now may be a link or a directory, so look at it first.
            Err(Error::FsError(FsError::NotFound | FsError::IsDirectory, time)) => {
                Err(Error::FsError(FsError::StalePath, time))
            }
            outcome => Ok(outcome?.time),
        }
    }
}
