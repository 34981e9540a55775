//! The tide mark: the time at which a region other than the primary reads.
//!
//! Its shards lag unevenly, so their newest states do not fit together. Their states at one time do.
//! The mark is the latest time that most replicas of every shard in the region can serve.
//!
//! No answer's consistency rests on anything here, since a replica checks for itself that it can serve
//! a time. The `mark` makes reads never wait for the primary, and the `lease` makes them see every write
//! that has been answered in their region. After a reboot, `doubt` and the `floor` keep the mark from falling.

mod doubt;
mod floor;
mod lease;
mod mark;

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_consensus::{Disks, HighWater};
use tidewater_net::Router;
use tidewater_protocol::{Call, Failure, Method, NodeId, Role, Time};
use tidewater_store::Fault;
use tokio::time::{Instant, sleep, sleep_until};

use crate::node::{Node, within};
use lease::{Leases, Ticket};
use mark::{Mark, Report};

/// The shortest and the longest time between two reports of one node.
const BUSY_PERIOD: Duration = Duration::from_millis(3);
const IDLE_PERIOD: Duration = Duration::from_millis(80);

/// How long the answer to a write is held. The client then asks again.
const PATIENCE: Duration = Duration::from_secs(3);

/// What each metadata node tells the others in its region.
#[derive(Serialize, Deserialize)]
struct Gossip {
    report: Report,
    /// When it was sent.
    ticket: Ticket,
    /// Within a replica set, the last ticket that came the other way. That grants a lease.
    echo: Option<Ticket>,
}

impl Call for Gossip {
    const METHOD: Method = Method::Tide;
    type Reply = ();
}

/// One node's knowledge of the mark.
#[derive(Debug)]
pub struct Tide {
    mark: Mark,
    leases: Leases,
    /// What this node had stored when it started.
    floor: Time,
}

impl Tide {
    pub fn load(node: NodeId, random: u64, disks: &Disks) -> Result<Tide, Fault> {
        let (now, floor) = (Instant::now(), floor::load(&*disks.store)?);
        let mark = Mark::new(disks.high_water.time().unwrap_or_default(), now);
        Ok(Tide { mark, leases: Leases::new(node, random, now), floor })
    }

    /// The last mark that this node has heard of, or zero.
    pub fn mark(&self) -> Time {
        self.mark.get()
    }

    /// The mark, if it is sure to cover every write that has been answered in the region.
    pub fn mark_for_reads(&self) -> Option<Time> {
        Some(self.mark()).filter(|&mark| mark > Time::ZERO && self.leases.holds(Instant::now()))
    }
}

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    let node = node.clone();
    router.on_notice(move |context, Gossip { report, ticket, echo }| {
        if let Role::Node(from) = *context.role {
            node.update_tide(|tide, sets, now| {
                tide.mark.handle_report(from, report, sets, now);
                tide.leases.handle_gossip(from, report.mark, ticket, echo, now);
            });
        }
    });
}

impl Node {
    /// Waits until every client in the region will see what happened by `time`.
    pub async fn until_visible(&self, time: Time) -> Result<(), Failure> {
        let mut tide = self.tide.subscribe();
        let visible = async { tide.wait_for(|tide| tide.mark.visible() >= time).await.map(drop) };
        within(PATIENCE, Failure::Lost, async { visible.await.map_err(|_| Failure::Lost) }).await
    }

    pub async fn follow_tide(self: Arc<Self>, high_water: Arc<dyn HighWater>) {
        let (mut applied, mut tide) = (self.host.applied(), self.tide.subscribe());
        let (mut sent, mut due) =
            (Report { floor: tide.borrow().floor, ..Report::default() }, Instant::now());
        loop {
            let mut report = Report { safe: self.safe_time(), ..sent };
            self.update_tide(|tide, sets, now| {
                tide.mark.handle_report(self.id, report, sets, now);
                // Whatever this node reports, its next process must know, on any disk.
                if tide.mark() > report.mark && high_water.raise_time(tide.mark()).is_ok() {
                    report.mark = tide.mark();
                }
                report.covered = tide.leases.covered(report.mark, now);
                tide.mark.handle_report(self.id, report, sets, now);
            });
            tide.mark_unchanged();
            if report != sent || Instant::now() >= due {
                self.gossip(report);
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

    fn gossip(&self, report: Report) {
        let tide = self.tide.borrow();
        let ticket = tide.leases.ticket(Instant::now());
        for (node, peer) in self.peers_in(self.region).into_iter().filter(|it| it.0 != self.id) {
            // A lease says that its holder has been told of all that this node ever covered.
            let echo = tide.leases.echo_to(node).filter(|_| report.mark > Time::ZERO);
            peer.notify(&Gossip { report, ticket, echo });
        }
    }

    /// Runs `update`, and wakes whoever may have something to do about it.
    fn update_tide(&self, update: impl FnOnce(&mut Tide, &[Vec<NodeId>], Instant)) {
        let map = self.map();
        let sets = map.sets(self.region);
        self.tide.send_if_modified(|tide| {
            let news = |tide: &Tide| (tide.mark(), tide.mark.visible(), tide.leases.lowest_mark());
            let before = news(tide);
            tide.leases.handle_set(sets.iter().find(|set| set.contains(&self.id)));
            update(tide, sets, Instant::now());
            before != news(tide)
        });
    }

    fn safe_time(&self) -> Time {
        let held = self.shards.all().filter(|&shard| self.holds(shard));
        let times = held.map(|shard| self.read(shard, |shard, _, now| Ok(shard.safe_time(now))));
        times.map(Result::unwrap_or_default).min().unwrap_or_default()
    }
}
