//! Reading a whole span from the disks of one region.
//!
//! A user's reader asks for more blocks when one is slow. This never does: across a long link all are
//! slow, and each further block is paid for. It also reads from successors, which readers leave alone.

use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidewater_blocks::{Block, CodedSpan, rebuild};
use tidewater_client::contents::BlockError;
use tidewater_protocol::block::{BlockId, Refusal, ReportDamage, SpanId};
use tidewater_protocol::volume::{DiskAt, Epoch};
use tidewater_protocol::{Failure, NodeId, NodeKind, RegionId};
use tokio::time::sleep;

use crate::keeper::{Keeper, Setback};
use crate::mirror::POLL_PERIOD;

/// A node that is too busy for a block is asked again this often, this many times.
const BUSY_PAUSE: Duration = Duration::from_millis(100);
const BUSY_ATTEMPTS: usize = 50;

/// Whom a read is for, which decides the connections that it takes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Lane {
    /// A reader is waiting, and must not queue behind the backlog.
    Urgent,
    /// Nobody is.
    Background,
}

impl Keeper {
    /// Reads as few blocks of a span as give all of them, data before parity, and checks the span.
    pub async fn gather(
        &self,
        id: SpanId,
        from: RegionId,
        lane: Lane,
    ) -> Result<CodedSpan, Setback> {
        let (geometry, site) = self.mirror.site(id.volume, from)?;
        if geometry != id.geometry {
            return Err(Refusal::Invalid.into());
        }
        let read = |(index, at)| async move {
            (index, at, self.read_block(at, id.block(index), lane).await)
        };
        let mut untried = site.holders();
        let mut reads: FuturesUnordered<_> =
            untried.by_ref().take(geometry.data()).map(read).collect();
        let (mut known, mut faulty) = (vec![None; geometry.width()], Vec::new());
        let mut has_heard_all = true;
        while let Some((index, at, result)) = reads.next().await {
            match result {
                Ok(block) if known[index].is_none() => {
                    known[index] = Some(block.data().clone());
                    continue;
                }
                Err(Setback::Disk(Refusal::Missing | Refusal::Damaged)) => faulty.push((index, at)),
                Err(setback) => {
                    tracing::debug!(?id, index, %setback, "a block is out of reach");
                    has_heard_all = false;
                }
                Ok(_) => {}
            }
            reads.extend(untried.find(|&(index, _)| known[index].is_none()).map(read));
        }
        if has_heard_all && known.iter().flatten().count() < geometry.data() {
            return Err(Setback::BeyondRepair);
        }
        let span = self.background.compute(id.len as usize, move || decode(id, known)).await?;
        for (index, at) in faulty {
            let report = ReportDamage { disk: at.disk, block: id.block(index) };
            _ = self.peer(at.node).map(|peer| peer.notify(&report));
        }
        Ok(span)
    }

    /// Gathers a span from the first of `regions` that has it.
    pub async fn gather_any(
        &self,
        id: SpanId,
        regions: Vec<RegionId>,
        lane: Lane,
    ) -> Result<CodedSpan, Setback> {
        for region in regions {
            if let Ok(span) = self.gather(id, region, lane).await {
                return Ok(span);
            }
        }
        Err(Setback::TooFewBlocks)
    }

    pub async fn gather_abroad(&self, id: SpanId, origin: RegionId) -> Result<CodedSpan, Setback> {
        self.gather_any(id, self.other_regions(origin), Lane::Background).await
    }

    /// Every region but this one, with `origin` first.
    pub fn other_regions(&self, origin: RegionId) -> Vec<RegionId> {
        let mut others: Vec<_> = self.client.map().region_ids().collect();
        others.retain(|&region| region != self.region);
        others.sort_by_key(|&region| region != origin);
        others
    }

    /// Reads one whole block, and checks its pages.
    pub async fn read_block(
        &self,
        at: DiskAt,
        block: BlockId,
        lane: Lane,
    ) -> Result<Block, Setback> {
        let io = if lane == Lane::Urgent { &self.urgent } else { &self.background };
        let map = self.client.map();
        self.patiently(at, || io.read_block(&map, at, block)).await
    }

    /// Stores a block that a disk lacks.
    pub async fn write_block(
        &self,
        at: DiskAt,
        epoch: Epoch,
        block: &Block,
    ) -> Result<(), Setback> {
        let map = self.client.map();
        self.patiently(at, || self.background.write_block(&map, at, epoch, block)).await
    }

    /// Stores a block in place of a wrong one.
    pub async fn replace_block(&self, at: DiskAt, block: &Block) -> Result<(), Setback> {
        let map = self.client.map();
        self.patiently(at, || self.background.replace_block(&map, at, Epoch::ANY, block)).await
    }

    /// Makes a call about a block unless its node is silent, and again while that is busy.
    async fn patiently<T, F>(&self, at: DiskAt, call: impl Fn() -> F) -> Result<T, Setback>
    where
        F: Future<Output = Result<T, BlockError>>,
    {
        for _ in 0..BUSY_ATTEMPTS {
            self.require_heard(at.node)?;
            let answer = tokio::select! {
                biased;
                answer = call() => answer,
                () = self.until_lost(at.node) => Err(Failure::Lost.into()),
            };
            match answer {
                Ok(reply) => return Ok(reply),
                Err(BlockError::Refused(refusal)) => return Err(refusal.into()),
                Err(BlockError::Failed(Failure::Busy)) => sleep(BUSY_PAUSE).await,
                Err(BlockError::Failed(failure)) => return Err(failure.into()),
            }
        }
        Err(Failure::Busy.into())
    }

    /// Waits until the registry's word is enough to give up on a node. One far away may only have had
    /// its heartbeats crowded out by the copying, so most of its region must be silent with it.
    async fn until_lost(&self, node: NodeId) {
        loop {
            sleep(POLL_PERIOD).await;
            let map = self.client.map();
            if let Some(region) = map.nodes.get(&node).map(|node| node.region)
                && self.mirror.is_silent(node)
            {
                let nodes = || map.nodes_in(region, NodeKind::Storage);
                let silent = nodes().filter(|&(id, _)| self.mirror.is_silent(id)).count();
                if region == self.region || 2 * silent > nodes().count() {
                    return;
                }
            }
        }
    }
}

/// Every block of a span from those that are `known`, if they are enough and match its checksum.
pub fn decode(id: SpanId, mut known: Vec<Option<Bytes>>) -> Result<CodedSpan, Setback> {
    let lost: Vec<_> = (0..id.geometry.data()).filter(|&index| known[index].is_none()).collect();
    if !lost.is_empty() {
        let rebuilt = rebuild(id.geometry, &known, &lost).ok_or(Setback::TooFewBlocks)?;
        lost.into_iter().zip(rebuilt).for_each(|(index, data)| known[index] = Some(data));
    }
    let mut left = id.len as usize;
    let unpadded = |mut data: Bytes| {
        data.truncate(left);
        left -= data.len();
        data
    };
    let data = known.into_iter().take(id.geometry.data()).flatten();
    Ok(CodedSpan::again(id, &data.map(unpadded).collect::<Vec<_>>())?)
}
