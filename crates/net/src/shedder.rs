//! Load shedding: which calls of clients an overloaded node turns away, and for how long.
//!
//! Overload is measured as in CoDel, by the time that calls have spent in the queue: a queue that stays
//! above its target for a whole interval is no burst. The response differs, since turning a call away costs
//! a good part of what serving it does. A node that turned away two calls in three would serve few. So it
//! turns away about one in thirty, and tells each of those clients to send nothing new for a while. That
//! *retry-after* grows until the crowd that is left fits.
//!
//! As in DAGOR, work that is begun goes before new work, and users are told apart. A user's waits count
//! by the square of that user's demand against the heaviest's, so the heaviest is turned away first, and
//! a light one not at all.
//!
//! There is no socket or clock here. Each thread that takes calls has a shedder of its own.

use std::time::Duration;

use tidewater_protocol::{Class, Failure, HashMap, TIMEOUTS, Terms};
use tokio::time::Instant;

const TARGET: Duration = TIMEOUTS.queue_target;
const INTERVAL: Duration = TIMEOUTS.queue_interval;

/// When shedding begins, the longest pause is this many times the wait in the queue. Chosen in the
/// simulator, where twice as much made calls fail after a node's death (journal/shedding.md).
const FIRST_PAUSE_IN_WAITS: u32 = 4;

/// A user's pauses grow while more than one call is turned away for this many that are served. Refusals
/// then take 1 or 2% of the node, of the 10% that overload may cost.
const SERVED_PER_REFUSAL: f64 = 32.0;

/// The least and the most that pauses are multiplied by in one interval. Chosen in the simulator.
const PAUSE_FACTORS: (f64, f64) = (0.75, 2.0);

/// Decides, for one thread, which calls are served.
#[derive(Default)]
pub struct Shedder {
    /// Those who have called in the last few intervals.
    users: HashMap<u32, Account>,
    /// The highest `demand` among them.
    top_demand: u32,
    interval_began: Option<Instant>,
    /// Which part of the longest pause the last refusal asked for, in 256ths.
    spread: u8,
}

#[derive(Default)]
struct Account {
    /// Calls that have come, halved for each interval since.
    demand: u32,
    /// In this interval.
    served: u32,
    refused: u32,
    /// Since when every call has waited for longer than the target.
    late_since: Option<Instant>,
    /// The waits beyond the target, added up. Each interval's worth costs a refusal.
    excess: Duration,
    /// Refusals ask for pauses of up to this. Zero unless this user's calls are being shed.
    longest_pause: Duration,
}

impl Shedder {
    /// Decides on a call that joined the queue when it `arrived`, and has `now` reached the front. The
    /// failure is [`Failure::Overloaded`], and the call must then not be run.
    pub fn admit(&mut self, terms: Terms, arrived: Instant, now: Instant) -> Result<(), Failure> {
        self.end_intervals(now);
        let (account, waited) = (self.users.entry(terms.uid).or_default(), now - arrived);
        account.handle_wait(waited, now);
        account.demand += 1;
        self.top_demand = self.top_demand.max(account.demand);
        if waited <= terms.timeout() && !account.sheds(terms.class, waited, self.top_demand) {
            account.served += 1;
            return Ok(());
        }
        account.refused += 1;
        // Steps of the golden ratio spread evenly, so those who are sent away together return one by one.
        self.spread = self.spread.wrapping_add(157);
        let retry_after = account.longest_pause * u32::from(self.spread) / 256;
        Err(Failure::Overloaded { retry_after: retry_after.max(TARGET) })
    }

    /// Nobody is remembered for more than a few dozen intervals, so this is short after any rest.
    fn end_intervals(&mut self, now: Instant) {
        let began = self.interval_began.get_or_insert(now);
        while now - *began >= INTERVAL {
            self.users.retain(|_, account| account.end_interval());
            self.top_demand /= 2;
            *began = if self.users.is_empty() { now } else { *began + INTERVAL };
        }
    }
}

impl Account {
    /// A queue takes about as long to drain as its calls have waited, so that counts toward the interval.
    fn handle_wait(&mut self, waited: Duration, now: Instant) {
        if waited <= TARGET {
            self.late_since = None;
        } else if now - *self.late_since.get_or_insert(now) + waited >= INTERVAL {
            self.longest_pause =
                self.longest_pause.max(TIMEOUTS.max_retry_after.min(FIRST_PAUSE_IN_WAITS * waited));
        }
    }

    /// The part that is shed grows with the wait, from none at the target to all an interval later. A
    /// sharp limit would send the whole crowd away after one stall, and leave the node idle.
    fn sheds(&mut self, class: Class, waited: Duration, top_demand: u32) -> bool {
        if self.longest_pause.is_zero() {
            return false;
        }
        let allowed = match class {
            Class::New => TARGET,
            Class::Begun => TARGET + INTERVAL,
        };
        let share = f64::from(self.demand) / f64::from(top_demand);
        self.excess += waited.mul_f64(share * share).saturating_sub(allowed).min(INTERVAL);
        self.excess.checked_sub(INTERVAL).inspect(|&left| self.excess = left).is_some()
    }

    /// Returns whether there is anything left to remember.
    fn end_interval(&mut self) -> bool {
        let too_many = f64::from(self.refused) * SERVED_PER_REFUSAL / f64::from(self.served.max(1));
        let next = self
            .longest_pause
            .mul_f64(too_many.clamp(PAUSE_FACTORS.0, PAUSE_FACTORS.1))
            .min(TIMEOUTS.max_retry_after);
        self.longest_pause = if next < TARGET { Duration::ZERO } else { next };
        let is_active = self.demand > 0 || !self.longest_pause.is_zero();
        (self.demand, self.served, self.refused) = (self.demand / 2, 0, 0);
        is_active
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const NEW: Terms = Terms { class: Class::New, ..Terms::UNSTATED };

    struct Node(Shedder, Instant);

    impl Node {
        fn new() -> Node {
            Node(Shedder::default(), Instant::now())
        }

        /// One call comes each millisecond, with each of `terms` in turn, and has waited for `waited_ms`.
        /// Returns how many of the last of `terms` were refused, and their longest retry-after.
        fn run(&mut self, for_ms: usize, waited_ms: u32, terms: &[Terms]) -> (u32, Duration) {
            let mut refusals = (0, Duration::ZERO);
            for &call in terms.iter().cycle().take(for_ms) {
                self.1 += MS;
                let verdict = self.0.admit(call, self.1, self.1 + waited_ms * MS);
                if let Err(Failure::Overloaded { retry_after }) = verdict
                    && Some(&call) == terms.last()
                {
                    refusals = (refusals.0 + 1, refusals.1.max(retry_after));
                }
            }
            refusals
        }
    }

    #[test]
    fn a_burst_is_served_and_a_standing_queue_is_shed_for_ever_longer() {
        let mut node = Node::new();
        assert_eq!(node.run(40, 55, &[NEW]).0, 0);
        assert_eq!(node.run(100, 4, &[NEW]).0, 0);
        assert_eq!(node.run(45, 55, &[NEW]).0, 0);
        let (refused, longest) = node.run(1000, 55, &[NEW]);
        assert!(refused == 500 && longest > TIMEOUTS.max_retry_after * 9 / 10, "{refused}");
        assert_eq!(node.run(3000, 4, &[NEW]).0, 0);
        assert_eq!(node.run(40, 55, &[NEW]).0, 0);
    }

    #[test]
    fn work_that_is_begun_and_light_users_are_spared() {
        for spared in [Terms { class: Class::Begun, ..NEW }, Terms { uid: 1, ..NEW }] {
            let mut calls = vec![NEW; 19];
            assert!(Node::new().run(1000, 20, &calls).0 > 100);
            calls.push(spared);
            assert_eq!(Node::new().run(1000, 20, &calls).0, 0);
        }
    }

    #[test]
    fn a_call_whose_caller_has_gone_is_not_run() {
        let hasty = Terms { timeout_ms: 3, ..NEW };
        assert_eq!([3, 4].map(|waited_ms| Node::new().run(10, waited_ms, &[hasty]).0), [0, 10]);
    }
}
