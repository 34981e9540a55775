//! Where a draft's unsaved bytes are kept. A few that are written in order stay in memory. Any others go
//! to a local file without a name, which vanishes with the mount. It gets a name only if the draft ends unsaved.

use std::fs::{File, Permissions};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rustix::fs::{AtFlags, CWD, linkat};
use rustix::process::{Resource, getrlimit};
use tidewater_client::Env;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Copying fewer bytes than this takes less time than handing the work to another thread.
const BRIEF_BYTES: usize = 64 << 10;

/// The most that one draft keeps in memory, and in how many pieces.
const MAX_HELD_BYTES: usize = 4 << 20;
const MAX_HELD_PIECES: usize = 256;

/// The most that all of a mount's drafts keep in memory.
const MEMORY_BYTES: usize = 128 << 20;

/// Spools leave one in so many of the mount's descriptors for its connections, and for looking at `/proc`. A guess.
const RESERVED_SHARE: u64 = 4;

/// How the names of unsaved files begin.
const KEPT_PREFIX: &str = "tidewater-unsaved-";

/// How long those are kept: enough to notice a failed job, and short, since a killed one may leave gigabytes.
const KEEP_FOR: Duration = Duration::from_secs(3600);

/// What the spools of one mount share.
pub struct Room {
    env: Env,
    directory: PathBuf,
    memory: Arc<Semaphore>,
}

impl Room {
    pub fn new(env: Env, directory: PathBuf) -> Room {
        Room { env, directory, memory: Arc::new(Semaphore::new(MEMORY_BYTES)) }
    }

    /// Removes the unsaved files that have been kept for long enough, those of earlier mounts too.
    pub async fn drop_old(&self) {
        self.drop_kept(KEEP_FOR).await;
    }

    async fn drop_kept(&self, min_age: Duration) {
        let directory = self.directory.clone();
        let remove = move || {
            for entry in directory.read_dir().into_iter().flatten().flatten() {
                let age = || entry.metadata().ok()?.modified().ok()?.elapsed().ok();
                let is_kept =
                    entry.file_name().as_encoded_bytes().starts_with(KEPT_PREFIX.as_bytes());
                if is_kept && age().unwrap_or_default() >= min_age {
                    // In a shared directory it may be another user's.
                    drop(std::fs::remove_file(entry.path()));
                }
            }
        };
        self.env.blocking(remove).await;
    }

    async fn run<T: Send + 'static>(
        &self,
        len: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if len <= BRIEF_BYTES { work() } else { self.env.blocking(work).await }
    }
}

pub struct Spool {
    room: Arc<Room>,
    /// The bytes, until there is a file. Each piece comes with its share of the memory.
    held: Vec<(Bytes, OwnedSemaphorePermit)>,
    file: Option<Arc<File>>,
}

impl Spool {
    pub fn new(room: Arc<Room>) -> Spool {
        Spool { room, held: Vec::new(), file: None }
    }

    /// Bytes that are being written come before those that are kept of unsaved files.
    pub async fn write(&mut self, offset: u64, bytes: Bytes) -> io::Result<()> {
        match self.try_to_write(offset, bytes.clone()).await {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => {
                self.room.drop_kept(Duration::ZERO).await;
                self.try_to_write(offset, bytes).await
            }
            written => written,
        }
    }

    async fn try_to_write(&mut self, offset: u64, bytes: Bytes) -> io::Result<()> {
        if let Some(share) = self.memory_for(offset, bytes.len()) {
            self.held.push((bytes, share));
            return Ok(());
        }
        let file = self.file().await?;
        self.room.run(bytes.len(), move || file.write_all_at(&bytes, offset)).await
    }

    /// Reads exactly `len` bytes.
    pub async fn read(&self, offset: u64, len: usize) -> io::Result<Bytes> {
        let Some(file) = self.file.clone() else { return Ok(self.read_held(offset as usize, len)) };
        let read = move || {
            let mut bytes = vec![0; len];
            file.read_exact_at(&mut bytes, offset).map(|()| bytes.into())
        };
        self.room.run(len, read).await
    }

    pub async fn resize(&mut self, size: u64) -> io::Result<()> {
        if size == 0 && self.file.is_none() {
            self.held.clear();
            return Ok(());
        }
        let file = self.file().await?;
        self.room.env.blocking(move || file.set_len(size)).await
    }

    /// Keeps the bytes for a while, in a file that only the mount's own user can read.
    pub async fn keep(&mut self) -> io::Result<PathBuf> {
        // This file is closed at once, so it may take any descriptor.
        let file = self.file_below(u64::MAX).await?;
        let path =
            self.room.directory.join(format!("{KEPT_PREFIX}{:016x}", self.room.env.random()));
        file.set_permissions(Permissions::from_mode(0o600))?;
        file.set_modified(std::time::SystemTime::now())?;
        let open = format!("/proc/self/fd/{}", file.as_raw_fd());
        linkat(CWD, open, CWD, &path, AtFlags::SYMLINK_FOLLOW)?;
        Ok(path)
    }

    fn held_len(&self) -> usize {
        self.held.iter().map(|(piece, _)| piece.len()).sum()
    }

    fn memory_for(&self, offset: u64, len: usize) -> Option<OwnedSemaphorePermit> {
        let held_len = self.held_len();
        let appends = self.file.is_none() && offset == held_len as u64;
        let fits = held_len + len <= MAX_HELD_BYTES && self.held.len() < MAX_HELD_PIECES;
        (appends && fits)
            .then(|| self.room.memory.clone().try_acquire_many_owned(len as u32).ok())?
    }

    fn read_held(&self, mut skip: usize, len: usize) -> Bytes {
        let mut bytes = Vec::with_capacity(len);
        for (piece, _) in &self.held {
            let rest = piece.get(skip..).unwrap_or_default();
            bytes.extend_from_slice(&rest[..rest.len().min(len - bytes.len())]);
            skip = skip.saturating_sub(piece.len());
        }
        bytes.into()
    }

    /// Moves the bytes to a file, unless they are there already.
    async fn file(&mut self) -> io::Result<Arc<File>> {
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        self.file_below(limit - limit / RESERVED_SHARE).await
    }

    /// The lowest free descriptor is given out, so a high one means that few are left.
    async fn file_below(&mut self, max_descriptor: u64) -> io::Result<Arc<File>> {
        if let Some(file) = &self.file {
            return Ok(file.clone());
        }
        let (room, bytes) = (self.room.clone(), self.read_held(0, self.held_len()));
        let len = bytes.len();
        let make = move || {
            let file = tempfile::tempfile_in(&room.directory)?;
            if file.as_raw_fd() as u64 >= max_descriptor {
                return Err(io::Error::from_raw_os_error(libc::ENFILE));
            }
            file.write_all_at(&bytes, 0).map(|()| Arc::new(file))
        };
        let file = self.room.run(len, make).await?;
        self.held.clear();
        Ok(self.file.insert(file).clone())
    }
}
