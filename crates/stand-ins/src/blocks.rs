//! The blocks of a stand-in, in memory. Readers in other regions always get them from here, through a courier.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_blocks::{Block, CodedSpan};
use tidewater_client::contents::BlockIo;
use tidewater_net::{Context, Router};
use tidewater_protocol::block::{
    BlockId, BlockServiceError, ConfirmBlock, FetchBlock, ReadBlock, TryReadBlock, WriteBlock,
};
use tidewater_protocol::{HashMap, RpcError};

use crate::node::StandIn;

type Pages = (Result<Bytes, BlockServiceError>, Bytes);

#[derive(Default)]
struct Blocks(Mutex<HashMap<BlockId, Block>>);

impl Blocks {
    fn write(&self, context: Context, call: WriteBlock) -> Result<(), BlockServiceError> {
        // Copies let go of the connection's buffers.
        let [sums, data] = [call.sums, context.payload].map(|it| Bytes::copy_from_slice(&it));
        self.0.lock().insert(call.block, Block::check(call.block, sums, data)?);
        Ok(())
    }

    fn get(&self, id: BlockId) -> Result<Block, BlockServiceError> {
        self.0.lock().get(&id).cloned().ok_or(BlockServiceError::Missing)
    }

    fn read(&self, id: BlockId, pages: Range<u32>) -> Pages {
        reply(self.get(id), pages)
    }
}

pub fn routes(node: &Arc<StandIn>, router: &mut Router) {
    let blocks = Arc::new(Blocks::default());
    router
        .on(&blocks, async |blocks, context, call: WriteBlock| Ok(blocks.write(context, call)))
        .on(&blocks, async |blocks, _, call: ConfirmBlock| Ok(blocks.get(call.block).map(drop)))
        .on_with(
            &blocks,
            async |blocks, _, call: ReadBlock| Ok(blocks.read(call.block, call.pages)),
        )
        .on_with(&blocks, async |blocks, _, TryReadBlock(call)| {
            Ok(blocks.read(call.block, call.pages))
        })
        .on_with(node, fetch);
}

/// The whole span is read and coded again, since the block that is asked for may be in a rack that is lost.
async fn fetch(node: Arc<StandIn>, _: Context, call: FetchBlock) -> Result<Pages, RpcError> {
    let (FetchBlock { origin, block, pages, .. }, client) = (call, &node.client);
    let (span, map) = (block.span, client.map());
    let volume = node.table.get(span.volume).ok_or(RpcError::Busy)?;
    let site = volume.sites.get(&origin).filter(|_| block.is_valid()).ok_or(RpcError::Busy)?;
    let io = BlockIo::new(client.env().clone(), client.peers().clone()).unhurried();
    let text = io.read_span(&map, &site.disks, span, 0..span.len as usize).await;
    let text = text.map_err(|_| RpcError::Unreadable)?;
    let coded = CodedSpan::new(span.volume, span.geometry, span.file, span.number, &text);
    Ok(reply(coded.map(|it| it.blocks()[usize::from(block.index)].clone()), pages))
}

fn reply(block: Result<Block, BlockServiceError>, pages: Range<u32>) -> Pages {
    match block.and_then(|block| block.slice(pages)) {
        Ok(pages) => (Ok(pages.sums().clone()), pages.data().clone()),
        Err(refusal) => (Err(refusal), Bytes::new()),
    }
}
