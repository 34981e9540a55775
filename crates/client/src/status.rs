//! How the cluster is, put together from what each metadata node says.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tidewater_protocol::node::{NodeStatus, ReplicaStatus, Status};
use tidewater_protocol::volume::{Health, RegionHealth};
use tidewater_protocol::{ClusterMap, Failure, GroupId, NodeId, NodeKind, RegionId};
use tokio::time::timeout;

use crate::{Client, Error, Result};

/// Enough to connect to a node on another continent and ask it.
const PATIENCE: Duration = Duration::from_millis(1500);

/// What the nodes that answered in time said.
#[derive(Debug, Clone)]
pub struct ClusterStatus {
    /// The cluster map.
    pub map: Arc<ClusterMap>,
    /// The metadata nodes of all regions, without those that did not answer.
    pub nodes: BTreeMap<NodeId, NodeStatus>,
    /// The storage of each region. Empty if the registry did not answer.
    pub storage: Vec<RegionHealth>,
}

impl Client {
    /// Asks every metadata node of every region how it is.
    pub async fn status(&self) -> Result<ClusterStatus> {
        let (map, patience) = (self.map(), PATIENCE.min(self.timeout));
        let metadata = map.nodes.iter().filter(|(_, node)| node.kind == NodeKind::Meta);
        let asked = join_all(metadata.map(|(&id, node)| {
            let answer = timeout(patience, self.peers().node(id, &node.address).call(&Status));
            async move { Some((id, answer.await.ok()?.ok()?)) }
        }));
        let impatient = self.with_timeout(patience);
        let health = impatient.call_replica(GroupId::Registry, &Health);
        let (answers, health) = tokio::join!(asked, health);
        let nodes: BTreeMap<_, _> = answers.into_iter().flatten().collect();
        if nodes.is_empty() {
            return Err(Error::RetryLater(Failure::Unreachable));
        }
        Ok(ClusterStatus { map, nodes, storage: health.unwrap_or_default() })
    }
}

impl ClusterStatus {
    /// The leader of `group` in the latest term that any node has seen.
    pub fn leader(&self, group: GroupId) -> Option<NodeId> {
        self.replicas(group).map(|replica| (replica.term, replica.leader)).max()?.1
    }

    /// How far the region's tide mark is behind the present, by the node that has heard of it last.
    pub fn lag(&self, region: RegionId) -> Option<Duration> {
        let lag = |node: &NodeStatus| Some(node.clock.since(*node.marks.get(index(region))?));
        self.nodes.values().filter_map(lag).min()
    }

    /// The bytes of files that have yet to be copied to the region.
    pub fn backlog_bytes(&self, region: RegionId) -> u64 {
        let backlog = |shard| {
            let newest = self.replicas(GroupId::Shard(shard)).max_by_key(|replica| replica.time)?;
            newest.backlog_bytes.get(index(region))
        };
        self.map.shards.all().filter_map(backlog).sum()
    }

    /// How many of the region's volumes have lost a disk.
    pub fn degraded_volumes(&self, region: RegionId) -> Option<u32> {
        self.storage.get(index(region)).map(|health| health.degraded_volumes)
    }

    /// What the nodes said of their replicas of `group`.
    pub fn replicas(&self, group: GroupId) -> impl Iterator<Item = &ReplicaStatus> {
        let all = self.nodes.values().flat_map(|node| &node.replicas);
        all.filter(move |replica| replica.group == group)
    }
}

fn index(region: RegionId) -> usize {
    usize::from(region.0)
}
