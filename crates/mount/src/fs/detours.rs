//! Leads an `open` to another inode than the one that its path led to.
//!
//! If an open to write succeeded on a saved version's inode, the kernel would empty or resize that inode
//! under its readers. So that open fails with `ESTALE`. The kernel then walks the path once more, and this
//! time, for this thread alone, the name leads to a draft. There is no third walk, so the draft is chosen by
//! the second, and is held until the open arrives.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::draft::{Draft, Hold};
use crate::error::Error;
use crate::inodes::Place;
use crate::procfs::Pid;

pub struct Detours {
    /// A thread that is killed on its way never arrives.
    lifetime: Duration,
    by_thread: Mutex<HashMap<Pid, Detour>>,
}

pub struct Detour {
    place: Place,
    /// Those of the open.
    pub flags: i32,
    pub to: Option<Hold>,
    began: Instant,
}

impl Detours {
    pub fn new(lifetime: Duration) -> Detours {
        Detours { lifetime, by_thread: Mutex::default() }
    }

    /// Returns the error that sends the thread on its way.
    pub fn begin(&self, thread: Pid, place: Option<Place>, flags: i32) -> Error {
        let detour = place.map(|place| Detour { place, flags, to: None, began: Instant::now() });
        self.by_thread.lock().extend(detour.map(|detour| (thread, detour)));
        Error::WALK_AGAIN
    }

    /// The flags of the thread's open, if it is on its way to `place`, and the draft if that has been chosen.
    pub fn at(&self, thread: Pid, place: &Place) -> Option<(i32, Option<Arc<Draft>>)> {
        let detours = self.by_thread.lock();
        let detour = detours.get(&thread).filter(|detour| detour.place == *place)?;
        Some((detour.flags, detour.to.as_deref().cloned()))
    }

    pub fn lead_to(&self, thread: Pid, draft: Hold) {
        if let Some(detour) = self.by_thread.lock().get_mut(&thread) {
            detour.to = Some(draft);
        }
    }

    pub fn end(&self, thread: Pid) -> Option<Detour> {
        self.by_thread.lock().remove(&thread)
    }

    pub fn drop_old(&self) {
        self.by_thread.lock().retain(|_, detour| detour.began.elapsed() < self.lifetime);
    }
}
