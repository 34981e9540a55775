//! Two regions that were each promoted without the other.
//!
//! Neither can know of that while they are cut off. So a primary keeps asking the regions that it has given up for their
//! maps. Of two primaries that meet, the one that [ranks](rank) lower refuses writes, until an operator retires the other.
//!
//! A lost region may also have come as far by moves that this one missed. It sees no later epoch to ask about, so it is told.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tidewater_protocol::node::Hello;
use tidewater_protocol::transition::{Ballot, Conclude, Resolution};
use tidewater_protocol::{ClusterMap, NodeId, NodeKind, PrimaryEpoch, RegionId, RegionState};
use tokio::sync::SetOnce;
use tokio::time::sleep;

use crate::node::Node;

/// How often a lost region is asked, and how long it gets. Guesses.
const PERIOD: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(3);

/// The primary that this node has met and yields to.
#[derive(Default)]
pub struct Rival {
    met: Mutex<Option<RegionId>>,
    /// Set once this process has looked. An earlier one may have yielded, so no write is taken before.
    pub has_looked: SetOnce<()>,
}

impl Rival {
    /// That region, for as long as it is lost in `map`.
    pub fn in_map(&self, map: &ClusterMap) -> Option<RegionId> {
        self.met.lock().filter(|&it| map.region_state(it) == RegionState::Lost)
    }
}

/// Both sides work out the same order. A side whose operator has retired the `other` primary comes first, since it no longer asks.
fn rank(map: &ClusterMap, other: &ClusterMap) -> (bool, PrimaryEpoch, Reverse<RegionId>) {
    (map.region_state(other.primary) == RegionState::Retired, map.epoch, Reverse(map.primary))
}

pub async fn watch(node: Arc<Node>) {
    let has_looked = &node.transition.rival.has_looked;
    // The first writes after a promotion do not wait for the region that was just given up.
    if node.transition.is_changing() {
        _ = has_looked.set(());
    }
    // Only a new epoch, and so a new process, has more lost regions.
    loop {
        let map = node.map();
        let lost = map.regions.iter().filter(|it| it.state == RegionState::Lost);
        let nodes = Vec::from_iter(lost.flat_map(|it| it.sets[0].clone()));
        join_all(nodes.iter().map(|&id| ask(&node, &map, id))).await;
        _ = has_looked.set(());
        if nodes.is_empty() {
            return;
        }
        sleep(PERIOD).await;
    }
}

async fn ask(node: &Node, own: &ClusterMap, id: NodeId) -> Option<()> {
    let hello = node.peer(id).ok()?.call_within(TIMEOUT, &Hello { map_version: 0 });
    let theirs = hello.await.ok()?.map?;
    if theirs.region_state(own.primary).takes_part() {
        let next = Some(node.transition.record()?);
        let news = Conclude(Resolution { ballot: Ballot::default(), next });
        let nodes = own.nodes_in(own.nodes.get(&id)?.region, NodeKind::Meta);
        join_all(
            nodes.map(|(id, it)| node.peers.node(id, &it.address).call_within(TIMEOUT, &news)),
        )
        .await;
    } else if rank(&theirs, own) > rank(own, &theirs)
        && node.transition.rival.met.lock().replace(theirs.primary).is_none()
    {
        let rival = theirs.region_name(theirs.primary);
        tracing::error!(rival, "another region has been promoted too, so this one takes no writes");
    }
    Some(())
}
