//! How long one kind of job takes on one disk.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// Jobs are brief while their mean is below this, which is no longer than many a task runs without a pause.
/// A device with a protected cache syncs sooner, and one without takes several times as long.
const BRIEF: Duration = Duration::from_micros(300);

/// The mean is of about this many jobs. A guess.
const MEAN_OF_JOBS: u64 = 32;

/// A disk is taken for one that spins, until a hundred jobs or so have shown otherwise.
const FIRST_MEAN: Duration = Duration::from_millis(10);

/// A moving mean of the times of the jobs that are given to [`Env::blocking_timed`](crate::Env::blocking_timed).
#[derive(Clone)]
pub struct JobTimes {
    mean_ns: Arc<AtomicU64>,
}

impl Default for JobTimes {
    fn default() -> JobTimes {
        JobTimes { mean_ns: Arc::new((FIRST_MEAN.as_nanos() as u64).into()) }
    }
}

impl JobTimes {
    pub(crate) fn add(&self, took: Duration) {
        let add = |mean_ns| (mean_ns * (MEAN_OF_JOBS - 1) + took.as_nanos() as u64) / MEAN_OF_JOBS;
        self.mean_ns.update(Relaxed, Relaxed, add);
    }

    pub(crate) fn are_brief(&self) -> bool {
        Duration::from_nanos(self.mean_ns.load(Relaxed)) < BRIEF
    }
}

#[test]
fn a_disk_must_earn_its_name_and_loses_it_with_one_stall() {
    let times = JobTimes::default();
    let after = |(jobs, micros)| {
        (0..jobs).for_each(|_| times.add(Duration::from_micros(micros)));
        times.are_brief()
    };
    let history = [(50, 50), (100, 50), (1, 10_000), (100, 50), (100, 1000)];
    assert_eq!(history.map(after), [false, true, false, true, false]);
}
