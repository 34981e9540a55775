//! Purging one user's history before its retention has ended, and nobody else's.
//!
//! A replaced version goes on the same terms as one that is held: its replacement is in two regions, or is purged too.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::try_join_all;
use tidewater_kv::{KvError, State};
use tidewater_namespace::shard::usage::{self, Candidate, PURGE_BATCH, UsageStep};
use tidewater_namespace::shard::{Awaited, HeldVersion};
use tidewater_net::{Context, Router};
use tidewater_protocol::quota::{PurgeCursor, PurgeHistory, PurgeKind, PurgeProgress, PurgeScope};
use tidewater_protocol::{DirId, FsError, RpcError, ShardId, Time, User};

use super::labelling::log;
use super::outwait_intents;
use crate::node::{Node, authorize};

/// How many batches one call reads. A guess that keeps it under a second.
const BATCHES_PER_CALL: usize = 16;

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, purge);
}

/// Purges what a user has of one kind under a quota, and returns whether there was any.
pub async fn purge_on(
    node: &Node,
    shards: Vec<ShardId>,
    (quota, owner): (DirId, u32),
    kind: PurgeKind,
    ended_by: Time,
) -> Result<bool, RpcError> {
    let on = async |shard: ShardId| {
        let (mut next, mut has_found) = (Some(PurgeCursor::default()), false);
        while let Some(from) = next {
            let (user, owner, scope) = (User::ROOT, Some(owner), PurgeScope::Quota(quota));
            let call = PurgeHistory { shard, user, owner, scope, kind, ended_by, from };
            let progress = node.call_leader(shard.into(), &call).await?.unwrap_or_default();
            has_found |= progress.has_found;
            next = progress.next;
        }
        Ok::<_, RpcError>(has_found)
    };
    Ok(try_join_all(shards.into_iter().map(on)).await?.contains(&true))
}

async fn purge(
    node: Arc<Node>,
    context: Context,
    call: PurgeHistory,
) -> Result<Result<PurgeProgress, FsError>, RpcError> {
    let shard = call.shard;
    authorize(&context, &call.user)?;
    if !node.shards.contains(shard) {
        return Ok(Err(FsError::Invalid));
    } else if !call.user.is_root() && call.owner != Some(call.user.uid) {
        return Ok(Err(FsError::NotPermitted));
    } else if node.must_forward(&context, shard.into()) {
        return node.forward(shard.into(), &call).await;
    }
    node.require_leader(shard.into())?;
    node.host.confirm(shard.into()).await?;
    outwait_intents(&node, shard).await?;
    let mut progress = PurgeProgress { next: Some(call.from.clone()), ..PurgeProgress::default() };
    for _ in 0..BATCHES_PER_CALL {
        let Some(from) = progress.next.take() else { break };
        let (chosen, next) = node.read(shard, |_, state, _| choose(state, &call, from))?;
        progress.next = next;
        if !chosen.is_empty() {
            progress.kept += purge_batch(&node, &call, chosen).await?;
            progress.has_found = true;
        }
    }
    Ok(Ok(progress))
}

/// Reads a batch, and gives the versions to purge and where to go on.
fn choose(
    state: &dyn State,
    call: &PurgeHistory,
    mut from: PurgeCursor,
) -> Result<(Vec<Candidate>, Option<PurgeCursor>), KvError> {
    let start_of = |at| PurgeCursor { at: Some(at), ..PurgeCursor::default() };
    let mut histories = usage::histories(state, call.owner, from.at);
    for skipped in 0.. {
        let Some((at @ (uid, dir), count)) = histories.next().transpose()? else { break };
        if from.at != Some(at) {
            from = start_of(at);
        }
        let is_in_scope = match call.scope {
            PurgeScope::Everywhere => true,
            PurgeScope::Quota(quota) => usage::account(state, dir)?.quotas.contains(&quota),
            PurgeScope::Directory(only) => dir == only,
        };
        if skipped == PURGE_BATCH {
            return Ok((Vec::new(), Some(from)));
        } else if !is_in_scope
            || (call.kind != PurgeKind::RemovedOrReplaced && count.expendable == 0)
        {
            continue;
        }
        let batch = match call.kind {
            PurgeKind::Unfinished => usage::unfinished_candidates(state, dir, from.after.clone())?,
            _ => usage::past_candidates(state, dir, from.after.clone())?,
        };
        let (chosen, next) = choose_among(batch, call, uid, from);
        return Ok((chosen, next.or(histories.next().transpose()?.map(|it| start_of(it.0)))));
    }
    Ok((Vec::new(), None))
}

/// The same within one directory.
fn choose_among(
    mut batch: Vec<Candidate>,
    call: &PurgeHistory,
    uid: u32,
    from: PurgeCursor,
) -> (Vec<Candidate>, Option<PurgeCursor>) {
    let last = batch.get(PURGE_BATCH - 1).map(|it| (it.version.name.clone(), it.version.until));
    batch.retain(|it| it.owns.is_some_and(|it| it.1 == uid) && it.version.until <= call.ended_by);
    let mut removals = BTreeMap::from_iter(from.after.clone().map(|it| (it.0, from.removed)));
    for Candidate { version, .. } in batch.iter().filter(|it| it.replaced_by.is_none()) {
        let removed = removals.entry(version.name.clone()).or_default();
        *removed = version.until.max(*removed);
    }
    let removal_of = |name: &_| removals.get(name).copied().unwrap_or_default();
    if call.kind == PurgeKind::Removed {
        // Earlier batches passed over versions of this name, whose removal they had not come to.
        if let Some((name, after)) = from.after
            && (after.min(removal_of(&name))) > from.removed
        {
            let (removed, after) = (removal_of(&name), Some((name, from.removed)));
            return (Vec::new(), Some(PurgeCursor { at: from.at, after, removed }));
        }
        batch.retain(|it| it.version.until <= removal_of(&it.version.name));
    }
    let go_on =
        |it: (_, _)| PurgeCursor { at: from.at, removed: removal_of(&it.0), after: Some(it) };
    (batch, last.map(go_on))
}

/// Returns how many may have been left.
async fn purge_batch(
    node: &Node,
    &PurgeHistory { shard, kind, owner, ref user, .. }: &PurgeHistory,
    chosen: Vec<Candidate>,
) -> Result<u64, RpcError> {
    let (count, since) = (chosen.len(), node.read(shard, |_, _, now| Ok(now))?);
    let held = chosen.into_iter().rev().map(|it| HeldVersion {
        version: it.version,
        since,
        owns: it.owns.map(|(file, _)| file),
        waits_for: it.replaced_by.map(Awaited::Replacement),
    });
    let versions = node.releasable(held.collect()).await;
    let purged = versions.len();
    let step = match kind {
        PurgeKind::Unfinished => UsageStep::PurgeUnfinished(versions),
        _ => UsageStep::Purge(versions),
    };
    let is_heeded = purged > 0 && log(node, shard, step).await?;
    tracing::debug!(shard = shard.0, ?owner, by = user.uid, purged, "history is purged early");
    // Only a file's home knows that a snapshot keeps it, and so that it still counts.
    let unrelayed = node.read(shard, |it, state, _| it.files().unrelayed(state))?;
    if !unrelayed.is_empty() {
        node.relay(shard, unrelayed).await?;
    }
    Ok((count - if is_heeded { purged } else { 0 }) as u64)
}
