//! Making again the directories above what is restored.

use tidewater_protocol::format::Level;
use tidewater_protocol::permissions::{may_stand_for, widens};
use tidewater_protocol::quota::{Amount, Frees, GetRoom, HISTORY_IS_SPARED};
use tidewater_protocol::successors::Original;
use tidewater_protocol::write::Removed;
use tidewater_protocol::{Access, DirId, FsError, Time, Timed, XattrChange, Xattrs};

use crate::error::IsNo;
use crate::history::Way;
use crate::path::Path;
use crate::{AsPath, Client, Error, Id, Quotas, Result, Stat, implied};

impl Client {
    /// If directories above `path` have gone, fails unless the quotas have room for those and for an entry of so many `bytes`.
    /// Those of a version that it `restores` need none where that counts already.
    pub(super) async fn require_room_with_parents(
        &self,
        path: impl AsPath,
        mut bytes: u64,
        restores: Option<&Removed>,
    ) -> Result<()> {
        let (path, quotas) = (Path::new(path)?, Quotas::of(self));
        let (mut dir, mut above) = (path.base, path.components(0..path.before(path.end())));
        let first_missing = loop {
            let Some(component) = above.next().filter(|_| quotas.are_in_use()) else {
                return Ok(());
            };
            match self.stat((path.base, path.prefix(component.end - 1))).await {
                Ok(Stat { id: Id::Directory(next), .. }) => dir = next,
                Err(error) if error.is(FsError::NotFound) => break path.name(&component)?,
                other => return other.map(drop),
            }
        };
        if let Some(old) = restores.filter(|_| self.map().level < HISTORY_IS_SPARED) {
            let (then, now) = (quotas.room(old.dir).await?.quotas, quotas.room(dir).await?.quotas);
            bytes = if now.iter().any(|it| then.contains(it)) { 0 } else { bytes };
        }
        let wanted = Amount { bytes, files: above.count() as u64 + 2 };
        let call = quotas.question(dir, Some(first_missing), wanted, true);
        let frees = restores.cloned().map_or(Frees::Nothing, Frees::Restoring);
        match quotas.fits(GetRoom { frees, ..call }).await? {
            true => Ok(()),
            false => Err(Error::FsError(FsError::QuotaExceeded, self.seen())),
        }
    }

    /// Makes the directories above `path` that have gone. Each stands for the one that had its path at `time`, if that is
    /// known, and is private otherwise.
    pub(super) async fn remake_parents(&self, path: impl AsPath, time: Time) -> Result<()> {
        let path = Path::new(path)?;
        for component in path.components(0..path.before(path.end())) {
            let at = (path.base, path.prefix(component.end - 1));
            if !self.lstat(at).await.is_no(FsError::NotFound) {
                continue;
            }
            let original = match self.at(time).lstat(at).await {
                Ok(Stat { id: Id::Directory(value), .. }) => Some(Timed { time, value }),
                Ok(_) => return Err(Error::FsError(FsError::NotFound, self.seen())),
                Err(error) if error.is(FsError::Pruned) || error.is(FsError::NotFound) => None,
                Err(error) => return Err(error),
            };
            self.remake_parent(at, original).await?;
        }
        Ok(())
    }

    /// The same for those of a `way`, whatever their paths were. One that has been made again meanwhile, as by an earlier restore, must let
    /// in nobody new but this user and the `owner` of what is restored. If that `displaces` another user's file, it must have the very
    /// owner and group of the removed one. Otherwise it may have only its name in common with that.
    pub(super) async fn remake_way(
        &self,
        path: impl AsPath,
        way: Way,
        owner: u32,
        displaces: bool,
    ) -> Result<()> {
        let path = Path::new(path)?;
        for (component, original) in path.components(0..path.last().start).zip(way) {
            let Some(original) = original else { continue };
            let at = (path.base, path.prefix(component.end - 1));
            let present = self.stat(at).await;
            if present.is_no(FsError::NotFound) {
                self.remake_parent(at, Some(original)).await?;
                continue;
            }
            let (old, new) =
                (self.at(original.time).stat(original.value).await?.access, present?.access);
            let (above, trusted) = (self.access_above(at).await?, [0, self.user().uid, owner]);
            if widens(old, new) && (displaces || !may_stand_for(old, new, above, &trusted)) {
                return Err(Error::FsError(FsError::NotPermitted, self.seen()));
            }
        }
        Ok(())
    }

    async fn remake_parent(
        &self,
        at: (DirId, &[u8]),
        original: Option<Timed<DirId>>,
    ) -> Result<()> {
        let old = match original {
            Some(Timed { time, value: dir }) => Some((dir, self.at(time).stat(dir).await?.access)),
            None => None,
        };
        let made = match self.make_dir_for(at, 0o700, old).await {
            Err(error) if error.is(FsError::Exists) => return Ok(()),
            made => made?.value,
        };
        let Some((Timed { time, .. }, (dir, old))) = original.zip(old) else { return Ok(()) };
        let xattrs = match self.at(time).xattrs(dir).await {
            Err(error) if error.is(FsError::AccessDenied) => Xattrs::default(),
            xattrs => xattrs?.value,
        };
        self.give_xattrs(made, &xattrs).await?;
        self.give_access(made, dir, old, 0o700).await?;
        if implied::is_only_implied(&xattrs, old) {
            implied::mark_anew(self, made).await?;
        }
        Ok(())
    }

    /// Makes a directory, which gets the policy of its `original` if this user is that one's owner, or root.
    pub(super) async fn make_dir_for(
        &self,
        at: (DirId, &[u8]),
        mode: u16,
        original: Option<(DirId, Access)>,
    ) -> Result<Timed<DirId>> {
        // Below that format level no policy is kept, and a server may refuse the request.
        match original.filter(|_| self.map().level >= Level(3)) {
            Some((dir, old)) => {
                let (options, _) = self.copying(Original::Directory(dir), old).await?;
                self.with(options).make_dir(at, mode).await
            }
            None => self.make_dir(at, mode).await,
        }
    }

    /// The permissions of the directory that `path` leads into.
    pub(crate) async fn access_above(&self, path: impl AsPath) -> Result<Access> {
        let path = Path::new(path)?;
        let above = [path.prefix(path.last().start), b"."].concat();
        Ok(self.stat((path.base, &above[..])).await?.access)
    }

    pub(super) async fn give_xattrs(&self, dir: DirId, xattrs: &Xattrs) -> Result<()> {
        for name in xattrs.names() {
            let change = XattrChange { value: xattrs.get(&name), name, expect: None };
            self.change_xattr(dir, None, change).await?;
        }
        Ok(())
    }
}
