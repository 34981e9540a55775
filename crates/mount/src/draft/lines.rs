//! What becomes of a draft's bytes when a close fails to save them. That depends on whether their writer was told.
//!
//! One that was may write them again, so its appends are taken out of the draft, which others share. A process that
//! ends is told nothing, and neither is a shell that takes back a redirection. Their lines are *owed*: the draft of
//! a log outlives them, until it has been saved.

use std::ops::Range;
use std::time::{Duration, Instant};

use super::body::PIECE_BYTES;
use super::spool::Spool;
use super::{Draft, Work};
use crate::error::{Error, Result};
use crate::fs::Handle;
use crate::procfs::{Life, Pid, Thread, unless_in_exec};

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

/// Consecutive appends by one process, through one open file.
struct Run {
    process: Pid,
    handle: Handle,
    bytes: Range<u64>,
    fate: Fate,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Fate {
    Open,
    /// An `fsync` was refused. They are saved only while their writer has the file open.
    Refused,
    /// A close failed at this time. It withdraws them only if it was the open file's last: programs close copies.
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
    /// It may have other descriptors for this open file.
    ToldOfOne,
}

/// What has come of a close that failed.
pub struct FailedClose {
    /// Whether its caller hears of that.
    pub is_told: bool,
    /// Whether its caller's lines may be saved all the same. It must then not hear that they were refused.
    pub may_be_saved: bool,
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
    pub fn add(&mut self, process: Pid, handle: Handle, bytes: Range<u64>, in_doubt: u64) {
        match self.runs.last_mut() {
            Some(last)
                if (last.process, last.handle, last.fate) == (process, handle, Fate::Open)
                    && last.bytes.end == bytes.start
                    && bytes.start != in_doubt =>
            {
                last.bytes.end = bytes.end;
            }
            _ => self.runs.push(Run { process, handle, bytes, fate: Fate::Open }),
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
        let run = |bytes| Run { process: 0, handle: 0, bytes, fate: Fate::Withdrawn };
        Lines { runs: refused.into_iter().map(run).collect(), are_owed: true }
    }

    fn sync_failed(&mut self, is_own: impl Fn(&Run) -> bool) {
        let is_unrefused = |run: &Run| matches!(run.fate, Fate::Open | Fate::Closed(_));
        let own = self.runs.iter_mut().filter(|run| is_unrefused(run) && is_own(run));
        own.for_each(|run| run.fate = Fate::Refused);
    }

    /// A writer that appends after a refused `fsync` has not given its earlier lines up. To save only the later ones
    /// would leave a hole in its log.
    pub fn reopen_refused(&mut self, process: Pid, handle: Handle) {
        let refused = (Fate::Refused, process, handle);
        let own = self.runs.iter_mut().filter(|run| (run.fate, run.process, run.handle) == refused);
        own.for_each(|run| run.fate = Fate::Open);
    }

    /// Returns whether any of the closer's appends may yet be saved.
    fn close_failed(&mut self, is_own: impl Fn(&Run) -> bool, closer: Closer) -> bool {
        let mut has_heard = closer != Closer::Untold;
        for run in self.runs.iter_mut().filter(|run| is_own(run)) {
            has_heard |= run.fate == Fate::Refused;
            run.fate = match (run.fate, closer) {
                (Fate::Owed, _) | (Fate::Open | Fate::Closed(_), Closer::Untold) => Fate::Owed,
                (Fate::Open | Fate::Closed(_), Closer::ToldOfOne) => Fate::Closed(Instant::now()),
                _ => Fate::Withdrawn,
            };
        }
        self.are_owed |= !has_heard || self.runs.iter().any(|run| run.fate == Fate::Owed);
        self.runs.iter().any(|run| is_own(run) && run.fate != Fate::Withdrawn)
    }

    /// Notes that an open file has gone without a flush, and that its appends could not be saved.
    pub fn release_failed(&mut self, handle: Handle) {
        self.close_failed(|run| run.handle == handle, Closer::Untold);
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
        let told = match work.waiter {
            Some(Waiter::Told(thread, handle)) => Some(self.made_by(thread, handle)),
            _ => None,
        };
        let is_refused = |run: &&Run| match (run.fate, &told) {
            (Fate::Refused | Fate::Withdrawn, _) => true,
            (Fate::Owed, _) | (_, None) => false,
            (_, Some(is_own)) => is_own(run),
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

    pub(super) async fn note_failed_sync(&self, work: &mut Work, thread: Pid) {
        work.lines.sync_failed(self.made_by(thread, None));
        self.keep_pending(work).await;
    }

    /// Where it cannot be seen whether the caller hears of it, a log's lines are kept in case it does not.
    pub(super) async fn note_failed_close(
        &self,
        work: &mut Work,
        thread: Pid,
        handle: Handle,
    ) -> FailedClose {
        let is_pending = self.is_pending(work);
        let is_told = self.hears_of_close(thread).await.unwrap_or(!is_pending);
        let closer = match is_told {
            false => Closer::Untold,
            true if self.may_have_closed_a_copy(thread, handle) => Closer::ToldOfOne,
            true => Closer::Told,
        };
        // Of the closes that a process's end makes, only the first tries to save.
        let goes_on = |it: Thread| matches!(it.life, Life::Running | Life::Doomed);
        let closed = self.desk.processes.thread(thread).is_none_or(goes_on).then_some(handle);
        let keeps_appends = work.lines.close_failed(self.made_by(thread, closed), closer);
        self.take_out_withdrawn(work).await;
        let (seen, is_lost) = (self.outline.lock().seen, !is_told && !is_pending);
        let is_outdated = is_lost || seen.is_some_and(|seen| !is_told || seen.size == 0);
        if let Some(place) = self.place().filter(|_| is_outdated && self.is_dirty()) {
            self.desk.note_outdated(place, seen, is_lost);
        }
        self.keep_pending(work).await;
        FailedClose { is_told, may_be_saved: is_pending && (keeps_appends || !is_told) }
    }

    /// `/proc` does not show which open a descriptor is from. A process is taken to have one for each of its other opens.
    fn may_have_closed_a_copy(&self, thread: Pid, handle: Handle) -> bool {
        let processes = &self.desk.processes;
        let other_opens = |it: Thread| self.readers.lock().opens_besides(handle, it.process);
        let other_opens = processes.thread(thread).map_or(0, other_opens);
        self.writers.lock().may_still_write(thread)
            && !(1..=other_opens).contains(&processes.descriptors_of(thread, self.ino).len())
    }

    /// Picks the appends of the thread's process: those through `handle`, or else all.
    fn made_by(&self, thread: Pid, handle: Option<Handle>) -> impl Fn(&Run) -> bool + use<> {
        let process = self.desk.processes.thread(thread).map(|it| it.process);
        move |run| Some(run.process) == process && handle.is_none_or(|it| it == run.handle)
    }

    /// Whether the result of the thread's close reaches anybody. Nothing if that cannot be seen.
    async fn hears_of_close(&self, thread: Pid) -> Option<bool> {
        let closer = self.desk.processes.thread(thread);
        if closer.is_some_and(|it| it.life != Life::Running || it.is_in_exec) {
            return Some(false);
        }
        let (processes, own) = (self.desk.processes.clone(), self.desk.processes.clone());
        let hears =
            move || Some(!own.is_shell(thread) && !own.window(thread)?.closes_in_passing()?);
        // It may be a lock's holder, for whom another unlocks, and so may enter `exec` meanwhile.
        let look = move || unless_in_exec(&*processes, thread, hears).unwrap_or(Some(false));
        let look = self.desk.client.env().blocking(look);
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
            is_kept =
                is_kept && cut.write(0, cut_len, work.body.read(at, len).await?).await.is_ok();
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
        let mut body = super::Body::new(self.desk.client.clone(), self.desk.room.clone());
        body.spool = cut;
        let len = ranges.iter().filter(|_| is_kept).map(|it| it.end - it.start).sum();
        self.keep_unsaved(&mut body, len, why).await;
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
    for (process, handle, start) in
        [(1, 1, 0), (2, 1, 5), (1, 2, 10), (3, 3, 15), (1, 1, 20), (4, 4, 25)]
    {
        lines.add(process, handle, start..start + 5, 0);
    }
    let of = |process: Pid| move |run: &Run| (run.process, run.handle) == (process, process.into());
    assert!(!lines.close_failed(of(1), Closer::Told));
    assert!(!lines.are_owed);
    lines.sync_failed(of(4));
    lines.close_failed(of(4), Closer::Untold);
    assert!(!lines.are_owed, "its fsync had told it");
    for closer in [Closer::ToldOfOne, Closer::Untold, Closer::Told] {
        assert!(lines.close_failed(of(3), closer));
    }
    assert!(lines.are_owed);
    assert_eq!(lines.take_withdrawn(5), [20..25, 25..30], "a save in doubt has the first");
    assert_eq!(lines.take_withdrawn(0).pop(), Some(0..5));
    assert_eq!(lines.runs.pop().map(|run| (run.bytes, run.fate)), Some((10..15, Fate::Owed)));
}
