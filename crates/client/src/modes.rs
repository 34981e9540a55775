//! The permissions of files that are written without a mount, where no kernel applies the umask.

use tidewater_protocol::write::Onto;

use crate::{AsPath, Client, Error, FsError, Kind, Result, Writer};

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
    let closed = [0o070, 0o007].into_iter().filter(|class| source_mode & class & 0o044 == 0);
    closed.fold(0o7777, |bits, class| bits & !class)
}

impl Client {
    /// Begins a file that is saved as [`Writer::set_like_cp`] says. In place of a symbolic link, it is no more open than
    /// the file that the link led to.
    pub async fn create_like_cp(
        &self,
        path: impl AsPath,
        source_mode: Option<u16>,
        replace: bool,
    ) -> Result<Writer> {
        let mut writer = self.create(&path).await?;
        writer.set_like_cp(source_mode, replace);
        if replace
            && let Some(shown) = self.mode_through_link(&path).await.map_err(Error::before_write)?
        {
            writer.set_mode(source_mode.unwrap_or(0o666) & (shown & 0o077 | 0o700) & !umask());
        }
        Ok(writer)
    }

    async fn mode_through_link(&self, path: impl AsPath) -> Result<Option<u16>> {
        match self.lstat(&path).await {
            Ok(link) if link.kind == Kind::Symlink => {}
            Ok(_) | Err(Error::FsError(..)) => return Ok(None),
            Err(error) => return Err(error),
        }
        match self.without_links_in_last(0).stat(&path).await {
            Err(Error::FsError(no, _)) => Ok((no == FsError::AccessDenied).then_some(0)),
            target => Ok(Some(target?.access.mode)),
        }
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
