//! Giving one of this node's disks every block that it should hold of one volume.
//!
//! What it should hold is the union of what the volume's disks do hold. The shards cannot say, since
//! they know nothing of a file that is still open, whose writer has been promised its blocks.
//!
//! A span that cannot be read holds up no other. It is left as a gap, which the caller reports.

use futures::{StreamExt, stream};
use tidewater_protocol::block::{BlockServiceError, SpanId};
use tidewater_protocol::losses::ReportLosses;
use tidewater_protocol::volume::{DiskAt, Epoch, Site};

use crate::inventory::Inventory;
use crate::worker::{Maintenance, Place, TaskError};

/// How many blocks of one volume are restored at once.
const BLOCKS_AT_ONCE: usize = 8;

/// What the disks of this region said of one span.
struct Sighting {
    /// How many of the other listed disks hold their block of it.
    held: usize,
    /// How many of them answered.
    asked: usize,
    /// The disk that is being relieved, if it holds the very block that is wanted.
    twin: Option<DiskAt>,
}

/// A block that could not be restored, because its span cannot be read.
enum Gap {
    /// Of a saved file.
    Lost(SpanId),
    /// Of a file that may yet be saved. Some of its disks do not answer, and may return.
    Unsaved,
}

/// What a disk still lacks after it was filled.
pub struct Gaps {
    /// The spans of saved files, ready to be reported.
    pub losses: ReportLosses,
    /// Whether it lacks any of a file that may yet be saved. The registry keeps no list of those.
    pub any_unsaved: bool,
}

impl Maintenance {
    /// Restores whatever the disk in `place` lacks of what is in `inventory`, which includes it.
    /// What can be restored is, even if something else cannot. An error means that this node or the
    /// metadata nodes were at fault, and that it should all be tried again.
    pub async fn fill(
        &self,
        place: Place,
        site: &Site,
        inventory: &mut Inventory,
    ) -> Result<Gaps, TaskError> {
        let own = DiskAt { node: self.node, disk: place.disk };
        let is_peer = |at: &DiskAt| *at != own && site.disks.contains(at);
        let mut gaps = Gaps { losses: ReportLosses::new(self.region), any_unsaved: false };
        let mut outcome = Ok(());
        while let Some(page) = inventory.next(self).await {
            if !inventory.has_heard(own) {
                return Err(BlockServiceError::Broken.into());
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
            outcome = self.drop_foreign(&mut lacking).await.and(outcome);
            let restore = |(span, seen): (SpanId, Sighting)| async move {
                let restored = self.restore(place, span, seen).await;
                if matches!(restored, Err(TaskError::Disk(_))) && site.disks[place.index] == own {
                    self.note_unmended(span);
                }
                restored
            };
            let mut results = stream::iter(lacking).map(restore).buffer_unordered(BLOCKS_AT_ONCE);
            while let Some(result) = results.next().await {
                match result {
                    Ok(None) => {}
                    Ok(Some(Gap::Lost(span))) => gaps.losses.add_lost(span),
                    Ok(Some(Gap::Unsaved)) => gaps.any_unsaved = true,
                    Err(setback) => outcome = Err(setback),
                }
            }
        }
        outcome.map(|()| gaps)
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

    /// Leaves out the spans that only other regions have, and are meant to. If that cannot be told, it leaves out all that they alone have.
    async fn drop_foreign(&self, lacking: &mut Vec<(SpanId, Sighting)>) -> Result<(), TaskError> {
        let is_abroad = |seen: &Sighting| seen.held == 0 && seen.twin.is_none();
        let files = lacking.iter().filter(|it| is_abroad(&it.1)).map(|it| it.0.file).collect();
        let foreign = self.foreign_among(files).await;
        let is_wanted = |span: &SpanId| foreign.as_ref().is_ok_and(|it| !it.contains(&span.file));
        lacking.retain(|(span, seen)| !is_abroad(seen) || is_wanted(span));
        foreign.map(drop)
    }

    /// Restores one block, or finds that nobody can want it, or that it cannot be had.
    async fn restore(
        &self,
        place: Place,
        span: SpanId,
        seen: Sighting,
    ) -> Result<Option<Gap>, TaskError> {
        let block = span.block(place.index);
        let worth_reading = seen.twin.is_some() || seen.held >= span.geometry.data();
        let nearby = match worth_reading {
            true => self.mend_from_nearby(place, span, seen.twin).await,
            false => Err(TaskError::TooFewBlocks),
        };
        let Err(setback) = nearby else { return Ok(None) };
        let origin = match self.records(vec![span.file]).await?.get(&span.file) {
            Some(layout) if span.is_in(layout) => layout.origin,
            // Its writer went on in another volume.
            Some(_) => return Ok(None),
            // A span that a writer was promised is on every disk. One that is not was cut short, or
            // is being erased. Any other may yet be saved, so it is not given up.
            None if seen.held < seen.asked || seen.held == 0 => return Ok(None),
            // But no other region has it yet, so once every disk has answered, waiting cannot help.
            None if setback == TaskError::BeyondRepair => {
                tracing::warn!(?span, "a span of a file that was never saved is beyond repair");
                return Ok(None);
            }
            None if setback.is_unreadable() => return Ok(Some(Gap::Unsaved)),
            None => return Err(setback),
        };
        // The courier restores the span for every disk that lacks it, with one crossing of the link.
        _ = self.send_for(span, origin).await;
        if self.on_disk(place.disk, move |disk| disk.confirm(block, Epoch::ANY)).await.is_ok() {
            return Ok(None);
        }
        match self.mend_from_abroad(place, span, origin).await {
            Ok(()) => Ok(None),
            Err(abroad) if !abroad.is_unreadable() => Err(abroad),
            Err(_) if !setback.is_unreadable() => Err(setback),
            // Its file may have been purged meanwhile.
            Err(_) => Ok(self.origin_if_saved(span).await?.map(|_| Gap::Lost(span))),
        }
    }
}
