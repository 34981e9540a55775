//! When spans have lately been brought into the region, for those who wait as long as copying makes progress.
//!
//! Only files that were born before such a wait count for it. Later ones would keep it going for ever, and so would attempts that
//! fail again and again. The first attempt at a span counts while it lasts, since it ends if its bytes stand still.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_protocol::Time;
use tidewater_protocol::block::SpanId;
use tokio::time::Instant;

/// Arrivals are remembered in so many periods of this length.
const PERIOD: Duration = Duration::from_millis(250);
const PERIODS: usize = 2400;

/// Once so many spans have failed, no attempt counts until it has succeeded.
const MAX_FAILED: usize = 4096;

#[derive(Default)]
pub struct Arrivals(Mutex<State>);

#[derive(Default)]
struct State {
    /// For each period with any arrival, when it began and the earliest birth.
    periods: VecDeque<(Instant, Time)>,
    under_way: BTreeSet<SpanId>,
    failed: BTreeSet<SpanId>,
}

impl Arrivals {
    /// Runs an attempt to bring `span`, which says whether that has arrived.
    pub async fn watch(&self, span: SpanId, attempt: impl Future<Output = bool>) -> bool {
        self.0.lock().under_way.insert(span);
        let has_arrived = attempt.await;
        let mut state = self.0.lock();
        state.under_way.remove(&span);
        if has_arrived {
            // Some never come, as when their files are purged.
            if !state.failed.remove(&span) && state.failed.len() == MAX_FAILED {
                state.failed.pop_first();
            }
            drop(state);
            self.note(span.file.born());
        } else if state.failed.len() < MAX_FAILED {
            state.failed.insert(span);
        }
        has_arrived
    }

    pub fn note(&self, born: Time) {
        let periods = &mut self.0.lock().periods;
        match periods.back_mut().filter(|(began, _)| began.elapsed() < PERIOD) {
            Some((_, earliest)) => *earliest = born.min(*earliest),
            None => periods.push_back((Instant::now(), born)),
        }
        if periods.len() > PERIODS {
            periods.pop_front();
        }
    }

    /// How long ago there was last progress with a file that was `born_by` then.
    pub fn last(&self, born_by: Time) -> Option<Duration> {
        let State { periods, under_way, failed } = &*self.0.lock();
        if failed.len() < MAX_FAILED
            && under_way.difference(failed).any(|it| it.file.born() <= born_by)
        {
            return Some(Duration::ZERO);
        }
        periods.iter().rfind(|(_, born)| *born <= born_by).map(|(began, _)| began.elapsed())
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn later_files_are_no_progress() {
    let arrivals = Arrivals::default();
    for born in [5, 9, 8] {
        arrivals.note(Time(born));
        tokio::time::advance(PERIOD).await;
    }
    assert_eq!([4, 7, 8].map(|it| arrivals.last(Time(it))), [None, Some(3 * PERIOD), Some(PERIOD)]);
}
