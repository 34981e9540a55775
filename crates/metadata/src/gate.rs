//! Admission control for clients' writes, at the first node that they reach.
//!
//! Without it a flood fills every queue on the way to the log. Each write then outlives its request and is sent again, and
//! the cluster logs nothing but refusals. By Little's law, a node that keeps no more writes open than it finishes in one
//! period finishes each in about that time. The limit applies only once a write has taken longer, so bursts are free, up to
//! a size at which they would hold up other users for long.

use std::ops::RangeInclusive;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_net::Returns;
use tidewater_protocol::write::{Mutate, Op};
use tidewater_protocol::{HashMap, RpcError};
use tokio::time::Instant;

/// On top of the round trip to the primary. Writes get cheaper in large batches, so it is as long as their clients' timeout
/// allows. See journal/floods.md.
const PERIOD: Duration = Duration::from_millis(600);

/// The limit falls no lower, so that writes share their syncs however slow those are. A guess.
const MIN_LIMIT: usize = 128;

/// Without a limit, a node keeps this many writes open, and two more for each that it has lately finished. A guess.
const BURST: usize = 2048;

/// Writes come back at this many times the rate at which they finish, so that no room stays unused.
const RETURNS_PER_WRITE: usize = 2;
const PAUSES: RangeInclusive<Duration> = Duration::from_millis(20)..=Duration::from_secs(4);

pub struct WriteGate(Mutex<State>);

struct State {
    period: u64,
    period_ends: Instant,
    limit: Option<usize>,
    open: usize,
    /// No count is zero.
    open_by_uid: HashMap<u32, usize>,
    /// How many of the open writes began before this period.
    stragglers: usize,
    /// Both in this period.
    finished: usize,
    has_deferred: bool,
    /// In the period before.
    finished_earlier: usize,
    returns: Returns,
}

/// A write counts as open until this is dropped.
pub struct Pass<'a> {
    gate: &'a WriteGate,
    uid: u32,
    period: u64,
}

impl Default for WriteGate {
    fn default() -> WriteGate {
        WriteGate(Mutex::new(State {
            period: 0,
            period_ends: Instant::now(),
            limit: None,
            open: 0,
            open_by_uid: HashMap::default(),
            stragglers: 0,
            finished: 0,
            finished_earlier: 0,
            has_deferred: false,
            returns: Returns::new(PAUSES),
        }))
    }
}

impl WriteGate {
    /// Leases are always kept up. A save has stored its blocks already, so it may take twice its user's share.
    pub fn admit(&self, request: &Mutate, round_trip: Duration) -> Result<Pass<'_>, RpcError> {
        let shares = match request.op {
            Op::Renew(_) | Op::Release(_) => usize::MAX,
            Op::Save { .. } => 2,
            _ => 1,
        };
        self.enter(request.user.uid, shares, PERIOD + round_trip, Instant::now())
    }

    fn enter(
        &self,
        uid: u32,
        shares: usize,
        period: Duration,
        now: Instant,
    ) -> Result<Pass<'_>, RpcError> {
        let state = &mut *self.0.lock();
        if now >= state.period_ends {
            state.begin_period(now + period);
        }
        let limit = state.limit.unwrap_or(BURST + 2 * state.finished.max(state.finished_earlier));
        if !state.has_room(uid, limit.saturating_mul(shares)) {
            let gap = period / (RETURNS_PER_WRITE * limit) as u32;
            state.has_deferred = true;
            return Err(RpcError::Deferred {
                pause_ms: state.returns.book(uid, gap, now).as_millis() as u16,
            });
        }
        state.open += 1;
        *state.open_by_uid.entry(uid).or_default() += 1;
        Ok(Pass { gate: self, uid, period: state.period })
    }
}

impl State {
    fn begin_period(&mut self, ends: Instant) {
        self.limit = match self.stragglers {
            0 => self.limit.filter(|_| self.has_deferred).map(|it| it.max(2 * self.finished)),
            _ => Some(self.finished.max(MIN_LIMIT)),
        };
        self.finished_earlier = self.finished;
        (self.period, self.period_ends) = (self.period + 1, ends);
        (self.stragglers, self.finished, self.has_deferred) = (self.open, 0, false);
    }

    /// A full node still has room for a user who has less than an equal share.
    fn has_room(&self, uid: u32, limit: usize) -> bool {
        let own = self.open_by_uid.get(&uid).unwrap_or(&0);
        self.open.min(own * self.open_by_uid.len()) < limit
    }
}

impl Drop for Pass<'_> {
    fn drop(&mut self) {
        let state = &mut *self.gate.0.lock();
        (state.open, state.finished) = (state.open - 1, state.finished + 1);
        state.stragglers -= usize::from(self.period < state.period);
        let own = state.open_by_uid.get_mut(&self.uid).expect("each pass is counted");
        *own -= 1;
        if *own == 0 {
            state.open_by_uid.remove(&self.uid);
        }
    }
}

#[test]
fn a_burst_is_free_and_a_standing_queue_is_limited_at_the_cost_of_its_user() {
    let (gate, began) = (WriteGate::default(), Instant::now());
    let offer = |uid, shares, period: u32| {
        let enter = |_| gate.enter(uid, shares, PERIOD, began + period * PERIOD).ok();
        Vec::from_iter((0..1000).filter_map(enter))
    };
    let mut burst = offer(1, 1, 0);
    assert_eq!([burst.len(), offer(1, 1, 1).len()], [1000, 1000]);
    assert_eq!([offer(1, 1, 2).len(), offer(2, 1, 2).len()], [0, 500]);
    burst.truncate(400);
    assert_eq!(offer(1, 1, 3).len(), 500 + 600 - 400);
    assert_eq!(offer(1, usize::MAX, 3).len(), 1000);
    burst.clear();
    assert_eq!([4, 5].map(|period| offer(1, 1, period).len()), [1000, 1000]);
    assert_eq!(gate.0.lock().limit, None);
}

#[test]
fn no_burst_puts_more_ahead_of_another_user_than_the_node_can_soon_finish() {
    let (gate, now) = (WriteGate::default(), Instant::now());
    let offer =
        |uid| Vec::from_iter((0..30_000).filter_map(|_| gate.enter(uid, 1, PERIOD, now).ok()));
    let burst = offer(1);
    assert_eq!([burst.len(), offer(2).len()], [BURST, BURST / 2]);
    drop(burst);
    assert_eq!(offer(1).len(), 4 * BURST);
}
