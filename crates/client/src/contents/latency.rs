//! How long a read of a block usually takes, and so when one is late.
//!
//! A fixed limit would be too long for flash and too short for a loaded cluster, where hedging every
//! read adds to the load. So this follows TCP's estimate of a round trip, for each size of read.
//!
//! On full links some reads are late by any such measure, and a hedge only takes room from another read. So
//! hedges are paid for from savings, and a reader that has spent them is far more patient.

use std::time::Duration;

use parking_lot::Mutex;

/// Each class of reads is four times as long as the last, up to the longest block.
const CLASSES: usize = 7;

/// When a read is late if there has been none like it. It has to cover making a connection.
const FIRST_LIMIT: Duration = Duration::from_millis(250);

/// Reading this many pages pays for one page of hedging.
const PAGES_PER_HEDGED_PAGE: usize = 50;

/// How many pages a reader may hedge before it has paid for any.
const CREDIT_PAGES: usize = 1024;

/// How many times as long a reader waits while it is beyond that.
const PATIENCE_IN_DEBT: u32 = 8;

#[derive(Default)]
pub(super) struct Latencies(Mutex<State>);

#[derive(Default)]
struct State {
    estimates: [Option<Estimate>; CLASSES],
    /// How many pages are yet to be read to pay for past hedges.
    owed_pages: usize,
}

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
        let State { estimates, owed_pages } = &mut *self.0.lock();
        *owed_pages = owed_pages.saturating_sub(pages);
        let first = Estimate { mean: took, deviation: took / 2 };
        let Estimate { mean, deviation } = estimates[class(pages)].get_or_insert(first);
        *deviation = (*deviation * 7 + mean.abs_diff(took)) / 8;
        *mean = (*mean * 15 + took) / 16;
    }

    /// Notes that so many pages were asked for only because others were late.
    pub fn record_hedge(&self, pages: usize) {
        let owed = &mut self.0.lock().owed_pages;
        // A debt that grew without end would outlast the overload that made it.
        *owed = (*owed + pages * PAGES_PER_HEDGED_PAGE).min(4 * CREDIT_PAGES * PAGES_PER_HEDGED_PAGE);
    }

    /// After how long a read of that many pages is late, which is never less than `least`.
    pub fn limit(&self, pages: usize, least: Duration) -> Duration {
        let state = self.0.lock();
        let usual = state.estimates[class(pages)];
        let limit = usual.map_or(FIRST_LIMIT, |usual| usual.mean * 3 + usual.deviation * 4);
        let is_in_debt = state.owed_pages > CREDIT_PAGES * PAGES_PER_HEDGED_PAGE;
        limit.max(least) * if is_in_debt { PATIENCE_IN_DEBT } else { 1 }
    }
}

#[test]
fn a_reader_that_has_hedged_much_is_patient_until_it_has_read_much_more() {
    let (latencies, least) = (Latencies::default(), Duration::from_secs(1));
    latencies.record_hedge(CREDIT_PAGES);
    assert_eq!(latencies.limit(1, least), least);
    latencies.record_hedge(2);
    latencies.record(2 * PAGES_PER_HEDGED_PAGE - 1, Duration::ZERO);
    assert_eq!(latencies.limit(1, least), least * PATIENCE_IN_DEBT);
    latencies.record(1, Duration::ZERO);
    assert_eq!(latencies.limit(1, least), least);
}
