//! Saying which policies there are, and where a file is kept. Each region answers from its own replicas.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tidewater_namespace::shard::policies::{Gain, Gainer, PolicyLabel};
use tidewater_net::{Context, Router};
use tidewater_protocol::codec::Since;
use tidewater_protocol::losses::ListLosses;
use tidewater_protocol::policy::{
    Copies, DirPolicy, FindCopies, FindForeign, GetPolicies, InForce, ListPolicies, Policy,
    WidenDirectory,
};
use tidewater_protocol::{DirId, FileId, FsError, GroupId, Name, RpcError, ShardId, Time, call};

use crate::ancestry::checked_user;
use crate::node::{Node, authorize};
use crate::quotas::paths_of;

/// How many shards are asked at once. A guess.
const PARALLEL_SHARDS: usize = 32;

/// Asks a replica for the directories of its shard that have policies of their own, with every change up to that time.
#[derive(Serialize, Deserialize)]
struct GetOwnPolicies(ShardId, Time);
call!(GetOwnPolicies => Vec<(DirId, Policy)>);

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router
        .on(node, get)
        .on(node, list)
        .on(node, find_copies)
        .on(node, find_foreign)
        .on(node, widen_directory);
    router.on(node, async |node: Arc<Node>, _, GetOwnPolicies(shard, seen)| {
        node.until_final_at(shard, seen).await?;
        node.rehearse_and_read(shard, |it, state, _| it.policies().own(state)).await
    });
}

async fn get(
    node: Arc<Node>,
    context: Context,
    GetPolicies { dir, seen, is_alone }: GetPolicies,
) -> Result<Result<Vec<DirPolicy>, FsError>, RpcError> {
    if let Some(user) = checked_user(&context)
        && !node.could_search(user, dir, seen).await?
    {
        return Ok(Err(FsError::AccessDenied));
    }
    if !is_alone {
        return chain(&node, dir, seen).await;
    }
    let shard = node.shards.of(dir);
    node.until_final_at(shard, seen).await?;
    let found = node.read_or_fetch(shard, |it, state, _| it.policies().of(state, dir)).await?;
    Ok(found.map(|it| vec![it]).ok_or(FsError::NotFound))
}

/// The directories from the root down to `dir`, each with every change up to the time `seen`.
pub async fn chain(
    node: &Node,
    mut dir: DirId,
    seen: Time,
) -> Result<Result<Vec<DirPolicy>, FsError>, RpcError> {
    // A tree can be any number of levels deep. Moves during the climb, or lost writes, can make it look like a loop.
    let (map, mut dirs, mut passed) = (node.map(), Vec::new(), BTreeSet::new());
    while passed.insert(dir) {
        let replicas = map.replicas(node.shards.of(dir).into(), node.region);
        let reply = node.call_any(replicas, &GetPolicies { dir, seen, is_alone: true }).await?;
        let Ok(&[found]) = reply.as_deref() else { return Ok(Err(FsError::NotFound)) };
        dirs.push(found);
        if dir == DirId::ROOT {
            dirs.reverse();
            return Ok(Ok(dirs));
        }
        dir = found.parent;
    }
    Ok(Err(FsError::StalePath))
}

async fn widen_directory(
    node: Arc<Node>,
    context: Context,
    WidenDirectory { dir, seen }: WidenDirectory,
) -> Result<(), RpcError> {
    let Ok(dirs) = get(node.clone(), context, GetPolicies { dir, seen, is_alone: false }).await?
    else {
        return Ok(());
    };
    let (shard, regions) = (node.shards.of(dir), InForce::at_end_of(&dirs).policy.wanted());
    let label = node.read_or_fetch(shard, |it, state, _| it.policies().label(state, dir)).await?;
    match Since::new(node.map().level, (Gain { regions, from: seen }, Gainer::Files)) {
        // A label that has arrived has brought a sweep with it.
        Ok(gain) if !label.wanted().covers(regions) => {
            let label =
                PolicyLabel { dir, parent: dir, label, time: seen, cause: seen, gain: Some(gain) };
            super::spreading::send(&node, vec![label]).await
        }
        _ => Ok(()),
    }
}

async fn list(
    node: Arc<Node>,
    context: Context,
    ListPolicies { user, seen }: ListPolicies,
) -> Result<Vec<(Vec<Name>, Policy)>, RpcError> {
    authorize(&context, &user)?;
    let (map, node) = (&node.map(), &node);
    let ask = |shard: ShardId| async move {
        node.call_any(map.replicas(shard.into(), node.region), &GetOwnPolicies(shard, seen)).await
    };
    let asks = stream::iter(node.shards.all()).map(ask).buffer_unordered(PARALLEL_SHARDS);
    let policies = BTreeMap::from_iter(asks.try_concat().await?);
    let paths = paths_of(node, &user, seen, policies.keys().copied().collect()).await?;
    let mut listed = Vec::from_iter(paths.into_iter().map(|(dir, path)| (path, policies[&dir])));
    listed.sort_by(|a, b| a.0.cmp(&b.0));
    Ok(listed)
}

async fn find_copies(
    node: Arc<Node>,
    _: Context,
    FindCopies { file, tail, seen }: FindCopies,
) -> Result<(Copies, Option<u64>), RpcError> {
    let home = file.home();
    if !node.shards.contains(home) || tail.is_some_and(|it| it.0.id.home() != home) {
        return Err(RpcError::Malformed("no such shard, or not the home of the tail".into()));
    }
    node.until_final_at(home, seen).await?;
    let (mut records, mut next) = (Vec::new(), None);
    if let Some((tail, offset)) = tail {
        let page = node.read_tail(tail, true, seen, |it, state| it.records_in(state, tail, offset));
        (records, next) = page.await?.unwrap_or_default();
    }
    let (mut copies, mut volumes) = (Copies::of_nothing(node.map().region_ids()), BTreeSet::new());
    records.push(file);
    for id in records.iter().copied().chain(tail.map(|it| it.0.id)) {
        if node.read_or_fetch(home, |it, state, _| it.files().may_have_lost(state, id)).await? {
            copies.held.clear();
        }
        let found = node.read_or_fetch(home, |it, state, _| {
            Ok(it.files().copies(state, id)?.zip(it.files().layout(state, id)?))
        });
        if let Some((of_record, layout)) = found.await? {
            copies.join(&of_record);
            volumes.extend(layout.spans.iter().map(|span| span.volume));
        }
    }
    // A chore that is done says only that the region had the file once. No replica confirms its losses, so a cut is no bar.
    let map = node.map();
    for region in std::mem::take(&mut copies.held) {
        let registry = map.replicas(GroupId::Registry, node.region);
        let losses = node.call_any(registry, &ListLosses(region)).await?.value;
        // Disks that were only restarted have most likely lost nothing.
        let is_suspect = |id| losses.suspect.get(id).is_some_and(|it| it.born_from.is_none());
        let has_lost = losses.spans.iter().any(|span| records.contains(&span.file));
        copies.held.extend((!has_lost && !volumes.iter().any(is_suspect)).then_some(region));
    }
    Ok((copies, next))
}

async fn find_foreign(
    node: Arc<Node>,
    _: Context,
    FindForeign(shard, files): FindForeign,
) -> Result<Vec<FileId>, RpcError> {
    let mut foreign = Vec::new();
    for file in files {
        let is_foreign = node
            .read_or_fetch(shard, |it, state, _| it.files().is_foreign(state, node.region, file));
        foreign.extend(is_foreign.await?.then_some(file));
    }
    Ok(foreign)
}
