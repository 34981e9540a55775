//! Tells a worker that its job has killed from one that was killed by anything else, such as a lack of memory.
//!
//! Nothing shows who sent a signal. But a job that has no other process or thread, and has not run since its worker
//! wrote, cannot have sent it. That is so for a shell that waits for its step.
//! Wherever this cannot be proved, the job is taken to have sent it.

use std::time::Duration;

use tokio::time::Instant;

use crate::procfs::{Activity, Pid, Processes};

/// A process that is about to wait for its child needs far less processor time than this. A guess.
const BUSY_AFTER: Duration = Duration::from_millis(10);

/// How long a write waits at most for a job that is kept off its core, and how often it looks. Guesses.
const PATIENCE: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_millis(1);

/// A worker's ancestors, up to the one that opened the file.
pub struct Job {
    pub worker: Pid,
    ancestors: Vec<(Pid, Activity)>,
}

impl Job {
    pub fn of(processes: &dyn Processes, worker: Pid, ancestors: Vec<Pid>) -> Option<Job> {
        let look = |it| Some((it, processes.activity(it)?));
        let ancestors: Vec<_> = ancestors.into_iter().map(look).collect::<Option<_>>()?;
        (!ancestors.is_empty()).then_some(Job { worker, ancestors })
    }

    /// A shell may not have begun to wait by the time that its step writes. Nothing if the job has other work to do.
    pub async fn once_asleep(mut self, processes: &dyn Processes) -> Option<Job> {
        let began = Instant::now();
        for (ancestor, activity) in &mut self.ancestors {
            let busy_at = activity.processor_time + BUSY_AFTER;
            while !activity.is_asleep {
                if activity.processor_time > busy_at || began.elapsed() > PATIENCE {
                    return None;
                }
                tokio::time::sleep(PAUSE).await;
                *activity = processes.activity(*ancestor)?;
            }
        }
        // It may have sent the signal just before it fell asleep.
        (!processes.is_doomed(self.worker)).then_some(self)
    }

    pub fn has_slept_since(&self, processes: &dyn Processes) -> bool {
        self.ancestors
            .iter()
            .all(|&(it, then)| then.is_asleep && processes.activity(it) == Some(then))
    }
}
