//! Whether reads are coming from the kernel's cache or from a disk, judged by how long they take.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

/// About twice what it costs to hand a read to another thread and get it back.
const SLOW_NS: u64 = 40_000;

/// No read counts as longer, so that a thread that was preempted is not taken for a disk.
const LONGEST_NS: u64 = 400_000;

/// The mean is of about this many reads.
const WINDOW: u64 = 64;

/// A moving mean of the time that reads take.
#[derive(Default)]
pub struct Latency {
    mean_ns: AtomicU64,
}

impl Latency {
    pub fn time<R>(&self, read: impl FnOnce() -> R) -> R {
        let start = Instant::now();
        let result = read();
        let took_ns = start.elapsed().as_nanos().min(LONGEST_NS.into()) as u64;
        // A race loses one sample, which does no harm.
        self.mean_ns.store((self.mean_ns.load(Relaxed) * (WINDOW - 1) + took_ns) / WINDOW, Relaxed);
        result
    }

    pub fn is_slow(&self) -> bool {
        self.mean_ns.load(Relaxed) > SLOW_NS
    }
}
