//! The last stage of a [`Pass`]: holding again the files of the snapshots that a shard has lost its part of.
//!
//! Nothing is purged or fenced until the pass has ended. After a mere reboot the checksums of all parts still add
//! up, and no manifest is read. Pages that were lost cannot be made again, nor can some records and extents. Their
//! snapshot is marked as damaged.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::try_join_all;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tidewater_namespace::manifest::{self, Page};
use tidewater_namespace::shard::snapshots::builds::{Standing, Update};
use tidewater_namespace::shard::snapshots::parts::{Part, PartStep, Parts, Phase};
use tidewater_net::Router;
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::read::{GetExtents, GetLayout, When};
use tidewater_protocol::snapshot::manifest::Stretch;
use tidewater_protocol::snapshot::{CATALOG, ListSnapshots, Snapshot};
use tidewater_protocol::{
    Entry, File, FileId, ShardId, SnapshotId, Time, Timed, User, call, codec,
};

use super::leader::UpdateCatalog;
use super::pages::ReadManifest;
use super::steps::{self, PARALLEL_SHARDS};
use super::tending::GetStandings;
use crate::node::Node;
use crate::pass::{Pass, Superseded, by_home};

/// Asks a shard for a page of its parts, after that id.
#[derive(Serialize, Deserialize)]
struct ListParts(ShardId, SnapshotId);
call!(ListParts => Vec<(SnapshotId, Part)>);

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, async |node: Arc<Node>, _, ListParts(shard, after)| {
        node.host.confirm(shard.into()).await?;
        node.read(shard, |_, state, _| Parts::list(state, after))
    });
}

/// The pass must have counted the owners of all files.
pub async fn run(node: &Node, pass: &Pass<'_>) -> Result<(), Superseded> {
    if planted::is(Bug::SkipSnapshotsInPass) {
        return Ok(());
    }
    // What is published after this was built wholly after the loss.
    node.insist(CATALOG, &UpdateCatalog(Some(Update::Restart))).await;
    let checksums = checksums(node).await;
    let when = When::Latest { seen: Time::ZERO };
    let mut call = ListSnapshots { user: User::ROOT, when, after: None };
    loop {
        let page = node.insist(CATALOG, &call).await.value;
        let ids = GetStandings(page.snapshots.iter().map(|it| it.id).collect());
        for (snapshot, standing) in
            page.snapshots.iter().zip(node.insist(CATALOG, &ids).await.value)
        {
            if matches!(standing, Standing::Complete(sum) if checksums.get(&snapshot.id) != Some(&sum))
            {
                mend(node, pass, snapshot).await?;
            }
        }
        call.after = page.snapshots.last().filter(|_| page.more).map(|it| it.name.clone());
        if call.after.is_none() {
            return Ok(());
        }
    }
}

/// For each snapshot, the sum of the checksums of its parts that are not released.
async fn checksums(node: &Node) -> BTreeMap<SnapshotId, u64> {
    let read = |shard| async move {
        let mut parts: Vec<(SnapshotId, Part)> = Vec::new();
        loop {
            let after = parts.last().map_or(SnapshotId(0), |&(id, _)| id);
            let page = node.insist(shard, &ListParts(shard, after)).await;
            parts.extend(&page);
            if page.len() < Parts::PAGE {
                return parts;
            }
        }
    };
    let mut shards = stream::iter(node.shards.all()).map(read).buffer_unordered(PARALLEL_SHARDS);
    let mut sums = BTreeMap::<_, u64>::new();
    while let Some(parts) = shards.next().await {
        for (id, part) in parts {
            if !matches!(part.phase, Phase::Released(_)) {
                let sum = sums.entry(id).or_default();
                *sum = sum.wrapping_add(part.checksum);
            }
        }
    }
    sums
}

async fn mend(node: &Node, pass: &Pass<'_>, snapshot: &Snapshot) -> Result<(), Superseded> {
    let (id, mut is_damaged) = (snapshot.id, false);
    // The catalog may be the one that has gone back, to before a deletion.
    steps::take_everywhere(node, id, &PartStep::Keep).await;
    let mut checksum = checksums(node).await.remove(&id).unwrap_or_default();
    for number in 0..snapshot.totals.pages {
        let shard = manifest::shard_of(node.shards, id, number);
        match node.insist(shard, &ReadManifest(id, number, Time::ZERO)).await {
            Some(Page::Leaf(leaf)) => match codec::decode(&leaf) {
                Ok(leaf) => {
                    let files = files_in(leaf);
                    checksum = checksum.wrapping_add(hold(node, pass, snapshot, &files).await?);
                    for file in files.iter().filter(|it| pass.may_have_lost(it)) {
                        is_damaged = is_damaged || !is_whole(node, file).await;
                    }
                }
                Err(_) => is_damaged = true,
            },
            Some(Page::Index(_)) => {}
            None => is_damaged = true,
        }
    }
    tracing::warn!(name = %snapshot.name, is_damaged, "holding a snapshot's files again after a restore");
    node.insist(CATALOG, &UpdateCatalog(Some(Update::Mended { id, checksum, is_damaged }))).await;
    Ok(())
}

fn files_in(leaf: Vec<Stretch>) -> Vec<Timed<File>> {
    let mut files = Vec::new();
    for (_, found) in leaf.into_iter().flat_map(|stretch| stretch.entries) {
        if let Entry::File(value) = found.entry {
            files.push(Timed { time: found.since, value });
        }
    }
    files
}

/// Whether the home of a file has its record and all its extents.
async fn is_whole(node: &Node, Timed { time: seen, value: file }: &Timed<File>) -> bool {
    let (home, seen, mut next) = (file.id.home(), *seen, Some(0));
    while let Some((tail, offset)) = file.tail.zip(next) {
        let Ok(page) = node.insist(home, &GetExtents { tail, offset, seen }).await else {
            return false;
        };
        next = tail.goes_on_at(&page);
    }
    match file.whole_record() {
        Some(file) => node.insist(home, &GetLayout::new(file, seen)).await.is_ok(),
        None => true,
    }
}

/// Holds the files of one page, and returns what that adds to the checksums.
async fn hold(
    node: &Node,
    pass: &Pass<'_>,
    snapshot: &Snapshot,
    files: &[Timed<File>],
) -> Result<u64, Superseded> {
    pass.keep(files).await?;
    let has_counted = snapshot.instant <= pass.instant();
    let homes = by_home(files.iter().flat_map(|file| file.value.records()).map(|id| (id, ())));
    let hold = |(home, ids): (ShardId, Vec<(FileId, ())>)| async move {
        let (batch, files) = (node.env.random(), ids.into_iter().map(|(id, ())| id).collect());
        let step = PartStep::HoldAgain { pass: pass.began_on(home), batch, files, has_counted };
        steps::take(node, home, snapshot.id, step).await.then_some(batch).ok_or(Superseded)
    };
    let batches = try_join_all(homes.into_iter().map(hold)).await?;
    Ok(batches.into_iter().fold(0, u64::wrapping_add))
}
