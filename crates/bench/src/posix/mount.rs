//! The system calls that programs are made of, each with the check of its answer.

use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, UTIME_OMIT, utimensat};

use crate::fault::{Checked, Fault};
use crate::pattern::{Mark, Pattern};

/// How much one `read` or `write` moves at most, as in `cat` and `cp`.
const PIECE_BYTES: u64 = 128 << 10;

const NS_PER_S: i64 = 1_000_000_000;

/// One way to the files. Its methods take paths from its root, which begin with a slash.
pub(super) struct Mount {
    pub index: usize,
    pub root: PathBuf,
    pub staleness: Duration,
    pub pattern: Arc<Pattern>,
}

/// What is known of a file.
#[derive(Debug, Clone, Copy)]
pub(super) enum Expected {
    /// A file of the tree, whose mtime is its mark's.
    Dated(Mark),
    /// One that a program wrote. Setting its mtime would have been a call that real programs don't make.
    Undated(Mark),
}

impl Expected {
    pub fn mark(self) -> Mark {
        let (Expected::Dated(mark) | Expected::Undated(mark)) = self;
        mark
    }

    fn check(self, found: &Metadata, path: &str) -> Checked {
        let mtime_ns = found.mtime().saturating_mul(NS_PER_S).saturating_add(found.mtime_nsec());
        let is_misdated = matches!(self, Expected::Dated(mark) if mark.mtime_ns() != mtime_ns);
        if found.is_file() && found.len() == self.mark().size && !is_misdated {
            return Ok(());
        }
        Err(Fault::Wrong(format!("{path}: not the file {self:?}: {found:?}")))
    }
}

/// When a change had been made, and through which mount.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Done {
    at: Instant,
    mount: usize,
}

impl Mount {
    /// Stands for a change that this mount has just made.
    pub fn done(&self) -> Done {
        Done { at: Instant::now(), mount: self.index }
    }

    /// Whether a call that begins now must show that change.
    pub fn must_show(&self, change: Done) -> bool {
        change.mount == self.index || change.at.elapsed() >= self.staleness
    }

    fn full(&self, path: &str) -> PathBuf {
        self.root.join(path.trim_start_matches('/'))
    }

    /// Makes a call that has every reason to succeed.
    fn on<T>(&self, path: &str, call: impl FnOnce(PathBuf) -> io::Result<T>) -> Checked<T> {
        call(self.full(path)).map_err(|error| Fault::of_system_call(error, path))
    }

    pub fn stat(&self, path: &str, expected: Expected) -> Checked {
        expected.check(&self.on(path, fs::symlink_metadata)?, path)
    }

    pub fn stat_directory(&self, path: &str) -> Checked {
        match self.on(path, fs::symlink_metadata)?.is_dir() {
            true => Ok(()),
            false => Err(Fault::Wrong(format!("{path}: is not a directory"))),
        }
    }

    /// Whether the file is there. If it is, it must be as expected.
    pub fn find(&self, path: &str, expected: Expected) -> Checked<bool> {
        let found = self.metadata_if_any(path)?;
        found.map_or(Ok(false), |found| expected.check(&found, path).map(|()| true))
    }

    pub fn stat_missing(&self, path: &str) -> Checked {
        match self.exists(path)? {
            true => Err(Fault::Wrong(format!("{path}: is there, but should not be"))),
            false => Ok(()),
        }
    }

    pub fn exists(&self, path: &str) -> Checked<bool> {
        Ok(self.metadata_if_any(path)?.is_some())
    }

    fn metadata_if_any(&self, path: &str) -> Checked<Option<Metadata>> {
        self.on(path, |full| match fs::symlink_metadata(full) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            found => found.map(Some),
        })
    }

    /// `open` and `fstat`.
    pub fn open(&self, path: &str, expected: Expected) -> Checked<File> {
        let file = self.on(path, File::open)?;
        expected.check(&self.on(path, |_| file.metadata())?, path)?;
        Ok(file)
    }

    /// Opens a file and reads it to its end.
    pub fn read(&self, path: &str, expected: Expected) -> Checked {
        let (mut file, mark) = (self.open(path, expected)?, expected.mark());
        let (mut buffer, mut offset) = (vec![0; PIECE_BYTES.min(mark.size + 1) as usize], 0);
        loop {
            match self.on(path, |_| file.read(&mut buffer))? {
                0 if offset == mark.size => return Ok(()),
                len @ 1.. if self.pattern.matches(mark, offset, &buffer[..len]) => {
                    offset += len as u64
                }
                _ => return Err(Fault::wrong_bytes(path, offset)),
            }
        }
    }

    /// Opens a file and reads `len` bytes at `offset`.
    pub fn read_at(&self, path: &str, expected: Expected, offset: u64, len: u64) -> Checked {
        let (file, mut buffer) = (self.open(path, expected)?, vec![0; len as usize]);
        self.on(path, |_| file.read_exact_at(&mut buffer, offset))?;
        let is_right = self.pattern.matches(expected.mark(), offset, &buffer);
        is_right.then_some(()).ok_or_else(|| Fault::wrong_bytes(path, offset))
    }

    /// The names in a directory, sorted.
    pub fn names(&self, path: &str) -> Checked<Vec<String>> {
        let name =
            |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().to_string_lossy().into());
        let mut names: Vec<String> =
            self.on(path, |full| fs::read_dir(full)?.map(name).collect())?;
        names.sort_unstable();
        Ok(names)
    }

    /// A directory must hold exactly `expected`.
    pub fn list(&self, path: &str, expected: impl IntoIterator<Item: AsRef<str>>) -> Checked {
        check_names(path, &self.names(path)?, expected)
    }

    /// Creates, writes and closes a file, as `cmd > file` does.
    pub fn write(&self, path: &str, mark: Mark) -> Checked {
        self.on(path, |full| close(self.fill(full, mark)?))
    }

    /// The same with an `fsync`, without which some file systems do not save a file at its close.
    /// Others need none, and have none.
    pub fn publish(&self, path: &str, mark: Mark) -> Checked {
        self.on(path, |full| {
            let file = self.fill(full, mark)?;
            match file.sync_all() {
                Err(error) if error.kind() != ErrorKind::Unsupported => Err(error),
                _ => close(file),
            }
        })
    }

    /// Makes a file of the tree.
    pub fn write_dated(&self, path: &str, mark: Mark) -> Checked {
        self.write(path, mark)?;
        let (tv_sec, tv_nsec) = (mark.mtime_ns() / NS_PER_S, mark.mtime_ns() % NS_PER_S);
        let times = Timestamps {
            last_access: Timespec { tv_sec: 0, tv_nsec: UTIME_OMIT },
            last_modification: Timespec { tv_sec, tv_nsec },
        };
        self.on(path, |full| Ok(utimensat(CWD, full, &times, AtFlags::empty())?))
    }

    fn fill(&self, full: PathBuf, mark: Mark) -> io::Result<File> {
        let mut file = File::create(full)?;
        for start in (0..mark.size).step_by(PIECE_BYTES as usize) {
            file.write_all(&self.pattern.bytes(mark, start..mark.size.min(start + PIECE_BYTES)))?;
        }
        Ok(file)
    }

    pub fn rename(&self, from: &str, to: &str) -> Checked {
        self.on(from, |from| fs::rename(from, self.full(to)))
    }

    pub fn remove(&self, path: &str) -> Checked {
        self.on(path, fs::remove_file)
    }

    pub fn make_directory(&self, path: &str) -> Checked {
        self.on(path, fs::create_dir)
    }

    /// Makes a directory and its parents, which others may be making too.
    pub fn make_directories(&self, path: &str) -> Checked {
        self.on(path, fs::create_dir_all)
    }

    pub fn remove_directory(&self, path: &str) -> Checked {
        self.on(path, fs::remove_dir)
    }
}

/// `listed`, which is sorted, must be `expected` in any order.
pub(super) fn check_names(
    path: &str,
    listed: &[String],
    expected: impl IntoIterator<Item: AsRef<str>>,
) -> Checked {
    let mut held = 0;
    for name in expected {
        let name = name.as_ref();
        if listed.binary_search_by(|listed| listed.as_str().cmp(name)).is_err() {
            return Err(Fault::Wrong(format!("{path}: does not list {name}")));
        }
        held += 1;
    }
    match listed.len() {
        count if count == held => Ok(()),
        count => Err(Fault::Wrong(format!("{path}: holds {held} entries, but lists {count}"))),
    }
}

/// Dropping a file would hide the error of a save that failed.
fn close(file: File) -> io::Result<()> {
    Ok(nix::unistd::close(file)?)
}
