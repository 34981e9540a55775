//! Working off the chores that shards keep for this region: copies and erasures.
//!
//! The shard's queue is the only durable state. One cursor runs ahead through new chores. Those that
//! fail are left in the queue, where a second cursor comes back for them with an allowance of its
//! own, so they hold up nothing.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tidewater_protocol::block::{MAX_BATCH_BLOCKS, MAX_BATCH_BYTES, SpanId};
use tidewater_protocol::fetch::{SHORT_SPAN_BYTES, claim};
use tidewater_protocol::upkeep::{
    ChoreKind, ChorePage, Chores, Finished, ReplicationTask, Task, Upkeep,
};
use tidewater_protocol::{FileId, GroupId, NodeId, NodeKind, RegionId, ShardId, Span, Time};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep};

use crate::batch_copy::copy_batch;
use crate::worker::{Maintenance, TaskError};

/// How many new chores, and how many repeated ones, may be under way. At 150 ms a round trip that
/// allows some thousands of small files a second on each node.
const MAX_UNDER_WAY: usize = 2048;

/// The most bytes in a batch of copies. None counts until all have come, and a starved connection takes seconds over this many.
const BATCH_BYTES: usize = MAX_BATCH_BYTES / 4;

/// How many spans of one file may be under way. They are spread over the region's couriers.
const SPANS_AT_ONCE: usize = 32;

/// The most chores read from one shard in one call.
const PAGE: u32 = 256;

/// The pause between two calls for chores, unless more are waiting. Chores are far cheaper in batches,
/// and a reader who cannot wait has its span brought at once.
const READ_PAUSE: Pause = Pause { least_ms: 10, for_each_ms: 25, most_ms: 250 };

/// How often it is worked out which shards are this node's.
const CLAIM_PERIOD: Duration = Duration::from_millis(500);

/// The pause before more finished chores are logged. Each time costs a log entry on each shard that has any.
const REPORT_PAUSE: Pause = Pause { least_ms: 250, for_each_ms: 50, most_ms: 3000 };

/// The most chores in one such entry.
const MAX_REPORTED: usize = Task::MAX_ITEMS;

/// The most finished chores remembered for one shard. Any more are found to be done a second time.
const MAX_UNREPORTED: usize = 65_536;

/// The pause before failed chores are tried again is this, and as long again as the last pass took.
const RETRY_PAUSE: Duration = Duration::from_secs(1);
const MAX_RETRY_PAUSE: Duration = Duration::from_secs(10);

/// How often whole queues are read again.
const RECHECK_PERIOD: Duration = Duration::from_secs(10);

/// A pause that grows with the batch before it. So a trickle is dealt with promptly, and a flood cheaply.
struct Pause {
    least_ms: usize,
    for_each_ms: usize,
    most_ms: usize,
}

impl Pause {
    fn after(&self, chores: usize) -> Duration {
        Duration::from_millis((chores * self.for_each_ms).clamp(self.least_ms, self.most_ms) as u64)
    }
}

/// How one attempt at a chore ended.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Ending {
    Done,
    Failed,
    /// It failed because no region has the file, and that is news.
    Lost,
}

/// A chore that is under way.
struct Begun {
    shard: ShardId,
    /// The [`ChorePage::suspected`] under which it was read.
    suspected: Time,
    chore: ReplicationTask,
}

/// Which chores can share their calls.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Grouping {
    Erasures,
    /// Of files that are one short span, and were written in that region.
    ShortCopies(RegionId),
    Alone,
}

impl Grouping {
    /// A batch is made only by the node that readers would ask for its spans, so that they cross the link once.
    fn of(chore: &ReplicationTask, is_courier: bool) -> Grouping {
        match (chore.kind, &chore.layout.spans[..]) {
            (ChoreKind::Erase, _) => Grouping::Erasures,
            (ChoreKind::Copy, [only]) if is_courier && only.len <= SHORT_SPAN_BYTES => {
                Grouping::ShortCopies(chore.layout.origin)
            }
            _ => Grouping::Alone,
        }
    }

    /// How many chores from the end of `group` make one batch.
    fn batch_len(self, worker: &Maintenance, group: &[Begun]) -> usize {
        let (last, mut bytes) = (group.iter().rev().take(MAX_BATCH_BLOCKS), 0);
        match self {
            Grouping::Erasures => last.count(),
            Grouping::ShortCopies(origin) => {
                let most = worker.link_from(origin).batch_bytes().unwrap_or(BATCH_BYTES);
                let fits = |begun: &&Begun| {
                    bytes += begun.chore.layout.size();
                    bytes <= most.clamp(SHORT_SPAN_BYTES as usize, BATCH_BYTES) as u64
                };
                last.take_while(fits).count()
            }
            Grouping::Alone => 1,
        }
    }
}

/// What this node has done of one shard's chores.
#[derive(Default)]
struct Queue {
    /// The lowest number that has not been seen.
    next: u64,
    /// The lowest number that has failed since the second cursor last set out.
    failed: Option<u64>,
    under_way: BTreeMap<u64, FileId>,
    /// Those that are done, until the shard has logged that.
    unreported: BTreeSet<(u64, FileId)>,
    /// The [`ChorePage::suspected`] under which all of those were read.
    suspected: Time,
    /// Whether the last report has failed. The shard may come back from a backup, and have forgotten that the
    /// disks lost those copies. So the chores are then done again, and not reported.
    is_cut_off: bool,
    /// Copies whose files were found to be lost, until the shard has been told.
    lost: BTreeSet<(u64, FileId)>,
}

impl Queue {
    /// The shard ignores the report of a chore that was read under another time, so all are done again.
    fn handle_suspicion(&mut self, suspected: Time) {
        if std::mem::replace(&mut self.suspected, suspected) != suspected {
            self.unreported.clear();
            self.fail(0);
        }
    }

    /// Marks a chore as under way, unless it is so already, is done, or has to wait.
    fn begin(&mut self, chore: &ReplicationTask) -> bool {
        let is_done = self.unreported.contains(&(chore.number, chore.file));
        if is_done || self.under_way.contains_key(&chore.number) {
            return false;
        }
        // A copy that is overtaken by its file's erasure would leave its blocks behind.
        if chore.kind == ChoreKind::Erase && self.under_way.values().any(|&file| file == chore.file)
        {
            self.fail(chore.number);
            return false;
        }
        self.under_way.insert(chore.number, chore.file);
        true
    }

    /// The chores to report next, if a report is due. One of none finds out whether the shard can be reached.
    fn next_report(&self, late_after: Duration) -> Option<Finished> {
        let most = if self.is_cut_off { 0 } else { MAX_REPORTED };
        let chores = self.unreported.iter().copied().take(most).collect();
        let report = Finished { chores, suspected: self.suspected, late_after };
        (!self.unreported.is_empty()).then_some(report)
    }

    fn handle_report(&mut self, report: &Finished, is_logged: bool) {
        if is_logged && self.is_cut_off {
            self.unreported.clear();
            self.fail(0);
        } else if is_logged && report.suspected == self.suspected {
            report.chores.iter().for_each(|chore| _ = self.unreported.remove(chore));
        }
        self.is_cut_off = !is_logged;
    }

    fn fail(&mut self, number: u64) {
        self.failed = Some(self.failed.map_or(number, |failed| failed.min(number)));
    }
}

/// Follows those shards of one replica set that are this node's.
struct Follower {
    worker: Arc<Maintenance>,
    queues: Mutex<BTreeMap<ShardId, Queue>>,
    allowances: Allowances,
    /// Whether the last chores came by way of the registry's set. The reports then go that way too.
    has_detour: AtomicBool,
}

/// How many more chores each cursor may start. All of a node's followers share them.
#[derive(Clone)]
struct Allowances {
    new: Arc<Semaphore>,
    failed: Arc<Semaphore>,
}

impl Maintenance {
    pub async fn follow_chores(self: Arc<Self>) {
        self.mirror.caught_up().await;
        let allowance = || Arc::new(Semaphore::new(MAX_UNDER_WAY));
        let allowances = Allowances { new: allowance(), failed: allowance() };
        loop {
            let sets = self.client.map().sets(self.region).len();
            let follow = |set| {
                let (worker, allowances) = (self.clone(), allowances.clone());
                let (queues, has_detour) = Default::default();
                Arc::new(Follower { worker, queues, allowances, has_detour }).run(set, sets)
            };
            join_all((0..sets).map(follow)).await;
        }
    }

    /// The shards to which no live storage node of this region has a better claim.
    fn claimed_shards(&self, set: usize) -> BTreeSet<ShardId> {
        let map = self.client.map();
        let nodes = map.nodes_in(self.region, NodeKind::Storage).map(|(id, _)| id);
        let live: Vec<NodeId> = nodes.filter(|&node| self.mirror.can_work(node)).collect();
        let is_mine = |shard: &ShardId| {
            live.iter().max_by_key(|&&node| claim(node, shard.0.into())) == Some(&self.node)
        };
        let is_in_set = |&shard: &ShardId| map.set_of(shard.into(), self.region) == set;
        map.shards.all().filter(is_in_set).filter(is_mine).collect()
    }

    /// Whether this node is the first of the couriers of the short spans whose home is `shard`.
    fn is_first_courier(&self, shard: ShardId) -> bool {
        let map = self.client.map();
        let nodes = map.nodes_in(self.region, NodeKind::Storage).map(|(id, _)| id);
        nodes.max_by_key(|&node| claim(node, shard.0.into())) == Some(self.node)
    }

    /// The spans that a chore is about.
    pub fn spans_of(&self, chore: &ReplicationTask) -> Result<Vec<SpanId>, TaskError> {
        let id = |(number, &span): (usize, &Span)| {
            let volume = self.mirror.volume(span.volume).ok_or(TaskError::NoSite)?;
            Ok(SpanId::new(chore.file, number, span, volume.geometry))
        };
        let spans = chore.layout.spans.iter();
        match &chore.abandoned {
            None => spans.enumerate().map(id).collect(),
            // Nobody has checked what the writer named. A volume that does not exist must not keep the chore queued.
            Some(numbers) => {
                let spans = numbers.iter().map(|&it| it as usize).zip(spans).flat_map(id);
                Ok(spans.filter(|span| span.is_valid()).collect())
            }
        }
    }

    /// Copies every span that can be copied. Of those that cannot, it looks into one.
    async fn copy(&self, chore: &ReplicationTask) -> Ending {
        let Ok(spans) = self.spans_of(chore) else { return Ending::Failed };
        let origin = chore.layout.origin;
        if chore.kind == ChoreKind::CopyLost && self.may_be_back(chore).await {
            // If this fails and the copy does too, the next attempt finds the same.
            _ = self.report_found(vec![chore.file]).await;
        }
        let copy = |span| async move { self.send_for(span, origin).await.err().map(|_| span) };
        let failures = stream::iter(spans).map(copy).buffer_unordered(SPANS_AT_ONCE);
        match failures.fold(None, async |first, failed| first.or(failed)).await {
            None => Ending::Done,
            Some(span) if chore.kind == ChoreKind::Copy && self.is_lost(span, origin).await => {
                Ending::Lost
            }
            Some(_) => Ending::Failed,
        }
    }
}

impl Follower {
    /// Returns when the region has another number of replica sets.
    async fn run(self: Arc<Self>, set: usize, sets: usize) {
        let claiming = async {
            while self.worker.client.map().sets(self.worker.region).len() == sets {
                self.claim(&self.worker.claimed_shards(set));
                sleep(CLAIM_PERIOD).await;
            }
        };
        tokio::select! {
            biased;
            () = claiming => {}
            () = self.take_new() => {}
            () = self.take_failed() => {}
            () = self.recheck() => {}
            () = self.report() => {}
            () = self.report_lost() => {}
        }
    }

    fn claim(&self, shards: &BTreeSet<ShardId>) {
        let mut queues = self.queues.lock();
        queues.retain(|shard, _| shards.contains(shard));
        for &shard in shards {
            queues.entry(shard).or_default();
        }
    }

    async fn take_new(self: &Arc<Self>) {
        loop {
            let from = self.queues.lock().iter().map(|(&id, queue)| (id, queue.next)).collect();
            let Some(pages) = self.read(from).await else {
                sleep(CLAIM_PERIOD).await;
                continue;
            };
            let pause = READ_PAUSE.after(pages.iter().map(|(.., page)| page.chores.len()).sum());
            let has_more = pages.iter().any(|(.., page)| page.chores.len() == PAGE as usize);
            for &(shard, from, ref page) in &pages {
                // The shard may have been lost and claimed again meanwhile, and must then start over.
                if let (Some(queue), Some(next)) = (self.queues.lock().get_mut(&shard), page.next())
                    && queue.next == from
                {
                    queue.next = next;
                }
            }
            self.start(pages, &self.allowances.new).await;
            if !has_more {
                sleep(pause).await;
            }
        }
    }

    async fn take_failed(self: &Arc<Self>) {
        loop {
            let began = Instant::now();
            let failed = |(&id, queue): (&ShardId, &mut Queue)| Some((id, queue.failed.take()?));
            let mut cursors: Vec<_> = self.queues.lock().iter_mut().filter_map(failed).collect();
            while !cursors.is_empty() {
                let Some(mut pages) = self.read(cursors.clone()).await else {
                    for (shard, number) in cursors {
                        self.queues.lock().entry(shard).and_modify(|queue| queue.fail(number));
                    }
                    break;
                };
                cursors.clear();
                for &mut (shard, _, ref mut page) in &mut pages {
                    let seen = self.queues.lock().get(&shard).map_or(0, |queue| queue.next);
                    cursors
                        .extend(page.next().filter(|&next| next < seen).map(|next| (shard, next)));
                    page.chores.retain(|chore| chore.number < seen);
                }
                self.start(pages, &self.allowances.failed).await;
            }
            sleep((RETRY_PAUSE + began.elapsed()).min(MAX_RETRY_PAUSE)).await;
        }
    }

    /// Sends the second cursor through whole queues now and then. It may have missed a chore by asking
    /// a replica that was behind, and that looks just the same as a chore that is gone.
    async fn recheck(&self) {
        loop {
            sleep(RECHECK_PERIOD).await;
            self.queues.lock().values_mut().for_each(|queue| queue.fail(0));
        }
    }

    /// A page of each shard's chores, with the number that it was read from.
    async fn read(&self, from: Vec<(ShardId, u64)>) -> Option<Vec<(ShardId, u64, ChorePage)>> {
        let group = from.first()?.0.into();
        let (mut call, mut pages) = (Chores { from, limit: PAGE }, Vec::new());
        while !call.from.is_empty() {
            let lists = self.ask(group, &call).await?;
            let answered = call.from.drain(..lists.len().clamp(1, call.from.len()));
            pages.extend(answered.zip(lists).map(|((id, from), page)| (id, from, page)));
        }
        Some(pages)
    }

    /// This node keeps its shards for as long as the registry hears it, even if it has lost the way to their own set.
    async fn ask(&self, group: GroupId, call: &Chores) -> Option<Vec<ChorePage>> {
        let Maintenance { client, region, .. } = &*self.worker;
        let set_of = |group| client.map().set_of(group, *region);
        let (pages, is_detour) = match client.call_replica(group, call).await {
            Ok(pages) => (pages, false),
            Err(_) if set_of(group) == set_of(GroupId::Registry) => return None,
            Err(_) => (client.call_replica(GroupId::Registry, call).await.ok()?, true),
        };
        self.has_detour.store(is_detour, Relaxed);
        Some(pages)
    }

    /// Has a shard log a report, and says whether it is known to have.
    async fn log(&self, call: &Upkeep) -> bool {
        let way = if self.has_detour.load(Relaxed) { GroupId::Registry } else { call.shard.into() };
        self.worker.client.call_leader(way, call).await.is_ok()
    }

    /// Starts the chores that are neither under way nor done, as `allowance` permits. Those of all shards share batches.
    async fn start(
        self: &Arc<Self>,
        pages: Vec<(ShardId, u64, ChorePage)>,
        allowance: &Arc<Semaphore>,
    ) {
        let mut groups = BTreeMap::<Grouping, Vec<Begun>>::new();
        for (shard, _, ChorePage { suspected, mut chores, .. }) in pages {
            let mut queues = self.queues.lock();
            let Some(queue) = queues.get_mut(&shard) else { continue };
            queue.handle_suspicion(suspected);
            chores.retain(|chore| queue.begin(chore));
            drop(queues);
            let is_courier = !chores.is_empty() && self.worker.is_first_courier(shard);
            for chore in chores {
                let group = groups.entry(Grouping::of(&chore, is_courier)).or_default();
                group.push(Begun { shard, suspected, chore });
            }
        }
        let mut batches = Vec::new();
        for (grouping, group) in groups {
            for mut part in self.split_by_source(grouping, group) {
                part.sort_by_key(|begun| Reverse(begun.chore.since));
                while !part.is_empty() {
                    batches.push((
                        grouping,
                        part.split_off(part.len() - grouping.batch_len(&self.worker, &part)),
                    ));
                }
            }
        }
        // The oldest go first, whatever their shards.
        batches.sort_by_key(|(_, batch)| batch.last().map(|begun| begun.chore.since));
        for (grouping, batch) in batches {
            let turn = allowance.clone().acquire_many_owned(batch.len() as u32).await;
            let turn = turn.expect("an allowance is never closed");
            self.worker.client.env().spawn(self.clone().work(grouping, batch, turn));
        }
    }

    /// In a backlog each batch reads from one node. On a full link TCP starves some connections, and batches that
    /// each waited for all of them would leave the link idle.
    fn split_by_source(&self, grouping: Grouping, group: Vec<Begun>) -> Vec<Vec<Begun>> {
        let is_backlog = grouping.batch_len(&self.worker, &group) < group.len()
            || self.worker.courier.sources.is_any_long();
        let (Grouping::ShortCopies(origin), true) = (grouping, is_backlog) else {
            return vec![group];
        };
        let mut parts = BTreeMap::<_, Vec<Begun>>::new();
        for begun in group {
            let site = self.worker.mirror.site(begun.chore.layout.spans[0].volume, origin).ok();
            let source = site.and_then(|(_, site)| site.disks.first().map(|at| at.node));
            parts.entry(source).or_default().push(begun);
        }
        parts.into_values().collect()
    }

    /// Each chore holds one of the `turns` until it ends, so one that is slow keeps no others from starting.
    async fn work(
        self: Arc<Self>,
        grouping: Grouping,
        mut batch: Vec<Begun>,
        mut turns: OwnedSemaphorePermit,
    ) {
        let chores = Vec::from_iter(batch.iter().map(|begun| &begun.chore));
        match grouping {
            Grouping::Erasures => {
                for (begun, done) in batch.iter().zip(self.worker.erase_purged(&chores).await) {
                    self.finish(begun, if done { Ending::Done } else { Ending::Failed });
                }
                return;
            }
            Grouping::ShortCopies(origin) => {
                let spans = chores.iter().filter_map(|chore| self.worker.spans_of(chore).ok());
                let spans = Vec::from_iter(spans.flatten().filter(|span| span.is_valid()));
                let whole = copy_batch(&self.worker, origin, spans).await;
                let whole = BTreeSet::from_iter(whole.into_iter().map(|span| span.file));
                for begun in batch.extract_if(.., |begun| whole.contains(&begun.chore.file)) {
                    self.finish(&begun, Ending::Done);
                }
            }
            Grouping::Alone => {}
        }
        for begun in batch {
            let (follower, turn) = (self.clone(), turns.split(1));
            self.worker.client.env().spawn(async move {
                follower.finish(&begun, follower.worker.copy(&begun.chore).await);
                drop(turn);
            });
        }
    }

    fn finish(&self, &Begun { shard, suspected, ref chore }: &Begun, ending: Ending) {
        let &ReplicationTask { number, file, .. } = chore;
        if let Some(queue) = self.queues.lock().get_mut(&shard) {
            queue.under_way.remove(&number);
            if ending == Ending::Lost && queue.lost.len() < MAX_REPORTED {
                queue.lost.insert((number, file));
            }
            let counts = ending == Ending::Done && suspected == queue.suspected;
            if counts && queue.unreported.len() < MAX_UNREPORTED {
                queue.unreported.insert((number, file));
            } else {
                queue.fail(number);
            }
        }
    }

    /// A report that fails is forgotten, since the next attempt at the chore finds the same.
    async fn report_lost(&self) {
        let region = self.worker.region;
        loop {
            sleep(RETRY_PAUSE).await;
            let calls: Vec<_> = (self.queues.lock().iter_mut())
                .filter(|(_, queue)| !queue.lost.is_empty())
                .map(|(&shard, queue)| {
                    let chores =
                        std::mem::take(&mut queue.lost).into_iter().take(MAX_REPORTED).collect();
                    Upkeep { shard, task: Task::Lost(region, chores) }
                })
                .collect();
            join_all(calls.iter().map(|call| self.log(call))).await;
        }
    }

    /// Logs what is done. While the primary is out of reach this fails, and the copying goes on.
    async fn report(&self) {
        let region = self.worker.region;
        loop {
            let late_after = self.worker.longest_open();
            let due =
                |(&shard, queue): (&ShardId, &Queue)| Some((shard, queue.next_report(late_after)?));
            let done: Vec<_> = self.queues.lock().iter().filter_map(due).collect();
            let is_behind = done.iter().any(|(_, report)| report.chores.len() == MAX_REPORTED);
            let count = done.iter().map(|(_, report)| report.chores.len()).sum();
            let log = |(shard, report): (ShardId, Finished)| async move {
                let call = Upkeep { shard, task: Task::Done(region, report.clone()) };
                let is_logged = self.log(&call).await;
                if let Some(queue) = self.queues.lock().get_mut(&shard) {
                    queue.handle_report(&report, is_logged);
                }
            };
            join_all(done.into_iter().map(log)).await;
            sleep(REPORT_PAUSE.after(if is_behind { 0 } else { count })).await;
        }
    }
}
