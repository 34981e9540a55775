//! Whether a version may be purged early. A write's plan and `quota purge` go by the same findings.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tidewater_namespace::shard::usage::{self, Candidate, UsageStep, Whereabouts};
use tidewater_namespace::shard::{Awaited, HeldVersion};
use tidewater_net::Router;
use tidewater_protocol::codec::Since;
use tidewater_protocol::inspect::FindUnheld;
use tidewater_protocol::quota::PurgeScope;
use tidewater_protocol::{DirId, FileId, MAX_DEPTH, RpcError, Time, call};

use super::readers::{self, OPEN_IS_KNOWN};
use super::{ask, catch_up, ownership, purging};
use crate::node::Node;

/// Asks a replica of its shard where a directory is.
#[derive(Serialize, Deserialize)]
struct GetWhereabouts(DirId);
call!(GetWhereabouts => Whereabouts);

/// What is known of a version that is its user's to purge, is in the purge's scope, and that no snapshot keeps.
#[derive(Clone, Copy, Default)]
pub struct Finding {
    /// If it is the last earlier version of a file that is still listed, the contents that are listed.
    pub last_before: Option<FileId>,
    /// Its replacement, if that is not in two regions. It may then be purged only together with that.
    pub waits_for: Option<FileId>,
    /// When that replacement was removed or replaced in its turn. Nothing was appended to it later.
    pub replacement_ended: Option<Time>,
    /// Whether that replacement is listed as a link or a copy, so that no purge gives it up.
    pub is_replacement_shared: bool,
    /// Whether it must stay for now: for such a replacement, a snapshot that is being built, a restore or a pass.
    pub is_needed: bool,
    /// Whether the history leads to no later version.
    pub is_last_traced: bool,
}

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    ownership::routes(node, router);
    router.on(node, async |node: Arc<Node>, _, GetWhereabouts(dir)| {
        let shard = node.shards.of(dir);
        catch_up(&node, shard).await?;
        node.read_or_fetch(shard, |_, state, _| usage::whereabouts(state, dir)).await
    });
}

/// The finding for each of a batch that `owner`, or else root, may purge at all. A replacement is in two regions if all
/// that it had at the time `since` is.
pub async fn vet(
    node: &Node,
    (owner, scope): (Option<u32>, PurgeScope),
    since: Time,
    batch: &[Candidate],
) -> Result<Vec<Option<Finding>>, RpcError> {
    let left = match scope {
        PurgeScope::Quota(quota) => having_left(node, quota, batch).await?,
        PurgeScope::Everywhere | PurgeScope::Directory(_) => BTreeSet::new(),
    };
    let traced = ownership::trace(node, batch).await?;
    // This comes second, so that a snapshot is found either while it is being built or by its holds.
    let held = held_by_snapshots(node, batch).await?;
    let find = |it: &Candidate| {
        let (uid, finding) = match it.is_unfinished {
            true => (it.uid, Finding::default()),
            false => traced.get(&(it.version.until, it.file)).map(|(now, it)| (now.owner, *it))?,
        };
        // A version can be held for longer than its replacement's moves are remembered. That may be listed anywhere by now.
        let finding = match it.replaced_by.filter(|_| finding.is_last_traced) {
            waits_for @ Some(_) => Finding { waits_for, is_replacement_shared: true, ..finding },
            None => finding,
        };
        let is_spared = left.contains(&it.version.dir)
            || owner.is_some_and(|owner| owner != uid)
            || it.records.iter().any(|id| held.contains(id));
        (!is_spared).then_some(finding)
    };
    let mut findings: Vec<_> = batch.iter().map(find).collect();
    let waiting = batch.iter().zip(&findings).filter_map(|(it, finding)| {
        let finding = finding.as_ref()?;
        let waits_for = Some(Awaited::Replacement(finding.waits_for?));
        let since = finding.replacement_ended.map_or(since, |ended| ended.min(since));
        Some(HeldVersion {
            version: it.version.clone(),
            since,
            owns: None,
            waits_for,
            demand: it.demand,
            replaced: it.version.until,
            single: None,
        })
    });
    let waiting = waiting.collect();
    let copied = node.releasable(waiting, true).await;
    for (it, finding) in batch.iter().zip(&mut findings) {
        if let Some(finding) = finding {
            finding.waits_for.take_if(|_| copied.contains(&it.version));
            finding.is_needed |= finding.is_replacement_shared && finding.waits_for.is_some();
        }
    }
    Ok(findings)
}

/// From when on it can be known who has `candidate` open. No program opens an unfinished version as it is stored.
pub fn readers_known_at(candidate: &Candidate) -> Time {
    if candidate.is_unfinished { Time::ZERO } else { candidate.version.until + OPEN_IS_KNOWN }
}

/// The files of `batch` that must stay for their readers. One that is open goes on counting, as on a local disk. The
/// collector waits for the readers that nobody can tell of now.
pub async fn being_read(node: &Node, batch: &[Candidate]) -> BTreeSet<FileId> {
    readers::of(node, batch.iter().map(|it| it.file).collect()).await.open
}

/// The records and tails of `batch` that snapshots hold.
async fn held_by_snapshots(node: &Node, batch: &[Candidate]) -> Result<BTreeSet<FileId>, RpcError> {
    held_among(node, batch.iter().flat_map(|it| it.records.iter().copied()).collect(), node.now())
        .await
}

/// Those of some records and tails that snapshots hold, with all that was done by the time `seen`.
pub async fn held_among(
    node: &Node,
    mut held: BTreeSet<FileId>,
    seen: Time,
) -> Result<BTreeSet<FileId>, RpcError> {
    let mut by_home = BTreeMap::<_, Vec<_>>::new();
    held.iter().for_each(|&id| by_home.entry(id.home()).or_default().push(id));
    let find = async |(shard, ids)| {
        let call = FindUnheld { shard, seen, ids };
        ask(node, shard.into(), &call).await
    };
    for id in try_join_all(by_home.into_iter().map(find)).await?.iter().flatten() {
        held.remove(id);
    }
    Ok(held)
}

/// The directories of `batch` that are no longer below `quota`. No label reaches a directory that has been removed, so
/// it goes on counting when its parent is moved out, until it is found here.
async fn having_left(
    node: &Node,
    quota: DirId,
    batch: &[Candidate],
) -> Result<BTreeSet<DirId>, RpcError> {
    let if_left = async |dir: DirId| {
        let mut above = dir;
        for _ in 0..=MAX_DEPTH {
            match ask(node, node.shards.of(above).into(), &GetWhereabouts(above)).await? {
                Whereabouts::RemovedFrom(parent) => above = parent,
                Whereabouts::Under(quotas) if !quotas.contains(&quota) => {
                    let leave = UsageStep::Leave(Since::in_base((dir, quota)));
                    purging::log_on(node, node.shards.of(dir), leave).await?;
                    return Ok(Some(dir));
                }
                Whereabouts::Under(_) | Whereabouts::Pruned => break,
            }
        }
        Ok::<_, RpcError>(None)
    };
    let dirs: BTreeSet<_> = batch.iter().map(|it| it.version.dir).collect();
    Ok(try_join_all(dirs.into_iter().map(if_left)).await?.into_iter().flatten().collect())
}
