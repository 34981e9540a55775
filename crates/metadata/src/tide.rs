//! The tide mark: the time at which a region other than the primary reads.
//!
//! Its shards lag unevenly, so their newest states do not fit together. Their states at one time do.
//! The mark is the latest time that most replicas of every shard in the region can serve.
//!
//! No answer's correctness rests on it, since a replica checks for itself that it can serve a time. The
//! mark is what makes reads fresh, and never wait for the primary.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_net::Router;
use tidewater_protocol::{Call, Failure, Method, NodeId, Role, Time};
use tokio::time::{Instant, sleep, sleep_until};

use crate::node::{Node, within};

/// The shortest and the longest time between two reports of one node.
const BUSY_PERIOD: Duration = Duration::from_millis(4);
const IDLE_PERIOD: Duration = Duration::from_millis(100);

/// A node that has been silent for this long is no longer waited for.
const MAX_SILENCE: Duration = Duration::from_millis(400);

/// How long the answer to a write is held. The client then asks again.
const PATIENCE: Duration = Duration::from_secs(3);

/// What each metadata node tells the others in its region.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// The lowest safe time among the shards of its set. Zero while it lacks any of them.
    safe: Time,
    /// The mark as it knows it, or zero.
    mark: Time,
}

impl Call for Report {
    const METHOD: Method = Method::Tide;
    type Reply = ();
}

/// One node's knowledge of the mark.
#[derive(Debug)]
pub struct Tide {
    started: Instant,
    reports: BTreeMap<NodeId, (Report, Instant)>,
    mark: Time,
    /// The mark that everyone who might be asked knows.
    known_to_all: Time,
}

impl Tide {
    pub fn new(now: Instant) -> Tide {
        Tide { started: now, reports: BTreeMap::new(), mark: Time::ZERO, known_to_all: Time::ZERO }
    }

    /// The mark, once this node knows it.
    pub fn mark(&self) -> Option<Time> {
        (self.mark > Time::ZERO).then_some(self.mark)
    }

    fn handle_report(&mut self, from: NodeId, report: Report, sets: &[Vec<NodeId>], now: Instant) {
        self.reports.insert(from, (report, now));
        let reached = match self.mark() {
            Some(_) => self.among_most(sets, |report| report.map_or(Time::ZERO, |it| it.safe)),
            None => self.recover(sets, now),
        };
        self.mark = self.mark.max(report.mark).max(reached);

        let alive = self.reports.values().filter(|(_, heard)| now - *heard < MAX_SILENCE);
        let slowest = alive.filter(|(it, _)| it.mark > Time::ZERO).map(|(it, _)| it.mark).min();
        let known_to_most = self.among_most(sets, |report| report.map_or(Time::ZERO, |it| it.mark));
        self.known_to_all = self.known_to_all.max(known_to_most.min(slowest.unwrap_or_default()));
    }

    /// Finds the mark again after every node in the region has restarted.
    ///
    /// Safe times survive a power cut, so the mark need not be stored. Most of each set had reached it.
    /// Those that are now away or empty may have been among them, so they count as being ahead.
    fn recover(&self, sets: &[Vec<NodeId>], now: Instant) -> Time {
        let safe = |report: Option<&Report>| report.map(|it| it.safe).filter(|&it| it > Time::ZERO);
        let hears_most =
            self.among_most(sets, |report| safe(report).unwrap_or_default()) > Time::ZERO;
        let hears_all = sets.iter().flatten().all(|node| self.reports.contains_key(node));
        if hears_most && (hears_all || now - self.started > MAX_SILENCE) {
            self.among_most(sets, |report| safe(report).unwrap_or(Time::MAX))
        } else {
            Time::ZERO
        }
    }

    /// The latest time that a majority of every set has reached.
    fn among_most(&self, sets: &[Vec<NodeId>], time: impl Fn(Option<&Report>) -> Time) -> Time {
        let of_set = |set: &Vec<NodeId>| {
            let mut times: Vec<_> =
                set.iter().map(|it| time(self.reports.get(it).map(|it| &it.0))).collect();
            times.sort_unstable_by(|a, b| b.cmp(a));
            times[set.len() / 2]
        };
        sets.iter().map(of_set).min().unwrap_or_default()
    }
}

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    let node = node.clone();
    router.on_notice(move |context, report: Report| {
        if let Role::Node(from) = *context.role {
            node.take_report(from, report);
        }
    });
}

impl Node {
    /// Waits until every client in the region will see what happened by `time`, except one that was
    /// already there and goes on reading from a node that the others do not hear.
    pub async fn until_visible(&self, time: Time) -> Result<(), Failure> {
        let mut tide = self.tide.subscribe();
        within(PATIENCE, Failure::Lost, async {
            tide.wait_for(|tide| tide.known_to_all >= time)
                .await
                .map(drop)
                .map_err(|_| Failure::Lost)
        })
        .await
    }

    pub async fn follow_tide(self: Arc<Self>) {
        let (mut applied, mut tide) = (self.host.applied(), self.tide.subscribe());
        let (mut sent, mut due) = (Report::default(), Instant::now());
        loop {
            let safe = self.safe_time();
            self.take_report(self.id, Report { safe, ..sent });
            let report = Report { safe, mark: tide.borrow_and_update().mark };
            if report != sent || Instant::now() >= due {
                self.take_report(self.id, report);
                for (_, peer) in self.peers_in(self.region).iter().filter(|(id, _)| *id != self.id)
                {
                    peer.notify(&report);
                }
                (sent, due) = (report, Instant::now() + IDLE_PERIOD);
                sleep(BUSY_PERIOD).await;
            }
            tokio::select! {
                biased;
                _ = applied.changed() => {}
                _ = tide.changed() => {}
                () = sleep_until(due) => {}
            }
        }
    }

    fn take_report(&self, from: NodeId, report: Report) {
        let map = self.map();
        let sets = map.sets(self.region);
        self.tide.send_if_modified(|tide| {
            let before = (tide.mark, tide.known_to_all);
            match sets.iter().any(|set| set.contains(&self.id)) {
                true => tide.handle_report(from, report, sets, Instant::now()),
                // A node that has been replaced hears no more of the mark. If it kept the last one
                // it would serve that for ever, and every write in the region would wait for it.
                false => *tide = Tide::new(Instant::now()),
            }
            before != (tide.mark, tide.known_to_all)
        });
    }

    fn safe_time(&self) -> Time {
        let map = self.map();
        let held =
            self.shards.all().filter(|&it| map.replicas(it.into(), self.region).contains(&self.id));
        let times = held.map(|shard| self.read(shard, |shard, _, now| Ok(shard.safe_time(now))));
        times.map(Result::unwrap_or_default).min().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gives a new node the `(node, safe time, mark)` reports, one every `gap_ms`, in two sets of three.
    fn after(gap_ms: u64, reports: &[(u32, u64, u64)]) -> Tide {
        let sets = [[1, 2, 3], [4, 5, 6]].map(|set| set.map(NodeId).to_vec());
        let mut now = Instant::now();
        let mut tide = Tide::new(now);
        for &(node, safe, mark) in reports {
            now += Duration::from_millis(gap_ms);
            tide.handle_report(
                NodeId(node),
                Report { safe: Time(safe), mark: Time(mark) },
                &sets,
                now,
            );
        }
        tide
    }

    #[test]
    fn the_mark_is_what_most_of_the_slowest_set_have_reached() {
        let tide =
            after(1, &[(1, 90, 0), (2, 80, 0), (3, 10, 0), (4, 70, 0), (5, 60, 0), (6, 50, 0)]);
        assert_eq!(tide.mark(), Some(Time(60)));
    }

    #[test]
    fn after_a_restart_a_missing_node_counts_as_ahead() {
        let reports = [(1, 90, 0), (2, 80, 0), (4, 70, 0), (5, 50, 0)];
        assert_eq!(after(1, &reports).mark(), None, "the others may yet speak");
        assert_eq!(after(200, &reports).mark(), Some(Time(70)));
        assert_eq!(after(200, &reports[..3]).mark(), None, "one node cannot speak for its set");
    }

    #[test]
    fn the_mark_does_not_fall_when_a_node_returns_with_an_old_disk() {
        assert_eq!(after(1, &[(1, 90, 70), (1, 5, 0), (2, 5, 0)]).mark(), Some(Time(70)));
    }

    #[test]
    fn a_write_waits_for_every_node_that_is_alive_to_know_the_mark() {
        let reports = [(6, 9, 5), (1, 9, 9), (2, 9, 9), (4, 9, 9), (5, 9, 9)];
        assert_eq!(after(1, &reports).known_to_all, Time(5));
        assert_eq!(after(150, &reports).known_to_all, Time(9));
    }
}
