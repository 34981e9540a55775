//! Changing the owner, the permissions and the times of a file or directory.

use tidewater_protocol::write::{Change, Condition, Op, StreamEnd};
use tidewater_protocol::{FsError, InodeNumber, Place, Resolved, Time, Version};

use crate::path::Path;
use crate::read::{LastLink, Reached};
use crate::walk::Walk;
use crate::{AsPath, Client, Error, Result, Writing};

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
        self.plain().change(path, change).await
    }

    /// Like [`Client::change`], but of a symbolic link itself.
    pub async fn lchange(&self, path: impl AsPath, change: Change) -> Result<Time> {
        self.plain().change_with(&Path::new(path)?, LastLink::Keep, change).await
    }

    /// Changes the file `inode` if it is at `path`, and never another that has taken its name.
    pub async fn change_file(
        &self,
        path: impl AsPath,
        inode: InodeNumber,
        change: Change,
    ) -> Result<Time> {
        self.plain().change_file(path, inode, change).await
    }

    /// Says how the stream has ended that has left `version` at `path`, and so whether the file can be moved or linked. A file
    /// that has been overwritten since stays as it is.
    pub async fn end_stream(
        &self,
        path: impl AsPath,
        version: Version,
        end: StreamEnd,
    ) -> Result<Time> {
        let stream_end = Some((version.id, end));
        let (only, change) = (Some(Condition::SameFile(version.inode.number())), Change::default());
        let op = |at| Op::ChangeFile { at, change, stream_end };
        self.plain().write_file_at(&Path::new(path)?, FsError::IsDirectory, only, op).await
    }
}

#[allow(missing_docs, reason = "as in Client")]
impl Writing<'_> {
    pub async fn change(&self, path: impl AsPath, change: Change) -> Result<Time> {
        self.change_with(&Path::new(path)?, LastLink::Follow, change).await
    }

    pub async fn change_file(
        &self,
        path: impl AsPath,
        inode: InodeNumber,
        change: Change,
    ) -> Result<Time> {
        let op = |at| Op::ChangeFile { at, change, stream_end: None };
        let only = Some(Condition::SameFile(inode));
        self.write_file_at(&Path::new(path)?, FsError::IsDirectory, only, op).await
    }

    async fn change_with(&self, path: &Path, last_link: LastLink, change: Change) -> Result<Time> {
        let of_dir = |dir| Op::ChangeDir { dir, change };
        // Tied to the file that was seen, the change of one that is often replaced could be overtaken at every try.
        let condition = (!matches!(last_link, LastLink::Keep)).then_some(Condition::NotSymlink);
        let of_file = |at| (Op::ChangeFile { at, change, stream_end: None }, condition.clone());
        self.change_either(path, last_link, of_dir, of_file).await
    }

    /// Applies one operation or the other, by what `path` leads to.
    pub(crate) async fn change_either(
        &self,
        path: &Path,
        last_link: LastLink,
        of_dir: impl Fn(Resolved) -> Op + Sync,
        of_file: impl Fn(Place) -> (Op, Option<Condition>) + Sync,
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
        of_file: impl Fn(Place) -> (Op, Option<Condition>),
    ) -> Result<Time> {
        let at = match self.reach_into(last_link).await? {
            Reached::Directory(dir) => return Ok(self.mutate(of_dir(dir)).await?.time),
            Reached::Entry(at, _) => at,
        };
        let (op, condition) = of_file(at);
        match self.mutate_if(op, condition).await {
            // Whatever has the name now may be a link or a directory, so look at it first.
            Err(Error::FsError(FsError::NotFound | FsError::IsDirectory, time)) => {
                Err(Error::FsError(FsError::StalePath, time))
            }
            outcome => Ok(outcome?.time),
        }
    }
}
