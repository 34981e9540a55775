//! Copying directories and entries: those of each shard at the instant, and those of each snapshot.

use anyhow::{Context, Result};
use tidewater_client::Error;
use tidewater_protocol::backup::{Scan, ScanDirs, ScanEntries, Scanned};
use tidewater_protocol::snapshot::Snapshot;
use tidewater_protocol::snapshot::manifest::{Position, ReadSnapshot, Stretch};
use tidewater_protocol::{Call, DirId, FsError, ShardId, codec};

use crate::manifest::Tree;
use crate::source::Source;
use crate::table::{Row, TableName};

pub async fn copy_shard(source: &Source, shard: ShardId) -> Result<()> {
    copy_table(source, shard, Tree::Shard(shard).dirs(), ScanDirs).await?;
    copy_table(source, shard, Tree::Shard(shard).entries(), ScanEntries).await
}

async fn copy_table<K: Row + Ord, V: Row, C: Call<Reply = Option<Scanned<K, V>>>>(
    source: &Source,
    shard: ShardId,
    name: TableName<K, V>,
    call: fn(Scan<K>) -> C,
) -> Result<()> {
    if source.has(&name).await {
        return Ok(());
    }
    let (mut table, mut after) = (source.writer(&name)?, None);
    loop {
        let page = source.ask(shard, &call(Scan { shard, at: source.plan.instant, after })).await?;
        let Scanned { rows, last } = page.ok_or(Error::InstantLost)?;
        rows.into_iter().try_for_each(|(key, value)| table.push(key, value))?;
        if last.is_none() {
            return table.finish(source.client.env()).await;
        }
        after = last;
    }
}

/// Whether every shard can still be read at the instant.
pub async fn is_instant_readable(source: &Source) -> Result<bool> {
    let ask = |shard: ShardId| {
        let (client, at) = (source.client.clone(), source.plan.instant);
        let call = ScanDirs(Scan { shard, at, after: Some(DirId(u64::MAX)) });
        async move { Ok(client.call_replica(shard.into(), &call).await?.is_some()) }
    };
    Ok(!source.for_each(source.plan.map.shards.all(), ask).await?.contains(&false))
}

/// The inner error says that the snapshot has been deleted, or is damaged.
pub async fn copy_snapshot(source: &Source, snapshot: &Snapshot) -> Result<Result<(), FsError>> {
    let (tree, seen) = (Tree::Snapshot(snapshot.id), source.plan.instant);
    if source.has(&tree.dirs()).await && source.has(&tree.entries()).await {
        return Ok(Ok(()));
    }
    let (mut dirs, mut entries) = (source.writer(&tree.dirs())?, source.writer(&tree.entries())?);
    // Any node answers for any page.
    let shard = source.plan.map.shards.of(snapshot.top());
    let (mut dir, mut position) = (snapshot.top(), Position::START);
    while snapshot.dirs().contains(&dir) {
        let call = ReadSnapshot { snapshot: snapshot.id, dir, position: position.clone(), seen };
        let page: Vec<Stretch> = match source.ask(shard, &call).await? {
            Ok(page) => codec::decode_message(&page).context("a page of a snapshot")?,
            Err(no) => return Ok(Err(no)),
        };
        for stretch in page {
            if (stretch.dir, &stretch.start) != (dir, &position) {
                return Ok(Err(FsError::SnapshotDamaged));
            }
            if position == Position::START {
                dirs.push(dir, stretch.directory)?;
            }
            for (name, found) in stretch.entries {
                entries.push((dir, name), found.entry)?;
            }
            (dir, position) =
                stretch.end.map_or((DirId(dir.0 + 1), Position::START), |it| (dir, it));
        }
        if (dir, &position) == (call.dir, &call.position) {
            return Ok(Err(FsError::SnapshotDamaged));
        }
    }
    dirs.finish(source.client.env()).await?;
    entries.finish(source.client.env()).await.map(Ok)
}
