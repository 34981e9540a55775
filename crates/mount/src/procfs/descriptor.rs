//! What another process's descriptor leads to.
//!
//! Only the kernel's own tables are consulted, so that no owner of a descriptor can make the mount wait.
//! `/proc/PID/fdinfo` would not do: it takes the locks of whatever is open, such as an `epoll`.

use std::ffi::CString;
use std::os::fd::{AsRawFd, OwnedFd};

use rustix::fs::{AtFlags, CWD, OFlags, StatxFlags, lstat, open, statx};
use rustix::io::Errno;

use super::shortage::counted;
use super::{Mode, Pid};

/// A link in `/proc/PID/fd`.
pub struct Descriptor(CString);

/// `struct file_handle`, with room for what FUSE puts in it: the two halves of the node id, and a generation.
#[repr(C)]
struct FileHandle {
    bytes: u32,
    kind: i32,
    words: [u32; 3],
}

impl Descriptor {
    pub fn of(thread: Pid, number: u32) -> Descriptor {
        Descriptor(CString::new(format!("/proc/{thread}/fd/{number}")).expect("digits are not NUL"))
    }

    /// Its file's `st_ino`, if it writes to `device` with one of the `modes`. An error if that cannot be seen.
    pub fn writes_to(&self, device: &str, modes: &[Mode]) -> Result<Option<u64>, Errno> {
        let look = || if self.writes_with(modes)? { self.number_on(device) } else { Ok(None) };
        look().or_else(|error| if error == Errno::NOENT { Ok(None) } else { Err(error) })
    }

    /// Whether it writes with one of the `modes`. This does not follow the link, whose permissions are those of the open.
    pub fn writes_with(&self, modes: &[Mode]) -> Result<bool, Errno> {
        let rights = lstat(&self.0)?.st_mode;
        let mode = if rights & libc::S_IRUSR == 0 { libc::O_WRONLY } else { libc::O_RDWR };
        Ok(rights & libc::S_IWUSR != 0 && modes.contains(&mode))
    }

    /// Whether it is seen to be of the inode with that node id on `device`.
    pub fn leads_to(&self, device: &str, node: u64) -> bool {
        matches!(self.number_on(device), Ok(Some(_))) && self.node_id() == Some(node)
    }

    /// Has the kernel ask its file system for its attributes, and take the length from those. Unlike the rest this waits,
    /// so it first makes sure that the file is the inode with that node id on `device`.
    /// Returns the length that the kernel has afterwards: it may have discarded the answer.
    pub fn refresh(&self, device: &str, node: u64) -> Option<u64> {
        let held = self.hold(device, node)?;
        let length = |how| statx(&held, "", AtFlags::EMPTY_PATH | how, StatxFlags::SIZE).ok();
        length(AtFlags::STATX_FORCE_SYNC)?;
        Some(length(AtFlags::STATX_DONT_SYNC)?.stx_size)
    }

    /// A reference to its file, if that is the inode with that node id on `device`. This sends the mount no request.
    pub fn hold(&self, device: &str, node: u64) -> Option<OwnedFd> {
        let held = open(&self.0, OFlags::PATH | OFlags::CLOEXEC, rustix::fs::Mode::empty()).ok()?;
        let own = Descriptor::of(std::process::id(), held.as_raw_fd().cast_unsigned());
        own.leads_to(device, node).then_some(held)
    }

    fn number_on(&self, device: &str) -> Result<Option<u64>, Errno> {
        let cached = statx(CWD, &self.0, AtFlags::STATX_DONT_SYNC, StatxFlags::empty())?;
        let is_there = format!("{}:{}", cached.stx_dev_major, cached.stx_dev_minor) == device;
        Ok(is_there.then_some(cached.stx_ino))
    }

    /// The number by which the kernel names its inode to a FUSE mount.
    #[allow(unsafe_code, reason = "no crate that we use wraps `name_to_handle_at`")]
    pub fn node_id(&self) -> Option<u64> {
        let mut handle = FileHandle { bytes: size_of::<[u32; 3]>() as u32, kind: 0, words: [0; 3] };
        let mut mount_id: libc::c_int = 0;
        // SAFETY: the path ends with NUL, and the kernel writes one int and at most `bytes` after the handle's header.
        let result = unsafe {
            libc::syscall(
                libc::SYS_name_to_handle_at,
                libc::AT_FDCWD,
                self.0.as_ptr(),
                &raw mut handle,
                &raw mut mount_id,
                libc::AT_SYMLINK_FOLLOW,
            )
        };
        counted(nix::errno::Errno::result(result)).ok()?;
        Some(u64::from(handle.words[0]) << 32 | u64::from(handle.words[1]))
    }
}

/// Whether two descriptors, each a thread and a number, are not known to be of different open files.
#[allow(unsafe_code, reason = "no crate that we use wraps `kcmp`")]
pub fn may_be_one(one: (Pid, u32), other: (Pid, u32)) -> bool {
    const KCMP_FILE: libc::c_long = 0;
    let [one, other] = [one, other].map(|it| [it.0, it.1].map(libc::c_long::from));
    // SAFETY: it takes only numbers, and changes nothing.
    unsafe { libc::syscall(libc::SYS_kcmp, one[0], other[0], KCMP_FILE, one[1], other[1]) <= 0 }
}
