//! Writing one block of this node again: from its twin, from the rest of its span, or from another region.

use std::sync::Arc;
use std::time::Duration;

use tidewater_blocks::Block;
use tidewater_protocol::block::{BlockId, BlockServiceError, SpanId};
use tidewater_protocol::losses::{Losses, ReportLosses};
use tidewater_protocol::volume::{DiskAt, Epoch};
use tidewater_protocol::{DiskId, RegionId};
use tokio::time::sleep;

use crate::calls::Lane;
use crate::worker::{Maintenance, Place, TaskError};

/// How often failed mends are reported. It is as often as losses are followed up.
const REPORT_PERIOD: Duration = Duration::from_secs(1);

impl Maintenance {
    /// Mends the blocks that readers have reported, for good.
    pub async fn mend_reported(self: Arc<Self>) {
        self.mirror.caught_up().await;
        loop {
            let (disk, block) = self.storage.next_damaged().await;
            if let Err(setback) = self.mend_block(disk, block).await {
                tracing::debug!(?block, %setback, "a reported block was not mended");
            }
        }
    }

    /// Has the registry list the spans whose mends have failed as incomplete, for good. Their volumes then count as
    /// degraded, and the region's node for losses tries them again until they are whole.
    pub async fn report_unmended(self: Arc<Self>) {
        loop {
            sleep(REPORT_PERIOD).await;
            let spans = self.unmended.lock().clone();
            // A file that has yet to be copied to this region lacks nothing here.
            let Ok(saved) = self.records_if(spans.iter().map(|it| it.file).collect(), true).await
            else {
                continue;
            };
            let mut report = ReportLosses::new(self.region);
            // Following up a file that is still open would fence it.
            let is_saved = |span: &&SpanId| saved.get(&span.file).is_some_and(|it| span.is_in(it));
            report.incomplete.extend(spans.iter().filter(is_saved));
            if self.report_losses(&report).await.is_ok() {
                self.unmended.lock().retain(|span| !spans.contains(span));
            }
        }
    }

    pub fn note_unmended(&self, span: SpanId) {
        // A report may name any geometry, and a file's record does not say which is right.
        let is_real =
            self.mirror.site(span.volume, self.region).is_ok_and(|it| it.0 == span.geometry);
        let mut unmended = self.unmended.lock();
        if is_real && unmended.len() < Losses::MAX_SPANS {
            unmended.insert(span);
        }
    }

    /// Writes a block again that is damaged or missing on a disk that ought to hold it.
    pub async fn mend_block(&self, disk: DiskId, block: BlockId) -> Result<(), TaskError> {
        self.try_to_mend(disk, block).await.inspect_err(|_| self.note_unmended(block.span))
    }

    async fn try_to_mend(&self, disk: DiskId, block: BlockId) -> Result<(), TaskError> {
        let (span, index) = (block.span, usize::from(block.index));
        let (_, site) = self.mirror.site(span.volume, self.region)?;
        if site.disks.get(index).is_none_or(|at| at.disk != disk) {
            return Ok(());
        }
        let place = Place { volume: span.volume, index, disk };
        let Err(nearby) = self.mend_from_nearby(place, span, None).await else { return Ok(()) };
        let origin = self.origin_if_saved(span).await?.ok_or(TaskError::TooFewBlocks)?;
        let is_awaited = origin != self.region && !self.was_copied(span.file).await?;
        // Readers report the blocks that a courier is just storing. One that is there by now need not be damaged.
        match self.on_disk(disk, move |disk| disk.scrub(block)).await {
            Ok(_) => return Ok(()),
            Err(TaskError::Disk(BlockServiceError::Damaged)) => {}
            // A block that is merely missing may not have arrived yet, and is the courier's to bring.
            Err(setback) if is_awaited => return Err(setback),
            Err(_) => {}
        }
        match self.mend_from_abroad(place, span, origin).await {
            Err(abroad) if nearby.is_unreadable() && abroad.is_unreadable() => {
                self.report_lost(span).await
            }
            mended => mended,
        }
    }

    /// Reports one span of a saved file that can be read nowhere.
    pub async fn report_lost(&self, span: SpanId) -> Result<(), TaskError> {
        let mut report = ReportLosses::new(self.region);
        report.add_lost(span);
        self.report_losses(&report).await
    }

    /// Copies a block from its `twin`, or failing that rebuilds it from the rest of its span.
    pub async fn mend_from_nearby(
        &self,
        place: Place,
        span: SpanId,
        twin: Option<DiskAt>,
    ) -> Result<(), TaskError> {
        let yields = self.client.map().care.spinning_disks && self.can_wait(place)?;
        let lane = if yields { Lane::BehindUsers } else { Lane::Background };
        let read = async {
            let mut twin_setback = None;
            if let Some(twin) = twin {
                match self.read_authentic(twin, span.block(place.index), lane).await {
                    Ok(copy) => return Ok(copy),
                    Err(TaskError::Disk(
                        BlockServiceError::Missing | BlockServiceError::Damaged,
                    )) => {}
                    // The twin may still have the block, so the span does not count as unreadable.
                    Err(setback) => twin_setback = Some(setback),
                }
            }
            let gathered = self.gather(span, self.region, lane).await;
            Ok(gathered.map_err(|it| twin_setback.unwrap_or(it))?.blocks()[place.index].clone())
        };
        self.mend(place, span, read).await
    }

    /// The last resort, for a block of a saved file that this region could not rebuild.
    pub async fn mend_from_abroad(
        &self,
        place: Place,
        span: SpanId,
        origin: RegionId,
    ) -> Result<(), TaskError> {
        let read =
            async { Ok(self.gather_abroad(span, origin).await?.blocks()[place.index].clone()) };
        let mended = self.mend(place, span, read).await;
        self.mending.lock().failed_repairs += u64::from(mended.is_err());
        mended
    }

    /// Stores the block that `read` gives, behind users unless one more failure would lose data.
    async fn mend(
        &self,
        place: Place,
        span: SpanId,
        read: impl Future<Output = Result<Block, TaskError>>,
    ) -> Result<(), TaskError> {
        let work = async {
            let block = read.await?;
            self.on_disk(place.disk, move |disk| disk.replace(&block, Epoch::ANY)).await?;
            self.storage.note_stored(place.disk, span.block(place.index));
            let mut mending = self.mending.lock();
            mending.restored_blocks += 1;
            mending.restored_bytes += span.block_bytes() as u64;
            Ok(())
        };
        match self.can_wait(place)? {
            true => self.pace.behind_users(place.disk, span, work).await,
            false => self.pace.at_once(span, work).await,
        }
    }

    fn can_wait(&self, place: Place) -> Result<bool, TaskError> {
        let (geometry, site) = self.mirror.site(place.volume, self.region)?;
        Ok(self.margin(geometry, &site) > 0)
    }
}
