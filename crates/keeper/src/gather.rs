//! Reading a whole span from the disks of one region, and writing its blocks.
//!
//! A user's reader asks for more blocks when one is slow. This never does: across a long link all are
//! slow, and each further block is paid for.

use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidewater_blocks::{Block, CodedSpan, rebuild};
use tidewater_protocol::block::{BlockId, ReadBlock, Refusal, ReportDamage, SpanId, WriteBlock};
use tidewater_protocol::volume::{DiskAt, Epoch};
use tidewater_protocol::{Failure, NodeKind, RegionId};
use tokio::time::sleep;

use crate::keeper::{Keeper, Setback};

/// One TCP stream cannot fill a long link, so a node spreads its reads over about this many.
const STREAMS_TO_A_REGION: usize = 32;
const MAX_STREAMS_TO_A_NODE: usize = 8;

/// A node that is too busy to send a block is asked again this often, this many times.
const BUSY_PAUSE: Duration = Duration::from_millis(100);
const BUSY_ATTEMPTS: usize = 50;

/// Checksums and parity for less than this are computed without leaving the runtime's thread.
const INLINE_BYTES: usize = 256 << 10;

/// Which connection to a node blocks travel on. Small calls have lane 0 to themselves.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Lane {
    /// A reader is waiting, and must not queue behind the backlog.
    Urgent,
    /// Work within the region.
    Local,
    /// The backlog from a region with this many storage nodes.
    Backlog(usize),
}

impl Lane {
    fn number(self, random: u64) -> u8 {
        match self {
            Lane::Urgent => 1,
            Lane::Local => 2,
            Lane::Backlog(nodes) => {
                let streams = (STREAMS_TO_A_REGION / nodes.max(1)).clamp(1, MAX_STREAMS_TO_A_NODE);
                3 + (random % streams as u64) as u8
            }
        }
    }
}

impl Keeper {
    /// The lane for background reads from `region`.
    pub fn lane_to(&self, region: RegionId) -> Lane {
        if region == self.region {
            return Lane::Local;
        }
        Lane::Backlog(self.client.map().nodes_in(region, NodeKind::Storage).count())
    }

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
        while let Some((index, at, result)) = reads.next().await {
            match result {
                Ok(block) if known[index].is_none() => {
                    known[index] = Some(block.data().clone());
                    continue;
                }
                Err(Setback::Disk(Refusal::Missing | Refusal::Damaged)) => faulty.push((index, at)),
                _ => {}
            }
            reads.extend(untried.find(|&(index, _)| known[index].is_none()).map(read));
        }
        let span = self.compute(id.len as usize, move || decode(id, known)).await?;
        for (index, at) in faulty {
            let report = ReportDamage { disk: at.disk, block: id.block(index) };
            _ = self.peer(at.node).map(|peer| peer.notify(&report));
        }
        Ok(span)
    }

    /// Gathers a span from the first other region that has it.
    pub async fn gather_abroad(&self, id: SpanId, origin: RegionId) -> Result<CodedSpan, Setback> {
        for region in self.other_regions(origin) {
            if let Ok(span) = self.gather(id, region, self.lane_to(region)).await {
                return Ok(span);
            }
        }
        Err(Setback::TooFewBlocks)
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
        let call = ReadBlock { disk: at.disk, block, pages: block.span.pages() };
        for _ in 0..BUSY_ATTEMPTS {
            let peer = self.peer(at.node)?.lane(lane.number(self.client.env().random()));
            match peer.call_with(&call, Bytes::new()).await {
                Err(Failure::Busy) => sleep(BUSY_PAUSE).await,
                reply => {
                    let (sums, data) = reply?;
                    return Ok(self
                        .compute(data.len(), move || Block::check(block, sums?, data))
                        .await?);
                }
            }
        }
        Err(Failure::Busy.into())
    }

    /// Stores a block on a disk of this region, by the call that `how` makes of a [`WriteBlock`].
    pub async fn store_block<C: tidewater_protocol::Call<Reply = Result<(), Refusal>>>(
        &self,
        at: DiskAt,
        epoch: Epoch,
        block: &Block,
        how: fn(WriteBlock) -> C,
    ) -> Result<(), Setback> {
        let call =
            how(WriteBlock { disk: at.disk, epoch, block: block.id(), sums: block.sums().clone() });
        for _ in 0..BUSY_ATTEMPTS {
            let peer = self.peer(at.node)?.lane(Lane::Local.number(0));
            match peer.call_with(&call, block.data().clone()).await {
                Err(Failure::Busy) => sleep(BUSY_PAUSE).await,
                reply => return Ok(reply?.0?),
            }
        }
        Err(Failure::Busy.into())
    }

    /// Runs `work` over that many bytes, on another thread if they are many.
    pub async fn compute<T: Send + 'static>(
        &self,
        bytes: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if bytes < INLINE_BYTES { work() } else { self.client.env().blocking(work).await }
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
