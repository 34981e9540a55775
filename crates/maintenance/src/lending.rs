//! Lending this node's link to the readers of a block that is crowded where it is stored.
//!
//! The block is read from its disk once, however many ask, and is then served from memory. A span that has just
//! come from another region may be on no disk yet, and is then borrowed from its courier.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{pending, try_join_all};
use parking_lot::Mutex;
use tidewater_blocks::{Block, CodedSpan, Pages};
use tidewater_client::contents::STALL_STEP;
use tidewater_protocol::block::{BlockId, BlockServiceError, BorrowBlock, FetchBlock, SpanId};
use tidewater_protocol::fetch::{SHORT_SPAN_BYTES, couriers};
use tidewater_protocol::{Call, NodeId, RegionId, RpcError};
use tokio::sync::OnceCell;
use tokio::time::timeout;

use crate::calls::{Lane, while_busy};
use crate::kept::{Limits, TtlCache};
use crate::worker::{Maintenance, TaskError};

/// A copy goes after this long, even if it is in use. Its block may have been erased or mended.
const KEPT_BLOCKS: Limits = Limits { age: Duration::from_secs(10), bytes: 256 << 20, copies: 4096 };

/// How long a reader waits for a copy before it is sent back to the disk.
const TIMEOUT: Duration = Duration::from_secs(5);

/// A courier that stands still is waited for the longer, the more it would cost to bring its span a second time.
/// That is 0.4 s for a short span, and 1.1 s for a full one. A guess.
const LEAST_STALL_STEPS: u32 = 2;
const BYTES_FOR_A_STALL_STEP: u32 = 10 << 20;

/// More readers than this are a herd. A guess.
const READERS_OF_A_HERD: usize = 4;

/// How many of the couriers that come before it a node asks for a span.
const COURIERS_ASKED: usize = 2;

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
        if let Some(span) = self.courier.in_hand(block.span).await {
            return Ok(reply(
                span.and_then(|span| span.blocks()[usize::from(block.index)].slice(pages)),
            ));
        }
        let from_disk = async || {
            let (_, site) = self.mirror.site(block.span.volume, self.region)?;
            let &at = site.disks.get(usize::from(block.index)).ok_or(TaskError::NoSite)?;
            self.read_block(at, block, Lane::Urgent).await
        };
        let read = async || match from_disk().await {
            Err(setback) => match self.couriers_ahead(block.span).first() {
                Some(&courier) => self.borrow_block(courier, block).await,
                None => Err(setback),
            },
            read => read,
        };
        let copy = self.lending.copy_of(block);
        let copy = timeout(TIMEOUT, copy.get_or_try_init(read)).await.ok().and_then(Result::ok);
        Ok(reply(copy.ok_or(BlockServiceError::Missing).and_then(|copy| copy.slice(pages))))
    }

    /// Has a courier that comes before this node bring a span, and returns it once it has. Readers leave a courier that seems to
    /// stand still, as one does that many of them wait for, and the span would then cross twice.
    ///
    /// That courier may first wait for memory, and each span has another order of couriers. So the caller must hold none meanwhile.
    pub async fn find_lender(
        &self,
        id: SpanId,
        origin: RegionId,
        waiting_calls: impl Fn() -> usize,
    ) -> Option<NodeId> {
        let (map, step) = (self.client.map(), stall_step_for(id));
        // The readers who came here may not have got through to it, and others will.
        let call = FetchBlock { origin, block: id.block(0), pages: 0..1, unless_crowded: false };
        for courier in self.couriers_ahead(id).into_iter().filter(|_| id.len > SHORT_SPAN_BYTES) {
            // A herd's handshakes keep that courier from answering, so then only a lost connection counts.
            let stalled = async {
                self.urgent.until_stalled(&map, courier, step).await;
                if waiting_calls() > READERS_OF_A_HERD * id.geometry.data() {
                    pending().await
                }
            };
            tokio::select! {
                biased;
                page = self.get_pages(courier, &call) => if page.is_ok() { return Some(courier) },
                () = stalled => {}
            }
        }
        None
    }

    /// A span that the `lender` has brought. This begins no trip there, and has a time limit, so the caller may hold memory.
    pub async fn borrow_span(&self, lender: NodeId, id: SpanId) -> Option<CodedSpan> {
        let borrow = |index| self.borrow_block(lender, id.block(index));
        let blocks = try_join_all((0..id.geometry.data()).map(borrow));
        let blocks = timeout(TIMEOUT, blocks).await.ok()?.ok()?;
        let data = Vec::from_iter(blocks.iter().map(|block| block.data().clone()));
        self.urgent.compute(id.len as usize, move || CodedSpan::as_written(id, &data)).await.ok()
    }

    /// Nobody borrows from a later one, so no two wait for each other's trip for one span.
    fn couriers_ahead(&self, id: SpanId) -> Vec<NodeId> {
        let all = couriers(&self.client.map(), self.region, id).into_iter();
        let ahead = all.take_while(|&node| node != self.node);
        ahead.filter(|&node| self.mirror.can_work(node)).take(COURIERS_ASKED).collect()
    }

    async fn borrow_block(&self, from: NodeId, block: BlockId) -> Result<Block, TaskError> {
        let call = BorrowBlock { block, pages: block.span.pages() };
        let (sums, data) = self.get_pages(from, &call).await?;
        Ok(Block::check(block, sums, data)?)
    }

    /// Makes a `call` for pages, and again while they are on their way. Returns their checksums and their bytes.
    async fn get_pages<C>(&self, from: NodeId, call: &C) -> Result<(Bytes, Bytes), TaskError>
    where
        C: Call<Reply = Result<Bytes, BlockServiceError>>,
    {
        let map = self.client.map();
        loop {
            let ask = while_busy(|| self.urgent.call_node(&map, from, call, Bytes::new()));
            match self.while_heard(from, ask).await {
                Err(TaskError::Disk(BlockServiceError::Pending)) => {}
                answer => return answer,
            }
        }
    }
}

/// The step by which a node is judged to stand still, if the span then has to cross the link again.
pub fn stall_step_for(id: SpanId) -> Duration {
    STALL_STEP * (LEAST_STALL_STEPS + id.len / BYTES_FOR_A_STALL_STEP)
}

/// The reply to a call that reads pages, and its payload.
pub fn reply(pages: Result<Pages, BlockServiceError>) -> (Result<Bytes, BlockServiceError>, Bytes) {
    match pages {
        Ok(pages) => (Ok(pages.sums().clone()), pages.data().clone()),
        Err(refusal) => (Err(refusal), Bytes::new()),
    }
}
