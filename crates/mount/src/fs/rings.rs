//! Tells the close of an `io_uring`'s direct descriptor from its process's death. Neither sends a flush.

use std::sync::Arc;

use super::files::Open;
use super::{FileSystem, Handle, OpenFile};
use crate::close::Release;
use crate::procfs::{Pid, Slot};

/// What has happened to an open file since its latest flush.
#[derive(Default)]
pub struct Unflushed {
    /// The process whose ring has opened it. With no flush yet, it may be a direct descriptor.
    ring_opener: Option<Pid>,
    has_writes: bool,
    /// Whether a write has looked for its slot.
    was_sought: bool,
    slot: Option<Arc<Slot>>,
}

impl Unflushed {
    pub fn new(ring_opener: Option<Pid>) -> Unflushed {
        Unflushed { ring_opener, ..Unflushed::default() }
    }

    pub fn note_write(&mut self) {
        self.has_writes = true;
    }

    pub fn at_release(self, can_write: bool) -> Release {
        Release {
            has_writes: self.has_writes,
            ring_opener: self.ring_opener.filter(|_| can_write),
            killed: self.slot.filter(|it| it.was_open_at_kill()).map(|it| it.process),
        }
    }
}

impl FileSystem {
    /// Comes before the answer to an open. One to read matters too: it may take the slot of one that was closed.
    pub async fn watch_ring_open(&self, handle: Handle) {
        let Ok(open) = self.files.get(handle) else { return };
        let Some(process) = open.unflushed.lock().ring_opener else { return };
        let slot = self.find_slot(&open, process, true).await;
        open.unflushed.lock().slot = slot.filter(|_| matches!(open.file, OpenFile::Writing(_)));
    }

    /// Comes before the answer to a write, or to a change of size.
    pub(super) async fn watch_ring_write(&self, thread: Pid, handle: Handle) {
        let Ok(open) = self.files.get(handle) else { return };
        let (processes, opened) = (&self.desk.processes, open.unflushed.lock().slot.clone());
        // A second process may close it after the first has died.
        if let Some(slot) = opened.as_ref().filter(|it| !processes.is_in(thread, it.process)) {
            return slot.doubt();
        }
        if !open.draft().is_some_and(|it| it.has_ring_users())
            || std::mem::replace(&mut open.unflushed.lock().was_sought, true)
        {
            return;
        }
        let Some(worker) = processes.thread(thread).filter(|it| it.is_ring_worker) else { return };
        let slot = match opened {
            Some(slot) => self.client.env().blocking(move || slot.confirm().then_some(slot)).await,
            None => self.find_slot(&open, worker.process, false).await,
        };
        open.unflushed.lock().slot = slot;
    }

    /// A log needs none, since it is saved whatever ends it.
    async fn find_slot(&self, open: &Open, process: Pid, is_new: bool) -> Option<Arc<Slot>> {
        let path = open.draft().filter(|it| !it.is_known_log())?.path();
        if path.is_empty() {
            return None;
        }
        let processes = self.desk.processes.clone();
        self.client.env().blocking(move || processes.watch_slot(process, &path, is_new)).await
    }
}
