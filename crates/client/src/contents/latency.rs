//! How long a read of a block usually takes, and so when one is late and which nodes are busy.
//!
//! A fixed limit would be too long for flash and too short for a loaded cluster, where hedging every
//! read adds to the load. So this follows TCP's estimate of a round trip, for each size of read.
//!
//! On full links some reads are late by any such measure, and a hedge only takes room from another read. So
//! hedges are paid for from savings, and a reader that has spent them is far more patient.

use std::time::Duration;

use parking_lot::Mutex;
use tidewater_protocol::volume::DiskAt;
use tidewater_protocol::{HashMap, NodeId};
use tokio::time::Instant;

/// Each class of reads is four times as long as the last, up to the longest block.
const CLASSES: usize = 7;

/// When a read is late if there has been none like it. It has to cover making a connection.
const FIRST_LIMIT: Duration = Duration::from_millis(250);

/// The same for a read of up to so many pages, which costs little to repeat.
const FIRST_SHORT_LIMIT: Duration = Duration::from_millis(120);
const SHORT_PAGES: usize = 128;

/// Reading this many pages pays for one page of hedging.
const PAGES_PER_HEDGED_PAGE: usize = 50;

/// How many pages a reader may hedge before it has paid for any.
const CREDIT_PAGES: usize = 1024;

/// How many times as long a reader waits while it is beyond that.
const TIMEOUT_FACTOR_IN_DEBT: u32 = 5;

/// Slowness is reckoned against this if reads are usually quicker. Below it they differ mostly by the order in
/// which the reader got to them, and rebuilding a block would cost it more than waiting does.
const MIN_USUAL: Duration = Duration::from_millis(10);

/// No one read counts as more than this many times as slow as usual.
const MAX_SLOWNESS: f32 = 8.0;

/// A node that has not been read from for this long is taken to be as fast as any, and so is tried again.
const SLOWNESS_LASTS: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Latencies(Mutex<State>);

#[derive(Default)]
struct State {
    estimates: [Option<Estimate>; CLASSES],
    /// How many pages are yet to be read to pay for past hedges.
    owed_pages: usize,
    /// How many times as long as usual each node's latest reads took, and when the last was.
    slowness: HashMap<NodeId, (f32, Instant)>,
}

#[derive(Clone, Copy)]
struct Estimate {
    mean: Duration,
    deviation: Duration,
}

impl Estimate {
    fn limit(self) -> Duration {
        self.mean * 3 + self.deviation * 4
    }
}

fn class(pages: usize) -> usize {
    (pages.max(1).ilog(4) as usize).min(CLASSES - 1)
}

impl State {
    fn timeout_factor(&self) -> u32 {
        if self.owed_pages > CREDIT_PAGES * PAGES_PER_HEDGED_PAGE {
            TIMEOUT_FACTOR_IN_DEBT
        } else {
            1
        }
    }

    fn slowness(&self, node: NodeId, now: Instant) -> f32 {
        let known = self.slowness.get(&node).filter(|&&(_, as_of)| now < as_of + SLOWNESS_LASTS);
        known.map_or(1.0, |&(slowness, _)| slowness)
    }

    fn note(&mut self, node: NodeId, slowness: f32) {
        let now = Instant::now();
        let blend = (self.slowness(node, now) * 3.0 + slowness.min(MAX_SLOWNESS)) / 4.0;
        self.slowness.insert(node, (blend, now));
    }
}

impl Latencies {
    pub fn record(&self, node: NodeId, pages: usize, took: Duration) {
        let state = &mut *self.0.lock();
        state.owed_pages = state.owed_pages.saturating_sub(pages);
        let first = Estimate { mean: took, deviation: took / 2 };
        let Estimate { mean, deviation } = state.estimates[class(pages)].get_or_insert(first);
        *deviation = (*deviation * 7 + mean.abs_diff(took)) / 8;
        *mean = (*mean * 15 + took) / 16;
        let usual = MIN_USUAL.max(*mean);
        state.note(node, took.div_duration_f32(usual));
    }

    /// Notes a read that may never be recorded, since it will not be waited for.
    pub fn record_late(&self, node: NodeId) {
        self.0.lock().note(node, MAX_SLOWNESS);
    }

    /// How many times as long as usual a read from each of these disks is likely to take.
    pub fn slowness(&self, disks: &[DiskAt]) -> Vec<f32> {
        let (state, now) = (self.0.lock(), Instant::now());
        disks.iter().map(|at| state.slowness(at.node, now)).collect()
    }

    /// Notes that so many pages were asked for only because others were late.
    pub fn record_hedge(&self, pages: usize) {
        let owed = &mut self.0.lock().owed_pages;
        // A debt that grew without end would outlast the overload that made it.
        *owed =
            (*owed + pages * PAGES_PER_HEDGED_PAGE).min(4 * CREDIT_PAGES * PAGES_PER_HEDGED_PAGE);
    }

    /// After how long a read of that many pages is late, which is never less than `least`.
    pub fn limit(&self, pages: usize, least: Duration) -> Duration {
        let state = self.0.lock();
        let usual = state.estimates[class(pages)];
        let first = if pages <= SHORT_PAGES { FIRST_SHORT_LIMIT } else { FIRST_LIMIT };
        let limit = usual.map_or(first, Estimate::limit);
        limit.max(least) * state.timeout_factor()
    }

    /// The same for a read whose bytes are moving, which a hedge would fetch twice for certain. There
    /// is no limit until others have shown that the network can do better.
    pub fn limit_on_its_way(&self, pages: usize) -> Option<Duration> {
        let state = self.0.lock();
        Some(state.estimates[class(pages)]?.limit() * state.timeout_factor().pow(2))
    }

    /// After how long a silence a node's reads are late. On full links TCP starves some connections.
    pub fn silence_limit(&self, usual: Duration) -> Duration {
        usual * self.0.lock().timeout_factor()
    }
}

#[test]
fn a_reader_that_has_hedged_much_is_patient_until_it_has_read_much_more() {
    let (latencies, least) = (Latencies::default(), Duration::from_secs(1));
    latencies.record_hedge(CREDIT_PAGES);
    assert_eq!(latencies.limit(1, least), least);
    latencies.record_hedge(2);
    latencies.record(NodeId(1), 2 * PAGES_PER_HEDGED_PAGE - 1, Duration::ZERO);
    assert_eq!(latencies.limit(1, least), least * TIMEOUT_FACTOR_IN_DEBT);
    latencies.record(NodeId(1), 1, Duration::ZERO);
    assert_eq!(latencies.limit(1, least), least);
}
