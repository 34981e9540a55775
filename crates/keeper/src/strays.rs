//! Strays: the blocks that a disk holds for places in volumes that are no longer its own.
//!
//! Usually the place's new disk has them all. But a disk that was given up for dead may return with
//! blocks that repair could not rebuild, and those are the last copies. So losing a place allows no
//! erasure. A stray goes when its span has been seen whole without it, or when no file has the span.
//! Until then the disk gives the stray to the place's new disk, which makes the file readable again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use tidewater_protocol::block::{BlockId, Refusal};
use tidewater_protocol::registry::ConfirmSite;
use tidewater_protocol::volume::{DiskAt, Epoch, Site};
use tidewater_protocol::{DiskId, GroupId, VolumeId};
use tokio::time::{Instant, sleep};

use crate::calls::Lane;
use crate::keeper::{Keeper, Setback};
use crate::records::names;

/// How often a disk looks for volumes whose sites have changed.
const TICK: Duration = Duration::from_secs(1);

/// How many strays of one disk are looked at at once. It is as many as repair restores at once.
const STRAYS_AT_ONCE: usize = 8;

/// What the disks of its site make of a stray.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Need {
    /// Every disk holds its block of the span, and the stray's replacement is sound.
    Redundant,
    /// The span can be read without it, but some disk does not answer.
    Spare,
    /// The site lacks it, or may.
    Wanted,
}

/// What a visit to a volume has left on the disk.
#[derive(Default)]
struct Left {
    /// Whether there are any strays.
    any: bool,
    /// How many strays of saved files the site wants and has not taken.
    owed: u32,
}

/// The last visit to one volume.
struct Visit {
    epoch: Option<Epoch>,
    at: Instant,
    pause: Duration,
    /// As of the last visit that was completed, if any was.
    owed: Option<u32>,
}

impl Keeper {
    /// Hands back or erases the strays of every disk, for good.
    pub async fn settle_strays(self: Arc<Self>) {
        self.mirror.caught_up().await;
        join_all(self.storage.disks().into_iter().map(|disk| self.settle_disk(disk))).await;
    }

    async fn settle_disk(&self, disk: DiskId) {
        let mut visits = BTreeMap::<VolumeId, Visit>::new();
        loop {
            sleep(TICK).await;
            let Ok(volumes) = self.on_disk(disk, |disk| disk.volumes()).await else { continue };
            visits.retain(|volume, _| volumes.binary_search(volume).is_ok());
            for volume in volumes {
                let site = self.mirror.site(volume, self.region).ok().map(|(_, site)| site);
                let epoch = site.as_ref().map(|site| site.epoch);
                let last = visits.get(&volume).filter(|last| last.epoch == epoch);
                if last.is_some_and(|last| last.at.elapsed() < last.pause) {
                    continue;
                }
                let (any_left, owed) = match self.visit(disk, volume, site.as_ref()).await {
                    Ok(Left { any, owed }) => (any, Some(owed)),
                    Err(setback) => {
                        tracing::debug!(%disk, %volume, %setback, "strays have to wait");
                        (true, visits.get(&volume).and_then(|last| last.owed))
                    }
                };
                let care = self.client.map().care;
                let pause = match any_left {
                    true => last.map_or(TICK, |last| last.pause * 2).min(care.repair_grace),
                    // A copy that was sent by an old list of disks may still land here.
                    false => self.sweep_period(),
                };
                visits.insert(volume, Visit { epoch, at: Instant::now(), pause, owed });
            }
            let add = |sum: u32, visit: &Visit| Some(sum.saturating_add(visit.owed?));
            let owed = visits.values().try_fold(0, add);
            self.progress.lock().entry(disk).or_default().owed_blocks = owed;
        }
    }

    async fn visit(
        &self,
        disk: DiskId,
        volume: VolumeId,
        site: Option<&Site>,
    ) -> Result<Left, Setback> {
        let (mut left, mut after) = (Left::default(), None);
        // Without a site nothing can be seen whole. The sweep erases the blocks that no file has.
        let Some(site) = site else { return Ok(left) };
        while let Some(mut strays) = self.own_blocks(disk, volume, &mut after).await? {
            strays.retain(|block| !site.places(disk, block.index));
            let judge = |block| async move { (block, self.need_for(disk, block, site).await) };
            let judged = stream::iter(strays).map(judge).buffer_unordered(STRAYS_AT_ONCE);
            let (redundant, others): (Vec<_>, Vec<_>) = judged
                .collect::<Vec<_>>()
                .await
                .into_iter()
                .partition(|it| it.1 == Need::Redundant);
            let redundant = redundant.into_iter().map(|(block, _)| block).collect();
            // Handing back goes first, since unlike erasing it needs nothing of the primary region.
            self.hand_back_or_erase_dead(disk, site, others, &mut left).await?;
            self.erase_redundant(disk, volume, site.epoch, redundant).await?;
        }
        Ok(left)
    }

    async fn need_for(&self, disk: DiskId, block: BlockId, site: &Site) -> Need {
        let holding = self.holding(block.span, self.region).await;
        if holding.is_whole()
            && let Some(&replacement) = site.disks.get(usize::from(block.index))
            && let read = self.read_block(replacement, block, Lane::Background)
            && self.pace.behind_users(disk, block.span, read).await.is_ok()
        {
            return Need::Redundant;
        }
        if holding.is_readable(block.span) && !holding.has_heard_all() {
            Need::Spare
        } else {
            Need::Wanted
        }
    }

    /// Erases strays whose spans were seen whole on the site of `epoch`, if that is still the site.
    ///
    /// Otherwise two disks with different ideas of the site could each erase a block because the other
    /// has it. While the lock is held this disk cannot be listed, so no other can come to rely on it.
    async fn erase_redundant(
        &self,
        disk: DiskId,
        volume: VolumeId,
        epoch: Epoch,
        blocks: Vec<BlockId>,
    ) -> Result<(), Setback> {
        if blocks.is_empty() {
            return Ok(());
        }
        let _lock = self.lock_volume(volume).await;
        let call = ConfirmSite { volume, region: self.region, epoch };
        if !self.client.call_leader(GroupId::Registry, &call).await? {
            return Err(Refusal::StaleEpoch.into());
        }
        self.on_disk(disk, move |disk| disk.erase(&blocks)).await
    }

    /// A stray of a young file without a record is only kept. The file may be open, or purged.
    async fn hand_back_or_erase_dead(
        &self,
        disk: DiskId,
        site: &Site,
        strays: Vec<(BlockId, Need)>,
        left: &mut Left,
    ) -> Result<(), Setback> {
        let records =
            self.records(strays.iter().map(|(block, _)| block.span.file).collect()).await?;
        let (saved, others): (Vec<_>, Vec<_>) = strays.into_iter().partition(|(block, _)| {
            records.get(&block.span.file).is_some_and(|layout| names(layout, block.span))
        });
        left.any |= !saved.is_empty();
        let wanted = saved.into_iter().filter(|&(_, need)| need == Need::Wanted);
        let wanted: Vec<_> = wanted.map(|(block, _)| block).collect();
        let give = |block| self.hand_back(disk, block, site);
        let given = stream::iter(wanted).map(give).buffer_unordered(STRAYS_AT_ONCE);
        left.owed += given.fold(0, async |owed, given| owed + u32::from(given.is_err())).await;

        let mut blocks: Vec<_> = others.into_iter().map(|(block, _)| block).collect();
        let spans = blocks.iter().map(|block| block.span);
        let (abandoned, unrecorded): (Vec<_>, _) =
            spans.partition(|span| records.contains_key(&span.file));
        let mut dead = self.dead_spans(unrecorded).await?;
        dead.extend(abandoned);
        left.any |= blocks.iter().any(|block| !dead.contains(&block.span));
        blocks.retain(|block| dead.contains(&block.span));
        self.on_disk(disk, move |disk| disk.erase(&blocks)).await
    }

    /// Gives a stray to the disks of its place that lack it. Succeeds if any of them then has it, or
    /// if there is nothing sound to give.
    async fn hand_back(&self, disk: DiskId, block: BlockId, site: &Site) -> Result<(), Setback> {
        let is_of_volume =
            self.mirror.site(block.span.volume, self.region)?.0 == block.span.geometry;
        let give = async |at: DiskAt| match self.read_block(at, block, Lane::Background).await {
            Err(Setback::Disk(Refusal::Missing | Refusal::Damaged)) => {
                match self.on_disk(disk, move |disk| disk.read_block(block)).await {
                    Err(Setback::Disk(Refusal::Missing | Refusal::Damaged)) => Ok(()),
                    stray => self.replace_block(at, &stray?).await,
                }
            }
            read => read.map(drop),
        };
        if !is_of_volume {
            return Ok(());
        }
        let mut outcome = Err(Setback::NoSite);
        for (_, at) in site.holders().filter(|&(index, _)| index == usize::from(block.index)) {
            outcome = outcome.or(self.pace.at_once(block.span, give(at)).await);
        }
        // With this block the span may have enough to rebuild the others.
        _ = self.recover(block.span).await;
        outcome
    }
}
