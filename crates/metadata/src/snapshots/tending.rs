//! Each shard's leader asks the catalog what has become of the snapshots that the shard has parts of.
//!
//! That is the only way in which a part ends, so it is the same for a snapshot that was deleted, an attempt
//! that was given up, a deposed leader's late step, and what a restore has left or brought back. The catalog
//! lists an id before any shard hears of it. So if it lacks one that a shard had before it asked, that is final.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tidewater_kv::KvError;
use tidewater_namespace::shard::Command;
use tidewater_namespace::shard::snapshots::builds::{Builds, Standing};
use tidewater_namespace::shard::snapshots::parts::{PartStep, Parts, Phase};
use tidewater_net::Router;
use tidewater_protocol::snapshot::CATALOG;
use tidewater_protocol::{RpcError, ShardId, SnapshotId, Time, Timed, call};
use tokio::time::sleep;

use crate::node::Node;

/// As often as shards are pruned, and as many at once.
const PERIOD: Duration = Duration::from_secs(2);
const PARALLEL_SHARDS: usize = 8;

/// Asks the catalog what has become of these ids. The reply's time is when any standing last changed.
#[derive(Serialize, Deserialize)]
pub struct GetStandings(pub Vec<SnapshotId>);
call!(GetStandings => Timed<Vec<Standing>>);

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, async |node: Arc<Node>, _, GetStandings(ids)| {
        node.host.confirm(CATALOG.into()).await?;
        node.read(CATALOG, |_, state, _| {
            let builds = Builds::load(state)?;
            let standings = ids.iter().map(|&id| builds.standing(state, id));
            Ok(Timed { time: builds.changed, value: standings.collect::<Result<_, KvError>>()? })
        })
    });
}

/// Tends the shards that this node leads. While nothing changes that takes one request a round, and none if they have no parts.
pub async fn run(node: Arc<Node>) {
    // For each shard, when its parts and the catalog had last changed when it was last tended.
    let (node, mut tended) = (&*node, BTreeMap::<ShardId, (Time, Time)>::new());
    loop {
        sleep(PERIOD).await;
        let last_change = |shard: ShardId| {
            node.require_leader(shard.into()).ok()?;
            Some((shard, node.read(shard, |it, _, _| Ok(it.parts().last_change())).ok()??))
        };
        let mut due: Vec<_> = node.shards.all().filter_map(last_change).collect();
        if !due.is_empty()
            && let Ok(catalog) = node.call_leader(CATALOG.into(), &GetStandings(Vec::new())).await
        {
            due.retain(|(shard, own)| tended.get(shard) != Some(&(*own, catalog.time)));
            let tend = |(shard, own)| async move {
                tend(node, shard).await.ok().map(|()| (shard, (own, catalog.time)))
            };
            let done = stream::iter(due).map(tend).buffer_unordered(PARALLEL_SHARDS);
            tended.extend(done.collect::<Vec<_>>().await.into_iter().flatten());
        }
    }
}

async fn tend(node: &Node, shard: ShardId) -> Result<(), RpcError> {
    let mut after = SnapshotId(0);
    loop {
        let parts = node.read(shard, |_, state, _| Parts::list(state, after))?;
        let Some(&(last, _)) = parts.last() else { return Ok(()) };
        let call = GetStandings(parts.iter().map(|&(id, _)| id).collect());
        let standings = node.call_leader(CATALOG.into(), &call).await?;
        // A release must come after its deletion, or a region could erase what it still shows.
        node.wait_for_clock(standings.time).await?;
        for ((id, part), standing) in parts.into_iter().zip(standings.value) {
            let step = match (part.phase, standing) {
                (Phase::Open, Standing::Complete(_)) => PartStep::Keep,
                (Phase::Open | Phase::Kept, Standing::Gone) => PartStep::Release,
                _ => continue,
            };
            node.propose(shard, &Command::SnapshotPart(id, step)).await?;
        }
        after = last;
    }
}
