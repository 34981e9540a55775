//! How fast one node may ask another region for bytes: congestion control by delay, as in LEDBAT (RFC 6817).
//!
//! The link between two regions also carries their logs, and TCP fills any queue that it finds. So each node paces
//! what it asks for, times short calls across the same link, and slows down when those take longer. All nodes see the
//! same queue, so they share the link without knowing its rate or each other. They slow down by enough to empty the
//! queue, which shows them the bare round trip again.
//!
//! Readers have a rate of their own, which bears more delay, so the backlog of every node gives way to them.
//! There is no clock or connection here. journal/sharing-the-long-link.md has the figures behind the constants.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// The delay is the least of so many probes, each of another node, so that one busy node is not taken for a queue.
pub const PROBED_NODES: usize = 3;

/// A queue changes smoothly, and a busy machine delays each probe by another time. So a delay counts only above so many
/// times the median difference between one probe and the next. Each probe moves that estimate by this factor.
const JITTERS_BORNE: f64 = 3.0;
const JITTER_STEP: f64 = 1.1;

/// A delay that lasts for so long while a node asks for its least is not of the nodes' making, as on a longer route.
const FOREIGN_AFTER: Duration = Duration::from_secs(2);

/// A probe follows the last by so long and by so many bytes at least, so that a trickle costs few.
const PROBE_GAP: Duration = Duration::from_millis(20);
const PROBE_GAP_BYTES: usize = 64 << 10;

/// A round is the bare round trip, but no less than this, which is about how long the probes take to show a change.
const MIN_ROUND: Duration = Duration::from_millis(100);

/// No longer queue slows a node further, so it goes on asking, and finds out when a cut has healed.
const MAX_DELAY: Duration = Duration::from_secs(2);

/// What is left of a window after a cut, besides what the queue held.
const CUT: f64 = 0.94;

/// A queue is draining, and calls for no further cut, while it is below this share of its peak. The peak is halved in so
/// many rounds, so a queue that stops shrinking is soon cut again.
const DRAINING_BELOW: f64 = 0.9;
const ROUNDS_TO_HALVE_A_PEAK: f64 = 10.0;

/// By how much a window grows in a round after a cut. That doubles in so many rounds, up to [its most](Class::most_growth).
const LEAST_GROWTH: f64 = 0.02;
const ROUNDS_TO_DOUBLE: f64 = 8.0;

/// A small window grows by up to this much more in a round, which evens out the nodes' shares.
const EVENING_BYTES: f64 = 8192.0;

/// Half of what was learned is forgotten in this long without use. A guess.
const HALF_LIFE: Duration = Duration::from_secs(10);

/// The readers' window of a node that knows nothing of the link. All nodes may ask for three times this before a probe shows
/// the queue, which takes a link of 30 Mbit/s with eight nodes 0.8 s. After 2 s the queue would pass for a cut.
const FIRST_AWAITED_BYTES: f64 = (128 << 10) as f64;

/// By how much it grows in a round from there. The growth compounds with each probe, so this is about a doubling.
const STARTING_GROWTH: f64 = 0.7;

/// An idle readers' window goes back to this share of what the link last bore, since other nodes may begin at the same moment,
/// and at most to so many bytes, with which a reader gets a file of the median length in two round trips.
const RESTING_SHARE: f64 = 0.5;
const MAX_RESTING_BYTES: f64 = (1 << 20) as f64;

/// As much as a node has memory for.
const MAX_WINDOW_BYTES: f64 = (256 << 20) as f64;

/// A piece is sent at once, so it is a queue by itself. But each carries 2 KB of checksums, and costs a call.
const MIN_PIECE_BYTES: usize = 64 << 10;
const MIN_PIECE_BYTES_AFTER_A_CUT: usize = 32 << 10;
const MAX_PIECE_BYTES: usize = 1 << 20;
const PIECES_IN_A_WINDOW: usize = 4;

/// Timers are this coarse, so a node may always make up for so long a pause.
const TIMER_SLACK: Duration = Duration::from_millis(4);

/// Whom bytes are for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Class {
    /// A reader is waiting for them.
    Awaited,
    /// Nobody is.
    Backlog,
}

impl Class {
    /// Readers bear three times the delay, and so may overshoot by as much more. Otherwise the cut that they suffer with
    /// the backlog, before that has given way, would hold them back for seconds.
    fn least_growth(self) -> f64 {
        if self == Class::Awaited { 3.0 * LEAST_GROWTH } else { LEAST_GROWTH }
    }

    /// A window grows for two more rounds before the probes show its queue, which the backlog must keep short.
    fn most_growth(self) -> f64 {
        if self == Class::Awaited { 0.3 } else { 0.2 }
    }

    /// The delay above which it slows down. A write from afar may wait 50 ms beyond its round trip, and needs half of that.
    fn bearable_delay(self) -> Duration {
        Duration::from_millis(if self == Class::Awaited { 25 } else { 8 })
    }
}

/// One node's view of the link from one region.
pub struct Congestion {
    /// The shortest round trip so far.
    bare: Option<Duration>,
    /// When the last probes that were answered were sent, and how long they took.
    answered: VecDeque<(Instant, Duration)>,
    /// The median difference between one and the next.
    jitter: Duration,
    /// When the first probes after those were sent.
    unanswered: VecDeque<Instant>,
    last_probe: Option<Instant>,
    unprobed_bytes: usize,
    windows: [Window; 2],
}

/// What one class may ask for in a round, as a token bucket.
struct Window {
    class: Class,
    bytes: f64,
    /// What it begins with, and goes back to while it is idle.
    resting_bytes: f64,
    least_bytes: f64,
    /// What may be asked for now. A turn is given while it is not negative.
    credit_bytes: f64,
    credited: Instant,
    /// When somebody last had to wait. A window that is not used does not grow.
    limited: Option<Instant>,
    adjusted: Instant,
    cut: Option<Instant>,
    /// See [`DRAINING_BELOW`]. It is zero while the queue is bearable.
    peak_queue: Duration,
    /// Since when the window has been least and all probes slow, and the first and the least of their delays.
    in_vain: Option<(Instant, Duration, Duration)>,
    /// See [`FOREIGN_AFTER`].
    foreign_delay: Duration,
}

impl Congestion {
    /// For one of so many `nodes` that may all begin at once.
    pub fn new(nodes: usize, now: Instant) -> Congestion {
        let part = |of_all: usize, least: usize| (of_all / nodes.max(1)).max(least) as f64;
        let window = |class, first_bytes| Window {
            class,
            bytes: first_bytes,
            resting_bytes: first_bytes,
            least_bytes: part(256 << 10, 8 << 10),
            credit_bytes: first_bytes,
            credited: now,
            limited: None,
            adjusted: now,
            cut: None,
            peak_queue: Duration::ZERO,
            in_vain: None,
            foreign_delay: Duration::ZERO,
        };
        let windows = [
            window(Class::Awaited, FIRST_AWAITED_BYTES),
            window(Class::Backlog, part(1 << 20, 32 << 10)),
        ];
        let (answered, unanswered) = Default::default();
        Congestion {
            bare: None,
            jitter: TIMER_SLACK / 2,
            answered,
            unanswered,
            last_probe: None,
            unprobed_bytes: 0,
            windows,
        }
    }

    /// How much to ask for at a time. It is a power of two.
    pub fn piece_bytes(&self, class: Class) -> usize {
        let Window { bytes, cut, .. } = self.windows[class as usize];
        let least = if cut.is_some() { MIN_PIECE_BYTES_AFTER_A_CUT } else { MIN_PIECE_BYTES };
        1 << (bytes as usize / PIECES_IN_A_WINDOW).clamp(least, MAX_PIECE_BYTES).ilog2()
    }

    /// Whether the backlog has lately had to slow down.
    pub fn is_congested(&self, now: Instant) -> bool {
        self.windows[Class::Backlog as usize].cut.is_some_and(|cut| now - cut < HALF_LIFE)
    }

    /// Allows asking for so many bytes now, and says whether a probe is to go with that. Or says how long to wait.
    pub fn take_turn(
        &mut self,
        class: Class,
        bytes: usize,
        now: Instant,
    ) -> Result<bool, Duration> {
        let silence = self.unanswered.get(PROBED_NODES - 1).map(|&sent| now - sent);
        let delay = self.delay_of(self.round_trip().max(silence).unwrap_or_default());
        let overdue = self.delay_of(self.oldest_unanswered(now));
        let (round, window) = (self.round(), &mut self.windows[class as usize]);
        let round = round + delay.saturating_sub(window.foreign_delay).min(MAX_DELAY);
        window.add_credit(round, now);
        // A rate alone would go on adding to a queue for as long as that queue holds up the probes. So readers stop while one is late.
        let is_late =
            overdue.saturating_sub(window.foreign_delay) > MIN_ROUND && overdue < MAX_DELAY;
        if class == Class::Awaited && is_late && window.bytes > window.least_bytes {
            return Err(MIN_ROUND);
        }
        if window.credit_bytes < 0.0 {
            window.limited = Some(now);
            return Err(round.mul_f64(-window.credit_bytes / window.bytes));
        }
        window.credit_bytes -= bytes as f64;
        self.unprobed_bytes += bytes;
        let is_due = self.unprobed_bytes >= PROBE_GAP_BYTES
            && self.last_probe.is_none_or(|last| now - last >= PROBE_GAP);
        if is_due {
            (self.last_probe, self.unprobed_bytes) = (Some(now), 0);
            self.unanswered.extend((self.unanswered.len() < PROBED_NODES).then_some(now));
        }
        Ok(is_due)
    }

    /// Takes in the answer to a probe. For `stalled` of its time this node itself stood still.
    pub fn handle_answer(&mut self, sent: Instant, stalled: Duration, now: Instant) {
        self.bare = Some(self.bare.unwrap_or(Duration::MAX).min(now - sent));
        self.unanswered.retain(|&later| later > sent);
        if self.answered.len() == PROBED_NODES {
            self.answered.pop_front();
        }
        let took = (now - sent).saturating_sub(stalled);
        if let Some(&(_, last)) = self.answered.back() {
            let step =
                if took.abs_diff(last) > self.jitter { JITTER_STEP } else { JITTER_STEP.recip() };
            self.jitter = self.jitter.mul_f64(step).clamp(TIMER_SLACK / 4, MAX_DELAY);
        }
        self.answered.push_back((sent, took));
        let (round, delay) = (self.round(), self.delay_of(self.round_trip().unwrap_or(took)));
        let since = self.answered.iter().map(|&(sent, _)| sent).fold(sent, Ord::min);
        let newest_delay = self.delay_of(took.max(self.oldest_unanswered(now)));
        for window in &mut self.windows {
            let bearable = window.class.bearable_delay().max(self.jitter.mul_f64(JITTERS_BORNE));
            window.adjust((delay, since), newest_delay, bearable, round, now);
        }
    }

    /// Takes in that a probe could not be sent, or has failed. That says nothing of a queue.
    pub fn handle_failure(&mut self, sent: Instant) {
        self.unanswered.retain(|&other| other != sent);
    }

    /// For how long the oldest probe that is under way has been so.
    fn oldest_unanswered(&self, now: Instant) -> Duration {
        self.unanswered.front().map_or(Duration::ZERO, |&sent| now - sent)
    }

    fn round_trip(&self) -> Option<Duration> {
        self.answered.iter().map(|&(_, took)| took).min()
    }

    fn delay_of(&self, round_trip: Duration) -> Duration {
        round_trip.saturating_sub(self.bare.unwrap_or(MIN_ROUND))
    }

    fn round(&self) -> Duration {
        self.bare.unwrap_or_default().max(MIN_ROUND)
    }
}

/// What is left after so long of something that is halved in each [`HALF_LIFE`].
fn remembered(after: Duration) -> f64 {
    (-after.div_duration_f64(HALF_LIFE)).exp2()
}

impl Window {
    fn add_credit(&mut self, round: Duration, now: Instant) {
        let per_s = self.bytes / round.as_secs_f64();
        let most = self.resting_bytes.min(self.bytes).max(per_s * TIMER_SLACK.as_secs_f64());
        self.credit_bytes +=
            per_s * (now - std::mem::replace(&mut self.credited, now)).as_secs_f64();
        if self.credit_bytes > most {
            // Other nodes have taken the share that this one left unused.
            let idle = Duration::from_secs_f64((self.credit_bytes - most) / per_s);
            self.bytes = self.resting_bytes + (self.bytes - self.resting_bytes) * remembered(idle);
            self.credit_bytes = most;
        }
    }

    /// Acts on the `delay` of probes that were all sent `since` then. The `newest_delay` is less sure, and shows a queue sooner.
    fn adjust(
        &mut self,
        (delay, since): (Duration, Instant),
        newest_delay: Duration,
        bearable: Duration,
        round: Duration,
        now: Instant,
    ) {
        let elapsed = (now - std::mem::replace(&mut self.adjusted, now)).min(round);
        self.foreign_delay = self.foreign_delay.min(delay);
        let (queue, in_vain) = ((delay - self.foreign_delay).min(MAX_DELAY), self.in_vain.take());
        let fading = (-elapsed.div_duration_f64(round) / ROUNDS_TO_HALVE_A_PEAK).exp2();
        self.peak_queue = match queue > bearable {
            true => self.peak_queue.mul_f64(fading).max(queue),
            false => Duration::ZERO,
        };
        if queue > bearable && self.bytes <= self.least_bytes {
            // A long queue drains for seconds at the least rates. A delay of another's making stays as it is.
            let in_vain = in_vain.filter(|(_, first, _)| delay + MIN_ROUND + bearable >= *first);
            let (began, first, least) = in_vain
                .map_or((now, delay, delay), |(began, first, it)| (began, first, it.min(delay)));
            match now - began >= FOREIGN_AFTER {
                true => (self.foreign_delay, self.cut) = (least, None),
                false => self.in_vain = Some((began, first, least)),
            }
        } else if queue > bearable {
            // Readers go on slowing down, since their queue is the longer one.
            let is_draining =
                self.class == Class::Backlog && queue < self.peak_queue.mul_f64(DRAINING_BELOW);
            // Earlier probes cannot show the last cut.
            if !is_draining && self.cut.is_none_or(|cut| since >= cut + round) {
                let left = self.bytes * CUT * round.div_duration_f64(round + queue);
                (self.bytes, self.cut) = (left.max(self.least_bytes), Some(now));
                self.resting_bytes = self.resting_bytes.min(self.borne_at_rest());
            }
        } else if self.limited.is_some_and(|limited| now - limited <= round) {
            let quiet_rounds =
                self.cut.map_or(f64::INFINITY, |cut| (now - cut).div_duration_f64(round));
            let growth = (self.class.least_growth() * (quiet_rounds / ROUNDS_TO_DOUBLE).exp2())
                .min(self.class.most_growth());
            // As in TCP's slow start, a small window of readers doubles while the link shows no queue beyond the backlog's.
            let is_starting = self.class == Class::Awaited
                && self.bytes < MAX_RESTING_BYTES
                && newest_delay <= 2 * self.class.bearable_delay();
            let growth = if is_starting { STARTING_GROWTH } else { growth };
            let in_a_round = growth * self.bytes + EVENING_BYTES.min(LEAST_GROWTH * self.bytes);
            self.bytes =
                (self.bytes + in_a_round * elapsed.div_duration_f64(round)).min(MAX_WINDOW_BYTES);
            self.resting_bytes = self.resting_bytes.max(self.borne_at_rest());
        }
    }

    /// What to rest at, if the link bears just the present window.
    fn borne_at_rest(&self) -> f64 {
        match self.class {
            Class::Awaited => {
                (self.bytes * RESTING_SHARE).clamp(FIRST_AWAITED_BYTES, MAX_RESTING_BYTES)
            }
            Class::Backlog => self.resting_bytes,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cmp::Reverse;
    use std::collections::BinaryHeap;

    use tidewater_protocol::NodeId;
    use tidewater_protocol::fetch::claim;

    use super::*;

    const SECONDS: u64 = 40;

    /// A link with one queue, and nodes that would ask it for any amount.
    #[derive(Clone, Copy)]
    struct Model {
        mb_per_s: f64,
        round_trip_ms: u64,
        nodes: usize,
        /// How many of the nodes ask for a reader, in the second half of the time.
        awaited: usize,
        /// What each probe takes more, given its number and the second.
        foreign_ms: fn(u64, u64) -> u64,
    }

    /// Of the second half of the time.
    #[derive(Debug)]
    struct Outcome {
        used: f64,
        used_for_readers: f64,
        p99_queue_ms: u128,
        longest_queue_ms: u128,
    }

    const USUAL: Model =
        Model { mb_per_s: 50.0, round_trip_ms: 150, nodes: 8, awaited: 0, foreign_ms: |_, _| 0 };

    impl Model {
        fn run(self) -> Outcome {
            let (start, ms) = (Instant::now(), Duration::from_millis);
            let (half, end) = (start + ms(500 * SECONDS), start + ms(1000 * SECONDS));
            let mut nodes =
                Vec::from_iter((0..self.nodes).map(|_| Congestion::new(self.nodes, start)));
            // Each is a node's next turn, or the answer to a probe that it sent.
            let turns =
                (0..self.nodes).map(|node| Reverse((start + ms(node as u64 % 100), node, None)));
            let mut events = BinaryHeap::from_iter(turns);
            let (mut free, mut probes, mut sent_bytes, mut queues) = (start, 0, [0; 2], Vec::new());
            while let Some(Reverse((now, node, probe))) = events.pop().filter(|it| it.0.0 < end) {
                if let Some(sent) = probe {
                    nodes[node].handle_answer(sent, Duration::ZERO, now);
                    continue;
                }
                let class = if node < self.awaited && now >= half {
                    Class::Awaited
                } else {
                    Class::Backlog
                };
                let bytes = nodes[node].piece_bytes(class);
                let turn = nodes[node].take_turn(class, bytes, now);
                let wait = turn.err().map_or(ms(0), |wait| ms(wait.as_millis().min(50) as u64 + 1));
                events.push(Reverse((now + wait, node, None)));
                let Ok(is_probed) = turn else { continue };
                free = free.max(now);
                if is_probed {
                    probes += 1;
                    let took =
                        self.round_trip_ms + (self.foreign_ms)(probes, (now - start).as_secs());
                    events.push(Reverse((free + ms(took), node, Some(now))));
                }
                free += Duration::from_secs_f64(bytes as f64 / self.mb_per_s / 1e6);
                if now >= half {
                    sent_bytes[class as usize] += bytes;
                    queues.push((free - now).as_millis());
                }
            }
            queues.sort_unstable();
            let [used_for_readers, other] = sent_bytes
                .map(|bytes| bytes as f64 / self.mb_per_s / 1e6 / (end - half).as_secs_f64());
            let p99_queue_ms = queues[queues.len() * 99 / 100];
            let outcome = Outcome {
                used: used_for_readers + other,
                used_for_readers,
                p99_queue_ms,
                longest_queue_ms: queues[queues.len() - 1],
            };
            println!(
                "{} MB/s, {} ms, {} nodes: {outcome:.2?}",
                self.mb_per_s, self.round_trip_ms, self.nodes
            );
            outcome
        }
    }

    #[test]
    fn links_of_any_rate_and_length_are_filled_and_their_queues_stay_short() {
        let links = [
            (8.0, 60, 6),
            (12.5, 150, 4),
            (50.0, 150, 8),
            (50.0, 10, 8),
            (125.0, 300, 100),
            (1250.0, 60, 14),
        ];
        for (mb_per_s, round_trip_ms, nodes) in links.into_iter().chain([(13_000.0, 150, 1100)]) {
            let outcome = Model { mb_per_s, round_trip_ms, nodes, ..USUAL }.run();
            assert!(outcome.used > 0.85 && outcome.p99_queue_ms <= 50, "{outcome:?}");
        }
    }

    #[test]
    fn the_backlog_of_all_nodes_gives_way_to_the_readers_of_one() {
        let outcome = Model { awaited: 1, ..USUAL }.run();
        assert!(outcome.used_for_readers > 0.6 && outcome.p99_queue_ms <= 100, "{outcome:?}");
    }

    #[test]
    fn readers_who_begin_on_all_nodes_at_once_do_not_make_a_slow_link_look_cut() {
        for (mb_per_s, nodes) in [(3.75, 8), (6.25, 8), (12.5, 14)] {
            let outcome = Model { mb_per_s, nodes, awaited: nodes, ..USUAL }.run();
            assert!(outcome.longest_queue_ms < 1500 && outcome.used > 0.7, "{outcome:?}");
        }
    }

    #[test]
    fn delay_that_is_not_of_their_making_does_not_stop_the_nodes() {
        let longer_route: fn(u64, u64) -> u64 = |_, second| if second >= 5 { 80 } else { 0 };
        let busy_node = |probe: u64, _: u64| if probe.is_multiple_of(7) { 500 } else { 0 };
        let jitter = |probe: u64, _: u64| claim(NodeId(0), probe) % 60;
        for (foreign_ms, least) in [(longer_route, 0.8), (busy_node, 0.8), (jitter, 0.8)] {
            let outcome = Model { foreign_ms, ..USUAL }.run();
            assert!(outcome.used > least, "{outcome:?}");
        }
    }
}
