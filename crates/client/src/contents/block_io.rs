//! One call about one block.

use std::num::NonZeroU8;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use tidewater_blocks::{Block, Pages};
use tidewater_net::{Env, Peer, Peers};
use tidewater_protocol::block::{
    BlockId, BlockServiceError, BorrowBlock, ConfirmBlock, FetchBlock, PAGE_BYTES, ReadBehindUsers,
    ReadBlock, ReplaceBlock, ReportDamage, TryReadBlock, WriteBlock, WriteKey, WriterProof,
};
use tidewater_protocol::fetch::lenders;
use tidewater_protocol::slice::{PageSource, ReadSlice, ReportSliceDamage, SliceKey};
use tidewater_protocol::volume::{DiskAt, Epoch};
use tidewater_protocol::{Call, ClusterMap, NodeId, RegionId, RpcError};
use tokio::time::{Instant, timeout};

use super::latency::Latencies;
use super::progress::Progress;
use super::relay::Relay;

/// A call that moves more than this takes another connection, so that it delays no short one.
const BULK_BYTES: usize = 128 << 10;

/// Work on this many bytes is moved off the threads that run tasks.
const HEAVY_BYTES: usize = 4 << 20;

/// How often a call that waits looks whether its bytes are moving.
pub(super) const LOOK_INTERVAL: Duration = Duration::from_millis(100);

/// Bytes are on their way if they, or those ahead of them, have moved within this long.
pub(super) const MAX_LULL: Duration = Duration::from_secs(1);

/// A call is given up once nothing has been on its way for this long in all. It is twice what a node
/// gives its disk. Otherwise a few other replies, now and then, would keep a lost call waiting.
const MAX_IDLE: Duration = Duration::from_secs(60);

/// Why a call about a block did not succeed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BlockError {
    /// The node said no, or sent bytes that do not match their checksums.
    #[error(transparent)]
    Refused(#[from] BlockServiceError),
    /// The node did not answer.
    #[error(transparent)]
    Failed(#[from] RpcError),
}

impl BlockError {
    /// Whether the block is known to be missing or damaged, and not merely out of reach.
    pub fn is_loss(&self) -> bool {
        matches!(self, BlockError::Refused(BlockServiceError::Missing | BlockServiceError::Damaged))
    }
}

/// How long to wait for disks.
#[derive(Clone, Copy)]
pub(super) struct Timeouts {
    /// A read is never hedged sooner than this, unless its node is silent.
    pub min_hedge: Duration,
    /// A read is hedged once its node has been silent for this long.
    pub read_silence: Duration,
    /// A write is given up once its node has been silent for this long. That wastes the span's other
    /// blocks, so it takes more to decide than a hedge does.
    pub write_silence: Duration,
    /// What every wait gets on top, because the cluster is crowded.
    pub queueing: Duration,
    /// No call is waited for longer than this, unless it is the network that holds it up.
    pub call: Duration,
    /// A span of which a block is missing is given up after this long, if only late disks could still give it.
    pub after_missing: Duration,
}

impl Timeouts {
    pub fn allow_for(&mut self, queueing: Duration) {
        self.queueing = queueing;
        self.min_hedge += queueing;
        self.read_silence += queueing;
        self.write_silence += queueing;
    }

    const OF_A_USER: Timeouts = Timeouts {
        min_hedge: Duration::from_millis(20),
        read_silence: crate::detector::SILENCE_LIMIT,
        write_silence: Duration::from_secs(1),
        queueing: Duration::ZERO,
        call: Duration::from_secs(15),
        after_missing: Duration::MAX,
    };

    const UNHURRIED: Timeouts = Timeouts {
        min_hedge: Duration::from_secs(5),
        read_silence: Duration::from_secs(1),
        write_silence: Duration::from_secs(2),
        queueing: Duration::ZERO,
        call: Duration::from_secs(60),
        after_missing: Duration::MAX,
    };
}

/// Reads and writes blocks and spans on given disks, in any region. It tries each thing once.
#[derive(Clone)]
pub struct BlockIo {
    pub(super) env: Env,
    peers: Peers,
    lanes: Range<u8>,
    pub(super) timeouts: Timeouts,
    pub(super) latencies: Arc<Latencies>,
    requests: Arc<AtomicU64>,
    pub(super) key: WriteKey,
    /// What opens the blocks that it reads, if their ids have an alias.
    pub(super) slice: Option<Arc<SliceKey>>,
    /// Who may pass on its short calls.
    pub(super) relay: Option<Arc<Relay>>,
    is_behind_users: bool,
    /// Who is told when the bytes of a call move.
    watchers: Vec<Progress>,
}

impl BlockIo {
    /// For a user, who is waiting.
    pub fn new(env: Env, peers: Peers) -> BlockIo {
        let (latencies, requests, key, is_behind_users, watchers) = Default::default();
        let timeouts = Timeouts::OF_A_USER;
        BlockIo {
            env,
            peers,
            lanes: 0..2,
            timeouts,
            latencies,
            requests,
            key,
            slice: None,
            relay: None,
            is_behind_users,
            watchers,
        }
    }

    /// Uses these connections to each node: the first for short calls, any other for bulk.
    pub fn on_lanes(self, lanes: Range<u8>) -> BlockIo {
        BlockIo { lanes, latencies: Arc::default(), ..self }
    }

    /// Prefers waiting for a slow disk to moving more bytes, as background work and long links do.
    pub fn unhurried(self) -> BlockIo {
        BlockIo { timeouts: Timeouts::UNHURRIED, ..self }
    }

    /// Has [`BlockIo::read_block`] wait until users can spare the disk.
    pub fn behind_users(self) -> BlockIo {
        BlockIo { is_behind_users: true, ..self }
    }

    /// Writes the spans of the file that has this key. A node can write any without one.
    pub fn with_key(self, key: WriteKey) -> BlockIo {
        BlockIo { key, ..self }
    }

    /// The same, and the progress of the calls that are made through it.
    pub fn watched(&self) -> (BlockIo, Progress) {
        let progress = Progress::default();
        (self.clone().watched_by(&progress), progress)
    }

    /// Tells `progress` too when the bytes of its calls move.
    pub fn watched_by(mut self, progress: &Progress) -> BlockIo {
        self.watchers.push(progress.clone());
        self
    }

    /// How many calls it has made.
    pub fn requests(&self) -> u64 {
        self.requests.load(Relaxed)
    }

    /// Reads a whole block, and checks it.
    pub async fn read_block(
        &self,
        map: &ClusterMap,
        at: DiskAt,
        block: BlockId,
    ) -> Result<Block, BlockError> {
        let peer = self.peer(map, at.node, block.span.block_bytes())?;
        let call = ReadBlock { disk: at.disk, block, pages: block.span.pages() };
        let (sums, data) = match self.is_behind_users {
            true => self.call(&peer, &ReadBehindUsers(call), Bytes::new()).await?,
            false => self.call(&peer, &call, Bytes::new()).await?,
        };
        Ok(Block::check(block, sums, data)?)
    }

    /// Reads some pages of a block, and checks their CRCs.
    pub async fn read_part(
        &self,
        map: &ClusterMap,
        at: DiskAt,
        block: BlockId,
        pages: Range<u32>,
    ) -> Result<Pages, BlockError> {
        let peer = self.peer(map, at.node, block.span.block_bytes())?;
        let call = ReadBlock { disk: at.disk, block, pages };
        let (sums, data) = self.call(&peer, &call, Bytes::new()).await?;
        Ok(Pages::check(block, call.pages, sums, data)?)
    }

    /// Stores a new block durably. Only a node may do this: a writer stores whole spans.
    pub async fn write_block(
        &self,
        map: &ClusterMap,
        at: DiskAt,
        epoch: Epoch,
        block: &Block,
    ) -> Result<(), BlockError> {
        self.put(map, at, epoch, block, None, |call| call).await
    }

    /// Stores a block durably in place of whatever is there. Only a node may do this.
    pub async fn replace_block(
        &self,
        map: &ClusterMap,
        at: DiskAt,
        epoch: Epoch,
        block: &Block,
    ) -> Result<(), BlockError> {
        self.put(map, at, epoch, block, None, ReplaceBlock).await
    }

    /// Makes any call about blocks to one node. Reads share one connection, as they would one by one: more
    /// connections only starve each other on a full link.
    pub async fn call_node<T, C: Call<Reply = Result<T, BlockServiceError>>>(
        &self,
        map: &ClusterMap,
        node: NodeId,
        call: &C,
        payload: Bytes,
    ) -> Result<(T, Bytes), BlockError> {
        self.call(&self.peer(map, node, payload.len())?, call, payload).await
    }

    /// Succeeds if the disk durably holds the block.
    pub(super) async fn confirm_block(
        &self,
        map: &ClusterMap,
        at: DiskAt,
        block: BlockId,
    ) -> Result<(), BlockError> {
        let peer = self.peer(map, at.node, 0)?;
        let call = ConfirmBlock { disk: at.disk, epoch: Epoch::ANY, block };
        tokio::select! {
            biased;
            answer = self.call(&peer, &call, Bytes::new()) => answer.map(drop),
            () = peer.until_silent(self.timeouts.write_silence) => Err(RpcError::Lost.into()),
        }
    }

    pub(super) async fn put<C: Call<Reply = Result<(), BlockServiceError>>>(
        &self,
        map: &ClusterMap,
        at: DiskAt,
        epoch: Epoch,
        block: &Block,
        proof: Option<WriterProof>,
        call: fn(WriteBlock) -> C,
    ) -> Result<(), BlockError> {
        let peer = self.peer(map, at.node, block.data().len())?;
        let (disk, sums) = (at.disk, block.sums().clone());
        let call = call(WriteBlock { disk, epoch, block: block.id(), sums, proof });
        tokio::select! {
            biased;
            answer = self.call(&peer, &call, block.data().clone()) => answer.map(drop),
            () = peer.until_silent(self.timeouts.write_silence) => Err(RpcError::Lost.into()),
        }
    }

    /// Reads pages from their disk on `node`, or if they are crowded there, from another node's memory.
    pub(super) async fn read_pages(
        &self,
        map: &ClusterMap,
        (node, peer): (NodeId, &Peer),
        call: ReadBlock,
    ) -> Result<Pages, BlockError> {
        let sources = [PageSource::DiskUnlessCrowded(call.disk), PageSource::Disk(call.disk)];
        self.get_or_borrow(map, (node, peer), sources, call.block, call.pages).await
    }

    /// Asks `node`, a lender if the block is crowded there, and failing that `node` again.
    async fn get_or_borrow(
        &self,
        map: &ClusterMap,
        (node, peer): (NodeId, &Peer),
        [unless_crowded, anyway]: [PageSource; 2],
        block: BlockId,
        pages: Range<u32>,
    ) -> Result<Pages, BlockError> {
        let read = |source| self.get_pages(peer, source, block, pages.clone());
        match read(unless_crowded).await {
            Err(BlockError::Refused(BlockServiceError::Crowded(count))) => {
                // Boxed, so that the usual read does not carry the room for these.
                match Box::pin(self.borrow_pages(map, node, count, block, &pages)).await {
                    Some(pages) => Ok(pages),
                    None => Box::pin(read(anyway)).await,
                }
            }
            answer => answer,
        }
    }

    /// Gets and checks pages that are to reach a user.
    async fn get_pages(
        &self,
        peer: &Peer,
        source: PageSource,
        block: BlockId,
        wanted: Range<u32>,
    ) -> Result<Pages, BlockError> {
        let (pages, none) = (wanted.clone(), Bytes::new());
        let answer = match (self.slice.as_deref(), source) {
            (Some(&key), _) => {
                self.call(peer, &ReadSlice { key, block, pages, source }, none).await
            }
            (None, PageSource::Disk(disk)) => {
                self.call(peer, &ReadBlock { disk, block, pages }, none).await
            }
            (None, PageSource::DiskUnlessCrowded(disk)) => {
                self.call(peer, &TryReadBlock(ReadBlock { disk, block, pages }), none).await
            }
            (None, PageSource::Memory) => {
                self.call(peer, &BorrowBlock { block, pages }, none).await
            }
            (None, PageSource::Region(origin) | PageSource::RegionUnlessCrowded(origin)) => {
                let unless_crowded = source != PageSource::Region(origin);
                self.call(peer, &FetchBlock { origin, block, pages, unless_crowded }, none).await
            }
        }?;
        self.accept(block, wanted, answer).await
    }

    /// Checks pages that are to reach a user. No node is trusted with that, so CRCs will not do.
    pub(super) async fn accept(
        &self,
        block: BlockId,
        pages: Range<u32>,
        (sums, data): (Bytes, Bytes),
    ) -> Result<Pages, BlockError> {
        let bytes = data.len();
        Ok(self.compute(bytes, move || Pages::check_authentic(block, pages, sums, data)).await?)
    }

    /// Asks any one of the first `count` lenders of a block that is crowded on `holder`.
    async fn borrow_pages(
        &self,
        map: &ClusterMap,
        holder: NodeId,
        count: u8,
        block: BlockId,
        pages: &Range<u32>,
    ) -> Option<Pages> {
        let lenders = lenders(map, map.nodes.get(&holder)?.region, block);
        let turn = (self.env.random() as usize).checked_rem(lenders.len().min(count.into()))?;
        let peer = self.peer(map, lenders[turn], pages.len() * PAGE_BYTES).ok()?;
        tokio::select! {
            biased;
            answer = self.get_pages(&peer, PageSource::Memory, block, pages.clone()) => answer.ok(),
            () = peer.until_silent(self.timeouts.read_silence) => None,
        }
    }

    /// Tells a disk's node that its block is damaged or missing.
    pub(super) fn report_damage(&self, map: &ClusterMap, at: DiskAt, block: BlockId) {
        let Ok(peer) = self.peer(map, at.node, 0) else { return };
        let report = ReportDamage { disk: at.disk, block };
        match self.slice.as_deref() {
            Some(&key) => peer.notify(&ReportSliceDamage(key, report)),
            None => peer.notify(&report),
        };
    }

    /// Has `courier` get pages from another region.
    pub(super) async fn fetch_pages(
        &self,
        map: &ClusterMap,
        courier: NodeId,
        origin: RegionId,
        block: BlockId,
        pages: Range<u32>,
    ) -> Result<Pages, BlockError> {
        let peer = self.peer(map, courier, pages.len() * PAGE_BYTES)?;
        let sources = [PageSource::RegionUnlessCrowded(origin), PageSource::Region(origin)];
        self.get_or_borrow(map, (courier, &peer), sources, block, pages).await
    }

    /// The connection for a call that moves that many bytes.
    pub(super) fn peer(
        &self,
        map: &ClusterMap,
        node: NodeId,
        bytes: usize,
    ) -> Result<Peer, RpcError> {
        let address = &map.nodes.get(&node).ok_or(RpcError::Unreachable)?.address;
        let lane = match self.lanes.len() as u64 {
            count if count > 1 && bytes > BULK_BYTES => 1 + self.env.random() % (count - 1),
            _ => 0,
        };
        let (peer, lane) = (self.peers.node(node, address), self.lanes.start + lane as u8);
        Ok(NonZeroU8::new(lane).map(|lane| peer.bulk_lane(lane)).unwrap_or(peer))
    }

    pub(super) async fn call<T, C: Call<Reply = Result<T, BlockServiceError>>>(
        &self,
        peer: &Peer,
        call: &C,
        payload: Bytes,
    ) -> Result<(T, Bytes), BlockError> {
        let (reply, payload) = self.call_patiently(peer, call, payload).await?;
        Ok((reply?, payload))
    }

    /// Waits for as long as bytes are moving.
    pub(super) async fn call_patiently<C: Call>(
        &self,
        peer: &Peer,
        call: &C,
        payload: Bytes,
    ) -> Result<(C::Reply, Bytes), RpcError> {
        self.requests.fetch_add(1, Relaxed);
        let mut answer = pin!(peer.call_with(call, payload));
        let (turn, mut still_since) = (peer.turn(), Instant::now());
        let mut idle = Duration::ZERO;
        while still_since.elapsed() < self.timeouts.call && idle < MAX_IDLE {
            if let Ok(answer) = timeout(LOOK_INTERVAL, &mut answer).await {
                return answer;
            }
            if let Some(moved) = turn.moved() {
                still_since = still_since.max(moved);
                self.watchers.iter().for_each(|progress| progress.note(moved));
            }
            if still_since.elapsed() >= MAX_LULL {
                idle += LOOK_INTERVAL;
            }
        }
        Err(RpcError::Lost)
    }

    /// Codes or checks that many bytes, on another thread if that would hold up other tasks.
    pub async fn compute<T: Send + 'static>(
        &self,
        bytes: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if bytes < HEAVY_BYTES { work() } else { self.env.blocking(work).await }
    }
}
