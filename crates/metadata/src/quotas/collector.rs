//! Letting go of what early purges have left, once nobody can be reading it.
//!
//! That is when every region has passed the version's end, no long walk reads at an earlier instant, and all clients are
//! known not to have it open. A region that is away and a walk are waited for no longer than `region_grace`. An open
//! file is waited for until its retention has ended too, and from then on its pin keeps it.

use std::sync::Arc;

use futures::{StreamExt, stream};
use tidewater_namespace::shard::usage::{self, PURGE_BATCH, UsageStep};
use tidewater_protocol::codec::Since;
use tidewater_protocol::{RpcError, ShardId, Time};
use tokio::time::sleep;

use super::labelling::{led, log};
use super::readers::{self, OPEN_IS_KNOWN};
use crate::node::Node;

/// How many shards a node collects on at once. A guess.
const PARALLEL_SHARDS: usize = 16;

/// What fails is found again in the next round.
pub async fn run(node: Arc<Node>) {
    loop {
        // Until its region has passed a version's end, a client can open it.
        let passed = node.lowest_mark();
        sleep(OPEN_IS_KNOWN).await;
        if !node.quotas.silences.is_empty() {
            // A node that has come back must not pass for one that has been silent all along.
            readers::of(&node, Vec::new()).await;
        }
        let collect = async |shard| _ = collect(&node, shard, passed).await;
        stream::iter(led(&node)).for_each_concurrent(PARALLEL_SHARDS, collect).await;
    }
}

async fn collect(node: &Node, shard: ShardId, passed: Time) -> Result<(), RpcError> {
    let map = node.map();
    if !node.read(shard, |_, state, _| usage::has_remains(state))?
        || !node.is_map_current(map.version).await
    {
        return Ok(());
    }
    let ages = [map.care.region_grace, map.care.region_grace.max(map.retention)];
    let ([mut overdue, expired], purgeable) = node.read(shard, |it, _, now| {
        Ok((ages.map(|age| it.uptime().ago(age).time), it.purgeable_until(now)))
    })?;
    // Every mark stands still while one of the primary's own replica sets is down.
    if passed < overdue && node.newest_time().await.is_err() {
        overdue = passed;
    }
    let unread = node.holds.oldest().map_or(passed, |held| held.min(passed));
    let mut from = None;
    loop {
        let mut batch = node.read(shard, |_, state, _| usage::remains(state, from))?;
        batch.retain(|((until, _), _)| *until <= unread.max(overdue).min(purgeable));
        if batch.is_empty() {
            return Ok(());
        }
        from = batch.get(PURGE_BATCH - 1).map(|it| it.0);
        let readers = readers::of(node, batch.iter().map(|it| it.1).collect()).await;
        batch.retain(|((until, _), file)| match readers.open.contains(file) {
            true => *until <= expired,
            false => *until <= overdue || readers.doubt.is_none(),
        });
        if !batch.is_empty() {
            let keys = Since::new(map.level, batch.into_iter().map(|it| it.0).collect())?;
            log(node, shard, UsageStep::Collect(keys)).await?;
        }
        if from.is_none() {
            return Ok(());
        }
    }
}
