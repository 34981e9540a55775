//! Reading spans with no metadata node.
//!
//! A span's blocks are first asked for where the backup's table of volumes has them. If too few are there, repair or a drain
//! has moved them, and every node is asked. No answer is trusted: each block must match the digest in the backup.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tidewater_blocks::{Block, pieces, rebuild};
use tidewater_client::Error;
use tidewater_net::{Env, Peer, Peers};
use tidewater_protocol::backup::{FindKeptBlocks, ReadKeptBlock};
use tidewater_protocol::block::SpanId;
use tidewater_protocol::volume::{Geometry, Volume};
use tidewater_protocol::{
    Call, DiskId, FileId, HashMap, NodeId, NodeKind, NumberedSpan, RegionId, RpcError, VolumeId,
};
use tokio::time::{Instant, sleep};

use crate::Backup;

/// The pause before nodes that did not answer are asked again. A guess.
const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// The storage nodes of every region.
pub struct StorageNodes {
    env: Env,
    nodes: Vec<Node>,
    /// Those of the backup's map.
    by_id: HashMap<NodeId, usize>,
    /// In the order in which they are tried.
    regions: Vec<RegionId>,
    /// Where searches have found the blocks of each volume.
    found: Mutex<HashMap<VolumeId, Vec<Place>>>,
    timeout: Duration,
}

struct Node {
    address: String,
    peer: Peer,
    /// Since when it has not answered, and its last failure.
    failing: Mutex<Option<(Instant, RpcError)>>,
}

/// Where the block with some index may be.
#[derive(Clone, Copy, PartialEq)]
struct Place {
    node: usize,
    disk: DiskId,
    index: usize,
}

impl StorageNodes {
    /// The nodes that `backup` names, and `others` by their addresses. The credential of `env` must be an admin's.
    ///
    /// Regions that keep erased blocks are tried first, and among those the `near` one. A span that cannot be read waits for
    /// nodes that do not answer, until each has been silent for the `timeout`.
    pub fn new(
        env: &Env,
        backup: &Backup,
        others: impl IntoIterator<Item = String>,
        near: Option<RegionId>,
        timeout: Duration,
    ) -> StorageNodes {
        let (peers, map) = (Peers::new(env.clone()), &backup.manifest.map);
        let named = || map.nodes.iter().filter(|(_, node)| node.kind == NodeKind::Storage);
        let mut addresses = Vec::from_iter(named().map(|it| it.1.address.clone()).chain(others));
        addresses.sort_unstable();
        addresses.dedup();
        let number = |address| addresses.binary_search(address).expect("it was just added");
        let by_id = named().map(|(&id, node)| (id, number(&node.address))).collect();
        let node =
            |address: String| Node { peer: peers.at(&address), address, failing: None.into() };
        let mut regions = Vec::from_iter(map.all_region_ids());
        regions
            .sort_by_key(|it| (!backup.manifest.plan.keepers.contains_key(it), Some(*it) != near));
        let (env, nodes) = (env.clone(), addresses.into_iter().map(node).collect());
        StorageNodes { env, nodes, by_id, regions, found: Mutex::default(), timeout }
    }

    /// The bytes in `range` of one span of a record.
    pub(crate) async fn read(
        &self,
        record: FileId,
        NumberedSpan { number, span }: NumberedSpan,
        volume: Option<Volume>,
        range: Range<usize>,
    ) -> Result<Vec<Bytes>> {
        let geometries = volume.as_ref().map_or(Geometry::ALL.into(), |it| vec![it.geometry]);
        let mut failure = anyhow!("its layout is not valid");
        for geometry in geometries {
            let span = SpanId::new(record, number as usize, span, geometry);
            if span.is_valid() {
                match self.gather(span, volume.as_ref()).await {
                    Ok(known) => return self.env.blocking(move || cut(span, known, range)).await,
                    Err(error) => failure = error,
                }
            }
        }
        Err(failure)
    }

    /// Enough blocks of a span, by their indexes.
    async fn gather(&self, span: SpanId, volume: Option<&Volume>) -> Result<Vec<Option<Bytes>>> {
        let (began, mut known) = (Instant::now(), vec![None; span.geometry.width()]);
        if self.fetch(span, self.likely_places(span.volume, volume), &mut known).await? {
            return Ok(known);
        }
        loop {
            if self.fetch(span, self.search(span).await?, &mut known).await? {
                return Ok(known);
            }
            let silent = self.nodes.iter().filter_map(|it| Some((it, it.failing.lock().clone()?)));
            let silent = Vec::from_iter(silent);
            let may_return = silent.iter().any(|(_, (since, _))| since.elapsed() < self.timeout);
            if !may_return || began.elapsed() >= self.timeout {
                let (found, needed) = (known.iter().flatten().count(), span.geometry.data());
                let silence = silent.first().map_or(String::new(), |(node, (_, failure))| {
                    let (count, all, address) = (silent.len(), self.nodes.len(), &node.address);
                    format!(
                        ", and {count} of {all} storage nodes do not answer ({address}: {failure}); one whose credential has been revoked needs `admin renew`"
                    )
                });
                bail!(
                    "span {} has {found} of the {needed} blocks that it needs{silence}",
                    span.number
                );
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    fn likely_places(&self, id: VolumeId, volume: Option<&Volume>) -> Vec<Place> {
        let mut places = self.found.lock().get(&id).cloned().unwrap_or_default();
        for site in self.regions.iter().filter_map(|region| volume?.sites.get(region)) {
            places.extend(site.holders().filter_map(|(index, at)| {
                Some(Place { node: *self.by_id.get(&at.node)?, disk: at.disk, index })
            }));
        }
        places
    }

    /// Asks every node for the blocks of a span.
    async fn search(&self, span: SpanId) -> Result<Vec<Place>> {
        let call = FindKeptBlocks(span);
        let asks = Vec::from_iter(self.nodes.iter().map(|node| node.ask(&call)));
        let mut places = Vec::new();
        for (node, answer) in join_all(asks).await.into_iter().enumerate() {
            let found = answer?.into_iter().flat_map(|(found, _)| found);
            places.extend(found.map(|(disk, index)| Place { node, disk, index: index.into() }));
        }
        places.sort_by_key(|place| place.index);
        // The other spans of the volume have most likely moved to the same disks.
        if !places.is_empty() {
            self.found.lock().insert(span.volume, places.clone());
        }
        Ok(places)
    }

    /// Adds to the `known` blocks from those `places` in turn, and says whether there are enough.
    async fn fetch(
        &self,
        span: SpanId,
        mut places: Vec<Place>,
        known: &mut [Option<Bytes>],
    ) -> Result<bool> {
        places.retain(|place| place.index < known.len());
        places.sort_by_cached_key(|place| self.nodes[place.node].failing.lock().is_some());
        let mut is_taken = Vec::from_iter(known.iter().map(Option::is_some));
        let mut reads = FuturesUnordered::new();
        loop {
            while is_taken.iter().filter(|&&it| it).count() < span.geometry.data()
                && let Some(next) = places.iter().position(|place| !is_taken[place.index])
            {
                is_taken[places[next].index] = true;
                reads.push(self.read_block(span, places.remove(next)));
            }
            let Some(read) = reads.next().await else { break };
            let (index, block) = read?;
            (is_taken[index], known[index]) = (block.is_some(), block);
        }
        Ok(known.iter().flatten().count() >= span.geometry.data())
    }

    async fn read_block(&self, span: SpanId, place: Place) -> Result<(usize, Option<Bytes>)> {
        let (Place { node, disk, index }, block) = (place, span.block(place.index));
        let Some((Ok(sums), data)) = self.nodes[node].ask(&ReadKeptBlock { disk, block }).await?
        else {
            return Ok((index, None));
        };
        let checked = self.env.blocking(move || Block::check_authentic(block, sums, data)).await;
        Ok((index, checked.ok().map(|block| block.data().clone())))
    }
}

impl Node {
    /// `None` if it does not answer.
    async fn ask<C: Call>(&self, call: &C) -> Result<Option<(C::Reply, Bytes)>> {
        let answer = self.peer.call_with(call, Bytes::new()).await;
        let mut failing = self.failing.lock();
        match answer {
            Err(RpcError::Forbidden) => bail!(Error::Forbidden),
            Err(failure) => {
                *failing = Some((failing.as_ref().map_or_else(Instant::now, |it| it.0), failure));
                Ok(None)
            }
            Ok(reply) => {
                *failing = None;
                Ok(Some(reply))
            }
        }
    }
}

/// The bytes in `range` of a span of which enough blocks are `known`.
fn cut(span: SpanId, mut known: Vec<Option<Bytes>>, range: Range<usize>) -> Result<Vec<Bytes>> {
    let lacking = Vec::from_iter((0..span.geometry.data()).filter(|&it| known[it].is_none()));
    let rebuilt = rebuild(span.geometry, &known, &lacking).expect("there are enough");
    lacking.into_iter().zip(rebuilt).for_each(|(index, block)| known[index] = Some(block));
    let stretches = |range| {
        let cut = |it: tidewater_blocks::Piece| Some(known[it.index].as_ref()?.slice(it.bytes));
        Vec::from_iter(pieces(span, range).filter_map(cut))
    };
    let is_exact = tidewater_blocks::CodedSpan::matches(span, &stretches(0..span.len as usize));
    ensure!(is_exact, "span {} does not match its checksum", span.number);
    Ok(stretches(range))
}
