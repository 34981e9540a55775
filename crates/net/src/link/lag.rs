//! How congested the way to a server is, judged by its answers to pings.
//!
//! Thousands of clients that each send one small packet at a time are not slowed down by TCP, and can
//! swamp a network or a server. But several calls in a packet cost little more than one.

use std::time::Duration;

use tokio::time::Instant;

use super::PING_INTERVAL;

/// A shorter round trip is not worth holding any call back for.
const MIN_LAG: Duration = Duration::from_millis(10);

/// Callers wait many times the lag, and a few stalls in a row must not make them wait for ever.
const MAX_LAG: Duration = Duration::from_millis(255);

/// Calls are held back for this many times the lag, less the part of it that any network has.
const GAP_IN_LAGS: u32 = 4;

/// The longest that a call is held back. Even a client that calls a few times a second then shares packets.
pub const MAX_GAP: Duration = Duration::from_secs(1);

/// A round trip of this many times the lag may have been a stall.
const STALL_IN_LAGS: u32 = 4;

/// A connection that is seldom used is seldom pinged, and must not go by what was true long ago.
const EXPIRY: Duration = Duration::from_secs(3);

/// But a slow pong that follows a slow one within this time needs no second ping to confirm it. A quiet client's lag has
/// always expired, and pings were half of all packets in `simulated/overload.rs`.
const MEMORY: Duration = Duration::from_secs(30);

/// Times one ping at a time. The lag rises at once to the quicker of the last two round trips, so
/// one stall means nothing, and it falls by at most a half for each pong.
#[derive(Default)]
pub struct Lag {
    /// The ping that is being timed, by its id, and when it was sent.
    timed: Option<(u64, Instant)>,
    last_ping: Option<Instant>,
    /// The last round trip, and when it ended.
    last: Option<(Duration, Instant)>,
    /// The same, kept beyond the expiry.
    remembered: Option<(Duration, Instant)>,
    lag: Duration,
    /// When a call was last made beside another.
    overlapped: Option<Instant>,
}

impl Lag {
    pub fn handle_overlap(&mut self, now: Instant) {
        self.overlapped = Some(now);
    }

    pub fn handle_ping(&mut self, id: u64, now: Instant) {
        if self.has_expired(now) {
            (self.last, self.lag) = (None, Duration::ZERO);
        }
        self.timed.get_or_insert((id, now));
        self.last_ping = Some(now);
    }

    /// Pings are spaced like packets of calls. Each is due just before the spacing ends, so that it
    /// shares a packet with the calls that have gathered.
    pub fn is_ping_due(&self, now: Instant) -> bool {
        self.last_ping.is_none_or(|last| match self.timed {
            // A ping behind one that is unanswered tells nothing new, so those are ever further apart.
            Some((_, sent)) => now - last >= MAX_GAP.max(last - sent),
            None => now + PING_INTERVAL >= last + self.spacing(now),
        })
    }

    /// The pong of a later ping will do, in case one was lost.
    pub fn handle_pong(&mut self, id: u64, now: Instant) {
        if let Some((_, sent)) = self.timed.take_if(|(timed, _)| *timed <= id) {
            self.last = self.last.or(self.remembered.filter(|&(_, ended)| now - ended < MEMORY));
            // If it fell at once, a whole crowd would fill the queue again as soon as it had drained.
            self.lag = self.lasting(now - sent).max(self.lag.min(MAX_LAG) / 2);
            self.last = Some((now - sent, now));
            self.remembered = self.last;
        }
    }

    /// Whether the next ping should go at once. Until it is answered, a server that has stalled once
    /// and then dies looks just like one behind a queue, and would be given many times as long.
    pub fn may_have_been_a_stall(&self) -> bool {
        let usual = STALL_IN_LAGS * self.lag.max(MIN_LAG);
        self.timed.is_none() && self.last.is_some_and(|(round_trip, _)| round_trip > usual)
    }

    /// When the latest pong came, if it took longer than pings are apart, beyond the round trip that `distance` takes.
    pub fn late_pong(&self, distance: Duration) -> Option<Instant> {
        let late = self.last.filter(|&(round_trip, _)| round_trip >= distance + PING_INTERVAL);
        late.map(|(_, ended)| ended)
    }

    /// The round trip, if it has been long for a while, or else zero.
    pub fn get(&self, now: Instant) -> Duration {
        let lag = self.lag.max(self.lasting(self.unanswered(now))).min(MAX_LAG);
        if lag < MIN_LAG || self.has_expired(now) { Duration::ZERO } else { lag }
    }

    /// How long calls wait for others to share their packet. A caller that waits for each answer has
    /// nothing to gather, and slows down by itself.
    pub fn gap(&self, now: Instant) -> Duration {
        let has_company = self.overlapped.is_some_and(|overlapped| now - overlapped < EXPIRY);
        if has_company { self.spacing(now) } else { Duration::ZERO }
    }

    /// How far apart packets should be. That grows while a ping goes unanswered, since more packets
    /// would only queue behind it.
    fn spacing(&self, now: Instant) -> Duration {
        let gathering = GAP_IN_LAGS * self.get(now).saturating_sub(MIN_LAG / 2);
        MAX_GAP.min(gathering.max(self.unanswered(now)))
    }

    fn unanswered(&self, now: Instant) -> Duration {
        self.timed.map_or(Duration::ZERO, |(_, sent)| now - sent)
    }

    /// The part of a round trip that the one before it took too.
    fn lasting(&self, round_trip: Duration) -> Duration {
        self.last.map_or(Duration::ZERO, |(before, _)| before.min(round_trip))
    }

    fn has_expired(&self, now: Instant) -> bool {
        self.timed.is_none() && self.last.is_some_and(|(_, ended)| now - ended >= EXPIRY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn only_a_lasting_delay_is_lag_and_it_ebbs_by_halves() {
        let (mut lag, now) = (Lag::default(), Instant::now());
        let pings = [(900, 0), (2, 0), (40, 0), (60, 40), (3, 20), (3, 10), (3, 0)];
        for (id, (took_ms, lag_ms)) in (1..).zip(pings) {
            lag.handle_ping(id, now);
            lag.handle_pong(0, now);
            lag.handle_pong(id, now + took_ms * MS);
            assert_eq!(lag.get(now), lag_ms * MS);
        }
    }

    #[test]
    fn a_quiet_client_confirms_only_its_first_slow_pong() {
        let (mut lag, began) = (Lag::default(), Instant::now());
        for (id, after_s, needs_another) in [(1, 0, true), (2, 10, false), (3, 100, true)] {
            let now = began + Duration::from_secs(after_s);
            lag.handle_ping(id, now);
            assert_eq!(lag.get(now + 250 * MS), Duration::ZERO);
            lag.handle_pong(id, now + 250 * MS);
            assert_eq!(lag.may_have_been_a_stall(), needs_another);
        }
    }

    #[test]
    fn stalls_in_a_row_make_only_so_much_lag() {
        let (mut lag, now) = (Lag::default(), Instant::now());
        for id in 1..=3 {
            lag.handle_ping(id, now);
            lag.handle_pong(id, now + 1900 * MS);
        }
        assert_eq!(lag.get(now), MAX_LAG);
    }

    #[test]
    fn calls_that_overlap_keep_a_gap_that_follows_the_lag_or_an_unanswered_ping() {
        let (mut lag, now) = (Lag::default(), Instant::now());
        for id in [1, 2] {
            lag.handle_ping(id, now);
            lag.handle_pong(id, now + 30 * MS);
        }
        assert_eq!(lag.gap(now), Duration::ZERO);
        lag.handle_overlap(now);
        assert_eq!(lag.gap(now), 100 * MS);
        assert_eq!(lag.get(now + 2 * EXPIRY), Duration::ZERO);
        lag.handle_ping(3, now);
        assert_eq!([400, 2000].map(|ms| lag.gap(now + ms * MS)), [400 * MS, MAX_GAP]);
    }
}
