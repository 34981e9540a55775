//! Tells a filter that keeps a copy of its stream from a program that SIGPIPE ends in the middle of its work.
//!
//! In `a | sed 'w f' | head`, SIGPIPE is how `sed` is meant to end, and `f` has all that it is to have. In `train | head`
//! it may leave half a checkpoint. So the signal counts as an exit only for a process in the middle of a pipeline
//! whose file has grown in step with its input and its output, and that got the signal for a write to that output.

use crate::procfs::{Pid, Processes, Thread, Traffic};

/// How much a filter may have read before it opens its file, as `awk` does at its first line: a pipe's contents.
const READ_AHEAD_BYTES: u64 = 64 << 10;

/// By what factor the two may differ. At least one write has gone down the pipe, and either may be a write ahead.
const MAX_RATIO: u64 = 2;

/// The names of GNU awk. It ignores SIGPIPE, and sends it to itself once a write to its output has failed.
const SELF_SIGNALLERS: [&str; 2] = ["awk", "gawk"];

#[derive(Clone, Copy)]
pub struct Filter {
    process: Pid,
    /// All that it had read and written when it opened the file.
    at_open: Traffic,
    /// What it has written to the file since.
    pub kept_bytes: u64,
}

impl Filter {
    pub fn of(processes: &dyn Processes, opener: &Thread) -> Option<Filter> {
        let process = processes.is_filter(opener.id).then_some(opener.process)?;
        Some(Filter { process, at_open: processes.traffic(process)?, kept_bytes: 0 })
    }

    /// Whether it has died because its reader has had enough.
    pub fn is_done(&self, processes: &dyn Processes, dead: &Thread) -> bool {
        let has_kept_step = |now: Traffic| {
            let written = now.written_bytes.saturating_sub(self.at_open.written_bytes);
            let passed_on = written.saturating_sub(self.kept_bytes);
            let (less, more) = (passed_on.min(self.kept_bytes), passed_on.max(self.kept_bytes));
            let read = now.read_bytes.saturating_sub(self.at_open.read_bytes) + READ_AHEAD_BYTES;
            less > 0 && more <= MAX_RATIO * less && less <= read
        };
        // Of several threads, any may be the one that closes the file.
        let may_have_printed = || {
            dead.has_siblings
                || SELF_SIGNALLERS.iter().any(|name| processes.is_named(dead.id, name))
                || processes.window(dead.id).and_then(|it| it.has_died_printing()) != Some(false)
        };
        dead.fatal_signal == Some(libc::SIGPIPE)
            && processes.traffic(self.process).is_some_and(has_kept_step)
            && may_have_printed()
    }
}
