//! Leases, so that a node that is paused or cut off does not go on reading at an old mark.
//!
//! A node reads only while most of its set have echoed a recent ticket of its own. Each echo comes with
//! the echoing node's mark. That node in turn does not report a mark as *covered* until everyone it has
//! echoed to knows it, or has a lease that must have run out.
//!
//! A holder goes by whichever of its monotonic and its wall clock has run further, since the first stands still while a machine
//! is suspended. Both can stand still, so a read also waits for a poll of the `majority`. Release 0.2.0 goes by the lease alone.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_protocol::{Date, NodeId, Time};
use tokio::time::Instant;

/// How long a lease lasts by its holder's clock, from when its ticket was sent.
const HELD_FOR: Duration = Duration::from_millis(400);

/// How long it lasts by its giver's, from when that ticket arrived.
const GIVEN_FOR: Duration = Duration::from_millis(500);

/// While the mark has risen this often in the last [`GIVEN_FOR`], and last did so this lately, a node asks for leases of half
/// the length. Gossip renews them in good time then, and its death holds up the region's writes for only half as long.
const BRISK_MARKS: usize = 12;
const BRISK_GAP: Duration = Duration::from_millis(60);

/// An instant that only the process that made it can read, and the length of the lease that it asks for.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct LeaseToken {
    boot: u64,
    after: Duration,
    is_short: bool,
}

impl LeaseToken {
    fn share_of(&self, full: Duration) -> Duration {
        if self.is_short { full / 2 } else { full }
    }
}

#[derive(Debug)]
pub struct Leases {
    me: NodeId,
    boot: u64,
    started: Instant,
    /// The last reading of both clocks, and how much further the wall clock has run between all readings so far.
    clocks: Option<(Instant, Date)>,
    missed: Duration,
    /// This node's set, if it has one.
    set: Vec<NodeId>,
    mates: BTreeMap<NodeId, LeasePeer>,
    held_until: Option<Instant>,
    /// The marks of the last [`GIVEN_FOR`], and the one before. Every living lease came with that one
    /// or a later one.
    recent_marks: VecDeque<(Instant, Time)>,
    old_mark: Time,
}

/// Another member of the set, or one that was lately.
#[derive(Debug)]
struct LeasePeer {
    /// When the last lease that it may have from this node runs out.
    given_until: Instant,
    mark: Time,
    ticket: Option<LeaseToken>,
    /// When the last lease that this node has from it runs out.
    held_until: Option<Instant>,
}

impl Leases {
    pub fn new(me: NodeId, boot: u64, now: Instant) -> Leases {
        let (set, mates, recent_marks) = Default::default();
        Leases {
            me,
            boot,
            started: now,
            clocks: None,
            missed: Duration::ZERO,
            set,
            mates,
            held_until: None,
            recent_marks,
            old_mark: Time::ZERO,
        }
    }

    pub fn handle_clocks(&mut self, now: Instant, wall: Date) {
        (self.missed, self.clocks) = (self.missed_by(now, wall), Some((now, wall)));
    }

    /// No step counts for more than ends every lease.
    fn missed_by(&self, now: Instant, wall: Date) -> Duration {
        let (then, wall_then) = self.clocks.unwrap_or((now, wall));
        let by_wall = Duration::from_nanos(wall.0.saturating_sub(wall_then.0).max(0) as u64);
        self.missed + by_wall.saturating_sub(now - then).min(HELD_FOR)
    }

    pub fn handle_set(&mut self, set: Option<&Vec<NodeId>>) {
        let set = set.map_or(&[][..], Vec::as_slice);
        if self.set != set {
            (self.set, self.held_until) = (set.to_vec(), None);
            // The process before this one may have given any of them a lease.
            for &node in set.iter().filter(|&&node| node != self.me) {
                let mate = LeasePeer {
                    given_until: self.started + GIVEN_FOR,
                    mark: Time::ZERO,
                    ticket: None,
                    held_until: None,
                };
                self.mates.entry(node).or_insert(mate);
            }
        }
    }

    pub fn handle_gossip(
        &mut self,
        from: NodeId,
        mark: Time,
        ticket: LeaseToken,
        echo: Option<LeaseToken>,
        now: Instant,
    ) {
        let Some(mate) = self.mates.get_mut(&from).filter(|_| self.set.contains(&from)) else {
            return;
        };
        let own = echo.filter(|echo| echo.boot == self.boot);
        let end =
            |it: LeaseToken| self.started.checked_add(it.after.checked_add(it.share_of(HELD_FOR))?);
        let held_until = own.and_then(end).max(mate.held_until);
        let given_until = mate.given_until.max(now + ticket.share_of(GIVEN_FOR));
        *mate = LeasePeer { given_until, mark, ticket: Some(ticket), held_until };

        let mut ends: Vec<_> =
            self.set.iter().filter_map(|it| self.mates.get(it)?.held_until).collect();
        ends.push(now + self.missed + HELD_FOR);
        ends.sort_unstable_by(|a, b| b.cmp(a));
        self.held_until = ends.get(self.set.len() / 2).copied();
    }

    pub fn holds(&self, now: Instant, wall: Date) -> bool {
        let now = now + self.missed_by(now, wall);
        self.set.len() == 1 || self.held_until.is_some_and(|until| now < until)
    }

    pub fn ticket(&self, now: Instant) -> LeaseToken {
        let is_short = self.recent_marks.len() >= BRISK_MARKS
            && self.recent_marks.back().is_some_and(|&(at, _)| now - at < BRISK_GAP);
        LeaseToken { boot: self.boot, after: now - self.started + self.missed, is_short }
    }

    pub fn echo_to(&self, node: NodeId) -> Option<LeaseToken> {
        self.mates.get(&node)?.ticket
    }

    /// The mark that this node and all who have a lease from it know, given its own.
    pub fn covered(&mut self, mark: Time, now: Instant) -> Time {
        if self.recent_marks.back().is_none_or(|&(_, last)| last < mark) {
            self.recent_marks.push_back((now, mark));
        }
        while let Some((_, old)) = self.recent_marks.pop_front_if(|(at, _)| now - *at >= GIVEN_FOR)
        {
            self.old_mark = old;
        }
        // Those who are silent no longer count, and need no news until they are heard again.
        for mate in self.mates.values_mut().filter(|mate| now >= mate.given_until) {
            mate.mark = Time::MAX;
        }
        self.lowest_mark().max(self.old_mark).min(mark)
    }

    /// The lowest mark among those who may have a lease from this node.
    pub fn lowest_mark(&self) -> Time {
        self.mates.values().map(|mate| mate.mark).min().unwrap_or(Time::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Nodes 1 and 2 of a set of three, and the instant so many milliseconds after their start.
    fn pair() -> (Leases, Leases, impl Fn(u64) -> Instant) {
        let start = Instant::now();
        let [one, two] = [1, 2].map(|node| {
            let mut leases = Leases::new(NodeId(node), node.into(), start);
            leases.handle_set(Some(&[1, 2, 3].map(NodeId).to_vec()));
            leases
        });
        (one, two, move |ms| start + Duration::from_millis(ms))
    }

    fn tell(from: &Leases, to: &mut Leases, mark: u64, sent: Instant, arrives: Instant) {
        to.handle_gossip(from.me, Time(mark), from.ticket(sent), from.echo_to(to.me), arrives);
    }

    #[test]
    fn a_lease_runs_out_before_its_giver_stops_waiting_for_its_holder() {
        let (mut one, mut two, at) = pair();
        tell(&one, &mut two, 5, at(1000), at(1001));
        assert!(!one.holds(at(1001), Date(0)));
        tell(&two, &mut one, 5, at(1002), at(1003));
        assert!(one.holds(at(1399), Date(0)) && !one.holds(at(1400), Date(0)));
        assert_eq!(two.covered(Time(9), at(1500)), Time(5));
        assert_eq!(two.covered(Time(9), at(1501)), Time(9));
    }

    #[test]
    fn while_the_mark_rises_briskly_leases_are_half_as_long_but_cut_no_earlier_one_short() {
        for (first_ms, held_ms, given_ms) in [(0, 1200, 1251), (950, 1350, 1451)] {
            let (mut one, mut two, at) = pair();
            for ms in [first_ms, 1000] {
                tell(&one, &mut two, 5, at(ms), at(ms + 1));
                tell(&two, &mut one, 5, at(ms + 2), at(ms + 3));
                (970..990).for_each(|ms| _ = one.covered(Time(ms), at(ms)));
            }
            assert!(one.holds(at(held_ms - 1), Date(0)) && !one.holds(at(held_ms), Date(0)));
            assert_eq!(two.covered(Time(9), at(given_ms - 1)), Time(5));
            assert_eq!(two.covered(Time(9), at(given_ms)), Time(9));
        }
    }

    #[test]
    fn an_echo_that_waited_out_a_pause_gives_no_lease() {
        let (mut one, mut two, at) = pair();
        tell(&one, &mut two, 5, at(1000), at(1001));
        tell(&two, &mut one, 5, at(1002), at(5000));
        assert!(!one.holds(at(5000), Date(0)));
    }

    #[test]
    fn a_pause_that_only_the_wall_clock_shows_ends_a_lease_and_voids_the_echoes_under_way() {
        let (mut one, mut two, at) = pair();
        let later = Date(2_000_000_000);
        one.handle_clocks(at(1000), Date(0));
        tell(&one, &mut two, 5, at(1000), at(1001));
        tell(&two, &mut one, 5, at(1002), at(1003));
        assert!(one.holds(at(1004), Date(4_000_000)) && !one.holds(at(1004), later));
        one.handle_clocks(at(1005), later);
        tell(&two, &mut one, 5, at(1004), at(1005));
        assert!(!one.holds(at(1005), later));
        tell(&one, &mut two, 5, at(1006), at(3006));
        tell(&two, &mut one, 5, at(3007), at(1008));
        assert!(one.holds(at(1008), later));
    }

    #[test]
    fn a_node_that_speaks_but_does_not_hear_only_slows_the_others() {
        let (one, mut two, at) = pair();
        let covered = [1000, 1300, 1600].map(|ms| {
            tell(&one, &mut two, 5, at(ms), at(ms));
            two.covered(Time(ms), at(ms)).0
        });
        assert_eq!(covered, [5, 5, 1000]);
    }

    #[test]
    fn a_new_process_honours_the_leases_that_the_last_may_have_given() {
        let (mut one, _, at) = pair();
        assert_eq!(
            [one.covered(Time(9), at(499)), one.covered(Time(9), at(500))],
            [Time::ZERO, Time(9)]
        );
    }
}
