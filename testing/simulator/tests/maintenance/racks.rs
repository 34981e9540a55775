//! Losing a rack loses no file and no quorum, once the nodes have named their racks.

use futures::future::try_join_all;
use tidewater_protocol::rack::NameRack;
use tidewater_protocol::{GroupId, NodeId, NodeKind};
use tidewater_simulator::cluster::TIMEOUT;
use tidewater_simulator::sim::Death;

use crate::shelf::{Shelf, violation};
use crate::{EAST, Outcome, check, pass_s, shape};

/// Each node names its own rack, as it does when it starts. Returns once no volume depends on a rack.
async fn name_racks(shelf: &Shelf<'_>, racks: u32) -> Outcome {
    let map = shelf.cluster.map();
    let name = async |&node: &NodeId| {
        let client = shelf.cluster.caller_as(EAST, map.nodes[&node].role(node)).await?.client;
        let call = NameRack { node, rack: Some(format!("rack-{}", node.0 % racks)) };
        client.call_leader(GroupId::Registry, &call).await.map_err(violation)
    };
    try_join_all(map.nodes.keys().map(name)).await?;
    pass_s(1).await;
    let is_spread = async || {
        let status = shelf.client(EAST).status().await.map_err(|it| it.to_string())?;
        let is_named = status.map.nodes.values().all(|node| node.rack.is_some());
        assert!(status.map.version <= map.version + 3, "names that come together share a map");
        let exposed = status.storage.first().map(|health| health.exposed_volumes);
        (is_named && exposed == Some(0)).then_some(()).ok_or(format!("{exposed:?} are exposed"))
    };
    shelf.world.until(TIMEOUT, is_spread).await
}

#[test]
fn a_rack_is_destroyed_under_load_after_the_cluster_has_spread_itself() {
    for racks in [3, 4] {
        check(0..2, shape(1, 3 * racks as usize), async |shelf| {
            shelf.add(EAST, 60).await?;
            let events = async {
                name_racks(shelf, racks).await?;
                let doomed = shelf.cluster.leader(GroupId::Registry).await?.id.0 % racks;
                for (&id, node) in
                    shelf.cluster.map().nodes.iter().filter(|(id, _)| id.0 % racks == doomed)
                {
                    match node.kind {
                        NodeKind::Meta => shelf.cluster.node(id).machine.stop(Death::PowerCut),
                        NodeKind::Storage => shelf.destroy(&shelf.cluster.node(id)),
                    }
                }
                shelf.read_all(EAST).await?;
                shelf.until_repaired(EAST).await
            };
            shelf.adding(EAST, events).await
        });
    }
}

#[test]
fn a_storage_node_names_only_its_own_rack_and_only_plainly() {
    check(0..1, shape(1, 3), async |shelf| {
        let (map, nodes) = (shelf.cluster.map(), shelf.nodes(EAST));
        let (own, other) = (nodes[0].id, nodes[1].id);
        let client = shelf.cluster.caller_as(EAST, map.nodes[&own].role(own)).await?.client;
        for (node, rack, is_taken) in [(other, "a", false), (own, "a b", false), (own, "a", true)] {
            let call = NameRack { node, rack: Some(rack.into()) };
            assert_eq!(
                client.call_leader(GroupId::Registry, &call).await.is_ok(),
                is_taken,
                "{call:?}"
            );
        }
        Ok(())
    });
}
