//! Keeping voters from going on without writes that are known to have been committed.
//!
//! Voters that were all restored from images cannot tell. So when a node of the primary starts, it asks every
//! other metadata node in reach how far the groups have come, and its region's storage nodes, which it tells now
//! and then. Its surveys wait for a log that has come as far, but for no number of answers.
//! An operator's `vouch` ends any such wait, but gives up known writes only if it says so.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tidewater_net::Router;
use tidewater_protocol::node::{AskCommitted, Committed, KnownLoss, Vouch};
use tidewater_protocol::witness::{AskWitness, Milestones, TellWitness, Testimony};
use tidewater_protocol::{ClusterMap, GroupId, NodeId, NodeKind, RpcError};
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep};

use crate::node::Node;

/// How often a node looks for news to tell, and tries the storage nodes again that lack it.
const TELL_PERIOD: Duration = Duration::from_secs(1);

/// They are told this often without news too. A guess: it takes a sync from each disk, and a rollback of whole
/// machines by less than this can go unnoticed.
const REMIND_PERIOD: Duration = Duration::from_secs(300);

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

/// Tells the storage nodes how far the groups have come, whenever their members change or they leap. No write waits
/// for that.
pub async fn inform_storage_nodes(node: Arc<Node>) {
    let (mut last_news, mut untold, mut remind_at) = (None, Vec::new(), Instant::now());
    loop {
        sleep(TELL_PERIOD).await;
        let (map, seats) = (node.map(), node.host.seats());
        let changes: Vec<_> = seats.borrow().values().map(|it| (it.members, it.leap)).collect();
        let news = Some((map.version, changes));
        if last_news != news || Instant::now() >= remind_at {
            untold = map.nodes_in(node.region, NodeKind::Storage).map(|(id, _)| id).collect();
            (last_news, remind_at) = (news, Instant::now() + REMIND_PERIOD);
        }
        if !untold.is_empty()
            && let Ok(committed) = node.host.committed().await
        {
            let milestones = |committed| Milestones { committed, ..Milestones::default() };
            let groups = committed.into_iter().map(|(group, it)| (group, milestones(it))).collect();
            let call = TellWitness(Testimony { groups, ..Testimony::default() });
            let replies = join_all(untold.iter().map(|&id| node.call_node(id, &call))).await;
            let failures = untold.into_iter().zip(replies).filter(|(_, reply)| reply.is_err());
            untold = failures.map(|(id, _)| id).collect();
        }
    }
}

/// What each of the other nodes knew to be committed when this process started.
#[derive(Default)]
pub struct KnownCommits(SetOnce<Vec<(NodeId, Committed)>>);

impl KnownCommits {
    /// A node starts with the map that it was given at first, so `stored` may name other nodes.
    pub async fn ask(node: Arc<Node>, stored: Option<ClusterMap>) {
        let given = node.map();
        let map = stored.as_ref().filter(|it| it.version > given.version).unwrap_or(&given);
        let others = map.members().filter(|(id, _)| **id != node.id);
        let asks = others.map(async |(&id, other)| {
            let peer = || node.peers.node(id, &other.address);
            let committed = match other.kind {
                NodeKind::Meta => node.call_peer(peer(), &AskCommitted).await.ok()?,
                NodeKind::Storage if other.region == node.region => {
                    let groups = node.call_peer(peer(), &AskWitness).await.ok()?.groups;
                    groups.into_iter().map(|(group, it)| (group, it.committed)).collect()
                }
                // It is told nothing, so it could only lie.
                NodeKind::Storage => return None,
            };
            Some((id, committed))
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
