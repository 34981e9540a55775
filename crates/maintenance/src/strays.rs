//! Strays: the blocks that a disk holds for places in volumes that are no longer its own.
//!
//! Usually the place's new disk has them all. But a disk that was given up for dead may return with
//! blocks that repair could not rebuild, and those are the last copies. So losing a place allows no
//! erasure. A stray goes when its span has been seen whole without it, or when no file has the span.
//! Until then the disk gives the stray to the place's new disk, which makes the file readable again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tidewater_blocks::Block;
use tidewater_protocol::block::{BlockId, BlockServiceError, SpanId, VerifyBlock};
use tidewater_protocol::losses::ReportLosses;
use tidewater_protocol::registry::ConfirmSite;
use tidewater_protocol::volume::{DiskAt, Epoch, Site};
use tidewater_protocol::{DiskId, GroupId, NodeId, VolumeId};
use tokio::time::{Instant, sleep};

use crate::calls::Lane;
use crate::worker::{Maintenance, TaskError};

/// How often a disk looks for volumes whose sites have changed.
const TICK: Duration = Duration::from_secs(1);

/// How many strays of one disk are looked at at once. It is as many as repair restores at once.
const STRAYS_AT_ONCE: usize = 8;

/// What the disks of its site make of a stray.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Need {
    /// Every disk holds its block of the span, and the stray's replacement is sound.
    Redundant,
    /// The span can be read without it, and its place is not known to lack it, but some disk does not answer.
    Spare,
    /// The site lacks it, or may.
    Wanted,
}

/// What a visit to a volume has left on the disk.
#[derive(Default)]
struct Left {
    /// Whether there are any strays.
    any: bool,
    /// How many strays the site wants and has not taken.
    owed: u32,
    /// The strays without a record that it has given to the site.
    given: BTreeSet<BlockId>,
}

/// All that can make a disk owe more blocks of a volume than it did.
#[derive(PartialEq, Eq)]
struct Circumstances {
    epoch: Option<Epoch>,
    /// How many blocks the disk has acknowledged, if it is not in the site. A writer or a courier that
    /// goes by an old list of disks still sends it some.
    stray_writes: u64,
    /// The nodes of the site that do not answer.
    silent: Vec<NodeId>,
}

/// The last visit to one volume.
struct Visit {
    /// As they were before it began.
    circumstances: Circumstances,
    at: Instant,
    pause: Duration,
    /// What it left, unless it was not completed.
    left: Option<Left>,
}

impl Visit {
    /// Whether nothing has happened since that could change what it found.
    fn stands(&self, now: &Circumstances) -> bool {
        let then = &self.circumstances;
        match self.left {
            Some(Left { any: false, .. }) => {
                (then.epoch, then.stray_writes) == (now.epoch, now.stray_writes)
            }
            _ => then == now,
        }
    }
}

/// The visits of each disk that has been through all of its volumes since it booted.
#[derive(Default)]
pub struct Visits(Mutex<BTreeMap<DiskId, DiskVisits>>);

type DiskVisits = Arc<Mutex<BTreeMap<VolumeId, Visit>>>;

impl Maintenance {
    /// Hands back or erases the strays of every disk, for good.
    pub async fn settle_strays(self: Arc<Self>) {
        self.mirror.caught_up().await;
        let (mut known, mut settling) = (BTreeSet::new(), FuturesUnordered::new());
        loop {
            // A disk that was left out at the start may have been opened since.
            let new = self.storage.disks().into_iter().filter(|&disk| known.insert(disk));
            settling.extend(new.map(|disk| self.settle_disk(disk)));
            tokio::select! {
                biased;
                Some(()) = settling.next() => {}
                () = sleep(TICK) => {}
            }
        }
    }

    /// How many strays a disk has been unable to hand back, unless it has yet to look or to look again.
    pub fn owed_blocks(&self, disk: DiskId) -> Option<u32> {
        let visits = self.visits.0.lock().get(&disk)?.clone();
        let (visits, writes) = (visits.lock(), self.storage.acknowledged(disk));
        if !writes.keys().all(|volume| visits.contains_key(volume)) {
            return None;
        }
        visits.iter().try_fold(0, |sum: u32, (&volume, visit)| {
            let stands = visit.stands(&self.circumstances(disk, volume, &writes).0);
            Some(sum.saturating_add(visit.left.as_ref().filter(|_| stands)?.owed))
        })
    }

    fn circumstances(
        &self,
        disk: DiskId,
        volume: VolumeId,
        writes: &BTreeMap<VolumeId, u64>,
    ) -> (Circumstances, Option<Site>) {
        let site = self.mirror.site(volume, self.region).ok().map(|(_, site)| site);
        let is_in_site = site.as_ref().is_some_and(|site| site.involves(disk));
        let nodes = site.iter().flat_map(Site::holders).map(|(_, at)| at.node);
        let circumstances = Circumstances {
            epoch: site.as_ref().map(|site| site.epoch),
            stray_writes: writes.get(&volume).filter(|_| !is_in_site).map_or(0, |&count| count),
            silent: nodes.filter(|&node| self.mirror.is_silent(node)).collect(),
        };
        (circumstances, site)
    }

    async fn settle_disk(&self, disk: DiskId) {
        let visits = DiskVisits::default();
        loop {
            sleep(TICK).await;
            let writes = self.storage.acknowledged(disk);
            let Ok(volumes) = self.on_disk(disk, |disk| disk.volumes()).await else { continue };
            let volumes: BTreeSet<_> = volumes.into_iter().chain(writes.keys().copied()).collect();
            visits.lock().retain(|volume, _| volumes.contains(volume));
            for volume in volumes {
                let (circumstances, site) = self.circumstances(disk, volume, &writes);
                let (last_pause, given_before) = match visits.lock().get(&volume) {
                    Some(last) if !last.stands(&circumstances) => (None, None),
                    Some(last) if last.at.elapsed() < last.pause => continue,
                    Some(last) => (Some(last.pause), last.left.as_ref().map(|it| it.given.clone())),
                    None => (None, None),
                };
                let left = self.visit(disk, volume, site.as_ref()).await;
                // The site has erased what it lacks again, so its file was purged. A failure is met by the next visit.
                if let (Ok(left), Some(before)) = (&left, given_before)
                    && !left.given.is_disjoint(&before)
                {
                    _ = self.erase_closed(disk, Vec::from_iter(&left.given & &before)).await;
                }
                let note = |setback: &TaskError| {
                    tracing::debug!(%disk, %volume, %setback, "strays have to wait");
                };
                let left = left.inspect_err(note).ok();
                let care = self.client.map().care;
                let pause = match left {
                    Some(Left { any: false, .. }) => self.sweep_period(),
                    _ => last_pause.map_or(TICK, |pause| pause * 2).min(care.repair_grace),
                };
                let visit = Visit { circumstances, at: Instant::now(), pause, left };
                visits.lock().insert(volume, visit);
            }
            self.visits.0.lock().insert(disk, visits.clone());
        }
    }

    async fn visit(
        &self,
        disk: DiskId,
        volume: VolumeId,
        site: Option<&Site>,
    ) -> Result<Left, TaskError> {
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
            && let read = self.read_from_device(replacement, block)
            && self.pace.behind_users(disk, block.span, read).await.is_ok()
        {
            return Need::Redundant;
        }
        if holding.is_readable(block.span) && !holding.has_heard_all() && !holding.lacks(block) {
            Need::Spare
        } else {
            Need::Wanted
        }
    }

    /// Reads a block for which another copy is to be erased. Verifying it first drops what its node has cached of it.
    async fn read_from_device(&self, at: DiskAt, block: BlockId) -> Result<Block, TaskError> {
        self.ask(at.node, VerifyBlock { disk: at.disk, block }).await?;
        self.read_authentic(at, block, Lane::Background).await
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
    ) -> Result<(), TaskError> {
        if blocks.is_empty() {
            return Ok(());
        }
        let _lock = self.lock_volume(volume).await;
        let call = ConfirmSite { volume, region: self.region, epoch };
        if !self.client.call_leader(GroupId::Registry, &call).await? {
            return Err(BlockServiceError::StaleEpoch.into());
        }
        self.on_disk(disk, move |disk| disk.erase(&blocks)).await
    }

    /// A stray of a young file without a record is handed back too, since the file may still be open. If it was
    /// purged and left no fence, the sweep erases it again.
    async fn hand_back_or_erase_dead(
        &self,
        disk: DiskId,
        site: &Site,
        mut strays: Vec<(BlockId, Need)>,
        left: &mut Left,
    ) -> Result<(), TaskError> {
        let records =
            self.records(strays.iter().map(|(block, _)| block.span.file).collect()).await?;
        let is_saved = |span: SpanId| records.get(&span.file).is_some_and(|it| span.is_in(it));
        let others = strays.iter().map(|(block, _)| block.span).filter(|&span| !is_saved(span));
        let (abandoned, unrecorded): (Vec<_>, _) =
            others.partition(|span| records.contains_key(&span.file));
        // This needs the primary region, and handing back must not wait for that.
        let fenced = self.dead_or_purged(unrecorded).await;
        let dead: BTreeSet<_> = fenced.iter().flatten().copied().chain(abandoned).collect();
        let dead = strays.extract_if(.., |(block, _)| dead.contains(&block.span));
        let dead: Vec<_> = dead.map(|(block, _)| block).collect();

        left.any |= !strays.is_empty();
        let wanted = strays.into_iter().filter(|&(_, need)| need == Need::Wanted);
        let wanted: Vec<_> = wanted.map(|(block, _)| (block, is_saved(block.span))).collect();
        let give = |(block, is_saved): (BlockId, bool)| async move {
            let geometry = self.mirror.volume(block.span.volume).map(|it| it.geometry);
            if let Some(geometry) = geometry.filter(|&it| it != block.span.geometry) {
                let as_read = SpanId { geometry, ..block.span };
                let judged = if is_saved { self.report_if_stranded(as_read).await } else { Ok(()) };
                return (block, judged.map(|()| false));
            }
            let given = self.hand_back(disk, block, site).await;
            // With this block the span may have enough to rebuild the others. For an open file that is
            // left to its close, since this would fence it.
            if is_saved {
                _ = self.recover(block.span).await;
            }
            (block, given)
        };
        let mut given = stream::iter(wanted).map(give).buffer_unordered(STRAYS_AT_ONCE);
        let mut saved = Vec::new();
        while let Some((block, given)) = given.next().await {
            left.owed += u32::from(given.is_err());
            match given {
                Ok(true) if is_saved(block.span) => saved.push(block.span.file),
                Ok(true) => _ = left.given.insert(block),
                _ => {}
            }
        }
        // Other regions find this out too, but only when they next try to copy the files.
        _ = self.report_found(saved).await;
        self.on_disk(disk, move |disk| disk.erase(&dead)).await?;
        fenced.map(drop)
    }

    /// A stray of another geometry than its volume's is made up if `span`, which has the volume's, can be read. Otherwise
    /// a restored registry has given the number to another volume. The span is then lost, and the stray stays owed.
    async fn report_if_stranded(&self, span: SpanId) -> Result<(), TaskError> {
        let recovered = self.recover(span).await;
        if matches!(recovered, Err(TaskError::BeyondRepair)) {
            let mut report = ReportLosses::new(self.region);
            report.add_lost(span);
            self.report_losses(&report).await?;
        }
        recovered.map(drop)
    }

    /// Gives a stray to the disks of its place that lack it. Succeeds if any of them then has it, or
    /// if there is nothing sound to give. Returns whether it was given just now.
    async fn hand_back(
        &self,
        disk: DiskId,
        block: BlockId,
        site: &Site,
    ) -> Result<bool, TaskError> {
        let give = async |at: DiskAt| match self.read_authentic(at, block, Lane::Background).await {
            Err(TaskError::Disk(BlockServiceError::Missing | BlockServiceError::Damaged)) => {
                match self.on_disk(disk, move |disk| disk.read_block(block)).await {
                    Err(TaskError::Disk(
                        BlockServiceError::Missing | BlockServiceError::Damaged,
                    )) => Ok(false),
                    stray => self.replace_block(at, &stray?).await.map(|()| true),
                }
            }
            read => read.map(|_| false),
        };
        let mut outcome = Err(TaskError::NoSite);
        for (_, at) in site.holders().filter(|&(index, _)| index == usize::from(block.index)) {
            outcome = outcome.or(self.pace.at_once(block.span, give(at)).await);
        }
        outcome
    }
}
