//! Finding the files that a restored backup lists, and that were purged after it was made.
//!
//! Their removal was confirmed and their retention ended, so the pass of `reconcile` removes them again. A
//! home that has kept its writes knows which they are, since it has nothing of them. A home that came
//! back with the same backup has their records again, and only the disks can tell. Those are asked only after
//! an operator has vouched for the shard: after a mere reboot, missing blocks are a loss, to be reported.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use futures::{StreamExt, stream};
use tidewater_protocol::block::{BlockServiceError, ConfirmBlock, SpanId};
use tidewater_protocol::losses::ListLosses;
use tidewater_protocol::read::{GetExtents, GetLayout};
use tidewater_protocol::reconcile::OldVersion;
use tidewater_protocol::volume::{DiskAt, Epoch, GetVolumes, Volume};
use tidewater_protocol::{
    FileId, GroupId, Layout, RegionId, RegionState, RpcError, Time, VolumeId,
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
}

impl BlockSearch<'_> {
    pub fn new(node: &Node, seen: Time, deadline: Instant) -> BlockSearch<'_> {
        BlockSearch { node, seen, deadline, volumes: Mutex::default() }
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

    /// A purge takes all of a file, so its first span speaks for it.
    async fn is_erased(&self, version: &OldVersion) -> Result<bool, RpcError> {
        let Some((file, layout)) = self.first_layout(version).await? else { return Ok(false) };
        let Some(&first) = layout.spans.first() else { return Ok(false) };
        let Some(volume) = self.volume(first.volume).await? else { return Ok(false) };
        let span = SpanId::new(file, 0, first, volume.geometry);
        let lacks = async |(index, at): (usize, DiskAt)| {
            let call = ConfirmBlock { disk: at.disk, epoch: Epoch::ANY, block: span.block(index) };
            match self.node.call_node(at.node, &call).await? {
                Err(BlockServiceError::Missing) => Ok(true),
                Ok(()) | Err(BlockServiceError::Damaged) => Ok(false),
                Err(_) => Err(RpcError::Busy),
            }
        };
        // Nearly every file is there, and then one disk of the nearest region is enough.
        let mut holders = volume.sites.values().flat_map(|site| site.holders());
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
        answers.into_iter().chain([first]).try_for_each(|answer| answer.map(drop))?;
        Ok(!self.may_be_lost(span, volume.sites.keys().copied().collect()).await?)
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

    /// The first of the file's parts that has blocks.
    async fn first_layout(
        &self,
        version: &OldVersion,
    ) -> Result<Option<(FileId, Layout)>, RpcError> {
        let (seen, mut first, mut next) = (self.seen, version.whole.clone(), Some(0));
        while let (None, Some(tail), Some(offset)) = (&first, version.tail, next) {
            let call = GetExtents { tail, offset, seen };
            let page =
                self.node.call_leader(tail.id.home().into(), &call).await?.unwrap_or_default();
            next = tail.goes_on_at(&page);
            let record = page.iter().find_map(|(_, extent)| extent.record());
            first = record.map(|(file, stored)| (file, stored.layout.clone()));
        }
        let Some((file, repeated)) = first else { return Ok(None) };
        let layout = match repeated {
            None => {
                self.node.call_leader(file.home().into(), &GetLayout { file, seen }).await?.ok()
            }
            repeated => repeated,
        };
        Ok(layout.map(|layout| (file, layout)))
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
