//! Reading a draft, and following the appends that others make to its file.
//!
//! Where a log's unsaved bytes will lie is not known, since another machine's may come first. So a read that reaches
//! them saves them. If that fails it gets them all the same, and is refused later if they have not stayed there.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tidewater_protocol::Entry;

use super::{Base, Draft, Origin, Work};
use crate::changes::Stamp;
use crate::error::{Error, Result};
use crate::fs::Handle;
use crate::inodes::stat_of_found;
use crate::procfs::Pid;

/// As for the reader of a saved version: how long the length is trusted, and how long an answer is waited for.
const TRUST_LENGTH_FOR: Duration = Duration::from_millis(500);
const FOLLOW_TIMEOUT: Duration = Duration::from_secs(1);

/// Who has a draft open.
#[derive(Default)]
pub struct Readers {
    /// The open files that can only read, and those that can write, with the processes that opened them.
    reading: HashSet<Handle>,
    writing: HashMap<Handle, Pid>,
    last_followed: Option<(Instant, Stamp)>,
    /// Those that have been given unsaved bytes of a log.
    early: HashSet<Handle>,
    /// Those of them whose bytes are now elsewhere.
    misled: HashSet<Handle>,
    /// Whether `sendfile` or a mapping has had the kernel cache its last page, and the least length that it had then.
    is_cached: bool,
    cached_end: Option<u64>,
}

impl Readers {
    pub fn is_writing(&self, handle: Handle) -> bool {
        self.writing.contains_key(&handle)
    }

    pub fn has_writer_besides(&self, handle: Handle) -> bool {
        self.writing.keys().any(|&it| it != handle)
    }

    /// How many others that can write the `process` has opened.
    pub fn opens_besides(&self, handle: Handle, process: Pid) -> usize {
        self.writing.iter().filter(|&(&it, &opener)| it != handle && opener == process).count()
    }

    /// Notes that the unsaved bytes have been saved or dropped, and whether they `stayed` where they were read.
    pub fn settle(&mut self, stayed: bool) {
        let early = std::mem::take(&mut self.early);
        self.misled.extend(early.into_iter().filter(|_| !stayed));
    }
}

impl Draft {
    pub fn note_open(&self, handle: Handle, opener: Pid, can_write: bool) {
        let Readers { reading, writing, .. } = &mut *self.readers.lock();
        match can_write {
            true => _ = writing.insert(handle, opener),
            false => _ = reading.insert(handle),
        }
    }

    pub fn note_release(&self, handle: Handle) {
        let Readers { reading, writing, early, misled, .. } = &mut *self.readers.lock();
        writing.remove(&handle);
        for handles in [reading, early, misled] {
            handles.remove(&handle);
        }
    }

    pub async fn read(
        &self,
        thread: Pid,
        handle: Handle,
        (offset, is_direct): (u64, bool),
        len: u32,
    ) -> Result<Bytes> {
        let end = offset.saturating_add(len.into());
        if end > self.size() {
            self.follow_appends().await;
        }
        // The kernel lets a read run beside a truncation.
        let mut work = self.between_writes(thread).await;
        if self.reaches_lines(&work, end) && work.last_failure.is_none() {
            let _ = self.save(&mut work).await;
        }
        // After a conflict it still has all of its bytes.
        work.failure.filter(|&it| it != Error::CONFLICT).map_or(Ok(()), Err)?;
        if self.reaches_lines(&work, end) {
            self.readers.lock().early.insert(handle);
        }
        if self.readers.lock().misled.contains(&handle) || work.is_outdated {
            return Err(Error::CONFLICT);
        }
        let size = self.size();
        if !is_direct && end > size {
            let Readers { is_cached, cached_end, .. } = &mut *self.readers.lock();
            (*is_cached, *cached_end) = (true, Some(size.min(cached_end.unwrap_or(size))));
        }
        let len = size.saturating_sub(offset).min(len.into());
        let fetch = work.body.begin_read(offset, len).await.map_err(|_| Error::GONE)?;
        // The wait has no limit, and a rename that waited behind it would keep the kernel's locks on directories.
        drop(work);
        self.desk.outages.ride_out(thread, || fetch.finish()).await
    }

    /// Whether the kernel has ever cached its last page.
    pub fn is_cached(&self) -> bool {
        self.readers.lock().is_cached
    }

    /// Where the zeros may begin in a cached page, if that is before `size`. The caller must drop that page.
    pub fn take_cached_end_before(&self, size: u64) -> Option<u64> {
        self.readers.lock().cached_end.take_if(|end| *end < size)
    }

    /// One try to read a byte.
    pub async fn byte_at(&self, offset: u64) -> Option<Bytes> {
        let work = self.work.lock().await;
        let len = self.size().saturating_sub(offset).min(1);
        let fetch = work.body.begin_read(offset, len).await.ok()?;
        drop(work);
        fetch.finish().await.ok()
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
        reaches && work.failure.is_none() && self.is_dirty() && self.writers.lock().is_log()
    }

    /// For `fstat`, by which `tail -f` sees that a file has grown.
    pub async fn follow_for_readers(&self) {
        if !self.readers.lock().reading.is_empty() {
            self.follow_appends().await;
        }
    }

    /// Takes in what others have appended. A writer that is not a log's must meet that as a conflict instead.
    async fn follow_appends(&self) {
        let may_follow = || {
            let is_unwritten = self.readers.lock().writing.is_empty();
            self.is_listed() && !self.is_dirty() && (is_unwritten || self.writers.lock().is_log())
        };
        let Some(place) = self.place() else { return };
        let is_due = self.readers.lock().last_followed.is_none_or(|(at, stamp)| {
            at.elapsed() >= TRUST_LENGTH_FOR || self.desk.changes.may_include(&place, stamp)
        });
        if !is_due || !may_follow() {
            return;
        }
        let stamp = self.desk.changes.stamp();
        let found = self.desk.client.with_timeout(FOLLOW_TIMEOUT).lookup(&place).await;
        self.readers.lock().last_followed = Some((Instant::now(), stamp));
        let (Ok(found), Ok(mut work)) = (found, self.work.try_lock()) else { return };
        let Entry::File(file) = &found.value.entry else { return };
        let version = file.version();
        let own = self.outline.lock().version();
        let is_longer = own.is_some_and(|it| it.id == version.id && it.size < version.size);
        if is_longer && work.failure.is_none() && may_follow() {
            let (mut outline, stat) = (self.outline.lock(), stat_of_found(&found));
            outline.overtaken(version.size);
            outline.follow(Origin::Saved(version));
            (outline.saved_len, outline.is_overwrite) = (version.size, false);
            (outline.stat.times, outline.stat.ctime) = (stat.times, stat.ctime);
            outline.stat.as_of = stat.as_of;
            work.body.reset(Some(Base::found(version, place, found.clone())));
            work.upload.restart(version.size);
        }
    }
}
