//! Whether the sums that quotas go by are those of the files. Each shard's replica adds them up itself.

use futures::{StreamExt, TryStreamExt, stream};
use tidewater_client::{Client, Result};
use tidewater_protocol::inspect::RecountUsage;
use tidewater_protocol::{ShardId, Time};

use crate::Problem;

/// Each count keeps a thread of a node busy. A guess.
const SHARDS_AT_ONCE: usize = 4;

pub async fn miscounted(client: &Client, seen: Time) -> Result<Vec<Problem>> {
    let counts: Vec<_> = client.map().shards.all().map(|it| recount(client, it, seen)).collect();
    let found: Vec<_> = stream::iter(counts).buffer_unordered(SHARDS_AT_ONCE).try_collect().await?;
    Ok(found.into_iter().flatten().collect())
}

async fn recount(client: &Client, shard: ShardId, seen: Time) -> Result<Option<Problem>> {
    loop {
        match client.call_replica(shard.into(), &RecountUsage { shard, seen }).await {
            Ok(None) => {}
            Ok(Some(false)) => return Ok(Some(Problem::MiscountedUsage { shard })),
            Ok(Some(true)) => return Ok(None),
            Err(error) => return Err(error),
        }
    }
}
