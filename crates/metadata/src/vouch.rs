//! Keeping voters from going on without writes that are known to have been committed.
//!
//! Voters that were all restored from images cannot tell. So when a node of the primary starts, it asks every
//! other metadata node in reach how far the groups have come, and its region's storage nodes, one of which it tells
//! each second. Its surveys wait until half of those storage nodes have answered, and for a log that has come as far.
//! An operator's `vouch` ends any such wait, but gives up known writes only if it says so.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use tidewater_net::Router;
use tidewater_protocol::node::{AskCommitted, Committed, KnownLoss, Vouch};
use tidewater_protocol::witness::{AskWitness, Milestones, TellWitness, Testimony};
use tidewater_protocol::{ClusterMap, GroupId, NodeId, NodeKind, RpcError};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::node::Node;

/// How often a node looks for news to tell. A guess: it takes a sync from one disk, and a rollback of whole machines by
/// less than this can go unnoticed if the storage nodes have restarted too.
const TELL_PERIOD: Duration = Duration::from_secs(1);

/// So many storage nodes hear from each node of the last entry before a rest. A guess.
const WITNESSES: usize = 3;

/// How soon storage nodes that have not answered are asked again, while they are needed. A guess.
const ASK_PERIOD: Duration = Duration::from_millis(250);

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, async |node, _, AskCommitted| node.host.committed().await);
    router.on(node, async |node, _, word| vouch(&node, word).await);
}

async fn vouch(node: &Arc<Node>, word: Vouch) -> Result<Result<(), KnownLoss>, RpcError> {
    if node.is_primary() {
        _ = node.known_commits.0.subscribe().wait_for(Option::is_some).await;
    }
    if !word.accepts_loss && node.host.knows_of_loss().await? {
        return Ok(Err(KnownLoss));
    }
    node.vouch_for_tide();
    node.note_vouch();
    node.host.vouch().await;
    Ok(Ok(()))
}

/// Tells the storage nodes how far the groups have come. No write waits for that.
pub async fn inform_storage_nodes(node: Arc<Node>) {
    join(tell_of_changes(&node), tell_of_entries(&node)).await;
}

/// Tells them all whenever a group's members change or its term jumps.
async fn tell_of_changes(node: &Node) {
    let (mut last_news, mut untold) = (None, Vec::new());
    loop {
        sleep(TELL_PERIOD).await;
        let (map, seats) = (node.map(), node.host.seats());
        let changes: Vec<_> =
            seats.borrow().values().map(|it| (it.members, it.term_jump)).collect();
        let news = Some((map.version, changes));
        if last_news != news {
            untold = map.nodes_in(node.region, NodeKind::Storage).map(|(id, _)| id).collect();
            last_news = news;
        }
        if !untold.is_empty()
            && let Ok(call) = testimony(node).await
        {
            let replies = join_all(untold.iter().map(|&id| node.call_node(id, &call))).await;
            let failures = untold.into_iter().zip(replies).filter(|(_, reply)| reply.is_err());
            untold = failures.map(|(id, _)| id).collect();
        }
    }
}

/// Tells one after the other of new entries, so the cost does not grow with their number.
async fn tell_of_entries(node: &Node) {
    let (mut turn, mut last_call, mut told) = (node.id.0 as usize, None, 0);
    loop {
        sleep(TELL_PERIOD).await;
        let Ok(call) = testimony(node).await else { continue };
        if last_call.replace(call.clone()).as_ref() != Some(&call) {
            told = 0;
        }
        let all =
            Vec::from_iter(node.map().nodes_in(node.region, NodeKind::Storage).map(|(id, _)| id));
        if told >= WITNESSES.min(all.len()) {
            continue;
        }
        for _ in &all {
            turn += 1;
            if timeout(TELL_PERIOD, node.call_node(all[turn % all.len()], &call)).await
                == Ok(Ok(()))
            {
                told += 1;
                break;
            }
        }
    }
}

async fn testimony(node: &Node) -> Result<TellWitness, RpcError> {
    let milestones = |committed| Milestones { committed, ..Milestones::default() };
    let groups =
        node.host.committed().await?.into_iter().map(|(group, it)| (group, milestones(it)));
    Ok(TellWitness(Testimony { groups: groups.collect(), ..Testimony::default() }))
}

/// What each of the other nodes knew to be committed when this process first reached it. Nothing until all have been tried.
#[derive(Default)]
pub struct KnownCommits(watch::Sender<Option<BTreeMap<NodeId, Committed>>>);

impl KnownCommits {
    /// Asks all nodes once, and the storage nodes until half have answered. They may take longer to boot than this node.
    /// A node starts with the map that it was given at first, so `stored` may name other nodes.
    pub async fn ask(node: Arc<Node>, stored: Option<ClusterMap>) {
        let (node, mut said) = (&*node, BTreeMap::new());
        for round in 0u64.. {
            let given = node.map();
            let map = stored.as_ref().filter(|it| it.version > given.version).unwrap_or(&given);
            let others = map.members().filter(|&(id, other)| match other.kind {
                NodeKind::Meta => round == 0 && *id != node.id,
                // One of another region is told nothing, so it could only lie.
                NodeKind::Storage => other.region == node.region && !said.contains_key(id),
            });
            let asks = others.map(async |(&id, it)| Some((id, ask_one(node, id, it).await.ok()?)));
            let answers = join_all(asks).await;
            said.extend(answers.into_iter().flatten());

            let mut latest = Committed::new();
            for (&group, &entry) in said.values().flatten() {
                latest.entry(group).and_modify(|it| *it = entry.max(*it)).or_insert(entry);
            }
            let storage = || map.nodes_in(node.region, NodeKind::Storage);
            let heard = storage().filter(|(id, _)| said.contains_key(id)).count();
            let is_quorum = 2 * heard >= storage().count();
            // Telling the host wakes every replica.
            if is_quorum || node.known_commits.0.borrow().as_ref() != Some(&said) {
                node.host.hear_witnesses(latest, is_quorum).await;
                node.known_commits.0.send_replace(Some(said.clone()));
            }
            if is_quorum {
                return;
            }
            sleep(ASK_PERIOD).await;
        }
    }

    /// Those that knew of an entry of `group` after the one with this term and index.
    pub fn ahead_of(&self, group: GroupId, entry: (u64, u64)) -> Vec<NodeId> {
        let said = self.0.borrow();
        let ahead = said.iter().flatten().filter(|(_, it)| it.get(&group) > Some(&entry));
        ahead.map(|(&node, _)| node).collect()
    }
}

async fn ask_one(
    node: &Node,
    id: NodeId,
    other: &tidewater_protocol::Node,
) -> Result<Committed, RpcError> {
    let peer = node.peers.node(id, &other.address);
    match other.kind {
        NodeKind::Meta => node.call_peer(peer, &AskCommitted).await,
        NodeKind::Storage => {
            let groups = node.call_peer(peer, &AskWitness).await?.groups;
            Ok(groups.into_iter().map(|(group, it)| (group, it.committed)).collect())
        }
    }
}
