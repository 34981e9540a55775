//! Which closes save a file.
//!
//! The kernel sends a *flush* for every descriptor that is closed: by `close`, `dup2`, `exec` or death, in
//! any process. NFS saves at each of them. Here a flush saves only if its process has a reason to, so that a
//! shell's redirection never shows an empty file and a killed writer never leaves half of one:
//!
//! * it has written since the last save, or
//! * it opened the file to write, and has no descriptor left from that open.
//!
//! Who else holds the file does not matter. The answers come from `/proc`, and a close waits only on a definite
//! one: where the mount cannot tell, the close saves or fails. `docs/semantics.md` states the rules for users,
//! and `tests.rs` as a table.

mod filter;
mod job;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use filter::Filter;
use job::Job;

use crate::error::{Error, Result};
use crate::procfs::{Life, Mode, Numbers, Pid, Processes, Thread, WRITING, unless_in_exec};

/// How many of a caller's ancestors are looked at. A guess: deeper than any real tree of processes.
pub const MAX_ANCESTORS: usize = 64;

/// The least that C's and Python's buffered streams write at a time. Standard error has no buffer.
const BUFFER_BYTES: u64 = 4096;

/// The signals that a process gets for a fault of its own, or for passing a limit.
const CRASHES: [i32; 9] = {
    use libc::*;
    [SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGSYS, SIGTRAP, SIGXCPU, SIGXFSZ]
};

/// What to do about a draft's unsaved changes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Decision {
    Save,
    /// Leave them to a later close.
    Wait,
    /// Save nothing, and tell the caller that a killed writer left the file unfinished.
    Cancel,
    /// Save nothing, and tell the caller that the mount cannot see whether it is closing or dying.
    Unseen,
}

/// What has to become of a process's changes, if its close was refused and they cannot be taken out of the draft.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Remains {
    /// Another writer is to save the draft, and so them too.
    GoWithOthers,
    /// They must never be saved, not even by a process that has inherited the file.
    AreVoid,
}

/// The end of an open file, and what no flush has told of it.
#[derive(Debug)]
pub struct Release {
    /// Whether the draft has been changed through it since its latest flush.
    pub has_writes: bool,
    /// The process whose `io_uring` has opened it to write, if it has never been flushed.
    pub ring_opener: Option<Pid>,
    /// The processes that have used it, if all are known to have been killed with it open, as a direct descriptor.
    pub killed: Vec<Pid>,
}

/// The kernel gives no id for a caller outside the mount's pid namespace. Its death would look like
/// a close, and half a file would be saved.
pub fn require_seen(writer: Pid) -> Result<()> {
    if writer == 0 {
        tracing::warn!("refused a writer in an outer pid namespace: run the mount in the host's");
        return Err(Error::WRITER_UNSEEN);
    }
    Ok(())
}

/// The processes that have opened one draft to write, or have written to it.
pub struct Writers {
    processes: Arc<dyn Processes>,
    pub file: Numbers,
    by_process: HashMap<Pid, Writer>,
    /// Threads whose next write is no news, with their processes. It saves reading `/proc` for each write.
    known_threads: HashMap<Pid, Pid>,
    /// Whether the draft is open to append, or is a writer's standard error.
    is_log: bool,
    /// Set if a process that had a part in the unsaved changes was killed.
    unfinished: Option<Unfinished>,
    /// False if the kernel may never have given out a descriptor, because the open failed after the mount's answer.
    was_used: bool,
    /// Whether it has been opened to write yet. Until then nobody has a descriptor for it.
    was_opened: bool,
    /// The jobs that were asleep when a process that had only inherited the file began its unsaved writes.
    sleeping_jobs: HashMap<Pid, Job>,
    /// The processes that have opened it or written through an `io_uring` since the last save, and whether each has
    /// changed it. They may close it or die without a flush.
    ring_users: HashMap<Pid, bool>,
}

#[derive(Default, Clone, Copy)]
struct Writer {
    has_opened: bool,
    /// Whether it has written since it last opened the file with `O_TRUNC`.
    has_written: bool,
    has_unsaved_writes: bool,
    /// Whether any of those was no append, and so cannot be taken out of the draft again.
    has_unsaved_updates: bool,
    has_unsaved_truncation: bool,
    /// When it last wrote or truncated.
    changed_at: Option<Instant>,
    /// Whether a change of attributes that it has made waits for the next save.
    has_unsaved_attributes: bool,
    /// The mode of its latest open, until it next closes. `/proc` may not show that open's descriptor yet.
    opening: Option<Mode>,
    /// Whether it has had two opens with one mode. `/proc` does not show which of them a descriptor is from.
    has_twin_opens: bool,
    /// Set if it was in the middle of a pipeline at its latest open.
    filter: Option<Filter>,
}

/// Who may still declare a draft whole, after a death.
enum Unfinished {
    /// The dead had only inherited the file, as a job's workers do. The job may have ended them when they were done,
    /// unless the output of each that `had_written` is known to be cut short.
    ByWorkers { common_ancestors: Vec<Pid>, had_written: bool, was_cut_short: bool },
    /// Nobody. The dead had opened the file itself, or somebody has been told that it is not saved.
    ForGood,
}

impl Writers {
    pub fn new(processes: Arc<dyn Processes>, file: Numbers, opener: Pid) -> Writers {
        let writer = Writer { has_opened: true, ..Writer::default() };
        let by_process =
            processes.thread(opener).map(|it| (it.process, writer)).into_iter().collect();
        let (known_threads, is_log, unfinished, was_used) = Default::default();
        Writers {
            processes,
            file,
            by_process,
            known_threads,
            is_log,
            unfinished,
            was_used,
            was_opened: false,
            sleeping_jobs: HashMap::new(),
            ring_users: HashMap::new(),
        }
    }

    /// A thread that is about to change the draft. It is refused unless its close and its death can be told apart.
    /// Nothing for one outside the pid namespace, which [`require_seen`] leaves only `truncate` by path.
    fn admit(&self, thread: Pid, appends: bool) -> Result<Option<Thread>> {
        let can_see_end = |it: &Thread| !it.has_siblings || self.processes.can_trace(thread);
        match self.processes.thread(thread) {
            None if thread == 0 => Ok(None),
            Some(it) if self.is_log || appends || can_see_end(&it) => Ok(Some(it)),
            _ => {
                tracing::warn!(thread, "refused a writer whose death /proc would not show");
                Err(Error::WRITER_UNSEEN)
            }
        }
    }

    /// Notes an open to write, with the flags of `open`.
    pub fn opened_by(&mut self, thread: Pid, flags: i32) -> Result<()> {
        let (mode, appends) = (flags & libc::O_ACCMODE, flags & libc::O_APPEND != 0);
        let (opener, empties) = (self.admit(thread, appends)?, flags & libc::O_TRUNC != 0);
        let is_first = !std::mem::replace(&mut self.was_opened, true);
        self.is_log |= appends;
        if empties {
            self.unfinished = None;
            self.known_threads.clear();
            self.ring_users.clear();
        }
        let Some(opener) = opener else { return Ok(()) };
        // A direct descriptor of an `io_uring` is closed without a flush.
        self.was_used |= opener.is_ring_worker;
        if opener.is_ring_worker {
            let has_changes = self.ring_users.entry(opener.process).or_default();
            *has_changes |= empties || flags & libc::O_CREAT != 0;
        }
        let writer = self.by_process.entry(opener.process).or_default();
        writer.has_opened = true;
        writer.filter = if self.is_log { None } else { Filter::of(&*self.processes, &opener) };
        writer.has_twin_opens = writer.opening.replace(mode) == Some(mode)
            || writer.has_twin_opens
            || (!is_first && self.processes.has_open(thread, self.file, &[mode]) != Some(false));
        if empties {
            (writer.has_written, writer.has_unsaved_writes) = (false, false);
            writer.has_unsaved_updates = false;
            (writer.has_unsaved_truncation, writer.changed_at) = (true, Some(Instant::now()));
        }
        Ok(())
    }

    /// Notes a write or a change of size.
    pub fn written_by(&mut self, thread: Pid, appends: bool) -> Result<()> {
        (self.is_log, self.was_used) = (self.is_log || appends, true);
        // A thread that has ended leaves its id to any other.
        let process = match self.known_threads.get(&thread) {
            Some(&process) if self.processes.is_in(thread, process) => process,
            _ => {
                let Some(found) = self.admit(thread, appends)? else { return Ok(()) };
                self.is_log = self.is_log || self.processes.is_stderr(thread, self.file);
                self.known_threads.insert(thread, found.process);
                if found.is_ring_worker {
                    self.ring_users.insert(found.process, true);
                }
                found.process
            }
        };
        let writer = self.by_process.entry(process).or_default();
        (writer.has_written, writer.has_unsaved_writes) = (true, true);
        writer.has_unsaved_updates |= !appends;
        writer.changed_at = Some(Instant::now());
        Ok(())
    }

    pub fn has_ring_users(&self) -> bool {
        !self.ring_users.is_empty()
    }

    /// The job that would answer for the thread, if that only inherited the file and has no unsaved writes yet.
    pub fn job_to_watch(&self, thread: Pid) -> Option<Job> {
        if self.is_log || self.known_threads.contains_key(&thread) {
            return None;
        }
        let worker = self.processes.thread(thread)?;
        let own = self.by_process.get(&worker.process);
        if own.is_some_and(|it| it.has_opened || it.has_unsaved_writes) {
            return None;
        }
        let mut ancestors = Vec::new();
        for ancestor in self.lineage(worker.parent) {
            ancestors.push(ancestor);
            if self.by_process.get(&ancestor).is_some_and(|it| it.has_opened) {
                break;
            }
        }
        Job::of(&*self.processes, worker.process, ancestors)
    }

    /// Notes a job that has fallen asleep while its worker's write was waiting.
    pub fn note_sleeping(&mut self, job: Job) {
        self.sleeping_jobs.insert(job.worker, job);
    }

    /// Notes a write of `len` bytes. A script may make the file its standard error after its first write, and be
    /// killed before the next look for logs. By then its descriptors are gone, so each message must be looked into.
    pub fn note_message(&mut self, thread: Pid, len: u64) {
        if len < BUFFER_BYTES && self.known_threads.contains_key(&thread) {
            self.is_log = self.is_log || self.processes.is_stderr(thread, self.file);
        }
    }

    /// The process of a thread that has just written.
    pub fn process_of(&self, thread: Pid) -> Pid {
        self.known_threads.get(&thread).copied().unwrap_or(thread)
    }

    /// Notes that a write of `len` bytes has succeeded.
    pub fn count_bytes(&mut self, thread: Pid, len: u64) {
        let writer = self.known_threads.get(&thread).and_then(|it| self.by_process.get_mut(it));
        if let Some(Writer { filter: Some(filter), .. }) = writer {
            filter.kept_bytes += len;
        }
    }

    /// Notes a change of attributes that waits for the next save.
    pub fn deferred_by(&mut self, thread: Pid) {
        if let Some(Thread { process, .. }) = self.processes.thread(thread) {
            self.by_process.entry(process).and_modify(|it| it.has_unsaved_attributes = true);
        }
    }

    /// Notes that the draft has been saved.
    pub fn start_afresh(&mut self) {
        self.unfinished = None;
        self.known_threads.clear();
        self.sleeping_jobs.clear();
        self.ring_users.clear();
        for writer in self.by_process.values_mut() {
            (writer.has_unsaved_writes, writer.has_unsaved_truncation) = (false, false);
            (writer.has_unsaved_attributes, writer.has_unsaved_updates) = (false, false);
        }
    }

    /// Judges the close of one descriptor that was opened with `mode`. `is_dirty` says whether anything is unsaved.
    pub fn flushed_by(&mut self, thread: Pid, mode: Mode, is_dirty: bool) -> Decision {
        self.was_used = true;
        let Some(mut closer) = self.processes.thread(thread) else {
            return match thread {
                // A caller outside the pid namespace has not been let change anything.
                0 => Decision::Wait,
                _ if !is_dirty => Decision::Wait,
                _ if self.is_log => Decision::Save,
                _ => {
                    self.unfinished = Some(Unfinished::ForGood);
                    Decision::Unseen
                }
            };
        };
        self.by_process.entry(closer.process).and_modify(|it| it.opening = None);
        let writer = self.by_process.get(&closer.process).copied();
        if writer.and_then(|it| it.filter).is_some_and(|it| it.is_done(&*self.processes, &closer)) {
            closer.life = Life::Exited;
        }
        if !matches!(closer.life, Life::Running | Life::Doomed) {
            self.by_process.remove(&closer.process);
            self.known_threads.clear();
        }
        match (closer.life, writer) {
            _ if !is_dirty => Decision::Wait,
            // A program that has written nothing may be `program > file`, killed before it printed.
            (Life::KilledProgram, _) | (Life::KilledCopy, Some(_)) => {
                self.killed(&closer, writer.unwrap_or_default())
            }
            (Life::KilledCopy, None) => Decision::Wait,
            _ => self.closed_or_exited(&closer, writer.unwrap_or_default(), mode),
        }
    }

    fn killed(&mut self, dead: &Thread, writer: Writer) -> Decision {
        if self.is_log() {
            return Decision::Save;
        }
        let mut common_ancestors: Vec<_> = self.lineage(dead.parent).collect();
        let mut had_written = writer.has_unsaved_writes;
        let mut was_cut_short = had_written && !self.may_have_been_dismissed(dead);
        if let Some(Unfinished::ByWorkers {
            common_ancestors: of_others,
            had_written: others_had,
            was_cut_short: others_were,
        }) = &self.unfinished
        {
            common_ancestors.retain(|it| of_others.contains(it));
            // One worker's crash must not cost the output of those that the job has ended.
            if *others_had {
                was_cut_short = *others_were && (was_cut_short || !had_written);
            }
            had_written |= others_had;
        }
        let is_for_good = writer.has_opened || matches!(self.unfinished, Some(Unfinished::ForGood));
        self.unfinished = Some(match is_for_good {
            true => Unfinished::ForGood,
            false => Unfinished::ByWorkers { common_ancestors, had_written, was_cut_short },
        });
        Decision::Wait
    }

    /// Whether its job may have ended a worker on purpose. Otherwise the worker's output is known to be cut short.
    fn may_have_been_dismissed(&self, dead: &Thread) -> bool {
        let has_slept = |job: &Job| job.has_slept_since(&*self.processes);
        match dead.fatal_signal {
            Some(libc::SIGKILL) => !self.sleeping_jobs.get(&dead.process).is_some_and(has_slept),
            signal => signal.is_none_or(|it| !CRASHES.contains(&it)),
        }
    }

    fn closed_or_exited(&mut self, closer: &Thread, writer: Writer, mode: Mode) -> Decision {
        // The process that opened the file, or started the dead workers, answers for their bytes.
        let (is_their_job, had_written, was_cut_short) = match &self.unfinished {
            Some(Unfinished::ByWorkers { common_ancestors, had_written, was_cut_short }) => {
                let is_ancestor = common_ancestors.contains(&closer.process);
                (writer.has_opened || is_ancestor, *had_written, *was_cut_short)
            }
            _ => (false, false, false),
        };
        if is_their_job && closer.has_succeeded && !was_cut_short {
            self.unfinished = None;
            // A writer that is still at work will save them with its own.
            if had_written && !self.by_process.values().any(|it| it.has_unsaved_writes) {
                return Decision::Save;
            }
        }
        let may_be_last = || {
            closer.life == Life::Exited
                || writer.has_twin_opens
                || self.processes.has_open(closer.id, self.file, &[mode]) != Some(true)
        };
        let is_owner = writer.has_opened || (is_their_job && writer.has_written);
        if writer.has_unsaved_writes || (is_owner && may_be_last()) {
            self.allow(writer)
        } else {
            Decision::Wait
        }
    }

    /// Follows each flush. The kernel lets go of a draft only some time after its last close, and until then
    /// a process that has left it unsaved must not find it by name, nor must its children.
    pub fn closed_by(&mut self, thread: Pid, has_failed: bool) {
        if (has_failed || self.unfinished.is_some())
            && self.processes.has_open(thread, self.file, &WRITING) == Some(false)
            && let Some(closer) = self.processes.thread(thread)
        {
            self.by_process.remove(&closer.process);
            self.known_threads.clear();
        }
    }

    /// Judges a close that was refused, ahead of [`Writers::closed_by`]. The draft may have `other_opens` to write.
    pub fn remains_of(&mut self, thread: Pid, other_opens: bool) -> Option<Remains> {
        let (closer, is_log) = (self.processes.thread(thread)?.process, self.is_log());
        let own = self.by_process.get(&closer)?;
        if !own.has_unsaved_updates && (is_log || !own.has_unsaved_truncation) {
            return None;
        }
        // The kernel tells late that an open has ended, so `/proc` must show it too.
        let counts_on_it = |(&process, it): (&Pid, &Writer)| {
            (process != closer && it.has_unsaved_writes)
                || (other_opens && self.other_may_still_write(process))
        };
        if is_log || self.by_process.iter().any(counts_on_it) {
            return Some(Remains::GoWithOthers);
        }
        (own.has_unsaved_updates && !self.may_still_write(thread)).then_some(Remains::AreVoid)
    }

    /// Whether the thread's process may have another descriptor that can write to the draft.
    pub fn may_still_write(&self, thread: Pid) -> bool {
        self.processes.has_open(thread, self.file, &WRITING) != Some(false)
    }

    /// The same for a process that is not waiting for an answer, and so may enter `exec` meanwhile.
    fn other_may_still_write(&self, process: Pid) -> bool {
        self.other_has_open(process) != Some(false)
    }

    fn other_has_open(&self, thread: Pid) -> Option<bool> {
        let (processes, file) = (self.processes.clone(), self.file);
        let look = move || processes.has_open(thread, file, &WRITING);
        unless_in_exec(&*self.processes, thread, look)?
    }

    /// Whether the thread's process is known to have such a descriptor. It may be a lock's holder, for whom another unlocks.
    pub fn can_surely_write(&self, thread: Pid) -> bool {
        // The second look is at a process in `exec`, for which it does not wait.
        let again = || {
            self.processes
                .is_in_exec(thread)
                .then(|| self.processes.has_open(thread, self.file, &WRITING))?
        };
        self.other_has_open(thread).or_else(again) == Some(true)
    }

    /// The writers that may still have the draft open, and have nothing unsaved in it.
    pub fn idle(&self) -> Vec<Pid> {
        let saved = self.by_process.iter().filter(|(_, it)| !it.has_unsaved_writes).map(|it| *it.0);
        saved
            .filter(|&it| !self.processes.has_ended(it) && self.other_may_still_write(it))
            .collect()
    }

    /// Whether an unlock has to save the draft for the process. A lock does not stand for a file that was left
    /// alone while it was held, and that may be half written.
    pub fn has_changes_of(&self, process: Pid, locked_at: Instant) -> bool {
        self.by_process.get(&process).is_some_and(|it| {
            (it.has_unsaved_writes || it.has_unsaved_truncation) && it.changed_at >= Some(locked_at)
        })
    }

    /// Returns whether the open file has changes that no flush has judged.
    pub fn note_release(&mut self, release: Release) -> bool {
        let has_changed_it = |process| self.ring_users.get(&process) == Some(&true);
        let has_changes = release.has_writes || release.ring_opener.is_some_and(has_changed_it);
        if release.killed.iter().any(|it| self.ring_users.contains_key(it)) {
            self.unfinished = Some(Unfinished::ForGood);
        } else if has_changes && self.has_ring_users() {
            // A writer has closed it, and what the killed have left goes with that writer's bytes.
            self.unfinished = None;
        }
        has_changes
    }

    /// Whether all that is unsaved was left by the killed, and nobody may declare it whole.
    pub fn have_abandoned_it(&mut self) -> bool {
        let has_changes = |it: &Writer| it.has_unsaved_writes || it.has_unsaved_truncation;
        matches!(self.unfinished, Some(Unfinished::ForGood))
            && !self.is_log()
            && !self.by_process.values().any(has_changes)
    }

    /// Whether every writer has ended, or has been told that its last close failed.
    pub fn are_all_gone(&self) -> bool {
        self.by_process.is_empty()
    }

    /// Judges an `fsync`, an unlock or a rename.
    pub fn synced_by(&mut self, thread: Pid) -> Decision {
        let process = || self.processes.thread(thread).map(|thread| thread.process);
        let writer = self.unfinished.is_some().then(process).flatten();
        self.allow(writer.and_then(|it| self.by_process.get(&it)).copied().unwrap_or_default())
    }

    /// Judges changes that no close has saved, once the kernel has let go of the draft. That happens if
    /// they were made through a direct descriptor of an `io_uring`.
    pub fn released(&mut self) -> Decision {
        if self.was_used { self.allow(Writer::default()) } else { Decision::Wait }
    }

    /// What a killed writer left is saved only along with a living writer's own bytes. A writer whose
    /// changes are all saved has lost nothing when another opener is killed, and is told of nothing.
    fn allow(&mut self, writer: Writer) -> Decision {
        let has_other_changes = writer.has_unsaved_truncation || writer.has_unsaved_attributes;
        match &self.unfinished {
            None => Decision::Save,
            _ if self.is_log || writer.has_unsaved_writes => Decision::Save,
            Some(Unfinished::ByWorkers { .. }) if writer.has_written => Decision::Save,
            _ if writer.has_written && !has_other_changes => Decision::Wait,
            _ => {
                self.unfinished = Some(Unfinished::ForGood);
                Decision::Cancel
            }
        }
    }

    /// Whether the thread's process has unsaved writes, or an unsaved truncation.
    pub fn is_changed_by(&self, thread: Pid) -> bool {
        let own = self.processes.thread(thread).and_then(|it| self.by_process.get(&it.process));
        own.is_some_and(|it| it.has_unsaved_writes || it.has_unsaved_truncation)
    }

    /// Whether a process other than the thread's has unsaved writes.
    pub fn has_writes_besides(&self, thread: Pid) -> bool {
        let own = self.processes.thread(thread).map(|it| it.process);
        self.by_process.iter().any(|(&process, it)| it.has_unsaved_writes && Some(process) != own)
    }

    /// Like [`Writers::is_log`], without a new look.
    pub fn is_known_log(&self) -> bool {
        self.is_log
    }

    /// Whether the draft is a log by now. A process may make it its standard error at any time.
    pub fn is_log(&mut self) -> bool {
        let Writers { processes, file, by_process, .. } = self;
        // A process that closes the file and ends later sends no flush, and its id may be used again.
        by_process.retain(|&process, _| !processes.has_ended(process));
        let may_look = |process| processes.thread(process).is_some_and(|it| !it.is_in_exec);
        let is_stderr = |process| {
            let (own, file) = (processes.clone(), *file);
            unless_in_exec(&**processes, process, move || own.is_stderr(process, file))
                == Some(true)
        };
        self.is_log = self.is_log || by_process.keys().any(|&it| may_look(it) && is_stderr(it));
        self.is_log
    }

    /// Whether the thread's process is one of the writers, or descends from one.
    pub fn include_kin(&self, thread: Pid) -> bool {
        self.generations_to(thread).is_some()
    }

    /// How far the thread's process descends from the nearest writer: 0 if it is one.
    pub fn generations_to(&self, thread: Pid) -> Option<usize> {
        self.lineage(thread).position(|it| self.by_process.contains_key(&it))
    }

    /// The thread's process, and then its ancestors.
    fn lineage(&self, thread: Pid) -> impl Iterator<Item = Pid> {
        let find = |id| self.processes.thread(id);
        let lineage = std::iter::successors(find(thread), move |child| find(child.parent));
        lineage.take(MAX_ANCESTORS).map(|it| it.process)
    }
}
