//! Changes of the map around a move of the primary.

use futures::future::{join, join_all};
use tidewater_protocol::ClusterMap;
use tidewater_protocol::node::SetMap;

use super::*;
use crate::check;

#[test]
fn a_new_primary_confirms_no_change_of_the_old_epochs_map() {
    check(0..4, Shape { regions: 2, sets: 1, ..shape() }, async |cluster| {
        let next = cluster.map().successor().unwrap();
        let call = SetMap(ClusterMap { retention: 2 * next.retention, ..next });
        let admin = cluster.caller_as(WEST, Role::Admin).await?.client;
        // So only nodes that have entered the next epoch take the call.
        admin.env().observe_epoch(tidewater_protocol::PrimaryEpoch(1));
        let insist = async |node: Node| {
            let peer = admin.peers().node(node.id, &call.0.nodes[&node.id].address);
            for _ in 0..1000 {
                assert_ne!(peer.call_within(SECOND, &call).await, Ok(Ok(())));
                sleep(SECOND / 100).await;
            }
        };
        let insisting = join_all(cluster.nodes(WEST, NodeKind::Meta).into_iter().map(insist));
        join(move_primary(cluster, WEST), insisting).await.0
    });
}
