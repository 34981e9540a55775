//! Reading `/proc` while the mount is short of descriptors, memory or threads.
//!
//! Users' open files take the mount's descriptors, so any user can use them up. A read that finds none left is made again
//! by a thread with a descriptor table of its own. A look that still fails says nothing of the process, but most answers
//! of [`Processes`](super::Processes) have no room for that. So failures are counted, and a decision that must not rest
//! on one asks a [`Sight`].

use std::fs::{File, read_dir};
use std::io::{self, Read};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

/// A shortage is the whole process's, and so is this count.
static FAILED_LOOKS: AtomicU64 = AtomicU64::new(0);

/// Covers the looks at processes that one decision rests on.
pub struct Sight(u64);

impl Sight {
    pub fn begin() -> Sight {
        Sight(FAILED_LOOKS.load(SeqCst))
    }

    /// Whether a shortage has made any look fail since. It may have been another request's.
    pub fn is_impaired(&self) -> bool {
        FAILED_LOOKS.load(SeqCst) != self.0
    }
}

/// Whether the mount lacks descriptors, memory or threads, so that the error says nothing of the process.
pub(super) fn is_shortage(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE | libc::ENOMEM | libc::EAGAIN))
}

/// The outcome of every system call that looks at a process passes through here.
pub(super) fn counted<T>(outcome: Result<T, impl Into<io::Error>>) -> io::Result<T> {
    outcome.map_err(Into::into).inspect_err(|error| {
        FAILED_LOOKS.fetch_add(is_shortage(error).into(), SeqCst);
    })
}

pub(super) fn read_bytes(path: &str) -> io::Result<Vec<u8>> {
    with_a_descriptor(|| {
        let mut bytes = Vec::with_capacity(4096);
        // Going through `take` saves asking for a size, which files in `/proc` do not have.
        File::open(path)?.take(u64::MAX).read_to_end(&mut bytes)?;
        Ok(bytes)
    })
}

/// A process may give itself a name that is not UTF-8.
pub(super) fn read_text(path: &str) -> io::Result<String> {
    Ok(String::from_utf8_lossy(&read_bytes(path)?).into_owned())
}

/// The names in a directory that are numbers, for as long as `goes_on` says so of their count. An error leaves no partial list.
pub(super) fn numbers_in(
    directory: &str,
    goes_on: impl Fn(usize) -> bool + Sync,
) -> io::Result<Vec<u32>> {
    with_a_descriptor(|| {
        let (mut entries, mut numbers) = (read_dir(directory)?, Vec::new());
        while goes_on(numbers.len())
            && let Some(entry) = entries.next()
        {
            numbers.extend(entry?.file_name().to_str().and_then(|it| it.parse::<u32>().ok()));
        }
        Ok(numbers)
    })
}

/// `read` must use no descriptor but those that it opens, and close them all.
fn with_a_descriptor<T: Send>(read: impl Fn() -> io::Result<T> + Sync) -> io::Result<T> {
    counted(read().or_else(|error| {
        if error.raw_os_error() != Some(libc::EMFILE) {
            return Err(error);
        }
        std::thread::scope(|scope| {
            let apart = || if take_empty_table() { read() } else { Err(error) };
            let thread = std::thread::Builder::new().spawn_scoped(scope, apart)?;
            thread.join().expect("a read does not panic")
        })
    }))
}

/// Gives the calling thread a descriptor table of its own, with nothing in it. That takes Linux 5.9.
#[allow(unsafe_code, reason = "no crate that we use wraps `close_range`")]
fn take_empty_table() -> bool {
    // SAFETY: with this flag the other threads' descriptors stay open, and this thread never uses one of theirs.
    unsafe { libc::syscall(libc::SYS_close_range, 0, u32::MAX, libc::CLOSE_RANGE_UNSHARE) == 0 }
}
