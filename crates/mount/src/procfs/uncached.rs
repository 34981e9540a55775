//! Making another process's descriptors bypass the page cache.
//!
//! FUSE lets a mount choose that only at the open. So the mount borrows each descriptor, as a debugger would, and sets
//! `O_DIRECT` on its open file. It needs the right to trace the process.

use std::io;
use std::os::fd::AsRawFd;

use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl};
use rustix::process::{PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use super::Pid;
use super::descriptor::Descriptor;

/// Does that for those of `numbers` that still lead to the inode with that node id on `device`. It waits for the
/// mount's answers to the closes of what it has borrowed.
pub fn bypass_cache(process: Pid, numbers: &[u32], (device, node): (&str, u64)) -> io::Result<()> {
    with_own_descriptor_table(|| {
        let own = nix::unistd::gettid().as_raw().cast_unsigned();
        let process = rustix::process::Pid::from_raw(process.cast_signed());
        let process = pidfd_open(process.ok_or(io::ErrorKind::NotFound)?, PidfdFlags::empty())?;
        for number in numbers {
            let copy = match pidfd_getfd(&process, number.cast_signed(), PidfdGetfdFlags::empty()) {
                Err(rustix::io::Errno::BADF) => continue,
                copy => copy?,
            };
            if Descriptor::of(own, copy.as_raw_fd().cast_unsigned()).leads_to(device, node) {
                fcntl_setfl(&copy, fcntl_getfl(&copy)? | OFlags::DIRECT)?;
            }
        }
        Ok(())
    })
}

/// Runs `work`, which may send requests to the mount, on a thread that has none of the mount's descriptors.
fn with_own_descriptor_table(work: impl FnOnce() -> io::Result<()> + Send) -> io::Result<()> {
    let apart = || leave_descriptor_table().and_then(|()| work());
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().spawn_scoped(scope, apart)?;
        thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

/// Gives the thread an empty table of its own. If it shared `/dev/fuse` with the others, a mount that was killed in
/// the middle of such a close would wait for its own answer for ever.
#[allow(unsafe_code, reason = "no crate that we use wraps `close_range`")]
fn leave_descriptor_table() -> io::Result<()> {
    // SAFETY: it closes nothing for any other thread, and this one uses only descriptors that it opens afterwards.
    let result = unsafe {
        libc::syscall(libc::SYS_close_range, 0, libc::c_uint::MAX, libc::CLOSE_RANGE_UNSHARE)
    };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
