//! Comparing a region's suspect volumes with the records of files, shard by shard.
//!
//! One node [follows up the losses](crate::losses), and alone decides what is reported. But nearly all spans turn out to be
//! whole, and after a power cut there may be a billion. So other nodes *sift* the records of long shards, and name only the
//! spans that they did not find whole. A sifter that is cut off or behind can therefore cost time, and nothing else.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use tidewater_protocol::block::SpanId;
use tidewater_protocol::fetch::claim;
use tidewater_protocol::losses::{ListRecords, ReportLosses, SiftRecords, Sifted, Suspicion};
use tidewater_protocol::{FileId, NodeKind, RegionId, RpcError, ShardId, Time, VolumeId};
use tokio::time::{Instant, timeout, timeout_at};

use crate::losses::SPANS_AT_ONCE;
use crate::worker::{Maintenance, TaskError};

/// A sifter begins no further page after the first time, and gives up its page after the second. Its caller waits for the
/// third. Guesses: each call carries all suspect volumes, so it should do many pages.
const SIFT_TIME: Duration = Duration::from_secs(4);
const SIFT_TIMEOUT: Duration = Duration::from_secs(8);
const CALL_TIMEOUT: Duration = Duration::from_secs(12);

/// Nor does it once it has found so many spans that are not whole.
const MAX_DOUBTFUL_SPANS: usize = 1024;

/// How many shards a node sifts at once. Each keeps it asking about [`SPANS_AT_ONCE`].
const SHARDS_FOR_A_NODE: usize = 2;

/// What an audit finds of one span.
enum Found {
    NoLoss,
    /// It can be read, but a disk lacks its block, or does not answer.
    Incomplete,
    /// It cannot be read without disks that do not answer.
    TooFewAnswers,
    Lost,
}

/// How far an audit that met a setback had got without finding anything. To go on from there is as good as one slow audit:
/// any later loss changes the suspicions, and all starts over.
#[derive(Default)]
pub struct Bookmarks {
    suspect: BTreeMap<VolumeId, Suspicion>,
    /// Those of the registry, after which its times may repeat.
    setbacks: u64,
    /// Nothing, for a shard that is done.
    by_shard: BTreeMap<ShardId, Option<Bookmark>>,
}

#[derive(Clone, Copy)]
struct Bookmark {
    from: Option<FileId>,
    /// The shard's `copied_late` when its audit began.
    copied_late: Time,
}

/// One attempt at an audit.
pub struct Audit<'a> {
    pub worker: &'a Maintenance,
    pub suspect: &'a BTreeMap<VolumeId, Suspicion>,
    /// The spans that are listed as lost already.
    pub lost: &'a BTreeSet<SpanId>,
    /// The time of the registry's list, and that of its latest suspicion.
    pub seen: Time,
    pub suspected: Time,
    pub bookmarks: &'a mut Bookmarks,
    pub report: ReportLosses,
    /// The shards in which something was found. Their bookmarks stay where they are, since a setback drops the report.
    pub troubled: BTreeSet<ShardId>,
}

impl Audit<'_> {
    /// Looks for every span that files have in the suspect volumes, and returns what to report.
    pub async fn run(mut self) -> Result<ReportLosses, TaskError> {
        let (worker, suspect, setbacks) =
            (self.worker, self.suspect, self.worker.mirror.setbacks());
        if (&self.bookmarks.suspect, self.bookmarks.setbacks) != (suspect, setbacks) {
            *self.bookmarks =
                Bookmarks { suspect: suspect.clone(), setbacks, by_shard: BTreeMap::new() };
        }
        self.report.cleared.suspect = suspect.clone();
        let (map, mut unfinished) = (worker.client.map(), Vec::new());
        for shard in map.shards.all() {
            let next = match self.bookmarks.by_shard.get(&shard) {
                Some(&next) => next,
                None => {
                    let start = self.start_of(shard).await?;
                    let page = worker.suspect_spans(&self.call(shard, start)).await?;
                    self.look_for_all(shard, start, page).await?
                }
            };
            unfinished.extend(next.map(|next| (shard, next)));
        }
        let at_once = map.nodes_in(worker.region, NodeKind::Storage).count() * SHARDS_FOR_A_NODE;
        while !unfinished.is_empty() {
            let round = Vec::from_iter(unfinished.drain(..at_once.clamp(1, unfinished.len())));
            let sifts = Vec::from_iter(
                round.iter().map(|&(shard, at)| worker.have_sifted(self.call(shard, at))),
            );
            for ((shard, at), sifted) in round.into_iter().zip(join_all(sifts).await) {
                unfinished
                    .extend(self.look_for_all(shard, at, sifted?).await?.map(|next| (shard, next)));
            }
        }
        Ok(self.report)
    }

    fn records(&self, shard: ShardId, from: Option<FileId>) -> ListRecords {
        ListRecords { shard, seen: self.seen, suspected: self.suspected, from }
    }

    fn call(&self, shard: ShardId, Bookmark { from, copied_late }: Bookmark) -> SiftRecords {
        SiftRecords {
            records: self.records(shard, from),
            copied_late,
            born_from: self.suspect.iter().map(|(&volume, it)| (volume, it.born_from)).collect(),
            volumes_version: self.worker.mirror.version(),
        }
    }

    async fn start_of(&self, shard: ShardId) -> Result<Bookmark, TaskError> {
        let first = self.records(shard, None);
        let copied_late = self.worker.client.call_replica(shard.into(), &first).await?.copied_late;
        let born_from = self.suspect.values().map(|it| it.born_from).min().flatten();
        let born_from = born_from.filter(|&born| born > copied_late);
        Ok(Bookmark { from: born_from.map(|born| FileId::new(ShardId(0), born, 0)), copied_late })
    }

    /// Looks for the spans of a stretch of records that began `at` some bookmark. Returns the next, unless the shard is done.
    async fn look_for_all(
        &mut self,
        shard: ShardId,
        at: Bookmark,
        Sifted { spans, next }: Sifted,
    ) -> Result<Option<Bookmark>, TaskError> {
        let (worker, report) = (self.worker, &mut self.report);
        let look = |(span, origin)| async move { (span, worker.look_for(span, origin).await) };
        let mut looks = stream::iter(spans).map(look).buffer_unordered(SPANS_AT_ONCE);
        while let Some((span, found)) = looks.next().await {
            let Some(suspicion) = self.suspect.get(&span.volume) else { continue };
            match (found?, suspicion.born_from) {
                (Found::NoLoss, _) => continue,
                // It is tried again as a lost span. If it is beyond repair, listing it would lead to audits without end.
                (Found::Incomplete, _) if self.lost.contains(&span) => {}
                // The oldest span is enough to have the others looked for again.
                (Found::Incomplete, _) => {
                    let listed = report.incomplete.iter().find(|it| it.volume == span.volume);
                    let listed = listed.copied().unwrap_or(span);
                    report.incomplete.remove(&listed);
                    report.incomplete.insert(span.min(listed));
                }
                // After a power cut, disks come back one by one.
                (Found::TooFewAnswers, Some(_)) => _ = report.cleared.suspect.remove(&span.volume),
                (Found::TooFewAnswers | Found::Lost, _) => report.add_lost(span),
            }
            self.troubled.insert(shard);
        }
        let next = next.map(|from| Bookmark { from: Some(from), ..at });
        if !self.troubled.contains(&shard) {
            self.bookmarks.by_shard.insert(shard, next);
        }
        Ok(next)
    }
}

impl Maintenance {
    /// All spans of one page of records that the `call` asks about.
    async fn suspect_spans(&self, call: &SiftRecords) -> Result<Sifted, TaskError> {
        let page = self.client.call_replica(call.records.shard.into(), &call.records).await?;
        let mut spans = Vec::new();
        for (file, layout) in page.files {
            let covers =
                |born_from: &Option<Time>| *born_from <= Some(file.born().max(call.copied_late));
            let all = layout.spans.into_iter().enumerate();
            for (number, span) in
                all.filter(|it| call.born_from.get(&it.1.volume).is_some_and(covers))
            {
                let (geometry, _) = self.mirror.site(span.volume, self.region)?;
                spans.push((SpanId::new(file, number, span, geometry), layout.origin));
            }
        }
        Ok(Sifted { spans, next: page.next })
    }

    /// If the shard's sifter fails, this returns one page as it is.
    async fn have_sifted(&self, call: SiftRecords) -> Result<Sifted, TaskError> {
        let map = self.client.map();
        let nodes = map.nodes_in(self.region, NodeKind::Storage).map(|(id, _)| id);
        let live = nodes.filter(|&node| self.mirror.can_work(node));
        let sifter =
            live.max_by_key(|&node| claim(node, call.records.shard.0.into())).unwrap_or(self.node);
        let ask = async { Ok(self.peer(sifter)?.call_within(CALL_TIMEOUT, &call).await?) };
        match self.while_heard(sifter, ask).await {
            Ok(sifted) => Ok(sifted),
            Err(_) => self.suspect_spans(&call).await,
        }
    }

    /// Answers [`SiftRecords`].
    pub async fn sift_records(&self, mut call: SiftRecords) -> Result<Sifted, RpcError> {
        let began = Instant::now();
        // Disks that a volume no longer has may well hold its spans.
        timeout(SIFT_TIME, self.mirror.reach(call.volumes_version))
            .await
            .or(Err(RpcError::Behind))?;
        let (mut doubtful, from) = (Vec::new(), call.records.from);
        while began.elapsed() < SIFT_TIME && doubtful.len() < MAX_DOUBTFUL_SPANS {
            let sift = async {
                let Sifted { spans, next } = self.suspect_spans(&call).await.ok()?;
                let unless_whole = |(span, origin)| async move {
                    (!self.holding(span, self.region).await.is_whole()).then_some((span, origin))
                };
                let looks = stream::iter(spans).map(unless_whole).buffer_unordered(SPANS_AT_ONCE);
                Some((looks.collect::<Vec<_>>().await, next))
            };
            let Ok(Some((spans, next))) = timeout_at(began + SIFT_TIMEOUT, sift).await else {
                break;
            };
            doubtful.extend(spans.into_iter().flatten());
            let Some(next) = next else { return Ok(Sifted { spans: doubtful, next: None }) };
            call.records.from = Some(next);
        }
        let has_moved = call.records.from != from;
        has_moved
            .then_some(Sifted { spans: doubtful, next: call.records.from })
            .ok_or(RpcError::Behind)
    }

    /// Has the span made whole if it can be, and says whether it can then be read.
    async fn look_for(&self, span: SpanId, origin: RegionId) -> Result<Found, TaskError> {
        let is_whole = self.holding(span, self.region).await.is_whole();
        if is_whole || self.send_for(span, origin).await.is_ok() {
            return Ok(Found::NoLoss);
        }
        let holding = self.holding(span, self.region).await;
        // Its file may have been purged since the page was read.
        if holding.is_whole() || self.origin_if_saved(span).await?.is_none() {
            return Ok(Found::NoLoss);
        }
        if holding.is_readable(span) {
            return Ok(Found::Incomplete);
        }
        Ok(if holding.may_be_readable(span) { Found::TooFewAnswers } else { Found::Lost })
    }
}
