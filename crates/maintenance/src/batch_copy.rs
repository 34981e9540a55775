//! Copying many short spans from one region, with one call to each node at each step.
//!
//! The steps are those of a [courier](crate::courier)'s trip: ask the local disks, read, check against the digest,
//! store, and ask the disks again. A batch knows only the case in which all is well. A span that meets any trouble
//! drops out, and is left to the courier, which knows other copies, other regions and how to wait.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use tidewater_blocks::CodedSpan;
use tidewater_protocol::block::{
    BlockId, BlockServiceError, ConfirmBlock, ConfirmBlocks, ReadBlocks, SpanId, WriteBlock,
    WriteBlocks,
};
use tidewater_protocol::volume::{DiskAt, Geometry, Site};
use tidewater_protocol::{NodeId, RegionId};
use tidewater_storage::Urgency;
use tokio::time::{Instant, timeout};

use crate::courier::{HOLDING_AGES, Trip};
use crate::worker::Maintenance;

/// A reader who has joined a trip waits no longer than this for its batch, which one slow disk can hold up.
/// A guess, at a few round trips.
const READER_TIMEOUT: Duration = Duration::from_millis(700);

/// One span of a batch.
struct Member {
    id: SpanId,
    trip: Trip,
    here: Site,
    abroad: Site,
    /// The blocks that local disks lack, by their indexes.
    lacking: Vec<(usize, DiskAt)>,
    has_dropped_out: bool,
}

/// One block of the member at `position`, on one disk.
#[derive(Clone, Copy)]
struct Item {
    position: usize,
    block: BlockId,
    at: DiskAt,
}

struct Batch<'a> {
    worker: &'a Maintenance,
    origin: RegionId,
    members: Vec<Member>,
}

/// Copies what it can of `spans`, which must fit one call. Returns those that every local disk then holds.
pub async fn copy_batch(
    worker: &Arc<Maintenance>,
    origin: RegionId,
    spans: Vec<SpanId>,
) -> Vec<SpanId> {
    let members: Vec<_> =
        spans.into_iter().filter_map(|id| Member::admit(worker, id, origin)).collect();
    let mut trips: BTreeMap<_, _> = members.iter().map(|it| (it.id, it.trip.clone())).collect();
    let mut copying = pin!(Batch { worker, origin, members }.copy());
    let whole = loop {
        if let Ok(whole) = timeout(READER_TIMEOUT, &mut copying).await {
            break whole;
        }
        let holds_up_reader = |_: &SpanId, trip: &mut Trip| {
            let progress = trip.borrow();
            progress.urgent && progress.span.is_none()
        };
        for (id, trip) in trips.extract_if(.., holds_up_reader) {
            worker.end_trip(id, origin, trip, false);
        }
    };
    for (id, trip) in whole.iter().filter_map(|id| trips.remove_entry(id)) {
        worker.end_trip(id, origin, trip, true);
    }
    trips.into_iter().for_each(|(id, trip)| worker.end_trip(id, origin, trip, false));
    whole
}

impl Member {
    fn admit(worker: &Maintenance, id: SpanId, origin: RegionId) -> Option<Member> {
        let site = |region| worker.mirror.site(id.volume, region).ok().map(|(_, site)| site);
        let (here, abroad) = (site(worker.region)?, site(origin)?);
        let trip = worker.courier.begin_trip(id)?;
        Some(Member { id, trip, here, abroad, lacking: Vec::new(), has_dropped_out: false })
    }

    /// Where its data blocks are abroad, if they are needed.
    fn sources(&self, worker: &Maintenance) -> Vec<(usize, DiskAt)> {
        let is_heard = |node| !worker.mirror.is_silent(node);
        match self.id.geometry {
            _ if self.lacking.is_empty() => Vec::new(),
            Geometry::Copies => Vec::from_iter(worker.courier.sources.best(&self.abroad, is_heard)),
            code => self.abroad.holders().take(code.data()).collect(),
        }
    }
}

impl Batch<'_> {
    async fn copy(mut self) -> Vec<SpanId> {
        let bytes = self.members.iter().map(|member| member.id.len).sum();
        let _turn = self.worker.courier.batch_turn(bytes).await;
        self.look_before().await;
        let queued = Instant::now();
        self.wait_for_link().await;
        if queued.elapsed() > HOLDING_AGES {
            self.look_before().await;
        }
        let spans = self.read().await;
        self.store(&spans).await;
        // A disk that lost its block before the others had theirs has compared itself with them, and noticed nothing.
        self.look().await;
        let whole = self.members.iter().filter(|it| !it.has_dropped_out && it.lacking.is_empty());
        let whole: Vec<_> = whole.map(|member| member.id).collect();
        if let Some(born) =
            whole.iter().map(|it| it.file.born()).min().filter(|_| !spans.is_empty())
        {
            self.worker.courier.arrivals.note(born);
        }
        whole
    }

    async fn look_before(&mut self) {
        self.look().await;
        for member in &mut self.members {
            // What the local disks can complete among themselves must not cross the link again.
            member.has_dropped_out |=
                (1..member.here.holders().count()).contains(&member.lacking.len());
        }
    }

    /// A batch whose source has fallen silent goes on, to fail at once.
    async fn wait_for_link(&self) {
        let needed =
            || self.members.iter().filter(|it| !it.has_dropped_out && !it.lacking.is_empty());
        let Some(&(_, source)) =
            needed().next().map(|it| it.sources(self.worker)).unwrap_or_default().first()
        else {
            return;
        };
        let turn = self.worker.link_turn(self.origin, needed().map(|it| it.id.len as usize).sum());
        _ = self.worker.while_heard(source.node, turn.map(Ok)).await;
    }

    /// Finds out which blocks the local disks lack.
    async fn look(&mut self) {
        let (worker, members) = (self.worker, &self.members);
        let ask = |node, items: Vec<Item>| async move {
            let confirm = |&Item { position, block, at }| ConfirmBlock {
                disk: at.disk,
                epoch: members[position].here.epoch,
                block,
            };
            let calls = items.iter().map(confirm).collect();
            if node == worker.node {
                return worker.storage.confirm_each(Urgency::Background, calls).await;
            }
            worker
                .ask_for_many(node, ConfirmBlocks(calls), Bytes::new())
                .await
                .unwrap_or_default()
                .0
        };
        let answers = self.ask_each_node(|it| it.here.holders().collect(), ask).await;
        self.members.iter_mut().for_each(|member| member.lacking.clear());
        for (Item { position, block, at }, answer) in answers {
            let member = &mut self.members[position];
            match answer {
                Some(Ok(())) => {}
                Some(Err(BlockServiceError::Missing)) => {
                    member.lacking.push((block.index.into(), at))
                }
                _ => member.has_dropped_out = true,
            }
        }
    }

    /// Reads each member that is needed, and hands it to the readers who have joined its trip.
    async fn read(&mut self) -> Vec<Option<Arc<CodedSpan>>> {
        let worker = self.worker;
        let ask = |node, items: Vec<Item>| async move {
            let call = ReadBlocks(items.iter().map(|it| (it.at.disk, it.block)).collect());
            let bytes = items.iter().map(|it| it.block.span.block_bytes()).sum();
            let read = worker.ask_for_many(node, call, Bytes::new());
            let reply = worker.courier.sources.queue(node, bytes, read).await;
            let (outcomes, mut payload) = reply.unwrap_or_default();
            worker.courier.arrivals.count(payload.len() as u64);
            let cut = |(outcome, item): (Result<(), _>, Item)| {
                outcome.map(|()| payload.split_to(payload.len().min(item.block.span.block_bytes())))
            };
            outcomes.into_iter().zip(items).map(cut).collect()
        };
        let mut data: Vec<_> = self.members.iter().map(|it| (it.id, Vec::new())).collect();
        let mut answers = self.ask_each_node(|it| it.sources(worker), ask).await;
        answers.sort_by_key(|(item, _)| item.block.index);
        for (item, answer) in answers {
            data[item.position].1.extend(answer.and_then(Result::ok));
        }
        let check =
            |(id, data): (SpanId, Vec<Bytes>)| CodedSpan::as_written(id, &data).ok().map(Arc::new);
        let bytes = self.members.iter().map(|member| member.id.len as usize).sum();
        let checking = move || Vec::from_iter(data.into_iter().map(check));
        let spans = worker.background.compute(bytes, checking).await;
        for (member, span) in self.members.iter_mut().zip(&spans) {
            match span {
                Some(span) => member.trip.send_modify(|it| it.span = Some(Ok(span.clone()))),
                None => member.has_dropped_out |= !member.lacking.is_empty(),
            }
        }
        spans
    }

    async fn store(&mut self, spans: &[Option<Arc<CodedSpan>>]) {
        let (worker, members) = (self.worker, &self.members);
        let ask = |node, items: Vec<Item>| async move {
            let blocks = items.into_iter().map(|Item { position, block, at }| {
                let span = spans[position].as_ref().expect("a member that was not read drops out");
                (at.disk, &span.blocks()[usize::from(block.index)], members[position].here.epoch)
            });
            if node == worker.node {
                let own = blocks.map(|(disk, coded, epoch)| Ok((disk, coded.clone(), epoch)));
                return worker.storage.store_each(own.collect()).await;
            }
            let (mut writes, mut data) = (Vec::new(), Vec::new());
            for (disk, coded, epoch) in blocks {
                let (block, sums) = (coded.id(), coded.sums().clone());
                writes.push(WriteBlock { disk, epoch, block, sums, proof: None });
                data.push(&coded.data()[..]);
            }
            let payload = Bytes::from(data.concat());
            let reply = worker.ask_for_many(node, WriteBlocks(writes), payload);
            reply.await.unwrap_or_default().0
        };
        for (item, answer) in self.ask_each_node(|it| it.lacking.clone(), ask).await {
            self.members[item.position].has_dropped_out |= answer != Some(Ok(()));
        }
    }

    /// Calls each node once, about the `blocks` of all members that are still in. A failed call gives no answers.
    async fn ask_each_node<T, F: Future<Output = Vec<T>>>(
        &self,
        blocks: impl Fn(&Member) -> Vec<(usize, DiskAt)>,
        ask: impl Fn(NodeId, Vec<Item>) -> F,
    ) -> Vec<(Item, Option<T>)> {
        let mut by_node = BTreeMap::<NodeId, Vec<Item>>::new();
        for (position, member) in self.members.iter().enumerate() {
            for (index, at) in blocks(member).into_iter().filter(|_| !member.has_dropped_out) {
                let item = Item { position, block: member.id.block(index), at };
                by_node.entry(at.node).or_default().push(item);
            }
        }
        let calls = Vec::from_iter(by_node.iter().map(|(&node, items)| ask(node, items.clone())));
        let mut answered = Vec::new();
        for (items, answers) in by_node.into_values().zip(join_all(calls).await) {
            let mut answers = answers.into_iter();
            answered.extend(items.into_iter().map(|item| (item, answers.next())));
        }
        answered
    }
}
