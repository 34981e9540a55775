//! [`Processes`] on Linux.
//!
//! The process that is looked at may be waiting for this mount's answer, so nothing here may wait for it.
//! That rules out whatever calls into the mount, and whatever takes the lock that some kernels hold while
//! `exec` closes descriptors: `maps`, and the `stat` of a process that is not exiting.

use std::cmp::Reverse;
use std::fs::{File, read_dir};
use std::io::{self, Read};
use std::str::FromStr;
use std::sync::OnceLock;

use super::{Life, Numbers, Pid, Processes, Thread, Window};

/// The bits of a wait status that hold the fatal signal.
const SIGNAL_BITS: u32 = 0x7f;

/// The task flag of a process that has forked and not yet run a program of its own.
const PF_FORKNOEXEC: u32 = 0x40;

/// Input, output and error are the lowest descriptors.
const STANDARD_STREAMS: u32 = 3;

/// Positions in `/proc/PID/stat`, counted from the field after the name.
const FLAGS_FIELD: usize = 6;
const EXIT_CODE_FIELD: usize = 49;

#[derive(Default)]
pub struct Procfs {
    /// The mount's device, as `major:minor`. Another mount of the cluster has the same inode numbers.
    pub device: OnceLock<String>,
}

impl Processes for Procfs {
    fn thread(&self, id: Pid) -> Option<Thread> {
        let status = read_text(&format!("/proc/{id}/status")).ok()?;
        let groups = field(&status, "Groups:")?.split_ascii_whitespace();
        Some(Thread {
            id,
            process: number(&status, "Tgid:")?,
            parent: number(&status, "PPid:")?,
            groups: groups.filter_map(|group| group.parse().ok()).collect(),
            life: life(id, &status)?,
        })
    }

    fn can_write(&self, thread: Pid, file: Numbers) -> Option<bool> {
        let entries = read_dir(format!("/proc/{thread}/fdinfo")).ok()?;
        let descriptor = |entry: std::fs::DirEntry| entry.file_name().to_str()?.parse().ok();
        let mut descriptors: Vec<u32> = entries.flatten().filter_map(descriptor).collect();
        // A file that is being written tends to be a standard stream, or one of the highest descriptors.
        descriptors.sort_by_key(|&it| (it >= STANDARD_STREAMS, Reverse(it)));
        let mut looks = descriptors.into_iter().map(|it| self.writes_to(thread, it, file));
        looks.find(|&look| look != Some(false)).unwrap_or(Some(false))
    }

    fn is_stderr(&self, process: Pid, file: Numbers) -> bool {
        self.writes_to(process, libc::STDERR_FILENO.cast_unsigned(), file) == Some(true)
    }

    fn window(&self, thread: Pid) -> Option<Window> {
        Window::on(thread)
    }
}

impl Procfs {
    fn writes_to(&self, thread: Pid, descriptor: u32, file: Numbers) -> Option<bool> {
        let info = match read_text(&format!("/proc/{thread}/fdinfo/{descriptor}")) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Some(false),
            info => info.ok()?,
        };
        let flags = i32::from_str_radix(field(&info, "flags:")?, 8).ok()?;
        // Linux before 5.14 does not give the inode.
        let is_file = file.contains(&number(&info, "ino:")?);
        let writes = is_file && flags & libc::O_ACCMODE != libc::O_RDONLY;
        Some(writes && !self.is_other_device(thread, field(&info, "mnt_id:")?))
    }

    fn is_other_device(&self, thread: Pid, mount_id: &str) -> bool {
        let mounts = read_text(&format!("/proc/{thread}/mountinfo")).unwrap_or_default();
        let device = field(&mounts, &format!("{mount_id} ")).and_then(|it| it.split(' ').nth(1));
        device.zip(self.device.get()).is_some_and(|(device, own)| device != own)
    }
}

/// An exiting thread lets go of its table of descriptors before it closes them. Its own flags do not tell
/// why it ends, since a process that exits normally kills its other threads. The exit code does.
fn life(thread: Pid, status: &str) -> Option<Life> {
    if number(status, "FDSize:") != Some(0) {
        // The kernel makes a `SIGKILL` of any signal that ends a process at once.
        let pending = u64::from_str_radix(field(status, "SigPnd:")?, 16).ok()?;
        let is_doomed = pending & (1 << (libc::SIGKILL - 1)) != 0;
        return Some(if is_doomed { Life::Doomed } else { Life::Running });
    }
    let stat = read_text(&format!("/proc/{thread}/stat")).ok()?;
    let fields: Vec<_> = stat.rsplit_once(')')?.1.split_ascii_whitespace().collect();
    let value = |position: usize| fields.get(position)?.parse::<u32>().ok();
    Some(match (value(EXIT_CODE_FIELD)? & SIGNAL_BITS, value(FLAGS_FIELD)? & PF_FORKNOEXEC) {
        (0, _) => Life::Exited,
        (_, 0) => Life::KilledProgram,
        _ => Life::KilledCopy,
    })
}

/// A process may give itself a name that is not UTF-8.
fn read_text(path: &str) -> io::Result<String> {
    let mut bytes = Vec::with_capacity(4096);
    // Going through `take` saves asking for a size, which files in `/proc` do not have.
    File::open(path)?.take(u64::MAX).read_to_end(&mut bytes)?;
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}

fn field<'a>(text: &'a str, label: &str) -> Option<&'a str> {
    text.lines().find_map(|line| line.strip_prefix(label)).map(str::trim)
}

fn number<T: FromStr>(text: &str, label: &str) -> Option<T> {
    field(text, label)?.parse().ok()
}
