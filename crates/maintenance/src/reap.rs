//! Erasing the blocks that no file has, and the logged decision that each such erasure rests on.
//!
//! | The block | The decision |
//! |---|---|
//! | belongs to a file that was purged | the purge, which left an erase chore; if that was dropped, a fence |
//! | belongs to a file that was never saved | a fence, after which the file never can be; its writer's leaves an erase chore |
//! | belongs to a span that its writer wrote again elsewhere | the save, whose layout never changes, and which leaves an erase chore |
//! | has an id that names no shard | the founding of the cluster, which fixed its shards |
//!
//! That a record was not found only ever leads to asking.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use tidewater_blocks::{Disk, SweepMark};
use tidewater_protocol::block::{BlockId, EraseBlocks, Listing, SpanId};
use tidewater_protocol::upkeep::{ErasuresDropped, FindFenced, ReplicationTask, Task, Upkeep};
use tidewater_protocol::volume::DiskAt;
use tidewater_protocol::{DiskId, Time, VolumeId};
use tokio::time::{Instant, sleep};

use crate::worker::{Maintenance, TaskError};

/// How often a node looks for leftovers, and for disks whose sweep is due.
const TICK: Duration = Duration::from_secs(1);

/// A disk is swept this many times in the time that it takes for a file to be abandoned.
const SWEEPS_PER_ABANDONMENT: u32 = 4;

/// After a sweep for dropped erasures, a disk rests for this many times as long as that took. A
/// guess. While a dead disk keeps erasures from being done, some are dropped all the time.
const REST_PER_FULL_SWEEP: u32 = 9;

/// In how many ticks a block that looks left over is asked about.
const LEFTOVER_ROUNDS: usize = 4;

/// A disk's mark is stored once it would spare a restart this many questions. So an idle disk is not written.
const SPANS_WORTH_A_MARK: usize = 256;

/// How far the sweep of one disk has got.
#[derive(Default)]
struct Swept {
    /// When all of its volumes were last swept.
    at: Option<Instant>,
    /// Blocks that come later than the sweep of their files are the scrub's.
    mark: SweepMark,
    /// How many spans have been asked about since the mark was stored.
    unmarked_spans: usize,
    /// Whether its unsaved blocks have been counted. That count does not outlive a restart.
    has_counted: bool,
    /// The disk's rollbacks when all this began. One brings back blocks that were erased.
    rollbacks: u32,
    /// When the next sweep for dropped erasures may begin.
    rests_until: Option<Instant>,
}

/// What became of [tidying](Maintenance::tidy) one volume of a disk.
pub struct Tidied {
    /// Whether the fate of all spans that were asked about is decided.
    is_decided: bool,
    asked_spans: usize,
}

impl Maintenance {
    /// Erases the blocks of purged files, and returns for each chore whether all of them are gone.
    pub async fn erase_purged(&self, chores: &[&ReplicationTask]) -> Vec<bool> {
        let mut done = vec![true; chores.len()];
        let mut by_disk = BTreeMap::<DiskAt, Vec<(usize, BlockId)>>::new();
        for (position, chore) in chores.iter().enumerate() {
            let spans = self.spans_of(chore).inspect_err(|_| done[position] = false);
            for span in spans.unwrap_or_default() {
                // A volume without a site here has never had a block here.
                let Ok((_, site)) = self.mirror.site(span.volume, self.region) else { continue };
                for (index, at) in site.holders() {
                    by_disk.entry(at).or_default().push((position, span.block(index)));
                }
            }
        }
        let batches = by_disk.iter().flat_map(|(&at, blocks)| {
            blocks.chunks(Listing::MAX_BLOCKS).map(move |batch| (at, batch))
        });
        let mut erasures = Vec::new();
        for (at, batch) in batches {
            let blocks = batch.iter().map(|&(_, block)| block).collect();
            erasures.push(async move {
                (batch, self.ask(at.node, EraseBlocks { disk: at.disk, blocks }).await)
            });
        }
        for (batch, erased) in join_all(erasures).await {
            batch.iter().for_each(|&(position, _)| done[position] &= erased.is_ok());
        }
        done
    }

    /// Looks for blocks on this node's disks that no chore will ever erase.
    pub async fn sweep(self: Arc<Self>) {
        self.mirror.caught_up().await;
        let mut progress = BTreeMap::<DiskId, Swept>::new();
        loop {
            sleep(TICK).await;
            let dropped = self.erasures_dropped().await.unwrap_or_default();
            for disk in self.disks() {
                let Ok(swept) = self.swept_so_far(disk, &mut progress).await else { continue };
                let made_up = self.make_up_for_erasures(disk, swept, dropped).await;
                if let Err(setback) = made_up.and(self.sweep_disk(disk, swept).await) {
                    tracing::debug!(%disk, %setback, "a sweep was not completed");
                } else if swept.unmarked_spans >= SPANS_WORTH_A_MARK {
                    // If this fails, the next boot asks some questions again.
                    let mark = swept.mark;
                    _ = self.on_disk(disk, move |disk| disk.set_sweep_mark(mark)).await;
                    swept.unmarked_spans = 0;
                }
            }
        }
    }

    /// Goes on from the disk's mark, or starts over if the disk has been rolled back.
    async fn swept_so_far<'a>(
        &self,
        disk: DiskId,
        all: &'a mut BTreeMap<DiskId, Swept>,
    ) -> Result<&'a mut Swept, TaskError> {
        let rollbacks = self.progress_of(disk).rollbacks;
        if all.get(&disk).is_none_or(|swept| swept.rollbacks != rollbacks) {
            let mut mark = self.on_disk(disk, Disk::sweep_mark).await?;
            if rollbacks > 0 && std::mem::take(&mut mark) != SweepMark::default() {
                self.on_disk(disk, move |disk| disk.set_sweep_mark(mark)).await?;
            }
            all.insert(disk, Swept { mark, rollbacks, ..Swept::default() });
        }
        Ok(all.entry(disk).or_default())
    }

    /// Asks about the blocks that this node has reason to think are left over. Each is asked about
    /// more than once, since a replica that is behind gives no decision.
    pub async fn erase_leftovers(self: Arc<Self>) {
        let mut rounds = VecDeque::from(vec![BTreeSet::new(); LEFTOVER_ROUNDS]);
        loop {
            sleep(TICK).await;
            rounds.pop_front();
            rounds.push_back(self.storage.take_leftovers());
            let mut by_disk = BTreeMap::<DiskId, Vec<BlockId>>::new();
            for &(disk, block) in rounds.iter().flatten() {
                by_disk.entry(disk).or_default().push(block);
            }
            for (disk, blocks) in by_disk {
                for batch in blocks.chunks(Listing::MAX_BLOCKS) {
                    if let Err(setback) = self.erase_closed(disk, batch.to_vec()).await {
                        tracing::debug!(%disk, %setback, "leftovers were not erased");
                    }
                }
            }
        }
    }

    /// When any shard last dropped erasures that this region had not done.
    async fn erasures_dropped(&self) -> Result<Time, TaskError> {
        let map = self.client.map();
        let one_of_each_set = map.shard_of_each_set(self.region);
        let asks = one_of_each_set.map(|it| self.client.call_replica(it.into(), &ErasuresDropped));
        Ok(try_join_all(asks).await?.into_iter().max().unwrap_or_default())
    }

    /// Has the whole disk swept again, if erasures were `dropped` since it last was.
    async fn make_up_for_erasures(
        &self,
        disk: DiskId,
        swept: &mut Swept,
        dropped: Time,
    ) -> Result<(), TaskError> {
        let began = Instant::now();
        if dropped <= swept.mark.made_up_to || swept.rests_until.is_some_and(|until| began < until)
        {
            return Ok(());
        }
        (swept.at, swept.mark.born_before) = (None, Time::ZERO);
        let outcome = self.sweep_disk(disk, swept).await;
        swept.rests_until = Some(Instant::now() + began.elapsed() * REST_PER_FULL_SWEEP);
        outcome.map(|()| swept.mark.made_up_to = dropped)
    }

    pub fn sweep_period(&self) -> Duration {
        self.client.map().care.abandon_after / SWEEPS_PER_ABANDONMENT
    }

    async fn sweep_disk(&self, disk: DiskId, swept: &mut Swept) -> Result<(), TaskError> {
        if swept.at.is_none_or(|at| at.elapsed() >= self.sweep_period()) {
            let volumes = self.on_disk(disk, |disk| disk.volumes()).await?;
            swept.at = Some(Instant::now());
            let abandoned_before = self.abandoned_before().await?;
            let mut is_done: Result<bool, TaskError> = Ok(true);
            let mut asked_spans = 0;
            for volume in volumes {
                let tidied =
                    self.tidy(disk, volume, swept.mark.born_before, !swept.has_counted).await;
                asked_spans += tidied.as_ref().map_or(0, |it| it.asked_spans);
                is_done = is_done.and_then(|so_far| Ok(tidied?.is_decided && so_far));
            }
            if is_done? {
                (swept.mark.born_before, swept.has_counted) = (abandoned_before, true);
                swept.unmarked_spans += asked_spans;
            }
        }
        Ok(())
    }

    /// Erases what may go of one volume on one disk. Files born before `from` are not asked about.
    pub async fn tidy(
        &self,
        disk: DiskId,
        volume: VolumeId,
        from: Time,
        counts_unsaved: bool,
    ) -> Result<Tidied, TaskError> {
        let (mut after, mut tidied) = (None, Tidied { is_decided: true, asked_spans: 0 });
        while let Some(mut blocks) = self.own_blocks(disk, volume, &mut after).await? {
            let spans =
                blocks.iter().map(|block| block.span).filter(|span| span.file.born() >= from);
            let due = self.old_or_purged(spans.collect()).await?;
            tidied.asked_spans += due.len();
            self.pace.ask_about(due.len(), &self.client.map(), self.region).await;
            let (dead, are_decided) = self.judge(due).await?;
            tidied.is_decided &= are_decided;
            if counts_unsaved {
                let young_from = self.client.now() - self.client.map().care.abandon_after;
                let young = blocks.iter().filter(|block| block.span.file.born() >= young_from);
                young.for_each(|&block| self.storage.unsaved().add(disk, block));
            }
            blocks.retain(|block| dead.contains(&block.span));
            self.on_disk(disk, move |disk| disk.erase(&blocks)).await?;
        }
        Ok(tidied)
    }

    /// Those of `spans` that are old enough to ask about, and that no file has or ever will have.
    pub async fn dead_spans(&self, spans: Vec<SpanId>) -> Result<BTreeSet<SpanId>, TaskError> {
        self.dead_among(self.old_enough(spans).await?).await
    }

    /// The same, and also those of young files that are known to have been purged.
    pub async fn dead_or_purged(&self, spans: Vec<SpanId>) -> Result<BTreeSet<SpanId>, TaskError> {
        self.dead_among(self.old_or_purged(spans).await?).await
    }

    /// Those of `spans` whose files no writer can have open any more.
    async fn old_or_purged(&self, spans: Vec<SpanId>) -> Result<Vec<SpanId>, TaskError> {
        let mut due = BTreeSet::from_iter(self.old_enough(spans.clone()).await?);
        let young = spans.iter().filter(|span| !due.contains(span)).map(|span| span.file);
        let mut closed = BTreeSet::new();
        for (shard, files) in self.by_home(young.collect()) {
            // Without an answer these spans wait until they are old enough.
            let fenced = self.client.call_replica(shard.into(), &FindFenced(shard, files)).await;
            closed.extend(fenced.unwrap_or_default());
        }
        due.extend(spans.into_iter().filter(|it| closed.contains(&it.file)));
        Ok(due.into_iter().collect())
    }

    /// Erases what may go of `blocks`. Their files are closed, so asking can hurt no writer.
    pub async fn erase_closed(
        &self,
        disk: DiskId,
        mut blocks: Vec<BlockId>,
    ) -> Result<(), TaskError> {
        let dead = self.dead_among(blocks.iter().map(|block| block.span).collect()).await?;
        blocks.retain(|block| dead.contains(&block.span));
        self.on_disk(disk, move |disk| disk.erase(&blocks)).await
    }

    /// Those of `spans` that no file has or ever will have. A file that is not saved is fenced.
    pub async fn dead_among(&self, spans: Vec<SpanId>) -> Result<BTreeSet<SpanId>, TaskError> {
        Ok(self.judge(spans).await?.0)
    }

    /// The dead ones, and whether all the others have a record. The primary fences nothing while a region
    /// may have diverged, so a file without one must be asked about again.
    async fn judge(&self, spans: Vec<SpanId>) -> Result<(BTreeSet<SpanId>, bool), TaskError> {
        let named = self.are_named(spans.clone()).await?;
        let unrecorded =
            spans.iter().filter(|span| !named.contains_key(span)).map(|span| span.file);
        let mut fenced = BTreeSet::new();
        for (shard, files) in self.by_home(unrecorded.collect()) {
            let call = Upkeep { shard, task: Task::Fence(files) };
            fenced.extend(self.client.call_leader(shard.into(), &call).await?);
        }
        let shards = self.client.map().shards;
        let is_dead = |&span: &SpanId| match named.get(&span) {
            Some(is_named) => !is_named,
            None => fenced.contains(&span.file) || !shards.contains(span.file.home()),
        };
        let are_decided = spans.iter().all(|span| named.contains_key(span) || is_dead(span));
        Ok((spans.into_iter().filter(is_dead).collect(), are_decided))
    }

    /// The next page of the blocks that one of this node's disks holds of a volume, if there is one.
    pub async fn own_blocks(
        &self,
        disk: DiskId,
        volume: VolumeId,
        after: &mut Option<BlockId>,
    ) -> Result<Option<Vec<BlockId>>, TaskError> {
        let from = *after;
        let listing = self.on_disk(disk, move |disk| disk.list(volume, from)).await?;
        *after = listing.blocks.last().copied();
        Ok(after.map(|_| listing.blocks))
    }
}
