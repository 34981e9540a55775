//! The cache's one file: a header, a hash index, and a circular log of records, as in Apache Traffic Server.
//!
//! A new record overwrites the oldest. So the file never outgrows its size, nothing has to be evicted, and there is
//! nothing to recover after a crash. Nor is anything synced. The index is only a hint: it may lead to bytes that have
//! been overwritten, or were never written, and the caller has to check what it reads.
//!
//! Processes lock the file to move the log's head and to change the index. Readers take no lock.

use std::fs::{self, File};
use std::io::{self, ErrorKind, IoSliceMut};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, Mode, OFlags, fallocate, mkdirat, openat};

/// The least size, which has room for a few of the longest records.
pub const MIN_BYTES: u64 = 4 << 20;
pub const DEFAULT_BYTES: u64 = 10 << 30;

/// The error of a ring that has been removed or begun anew, and should be opened again.
pub const REPLACED: ErrorKind = ErrorKind::StaleNetworkFileHandle;

/// The header, each bucket and each record begin on a page, so that writing one never has to read another.
pub const PAGE_BYTES: usize = 4096;
const PAGE: u64 = PAGE_BYTES as u64;

/// An entry is a key and a position. The index has one for each page of the log, and so for each of the shortest records.
const ENTRY_BYTES: usize = 16;
const ENTRIES_PER_BUCKET: u64 = (PAGE_BYTES / ENTRY_BYTES) as u64;

/// Rises with each change to the layout of the file or of its chunks. A ring of another format is begun anew.
const FORMAT: [u8; 4] = 1u32.to_le_bytes();

/// The header begins with the format, the size, the secret and their checksum. The head comes after those.
const LABEL_BYTES: usize = 4 + 8 + 32 + 4;
const HEAD_AT: u64 = 64;

/// The lock is held for microseconds. A process that has it for this long has been stopped.
const LOCK_TIMEOUT: Duration = Duration::from_secs(5);
const LOCK_POLL: Duration = Duration::from_micros(50);

/// A place in the log, counted from its beginning over all laps.
pub type Position = u64;

pub struct Ring {
    file: File,
    label: Label,
    /// The file's lock does not keep this process's threads apart.
    threads: Mutex<()>,
}

/// What is settled when a ring is begun.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Label {
    size: u64,
    secret: [u8; 32],
}

/// One page of the index.
pub struct Bucket([[[u8; 8]; 2]; ENTRIES_PER_BUCKET as usize]);

impl Ring {
    /// Opens this user's ring in `directory`. It is begun anew, with `size` and `secret`, unless it is sound and the
    /// caller `accepts` the size that it has.
    pub fn open(
        directory: &Path,
        accepts: impl Fn(u64) -> bool,
        size: u64,
        secret: [u8; 32],
    ) -> io::Result<Ring> {
        let (file, label) = (open_private(directory)?, Label { size, secret });
        let ring = Ring { file, label, threads: Mutex::default() };
        let label = ring.locked(|| match Label::read(&ring.file)? {
            Some(found) if accepts(found.size) => Ok(found),
            _ => ring.begin().map(|()| label),
        })?;
        Ok(Ring { label, ..ring })
    }

    fn begin(&self) -> io::Result<()> {
        self.file.set_len(0)?;
        // The index gets its room first, if the file system can promise any.
        _ = fallocate(&self.file, FallocateFlags::empty(), 0, self.log_start());
        self.file.set_len(self.log_start())?;
        // An unused entry has position 0, which has to be older than any record.
        self.set_head(self.capacity())?;
        self.file.write_all_at(&self.label.encode(), 0)
    }

    /// The most that the file takes.
    pub fn size(&self) -> u64 {
        self.label.size
    }

    /// The length of the log.
    pub fn capacity(&self) -> u64 {
        self.size() / PAGE * PAGE - self.log_start()
    }

    /// Random bytes that only this Unix user can know.
    pub fn secret(&self) -> &[u8; 32] {
        &self.label.secret
    }

    /// The bucket that `hash` picks.
    pub fn bucket(&self, hash: u64) -> io::Result<Bucket> {
        let mut bucket = Bucket([[[0; 8]; 2]; _]);
        // What a damaged file lacks reads as unused.
        self.file.read_at(bucket.0.as_flattened_mut().as_flattened_mut(), self.bucket_at(hash))?;
        Ok(bucket)
    }

    /// Fills `buffers` from `position` on, as far as the file goes.
    pub fn read(&self, position: Position, buffers: &mut [IoSliceMut]) -> io::Result<()> {
        Ok(rustix::io::preadv(&self.file, buffers, self.offset_of(position)).map(drop)?)
    }

    /// Appends a record of whole pages. Each of `keys` then leads to its offset in the record, in the bucket that `hash` picks.
    pub fn append(&self, record: &[u8], hash: u64, keys: &[(u64, usize)]) -> io::Result<()> {
        let write = |is_full| {
            let position = self.locked(|| self.reserve(record.len() as u64, is_full))?;
            self.file.write_all_at(record, self.offset_of(position)).map(|()| position)
        };
        let position = write(false).or_else(|error| match error.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => write(true),
            _ => Err(error),
        })?;
        self.locked(|| {
            let (mut bucket, head) = (self.bucket(hash)?, self.head()?);
            for &(key, offset) in keys {
                bucket.insert(key, position.wrapping_add(offset as u64), head);
            }
            self.file.write_all_at(bucket.0.as_flattened().as_flattened(), self.bucket_at(hash))
        })
    }

    /// Moves the head past `len` bytes. A lap ends early if the disk `is_full`, so the log makes do with what it has.
    fn reserve(&self, len: u64, is_full: bool) -> io::Result<Position> {
        let head = self.head()?;
        let left = self.capacity() - head % self.capacity();
        let position = if is_full || len > left { head.wrapping_add(left) } else { head };
        self.set_head(position.wrapping_add(len)).map(|()| position)
    }

    /// Fails unless this is still the ring that was opened. To go on using one that was removed would keep its space.
    pub fn require_current(&self) -> io::Result<()> {
        let is_current =
            self.file.metadata()?.nlink() > 0 && Label::read(&self.file)? == Some(self.label);
        if is_current { Ok(()) } else { Err(REPLACED.into()) }
    }

    /// Where the next record goes.
    fn head(&self) -> io::Result<Position> {
        self.require_current()?;
        let mut head = [0; 8];
        self.file.read_at(&mut head, HEAD_AT).map(|_| u64::from_le_bytes(head))
    }

    fn set_head(&self, head: Position) -> io::Result<()> {
        self.file.write_all_at(&head.to_le_bytes(), HEAD_AT)
    }

    fn locked<T>(&self, work: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let (end, _thread) = (Instant::now() + LOCK_TIMEOUT, self.threads.lock());
        while let Err(error) = self.file.try_lock().map_err(io::Error::from) {
            if error.kind() != ErrorKind::WouldBlock || Instant::now() > end {
                return Err(error);
            }
            std::thread::sleep(LOCK_POLL);
        }
        let outcome = work();
        self.file.unlock().and(outcome)
    }

    fn buckets(&self) -> u64 {
        self.size() / PAGE / ENTRIES_PER_BUCKET
    }

    fn bucket_at(&self, hash: u64) -> u64 {
        (1 + hash % self.buckets()) * PAGE
    }

    fn log_start(&self) -> u64 {
        (1 + self.buckets()) * PAGE
    }

    fn offset_of(&self, position: Position) -> u64 {
        self.log_start() + position % self.capacity()
    }
}

impl Label {
    fn encode(&self) -> Vec<u8> {
        let mut bytes = [&FORMAT[..], &self.size.to_le_bytes(), &self.secret].concat();
        bytes.extend(crc_fast::crc32_iscsi(&bytes).to_le_bytes());
        bytes
    }

    fn read(file: &File) -> io::Result<Option<Label>> {
        let mut bytes = [0; LABEL_BYTES];
        file.read_at(&mut bytes, 0)?;
        let label = bytes[FORMAT.len()..].split_first_chunk().and_then(|(size, rest)| {
            Some(Label { size: u64::from_le_bytes(*size), secret: *rest.first_chunk()? })
        });
        Ok(label.filter(|label| label.encode() == bytes && label.size >= MIN_BYTES))
    }
}

impl Bucket {
    pub fn get(&self, key: u64) -> Option<Position> {
        self.find(key).map(|slot| self.position_in(slot))
    }

    /// Takes the place of the entry that [`Bucket::get`] would find, or else of the oldest.
    fn insert(&mut self, key: u64, position: Position, head: Position) {
        let oldest =
            || (0..self.0.len()).max_by_key(|&slot| head.wrapping_sub(self.position_in(slot)));
        let slot = self.find(key).or_else(oldest).expect("a bucket has entries");
        self.0[slot] = [key, position].map(u64::to_le_bytes);
    }

    /// Damage can give a key to several entries. Only the first counts.
    fn find(&self, key: u64) -> Option<usize> {
        self.0.iter().position(|[own, _]| *own == key.to_le_bytes())
    }

    fn position_in(&self, slot: usize) -> Position {
        u64::from_le_bytes(self.0[slot][1])
    }
}

/// Opens or makes `directory/UID/contents`. Others may be able to write to `directory`, as to `/tmp`, so what is found
/// there is used only if it is this user's own and closed to all others.
fn open_private(directory: &Path) -> io::Result<File> {
    fs::create_dir_all(directory)?;
    let (shared, user) = (File::open(directory)?, rustix::process::geteuid().as_raw());
    let (name, flags) = (user.to_string(), OFlags::NOFOLLOW | OFlags::CLOEXEC);
    match mkdirat(&shared, &name, Mode::RWXU) {
        Ok(()) | Err(rustix::io::Errno::EXIST) => {}
        Err(error) => return Err(error.into()),
    }
    let own = File::from(openat(&shared, &name, flags | OFlags::DIRECTORY, Mode::empty())?);
    let found = own.metadata()?;
    if found.uid() != user || found.mode() & 0o077 != 0 {
        return Err(io::Error::other(format!("its directory {name} is open to another user")));
    }
    let flags = flags | OFlags::RDWR | OFlags::CREATE;
    Ok(openat(&own, "contents", flags, Mode::RUSR | Mode::WUSR)?.into())
}

#[test]
fn a_key_that_damage_has_doubled_is_mended_by_one_insertion() {
    let mut bucket = Bucket([[[0; 8]; 2]; _]);
    bucket.0[..2].copy_from_slice(&[[7, 20], [7, 10]].map(|entry| entry.map(u64::to_le_bytes)));
    bucket.insert(7, 30, 40);
    assert_eq!(bucket.get(7), Some(30));
}
