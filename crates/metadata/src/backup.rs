//! Showing a shard at one instant, page by page, to a backup.

use std::sync::Arc;

use tidewater_kv::{KvError, State};
use tidewater_namespace::Shard;
use tidewater_net::Router;
use tidewater_protocol::backup::{ScanDirs, ScanEntries, ScanRecords, ScanTails};
use tidewater_protocol::{RpcError, ShardId, Time};

use crate::node::Node;
use crate::reads::TIMEOUT;

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, async |node: Arc<Node>, _, ScanDirs(scan)| {
        let shards = node.shards;
        read_at(&node, scan.shard, scan.at, |it, state| it.scan_dirs(state, shards, &scan)).await
    });
    router.on(node, async |node: Arc<Node>, _, ScanEntries(scan)| {
        read_at(&node, scan.shard, scan.at, |it, state| it.scan_entries(state, &scan)).await
    });
    router.on(node, async |node: Arc<Node>, _, ScanTails { shard, at, tails }| {
        read_at(&node, shard, at, |it, state| it.scan_tails(state, &tails)).await
    });
    router.on(node, async |node: Arc<Node>, _, call: ScanRecords| {
        read_at(&node, call.shard, call.at, |it, state| it.files().scan_records(state, &call)).await
    });
}

/// Reads once the shard's state at that instant is final: no move that may have been decided by then is unsettled.
async fn read_at<T>(
    node: &Node,
    shard: ShardId,
    at: Time,
    read: impl Fn(&Shard, &dyn State) -> Result<T, KvError>,
) -> Result<T, RpcError> {
    if !node.shards.contains(shard) {
        return Err(RpcError::Malformed("no such shard".into()));
    }
    node.bring_to(shard, at).await?;
    node.read_until(shard, TIMEOUT, |it, state, now| {
        (it.safe_time(now) >= at).then(|| read(it, state)).transpose()
    })
    .await
}
