//! The cluster at a backup's instant, and the directory that it is being copied to.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use tidewater_client::Client;
use tidewater_protocol::{Call, ShardId};
use tokio::time::{Instant, sleep};

use crate::directory::Directory;
use crate::manifest::Plan;
use crate::table::{Row, Table, TableName, TableWriter};

/// How many shards are read at once for each replica set, and in all. Each reader rests for as long as its last call took,
/// so a set has two calls under way at most, and fewer pages a second the busier it is (journal/backups.md).
const READERS_PER_SET: usize = 4;
const MAX_READERS: usize = 16;

/// A page that has waited for an election says nothing about load.
const LONGEST_REST: Duration = Duration::from_millis(500);

pub struct Source {
    /// It holds the instant.
    pub client: Client,
    pub plan: Plan,
    pub directory: Directory,
}

impl Source {
    /// Asks a replica of `shard`, and then rests.
    pub async fn ask<C: Call>(&self, shard: ShardId, call: &C) -> Result<C::Reply> {
        let asked = Instant::now();
        let reply = self.client.call_replica(shard.into(), call).await?;
        sleep(asked.elapsed().min(LONGEST_REST)).await;
        Ok(reply)
    }

    /// Runs `work` for a few of `all` at a time, each on a task of its own.
    pub async fn for_each<I, T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        all: impl IntoIterator<Item = I>,
        work: impl Fn(I) -> F,
    ) -> Result<Vec<T>> {
        let sets = self.client.map().sets(self.client.region()).len();
        let tasks = stream::iter(all).map(|it| self.client.env().spawn_owned(work(it)));
        tasks.buffer_unordered((READERS_PER_SET * sets).min(MAX_READERS)).try_collect().await
    }

    pub fn writer<K: Row + Ord, V: Row>(
        &self,
        name: &TableName<K, V>,
    ) -> Result<TableWriter<K, V>> {
        TableWriter::new(&self.directory, name, self.plan.id)
    }

    pub fn table<K: Row + Ord, V: Row>(&self, name: &TableName<K, V>) -> Result<Arc<Table<K, V>>> {
        Table::open(&self.directory, name, self.plan.id)
    }

    /// Whether an earlier run has left the whole table.
    pub async fn has<K: Row + Ord, V: Row>(&self, name: &TableName<K, V>) -> bool {
        let Ok(table) = self.table(name) else { return false };
        self.client.env().blocking(move || table.verify().is_ok()).await
    }
}
