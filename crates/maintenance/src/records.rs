//! Asking the shards which files were saved, and with which spans.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tidewater_protocol::block::SpanId;
use tidewater_protocol::losses::ListRecords;
use tidewater_protocol::policy::FindForeign;
use tidewater_protocol::upkeep::{AreNamed, Fates};
use tidewater_protocol::{FileId, Layout, RegionId, ShardId, Time};
use tokio::time::timeout;

use crate::worker::{Maintenance, TaskError};

/// The most files in one call about their fates.
const FATES_AT_ONCE: usize = 128;

/// How many such calls are made at once.
const FATE_CALLS_AT_ONCE: usize = 16;

/// How long a courier waits to hear whether to store a span. It outlasts the search for another replica.
const FOREIGN_TIMEOUT: Duration = Duration::from_secs(2);

impl Maintenance {
    /// Where a span's file was written, if that file's record names the span.
    pub async fn origin_if_saved(&self, span: SpanId) -> Result<Option<RegionId>, TaskError> {
        let records = self.records(vec![span.file]).await?;
        Ok(records.get(&span.file).filter(|layout| span.is_in(layout)).map(|layout| layout.origin))
    }

    /// Whether this region's copy of a saved file has been logged as done.
    pub async fn was_copied(&self, file: FileId) -> Result<bool, TaskError> {
        let (seen, suspected) = (Time::ZERO, Time::ZERO);
        let call = ListRecords { shard: file.home(), seen, suspected, from: Some(file) };
        let page = self.client.call_replica(file.home().into(), &call).await?;
        Ok(page.files.first().is_some_and(|&(first, _)| first == file))
    }

    /// Those of `files` that a policy keeps out of this region.
    pub async fn foreign_among(&self, files: Vec<FileId>) -> Result<BTreeSet<FileId>, TaskError> {
        let ask = |(shard, files): (ShardId, Vec<FileId>)| async move {
            self.client.call_replica(shard.into(), &FindForeign(shard, files)).await
        };
        let asks = stream::iter(self.by_home(files)).map(ask).buffer_unordered(FATE_CALLS_AT_ONCE);
        Ok(asks.try_concat().await?.into_iter().collect())
    }

    /// Whether that is known of `file`. A span that is stored in doubt is erased with its file.
    pub async fn is_foreign(&self, file: FileId) -> bool {
        let answer = timeout(FOREIGN_TIMEOUT, self.foreign_among(vec![file])).await;
        matches!(answer, Ok(Ok(foreign)) if !foreign.is_empty())
    }

    /// The layouts of those of `files` that have a record, as far as this region knows.
    pub async fn records(&self, files: Vec<FileId>) -> Result<BTreeMap<FileId, Layout>, TaskError> {
        self.fates(files, false).await
    }

    /// The same, as [`Fates`] gives them.
    pub async fn fates(
        &self,
        files: Vec<FileId>,
        unless_kept: bool,
    ) -> Result<BTreeMap<FileId, Layout>, TaskError> {
        let ask = |(shard, files): (ShardId, Vec<FileId>)| async move {
            let (mut call, mut found) = (Fates { shard, files, unless_kept }, Vec::new());
            while !call.files.is_empty() {
                let fates = self.client.call_replica(shard.into(), &call).await?;
                found.extend(call.files.drain(..fates.len().min(call.files.len())).zip(fates));
            }
            Ok::<_, TaskError>(found)
        };
        let mut replies =
            stream::iter(self.by_home(files)).map(ask).buffer_unordered(FATE_CALLS_AT_ONCE);
        let mut records = BTreeMap::new();
        while let Some(fates) = replies.next().await {
            records.extend(fates?.into_iter().filter_map(|(file, layout)| Some((file, layout?))));
        }
        Ok(records)
    }

    /// For each of `spans` whose file has a record, as far as this region knows, whether that names the span.
    pub async fn are_named(
        &self,
        mut spans: Vec<SpanId>,
    ) -> Result<BTreeMap<SpanId, bool>, TaskError> {
        let shards = self.client.map().shards;
        spans.retain(|span| shards.contains(span.file.home()));
        spans.sort_unstable_by_key(|span| (span.file.home(), span.file, span.number));
        let homes = spans.chunk_by(|a, b| a.file.home() == b.file.home());
        let call =
            |spans: &[SpanId]| AreNamed { shard: spans[0].file.home(), spans: spans.to_vec() };
        let calls = Vec::from_iter(homes.flat_map(|it| it.chunks(AreNamed::MAX_SPANS)).map(call));
        let ask = |call: AreNamed| async move {
            let answers = self.client.call_replica(call.shard.into(), &call).await?;
            Ok::<_, TaskError>(call.spans.into_iter().zip(answers))
        };
        let mut replies = stream::iter(calls).map(ask).buffer_unordered(FATE_CALLS_AT_ONCE);
        let mut named = BTreeMap::new();
        while let Some(answers) = replies.next().await {
            named.extend(answers?.filter_map(|(span, is_named)| Some((span, is_named?))));
        }
        Ok(named)
    }

    /// Sorts files into batches by their home shards. One whose id names no shard is left out.
    pub fn by_home(&self, mut files: Vec<FileId>) -> Vec<(ShardId, Vec<FileId>)> {
        let shards = self.client.map().shards;
        files.retain(|file| shards.contains(file.home()));
        files.sort_unstable_by_key(|&file| (file.home(), file));
        files.dedup();
        let homes = files.chunk_by(|a, b| a.home() == b.home());
        let batches = homes.flat_map(|files| files.chunks(FATES_AT_ONCE));
        batches.map(|files| (files[0].home(), files.to_vec())).collect()
    }
}
