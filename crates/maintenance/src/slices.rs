//! Serving the readers of [slices](tidewater_protocol::slice), who do not know the ids of the blocks that they want.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_blocks::rebind_sums;
use tidewater_client::Client;
use tidewater_net::Context;
use tidewater_protocol::block::{
    BlockId, BlockServiceError, BorrowBlock, FetchBlock, ReadBlock, ReportDamage, TryReadBlock,
};
use tidewater_protocol::slice::{
    GetSlice, PageSource, ReadSlice, ReportSliceDamage, SliceKey, SliceLayout,
};
use tidewater_protocol::{FileId, RpcError};

use crate::kept::{Limits, TtlCache};
use crate::worker::Maintenance;

/// What a key opens never changes, so these only bound the memory. They are guesses.
const KEPT_SLICES: Limits =
    Limits { age: Duration::from_secs(600), bytes: 64 << 20, copies: 1 << 16 };

/// A tail's id, and then the length and the key of a version of it, and an offset.
type SliceName = (FileId, [u64; 3]);

fn name(SliceKey { tail, offset, .. }: SliceKey) -> SliceName {
    (tail.id, [tail.len, tail.key, offset])
}

/// What the keys open that readers have lately shown.
pub struct SliceCache(Mutex<TtlCache<SliceName, Arc<SliceLayout>>>);

impl SliceCache {
    pub fn new() -> SliceCache {
        SliceCache(Mutex::new(TtlCache::new(KEPT_SLICES)))
    }

    fn get(&self, key: SliceKey) -> Option<Arc<SliceLayout>> {
        self.0.lock().get(name(key))
    }

    /// The true id of `block`, if `key` opens it.
    async fn resolve(
        &self,
        client: &Client,
        key: SliceKey,
        block: BlockId,
    ) -> Result<Option<BlockId>, RpcError> {
        if let Some(slice) = self.get(key) {
            return Ok(slice.resolve(block));
        }
        let home = key.tail.id.home();
        if !client.map().shards.contains(home) {
            return Ok(None);
        }
        let reply = client.call_replica(home.into(), &GetSlice(key)).await;
        let Ok(slice) = reply.map_err(|_| RpcError::Behind)? else { return Ok(None) };
        let (block, bytes) = (slice.resolve(block), size_of_val(&slice.spans[..]));
        self.0.lock().keep(name(key), Arc::new(slice), bytes);
        Ok(block)
    }
}

/// Answers [`ReadSlice`].
pub async fn read(
    worker: &Arc<Maintenance>,
    context: Context,
    ReadSlice { key, block: alias, pages, source }: ReadSlice,
) -> Result<(Result<Bytes, BlockServiceError>, Bytes), RpcError> {
    let Some(block) = worker.slices.resolve(&worker.client, key, alias).await? else {
        return Ok((Err(BlockServiceError::Missing), Bytes::new()));
    };
    let (storage, first_page) = (worker.storage.clone(), pages.start);
    let (sums, data) = match source {
        PageSource::Disk(disk) => storage.read(context, ReadBlock { disk, block, pages }).await?,
        PageSource::DiskUnlessCrowded(disk) => {
            storage.try_read(context, TryReadBlock(ReadBlock { disk, block, pages })).await?
        }
        PageSource::Memory => worker.lend_block(BorrowBlock { block, pages }).await?,
        PageSource::Region(origin) | PageSource::RegionUnlessCrowded(origin) => {
            let unless_crowded = source != PageSource::Region(origin);
            worker.fetch_block(FetchBlock { origin, block, pages, unless_crowded }).await?
        }
    };
    Ok((sums.map(|sums| rebind_sums(&sums, first_page, block, alias)), data))
}

/// Takes a [`ReportSliceDamage`]. Its sender has just tried to read the block here, so the key is known.
pub fn note_damage(worker: &Maintenance, ReportSliceDamage(key, report): ReportSliceDamage) {
    if let Some(block) = worker.slices.get(key).and_then(|slice| slice.resolve(report.block)) {
        worker.storage.take_report(ReportDamage { block, ..report });
    }
}
