//! The packets that wait at a port which is behind: a line for each user. There is no socket or clock in here.
//!
//! The lines take turns, so a flood delays only its own user. A packet that has waited too long is *deferred*: its caller
//! is told when to come back.

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_protocol::HashMap;
use tokio::time::Instant;

use crate::Returns;

/// After this wait a user is told to keep only one packet under way. The queue of a few busy clients is shorter.
pub const CROWDED_WAIT: Duration = Duration::from_millis(20);

/// After this wait a packet is deferred. That is a sign of life, and comes well before a client suspects the node.
const MAX_WAIT: Duration = Duration::from_millis(50);

/// A user's deferred packets come back this far apart. At 8 µs each, deferring them all again takes 4% of one core.
const RETURN_GAP: Duration = Duration::from_micros(200);

/// Or this much for each of their calls, if that is more, so that no more come back than a core could answer.
const RETURN_GAP_PER_CALL: Duration = Duration::from_micros(25);

/// Beyond 10,000 clients of one user, they come back closer together.
const MAX_PAUSE: Duration = Duration::from_secs(2);

/// Beyond an equal share of this many, a user's packets are dropped. Only callers who ignore their windows get there.
const MAX_PACKETS: usize = 1 << 16;

pub struct Backlog<P> {
    /// By uid, with when each packet came and how many calls it has. None is empty.
    lines: HashMap<u32, VecDeque<(Instant, u32, P)>>,
    /// Each uid, and how many turns it must let pass. A call takes one, or a flood's full packets would get ten times their share.
    turns: VecDeque<(u32, u32)>,
    returns: Returns,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    Serve { is_crowded: bool },
    Defer(Duration),
}

impl<P> Default for Backlog<P> {
    fn default() -> Backlog<P> {
        let (lines, turns) = Default::default();
        Backlog { lines, turns, returns: Returns::new(MAX_WAIT..=MAX_PAUSE) }
    }
}

impl<P> Backlog<P> {
    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    pub fn push(&mut self, uid: u32, came: Instant, calls: u32, packet: P) {
        if self.lines.get(&uid).map_or(1, VecDeque::len) * self.lines.len() >= MAX_PACKETS {
            return;
        }
        let line = self.lines.entry(uid).or_default();
        if line.is_empty() {
            self.turns.push_back((uid, 0));
        }
        line.push_back((came, calls, packet));
    }

    pub fn pop(&mut self, now: Instant) -> Option<(P, Verdict)> {
        let uid = loop {
            match self.turns.pop_front()? {
                (uid, debt @ 1..) if !self.turns.is_empty() => {
                    self.turns.push_back((uid, debt - 1))
                }
                (uid, _) => break uid,
            }
        };
        let line = self.lines.get_mut(&uid).expect("each turn is a line's");
        let (came, calls, packet) = line.pop_front().expect("no line is empty");
        match line.is_empty() {
            true => drop(self.lines.remove(&uid)),
            false => self.turns.push_back((uid, calls.saturating_sub(1))),
        }
        let verdict = match now - came {
            waited if waited < MAX_WAIT => Verdict::Serve { is_crowded: waited >= CROWDED_WAIT },
            _ => Verdict::Defer(self.book_return(uid, calls, now)),
        };
        Some((packet, verdict))
    }

    pub fn book_return(&mut self, uid: u32, calls: u32, now: Instant) -> Duration {
        self.returns.book(uid, RETURN_GAP.max(calls * RETURN_GAP_PER_CALL), now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn a_packet_waits_behind_at_most_one_of_each_other_user() {
        let (mut backlog, now) = (Backlog::default(), Instant::now());
        [1, 1, 1, 1, 2, 2, 3].into_iter().for_each(|uid| backlog.push(uid, now, 1, uid));
        let order = Vec::from_iter(std::iter::from_fn(|| Some(backlog.pop(now)?.0)));
        assert_eq!(order, [1, 2, 3, 1, 2, 1, 1]);
        assert!(backlog.is_empty() && backlog.lines.is_empty());
    }

    #[test]
    fn full_packets_get_their_user_no_more_calls() {
        let (mut backlog, now) = (Backlog::default(), Instant::now());
        [3, 3, 1, 1, 1, 1].into_iter().for_each(|calls| backlog.push(calls, now, calls, calls));
        let order = Vec::from_iter(std::iter::from_fn(|| Some(backlog.pop(now)?.0)));
        assert_eq!(order, [3, 1, 1, 1, 3, 1]);
    }

    #[test]
    fn the_wait_decides_and_a_crowd_comes_back_one_by_one() {
        let (mut backlog, now) = (Backlog::default(), Instant::now() + MAX_WAIT);
        let mut verdict = |uid, waited_ms: u32| {
            backlog.push(uid, now - waited_ms * MS, 1, ());
            backlog.pop(now).unwrap().1
        };
        let served = [false, true].map(|is_crowded| Verdict::Serve { is_crowded });
        assert_eq!([verdict(1, 19), verdict(1, 49)], served);
        let deferred = Vec::from_iter((0..20_000).map(|_| verdict(1, 50)));
        let pauses = [50, 51, 250, 2000].map(|ms| Verdict::Defer(ms * MS));
        assert_eq!([0, 5, 1000, 19_999].map(|at| deferred[at]), pauses);
        assert_eq!(verdict(2, 50), pauses[0]);
    }
}
