//! Taking the parts of a snapshot to the shards, and reading the tree for it.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tidewater_net::{Context, Router};
use tidewater_protocol::snapshot::manifest::CopyDir;
use tidewater_protocol::{Failure, ShardId, call};
use tidewater_tree::shard::snapshots::{Building, Step};
use tidewater_tree::shard::{Command, Output};
use tokio::time::sleep;

use crate::node::Node;

/// How many shards are given a step at once. A guess: enough to share the nodes' syncs.
pub const PARALLEL_STEPS: usize = 32;

/// The pause before what has failed is tried again. A guess, well below an election.
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Asks a shard's leader to log a step. The reply is whether that is done.
#[derive(Serialize, Deserialize)]
struct SnapshotStep(ShardId, Building, Step);
call!(SnapshotStep => bool);

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, Node::log_snapshot_step);
    router
        .on(node, |node, context, call: CopyDir| async move { node.query(&context, &call).await });
}

/// Tries until it succeeds. The catalog's leader gives up nothing until it is deposed.
pub async fn insist<T, F: Future<Output = Result<T, Failure>>>(attempt: impl Fn() -> F) -> T {
    loop {
        match attempt().await {
            Ok(value) => return value,
            Err(failure) => tracing::debug!(%failure, "a snapshot has to wait"),
        }
        sleep(RETRY_PAUSE).await;
    }
}

impl Node {
    /// Has `shard` log `step`, and returns whether that is done.
    pub(super) async fn step(&self, shard: ShardId, building: &Building, step: Step) -> bool {
        let call = SnapshotStep(shard, building.clone(), step);
        insist(|| self.call_leader(shard.into(), &call)).await
    }

    /// Has every shard log `step` until it is done.
    pub(super) async fn step_everywhere(&self, building: &Building, step: Step) {
        let step = &step;
        let finish =
            |shard| async move { while !self.step(shard, building, step.clone()).await {} };
        stream::iter(self.shards.all()).for_each_concurrent(PARALLEL_STEPS, finish).await;
    }

    async fn log_snapshot_step(
        self: Arc<Self>,
        _: Context,
        SnapshotStep(shard, building, step): SnapshotStep,
    ) -> Result<bool, Failure> {
        self.require_leader(shard.into())?;
        if step == Step::Note
            && self.read(shard, |it, _, _| Ok(it.heard_of_catalog()))? >= building.as_of
        {
            return Ok(true);
        }
        // A purge must come after the deletion that allows it, or a region would erase what it still shows.
        self.wait_for_clock(building.as_of).await?;
        match self.propose(shard, &Command::Snapshot(building, step)).await? {
            Output::IsDone(is_done) => Ok(is_done),
            other => unreachable!("a step is done or not, and not {other:?}"),
        }
    }
}
