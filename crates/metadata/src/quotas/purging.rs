//! Purging one user's history before its retention has ended, and nobody else's.
//!
//! A replaced version goes on the same terms as one that is held: its replacement is in two regions, or is purged too.
//! A file that some client has open stays, and goes on counting, as on a local disk.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use tidewater_kv::{KvError, State};
use tidewater_namespace::shard::usage::{self, Candidate, PURGE_BATCH, UsageStep};
use tidewater_namespace::shard::{Awaited, HeldVersion};
use tidewater_net::{Context, Router};
use tidewater_protocol::quota::{PurgeCursor, PurgeHistory, PurgeKind, PurgeProgress, PurgeScope};
use tidewater_protocol::{DirId, FileId, FsError, NodeKind, RpcError, ShardId, Time, User, call};
use tokio::time::{Instant, sleep};

use super::labelling::log;
use super::outwait_intents;
use crate::node::{Node, authorize};

/// One call reads so many batches, or until it has about so many versions. Guesses that keep it under a second.
const BATCHES_PER_CALL: usize = 256;
const VERSIONS_PER_CALL: usize = 4096;

/// How long a call waits for replacements to be in two regions. A healthy region lags by less.
const COPY_PATIENCE: Duration = Duration::from_secs(1);

/// By this long after a version's end, the nodes know who has it open: another region lags by a quarter of a second, and a
/// client names its files within half a second. The rest is slack.
const OPEN_IS_KNOWN: Duration = Duration::from_millis(1300);

/// Asks a metadata node which of these files, in order, its clients have open.
#[derive(Serialize, Deserialize)]
struct FindOpen(Vec<FileId>);
call!(FindOpen => BTreeSet<FileId>);

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, purge);
    router.on(node, async |node: Arc<Node>, _, FindOpen(files)| Ok(node.open_files.among(&files)));
}

/// Purges what a user has of one kind under a quota, and returns whether any had to stay.
pub async fn purge_on(
    node: &Node,
    shards: Vec<ShardId>,
    (quota, owner): (DirId, u32),
    kind: PurgeKind,
    ended_by: Time,
) -> Result<bool, RpcError> {
    let on = async |shard: ShardId| {
        let (mut next, mut has_kept) = (Some(PurgeCursor::default()), false);
        while let Some(from) = next {
            let (user, owner, scope) = (User::ROOT, Some(owner), PurgeScope::Quota(quota));
            let call = PurgeHistory { shard, user, owner, scope, kind, ended_by, from };
            let progress = node.call_leader(shard.into(), &call).await?.unwrap_or_default();
            has_kept |= progress.kept > 0;
            next = progress.next;
        }
        Ok::<_, RpcError>(has_kept)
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
    let (mut chosen, mut next) = (Vec::new(), Some(call.from.clone()));
    for _ in 0..BATCHES_PER_CALL {
        let Some(from) = next.take_if(|_| chosen.len() < VERSIONS_PER_CALL) else { break };
        let batch;
        (batch, next) = node.read(shard, |_, state, _| choose(state, &call, from))?;
        chosen.extend(batch);
        tokio::task::yield_now().await;
    }
    let (found, mut purged, mut gone) = (chosen.len(), 0, BTreeSet::new());
    if let Some(newest) = chosen.iter().map(|it| it.version.until).max() {
        // No program opens an unfinished version, or the parts in an upload's directory.
        if call.kind != PurgeKind::Unfinished && !matches!(call.scope, PurgeScope::Directory(_)) {
            sleep(OPEN_IS_KNOWN.saturating_sub(node.now().since(newest))).await;
        }
        let open = open_among(&node, &chosen).await;
        chosen.retain(|it| it.owns.is_some_and(|(file, _)| !open.contains(&file)));
    }
    // A replaced version waits for all that has been appended to its replacement by then.
    let since = node.read(shard, |_, _, now| Ok(now))?.min(call.ended_by);
    let patience =
        if call.kind == PurgeKind::RemovedOrReplaced { COPY_PATIENCE } else { Duration::ZERO };
    let deadline = Instant::now() + patience;
    while !chosen.is_empty() {
        let newest = chosen.split_off(chosen.len().saturating_sub(PURGE_BATCH));
        purged += purge_batch(&node, shard, call.kind, since, deadline, newest, &mut gone).await?;
    }
    if purged > 0 {
        let PurgeHistory { owner, kind, user, .. } = call;
        tracing::info!(
            shard = shard.0,
            ?owner,
            by = user.uid,
            ?kind,
            purged,
            "history is purged early"
        );
    }
    Ok(Ok(PurgeProgress { kept: (found - purged) as u64, next }))
}

/// A node that does not answer is taken to have none open, since no region may keep another from making room.
async fn open_among(node: &Node, chosen: &[Candidate]) -> BTreeSet<FileId> {
    let mut call = FindOpen(chosen.iter().filter_map(|it| Some(it.owns?.0)).collect());
    call.0.sort_unstable();
    let map = node.map();
    let nodes: Vec<_> =
        map.members().filter(|it| it.1.kind == NodeKind::Meta).map(|it| *it.0).collect();
    let answers = join_all(nodes.into_iter().map(|id| node.call_node(id, &call))).await;
    answers.into_iter().flatten().flatten().collect()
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

/// Returns how many have surely been purged, and adds their files to those that are `gone`.
async fn purge_batch(
    node: &Node,
    shard: ShardId,
    kind: PurgeKind,
    since: Time,
    deadline: Instant,
    chosen: Vec<Candidate>,
    gone: &mut BTreeSet<FileId>,
) -> Result<usize, RpcError> {
    let held = chosen.into_iter().rev().map(|it| HeldVersion {
        version: it.version,
        since,
        owns: it.owns.map(|(file, _)| file),
        waits_for: it.replaced_by.filter(|file| !gone.contains(file)).map(Awaited::Replacement),
    });
    let held: Vec<_> = held.collect();
    let versions = loop {
        let versions = node.releasable(held.clone()).await;
        if versions.len() == held.len() || Instant::now() >= deadline {
            break versions;
        }
        sleep(COPY_PATIENCE / 20).await;
    };
    let files: Vec<_> =
        held.iter().filter(|it| versions.contains(&it.version)).filter_map(|it| it.owns).collect();
    let step = match kind {
        PurgeKind::Unfinished => UsageStep::PurgeUnfinished(versions),
        _ => UsageStep::Purge(versions),
    };
    if files.is_empty() || !log(node, shard, step).await? {
        return Ok(0);
    }
    gone.extend(&files);
    // Only a file's home knows that a snapshot keeps it, and so that it still counts.
    let unrelayed = node.read(shard, |it, state, _| it.files().unrelayed(state))?;
    if !unrelayed.is_empty() {
        node.relay(shard, unrelayed).await?;
    }
    Ok(files.len())
}
