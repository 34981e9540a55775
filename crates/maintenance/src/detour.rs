//! Copying a span whose disks no one node of their region can all reach.
//!
//! A [courier](crate::courier) stores a span on all of its disks. If one of their nodes has lost its links to its
//! neighbours, none can, and since the registry hears that node, nothing replaces its disks. Each disk's node then gets
//! its own block from abroad. Where the way to that node is cut, it is asked by way of a node abroad.
//! No node is judged, so no healthy disk is rebuilt by mistake.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tidewater_protocol::block::{BlockId, BlockServiceError, ConfirmBlock, SpanId};
use tidewater_protocol::fetch::FillBlock;
use tidewater_protocol::volume::DiskAt;
use tidewater_protocol::{RegionId, RpcError};
use tidewater_storage::Urgency;
use tokio::time::{Instant, sleep};

use crate::calls::Lane;
use crate::mirror::POLL_PERIOD;
use crate::worker::{Maintenance, TaskError};

/// How many nodes abroad are tried as a way round. A guess.
const DETOURS: usize = 3;

/// How long a caller waits for a block before it is told to ask again.
const FILL_TIMEOUT: Duration = Duration::from_secs(5);

/// The most blocks that a node gets for itself at a time. A guess.
const MAX_FILLS: usize = 4096;

/// The blocks that this node is getting for itself.
#[derive(Default)]
pub struct Fills(Mutex<BTreeSet<BlockId>>);

impl Maintenance {
    /// Has each of a span's disks in this region get its own block. Succeeds once all hold theirs.
    pub async fn copy_block_by_block(
        &self,
        span: SpanId,
        origin: RegionId,
    ) -> Result<(), TaskError> {
        let (_, site) = self.mirror.site(span.volume, self.region)?;
        let ask_all = |from: Option<RegionId>| {
            join_all(site.holders().map(move |(index, DiskAt { node, disk })| {
                let confirm = ConfirmBlock { disk, epoch: site.epoch, block: span.block(index) };
                self.ask_by_any_way(FillBlock { node, confirm, from }, origin)
            }))
        };
        // Nothing crosses unless all answer, since too few blocks would have to cross again.
        let is_trouble = |it: &TaskError| *it != BlockServiceError::Missing.into();
        ask_all(None)
            .await
            .into_iter()
            .filter_map(Result::err)
            .find(is_trouble)
            .map_or(Ok(()), Err)?;
        ask_all(Some(origin)).await.into_iter().collect::<Result<(), _>>()?;
        // A disk that lost its block before the others had theirs has compared itself with them, and noticed nothing.
        ask_all(None).await.into_iter().collect()
    }

    async fn ask_by_any_way(&self, call: FillBlock, origin: RegionId) -> Result<(), TaskError> {
        let volume = call.confirm.block.span.volume;
        let sites =
            self.other_regions(origin).into_iter().flat_map(|it| self.mirror.site(volume, it));
        let abroad = sites.flat_map(|(_, site)| site.disks).map(|at| at.node);
        let detours = Vec::from_iter(abroad.filter(|&it| !self.mirror.is_silent(it)).take(DETOURS));
        for way in [call.node].into_iter().chain(detours) {
            loop {
                match self.ask(way, call.clone()).await {
                    Err(TaskError::Disk(BlockServiceError::Pending)) => {}
                    Err(TaskError::Node(_) | TaskError::Disk(BlockServiceError::OutOfReach)) => {
                        break;
                    }
                    answer => return answer,
                }
            }
        }
        Err(RpcError::Unreachable.into())
    }

    /// Answers [`FillBlock`].
    pub async fn fill_block(self: &Arc<Self>, call: FillBlock) -> Result<(), BlockServiceError> {
        let FillBlock { node, ref confirm, from } = call;
        if node != self.node {
            return match self.ask(node, call).await {
                Err(TaskError::Disk(refusal)) => Err(refusal),
                answer => answer.or(Err(BlockServiceError::OutOfReach)),
            };
        }
        let (block, began) = (confirm.block, Instant::now());
        let look = || self.storage.confirm_as(Urgency::Background, confirm.clone());
        let held = look().await;
        let (Err(BlockServiceError::Missing), Some(origin)) = (held, from) else { return held };
        if !self.begin_fill(confirm.clone(), origin) {
            return held;
        }
        while self.fills.0.lock().contains(&block) {
            if began.elapsed() >= FILL_TIMEOUT {
                return Err(BlockServiceError::Pending);
            }
            sleep(POLL_PERIOD).await;
        }
        look().await
    }

    /// Returns whether the block is on its way. The caller's word for where it belongs is not taken.
    fn begin_fill(
        self: &Arc<Self>,
        ConfirmBlock { disk, epoch, block }: ConfirmBlock,
        origin: RegionId,
    ) -> bool {
        let (at, index) = (DiskAt { node: self.node, disk }, usize::from(block.index));
        let site = self.mirror.site(block.span.volume, self.region);
        let belongs = site.is_ok_and(|(geometry, site)| {
            geometry == block.span.geometry && site.holders().any(|it| it == (index, at))
        });
        let mut fills = self.fills.0.lock();
        if belongs && fills.len() < MAX_FILLS && fills.insert(block) {
            let worker = self.clone();
            self.client.env().spawn(async move {
                let fill = async {
                    let _memory = worker.courier.backlog_turn(block.span).await;
                    let read = worker.read_own_block(block, origin).await?;
                    worker.write_block(at, epoch, &read).await
                };
                if let Err(setback) = fill.await {
                    tracing::debug!(?block, %setback, "a block cannot be brought now");
                }
                worker.fills.0.lock().remove(&block);
            });
        }
        belongs && fills.contains(&block)
    }

    /// The block's twin in the region of its `origin`, or failing that, what any region has of its span.
    async fn read_own_block(
        &self,
        block: BlockId,
        origin: RegionId,
    ) -> Result<tidewater_blocks::Block, TaskError> {
        let index = usize::from(block.index);
        let site =
            self.mirror.site(block.span.volume, origin).ok().filter(|_| origin != self.region);
        if let Some(&twin) = site.as_ref().and_then(|(_, site)| site.disks.get(index)) {
            self.link_turn(origin, block.span.block_bytes()).await;
            if let Ok(read) = self.read_authentic(twin, block, Lane::Background).await {
                return Ok(read);
            }
        }
        Ok(self.gather_abroad(block.span, origin).await?.blocks()[index].clone())
    }
}
