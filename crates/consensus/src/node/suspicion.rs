//! The quick failure detector between voters, which starts an election long before the leader's heartbeats are missed.
//!
//! While entries are being logged, a voter counts its *checks* since it last heard each other voter, and asks a quiet one for
//! a sign of life. One that stays quiet, or whose connection has closed, is a *suspect*, and its groups elect another leader.
//! Most voters must suspect it, since the others refuse the pre-vote. Only time depends on any of this.
//!
//! On a machine that stalls its processes, an election costs more than it saves. So the timeout grows with this node's own
//! stalls, and silence is no ground at all for a while after a suspect has turned out to be only slow.
//!
//! A suspect that comes back is on *probation*, and is handed no group for a while.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_protocol::NodeId;

use super::{Node, activate};
use crate::Machine;
use crate::links::{Links, SILENCE_TICKS, TICK};

pub const CHECK_PERIOD: Duration = Duration::from_millis(10);

/// A voter is asked for a sign of life whenever it has been quiet for this many more checks. That is also all the
/// silence that it takes once its connection has closed.
const ASK_CHECKS: u32 = 3;

/// It outlasts a stall of 100 ms that begins just before an ask.
const MIN_TIMEOUT: Duration = Duration::from_millis(150);

/// The timeout is at least so many times this node's longest recent stall. A guess.
const TIMEOUT_PER_STALL: u32 = 4;

/// A longer gap between two checks is a pause of this process, which says nothing of the machine's load. A guess.
const LONGEST_STALL: Duration = Duration::from_secs(1);

/// How long a stall counts, and how long a false alarm does. Both are guesses.
const STALL_COUNTS_FOR: Duration = Duration::from_secs(5);
const FALSE_ALARM_COUNTS_FOR: Duration = Duration::from_secs(30);

/// Checks go on for this many ticks after the last entry, by when heartbeats would have been missed.
const WATCH_TICKS: u64 = 2 * SILENCE_TICKS;

/// Its times are by [`Clock::uptime`](crate::Clock::uptime).
#[derive(Default)]
pub struct Suspicion {
    watch_until_tick: u64,
    last_check: Option<Duration>,
    quiet_checks: BTreeMap<NodeId, u32>,
    longest_stall: Duration,
    stalled_at: Duration,
    lenient_until: Duration,
}

impl Suspicion {
    pub fn handle_entries(&mut self, tick: u64) {
        if tick >= self.watch_until_tick {
            self.last_check = None;
        }
        self.watch_until_tick = tick + WATCH_TICKS;
    }

    /// Must come before `links` hears of the envelope.
    pub fn handle_envelope(&mut self, links: &Links, from: NodeId, boot: u64) {
        let Some(checks) = self.quiet_checks.get_mut(&from) else { return };
        *checks = 0;
        if links.is_suspect(from) && links.boot_of(from) == Some(boot) {
            self.lenient_until = self.last_check.unwrap_or_default() + FALSE_ALARM_COUNTS_FOR;
        }
    }

    fn handle_check(
        &mut self,
        links: &mut Links,
        others: impl Iterator<Item = NodeId>,
        is_connected: impl Fn(NodeId) -> bool,
        now: Duration,
    ) {
        let stall = self.last_check.replace(now).map_or(Duration::ZERO, |last| now - last);
        let stall = stall.saturating_sub(CHECK_PERIOD);
        if stall < LONGEST_STALL
            && (stall > self.longest_stall || now - self.stalled_at > STALL_COUNTS_FOR)
        {
            (self.longest_stall, self.stalled_at) = (stall, now);
        }
        let timeout = match now < self.lenient_until {
            true => TICK * SILENCE_TICKS as u32,
            false => MIN_TIMEOUT.max(self.longest_stall * TIMEOUT_PER_STALL),
        };
        for voter in others {
            let checks = self.quiet_checks.entry(voter).or_default();
            *checks = if links.is_in_touch(voter) { *checks + 1 } else { 0 };
            if CHECK_PERIOD * *checks >= timeout || (*checks >= ASK_CHECKS && !is_connected(voter))
            {
                links.suspect(voter);
            }
            if *checks > 0 && checks.is_multiple_of(ASK_CHECKS) {
                links.ask_for_envelope(voter);
            }
        }
    }
}

impl<M: Machine> Node<M> {
    /// Whether [`Node::handle_check`] should be called every [`CHECK_PERIOD`].
    pub fn wants_checks(&self) -> bool {
        self.cx.tick < self.suspicion.watch_until_tick && self.voters.contains(&self.cx.me)
    }

    /// `is_connected` says whether this node's connection to another is open.
    pub fn handle_check(&mut self, is_connected: impl Fn(NodeId) -> bool) {
        let (me, now) = (self.cx.me, self.cx.shared.clock.uptime());
        let others = self.voters.iter().copied().filter(|&voter| voter != me);
        self.suspicion.handle_check(&mut self.cx.links, others.clone(), is_connected, now);
        let suspects: BTreeSet<_> = others.filter(|&it| self.cx.links.is_suspect(it)).collect();
        if suspects.is_empty() {
            return;
        }
        for replica in self.replicas.values_mut() {
            if replica.leader().is_none_or(|leader| suspects.contains(&leader)) {
                activate(&mut self.active, &mut self.resting, &self.cx, replica);
                replica.hasten_election(&mut self.cx);
            }
        }
    }
}
