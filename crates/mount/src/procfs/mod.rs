//! All that the mount learns about its callers from `/proc`.
//!
//! A FUSE request names only the calling thread. [`Processes`] answers the other questions: whose thread
//! it is, whether it is dying, which descriptors it has, and which system call it is in. Only a process
//! that has made a request, and its ancestors, are ever looked at. The rules in `close` see nothing but
//! this trait, so their tests need no real processes.

mod real;
mod system_call;

pub use real::Procfs;
pub use system_call::{SystemCall, Window};

/// The id of a process or of a thread. It is 0 for a caller outside the mount's pid namespace.
pub type Pid = u32;

/// A thread, as it was a moment ago.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Thread {
    pub id: Pid,
    pub process: Pid,
    pub parent: Pid,
    pub groups: Vec<u32>,
    pub life: Life,
}

/// How near a thread is to its end.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Life {
    Running,
    /// A fatal signal is pending, and will end the thread as soon as its call returns.
    Doomed,
    /// Its process has exited normally, and is closing all its descriptors.
    Exited,
    /// Killed by a signal, while it was a forked copy of its parent, like a worker in a pool.
    KilledCopy,
    /// Killed by a signal, while it ran a program of its own.
    KilledProgram,
}

/// How `/proc` may show a descriptor for one draft: by the kernel's node id, or by `st_ino`, whichever
/// the kernel was told last.
pub type Numbers = [u64; 2];

pub trait Processes: Send + Sync {
    /// Nothing if the thread is gone, or in a pid namespace that the mount cannot see.
    fn thread(&self, id: Pid) -> Option<Thread>;

    /// Whether the thread has a descriptor that can write to the file. Nothing if that cannot be seen.
    fn can_write(&self, thread: Pid, file: Numbers) -> Option<bool>;

    /// Whether the file is the process's standard error.
    fn is_stderr(&self, process: Pid, file: Numbers) -> bool;

    /// Shows which system call the thread is in, if the mount may trace it.
    fn window(&self, thread: Pid) -> Option<Window>;

    /// Whether the thread has ended, or will as soon as its call returns.
    fn is_doomed(&self, thread: Pid) -> bool {
        thread != 0 && self.thread(thread).is_none_or(|thread| thread.life != Life::Running)
    }
}
