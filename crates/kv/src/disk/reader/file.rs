//! Reading a table's file, with or without waiting for the disk.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::num::NonZeroU64;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::fs::{Advice, fadvise};

use super::{Stop, Wait};

/// Opens a table with read-ahead off. The kernel takes a read next to cached pages for part of a stream, and reads up to megabytes
/// more, which pushes out the pages that are wanted. Compactions open the tables for themselves, and so still have read-ahead.
pub fn open(path: &Path) -> io::Result<File> {
    let file = File::open(path)?;
    // Advice only saves time, so its failure is passed over.
    let _ = fadvise(&file, 0, None, Advice::Random);
    Ok(file)
}

/// Fills `bytes`. If it may not wait and the kernel's cache lacks them, it has the disk begin to read them into that.
pub fn read(file: &File, bytes: &mut [u8], offset: u64, wait: Wait) -> Result<(), Stop> {
    if wait == Wait::ForDisk {
        return Ok(file.read_exact_at(bytes, offset)?);
    }
    let stop = match read_cached(file, bytes, offset) {
        Ok(count) if count == bytes.len() => return Ok(()),
        Err(error) if error.kind() != ErrorKind::WouldBlock => error.into(),
        _ => Stop::Reading,
    };
    // Before Linux 6.12 the refused read has begun nothing.
    let _ = fadvise(file, offset, NonZeroU64::new(bytes.len() as u64), Advice::WillNeed);
    Err(stop)
}

#[allow(unsafe_code, reason = "rustix bypasses libc, where benchmarks and audits model a disk")]
fn read_cached(file: &File, bytes: &mut [u8], offset: u64) -> io::Result<usize> {
    let part = libc::iovec { iov_base: bytes.as_mut_ptr().cast(), iov_len: bytes.len() };
    // SAFETY: The one vector describes `bytes`, which is borrowed for the call.
    let count = unsafe { libc::preadv2(file.as_raw_fd(), &part, 1, offset as _, libc::RWF_NOWAIT) };
    count.try_into().map_err(|_| io::Error::last_os_error())
}
