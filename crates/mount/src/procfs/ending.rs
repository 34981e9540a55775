//! How a process has ended, which Linux tells from 6.15 on, once its parent has waited for it.

use std::os::fd::{AsRawFd, OwnedFd};

use rustix::process::{PidfdFlags, pidfd_open};

use super::Pid;
use super::shortage::counted;

/// `PIDFD_GET_INFO` for the first form of its struct, which has 64 bytes, and the bit that asks for the status.
const GET_INFO: u32 = 0xC040_FF0B;
const INFO_EXIT: u64 = 1 << 3;

#[repr(C)]
struct Info {
    mask: u64,
    others: [u32; 13],
    status: i32,
}

/// Stands for one process, also after its id has gone to another.
pub struct Ending(OwnedFd);

impl Ending {
    pub fn of(process: Pid) -> Option<Ending> {
        let process = rustix::process::Pid::from_raw(process.try_into().ok()?)?;
        counted(pidfd_open(process, PidfdFlags::empty())).ok().map(Ending)
    }

    /// Whether a signal has ended it. Nothing while it runs, or if that cannot be told.
    pub fn was_killed(&self) -> Option<bool> {
        self.status().map(|it| libc::WIFSIGNALED(it))
    }

    /// Whether it is known to have ended as [`Life::Killed`](super::Life::Killed).
    pub fn was_cut_short(&self) -> bool {
        self.status().is_some_and(|it| libc::WIFSIGNALED(it) && libc::WTERMSIG(it) != libc::SIGPIPE)
    }

    #[allow(unsafe_code, reason = "no crate that we use wraps `PIDFD_GET_INFO`")]
    fn status(&self) -> Option<i32> {
        let mut info = Info { mask: INFO_EXIT, others: [0; 13], status: 0 };
        // SAFETY: the kernel reads and writes only the 64 bytes that the request names, which is the size of `info`.
        let result = unsafe { libc::ioctl(self.0.as_raw_fd(), GET_INFO as _, &raw mut info) };
        (result == 0 && info.mask & INFO_EXIT != 0).then_some(info.status)
    }
}
