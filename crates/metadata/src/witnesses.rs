//! Asking and telling the [witnesses](tidewater_protocol::witness) of the primary's replica sets.
//!
//! Every other node is asked. Metadata nodes answer from their replicas. The primary's storage nodes
//! answer from their disks, and only they make up a quorum: an override of a suspension is told to most
//! of them, and half must have answered before a suspension is relied on.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tidewater_consensus::Heard;
use tidewater_net::Router;
use tidewater_protocol::witness::{AskWitness, TellWitness, Testimony};
use tidewater_protocol::{NodeId, NodeKind};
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

impl Node {
    /// Passes on what the witnesses say, until a quorum has answered.
    pub async fn hear_witnesses(self: Arc<Self>) {
        let mut answered = BTreeSet::new();
        loop {
            let others = self.map().nodes.keys().copied().filter(|&it| it != self.id).collect();
            let said = self.ask_witnesses(others, &mut answered).await;
            self.host.hear_witnesses(said, Heard::ThoseInReach).await;
            if self.is_quorum_of_witnesses(&answered).await {
                return self.host.hear_witnesses(Testimony::default(), Heard::Quorum).await;
            }
            sleep(ASK_PERIOD).await;
        }
    }

    /// Asks those of `nodes` that have not `answered` yet, and adds the ones that do now.
    pub async fn ask_witnesses(
        &self,
        mut nodes: Vec<NodeId>,
        answered: &mut BTreeSet<NodeId>,
    ) -> Testimony {
        nodes.retain(|node| !answered.contains(node));
        let replies = join_all(nodes.iter().map(|&node| self.call_node(node, &AskWitness))).await;
        let mut all = Testimony::default();
        for (node, reply) in nodes.into_iter().zip(replies) {
            if let Ok(testimony) = reply {
                all.merge(&testimony);
                answered.insert(node);
            }
        }
        all
    }

    /// Whether these are half of the region's storage nodes, and so meet any majority of them. A node
    /// starts with the map that it was given at first, which may have far fewer.
    pub async fn is_quorum_of_witnesses(&self, answered: &BTreeSet<NodeId>) -> bool {
        let all = self.storage_nodes();
        2 * all.iter().filter(|node| answered.contains(node)).count() >= all.len()
            && self.newer_map(None).await.is_none()
            && self.storage_nodes() == all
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
