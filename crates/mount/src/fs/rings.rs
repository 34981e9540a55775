//! Tells the close of an `io_uring`'s direct descriptor from its process's death. Neither sends a flush.

use std::sync::Arc;

use super::files::Open;
use super::{FileSystem, Handle, OpenFile};
use crate::close::Release;
use crate::draft::Draft;
use crate::inodes::{Ino, Place};
use crate::procfs::{Pid, Slot, Sought};

/// What has happened to an open file since its latest flush.
#[derive(Default)]
pub struct Unflushed {
    /// The process whose ring has opened it. With no flush yet, it may be a direct descriptor.
    ring_opener: Option<Pid>,
    has_writes: bool,
    /// Whether a write has looked for its slot.
    was_sought: bool,
    /// One for each process that has opened it or written through it, or else none. Any of them may close it.
    slots: Vec<Arc<Slot>>,
}

impl Unflushed {
    pub fn new(ring_opener: Option<Pid>) -> Unflushed {
        Unflushed { ring_opener, ..Unflushed::default() }
    }

    pub fn note_write(&mut self) {
        self.has_writes = true;
    }

    pub fn at_release(self, can_write: bool) -> Release {
        let are_all_killed = self.slots.iter().all(|it| it.was_open_at_kill());
        Release {
            has_writes: self.has_writes,
            ring_opener: self.ring_opener.filter(|_| can_write),
            killed: self.slots.iter().filter(|_| are_all_killed).map(|it| it.process).collect(),
        }
    }
}

impl FileSystem {
    /// Comes before the answer to an open. One to read matters too: it may take the slot of one that was closed.
    pub async fn watch_ring_open(&self, handle: Handle) {
        let Ok(open) = self.files.get(handle) else { return };
        let Some(process) = open.unflushed.lock().ring_opener else { return };
        let slot = self.find_slot(handle, &open, process, true).await;
        open.unflushed
            .lock()
            .slots
            .extend(slot.filter(|_| matches!(open.file, OpenFile::Writing(_))));
    }

    /// Comes before the answer to a write, or to a change of size.
    pub(super) async fn watch_ring_write(&self, thread: Pid, handle: Handle) {
        let Ok(open) = self.files.get(handle) else { return };
        let (processes, slots) = (&self.desk.processes, open.unflushed.lock().slots.clone());
        let find_worker = || processes.thread(thread).filter(|it| it.is_ring_worker);
        // A second process may close it after the first has died.
        if !slots.is_empty() && !slots.iter().any(|it| processes.is_in(thread, it.process)) {
            let slot = match find_worker().filter(|_| !slots[0].is_in_doubt()) {
                Some(worker) => self.find_slot(handle, &open, worker.process, false).await,
                None => None,
            };
            return slot
                .map_or_else(|| slots[0].doubt(), |it| open.unflushed.lock().slots.push(it));
        }
        if slots.len() > 1
            || !open.draft().is_some_and(|it| it.has_ring_users())
            || std::mem::replace(&mut open.unflushed.lock().was_sought, true)
        {
            return;
        }
        let Some(worker) = find_worker() else { return };
        let slot = match slots.into_iter().next() {
            Some(slot) => self.client.env().blocking(move || slot.confirm().then_some(slot)).await,
            None => self.find_slot(handle, &open, worker.process, false).await,
        };
        open.unflushed.lock().slots = Vec::from_iter(slot);
    }

    /// A log needs none, since it is saved whatever ends it.
    async fn find_slot(
        &self,
        handle: Handle,
        open: &Open,
        process: Pid,
        is_new: bool,
    ) -> Option<Arc<Slot>> {
        let place = open.draft().filter(|it| !it.is_known_log())?.place()?;
        let path = self.desk.inodes.lock().path(&place);
        let (files, desk, own_path) =
            (Arc::downgrade(&self.files), self.desk.clone(), path.clone());
        let has_twin = Box::new(move || {
            let other = |own, it: &Open| (own != handle).then(|| (it.ino, it.draft().cloned()));
            let place_of = |(ino, draft): (Ino, Option<Arc<Draft>>)| match draft {
                Some(draft) => draft.last_place(),
                None => desk.inodes.lock().get(ino).ok()?.place.clone(),
            };
            let others = files.upgrade().map(|it| it.pick(other)).unwrap_or_default();
            let places: Vec<_> = others.into_iter().filter_map(place_of).collect();
            // A table shows a removed file or directory by its last path.
            let inodes = desk.inodes.lock();
            let is_twin = |it: &Place| it.name == place.name && inodes.path(it) == own_path;
            places.iter().chain(inodes.directory_places()).any(is_twin)
        });
        let mount_point = self.directory.to_string_lossy().into_owned();
        let (processes, file) =
            (self.desk.processes.clone(), Sought { mount_point, path, has_twin });
        self.client.env().blocking(move || processes.watch_slot(process, file, is_new)).await
    }
}
