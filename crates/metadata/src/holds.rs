//! Keeping the instant of a long walk, such as `get -r`, from being pruned.
//!
//! A client names its instant to one node, with its [open files](crate::open_files). That node tells the primary's
//! nodes again and again, and they prune no further meanwhile. Nothing is logged, so nothing has to be undone. A hold
//! keeps all that anybody removes, so it lasts no longer than `region_grace`, and not at all where room is short.
//! See journal/holding-an-instant.md.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_net::Router;
use tidewater_protocol::volume::{Health, RegionHealth};
use tidewater_protocol::{GroupId, NodeId, Time, call};
use tokio::time::{Instant, sleep};

use crate::node::Node;

/// Several reports fit before a restarted node's first round of pruning.
const REPORT_PERIOD: Duration = Duration::from_millis(500);

/// A report counts for this long, in which a client can turn to another node. A guess.
const REPORT_LIFE: Duration = Duration::from_secs(10);

/// Nothing is held while a region's disks are fuller than this. They refuse files at 95%. A guess.
const MAX_USED_PERCENT: u64 = 85;

/// Tells a node of the primary the oldest instant that the sender's clients are reading at.
#[derive(Serialize, Deserialize)]
struct HoldHistory(Time);
call!(HoldHistory => ());

/// The last report of each node, and when it came.
#[derive(Default)]
pub struct Holds(Mutex<BTreeMap<NodeId, (Time, Instant)>>);

impl Holds {
    /// The oldest instant that is held, and the oldest of those that have been reported lately. The last report of a region
    /// that is away stands.
    pub fn oldest(&self, node: &Node) -> [Option<Time>; 2] {
        let (map, absent) = (node.map(), node.absent_regions());
        let is_absent =
            |id: &NodeId| map.nodes.get(id).is_some_and(|it| absent.contains_key(&it.region));
        let mut reports = self.0.lock();
        reports.retain(|id, (_, heard)| heard.elapsed() < REPORT_LIFE || is_absent(id));
        [Duration::MAX, REPORT_LIFE]
            .map(|age| reports.values().filter(|it| it.1.elapsed() < age).map(|it| it.0).min())
    }
}

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    let node = node.clone();
    router.on_notice(move |context, HoldHistory(instant)| {
        if let Some(from) = context.role.node() {
            node.holds.0.lock().insert(from, (instant, Instant::now()));
        }
    });
}

pub async fn report(node: Arc<Node>) {
    loop {
        sleep(REPORT_PERIOD).await;
        if let Some(instant) = node.open_files.oldest_instant()
            && !is_storage_short(&node).await
        {
            for (_, peer) in node.peers_in(node.primary) {
                peer.notify(&HoldHistory(instant));
            }
        }
    }
}

/// Whether a region has too little room to keep more history than it must.
pub fn is_short(region: &RegionHealth) -> bool {
    region.used_bytes > max_used_bytes(region)
}

pub fn room_until_short(region: &RegionHealth) -> u64 {
    max_used_bytes(region).saturating_sub(region.used_bytes)
}

fn max_used_bytes(region: &RegionHealth) -> u64 {
    region.capacity_bytes / 100 * MAX_USED_PERCENT
}

async fn is_storage_short(node: &Node) -> bool {
    let map = node.map();
    let health = node.call_any(map.replicas(GroupId::Registry, node.region), &Health).await;
    health.is_ok_and(|regions| regions.iter().any(is_short))
}
