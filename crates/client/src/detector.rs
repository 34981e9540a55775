//! The failure detector: when a client gives up on an attempt. There is no socket or clock in here.
//!
//! It watches the node, not the call. A node that is merely busy still answers pings or other calls, or says that it is
//! crowded, and is not sent the request a second time. Only a second of silence is taken for a failure.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::retry::Purpose;

/// An attempt is watched from this age on. It is just above the wait bound of a write.
pub(crate) const FIRST_LOOK: Duration = Duration::from_millis(60);

/// A read is [hedged](crate::hedge) after this much silence, whatever its budget. A late datagram counts as silence only from 700 ms on.
pub(crate) const SHORT_SILENCE: Duration = Duration::from_millis(120);

/// A call goes to any other node, which may take a dial, after this much silence and up to the jitter more. Whatever a client
/// does sooner, a whole crowd does in the first moments of a flood. See journal/silence.md.
const TIMEOUT: Duration = Duration::from_millis(900);
const MAX_JITTER_MS: u64 = 200;

/// A node that is well and has time is never silent for this long.
pub(crate) const SILENCE_LIMIT: Duration = Duration::from_millis(300);

/// Where there is lag, packets get lost and TCP takes a while to send them again. Going to another
/// node would only add to them, so a node may be silent, or take to answer, this many times its lag
/// more.
const LAGS_OF_SILENCE: u32 = 10;

/// However slow other answers have been, they excuse no longer a silence than this.
pub(crate) const MAX_USUAL_SILENCE: Duration = Duration::from_secs(1);

/// For how long a slow answer, or word of a crowd, makes a client more patient. A guess.
const MEMORY: Duration = Duration::from_secs(10);

/// About the longest that a write takes once a crowded node has admitted it.
const CROWDED_WRITE: Duration = Duration::from_millis(2500);

/// A client whose own timer fires this late is *starved* of processor time. A guess, above the stalls of a busy machine.
const STARVED_AFTER: Duration = Duration::from_secs(1);

/// What a client knows of a node.
#[derive(Clone, Copy, Default)]
pub(crate) struct Health {
    /// For how long it has owed a sign of life.
    pub silence: Duration,
    pub lag: Duration,
    /// When it last said that it is crowded, or by when it will have answered the reads that it has queued.
    pub busy_until: Option<Instant>,
}

/// One sending of a request.
#[derive(Clone, Copy)]
pub(crate) struct Attempt {
    pub purpose: Purpose,
    pub began: Instant,
    /// How long a live node gets at least.
    pub timeout: Duration,
    /// Whether there is no better node, so that silence is no reason to leave this one.
    pub is_last_resort: bool,
}

/// How long answers have lately taken. A request that has waited no more than twice as long is only in the queue with the rest.
#[derive(Default)]
pub(crate) struct Detector {
    recent: Mutex<Recent>,
    jitter: Duration,
}

#[derive(Default)]
struct Recent {
    /// The slowest answer to a read and to a write, with when each came.
    slowest: [Option<(Duration, Instant)>; 2],
    crowded_at: Option<Instant>,
    congested_at: Option<Instant>,
    starved_at: Option<Instant>,
}

impl Detector {
    /// Each client has its own `random` number, so that a crowd does not leave a node in one instant.
    pub fn new(random: u64) -> Detector {
        Detector { jitter: Duration::from_millis(random % MAX_JITTER_MS), ..Detector::default() }
    }

    pub fn handle_slow_answer(&self, purpose: Purpose, began: Instant, now: Instant) {
        if now - began > self.slowest(purpose, now) {
            self.recent.lock().slowest[purpose as usize] = Some((now - began, now));
        }
    }

    /// A node has said that it is crowded.
    pub fn handle_crowd(&self, now: Instant) {
        self.recent.lock().crowded_at = Some(now);
    }

    /// Most nodes of a set answer pings late, and no call.
    pub fn handle_congestion(&self, now: Instant) {
        self.recent.lock().congested_at = Some(now);
    }

    /// A call that was `due` to go on by then has done so `now`.
    pub fn handle_waking(&self, due: Instant, now: Instant) {
        if now - due >= STARVED_AFTER {
            self.recent.lock().starved_at = Some(now);
        }
    }

    /// Whether this client has lately been too slow to tell a silent node from one that it had no time to hear.
    pub fn is_starved(&self, now: Instant) -> bool {
        self.recent.lock().starved_at.is_some_and(|at| now - at < MEMORY)
    }

    pub fn is_congested(&self, now: Instant) -> bool {
        self.recent.lock().congested_at.is_some_and(|at| now - at < MEMORY)
    }

    pub fn slowest(&self, purpose: Purpose, now: Instant) -> Duration {
        let slowest = self.recent.lock().slowest[purpose as usize];
        slowest.filter(|&(_, came)| now - came < MEMORY).map_or(Duration::ZERO, |(took, _)| took)
    }

    pub fn is_crowded(&self, now: Instant) -> bool {
        self.recent.lock().crowded_at.is_some_and(|at| now - at < MEMORY)
    }

    /// How long reads wait in a crowd. No node of any kind is suspected before it has had as long, since every
    /// suspicion costs a crowded cluster dials and repeats.
    pub fn queueing(&self, now: Instant) -> Duration {
        match self.is_crowded(now) {
            true => self.slowest(Purpose::Read, now).min(CROWDED_WRITE),
            false => Duration::ZERO,
        }
    }

    /// How long an answer may well take. A quiet client has seen no recent write, and goes by what its reads are told.
    pub fn expected(&self, purpose: Purpose, now: Instant) -> Duration {
        let is_crowded = self.is_crowded(now);
        let least = (is_crowded && purpose == Purpose::Write).then_some(CROWDED_WRITE);
        self.slowest(purpose, now).max(least.unwrap_or_default())
    }

    /// A connection that is seldom used knows no lag, so the client's slowest read counts too.
    pub fn silence_limit(&self, lag: Duration, now: Instant) -> Duration {
        let as_slow_as_any = self.slowest(Purpose::Read, now).min(MAX_USUAL_SILENCE);
        as_slow_as_any.max(TIMEOUT + self.jitter + LAGS_OF_SILENCE * lag)
    }

    /// When to give the attempt up, unless more is heard of its node by then. That may have passed.
    pub fn gives_up_at(&self, attempt: Attempt, node: Health, now: Instant) -> Instant {
        let timeout = attempt.timeout.max(2 * self.expected(attempt.purpose, now));
        // A write's datagram is never repeated, so one that is lost would be waited for as long as its node is crowded.
        let busy_until = node.busy_until.filter(|_| attempt.purpose == Purpose::Read);
        let waits_since = busy_until.map_or(attempt.began, |until| until.max(attempt.began));
        let unanswered = waits_since + timeout + LAGS_OF_SILENCE * node.lag;
        let owed_from = node.busy_until.map_or(now, |until| until.max(now));
        let silent = owed_from + self.silence_limit(node.lag, now).saturating_sub(node.silence);
        if attempt.is_last_resort { unanswered } else { unanswered.min(silent) }
    }
}

#[test]
fn a_silent_node_is_left_after_the_timeout_and_a_busy_one_late() {
    const MS: Duration = Duration::from_millis(1);
    let (detector, began) = (Detector::default(), Instant::now());
    // The age in ms at which an attempt is given up.
    let given_up = |purpose, is_last_resort, is_silent: bool, node: Health| {
        let attempt = Attempt { purpose, began, timeout: 1000 * MS, is_last_resort };
        (0..20_000).find(|&ms| {
            let (now, silence) = (began + ms * MS, u32::from(is_silent) * ms * MS);
            detector.gives_up_at(attempt, Health { silence, ..node }, now) <= now
        })
    };
    let (well, read, write) = (Health::default(), Purpose::Read, Purpose::Write);
    let busy = Health { busy_until: Some(began + 2000 * MS), ..well };
    assert_eq!(given_up(read, false, true, well), Some(900));
    assert_eq!(given_up(read, false, true, Health { lag: 20 * MS, ..well }), Some(1100));
    assert_eq!(given_up(read, true, true, well), Some(1000));
    assert_eq!(given_up(write, false, false, well), Some(1000));
    assert_eq!(given_up(read, false, false, busy), Some(3000));
    detector.handle_slow_answer(read, began, began + 800 * MS);
    detector.handle_crowd(began);
    assert_eq!([read, write].map(|it| given_up(it, false, false, well)), [Some(1600), Some(5000)]);
}
