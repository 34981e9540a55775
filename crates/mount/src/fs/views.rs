//! The kernel inodes through which a writer's relatives read its draft.
//!
//! An append or a lock can take a draft to another writer's rewrite, while a reader must keep its version. But the kernel
//! has one length and one set of pages for all who have an inode open. So an open that only reads a draft is led to an
//! inode of its own, a *view*. That shows the draft until the reader is left behind, and then the version that it keeps.
//!
//! Mappings share pages only within one inode. So a reader stays on the draft's if it may have to share a writer's mapping.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use bytes::Bytes;
use fuser::INodeNo;
use tokio::time::timeout;

use super::files::{Open, permissions_for};
use super::{FileSystem, Handle};
use crate::attributes::Attributes;
use crate::caller::Caller;
use crate::draft::Draft;
use crate::error::{Error, Result};
use crate::inodes::Ino;
use crate::procfs::Pid;

impl FileSystem {
    /// Takes in the inode to which a detour leads an open of `draft` with those `flags`.
    pub(super) async fn inode_for_open(
        &self,
        caller: &Caller,
        draft: &Arc<Draft>,
        flags: i32,
    ) -> Attributes {
        match needs_view(caller, draft, flags).await {
            true => self.draft_table.inodes.lock().view(draft),
            false => self.draft_table.inodes.lock().found_draft(draft),
        }
    }

    /// Tells the kernel of a draft that has moved to another version. `sendfile` and mappings do not ask.
    pub(super) async fn show_draft(&self, draft: &Draft) -> Result<()> {
        // Nothing must be left to tell later. That could keep the kernel from taking a shorter length.
        self.show_change(draft).await;
        let _alone = self.lock_length(draft.ino).await?;
        _ = (draft.take_cached_end_before(u64::MAX), draft.take_untold_growth());
        self.show_draft_from(draft, 0).await
    }

    /// Follows each call that may have changed a draft. The kernel itself sees to the inode that the call came through.
    pub(super) async fn show_change(&self, draft: &Draft) {
        let show = async {
            let _showing = draft.showing.lock().await;
            let Some(change) = draft.take_unshown_change() else { return Ok(()) };
            let _telling = draft.tellings.subscribe();
            if change.has_shrunk {
                // Until then a `sendfile` that reaches the new end is refused. A store of the old length may be under way.
                drop(self.lock_length(draft.ino).await?);
                self.refresh_views(draft).await;
            }
            self.drop_old_end(draft.attributes()).await;
            let alone = self.lock_length(draft.ino).await?;
            let must_ask = change.has_grown && draft.has_unsaved_lines();
            self.tell_kernel(draft, None, change.from, change.has_grown && !must_ask).await?;
            drop(alone);
            if must_ask {
                self.refresh_views(draft).await;
            }
            Ok::<_, Error>(())
        };
        // A read waits for the last piece of an append, and keeps its page locked meanwhile.
        if !draft.views().is_empty() && !draft.is_amid_write() {
            _ = Box::pin(timeout(self.client.timeout(), show)).await;
        }
    }

    /// Comes before each reply that gives the kernel these attributes. If they are a draft's that has grown, its last page
    /// may be cached with zeros beyond the old end, and another reader could get those before the kernel has dropped it.
    pub(super) async fn drop_old_end(&self, shown: Attributes) {
        let draft =
            self.draft_table.inodes.lock().get(shown.ino).ok().and_then(|it| it.draft.clone());
        let Some(draft) = draft.filter(|it| it.is_cached() && !it.is_mapped()) else { return };
        let drop_it = async {
            let _alone = self.lock_length(draft.ino).await?;
            match draft.take_cached_end_before(shown.stat.size) {
                Some(old_end) => self.show_draft_from(&draft, old_end).await,
                None => Ok(()),
            }
        };
        let _ = timeout(self.client.timeout(), drop_it).await;
    }

    /// Keeps the kernel from taking a draft's length out of the reply that is under way, if readers on its own inode have a
    /// longer version. `sendfile` would end there in silence. The caller is still shown the reply.
    pub(super) async fn keep_longer_end(&self, shown: Attributes) {
        let draft =
            self.draft_table.inodes.lock().get(shown.ino).ok().and_then(|it| it.draft.clone());
        if draft.is_some_and(|it| it.longest_left_behind() > Some(shown.stat.size)) {
            // As an offset this is -1, which drops no page.
            _ = self.drop_pages(shown.ino, u64::MAX).await;
        }
    }

    /// Refuses to give a length through a descriptor of a draft's own inode, if an append has left a reader behind there.
    /// An `fstat` by that reader's process may be owed either version's. A `SEEK_END`, which comes with a `handle`, would
    /// shorten the inode for that reader too.
    pub(super) fn require_one_length(
        &self,
        thread: Pid,
        shown: Attributes,
        handle: Option<Handle>,
    ) -> Result<()> {
        let draft = self.draft_table.inodes.lock().get(shown.ino)?.draft.clone();
        let Some(draft) = draft.filter(|it| it.ino == shown.ino) else { return Ok(()) };
        let Some(kept) = draft.longest_left_behind() else { return Ok(()) };
        let is_refused = match handle {
            Some(handle) => kept > shown.stat.size || draft.keeps_other_version(handle),
            None => self.files.numbered().iter().any(|(handle, open)| {
                draft.keeps_other_version(*handle) && open.process == self.process_of(thread)
            }),
        };
        if is_refused { Err(Error::CONFLICT) } else { Ok(()) }
    }

    /// Looks for appends to a draft for the sake of `sendfile` and mappings, which go by the kernel's length.
    pub(super) async fn follow_draft(&self, draft: &Draft) -> Result<()> {
        self.show_change(draft).await;
        draft.follow_unasked().await?;
        let _alone = self.lock_length(draft.ino).await?;
        match draft.take_untold_growth() {
            Some(old_end) => self.show_draft_from(draft, old_end).await,
            None => Ok(()),
        }
    }

    /// Has the kernel ask for the length of each view, as far as its opener or its last reader is seen to have a descriptor.
    async fn refresh_views(&self, draft: &Draft) {
        let views = draft.views();
        let opens = self.files.all().into_iter().filter(|it| views.contains(&it.ino));
        let holders =
            |it: Arc<Open>| [it.process, it.last_reader.load(SeqCst)].map(|by| (by, it.ino));
        let holders: BTreeSet<_> = opens.flat_map(holders).filter(|it| it.0 != 0).collect();
        draft.refresh_lengths(holders).await;
    }

    async fn show_draft_from(&self, draft: &Draft, first_changed: u64) -> Result<()> {
        self.tell_kernel(draft, Some(draft.ino), first_changed, true).await
    }

    /// Drops the pages of a draft's views and of its `own` inode, `from` an offset on. If it `has_grown`, a stored byte raises their
    /// length. That byte may land in a page that has been read since, so it is never one that a save can move.
    async fn tell_kernel(
        &self,
        draft: &Draft,
        own: Option<Ino>,
        from: u64,
        has_grown: bool,
    ) -> Result<()> {
        let Some(kernel) = self.kernel.get().cloned() else { return Ok(()) };
        let _telling = draft.tellings.subscribe();
        let (size, byte) = if has_grown { draft.fixed_end().await } else { (0, None) };
        // A view that has been opened meanwhile must not be given a made-up byte.
        let has_byte = byte.is_some();
        let views = draft.views();
        views.iter().filter(|_| has_byte).for_each(|&it| draft.note_told_length(it, size));
        let (last, inodes) = (size.checked_sub(1), views.into_iter().chain(own));
        // A zero will do if nobody can read the page.
        let byte = byte.unwrap_or(Bytes::from_static(&[0]));
        let tell = move |ino| {
            kernel.inval_inode(INodeNo(ino), from.cast_signed(), 0)?;
            let Some(last) = last.filter(|_| has_byte || Some(ino) == own) else { return Ok(()) };
            kernel.store(INodeNo(ino), last, &byte)?;
            kernel.inval_inode(INodeNo(ino), last.cast_signed(), 0)
        };
        self.client.env().blocking(move || inodes.into_iter().try_for_each(tell)).await?;
        Ok(())
    }
}

/// One that runs the file stays on the draft's inode too, where the kernel refuses that with `ETXTBSY`.
pub(super) async fn needs_view(caller: &Caller, draft: &Draft, flags: i32) -> bool {
    permissions_for(flags) == tidewater_protocol::Access::READ
        && !Box::pin(draft.may_share_pages_with(caller.thread)).await
}
