//! Asking and telling the [witnesses](tidewater_protocol::witness) of the primary's replica sets.
//!
//! All other metadata nodes are asked, and answer from their replicas. The primary's storage nodes
//! answer from their disks, and only they make up a quorum: an override of a suspension is told to most
//! of them, and half must have answered before a suspension is relied on.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tidewater_consensus::Heard;
use tidewater_net::Router;
use tidewater_protocol::witness::{AskWitness, TellWitness, Testimony};
use tidewater_protocol::{ClusterMap, GroupId, NodeId, NodeKind, RegionId};
use tokio::time::{Instant, sleep};

use crate::node::Node;

/// How soon a witness that has not answered is asked again.
const ASK_PERIOD: Duration = Duration::from_millis(200);

/// How often a node looks for news to tell, and tries the witnesses again that lack it.
const TELL_PERIOD: Duration = Duration::from_secs(1);

/// They are told this often without news too, in case they have got new disks. A guess.
const REMIND_PERIOD: Duration = Duration::from_secs(300);

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, async |node, _, AskWitness| node.host.testimony().await);
}

/// What a node knows of its witnesses.
pub struct Witnesses {
    /// A node starts with the map that it was given at first, which may have far fewer nodes, or others.
    stored_map: Option<Arc<ClusterMap>>,
    /// What each has said since this process started.
    said: Mutex<BTreeMap<NodeId, Testimony>>,
    has_quorum: AtomicBool,
}

impl Witnesses {
    pub fn new(stored_map: Option<ClusterMap>) -> Witnesses {
        let (said, has_quorum) = Default::default();
        Witnesses { stored_map: stored_map.map(Arc::new), said, has_quorum }
    }

    /// Whether half of the region's storage nodes have answered.
    pub fn has_quorum(&self) -> bool {
        self.has_quorum.load(Relaxed)
    }

    /// Those that know of a committed entry of `group` after the one with this term and index.
    pub fn ahead_of(&self, group: GroupId, entry: (u64, u64)) -> Vec<NodeId> {
        let is_ahead =
            |it: &Testimony| it.groups.get(&group).is_some_and(|it| it.committed > entry);
        self.said.lock().iter().filter(|(_, it)| is_ahead(it)).map(|(&node, _)| node).collect()
    }
}

impl Node {
    /// Passes on what the witnesses say, until a quorum has answered.
    pub async fn hear_witnesses(self: Arc<Self>) {
        loop {
            // Only this region's storage nodes are told anything, so another's could only lie.
            let is_witness = |region, kind| kind == NodeKind::Meta || region == self.region;
            let said = self.ask_witnesses(is_witness).await;
            self.host.hear_witnesses(said, Heard::ThoseInReach).await;
            if self.has_heard_quorum_of_witnesses().await {
                return self.host.hear_witnesses(Testimony::default(), Heard::Quorum).await;
            }
            sleep(ASK_PERIOD).await;
        }
    }

    /// Asks the nodes of some regions and kinds that have not answered yet.
    pub async fn ask_witnesses(
        &self,
        is_witness: impl Fn(RegionId, NodeKind) -> bool,
    ) -> Testimony {
        let (map, said) = (self.map_of_witnesses(), &self.witnesses.said);
        let mut nodes = Vec::from_iter(map.nodes.iter().filter(|(id, _)| **id != self.id));
        nodes.retain(|(id, it)| is_witness(it.region, it.kind) && !said.lock().contains_key(id));
        let peers = nodes.iter().map(|(id, node)| self.peers.node(**id, &node.address));
        let replies = join_all(peers.map(|peer| self.call_peer(peer, &AskWitness))).await;
        let mut all = Testimony::default();
        for ((&node, _), reply) in nodes.into_iter().zip(replies) {
            if let Ok(testimony) = reply {
                all.merge(&testimony);
                said.lock().insert(node, testimony);
            }
        }
        all
    }

    /// Whether half of the region's storage nodes have answered, and so one of any majority of them.
    pub async fn has_heard_quorum_of_witnesses(&self) -> bool {
        let storage_nodes = || -> Vec<_> {
            let map = self.map_of_witnesses();
            map.nodes_in(self.region, NodeKind::Storage).map(|(id, _)| id).collect()
        };
        let all = storage_nodes();
        let answered = all.iter().filter(|it| self.witnesses.said.lock().contains_key(it)).count();
        let has_quorum = 2 * answered >= all.len()
            && self.newer_map(None).await.is_none()
            && storage_nodes() == all;
        self.witnesses.has_quorum.store(has_quorum, Relaxed);
        has_quorum
    }

    fn map_of_witnesses(&self) -> Arc<ClusterMap> {
        let (stored, map) = (self.witnesses.stored_map.clone(), self.map());
        stored.filter(|stored| stored.version > map.version).unwrap_or(map)
    }

    pub fn storage_nodes(&self) -> Vec<NodeId> {
        self.map().nodes_in(self.region, NodeKind::Storage).map(|(id, _)| id).collect()
    }

    /// Tells the storage nodes how far the groups have come, whenever their members change or they leap.
    pub async fn inform_witnesses(self: Arc<Self>) {
        let (mut last_news, mut untold, mut remind_at) = (None, Vec::new(), Instant::now());
        loop {
            sleep(TELL_PERIOD).await;
            let seats = self.host.seats();
            let changes: Vec<_> = seats.borrow().values().map(|it| (it.members, it.leap)).collect();
            let news = Some((self.map().version, changes));
            if last_news != news || Instant::now() >= remind_at {
                (last_news, untold) = (news, self.storage_nodes());
                remind_at = Instant::now() + REMIND_PERIOD;
            }
            if !untold.is_empty()
                && let Ok(testimony) = self.host.testimony().await
            {
                untold = self.tell_witnesses(untold, testimony).await;
            }
        }
    }

    /// Takes the operator's word for this node's replicas. Whatever suspension that overrides, no survey
    /// may rely on again, though this node should forget the override.
    ///
    /// The word is taken even if most witnesses are away, since it is the last resort. They hear of the
    /// reinstatement when they return.
    pub async fn vouch_for_replicas(&self) {
        let (overrides, all) = (self.host.overrides().await, self.storage_nodes());
        if !overrides.groups.is_empty() && !all.is_empty() {
            let untold = self.tell_witnesses(all.clone(), overrides.clone()).await;
            if 2 * untold.len() >= all.len() {
                tracing::warn!(?untold, "most storage nodes have not heard of the operator's word");
            }
        }
        self.host.vouch(overrides).await;
    }

    /// Returns those that may not have stored it.
    async fn tell_witnesses(&self, nodes: Vec<NodeId>, testimony: Testimony) -> Vec<NodeId> {
        let call = TellWitness(testimony);
        let replies = join_all(nodes.iter().map(|&node| self.call_node(node, &call))).await;
        nodes.into_iter().zip(replies).filter(|(_, it)| it.is_err()).map(|(node, _)| node).collect()
    }
}
