//! Telling whether a save would be refused, for a caller who must make several or none.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use tidewater_protocol::format::Level;
use tidewater_protocol::permissions::{check_sticky, in_place_of, may_be_planted};
use tidewater_protocol::quota::{Amount, GetRoom, UnsavedAmount};
use tidewater_protocol::write::Opened;
use tidewater_protocol::{Access, Contents, DirId, Entry, File, FsError, Kind, Name};

use crate::error::IsNo;
use crate::path::Path;
use crate::{AsPath, Client, Error, Id, Quotas, Result, Stat};

/// How many names are looked up at once. A guess.
const PARALLEL_LOOKUPS: usize = 32;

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

    /// Says [`FsError::QuotaExceeded`] if so many bytes cannot be saved at each of these different paths, one after another.
    /// Until an upgrade from 0.2.0 is finalized, the cluster cannot tell.
    pub async fn check_room(&self, saves: Vec<(Vec<u8>, u64)>) -> Result<()> {
        let quotas = Quotas::of(self);
        if !quotas.are_in_use() || self.map().level == Level::FIRST {
            return Ok(());
        }
        let look = |(path, bytes)| async move {
            match self.unsaved_amount(path, bytes).await {
                // Its directory may have been pruned.
                Err(Error::FsError(..)) => Ok(None),
                found => found.map(Some),
            }
        };
        let looking = stream::iter(saves).map(look).buffered(PARALLEL_LOOKUPS);
        let saves: Vec<_> = looking.try_collect().await.map_err(Error::before_write)?;
        let saves = Vec::from_iter(saves.into_iter().flatten());
        let mut sums = BTreeMap::<_, Amount>::new();
        for (it, ..) in &saves {
            let sum = sums.entry((it.dir, it.onto)).or_default();
            *sum = sum.plus(it.amount);
        }
        // One save that adds bytes and one that adds a file ask for all that are under the same quotas.
        let mut askers = BTreeMap::new();
        for (it, name, above) in saves.iter().filter(|it| !it.2.is_empty()) {
            askers.entry((above, it.amount.bytes > 0, it.amount.files > 0)).or_insert((it, name));
        }
        for (own, name) in askers.into_values() {
            let other = |(&(dir, onto), &sum): (_, &Amount)| {
                let is_own = (dir, onto) == (own.dir, own.onto);
                UnsavedAmount { dir, onto, amount: if is_own { sum.less(own.amount) } else { sum } }
            };
            let beside = sums.iter().map(other).take(GetRoom::MAX_BESIDE).collect();
            let fits = quotas.would_fit_in_turn(own.dir, name.clone(), own.amount, beside).await;
            if !fits.map_err(Error::before_write)? {
                return Err(FsError::QuotaExceeded.into());
            }
        }
        Ok(())
    }

    /// What a save of so many `bytes` adds, under which name, and to which quotas.
    async fn unsaved_amount(
        &self,
        path: Vec<u8>,
        bytes: u64,
    ) -> Result<(UnsavedAmount, Name, Vec<DirId>)> {
        let parsed = Path::new(&path[..])?;
        let Id::Directory(dir) = self.stat_above(&path[..]).await?.id else {
            return Err(FsError::NotDirectory.into());
        };
        let name = parsed.name(&parsed.last())?;
        let onto = match self.lookup((dir, &name)).await.map(|it| it.value.entry) {
            Ok(Entry::File(file)) => Some(file.id.veiled()),
            Ok(Entry::Directory(_)) | Err(Error::FsError(..)) => None,
            Err(error) => return Err(error),
        };
        let amount = Amount { bytes, files: onto.is_none().into() };
        Ok((UnsavedAmount { dir, onto, amount }, name, Quotas::of(self).room(dir).await?.quotas))
    }

    async fn stat_above(&self, path: impl AsPath) -> Result<Stat> {
        let parsed = Path::new(&path)?;
        let above = [parsed.prefix(parsed.before(parsed.end())), b"."].concat();
        self.stat((parsed.base, &above[..])).await
    }
}
