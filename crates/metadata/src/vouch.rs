//! Keeping voters from going on without writes that are known to have been committed.
//!
//! Voters that were all restored from images cannot tell. So when a node of the primary starts, it asks every
//! other metadata node in reach how far the groups have come, and its surveys wait for a log that has come as
//! far. An operator's `vouch` ends any such wait, but gives up known writes only if it says so.

use std::sync::Arc;

use futures::future::join_all;
use tidewater_net::Router;
use tidewater_protocol::node::{AskCommitted, Committed, KnownLoss, Vouch};
use tidewater_protocol::{ClusterMap, GroupId, NodeId, NodeKind, RpcError};
use tokio::sync::SetOnce;

use crate::node::Node;

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, async |node, _, AskCommitted| node.host.committed().await);
    router.on(node, async |node, _, word| vouch(&node, word).await);
}

async fn vouch(node: &Arc<Node>, word: Vouch) -> Result<Result<(), KnownLoss>, RpcError> {
    if node.is_primary() {
        node.known_commits.0.wait().await;
    }
    if !word.accepts_loss && node.host.knows_of_loss().await? {
        return Ok(Err(KnownLoss));
    }
    node.vouch_for_tide();
    node.note_vouch();
    node.host.vouch().await;
    Ok(Ok(()))
}

/// What each of the other metadata nodes knew to be committed when this process started.
#[derive(Default)]
pub struct KnownCommits(SetOnce<Vec<(NodeId, Committed)>>);

impl KnownCommits {
    /// A node starts with the map that it was given at first, so `stored` may name other nodes.
    pub async fn ask(node: Arc<Node>, stored: Option<ClusterMap>) {
        let given = node.map();
        let map = stored.as_ref().filter(|it| it.version > given.version).unwrap_or(&given);
        let others =
            map.nodes.iter().filter(|(id, it)| it.kind == NodeKind::Meta && **id != node.id);
        let asks = others.map(async |(&id, other)| {
            Some((
                id,
                node.call_peer(node.peers.node(id, &other.address), &AskCommitted).await.ok()?,
            ))
        });
        let said: Vec<_> = join_all(asks).await.into_iter().flatten().collect();
        let mut latest = Committed::new();
        for (&group, &entry) in said.iter().flat_map(|(_, committed)| committed) {
            latest.entry(group).and_modify(|it| *it = entry.max(*it)).or_insert(entry);
        }
        node.host.hear_witnesses(latest).await;
        drop(node.known_commits.0.set(said));
    }

    /// Those that knew of an entry of `group` after the one with this term and index.
    pub fn ahead_of(&self, group: GroupId, entry: (u64, u64)) -> Vec<NodeId> {
        let said = self.0.get().into_iter().flatten();
        said.filter(|(_, it)| it.get(&group) > Some(&entry)).map(|&(node, _)| node).collect()
    }
}
