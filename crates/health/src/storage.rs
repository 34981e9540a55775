//! What the metadata nodes' own status does not say of a region's storage.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use tidewater_client::Client;
use tidewater_protocol::fetch::GetCopyRate;
use tidewater_protocol::node::Status;
use tidewater_protocol::registry::{DiskReport, DiskStatus, ListDisks};
use tidewater_protocol::vitals::{NodeVitals, RoleStats, Vitals};
use tidewater_protocol::volume::{DiskAt, OpenVolumes, Probe, ProbedHealth, RegionHealth};
use tidewater_protocol::{GroupId, NodeId, NodeKind, RegionId, RpcError};

/// Enough to connect to a node on another continent and ask it.
const TIMEOUT: Duration = Duration::from_millis(1500);

/// The nodes of a region are dialled this far apart. A handshake takes about half a millisecond here, so of 1,500 that were
/// begun at once the last would time out in the queue.
const DIAL_INTERVAL: Duration = Duration::from_millis(2);

pub struct Storage {
    /// The storage nodes that do not answer.
    pub absent: BTreeSet<NodeId>,
    /// The disks that hold something and do not answer. Only an admin is told of them.
    pub silent_disks: Vec<DiskAt>,
    /// The nodes with empty disks that wait to be accepted. Only an admin is told of them.
    pub with_new_disks: BTreeSet<NodeId>,
    /// The region's health without the nodes and disks that were not found just now.
    probed: Option<RegionHealth>,
    /// At least this many volumes are on a disk that has started, and has yet to check its blocks.
    unchecked_volumes: u32,
    /// Whether a writer would be told that there is no space.
    pub is_full: bool,
    /// Whether a writer would be given no volume of copies, which any file can use.
    pub takes_no_files: bool,
    /// How fast its nodes have lately copied from other regions. Only an admin is told.
    pub copy_bytes_per_s: Option<u64>,
}

impl Storage {
    pub async fn ask(client: &Client, region: RegionId) -> Storage {
        let (map, client) = (client.map(), client.with_timeout(TIMEOUT.min(client.timeout())));
        let nodes = (0..).zip(map.nodes_in(region, NodeKind::Storage));
        let roll_call = nodes.map(async |(turn, (id, node))| {
            tokio::time::sleep(DIAL_INTERVAL * turn).await;
            let peer = client.peers().node(id, &node.address);
            // A storage node does not know `Status`, and saying so is answer enough. Only an admin gets
            // its vitals, for which it has to wait for its disks.
            let (status, vitals, copy_rate) = tokio::join!(
                peer.call_unless_dead(TIMEOUT, &Status),
                peer.call_within(TIMEOUT, &Vitals),
                peer.call_within(TIMEOUT, &GetCopyRate)
            );
            let is_absent = matches!(
                status,
                Err(RpcError::Unreachable | RpcError::Lost | RpcError::Untrusted(_))
            );
            let working = match vitals {
                Ok(NodeVitals { duties: RoleStats::Storage { disks, .. }, .. }) => Some(disks),
                _ => is_absent.then(Vec::new),
            };
            ((id, is_absent, working), copy_rate.ok())
        });
        let list = ListDisks(region);
        let open = OpenVolumes { region, avoid_nodes: Vec::new(), avoid_disks: Vec::new() };
        let (nodes, disks, opening) = tokio::join!(
            join_all(roll_call),
            client.call_replica(GroupId::Registry, &list),
            client.call_replica(GroupId::Registry, &open),
        );
        let (nodes, copy_rates): (Vec<_>, Vec<_>) = nodes.into_iter().unzip();
        let absent =
            nodes.iter().filter(|(_, is_absent, _)| *is_absent).map(|(id, ..)| *id).collect();
        let reports = || nodes.iter().filter_map(|(id, _, disks)| Some((*id, disks.as_ref()?)));
        let ids = |(id, disks): (_, &Vec<DiskReport>)| (id, disks.iter().map(|it| it.id).collect());
        let probe = Probe(reports().map(ids).collect());
        let unchecked: BTreeSet<_> = reports()
            .flat_map(|(node, disks)| disks.iter().map(move |disk| (node, disk)))
            .filter_map(|(node, disk)| (!disk.checked).then_some(DiskAt { node, disk: disk.id }))
            .collect();
        let unchecked = |disk: &&DiskStatus| unchecked.contains(&disk.at);
        let (call, disks) = (ProbedHealth { region, probe }, disks.unwrap_or_default());
        let silent = disks.iter().filter(|disk| disk.is_silent() || call.probe.misses(disk.at));
        let new = disks.iter().filter(|disk| disk.is_unaccepted && !call.probe.misses(disk.at));
        Storage {
            absent,
            copy_bytes_per_s: copy_rates.into_iter().flatten().reduce(u64::saturating_add),
            silent_disks: silent.filter(|disk| disk.volumes > 0).map(|disk| disk.at).collect(),
            with_new_disks: new.map(|disk| disk.at.node).collect(),
            probed: client.call_replica(GroupId::Registry, &call).await.ok(),
            unchecked_volumes: disks
                .iter()
                .filter(unchecked)
                .map(|it| it.volumes)
                .max()
                .unwrap_or(0),
            takes_no_files: opening.as_ref().is_ok_and(|opening| opening.copies.is_empty()),
            is_full: opening.is_ok_and(|opening| opening.full),
        }
    }

    /// Counts what was not found as lost. Without this, whoever waits for a repair could see the loss at
    /// one replica of the registry, and then take another's not having noticed yet for the repair's end.
    pub fn correct(&self, health: &mut RegionHealth) {
        health.degraded_volumes = health.degraded_volumes.max(self.unchecked_volumes);
        let Some(probed) = &self.probed else { return };
        health.degraded_volumes = health.degraded_volumes.max(probed.degraded_volumes);
        health.endangered_volumes = health.endangered_volumes.max(probed.endangered_volumes);
        health.unreadable_volumes = health.unreadable_volumes.max(probed.unreadable_volumes);
    }
}
