//! When spans have lately been brought into the region, for those who wait as long as copying makes progress.
//!
//! Only files that were born before such a wait count for it. Later ones would keep it going for ever, and so would attempts that
//! fail again and again. The first attempt at a span counts while it lasts, since it ends if its bytes stand still.
//! A few later ones count once their bytes move: on a link that is slow and breaks now and then, all spans are at such attempts.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_client::contents::Progress;
use tidewater_protocol::Time;
use tidewater_protocol::block::SpanId;
use tokio::time::Instant;

/// Arrivals are remembered in so many periods of this length.
const PERIOD: Duration = Duration::from_millis(250);
const PERIODS: usize = 2400;

/// The rate of copying is the mean of so many periods, or of those since the copying began.
const RATE_PERIODS: u32 = 40;

/// Once so many spans have failed, no attempt counts until it has succeeded.
const MAX_FAILED: usize = 4096;

/// How many attempts at one span may move bytes, fail, and count as progress. A guess.
const ATTEMPTS_IN_VAIN: u8 = 8;

#[derive(Default)]
pub struct Arrivals(Mutex<State>);

#[derive(Default)]
struct State {
    /// For each period with any arrival, when it began and the earliest birth.
    periods: VecDeque<(Instant, Time)>,
    /// For each of the last periods with any arrival, when it began and the bytes.
    bytes: VecDeque<(Instant, u64)>,
    under_way: BTreeMap<SpanId, Progress>,
    /// The spans that have failed, and how many more attempts at each may move bytes in vain and still count.
    failed: BTreeMap<SpanId, u8>,
}

/// How an attempt to bring a span has ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Ending {
    Arrived,
    Unread,
    /// It was read, and this region's disks did not all take it. Reading it again is no progress.
    Unstored,
    /// It was read for a reader, and is not this region's to store.
    Foreign,
}

impl Arrivals {
    /// Runs an attempt to bring `span`, whose reads are watched by `progress`. Returns whether the span has arrived.
    pub async fn watch(
        &self,
        span: SpanId,
        progress: &Progress,
        attempt: impl Future<Output = Ending>,
    ) -> bool {
        self.0.lock().under_way.insert(span, progress.clone());
        let ending = attempt.await;
        let mut state = self.0.lock();
        state.under_way.remove(&span);
        let (left, is_full) = (state.failed.remove(&span), state.failed.len() == MAX_FAILED);
        let counts = match ending {
            Ending::Arrived => true,
            Ending::Unread => progress.has_moved() && left != Some(0) && !is_full,
            Ending::Unstored | Ending::Foreign => false,
        };
        match ending {
            // Some never come, as when their files are purged.
            Ending::Arrived if is_full => _ = state.failed.pop_first(),
            Ending::Unread if !is_full => {
                _ = state.failed.insert(span, left.unwrap_or(ATTEMPTS_IN_VAIN) - u8::from(counts))
            }
            Ending::Unstored if !is_full => _ = state.failed.insert(span, 0),
            _ => {}
        }
        drop(state);
        if counts {
            self.note(span.file.born());
        }
        ending == Ending::Arrived
    }

    /// Counts bytes that have come from abroad. A whole span can take a node a minute, so each piece counts.
    pub fn count(&self, arrived_bytes: u64) {
        let periods = &mut self.0.lock().bytes;
        match periods.back_mut().filter(|(began, _)| began.elapsed() < PERIOD) {
            Some((_, bytes)) => *bytes += arrived_bytes,
            None => periods.push_back((Instant::now(), arrived_bytes)),
        }
        if periods.len() > RATE_PERIODS as usize {
            periods.pop_front();
        }
    }

    pub fn bytes_per_s(&self) -> u64 {
        let (periods, time) = (&self.0.lock().bytes, PERIOD * RATE_PERIODS);
        let recent = || periods.iter().filter(|(began, _)| began.elapsed() < time);
        let time = recent().next().map_or(time, |(began, _)| began.elapsed().max(time / 10));
        (recent().map(|&(_, bytes)| bytes).sum::<u64>() as f64 / time.as_secs_f64()) as u64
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
        let State { periods, under_way, failed, .. } = &*self.0.lock();
        let counts = |(span, progress): (&SpanId, &Progress)| {
            span.file.born() <= born_by
                && failed.get(span).is_none_or(|&left| left > 0 && progress.has_moved())
        };
        if failed.len() < MAX_FAILED && under_way.iter().any(counts) {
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

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn a_repeated_attempt_is_progress_while_its_bytes_move_but_not_for_ever() {
    use tidewater_protocol::volume::Geometry;
    use tidewater_protocol::{FileId, ShardId, SpanDigest, VolumeId};

    let (file, geometry) = (FileId::new(ShardId(0), Time::ZERO, 1), Geometry::Copies);
    let (volume, digest) = (VolumeId(0), SpanDigest::default());
    let span = SpanId { volume, file, number: 0, geometry, len: 1, crc: 0, digest };
    let counts = async |arrivals: &Arrivals, moves: bool, ending: Ending| {
        tokio::time::advance(PERIOD).await;
        let (progress, mut last) = (Progress::default(), None);
        let attempt = async {
            moves.then(|| progress.note(Instant::now()));
            last = arrivals.last(Time::MAX);
            ending
        };
        arrivals.watch(span, &progress, attempt).await;
        last == Some(Duration::ZERO)
    };
    let arrivals = &Arrivals::default();
    assert!(counts(arrivals, false, Ending::Unread).await, "the first");
    assert!(!counts(arrivals, false, Ending::Unread).await);
    for _ in 0..ATTEMPTS_IN_VAIN {
        assert!(counts(arrivals, true, Ending::Unread).await);
    }
    assert!(!counts(arrivals, true, Ending::Unread).await);

    let arrivals = &Arrivals::default();
    assert!(counts(arrivals, true, Ending::Unstored).await);
    assert!(!counts(arrivals, true, Ending::Unstored).await);
}
