//! Passing on revocations that are not in the map yet, since they were made where the primary could not hear.
//!
//! They are a set that only grows, so they need no order and no quorum. The registry puts each into the map when it
//! hears of it, and that ends the gossip.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use tidewater_protocol::node::Revoke;
use tidewater_protocol::{ClusterMap, NodeId, NodeKind};
use tokio::time::sleep;

use crate::{Env, Peers};

/// A working registry has changed the map sooner, so nothing is sent. It is also how long a node has to answer.
const PERIOD: Duration = Duration::from_secs(2);

/// Never returns. A metadata node tells its own region and every other metadata node. A storage node tells only
/// its region's metadata nodes, so that storage nodes need no connection each to each.
pub async fn gossip_revocations(
    env: Env,
    peers: Peers,
    own: NodeId,
    map: impl Fn() -> Arc<ClusterMap>,
) {
    let mut growth = env.revocations().subscribe();
    // How many revocations this node knew of when each other last took its records.
    let mut told = BTreeMap::<NodeId, usize>::new();
    loop {
        if env.revocations().records_beyond(&map().revoked).is_empty() {
            drop(growth.changed().await);
        }
        sleep(PERIOD).await;
        let (map, count) = (map(), growth.borrow_and_update().len());
        let records = env.revocations().records_beyond(&map.revoked);
        let Some(me) = map.nodes.get(&own).filter(|_| !records.is_empty()) else { continue };
        let untold = map.nodes.iter().filter(|&(id, node)| {
            let metadata_nodes = [me, node].iter().filter(|it| it.kind == NodeKind::Meta).count();
            let is_neighbour = metadata_nodes >= if node.region == me.region { 1 } else { 2 };
            *id != own && is_neighbour && told.get(id) != Some(&count)
        });
        let calls = Vec::from_iter(records.chunks(Revoke::MAX_RECORDS).map(|it| Revoke(it.into())));
        let tellings = Vec::from_iter(untold.map(|(&id, node)| {
            let peer = peers.node(id, &node.address);
            let replies = try_join_all(calls.iter().map(|call| peer.call_within(PERIOD, call)));
            async move { replies.await.ok().map(|_| (id, count)) }
        }));
        told.extend(join_all(tellings).await.into_iter().flatten());
    }
}
