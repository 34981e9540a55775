//! All that a node says of itself at one moment, and whether that is healthy.

use std::time::Duration;

use tidewater_net::Peer;
use tidewater_protocol::node::{Hello, NodeStatus, Status};
use tidewater_protocol::vitals::{NodeVitals, RoleStats, Vitals};
use tidewater_protocol::volume::{Health, RegionHealth};
use tidewater_protocol::{Call, ClusterMap, NodeId, RegionId};

use crate::Watched;

/// Longer than a storage node waits for a disk that hangs, and well within a scrape's timeout.
const TIMEOUT: Duration = Duration::from_secs(2);

pub struct Reading {
    /// There are none if the node did not answer.
    pub vitals: Option<NodeVitals>,
    pub meta: Option<MetaReading>,
}

/// What only a metadata node says.
pub struct MetaReading {
    pub map: ClusterMap,
    pub status: NodeStatus,
    /// The storage of each region. Empty unless the node has a replica of the registry.
    pub storage: Vec<RegionHealth>,
}

impl Reading {
    pub async fn take(node: &Peer) -> Reading {
        let vitals = ask(node, &Vitals).await;
        let meta = match vitals {
            Some(NodeVitals { duties: RoleStats::Meta { .. }, .. }) => {
                MetaReading::take(node).await
            }
            _ => None,
        };
        Reading { vitals, meta }
    }

    /// Says why the node cannot be relied on now, if it cannot.
    pub fn complaint(&self, node: &Watched) -> Option<String> {
        let Some(vitals) = &self.vitals else {
            return Some("the node does not answer calls: it is starting, or stuck".into());
        };
        match (&vitals.duties, &self.meta) {
            (RoleStats::Meta { .. }, Some(meta)) => meta.complaint(node.id),
            (RoleStats::Storage { disks, .. }, _) if disks.len() < node.disks => {
                Some(format!("{} of {} disks work", disks.len(), node.disks))
            }
            (RoleStats::Storage { .. }, _) if vitals.clock.is_some() => None,
            _ => Some("the node has yet to reach the cluster".into()),
        }
    }
}

impl MetaReading {
    async fn take(node: &Peer) -> Option<MetaReading> {
        let hello = Hello { map_version: 0 };
        let (welcome, status, storage) =
            tokio::join!(ask(node, &hello), ask(node, &Status), ask(node, &Health));
        let storage = storage.unwrap_or_default();
        Some(MetaReading { map: welcome?.map?, status: status?, storage })
    }

    pub fn region_of(&self, node: NodeId) -> Option<RegionId> {
        self.map.nodes.get(&node).map(|node| node.region)
    }

    pub fn leaderless(&self) -> usize {
        self.status.replicas.iter().filter(|replica| replica.leader.is_none()).count()
    }

    /// A learner needs no leader: it goes on serving reads while its region is cut off.
    fn complaint(&self, node: NodeId) -> Option<String> {
        let unproven = self.status.catching_up(node, &self.map).len();
        match (self.region_of(node), self.leaderless()) {
            (None, _) => Some("the node is no longer in the cluster's map".into()),
            _ if self.status.disk.is_stalled => Some("the node's disk takes no writes".into()),
            _ if unproven > 0 => Some(format!("{unproven} replicas have yet to catch up")),
            _ if !self.status.serves_reads => Some("the node cannot read at the tide mark".into()),
            (Some(region), count @ 1..) if region == self.map.primary => {
                Some(format!("{count} groups have no leader"))
            }
            _ => None,
        }
    }
}

async fn ask<C: Call>(node: &Peer, call: &C) -> Option<C::Reply> {
    node.call_within(TIMEOUT, call).await.ok()
}
