//! The bytes that are written to a draft through shared mappings.
//!
//! They stay in the kernel's page cache until it writes them back: before an `msync` or a close, at an `munmap`, or when
//! it pleases. Such a write comes from no thread, and the kernel does not repeat one that fails.

use std::sync::Arc;

use bytes::Bytes;
use tidewater_client::{Client, FsError, Inode};

use super::{Bystanders, Draft};
use crate::caller::Caller;
use crate::error::{Error, Result};
use crate::fs::Handle;
use crate::locks::Guards;
use crate::procfs::Pid;
use crate::steps::{Steps, are_current};

impl Draft {
    /// See [`Rules::is_mapped`](crate::close::Rules::is_mapped).
    pub fn is_mapped(&self) -> bool {
        self.writers.lock().rules.is_mapped()
    }

    /// Whether the kernel may have changes that the mount has not been given. A page that is cached, through whichever
    /// open file, can be changed with no request.
    pub fn may_have_changed_pages(&self) -> bool {
        let is_cached = self.is_cached();
        let rules = &self.writers.lock().rules;
        rules.is_mapped() || (is_cached && rules.is_mappable())
    }

    /// Comes before the kernel caches one of its pages.
    pub fn note_paging(self: &Arc<Draft>) {
        self.draft_table.mapped.lock().insert(self.ino, Arc::downgrade(self));
    }

    pub fn note_mapped(self: &Arc<Draft>, handle: Handle) {
        self.note_paging();
        self.writers.lock().rules.mapped(handle);
    }

    /// Whether the thread has a shared mapping that can write to it. Nothing if that cannot be seen.
    pub async fn is_mapped_by(&self, thread: Pid) -> Option<bool> {
        let file = self.writers.lock().file;
        self.draft_table.processes.maps_to_write(thread, file).await
    }

    /// Whether a mapping by the thread may have to share the pages of one that writes. Few programs map a log, so one that
    /// is open to append counts only if it is mapped already.
    pub async fn may_share_pages_with(&self, thread: Pid) -> bool {
        if self.is_mapped() || self.writers.lock().may_be_mapped_by_ancestor(thread) {
            return true;
        }
        let mappers = self.writers.lock().rules.mappers();
        let heir = self.writers.lock().rules.is_mappable().then_some(thread);
        for process in mappers.into_iter().chain(heir) {
            if self.is_mapped_by(process).await == Some(true) {
                return true;
            }
        }
        false
    }

    pub fn mappable_handles(&self) -> Vec<Handle> {
        self.writers.lock().rules.mappable_handles()
    }

    /// Whether the user's calls on other files wait for its save. Nobody but root may stall another user.
    pub fn may_hold_up(&self, uid: u32) -> bool {
        [0, uid].contains(&self.outline.lock().client.user().uid)
    }

    pub fn listed_file(&self) -> Option<Inode> {
        let outline = self.outline.lock();
        outline.version().filter(|_| outline.is_listed()).map(|it| it.inode)
    }

    /// Whether its file has several names, and so cannot be changed.
    pub async fn is_linked(&self) -> bool {
        let _work = self.work.lock().await;
        self.require_unlinked().await == Err(FsError::Linked.into())
    }

    /// Moves it to the newest version for a first mapping. The kernel has dropped its pages at that `mmap`. One that began
    /// without a claim has pages of this version, and must stay on it. So must one whose inode a bystander is reading.
    pub async fn catch_up_unless_mapped(&self, bystanders: &Bystanders) -> Result<()> {
        let mut work = self.work.lock().await;
        if self.is_mapped() || !bystanders.let_move(self, None).await? {
            Ok(())
        } else {
            self.move_without(bystanders, &mut work, None, None).await.map(drop)
        }
    }

    /// Acts for the user who opened it.
    pub fn client(&self) -> Client {
        self.outline.lock().client.clone()
    }

    /// Takes pages that the `kernel` writes back. It does so in a cut too, so that a later `msync` can save them.
    /// So all that can refuse them is left to the save, such as the lookups of the open that are `unchecked`.
    pub async fn write_back(
        self: &Arc<Draft>,
        kernel: &Caller,
        (handle, unchecked): (Handle, &Steps),
        offset: u64,
        bytes: Bytes,
    ) -> Result<()> {
        let (processes, end) = (&*self.draft_table.processes, offset + bytes.len() as u64);
        self.note_mapped(handle);
        let mappers = self.writers.lock().rules.mappers();
        let work = &mut *self.work.lock().await;
        work.require_sound()?;
        if self.has_left_behind(handle) {
            return Err(Error::CONFLICT);
        }
        if !are_current(unchecked) {
            work.unchecked.insert(handle, unchecked.clone());
        }
        // Without a name it has no save that could fail.
        let admitted = if self.place().is_none() { self.require_unlinked().await } else { Ok(()) };
        if !self.is_dirty() {
            work.guards = Guards::default();
        }
        for &process in &mappers {
            let locks = &self.draft_table.locks;
            let guards = work.guards.of(locks, process, || locks.guards_of(processes, process));
            work.guards.add(guards);
        }
        let uid = self.outline.lock().client.user().uid;
        self.writers.lock().written_back(uid);
        let (size, written) = (self.size(), self.put(work, 0, offset, bytes).await);
        self.outline.lock().modified(
            kernel,
            offset,
            written.map_or(size, |()| size.max(end)),
            false,
        );
        written.and(admitted).map_err(|error| self.fail(work, error))?;
        work.upload.follow(self, &mut work.body, offset..end).await;
        Ok(())
    }
}
