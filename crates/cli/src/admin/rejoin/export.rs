//! Copying a lost region's changes into a local directory.

use std::ffi::OsStr;
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::symlink;
use std::path::Path;

use anyhow::{Result, bail};
use tidewater_deploy::create_private_dir;
use tidewater_protocol::{Contents, Entry, File};
use tokio::sync::Semaphore;

use super::changes::{Change, ChangeKind};
use crate::transfer::PARALLEL_FILES;

pub struct Export<'a> {
    into: &'a Path,
    turns: Semaphore,
}

impl<'a> Export<'a> {
    pub fn new(into: &'a Path) -> Result<Export<'a>> {
        create_private_dir(into)?;
        Ok(Export { into, turns: Semaphore::new(PARALLEL_FILES) })
    }

    /// It fails with the client's error if the cluster cannot be read, and with another if the copy cannot be written.
    pub async fn copy(&self, change: &Change) -> Result<()> {
        let Some((client, found)) = &change.contents else { return Ok(()) };
        let _turn = self.turns.acquire().await?;
        let top = match change.kind {
            ChangeKind::Replaced(time) => self.into.join(format!(".replaced/{}", time.0)),
            ChangeKind::Unfinished(time) => self.into.join(format!(".unfinished/{}", time.0)),
            _ => self.into.into(),
        };
        let local =
            top.join(OsStr::from_bytes(change.path.strip_prefix(b"/").unwrap_or(&change.path)));
        let parent = local.parent().expect("it has a name");
        // An earlier export may have left a user's link there, which leads wherever that user likes.
        let mut above = parent.ancestors().take_while(|&it| it != self.into);
        if let Some(link) = above.find(|it| it.is_symlink()) {
            bail!("{} is a symbolic link", link.display());
        }
        create_private_dir(parent)?;
        match &found.value.entry {
            Entry::Directory(_) => create_private_dir(&local)?,
            Entry::File(File { contents: Contents::Special(_), .. }) => {}
            Entry::File(File { contents: Contents::Symlink(target), .. }) => {
                let link = |draft: &Path| symlink(OsStr::from_bytes(target), draft);
                tempfile::Builder::new().make_in(parent, link)?.persist(&local)?;
            }
            Entry::File(_) => {
                let mut reader = client.open_found(found.clone()).await?;
                let mut draft = tempfile::NamedTempFile::new_in(parent)?;
                while let Some(bytes) = reader.read().await? {
                    draft.write_all(&bytes)?;
                }
                draft.persist(&local)?.sync_all()?;
            }
        }
        Ok(())
    }

    /// The names too must be on the disk before the region gives up its own.
    pub fn sync(&self) -> Result<()> {
        Ok(rustix::fs::syncfs(std::fs::File::open(self.into)?)?)
    }
}
