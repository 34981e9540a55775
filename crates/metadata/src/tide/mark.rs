//! From the reports of a region's nodes to its mark.
//!
//! # Why a reboot in a cut hides no answered write
//!
//! A write at time *t* is answered once most of every set have *covered* it: each of those has *t* on its data
//! disk, and has synced a mark of at least *t*. So any majority of a set has one of them, and a whole set has
//! most of them. A node that has rebooted reads no earlier than any mark that it hears of, once it has heard
//!
//! * most of a set that have not rebooted, or have found the mark again. Their marks cannot be old;
//! * all of a set. Of those that covered *t*, one that was not restored whole is enough. If a node knows that its
//!   stored mark is old or missing, its disk is taken at its word, and all of every set must be heard;
//! * or most of a set, if the operator has said that no machine is ever restored whole.
//!
//! journal/marks-in-other-regions.md has the cases, and what defeats them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewater_protocol::node::{MarkFound, Trust};
use tidewater_protocol::{NodeId, Time};
use tokio::time::Instant;

use super::doubt::Doubt;

/// How far one node has got. Each is zero while it does not know.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// The lowest safe time among the groups of its set.
    pub safe: Time,
    /// The mark as it knows it, which is no less than any that it has covered, even before a restart.
    pub mark: Time,
    /// The mark that it has synced.
    pub covered: Time,
    /// How it found the mark on its second device when it started.
    pub found: MarkFound,
    /// The operator's last word on marks that it has heard.
    pub trust: Trust,
    /// Whether it has no mark, and knows that its disk lacks what it once held.
    pub has_lost: bool,
    /// While it is in doubt, the highest mark that it had stored, or has heard of from others that had.
    pub witnessed: Time,
    /// The sum of the terms of the last jumps that the groups of its set have applied.
    pub term_jumps: u64,
}

impl Report {
    /// Whether it has a mark that covers all that it ever covered, unless its whole machine was restored.
    fn has_current_mark(&self) -> bool {
        self.mark > Time::ZERO || matches!(self.found, MarkFound::Sound | MarkFound::AheadOfLog)
    }

    /// Whether that mark or its data disk does.
    fn can_tell(&self) -> bool {
        self.has_current_mark() || (self.safe > Time::ZERO && !self.has_lost)
    }

    /// Whether only its disk can tell.
    fn has_lost_its_mark(&self) -> bool {
        self.mark == Time::ZERO && matches!(self.found, MarkFound::Missing | MarkFound::Old)
    }
}

#[derive(Debug)]
pub struct Mark {
    pub doubt: Doubt,
    reports: BTreeMap<NodeId, Report>,
    mark: Time,
    visible: Time,
}

impl Mark {
    /// `remembered` is the last mark of the process before, or zero after a reboot.
    pub fn new(remembered: Time, now: Instant) -> Mark {
        let (doubt, reports) = (Doubt::new(remembered == Time::ZERO, now), BTreeMap::new());
        Mark { doubt, reports, mark: remembered, visible: Time::ZERO }
    }

    /// The mark, or zero until it is known.
    pub fn get(&self) -> Time {
        self.mark
    }

    /// The time that no read in the region is behind. A reader polls most of its set, and
    /// most of its set cover this, so it hears from a node that does.
    pub fn visible(&self) -> Time {
        self.visible
    }

    /// Takes in what another node has worked out, which stays true.
    pub fn handle_visible(&mut self, visible: Time) {
        self.visible = self.visible.max(visible);
    }

    /// Takes in the mark of another node, as a report of it would.
    pub fn handle_poll(&mut self, mark: Time) {
        if self.mark > Time::ZERO {
            self.mark = self.mark.max(mark);
            self.doubt.handle_mark(self.mark);
        }
    }

    /// Whether `node` last said that it has no mark.
    pub fn is_missed_by(&self, node: NodeId) -> bool {
        self.reports.get(&node).is_some_and(|report| report.mark == Time::ZERO)
    }

    /// Whether `node` has followed a term jump that most of its `set` have not, while one of those can serve the mark. They may
    /// have writes that the primary has given up, and then their tree is the region's.
    pub fn has_left_behind(&self, node: NodeId, set: &[NodeId]) -> bool {
        let own = self.reports.get(&node).map_or(0, |it| it.term_jumps);
        let reports = set.iter().filter_map(|it| self.reports.get(it));
        let mut left = reports.filter(|it| it.safe > Time::ZERO && it.term_jumps < own);
        left.clone().count() > set.len() / 2 && left.any(|it| it.safe >= self.mark)
    }

    pub fn handle_report(
        &mut self,
        from: NodeId,
        report: Report,
        sets: &[Vec<NodeId>],
        now: Instant,
    ) {
        self.reports.insert(from, report);
        self.doubt.handle_witness(report.witnessed);
        let lasting = self.among_most(sets, |report| report.safe);
        self.mark = match self.mark {
            Time::ZERO => self.recover(sets, now).unwrap_or_default(),
            mark => mark.max(report.mark).max(lasting),
        };
        // A witness can be heard late. One replica of each set is enough to serve its mark.
        let witnessed = self.doubt.witnessed();
        if Time::ZERO < self.mark && self.mark < witnessed && witnessed <= self.among_any(sets) {
            self.mark = witnessed;
        }
        self.doubt.handle_mark(self.mark);
        self.visible = self.visible.max(self.among_most(sets, |it| it.covered.min(it.safe)));
    }

    /// Finds the mark again after a reboot, when this node's disks and any others may be old.
    fn recover(&self, sets: &[Vec<NodeId>], now: Instant) -> Option<Time> {
        let reached = self.among_most(sets, |report| report.safe);
        let most_know = self.in_most_of_a_set(sets, |it| it.mark > Time::ZERO);
        let found = match most_know || self.doubt.is_dispelled_by(reached) {
            true => reached,
            false if reached > Time::ZERO => self.find_on_disks(sets, now)?,
            false => return None,
        };
        Some(self.reports.values().map(|it| it.mark).fold(found, Time::max))
    }

    /// The mark by what the region has stored. Most of every set must have been heard.
    fn find_on_disks(&self, sets: &[Vec<NodeId>], now: Instant) -> Option<Time> {
        let all = |set: &Vec<NodeId>, holds: fn(&Report) -> bool| {
            set.iter().all(|node| self.reports.get(node).is_some_and(holds))
        };
        // An image that was made while marks were trusted still says so, so the newest word counts.
        let is_trusted = self.reports.values().map(|it| it.trust).max().is_some_and(|it| it.is_on);
        // A stored mark speaks for the whole region, but a disk only for its own set.
        let has_heard_enough = (is_trusted
            && self.in_most_of_a_set(sets, Report::has_current_mark))
            || sets.iter().any(|set| all(set, |it| it.can_tell() && !it.has_lost_its_mark()))
            || sets.iter().all(|set| all(set, Report::can_tell));
        let at_most = self.among_any(sets);
        if !self.doubt.goes_by_disks(has_heard_enough, now) || self.doubt.opposes(at_most) {
            return None;
        }
        if self.reports.values().any(Report::has_lost_its_mark) {
            return Some(at_most);
        }
        // Safe times survive a power cut, and most of each set had reached the mark. Those that
        // are now away or empty may have been among them, so they count as being ahead.
        let reached =
            self.among_most(sets, |it| if it.safe == Time::ZERO { Time::MAX } else { it.safe });
        Some(reached.max(self.doubt.witnessed().min(at_most)))
    }

    fn in_most_of_a_set(&self, sets: &[Vec<NodeId>], holds: impl Fn(&Report) -> bool) -> bool {
        let holds = |node: &&NodeId| self.reports.get(node).is_some_and(&holds);
        sets.iter().any(|set| set.iter().filter(holds).count() > set.len() / 2)
    }

    /// The latest time that one replica of every set can serve.
    fn among_any(&self, sets: &[Vec<NodeId>]) -> Time {
        let safe = |node| self.reports.get(node).map_or(Time::ZERO, |it| it.safe);
        sets.iter().filter_map(|set| set.iter().map(safe).max()).min().unwrap_or_default()
    }

    /// The latest time that a majority of every set has reached.
    fn among_most(&self, sets: &[Vec<NodeId>], time: impl Fn(Report) -> Time) -> Time {
        let of_node = |node| time(self.reports.get(node).copied().unwrap_or_default());
        let of_sets = sets.iter().map(|set| {
            let mut times: Vec<_> = set.iter().map(of_node).collect();
            times.sort_unstable_by(|a, b| b.cmp(a));
            times[set.len() / 2]
        });
        of_sets.min().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// The mark of a new node that gets these `(node, safe time, mark)` reports, one every `gap_ms`,
    /// from two sets of three.
    fn after(gap_ms: u64, reports: &[(u32, u64, u64)]) -> u64 {
        let sets = [[1, 2, 3], [4, 5, 6]].map(|set| set.map(NodeId).to_vec());
        let mut now = Instant::now();
        let mut known = Mark::new(Time::ZERO, now);
        known.doubt.has_asked_witnesses = true;
        for &(node, safe, mark) in reports {
            now += Duration::from_millis(gap_ms);
            let (safe, mark, found) = (Time(safe), Time(mark), MarkFound::NoDevice);
            let report = Report { safe, mark, found, ..Report::default() };
            known.handle_report(NodeId(node), report, &sets, now);
        }
        known.get().0
    }

    #[test]
    fn the_mark_is_what_most_of_the_slowest_set_have_reached() {
        let reports = [(1, 90, 1), (2, 80, 1), (3, 10, 0), (4, 70, 0), (5, 60, 0), (6, 50, 0)];
        assert_eq!(after(1, &reports), 60);
    }

    #[test]
    fn after_a_reboot_the_disks_count_once_a_whole_set_is_heard_and_the_primary_is_not() {
        let reports = [(1, 90, 0), (2, 80, 0), (4, 70, 0), (5, 50, 0), (3, 75, 0)];
        assert_eq!(after(1, &reports), 0, "the primary may yet speak");
        assert_eq!(after(1000, &reports[..4]), 0, "only the missing nodes may be up to date");
        assert_eq!(after(1000, &reports), 70, "a missing node counts as ahead");
    }

    #[test]
    fn a_whole_set_is_not_enough_without_most_of_every_other() {
        let reports = [(4, 70, 0), (1, 90, 0), (2, 80, 0), (3, 75, 0), (5, 60, 0)];
        assert_eq!(after(1000, &reports[..4]), 0);
        assert_eq!(after(1000, &reports), 70);
    }

    #[test]
    fn a_node_that_follows_a_term_jump_alone_leaves_the_reads_to_the_others() {
        let (sets, now) = ([[0, 1, 2].map(NodeId).to_vec()], Instant::now());
        let refusing = |reports: [(u64, u64); 3]| {
            let mut mark = Mark::new(Time(20), now);
            for (&node, (safe, term_jumps)) in sets[0].iter().zip(reports) {
                let report = Report { safe: Time(safe), term_jumps, ..Report::default() };
                mark.handle_report(node, report, &sets, now);
            }
            [0, 1, 2].map(|node| mark.has_left_behind(NodeId(node), &sets[0]))
        };
        assert_eq!(refusing([(90, 7), (30, 0), (25, 0)]), [true, false, false]);
        assert_eq!(refusing([(90, 7), (80, 7), (25, 0)]), [false; 3]);
        assert_eq!(refusing([(90, 7), (30, 0), (0, 0)]), [false; 3], "an empty node has no tree");
        assert_eq!(refusing([(90, 7), (5, 0), (5, 0)]), [false; 3], "old disks cannot serve");
    }

    #[test]
    fn an_empty_disk_does_not_complete_a_set() {
        assert_eq!(after(1000, &[(1, 90, 0), (2, 80, 0), (3, 0, 0), (4, 70, 0), (5, 60, 0)]), 0);
    }

    #[test]
    fn one_node_that_knows_a_mark_cannot_speak_for_its_set() {
        assert_eq!(after(1000, &[(1, 50, 40), (2, 5, 0)]), 0);
        assert_eq!(after(1, &[(1, 50, 40), (2, 90, 70)]), 70);
    }

    #[test]
    fn the_mark_does_not_fall_when_a_node_returns_with_an_old_disk() {
        assert_eq!(after(1, &[(1, 90, 70), (2, 90, 70), (1, 5, 0), (2, 5, 0)]), 70);
    }

    #[test]
    fn a_recovered_mark_is_not_visible_until_most_replicas_have_reached_it() {
        let (sets, now) = ([[1, 2, 3].map(NodeId).to_vec()], Instant::now());
        let mut mark = Mark::new(Time::ZERO, now);
        mark.doubt.has_asked_witnesses = true;
        let mut visible_after = |node, safe| {
            let report =
                Report { safe: Time(safe), mark: Time(20), covered: Time(20), ..Report::default() };
            mark.handle_report(NodeId(node), report, &sets, now);
            mark.visible()
        };
        visible_after(1, 20);
        assert_eq!(visible_after(2, 10), Time(10));
        assert_eq!(visible_after(2, 20), Time(20));
    }

    /// A rebooted node's `(safe time, stored mark, how it found that)`, or `None` if it is away.
    type Rebooted = Option<(u64, u64, MarkFound)>;

    fn after_a_reboot(trust: [Trust; 3], set: [Rebooted; 3]) -> u64 {
        let (sets, now) = ([[0, 1, 2].map(NodeId).to_vec()], Instant::now());
        let mut mark = Mark::new(Time::ZERO, now);
        mark.doubt.has_asked_witnesses = true;
        for (node, (trust, rebooted)) in trust.into_iter().zip(set).enumerate() {
            let Some((safe, stored, found)) = rebooted else { continue };
            let (safe, witnessed) = (Time(safe), Time(stored));
            let has_lost = found == MarkFound::AheadOfLog;
            let report = Report { safe, witnessed, found, trust, has_lost, ..Report::default() };
            mark.handle_report(NodeId(node as u32), report, &sets, now + Duration::from_secs(9));
        }
        mark.get().0
    }

    /// The first two nodes covered a write at 50, and the third lagged at 10. Zero means that no read is served.
    #[test]
    fn what_a_cut_off_set_reads_after_a_power_cut() {
        use MarkFound::{AheadOfLog, Missing, Old, Sound};
        let (current, lagging) = (Some((50, 50, Sound)), Some((10, 10, Sound)));
        let (old_disk, old_mark) = (Some((10, 50, AheadOfLog)), Some((50, 10, Old)));
        let (old_image, no_mark, empty) = (lagging, Some((50, 0, Missing)), Some((0, 0, Missing)));
        let [off, on, off_again] =
            [(0, false), (1, true), (2, false)].map(|(version, is_on)| Trust { version, is_on });
        for (trust, set, expected) in [
            ([off; 3], [current, current, lagging], 50),
            ([off; 3], [current, old_image, lagging], 50),
            ([off; 3], [current, old_disk, lagging], 50),
            ([off; 3], [old_mark, old_image, lagging], 50),
            ([off; 3], [no_mark, old_image, lagging], 50),
            ([off; 3], [old_disk, old_disk, lagging], 0),
            ([off; 3], [old_disk, old_image, lagging], 0),
            ([off; 3], [empty, old_image, lagging], 0),
            ([off; 3], [None, old_image, lagging], 0),
            ([off; 3], [None, current, lagging], 0),
            ([on; 3], [None, current, lagging], 50),
            ([on; 3], [None, old_disk, lagging], 0),
            ([on; 3], [None, old_mark, lagging], 0),
            ([on; 3], [None, no_mark, lagging], 0),
            ([off_again, on, off_again], [None, old_image, lagging], 0),
        ] {
            assert_eq!(after_a_reboot(trust, set), expected, "{trust:?} {set:?}");
        }
    }
}
