//! Which calls save a draft.
//!
//! The kernel sends a *flush* for every descriptor that is closed: by `close`, `dup2`, `exec` or death, in any process.
//! NFS saves at each of them. Here the [`Rules`] decide, so that `echo a > f` is one save and a killed program does not
//! leave half of a file that it had opened itself. [`Writers`] gives them what they need to know from `/proc`: whose
//! thread the caller is, whether it is being killed, and whether an opener that has not written has another descriptor.
//!
//! `docs/using/semantics.md` states the rules for users, and `tests.rs` as a table.

mod direct;
mod mappers;
mod rules;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

pub use direct::require_flushable;
use mappers::Mappers;
pub use rules::{Decision, Rules};

use crate::error::{Error, Result};
use crate::fs::Handle;
use crate::procfs::{Numbers, Pid, Processes, Sight, Thread, WRITING, unless_in_exec};

/// How many of a caller's ancestors are looked at. A guess: deeper than any real tree of processes.
pub const MAX_ANCESTORS: usize = 64;

/// The kernel gives no id for a caller outside the mount's pid namespace. Its death would look like
/// a close, and half a file would be saved.
pub fn require_seen(writer: Pid) -> Result<()> {
    if writer == 0 {
        tracing::warn!("refused a writer in an outer pid namespace: run the mount in the host's");
        return Err(Error::WRITER_UNSEEN);
    }
    Ok(())
}

/// Follows the looks that told a call which drafts to save. It must not succeed if it may have missed one.
pub fn require_sight(sight: &Sight) -> Result<()> {
    if sight.is_impaired() { Err(Error::WRITER_UNSEEN) } else { Ok(()) }
}

/// The thread, and then its process's ancestors.
pub fn lineage(processes: &dyn Processes, thread: Pid) -> impl Iterator<Item = Thread> {
    let find = |id| processes.thread(id);
    std::iter::successors(find(thread), move |child| find(child.parent)).take(MAX_ANCESTORS)
}

/// The processes that have opened one draft to write, or have written to it.
pub struct Writers {
    processes: Arc<dyn Processes>,
    pub file: Numbers,
    pub rules: Rules,
    /// The processes of the threads that have written since the last save. It saves reading `/proc` for each write.
    known_threads: HashMap<Pid, Pid>,
    mappers: Mappers,
    /// See [`Writers::is_log`].
    is_log: bool,
}

/// What follows from a close whose save has failed.
pub struct FailedClose {
    /// Whether its caller hears of that. One that exits or calls `exec` does not.
    pub is_told: bool,
    /// Whether another writer or open file may yet save the caller's changes.
    pub is_shared: bool,
    /// Whether the caller has unsaved writes, and no descriptor left by which to try again.
    pub has_given_up: bool,
}

impl Writers {
    pub fn new(processes: Arc<dyn Processes>, file: Numbers, opener: Pid) -> Writers {
        let mut rules = Rules::default();
        processes.thread(opener).inspect(|it| rules.begun_by(it.process));
        let (known_threads, mappers) = Default::default();
        Writers { processes, file, rules, known_threads, mappers, is_log: false }
    }

    /// A thread that is about to change the draft. A private file's is refused unless its close and its death can be told
    /// apart. Nothing for one outside the pid namespace, which [`require_seen`] leaves only `truncate` by path.
    fn admit(&self, thread: Pid, streams: impl FnOnce(Pid) -> bool) -> Result<Option<Thread>> {
        let can_see_end = |it: &Thread| !it.has_siblings || self.processes.can_trace(thread);
        match self.processes.thread(thread) {
            None if thread == 0 => Ok(None),
            Some(it) if streams(it.process) || can_see_end(&it) => Ok(Some(it)),
            _ => {
                tracing::warn!(thread, "refused a writer whose death /proc would not show");
                Err(Error::WRITER_UNSEEN)
            }
        }
    }

    /// Notes an open to write, with the flags of `open`.
    pub fn opened_by(&mut self, thread: Pid, flags: i32) -> Result<()> {
        let (mode, appends) = (flags & libc::O_ACCMODE, flags & libc::O_APPEND != 0);
        let opener = self.admit(thread, |_| appends)?.map(|it| it.process);
        self.is_log |= appends;
        let has_open = || self.processes.has_open(thread, self.file, &[mode]) != Some(false);
        self.rules.opening(opener, flags, Instant::now(), has_open);
        Ok(())
    }

    /// Notes a write through `handle`.
    pub fn written_by(&mut self, thread: Pid, handle: Handle) -> Result<()> {
        // A thread that has ended leaves its id to any other.
        let process = match self.known_threads.get(&thread) {
            Some(&process) if self.processes.is_in(thread, process) => process,
            _ => {
                let streams = |process| self.rules.would_stream(process, handle);
                let Some(found) = self.admit(thread, streams)? else { return Ok(()) };
                self.is_log = self.is_log
                    || (streams(found.process) && self.processes.is_stderr(thread, self.file));
                self.known_threads.insert(thread, found.process);
                found.process
            }
        };
        self.rules.written(process, handle, Instant::now());
        Ok(())
    }

    /// Notes a change of length.
    pub fn resized_by(&mut self, thread: Pid, is_streamed: bool) -> Result<()> {
        if let Some(found) = self.admit(thread, |_| is_streamed)? {
            self.rules.resized(found.process, is_streamed, Instant::now());
        }
        Ok(())
    }

    /// Notes a change of attributes that waits for the next save.
    pub fn deferred_by(&mut self, thread: Pid) {
        self.process_of(thread).inspect(|&it| self.rules.deferred(it));
    }

    /// Notes that the draft has been saved.
    pub fn start_afresh(&mut self) {
        self.known_threads.clear();
        self.forget_mappers();
        self.rules.saved();
    }

    /// Notes that the draft is a stream that an earlier mount could not save.
    pub fn take_up(&mut self, is_log: bool) {
        self.is_log = is_log;
        self.rules.taken_up();
    }

    /// Judges the close of one descriptor of `handle`. `is_dirty` says whether anything is unsaved.
    pub fn flushed_by(&mut self, thread: Pid, handle: Handle, is_dirty: bool) -> Decision {
        let Some(closer) = self.processes.thread(thread) else {
            // A caller outside the pid namespace has not been let change anything.
            return self.rules.flushed_unseen(handle, is_dirty && thread != 0);
        };
        let mut is_unseen = false;
        let has_another = |mode| {
            let (sight, found) =
                (Sight::begin(), self.processes.has_open(thread, self.file, &[mode]));
            is_unseen = found.is_none()
                && (sight.is_impaired() || self.processes.has_too_many_descriptors(thread));
            found == Some(true) || is_unseen
        };
        let decision =
            self.rules.flushed((closer.process, closer.life), handle, is_dirty, has_another);
        if is_unseen { self.rules.flushed_unseen(handle, is_dirty) } else { decision }
    }

    /// Fails, once, if bytes have been set aside that came from the thread's process or through `handle`.
    pub fn take_loss(&mut self, thread: Pid, handle: Option<Handle>) -> Result<()> {
        let process = self.rules.has_losses().then(|| self.process_of(thread).unwrap_or(0));
        process.and_then(|it| self.rules.take_loss(it, handle)).map_or(Ok(()), Err)
    }

    /// The same for a close. A child's exit must not use up the error that the opener is to hear.
    pub fn take_loss_at_close(&mut self, thread: Pid, handle: Handle) -> Result<()> {
        let is_opener =
            self.rules.has_losses() && self.process_of(thread) == self.rules.opener_of(handle);
        self.take_loss(thread, is_opener.then_some(handle))
    }

    pub fn has_loss_for(&self, thread: Pid) -> bool {
        self.rules.has_losses()
            && self.process_of(thread).is_some_and(|it| self.rules.has_loss_for(it))
    }

    /// Follows each flush. The kernel lets go of a draft only some time after its last close, and until then
    /// a process that has left it unsaved must not find it by name, nor must its children.
    pub fn closed_by(&mut self, thread: Pid, has_failed: bool) {
        if (has_failed || self.rules.is_unfinished())
            && !self.may_still_write(thread)
            && let Some(closer) = self.process_of(thread)
        {
            self.rules.forget(|it| it == closer);
        }
    }

    /// Comes ahead of [`Writers::closed_by`].
    pub fn judge_failed_close(&self, thread: Pid, handle: Handle) -> FailedClose {
        let closer = self.processes.thread(thread);
        let process = closer.as_ref().map_or(0, |it| it.process);
        FailedClose {
            is_told: closer.is_some_and(|it| !it.is_in_exec) && !self.processes.is_doomed(thread),
            is_shared: self.rules.is_shared_beyond(process, handle),
            has_given_up: self.rules.has_writes_of(process) && !self.may_still_write(thread),
        }
    }

    /// Judges an `fsync`, an unlock or a rename.
    pub fn synced_by(&mut self, thread: Pid) -> Decision {
        let process = self.rules.is_unfinished().then(|| self.process_of(thread)).flatten();
        self.rules.synced(process)
    }

    /// A process that closes the file and ends later sends no flush, and its id may be used again.
    pub fn forget_ended(&mut self) {
        // In this order no mapper is forgotten before its death has been noted.
        let ended: Vec<_> = self
            .rules
            .writers()
            .map(|it| it.0)
            .filter(|&it| self.processes.has_ended(it))
            .collect();
        self.note_killed_mappers();
        self.rules.forget(|it| ended.contains(&it));
    }

    /// Whether the thread's process may have another descriptor that can write to the draft.
    fn may_still_write(&self, thread: Pid) -> bool {
        self.processes.has_open(thread, self.file, &WRITING) != Some(false)
    }

    /// [`Processes::has_open`] for a thread that is not waiting for an answer, and so may enter `exec` meanwhile.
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
        let saved = self.rules.writers().filter(|(_, has_writes)| !has_writes).map(|it| it.0);
        saved
            .filter(|&it| !self.processes.has_ended(it) && self.other_has_open(it) != Some(false))
            .collect()
    }

    /// Whether an unlock has to save the draft for the process. A lock does not stand for a file that was left
    /// alone while it was held, and that may be half written.
    pub fn has_changes_of(&self, process: Pid, locked_at: Instant) -> bool {
        self.rules.changed_at(process) >= Some(locked_at)
    }

    /// Whether the thread's process has unsaved writes, or an unsaved truncation.
    pub fn is_changed_by(&self, thread: Pid) -> bool {
        self.process_of(thread).is_some_and(|it| self.rules.changed_at(it).is_some())
    }

    /// See [`Rules::is_abandoned`].
    pub fn have_abandoned_it(&mut self) -> bool {
        self.forget_ended();
        self.rules.is_abandoned()
    }

    /// Whether every writer has ended, or has been told that its last close failed.
    pub fn are_all_gone(&self) -> bool {
        self.rules.writers().next().is_none()
    }

    /// Whether the draft's bytes go after those that other machines have added. That is so once it has been opened to
    /// append, or written as a stream that is its writer's standard error: a conflict could be reported only there.
    pub fn is_log(&self) -> bool {
        self.is_log
    }

    /// Whether the thread's process is one of the writers, or descends from one.
    pub fn include_kin(&self, thread: Pid) -> bool {
        self.generations_to(thread).is_some()
    }

    /// How far the thread's process descends from the nearest writer: 0 if it is one.
    pub fn generations_to(&self, thread: Pid) -> Option<usize> {
        lineage(&*self.processes, thread).position(|it| self.rules.is_writer(it.process))
    }

    /// Whether the thread's process, or an ancestor, has opened the draft to read and to write at offsets.
    pub fn may_be_mapped_by_ancestor(&self, thread: Pid) -> bool {
        self.rules.is_mappable()
            && lineage(&*self.processes, thread).any(|it| self.rules.updates(it.process))
    }

    fn process_of(&self, thread: Pid) -> Option<Pid> {
        self.processes.thread(thread).map(|it| it.process)
    }
}
