//! What the metadata nodes' own status does not say of a region's storage.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use tidewater_client::Client;
use tidewater_protocol::node::Status;
use tidewater_protocol::registry::ListDisks;
use tidewater_protocol::volume::{DiskAt, OpenVolumes};
use tidewater_protocol::{Failure, GroupId, NodeId, NodeKind, RegionId};

/// Enough to connect to a node on another continent and ask it.
const PATIENCE: Duration = Duration::from_millis(1500);

pub struct Storage {
    /// The storage nodes that do not answer.
    pub absent: BTreeSet<NodeId>,
    /// The disks that hold something and do not answer. Only an admin is told of them.
    pub silent_disks: Vec<DiskAt>,
    /// Whether a writer would be told that there is no space.
    pub is_full: bool,
}

impl Storage {
    pub async fn ask(client: &Client, region: RegionId) -> Storage {
        let (map, client) = (client.map(), client.with_timeout(PATIENCE.min(client.timeout())));
        let roll_call = map.nodes_in(region, NodeKind::Storage).map(async |(id, node)| {
            // A storage node does not know this call, and saying so is answer enough.
            match client.peers().node(id, &node.address).call_within(PATIENCE, &Status).await {
                Err(Failure::Unreachable | Failure::Lost | Failure::Untrusted(_)) => Some(id),
                _ => None,
            }
        });
        let list = ListDisks(region);
        let open = OpenVolumes { region, avoid_nodes: Vec::new(), avoid_disks: Vec::new() };
        let (absent, disks, opening) = tokio::join!(
            join_all(roll_call),
            client.call_replica(GroupId::Registry, &list),
            client.call_replica(GroupId::Registry, &open),
        );
        let silent =
            disks.into_iter().flatten().filter(|disk| disk.is_silent() && disk.volumes > 0);
        Storage {
            absent: absent.into_iter().flatten().collect(),
            silent_disks: silent.map(|disk| disk.at).collect(),
            is_full: opening.is_ok_and(|opening| opening.full),
        }
    }
}
