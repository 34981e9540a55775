//! Leads an `open` to another inode than the one that its path led to.
//!
//! If an open with `O_TRUNC` succeeded on a saved file's inode, the kernel would empty that inode
//! under its readers. So that open fails with `ESTALE`. The kernel then walks the path once more,
//! and this time, for this thread alone, the name leads to the draft.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::draft::Draft;
use crate::error::Error;
use crate::inodes::Place;
use crate::process::Pid;
use crate::system_call::may_be_opening;

pub struct Detours {
    /// A thread that is killed on its way never arrives.
    lifetime: Duration,
    by_thread: Mutex<HashMap<Pid, (Instant, Arc<Draft>)>>,
}

impl Detours {
    pub fn new(lifetime: Duration) -> Detours {
        Detours { lifetime, by_thread: Mutex::default() }
    }

    /// Returns the error that sends the thread on its way.
    pub fn begin(&self, thread: Pid, to: Arc<Draft>) -> Error {
        let mut detours = self.by_thread.lock();
        detours.retain(|_, (began, _)| began.elapsed() < self.lifetime);
        detours.insert(thread, (Instant::now(), to));
        Error::WALK_AGAIN
    }

    pub fn at(&self, thread: Pid, place: &Place) -> Option<Arc<Draft>> {
        let (began, draft) = self.by_thread.lock().get(&thread)?.clone();
        let leads_there = began.elapsed() < self.lifetime && draft.place().as_ref() == Some(place);
        // The kernel walks again only once. If that was used up, the open has failed and is over.
        (leads_there && may_be_opening(thread)).then_some(draft)
    }

    /// Returns the draft that the thread was being led to.
    pub fn end(&self, thread: Pid) -> Option<Arc<Draft>> {
        self.by_thread.lock().remove(&thread).map(|(_, draft)| draft)
    }
}
