//! The permissions of files that are written without a mount, where no kernel applies the umask.

use tidewater_protocol::permissions::of_new_file;
use tidewater_protocol::write::{Onto, Opened};
use tidewater_protocol::{Access, InodeNumber};

use crate::path::Path;
use crate::{AsPath, Client, Error, FsError, Kind, Result, Stat, Writer};

const ALL_READ: u16 = 0o044;

/// This process's umask. The system call that tells it also sets it, for all threads, so this asks
/// `/proc`. Without an answer, new files are private.
pub fn umask() -> u16 {
    let status = std::fs::read("/proc/self/status").unwrap_or_default();
    let status = String::from_utf8_lossy(&status);
    let octal = status.lines().find_map(|line| line.strip_prefix("Umask:"));
    octal.and_then(|octal| u16::from_str_radix(octal.trim(), 8).ok()).unwrap_or(0o077)
}

/// The permission bits that a file may keep when it gets the bytes of one with `source_mode`: none for
/// the group, or for others, if those could not read the source.
pub fn bits_for_copy(source_mode: u16) -> u16 {
    let closed = [0o070, 0o007].into_iter().filter(|class| source_mode & class & ALL_READ == 0);
    closed.fold(0o7777, |bits, class| bits & !class)
}

impl Client {
    /// Begins a file that is saved as [`Writer::set_like_cp`] says. Whatever has the name by then, it is no more open
    /// than the file that is there now, or that a symbolic link there leads to.
    pub async fn create_like_cp(
        &self,
        path: impl AsPath,
        source_mode: Option<u16>,
        replace: bool,
    ) -> Result<Writer> {
        let mut writer = self.create(&path).await?;
        writer.set_like_cp(source_mode, replace);
        if replace {
            Box::pin(self.keep_as_closed(&mut writer, &path)).await?;
        }
        Ok(writer)
    }

    /// Begins bytes for the end of whichever file has the name at the save, or for a new one. They are shown to no
    /// more users than those of the file that is there now.
    pub async fn append_like_shell(&self, path: impl AsPath) -> Result<Writer> {
        let mut writer = self.writer(&path, Onto::Append(None)).await?;
        writer.set_mode(0o666 & !umask());
        Box::pin(self.keep_as_closed(&mut writer, &path)).await?;
        Ok(writer)
    }

    /// Limits `writer` to the permissions that `path` shows.
    async fn keep_as_closed(&self, writer: &mut Writer, path: impl AsPath) -> Result<()> {
        let is_public = |mode| mode & ALL_READ == ALL_READ;
        let mut shown = self.shown_at(&path).await?;
        // A region that lags must not have the save close, or take over, a file that is open by now.
        if !is_public(shown.map_or(!umask(), |it| it.1.mode)) && !self.is_in_primary() {
            // In a cut, what the region shows stands.
            _ = self.catch_up().await;
            shown = self.shown_at(&path).await?;
        }
        let (inode, access) = match shown {
            Some(shown) => shown,
            None if is_public(!umask()) => return Ok(()),
            None => {
                let (uid, gid) = (self.user().uid, self.group_of_new(&path).await?);
                (None, Access { mode: writer.mode(), uid, gid })
            }
        };
        writer.set_mode(writer.mode() & (access.mode | 0o700));
        if is_public(access.mode) {
            return Ok(());
        }
        let inode = inode.unwrap_or(writer.first_version(0).inode.number());
        writer.set_opened(Opened::new(inode, access));
        Ok(())
    }

    async fn shown_at(&self, path: impl AsPath) -> Result<Option<(Option<InodeNumber>, Access)>> {
        let mut found = if_there(self.lstat(&path).await)?;
        if let Some(Stat { kind: Kind::Symlink, .. }) = found {
            let target = self.without_links_in_last(0).stat(&path).await;
            if target.as_ref().is_err_and(|error| error.is(FsError::AccessDenied)) {
                let user = self.user();
                return Ok(Some((None, Access { mode: 0, uid: user.uid, gid: user.gid })));
            }
            found = if_there(target)?;
        }
        Ok(found.map(|it| (it.inode(), it.access)))
    }

    /// The group that a new file at `path` would get.
    async fn group_of_new(&self, path: impl AsPath) -> Result<u32> {
        let path = Path::new(path)?;
        let parent = (path.base, [path.prefix(path.last().start), b"."].concat());
        let dir = if_there(self.without_links_in_last(0).stat(&parent).await)?;
        Ok(dir.map_or(self.user().gid, |it| of_new_file(it.access, self.user(), 0).gid))
    }
}

/// A definite no is left for the save to give.
fn if_there(stat: Result<Stat>) -> Result<Option<Stat>> {
    match stat {
        Err(Error::FsError(..)) => Ok(None),
        stat => stat.map(Some).map_err(Error::before_write),
    }
}

impl Writer {
    /// Saves as `cp` does from a file of `source_mode`, or as a shell's `>` does without one. A new
    /// file's mode passes through the umask, and with `replace` a file that is there keeps its own.
    pub fn set_like_cp(&mut self, source_mode: Option<u16>, replace: bool) -> &mut Writer {
        let at_most = source_mode.map_or(0o7777, bits_for_copy);
        self.set_mode(source_mode.unwrap_or(0o666) & 0o777 & !umask());
        self.set_onto(if replace { Onto::Supersede { at_most } } else { Onto::Nothing })
    }
}
