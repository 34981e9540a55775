//! Who has closed a draft, on a kernel that names no thread in a release.
//!
//! fanotify reports the process that drops the last reference to an open file, and queues that event before the
//! kernel sends the release. It needs Linux 6.8, `CAP_SYS_ADMIN` and `CAP_DAC_READ_SEARCH`.

use std::collections::HashMap;
use std::ffi::CString;
use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags, open, statx};
use rustix::process::{PidfdFlags, PidfdGetfdFlags, getpid, pidfd_getfd, pidfd_open};

use super::Pid;
use super::descriptor::FileHandle;
use super::real::is_kernel_thread;
use super::uncached::with_own_descriptor_table;

/// An event is `fanotify_event_metadata`, `fanotify_event_info_fid` and a [`FileHandle`]. In words of 32 bits:
const EVENT_WORDS: usize = 14;
const PID_WORD: usize = 5;
const NODE_WORD: usize = 11;

/// Who has ended the opens to write of one inode, since it has been watched or this was reset.
#[derive(Default)]
pub struct Closers {
    pub include_kernel: bool,
    pub include_process: bool,
    /// The processes whose deaths a flush has shown. What they drop from then on is no close.
    pub killed: Vec<Pid>,
}

/// One mount's fanotify group.
pub struct CloseEvents {
    group: OwnedFd,
    directory: PathBuf,
    by_node: Mutex<HashMap<u64, Weak<Mutex<Closers>>>>,
    /// The thread that is adding a mark, or 0. Only one does at a time.
    marker: AtomicU32,
    turn: Mutex<()>,
}

impl CloseEvents {
    /// For the mount at `directory`. The queue has no limit, since a lost event could cost a closed file. It holds
    /// only the closes of watched drafts, and is emptied at each of their releases.
    #[allow(unsafe_code, reason = "no crate that we use wraps fanotify with file handles")]
    pub fn new(directory: PathBuf) -> io::Result<CloseEvents> {
        use libc::{FAN_CLOEXEC, FAN_NONBLOCK, FAN_REPORT_FID, FAN_UNLIMITED_QUEUE};
        let flags = FAN_REPORT_FID | FAN_UNLIMITED_QUEUE | FAN_NONBLOCK | FAN_CLOEXEC;
        // SAFETY: the call takes no pointer, and nothing else owns the descriptor that it returns.
        let group = unsafe { OwnedFd::from_raw_fd(checked(libc::fanotify_init(flags, 0))?) };
        let (by_node, marker, turn) = Default::default();
        Ok(CloseEvents { group, directory, by_node, marker, turn })
    }

    /// Records the closers of the inode with that node id on `device`, for as long as the result is kept. This fails
    /// if the kernel has not made the inode yet. It waits for the mount: see [`CloseEvents::is_marker`].
    pub fn watch(&self, device: &str, node: u64) -> io::Result<Arc<Mutex<Closers>>> {
        let closers = {
            let mut by_node = self.by_node.lock();
            by_node.retain(|_, it| it.strong_count() > 0);
            let closers = by_node.get(&node).and_then(Weak::upgrade).unwrap_or_default();
            by_node.insert(node, Arc::downgrade(&closers));
            closers
        };
        let _turn = self.turn.lock();
        with_own_descriptor_table(|| {
            self.marker.store(nix::unistd::gettid().as_raw().cast_unsigned(), SeqCst);
            let marked = self.mark(device, node);
            self.marker.store(0, SeqCst);
            marked
        })?;
        Ok(closers)
    }

    /// Whether the thread is adding a mark. That takes an `opendir` and a `statfs`, whose answers do not matter.
    /// They must come at once, since a write is waiting, perhaps in an outage.
    pub fn is_marker(&self, thread: Pid) -> bool {
        thread != 0 && self.marker.load(SeqCst) == thread
    }

    /// A direct descriptor has no link in `/proc`, and a lookup could wait for the writer. So this goes by file handle.
    #[allow(unsafe_code, reason = "no crate that we use wraps `open_by_handle_at`")]
    fn mark(&self, device: &str, node: u64) -> io::Result<()> {
        let link = |it: &OwnedFd| format!("/proc/thread-self/fd/{}", it.as_raw_fd());
        let own = pidfd_open(getpid(), PidfdFlags::empty())?;
        let group = pidfd_getfd(own, self.group.as_raw_fd(), PidfdGetfdFlags::empty())?;
        let root =
            open(link(&root_of(&self.directory, device)?), OFlags::DIRECTORY, Mode::empty())?;
        let mut handle = FileHandle::of(node);
        // SAFETY: the handle is as long as it says, and nothing else owns the descriptor that the call returns.
        let inode = unsafe {
            let (call, root) = (libc::SYS_open_by_handle_at, root.as_raw_fd());
            let opened = libc::syscall(call, root, &raw mut handle, libc::O_PATH);
            OwnedFd::from_raw_fd(checked(opened as RawFd)?)
        };
        // The mark goes when the kernel forgets the inode.
        let (add, path) =
            (libc::FAN_MARK_ADD | libc::FAN_MARK_EVICTABLE, CString::new(link(&inode))?);
        let (group, closes) = (group.as_raw_fd(), libc::FAN_CLOSE_WRITE);
        // SAFETY: the path ends with NUL.
        checked(unsafe { libc::fanotify_mark(group, add, closes, libc::AT_FDCWD, path.as_ptr()) })?;
        Ok(())
    }

    /// Brings all [`Closers`] up to date with the releases that have been sent.
    pub fn catch_up(&self) {
        let (by_node, mut event) = (self.by_node.lock(), [0; EVENT_WORDS * 4]);
        while rustix::io::read(&self.group, &mut event) == Ok(event.len()) {
            let word = |at: usize| u32::from_ne_bytes(event.as_chunks().0[at]);
            let node = u64::from(word(NODE_WORD)) << 32 | u64::from(word(NODE_WORD + 1));
            let Some(closers) = by_node.get(&node).and_then(Weak::upgrade) else { continue };
            let closer = word(PID_WORD);
            // The kernel's threads are outside any pid namespace but the first.
            let is_kernel = closer == 0 || is_kernel_thread(closer);
            let mut closers = closers.lock();
            closers.include_kernel |= is_kernel;
            closers.include_process |= !is_kernel && !closers.killed.contains(&closer);
        }
    }
}

/// After `umount -l` another mount may have taken the directory.
fn root_of(directory: &Path, device: &str) -> io::Result<OwnedFd> {
    let root = open(directory, OFlags::PATH, Mode::empty())?;
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    let cached = statx(&root, "", flags, StatxFlags::empty())?;
    let is_there = format!("{}:{}", cached.stx_dev_major, cached.stx_dev_minor) == device;
    if is_there { Ok(root) } else { Err(io::ErrorKind::NotFound.into()) }
}

fn checked(result: libc::c_int) -> io::Result<libc::c_int> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) }
}
