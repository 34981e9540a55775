//! Listing a shard's history, and purging it before its retention has ended.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tidewater_kv::{KvError, State};
use tidewater_namespace::Shard;
use tidewater_namespace::shard::usage::{self, Candidate, Candidates, PURGE_BATCH, UsageStep};
use tidewater_net::{Context, Router};
use tidewater_protocol::quota::{PurgeCursor, PurgeHistory, PurgeKind, PurgeProgress, PurgeScope};
use tidewater_protocol::{FsError, RpcError, ShardId, call};
use tokio::time::{Instant, sleep};

use super::authority::authorize_purge;
use super::labelling::log;
use super::{catch_up, vetting};
use crate::node::{Node, authorize};

/// One call reads so many batches, or until it has about so many versions. Guesses that keep it under a second.
const BATCHES_PER_CALL: usize = 256;
const VERSIONS_PER_CALL: usize = 1024;

/// How long a call waits for replacements to be in two regions. A healthy region lags by less.
const COPY_TIMEOUT: Duration = Duration::from_secs(1);

/// Asks a replica in the primary for a page of the versions that a purge would look at, and for where to go on.
#[derive(Serialize, Deserialize)]
pub struct ListHistory(pub PurgeHistory);
call!(ListHistory => Page);

type Page = (Vec<Candidate>, Option<PurgeCursor>);

/// Has the leader of a shard log a step. The reply is whether it was heeded.
#[derive(Serialize, Deserialize)]
struct LogUsage(ShardId, UsageStep);
call!(LogUsage => bool);

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, purge);
    router.on(node, async |node: Arc<Node>, _, ListHistory(call)| list(&node, &call).await);
    router
        .on(node, async |node: Arc<Node>, _, LogUsage(shard, step)| log(&node, shard, step).await);
}

/// Returns whether the step was heeded.
pub async fn log_on(node: &Node, shard: ShardId, step: UsageStep) -> Result<bool, RpcError> {
    node.call_leader_or_successor(shard.into(), &LogUsage(shard, step)).await
}

/// Purges versions that have been vetted, and returns how many of them have surely gone.
pub async fn purge_all(node: &Node, mut versions: Vec<Candidate>) -> Result<usize, RpcError> {
    versions.sort_by_key(|it| Reverse(it.version.until));
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for Candidate { version, is_unfinished, uid, .. } in versions {
        groups.entry((node.shards.of(version.dir), uid, is_unfinished)).or_default().push(version);
    }
    let purge = async |((shard, owner, is_unfinished), versions): ((ShardId, u32, _), Vec<_>)| {
        let step = if is_unfinished { UsageStep::PurgeUnfinished } else { UsageStep::Purge };
        let mut purged = 0;
        for batch in versions.chunks(PURGE_BATCH) {
            if !log_on(node, shard, step(batch.to_vec())).await? {
                break;
            }
            purged += batch.len();
        }
        tracing::info!(shard = shard.0, owner, is_unfinished, purged, "history is purged early");
        Ok::<_, RpcError>(purged)
    };
    Ok(try_join_all(groups.into_iter().map(purge)).await?.into_iter().sum())
}

async fn purge(
    node: Arc<Node>,
    context: Context,
    call: PurgeHistory,
) -> Result<Result<PurgeProgress, FsError>, RpcError> {
    let shard = call.shard;
    authorize(&context, &call.user)?;
    authorize_purge(&context, &call)?;
    if !node.shards.contains(shard) {
        return Ok(Err(FsError::Invalid));
    } else if !call.user.is_root() && call.owner != Some(call.user.uid) {
        return Ok(Err(FsError::NotPermitted));
    } else if node.must_forward(&context, shard.into()) {
        return node.forward(shard.into(), &call).await;
    }
    node.require_leader(shard.into())?;
    let (mut chosen, next) = list(&node, &call).await?;
    // No program opens the parts in an upload's directory.
    let may_be_open = !(call.user.is_root() && matches!(call.scope, PurgeScope::Directory(_)));
    if let Some(known) = chosen.iter().map(vetting::readers_known_at).max()
        && may_be_open
    {
        sleep(known.since(node.now())).await;
    }
    // A replaced version waits for all that has been appended to its replacement by then.
    let since = node.read(shard, |_, _, now| Ok(now))?.min(call.ended_by);
    let (deadline, mut gone, mut kept) = (Instant::now() + COPY_TIMEOUT, BTreeSet::new(), 0);
    chosen.sort_by_key(|it| Reverse(it.version.until));
    for batch in chosen.chunks(PURGE_BATCH) {
        let read =
            if may_be_open { vetting::being_read(&node, batch).await } else { BTreeSet::new() };
        let mut left = batch.to_vec();
        loop {
            let findings = vetting::vet(&node, (call.owner, call.scope), since, &left).await?;
            let mut going = Vec::new();
            for (it, finding) in std::mem::take(&mut left).into_iter().zip(findings) {
                let Some(finding) = finding else { continue };
                let is_given_up = |file| !finding.is_needed && gone.contains(&file);
                if (finding.is_needed && finding.waits_for.is_none()) || read.contains(&it.file) {
                    kept += 1;
                } else if finding.waits_for.is_none_or(is_given_up) {
                    gone.insert(it.file);
                    going.push(it);
                } else {
                    left.push(it);
                }
            }
            if going.len() > purge_all(&node, going).await? {
                // A restore or a snapshot has come between, so what is `gone` is not known.
                return Err(RpcError::Behind);
            } else if left.is_empty() || Instant::now() >= deadline {
                break;
            }
            sleep(COPY_TIMEOUT / 20).await;
        }
        kept += left.len() as u64;
    }
    Ok(Ok(PurgeProgress { kept, next }))
}

async fn list(node: &Node, call: &PurgeHistory) -> Result<Page, RpcError> {
    catch_up(node, call.shard).await?;
    let (mut chosen, mut next) = (Vec::new(), Some(call.from.clone()));
    for _ in 0..BATCHES_PER_CALL {
        let Some(from) = next.take_if(|_| chosen.len() < VERSIONS_PER_CALL) else { break };
        let batch;
        (batch, next) =
            node.read(call.shard, |shard, state, _| choose(shard, state, call, from))?;
        chosen.extend(batch);
        tokio::task::yield_now().await;
    }
    Ok((chosen, next))
}

/// Reads a batch, and gives the versions to purge and where to go on.
fn choose(
    shard: &Shard,
    state: &dyn State,
    call: &PurgeHistory,
    mut from: PurgeCursor,
) -> Result<Page, KvError> {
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
            _ => usage::past_candidates(
                state,
                shard.files().unretired().collect(),
                dir,
                from.after.clone(),
            )?,
        };
        let (chosen, next) = choose_among(batch, call, uid, from);
        return Ok((chosen, next.or(histories.next().transpose()?.map(|it| start_of(it.0)))));
    }
    Ok((Vec::new(), None))
}

/// The same within one directory.
fn choose_among(
    (mut batch, last): Candidates,
    call: &PurgeHistory,
    uid: u32,
    from: PurgeCursor,
) -> Page {
    batch.retain(|it| it.uid == uid && it.version.until <= call.ended_by);
    let mut removals = BTreeMap::from_iter(from.after.clone().map(|it| (it.0, from.removed)));
    for Candidate { version, .. } in batch.iter().filter(|it| !it.is_replaced) {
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
