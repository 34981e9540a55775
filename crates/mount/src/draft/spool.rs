//! Where a draft's unsaved bytes are kept. They go to a local file without a name, which vanishes with the
//! mount. It gets a name only if the draft ends unsaved.
//!
//! The latest bytes that were appended stay in memory, and go to the file in batches, behind their writer. So a small
//! draft needs no file, and a large one is uploaded from memory as it grows.

use std::collections::VecDeque;
use std::fs::{File, Permissions};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rustix::fs::{AtFlags, CWD, fstatvfs, linkat};
use tidewater_buffers::Spares;
use tidewater_client::Env;
use tidewater_net::Task;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Copying fewer bytes than this takes less time than handing the work to another thread.
const BRIEF_BYTES: usize = 64 << 10;

/// The most in one batch, and in how many pieces. A draft holds two batches at most.
const MAX_HELD_BYTES: usize = 4 << 20;
const MAX_HELD_PIECES: usize = 256;

/// The most that all of a mount's drafts keep in memory.
const MEMORY_BYTES: usize = 128 << 20;

/// What one stream has on its way to storage nodes, and a little more.
const SPARE_BYTES: usize = 160 << 20;

/// How the names of unsaved files begin.
const KEPT_PREFIX: &str = "tidewater-unsaved-";

/// How long those are kept: enough to notice a failed job, and short, since a killed one may leave gigabytes.
const KEEP_FOR: Duration = Duration::from_secs(3600);

/// What the spools of one mount share.
pub struct Room {
    env: Env,
    directory: PathBuf,
    memory: Arc<Semaphore>,
    spares: Spares,
}

impl Room {
    pub fn new(env: Env, directory: PathBuf) -> Room {
        Room {
            env,
            directory,
            memory: Arc::new(Semaphore::new(MEMORY_BYTES)),
            spares: Spares::new(SPARE_BYTES),
        }
    }

    /// A copy of what the kernel has written.
    pub fn copy(&self, bytes: &[u8]) -> Bytes {
        let mut copy = self.spares.take(bytes.len());
        copy.extend_from_slice(bytes);
        self.spares.lend(copy)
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

/// Bytes in memory, with their share of it.
type Piece = (Bytes, OwnedSemaphorePermit);

pub struct Spool {
    room: Arc<Room>,
    file: Option<Arc<File>>,
    /// How many of the bytes are known to be in the file. All the others are `held`, in order.
    filed: u64,
    held: VecDeque<Piece>,
    /// How many of those pieces, from the first, are being written to the file meanwhile.
    filing: Option<(usize, Task<io::Result<()>>)>,
}

impl Spool {
    pub fn new(room: Arc<Room>) -> Spool {
        Spool { room, file: None, filed: 0, held: VecDeque::new(), filing: None }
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
        let appends = offset == self.filed + len_of(&self.held) as u64;
        if appends
            && let Ok(share) = self.room.memory.clone().try_acquire_many_owned(bytes.len() as u32)
        {
            let filing = self.filing.as_ref().map_or(0, |(pieces, _)| *pieces);
            if len_of(self.held.range(filing..)) + bytes.len() > MAX_HELD_BYTES
                || self.held.len() - filing >= MAX_HELD_PIECES
            {
                // A writer does not get ahead of a disk that is about to refuse its bytes.
                if !has_room_for_a_batch(&*self.begin_filing().await?) {
                    self.finish_filing().await?;
                }
            }
            self.held.push_back((bytes, share));
            return Ok(());
        }
        let (file, len) = (self.whole_file().await?, bytes.len());
        self.room.run(len, move || file.write_all_at(&bytes, offset)).await?;
        self.filed = self.filed.max(offset + len as u64);
        Ok(())
    }

    /// Reads exactly `len` bytes.
    pub async fn read(&self, offset: u64, len: usize) -> io::Result<Bytes> {
        let (spares, filed_len) =
            (&self.room.spares, self.filed.saturating_sub(offset).min(len as u64) as usize);
        let mut bytes = match self.file.clone().filter(|_| filed_len > 0) {
            None => spares.take(len),
            Some(file) => {
                let mut bytes = spares.take_filled(len);
                bytes.truncate(filed_len);
                let read = move || file.read_exact_at(&mut bytes, offset).map(|()| bytes);
                self.room.run(filed_len, read).await?
            }
        };
        let mut skip = offset.saturating_sub(self.filed) as usize;
        for (piece, _) in &self.held {
            let rest = piece.get(skip..).unwrap_or_default();
            bytes.extend_from_slice(&rest[..rest.len().min(len - bytes.len())]);
            skip = skip.saturating_sub(piece.len());
        }
        Ok(spares.lend(bytes))
    }

    pub async fn resize(&mut self, size: u64) -> io::Result<()> {
        if size == 0 && self.file.is_none() {
            self.held.clear();
            return Ok(());
        }
        let file = self.whole_file().await?;
        self.room.env.blocking(move || file.set_len(size)).await?;
        self.filed = size;
        Ok(())
    }

    /// Keeps the bytes for a while, in a file that only the mount's own user can read.
    pub async fn keep(&mut self) -> io::Result<PathBuf> {
        let file = self.whole_file().await?;
        let path =
            self.room.directory.join(format!("{KEPT_PREFIX}{:016x}", self.room.env.random()));
        file.set_permissions(Permissions::from_mode(0o600))?;
        file.set_modified(std::time::SystemTime::now())?;
        let open = format!("/proc/self/fd/{}", file.as_raw_fd());
        linkat(CWD, open, CWD, &path, AtFlags::SYMLINK_FOLLOW)?;
        Ok(path)
    }

    /// The file, once all of the bytes are in it.
    async fn whole_file(&mut self) -> io::Result<Arc<File>> {
        let file = self.begin_filing().await?;
        self.finish_filing().await.map(|()| file)
    }

    /// Has what is held written to the file, while the writer goes on.
    async fn begin_filing(&mut self) -> io::Result<Arc<File>> {
        self.finish_filing().await?;
        let (room, file) = (self.room.clone(), &mut self.file);
        let file = match file {
            Some(file) => file.clone(),
            None => {
                let make = move || tempfile::tempfile_in(&room.directory);
                file.insert(self.room.run(len_of(&self.held), make).await?.into()).clone()
            }
        };
        if !self.held.is_empty() {
            let pieces = Vec::from_iter(self.held.iter().map(|(piece, _)| piece.clone()));
            let (target, mut offset) = (file.clone(), self.filed);
            let write = move || {
                for piece in pieces {
                    target.write_all_at(&piece, offset)?;
                    offset += piece.len() as u64;
                }
                Ok(())
            };
            self.filing = Some((self.held.len(), self.room.env.blocking(write)));
        }
        Ok(file)
    }

    /// Pieces that could not be written are still held, so a failure loses nothing.
    async fn finish_filing(&mut self) -> io::Result<()> {
        let Some((pieces, writing)) = &mut self.filing else { return Ok(()) };
        let (pieces, written) = (*pieces, writing.await);
        self.filing = None;
        written?;
        self.filed += self.held.drain(..pieces).map(|(piece, _)| piece.len() as u64).sum::<u64>();
        Ok(())
    }
}

fn has_room_for_a_batch(file: &File) -> bool {
    fstatvfs(file)
        .is_ok_and(|disk| disk.f_bavail.saturating_mul(disk.f_frsize) >= MAX_HELD_BYTES as u64)
}

fn len_of<'a>(pieces: impl IntoIterator<Item = &'a Piece>) -> usize {
    pieces.into_iter().map(|(piece, _)| piece.len()).sum()
}
