//! The few file operations that a disk needs, and the real ones.

use std::fs::{self, File};
use std::io::{self, IoSlice, IoSliceMut};
use std::ops::Range;
use std::path::PathBuf;

use bytes::Bytes;
use rustix::fs::{Advice, AtFlags, Dir, FallocateFlags, Mode, OFlags, ResolveFlags, SeekFrom};
use rustix::io::ReadWriteFlags;
use tidewater_buffers::BufferPool;
use tidewater_protocol::block::MAX_BLOCK_BYTES;

/// The most that a real directory keeps of the buffers that it has read into.
const MAX_SPARE_BYTES: usize = 32 << 20;

/// How `statfs` names a file system that has no device, and so never waits.
const TMPFS: u64 = 0x0102_1994;

/// Whether reading may wait for the device.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Wait {
    /// It may.
    AsNeeded,
    /// It fails instead, and that says nothing of the file or the device.
    Never,
    /// It must, since the page cache can hide rot on the device. What is cached of the file is dropped first.
    Always,
}

/// One directory and all below it. Paths are relative to it, and `.` is the directory itself.
///
/// Every call may block. As in POSIX, a file's bytes are durable only after [`WrittenFile::sync`], and
/// a name comes or goes durably only after [`FileSystem::sync_dir`] of the directory that it is in.
pub trait FileSystem: Send + Sync + 'static {
    /// Makes an empty file, in place of any that is there.
    fn create(&self, path: &str) -> io::Result<Box<dyn WrittenFile>>;

    /// Opens a file for writing.
    fn edit(&self, path: &str) -> io::Result<Box<dyn WrittenFile>>;

    /// Opens a file for reading.
    fn open(&self, path: &str, wait: Wait) -> io::Result<Box<dyn OpenFile>>;

    /// Atomically renames a file within its directory, in place of any that has the new name.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    /// Gives a file a second name, which must be free, and may be in another directory.
    fn link(&self, from: &str, to: &str) -> io::Result<()>;

    /// Removes a file.
    fn remove(&self, path: &str) -> io::Result<()>;

    /// Makes a directory, whose parent must exist.
    fn make_dir(&self, path: &str) -> io::Result<()>;

    /// Removes an empty directory.
    fn remove_dir(&self, path: &str) -> io::Result<()>;

    /// The names in a directory, in any order.
    fn list(&self, path: &str) -> io::Result<Vec<String>>;

    /// Makes a directory's names durable.
    fn sync_dir(&self, path: &str) -> io::Result<()>;

    /// How much more the device will hold.
    fn available_bytes(&self) -> io::Result<u64>;
}

/// A file that is being written.
pub trait WrittenFile {
    /// Writes stretches of bytes end to end. A power cut may keep any of the sectors that changed.
    fn write_at(&mut self, offset: usize, stretches: &[&[u8]]) -> io::Result<()>;

    /// Gives the room of some bytes back to the device. They then read as zeros.
    fn punch(&mut self, range: Range<usize>) -> io::Result<()>;

    /// Cuts it off at `len`, if it is longer.
    fn truncate(&mut self, len: usize) -> io::Result<()>;

    /// Makes its bytes durable.
    fn sync(&mut self) -> io::Result<()>;

    /// Has the next read of what is synced go to the device, where that can be asked for.
    fn uncache(&mut self) {}
}

/// A file that is being read.
pub trait OpenFile {
    /// Reads all of `range`, or fails with [`io::ErrorKind::UnexpectedEof`] if the file ends first.
    fn read(&self, range: Range<usize>) -> io::Result<Bytes>;

    /// One read from `offset` on, whose bytes go to two buffers in turns of these `lengths`.
    fn read_in_turns(&self, offset: usize, lengths: &[[usize; 2]]) -> io::Result<[Bytes; 2]> {
        let mut all = self.read(offset..offset + lengths.as_flattened().iter().sum::<usize>())?;
        let turns: Vec<_> = lengths.iter().map(|turn| turn.map(|len| all.split_to(len))).collect();
        Ok([0, 1].map(|side| Vec::from_iter(turns.iter().map(|it| &it[side][..])).concat().into()))
    }

    /// How long it is.
    fn size_bytes(&self) -> io::Result<usize>;
}

/// Makes an operation safe to repeat, by forgiving the one `error` that a repeat gets.
pub(crate) fn forgive<T: Default>(error: io::ErrorKind, result: io::Result<T>) -> io::Result<T> {
    result.or_else(|other| if other.kind() == error { Ok(T::default()) } else { Err(other) })
}

/// Durably makes the directory `path` at the top unless it is there, and fails if it cannot be read.
pub(crate) fn restore_directory(files: &dyn FileSystem, path: &str) -> io::Result<()> {
    forgive(io::ErrorKind::AlreadyExists, files.make_dir(path))?;
    files.sync_dir(".")?;
    files.list(path).map(drop)
}

/// A real directory, which no other process can use for as long as this exists.
///
/// Files are reached through the open directory, never by its path. An operator may mount the real disk
/// over a node's empty directory while the node runs, and the node must not write into that disk as
/// though it were the other.
pub struct LocalDirectory {
    locked: File,
    is_in_memory: bool,
    spares: BufferPool,
}

struct Reading(File, ReadWriteFlags, BufferPool);

impl LocalDirectory {
    /// Takes the directory at `root`, making it if need be. If another process has it, this fails
    /// with [`io::ErrorKind::WouldBlock`].
    pub fn lock(root: impl Into<PathBuf>) -> io::Result<LocalDirectory> {
        let root = std::path::absolute(root.into())?;
        let missing = root.ancestors().take_while(|dir| !dir.exists()).count();
        fs::create_dir_all(&root)?;
        for parent in root.ancestors().skip(1).take(missing) {
            File::open(parent)?.sync_all()?;
        }
        let locked = File::open(&root)?;
        locked.try_lock()?;
        let is_in_memory = rustix::fs::fstatfs(&locked)?.f_type as u64 == TMPFS;
        Ok(LocalDirectory { locked, is_in_memory, spares: BufferPool::new(MAX_SPARE_BYTES) })
    }

    fn open_as(&self, path: &str, flags: OFlags) -> io::Result<File> {
        let mode = Mode::from_raw_mode(0o666);
        Ok(rustix::fs::openat(&self.locked, path, flags | OFlags::CLOEXEC, mode)?.into())
    }
}

impl FileSystem for LocalDirectory {
    fn create(&self, path: &str) -> io::Result<Box<dyn WrittenFile>> {
        Ok(Box::new(self.open_as(path, OFlags::WRONLY | OFlags::CREATE | OFlags::TRUNC)?))
    }

    fn edit(&self, path: &str) -> io::Result<Box<dyn WrittenFile>> {
        Ok(Box::new(self.open_as(path, OFlags::WRONLY)?))
    }

    fn open(&self, path: &str, wait: Wait) -> io::Result<Box<dyn OpenFile>> {
        let spares = self.spares.clone();
        if wait != Wait::Never || self.is_in_memory {
            // Noting the time of access would cost a seek. Only a file's owner may do without it.
            let file = match self.open_as(path, OFlags::RDONLY | OFlags::NOATIME) {
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                    self.open_as(path, OFlags::RDONLY)?
                }
                opened => opened?,
            };
            if wait == Wait::Always {
                rustix::fs::fadvise(&file, 0, None, Advice::DontNeed)?;
                // What was read ahead would be dropped again for the segment's next block.
                rustix::fs::fadvise(&file, 0, None, Advice::Random)?;
            }
            return Ok(Box::new(Reading(file, ReadWriteFlags::empty(), spares)));
        }
        // Keeping the time of access up to date could wait for the journal.
        let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NOATIME;
        let file =
            rustix::fs::openat2(&self.locked, path, flags, Mode::empty(), ResolveFlags::CACHED)?;
        Ok(Box::new(Reading(file.into(), ReadWriteFlags::NOWAIT, spares)))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        Ok(rustix::fs::renameat(&self.locked, from, &self.locked, to)?)
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        Ok(rustix::fs::linkat(&self.locked, from, &self.locked, to, AtFlags::empty())?)
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        Ok(rustix::fs::unlinkat(&self.locked, path, AtFlags::empty())?)
    }

    fn make_dir(&self, path: &str) -> io::Result<()> {
        Ok(rustix::fs::mkdirat(&self.locked, path, Mode::from_raw_mode(0o777))?)
    }

    fn remove_dir(&self, path: &str) -> io::Result<()> {
        Ok(rustix::fs::unlinkat(&self.locked, path, AtFlags::REMOVEDIR)?)
    }

    fn list(&self, path: &str) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in Dir::new(self.open_as(path, OFlags::RDONLY | OFlags::DIRECTORY)?)? {
            names.push(entry?.file_name().to_string_lossy().into_owned());
        }
        names.retain(|name| name != "." && name != "..");
        Ok(names)
    }

    fn sync_dir(&self, path: &str) -> io::Result<()> {
        self.open_as(path, OFlags::RDONLY)?.sync_all()
    }

    fn available_bytes(&self) -> io::Result<u64> {
        let device = rustix::fs::fstatvfs(&self.locked)?;
        // A long block takes an inode. A file system that makes them as needed says that it has none.
        let inodes = if device.f_files == 0 { u64::MAX } else { device.f_favail };
        let bytes = device.f_bavail.saturating_mul(device.f_frsize);
        Ok(bytes.min(inodes.saturating_mul(MAX_BLOCK_BYTES as u64)))
    }
}

impl WrittenFile for File {
    fn uncache(&mut self) {
        _ = rustix::fs::fadvise(&*self, 0, None, Advice::DontNeed);
    }

    fn write_at(&mut self, mut offset: usize, stretches: &[&[u8]]) -> io::Result<()> {
        let mut slices: Vec<_> = stretches.iter().map(|stretch| IoSlice::new(stretch)).collect();
        let mut rest = &mut slices[..];
        while !rest.is_empty() {
            let written = rustix::io::pwritev(&*self, rest, offset as u64)?;
            if written == 0 {
                return Err(io::ErrorKind::WriteZero.into());
            }
            IoSlice::advance_slices(&mut rest, written);
            offset += written;
        }
        Ok(())
    }

    fn punch(&mut self, range: Range<usize>) -> io::Result<()> {
        // A boot punches every gap. Nearly all are holes already, and finding that out writes nothing.
        let data = rustix::fs::seek(&*self, SeekFrom::Data(range.start as u64));
        if data.is_ok_and(|start| start >= range.end as u64) {
            return Ok(());
        }
        let how = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        Ok(rustix::fs::fallocate(&*self, how, range.start as u64, range.len() as u64)?)
    }

    fn truncate(&mut self, len: usize) -> io::Result<()> {
        self.set_len(self.metadata()?.len().min(len as u64))
    }

    fn sync(&mut self) -> io::Result<()> {
        self.sync_data()
    }
}

impl Reading {
    fn fill(&self, mut offset: usize, mut rest: &mut [IoSliceMut]) -> io::Result<()> {
        IoSliceMut::advance_slices(&mut rest, 0);
        while !rest.is_empty() {
            let read = rustix::io::preadv2(&self.0, rest, offset as u64, self.1)?;
            if read == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            IoSliceMut::advance_slices(&mut rest, read);
            offset += read;
        }
        Ok(())
    }
}

impl OpenFile for Reading {
    fn read(&self, range: Range<usize>) -> io::Result<Bytes> {
        let mut bytes = self.2.take_filled(range.len());
        self.fill(range.start, &mut [IoSliceMut::new(&mut bytes)])?;
        Ok(self.2.lend(bytes))
    }

    fn read_in_turns(&self, offset: usize, lengths: &[[usize; 2]]) -> io::Result<[Bytes; 2]> {
        let total = |side: usize| lengths.iter().map(|turn| turn[side]).sum();
        let mut buffers = [0, 1].map(|side| self.2.take_filled(total(side)));
        let (mut unfilled, mut slices) = (buffers.each_mut().map(Vec::as_mut_slice), Vec::new());
        for turn in lengths {
            let parts =
                unfilled.iter_mut().zip(turn).flat_map(|(it, &len)| it.split_off_mut(..len));
            slices.extend(parts.map(IoSliceMut::new));
        }
        self.fill(offset, &mut slices)?;
        Ok(buffers.map(|buffer| self.2.lend(buffer)))
    }

    fn size_bytes(&self) -> io::Result<usize> {
        Ok(self.0.metadata()?.len() as usize)
    }
}
