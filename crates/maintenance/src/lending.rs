//! Lending this node's link to the readers of a block that is crowded where it is stored.
//!
//! The block is read from its disk once, however many ask, and is then served from memory.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_blocks::{Block, Pages};
use tidewater_protocol::RpcError;
use tidewater_protocol::block::{BlockId, BlockServiceError, BorrowBlock};
use tokio::sync::OnceCell;
use tokio::time::timeout;

use crate::calls::Lane;
use crate::kept::{Limits, TtlCache};
use crate::worker::{Maintenance, TaskError};

/// A copy goes after this long, even if it is in use. Its block may have been erased or mended.
const KEPT_BLOCKS: Limits = Limits { age: Duration::from_secs(10), bytes: 256 << 20, copies: 4096 };

/// How long a reader waits for a copy before it is sent back to the disk.
const TIMEOUT: Duration = Duration::from_secs(5);

/// Each copy is empty until its first borrower has read it.
pub struct Lending(Mutex<TtlCache<BlockId, Arc<OnceCell<Block>>>>);

impl Lending {
    pub fn new() -> Lending {
        Lending(Mutex::new(TtlCache::new(KEPT_BLOCKS)))
    }

    pub fn expire(&self) {
        self.0.lock().expire();
    }

    fn copy_of(&self, id: BlockId) -> Arc<OnceCell<Block>> {
        let mut kept = self.0.lock();
        kept.expire();
        kept.get(id).unwrap_or_else(|| {
            let copy = Arc::<OnceCell<Block>>::default();
            kept.keep(id, copy.clone(), id.span.block_bytes());
            copy
        })
    }
}

impl Maintenance {
    /// Answers [`BorrowBlock`].
    pub async fn lend_block(
        &self,
        BorrowBlock { block, pages }: BorrowBlock,
    ) -> Result<(Result<Bytes, BlockServiceError>, Bytes), RpcError> {
        if !block.is_valid() {
            return Ok(reply(Err(BlockServiceError::Invalid)));
        }
        let read = async || {
            let (_, site) = self.mirror.site(block.span.volume, self.region)?;
            let &at = site.disks.get(usize::from(block.index)).ok_or(TaskError::NoSite)?;
            self.read_block(at, block, Lane::Urgent).await
        };
        let copy = self.lending.copy_of(block);
        let copy = timeout(TIMEOUT, copy.get_or_try_init(read)).await.ok().and_then(Result::ok);
        Ok(reply(copy.ok_or(BlockServiceError::Missing).and_then(|copy| copy.slice(pages))))
    }
}

/// The reply to a call that reads pages, and its payload.
pub fn reply(pages: Result<Pages, BlockServiceError>) -> (Result<Bytes, BlockServiceError>, Bytes) {
    match pages {
        Ok(pages) => (Ok(pages.sums().clone()), pages.data().clone()),
        Err(refusal) => (Err(refusal), Bytes::new()),
    }
}
