//! The packets that wait at a port which is behind: a line for each user. There is no socket or clock in here.
//!
//! The line that has had the least work done for it is next (fair queueing), so a flood delays only its own user. Work is counted in
//! lookups. A call is charged as one when it is taken, and for the rest when its cost is known.
//!
//! A packet that has waited too long is *deferred*: its caller
//! is told when to come back.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidewater_protocol::HashMap;
use tokio::time::Instant;

use crate::Returns;

/// After this wait a user is told to keep only one packet under way. The queue of a few busy clients is shorter.
pub const CROWDED_WAIT: Duration = Duration::from_millis(20);

/// After this wait a packet is deferred. That is a sign of life, and comes well before a client suspects the node.
const MAX_WAIT: Duration = Duration::from_millis(50);

/// A user's deferred packets come back at half of the pace at which that user's calls are being served. So the port neither idles
/// while they stay away, nor spends its time deferring them again. They are at most this far apart, as when the pace is unknown.
const MAX_RETURN_GAP: Duration = Duration::from_micros(200);

/// Or this much for each of their calls, if that is more.
const MAX_RETURN_GAP_PER_CALL: Duration = Duration::from_micros(25);

/// The pace is measured over this long. A guess.
const PACE_WINDOW: Duration = Duration::from_millis(20);

/// Deferring a packet takes about half as long as serving a call, since both are mostly the kernel's work.
const DEFERRALS_PER_CALL: u32 = 2;

/// Beyond 10,000 clients of one user, they come back closer together.
const MAX_PAUSE: Duration = Duration::from_secs(2);

/// Beyond an equal share of this many, a user's packets are dropped. Only callers who ignore their windows get there.
const MAX_PACKETS: usize = 1 << 16;

pub struct Backlog<P> {
    /// By uid. None is empty.
    lines: HashMap<u32, Line<P>>,
    turns: Turns,
    returns: Returns,
    pace: Pace,
}

/// How fast calls are served while there is a backlog, or would be if none had to be deferred.
#[derive(Default)]
struct Pace {
    /// When the present window began, and how much work has been done in it.
    window: Option<(Instant, u32)>,
    per_call: Option<Duration>,
}

impl Pace {
    /// After a stall, all that has queued is too old, and for a while nothing is served. That must not pass for a slow port.
    fn handle_verdict(&mut self, verdict: Verdict, calls: u32, now: Instant) {
        let (began, work) = self.window.get_or_insert((now, 0));
        *work += match verdict {
            Verdict::Serve { .. } => DEFERRALS_PER_CALL * calls,
            Verdict::Defer(_) => 1,
        };
        if now - *began >= PACE_WINDOW {
            self.per_call = ((now - *began) * DEFERRALS_PER_CALL).checked_div(*work);
            self.window = None;
        }
    }
}

struct Line<P> {
    turn: Turn,
    /// With when each came, and how many calls it has.
    packets: VecDeque<(Instant, u32, P)>,
}

/// The work that a line will have had when its turn comes, and a serial number to break ties.
type Turn = (u64, u64);

#[derive(Default)]
struct Turns {
    uids: BTreeMap<Turn, u32>,
    /// That of the last turn. A new line begins here, so a user saves up nothing by being away.
    work: u64,
    serial: u64,
}

impl Turns {
    fn add(&mut self, uid: u32, work: u64) -> Turn {
        self.serial += 1;
        self.uids.insert((work, self.serial), uid);
        (work, self.serial)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    Serve { is_crowded: bool },
    Defer(Duration),
}

impl<P> Default for Backlog<P> {
    fn default() -> Backlog<P> {
        let (lines, turns, pace) = Default::default();
        Backlog { lines, turns, returns: Returns::new(MAX_WAIT..=MAX_PAUSE), pace }
    }
}

impl<P> Backlog<P> {
    pub fn is_empty(&self) -> bool {
        self.lines.is_empty()
    }

    pub fn push(&mut self, uid: u32, came: Instant, calls: u32, packet: P) {
        if self.lines.get(&uid).map_or(1, |it| it.packets.len()) * self.lines.len() >= MAX_PACKETS {
            return;
        }
        let new = || Line { turn: self.turns.add(uid, self.turns.work), packets: VecDeque::new() };
        self.lines.entry(uid).or_insert_with(new).packets.push_back((came, calls, packet));
    }

    /// A call of that user has taken this much more `work` than a lookup.
    pub fn charge(&mut self, uid: u32, work: u64) {
        if let Some(line) = self.lines.get_mut(&uid) {
            self.turns.uids.remove(&line.turn);
            line.turn = self.turns.add(uid, line.turn.0 + work);
        }
    }

    pub fn pop(&mut self, now: Instant) -> Option<(P, Verdict)> {
        let ((work, _), uid) = self.turns.uids.pop_first()?;
        self.turns.work = work;
        let line = self.lines.get_mut(&uid).expect("each turn is a line's");
        let (came, calls, packet) = line.packets.pop_front().expect("no line is empty");
        match line.packets.is_empty() {
            true => drop(self.lines.remove(&uid)),
            false => line.turn = self.turns.add(uid, work + u64::from(calls.max(1))),
        }
        let verdict = match now - came {
            waited if waited < MAX_WAIT => Verdict::Serve { is_crowded: waited >= CROWDED_WAIT },
            _ => Verdict::Defer(self.book_return(uid, calls, now)),
        };
        self.pace.handle_verdict(verdict, calls, now);
        // Time without a backlog says nothing of how fast the port can be.
        self.pace.window.take_if(|_| self.lines.is_empty());
        Some((packet, verdict))
    }

    pub fn book_return(&mut self, uid: u32, calls: u32, now: Instant) -> Duration {
        let longest = MAX_RETURN_GAP.max(calls * MAX_RETURN_GAP_PER_CALL);
        let users = self.lines.len().max(1) as u32;
        let paced =
            self.pace.per_call.map(|it| it.saturating_mul(2 * calls.max(1)).saturating_mul(users));
        self.returns.book(uid, paced.map_or(longest, |it| it.min(longest)), now)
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
        assert!(backlog.is_empty() && backlog.turns.uids.is_empty());
    }

    #[test]
    fn full_packets_get_their_user_no_more_calls() {
        let (mut backlog, now) = (Backlog::default(), Instant::now());
        [3, 3, 1, 1, 1, 1].into_iter().for_each(|calls| backlog.push(calls, now, calls, calls));
        let order = Vec::from_iter(std::iter::from_fn(|| Some(backlog.pop(now)?.0)));
        assert_eq!(order, [3, 1, 1, 1, 3, 1]);
    }

    #[test]
    fn a_user_whose_calls_cost_ten_lookups_gets_a_tenth_as_many() {
        let (mut backlog, now, mut served) = (Backlog::default(), Instant::now(), [0; 2]);
        (0..400).for_each(|number| backlog.push(number % 2, now, 1, number % 2));
        for _ in 0..110 {
            let (uid, _) = backlog.pop(now).unwrap();
            served[uid as usize] += 1;
            backlog.charge(uid, 9 * u64::from(uid));
        }
        assert_eq!(served, [100, 10]);
    }

    #[test]
    fn a_port_that_serves_fast_has_its_crowd_back_sooner() {
        let (mut backlog, start) = (Backlog::default(), Instant::now());
        (0..3000).for_each(|_| backlog.push(1, start, 1, ()));
        (0..=2000).for_each(|number| _ = backlog.pop(start + number * MS / 100));
        let pauses = Vec::from_iter((0..5000).map(|_| backlog.book_return(1, 1, start + 20 * MS)));
        assert_eq!(pauses[4999].as_millis(), 149);
    }

    #[test]
    fn a_port_that_only_defers_for_a_while_is_not_taken_for_slow() {
        let (mut backlog, start) = (Backlog::default(), Instant::now());
        for number in 0..5000 {
            let now = start + MAX_WAIT + number * MS / 100;
            let came = if number % 50 == 0 { now } else { now - MAX_WAIT };
            backlog.push(1, came, 1, ());
            (number > 0).then(|| backlog.pop(now));
        }
        assert!(
            backlog.pace.per_call.is_some_and(|it| it < MS / 40),
            "{:?}",
            backlog.pace.per_call
        );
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
