//! A child that answers the kernel in place of a mount that has been killed, until the mount's last thread has ended.
//!
//! It has the kernel send again the requests that the mount had taken, and fails those and all later ones. That needs
//! no privilege, but Linux 6.9. It is a fork that runs no program, so it makes only system calls and allocates nothing.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::io::{Errno, read, write};
use rustix::process::{Pid, PidfdFlags, getpid, pidfd_open};

use crate::fuse::MAX_REQUEST_BYTES;

/// From `linux/fuse.h`: the notification, the length of a reply's header, and where a request has its id.
const FUSE_NOTIFY_RESEND: i32 = 7;
const HEADER_BYTES: usize = 16;
const ID: std::ops::Range<usize> = 8..16;

/// The kernel gives no request to a buffer that the largest would not fit, with its headers.
const BUFFER_BYTES: usize = MAX_REQUEST_BYTES as usize + 4096;

/// A thread of the mount may take one more request as it dies, so they are asked for this often. A guess.
const RESEND_EVERY: Timespec = Timespec { tv_sec: 0, tv_nsec: 100_000_000 };

/// The child does nothing until the calling thread has ended.
#[allow(unsafe_code, reason = "the child runs our own code")]
pub fn spawn(connection: OwnedFd) -> io::Result<Child> {
    let own = Pid::from_raw(nix::unistd::gettid().as_raw()).expect("a thread has an id");
    // This flag came with the same kernel as the notification.
    let thread = pidfd_open(own, PidfdFlags::from_bits_retain(libc::PIDFD_THREAD))?;
    let process = pidfd_open(getpid(), PidfdFlags::empty())?;
    let (mut command, mut buffer) = (Command::new("tidewater-mount-guard"), vec![0; BUFFER_BYTES]);
    command.stdin(connection).stdout(thread).stderr(process).current_dir("/").process_group(0);
    // SAFETY: this makes only system calls. It never returns once it has closed the descriptors that others own, and
    // the three that are left stay open.
    unsafe {
        command.pre_exec(move || {
            libc::prctl(libc::PR_SET_NAME, c"mount-guard".as_ptr());
            if libc::syscall(libc::SYS_close_range, 3, u32::MAX, 0) != 0 {
                return Err(io::Error::last_os_error());
            }
            let [connection, thread, process] = [0, 1, 2].map(|it| BorrowedFd::borrow_raw(it));
            while poll(&mut [PollFd::new(&thread, PollFlags::IN)], None) == Err(Errno::INTR) {}
            let _ = fail_requests(connection, process, &mut buffer);
            libc::_exit(0)
        })
    };
    command.spawn()
}

/// Ends with the `mount`, or with its connection.
fn fail_requests(
    connection: BorrowedFd,
    mount: BorrowedFd,
    buffer: &mut [u8],
) -> Result<(), Errno> {
    fcntl_setfl(connection, OFlags::NONBLOCK)?;
    let send = |code: i32, id: &[u8]| {
        let mut header = [0; HEADER_BYTES];
        header[..4].copy_from_slice(&(HEADER_BYTES as u32).to_ne_bytes());
        header[4..8].copy_from_slice(&code.to_ne_bytes());
        header[ID].copy_from_slice(id);
        write(connection, &header)
    };
    loop {
        send(FUSE_NOTIFY_RESEND, &[0; 8])?;
        let mut ready =
            [mount, connection.as_fd()].map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN));
        let _ = poll(&mut ready, Some(&RESEND_EVERY));
        if !ready[0].revents().is_empty() {
            return Ok(());
        }
        match read(connection, &mut *buffer) {
            // The kernel refuses the reply to a request that needs none.
            Ok(_) => _ = send(-libc::ENOTCONN, &buffer[ID]),
            Err(Errno::AGAIN | Errno::INTR) => {}
            Err(error) => return Err(error),
        }
    }
}
