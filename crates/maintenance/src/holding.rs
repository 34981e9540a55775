//! What a region's disks hold of one span, and giving them what they lack.

use futures::future::{join_all, pending};
use tidewater_blocks::CodedSpan;
use tidewater_protocol::block::{BlockId, BlockServiceError, ConfirmBlock, SpanId};
use tidewater_protocol::volume::{DiskAt, Epoch};
use tidewater_protocol::{NodeId, RegionId, RpcError};
use tokio::time::sleep;

use crate::mirror::POLL_PERIOD;
use crate::worker::{Maintenance, TaskError};

/// How often a span is offered to the disks while they say that its volume has changed.
const STORE_ATTEMPTS: usize = 4;

/// What the disks of a site say of one span.
#[derive(Default)]
pub struct SpanPresence {
    /// The epoch under which they were asked.
    epoch: Epoch,
    /// How many hold their block.
    present: usize,
    /// Those that do not, and could take it.
    lacking: Vec<(usize, DiskAt)>,
    /// How many do not answer, or are full.
    unable: usize,
    /// Whether this node cannot connect to one of those, though the registry hears it. Another node may.
    pub is_cut_off: bool,
}

impl SpanPresence {
    pub fn is_whole(&self) -> bool {
        self.lacking.is_empty() && self.unable == 0
    }

    /// Whether the disks that answer hold enough blocks to give the span.
    pub fn is_readable(&self, id: SpanId) -> bool {
        self.present >= id.geometry.data()
    }

    /// Whether that may be so once all disks answer.
    pub fn may_be_readable(&self, id: SpanId) -> bool {
        self.present + self.unable >= id.geometry.data()
    }

    /// Whether a disk that should hold this block of the span says that it does not.
    pub fn lacks(&self, block: BlockId) -> bool {
        self.lacking.iter().any(|&(index, _)| index == usize::from(block.index))
    }

    /// Whether no disk is known to hold a block of it.
    pub fn has_none(&self) -> bool {
        self.present == 0
    }

    pub fn has_heard_all(&self) -> bool {
        self.unable == 0
    }

    /// Blocks that are too few to be read are not worth it: they would have to cross the link again.
    pub fn is_worth_filling(&self, id: SpanId) -> bool {
        !self.lacking.is_empty() && self.present + self.lacking.len() >= id.geometry.data()
    }
}

impl Maintenance {
    /// Asks each of a region's disks whether it holds its block.
    pub async fn holding(&self, id: SpanId, region: RegionId) -> SpanPresence {
        self.holding_until(id, region, |_| pending()).await
    }

    /// The same, but disks that have not answered when `time_is_up` for their node count as unable to.
    pub async fn holding_until<F: Future<Output = ()>>(
        &self,
        id: SpanId,
        region: RegionId,
        time_is_up: impl Fn(NodeId) -> F,
    ) -> SpanPresence {
        let Ok((_, site)) = self.mirror.site(id.volume, region) else {
            return SpanPresence { unable: id.geometry.width(), ..SpanPresence::default() };
        };
        // Blocks that are only to be read are good under any epoch.
        let epoch = if region == self.region { site.epoch } else { Epoch::ANY };
        let time_is_up = &time_is_up;
        let confirm = |(index, at): (usize, DiskAt)| async move {
            let call = ConfirmBlock { disk: at.disk, epoch, block: id.block(index) };
            tokio::select! {
                biased;
                confirmed = self.ask(at.node, call) => (index, at, confirmed),
                () = time_is_up(at.node) => (index, at, Err(RpcError::Lost.into())),
            }
        };
        let mut holding = SpanPresence { epoch, ..SpanPresence::default() };
        for (index, at, confirmed) in join_all(site.holders().map(confirm)).await {
            match confirmed {
                Ok(()) => holding.present += 1,
                Err(TaskError::Disk(BlockServiceError::Missing)) => {
                    holding.lacking.push((index, at))
                }
                Err(failure) => {
                    holding.unable += 1;
                    holding.is_cut_off |=
                        failure == RpcError::Unreachable.into() && !self.mirror.is_silent(at.node);
                }
            }
        }
        holding
    }

    /// How many of a span's disks in `region` are on nodes that the registry hears.
    pub fn heard_holders(&self, id: SpanId, region: RegionId) -> usize {
        let Ok((_, site)) = self.mirror.site(id.volume, region) else { return 0 };
        site.holders().filter(|(_, at)| !self.mirror.is_silent(at.node)).count()
    }

    /// The regions to read a span from, the best first. There are none if none seems to have it.
    /// Disks abroad are waited for until `give_up` ends.
    pub async fn sources<F: Future<Output = ()>>(
        &self,
        id: SpanId,
        origin: RegionId,
        here: &SpanPresence,
        give_up: impl Fn(NodeId) -> F,
    ) -> Vec<RegionId> {
        let (needed, mut regions) = (id.geometry.data(), self.other_regions(origin));
        if here.present >= needed {
            regions.insert(0, self.region);
            return regions;
        }
        while let Some(&region) = regions.first() {
            let mut likely = self.heard_holders(id, region);
            if region != origin {
                // A disk that others hear may be out of the reach of this node alone.
                let holding = self.holding_until(id, region, &give_up).await;
                likely = likely.saturating_sub(holding.lacking.len()).max(holding.present);
            }
            if likely >= needed {
                break;
            }
            regions.remove(0);
        }
        regions
    }

    /// Writes the blocks that are lacking. Returns whether all are then held under one epoch.
    pub async fn store(&self, span: &CodedSpan, mut holding: SpanPresence) -> bool {
        for _ in 0..STORE_ATTEMPTS {
            let write = |&(index, at): &(usize, DiskAt)| {
                self.write_block(at, holding.epoch, &span.blocks()[index])
            };
            let written = join_all(holding.lacking.iter().map(write)).await;
            if !written.contains(&Err(BlockServiceError::StaleEpoch.into())) {
                return holding.unable == 0 && written.iter().all(Result::is_ok);
            }
            sleep(POLL_PERIOD).await;
            holding = self.holding(span.id(), self.region).await;
        }
        false
    }
}
