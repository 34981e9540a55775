//! Between the primary and the other regions: marks go in, and writes follow them.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_net::{Context, Peer};
use tidewater_protocol::{Call, Failure, GroupId, RegionId, Time, call};
use tokio::time::{Instant, MissedTickBehavior, interval, timeout};

use crate::node::Node;

const REPORT_PERIOD: Duration = Duration::from_millis(250);

/// How many nodes of the primary each round of reports goes to. They take turns.
const REPORTS_PER_ROUND: usize = 5;

/// After this long without a word from any node of the primary, writes are refused unsent.
const MAX_SILENCE: Duration = Duration::from_millis(1500);

/// Tells a node of the primary how far a region has got. The reply is every region's mark.
#[derive(Serialize, Deserialize)]
pub struct RegionMark(RegionId, Time);
call!(RegionMark => Vec<Time>);

/// What a node has heard from other regions.
pub struct Regions {
    marks: Mutex<Vec<Time>>,
    primary_heard: Mutex<Instant>,
}

impl Regions {
    pub fn new(count: usize) -> Regions {
        Regions { marks: vec![Time::ZERO; count].into(), primary_heard: Instant::now().into() }
    }

    fn raise(&self, region: RegionId, mark: Time) {
        if let Some(known) = self.marks.lock().get_mut(usize::from(region.0)) {
            *known = mark.max(*known);
        }
    }
}

impl Node {
    /// Each region's mark, as far as this node has heard. The primary is never behind.
    pub fn marks(&self) -> Vec<Time> {
        self.regions.raise(RegionId::PRIMARY, self.now());
        self.regions.raise(self.region, self.tide.borrow().mark());
        self.regions.marks.lock().clone()
    }

    /// Sends a write from another region to the leader of `group`.
    pub async fn forward<C: Call>(&self, group: GroupId, call: &C) -> Result<C::Reply, Failure> {
        self.require_primary()?;
        self.call_leader(group, call).await
    }

    pub fn require_primary(&self) -> Result<(), Failure> {
        let silence = self.regions.primary_heard.lock().elapsed();
        if silence < MAX_SILENCE { Ok(()) } else { Err(Failure::PrimaryUnreachable) }
    }

    pub async fn region_mark(
        self: Arc<Self>,
        _: Context,
        call: RegionMark,
    ) -> Result<Vec<Time>, Failure> {
        self.regions.raise(call.0, call.1);
        Ok(self.marks())
    }

    /// Every node of the primary needs the mark, since its shards prune history only below it.
    pub async fn report_to_primary(self: Arc<Self>) {
        let (mut reports, mut next) = (FuturesUnordered::new(), self.id.0 as usize);
        let mut rounds = interval(REPORT_PERIOD);
        rounds.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                biased;
                Some(()) = reports.next() => {}
                _ = rounds.tick() => {
                    let peers = self.peers_in(RegionId::PRIMARY);
                    for _ in 0..REPORTS_PER_ROUND.min(peers.len()) {
                        next += 1;
                        reports.push(self.report_to(peers[next % peers.len()].1.clone()));
                    }
                }
            }
        }
    }

    async fn report_to(&self, peer: Peer) {
        let report = RegionMark(self.region, self.tide.borrow().mark());
        if let Ok(Ok(marks)) = timeout(MAX_SILENCE, peer.call(&report)).await {
            *self.regions.primary_heard.lock() = Instant::now();
            (0..=u8::MAX)
                .zip(marks)
                .for_each(|(region, mark)| self.regions.raise(RegionId(region), mark));
        }
    }
}
