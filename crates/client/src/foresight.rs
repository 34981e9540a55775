//! Telling whether a save would be refused, for a caller who must make several or none.

use tidewater_protocol::permissions::{check_sticky, in_place_of, may_be_planted};
use tidewater_protocol::write::Opened;
use tidewater_protocol::{Access, Contents, Entry, File, FsError, Kind};

use crate::error::IsNo;
use crate::path::Path;
use crate::{AsPath, Client, Error, Id, Result, Stat};

/// What a [`Writer`](crate::Writer) is going to save.
#[derive(Clone, Copy)]
pub struct Prospect {
    /// How many bytes.
    pub bytes: u64,
    /// The file that they are meant for, if the save names one.
    pub opened: Option<Opened>,
}

impl Client {
    /// Fails as a save of a whole file at `path` would in the tree that this region shows. With `replace` that
    /// may take the place of another. Nothing is reserved, so the save can still fail.
    pub async fn check_save(&self, path: impl AsPath, replace: bool) -> Result<()> {
        let dir = self.stat_above(&path).await.map_err(Error::before_write)?;
        let old = self.lstat(&path).await;
        let old = if old.is_no(FsError::NotFound) {
            None
        } else {
            Some(old.map_err(Error::before_write)?)
        };
        Ok(match old {
            Some(_) if !replace => Err(FsError::Exists),
            _ if !dir.access.allows(self.user(), Access::WRITE) => Err(FsError::AccessDenied),
            Some(old) if matches!(old.id, Id::Directory(_)) => Err(FsError::IsDirectory),
            Some(old) => check_sticky(dir.access, old.access, self.user()),
            None => Ok(()),
        }?)
    }

    /// The target of the link at `path`, for a write that is to go there. As under Linux's `fs.protected_symlinks`, a stranger's
    /// link in a sticky directory is not followed.
    pub async fn link_to_follow(&self, path: impl AsPath) -> Result<bytes::Bytes> {
        let dir = self.stat_above(&path).await?.access;
        let Entry::File(File { contents: Contents::Symlink(target), access, .. }) =
            self.lookup(path).await?.value.entry
        else {
            return Err(FsError::Invalid.into());
        };
        if may_be_planted(dir, access, self.user()) {
            Err(FsError::AccessDenied.into())
        } else {
            Ok(target)
        }
    }

    /// Like [`Client::check_save`], for an append to whichever file is at `path`, or else to a new one.
    pub async fn check_append(&self, path: impl AsPath, opened: Option<Opened>) -> Result<()> {
        let found = self.lookup(&path).await;
        if found.is_no(FsError::NotFound) {
            return self.check_save(path, true).await;
        }
        let user = self.user();
        let may_write = |it: Access| it.is_owned_by(user) || it.allows(user, Access::WRITE);
        match found.map_err(Error::before_write)?.value.entry {
            Entry::Directory(_) => Err(FsError::IsDirectory),
            Entry::File(old) if old.contents.kind() != Kind::File => Err(FsError::Outdated),
            Entry::File(old) if !may_write(old.access) => Err(FsError::AccessDenied),
            Entry::File(old) if old.link.is_some() => Err(FsError::Linked),
            Entry::File(old) => match opened.filter(|it| it.inode != old.inode().number()) {
                Some(opened) => {
                    let dir = self.stat_above(path).await.map_err(Error::before_write)?.access;
                    in_place_of(opened, old.access, dir, user, Access::READ).map(drop)
                }
                None => Ok(()),
            },
        }
        .map_err(Error::from)
    }

    pub(crate) async fn stat_above(&self, path: impl AsPath) -> Result<Stat> {
        let parsed = Path::new(&path)?;
        let above = [parsed.prefix(parsed.before(parsed.end())), b"."].concat();
        self.stat((parsed.base, &above[..])).await
    }
}
