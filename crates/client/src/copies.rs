//! The permissions of a copy, for every program that copies from the past or from snapshots.

use tidewater_protocol::snapshot::ACCESS_OF_COPY;
use tidewater_protocol::successors::Original;
use tidewater_protocol::write::Removed;
use tidewater_protocol::{Access, DirId, FsError, Kind};

use crate::path::Path;
use crate::read::{LastLink, Reached};
use crate::retry::Purpose;
use crate::walk::Walk;
use crate::{AsPath, Client, Id, Result, Snapshots, Stat};

impl Client {
    /// The most that a copy of `original`, which this view has at `path`, may give.
    ///
    /// In a view of an [earlier time](Client::at) that is what a restore would give: a file that was 644 then, and is 600 now,
    /// must not be opened by its copy. A copy of a snapshot is closed by the directories that were above its source.
    pub async fn access_of_copy(&self, path: impl AsPath, original: &Stat) -> Result<Access> {
        let version = match original.id {
            Id::Directory(DirId::SNAPSHOTS) => return Ok(ACCESS_OF_COPY),
            Id::Directory(dir) if let Some(above) = self.shared.snapshots.ancestors_of(dir) => {
                return Ok(above.guarding_copy_of(original.access));
            }
            _ if !self.is_past_named || original.kind == Kind::Symlink => {
                return Ok(original.access);
            }
            Id::Directory(dir) => Original::Directory(dir),
            Id::File(_) => Original::File(Box::pin(self.version_at(&Path::new(path)?)).await?),
        };
        match Snapshots::of(self).has_dir(version.dir()) {
            true => Ok(original.access),
            false => self.restored_access(version, original.access).await,
        }
    }

    /// The mode of [`Client::access_of_copy`], for what `path` leads to.
    pub async fn mode_of_copy(&self, path: impl AsPath) -> Result<u16> {
        Ok(self.access_of_copy(&path, &self.stat(&path).await?).await?.mode)
    }

    /// The version of the file that `path` leads to.
    async fn version_at(&self, path: &Path) -> Result<Removed> {
        let mut walk = Walk::new(self, path, Purpose::Read);
        loop {
            let reached = walk.reach(LastLink::Follow).await;
            if walk.stands(&reached).await? {
                let Reached::Entry(place, found) = reached? else {
                    return Err(FsError::IsDirectory.into());
                };
                let until = found.time.next();
                return Ok(Removed { dir: place.dir.id, name: place.name, until });
            }
        }
    }
}
