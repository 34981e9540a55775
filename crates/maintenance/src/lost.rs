//! Telling a file that no region has from one that is only out of reach.
//!
//! The answer erases nothing and stops no retry. It only keeps `sync --contents` from waiting for a
//! file that will not come, and has `status` report the file.

use futures::future::{join_all, ready};
use futures::{StreamExt, stream};
use tidewater_protocol::block::{BlockServiceError, ConfirmBlock, SpanId};
use tidewater_protocol::upkeep::{
    ChoreKind, Chores, LookForLost, LookedFor, ReplicationTask, Task, Upkeep,
};
use tidewater_protocol::volume::{ChangedSites, DiskAt, Epoch};
use tidewater_protocol::{FileId, GroupId, RegionId, RpcError, VolumeId};

use crate::worker::{Maintenance, TaskError};

/// How many chores one [`LookForLost`] reads, and how many spans of a file are looked for at once. Both are guesses.
const PAGE: u32 = 64;
const SPANS_AT_ONCE: usize = 32;

impl Maintenance {
    pub async fn look_for_lost(
        &self,
        LookForLost { shard, from, map_version }: LookForLost,
    ) -> Result<LookedFor, TaskError> {
        if self.client.map().version < map_version {
            self.client.refresh_map().await?;
            return Err(RpcError::Behind.into());
        }
        let call = Chores { from: vec![(shard, from)], limit: PAGE };
        let pages = self.client.call_replica(shard.into(), &call).await?;
        let mut chores = Vec::from_iter(pages.into_iter().flat_map(|it| it.chores));
        let next = chores.last().map(|last| last.number + 1);
        chores.retain(|it| it.kind == ChoreKind::CopyLost);
        let looks = join_all(chores.iter().map(|it| self.may_be_back(it))).await;
        let found = Vec::from_iter(chores.iter().zip(looks).filter(|it| it.1).map(|it| it.0.file));
        let any_found = !found.is_empty();
        self.report_found(found).await.map(|()| LookedFor { any_found, next })
    }

    /// Whether no span of a chore's file is known to be lost.
    pub async fn may_be_back(&self, chore: &ReplicationTask) -> bool {
        let spans = stream::iter(self.spans_of(chore).unwrap_or_default());
        let looks = spans.map(|span| self.is_lost(span, chore.layout.origin));
        !looks.buffer_unordered(SPANS_AT_ONCE).any(ready).await
    }

    /// Whether every region's nodes say that they have too few blocks of a span to read it.
    pub async fn is_lost(&self, span: SpanId, origin: RegionId) -> bool {
        let mut asked = Vec::new();
        for region in [self.region].into_iter().chain(self.other_regions(origin)) {
            let site = self.mirror.site(span.volume, region).ok().map(|(_, site)| site);
            asked.push((region, site.as_ref().map(|site| site.epoch)));
            let Some(site) = site else {
                // The origin has a site, whether or not this node has heard of it.
                if region == origin {
                    return false;
                }
                continue;
            };
            let may_hold = |(index, at): (usize, DiskAt)| async move {
                let call =
                    ConfirmBlock { disk: at.disk, epoch: Epoch::ANY, block: span.block(index) };
                let answer = self.ask(at.node, call).await;
                // A node that has no such disk may only have started before that was mounted.
                answer != Err(TaskError::Disk(BlockServiceError::Missing))
            };
            let answers = join_all(site.holders().map(may_hold)).await;
            if answers.into_iter().filter(|&may_hold| may_hold).count() >= span.geometry.data() {
                return false;
            }
        }
        // The mirror may be behind, and a disk that has been drained lacks its blocks too.
        for (region, epoch) in asked {
            if self.is_site_current(span.volume, region, epoch).await != Ok(true) {
                return false;
            }
        }
        true
    }

    /// Whether the registry confirms that a volume's site in `region` has that `epoch`, or that there is none.
    pub async fn is_site_current(
        &self,
        volume: VolumeId,
        region: RegionId,
        epoch: Option<Epoch>,
    ) -> Result<bool, TaskError> {
        let call = ChangedSites { region, known: [(volume, epoch.unwrap_or(Epoch::ANY))].into() };
        let changed = self.client.call_replica(GroupId::Registry, &call).await?;
        Ok(changed.is_empty() == epoch.is_some())
    }

    /// Has the copies of `files` waited for again, if they were called lost.
    pub async fn report_found(&self, files: Vec<FileId>) -> Result<(), TaskError> {
        for (shard, files) in self.by_home(files) {
            let call = Upkeep { shard, task: Task::Found(files) };
            self.client.call_leader(shard.into(), &call).await?;
        }
        Ok(())
    }
}
