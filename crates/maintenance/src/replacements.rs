//! Copying into a full region the replacements that its old versions wait for.
//!
//! A replaced version keeps its room until its replacement is in two regions, and a full disk takes no copy. So one
//! node of the region copies those replacements into the slack that is kept for repair. It takes only those that free at
//! least what they take, one at a time, so the slack comes back. Old bytes that something else keeps too may never
//! be freed, so their replacements leave half of the slack alone.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewater_blocks::SLACK_DIVISOR;
use tidewater_protocol::block::SpanId;
use tidewater_protocol::registry::ListDisks;
use tidewater_protocol::upkeep::{HeldFile, ListHeld};
use tidewater_protocol::{FileId, GroupId, Layout, ShardId};
use tokio::time::sleep;

use crate::worker::{Maintenance, TaskError};

/// About as long as it takes for a copy to be logged, and for the version that it releases to be erased.
const PERIOD: Duration = Duration::from_secs(4);

/// Some of the records of one file.
type Records = BTreeMap<FileId, Layout>;

struct Replacement {
    lacking: Records,
    /// Whether it frees what it takes even if copies, snapshots and readers keep what they have.
    is_sure_to_pay: bool,
}

impl Maintenance {
    /// Does that whenever it is this node's job, for good.
    pub async fn copy_replacements(self: Arc<Self>) {
        self.mirror.caught_up().await;
        loop {
            sleep(PERIOD).await;
            if self.speaks_for_region()
                && let Err(setback) = self.copy_into_slack().await
            {
                tracing::debug!(%setback, "replacements have to wait for room");
            }
        }
    }

    async fn copy_into_slack(&self) -> Result<(), TaskError> {
        let disks = self.client.call_replica(GroupId::Registry, &ListDisks(self.region)).await?;
        if disks.iter().all(|it| it.used_bytes <= it.capacity_bytes / 4 * 3) {
            return Ok(());
        }
        let free_bytes: u64 =
            disks.iter().map(|it| it.capacity_bytes.saturating_sub(it.used_bytes)).sum();
        let mut worthwhile = Vec::new();
        for shard in self.client.map().shards.all() {
            worthwhile.extend(self.worthwhile_replacements(shard).await?);
        }
        // With its parity it must fit whole. A part would only use up the slack.
        worthwhile.retain(|it| 2 * size(&it.lacking) <= free_bytes);
        worthwhile.sort_by_key(|it| (!it.is_sure_to_pay, size(&it.lacking)));
        let capacity_bytes: u64 = disks.iter().map(|it| it.capacity_bytes).sum();
        let mut stake_bytes = free_bytes.saturating_sub(capacity_bytes / SLACK_DIVISOR / 2);
        worthwhile.retain(|it| {
            // As copies it takes three times its size.
            stake_bytes = stake_bytes.saturating_sub(3 * size(&it.lacking));
            it.is_sure_to_pay || stake_bytes > 0
        });
        for (file, layout) in worthwhile.into_iter().flat_map(|it| it.lacking) {
            for (number, span) in layout.spans.into_iter().enumerate() {
                let geometry = self.mirror.site(span.volume, self.region)?.0;
                let span = SpanId::new(file, number, span, geometry);
                let is_refused = !self.holding(span, self.region).await.has_heard_all();
                if is_refused && self.are_all_heard(span) {
                    self.recover(span).await?;
                }
            }
        }
        Ok(())
    }

    async fn worthwhile_replacements(&self, shard: ShardId) -> Result<Vec<Replacement>, TaskError> {
        let held = self.client.call_replica(shard.into(), &ListHeld(shard)).await?;
        // What a file's copy or release would free, since a chain of versions goes together.
        let (mut freed_by, mut worthwhile) = (BTreeMap::new(), Vec::new());
        for HeldFile { file, mut records, replacement, replacement_records } in held {
            records.retain(|id| !replacement_records.contains(id));
            let here = self.records_if(records, true).await?;
            let (mut freed, mut surely) = freed_by.get(&file).copied().unwrap_or((0, 0));
            freed += size(&here);
            surely += size(&self.fates(here.into_keys().collect(), true).await?);
            freed_by.insert(replacement, (freed, surely));
            if freed > 0 {
                let mut lacking = self.records_if(replacement_records, false).await?;
                let foreign = self.foreign_among(lacking.keys().copied().collect()).await?;
                lacking.retain(|id, _| !foreign.contains(id));
                if size(&lacking) <= freed {
                    worthwhile
                        .push(Replacement { is_sure_to_pay: size(&lacking) <= surely, lacking });
                }
            }
        }
        Ok(worthwhile)
    }

    /// Those of the records `ids` that this region has copied, or those that it has not.
    pub async fn records_if(
        &self,
        ids: Vec<FileId>,
        is_copied: bool,
    ) -> Result<Records, TaskError> {
        let mut chosen = BTreeMap::new();
        for (id, layout) in self.records(ids).await? {
            chosen.extend((self.was_copied(id).await? == is_copied).then_some((id, layout)));
        }
        Ok(chosen)
    }
}

fn size(records: &Records) -> u64 {
    records.values().map(Layout::size).sum()
}
