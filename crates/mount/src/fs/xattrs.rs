//! Extended attributes. Only the `user` namespace is kept: the others mean something to the kernel, and
//! every machine with a host's credential could set them.

use std::sync::Arc;

use bytes::Bytes;
use tidewater_client::{FsError, Id, XattrChange, Xattrs};
use tidewater_protocol::Access;

use super::FileSystem;
use crate::caller::Caller;
use crate::error::{Error, Result};
use crate::inodes::Ino;

const NAMESPACE: &[u8] = b"user.";

impl FileSystem {
    pub async fn xattr(&self, caller: &Caller, ino: Ino, name: &[u8]) -> Result<Bytes> {
        require_namespace(name)?;
        self.access(caller, ino, Access::READ).await?;
        self.xattrs(caller, ino).await?.get_for_copy(name).ok_or(FsError::NoXattr.into())
    }

    /// The names, each followed by a zero byte.
    pub async fn xattr_names(&self, caller: &Caller, ino: Ino) -> Result<Bytes> {
        let xattrs = match self.xattrs(caller, ino).await {
            // `ls -l` asks this of files that it may not read.
            Err(Error(libc::EACCES)) => Xattrs::default(),
            xattrs => xattrs?,
        };
        let names = xattrs.names().filter(|name| name.starts_with(NAMESPACE));
        Ok(names.flat_map(|name| name.into_iter().chain([0])).collect())
    }

    async fn xattrs(&self, caller: &Caller, ino: Ino) -> Result<Xattrs> {
        caller.require_groups()?;
        let inode = self.inode(ino)?;
        match (inode.draft, inode.stat.id) {
            (Some(draft), _) => Ok(draft.xattrs()),
            (_, Id::Directory(dir)) => Ok(caller.client().xattrs(dir).await?.value),
            (_, Id::File(_)) => Ok(self.saved_file(caller, ino).await?.xattrs.clone()),
        }
    }

    pub async fn change_xattr(&self, caller: &Caller, ino: Ino, change: XattrChange) -> Result<()> {
        require_namespace(&change.name)?;
        if let Some(draft) = self.hold_draft(ino).await? {
            return draft.change_xattr(caller, change).await;
        }
        let inode = self.inode(ino)?;
        let client = caller.on_path_to(ino, inode.stat.id);
        let changed = match (inode.stat.id, inode.place.filter(|_| inode.has_name)) {
            (Id::Directory(dir), _) => client.change_xattr(dir, None, change.clone()).await,
            (_, Some(place)) => {
                client.change_xattr(place, inode.stat.inode(), change.clone()).await
            }
            (_, None) => return Err(Error::WALK_AGAIN),
        };
        if changed.as_ref().is_err_and(|error| error.is(FsError::NotFound)) {
            return Err(Error::WALK_AGAIN);
        }
        changed?;
        self.drafts_of(ino)?.iter().for_each(|draft| draft.show_xattr(&change));
        if let Some(file) = &mut self.draft_table.inodes.lock().get(ino)?.file {
            // The cluster has checked it, against attributes that may be newer than these.
            let _ =
                Arc::make_mut(file).xattrs.apply_to_file(&XattrChange { expect: None, ..change });
        }
        Ok(())
    }
}

fn require_namespace(name: &[u8]) -> Result<()> {
    match name.strip_prefix(NAMESPACE) {
        Some([]) => Err(FsError::Invalid.into()),
        Some(_) => Ok(()),
        None => Err(Error(libc::EOPNOTSUPP)),
    }
}
