//! A child that answers the kernel in place of a mount that has been killed, until the mount's last thread has ended.
//!
//! It has the kernel send again the requests that the mount had taken, and fails those and all later ones. A kernel before
//! Linux 6.9 cannot do that. But it numbers its requests in order, and ignores the answer to one that it does not have. So
//! there the child answers all ids near that of the mount's last read, ever further out.
//!
//! It is a fork that runs no program, so it makes only system calls and allocates nothing.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use nix::sys::signal::{SigSet, Signal::SIGUSR1};
use nix::sys::signalfd::SignalFd;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::io::{Errno, read, write};
use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous};
use rustix::process::{PidfdFlags, Signal, getpid, pidfd_open, set_parent_process_death_signal};

use crate::fuse::MAX_REQUEST_BYTES;

/// From `linux/fuse.h`: the notification, the length of a reply's header, and where a request has its id.
const FUSE_NOTIFY_RESEND: i32 = 7;
const HEADER_BYTES: usize = 16;
const ID: std::ops::Range<usize> = 8..16;

/// The kernel gives no request to a buffer that the largest would not fit, with its headers.
const BUFFER_BYTES: usize = MAX_REQUEST_BYTES as usize + 4096;

/// A thread of the mount may take one more request as it dies, so they are asked for this often. A guess.
const RESEND_EVERY: Timespec = Timespec { tv_sec: 0, tv_nsec: 100_000_000 };

/// The same between batches of ids, so that a mount which is slow to end for another reason does not cost a whole core. A guess.
const SWEEP_PAUSE: Timespec = Timespec { tv_sec: 0, tv_nsec: 1_000_000 };

/// How far from the last read's id the first sweep goes, either way. A guess: that takes a few milliseconds.
const FIRST_REACH: u64 = 4096;

/// The id of the latest read, in memory that the child shares. It is set only where the kernel cannot resend.
#[derive(Default)]
pub struct LastRead(OnceLock<&'static AtomicU64>);

impl LastRead {
    pub fn note(&self, id: u64) {
        self.0.get().inspect(|it| it.store(id, Relaxed));
    }

    #[allow(unsafe_code, reason = "no safe call shares memory with a fork")]
    fn share(&self) -> io::Result<&'static AtomicU64> {
        let (len, rights) = (size_of::<AtomicU64>(), ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: the page is new, aligned and zeroed. It is never unmapped, and is used only through this atomic.
        let id = unsafe {
            AtomicU64::from_ptr(
                mmap_anonymous(std::ptr::null_mut(), len, rights, MapFlags::SHARED)?.cast(),
            )
        };
        Ok(self.0.get_or_init(|| id))
    }
}

/// The child does nothing until the calling thread has ended.
#[allow(unsafe_code, reason = "the child runs our own code")]
pub fn spawn(connection: OwnedFd, last_read: &LastRead) -> io::Result<Child> {
    // This flag came with the same kernel as the notification.
    let can_resend = pidfd_open(getpid(), PidfdFlags::from_bits_retain(libc::PIDFD_THREAD)).is_ok();
    let last_read = if can_resend { None } else { Some(last_read.share()?) };
    let parent = std::process::id();
    let (mut command, mut buffer) = (Command::new("tidewater-mount-guard"), vec![0; BUFFER_BYTES]);
    // The pipe breaks when the mount's last thread has ended.
    command
        .stdin(connection)
        .stdout(Stdio::null())
        .stderr(Stdio::piped())
        .current_dir("/")
        .process_group(0);
    // SAFETY: this makes only system calls. It never returns once it has closed the descriptors that others own, and
    // the three that are left stay open.
    unsafe {
        command.pre_exec(move || {
            libc::prctl(libc::PR_SET_NAME, c"mount-guard".as_ptr());
            if libc::syscall(libc::SYS_close_range, 3, u32::MAX, 0) != 0 {
                let open_max = libc::sysconf(libc::_SC_OPEN_MAX);
                (3..open_max).for_each(|it| _ = libc::close(it as i32));
            }
            let [connection, process] = [0, 2].map(|it| BorrowedFd::borrow_raw(it));
            let _ = await_death(process, parent)
                .map(|()| fail_requests(connection, process, last_read, &mut buffer));
            libc::_exit(0)
        })
    };
    command.spawn()
}

/// Waits until the thread that made this process has ended, or the whole `mount`, whose id is `parent`.
fn await_death(mount: BorrowedFd, parent: u32) -> io::Result<()> {
    let signals = SigSet::from(SIGUSR1);
    signals.thread_block()?;
    let death = SignalFd::new(&signals)?;
    set_parent_process_death_signal(Some(Signal::USR1))?;
    let mut ready = [death.as_fd(), mount].map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN));
    loop {
        match poll(&mut ready, None) {
            Err(Errno::INTR) => continue,
            polled => polled?,
        };
        // Anybody may send the signal, but only the kernel does so in the mount's name.
        if !ready[1].revents().is_empty()
            || death.read_signal()?.is_some_and(|it| it.ssi_pid == parent)
        {
            return Ok(());
        }
    }
}

/// Ends with the `mount`, or with its connection.
fn fail_requests(
    connection: BorrowedFd,
    mount: BorrowedFd,
    last_read: Option<&AtomicU64>,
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
    let mut sweep = last_read.map(|it| ids_around(it.load(Relaxed)));
    loop {
        let pause = match &mut sweep {
            Some(ids) => {
                ids.take(FIRST_REACH as usize)
                    .for_each(|id| _ = send(-libc::ENOTCONN, &id.to_ne_bytes()));
                SWEEP_PAUSE
            }
            None => send(FUSE_NOTIFY_RESEND, &[0; 8]).map(|_| RESEND_EVERY)?,
        };
        let mut ready =
            [mount, connection.as_fd()].map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN));
        let _ = poll(&mut ready, Some(&pause));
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

/// Comes to every id again and again, and most often to those near `id`. The id 0 would mean a notification.
fn ids_around(id: u64) -> impl Iterator<Item = u64> {
    let reaches = std::iter::successors(Some(FIRST_REACH), |it| it.checked_mul(2));
    let within = move |reach| id.saturating_sub(reach)..id.saturating_add(reach);
    reaches.flat_map(within).filter(|&it| it != 0)
}

#[test]
fn a_sweep_comes_to_an_old_read_soon_and_more_than_once() {
    let (last, distance) = (1 << 40, 100_000);
    for id in [last - distance, last + distance] {
        assert!(ids_around(last).take(16 * distance as usize).filter(|&it| it == id).count() >= 2);
    }
    assert_eq!(ids_around(0).take(2).collect::<Vec<_>>(), [1, 2]);
}
