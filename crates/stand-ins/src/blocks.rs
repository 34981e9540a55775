//! The blocks of a stand-in, in memory. Readers in other regions always get them from here, through a courier.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_blocks::Block;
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
        match self.get(id).and_then(|block| block.slice(pages)) {
            Ok(pages) => (Ok(pages.sums().clone()), pages.data().clone()),
            Err(refusal) => (Err(refusal), Bytes::new()),
        }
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

async fn fetch(node: Arc<StandIn>, _: Context, call: FetchBlock) -> Result<Pages, RpcError> {
    let (FetchBlock { origin, block, pages }, map) = (call, node.client.map());
    let source = node.table.get(block.span.volume).and_then(|volume| {
        let at = *volume.sites.get(&origin)?.disks.get(usize::from(block.index))?;
        Some((at.disk, node.client.peers().node(at.node, &map.nodes.get(&at.node)?.address)))
    });
    let (disk, peer) = source.ok_or(RpcError::Busy)?;
    peer.call_with(&ReadBlock { disk, block, pages }, Bytes::new()).await
}
