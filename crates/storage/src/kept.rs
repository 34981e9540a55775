//! A node's part in backups: the calls that read blocks whether they are erased or not, and the time that kept ones last.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::future::join_all;
use tidewater_blocks::Disk;
use tidewater_net::{Context, Env};
use tidewater_protocol::backup::{FindKeptBlocks, ReadKeptBlock};
use tidewater_protocol::block::BlockServiceError;
use tidewater_protocol::{DiskId, RpcError};
use tokio::time::sleep;

use crate::{Storage, Urgency};

/// Counts the time that a disk runs, for as long as it may keep erased blocks. However long a sleep has really taken,
/// as when the process was stopped, it counts as one period.
pub(crate) async fn count_uptime(env: Env, disk: Weak<Disk>) {
    while let Some(period) = disk.upgrade().and_then(|disk| disk.tick_period()) {
        sleep(period).await;
        let Some(disk) = disk.upgrade() else { return };
        // A disk that fails has said so itself, and its time stands still.
        _ = env.blocking(move || disk.tick(period)).await;
    }
}

pub(crate) async fn read(
    storage: Arc<Storage>,
    _: Context,
    ReadKeptBlock { disk, block }: ReadKeptBlock,
) -> Result<(Result<Bytes, BlockServiceError>, Bytes), RpcError> {
    let read = storage.on_disk(disk, Urgency::Read, move |disk| disk.read_even_if_erased(block));
    Ok(match read.await {
        Ok(block) => (Ok(block.sums().clone()), block.data().clone()),
        Err(refusal) => (Err(refusal), Bytes::new()),
    })
}

/// A disk that fails is left out.
pub(crate) async fn find(
    storage: Arc<Storage>,
    _: Context,
    FindKeptBlocks(span): FindKeptBlocks,
) -> Result<Vec<(DiskId, u8)>, RpcError> {
    let look = move |disk: &Disk| {
        let blocks = disk.find_even_if_erased(span)?;
        Ok(Vec::from_iter(blocks.into_iter().map(|block| (disk.id(), block.index))))
    };
    let looks = storage.disks().into_iter().map(|it| storage.on_disk(it, Urgency::Read, look));
    Ok(join_all(looks).await.into_iter().flatten().flatten().collect())
}
