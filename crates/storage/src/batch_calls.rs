//! The calls that carry many blocks. Each block is treated as if it had a call of its own.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use tidewater_blocks::Block;
use tidewater_net::Context;
use tidewater_protocol::block::{
    BlockId, BlockServiceError, ConfirmBlock, ConfirmBlocks, MAX_BATCH_BLOCKS, MAX_BATCH_BYTES,
    ReadBlock, ReadBlocks, WriteBlock, WriteBlocks,
};
use tidewater_protocol::volume::Epoch;
use tidewater_protocol::{DiskId, RpcError};

use crate::calls::{Answer, urgency};
use crate::{Storage, Urgency};

type Outcomes = Vec<Result<(), BlockServiceError>>;

/// How many bytes `blocks` have, if one call may move them.
fn batch_bytes(mut blocks: impl ExactSizeIterator<Item = BlockId>) -> Option<usize> {
    let is_few = blocks.len() <= MAX_BATCH_BLOCKS;
    let bytes = blocks.try_fold(0, |sum, it| it.is_valid().then(|| sum + it.span.block_bytes()));
    bytes.filter(|&bytes| is_few && bytes <= MAX_BATCH_BYTES)
}

/// Like [`join_all`], which makes a task of each of many futures. Most of these are answered from memory, and need none.
async fn at_once<F: Future>(futures: impl Iterator<Item = F>) -> Vec<F::Output> {
    let (mut answers, mut waiting) = (Vec::new(), Vec::new());
    for future in futures {
        let mut future = Box::pin(future);
        let answer = future.as_mut().now_or_never();
        waiting.extend(answer.is_none().then_some(future));
        answers.push(answer);
    }
    let mut late = join_all(waiting).await.into_iter();
    answers.into_iter().filter_map(|answer| answer.or_else(|| late.next())).collect()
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
        Ok(Ok(self.confirm_each(urgency(&context, Urgency::Write), calls).await))
    }

    /// Answers each of the `calls`.
    pub async fn confirm_each(&self, urgency: Urgency, calls: Vec<ConfirmBlock>) -> Outcomes {
        at_once(calls.into_iter().map(|call| self.confirm_as(urgency, call))).await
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
        let reads: Vec<_> =
            at_once(blocks.into_iter().map(read)).await.into_iter().collect::<Result<_, _>>()?;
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
        let check = |WriteBlock { disk, epoch, block, sums, .. }| {
            let data = payload.split_to(block.span.block_bytes());
            Ok((disk, Block::check(block, sums, data)?, epoch))
        };
        Ok(Ok(self.store_each(calls.into_iter().map(check).collect()).await))
    }

    /// Stores each block that is sound on its disk, for the maintenance worker of a node of this region.
    pub async fn store_each(
        &self,
        blocks: Vec<Result<(DiskId, Block, Epoch), BlockServiceError>>,
    ) -> Outcomes {
        let offered = Vec::from_iter(blocks.iter().flatten().map(|(disk, it, _)| (*disk, it.id())));
        let mut outcomes = vec![Ok(()); blocks.len()];
        let mut by_disk = BTreeMap::new();
        for (position, block) in blocks.into_iter().enumerate() {
            outcomes[position] = block.and_then(|(disk, checked, epoch)| {
                let drive = self.drive(disk, Urgency::Background)?;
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
        offered.into_iter().for_each(|(disk, block)| leftovers.handle_stored(disk, block));
        outcomes
    }
}
