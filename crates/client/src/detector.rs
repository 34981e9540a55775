//! The failure detector: which metadata nodes a client should not wait for.
//!
//! It goes by the outcomes and timings of attempts alone. A late answer proves nothing, since a node may
//! hold a request for a second. So the client then sends a *probe*, a call that any live node answers at
//! once. A node is *silent* when that goes unanswered too. One that is silent, or has failed an attempt, is
//! a *suspect*, and is tried after the others until it answers.
//!
//! A node that says that it is overloaded is alive, and no suspect. The client keeps the pause that it
//! asks for, and comes back after that.
//!
//! There is no socket or clock here. `attempt` does the sending.

use std::ops::Range;
use std::time::Duration;

use tidewater_protocol::{Class, HashMap, NodeId, TIMEOUTS};
use tokio::time::Instant;

/// What a pause is asked of: the calls of one uid and one class. A mount serves many users.
pub(crate) type Traffic = (u32, Class);

#[derive(Default)]
pub(crate) struct Detector {
    nodes: HashMap<NodeId, Health>,
    /// For when each node has asked to be sent no more calls of a user and a class.
    pauses: HashMap<(NodeId, Traffic), Range<Instant>>,
    /// The smoothed round trip and its mean deviation, as in TCP (RFC 6298). A quiet client has few
    /// samples, so all nodes share them.
    round_trip: Option<(Duration, Duration)>,
}

#[derive(Default)]
struct Health {
    /// When it last answered anything.
    heard: Option<Instant>,
    /// When it was sent the first probe since then.
    doubted: Option<Instant>,
    /// When it failed an attempt, unless it has served one since.
    failed: Option<Instant>,
    /// When it was last sent a probe.
    probed: Option<Instant>,
}

/// What to do about an attempt that has no answer yet.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Advice {
    WaitUntil(Instant),
    Probe,
    GiveUp,
}

/// Where a node comes in the order of trying, lowest first. The default is a node with nothing against it.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Rank {
    pub is_silent: bool,
    failed: Option<Instant>,
}

impl Detector {
    /// A time within which nearly all round trips end: TCP's retransmission timeout, with no floor.
    pub fn round_trip_bound(&self) -> Option<Duration> {
        self.round_trip.map(|(mean, deviation)| mean + 4 * deviation)
    }

    fn probe_after(&self) -> Duration {
        let bound = self.round_trip_bound().unwrap_or_default();
        bound.clamp(TIMEOUTS.probe_after, TIMEOUTS.max_probe_after)
    }

    /// Takes in how long a read or a probe took. One stall counts for no more than a round trip that
    /// was just in time, or a node that stalled and then died would be waited for many times as long.
    pub fn handle_round_trip(&mut self, took: Duration) {
        let took = took.min(self.probe_after());
        let (mean, deviation) = self.round_trip.unwrap_or((took, took / 2));
        self.round_trip = Some(((7 * mean + took) / 8, (3 * deviation + mean.abs_diff(took)) / 4));
    }

    /// The node has served an attempt or a probe.
    pub fn handle_reply(&mut self, node: NodeId, now: Instant) {
        self.handle_sign_of_life(node, now);
        self.health(node).failed = None;
    }

    /// The node has answered, if only with a failure.
    pub fn handle_sign_of_life(&mut self, node: NodeId, now: Instant) {
        let health = self.health(node);
        (health.heard, health.doubted) = (Some(now), None);
    }

    /// The node has failed an attempt that another node might serve.
    pub fn handle_failure(&mut self, node: NodeId, now: Instant) {
        self.health(node).failed = Some(now);
    }

    /// The node has asked for a pause. Refusals of calls that were on their way together make one pause.
    pub fn handle_overload(&mut self, node: NodeId, of: Traffic, pause: Duration, now: Instant) {
        self.pauses.retain(|_, pause| is_recent(pause, now));
        if self.pause_left(node, of, now).is_none() {
            self.pauses.insert((node, of), now..now + pause.min(TIMEOUTS.max_retry_after));
        }
    }

    /// For how much longer the node should be sent no such calls.
    pub fn pause_left(&self, node: NodeId, of: Traffic, now: Instant) -> Option<Duration> {
        self.pauses.get(&(node, of)).filter(|pause| pause.end > now).map(|pause| pause.end - now)
    }

    /// Whether the node may take calls that another has turned away. It may not if it has lately turned any
    /// away itself, or an overload of all nodes would cost each client a refusal from every one.
    pub fn may_have_room(&self, node: NodeId, of: Traffic, now: Instant) -> bool {
        let pause = self.pauses.get(&(node, of));
        self.rank(node, now) == Rank::default() && !pause.is_some_and(|pause| is_recent(pause, now))
    }

    /// Judges an attempt that was `sent` then. Silence counts from the probe, so that a pause of the client
    /// itself is not held against the node.
    pub fn advise(&mut self, node: NodeId, sent: Instant, now: Instant) -> Advice {
        let (limit, health) = (self.probe_after(), self.health(node));
        let since = health.doubted.unwrap_or(health.heard.map_or(sent, |heard| heard.max(sent)));
        if now < since + limit {
            Advice::WaitUntil(since + limit)
        } else if health.doubted.is_some() {
            Advice::GiveUp
        } else {
            (health.doubted, health.probed) = (Some(now), Some(now));
            Advice::Probe
        }
    }

    pub fn rank(&self, node: NodeId, now: Instant) -> Rank {
        self.nodes.get(&node).map_or_else(Rank::default, |health| Rank {
            is_silent: health.doubted.is_some_and(|since| now >= since + self.probe_after()),
            failed: health.failed,
        })
    }

    /// Whether to probe a suspect that is being passed over, so that no user's call has to find out. A
    /// silent one that a call `is_needed` by is probed as often as a doubt can arise.
    pub fn claim_recheck(&mut self, node: NodeId, is_needed: bool, now: Instant) -> bool {
        let period = match self.rank(node, now) {
            rank if rank == Rank::default() => return false,
            rank if rank.is_silent && is_needed => self.probe_after(),
            _ => TIMEOUTS.recheck_suspect,
        };
        let health = self.health(node);
        let is_due = health.failed.max(health.probed).is_some_and(|last| now >= last + period);
        if is_due {
            health.probed = Some(now);
        }
        is_due
    }

    fn health(&mut self, node: NodeId) -> &mut Health {
        self.nodes.entry(node).or_default()
    }
}

/// A pause is remembered for three times its length, so a node that was busy for a moment is soon tried again.
fn is_recent(pause: &Range<Instant>, now: Instant) -> bool {
    now < pause.end + 3 * (pause.end - pause.start)
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODE: NodeId = NodeId(1);

    fn start() -> (Detector, impl Fn(u64) -> Instant) {
        let start = Instant::now();
        (Detector::default(), move |ms| start + Duration::from_millis(ms))
    }

    #[test]
    fn a_slow_node_is_waited_for_while_it_answers_probes() {
        let (mut detector, at) = start();
        assert_eq!(detector.advise(NODE, at(0), at(10)), Advice::WaitUntil(at(150)));
        assert_eq!(detector.advise(NODE, at(0), at(150)), Advice::Probe);
        assert_eq!(detector.advise(NODE, at(5), at(155)), Advice::WaitUntil(at(300)));
        detector.handle_reply(NODE, at(160));
        assert_eq!(detector.advise(NODE, at(0), at(300)), Advice::WaitUntil(at(310)));
        // The client itself was paused.
        assert_eq!(detector.advise(NODE, at(0), at(9000)), Advice::Probe);
        assert_eq!(detector.advise(NODE, at(0), at(9150)), Advice::GiveUp);
        assert!(detector.rank(NODE, at(9150)).is_silent);
    }

    #[test]
    fn a_suspect_is_rechecked_seldom_unless_it_is_silent_and_needed() {
        let (mut detector, at) = start();
        detector.handle_failure(NODE, at(0));
        let claims = [2999, 3000, 3001].map(|ms| detector.claim_recheck(NODE, true, at(ms)));
        assert_eq!(claims, [false, true, false]);
        assert_eq!(detector.advise(NODE, at(3000), at(3150)), Advice::Probe);
        assert!(!detector.claim_recheck(NODE, false, at(3300)));
        assert!(detector.claim_recheck(NODE, true, at(3300)));
        detector.handle_reply(NODE, at(3301));
        assert_eq!(detector.rank(NODE, at(9000)), Rank::default());
    }

    #[test]
    fn a_slow_network_stretches_the_timeouts_and_one_stall_hardly_does() {
        let (mut detector, ms) = (Detector::default(), Duration::from_millis);
        (0..20).for_each(|_| detector.handle_round_trip(ms(2)));
        detector.handle_round_trip(ms(5000));
        assert!(detector.probe_after() < ms(200));
        (0..10).for_each(|_| detector.handle_round_trip(ms(400)));
        assert!(detector.probe_after() > ms(400));
    }
}
