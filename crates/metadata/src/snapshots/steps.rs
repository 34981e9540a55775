//! Having the shards log changes to their parts of a snapshot.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tidewater_namespace::shard::snapshots::parts::PartStep;
use tidewater_namespace::shard::{Command, Output};
use tidewater_net::Router;
use tidewater_protocol::{RpcError, ShardId, SnapshotId, call};
use tokio::time::sleep;

use crate::node::Node;

/// How many shards are given a short step at once. A guess: enough to share the nodes' syncs.
pub const PARALLEL_SHARDS: usize = 64;

/// The pause before what has failed is tried again. A guess, well below an election.
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Asks a shard's leader to log a step. The reply is whether that was heeded.
#[derive(Serialize, Deserialize)]
struct SnapshotStep(ShardId, SnapshotId, PartStep);
call!(SnapshotStep => bool);

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, async |node: Arc<Node>, _, SnapshotStep(shard, id, step)| {
        Ok(node.propose(shard, &Command::SnapshotPart(id, step)).await? == Output::IsHeeded(true))
    });
}

/// Tries until it succeeds.
pub async fn insist<T, F: Future<Output = Result<T, RpcError>>>(attempt: impl Fn() -> F) -> T {
    loop {
        match attempt().await {
            Ok(value) => return value,
            Err(failure) => tracing::debug!(%failure, "a snapshot has to wait"),
        }
        sleep(RETRY_PAUSE).await;
    }
}

/// Has `shard` log `step`, and returns whether that was heeded.
pub async fn take(node: &Node, shard: ShardId, id: SnapshotId, step: PartStep) -> bool {
    let call = SnapshotStep(shard, id, step);
    insist(|| node.call_leader(shard.into(), &call)).await
}

/// Has every shard log a step that none can refuse.
pub async fn take_everywhere(node: &Node, id: SnapshotId, step: &PartStep) {
    let take = |shard| async move { _ = take(node, shard, id, step.clone()).await };
    stream::iter(node.shards.all()).for_each_concurrent(PARALLEL_SHARDS, take).await;
}
