//! From the reports of a region's nodes to its mark.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewater_protocol::{NodeId, Time};
use tokio::time::Instant;

use super::doubt::Doubt;

/// How far one node has got. Each is zero while it does not know.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// The lowest safe time among the shards of its set.
    pub safe: Time,
    /// The mark as it knows it, which is no less than any that it has reported, even before a restart.
    pub mark: Time,
    /// The mark that it knows, and everyone who reads under a lease from it.
    pub covered: Time,
    /// The mark that it had stored when it started.
    pub floor: Time,
    /// Whether it has no mark, and knows that its disk lacks what it once held.
    pub has_lost: bool,
    /// While it has no mark, the highest that it has heard of from storage nodes.
    pub witnessed: Time,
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
        let (doubt, reports) = (Doubt::new(now), BTreeMap::new());
        Mark { doubt, reports, mark: remembered, visible: Time::ZERO }
    }

    /// The mark, or zero until it is known.
    pub fn get(&self) -> Time {
        self.mark
    }

    /// The time that no read in the region is behind. A reader has leases from most of its set, and
    /// most of its set cover this, so some node has done both.
    pub fn visible(&self) -> Time {
        self.visible
    }

    /// Takes in what another node has worked out, which stays true.
    pub fn handle_visible(&mut self, visible: Time) {
        self.visible = self.visible.max(visible);
    }

    /// Whether `node` last said that it has no mark.
    pub fn is_missed_by(&self, node: NodeId) -> bool {
        self.reports.get(&node).is_some_and(|report| report.mark == Time::ZERO)
    }

    pub fn handle_report(
        &mut self,
        from: NodeId,
        report: Report,
        sets: &[Vec<NodeId>],
        now: Instant,
    ) {
        self.reports.insert(from, report);
        self.doubt.witnessed = self.doubt.witnessed.max(report.witnessed);
        let lasting = self.among_most(sets, |report| report.safe);
        self.mark = match self.mark {
            Time::ZERO => self.recover(sets, now).unwrap_or_default(),
            mark => mark.max(report.mark).max(lasting),
        };
        // A recovered mark can be ahead of most replicas, and then the next recovery finds less.
        self.visible = self.visible.max(lasting.min(self.among_most(sets, |it| it.covered)));
    }

    /// Finds the mark again after a reboot, when this node's disk and any other may be old.
    fn recover(&self, sets: &[Vec<NodeId>], now: Instant) -> Option<Time> {
        let reached = self.among_most(sets, |report| report.safe);
        // Most of each set knew of every answered write, so one of any majority still does.
        let most_know = |set| self.among_most(std::slice::from_ref(set), |it| it.mark) > Time::ZERO;
        // An empty or damaged disk may have been the only one of its set that was not old.
        let can_tell = |it: &Report| it.mark > Time::ZERO || (it.safe > Time::ZERO && !it.has_lost);
        let hears_all =
            |set: &Vec<_>| set.iter().all(|node| self.reports.get(node).is_some_and(can_tell));
        // Safe times survive a power cut, and most of each set had reached the mark. Those that
        // are now away or empty may have been among them, so they count as being ahead.
        let at_most =
            self.among_most(sets, |it| if it.safe == Time::ZERO { Time::MAX } else { it.safe });
        // One replica of each set is enough to serve what was witnessed, as it is for a floor.
        let safe = |node| self.reports.get(node).map_or(Time::ZERO, |it| it.safe);
        let by_any = sets.iter().filter_map(|set| set.iter().map(safe).max()).min()?;
        let found = if sets.iter().any(most_know) || self.doubt.is_dispelled_by(reached) {
            reached
        } else if reached > Time::ZERO
            && self.doubt.trusts_disks(sets.iter().any(hears_all), at_most.max(by_any), now)
        {
            at_most.max(self.doubt.witnessed)
        } else {
            return None;
        };
        Some(self.reports.values().map(|it| it.mark.max(it.floor)).fold(found, Time::max))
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
        known.doubt.has_heard_witnesses = true;
        for &(node, safe, mark) in reports {
            now += Duration::from_millis(gap_ms);
            let report = Report { safe: Time(safe), mark: Time(mark), ..Report::default() };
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
        mark.doubt.has_heard_witnesses = true;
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
}
