//! What `/proc` says about the processes that use the mount.
//!
//! They may be waiting for this mount's answer, so nothing here may wait for them. That rules out
//! whatever calls into the mount, and whatever takes the lock that some kernels hold while `exec`
//! closes descriptors: `maps`, and the `stat` of a process that is not exiting.

use std::cmp::Reverse;
use std::fs::{File, read_dir, read_to_string};
use std::io::{self, Read};
use std::str::FromStr;

/// The id of a process or of a thread.
pub type Pid = u32;

/// The bits of a wait status that hold the fatal signal.
const SIGNAL_BITS: u32 = 0x7f;

/// The task flag of a process that has forked and not yet run a program of its own.
const PF_FORKNOEXEC: u32 = 0x40;

/// Input, output and error are the lowest descriptors.
const STANDARD_STREAMS: u32 = 3;

/// Positions in `/proc/PID/stat`, counted from the field after the name.
const FLAGS_FIELD: usize = 6;
const EXIT_CODE_FIELD: usize = 49;

/// A thread, as it was a moment ago.
pub struct Thread {
    pub id: Pid,
    pub process: Pid,
    pub parent: Pid,
    pub groups: Vec<u32>,
    /// An exiting thread lets go of its table of descriptors before it closes them.
    pub is_exiting: bool,
    is_alone: bool,
}

/// How a process that died by a signal had lived.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Killed {
    /// As a copy of its parent, like a worker in a pool.
    Copy,
    /// As a program that was started.
    Program,
}

/// How firmly a process holds a file open for writing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Hold {
    None,
    /// By a descriptor that is close-on-exec.
    UntilExec,
    Inheritable,
    /// As a standard stream.
    Firm,
}

impl Thread {
    /// Nothing if it is gone, or in a pid namespace that the mount cannot see.
    pub fn find(id: Pid) -> Option<Thread> {
        let status = read_text(&format!("/proc/{id}/status")).ok()?;
        let groups = field(&status, "Groups:")?.split_ascii_whitespace();
        Some(Thread {
            id,
            process: number(&status, "Tgid:")?,
            parent: number(&status, "PPid:")?,
            groups: groups.filter_map(|group| group.parse().ok()).collect(),
            is_exiting: is_exiting(&status),
            is_alone: number(&status, "Threads:") == Some(1),
        })
    }

    /// Whether its process is dying by a signal. The thread's own flag would not tell, since a
    /// process that exits normally kills its other threads.
    pub fn killed(&self) -> Option<Killed> {
        if !self.is_exiting {
            return None;
        }
        let stat = read_text(&format!("/proc/{}/stat", self.id)).ok()?;
        let fields: Vec<_> = stat.rsplit_once(')')?.1.split_ascii_whitespace().collect();
        let value = |position: usize| fields.get(position)?.parse::<u32>().ok();
        let is_copy = value(FLAGS_FIELD)? & PF_FORKNOEXEC != 0;
        let killed = if is_copy { Killed::Copy } else { Killed::Program };
        (value(EXIT_CODE_FIELD)? & SIGNAL_BITS != 0).then_some(killed)
    }

    /// How its process holds the file with that inode number. Inode numbers are random, so no
    /// other file system has the same.
    pub fn hold(&self, inode: u64) -> io::Result<Hold> {
        if !self.is_exiting {
            return hold_in_table(self.id, inode, Hold::Inheritable);
        }
        if self.is_alone {
            return Ok(Hold::None);
        }
        let siblings = numbered(&format!("/proc/{}/task", self.process))?;
        let living = siblings.into_iter().filter_map(Thread::find).find(|other| !other.is_exiting);
        living.map_or(Ok(Hold::None), |other| hold_in_table(other.id, inode, Hold::Inheritable))
    }

    /// The same for a thread that is writing to that file, by the first descriptor that is found.
    pub fn hold_in_use(&self, inode: u64) -> io::Result<Hold> {
        hold_in_table(self.id, inode, Hold::UntilExec)
    }
}

/// Whether the thread has ended, or will as soon as its call returns. The kernel makes a `SIGKILL` of
/// any signal that ends a process at once. Of a thread outside the mount's pid namespace nothing is known.
pub fn is_doomed(thread: Pid) -> bool {
    let is_killed = |status: &str| {
        let pending = field(status, "SigPnd:").and_then(|set| u64::from_str_radix(set, 16).ok());
        pending.is_some_and(|set| set & (1 << (libc::SIGKILL - 1)) != 0)
    };
    match read_text(&format!("/proc/{thread}/status")) {
        Ok(status) => is_killed(&status) || is_exiting(&status),
        Err(error) => thread != 0 && is_gone(&error),
    }
}

fn is_exiting(status: &str) -> bool {
    number(status, "FDSize:") == Some(0)
}

/// Whether the thread's standard output or error is the file with that inode number.
pub fn prints_to(thread: Pid, inode: u64) -> bool {
    let streams = [libc::STDOUT_FILENO, libc::STDERR_FILENO].map(i32::cast_unsigned);
    streams.iter().any(|&stream| hold_by(thread, stream, inode).is_ok_and(|it| it > Hold::None))
}

/// The firmest hold, or the first that is firm `enough`. The standard streams come first.
fn hold_in_table(thread: Pid, inode: u64, enough: Hold) -> io::Result<Hold> {
    let (mut descriptors, mut hold) = (numbered(&format!("/proc/{thread}/fdinfo"))?, Hold::None);
    // A new file tends to have one of the highest descriptors.
    descriptors.sort_by_key(|&descriptor| (descriptor >= STANDARD_STREAMS, Reverse(descriptor)));
    for descriptor in descriptors {
        hold = hold.max(hold_by(thread, descriptor, inode)?);
        if hold >= enough {
            break;
        }
    }
    Ok(hold)
}

fn hold_by(thread: Pid, descriptor: u32, inode: u64) -> io::Result<Hold> {
    let info = match read_text(&format!("/proc/{thread}/fdinfo/{descriptor}")) {
        Err(error) if is_gone(&error) => return Ok(Hold::None),
        info => info?,
    };
    let flags = field(&info, "flags:").and_then(|flags| i32::from_str_radix(flags, 8).ok());
    // Linux before 5.14 does not give the inode.
    let (flags, found) = flags.zip(number(&info, "ino:")).ok_or(io::ErrorKind::Unsupported)?;
    if inode != found || flags & libc::O_ACCMODE == libc::O_RDONLY {
        return Ok(Hold::None);
    }
    let open = if descriptor < STANDARD_STREAMS { Hold::Firm } else { Hold::Inheritable };
    Ok(if flags & libc::O_CLOEXEC == 0 { open } else { Hold::UntilExec })
}

/// The entries of a directory in `/proc` that are numbers. None, if its process is gone.
pub fn numbered(directory: &str) -> io::Result<Vec<u32>> {
    let entries = read_dir(directory).and_then(Iterator::collect::<io::Result<Vec<_>>>);
    let entries =
        entries.or_else(|error| if is_gone(&error) { Ok(Vec::new()) } else { Err(error) });
    Ok(entries?.iter().filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect())
}

/// The number that follows `label` at the start of a line in that file.
pub fn read_number<T: FromStr>(path: &str, label: &str) -> Option<T> {
    number(&read_to_string(path).ok()?, label)
}

fn is_gone(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::ENOENT | libc::ESRCH))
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
