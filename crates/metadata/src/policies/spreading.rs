//! Passing the labels of a shard's directories on to their subdirectories, and their gains to those that have left too.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tidewater_namespace::shard::policies::{
    BATCH, Gain, Gainer, PolicyLabel, PolicyStep, Unspread,
};
use tidewater_net::Router;
use tidewater_protocol::{DirId, RpcError, ShardId, Time, call};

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
        // A directory that has several rows passes on the earliest cause, which comes first.
        let mut by_dir = BTreeMap::<_, Unspread>::new();
        for row in &batch {
            let first = by_dir.entry(row.job.dir).or_insert(*row);
            first.gain = Gain::join(first.gain, row.gain);
        }
        let mut subdirectories = Subdirectories::of(by_dir.keys().copied().collect());
        while let Some(page) = subdirectories.next_page(node).await? {
            let labels = page
                .iter()
                .map(|it| label_for(it.id, &by_dir[&it.parent], time, (Gainer::Child, Time::ZERO)));
            send(node, labels.collect()).await?;
        }
        // A directory that the coordinator no longer listed is in the history here once its move has settled.
        outwait_intents(node, shard).await?;
        let until = node.read(shard, |_, _, now| Ok(now))?;
        let mut former = Vec::new();
        for row in by_dir.values() {
            let mut next = row.gain.map(|it| it.from);
            while let Some(after) = next.filter(|&it| it < until) {
                let read = node.rehearse_and_read(shard, |it, state, _| {
                    it.policies().former_children(state, row.job.dir, after)
                });
                let (children, more) = read.await?;
                former.extend(
                    children
                        .iter()
                        .map(|it| label_for(it.value, row, time, (Gainer::FormerChild, it.time))),
                );
                next = more;
                if former.len() >= BATCH {
                    send(node, std::mem::take(&mut former)).await?;
                }
            }
        }
        send(node, former).await?;
        log(node, shard, PolicyStep::Spread(batch.into_iter().map(|it| it.job).collect())).await?;
    }
}

/// What `dir` is told by a `parent` that it `came` to at that time or later.
fn label_for(
    dir: DirId,
    parent: &Unspread,
    time: Time,
    (gainer, came): (Gainer, Time),
) -> PolicyLabel {
    let Unspread { job, label, gain } = *parent;
    let gain = gain.map(|it| it.map(|it| (Gain { from: it.from.max(came), ..it }, gainer)));
    PolicyLabel { dir, parent: job.dir, label, time, cause: job.cause, gain }
}

/// Has the shards of their directories log all of `labels`.
pub async fn send(node: &Node, labels: Vec<PolicyLabel>) -> Result<(), RpcError> {
    let mut by_shard = BTreeMap::<_, Vec<_>>::new();
    labels.into_iter().for_each(|it| by_shard.entry(node.shards.of(it.dir)).or_default().push(it));
    let send = async |(shard, labels): (ShardId, _)| {
        let call = SendPolicyLabels(shard, labels);
        node.call_leader(shard.into(), &call).await?.then_some(()).ok_or(RpcError::Behind)
    };
    stream::iter(by_shard).map(Ok).try_for_each_concurrent(PARALLEL_SHARDS, send).await
}
