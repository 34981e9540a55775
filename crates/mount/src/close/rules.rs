//! The rules for when a draft is saved, as a state machine. It is told of each open, write, flush and release, and
//! answers with a [`Decision`]. It looks at nothing by itself.
//!
//! * An open file is **private** if the process that writes it has opened it. A killed process leaves that unfinished.
//! * It is a **stream** if it appends, if its first write comes from another process, or if its opener has closed a
//!   copy of the descriptor before that. A stream is also saved when a writer is killed, and while it grows.
//! * An open that does not append is never a stream if it can read or is locked. It may be a database, which is
//!   whole only at an `fsync` or an unlock.
//! * The kernel does not say who has written a page of a shared **mapping**. Such a page counts as a private write by each
//!   process that has the draft open to read and write. A mapping keeps its open file, so the release ends it.

use std::collections::{BTreeSet, HashMap};
use std::time::Instant;

use crate::error::Error;
use crate::fs::Handle;
use crate::procfs::{Life, Mode, Pid};

/// What to do about a draft's unsaved changes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Decision {
    Save,
    /// Leave them to a later call.
    Wait,
    /// Save nothing, and tell the caller that a killed writer left the file unfinished.
    Cancel,
    /// Save nothing, and tell the caller that the mount cannot see whether it is closing or dying.
    Unseen,
}

/// What is known of the opens and the writers of one draft.
#[derive(Default)]
pub struct Rules {
    opens: HashMap<Handle, Open>,
    writers: HashMap<Pid, Writer>,
    /// Whether any of the unsaved changes is a stream's.
    has_streamed: bool,
    /// Set if a process that had a part in unsaved private changes was killed.
    unfinished: Option<Unfinished>,
    /// False if the kernel may never have given out a descriptor, because the open failed after the mount's answer.
    was_used: bool,
}

/// An open file that can write.
struct Open {
    opener: Pid,
    mode: Mode,
    appends: bool,
    kind: Kind,
    /// Whether it has created, truncated or written the draft since the last save.
    has_unsaved_changes: bool,
    /// Whether it has changed the draft since its latest flush. A write can overtake the close of its descriptor.
    has_unflushed_changes: bool,
    was_flushed: bool,
    /// Whether it has been seen to have a descriptor since its latest flush.
    is_flush_due: bool,
    /// Whether a close that could not be told from a death has left changes unsaved. Its release saves nothing then.
    is_in_doubt: bool,
    /// Whether it was a stream until it was locked.
    was_output: bool,
    /// Whether it is known to have had a shared mapping that can write.
    is_mapped: bool,
    /// Whether any of the unsaved changes may have come through a mapping of it.
    has_mapped_changes: bool,
    /// Whether it writes at offsets, and an append or another's lock has taken the draft to another writer's rewrite.
    is_behind: bool,
    /// Why changes through it were set aside, until a call through it has been told.
    loss: Option<Error>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Kind {
    /// Nobody has written through it yet, and its opener has closed no copy.
    Undecided,
    Private,
    Stream,
    /// It does not append, and can read or is locked.
    NeverStream,
}

/// A process that has opened the draft to write, or has written to it.
#[derive(Default, Clone, Copy)]
struct Writer {
    has_opened: bool,
    /// Whether it has written since it last opened the file with `O_TRUNC`.
    has_written: bool,
    has_unsaved_writes: bool,
    /// Whether any of those went through a stream, and whether any did not.
    has_streamed: bool,
    has_private_writes: bool,
    has_unsaved_truncation: bool,
    /// Whether a change of attributes that it has made waits for the next save.
    has_unsaved_attributes: bool,
    /// When it last wrote or truncated.
    changed_at: Option<Instant>,
    /// Whether it has had two opens with one mode. Nothing shows which of them a descriptor is from.
    has_twin_opens: bool,
    /// Why writes of its own were set aside, until it has been told.
    loss: Option<Error>,
}

impl Writer {
    fn has_changes(&self) -> bool {
        self.has_unsaved_writes || self.has_unsaved_truncation
    }

    fn forget_changes(&mut self) {
        (self.has_unsaved_writes, self.has_streamed, self.has_private_writes) = Default::default();
        self.has_unsaved_truncation = false;
    }
}

/// Who has been killed, and so who may still declare the draft whole.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Unfinished {
    /// A process that had only inherited the file, such as a worker that its job has ended. The file's other writers may.
    ByHeir,
    /// A process that had opened it. Nobody may.
    ByOpener,
}

impl Rules {
    /// Makes the process one of the draft's writers, ahead of its open.
    pub fn begun_by(&mut self, process: Pid) {
        self.writers.entry(process).or_default().has_opened = true;
    }

    /// The process is opening the draft with the `flags` of `open`. `has_open` says whether it may have a descriptor
    /// with that mode already.
    pub fn opening(
        &mut self,
        process: Option<Pid>,
        flags: i32,
        now: Instant,
        has_open: impl FnOnce() -> bool,
    ) {
        let (mode, empties) = (flags & libc::O_ACCMODE, flags & libc::O_TRUNC != 0);
        if empties {
            (self.unfinished, self.has_streamed) = (None, false);
            self.opens.values_mut().for_each(|it| it.is_in_doubt = false);
        }
        let Some(process) = process else { return };
        let mut alike = self.opens.values().filter(|it| it.mode == mode);
        let is_twin = alike.next().is_some() && has_open();
        let writer = self.writers.entry(process).or_default();
        (writer.has_opened, writer.has_twin_opens) = (true, writer.has_twin_opens || is_twin);
        if empties {
            writer.forget_changes();
            (writer.has_written, writer.has_unsaved_truncation) = (false, true);
            writer.changed_at = Some(now);
        }
    }

    /// That open has been given a `handle`. It `is_change` if it has truncated or created the file.
    pub fn opened(&mut self, handle: Handle, opener: Pid, flags: i32, is_change: bool) {
        let (mode, appends) = (flags & libc::O_ACCMODE, flags & libc::O_APPEND != 0);
        let kind = match mode {
            _ if appends => Kind::Stream,
            // If its opener could not be looked at, the opener's own writes would pass for another's.
            libc::O_WRONLY if opener != 0 => Kind::Undecided,
            _ => Kind::NeverStream,
        };
        // Another thread's open may have had no descriptor yet when this one began.
        if self
            .opens
            .values()
            .any(|it| (it.opener, it.mode, it.was_flushed) == (opener, mode, false))
        {
            self.writers.entry(opener).and_modify(|it| it.has_twin_opens = true);
        }
        self.has_streamed |= appends && is_change;
        let (has_unsaved_changes, has_unflushed_changes, was_flushed) = (is_change, false, false);
        let open = Open {
            opener,
            mode,
            appends,
            kind,
            has_unsaved_changes,
            has_unflushed_changes,
            was_flushed,
            is_flush_due: false,
            is_in_doubt: false,
            was_output: false,
            is_mapped: false,
            has_mapped_changes: false,
            is_behind: false,
            loss: None,
        };
        self.opens.insert(handle, open);
    }

    /// A lock has been asked for through the open file.
    pub fn locked(&mut self, handle: Handle) {
        if let Some(open) = self.opens.get_mut(&handle).filter(|it| !it.appends) {
            open.was_output |= open.kind == Kind::Stream;
            open.kind = Kind::NeverStream;
        }
    }

    /// The open file has reached its process, and has changed the draft or is about to.
    pub fn used(&mut self, handle: Handle) {
        self.was_used = true;
        if let Some(open) = self.opens.get_mut(&handle) {
            (open.has_unsaved_changes, open.has_unflushed_changes) = (true, true);
        }
    }

    /// The open file has a descriptor, whose close will send a flush.
    pub fn expect_flush(&mut self, handle: Handle) {
        self.opens.entry(handle).and_modify(|it| it.is_flush_due = true);
    }

    pub fn is_flush_due(&self, handle: Handle) -> bool {
        self.opens.get(&handle).is_some_and(|it| it.is_flush_due)
    }

    /// Whether a write by the process through `handle` would be a stream's.
    pub fn would_stream(&self, process: Pid, handle: Handle) -> bool {
        self.opens.get(&handle).is_some_and(|it| {
            it.kind == Kind::Stream || (it.kind == Kind::Undecided && it.opener != process)
        })
    }

    /// The process has written through `handle`.
    pub fn written(&mut self, process: Pid, handle: Handle, now: Instant) {
        let is_streamed = self.would_stream(process, handle);
        if let Some(open) = self.opens.get_mut(&handle).filter(|it| it.kind == Kind::Undecided) {
            open.kind = if is_streamed { Kind::Stream } else { Kind::Private };
        }
        self.used(handle);
        self.resized(process, is_streamed, now);
        let writer = self.writers.entry(process).or_default();
        writer.has_private_writes |= !is_streamed;
    }

    /// The open file has been seen to have a shared mapping that can write. That changes nothing yet.
    pub fn mapped(&mut self, handle: Handle) {
        self.opens.entry(handle).and_modify(|it| it.is_mapped = true);
    }

    /// The kernel has written back pages of some mapping of the draft.
    pub fn written_back(&mut self, now: Instant) {
        self.was_used = true;
        for open in self.opens.values_mut().filter(|it| it.mode == libc::O_RDWR) {
            (open.has_unsaved_changes, open.has_mapped_changes) = (true, true);
        }
        for process in self.mappers() {
            self.resized(process, false, now);
            self.writers.entry(process).and_modify(|it| it.has_private_writes = true);
        }
    }

    /// One of the [`Rules::mappers`] is being killed. It sends no flush if it has closed its descriptors already.
    pub fn mapper_killed(&mut self, process: Pid) {
        if self.writers.get(&process).is_some_and(|it| it.has_changes() && !it.has_streamed) {
            self.writers.remove(&process);
            self.unfinished = Some(Unfinished::ByOpener);
        }
    }

    /// A process that has inherited a mapping, and has outlived its opener, is being killed.
    pub fn last_mapper_killed(&mut self) {
        self.unfinished.get_or_insert(Unfinished::ByHeir);
    }

    /// The process has changed the length. That decides nothing about an open.
    pub fn resized(&mut self, process: Pid, is_streamed: bool, now: Instant) {
        (self.was_used, self.has_streamed) = (true, self.has_streamed || is_streamed);
        let writer = self.writers.entry(process).or_default();
        (writer.has_written, writer.has_unsaved_writes) = (true, true);
        (writer.has_streamed, writer.changed_at) = (writer.has_streamed || is_streamed, Some(now));
    }

    /// The process has made a change of attributes that waits for the next save.
    pub fn deferred(&mut self, process: Pid) {
        self.writers.entry(process).and_modify(|it| it.has_unsaved_attributes = true);
    }

    /// All that is unsaved is an earlier mount's stream.
    pub fn taken_up(&mut self) {
        self.has_streamed = true;
    }

    /// The unsaved changes are being set aside. Each open file and each process that has a part in them is to hear `why`.
    pub fn lost(&mut self, why: Error) {
        let opens = self.opens.values_mut().filter(|it| it.has_unsaved_changes);
        opens.for_each(|it| it.loss = Some(why));
        let writers = self.writers.values_mut().filter(|it| it.has_unsaved_writes);
        writers.for_each(|it| it.loss = Some(why));
    }

    pub fn set_behind(&mut self, is_behind: bool, is_chosen: impl Fn(Handle) -> bool) {
        for (_, open) in self.opens.iter_mut().filter(|it| is_chosen(*it.0)) {
            open.is_behind = is_behind && open.kind != Kind::Stream;
        }
    }

    pub fn is_behind(&self, handle: Handle) -> bool {
        self.opens.get(&handle).is_some_and(|it| it.is_behind)
    }

    pub fn opener_of(&self, handle: Handle) -> Option<Pid> {
        self.opens.get(&handle).map(|it| it.opener)
    }

    pub fn has_losses(&self) -> bool {
        self.opens.values().any(|it| it.loss.is_some())
            || self.writers.values().any(|it| it.loss.is_some())
    }

    pub fn has_loss_for(&self, process: Pid) -> bool {
        self.writers.get(&process).is_some_and(|it| it.loss.is_some())
    }

    pub fn take_loss(&mut self, process: Pid, handle: Option<Handle>) -> Option<Error> {
        let of_open = handle.and_then(|it| self.opens.get_mut(&it)?.loss.take());
        self.writers.get_mut(&process).and_then(|it| it.loss.take()).or(of_open)
    }

    /// The draft has been saved, or its changes have been dropped.
    pub fn saved(&mut self) {
        (self.unfinished, self.has_streamed) = (None, false);
        for open in self.opens.values_mut() {
            (open.has_unsaved_changes, open.has_unflushed_changes) = (false, false);
            open.is_in_doubt = false;
        }
        for writer in self.writers.values_mut() {
            writer.forget_changes();
            writer.has_unsaved_attributes = false;
        }
    }

    /// Judges the close of one descriptor, in a draft that `is_dirty` or not. `has_another` says whether the process is
    /// seen to have another descriptor with that mode. It is asked only about an opener that has no unsaved writes.
    pub fn flushed(
        &mut self,
        (process, life): (Pid, Life),
        handle: Handle,
        is_dirty: bool,
        has_another: impl FnOnce(Mode) -> bool,
    ) -> Decision {
        self.was_used = true;
        let Some(open) = self.opens.get_mut(&handle) else { return Decision::Wait };
        let writer = match life {
            Life::Running | Life::Doomed => self.writers.get(&process).copied(),
            Life::Exited | Life::Killed => self.writers.remove(&process),
        };
        let (writer, is_opener) = (writer.unwrap_or_default(), open.opener == process);
        (open.has_unflushed_changes, open.was_flushed, open.is_flush_due) = (false, true, false);
        let (kind, mode, has_changes) = (open.kind, open.mode, open.has_unsaved_changes);
        if kind == Kind::Undecided && is_opener && life == Life::Running {
            open.kind = Kind::Stream;
        }
        let is_streams =
            kind == Kind::Stream && !writer.has_private_writes && !open.has_mapped_changes;
        // While a mapping's opener lives it answers for its workers, of which nothing shows whether they have written.
        let is_last_mapper = open.has_mapped_changes && !self.writers.contains_key(&open.opener);
        let decision = match life {
            _ if !is_dirty => Decision::Wait,
            Life::Killed if writer.has_streamed => Decision::Save,
            Life::Killed if is_streams && is_opener && has_changes => Decision::Save,
            Life::Killed => {
                if (is_opener && has_changes) || (writer.has_opened && writer.has_changes()) {
                    self.unfinished = Some(Unfinished::ByOpener);
                } else if (writer.has_unsaved_writes || is_last_mapper) && kind == Kind::NeverStream
                {
                    self.unfinished.get_or_insert(Unfinished::ByHeir);
                }
                Decision::Wait
            }
            _ if writer.has_unsaved_writes => Decision::Save,
            _ if !writer.has_opened => Decision::Wait,
            Life::Exited => self.allow(writer),
            _ if writer.has_twin_opens || !has_another(mode) => self.allow(writer),
            _ => Decision::Wait,
        };
        self.has_streamed |= decision == Decision::Save && is_streams && has_changes;
        decision
    }

    /// Judges the close of a process of which nothing can be seen, not even whether it is being killed.
    pub fn flushed_unseen(&mut self, handle: Handle, is_dirty: bool) -> Decision {
        self.was_used = true;
        match (is_dirty, self.has_streamed) {
            (false, _) => Decision::Wait,
            (true, true) => Decision::Save,
            (true, false) => {
                self.doubt(handle);
                Decision::Unseen
            }
        }
    }

    /// A writer of the open file may have been killed. Only a call by a process that has unsaved writes saves them now.
    pub fn doubt(&mut self, handle: Handle) {
        self.unfinished = Some(Unfinished::ByOpener);
        self.opens.entry(handle).and_modify(|it| it.is_in_doubt = true);
    }

    pub fn has_mapped_changes(&self, handle: Handle) -> bool {
        self.opens.get(&handle).is_some_and(|it| it.has_mapped_changes)
    }

    /// Judges an `fsync`, an unlock or a rename.
    pub fn synced(&mut self, process: Option<Pid>) -> Decision {
        self.allow(process.and_then(|it| self.writers.get(&it)).copied().unwrap_or_default())
    }

    /// Judges the end of one open file, and of its mappings. Changes that no flush has followed are saved.
    pub fn released(&mut self, handle: Handle) -> Decision {
        match self.opens.remove(&handle) {
            Some(open) if open.is_in_doubt => Decision::Wait,
            Some(open) if open.has_mapped_changes => {
                let is_whole = self.unfinished.is_none() || self.has_writes_of(open.opener);
                if is_whole { Decision::Save } else { Decision::Wait }
            }
            Some(open) if open.has_unflushed_changes => Decision::Save,
            _ => Decision::Wait,
        }
    }

    /// Judges what is still unsaved once nothing holds the draft.
    pub fn ended(&mut self) -> Decision {
        if self.was_used { self.allow(Writer::default()) } else { Decision::Wait }
    }

    /// What a killed opener has left is saved only along with another's bytes. A writer whose own changes are all saved
    /// has lost nothing by that death, and is told of nothing.
    fn allow(&mut self, writer: Writer) -> Decision {
        let has_other_changes = writer.has_unsaved_truncation || writer.has_unsaved_attributes;
        match self.unfinished {
            None => Decision::Save,
            _ if self.has_streamed || writer.has_unsaved_writes => Decision::Save,
            // Nothing shows whose the pages are, so a living opener answers for them all.
            _ if self.has_living_mapper() => Decision::Save,
            Some(Unfinished::ByHeir) if writer.has_opened || writer.has_written => Decision::Save,
            _ if writer.has_written && !has_other_changes => Decision::Wait,

            _ => {
                self.unfinished = Some(Unfinished::ByOpener);
                Decision::Cancel
            }
        }
    }

    fn has_living_mapper(&self) -> bool {
        let mut mapped = self.opens.values().filter(|it| it.has_mapped_changes && !it.is_in_doubt);
        mapped.any(|it| self.has_writes_of(it.opener))
    }

    pub fn forget(&mut self, is_gone: impl Fn(Pid) -> bool) {
        self.writers.retain(|&process, _| !is_gone(process));
    }

    /// Whether any of the unsaved changes is a stream's. The draft is then saved as it grows, and outlasts an outage.
    pub fn has_streamed(&self) -> bool {
        self.has_streamed
    }

    /// Whether that is so, or a stream is open.
    pub fn has_stream(&self) -> bool {
        self.has_streamed || self.opens.values().any(|it| it.kind == Kind::Stream)
    }

    /// Whether a stream that does not append is open.
    pub fn has_output(&self) -> bool {
        self.opens.values().any(|it| it.kind == Kind::Stream && !it.appends)
    }

    /// Whether the kernel has released every such stream, also those that have been locked since.
    pub fn has_released_outputs(&self) -> bool {
        !self.has_output() && !self.opens.values().any(|it| it.was_output)
    }

    pub fn is_unfinished(&self) -> bool {
        self.unfinished.is_some()
    }

    /// Whether all that is unsaved was left by the killed, and nobody may declare it whole.
    pub fn is_abandoned(&self) -> bool {
        self.unfinished == Some(Unfinished::ByOpener)
            && !self.has_streamed
            && !self.is_mapped()
            && !self.writers.values().any(Writer::has_changes)
    }

    /// Whether any open file could have a shared mapping that can write.
    pub fn is_mappable(&self) -> bool {
        self.opens.values().any(|it| it.mode == libc::O_RDWR)
    }

    /// Whether the process has opened such a file, and not to append.
    pub fn updates(&self, process: Pid) -> bool {
        self.opens
            .values()
            .any(|it| (it.opener, it.mode, it.appends) == (process, libc::O_RDWR, false))
    }

    /// Whether one is known to have had such a mapping.
    pub fn is_mapped(&self) -> bool {
        self.opens.values().any(|it| it.is_mapped)
    }

    pub fn mappable_handles(&self) -> Vec<Handle> {
        self.opens
            .iter()
            .filter(|(_, it)| it.mode == libc::O_RDWR)
            .map(|(&handle, _)| handle)
            .collect()
    }

    /// The processes that answer for what is written through mappings.
    pub fn mappers(&self) -> BTreeSet<Pid> {
        let openers = self.opens.values().filter(|it| it.mode == libc::O_RDWR).map(|it| it.opener);
        openers.filter(|it| self.is_writer(*it)).collect()
    }

    pub fn has_opens(&self) -> bool {
        !self.opens.is_empty()
    }

    /// Whether another open file, or another process's writes, may yet lead to a save.
    pub fn is_shared_beyond(&self, process: Pid, handle: Handle) -> bool {
        self.opens.keys().any(|&it| it != handle)
            || self.writers.iter().any(|(&other, it)| other != process && it.has_unsaved_writes)
    }

    /// The processes that have opened or written the draft, and whether each has unsaved writes.
    pub fn writers(&self) -> impl Iterator<Item = (Pid, bool)> {
        self.writers.iter().map(|(&process, it)| (process, it.has_unsaved_writes))
    }

    pub fn is_writer(&self, process: Pid) -> bool {
        self.writers.contains_key(&process)
    }

    pub fn has_writes_of(&self, process: Pid) -> bool {
        self.writers.get(&process).is_some_and(|it| it.has_unsaved_writes)
    }

    /// When the process last wrote or truncated, if any of that is unsaved.
    pub fn changed_at(&self, process: Pid) -> Option<Instant> {
        self.writers.get(&process).filter(|it| it.has_changes())?.changed_at
    }
}
