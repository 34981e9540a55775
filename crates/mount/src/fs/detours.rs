//! Leads an `open` to another inode than the one that its path led to.
//!
//! If an open to write succeeded on a saved version's inode, the kernel would empty or resize that inode
//! under its readers. So that open fails with `ESTALE`. The kernel then walks the path once more, and this
//! time, for this thread alone, the file that it ends at is a draft. There is no third walk, so the draft is chosen by
//! the second, and is held until the open arrives.
//!
//! An open to read takes a detour if the draft that it found has ended meanwhile, so that this cannot happen twice.
//! It also takes one, to an inode of its own, if the file is a database that another process has open, or a draft: see `views`.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::caller::Caller;
use crate::draft::{Draft, Hold};
use crate::error::Error;
use crate::inodes::Ino;
use crate::procfs::{Pid, Processes, Window, unless_in_exec};
use crate::steps::Steps;

pub struct Detours {
    /// A thread that is killed on its way never arrives.
    lifetime: Duration,
    by_thread: Mutex<HashMap<Pid, Detour>>,
}

pub struct Detour {
    /// Those of the open.
    pub flags: i32,
    from: Option<Ino>,
    pub to: Option<Hold>,
    /// The lookups of the first walk, if the primary could not be asked about them.
    pub unchecked: Steps,
    began: Instant,
}

/// Whether opens with these flags are led to the same draft. The kernel passes on other flags than it was given.
pub fn are_alike(one: i32, other: i32) -> bool {
    (one ^ other) & (libc::O_ACCMODE | libc::O_TRUNC | libc::O_APPEND) == 0
}

impl Detours {
    pub fn new(lifetime: Duration) -> Detours {
        Detours { lifetime, by_thread: Mutex::default() }
    }

    /// Returns the error that sends the thread on its way.
    pub fn begin(&self, caller: &Caller, flags: i32) -> Error {
        self.begin_unchecked(caller, flags, Steps::new())
    }

    pub fn begin_unchecked(&self, caller: &Caller, flags: i32, unchecked: Steps) -> Error {
        let (from, began) = (caller.walked.end, Instant::now());
        let detour = Detour { flags, from, to: None, unchecked, began };
        self.by_thread.lock().insert(caller.thread, detour);
        Error::WALK_AGAIN
    }

    /// Where the thread's first walk has ended, if it is on a detour.
    pub fn origin(&self, thread: Pid) -> Option<Option<Ino>> {
        self.by_thread.lock().get(&thread).map(|it| it.from)
    }

    /// The flags of the thread's open, if it is on a detour, and the draft if that has been chosen.
    pub fn of(&self, thread: Pid) -> Option<(i32, Option<Arc<Draft>>)> {
        self.by_thread.lock().get(&thread).map(|it| (it.flags, it.to.as_deref().cloned()))
    }

    pub fn lead_to(&self, thread: Pid, draft: Hold) {
        if let Some(detour) = self.by_thread.lock().get_mut(&thread) {
            detour.to = Some(draft);
        }
    }

    pub fn end(&self, thread: Pid) -> Option<Detour> {
        self.by_thread.lock().remove(&thread)
    }

    /// However long an open is paused, it keeps its detour.
    pub fn drop_old(&self, processes: &dyn Processes) {
        let is_opening = |thread| {
            let look = |it: Window| unless_in_exec(processes, thread, move || it.may_be_opening());
            processes.window(thread).and_then(look) == Some(true)
        };
        let mut detours = self.by_thread.lock();
        detours.retain(|&thread, it| it.began.elapsed() < self.lifetime || is_opening(thread));
    }
}
