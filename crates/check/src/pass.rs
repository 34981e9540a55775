//! One reading of every row, and of the blocks that they lead to.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tidewater_client::{Client, Error, Result};
use tidewater_protocol::inspect::Row;
use tidewater_protocol::read::Found;
use tidewater_protocol::{Entry, FileId, GroupId, RegionId, Time, node};

use crate::blocks::Visitor;
use crate::rows::{Page, Pages};
use crate::sieve::{SuspectFilter, Suspects};
use crate::tree::Tree;
use crate::{Findings, Problem, Scope, snapshots};

pub const GROUPS_AT_ONCE: usize = 16;

/// No more blocks are visited once so many are wrong. A dead node has one of nearly every file.
const MAX_DAMAGED_BLOCKS: usize = 100_000;

/// It outlasts an election and a trip to the primary.
const COORDINATOR_PATIENCE: Duration = Duration::from_secs(3);

struct Pass<'a> {
    client: &'a Client,
    time: Time,
    visitor: Visitor<'a>,
    /// What the first pass suspected, if this is the second.
    suspects: Option<&'a Suspects>,
    seen: Mutex<Seen>,
}

struct Seen {
    tree: Tree,
    sieve: SuspectFilter,
    blocks: u64,
    damage: BTreeSet<Problem>,
}

/// Without `suspects`, sieves every file. With them, looks closely at those alone.
pub async fn run(
    client: &Client,
    scope: Scope<'_>,
    suspects: Option<&Suspects>,
) -> Result<(Findings, Suspects)> {
    let instant = node::Instant { seen: client.seen() };
    let time = client.call_replica(GroupId::Coordinator, &instant).await?;
    let (tree, sieve) = (Tree::at(time), SuspectFilter::at(time));
    let seen = Mutex::new(Seen { tree, sieve, blocks: 0, damage: BTreeSet::new() });
    let pass = Pass { client, time, visitor: Visitor::new(client, scope), suspects, seen };
    let has_coordinator = will_coordinator_reach(client, time).await;
    let shards = client.map().shards.all().map(GroupId::from);
    let groups = shards.chain(has_coordinator.then_some(GroupId::Coordinator));
    let reads = stream::iter(groups).map(|group| pass.read(group));
    reads.buffer_unordered(GROUPS_AT_ONCE).try_collect::<()>().await?;
    let (mut findings, new_suspects) = pass.seen.into_inner().conclude();
    snapshots::check(client, suspects.unwrap_or(&Suspects::default()), &mut findings).await?;
    findings.problems.retain(|it| has_coordinator || !matches!(it, Problem::Disagreement { .. }));
    Ok((findings, new_suspects))
}

/// The tide mark waits for the shards alone. So a region that has lost the primary may have a coordinator that stops just
/// short of it, and cannot be compared with the shards. That must not keep their files from being checked.
async fn will_coordinator_reach(client: &Client, time: Time) -> bool {
    if client.region() == RegionId::PRIMARY {
        return true;
    }
    let hasty = client.with_timeout(client.timeout().min(COORDINATOR_PATIENCE));
    let page = Pages::of(&hasty, GroupId::Coordinator, time).next().await;
    !matches!(page, Err(Error::RetryLater(_))) || hasty.sync().await.is_ok()
}

impl Pass<'_> {
    async fn read(&self, group: GroupId) -> Result<()> {
        let mut pages = Pages::of(self.client, group, self.time);
        loop {
            match (pages.next().await?, group) {
                (Page::Rows(rows), _) => self.take(rows).await?,
                (Page::Stranded, GroupId::Shard(shard)) => {
                    self.seen.lock().tree.stranded.push(shard);
                    return Ok(());
                }
                (Page::Stranded | Page::End, _) => return Ok(()),
            }
        }
    }

    async fn take(&self, rows: Vec<Row>) -> Result<()> {
        let is_suspect =
            |row: &Row| self.suspects.zip(file_of(row)).is_some_and(|(all, it)| all.contains(&it));
        if self.seen.lock().damage.len() < MAX_DAMAGED_BLOCKS {
            let wanted = rows.iter().filter(|row| self.suspects.is_none() || is_suspect(row));
            let (blocks, damage) = self.visitor.visit(wanted.collect()).await?;
            let mut seen = self.seen.lock();
            seen.blocks += blocks;
            seen.damage.extend(damage);
        }
        let mut seen = self.seen.lock();
        for row in rows {
            if self.suspects.is_none() {
                seen.sieve.add(&row);
            }
            seen.tree.add(is_suspect(&row), row);
        }
        Ok(())
    }
}

fn file_of(row: &Row) -> Option<FileId> {
    match row {
        Row::Entry { found: Found { entry: Entry::File(file), .. }, .. } => Some(file.id),
        Row::Record { file, .. } | Row::Unrelayed(file) => Some(*file),
        Row::Extent { extent, .. } => extent.record().map(|(id, _)| id),
        _ => None,
    }
}

impl Seen {
    fn conclude(mut self) -> (Findings, Suspects) {
        let mut files = self.sieve.suspects();
        files.extend(self.damage.iter().filter_map(Problem::damaged_file));
        if self.damage.len() >= MAX_DAMAGED_BLOCKS {
            self.damage.insert(Problem::TooMany);
        }
        let mut findings = Findings { blocks: self.blocks, ..self.tree.findings() };
        findings.problems.append(&mut self.damage);
        (findings, files)
    }
}
