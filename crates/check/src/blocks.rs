//! Visiting the blocks of every span that should be in the region, and making sure that the others can be read from it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tidewater_blocks::{Block, CodedSpan};
use tidewater_client::{Client, Result};
use tidewater_protocol::block::{BlockId, BlockServiceError, ReadBlock, SpanId};
use tidewater_protocol::inspect::Row;
use tidewater_protocol::volume::{DiskAt, Geometry, GetVolumes, Site, Volume};
use tidewater_protocol::{FileId, GroupId, NodeId, RegionId, RpcError, Span, VolumeId};
use tokio::sync::{Mutex, Semaphore};
use tokio::time::{Instant, sleep, timeout};

use crate::{Damage, Depth, Problem, Scope};

pub const SPANS_AT_ONCE: usize = 512;

/// The most bytes of spans that are being read whole. Their parity comes on top.
const BYTES_AT_ONCE: usize = 128 << 20;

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
        let (turns, room) = (Semaphore::new(SPANS_AT_ONCE), Semaphore::new(BYTES_AT_ONCE));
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
        let (mut blocks, mut damage) = (Vec::new(), Vec::new());
        for read in join_all(reads).await {
            match read {
                Ok(block) => blocks.extend(block),
                Err(found) => damage.push(found),
            }
        }
        if blocks.len() == span.geometry.width() && !fit_together(span, &blocks) {
            damage.push(Damage::Inconsistent);
        }
        damage
    }

    /// The block, if its contents are wanted.
    async fn block(&self, at: DiskAt, block: BlockId) -> Result<Option<Block>, Damage> {
        let (index, mut pages) = (usize::from(block.index), block.span.pages());
        if self.scope.depth == Depth::Presence {
            pages.start = pages.end - 1;
        }
        let map = self.client.map();
        let node = map.nodes.get(&at.node).ok_or(Damage::Silent(index))?;
        if self.silent.as_ref().is_some_and(|it| it.lock().contains(&at.node)) {
            return Err(Damage::Silent(index));
        }
        let asked = Instant::now();
        let peer = self.client.peers().node(at.node, &node.address);
        let call = ReadBlock { disk: at.disk, block, pages };
        let read = async {
            loop {
                match peer.call_with(&call, Default::default()).await {
                    Err(RpcError::Busy) => sleep(BUSY_PAUSE).await,
                    reply => return reply,
                }
            }
        };
        match timeout(TIMEOUT, read).await {
            Ok(Ok((Ok(_), _))) if self.scope.depth == Depth::Presence => Ok(None),
            Ok(Ok((Ok(sums), data))) => {
                Block::check(block, sums, data).map(Some).map_err(|_| Damage::Damaged(index))
            }
            Ok(Ok((Err(BlockServiceError::Missing | BlockServiceError::NoSuchDisk), _))) => {
                Err(Damage::Missing(index))
            }
            Ok(Ok((Err(_), _))) => Err(Damage::Damaged(index)),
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

/// Whether coding the span again from its data blocks gives every block, and the span's digest.
fn fit_together(span: SpanId, blocks: &[Block]) -> bool {
    let data: Vec<_> = blocks[..span.geometry.data()].iter().map(|it| it.data().clone()).collect();
    CodedSpan::from_data_blocks(span, &data)
        .is_ok_and(|coded| coded.blocks() == blocks && coded.matches_digest())
}
