//! Backing off from a replica set that is overloaded, over all of a client's calls. There is no socket or clock in here.
//!
//! A node that is short of time says so, and when to come back. This is for a queue in the network, which no node can see.
//!
//! A call that fails costs many times the packets of one that is answered: it goes to each node,
//! dials, pings, asks for the map and repeats itself. So a load that a set bears with ease can keep it
//! down for good once it has stumbled. Pauses within a call do not help, since each new call starts afresh.
//!
//! This is exponential backoff, like TCP's. It takes one node that answers pings late, and another that is
//! late or silent. One node in trouble is no crowd, and a set that is dead or cut off does not answer at
//! all. Nor is a pong late for having come a long way. Any answer to a call ends the backoff, and so does a timely pong from each node that was late.

use std::num::NonZeroU64;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_protocol::{HashMap, NodeId};
use tokio::time::Instant;

/// The pause doubles between these, less up to a half at random. It must be longer than a quiet client
/// rests anyway, or it takes no load off. Chosen in `simulated/overload.rs`.
const MIN_PAUSE: Duration = Duration::from_secs(4);
const MAX_PAUSE: Duration = Duration::from_secs(8);

/// A set must have answered nothing for this long. One that is merely slow can fail an attempt or two, and answers
/// the next. Chosen in `simulated/overload.rs`.
const MIN_SPELL: Duration = Duration::from_secs(2);

/// Signs of a crowd count for this long. It outlasts a pause, in which nothing is sent.
const SIGNS_COUNT_FOR: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(crate) struct Backoff {
    /// Whether there are any `spells`, so that other times cost no lock.
    has_spells: AtomicBool,
    /// By the first node of each replica set.
    spells: Mutex<HashMap<NodeId, Spell>>,
    /// How long the quickest answer ever took, or zero if there has been none.
    quickest_us: AtomicU64,
}

/// A time in which a set has failed calls and answered none.
struct Spell {
    /// When the first of those began.
    began: Instant,
    hold: Option<Hold>,
}

#[derive(Clone, Copy)]
struct Hold {
    /// When two nodes were last seen to be slow.
    crowded_at: Instant,
    pause: Duration,
    until: Instant,
}

/// What a client's connections say of a replica set.
#[derive(Clone, Copy)]
pub(crate) struct Signs {
    /// The set's first node.
    pub set: NodeId,
    /// When a node last answered a ping late, if it has not answered one in time since.
    pub late_pong: Option<Instant>,
    /// How many nodes are late in that way, or silent.
    pub slow_nodes: usize,
    /// Whether most are late, and so are known to live.
    pub are_most_late: bool,
}

impl Backoff {
    /// The part of a round trip that is no queue's.
    pub fn distance(&self) -> Duration {
        Duration::from_micros(self.quickest_us.load(Ordering::Relaxed))
    }

    pub fn handle_round_trip(&self, took: Duration) {
        let took_us = (took.as_micros() as u64).max(1);
        let quickest_us = NonZeroU64::new(self.quickest_us.load(Ordering::Relaxed));
        if quickest_us.is_none_or(|quickest_us| took_us < quickest_us.get()) {
            self.quickest_us.store(took_us, Ordering::Relaxed);
        }
    }

    pub fn handle_answer(&self, set: NodeId) {
        if self.has_spells.load(Ordering::Relaxed) {
            let mut spells = self.spells.lock();
            spells.remove(&set);
            self.has_spells.store(!spells.is_empty(), Ordering::Relaxed);
        }
    }

    /// Begins, prolongs or ends the backoff, and says whether there is one.
    pub fn handle_failure(
        &self,
        call_began: Instant,
        attempt_began: Instant,
        signs: Signs,
        now: Instant,
        random: impl FnOnce() -> u64,
    ) -> bool {
        let mut spells = self.spells.lock();
        self.has_spells.store(true, Ordering::Relaxed);
        let spell = spells.entry(signs.set).or_insert(Spell { began: call_began, hold: None });
        let last = spell.hold(signs, now);
        let is_crowded =
            spell.is_late(signs, now) && signs.slow_nodes >= 2 && now - spell.began >= MIN_SPELL;
        let crowded_at = is_crowded.then_some(now).or(last.map(|it| it.crowded_at));
        spell.hold = crowded_at.map(|crowded_at| match last {
            // Attempts that were under way together count once.
            Some(last) if attempt_began < last.until => Hold { crowded_at, ..last },
            _ => {
                let pause = last.map_or(MIN_PAUSE, |it| MAX_PAUSE.min(2 * it.pause));
                let until = now + pause - pause * (random() % 256) as u32 / 512;
                Hold { crowded_at, pause, until }
            }
        });
        spell.hold.is_some()
    }

    /// Whether any set has failed a call, and answered none since.
    pub fn has_failures(&self) -> bool {
        self.has_spells.load(Ordering::Relaxed)
    }

    /// If the client is backing off, when its next attempt may begin. That may have passed.
    pub fn resumes_at(&self, signs: Signs, now: Instant) -> Option<Instant> {
        Some(self.spells.lock().get(&signs.set)?.hold(signs, now)?.until)
    }
}

impl Spell {
    fn is_late(&self, signs: Signs, now: Instant) -> bool {
        signs.late_pong.is_some_and(|came| came >= self.began && now - came < SIGNS_COUNT_FOR)
    }

    fn hold(&self, signs: Signs, now: Instant) -> Option<Hold> {
        self.hold.filter(|it| self.is_late(signs, now) && now - it.crowded_at < SIGNS_COUNT_FOR)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const SET: NodeId = NodeId(1);

    fn signs(is_late: bool, slow_nodes: usize) -> Signs {
        Signs { set: SET, late_pong: is_late.then(Instant::now), slow_nodes, are_most_late: false }
    }

    /// The pause after an attempt that has just failed.
    fn fail(backoff: &Backoff, signs: Signs) -> Option<Duration> {
        let now = Instant::now();
        backoff.handle_failure(now - MIN_SPELL, now, signs, now, || 0);
        backoff.resumes_at(signs, now).map(|until| until - now)
    }

    #[tokio::test(start_paused = true)]
    async fn neither_one_slow_node_nor_silence_alone_is_a_crowd() {
        assert_eq!(fail(&Backoff::default(), signs(true, 1)), None);
        assert_eq!(fail(&Backoff::default(), signs(false, 3)), None);
    }

    #[tokio::test(start_paused = true)]
    async fn nor_is_a_set_that_has_only_just_failed_a_call() {
        let now = Instant::now();
        assert!(!Backoff::default().handle_failure(now, now, signs(true, 2), now, || 0));
    }

    #[tokio::test(start_paused = true)]
    async fn the_pause_doubles_until_an_answer_or_a_timely_pong() {
        let backoff = Backoff::default();
        for pause in [MIN_PAUSE, MAX_PAUSE, MAX_PAUSE] {
            assert_eq!([(); 2].map(|()| fail(&backoff, signs(true, 2))), [Some(pause); 2]);
            advance(pause).await;
        }
        assert_eq!(backoff.resumes_at(signs(false, 2), Instant::now()), None);
        assert_eq!(
            backoff.resumes_at(Signs { set: NodeId(4), ..signs(true, 2) }, Instant::now()),
            None
        );
        backoff.handle_answer(SET);
        assert_eq!(backoff.resumes_at(signs(true, 2), Instant::now()), None);
    }
}
