//! Reading and changing extended attributes. A symbolic link at the end of a path is not followed.

use tidewater_protocol::write::{Condition, Op};
use tidewater_protocol::{Access, Entry, FsError, InodeNumber, Time, Timed, XattrChange, Xattrs};

use crate::path::Path;
use crate::read::{LastLink, Reached};
use crate::retry::Purpose;
use crate::walk::Walk;
use crate::{AsPath, Client, Error, Result, Writing};

impl Client {
    /// The extended attributes of a file or directory that the user may read.
    pub async fn xattrs(&self, path: impl AsPath) -> Result<Timed<Xattrs>> {
        let path = Path::new(path)?;
        let mut walk = Walk::new(self, &path, Purpose::Read);
        loop {
            let xattrs = walk.xattrs().await;
            if walk.stands(&xattrs).await? {
                return xattrs;
            }
        }
    }

    /// Sets or removes an extended attribute. With `only`, of no other file than that.
    pub async fn change_xattr(
        &self,
        path: impl AsPath,
        only: Option<InodeNumber>,
        change: XattrChange,
    ) -> Result<Time> {
        self.plain().change_xattr(path, only, change).await
    }
}

#[allow(missing_docs, reason = "as in Client")]
impl Writing<'_> {
    pub async fn change_xattr(
        &self,
        path: impl AsPath,
        only: Option<InodeNumber>,
        change: XattrChange,
    ) -> Result<Time> {
        let path = Path::new(path)?;
        let of_dir = |dir| Op::ChangeDirXattr { dir, change: change.clone() };
        let of_file = |at| Op::ChangeFileXattr { at, change: change.clone() };
        match only {
            Some(inode) => {
                let only = Some(Condition::SameFile(inode));
                self.write_file_at(&path, FsError::IsDirectory, only, of_file).await
            }
            None => {
                self.change_either(&path, LastLink::Keep, of_dir, |at| (of_file(at), None)).await
            }
        }
    }
}

impl Walk<'_> {
    async fn xattrs(&mut self) -> Result<Timed<Xattrs>> {
        let (time, access, value) = match self.reach_into(LastLink::Keep).await? {
            Reached::Directory(dir) => {
                let Timed { time, value } = self.stat_dir(dir).await?;
                (time, value.access, value.xattrs)
            }
            Reached::Entry(_, found) => match found.value.entry {
                Entry::File(file) => (found.time, file.access, file.xattrs),
                Entry::Directory(_) => unreachable!("the walk steps into a directory"),
            },
        };
        match access.allows(self.client.user(), Access::READ) {
            true => Ok(Timed { time, value }),
            false => Err(Error::FsError(FsError::AccessDenied, time)),
        }
    }
}
