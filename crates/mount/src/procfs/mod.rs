//! All that the mount learns about its callers from `/proc`.
//!
//! A FUSE request names only the calling thread. [`Processes`] answers the other questions: whose thread
//! it is, whether it is dying, which descriptors it has, and which system call it is in. Only a process
//! that has made a request, and its ancestors, are looked at, but for [`Processes::is_any_killed_unmapping`] and [`holders_of`].

mod descriptor;
mod ending;
mod exec;
mod holders;
mod kept;
mod lineage;
mod maps;
mod readers;
mod real;
mod rings;
mod shortage;
mod system_call;
mod unmapping;
mod writes;
mod writing_call;

use std::path::Path;

pub use ending::Ending;
pub use exec::unless_in_exec;
use futures::future::BoxFuture;
pub use holders::{has_kernel_locks, holders_of, mounts_of};
pub use lineage::{Forebear, Tick, Whereabouts, lineage, tick};
pub use real::{Procfs, identity_of};
pub use shortage::Sight;
pub use system_call::{Grip, Purpose, SystemCall, Window};
pub use writing_call::{Action, Finding, WritingCall};

/// The id of a process or of a thread. It is 0 for a caller outside the mount's pid namespace.
pub type Pid = u32;

/// A thread, as it was a moment ago, or since the request began that it is waiting for.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Thread {
    pub id: Pid,
    pub process: Pid,
    pub parent: Pid,
    pub groups: Vec<u32>,
    pub life: Life,
    /// Whether its process has other threads.
    pub has_siblings: bool,
    /// Whether the kernel made it to serve an `io_uring`.
    pub is_ring_worker: bool,
    /// Whether it is replacing its program, and may be closing descriptors for that.
    pub is_in_exec: bool,
}

/// How near a thread is to its end.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Life {
    Running,
    /// A fatal signal is pending, and will end the thread as soon as its call returns.
    Doomed,
    /// Its process has exited, or SIGPIPE has ended it, and it is closing all its descriptors.
    Exited,
    /// The same, for any other signal.
    Killed,
}

/// A draft's node id in the kernel, which is its alone, and its `st_ino`, which all drafts of its file share.
pub type Numbers = [u64; 2];

/// The `O_ACCMODE` bits of an open.
pub type Mode = i32;

pub const WRITING: [Mode; 2] = [libc::O_WRONLY, libc::O_RDWR];

pub trait Processes: Send + Sync {
    /// Nothing if the thread is gone, is in a pid namespace that the mount cannot see, or cannot be looked at now: see [`Sight`].
    fn thread(&self, id: Pid) -> Option<Thread>;

    /// The thread's supplementary groups. Nothing if it is hidden or gone, and an error if it cannot be looked at now.
    fn groups(&self, id: Pid) -> std::io::Result<Option<Vec<u32>>> {
        Ok(self.thread(id).map(|it| it.groups))
    }

    /// A way to learn how the process ends.
    fn ending(&self, _process: Pid) -> Option<Ending> {
        None
    }

    /// False if the thread is seen to have no bind mount of an entry of this mount that has that name.
    fn may_have_bound(&self, _thread: Pid, _name: &[u8]) -> bool {
        true
    }

    /// [`Thread::is_in_exec`], by a look that never waits.
    fn is_in_exec(&self, id: Pid) -> bool {
        self.thread(id).is_some_and(|it| it.is_in_exec)
    }

    /// False if the thread is seen to be gone, or to be another process's.
    fn is_in(&self, thread: Pid, process: Pid) -> bool;

    /// Whether the mount may see the thread's descriptors, and its exit status.
    fn can_trace(&self, thread: Pid) -> bool;

    /// Whether the thread has a descriptor that writes to the draft with one of the `modes`. Nothing if that cannot be seen.
    fn has_open(&self, thread: Pid, file: Numbers, modes: &[Mode]) -> Option<bool>;

    /// Whether the thread may have more descriptors than [`Processes::has_open`] looks at.
    fn has_too_many_descriptors(&self, _thread: Pid) -> bool {
        false
    }

    /// Whether the `heir` has the inode with that node id open, and is not seen to lack any open of it that the `process` has.
    fn may_have_inherited(&self, _heir: Pid, _process: Pid, _node: u64) -> bool {
        true
    }

    /// Whether all of the process's descriptors of the inode with that node id are seen to be at its start.
    fn is_at_start(&self, _process: Pid, _node: u64) -> bool {
        false
    }

    /// The process's descriptors of the inode with that node id, as far as they can be seen.
    fn descriptors_of(&self, _process: Pid, _node: u64) -> Vec<u32> {
        Vec::new()
    }

    /// Has the kernel ask this mount for the length of that inode, which the process has open. This blocks until the answer.
    /// Returns the length that the kernel then has, or nothing if no descriptor of the inode can be seen.
    fn refresh_length(&self, _process: Pid, _node: u64) -> Option<u64> {
        None
    }

    /// A reference to the inode with that node id, by way of one of the process's descriptors.
    fn hold(&self, _process: Pid, _node: u64) -> Option<std::os::fd::OwnedFd> {
        None
    }

    /// Whether the file is the process's standard error. This may wait for a process that is in `exec`.
    fn is_stderr(&self, process: Pid, file: Numbers) -> bool;

    /// Whether `path` is seen to lead the thread to that directory of this mount, with no lookup in the mount.
    fn finds(&self, thread: Pid, path: &Path, dir: Numbers) -> bool;

    /// Whether the thread is seen to be asleep, and not for the answer to a request.
    fn sleeps_elsewhere(&self, thread: Pid) -> bool;

    /// The process, and the id of its parent. This may wait for a process that is in `exec`.
    fn forebear(&self, _process: Pid) -> Option<(Forebear, Pid)> {
        None
    }

    /// Shows which system call the thread is in, if the mount may trace it.
    fn window(&self, thread: Pid) -> Option<Window>;

    /// How many calls to write the thread has returned from. Nothing if that cannot be seen, or if it writes by no call.
    fn count_writes(&self, thread: Pid) -> BoxFuture<'static, Option<u64>>;

    /// Whether the thread has ended, or will as soon as its call returns.
    fn is_doomed(&self, thread: Pid) -> bool;

    /// Unlike [`Processes::thread`], this looks again while the thread waits.
    fn life_now(&self, thread: Pid) -> Option<Life> {
        self.thread(thread).map(|it| it.life)
    }

    /// Whether a signal that asks a program to stop is waiting for the thread's call to return.
    fn is_told_to_stop(&self, _thread: Pid) -> bool {
        false
    }

    /// Whether a signal is seen to be ending the process. That shows from when it lets go of its memory until it is reaped.
    fn is_being_killed(&self, process: Pid) -> bool;

    /// Whether any process of that user has been killed, and waits for a mapping to be written back. This looks at all processes.
    fn is_any_killed_unmapping(&self, uid: u32) -> bool;

    /// Whether the thread has a shared mapping that can write to the draft. Nothing if that cannot be seen.
    fn maps_to_write(&self, thread: Pid, file: Numbers) -> BoxFuture<'static, Option<bool>>;

    /// False if the process of this worker is seen to have `io_uring`s, and none of them a table of direct descriptors.
    fn may_open_directly(&self, worker: Pid) -> BoxFuture<'static, bool>;

    /// Whether the thread or process is seen to be gone.
    fn has_ended(&self, id: Pid) -> bool {
        !self.is_in(id, id)
    }
}
