//! The regions by whose number the [primary's lease](crate::primary_lease) is reckoned.
//!
//! Regions that have not heard of a retirement still count the retired region, and may promote one of theirs together
//! with it. So the primary counts it too, until so many have heard that any majority of the old number includes one.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_protocol::node::CatchUp;
use tidewater_protocol::{ClusterMap, RegionId, RegionState};
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::node::Node;
use crate::primary_lease::at_least;

/// How often the other regions are asked whether they have heard. A guess.
const ASK_PERIOD: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Electorate {
    /// Those that have taken part in this epoch, less those of whose retirement enough others have heard.
    counted: Mutex<BTreeSet<RegionId>>,
    /// The version of a map by which a neighbour needed no lease. A node with an empty disk hears that before it has the map.
    pub needless_at: AtomicU64,
    pub has_shrunk: Notify,
}

impl Electorate {
    /// Takes in the map that an earlier process has [stored](Electorate::to_store), or else the first, and then each new one.
    pub fn follow(&self, map: &ClusterMap) {
        self.counted.lock().extend(map.region_ids());
    }

    /// The regions that `map` has retired, and that still count.
    pub fn unheard(&self, map: &ClusterMap) -> Vec<RegionId> {
        let is_retired = |it: &RegionId| map.region_state(*it) == RegionState::Retired;
        self.counted.lock().iter().copied().filter(is_retired).collect()
    }

    /// How many other regions must renew the lease.
    pub fn quorum(&self, map: &ClusterMap) -> usize {
        let taking_part = map.regions.iter().filter(|it| it.state.takes_part()).count();
        (taking_part + self.unheard(map).len()).saturating_sub(1) / 2
    }

    /// Stops counting the regions that `map` has retired.
    fn settle(&self, map: &ClusterMap) {
        for region in self.unheard(map) {
            self.counted.lock().remove(&region);
            self.has_shrunk.notify_one();
        }
    }

    /// `map` for the next process, with each region that still counts as being retired yet.
    pub fn to_store(&self, map: &ClusterMap) -> ClusterMap {
        let mut stored = map.clone();
        for region in self.unheard(map) {
            stored.regions[usize::from(region.0)].state = RegionState::Retiring;
        }
        stored
    }
}

/// A region that has caught up has the retirement below its tide mark, so no promotion with that region can miss it.
/// If too few are left to hear of it, the operator's `go-alone` stands for them.
pub async fn announce_retirements(node: Arc<Node>) {
    let (lease, mut news) = (&node.transition.lease, node.news.subscribe());
    loop {
        let map = node.map();
        if lease.electorate.unheard(&map).is_empty() {
            _ = news.changed().await;
            continue;
        }
        let quorum = lease.electorate.quorum(&map);
        let others = Vec::from_iter(map.region_ids().filter(|&it| it != node.region));
        let answers = others.iter().map(|&it| catches_up(&node, &map, it)).collect();
        let is_needless = map.version <= lease.electorate.needless_at.load(Ordering::Relaxed);
        if is_needless
            || (others.len() < quorum && lease.is_alone())
            || at_least(quorum, answers).await
        {
            lease.electorate.settle(&map);
        } else {
            sleep(ASK_PERIOD).await;
        }
    }
}

async fn catches_up(node: &Node, map: &ClusterMap, region: RegionId) -> bool {
    node.call_any(&map.sets(region)[0], &CatchUp).await.is_ok()
}
