//! Passing on the short calls of a client that has this node for its [relay](tidewater_protocol::relay).

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use tidewater_blocks::rebind_sums;
use tidewater_client::contents::{BlockError, STALL_STEP};
use tidewater_net::Context;
use tidewater_protocol::block::{BlockServiceError, PAGE_BYTES, TryReadBlock, WriteBlock};
use tidewater_protocol::relay::{MAX_RELAYED_BYTES, RelayCopies, RelayRead, Relayed};
use tidewater_protocol::volume::{DiskAt, Geometry};
use tidewater_protocol::{ClusterMap, NodeId, NodeKind, RegionId};

use crate::worker::Maintenance;

fn is_storage_in(map: &ClusterMap, region: RegionId, node: NodeId) -> bool {
    map.nodes.get(&node).is_some_and(|it| (it.region, it.kind) == (region, NodeKind::Storage))
}

/// Answers [`RelayCopies`].
pub async fn write(worker: &Arc<Maintenance>, context: Context, call: RelayCopies) -> Relayed {
    let (RelayCopies { disks, epoch, span, sums, proof }, map) = (&call, &worker.client.map());
    let is_valid = span.is_valid()
        && span.geometry == Geometry::Copies
        && context.payload.len() <= MAX_RELAYED_BYTES
        && sums.len() <= PAGE_BYTES
        && (proof.cross_checksum.hashes.len(), proof.cross_checksum.fingerprints.len()) == (1, 0)
        && disks.iter().all(|at| is_storage_in(map, worker.region, at.node));
    if !is_valid {
        return Relayed::Failed;
    }
    let context = &context;
    let write = |index: usize| async move {
        let DiskAt { node, disk } = disks[index];
        let (block, proof) = (span.block(index), Some(proof.clone()));
        let sums = rebind_sums(sums, 0, span.block(0), block);
        let call = WriteBlock { disk, epoch: *epoch, block, sums, proof };
        let is_stored = if node == worker.node {
            worker.storage.clone().write(context.clone(), call).await == Ok(Ok(()))
        } else {
            let (io, payload) = (&worker.urgent, context.payload.clone());
            tokio::select! {
                biased;
                answer = io.call_node(map, node, &call, payload) => answer.is_ok(),
                () = io.until_stalled(map, node, STALL_STEP) => return Err(Relayed::Stalled(node)),
            }
        };
        is_stored.then_some(()).ok_or(Relayed::Failed)
    };
    try_join_all((0..disks.len()).map(write)).await.err().unwrap_or(Relayed::Stored)
}

/// Answers [`RelayRead`].
pub async fn read(
    worker: &Maintenance,
    RelayRead(node, call): RelayRead,
) -> (Result<Bytes, BlockServiceError>, Bytes) {
    let map = worker.client.map();
    // A range may begin and end within a page.
    let is_short = call.pages.len() <= MAX_RELAYED_BYTES / PAGE_BYTES + 1;
    if !is_short || !is_storage_in(&map, worker.region, node) {
        return (Err(BlockServiceError::OutOfReach), Bytes::new());
    }
    match worker.urgent.call_node(&map, node, &TryReadBlock(call), Bytes::new()).await {
        Ok((sums, data)) => (Ok(sums), data),
        Err(BlockError::Refused(refusal)) => (Err(refusal), Bytes::new()),
        Err(BlockError::Failed(_)) => (Err(BlockServiceError::OutOfReach), Bytes::new()),
    }
}
