//! The node's clock, which counts cluster time.
//!
//! It is a hybrid logical clock whose physical part is monotonic time, not the wall clock. So the
//! difference between two times is an age that has really passed, whatever wall clocks have done.

use std::ops::RangeInclusive;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_protocol::{DateOffset, Time};
use tokio::time::Instant;

/// How long the clock runs on after most voters were last heard, and so the most that an outage, a
/// pause or a jump of the monotonic clock adds to any age. A guess, above the stalls of a busy node.
const RUNS_FOR: Duration = Duration::from_secs(1);

/// How long it runs on among voters that have no leader. A start or an election must not stop it, since
/// the deadlines of writes are in cluster time. A guess, well above both.
const RUNS_WITHOUT_LEADER: Duration = Duration::from_secs(10);

/// Never goes back, and rises to any later time that it is shown.
///
/// It runs only while this node hears most voters of some group, and such a group has lately had a leader. Otherwise
/// the nodes that are up during an outage would carry the whole outage into the cluster's time.
pub struct Clock {
    started: Instant,
    /// How much of this process's life the clock has stood still for, not counting a present stop.
    skipped_ns: AtomicU64,
    /// How much it may have run in all before it stops.
    limit_ns: AtomicU64,
    /// The time, less how long the clock has run.
    origin_ns: AtomicU64,
    /// Until when in this process's life cluster time is known to have moved.
    moved_until_ns: AtomicU64,
    /// When in this process's life it last knew of a leader.
    led_at_ns: AtomicU64,
    wall_offsets: Mutex<Option<RangeInclusive<DateOffset>>>,
}

impl Clock {
    pub(crate) fn new() -> Clock {
        let (skipped_ns, limit_ns, origin_ns, moved_until_ns, led_at_ns, wall_offsets) =
            Default::default();
        let started = Instant::now();
        Clock { started, skipped_ns, limit_ns, origin_ns, moved_until_ns, led_at_ns, wall_offsets }
    }

    /// The time now.
    pub fn now(&self) -> Time {
        Time(self.origin_ns.load(SeqCst).saturating_add(self.run_ns()))
    }

    /// Makes every later reading at least `time`.
    pub fn observe(&self, time: Time) {
        let origin_ns = time.0.saturating_sub(self.run_ns());
        // Looking first keeps the cache line shared, since few times are news.
        if origin_ns > self.origin_ns.load(SeqCst) {
            self.origin_ns.fetch_max(origin_ns, SeqCst);
            self.moved_until_ns.fetch_max(nanos(self.uptime()), SeqCst);
        }
    }

    /// For how long the clock has stood still. If this node is only cut off, the cluster's time is
    /// that much ahead.
    pub fn stopped_for(&self) -> Duration {
        self.uptime().saturating_sub(Duration::from_nanos(self.moved_until_ns.load(SeqCst)))
    }

    /// The bounds on the median of the voters' wall clocks, which meet if all voters can be heard.
    /// A minority of wrong clocks cannot move both. They are unknown while most are out of reach.
    pub fn wall_offsets(&self) -> Option<RangeInclusive<DateOffset>> {
        self.wall_offsets.lock().clone()
    }

    /// Monotonic time since this process started, for timers that must run in an outage too.
    pub(crate) fn uptime(&self) -> Duration {
        self.started.elapsed()
    }

    /// Takes the wall clocks that can be `heard` of a group's `voters`, and runs on if they are most
    /// and such a group `is_led`, or lately was.
    pub(crate) fn handle_tick(&self, mut heard: Vec<DateOffset>, voters: usize, is_led: bool) {
        heard.sort_unstable();
        let spare = heard.len().checked_sub(voters / 2 + 1);
        *self.wall_offsets.lock() = spare.map(|spare| heard[spare]..=heard[voters / 2]);
        let uptime_ns = nanos(self.uptime());
        if is_led {
            self.led_at_ns.store(uptime_ns, SeqCst);
        }
        if spare.is_some() && uptime_ns - self.led_at_ns.load(SeqCst) < nanos(RUNS_WITHOUT_LEADER) {
            let stopped_ns = uptime_ns.saturating_sub(self.limit_ns.load(SeqCst));
            let skipped_ns = self.skipped_ns.fetch_max(stopped_ns, SeqCst).max(stopped_ns);
            self.limit_ns.store(uptime_ns - skipped_ns + nanos(RUNS_FOR), SeqCst);
            self.moved_until_ns.fetch_max(uptime_ns + nanos(RUNS_FOR), SeqCst);
        }
    }

    /// How long the clock has run. The reads are in the opposite order to the writes of a tick, so
    /// a new limit is never used with an old count of what was skipped.
    fn run_ns(&self) -> u64 {
        let (limit_ns, skipped_ns) = (self.limit_ns.load(SeqCst), self.skipped_ns.load(SeqCst));
        nanos(self.uptime()).saturating_sub(skipped_ns).min(limit_ns)
    }
}

fn nanos(duration: Duration) -> u64 {
    (Time::ZERO + duration).0
}
