//! Reading a draft.
//!
//! Where a log's unsaved bytes will lie is not known, since another machine's may come first. So a read that reaches
//! them saves them. If that fails it gets them all the same, and is refused later if they have not stayed there.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use tidewater_client::{Stat, Version};

use super::body::Fetch;
use super::following::{FOLLOW_TIMEOUT, Following};
use super::outline::Unshown;
use super::view_lengths::ViewLengths;
use super::{Base, Draft, Work};
use crate::attributes::Attributes;
use crate::error::{Error, Result};
use crate::fs::Handle;
use crate::inodes::{Ino, Place};
use crate::procfs::Pid;

/// A reader on the draft's own inode is shown the draft's length. One that polls the end of a version which is gone gets an error after so many reads, so that `tail -F` opens the name again.
const MAX_READS_AT_END: u8 = 3;

/// Who reads a draft.
#[derive(Default)]
pub struct Readers {
    /// The open files that can only read, and the inode of each: a view, or the draft's own.
    pub(super) reading: HashMap<Handle, Ino>,
    pub(super) following: Following,
    /// Those that have been given unsaved bytes of a log.
    early: HashSet<Handle>,
    /// Those of them whose bytes are now elsewhere.
    misled: HashSet<Handle>,
    /// The open files that have read.
    have_read: HashSet<Handle>,
    /// Those that an append has left behind, by landing on another writer's rewrite, or a relative's lock has. One that only reads keeps its version.
    left_behind: HashMap<Handle, Option<Kept>>,
    /// Whether `sendfile` or a mapping has had the kernel cache a page, and the least length at which that was the last.
    is_cached: bool,
    cached_end: Option<u64>,
    view_lengths: ViewLengths,
}

/// What a reader has been left behind with.
#[derive(Clone)]
pub(super) struct Kept {
    pub base: Arc<Base>,
    stat: Stat,
    /// How often in a row it has read at the end.
    reads_at_end: u8,
    /// Whether it has been refused a read after the mount's last word to the kernel about its view.
    is_quiet: bool,
}

impl Readers {
    pub fn forget(&mut self, handle: Handle) {
        for handles in [&mut self.early, &mut self.misled, &mut self.have_read] {
            handles.remove(&handle);
        }
        if let Some(ino) = self.reading.remove(&handle)
            && self.on(ino).next().is_none()
        {
            self.view_lengths.forget(ino);
        }
        self.left_behind.remove(&handle);
    }

    /// The read-only opens of one inode.
    fn on(&self, ino: Ino) -> impl Iterator<Item = Handle> {
        self.reading.iter().filter(move |it| *it.1 == ino).map(|it| *it.0)
    }

    /// The longest version that one of those has been left behind with.
    pub(super) fn kept_by(&self, ino: Ino) -> Option<&Kept> {
        let kept = self.on(ino).filter_map(|it| self.left_behind.get(&it)?.as_ref());
        kept.max_by_key(|it| it.stat.size)
    }

    /// The opens that must show the same version as `handle`. A view has several if it was opened again through `/proc`.
    fn alike(&self, handle: Handle, draft: Ino) -> Vec<Handle> {
        let view = self.reading.get(&handle).filter(|&&it| it != draft);
        view.map_or(vec![handle], |&it| self.on(it).collect())
    }

    pub fn has_read(&self, handle: Handle) -> bool {
        self.have_read.contains(&handle)
    }

    /// Notes that a page which was cached at the length `size` need not be dropped.
    pub fn keep_zeros_from(&mut self, size: u64) {
        self.cached_end.take_if(|end| *end == size);
    }

    /// Notes that the unsaved bytes have been saved or dropped, and whether they `stayed` where they were read.
    pub fn settle(&mut self, stayed: bool) {
        let early = std::mem::take(&mut self.early);
        self.misled.extend(early.into_iter().filter(|_| !stayed));
    }
}

impl Draft {
    /// Notes that an open to read, of that inode, has been given a `handle`.
    pub fn note_reader(&self, handle: Handle, ino: Ino) {
        let mut readers = self.readers.lock();
        if let Some(kept) = readers.kept_by(ino).filter(|_| ino != self.ino).cloned() {
            readers.left_behind.insert(handle, Some(kept));
        }
        readers.reading.insert(handle, ino);
    }

    pub fn was_read_through(&self, handle: Handle) -> bool {
        self.readers.lock().has_read(handle)
    }

    fn can_be_read(&self) -> bool {
        let has_reader = !self.readers.lock().reading.is_empty();
        has_reader || self.writers.lock().rules.is_mappable()
    }

    /// Those of its views that are open, and have not been left behind.
    pub fn views(&self) -> Vec<Ino> {
        let readers = self.readers.lock();
        let following = readers.reading.iter().filter(|it| !readers.left_behind.contains_key(it.0));
        following.map(|it| *it.1).filter(|&it| it != self.ino).collect()
    }

    pub fn take_unshown_change(&self) -> Option<Unshown> {
        self.outline.lock().unshown.take()
    }

    /// What its own inode shows, or one of its views.
    pub fn attributes_of(&self, ino: Ino) -> Attributes {
        let own = self.attributes();
        if ino == self.ino {
            return own;
        }
        let kept = self.readers.lock().kept_by(ino).map_or(own.stat, |it| it.stat);
        let stat = Stat { size: kept.size, times: kept.times, ctime: kept.ctime, ..own.stat };
        self.note_told_length(ino, stat.size);
        Attributes { ino, stat, ..own }
    }

    /// See [`ViewLengths::note_told`].
    pub fn note_told_length(&self, ino: Ino, size: u64) {
        if ino != self.ino {
            self.readers.lock().view_lengths.note_told(ino, size);
        }
    }

    /// Has the kernel ask for the length of each inode, if the thread beside it is seen to have a descriptor of that.
    /// Hold `showing` meanwhile.
    pub async fn refresh_lengths(&self, holders: impl IntoIterator<Item = (Pid, Ino)>) {
        for (thread, ino) in holders {
            self.readers.lock().view_lengths.begin_refresh(ino);
            let processes = self.draft_table.processes.clone();
            let refresh = move || processes.refresh_length(thread, ino);
            if let Some(seen) = self.draft_table.client.env().blocking(refresh).await {
                self.readers.lock().view_lengths.end_refresh(ino, seen);
            }
        }
    }

    /// Refuses a read into the page cache, up to `end`, that the kernel could fill up with zeros. See [`ViewLengths`].
    fn require_true_end(self: &Arc<Draft>, thread: Pid, handle: Handle, end: u64) -> Result<()> {
        let (size, readers) = (self.shown_size(), self.readers.lock());
        let is_too_long = |view: &Ino| end > size && readers.view_lengths.may_exceed(*view, size);
        let Some(view) = readers.reading.get(&handle).copied().filter(is_too_long) else {
            return Ok(());
        };
        // The read keeps its page locked, and the kernel drops that page when it takes a shorter length.
        let draft = self.clone();
        self.draft_table.runtime.spawn(async move {
            if let Ok(_showing) = draft.showing.try_lock() {
                draft.refresh_lengths([(thread, view)]).await;
            }
        });
        Err(Error::CONFLICT)
    }

    /// It has left the `old` version for another writer's, and the chosen open files do not go along.
    pub(super) fn leave_behind(&self, old: Kept, is_chosen: impl Fn(Handle) -> bool) {
        self.writers.lock().rules.set_behind(true, &is_chosen);
        let mut readers = self.readers.lock();
        let stays = |it: &Handle| {
            old.stat.size > 0 && readers.alike(*it, self.ino).into_iter().all(&is_chosen)
        };
        let staying: Vec<_> =
            readers.reading.keys().chain(&readers.have_read).copied().filter(stays).collect();
        for handle in staying {
            let kept = readers.reading.contains_key(&handle).then(|| old.clone());
            readers.left_behind.entry(handle).or_insert(kept);
        }
    }

    pub async fn read(
        self: &Arc<Draft>,
        thread: Pid,
        handle: Handle,
        (offset, is_direct): (u64, bool),
        len: u32,
    ) -> Result<Bytes> {
        let end = offset.saturating_add(len.into());
        self.readers.lock().following.note_read();
        let has_view = self.readers.lock().reading.get(&handle).is_some_and(|&it| it != self.ino);
        let was_behind = self.readers.lock().left_behind.contains_key(&handle);
        if end > self.shown_size() && !was_behind {
            // The kernel reads into its cache only up to the length that it has been told.
            self.follow_for(is_direct.then_some(thread)).await?;
        }
        // The kernel lets a read run beside a truncation.
        let mut work = match is_direct {
            true => self.between_writes(thread).await,
            false => self.between_writes_with_page(thread).await,
        };
        if self.reaches_lines(&work, end) && work.fate.last_failure().is_none() {
            let _ = self.save(&mut work).await;
        }
        // After a conflict it still has all of its bytes.
        work.fate.end().filter(|&it| it != Error::CONFLICT).map_or(Ok(()), Err)?;
        if self.reaches_lines(&work, end) {
            self.readers.lock().early.insert(handle);
        }
        if self.readers.lock().misled.contains(&handle) || work.is_outdated {
            return Err(Error::CONFLICT);
        }
        let left_behind = self.readers.lock().left_behind.get_mut(&handle).map(|it| {
            let Kept { base, stat, reads_at_end, is_quiet } =
                it.as_mut().filter(|_| is_direct || has_view)?;
            // The kernel's length may include a line that has gone to the rewrite. A short read lowers it only if the kernel has heard
            // nothing of the inode since it asked, and else is filled up with zeros. After an error it mostly asks again.
            if !is_direct && end > stat.size && !*is_quiet {
                *is_quiet = self.tellings.is_closed();
                return None;
            }
            *reads_at_end = if offset < stat.size { 0 } else { reads_at_end.saturating_add(1) };
            (has_view || *reads_at_end <= MAX_READS_AT_END).then(|| base.clone())
        });
        if let Some(old) = left_behind {
            let old = old.ok_or(Error::CONFLICT)?;
            let len = old.version.size.min(end).saturating_sub(offset);
            let fetch = work.body.fetch_from(old, offset, len);
            drop(work);
            return self.draft_table.outages.ride_out(thread, || fetch.finish()).await;
        }
        if !is_direct && !has_view && self.longest_left_behind().is_some() {
            // The readers that an append has left behind on this inode would be given the page too.
            return Err(Error::CONFLICT);
        }
        if !is_direct {
            self.require_true_end(thread, handle, end)?;
        }
        self.readers.lock().have_read.insert(handle);
        let size = self.shown_size();
        if !is_direct {
            let Readers { is_cached, cached_end, .. } = &mut *self.readers.lock();
            let ends = cached_end.iter().copied().chain((end > size).then_some(size));
            (*is_cached, *cached_end) = (true, ends.min());
        }
        let fetch = self.begin_read(&work, offset, len.into()).await.map_err(|_| Error::GONE)?;
        // The wait has no limit, and a rename that waited behind it would keep the kernel's locks on directories.
        drop(work);
        self.draft_table.outages.ride_out(thread, || fetch.finish()).await
    }

    /// A lock or a truncation has brought the chosen open files to its version. Returns whether any had another.
    pub(super) fn reunite(&self, is_chosen: impl Fn(Handle) -> bool) -> bool {
        self.writers.lock().rules.set_behind(false, &is_chosen);
        let mut readers = self.readers.lock();
        let comes = |it: &Handle| readers.alike(*it, self.ino).into_iter().any(&is_chosen);
        let coming: Vec<_> = readers.left_behind.keys().copied().filter(comes).collect();
        readers.left_behind.retain(|it, _| !coming.contains(it));
        !coming.is_empty()
    }

    /// The length of the longest version that a reader on its own inode has been left behind with.
    pub fn longest_left_behind(&self) -> Option<u64> {
        self.readers.lock().kept_by(self.ino).map(|it| it.stat.size)
    }

    /// Whether `handle` is one of those readers.
    pub fn keeps_other_version(&self, handle: Handle) -> bool {
        let readers = self.readers.lock();
        readers.reading.get(&handle) == Some(&self.ino) && readers.left_behind.contains_key(&handle)
    }

    /// A `version` that it has had at `place`, for those who stay with that.
    pub(super) fn old_base(&self, work: &Work, version: Version, place: Place) -> Kept {
        let outline = self.outline.lock();
        let known = outline
            .longer_version()
            .cloned()
            .or(work.body.base().filter(|it| it.version == version));
        let base = known.unwrap_or_else(|| Base::saved(version, place, outline.stat.as_of).into());
        Kept {
            stat: Stat { size: base.version.size, ..outline.stat },
            base,
            reads_at_end: 0,
            is_quiet: false,
        }
    }

    /// Whether a change through `handle` could undo a rewrite that it has not seen.
    pub fn has_left_behind(&self, handle: Handle) -> bool {
        self.writers.lock().rules.is_behind(handle)
    }

    /// Whether the kernel has ever cached one of its pages.
    pub fn is_cached(&self) -> bool {
        self.readers.lock().is_cached
    }

    /// Where the zeros may begin in a cached page, if that is before `size`. The caller must drop that page.
    pub fn take_cached_end_before(&self, size: u64) -> Option<u64> {
        self.readers.lock().cached_end.take_if(|end| *end < size)
    }

    /// Its length without a log's unsaved lines, and the last of those bytes if that can be read.
    pub async fn fixed_end(&self) -> (u64, Option<Bytes>) {
        if !self.can_be_read() {
            return (self.shown_size(), None);
        }
        let work = self.work.lock().await;
        let has_lines = self.reaches_lines(&work, u64::MAX);
        let size = if has_lines { self.outline.lock().saved_len } else { self.shown_size() };
        let Some(last) = size.checked_sub(1) else { return (0, None) };
        let Ok(fetch) = self.begin_read(&work, last, 1).await else { return (size, None) };
        drop(work);
        (size, fetch.finish().await.ok())
    }

    pub fn has_unsaved_lines(&self) -> bool {
        self.is_dirty() && self.is_log()
    }

    /// One try to read some bytes.
    pub async fn bytes_at(&self, offset: u64, len: u64) -> Option<Bytes> {
        let work = self.work.lock().await;
        let fetch = self.begin_read(&work, offset, len).await.ok()?;
        drop(work);
        fetch.finish().await.ok()
    }

    async fn begin_read(&self, work: &Work, offset: u64, len: u64) -> Result<Fetch> {
        let within = |size: u64| size.saturating_sub(offset).min(len);
        let longer = self.outline.lock().longer_version().cloned();
        match longer {
            Some(it) => Ok(work.body.fetch_from(it.clone(), offset, within(it.version.size))),
            None => work.body.begin_read(offset, within(self.size())).await,
        }
    }

    /// Makes sure that its saved bytes can be found, whatever becomes of its name.
    pub async fn find_base(self: Arc<Draft>) {
        let Some(finding) = self.work.try_lock().ok().and_then(|work| work.body.find_base()) else {
            return;
        };
        let _ = tokio::time::timeout(FOLLOW_TIMEOUT, finding).await;
    }

    /// Whether a read that goes up to `end` gets bytes that are yet to be put on the end of a log.
    fn reaches_lines(&self, work: &Work, end: u64) -> bool {
        let outline = self.outline.lock();
        let reaches = outline.stat.size.min(end) > outline.saved_len && outline.only_grows();
        drop(outline);
        reaches && !work.fate.has_ended() && self.is_dirty() && self.writers.lock().is_log()
    }
}
