//! How a process has ended, for one that sends the mount no request as it does.

use std::os::fd::{AsRawFd, OwnedFd};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{PidfdFlags, PidfdGetfdFlags, Resource, getrlimit, pidfd_getfd, pidfd_open};

use super::real::SIGNAL_BITS;
use super::{Pid, Processes, Procfs};

/// A handle on a process, which outlasts its id.
pub struct Pidfd {
    process: Pid,
    descriptor: OwnedFd,
}

/// Rings may take a quarter of the mount's descriptors, a guess. The lowest that is free is given out, so its number tells.
fn is_spare(descriptor: &OwnedFd) -> bool {
    getrlimit(Resource::Nofile).current.is_none_or(|it| (descriptor.as_raw_fd() as u64) < it / 4)
}

impl Pidfd {
    pub fn of(process: Pid) -> Option<Pidfd> {
        let id = rustix::process::Pid::from_raw(process.cast_signed())?;
        Some(Pidfd {
            process,
            descriptor: pidfd_open(id, PidfdFlags::empty()).ok().filter(is_spare)?,
        })
    }

    /// A copy of one of its descriptors, if the mount may trace it.
    pub fn copy_of(&self, number: u32) -> Option<OwnedFd> {
        pidfd_getfd(&self.descriptor, number.cast_signed(), PidfdGetfdFlags::empty())
            .ok()
            .filter(is_spare)
    }

    /// Waits that long for all its threads to end.
    pub fn ends_within(&self, time: Duration) -> bool {
        let time = Timespec::try_from(time).expect("the wait is short");
        poll(&mut [PollFd::new(&self.descriptor, PollFlags::IN)], Some(&time)) == Ok(1)
    }

    /// Its wait status once its parent has collected that, from Linux 6.15 on.
    #[allow(unsafe_code, reason = "no crate that we use wraps `PIDFD_GET_INFO`")]
    fn exit_code(&self) -> Option<u32> {
        // SAFETY: the structure holds only integers.
        let mut info: libc::pidfd_info = unsafe { std::mem::zeroed() };
        info.mask = libc::PIDFD_INFO_EXIT.into();
        // SAFETY: the request's number has the structure's size in it, and the kernel writes no more than that.
        let result = unsafe {
            libc::ioctl(self.descriptor.as_raw_fd(), libc::PIDFD_GET_INFO, &raw mut info)
        };
        let has_code = result == 0 && info.mask & u64::from(libc::PIDFD_INFO_EXIT) != 0;
        has_code.then_some(info.exit_code.cast_unsigned())
    }

    /// False while it lives, and if that cannot be seen.
    pub fn was_killed(&self) -> bool {
        // `/proc` has the answer until the descriptor does, so it is asked first.
        let listed = Procfs::default().thread(self.process).and_then(|it| it.fatal_signal);
        self.exit_code().map_or(listed.is_some(), |code| code & SIGNAL_BITS != 0)
    }
}
