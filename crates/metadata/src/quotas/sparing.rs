//! Which versions are not erased when they give way to a write.
//!
//! A `host` may act as any user. So it can move any file into a quota, remove it and fill the quota, and those are the
//! calls of an honest mount too. The server cannot go by who writes, but it can go by age, which no move, `chown` or append
//! resets. A version that had lived for the retention period is *spared*: it stops counting, and can still be restored.
//!
//! That costs little room. All that is spared at one time was stored at once, a retention period ago. A job that rewrites
//! a file more often than that has nothing spared. See journal/bugs/4141-a-host-has-history-give-way.md.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use tidewater_namespace::shard::usage::{Candidate, PURGE_BATCH, UsageStep};
use tidewater_protocol::RpcError;
use tidewater_protocol::codec::Since;

use super::purging::{log_on, purge_all};
use crate::node::Node;

/// Whether `candidate` only stops counting when it gives way.
pub fn is_spared(node: &Node, candidate: &Candidate) -> bool {
    let lifetime = candidate.version.until.since(candidate.file.born());
    !candidate.is_unfinished && lifetime >= node.map().retention
}

/// Takes vetted versions out of their quotas for a write, and returns how many of them surely count no longer.
pub async fn give_way(node: &Node, versions: Vec<Candidate>) -> Result<usize, RpcError> {
    let (spared, young): (Vec<_>, Vec<_>) =
        versions.into_iter().partition(|it| is_spared(node, it));
    let (count, mut by_shard) = (spared.len(), BTreeMap::<_, Vec<_>>::new());
    for Candidate { version, .. } in spared {
        by_shard.entry(node.shards.of(version.dir)).or_default().push(version);
    }
    let spare = async |(shard, versions): (_, Vec<_>)| {
        for batch in versions.chunks(PURGE_BATCH) {
            log_on(node, shard, UsageStep::Spare(Since::in_base(batch.to_vec()))).await?;
        }
        Ok::<_, RpcError>(())
    };
    try_join_all(by_shard.into_iter().map(spare)).await?;
    Ok(count + purge_all(node, young).await?)
}
