//! Reading a whole span from the disks of one region.
//!
//! A user's reader asks for more blocks when one is slow. This does so only if a reader waits and no
//! bytes move: across a long link all are slow, and each further block is paid for.
//! It also reads from successors, which readers leave alone.

use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, pending};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tidewater_blocks::{CodedSpan, rebuild};
use tidewater_client::contents::Progress;
use tidewater_protocol::RegionId;
use tidewater_protocol::block::{BlockServiceError, ReportDamage, SpanId};
use tidewater_protocol::fetch::SHORT_SPAN_BYTES;
use tokio::time::Instant;

use crate::calls::Lane;
use crate::long_link::Onlookers;
use crate::worker::{Maintenance, TaskError};

/// How long a reader is held up by a disk that hangs, before its span is read without that. A guess.
pub const DISK_TIMEOUT: Duration = Duration::from_secs(2);

/// The same for a short block, of which another costs little. It is above the longest round trip between regions.
const SHORT_BLOCK_TIMEOUT: Duration = Duration::from_millis(240);

impl Maintenance {
    /// Reads as few blocks of a span as give all of them, data before parity, and checks the span.
    pub async fn gather(
        &self,
        id: SpanId,
        from: RegionId,
        lane: Lane,
    ) -> Result<CodedSpan, TaskError> {
        self.gather_for(id, from, lane, pending(), &Progress::default()).await
    }

    /// The same, but once `reader_waits`, another block is asked for whenever the reads stand still. The `watcher` is told when they move.
    pub async fn gather_for(
        &self,
        id: SpanId,
        from: RegionId,
        lane: Lane,
        reader_waits: impl Future<Output = ()>,
        watcher: &Progress,
    ) -> Result<CodedSpan, TaskError> {
        let (geometry, site) = self.mirror.site(id.volume, from)?;
        if geometry != id.geometry {
            return Err(BlockServiceError::Invalid.into());
        }
        let ((io, progress), reader_waits) = (self.io(lane).watched(), &reader_waits.shared());
        let (io, progress) = (&io.watched_by(watcher), &progress);
        let read = |(index, at)| async move {
            let block = id.block(index);
            let data = if from == self.region {
                self.read_through(io, at, block).await.map(|it| it.data().clone())
            } else {
                let onlookers = Onlookers { reader_waits: reader_waits.clone(), watcher, progress };
                Box::pin(self.read_abroad(io, (from, at), block, onlookers)).await
            };
            (index, at, data)
        };
        let standstill = || async {
            reader_waits.clone().await;
            let is_short = id.block_bytes() <= SHORT_SPAN_BYTES as usize;
            let timeout = if is_short { SHORT_BLOCK_TIMEOUT } else { DISK_TIMEOUT };
            progress.wait(Instant::now() + timeout, timeout, pending::<()>()).await
        };
        let mut untried = Vec::from_iter(site.holders()).into_iter();
        let mut reads: FuturesUnordered<_> =
            untried.by_ref().take(geometry.data()).map(read).collect();
        let (mut known, mut faulty) = (vec![None; geometry.width()], Vec::new());
        let mut has_heard_all = true;
        while !reads.is_empty() && known.iter().flatten().count() < geometry.data() {
            // If more stand still than other blocks could make up for, it is the link or the region that does.
            let can_do_without_rest =
                known.iter().flatten().count() + untried.len() >= geometry.data();
            let answer = tokio::select! {
                biased;
                answer = reads.next() => answer,
                _ = standstill(), if can_do_without_rest => None,
            };
            match answer {
                Some((index, _, Ok(data))) if known[index].is_none() => {
                    known[index] = Some(data);
                    continue;
                }
                Some((
                    index,
                    at,
                    Err(TaskError::Disk(BlockServiceError::Missing | BlockServiceError::Damaged)),
                )) => faulty.push((index, at)),
                Some((index, _, Err(setback))) => {
                    tracing::debug!(?id, index, %setback, "a block is out of reach");
                    has_heard_all = false;
                }
                Some((_, _, Ok(_))) | None => {}
            }
            reads.extend(untried.find(|&(index, _)| known[index].is_none()).map(read));
        }
        drop(reads);
        if has_heard_all && known.iter().flatten().count() < geometry.data() {
            return Err(TaskError::BeyondRepair);
        }
        let first = known.clone();
        let span = match self.background.compute(id.len as usize, move || decode(id, first)).await {
            // Some block is wrong although its pages match their checksums. The others may outvote it.
            Err(TaskError::BeyondRepair) => {
                let unread = site.holders().filter(|&(index, _)| known[index].is_none());
                for (index, _, block) in join_all(unread.map(read)).await {
                    known[index] = block.ok().or(known[index].take());
                }
                let decoding = move || decode_despite_errors(id, &known);
                let span = self.background.compute(id.len as usize, decoding).await;
                span.ok_or(TaskError::BeyondRepair)?
            }
            decoded => decoded?,
        };
        for (index, at) in faulty {
            let report = ReportDamage { disk: at.disk, block: id.block(index) };
            _ = self.peer(at.node).map(|peer| peer.notify(&report));
        }
        Ok(span)
    }

    /// Gathers a span from the first of `regions` that has it. It is beyond repair only if it is so in each.
    pub async fn gather_any(
        &self,
        id: SpanId,
        regions: Vec<RegionId>,
        lane: Lane,
    ) -> Result<CodedSpan, TaskError> {
        let mut setback = TaskError::BeyondRepair;
        for region in regions {
            match self.gather(id, region, lane).await {
                Ok(span) => return Ok(span),
                Err(TaskError::BeyondRepair | TaskError::NoSite) => {}
                Err(_) => setback = TaskError::TooFewBlocks,
            }
        }
        Err(setback)
    }

    pub async fn gather_abroad(
        &self,
        id: SpanId,
        origin: RegionId,
    ) -> Result<CodedSpan, TaskError> {
        self.gather_any(id, self.other_regions(origin), Lane::Background).await
    }

    /// Every region but this one, with `origin` first.
    pub fn other_regions(&self, origin: RegionId) -> Vec<RegionId> {
        let mut others: Vec<_> = self.client.map().region_ids().collect();
        others.retain(|&region| region != self.region);
        others.sort_by_key(|&region| region != origin);
        others
    }
}

/// Every block of a span from those that are `known`, if they are enough and match its digest.
fn decode(id: SpanId, mut known: Vec<Option<Bytes>>) -> Result<CodedSpan, TaskError> {
    let lost: Vec<_> = (0..id.geometry.data()).filter(|&index| known[index].is_none()).collect();
    if !lost.is_empty() {
        let rebuilt = rebuild(id.geometry, &known, &lost).ok_or(TaskError::TooFewBlocks)?;
        lost.into_iter().zip(rebuilt).for_each(|(index, data)| known[index] = Some(data));
    }
    let padded: Vec<_> = known.into_iter().take(id.geometry.data()).flatten().collect();
    CodedSpan::as_written(id, &padded).map_err(|_| TaskError::BeyondRepair)
}

/// Decodes a span although up to two of the `known` blocks may be wrong, by leaving out each pair.
fn decode_despite_errors(id: SpanId, known: &[Option<Bytes>]) -> Option<CodedSpan> {
    // The last blocks are left out first. They are parity, which a healthy span does not need.
    let pairs = (0..known.len()).rev().flat_map(|a| (0..=a).rev().map(move |b| (a, b)));
    pairs.into_iter().find_map(|(a, b)| {
        let mut trusted = known.to_vec();
        (trusted[a], trusted[b]) = (None, None);
        decode(id, trusted).ok()
    })
}
