//! Finding the files that a restored backup lists, and that were purged after it was made.
//!
//! Their removal was confirmed and their retention ended, so the pass of `reconcile` removes them again. A
//! home that has kept its writes knows which they are, since it has nothing of them. A home that came
//! back with the same backup has their records again, and only the disks can tell. Those are asked only after
//! an operator has vouched for the shard: after a mere reboot, missing blocks are a loss, to be reported.
//!
//! The registry may have come back too, with lists of disks that the blocks have since left. So a span counts as erased
//! only if no other disk has it either, and if its own disks know of no later list.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use tidewater_protocol::block::{BlockServiceError, ConfirmBlock, ListBlocks, SpanId};
use tidewater_protocol::losses::ListLosses;
use tidewater_protocol::read::{GetExtents, GetLayout};
use tidewater_protocol::reconcile::OldVersion;
use tidewater_protocol::registry::ListDisks;
use tidewater_protocol::volume::{DiskAt, Epoch, GetVolumes, Volume};
use tidewater_protocol::{
    FileId, GroupId, NodeKind, RegionId, RegionState, RpcError, Span, Time, VolumeId,
};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use crate::node::Node;

/// How many files are looked for at once. A guess, as for the spans of a save.
const LOOKS_AT_ONCE: usize = 16;

/// How soon a disk that did not answer is asked again. A guess.
const ASK_PERIOD: Duration = Duration::from_secs(1);

/// Looks for the blocks of the files of one page.
pub struct BlockSearch<'a> {
    node: &'a Node,
    /// The time at which the files were listed.
    seen: Time,
    /// From then on, a file is left listed if a disk does not answer.
    deadline: Instant,
    volumes: Mutex<BTreeMap<VolumeId, Volume>>,
    stored: Mutex<BTreeMap<VolumeId, Arc<BTreeSet<SpanId>>>>,
}

impl BlockSearch<'_> {
    pub fn new(node: &Node, seen: Time, deadline: Instant) -> BlockSearch<'_> {
        BlockSearch { node, seen, deadline, volumes: Mutex::default(), stored: Mutex::default() }
    }

    /// Those of `versions` whose blocks have been erased.
    pub async fn erased_among(&self, versions: Vec<OldVersion>) -> Vec<OldVersion> {
        let look = async |version: OldVersion| loop {
            match self.is_erased(&version).await {
                Err(_) if Instant::now() < self.deadline => {
                    sleep(ASK_PERIOD).await;
                    // The disk may have been replaced.
                    self.volumes.lock().await.clear();
                }
                found => return (found == Ok(true)).then_some(version),
            }
        };
        let looks = stream::iter(versions).map(look).buffer_unordered(LOOKS_AT_ONCE);
        looks.filter_map(std::future::ready).collect().await
    }

    /// A purge takes all of a record, so its first span speaks for it. Other files may keep some of a version's records.
    async fn is_erased(&self, version: &OldVersion) -> Result<bool, RpcError> {
        let (seen, mut next) = (self.seen, Some(0));
        let mut records = BTreeMap::from_iter(version.whole.clone());
        while let Some((tail, offset)) = version.tail.zip(next) {
            let call = GetExtents { tail, offset, seen };
            let page =
                self.node.call_leader(tail.id.home().into(), &call).await?.unwrap_or_default();
            next = tail.goes_on_at(&page);
            let stored = page.iter().filter_map(|(_, extent)| extent.record());
            records.extend(stored.map(|(file, stored)| (file, stored.layout.clone())));
        }
        for (file, mut layout) in records {
            if layout.is_none() {
                let call = GetLayout::new(file, seen);
                layout = self.node.call_leader(file.home().into(), &call).await?.ok();
            }
            // No disk has the blocks of a file that was given up with its region either. That is a loss, and stays listed.
            layout.take_if(|it| self.node.map().region_state(it.origin) == RegionState::Retired);
            if let Some(first) = layout.and_then(|it| it.spans.first().copied())
                && self.is_span_erased(file, first).await?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn is_span_erased(&self, file: FileId, first: Span) -> Result<bool, RpcError> {
        let Some(volume) = self.volume(first.volume).await? else { return Ok(false) };
        let span = SpanId::new(file, 0, first, volume.geometry);
        // A stray is erased, and a loss is cleared, only once the span is back on its own disks. So those are asked last too.
        Ok(self.do_all_lack(&volume, span).await?
            && !self.stored_anywhere(&volume).await?.contains(&span)
            && !self.may_be_lost(span, volume.sites.keys().copied().collect()).await?
            && self.do_all_lack(&volume, span).await?)
    }

    /// Whether every disk that is listed for `volume` says that it lacks its block. One that knows a later epoch fails.
    async fn do_all_lack(&self, volume: &Volume, span: SpanId) -> Result<bool, RpcError> {
        let lacks = async |(epoch, index, at): (Epoch, usize, DiskAt)| {
            let call = ConfirmBlock { disk: at.disk, epoch, block: span.block(index) };
            match self.node.call_node(at.node, &call).await? {
                Err(BlockServiceError::Missing) => Ok(true),
                Ok(()) | Err(BlockServiceError::Damaged) => Ok(false),
                Err(_) => Err(RpcError::Busy),
            }
        };
        let mut holders = Vec::new();
        for site in volume.sites.values() {
            holders.extend(site.holders().map(|(index, at)| (site.epoch, index, at)));
        }
        // Nearly every file is there, and then one disk of the nearest region is enough.
        let mut holders = holders.into_iter();
        let first = match holders.next() {
            Some(holder) => lacks(holder).await,
            None => Ok(false),
        };
        if first == Ok(false) {
            return Ok(false);
        }
        let answers = join_all(holders.map(lacks)).await;
        if answers.contains(&Ok(false)) {
            return Ok(false);
        }
        answers.into_iter().chain([first]).try_for_each(|answer| answer.map(drop)).map(|()| true)
    }

    /// The spans of `volume` that any disk has a block of.
    async fn stored_anywhere(&self, volume: &Volume) -> Result<Arc<BTreeSet<SpanId>>, RpcError> {
        let mut known = self.stored.lock().await;
        if let Some(spans) = known.get(&volume.id) {
            return Ok(spans.clone());
        }
        let (map, mut all) = (self.node.map(), Vec::new());
        for &region in volume.sites.keys() {
            let disks = self.node.call_leader(GroupId::Registry, &ListDisks(region)).await?;
            let heard: BTreeSet<_> = disks.iter().map(|it| it.at.node).collect();
            if map.nodes_in(region, NodeKind::Storage).any(|(id, _)| !heard.contains(&id)) {
                return Err(RpcError::Behind);
            }
            // Even a disk of the site may have had another place in it.
            all.extend(disks.iter().map(|it| it.at));
        }
        let lists = stream::iter(all).map(|at| self.spans_on(at, volume.id));
        let spans = Arc::new(lists.buffer_unordered(LOOKS_AT_ONCE).try_concat().await?);
        known.insert(volume.id, Arc::clone(&spans));
        Ok(spans)
    }

    async fn spans_on(&self, at: DiskAt, volume: VolumeId) -> Result<BTreeSet<SpanId>, RpcError> {
        let (mut spans, mut after) = (BTreeSet::new(), None);
        loop {
            let call = ListBlocks { disk: at.disk, volume, after };
            let page = self.node.call_node(at.node, &call).await?.or(Err(RpcError::Busy))?;
            spans.extend(page.blocks.iter().map(|block| block.span));
            after = page.blocks.last().copied();
            if !page.more {
                return Ok(spans);
            }
        }
    }

    /// Disks that were replaced or rolled back lack blocks too. Such a file stays, and `status` reports it.
    async fn may_be_lost(
        &self,
        span: SpanId,
        regions: BTreeSet<RegionId>,
    ) -> Result<bool, RpcError> {
        let list =
            async |region| self.node.call_leader(GroupId::Registry, &ListLosses(region)).await;
        let losses = try_join_all(regions.into_iter().map(list)).await?;
        Ok(losses.into_iter().map(|it| it.value).any(|losses| {
            losses.spans.contains(&span)
                || losses.suspect.get(&span.volume).is_some_and(|it| it.born_from.is_none())
        }))
    }

    /// The volume with its sites in all regions.
    async fn volume(&self, id: VolumeId) -> Result<Option<Volume>, RpcError> {
        let mut volumes = self.volumes.lock().await;
        if !volumes.contains_key(&id) {
            let map = self.node.map();
            let regions =
                map.all_region_ids().filter(|&it| map.region_state(it) != RegionState::Retired);
            let get = async |region| self.node.volumes(&GetVolumes { region, around: id }).await;
            for volume in try_join_all(regions.map(get)).await?.into_iter().flatten() {
                volumes.entry(volume.id).or_insert(volume.clone()).sites.extend(volume.sites);
            }
        }
        Ok(volumes.get(&id).cloned())
    }
}
