//! Following up a region's losses: trying its lost spans again, and comparing its suspect volumes with
//! the records of files. `tidewater_protocol::losses` says how they come about.
//!
//! One node of the region does this, with others' help in the [audit](crate::audit). All that it finds goes into the registry's log.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use tidewater_protocol::block::{BlockServiceError, SpanId};
use tidewater_protocol::fetch::claim;
use tidewater_protocol::losses::{ListLosses, Losses, ReportLosses, Suspicion};
use tidewater_protocol::upkeep::{Task, Upkeep};
use tidewater_protocol::volume::DiskAt;
use tidewater_protocol::{GroupId, NodeKind, ShardId, Time, Timed};
use tokio::time::{Instant, sleep};

use crate::audit::{Audit, Bookmarks};
use crate::calls::Lane;
use crate::worker::{Maintenance, TaskError};

/// The pause after a pass is this many times as long as the pass, within these bounds and the repair
/// grace period. Both are guesses, which keep a loss that lasts from taking much of a node.
const REST_PER_WORK: u32 = 9;
const MIN_PAUSE: Duration = Duration::from_secs(1);

/// How many spans are asked about at once. Those that are read whole also wait for memory.
pub const SPANS_AT_ONCE: usize = 64;

/// How many shards are told of an audit at once. A guess: each takes a round trip to the primary.
const SHARDS_AT_ONCE: usize = 64;

impl Maintenance {
    /// Logs a report, unless it is of nothing.
    pub async fn report_losses(&self, report: &ReportLosses) -> Result<(), TaskError> {
        if report.is_empty() {
            return Ok(());
        }
        if let Some(first) = report.lost.first() {
            tracing::error!(count = report.lost.len(), ?first, "spans can be read in no region");
        }
        Ok(self.client.call_leader(GroupId::Registry, report).await?)
    }

    /// Whether this node does the work that one does for the whole region.
    pub fn speaks_for_region(&self) -> bool {
        let map = self.client.map();
        let nodes = map.nodes_in(self.region, NodeKind::Storage).map(|(id, _)| id);
        let live = nodes.filter(|&node| self.mirror.can_work(node));
        live.max_by_key(|&node| claim(node, 0)) == Some(self.node)
    }

    /// Follows up the region's losses whenever that is this node's job, for good.
    pub async fn follow_losses(self: Arc<Self>) {
        self.mirror.caught_up().await;
        let mut bookmarks = Bookmarks::default();
        loop {
            let (began, map) = (Instant::now(), self.client.map());
            let mut rest_per_work = REST_PER_WORK;
            if self.speaks_for_region() {
                match self.pass_over_losses(&mut bookmarks).await {
                    // What was reported during the pass, or by it, must not wait for long.
                    Ok(true) => rest_per_work = 0,
                    Ok(false) => {}
                    Err(setback) => tracing::debug!(%setback, "losses were not followed up"),
                }
            }
            sleep((began.elapsed() * rest_per_work).min(map.care.repair_grace).max(MIN_PAUSE))
                .await;
        }
    }

    /// Returns whether it has cleared anything, and found nothing that will have to be looked for again.
    async fn pass_over_losses(&self, bookmarks: &mut Bookmarks) -> Result<bool, TaskError> {
        let Timed { time, value: Losses { spans, mut suspect, lost_everywhere, incomplete } } =
            self.client.call_replica(GroupId::Registry, &ListLosses(self.region)).await?;
        let mut report = ReportLosses::new(self.region);
        let retry = |span| async move { (span, self.recover(span).await) };
        let mut due = spans.clone();
        due.extend(incomplete.iter().copied().filter(|&span| self.are_all_heard(span)));
        let mut retries = stream::iter(due).map(retry).buffer_unordered(SPANS_AT_ONCE);
        let mut beyond_repair = BTreeSet::new();
        while let Some((span, outcome)) = retries.next().await {
            let (is_lost, is_incomplete) = (spans.contains(&span), incomplete.contains(&span));
            match outcome {
                Ok(is_whole) => {
                    report.cleared.spans.extend(is_lost.then_some(span));
                    report.cleared.incomplete.extend((is_whole && is_incomplete).then_some(span));
                    report.incomplete.extend((!is_whole && !is_incomplete).then_some(span));
                }
                Err(TaskError::BeyondRepair) => {
                    beyond_repair.insert(span);
                    report.lost.extend((!is_lost).then_some(span));
                    report.cleared.incomplete.extend(is_incomplete.then_some(span));
                }
                Err(_) => {}
            }
        }
        // Each may stand for younger spans of its volume that the same disks lack. They sort by age.
        for span in &report.cleared.incomplete {
            report.restarted.entry(span.volume).or_insert(span.file.born());
        }
        // Disks can lose a span again before its return is logged, and this report would overrule that news.
        // So the same entry has its volume audited.
        let saved = self.records(report.cleared.spans.iter().map(|it| it.file).collect()).await?;
        let back = report.cleared.spans.iter().filter(|span| saved.contains_key(&span.file));
        report.restarted.extend(back.map(|span| (span.volume, Time::ZERO)));
        report.lost_everywhere = Some(beyond_repair).filter(|it| *it != lost_everywhere);
        // Other regions find this out too, but only when they next try to copy the files.
        _ = self.report_found(report.cleared.spans.iter().map(|span| span.file).collect()).await;
        self.report_losses(&report).await?;

        // A volume that is still being repaired is expected to lack blocks.
        suspect.retain(|&volume, &mut Suspicion { epoch, .. }| {
            let site = self.mirror.site(volume, self.region);
            site.is_ok_and(|(_, site)| site.epoch >= epoch && site.successors.is_empty())
        });
        let Some(suspected) = suspect.values().map(|it| it.reported).max() else {
            return Ok(report.cleared != Losses::default());
        };
        // A shard lists no records until it has logged this, so a failure shows there.
        let shards = self.client.map().shards;
        let tell = async |shard: ShardId| {
            let call = Upkeep { shard, task: Task::Suspect(self.region, suspected) };
            _ = self.client.call_leader(shard.into(), &call).await;
        };
        stream::iter(shards.all()).for_each_concurrent(SHARDS_AT_ONCE, tell).await;

        let (report, troubled) = (ReportLosses::new(self.region), BTreeSet::new());
        let (worker, lost, seen) = (self, &spans, time);
        let audit =
            Audit { worker, suspect: &suspect, lost, seen, suspected, bookmarks, report, troubled };
        let report = audit.run().await?;
        *bookmarks = Bookmarks::default();
        self.report_late_audits(&report.cleared.suspect).await?;
        let is_clean = report.lost.is_empty() && report.cleared.suspect == suspect;
        self.report_losses(&report).await.map(|()| is_clean)
    }

    /// Whether the registry hears the nodes of all of a span's disks in this region.
    pub fn are_all_heard(&self, span: SpanId) -> bool {
        let site = self.mirror.site(span.volume, self.region);
        site.is_ok_and(|(_, site)| site.holders().all(|(_, at)| !self.mirror.is_silent(at.node)))
    }

    /// Succeeds if the span can be read here and every disk that answers now holds a sound block of it, or
    /// if no file has the span. It is beyond repair if the other regions say that they lack it too.
    /// Returns whether no disk is left that may lack its block.
    pub async fn recover(&self, id: SpanId) -> Result<bool, TaskError> {
        let Some(origin) = self.origin_if_saved(id).await? else {
            // A replica that is behind lacks the record too. Only the file's home can tell.
            let is_purged = self.dead_among(vec![id]).await?.contains(&id);
            return if is_purged { Ok(true) } else { Err(TaskError::TooFewBlocks) };
        };
        let (_, site) = self.mirror.site(id.volume, self.region)?;
        let work = async {
            let span = match self.gather(id, self.region, Lane::Background).await {
                Ok(span) => Ok(span),
                Err(_) => self.gather_abroad(id, origin).await,
            };
            let span = &match span {
                Err(TaskError::TooFewBlocks) if self.is_lost(id, origin).await => {
                    return Err(TaskError::BeyondRepair);
                }
                span => span?,
            };
            let restore = |(index, at): (usize, DiskAt)| async move {
                let right = &span.blocks()[index];
                match self.read_block(at, right.id(), Lane::Background).await {
                    Ok(found) if found == *right => Ok(Some(index)),
                    Ok(_)
                    | Err(TaskError::Disk(
                        BlockServiceError::Missing | BlockServiceError::Damaged,
                    )) => self.replace_block(at, right).await.map(|()| Some(index)),
                    Err(TaskError::Disk(_)) => Ok(None),
                    Err(_) if self.mirror.is_silent(at.node) => Ok(None),
                    Err(setback) => Err(setback),
                }
            };
            let held = join_all(site.holders().map(restore)).await.into_iter();
            let held: Vec<_> = held.collect::<Result<_, _>>()?;
            match BTreeSet::from_iter(held.iter().flatten()).len() >= id.geometry.data() {
                // The first disks may have lost their blocks again while the last were given theirs.
                true => Ok(!held.contains(&None) && self.holding(id, self.region).await.is_whole()),
                false => Err(TaskError::TooFewDisks),
            }
        };
        self.pace.at_once(id, work).await
    }
}
