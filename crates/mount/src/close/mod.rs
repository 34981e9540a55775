//! Which close is the last, and whether the file was finished.
//!
//! The kernel sends a *flush* for every descriptor that is closed: by `close`, `dup2`, `exec` or
//! death, in any process. Its *release* follows the last one, but too late to hold up that close or
//! to give it an error. However, a descriptor leaves its table before its flush is sent. So a flush
//! is the last if `/proc` shows no other descriptor that could write to the file.
//!
//! When in doubt, the answer is that it is not the last. The release then saves the file.

mod births;
mod sharing;

use std::collections::{HashMap, HashSet};
use std::io;

pub use births::{Census, Moment};
use sharing::Sharing;

use crate::error::{Error, Result};
use crate::process::{Hold, Killed, Pid, Thread};

/// How many generations of processes may be born while one flush is judged.
const MAX_ROUNDS: usize = 32;

/// What one flush means.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    /// Nothing can write to the file any more.
    Last,
    /// Something still can, or may.
    NotLast,
    /// A writer has closed it. It is still held by children that may soon lose it to `exec`, as happens
    /// whenever another thread starts a program, or that seem to have it by accident.
    LastButForChildren,
    /// The file is unfinished, because a writer was killed.
    WriterKilled,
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

/// The processes that have one draft open for writing.
pub struct Holders {
    inode: u64,
    opened: Moment,
    /// The threads that opened it or wrote to it, and their processes, until those let go of it.
    writers: HashMap<Pid, Pid>,
    /// Whether any of them is one that `/proc` does not show.
    has_unseen_writer: bool,
    /// Whether a program that had been handed the file was killed before it wrote.
    lost_a_program: bool,
    sharing: Sharing,
    was_closed: bool,
}

impl Holders {
    pub fn new(inode: u64, opened: Moment) -> Holders {
        Holders {
            inode,
            opened,
            writers: HashMap::new(),
            has_unseen_writer: false,
            lost_a_program: false,
            sharing: Sharing::default(),
            was_closed: false,
        }
    }

    pub fn opened_by(&mut self, thread: Pid) {
        self.enrol(thread).inspect(|opener| self.sharing.opened_by(opener.process));
    }

    /// Whether a write by the thread would be no news.
    pub fn wrote_last(&self, thread: Pid) -> bool {
        self.writers.get(&thread).is_some_and(|&process| self.sharing.author == Some(process))
    }

    pub fn written_by(&mut self, thread: Pid) {
        if let Some(author) = self.enrol(thread) {
            self.sharing.written_by(&author, author.hold_in_use(self.inode).unwrap_or(Hold::None));
        }
    }

    fn enrol(&mut self, thread: Pid) -> Option<Thread> {
        let found = Thread::find(thread);
        self.has_unseen_writer |= found.is_none();
        self.writers.extend(found.as_ref().map(|found| (thread, found.process)));
        found
    }

    /// Whether the thread's process has the draft open for writing.
    pub fn include(&self, thread: Pid) -> bool {
        Thread::find(thread).is_some_and(|thread| {
            self.is_writer(thread.process) || thread.hold(self.inode).is_ok_and(|h| h > Hold::None)
        })
    }

    /// Whether the thread's process, or one that it descends from, is a writer of the draft.
    pub fn include_kin_of(&self, thread: Pid) -> bool {
        let lineage = std::iter::successors(Thread::find(thread), |it| Thread::find(it.parent));
        self.include(thread) || lineage.take(MAX_ROUNDS).any(|it| self.is_writer(it.process))
    }

    /// Judges a flush. The flushes of one draft must be judged, and answered, one at a time.
    pub fn flushed_by(&mut self, thread: Pid) -> Verdict {
        self.was_closed = true;
        let Some(closer) = Thread::find(thread) else { return Verdict::NotLast };
        let is_writer = self.is_writer(closer.process);
        match closer.killed() {
            Some(_) if is_writer => return Verdict::WriterKilled,
            killed => self.lost_a_program |= killed == Some(Killed::Program),
        }
        let Ok(hold) = closer.hold(self.inode) else { return Verdict::NotLast };
        self.sharing.held_by(closer.process, hold);
        if hold > Hold::None {
            return Verdict::NotLast;
        }
        let passing = self.sharing.accidental_hold(closer.process).max(Hold::UntilExec);
        self.writers.retain(|_, process| *process != closer.process);
        match self.hold_of_others(&closer) {
            Ok(Hold::None) if self.is_a_writer_dying() => Verdict::WriterKilled,
            Ok(Hold::None) if !self.has_unseen_writer => self.released(),
            Ok(hold) if is_writer && (Hold::UntilExec..=passing).contains(&hold) => {
                Verdict::LastButForChildren
            }
            Ok(_) => Verdict::NotLast,
            Err(error) => {
                tracing::info!(%error, "cannot tell whether a close is the last");
                Verdict::NotLast
            }
        }
    }

    /// Judges a close again, after its children have had time to let go or to write. If they have
    /// done neither, it must not report a save that waits for them to end.
    pub fn outwaited_by(&self, thread: Pid) -> Verdict {
        let is_finished = Thread::find(thread).is_some_and(|closer| {
            let accidental = self.sharing.accidental_hold(closer.process);
            // An exit promises nothing, and is how a daemon leaves its log to its child.
            !closer.is_exiting
                && !self.has_unseen_writer
                && self.writers.is_empty()
                && self.hold_of_others(&closer).is_ok_and(|hold| hold <= accidental)
        });
        if is_finished { self.released() } else { Verdict::NotLast }
    }

    /// Judges the file once it is certain that nothing holds it.
    pub fn released(&self) -> Verdict {
        // The first is `program > file`, killed before it printed. The second is an open that failed.
        let is_unfinished =
            (self.lost_a_program && self.sharing.author.is_none()) || !self.was_closed;
        if is_unfinished { Verdict::WriterKilled } else { Verdict::Last }
    }

    fn is_writer(&self, process: Pid) -> bool {
        self.writers.values().any(|writer| *writer == process)
    }

    /// One that was killed together with the closer holds nothing, but its flush is yet to come.
    fn is_a_writer_dying(&self) -> bool {
        self.writers.values().any(|&id| Thread::find(id).is_some_and(|it| it.killed().is_some()))
    }

    /// Processes run on while they are looked at. One may fork and let go of the file just before
    /// its turn, so the children that each round's processes have had since are the next round.
    fn hold_of_others(&self, closer: &Thread) -> io::Result<Hold> {
        let mut ids: Vec<_> = self.writers.values().copied().collect();
        let (mut seen, mut parents) = (HashSet::from([closer.process]), None::<HashSet<Pid>>);
        for _ in 0..MAX_ROUNDS {
            ids.extend(self.opened.born_since()?);
            let (mut firmest, mut round) = (Hold::None, HashSet::new());
            for id in ids.drain(..) {
                let found = if seen.contains(&id) { None } else { Thread::find(id) };
                let Some(other) = found else { continue };
                let is_due = parents.as_ref().is_none_or(|parents| parents.contains(&other.parent));
                if other.process == id && is_due {
                    seen.insert(id);
                    round.insert(id);
                    firmest = firmest.max(self.hold_of(&other, closer)?);
                }
                if firmest == Hold::Firm {
                    break;
                }
            }
            if firmest > Hold::None || round.is_empty() {
                return Ok(firmest);
            }
            parents = Some(round);
        }
        Ok(Hold::Firm)
    }

    /// A descriptor can slip past one look, by being duplicated to where the look has been and closed
    /// where it has not. But that close then waits for its own flush, which waits for this one. So
    /// it cannot slip past a second look.
    fn hold_of(&self, other: &Thread, closer: &Thread) -> io::Result<Hold> {
        let look = || other.hold(self.inode);
        let is_writer = self.is_writer(other.process);
        let is_family = is_writer || self.is_writer(other.parent) || other.parent == closer.process;
        match look().and_then(|hold| if hold == Hold::None { look() } else { Ok(hold) }) {
            Ok(hold) if is_writer && hold > Hold::None => Ok(Hold::Firm),
            // A mount without privileges sees into no other user's process, nor into `sudo`.
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied && !is_family => {
                Ok(Hold::None)
            }
            hold => hold,
        }
    }
}
