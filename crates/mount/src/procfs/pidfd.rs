//! How a process has ended, once `/proc` no longer has it. Linux tells that from 6.15 on.

use std::os::fd::{AsRawFd, OwnedFd};

use rustix::process::{PidfdFlags, pidfd_open};

use super::Pid;

pub struct Pidfd(OwnedFd);

impl Pidfd {
    pub fn of(process: Pid) -> Option<Pidfd> {
        let process = rustix::process::Pid::from_raw(process.cast_signed())?;
        pidfd_open(process, PidfdFlags::empty()).ok().map(Pidfd)
    }

    /// Whether it has been reaped, and a signal other than SIGPIPE had ended it.
    #[allow(unsafe_code, reason = "no crate that we use wraps `PIDFD_GET_INFO`")]
    pub fn was_killed(&self) -> bool {
        // SAFETY: `pidfd_info` is plain numbers, and the request has its size.
        let (result, info) = unsafe {
            let mut info: libc::pidfd_info = std::mem::zeroed();
            info.mask = libc::PIDFD_INFO_EXIT.into();
            (libc::ioctl(self.0.as_raw_fd(), libc::PIDFD_GET_INFO, &raw mut info), info)
        };
        result == 0
            && info.mask & u64::from(libc::PIDFD_INFO_EXIT) != 0
            && libc::WIFSIGNALED(info.exit_code)
            && libc::WTERMSIG(info.exit_code) != libc::SIGPIPE
    }
}
