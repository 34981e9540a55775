//! A look at a run while it goes on.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;

use crate::meter::Meter;

/// Follows one run. Clones follow the same.
#[derive(Clone, Default)]
pub struct Progress(Arc<Inner>);

#[derive(Default)]
struct Inner {
    phase: Mutex<(Phase, u64)>,
    done: AtomicU64,
    meters: Mutex<Vec<Arc<Meter>>>,
}

/// What a run is doing, in the order in which it does it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs, reason = "they are displayed as what they are")]
pub enum Phase {
    #[default]
    Connecting,
    MakingDirectories,
    MakingFiles,
    Copying,
    Preparing,
    WarmingUp,
    Measuring,
    Auditing,
}

impl fmt::Display for Phase {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Phase::Connecting => "connecting",
            Phase::MakingDirectories => "making directories",
            Phase::MakingFiles => "making files",
            Phase::Copying => "waiting for other regions to copy",
            Phase::Preparing => "preparing the jobs",
            Phase::WarmingUp => "warming up",
            Phase::Measuring => "measuring",
            Phase::Auditing => "auditing",
        })
    }
}

/// How far a run has got.
#[derive(Debug, Clone, Copy, Default)]
pub struct Snapshot {
    /// What it is doing.
    pub phase: Phase,
    /// How many steps of that are done.
    pub done: u64,
    /// How many there are. Zero if the phase is not counted in steps.
    pub total: u64,
    /// The calls that have been answered rightly, those of the warm-up too.
    pub ops: u64,
    /// Those that failed.
    pub errors: u64,
    /// Those that were answered wrongly.
    pub wrong_answers: u64,
    /// The longest wait since the warm-up.
    pub longest_wait: Duration,
}

impl Progress {
    /// How far the run has got.
    pub fn snapshot(&self) -> Snapshot {
        let (phase, total) = *self.0.phase.lock();
        let done = self.0.done.load(Ordering::Relaxed);
        let mut snapshot = Snapshot { phase, done, total, ..Snapshot::default() };
        for meter in self.0.meters.lock().iter() {
            let tally = meter.tally();
            snapshot.ops += tally.all_ops;
            snapshot.errors += tally.errors.values().sum::<u64>();
            snapshot.wrong_answers += tally.wrong_answers;
            snapshot.longest_wait = snapshot.longest_wait.max(tally.longest_wait);
        }
        snapshot
    }

    pub(crate) fn begin(&self, phase: Phase, total: u64) {
        self.0.done.store(0, Ordering::Relaxed);
        *self.0.phase.lock() = (phase, total);
    }

    pub(crate) fn step(&self) {
        self.0.done.fetch_add(1, Ordering::Relaxed);
    }

    pub(crate) fn watch(&self, meter: Arc<Meter>) {
        self.0.meters.lock().push(meter);
    }
}
