//! Whose an old version is now, and what still depends on it.
//!
//! A version goes with its file through moves and [successors](crate::successors), as it does for permissions. For a purge it also
//! goes with its owner's next file under that name, since `history` lists the two together. If no file is left, it goes
//! with its directory.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tidewater_namespace::shard::usage::{self, Candidate, Fate, Lineage, Stage};
use tidewater_net::Router;
use tidewater_protocol::read::When;
use tidewater_protocol::write::Removed;
use tidewater_protocol::{DirId, FileId, MAX_DEPTH, Name, RpcError, Time, call};

use super::vetting::Finding;
use super::{ask, catch_up};
use crate::node::Node;
use crate::successors::DirState;

/// Asks a replica of its shard for a [`Lineage`], and for the time after which no version that has ended may be purged now.
#[derive(Serialize, Deserialize)]
struct GetLineage(Removed);
call!(GetLineage => (Lineage, Time));

/// The present owners and the findings of versions that can be restored, by their ends and their contents.
type Traced = BTreeMap<(Time, FileId), (Present, Finding)>;

/// What has become of a file.
#[derive(Clone, Copy)]
pub struct Present {
    pub owner: u32,
    is_listed: bool,
}

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, async |node: Arc<Node>, _, GetLineage(from)| {
        let shard = node.shards.of(from.dir);
        catch_up(&node, shard).await?;
        node.read_or_fetch(shard, |it, state, now| {
            Ok((usage::lineage(state, &from)?, it.purgeable_until(now)))
        })
        .await
    });
}

pub async fn trace(node: &Node, batch: &[Candidate]) -> Result<Traced, RpcError> {
    let mut by_dir = BTreeMap::<_, BTreeMap<_, BTreeSet<_>>>::new();
    for Candidate { version, .. } in batch.iter().filter(|it| !it.is_unfinished) {
        let by_name = by_dir.entry(version.dir).or_default();
        by_name.entry(version.name.clone()).or_default().insert(version.until);
    }
    let tracing = by_dir.into_iter().map(|(dir, by_name)| trace_in(node, dir, by_name));
    Ok(try_join_all(tracing).await?.into_iter().flatten().collect())
}

async fn trace_in(
    node: &Node,
    dir: DirId,
    by_name: BTreeMap<Name, BTreeSet<Time>>,
) -> Result<Traced, RpcError> {
    let tracing = by_name.into_iter().map(|(name, ends)| trace_name(node, dir, name, ends));
    let mut traced: Traced = try_join_all(tracing).await?.into_iter().flatten().collect();
    for ((until, _), (present, _)) in &mut traced {
        if !present.is_listed {
            match given_to(node, dir, until.previous()).await? {
                Some(owner) => present.owner = owner,
                // It is held beyond its retention, and who owned the directory then is no longer known.
                None if node.now().since(*until) > node.map().retention => {}
                // The oldest come first, so the rest too have ended under the present owner.
                None => break,
            }
        }
    }
    Ok(traced)
}

/// Who has been given `dir` since `time`, if anybody has. One that has been removed goes with the directory above.
async fn given_to(node: &Node, mut dir: DirId, time: Time) -> Result<Option<u32>, RpcError> {
    for _ in 0..=MAX_DEPTH {
        let Some(then) = node.access_of_dir(dir, When::At(time)).await?.value else { break };
        let ends = node.dir_ends(dir, When::Latest { seen: time }).await?;
        if let Some(given) = ends.in_force().find(|it| it.access.uid != then.uid) {
            return Ok(Some(given.access.uid));
        }
        let states: Vec<_> = ends.in_force().map(|it| it.state).collect();
        match states.first() {
            Some(DirState::Removed { parent, .. }) if !states.contains(&DirState::Listed) => {
                dir = *parent
            }
            _ => break,
        }
    }
    Ok(None)
}

/// Follows the versions of one name that had those `ends` up to the present.
async fn trace_name(
    node: &Node,
    dir: DirId,
    name: Name,
    mut ends: BTreeSet<Time>,
) -> Result<Traced, RpcError> {
    let mut traced = Traced::new();
    while let Some(&oldest) = ends.first() {
        let from = Removed { dir, name: name.clone(), until: oldest.previous() };
        let (stages, purgeable) = follow(node, from).await?;
        let mut last_before = listed(&stages);
        let (mut present, mut followed) = (Present { owner: 0, is_listed: false }, HashSet::new());
        let (mut later, mut is_later_purged) = (None::<&Stage>, false);
        let (mut is_later_shared, mut later_ended) = (false, None);
        for stage in stages.iter().rev() {
            if later.is_none_or(|it| !it.inherits_from(stage)) {
                present = Present { owner: stage.uid, is_listed: stage.fate == Fate::Listed };
            }
            if later.take_if(|it| it.is_after_gap).is_some() {
                (last_before, present.is_listed) = (None, false);
            }
            let (sequel, is_shared) =
                follow_successors(node, stage, &mut present, &mut followed).await?;
            if stage.fate == Fate::Restorable {
                let finding = Finding {
                    last_before: last_before.take(),
                    waits_for: later
                        .filter(|_| !is_later_purged || is_later_shared)
                        .map(|it| it.file),
                    replacement_ended: later_ended.filter(|_| !is_later_shared),
                    is_replacement_shared: is_later_shared,
                    is_needed: stage.until > purgeable,
                    is_last_traced: later.is_none(),
                };
                if ends.remove(&stage.until) {
                    traced.insert((stage.until, stage.file), (present, finding));
                }
            }
            if stage.fate != Fate::HandedOn || later.is_none_or(|it| it.file != stage.file) {
                (is_later_purged, is_later_shared) = (stage.fate == Fate::Purged, false);
                later_ended = (stage.fate == Fate::Restorable).then_some(stage.until);
            }
            is_later_shared |= is_shared;
            (later, last_before) = (Some(stage), last_before.or(sequel));
        }
        ends.remove(&oldest);
    }
    Ok(traced)
}

/// Adds what has become of the successors of `stage` to the `present`. Returns the contents of one that is listed and has no
/// earlier version of its own, and whether any is listed.
async fn follow_successors(
    node: &Node,
    stage: &Stage,
    present: &mut Present,
    followed: &mut HashSet<Removed>,
) -> Result<(Option<FileId>, bool), RpcError> {
    let mut ahead: Vec<_> = stage.successors.iter().map(|it| (it.clone(), false)).collect();
    let (mut sequel, mut is_any_listed) = (None, false);
    while let Some((successor, mut has_earlier)) = ahead.pop() {
        if !followed.insert(successor.clone()) {
            continue;
        }
        let (stages, _) = follow(node, successor).await?;
        let own =
            stages.chunk_by(|earlier, it| it.inherits_from(earlier)).next().unwrap_or_default();
        for it in own {
            has_earlier |= it.is_after_gap;
            ahead.extend(it.successors.iter().map(|successor| (successor.clone(), has_earlier)));
            has_earlier |= it.fate == Fate::Restorable;
        }
        if let Some(given) = own.last().filter(|it| it.uid != stage.uid) {
            present.owner = given.uid;
        }
        is_any_listed |= listed(own).is_some();
        sequel = sequel.or(listed(own).filter(|_| !has_earlier));
    }
    present.is_listed |= is_any_listed;
    Ok((sequel, is_any_listed))
}

/// The contents that a lineage ends in, if they are listed.
fn listed(stages: &[Stage]) -> Option<FileId> {
    stages.last().filter(|it| it.fate == Fate::Listed).map(|it| it.file)
}

/// Joins the lineages of a file across its moves. The time is that of the first reply.
async fn follow(node: &Node, from: Removed) -> Result<(Vec<Stage>, Time), RpcError> {
    let get =
        async |from: Removed| ask(node, node.shards.of(from.dir).into(), &GetLineage(from)).await;
    let (Lineage { mut stages, mut next }, purgeable) = get(from).await?;
    while let Some(from) = next {
        let (more, _) = get(from).await?;
        stages.extend(more.stages);
        next = more.next;
    }
    Ok((stages, purgeable))
}
