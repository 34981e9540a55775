//! The few file operations that a disk needs, and the real ones.

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::path::PathBuf;

use bytes::Bytes;
use tidewater_buffers::Spares;

/// The most that a real directory keeps of the buffers that it has read into.
const MAX_SPARE_BYTES: usize = 32 << 20;

/// One directory and all below it. Paths are relative to it, and `.` is the directory itself.
///
/// Every call may block. As in POSIX, a file's bytes are durable only after [`NewFile::sync`], and
/// a name comes or goes durably only after [`FileSystem::sync_dir`] of the directory that it is in.
pub trait FileSystem: Send + Sync + 'static {
    /// Makes an empty file, in place of any that is there.
    fn create(&self, path: &str) -> io::Result<Box<dyn NewFile>>;

    /// Opens a file for reading.
    fn open(&self, path: &str) -> io::Result<Box<dyn OpenFile>>;

    /// Atomically renames a file within its directory, in place of any that has the new name.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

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
pub trait NewFile {
    /// Adds bytes at its end.
    fn append(&mut self, bytes: &[u8]) -> io::Result<()>;

    /// Makes its bytes durable.
    fn sync(&mut self) -> io::Result<()>;
}

/// A file that is being read.
pub trait OpenFile {
    /// Reads all of `range`, or fails with [`io::ErrorKind::UnexpectedEof`] if the file ends first.
    fn read(&self, range: Range<usize>) -> io::Result<Bytes>;
}

/// Makes an operation safe to repeat, by forgiving the one `error` that a repeat gets.
pub(crate) fn forgive<T: Default>(error: io::ErrorKind, result: io::Result<T>) -> io::Result<T> {
    result.or_else(|other| if other.kind() == error { Ok(T::default()) } else { Err(other) })
}

/// A real directory, which no other process can use for as long as this exists.
pub struct LocalDirectory {
    root: PathBuf,
    locked: File,
    spares: Spares,
}

struct Reading(File, Spares);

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
        Ok(LocalDirectory { root, locked, spares: Spares::new(MAX_SPARE_BYTES) })
    }
}

impl FileSystem for LocalDirectory {
    fn create(&self, path: &str) -> io::Result<Box<dyn NewFile>> {
        Ok(Box::new(File::create(self.root.join(path))?))
    }

    fn open(&self, path: &str) -> io::Result<Box<dyn OpenFile>> {
        Ok(Box::new(Reading(File::open(self.root.join(path))?, self.spares.clone())))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.root.join(from), self.root.join(to))
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        fs::remove_file(self.root.join(path))
    }

    fn make_dir(&self, path: &str) -> io::Result<()> {
        fs::create_dir(self.root.join(path))
    }

    fn remove_dir(&self, path: &str) -> io::Result<()> {
        fs::remove_dir(self.root.join(path))
    }

    fn list(&self, path: &str) -> io::Result<Vec<String>> {
        let entries = fs::read_dir(self.root.join(path))?;
        entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn sync_dir(&self, path: &str) -> io::Result<()> {
        File::open(self.root.join(path))?.sync_all()
    }

    fn available_bytes(&self) -> io::Result<u64> {
        let device = rustix::fs::fstatvfs(&self.locked)?;
        Ok(device.f_bavail.saturating_mul(device.f_frsize))
    }
}

impl NewFile for File {
    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.write_all(bytes)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.sync_data()
    }
}

impl OpenFile for Reading {
    fn read(&self, range: Range<usize>) -> io::Result<Bytes> {
        let Reading(file, spares) = self;
        // Reading into spare capacity saves filling the buffer with zeros first.
        let mut bytes = spares.take(range.len());
        while bytes.len() < range.len() {
            let offset = (range.start + bytes.len()) as u64;
            if rustix::io::pread(file, rustix::buffer::spare_capacity(&mut bytes), offset)? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        // The buffer may have had room for a little more than was asked for.
        bytes.truncate(range.len());
        Ok(spares.lend(bytes))
    }
}
