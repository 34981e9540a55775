//! Gets part of one span of a saved file from wherever it is: this region's disks, or failing that,
//! another region's, by way of a courier.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use tidewater_blocks::{Piece, pieces};
use tidewater_protocol::block::{BlockServiceError, SpanId};
use tidewater_protocol::fetch::{GetCopyRate, couriers};
use tidewater_protocol::slice::SliceKey;
use tidewater_protocol::volume::{Geometry, Volume};
use tidewater_protocol::{ClusterMap, FileId, Layout, NodeId, RpcError};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{BlockError, BlockIo, Progress, STALL_STEP};
use crate::retry::{Purpose, deadline_after};
use crate::{Client, Error, Result};

/// Blocks that are merely out of reach are tried for until the client's timeout. When they are known
/// not to be here, and no other region has them to give, the reader is told so after this long.
const LOSS_TIMEOUT: Duration = Duration::from_secs(3);

/// How long the first round waits for a disk that is late, when another says that the span has not been copied here.
/// The courier asks that disk again.
const UNCOPIED_TIMEOUT: Duration = Duration::ZERO;

/// A courier that is still at work is not asked again sooner than this.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct StoredFile {
    pub client: Client,
    pub id: FileId,
    pub layout: Layout,
    /// If the layout is that of a slice: its key, and the number of its first span in the record.
    pub slice: Option<(Arc<SliceKey>, usize)>,
}

/// Why one round of attempts did not get the bytes.
#[derive(PartialEq, Eq)]
enum Miss {
    OutOfReach,
    Lost,
}

impl StoredFile {
    /// The number that a span of the layout has in its record.
    pub fn number_in_record(&self, number: usize) -> usize {
        self.slice.as_ref().map_or(0, |(_, first)| *first) + number
    }

    fn span_id(&self, number: usize, geometry: Geometry) -> SpanId {
        SpanId::new(self.id, self.number_in_record(number), self.layout.spans[number], geometry)
    }

    /// Reads the bytes in `range` of span `number`, in stretches. At the timeout no new round
    /// begins, but one whose bytes are moving may end.
    pub async fn read_span(&self, number: usize, range: Range<usize>) -> Result<Vec<Bytes>> {
        let (began, deadline) = (Instant::now(), deadline_after(self.client.timeout));
        let mut retry = self.client.retry(Purpose::Read, deadline);
        let unreadable = Error::RetryLater(RpcError::Unreadable);
        let (mut io, progress) = self.client.shared.contents.io.watched();
        io.timeouts.allow_for(self.client.shared.detector.queueing(tokio::time::Instant::now()));
        io.slice = self.slice.as_ref().map(|(key, _)| key.clone());
        // Only the first round goes by the relay, whose word that a block is missing or damaged proves nothing.
        io.relay = self.slice.is_none().then(|| self.client.shared.contents.relay.clone());
        if self.layout.origin != self.client.region() {
            io.timeouts.after_missing = UNCOPIED_TIMEOUT;
        }
        let mut is_first = true;
        loop {
            let round = self.round((&io, &progress), number, range.clone(), is_first, deadline);
            match progress.wait(deadline, self.client.timeout, round).await.transpose()? {
                Some(Ok(stretches)) => return Ok(stretches),
                // The first round may have gone by a mirror alone.
                Some(Err(Miss::Lost)) if !is_first && began.elapsed() >= LOSS_TIMEOUT => {
                    self.report_loss(&io, number, deadline).await;
                    return Err(unreadable);
                }
                Some(Err(_)) => self.client.refresh_aside(),
                None => return Err(unreadable),
            }
            (io.timeouts.after_missing, io.relay, is_first) = (Duration::MAX, None, false);
            retry.recover(RpcError::Unreadable, 1).await?;
        }
    }

    /// Tells a span's disks in this region that it can be read nowhere, so that `status` comes to know.
    /// Blocks that have all vanished leave the scrub nothing to find.
    async fn report_loss(&self, io: &BlockIo, number: usize, deadline: Instant) {
        let (client, span) = (&self.client, self.layout.spans[number]);
        let Ok(Some(volume)) = client.volume(span.volume, deadline).await else { return };
        let Some(site) = volume.sites.get(&client.region()) else { return };
        let (map, span) = (client.map(), self.span_id(number, volume.geometry));
        for (index, at) in site.disks.iter().enumerate() {
            io.report_damage(&map, *at, span.block(index));
        }
    }

    async fn round(
        &self,
        (io, progress): (&BlockIo, &Progress),
        number: usize,
        range: Range<usize>,
        is_first: bool,
        deadline: Instant,
    ) -> Result<Result<Vec<Bytes>, Miss>> {
        let span = self.layout.spans[number];
        let Some(volume) = self.client.volume(span.volume, deadline).await? else {
            return Ok(Err(Miss::OutOfReach));
        };
        let mut span = self.span_id(number, volume.geometry);
        let mut here = self.read_here(io, &volume, span, range.clone()).await;
        let newer = match here {
            Ok(_) => None,
            // Most likely it has not been copied here yet, which is no reason to ask the registry.
            Err(Miss::Lost) if is_first && self.layout.origin != self.client.region() => {
                Box::pin(self.client.mirrored_volume(span.volume, deadline)).await?
            }
            Err(_) => Box::pin(self.client.fresh_volume(span.volume, deadline)).await?,
        };
        if let Some(moved) = newer.filter(|newer| *newer != volume) {
            span.geometry = moved.geometry;
            here = self.read_here(io, &moved, span, range.clone()).await;
        }
        Ok(match here {
            Err(miss) if self.client.map().region_ids().count() > 1 && span.is_valid() => {
                let fetched = Box::pin(self.fetch((io, progress), span, range, deadline)).await;
                fetched.map_err(|abroad| if abroad == Miss::Lost { miss } else { abroad })
            }
            settled => settled,
        })
    }

    async fn read_here(
        &self,
        io: &BlockIo,
        volume: &Volume,
        span: SpanId,
        range: Range<usize>,
    ) -> Result<Vec<Bytes>, Miss> {
        let map = self.client.map();
        let site = volume.sites.get(&self.client.region()).ok_or(Miss::Lost)?;
        io.read_span(&map, &site.disks, span, range).await.map_err(|unreadable| {
            match unreadable.errors.iter().all(|(_, error)| error.is_loss()) {
                true => Miss::Lost,
                false => Miss::OutOfReach,
            }
        })
    }

    /// Asks the first courier that answers. Every reader in the region finds the same one.
    async fn fetch(
        &self,
        (io, progress): (&BlockIo, &Progress),
        span: SpanId,
        range: Range<usize>,
        deadline: Instant,
    ) -> Result<Vec<Bytes>, Miss> {
        let (mut miss, map) = (Miss::OutOfReach, self.client.map());
        let couriers = couriers(&map, self.client.region(), span);
        let has_second = couriers.len() > 1;
        for (rank, &courier) in couriers.iter().enumerate() {
            let fetching =
                pieces(span, range.clone()).map(|piece| self.fetch_piece(io, courier, span, piece));
            let fetched = tokio::select! {
                biased;
                fetched = try_join_all(fetching) => fetched,
                // Only the first is left, or all would be in turn when this machine's own link is slow.
                () = io.until_stalled(&map, courier, STALL_STEP), if rank == 0 && has_second => continue,
                never = self.follow_link(io, &map, &couriers[..=rank], progress, deadline) => match never {},
            };
            match fetched {
                Ok(stretches) => {
                    return io.assemble(span, range, || stretches).await.ok_or(Miss::Lost);
                }
                Err(BlockError::Refused(BlockServiceError::Missing)) => return Err(Miss::Lost),
                Err(BlockError::Failed(RpcError::Busy)) => return Err(Miss::OutOfReach),
                // If no courier can reach the disks, those are taken to have failed.
                Err(BlockError::Refused(BlockServiceError::OutOfReach)) => miss = Miss::Lost,
                Err(_) => {}
            }
        }
        Err(miss)
    }

    /// Tells `progress` while bytes reach any of the `couriers` from abroad, so that a span which waits for its share of a full
    /// link is not given up. A later courier borrows from an earlier one. A trip ends by itself if its own bytes stand still.
    async fn follow_link(
        &self,
        io: &BlockIo,
        map: &ClusterMap,
        couriers: &[NodeId],
        progress: &Progress,
        deadline: Instant,
    ) -> Infallible {
        let period = (self.client.timeout / 4).max(MIN_POLL_INTERVAL);
        let is_copying = async |&node: &NodeId| {
            let Ok(peer) = io.peer(map, node, 0) else { return false };
            matches!(timeout(period, peer.call(&GetCopyRate)).await, Ok(Ok(1..)))
        };
        sleep(deadline.saturating_duration_since(Instant::now()).saturating_sub(period)).await;
        loop {
            if join_all(couriers.iter().map(is_copying)).await.contains(&true) {
                progress.note(Instant::now());
            }
            sleep(period).await;
        }
    }

    /// The caller's deadline bounds this.
    async fn fetch_piece(
        &self,
        io: &BlockIo,
        courier: NodeId,
        span: SpanId,
        piece: Piece,
    ) -> Result<Bytes, BlockError> {
        let map = self.client.map();
        let (origin, block) = (self.layout.origin, span.block(piece.index));
        loop {
            let again = Instant::now() + MIN_POLL_INTERVAL;
            match io.fetch_pages(&map, courier, origin, block, piece.pages()).await {
                Err(BlockError::Refused(BlockServiceError::Pending)) => sleep_until(again).await,
                answer => return Ok(piece.cut(piece.pages().start, answer?.data())),
            }
        }
    }
}
