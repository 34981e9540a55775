//! The calls that carry many blocks. Each block is treated as if it had a call of its own.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use tidewater_blocks::Block;
use tidewater_net::Context;
use tidewater_protocol::block::{
    BlockId, BlockServiceError, ConfirmBlocks, MAX_BATCH_BLOCKS, MAX_BATCH_BYTES, ReadBlock,
    ReadBlocks, WriteBlock, WriteBlocks,
};
use tidewater_protocol::{DiskId, RpcError};

use crate::calls::Answer;
use crate::{Storage, Urgency};

type Outcomes = Vec<Result<(), BlockServiceError>>;

/// How many bytes `blocks` have, if one call may move them.
fn batch_bytes(mut blocks: impl ExactSizeIterator<Item = BlockId>) -> Option<usize> {
    let is_few = blocks.len() <= MAX_BATCH_BLOCKS;
    let bytes = blocks.try_fold(0, |sum, it| it.is_valid().then(|| sum + it.span.block_bytes()));
    bytes.filter(|&bytes| is_few && bytes <= MAX_BATCH_BYTES)
}

impl Storage {
    pub(crate) async fn confirm_all(
        self: Arc<Self>,
        context: Context,
        ConfirmBlocks(calls): ConfirmBlocks,
    ) -> Answer<Outcomes> {
        if calls.len() > MAX_BATCH_BLOCKS {
            return Ok(Err(BlockServiceError::Invalid));
        }
        let confirm = |call| self.clone().confirm(context.clone(), call);
        try_join_all(calls.into_iter().map(confirm)).await.map(Ok)
    }

    pub(crate) async fn read_all(
        self: Arc<Self>,
        context: Context,
        ReadBlocks(blocks): ReadBlocks,
    ) -> Result<(Result<Outcomes, BlockServiceError>, Bytes), RpcError> {
        if batch_bytes(blocks.iter().map(|&(_, block)| block)).is_none() {
            return Ok((Err(BlockServiceError::Invalid), Bytes::new()));
        }
        let read = |(disk, block): (DiskId, BlockId)| {
            self.clone().read(context.clone(), ReadBlock { disk, block, pages: block.span.pages() })
        };
        let reads = try_join_all(blocks.into_iter().map(read)).await?;
        let (outcomes, data): (Vec<_>, Vec<_>) =
            reads.into_iter().map(|(sums, data)| (sums.map(drop), data)).unzip();
        Ok((Ok(outcomes), data.concat().into()))
    }

    pub(crate) async fn store_all(
        self: Arc<Self>,
        context: Context,
        WriteBlocks(calls): WriteBlocks,
    ) -> Answer<Outcomes> {
        self.require_maintenance_worker(&context)?;
        let mut payload = context.payload;
        if batch_bytes(calls.iter().map(|call| call.block)) != Some(payload.len()) {
            return Ok(Err(BlockServiceError::Invalid));
        }
        let mut outcomes = vec![Ok(()); calls.len()];
        let mut by_disk = BTreeMap::new();
        for (position, &WriteBlock { disk, epoch, block, ref sums, .. }) in calls.iter().enumerate()
        {
            let data = payload.split_to(block.span.block_bytes());
            outcomes[position] = self.drive(disk, Urgency::Background).and_then(|drive| {
                let checked = Block::check(block, sums.clone(), data)?;
                let (_, positions, blocks) =
                    by_disk.entry(disk).or_insert((drive, Vec::new(), Vec::new()));
                positions.push(position);
                blocks.push((checked, epoch));
                Ok(())
            });
        }
        let mut writes = Vec::new();
        for (drive, positions, blocks) in by_disk.into_values() {
            let written = drive.batches.write(Urgency::Background, blocks);
            writes.push(async { positions.into_iter().zip(written.await) });
        }
        for (position, outcome) in join_all(writes).await.into_iter().flatten() {
            outcomes[position] = outcome;
        }
        let mut leftovers = self.leftovers.lock();
        calls.iter().for_each(|call| leftovers.handle_stored(call.disk, call.block));
        Ok(Ok(outcomes))
    }
}
