//! Passing the labels of a shard's directories on to their subdirectories.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tidewater_namespace::shard::policies::{PolicyLabel, PolicyStep};
use tidewater_net::Router;
use tidewater_protocol::{RpcError, ShardId, call};

use super::log;
use crate::node::Node;
use crate::quotas::{Subdirectories, outwait_intents};

/// To how many shards labels are sent at once. A guess.
const PARALLEL_SHARDS: usize = 16;

/// Has the leader of a shard log labels. The reply is whether it took them all.
#[derive(Serialize, Deserialize)]
struct SendPolicyLabels(ShardId, Vec<PolicyLabel>);
call!(SendPolicyLabels => bool);

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, async |node: Arc<Node>, _, SendPolicyLabels(shard, labels)| {
        log(&node, shard, PolicyStep::Label(labels)).await
    });
}

/// Spreads the shard's labels until none is left.
pub async fn spread(node: &Node, shard: ShardId) -> Result<(), RpcError> {
    loop {
        let read = node.rehearse_and_read(shard, |it, state, _| it.policies().unspread(state));
        let mut batch = read.await?;
        if batch.is_empty() {
            return Ok(());
        }
        outwait_intents(node, shard).await?;
        let (unchanged, time) =
            node.read(shard, |it, state, now| Ok((it.policies().unspread(state)?, now)))?;
        batch.retain(|it| unchanged.contains(it));
        // A directory that has several rows passes on the earliest cause.
        let labels: BTreeMap<_, _> = batch.iter().rev().map(|it| (it.0.dir, *it)).collect();
        let mut subdirectories = Subdirectories::of(labels.keys().copied().collect());
        while let Some(page) = subdirectories.next_page(node).await? {
            let mut by_shard = BTreeMap::<_, Vec<_>>::new();
            for child in page {
                let (dir, parent, (job, label)) = (child.id, child.parent, labels[&child.parent]);
                let label = PolicyLabel { dir, parent, label, time, cause: job.cause };
                by_shard.entry(node.shards.of(dir)).or_default().push(label);
            }
            let send = async |(shard, labels): (ShardId, _)| {
                let call = SendPolicyLabels(shard, labels);
                node.call_leader(shard.into(), &call).await?.then_some(()).ok_or(RpcError::Behind)
            };
            stream::iter(by_shard).map(Ok).try_for_each_concurrent(PARALLEL_SHARDS, send).await?;
        }
        log(node, shard, PolicyStep::Spread(batch.into_iter().map(|it| it.0).collect())).await?;
    }
}
