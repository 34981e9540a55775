//! When a thread receives, and whether it serves what comes at once. There is no socket or clock in here.
//!
//! **Gathering.** A wake-up and a call to a peer cost as much as several answers. So while the calls come from a crowd
//! of quiet clients, the thread lets them gather between rounds. Busy clients each wait for one answer before they send the
//! next call, so that would only slow them.
//!
//! **Sorting.** A socket serves its packets in the order in which they came, and does not say how long they have waited. So a
//! thread that cannot keep up empties the socket into the `backlog`, and serves from there.

use std::time::Duration;

use tidewater_protocol::HashMap;
use tokio::time::Instant;

/// In a crowd, rounds are as far apart as it takes so many calls to arrive, within these bounds. Each round costs three wake-ups, and
/// finds the processor's caches cold. journal/longer-rounds.md compares others.
const GATHERED_CALLS: u32 = 96;
const MIN_GATHER_PERIOD: Duration = Duration::from_millis(1);
const MAX_GATHER_PERIOD: Duration = Duration::from_millis(2);

/// A crowd is at least this many callers in one window, who make fewer than two calls each on average. Guesses.
const CROWD_CALLERS: usize = 32;
const CROWD_WINDOW: Duration = Duration::from_millis(10);

/// Callers are counted in a bitmap of this many words, which is exact enough up to 500,000 calls a second.
const CALLER_WORDS: usize = 128;

/// A window that has lasted this long has had a rest in it, and says nothing of a crowd.
const STALE_WINDOW: Duration = Duration::from_millis(100);

/// A round receives no more once it has this many calls or packets, so that peers wait about a millisecond at most.
/// A thread that is behind takes half as many, and so gets to sort sooner and more often.
const ROUND_CALLS: usize = 192;

/// To tell a caller of a delay counts as a call. At the onset of a flood that comes first, since a caller who hears nothing goes
/// to a second node too. But a round always has room for this many calls.
const MIN_SERVED_CALLS: usize = 16;

/// A thread sorts once it has been behind for this long, which is a fifth of what a `stat` may take.
const SORT_AFTER: Duration = Duration::from_millis(2);

/// Work is counted in lookups. This many bytes of a reply take about as long as one.
pub const REPLY_BYTES_PER_CALL: usize = 256;

/// Beyond this much in one round a user's costly calls take turns in their handlers. A guess, of about 1 ms.
const WORK_BEFORE_TURNS: usize = 512;

pub struct Intake {
    calls_in_round: usize,
    notices_in_round: usize,
    /// In this round, by the uid of a user's credential.
    work: HashMap<u32, usize>,
    behind_since: Option<Instant>,
    /// When the last of the callers whom this thread has deferred is due back.
    last_return: Instant,
    window: Window,
    is_crowd: bool,
    gather_period: Duration,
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
            notices_in_round: 0,
            work: HashMap::default(),
            behind_since: None,
            last_return: now,
            window: Window::new(now),
            is_crowd: false,
            gather_period: MIN_GATHER_PERIOD,
            next_round: now,
        }
    }

    /// Until when clients' packets are left in their socket, if they are.
    pub fn gathers_until(&self, now: Instant) -> Option<Instant> {
        Some(self.next_round).filter(|&next| now < next)
    }

    /// A flood is not over while its callers are away. They come back in bursts, which must not get ahead of other users.
    pub fn handle_deferral(&mut self, until: Instant) {
        self.last_return = self.last_return.max(until);
    }

    pub fn should_sort(&self, now: Instant) -> bool {
        now < self.last_return || self.behind_since.is_some_and(|since| now - since >= SORT_AFTER)
    }

    /// How many calls this round may take.
    pub fn room(&self) -> usize {
        if self.behind_since.is_some() { ROUND_CALLS / 2 } else { ROUND_CALLS }
    }

    /// Counts a packet whose caller has been told of a delay.
    pub fn handle_notice(&mut self) {
        self.notices_in_round += 1;
    }

    /// How many more calls this round may take from the backlog.
    pub fn room_left(&self) -> usize {
        let taken = self.calls_in_round + self.notices_in_round;
        self.room().saturating_sub(taken).max(MIN_SERVED_CALLS)
    }

    pub fn has_told_enough(&self) -> bool {
        self.notices_in_round >= self.room()
    }

    pub fn calls_in_round(&self) -> usize {
        self.calls_in_round
    }

    /// Counts a call under `ticket`, which is a random number.
    pub fn handle_call(&mut self, ticket: u64, uid: Option<u32>) {
        self.calls_in_round += 1;
        self.window.callers[(ticket >> 6) as usize % CALLER_WORDS] |= 1 << (ticket % 64);
        self.charge_reply(uid, REPLY_BYTES_PER_CALL);
    }

    pub fn charge_reply(&mut self, uid: Option<u32>, bytes: usize) {
        if let Some(uid) = uid.filter(|_| bytes >= REPLY_BYTES_PER_CALL) {
            *self.work.entry(uid).or_default() += bytes / REPLY_BYTES_PER_CALL;
        }
    }

    /// Whether the costly calls of `uid` must take turns in their handlers for the rest of the round.
    pub fn has_had_its_share(&self, uid: Option<u32>) -> bool {
        uid.and_then(|uid| self.work.get(&uid)).is_some_and(|&work| work > WORK_BEFORE_TURNS)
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
                callers >= CROWD_CALLERS && calls < 2 * callers && now - began < STALE_WINDOW;
            let period = (now - began).min(STALE_WINDOW) * GATHERED_CALLS / calls.max(1) as u32;
            self.gather_period = period.clamp(MIN_GATHER_PERIOD, MAX_GATHER_PERIOD);
        }
        if self.is_crowd && calls > 0 && !has_backlog {
            self.next_round = now + self.gather_period;
        }
        self.behind_since = self.behind_since.or(Some(now)).filter(|_| has_backlog);
        self.notices_in_round = 0;
        self.work.clear();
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
            (50 * ms..50 * (ms + 1)).for_each(|call| intake.handle_call(call % callers, None));
            intake.end_round(start + MS * ms as u32, false);
        }
        intake.gathers_until(start + 20 * MS).is_some()
    }

    #[test]
    fn only_a_crowd_of_quiet_clients_waits_for_a_batch() {
        assert_eq!([1, 6, 64, 200, 4000].map(gathers_for), [false, false, false, false, true]);
    }

    #[test]
    fn a_larger_crowd_gathers_for_less_long() {
        let period_us = |calls_per_ms: u64| {
            let start = Instant::now();
            let mut intake = Intake::new(start);
            for ms in 1..=10 {
                (0..calls_per_ms)
                    .for_each(|call| intake.handle_call(ms * calls_per_ms + call, None));
                intake.end_round(start + MS * ms as u32, false);
            }
            (intake.gathers_until(start).unwrap() - (start + 10 * MS)).as_micros()
        };
        assert_eq!([10, 64, 150].map(period_us), [2000, 1500, 1000]);
    }

    #[test]
    fn a_thread_sorts_only_while_it_stays_behind() {
        let start = Instant::now();
        let mut intake = Intake::new(start);
        let sorts =
            [(0, true), (1, true), (2, true), (3, false), (4, true)].map(|(ms, is_behind)| {
                intake.end_round(start + MS * ms, is_behind);
                intake.should_sort(start + MS * ms)
            });
        assert_eq!(sorts, [false, false, true, false, false]);
    }

    #[test]
    fn a_user_with_many_long_listings_takes_turns_until_the_next_round() {
        let mut intake = Intake::new(Instant::now());
        intake.charge_reply(Some(1), 4 * 36_000);
        assert_eq!([1, 2].map(|uid| intake.has_had_its_share(Some(uid))), [true, false]);
        intake.end_round(Instant::now(), false);
        assert!(!intake.has_had_its_share(Some(1)));
    }
}
