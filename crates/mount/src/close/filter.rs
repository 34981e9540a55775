//! Tells a filter that keeps a copy of its stream from a program that SIGPIPE ends in the middle of its work.
//!
//! In `a | sed 'w f' | head`, SIGPIPE is how `sed` is meant to end, and `f` has all that it is to have. In `train | head`
//! it may leave half a checkpoint. So the signal counts as an exit only for a process in the middle of a pipeline
//! whose file has grown in step with its output.

use crate::procfs::{Pid, Processes, Thread};

/// By what factor the two may differ. At least one write has gone down the pipe, and either may be a write ahead.
const MAX_RATIO: u64 = 2;

#[derive(Clone, Copy)]
pub struct Filter {
    process: Pid,
    /// All that it had written when it opened the file.
    bytes_at_open: u64,
    /// What it has written to the file since.
    pub kept_bytes: u64,
}

impl Filter {
    pub fn of(processes: &dyn Processes, opener: &Thread) -> Option<Filter> {
        let process = processes.is_filter(opener.id).then_some(opener.process)?;
        Some(Filter { process, bytes_at_open: processes.bytes_written(process)?, kept_bytes: 0 })
    }

    /// Whether it has died because its reader has had enough.
    pub fn is_done(&self, processes: &dyn Processes, dead: &Thread) -> bool {
        let has_kept_step = |written: u64| {
            let passed_on = written.saturating_sub(self.bytes_at_open + self.kept_bytes);
            let (less, more) = (passed_on.min(self.kept_bytes), passed_on.max(self.kept_bytes));
            less > 0 && more <= MAX_RATIO * less
        };
        dead.fatal_signal == Some(libc::SIGPIPE)
            && processes.bytes_written(self.process).is_some_and(has_kept_step)
    }
}
