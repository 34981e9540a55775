//! An operator whom no fault reaches, and who asks the nodes how they are.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use tidewater_net::{Env, Peers};
use tidewater_protocol::node::{NodeStatus, ReplicaStatus, Status, Trust};
use tidewater_protocol::{Call, ClusterMap, GroupId, NodeId, NodeKind, RegionId, Role, RpcError};

use crate::sim::{ABOVE_IT_ALL, World};

/// A node that takes longer than this to say how it is counts as silent.
const STATUS_TIMEOUT: Duration = Duration::from_millis(100);

const CALL_TIMEOUT: Duration = Duration::from_secs(5);

/// Makes calls at any node, with an operator's credential.
pub struct Observer {
    pub(super) env: Env,
    peers: Peers,
}

/// What the metadata nodes said at one moment. Those that were silent are left out.
pub struct Survey {
    map: ClusterMap,
    nodes: BTreeMap<NodeId, NodeStatus>,
}

impl Observer {
    pub(super) fn new(world: &World) -> Observer {
        let env: Env = world.add_machine("observer", ABOVE_IT_ALL).boot(Role::Admin, drop);
        Observer { peers: Peers::new(env.clone()), env }
    }

    /// Makes one call, once.
    pub async fn call<C: Call>(&self, address: &str, call: &C) -> Result<C::Reply, RpcError> {
        self.peers.at(address).call_within(CALL_TIMEOUT, call).await
    }

    pub(super) async fn survey(&self, map: ClusterMap) -> Survey {
        let meta = map.nodes.iter().filter(|(_, node)| node.kind == NodeKind::Meta);
        let asking = meta.map(|(&id, node)| async move {
            Some((
                id,
                self.peers.at(&node.address).call_within(STATUS_TIMEOUT, &Status).await.ok()?,
            ))
        });
        let nodes = join_all(asking).await.into_iter().flatten().collect();
        Survey { map, nodes }
    }
}

impl Survey {
    /// The leader in the latest term that anyone knows of.
    pub fn leader(&self, group: GroupId) -> Option<NodeId> {
        self.replicas(group).max_by_key(|replica| (replica.term, replica.leader))?.leader
    }

    /// The newest setting of trust in marks that any node has.
    pub fn trust(&self) -> Trust {
        self.nodes.values().map(|node| node.high_water.trust).max().unwrap_or_default()
    }

    /// The highest version of the map that any node has.
    pub fn map_version(&self) -> u64 {
        self.nodes.values().map(|node| node.map_version).max().unwrap_or(0)
    }

    /// Whether each of a node's replicas is proven, knows the right voters, and has all that any
    /// replica had `earlier`. Where the map gives it no replica, it must have ceased to vote.
    pub fn has_caught_up(&self, node: NodeId, earlier: &Survey) -> Result<(), String> {
        self.map.shards.groups().try_for_each(|group| {
            let holds = |&region: &RegionId| self.map.replicas(group, region).contains(&node);
            let Some(region) = self.map.region_ids().find(holds) else {
                return self.has_no_vote(node, group);
            };
            let replica = self.replica(node, group)?;
            let voters = self.map.replicas(group, self.map.primary);
            let is_in_step = BTreeSet::from_iter(&replica.voters) == BTreeSet::from_iter(voters)
                && (replica.proven || region != self.map.primary)
                && replica.leader.is_some()
                && earlier.replicas(group).all(|other| other.time <= replica.time);
            is_in_step.then_some(()).ok_or_else(|| format!("node {node} is behind: {replica:?}"))
        })
    }

    /// Whether every node has caught up.
    pub fn all_have_caught_up(&self, earlier: &Survey) -> Result<(), String> {
        self.map.nodes.keys().try_for_each(|&node| self.has_caught_up(node, earlier))
    }

    /// Whether the tide mark of each region is within `limit` of the present.
    pub fn all_regions_lag_less_than(&self, limit: Duration) -> Result<(), String> {
        self.map.region_ids().try_for_each(|region| {
            match self.nodes.values().filter_map(|node| node.lag(region)).min() {
                Some(lag) if lag < limit => Ok(()),
                lag => Err(format!("region {region} does not catch up, and lags by {lag:?}")),
            }
        })
    }

    /// Whether no replica has an intent or an open transaction.
    pub fn is_settled(&self) -> Result<(), String> {
        for (node, status) in &self.nodes {
            if let Some(replica) = status.replicas.iter().find(|replica| replica.pending > 0) {
                return Err(format!("node {node} has something pending: {replica:?}"));
            }
        }
        Ok(())
    }

    fn has_no_vote(&self, node: NodeId, group: GroupId) -> Result<(), String> {
        match self.replicas(group).map(|replica| replica.voters.contains(&node)).max() {
            Some(false) => Ok(()),
            _ => Err(format!("node {node} may still vote in {group}")),
        }
    }

    /// What each node that answered said of its replica of `group`.
    pub fn replicas(&self, group: GroupId) -> impl Iterator<Item = &ReplicaStatus> {
        let all = self.nodes.values().flat_map(|node| &node.replicas);
        all.filter(move |replica| replica.group == group)
    }

    fn replica(&self, node: NodeId, group: GroupId) -> Result<&ReplicaStatus, String> {
        let status = self.nodes.get(&node).ok_or_else(|| format!("node {node} is silent"))?;
        let replica = status.replicas.iter().find(|replica| replica.group == group);
        replica.ok_or_else(|| format!("node {node} has no replica of {group}"))
    }
}
