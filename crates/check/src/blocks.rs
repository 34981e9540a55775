//! Visiting the blocks of every span that should be in the region.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use tidewater_blocks::{Block, CodedSpan};
use tidewater_client::{Client, Result};
use tidewater_protocol::block::{BlockId, ReadBlock, Refusal, SpanId};
use tidewater_protocol::volume::{DiskAt, GetVolumes, Site, Volume};
use tidewater_protocol::{Failure, GroupId, VolumeId};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use crate::tree::Tree;
use crate::{Damage, Depth, Findings, Problem};

const SPANS_AT_ONCE: usize = 64;

/// The most bytes of spans that are being read whole. Their parity comes on top.
const BYTES_AT_ONCE: usize = 128 << 20;

/// How long a storage node has for one block, and the pause when it says that it is busy.
const PATIENCE: Duration = Duration::from_secs(10);
const BUSY_PAUSE: Duration = Duration::from_millis(50);

pub async fn visit(
    client: &Client,
    tree: &Tree,
    depth: Depth,
    findings: &mut Findings,
) -> Result<()> {
    let records = tree.records.iter().filter(|(_, (_, is_here))| *is_here);
    let spans = records.flat_map(|(&file, (layout, _))| {
        layout.spans.iter().enumerate().map(move |(number, &span)| (file, number, span))
    });
    let spans: Vec<_> = spans.collect();
    let volumes = &volumes(client, spans.iter().map(|(_, _, span)| span.volume)).await?;
    let visitor = &Visitor { client, depth, room: Semaphore::new(BYTES_AT_ONCE) };

    let visits = stream::iter(spans).map(|(file, number, span)| async move {
        let site = volumes
            .get(&span.volume)
            .and_then(|it| Some((it.geometry, it.sites.get(&client.region())?)));
        let damage = match site {
            Some((geometry, site)) => {
                visitor.span(SpanId::new(file, number, span, geometry), site).await
            }
            None => vec![Damage::NoSite],
        };
        let problem =
            move |damage| Problem::Span { file, span: number, volume: span.volume, damage };
        (site.map_or(0, |(geometry, _)| geometry.width()), damage.into_iter().map(problem))
    });
    let mut visits = visits.buffer_unordered(SPANS_AT_ONCE);
    while let Some((blocks, problems)) = visits.next().await {
        findings.blocks += blocks as u64;
        findings.problems.extend(problems);
    }
    Ok(())
}

async fn volumes(
    client: &Client,
    wanted: impl Iterator<Item = VolumeId>,
) -> Result<BTreeMap<VolumeId, Volume>> {
    let mut volumes = BTreeMap::new();
    for around in wanted.collect::<BTreeSet<_>>() {
        if !volumes.contains_key(&around) {
            let call = GetVolumes { region: client.region(), around };
            let page = client.call_replica(GroupId::Registry, &call).await?;
            volumes.extend(page.into_iter().map(|volume| (volume.id, volume)));
        }
    }
    Ok(volumes)
}

struct Visitor<'a> {
    client: &'a Client,
    depth: Depth,
    room: Semaphore,
}

impl Visitor<'_> {
    async fn span(&self, span: SpanId, site: &Site) -> Vec<Damage> {
        if !span.is_valid() {
            return vec![Damage::Inconsistent];
        }
        let _room =
            self.room.acquire_many(if self.depth == Depth::Contents { span.len } else { 0 }).await;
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
        if self.depth == Depth::Presence {
            pages.start = pages.end - 1;
        }
        let map = self.client.map();
        let node = map.nodes.get(&at.node).ok_or(Damage::Silent(index))?;
        let (peer, call) = (
            self.client.peers().node(at.node, &node.address),
            ReadBlock { disk: at.disk, block, pages },
        );
        let read = async {
            loop {
                match peer.call_with(&call, Default::default()).await {
                    Err(Failure::Busy) => sleep(BUSY_PAUSE).await,
                    reply => return reply,
                }
            }
        };
        match timeout(PATIENCE, read).await {
            Ok(Ok((Ok(_), _))) if self.depth == Depth::Presence => Ok(None),
            Ok(Ok((Ok(sums), data))) => {
                Block::check(block, sums, data).map(Some).map_err(|_| Damage::Damaged(index))
            }
            Ok(Ok((Err(Refusal::Missing | Refusal::NoSuchDisk), _))) => Err(Damage::Missing(index)),
            Ok(Ok((Err(_), _))) => Err(Damage::Damaged(index)),
            Ok(Err(_)) | Err(_) => Err(Damage::Silent(index)),
        }
    }
}

/// Whether coding the span again from its data blocks gives every block, parity included.
fn fit_together(span: SpanId, blocks: &[Block]) -> bool {
    let mut left = span.len as usize;
    let stretches = blocks[..span.geometry.data()].iter().map(|block| {
        let stretch = block.data().slice(..left.min(block.data().len()));
        left -= stretch.len();
        stretch
    });
    CodedSpan::again(span, &stretches.collect::<Vec<_>>())
        .is_ok_and(|coded| coded.blocks().iter().zip(blocks).all(|(a, b)| a.data() == b.data()))
}
