//! When a thread receives, and which calls it drops. There is no socket or clock in here.
//!
//! **Gathering.** A wake-up and a call to a peer cost as much as several answers. So while the calls come from a crowd
//! of quiet clients, the thread lets them gather between rounds. Busy clients each wait for one answer before they send the
//! next call, so that would only slow them.
//!
//! **Shedding** is CoDel as servers use it. A burst may queue for long, but a queue that has not been empty for that long is
//! a standing one, and from then on is allowed only a short time. When the time is up the thread empties the queue, and serves
//! just the first few calls of each user in it. So a flood costs the users who have no part in it nothing.

use std::time::Duration;

use tidewater_protocol::HashMap;
use tokio::time::Instant;

/// The time from one round to the next in a crowd. journal/read-port.md compares others.
const GATHER_PERIOD: Duration = Duration::from_millis(1);

/// A crowd is at least this many callers in one window, who make fewer than two calls each on average. Guesses.
const CROWD_CALLERS: usize = 32;
const CROWD_WINDOW: Duration = Duration::from_millis(10);

/// Callers are counted in a bitmap of this many words, which is exact enough up to 500,000 calls a second.
const CALLER_WORDS: usize = 128;

/// How long a backlog may last at first, and how long while the last shedding is [`OVERLOAD_MEMORY`] ago or less.
/// The short one is half of what a `stat` may take. The others are CoDel's usual interval.
const BURST_BACKLOG: Duration = Duration::from_millis(100);
const STANDING_BACKLOG: Duration = Duration::from_millis(5);
const OVERLOAD_MEMORY: Duration = Duration::from_millis(100);

/// Work is counted in lookups. This many bytes of a reply take about as long as one.
const REPLY_BYTES_PER_CALL: usize = 256;

/// The work that one user gets while a queue is emptied. Those who speak for any user count as one.
const WORK_WHILE_SHEDDING: usize = 64;

/// Beyond this much in one round a user's costly calls take turns in their handlers, and beyond the
/// second figure all are dropped. Guesses, of about 1 and 8 ms.
const WORK_BEFORE_TURNS: usize = 512;
const MAX_WORK: usize = 4096;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Admission {
    Serve,
    LeaveToHandler,
    Drop,
}

pub struct Intake {
    calls_in_round: usize,
    /// By uid: in this round, or since shedding began.
    work: HashMap<Option<u32>, usize>,
    backlog_since: Option<Instant>,
    is_shedding: bool,
    last_shed: Option<Instant>,
    window: Window,
    is_crowd: bool,
    next_round: Instant,
}

struct Window {
    began: Instant,
    calls: usize,
    callers: [u64; CALLER_WORDS],
}

impl Window {
    fn new(began: Instant) -> Window {
        Window { began, calls: 0, callers: [0; CALLER_WORDS] }
    }
}

impl Intake {
    pub fn new(now: Instant) -> Intake {
        Intake {
            calls_in_round: 0,
            work: HashMap::default(),
            backlog_since: None,
            is_shedding: false,
            last_shed: None,
            window: Window::new(now),
            is_crowd: false,
            next_round: now,
        }
    }

    /// Until when clients' packets are left in their socket, if they are.
    pub fn gathers_until(&self, now: Instant) -> Option<Instant> {
        Some(self.next_round).filter(|&next| now < next)
    }

    pub fn is_overloaded(&self, now: Instant) -> bool {
        self.last_shed.is_some_and(|last| now - last <= OVERLOAD_MEMORY)
    }

    pub fn calls_in_round(&self) -> usize {
        self.calls_in_round
    }

    /// Judges a call under `ticket`, which is a random number.
    pub fn admit(&mut self, ticket: u64, uid: Option<u32>, is_costly: bool) -> Admission {
        self.calls_in_round += 1;
        self.window.callers[(ticket >> 6) as usize % CALLER_WORDS] |= 1 << (ticket % 64);
        let work = self.work.entry(uid).or_default();
        *work += 1;
        match *work {
            work if self.is_shedding && work > WORK_WHILE_SHEDDING => Admission::Drop,
            _ if uid.is_none() => Admission::Serve,
            work if work > MAX_WORK => Admission::Drop,
            work if work > WORK_BEFORE_TURNS && is_costly => Admission::LeaveToHandler,
            _ => Admission::Serve,
        }
    }

    pub fn charge_reply(&mut self, uid: Option<u32>, bytes: usize) {
        if bytes >= REPLY_BYTES_PER_CALL {
            *self.work.entry(uid).or_default() += bytes / REPLY_BYTES_PER_CALL;
        }
    }

    /// Whether the costly calls of `uid` that have waited must now take turns in their handlers.
    pub fn has_had_its_share(&self, uid: Option<u32>) -> bool {
        uid.is_some() && self.work.get(&uid).is_some_and(|&work| work > WORK_BEFORE_TURNS)
    }

    /// The round that began at `now` has received all that it will, and has left a backlog or not.
    pub fn end_round(&mut self, now: Instant, has_backlog: bool) {
        let calls = std::mem::take(&mut self.calls_in_round);
        self.window.calls += calls;
        if now - self.window.began >= CROWD_WINDOW {
            let Window { calls, callers, began } =
                std::mem::replace(&mut self.window, Window::new(now));
            let callers = callers.iter().map(|word| word.count_ones() as usize).sum::<usize>();
            self.is_crowd =
                callers >= CROWD_CALLERS && calls < 2 * callers && now - began < OVERLOAD_MEMORY;
        }
        if self.is_crowd && calls > 0 && !has_backlog {
            self.next_round = now + GATHER_PERIOD;
        }

        self.backlog_since = self.backlog_since.or(Some(now)).filter(|_| has_backlog);
        let limit = if self.is_overloaded(now) { STANDING_BACKLOG } else { BURST_BACKLOG };
        let is_shedding = self.backlog_since.is_some_and(|since| now - since >= limit);
        if !(std::mem::replace(&mut self.is_shedding, is_shedding) && is_shedding) {
            self.work.clear();
        }
        if is_shedding {
            self.last_shed = Some(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Whether rounds gather after 20 ms of 50 calls a millisecond from so many callers.
    fn gathers_for(callers: u64) -> bool {
        let start = Instant::now();
        let mut intake = Intake::new(start);
        for ms in 0..=20 {
            (50 * ms..50 * (ms + 1)).for_each(|call| _ = intake.admit(call % callers, None, false));
            intake.end_round(start + MS * ms as u32, false);
        }
        intake.gathers_until(start + 20 * MS).is_some()
    }

    #[test]
    fn only_a_crowd_of_quiet_clients_waits_for_a_batch() {
        assert_eq!([1, 6, 64, 200, 4000].map(gathers_for), [false, false, false, false, true]);
    }

    #[test]
    fn a_burst_is_served_and_a_standing_queue_is_shed_at_the_cost_of_the_flooder() {
        let start = Instant::now();
        let mut intake = Intake::new(start);
        // Returns how many calls were served of the flooder's 90, and of another user's 6.
        let mut round = |ms: u32, has_backlog| {
            let served = [(1, 90), (2, 6)].map(|(uid, calls)| {
                (0..calls).filter(|_| intake.admit(0, Some(uid), false) == Admission::Serve).count()
            });
            intake.end_round(start + MS * ms, has_backlog);
            served
        };
        assert!((0..=100).all(|ms| round(ms, true) == [90, 6]));
        assert_eq!([round(101, true), round(101, false)], [[64, 6], [0, 6]]);
        assert!((102..=107).all(|ms| round(ms, true) == [90, 6]));
        assert_eq!(round(108, false), [64, 6]);
        assert!((300..400).all(|ms| round(ms, true) == [90, 6]));
    }

    #[test]
    fn a_user_with_many_long_listings_takes_turns_until_the_next_round() {
        let mut intake = Intake::new(Instant::now());
        intake.charge_reply(Some(1), 4 * 36_000);
        let calls = [(1, true), (1, false), (2, true)];
        let admitted = calls.map(|(uid, is_costly)| intake.admit(0, Some(uid), is_costly));
        assert_eq!(admitted, [Admission::LeaveToHandler, Admission::Serve, Admission::Serve]);
        intake.end_round(Instant::now(), false);
        assert_eq!(intake.admit(0, Some(1), true), Admission::Serve);
    }
}
