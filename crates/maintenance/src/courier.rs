//! Bringing spans into this region, for the backlog and for readers who cannot wait for it.
//!
//! All who want one span ask the same node, and there they join the same *trip*. A trip asks the local
//! disks what they lack, reads the span from the nearest place that has it, and stores what they
//! lacked. Readers are answered from memory as soon as the span is verified, so they do not depend on
//! the local disks being alive or having room. A crowd of them is sent on to [lenders](crate::lending).
//! A span that a policy keeps out of this region is only read.
//!
//! The backlog's short spans make their trips [in batches](crate::batch_copy), and come here only if that fails.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_blocks::CodedSpan;
use tidewater_client::contents::{self, STALL_STEP};
use tidewater_net::{Env, Room};
use tidewater_protocol::block::{BlockServiceError, FetchBlock, PAGE_BYTES, SpanId};
use tidewater_protocol::fetch::{CopySpan, couriers};
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::{HashMap, NodeId, RegionId, RpcError};
use tidewater_storage::Crowds;
use tokio::sync::{OwnedSemaphorePermit, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::arrivals::{Arrivals, Ending};
use crate::calls::Lane;
use crate::gather::DISK_TIMEOUT;
use crate::holding::SpanPresence;
use crate::kept::{Limits, TtlCache};
use crate::lending::{reply, stall_step_for};
use crate::long_link::SMALL_SPAN_BYTES;
use crate::mirror::POLL_PERIOD;
use crate::sources::SourceQueues;
use crate::worker::{Maintenance, TaskError};

/// How many bytes of the backlog may be under way, in large spans and in small ones. A link of 150 ms and 400 MB/s holds
/// 60 MB, and as much again is being coded and stored. It is the [link](crate::long_link) that decides how fast they come.
const LARGE_BACKLOG_BYTES: usize = 160 << 20;
const SMALL_BACKLOG_BYTES: usize = 96 << 20;

/// After so many couriers have failed, a span may be copied by a [detour](crate::detour). One cut link stops only two.
const COURIERS_BEFORE_DETOUR: usize = 3;

/// How many bytes may be under way for readers, on top of that.
const URGENT_BYTES: usize = 256 << 20;

/// The most trips under way or waiting. The last quarter is kept for readers.
const MAX_TRIPS: usize = 16_384;
const MAX_BACKLOG_TRIPS: usize = MAX_TRIPS / 4 * 3;

/// A span that a reader wanted stays in memory this long, since it will want more of it.
const KEPT_SPANS: Limits = Limits { age: Duration::from_secs(5), bytes: 192 << 20, copies: 1024 };

/// How long a caller waits for a trip before it is told to ask again.
const READER_TIMEOUT: Duration = Duration::from_secs(1);
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(10);

/// A trip that has queued for longer asks the disks again. Another node may have brought its span.
pub const HOLDING_AGES: Duration = Duration::from_millis(100);

pub struct SpanFetcher {
    trips: Mutex<HashMap<SpanId, Trip>>,
    kept: Mutex<TtlCache<SpanId, Arc<CodedSpan>>>,
    pub sources: SourceQueues,
    pub arrivals: Arrivals,
    crowds: Mutex<Crowds>,
    large_backlog_bytes: Room,
    small_backlog_bytes: Room,
    urgent_bytes: Room,
}

pub type Trip = watch::Sender<Progress>;

#[derive(Default)]
pub struct Progress {
    /// Whether a reader is waiting.
    pub urgent: bool,
    /// The span or why there is none, once the trip has tried to read it.
    pub span: Option<Result<Arc<CodedSpan>, BlockServiceError>>,
    /// Once the trip is over, whether every local disk holds its block.
    whole: Option<bool>,
    /// See [`SpanPresence::is_cut_off`].
    is_cut_off: bool,
}

impl SpanFetcher {
    pub fn new(env: &Env) -> SpanFetcher {
        SpanFetcher {
            trips: Mutex::default(),
            kept: Mutex::new(TtlCache::new(KEPT_SPANS)),
            sources: SourceQueues::default(),
            arrivals: Arrivals::default(),
            crowds: Mutex::default(),
            large_backlog_bytes: env
                .room("a courier's memory for large spans", LARGE_BACKLOG_BYTES),
            small_backlog_bytes: env
                .room("a courier's memory for small spans", SMALL_BACKLOG_BYTES),
            urgent_bytes: env.room("a courier's memory for readers", URGENT_BYTES),
        }
    }

    pub fn expire(&self) {
        self.kept.lock().expire();
    }

    fn keep(&self, span: &Arc<CodedSpan>) {
        self.kept.lock().keep(span.id(), span.clone(), span.id().len as usize);
    }

    /// A span that was kept, which is then kept for as long again.
    fn recall(&self, id: SpanId) -> Option<Arc<CodedSpan>> {
        let span = self.kept.lock().get(id);
        span.inspect(|span| self.keep(span))
    }

    /// Enters a trip that a batch will make, unless the span has one. It must be given to [`Maintenance::end_trip`].
    pub fn begin_trip(&self, id: SpanId) -> Option<Trip> {
        let mut trips = self.trips.lock();
        let is_free = trips.len() < MAX_BACKLOG_TRIPS && !trips.contains_key(&id);
        is_free.then(|| trips.entry(id).or_default().clone())
    }

    /// Waits for room in memory for a batch.
    pub async fn batch_turn(&self, bytes: u32) -> OwnedSemaphorePermit {
        self.small_backlog_bytes.take(bytes as usize).await
    }

    /// The same for one span that no reader waits for.
    pub async fn backlog_turn(&self, id: SpanId) -> OwnedSemaphorePermit {
        let room = match id.len <= SMALL_SPAN_BYTES {
            true => &self.small_backlog_bytes,
            false => &self.large_backlog_bytes,
        };
        let _first =
            if planted::is(Bug::TakeTurnWithinTurn) { Some(room.take(1).await) } else { None };
        room.take(id.len as usize).await
    }

    /// What a [`FetchBlock`] would get, if the span is in memory or on its way. It begins no trip.
    pub async fn in_hand(&self, id: SpanId) -> Option<Result<Arc<CodedSpan>, BlockServiceError>> {
        if let Some(span) = self.recall(id) {
            return Some(Ok(span));
        }
        let mut trip = self.trips.lock().get(&id).filter(|it| it.borrow().urgent)?.subscribe();
        Some(read_from(&mut trip).await)
    }

    /// Waits for room in memory for a span that a reader waits for.
    async fn urgent_turn(&self, id: SpanId) -> OwnedSemaphorePermit {
        tokio::select! {
            biased;
            turn = self.urgent_bytes.take(id.len as usize) => turn,
            turn = self.backlog_turn(id) => turn,
        }
    }
}

/// Where a trip may read its span, the best place first.
struct Sources {
    /// An earlier courier of this region that has just brought it.
    lender: Option<NodeId>,
    regions: Vec<RegionId>,
}

impl Maintenance {
    /// Has a span's courier store it in this region. Succeeds once every disk holds its block.
    pub async fn send_for(&self, span: SpanId, origin: RegionId) -> Result<(), TaskError> {
        // A courier is tried even if the registry thinks it silent. Workers hear that at different
        // times, and would choose different couriers.
        let mut couriers = couriers(&self.client.map(), self.region, span);
        couriers.retain(|&node| !self.mirror.is_stranded(node));
        for (tried, &node) in (1..).zip(&couriers) {
            loop {
                match self.ask_anyway(node, CopySpan { span, origin }).await {
                    Err(TaskError::Disk(BlockServiceError::Pending)) => {}
                    Err(TaskError::Node(RpcError::Unreachable | RpcError::Lost)) => break,
                    Err(TaskError::Disk(BlockServiceError::OutOfReach)) => break,
                    answer => return answer,
                }
            }
            if tried == COURIERS_BEFORE_DETOUR.min(couriers.len())
                && self.holding(span, self.region).await.is_cut_off
                && Box::pin(self.copy_block_by_block(span, origin)).await.is_ok()
            {
                return Ok(());
            }
        }
        Err(RpcError::Unreachable.into())
    }

    /// Answers [`CopySpan`].
    pub async fn copy_span(
        self: &Arc<Self>,
        call: CopySpan,
    ) -> Result<Result<(), BlockServiceError>, RpcError> {
        let mut trip = self.join(call.span, call.origin, false)?;
        let over = timeout(BACKLOG_TIMEOUT, trip.wait_for(|progress| progress.whole.is_some()));
        let outcome = match over.await {
            Ok(Ok(progress)) if progress.whole == Some(true) => Ok(()),
            Ok(Ok(progress))
                if progress.is_cut_off
                    || matches!(progress.span, Some(Err(BlockServiceError::OutOfReach))) =>
            {
                Err(BlockServiceError::OutOfReach)
            }
            Ok(_) => Err(BlockServiceError::Missing),
            Err(_) => Err(BlockServiceError::Pending),
        };
        // The trip may have heard from some disks long ago. If those have lost their blocks since, they compared
        // themselves with the others before these had any, and so noticed nothing.
        if outcome.is_ok() && !self.holding(call.span, self.region).await.is_whole() {
            return Ok(Err(BlockServiceError::Missing));
        }
        Ok(outcome)
    }

    /// Answers [`FetchBlock`].
    pub async fn fetch_block(
        self: &Arc<Self>,
        FetchBlock { origin, block, pages, unless_crowded }: FetchBlock,
    ) -> Result<(Result<Bytes, BlockServiceError>, Bytes), RpcError> {
        let mut trip = None;
        let span = match self.courier.recall(block.span) {
            _ if !block.is_valid() => Err(BlockServiceError::Invalid),
            Some(span) => Ok(span),
            None => read_from(trip.insert(self.join(block.span, origin, true)?)).await,
        };
        let count = || {
            let bytes = block.span.block_bytes().min(pages.len() * PAGE_BYTES);
            self.courier.crowds.lock().count_in_span(block, bytes, Instant::now())
        };
        if let Some(lenders) = (span.is_ok() && unless_crowded).then(count).flatten() {
            // Lenders that find the span on the disks spread over those, and not over this node alone.
            if let Some(mut trip) = trip {
                _ = timeout(READER_TIMEOUT, trip.wait_for(|it| it.whole.is_some())).await.map(drop);
            }
            return Ok(reply(Err(BlockServiceError::Crowded(lenders))));
        }
        Ok(reply(span.and_then(|span| span.blocks()[usize::from(block.index)].slice(pages))))
    }

    fn join(
        self: &Arc<Self>,
        id: SpanId,
        origin: RegionId,
        urgent: bool,
    ) -> Result<watch::Receiver<Progress>, RpcError> {
        if !id.is_valid() {
            return Err(RpcError::Malformed("there can be no such span".into()));
        }
        let mut trips = self.courier.trips.lock();
        let limit = if urgent { MAX_TRIPS } else { MAX_BACKLOG_TRIPS };
        if trips.len() >= limit && !trips.contains_key(&id) {
            return Err(RpcError::Busy);
        }
        let trip = trips.entry(id).or_insert_with(|| {
            let trip = Trip::new(Progress { urgent, ..Progress::default() });
            self.client.env().spawn(self.clone().travel(id, origin, trip.clone()));
            trip
        });
        trip.send_if_modified(|progress| urgent && !std::mem::replace(&mut progress.urgent, true));
        Ok(trip.subscribe())
    }

    async fn travel(self: Arc<Self>, id: SpanId, origin: RegionId, trip: Trip) {
        self.mirror.caught_up().await;
        let whole = self.bring(id, origin, &trip).await;
        self.arrive(id, &trip, whole);
    }

    /// Ends a batch's part in a trip. If the span is not `whole` and anybody has joined, the trip goes on alone.
    pub fn end_trip(self: &Arc<Self>, id: SpanId, origin: RegionId, trip: Trip, whole: bool) {
        if whole {
            return self.arrive(id, &trip, true);
        }
        let mut trips = self.courier.trips.lock();
        if trip.receiver_count() > 0 || trip.borrow().urgent {
            self.client.env().spawn(self.clone().travel(id, origin, trip));
        } else {
            trips.remove(&id);
        }
    }

    fn arrive(&self, id: SpanId, trip: &Trip, whole: bool) {
        if let Progress { urgent: true, span: Some(Ok(span)), .. } = &*trip.borrow() {
            self.courier.keep(span);
        }
        self.courier.trips.lock().remove(&id);
        trip.send_modify(|progress| progress.whole = Some(whole));
    }

    /// Returns whether every local disk now holds its block.
    async fn bring(&self, id: SpanId, origin: RegionId, trip: &Trip) -> bool {
        let is_wanted =
            |holding: &SpanPresence| trip.borrow().urgent || holding.is_worth_filling(id);
        let give_up = |node| async move {
            until_urgent(trip).await;
            let map = self.client.map();
            let is_near = map.nodes.get(&node).is_some_and(|it| it.region == self.region);
            // A herd makes its region's nodes slow, and a large span that they hold must not cross again for that.
            let step = match is_near {
                true if id.len <= SMALL_SPAN_BYTES => STALL_STEP,
                true => stall_step_for(id),
                false => DISK_TIMEOUT,
            };
            _ = timeout(DISK_TIMEOUT, Box::pin(self.urgent.until_stalled(&map, node, step))).await;
        };
        let look = || self.holding_until(id, self.region, give_up);
        let mut holding = look().await;
        trip.send_modify(|progress| progress.is_cut_off = holding.is_cut_off);
        if !is_wanted(&holding) {
            return holding.is_whole();
        }
        // What is bound to fail must find that out before it takes a turn from what is not.
        let regions = self.sources(id, origin, &holding, give_up).await;
        let (mut sources, queued) = (Sources { lender: None, regions }, Instant::now());
        let _turn = self.turn(trip, (id, origin), &mut sources).await;
        if queued.elapsed() > HOLDING_AGES {
            holding = look().await;
            if !is_wanted(&holding) {
                return holding.is_whole();
            } else if holding.is_readable(id) && sources.regions.first() != Some(&self.region) {
                sources.regions.insert(0, self.region);
            }
        }
        let reads = &contents::Progress::default();
        let attempt = self.read_and_store(trip, id, sources, holding, reads);
        self.courier.arrivals.watch(id, reads, attempt).await
    }

    /// Waits for room in memory. A trip that a reader joins leaves the backlog's queue, and first looks for a lender.
    /// Nothing that it does with its turn waits for another node's.
    async fn turn(
        &self,
        trip: &Trip,
        (id, origin): (SpanId, RegionId),
        sources: &mut Sources,
    ) -> Option<OwnedSemaphorePermit> {
        let &nearest = sources.regions.first()?;
        tokio::select! {
            biased;
            () = until_urgent(trip) => {}
            turn = self.courier.backlog_turn(id) => return Some(turn),
        }
        if nearest != self.region {
            sources.lender = Box::pin(self.find_lender(id, origin, || trip.receiver_count())).await;
        }
        Some(self.courier.urgent_turn(id).await)
    }

    async fn read_and_store(
        &self,
        trip: &Trip,
        id: SpanId,
        sources: Sources,
        holding: SpanPresence,
        reads: &contents::Progress,
    ) -> Ending {
        let is_for_reader = trip.borrow().urgent;
        let span = self.read_for(trip, id, sources, reads).await.map(Arc::new);
        trip.send_modify(|progress| progress.span = Some(span.clone()));
        match span {
            Ok(_)
                if is_for_reader
                    && holding.has_none()
                    && Box::pin(self.is_foreign(id.file)).await =>
            {
                Ending::Foreign
            }
            Ok(span) => match self.store(&span, holding).await {
                true => Ending::Arrived,
                false => Ending::Unstored,
            },
            Err(refusal) => {
                tracing::debug!(?id, %refusal, "a span cannot be brought now");
                Ending::Unread
            }
        }
    }

    /// The backlog waits long for a node abroad that falls silent, since it may only be crowded out.
    /// For a reader who has joined the trip, the span is then read again without that node.
    async fn read_for(
        &self,
        trip: &Trip,
        id: SpanId,
        Sources { lender, regions: sources }: Sources,
        reads: &contents::Progress,
    ) -> Result<CodedSpan, BlockServiceError> {
        let silent_holders = || -> BTreeSet<_> {
            let sites = sources.iter().filter_map(|&it| self.mirror.site(id.volume, it).ok());
            let nodes = sites
                .flat_map(|(_, site)| site.holders().map(|(_, at)| at.node).collect::<Vec<_>>());
            nodes.filter(|&node| self.mirror.is_silent(node)).collect()
        };
        if !trip.borrow().urgent {
            let avoided = silent_holders();
            let reader_is_held_up = async {
                until_urgent(trip).await;
                while silent_holders().is_subset(&avoided) {
                    sleep(POLL_PERIOD).await;
                }
            };
            tokio::select! {
                biased;
                span = self.read_sources(trip, id, &sources, Lane::Background, reads) => return span,
                () = reader_is_held_up => {}
            }
        }
        if let Some(lender) = lender
            && let Some(span) = Box::pin(self.borrow_span(lender, id)).await
        {
            return Ok(span);
        }
        self.read_sources(trip, id, &sources, Lane::Urgent, reads).await
    }

    /// Reads a span from the first of `sources` that has it. The fault may be this node's own if disks
    /// did not answer.
    async fn read_sources(
        &self,
        trip: &Trip,
        id: SpanId,
        sources: &[RegionId],
        lane: Lane,
        reads: &contents::Progress,
    ) -> Result<CodedSpan, BlockServiceError> {
        let mut refusal = BlockServiceError::Missing;
        for &region in sources {
            match self.gather_for(id, region, lane, until_urgent(trip), reads).await {
                Ok(span) => return Ok(span),
                Err(TaskError::TooFewBlocks)
                    if self.heard_holders(id, region) >= id.geometry.data() =>
                {
                    refusal = BlockServiceError::OutOfReach;
                }
                Err(_) => {}
            }
        }
        Err(refusal)
    }
}

/// Waits until a reader has joined the trip.
async fn until_urgent(trip: &Trip) {
    _ = trip.subscribe().wait_for(|progress| progress.urgent).await;
}

/// Waits a little for a trip's span.
async fn read_from(
    trip: &mut watch::Receiver<Progress>,
) -> Result<Arc<CodedSpan>, BlockServiceError> {
    let has_news = |progress: &Progress| progress.span.is_some() || progress.whole.is_some();
    _ = timeout(READER_TIMEOUT, trip.wait_for(has_news)).await;
    // A trip may end without reading the span, if it saw no need just before the reader joined.
    trip.borrow().span.clone().ok_or(BlockServiceError::Pending)?
}
