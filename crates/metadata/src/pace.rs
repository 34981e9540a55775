//! Group commit: which writes wait for the next *round*, to be logged together.
//!
//! A client that writes one thing after another would be slowed by every wait, and a lone write has
//! nobody to wait for. But when a crowd of clients each write now and then, no client can tell, and
//! logging each write by itself would cost several times as much.

use std::time::Duration;

use parking_lot::Mutex;
use tidewater_protocol::{ClientId, HashMap, Time};
use tokio::time::Instant;

/// Rounds begin at the multiples of this in cluster time, so all leaders share their packets and their
/// syncs. It is a fifth of a write's wait bound.
const ROUND: Duration = Duration::from_millis(10);

/// Only every other round is held while a period has writes from this many clients. Other regions always aim at
/// those, since their writes wait for a seal, and a crowd's seals follow only those.
const LONG_ROUND: Duration = ROUND.saturating_mul(2);
const LONG_ROUND_WRITERS: usize = 24;

/// A round begins at the coordinator. A shard's own writes wait this much longer, to be logged with its steps.
pub const STEPS_ARRIVE: Duration = Duration::from_millis(2);

/// How long before its round a forwarded write should arrive. Timers are up to a millisecond late.
pub const FORWARDING_SLACK: Duration = Duration::from_millis(2);

/// A write that has waited for a round elsewhere, and comes this late, still joins it. A guess: it is then logged before the
/// round's seal. Otherwise a busy forwarder would cost its writes a second wait.
const GRACE: Duration = Duration::from_millis(5);

/// Writes are counted over this period and the last.
const PERIOD: Duration = Duration::from_millis(50);

/// A client that has made more than this many in those is *streaming*, and never waits. One that writes once
/// in each round gets there.
const FEW_WRITES: u32 = 3;

/// There is a crowd if a period has had writes from this many other clients, which is over one for each round.
const CROWD_WRITERS: usize = 8;

/// A guess.
const CROWD_REMEMBERED: Duration = Duration::from_secs(2);

/// How long it is from `now` to the next multiple of `period`.
pub fn until_next(period: Duration, now: Time) -> Duration {
    period - Duration::from_nanos(now.0 % period.as_nanos() as u64)
}

/// When the first long round after `now` begins.
pub fn next_long_round(now: Time) -> Instant {
    Instant::now() + until_next(LONG_ROUND, now)
}

/// Who has lately written through this node.
pub struct Pace(Mutex<Periods>);

struct Periods {
    ends: Instant,
    crowded_at: Option<Instant>,
    current: Period,
    last: Period,
}

#[derive(Default)]
struct Period {
    writes: HashMap<ClientId, u32>,
    occasional_writers: usize,
}

impl Default for Pace {
    fn default() -> Pace {
        let (current, last) = Default::default();
        Pace(Mutex::new(Periods { ends: Instant::now(), crowded_at: None, current, last }))
    }
}

impl Pace {
    /// Notes a write, and says whether it should wait for the next round.
    pub fn admit(&self, client: ClientId) -> bool {
        let mut periods = self.0.lock();
        let Periods { current, last, .. } = periods.up_to_date();
        let writes = current.writes.entry(client).or_default();
        *writes += 1;
        let is_occasional = *writes + last.writes.get(&client).unwrap_or(&0) <= FEW_WRITES;
        current.occasional_writers += usize::from(is_occasional && *writes == 1);
        is_occasional && last.occasional_writers >= CROWD_WRITERS
    }

    /// When the first round after `now` begins.
    pub fn next_round(&self, now: Time) -> Instant {
        Instant::now() + until_next(self.period(), now)
    }

    /// The round that a write was aimed at, which may just have begun.
    pub fn aimed_round(&self, now: Time) -> Instant {
        let period = self.period();
        let wait = until_next(period, now);
        Instant::now() + wait - if period - wait < GRACE { period } else { Duration::ZERO }
    }

    fn period(&self) -> Duration {
        let is_long = self.0.lock().up_to_date().last.occasional_writers >= LONG_ROUND_WRITERS;
        if is_long { LONG_ROUND } else { ROUND }
    }

    pub fn has_crowd(&self) -> bool {
        self.0.lock().up_to_date().last.occasional_writers >= CROWD_WRITERS
    }

    /// The same, but steadier, for clients: a crowd of barely that size comes and goes many times a second.
    pub fn has_had_crowd(&self) -> bool {
        self.0.lock().up_to_date().crowded_at.is_some_and(|at| at.elapsed() < CROWD_REMEMBERED)
    }
}

impl Periods {
    fn up_to_date(&mut self) -> &mut Periods {
        let now = Instant::now();
        if now >= self.ends {
            let ended = std::mem::take(&mut self.current);
            self.last = if now < self.ends + PERIOD { ended } else { Period::default() };
            self.ends = now + PERIOD;
            if self.last.occasional_writers >= CROWD_WRITERS {
                self.crowded_at = Some(now);
            }
        }
        self
    }
}

#[tokio::test(start_paused = true)]
async fn only_an_occasional_writer_in_a_crowd_waits() {
    let (pace, streaming) = (Pace::default(), ClientId(0));
    let mut others = (1..).map(ClientId);
    let mut after_writes_every = async |gap_ms| {
        for client in others.by_ref().take(200) {
            pace.admit(client);
            pace.admit(streaming);
            tokio::time::advance(Duration::from_millis(gap_ms)).await;
        }
        [pace.admit(others.next().unwrap()), pace.admit(streaming)]
    };
    assert_eq!(after_writes_every(10).await, [false, false]);
    assert_eq!(after_writes_every(1).await, [true, false]);
    tokio::time::advance(2 * PERIOD).await;
    assert!(!pace.admit(ClientId(u64::MAX)));
}
