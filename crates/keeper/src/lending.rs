//! Lending this node's link to the readers of a block that is crowded where it is stored.
//!
//! The block is read from its disk once, however many ask, and is then served from memory.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_blocks::{Block, Pages};
use tidewater_protocol::block::{BlockId, BorrowBlock, Refusal};
use tidewater_protocol::{Failure, HashMap};
use tokio::sync::OnceCell;
use tokio::time::{Instant, timeout};

use crate::gather::Lane;
use crate::keeper::{Keeper, Setback};

/// A copy goes after this long, even if it is in use. Its block may have been erased or mended.
const KEEP_FOR: Duration = Duration::from_secs(10);
const MAX_KEPT_BYTES: usize = 256 << 20;
const MAX_KEPT_BLOCKS: usize = 4096;

/// How long a reader waits for a copy before it is sent back to the disk.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Lending(Mutex<Copies>);

#[derive(Default)]
struct Copies {
    by_id: HashMap<BlockId, Arc<OnceCell<Block>>>,
    oldest_first: VecDeque<(Instant, BlockId)>,
    bytes: usize,
}

impl Lending {
    /// Forgets the copies that have been kept for long enough, or that there is no room for.
    pub fn expire(&self) {
        let Copies { by_id, oldest_first, bytes } = &mut *self.0.lock();
        while let Some(&(since, id)) = oldest_first.front()
            && (since.elapsed() > KEEP_FOR
                || *bytes > MAX_KEPT_BYTES
                || by_id.len() > MAX_KEPT_BLOCKS)
        {
            oldest_first.pop_front();
            by_id.remove(&id);
            *bytes -= id.span.block_bytes();
        }
    }

    fn copy_of(&self, id: BlockId) -> Arc<OnceCell<Block>> {
        self.expire();
        let Copies { by_id, oldest_first, bytes } = &mut *self.0.lock();
        let begin = || {
            oldest_first.push_back((Instant::now(), id));
            *bytes += id.span.block_bytes();
            Arc::default()
        };
        by_id.entry(id).or_insert_with(begin).clone()
    }
}

impl Keeper {
    /// Answers [`BorrowBlock`].
    pub async fn lend_block(
        &self,
        BorrowBlock { block, pages }: BorrowBlock,
    ) -> Result<(Result<Bytes, Refusal>, Bytes), Failure> {
        if !block.is_valid() {
            return Ok(reply(Err(Refusal::Invalid)));
        }
        let read = async || {
            let (_, site) = self.mirror.site(block.span.volume, self.region)?;
            let &at = site.disks.get(usize::from(block.index)).ok_or(Setback::NoSite)?;
            self.read_block(at, block, Lane::Urgent).await
        };
        let copy = self.lending.copy_of(block);
        let copy = timeout(PATIENCE, copy.get_or_try_init(read)).await.ok().and_then(Result::ok);
        Ok(reply(copy.ok_or(Refusal::Missing).and_then(|copy| copy.slice(pages))))
    }
}

/// The reply to a call that reads pages, and its payload.
pub fn reply(pages: Result<Pages, Refusal>) -> (Result<Bytes, Refusal>, Bytes) {
    match pages {
        Ok(pages) => (Ok(pages.sums().clone()), pages.data().clone()),
        Err(refusal) => (Err(refusal), Bytes::new()),
    }
}
