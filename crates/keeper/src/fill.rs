//! Giving one of this node's disks every block that it should hold of one volume.
//!
//! What it should hold is the union of what the volume's disks do hold. The shards cannot say, since
//! they know nothing of a file that is still open, whose writer has been promised its blocks.

use std::collections::BTreeMap;

use futures::{StreamExt, stream};
use tidewater_blocks::Block;
use tidewater_protocol::block::{BlockId, Refusal, SpanId};
use tidewater_protocol::upkeep::Fates;
use tidewater_protocol::volume::{DiskAt, Epoch, Site};
use tidewater_protocol::{FileId, Layout, RegionId, ShardId};

use crate::gather::Lane;
use crate::inventory::Inventory;
use crate::keeper::{Keeper, Place, Setback};

/// How many blocks of one volume are restored at once.
const BLOCKS_AT_ONCE: usize = 8;

/// The most files in one call about their fates. A file's layout can take most of a megabyte.
const FATES_AT_ONCE: usize = 128;

/// How many such calls are made at once.
const FATE_CALLS_AT_ONCE: usize = 16;

/// What the disks of this region said of one span.
struct Sighting {
    /// How many of the other listed disks hold their block of it.
    held: usize,
    /// How many of them answered.
    asked: usize,
    /// The disk that is being relieved, if it holds the very block that is wanted.
    twin: Option<DiskAt>,
}

impl Keeper {
    /// Restores whatever the disk in `place` lacks of what is in `inventory`, which includes it.
    /// What can be restored is, even if something else cannot.
    pub async fn fill(
        &self,
        place: Place,
        site: &Site,
        inventory: &mut Inventory,
    ) -> Result<(), Setback> {
        let own = DiskAt { node: self.node, disk: place.disk };
        let is_peer = |at: &DiskAt| *at != own && site.disks.contains(at);
        let mut outcome = Ok(());
        while let Some(page) = inventory.next(self).await {
            if !inventory.has_heard(own) {
                return Err(Refusal::Broken.into());
            }
            let asked = inventory.disks.iter().filter(|(_, at)| is_peer(at)).count();
            let lacking = page.into_iter().filter(|(_, holders)| !holders.contains(&own));
            let mut lacking: Vec<_> = lacking
                .map(|(span, holders)| {
                    let held = holders.iter().filter(|at| is_peer(at)).count();
                    let twin = holders.into_iter().find(|&at| at == site.disks[place.index]);
                    (span, Sighting { held, asked, twin })
                })
                .collect();
            if site.disks[place.index] == own {
                self.drop_excused(&mut lacking).await;
            }
            let restore = |(span, seen): (SpanId, Sighting)| self.restore(place, span, seen);
            let results = stream::iter(lacking).map(restore).buffer_unordered(BLOCKS_AT_ONCE);
            outcome = results.fold(outcome, async |outcome, result| outcome.and(result)).await;
        }
        outcome
    }

    /// Leaves out the spans that a listed disk has good reason to lack.
    async fn drop_excused(&self, lacking: &mut Vec<(SpanId, Sighting)>) {
        // What is young, and only in other regions, is most likely still in the backlog.
        let young_from = self.client.now() - self.client.map().care.scrub_period;
        lacking.retain(|(span, seen)| seen.held > 0 || span.file.born() < young_from);
        // The disk may have reaped a block before its peers have. If it took that back, they would go
        // on restoring it to each other for ever.
        if let Ok(dead) = self.dead_spans(lacking.iter().map(|&(span, _)| span).collect()).await {
            lacking.retain(|(span, _)| !dead.contains(span));
        }
    }

    /// Restores one block, or finds that nobody can want it.
    async fn restore(&self, place: Place, span: SpanId, seen: Sighting) -> Result<(), Setback> {
        let block = span.block(place.index);
        let worth_reading = seen.twin.is_some() || seen.held >= span.geometry.data();
        let nearby = match worth_reading {
            true => self.mend(place, span, self.read_nearby(block, seen.twin)).await,
            false => Err(Setback::TooFewBlocks),
        };
        let Err(setback) = nearby else { return Ok(()) };
        let origin = match self.records(vec![span.file]).await?.get(&span.file) {
            Some(layout) if names(layout, span) => layout.origin,
            // Its writer went on in another volume.
            Some(_) => return Ok(()),
            // A span that a writer was promised is on every disk. One that is not was cut short, or
            // is being erased. Any other may yet be saved, so it is not given up.
            None if seen.held < seen.asked || seen.held == 0 => return Ok(()),
            // But no other region has it yet, so once every disk has answered, waiting cannot help.
            None if setback == Setback::BeyondRepair => {
                tracing::warn!(?span, "a span of a file that was never saved is beyond repair");
                return Ok(());
            }
            None => return Err(Setback::TooFewBlocks),
        };
        // The courier restores the span for every disk that lacks it, with one crossing of the link.
        _ = self.send_for(span, origin).await;
        if self.on_disk(place.disk, move |disk| disk.confirm(block, Epoch::ANY)).await.is_ok() {
            return Ok(());
        }
        self.mend_from_abroad(place, span, origin).await
    }

    /// The last resort, for a block of a saved file that this region could not rebuild.
    pub async fn mend_from_abroad(
        &self,
        place: Place,
        span: SpanId,
        origin: RegionId,
    ) -> Result<(), Setback> {
        let mended =
            self.mend(place, span, self.read_abroad(span.block(place.index), origin)).await;
        self.mending.lock().failed_repairs += u64::from(mended.is_err());
        mended
    }

    /// Stores the block that `read` gives, behind users unless one more failure would lose data.
    pub async fn mend(
        &self,
        place: Place,
        span: SpanId,
        read: impl Future<Output = Result<Block, Setback>>,
    ) -> Result<(), Setback> {
        let work = async {
            let block = read.await?;
            self.on_disk(place.disk, move |disk| disk.replace(&block, Epoch::ANY)).await?;
            let mut mending = self.mending.lock();
            mending.restored_blocks += 1;
            mending.restored_bytes += span.block_bytes() as u64;
            Ok(())
        };
        let (geometry, site) = self.mirror.site(place.volume, self.region)?;
        match self.margin(geometry, &site) {
            ..=0 => self.pace.at_once(span, work).await,
            _ => self.pace.behind_users(place.disk, span, work).await,
        }
    }

    /// Copies a block from its `twin`, or failing that rebuilds it from the rest of its span.
    pub async fn read_nearby(
        &self,
        block: BlockId,
        twin: Option<DiskAt>,
    ) -> Result<Block, Setback> {
        if let Some(twin) = twin
            && let Ok(copy) = self.read_block(twin, block, Lane::Background).await
        {
            return Ok(copy);
        }
        let span = self.gather(block.span, self.region, Lane::Background).await?;
        Ok(span.blocks()[usize::from(block.index)].clone())
    }

    pub async fn read_abroad(&self, block: BlockId, origin: RegionId) -> Result<Block, Setback> {
        let span = self.gather_abroad(block.span, origin).await?;
        Ok(span.blocks()[usize::from(block.index)].clone())
    }

    /// Where a span's file was written, if that file's record names the span.
    pub async fn origin_if_saved(&self, span: SpanId) -> Result<Option<RegionId>, Setback> {
        let records = self.records(vec![span.file]).await?;
        Ok(records.get(&span.file).filter(|layout| names(layout, span)).map(|layout| layout.origin))
    }

    /// The layouts of those of `files` that have a record, as far as this region knows.
    pub async fn records(&self, files: Vec<FileId>) -> Result<BTreeMap<FileId, Layout>, Setback> {
        let ask = |(shard, files): (ShardId, Vec<FileId>)| async move {
            let call = Fates { shard, files };
            let fates = self.client.call_replica(shard.into(), &call).await;
            fates.map(|fates| call.files.into_iter().zip(fates))
        };
        let mut replies =
            stream::iter(self.by_home(files)).map(ask).buffer_unordered(FATE_CALLS_AT_ONCE);
        let mut records = BTreeMap::new();
        while let Some(fates) = replies.next().await {
            records.extend(fates?.filter_map(|(file, layout)| Some((file, layout?))));
        }
        Ok(records)
    }

    /// Sorts files into batches by their home shards. One whose id names no shard is left out.
    pub fn by_home(&self, mut files: Vec<FileId>) -> Vec<(ShardId, Vec<FileId>)> {
        let shards = self.client.map().shards;
        files.retain(|file| shards.contains(file.home()));
        files.sort_unstable_by_key(|&file| (file.home(), file));
        files.dedup();
        let homes = files.chunk_by(|a, b| a.home() == b.home());
        let batches = homes.flat_map(|files| files.chunks(FATES_AT_ONCE));
        batches.map(|files| (files[0].home(), files.to_vec())).collect()
    }
}

/// Whether `span` is the one that `layout` has in its place.
pub fn names(layout: &Layout, span: SpanId) -> bool {
    layout.spans.get(span.number as usize) == Some(&span.span())
}
