//! Giving writers their [receipts](tidewater_protocol::receipt), and checking them when a span is missed.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use tidewater_protocol::block::{BlockId, Refusal, SpanId};
use tidewater_protocol::receipt::Receipt;
use tidewater_protocol::volume::Epoch;
use tidewater_protocol::{DiskId, FileId, Layout};
use tidewater_storage::Notary;
use tokio::time::{Instant, sleep};

use crate::keeper::{Keeper, Setback};
use crate::mirror::POLL_PERIOD;
use crate::records::names;

/// How long a block waits for this node to hear of its volume, which takes one poll of the registry.
const PATIENCE: Duration = POLL_PERIOD.saturating_mul(4);
const PAUSE: Duration = Duration::from_millis(10);

/// The notary of a node whose keeper may not have started yet.
pub struct Receipts(pub Arc<OnceLock<Arc<Keeper>>>);

impl Notary for Receipts {
    fn receipt(
        &self,
        disk: DiskId,
        epoch: Epoch,
        block: BlockId,
    ) -> BoxFuture<'_, Result<Receipt, Refusal>> {
        let wait = async move {
            let began = Instant::now();
            while began.elapsed() < PATIENCE {
                match self.0.get().and_then(|keeper| keeper.receipt(disk, epoch, block)) {
                    Some(answer) => return answer,
                    None => sleep(PAUSE).await,
                }
            }
            Err(Refusal::Pending)
        };
        wait.boxed()
    }
}

impl Keeper {
    /// A block gets a receipt only in its own place. There is no answer while the mirror is behind the writer.
    fn receipt(
        &self,
        disk: DiskId,
        epoch: Epoch,
        block: BlockId,
    ) -> Option<Result<Receipt, Refusal>> {
        let (key, volume) = (self.mirror.receipt_key()?, self.mirror.volume(block.span.volume)?);
        let site = volume.sites.get(&self.region)?;
        if volume.geometry != block.span.geometry {
            Some(Err(Refusal::Invalid))
        } else if site.places(disk, block.index) {
            Some(Ok(key.for_block(self.region, block)))
        } else {
            (site.epoch >= epoch).then_some(Err(Refusal::StaleEpoch))
        }
    }

    /// Whether the disks were ever given all of a file's blocks.
    pub fn was_stored(&self, file: FileId, layout: &Layout) -> Result<bool, Setback> {
        let key = self.mirror.receipt_key().ok_or(Setback::NoSite)?;
        // A layout may name a volume that there is not.
        let due = self.spans_of(file, layout).map(|spans| key.for_spans(layout.origin, &spans));
        let was_stored = due == Ok(layout.receipt);
        if !was_stored {
            tracing::debug!(%file, "a file was saved without its blocks");
        }
        Ok(was_stored)
    }

    /// Whether the cluster answers for a span: it belongs to a file that is saved, and was stored.
    pub async fn answers_for(&self, span: SpanId) -> Result<bool, Setback> {
        match self.records(vec![span.file]).await?.get(&span.file) {
            Some(layout) if names(layout, span) => self.was_stored(span.file, layout),
            _ => Ok(false),
        }
    }
}
