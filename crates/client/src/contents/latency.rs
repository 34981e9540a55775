//! How long a read of a block usually takes, and so when one is late.
//!
//! A fixed limit would be too long for flash and too short for a loaded cluster, where hedging every
//! read adds to the load. So this follows TCP's estimate of a round trip, for each size of read.

use std::time::Duration;

use parking_lot::Mutex;

/// Each class of reads is four times as long as the last, up to the longest block.
const CLASSES: usize = 7;

/// When a read is late if there has been none like it. It has to cover making a connection.
const FIRST_LIMIT: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Latencies(Mutex<[Option<Estimate>; CLASSES]>);

#[derive(Clone, Copy)]
struct Estimate {
    mean: Duration,
    deviation: Duration,
}

fn class(pages: usize) -> usize {
    (pages.max(1).ilog(4) as usize).min(CLASSES - 1)
}

impl Latencies {
    pub fn record(&self, pages: usize, took: Duration) {
        let mut estimates = self.0.lock();
        let first = Estimate { mean: took, deviation: took / 2 };
        let Estimate { mean, deviation } = estimates[class(pages)].get_or_insert(first);
        *deviation = (*deviation * 7 + mean.abs_diff(took)) / 8;
        *mean = (*mean * 15 + took) / 16;
    }

    /// After how long a read of that many pages is late.
    pub fn limit(&self, pages: usize) -> Duration {
        self.0.lock()[class(pages)]
            .map_or(FIRST_LIMIT, |usual| usual.mean * 3 + usual.deviation * 4)
    }
}
