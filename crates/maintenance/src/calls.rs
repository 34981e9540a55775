//! The worker's calls to other storage nodes, and how long it waits for them.

use std::time::Duration;

use bytes::Bytes;
use tidewater_blocks::Block;
use tidewater_client::contents::{BlockError, BlockIo};
use tidewater_net::Peer;
use tidewater_protocol::block::{BlockId, BlockServiceError};
use tidewater_protocol::volume::{DiskAt, Epoch};
use tidewater_protocol::{Call, NodeId, NodeKind, RpcError};
use tokio::time::sleep;

use crate::mirror::POLL_PERIOD;
use crate::worker::{Maintenance, TaskError};

/// The longest wait for a node that is alive. Its disk may hang, or a frame be lost.
const CALL_TIMEOUT: Duration = Duration::from_secs(15);

/// A node that is too busy for a block is asked again this often, this many times.
const BUSY_PAUSE: Duration = Duration::from_millis(100);
const BUSY_ATTEMPTS: usize = 50;

/// Whom a read is for, which decides the connections that it takes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Lane {
    /// A reader is waiting, and must not queue behind the backlog.
    Urgent,
    /// Nobody is.
    Background,
    /// Nobody is, and the disks spin, so they make it wait for their users.
    BehindUsers,
}

impl Maintenance {
    pub fn peer(&self, node: NodeId) -> Result<Peer, RpcError> {
        let map = self.client.map();
        let address = &map.nodes.get(&node).ok_or(RpcError::Unreachable)?.address;
        Ok(self.client.peers().node(node, address))
    }

    /// Fails if the node is known to be silent, which spares waiting for it.
    fn require_heard(&self, node: NodeId) -> Result<(), RpcError> {
        if self.mirror.is_silent(node) { Err(RpcError::Unreachable) } else { Ok(()) }
    }

    /// Makes a short call to a storage node, unless that is known to be silent.
    pub async fn ask<T, C>(&self, node: NodeId, call: C) -> Result<T, TaskError>
    where
        C: Call<Reply = Result<T, BlockServiceError>>,
    {
        self.require_heard(node)?;
        self.ask_anyway(node, call).await
    }

    /// Makes a short call to a storage node, whatever the registry thinks of it.
    pub async fn ask_anyway<T, C>(&self, node: NodeId, call: C) -> Result<T, TaskError>
    where
        C: Call<Reply = Result<T, BlockServiceError>>,
    {
        Ok(self.peer(node)?.call_within(CALL_TIMEOUT, &call).await??)
    }

    /// Reads one whole block, and checks its pages.
    pub async fn read_block(
        &self,
        at: DiskAt,
        block: BlockId,
        lane: Lane,
    ) -> Result<Block, TaskError> {
        self.read_through(self.io(lane), at, block).await
    }

    /// The same, through `io`.
    pub async fn read_through(
        &self,
        io: &BlockIo,
        at: DiskAt,
        block: BlockId,
    ) -> Result<Block, TaskError> {
        let map = self.client.map();
        self.patiently(at.node, || io.read_block(&map, at, block)).await
    }

    pub fn io(&self, lane: Lane) -> &BlockIo {
        match lane {
            Lane::Urgent => &self.urgent,
            Lane::Background => &self.background,
            Lane::BehindUsers => &self.behind_users,
        }
    }

    /// Reads a block that is to be relied on without the rest of its span. A forgery counts as damage.
    pub async fn read_authentic(
        &self,
        at: DiskAt,
        id: BlockId,
        lane: Lane,
    ) -> Result<Block, TaskError> {
        let block = self.read_block(at, id, lane).await?;
        Ok(self.background.compute(id.span.block_bytes(), move || block.authenticate()).await?)
    }

    /// Stores a block that a disk lacks.
    pub async fn write_block(
        &self,
        at: DiskAt,
        epoch: Epoch,
        block: &Block,
    ) -> Result<(), TaskError> {
        let map = self.client.map();
        self.patiently(at.node, || self.background.write_block(&map, at, epoch, block)).await
    }

    /// Stores a block in place of a wrong one.
    pub async fn replace_block(&self, at: DiskAt, block: &Block) -> Result<(), TaskError> {
        let map = self.client.map();
        self.patiently(at.node, || self.background.replace_block(&map, at, Epoch::ANY, block)).await
    }

    /// Makes a call about many blocks. Returns an answer for each, and the payload.
    pub async fn ask_for_many<T, C>(
        &self,
        node: NodeId,
        call: C,
        payload: Bytes,
    ) -> Result<(Vec<T>, Bytes), TaskError>
    where
        C: Call<Reply = Result<Vec<T>, BlockServiceError>>,
    {
        let map = self.client.map();
        let call = || self.background.call_node(&map, node, &call, payload.clone());
        self.patiently(node, call).await
    }

    /// Makes a call about a block unless its node is silent, and again while that is busy.
    async fn patiently<T, F>(&self, node: NodeId, call: impl Fn() -> F) -> Result<T, TaskError>
    where
        F: Future<Output = Result<T, BlockError>>,
    {
        self.while_heard(node, while_busy(call)).await
    }

    /// Gives `work` up if `node` is silent.
    pub async fn while_heard<T>(
        &self,
        node: NodeId,
        work: impl Future<Output = Result<T, TaskError>>,
    ) -> Result<T, TaskError> {
        self.require_heard(node)?;
        tokio::select! {
            biased;
            answer = work => answer,
            () = self.until_lost(node) => Err(RpcError::Lost.into()),
        }
    }

    /// Waits until the registry's word is enough to give up on a node. One far away may only have had
    /// its heartbeats crowded out by the copying, so most of its region must be silent with it.
    async fn until_lost(&self, node: NodeId) {
        loop {
            sleep(POLL_PERIOD).await;
            let map = self.client.map();
            if let Some(region) = map.nodes.get(&node).map(|node| node.region)
                && self.mirror.is_silent(node)
            {
                let nodes = || map.nodes_in(region, NodeKind::Storage);
                let silent = nodes().filter(|&(id, _)| self.mirror.is_silent(id)).count();
                if region == self.region || 2 * silent > nodes().count() {
                    return;
                }
            }
        }
    }
}

/// Makes a call about a block, and again while its node is busy.
pub async fn while_busy<T, F>(call: impl Fn() -> F) -> Result<T, TaskError>
where
    F: Future<Output = Result<T, BlockError>>,
{
    for _ in 0..BUSY_ATTEMPTS {
        match call().await {
            Ok(reply) => return Ok(reply),
            Err(BlockError::Refused(refusal)) => return Err(refusal.into()),
            Err(BlockError::Failed(RpcError::Busy)) => sleep(BUSY_PAUSE).await,
            Err(BlockError::Failed(failure)) => return Err(failure.into()),
        }
    }
    Err(RpcError::Busy.into())
}
