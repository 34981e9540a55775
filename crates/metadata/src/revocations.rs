//! Taking signed revocations to the other nodes, and into the map. From there clients and new nodes have them too.

use std::sync::Arc;
use std::time::Duration;

use tidewater_namespace::registry::Command;
use tidewater_net::gossip_revocations;
use tidewater_protocol::{ClusterMap, GroupId, RegionState};
use tokio::time::{sleep, timeout};

use crate::machine::TheRegistry;
use crate::node::Node;
use crate::reads::TIMEOUT;

/// How often a node with a record that the map lacks looks whether it leads the registry. A guess.
const RETRY_PERIOD: Duration = Duration::from_millis(250);

pub async fn spread(node: Arc<Node>) {
    let gossip = gossip_revocations(node.env.clone(), node.peers.clone(), node.id, || node.map());
    let across =
        gossip_revocations(node.env.clone(), node.peers.clone(), node.id, || estranged(&node));
    tokio::join!(gossip, across, put_in_map(&node));
}

/// No map passes between a lost region and the survivors. This is the map of the nodes that ours
/// does not reach, so it has no revocation, and they are told every record.
fn estranged(node: &Node) -> Arc<ClusterMap> {
    let (own, is_deposed) = (node.map(), node.transition.is_deposed());
    let mut map = ClusterMap::clone(&own);
    map.revoked.clear();
    map.nodes.retain(|&id, it| {
        id == node.id || is_deposed || own.region_state(it.region) == RegionState::Lost
    });
    Arc::new(map)
}

async fn put_in_map(node: &Node) {
    let (known, mut growth) = (node.env.revocations(), node.env.revocations().subscribe());
    loop {
        let mut map = ClusterMap::clone(&node.map());
        let records = known.records_beyond(&map.revoked);
        if records.is_empty() {
            drop(growth.changed().await);
            continue;
        }
        let seat = node.host.seats().borrow().get(&GroupId::Registry).copied();
        if let Some(seat) = seat.filter(|seat| seat.leading) {
            map.revoked.extend(records.iter().map(|record| record.serial));
            map.version += 1;
            // The registry refuses it if this node's map is not the newest.
            let command = Command::ChangeMap { map, term: seat.term };
            drop(timeout(TIMEOUT, node.propose(TheRegistry, &command)).await);
        }
        sleep(RETRY_PERIOD).await;
    }
}
