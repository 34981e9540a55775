//! Which closes save a file.
//!
//! The kernel sends a *flush* for every descriptor that is closed: by `close`, `dup2`, `exec` or death, in
//! any process. NFS saves at each of them. Here a flush saves only if its process has a reason to, so that a
//! shell's redirection never shows an empty file and a killed writer never leaves half of one:
//!
//! * it has written since the last save, or
//! * it opened the file to write, and has no descriptor left that can.
//!
//! Who else holds the file does not matter. `docs/semantics.md` states the rules for users, and `tests.rs`
//! as a table.

#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::sync::Arc;

use crate::error::{Error, Result};
use crate::procfs::{Life, Numbers, Pid, Processes, Thread};

/// How many of a caller's ancestors are looked at. A guess: deeper than any real tree of processes.
const MAX_ANCESTORS: usize = 64;

/// The least that C's and Python's buffered streams write at a time. Standard error has no buffer.
const BUFFER_BYTES: u64 = 4096;

/// What to do about a draft's unsaved changes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Decision {
    Save,
    /// Leave them to a later close.
    Wait,
    /// Save nothing, and tell the caller that a killed writer left the file unfinished.
    Cancel,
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
    /// Threads whose next write is no news. It saves a look into `/proc` for each write.
    known_threads: Vec<Pid>,
    /// Whether the draft is open to append, or is a writer's standard error.
    is_log: bool,
    /// Whether a process that had a part in the unsaved changes was killed.
    is_unfinished: bool,
    /// False if the kernel never gave out a descriptor, because the open failed after the mount's answer.
    was_flushed: bool,
}

#[derive(Default, Clone, Copy)]
struct Writer {
    has_opened: bool,
    has_written: bool,
    has_unsaved_writes: bool,
}

impl Writers {
    pub fn new(processes: Arc<dyn Processes>, file: Numbers) -> Writers {
        let (by_process, known_threads, is_log, is_unfinished, was_flushed) = Default::default();
        Writers { processes, file, by_process, known_threads, is_log, is_unfinished, was_flushed }
    }

    pub fn opened_by(&mut self, thread: Pid, appends: bool) {
        self.is_log |= appends;
        if let Some(opener) = self.processes.thread(thread) {
            self.by_process.entry(opener.process).or_default().has_opened = true;
        }
    }

    /// Notes a write or a change of size.
    pub fn written_by(&mut self, thread: Pid, appends: bool) {
        self.is_log |= appends;
        if self.known_threads.contains(&thread) {
            return;
        }
        let Some(Thread { process, .. }) = self.processes.thread(thread) else { return };
        let writer = self.by_process.entry(process).or_default();
        (writer.has_written, writer.has_unsaved_writes) = (true, true);
        self.is_log = self.is_log || self.processes.is_stderr(thread, self.file);
        self.known_threads.push(thread);
    }

    /// Notes a write of `len` bytes. A script may make the file its standard error after its first write, and be
    /// killed before the next look for logs. By then its descriptors are gone, so each message must be looked into.
    pub fn note_message(&mut self, thread: Pid, len: u64) {
        if len < BUFFER_BYTES && self.known_threads.contains(&thread) {
            self.is_log = self.is_log || self.processes.is_stderr(thread, self.file);
        }
    }

    /// Notes that no earlier write is left to save: the draft has been saved, or emptied by an open.
    pub fn start_afresh(&mut self) {
        self.is_unfinished = false;
        self.known_threads.clear();
        self.by_process.values_mut().for_each(|writer| writer.has_unsaved_writes = false);
    }

    /// Judges the close of one descriptor. `is_dirty` says whether anything is unsaved.
    pub fn flushed_by(&mut self, thread: Pid, is_dirty: bool) -> Decision {
        self.was_flushed = true;
        let Some(closer) = self.processes.thread(thread) else { return Decision::Wait };
        let writer = self.by_process.get(&closer.process).copied();
        let is_alive = matches!(closer.life, Life::Running | Life::Doomed);
        if !is_alive {
            self.by_process.remove(&closer.process);
            self.known_threads.clear();
        }
        let is_last = || !is_alive || self.processes.can_write(thread, self.file) == Some(false);
        match (closer.life, writer) {
            _ if !is_dirty => Decision::Wait,
            // A program that has written nothing may be `program > file`, killed before it printed.
            (Life::KilledProgram, _) | (Life::KilledCopy, Some(_)) => {
                self.is_unfinished = !self.is_log;
                if self.is_log { Decision::Save } else { Decision::Wait }
            }
            (_, Some(it)) if it.has_unsaved_writes || (it.has_opened && is_last()) => {
                self.allow(it)
            }
            _ => Decision::Wait,
        }
    }

    /// Follows each flush. The kernel lets go of a draft only some time after its last close, and until then
    /// a process that has left it unsaved must not find it by name, nor must its children.
    pub fn closed_by(&mut self, thread: Pid, has_failed: bool) {
        if (has_failed || self.is_unfinished)
            && self.processes.can_write(thread, self.file) == Some(false)
            && let Some(closer) = self.processes.thread(thread)
        {
            self.by_process.remove(&closer.process);
            self.known_threads.clear();
        }
    }

    /// Whether every writer has ended, or has been told that its last close failed.
    pub fn are_all_gone(&self) -> bool {
        self.by_process.is_empty()
    }

    /// Judges an `fsync`, an unlock or a rename.
    pub fn synced_by(&self, thread: Pid) -> Decision {
        let process = || self.processes.thread(thread).map(|thread| thread.process);
        let writer = self.is_unfinished.then(process).flatten();
        self.allow(writer.and_then(|it| self.by_process.get(&it)).copied().unwrap_or_default())
    }

    /// Judges changes that no close has saved, once the kernel has let go of the draft. That happens if
    /// the opener's descriptors could not be seen.
    pub fn released(&self) -> Decision {
        if self.was_flushed { self.allow(Writer::default()) } else { Decision::Wait }
    }

    /// What a killed writer left is saved only along with a living writer's own bytes. A writer whose
    /// bytes are all saved has lost nothing, and is told of nothing.
    fn allow(&self, writer: Writer) -> Decision {
        match writer {
            _ if !self.is_unfinished || self.is_log => Decision::Save,
            Writer { has_unsaved_writes: true, .. } => Decision::Save,
            Writer { has_written: true, .. } => Decision::Wait,
            _ => Decision::Cancel,
        }
    }

    /// Whether the draft is a log by now. A process may make it its standard error at any time.
    pub fn is_log(&mut self) -> bool {
        let Writers { processes, file, by_process, .. } = self;
        // A process that closes the file and ends later sends no flush, and its id may be used again.
        by_process.retain(|&process, _| processes.thread(process).is_some());
        self.is_log = self.is_log || by_process.keys().any(|&it| processes.is_stderr(it, *file));
        self.is_log
    }

    /// Whether the thread's process is one of the writers, or descends from one. Its descriptors would not tell,
    /// since every draft of a file shows the same inode number.
    pub fn include_kin(&self, thread: Pid) -> bool {
        self.generations_to(thread).is_some()
    }

    /// How far the thread's process descends from the nearest writer: 0 if it is one.
    pub fn generations_to(&self, thread: Pid) -> Option<usize> {
        let find = |id| self.processes.thread(id);
        let lineage = std::iter::successors(find(thread), |child| find(child.parent));
        lineage.take(MAX_ANCESTORS).position(|it| self.by_process.contains_key(&it.process))
    }
}
