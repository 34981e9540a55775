//! Reading a whole span from the disks of one region.
//!
//! A user's reader asks for more blocks when one is slow. This never does: across a long link all are
//! slow, and each further block is paid for. It also reads from successors, which readers leave alone.

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidewater_blocks::{CodedSpan, rebuild};
use tidewater_protocol::RegionId;
use tidewater_protocol::block::{Refusal, ReportDamage, SpanId};

use crate::calls::Lane;
use crate::keeper::{Keeper, Setback};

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
}

/// Every block of a span from those that are `known`, if they are enough and match its checksum.
pub fn decode(id: SpanId, mut known: Vec<Option<Bytes>>) -> Result<CodedSpan, Setback> {
    let lost: Vec<_> = (0..id.geometry.data()).filter(|&index| known[index].is_none()).collect();
    if !lost.is_empty() {
        let rebuilt = rebuild(id.geometry, &known, &lost).ok_or(Setback::TooFewBlocks)?;
        lost.into_iter().zip(rebuilt).for_each(|(index, data)| known[index] = Some(data));
    }
    let padded: Vec<_> = known.into_iter().take(id.geometry.data()).flatten().collect();
    CodedSpan::from_data_blocks(id, &padded).map_err(|_| Setback::BeyondRepair)
}
