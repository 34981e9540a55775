//! What becomes of a draft's bytes when a close fails to save them. That depends on whether their writer was told.
//!
//! One that was may write them again, so its appends are taken out of the draft, which others share. A process that
//! ends is told nothing, and neither is a shell that takes back a redirection. Their lines are *owed*: the draft of
//! a log outlives them, until it has been saved.

use std::collections::HashMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use super::body::PIECE_BYTES;
use super::spool::Spool;
use super::{Draft, Work};
use crate::error::{Error, Result};
use crate::fs::Handle;
use crate::procfs::{Life, Pid};

/// A thread in `exec` does not show its system call until its close has been answered. A guess, far above the
/// time that any other takes.
const EXEC_AFTER: Duration = Duration::from_secs(2);

/// The kernel tells that a close was an open file's last only after it has returned. A guess at how long after.
const RELEASED_WITHIN: Duration = Duration::from_secs(1);

/// Who made the appends that are unsaved.
#[derive(Default)]
pub struct Lines {
    runs: Vec<Run>,
    /// Whether a close has failed and nobody has heard of it.
    pub are_owed: bool,
}

/// Consecutive appends by one thread, through one open file.
struct Run {
    thread: Pid,
    handle: Handle,
    bytes: Range<u64>,
    fate: Fate,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Fate {
    Open,
    /// An `fsync` was refused. They are saved only while their writer has the file open.
    Refused,
    /// A close failed at this time. It withdraws them only if it was the open file's last: shells close copies.
    Closed(Instant),
    Owed,
    /// They leave the draft, as soon as no save that is in doubt has them.
    Withdrawn,
}

/// What the caller of a close that failed knows.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Closer {
    Untold,
    Told,
    /// It has other descriptors, for this open file or another.
    ToldOfOne,
}

/// Who waits for the save of a log, and so would outlive a mount that died now.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Waiter {
    Untold,
    /// It gets an error, and may write its appends again: those through the file that it closes, or else all.
    Told(Pid, Option<Handle>),
}

impl Lines {
    /// Notes an append. The bytes before `in_doubt` are part of a save.
    pub fn add(&mut self, thread: Pid, handle: Handle, bytes: Range<u64>, in_doubt: u64) {
        match self.runs.last_mut() {
            Some(last)
                if (last.thread, last.handle, last.fate) == (thread, handle, Fate::Open)
                    && last.bytes.end == bytes.start
                    && bytes.start != in_doubt =>
            {
                last.bytes.end = bytes.end;
            }
            _ => self.runs.push(Run { thread, handle, bytes, fate: Fate::Open }),
        }
    }

    /// Notes any other change. The appends before it can no longer be taken out.
    pub fn forget(&mut self) {
        self.runs.clear();
    }

    /// Notes that the first `size` bytes have been saved, and whether those `are_all`.
    pub fn saved(&mut self, size: u64, are_all: bool) {
        self.runs.retain(|run| run.bytes.end > size);
        self.are_owed &= !are_all;
    }

    /// Those that an earlier mount has left.
    pub fn left_with(refused: Vec<Range<u64>>) -> Lines {
        let run = |bytes| Run { thread: 0, handle: 0, bytes, fate: Fate::Withdrawn };
        Lines { runs: refused.into_iter().map(run).collect(), are_owed: true }
    }

    fn sync_failed(&mut self, mut is_own: impl FnMut(Pid) -> bool) {
        let own = self
            .runs
            .iter_mut()
            .filter(|run| matches!(run.fate, Fate::Open | Fate::Closed(_)) && is_own(run.thread));
        own.for_each(|run| run.fate = Fate::Refused);
    }

    fn reopen_refused(&mut self, handle: Handle, mut is_own: impl FnMut(Pid) -> bool) {
        let is_refused = |run: &&mut Run| (run.fate, run.handle) == (Fate::Refused, handle);
        let own = self.runs.iter_mut().filter(is_refused).filter(|run| is_own(run.thread));
        own.for_each(|run| run.fate = Fate::Open);
    }

    fn close_failed(
        &mut self,
        handle: Handle,
        mut is_own: impl FnMut(Pid) -> bool,
        closer: Closer,
    ) {
        let mut has_heard = closer != Closer::Untold;
        for run in self.runs.iter_mut().filter(|run| run.handle == handle && is_own(run.thread)) {
            has_heard |= run.fate == Fate::Refused;
            run.fate = match (run.fate, closer) {
                (Fate::Owed, _) | (Fate::Open | Fate::Closed(_), Closer::Untold) => Fate::Owed,
                (Fate::Open | Fate::Closed(_), Closer::ToldOfOne) => Fate::Closed(Instant::now()),
                _ => Fate::Withdrawn,
            };
        }
        self.are_owed |= !has_heard || self.runs.iter().any(|run| run.fate == Fate::Owed);
    }

    /// Notes that an open file has gone without a flush, and that its appends could not be saved.
    pub fn release_failed(&mut self, handle: Handle) {
        self.close_failed(handle, |_| true, Closer::Untold);
    }

    /// Withdraws what a failed close has left in files that are no longer open. Returns whether such a close is too
    /// recent to tell.
    fn note_releases(&mut self, is_open: impl Fn(Handle) -> bool) -> bool {
        let mut is_early = false;
        for run in &mut self.runs {
            match run.fate {
                Fate::Closed(_) if !is_open(run.handle) => run.fate = Fate::Withdrawn,
                Fate::Closed(at) => is_early |= at.elapsed() < RELEASED_WITHIN,
                _ => {}
            }
        }
        is_early
    }

    /// Takes out the withdrawn bytes `from` an offset on, and returns where they were.
    fn take_withdrawn(&mut self, from: u64) -> Vec<Range<u64>> {
        let (mut taken, mut shift) = (Vec::new(), 0);
        self.runs.retain_mut(|Run { bytes, fate, .. }| {
            let is_taken = *fate == Fate::Withdrawn && bytes.start >= from;
            if is_taken {
                shift += bytes.end - bytes.start;
                taken.push(bytes.clone());
            } else {
                *bytes = bytes.start - shift..bytes.end - shift;
            }
            !is_taken
        });
        taken
    }
}

impl Draft {
    /// The bytes that must not be saved once the mount is gone.
    pub(super) fn refused(&self, work: &Work) -> Vec<Range<u64>> {
        let mut told = match work.waiter {
            Some(Waiter::Told(thread, handle)) => Some((self.of_same_process(thread), handle)),
            _ => None,
        };
        let is_refused = |run: &&Run| match (run.fate, &mut told) {
            (Fate::Refused | Fate::Withdrawn, _) => true,
            (Fate::Owed, _) | (_, None) => false,
            (_, Some((is_own, handle))) => {
                handle.is_none_or(|it| it == run.handle) && is_own(run.thread)
            }
        };
        work.lines.runs.iter().filter(is_refused).map(|run| run.bytes.clone()).collect()
    }

    /// What a thread would know if its call failed now. That is the close of `handle`, or else a sync.
    pub(super) async fn waiter(&self, thread: Pid, handle: Option<Handle>) -> Waiter {
        let is_told = thread != 0
            && self.hears_of_close(thread).await.unwrap_or(handle.is_none())
            && (handle.is_none() || !self.writers.lock().may_still_write(thread));
        if is_told { Waiter::Told(thread, handle) } else { Waiter::Untold }
    }

    /// A writer that appends after a refused `fsync` has not given its earlier lines up. To save only the later ones
    /// would leave a hole in its log.
    pub(super) fn note_going_on(&self, work: &mut Work, thread: Pid, handle: Handle) {
        if work.last_failure.is_some() {
            work.lines.reopen_refused(handle, self.of_same_process(thread));
        }
    }

    pub(super) async fn note_failed_sync(&self, work: &mut Work, thread: Pid) {
        work.lines.sync_failed(self.of_same_process(thread));
        self.keep_pending(work).await;
    }

    /// Returns whether its caller hears of it. Nothing if that cannot be seen, and a log's lines are kept in case it does not.
    pub(super) async fn note_failed_close(
        &self,
        work: &mut Work,
        thread: Pid,
        handle: Handle,
    ) -> Option<bool> {
        let hears = self.hears_of_close(thread).await;
        let hears = hears.or((!self.is_pending(work)).then_some(true));
        let is_told = hears == Some(true);
        let closer = match is_told {
            false => Closer::Untold,
            true if self.writers.lock().may_still_write(thread) => Closer::ToldOfOne,
            true => Closer::Told,
        };
        work.lines.close_failed(handle, self.of_same_process(thread), closer);
        self.take_out_withdrawn(work).await;
        let outdated = self.outline.lock().seen.filter(|seen| !is_told || seen.size == 0);
        if let Some((place, version)) = self.place().zip(outdated).filter(|_| self.is_dirty()) {
            self.desk.note_outdated(place, version);
        }
        self.keep_pending(work).await;
        hears
    }

    /// A thread that is gone was one of a process that lives, since the end of a process is a close.
    fn of_same_process(&self, thread: Pid) -> impl FnMut(Pid) -> bool {
        let process = |thread| self.desk.processes.thread(thread).map(|it| it.process);
        let (own, mut known) = (process(thread), HashMap::new());
        move |it| *known.entry(it).or_insert_with(|| process(it).is_none_or(|it| Some(it) == own))
    }

    /// Whether the result of the thread's close reaches anybody. Nothing if that cannot be seen.
    async fn hears_of_close(&self, thread: Pid) -> Option<bool> {
        let closer = self.desk.processes.thread(thread);
        if closer.is_some_and(|it| it.life != Life::Running || it.is_in_exec)
            || self.desk.processes.ignores_closes(thread)
        {
            return Some(false);
        }
        let window = self.desk.processes.window(thread)?;
        let look = self.desk.client.env().blocking(move || Some(!window.closes_in_passing()?));
        tokio::time::timeout(EXEC_AFTER, look).await.unwrap_or(Some(false))
    }

    /// Comes before each save.
    pub(super) async fn withdraw(&self, work: &mut Work) {
        while work.lines.note_releases(|handle| self.readers.lock().is_writing(handle)) {
            tokio::time::sleep(RELEASED_WITHIN / 100).await;
        }
        self.take_out_withdrawn(work).await;
    }

    /// Takes the withdrawn appends out of the draft, and keeps them as it would an unsaved file.
    async fn take_out_withdrawn(&self, work: &mut Work) {
        let ranges = work.lines.take_withdrawn(work.in_doubt());
        if !ranges.is_empty()
            && let Err(error) = self.cut(work, &ranges).await
        {
            self.fail(work, error);
        }
    }

    async fn cut(&self, work: &mut Work, ranges: &[Range<u64>]) -> Result<()> {
        let (mut cut, mut cut_len, mut is_kept) = (Spool::new(self.desk.room.clone()), 0, true);
        for (at, len) in ranges.iter().cloned().flat_map(pieces) {
            is_kept = is_kept && cut.write(cut_len, work.body.read(at, len).await?).await.is_ok();
            cut_len += len;
        }
        let start = ranges[0].start;
        work.upload.touch(start);
        // The mount may die while the others' lines are being moved.
        if work.body.spool.note_outlives().is_some() {
            let copied = self.copy_around(work, ranges, self.size()).await;
            if copied.is_err() || !self.note_copy(work, start, copied?).await {
                work.body.spool.drop_note().await?;
            }
        }
        let size = self.copy_around(work, ranges, start).await?;
        self.outline.lock().withdraw_to(size);
        self.renew_note(work).await?;
        work.body.resize(size).await?;
        self.readers.lock().settle(false);
        let why = work.last_failure.unwrap_or(Error(libc::EROFS));
        self.keep_unsaved(Some(&mut cut).filter(|_| is_kept), start, why).await;
        Ok(())
    }

    /// Copies the bytes between and after `ranges` `to` an offset, and returns where they end there.
    async fn copy_around(
        &self,
        work: &mut Work,
        ranges: &[Range<u64>],
        mut to: u64,
    ) -> Result<u64> {
        let ends = ranges.iter().skip(1).map(|next| next.start).chain([self.size()]);
        let gaps: Vec<_> = ranges.iter().zip(ends).map(|(range, end)| range.end..end).collect();
        for (at, len) in gaps.into_iter().flat_map(pieces) {
            let piece = work.body.read(at, len).await?;
            work.body.write(to, piece).await?;
            to += len;
        }
        Ok(to)
    }
}

/// The offsets and lengths by which a range is copied.
fn pieces(Range { start, end }: Range<u64>) -> impl Iterator<Item = (u64, u64)> {
    (start..end).step_by(PIECE_BYTES as usize).map(move |at| (at, PIECE_BYTES.min(end - at)))
}

#[test]
fn only_the_appends_of_a_writer_that_was_told_are_withdrawn() {
    let mut lines = Lines::default();
    for (thread, handle, start) in
        [(1, 1, 0), (2, 1, 5), (1, 2, 10), (3, 3, 15), (1, 1, 20), (4, 4, 25)]
    {
        lines.add(thread, handle, start..start + 5, 0);
    }
    lines.close_failed(1, |thread| thread == 1, Closer::Told);
    assert!(!lines.are_owed);
    lines.sync_failed(|thread| thread == 4);
    lines.close_failed(4, |thread| thread == 4, Closer::Untold);
    assert!(!lines.are_owed, "its fsync had told it");
    lines.close_failed(3, |thread| thread == 3, Closer::ToldOfOne);
    lines.close_failed(3, |thread| thread == 3, Closer::Untold);
    lines.close_failed(3, |thread| thread == 3, Closer::Told);
    assert!(lines.are_owed);
    assert_eq!(lines.take_withdrawn(5), [20..25, 25..30], "a save in doubt has the first");
    assert_eq!(lines.take_withdrawn(0).pop(), Some(0..5));
    assert_eq!(lines.runs.pop().map(|run| (run.bytes, run.fate)), Some((10..15, Fate::Owed)));
}
