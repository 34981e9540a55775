//! Reading a draft.
//!
//! Where a log's unsaved bytes will lie is not known, since another machine's may come first. So a read that reaches
//! them saves them. If that fails it gets them all the same, and is refused later if they have not stayed there.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use tidewater_client::Version;

use super::body::Fetch;
use super::following::{FOLLOW_TIMEOUT, Following};
use super::{Base, Draft, Work};
use crate::error::{Error, Result};
use crate::fs::Handle;
use crate::inodes::Place;
use crate::procfs::Pid;

/// A reader that polls the end of a version which is gone gets an error after so many reads, so that `tail -F` opens the name again.
const MAX_READS_AT_END: u8 = 3;

/// Who reads a draft.
#[derive(Default)]
pub struct Readers {
    /// The open files that can only read.
    pub(super) reading: HashSet<Handle>,
    pub(super) following: Following,
    /// Those that have been given unsaved bytes of a log.
    early: HashSet<Handle>,
    /// Those of them whose bytes are now elsewhere.
    misled: HashSet<Handle>,
    /// The open files that have read.
    have_read: HashSet<Handle>,
    /// Those that an append has left behind, by landing on another writer's rewrite, or a relative's lock has. One that only reads keeps its version,
    /// and counts how often in a row it has read at the end.
    left_behind: HashMap<Handle, Option<(Arc<Base>, u8)>>,
    /// Whether `sendfile` or a mapping has had the kernel cache a page, and the least length at which that was the last.
    is_cached: bool,
    cached_end: Option<u64>,
}

impl Readers {
    pub fn forget(&mut self, handle: Handle) {
        for handles in [&mut self.reading, &mut self.early, &mut self.misled, &mut self.have_read] {
            handles.remove(&handle);
        }
        self.left_behind.remove(&handle);
    }

    /// The draft has left the `old` version for another writer's, and the chosen open files do not go along.
    pub fn leave_behind(&mut self, old: Arc<Base>, is_chosen: impl Fn(Handle) -> bool) {
        let stays = |it: &&Handle| old.version.size > 0 && is_chosen(**it);
        for handle in self.reading.union(&self.have_read).filter(stays) {
            self.left_behind
                .entry(*handle)
                .or_insert_with(|| self.reading.contains(handle).then(|| (old.clone(), 0)));
        }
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
    pub fn note_reader(&self, handle: Handle) {
        self.readers.lock().reading.insert(handle);
    }

    pub async fn read(
        &self,
        thread: Pid,
        handle: Handle,
        (offset, is_direct): (u64, bool),
        len: u32,
    ) -> Result<Bytes> {
        let end = offset.saturating_add(len.into());
        self.readers.lock().following.note_read();
        if end > self.shown_size() {
            // The kernel reads into its cache only up to the length that it has been told.
            self.follow_for(is_direct.then_some(thread)).await?;
        }
        // The kernel lets a read run beside a truncation.
        let mut work = self.between_writes(thread).await;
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
            let (old, at_end) = it.as_mut().filter(|_| is_direct)?;
            *at_end = if offset < old.version.size { 0 } else { at_end.saturating_add(1) };
            (*at_end <= MAX_READS_AT_END).then(|| old.clone())
        });
        if let Some(old) = left_behind {
            let old = old.ok_or(Error::CONFLICT)?;
            let len = old.version.size.min(end).saturating_sub(offset);
            let fetch = work.body.fetch_from(old, offset, len);
            drop(work);
            return self.desk.outages.ride_out(thread, || fetch.finish()).await;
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
        self.desk.outages.ride_out(thread, || fetch.finish()).await
    }

    /// A lock or a truncation has brought the chosen open files to its version.
    pub(super) fn reunite(&self, is_chosen: impl Fn(Handle) -> bool) {
        self.readers.lock().left_behind.retain(|&it, _| !is_chosen(it));
        self.writers.lock().rules.set_behind(false, is_chosen);
    }

    /// The length of the longest version that a reader which was left behind has kept.
    pub fn longest_left_behind(&self) -> Option<u64> {
        self.readers.lock().left_behind.values().flatten().map(|it| it.0.version.size).max()
    }

    /// A `version` that it has had at `place`, for those who stay with that.
    pub(super) fn old_base(&self, work: &Work, version: Version, place: Place) -> Arc<Base> {
        let known = work.body.base().filter(|it| it.version == version);
        known.unwrap_or_else(|| Base::saved(version, place, self.outline.lock().stat.as_of).into())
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
