//! One file of the log.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use tidewater_kv::is_lack_of_room;

use super::frame::{self, Frame, Secret, Sequence, Summary};
use crate::Entry;

/// Zeros are written in pieces, since the kernel would keep a larger write in larger pages.
const ZEROS: &[u8] = &[0; 64 << 10];

/// They are synced after so many pieces, since the log's own syncs queue behind them.
const PIECES_PER_SYNC: u64 = 16;

/// A file could not grow. Unlike a failed sync, that leaves no doubt about what it holds.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub struct NoRoom(io::Error);

impl NoRoom {
    fn mark(error: io::Error) -> io::Error {
        if is_lack_of_room(&error) { io::Error::new(error.kind(), NoRoom(error)) } else { error }
    }

    pub fn is(error: &io::Error) -> bool {
        error.get_ref().is_some_and(|inner| inner.is::<NoRoom>())
    }
}

pub struct Segment {
    pub path: PathBuf,
    pub file: File,
    size_bytes: AtomicU64,
}

impl Segment {
    pub fn open(path: PathBuf) -> io::Result<Segment> {
        let file = OpenOptions::new().read(true).write(true).open(&path)?;
        Ok(Segment { size_bytes: file.metadata()?.len().into(), file, path })
    }

    /// A new file that will survive a power cut, with at least so many zeros.
    pub fn create(path: PathBuf, zero_bytes: u64) -> io::Result<Segment> {
        let segment = Segment { file: File::create_new(&path)?, path, size_bytes: 0.into() };
        segment.grow(zero_bytes)?;
        File::open(segment.path.parent().unwrap_or(&segment.path))?.sync_all()?;
        Ok(segment)
    }

    /// Adds zeros until it is at least that long.
    pub fn grow(&self, size_bytes: u64) -> io::Result<()> {
        for piece in 1..=size_bytes.saturating_sub(self.size_bytes()).div_ceil(ZEROS.len() as u64) {
            self.write(ZEROS, self.size_bytes())?;
            if piece.is_multiple_of(PIECES_PER_SYNC) {
                self.file.sync_data()?;
            }
        }
        self.file.sync_all()
    }

    /// So much can be written without taking more of the disk.
    pub fn size_bytes(&self) -> u64 {
        self.size_bytes.load(Relaxed)
    }

    fn write(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.file.write_all_at(bytes, offset).map_err(NoRoom::mark)?;
        self.size_bytes.fetch_max(offset + bytes.len() as u64, Relaxed);
        Ok(())
    }

    /// Its bytes from `offset` on.
    pub fn read_from(&self, offset: u64) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.file.metadata()?.len().saturating_sub(offset) as usize];
        self.file.read_exact_at(&mut bytes, offset).map(|()| bytes)
    }

    /// Where its first frame, which may be damaged, says that it comes among the segments.
    pub fn claimed_sequence(&self) -> io::Result<Sequence> {
        let mut head = [0; frame::HEAD_BYTES];
        match self.file.read_exact_at(&mut head, 0) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(0),
            read => read.map(|()| frame::sequence_in(&head)),
        }
    }
}

/// Fills a segment from its start.
pub struct Writer {
    pub segment: Arc<Segment>,
    pub sequence: Sequence,
    secret: Secret,
    pub offset: u64,
    /// Of the last frame.
    checksum: u64,
    buffer: Vec<u8>,
}

impl Writer {
    pub fn new(segment: Arc<Segment>, sequence: Sequence, secret: Secret) -> Writer {
        Writer { segment, sequence, secret, offset: 0, checksum: 0, buffer: Vec::new() }
    }

    /// Writes and syncs a frame.
    pub fn append<'a>(
        &mut self,
        summary: Summary,
        entries: impl Iterator<Item = &'a Entry>,
    ) -> io::Result<Frame<'_>> {
        let frame = Frame::encode(
            &mut self.buffer,
            self.checksum,
            self.sequence,
            self.secret,
            summary,
            entries,
        );
        self.segment.write(frame.bytes, self.offset)?;
        self.segment.file.sync_data()?;
        (self.offset, self.checksum) = (self.offset + frame.bytes.len() as u64, frame.checksum);
        Ok(frame)
    }
}
