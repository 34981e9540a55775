//! Visiting the blocks of every span that should be in the region, and making sure that the others can be read from it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tidewater_blocks::{crc32c_extend, pieces};
use tidewater_client::{Client, Result};
use tidewater_protocol::block::{BlockId, BlockServiceError, ReadBlock, SpanId, VerifyBlock};
use tidewater_protocol::inspect::Row;
use tidewater_protocol::volume::{DiskAt, Geometry, GetVolumes, Site, Volume};
use tidewater_protocol::{FileId, GroupId, NodeId, NodeKind, RegionId, RpcError, Span, VolumeId};
use tokio::sync::{Mutex, Semaphore};
use tokio::time::{Instant, sleep, timeout};

use crate::{Damage, Depth, Problem, Scope};

pub const SPANS_AT_ONCE: usize = 512;

/// The most bytes of spans that are being read whole, for each storage node of the region, and for the smallest region.
const BYTES_AT_ONCE_FOR_A_NODE: usize = 8 << 20;
const LEAST_BYTES_AT_ONCE: usize = 128 << 20;

/// How long a storage node has for one block, and the pause when it says that it is busy.
const TIMEOUT: Duration = Duration::from_secs(10);
const BUSY_PAUSE: Duration = Duration::from_millis(50);

/// A call that fails sooner than this is cheap enough to make again. A guess.
const LONG_WAIT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Presence {
    Readable,
    /// It depends on nodes that do not answer.
    Unknown,
    Gone,
}

/// The few blocks that move within this time are cleared by the second round.
const FRESH_SITE: Duration = Duration::from_millis(250);

pub struct Visitor<'a> {
    client: &'a Client,
    scope: Scope<'a>,
    turns: Semaphore,
    room: Semaphore,
    volumes: Mutex<BTreeMap<(RegionId, VolumeId), (Volume, Instant)>>,
    /// The nodes that have been waited for in vain, if those are not asked again.
    silent: Option<parking_lot::Mutex<BTreeSet<NodeId>>>,
}

impl<'a> Visitor<'a> {
    pub fn new(client: &'a Client, scope: Scope<'a>) -> Visitor<'a> {
        let nodes = client.map().nodes_in(client.region(), NodeKind::Storage).count();
        let room = Semaphore::new(LEAST_BYTES_AT_ONCE.max(nodes * BYTES_AT_ONCE_FOR_A_NODE));
        let turns = Semaphore::new(SPANS_AT_ONCE);
        Visitor { client, scope, turns, room, volumes: Mutex::default(), silent: None }
    }

    /// For [`Visitor::presence`]. It waits only once for a node that does not answer.
    pub fn impatient(client: &'a Client) -> Visitor<'a> {
        Visitor { silent: Some(Default::default()), ..Visitor::new(client, Depth::Presence.into()) }
    }

    /// Visits the blocks of the records among `rows`. Returns how many there are, and what is wrong.
    pub async fn visit(&self, rows: Vec<&Row>) -> Result<(u64, Vec<Problem>)> {
        let (mut spans, map) = (Vec::new(), self.client.map());
        for row in rows.into_iter().filter(|_| self.scope.depth != Depth::Tree) {
            let Row::Record { file, layout, is_here, elsewhere, .. } = row else { continue };
            let holders = map.region_ids().filter(|region| !is_here && elsewhere.contains(region));
            let holders = Vec::from_iter(holders);
            if !holders.iter().any(|region| self.scope.also_checked.contains(region)) {
                let numbered = layout.spans.iter().enumerate();
                spans.extend(numbered.map(|(n, &span)| (*file, n, span, holders.clone())));
            }
        }
        let visits = stream::iter(spans).map(|(file, n, span, at)| self.span_of(file, n, span, at));
        let mut visits = visits.buffer_unordered(SPANS_AT_ONCE);
        let (mut blocks, mut problems) = (0, Vec::new());
        while let Some((width, found)) = visits.try_next().await? {
            blocks += width as u64;
            problems.extend(found);
        }
        Ok((blocks, problems))
    }

    /// `holders` are the regions that have the span, if this one has yet to copy it.
    async fn span_of(
        &self,
        file: FileId,
        number: usize,
        span: Span,
        holders: Vec<RegionId>,
    ) -> Result<(usize, Vec<Problem>)> {
        let _turn = self.turns.acquire().await;
        let (width, damage) = if holders.is_empty() {
            let found = self.span_in(self.client.region(), file, number, span).await?;
            found.map_or((0, vec![Damage::NoSite]), |(geometry, damage)| (geometry.width(), damage))
        } else {
            let is_readable = self.is_readable(file, number, span, &holders).await?;
            (0, Vec::from_iter((!is_readable).then_some(Damage::Uncopied)))
        };
        let problem = |damage| Problem::Span { file, span: number, volume: span.volume, damage };
        Ok((width, damage.into_iter().map(problem).collect()))
    }

    /// Whether some region has enough blocks of `span`. Any other may have copied it by now, this one too.
    async fn is_readable(
        &self,
        file: FileId,
        number: usize,
        span: Span,
        holders: &[RegionId],
    ) -> Result<bool> {
        let others = self.client.map().region_ids().filter(|region| !holders.contains(region));
        for region in holders.iter().copied().chain(others) {
            let Some((geometry, damage)) = self.span_in(region, file, number, span).await? else {
                continue;
            };
            let spare = geometry.width() - geometry.data();
            if damage.len() <= spare && !damage.contains(&Damage::Inconsistent) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether this region's disks have enough blocks of `span`.
    pub async fn presence(&self, file: FileId, number: usize, span: Span) -> Result<Presence> {
        let Some((geometry, damage)) =
            self.span_in(self.client.region(), file, number, span).await?
        else {
            return Ok(Presence::Gone);
        };
        let gone = damage.iter().filter(|it| !matches!(it, Damage::Silent(_))).count();
        Ok(match geometry.width() - geometry.data() {
            spare if damage.len() <= spare => Presence::Readable,
            spare if gone <= spare => Presence::Unknown,
            _ => Presence::Gone,
        })
    }

    /// What is wrong with a span, if its volume has a site in `region`. Blocks move, so only a fresh site can show damage.
    async fn span_in(
        &self,
        region: RegionId,
        file: FileId,
        number: usize,
        span: Span,
    ) -> Result<Option<(Geometry, Vec<Damage>)>> {
        let Some((geometry, site)) = self.site(region, span.volume, Duration::MAX).await? else {
            return Ok(None);
        };
        let id = SpanId::new(file, number, span, geometry);
        let mut damage = self.span(id, &site).await;
        if !damage.is_empty()
            && let Some((_, fresh)) = self.site(region, span.volume, FRESH_SITE).await?
            && fresh.disks != site.disks
        {
            damage = self.span(id, &fresh).await;
        }
        Ok(Some((geometry, damage)))
    }

    async fn site(
        &self,
        region: RegionId,
        id: VolumeId,
        max_age: Duration,
    ) -> Result<Option<(Geometry, Site)>> {
        let mut volumes = self.volumes.lock().await;
        if volumes.get(&(region, id)).is_none_or(|(_, read)| read.elapsed() > max_age) {
            let call = GetVolumes { region, around: id };
            let page = self.client.call_replica(GroupId::Registry, &call).await?;
            volumes.extend(page.into_iter().map(|it| ((region, it.id), (it, Instant::now()))));
        }
        let volume = volumes.get(&(region, id));
        Ok(volume.and_then(|(it, _)| Some((it.geometry, it.sites.get(&region)?.clone()))))
    }

    async fn span(&self, span: SpanId, site: &Site) -> Vec<Damage> {
        if !span.is_valid() {
            return vec![Damage::Inconsistent];
        }
        let _room = self
            .room
            .acquire_many(if self.scope.depth == Depth::Contents { span.len } else { 0 })
            .await;
        let reads =
            site.disks.iter().enumerate().map(|(index, &at)| self.block(at, span.block(index)));
        let (mut crcs, mut damage) = (Vec::new(), Vec::new());
        for read in join_all(reads).await {
            match read {
                Ok(crc) => crcs.push(crc),
                Err(found) => damage.push(found),
            }
        }
        if self.scope.depth == Depth::Contents && damage.is_empty() && !fit_together(span, &crcs) {
            damage.push(Damage::Inconsistent);
        }
        damage
    }

    /// If contents are looked at, the answer to a [`VerifyBlock`]. The block itself stays where it is.
    async fn block(&self, at: DiskAt, block: BlockId) -> Result<Option<u32>, Damage> {
        let (index, pages) = (usize::from(block.index), block.span.pages());
        let map = self.client.map();
        let node = map.nodes.get(&at.node).ok_or(Damage::Silent(index))?;
        if self.silent.as_ref().is_some_and(|it| it.lock().contains(&at.node)) {
            return Err(Damage::Silent(index));
        }
        let asked = Instant::now();
        let peer = self.client.peers().node(at.node, &node.address);
        let ask = async || match self.scope.depth {
            Depth::Contents => peer.call(&VerifyBlock { disk: at.disk, block }).await,
            _ => {
                let call = ReadBlock { disk: at.disk, block, pages: pages.end - 1..pages.end };
                Ok(peer.call_with(&call, Default::default()).await?.0.map(|_| None))
            }
        };
        let read = async {
            loop {
                match ask().await {
                    Err(RpcError::Busy) => sleep(BUSY_PAUSE).await,
                    reply => return reply,
                }
            }
        };
        match timeout(TIMEOUT, read).await {
            Ok(Ok(Ok(crc))) => Ok(crc),
            Ok(Ok(Err(BlockServiceError::Missing | BlockServiceError::NoSuchDisk))) => {
                Err(Damage::Missing(index))
            }
            Ok(Ok(Err(_))) => Err(Damage::Damaged(index)),
            Ok(Err(_)) | Err(_) => {
                if let Some(silent) = self.silent.as_ref().filter(|_| asked.elapsed() >= LONG_WAIT)
                {
                    silent.lock().insert(at.node);
                }
                Err(Damage::Silent(index))
            }
        }
    }
}

/// Whether each block is the one that the span's digest names, and their bytes add up to the span's CRC. That the parity
/// agrees with the data follows from the digest (`tidewater_blocks::cross_checksum`).
fn fit_together(span: SpanId, crcs: &[Option<u32>]) -> bool {
    let whole = pieces(span, 0..span.len as usize).try_fold(0, |head, piece| {
        let (len, crc) = (piece.bytes.len() as u32, crcs[piece.index]?);
        Some(crc32c_extend(head, Span { len, crc, ..span.span() }))
    });
    crcs.iter().all(Option::is_some) && whole == Some(span.crc)
}
