//! Copying a lost region's changes into a local directory.
//!
//! Nothing that is there is ever replaced, since an earlier export's files are the only copies.

use std::ffi::OsStr;
use std::fs;
use std::io::{Read, Write};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rustix::fs::{Mode, OFlags, mkdirat, openat};
use rustix::io::Errno;
use tidewater_client::Reader;
use tidewater_deploy::create_private_dir;
use tidewater_protocol::{ClusterMap, Contents, Entry, File, Time};
use tokio::sync::Semaphore;

use super::changes::{Change, ChangeKind, Subject};
use super::manifest::Manifest;
use crate::transfer::PARALLEL_FILES;

const TAKEN: &str = "the export's directory has another file of that name; name a new directory";

pub struct Export {
    top: OwnedFd,
    manifest: Manifest,
    turns: Semaphore,
}

impl Export {
    pub fn new(into: &Path, cut: Time, map: Arc<ClusterMap>) -> Result<Export> {
        create_private_dir(into)?;
        let (top, manifest) = (fs::File::open(into)?.into(), Manifest::open(into, cut, map)?);
        Ok(Export { top, manifest, turns: Semaphore::new(PARALLEL_FILES) })
    }

    /// It fails with the client's error if the cluster cannot be read, and with another if the copy cannot be written.
    pub async fn copy(&self, change: &Change) -> Result<()> {
        let _turn = self.turns.acquire().await?;
        self.manifest.add(change).await?;
        let Some((client, subject)) = &change.subject else { return Ok(()) };
        let top = match change.kind {
            ChangeKind::Present => String::new(),
            ChangeKind::Replaced(time) => format!(".replaced/{}", time.0),
            ChangeKind::Unfinished(time) => format!(".unfinished/{}", time.0),
            _ => return Ok(()),
        };
        let below = OsStr::from_bytes(change.path.strip_prefix(b"/").unwrap_or(&change.path));
        let path = Path::new(&top).join(below);
        let Subject::File(found) = subject else { return self.make_dirs(&path).map(drop) };
        // The manifest has all that there is of a pipe, a socket or a device.
        if let Entry::File(File { contents: Contents::Special(_), .. }) = found.value.entry {
            return Ok(());
        }
        let (above, name) = path.parent().zip(path.file_name()).context("it has no name")?;
        let dir = self.make_dirs(above)?;
        let parent = PathBuf::from(format!("/proc/self/fd/{}", dir.as_raw_fd()));
        let local = parent.join(name);
        match (&found.value.entry, local.symlink_metadata().ok()) {
            (Entry::File(File { contents: Contents::Symlink(target), .. }), there) => {
                let target = OsStr::from_bytes(target);
                match there {
                    None => symlink(target, &local)?,
                    Some(_) => {
                        ensure!(local.read_link().is_ok_and(|it| it.as_os_str() == target), TAKEN)
                    }
                }
            }
            (_, None) => {
                let mut reader = client.open_found((**found).clone()).await?;
                let mut draft = tempfile::NamedTempFile::new_in(&parent)?;
                while let Some(bytes) = reader.read().await? {
                    draft.write_all(&bytes)?;
                }
                draft.as_file().sync_all()?;
                // The draft's path is good only while `dir` is open, so no error may carry it out.
                draft.persist_noclobber(&local).map_err(|it| it.error)?;
            }
            (_, Some(there)) => {
                let reader = client.open_found((**found).clone()).await?;
                ensure!(there.is_file() && is_copy_of(reader, &local).await?, TAKEN);
            }
        }
        Ok(())
    }

    /// Goes down a name at a time, since a whole path may be too long for the kernel. It follows no
    /// link: an earlier export may have left a user's there, which leads wherever that user likes.
    fn make_dirs(&self, path: &Path) -> Result<OwnedFd> {
        path.iter().try_fold(self.top.try_clone()?, |dir, name| {
            let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
            let opened = match mkdirat(&dir, name, Mode::RWXU) {
                Ok(()) | Err(Errno::EXIST) => openat(&dir, name, flags, Mode::empty()),
                Err(error) => Err(error),
            };
            opened.with_context(|| format!("cannot make the directory {}", name.display()))
        })
    }

    /// The names too must be on the disk before the region gives up its own.
    pub fn sync(&self) -> Result<()> {
        Ok(rustix::fs::syncfs(&self.top)?)
    }
}

async fn is_copy_of(mut reader: Reader, local: &Path) -> Result<bool> {
    let (mut file, mut there) = (fs::File::open(local)?, Vec::new());
    while let Some(bytes) = reader.read().await? {
        there.clear();
        (&file).take(bytes.len() as u64).read_to_end(&mut there)?;
        if there != bytes {
            return Ok(false);
        }
    }
    Ok(file.read(&mut [0])? == 0)
}
