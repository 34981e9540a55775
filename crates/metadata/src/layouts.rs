//! Making sure that a user's new file has its blocks, before it is saved.
//!
//! A shard saves whatever layout it is sent, and afterwards blocks that were never written look just like
//! blocks that were lost. One user could then have the cluster report a loss, and keep every other region
//! waiting for a copy. So the first node that hears a user's save asks the disks of the layout itself.
//! A host or an admin is trusted to have stored its blocks, as it is trusted with everybody's files.
//!
//! Nor may a file be saved that would fail its own checksum at every read.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::ready;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tidewater_blocks::{crc32c, crc32c_extend};
use tidewater_net::{Context, Router};
use tidewater_protocol::block::{BlockServiceError, ConfirmBlock, SpanId};
use tidewater_protocol::upkeep::FindBlocks;
use tidewater_protocol::volume::{DiskAt, Epoch, GetVolume, Site};
use tidewater_protocol::write::{NewContents, Op};
use tidewater_protocol::{
    Extent, FileId, GroupId, HashSet, Layout, MAX_SPANS, RegionId, RpcError, VolumeId,
};
use tokio::time::{Instant, timeout_at};

use crate::node::Node;

/// How many spans of one file are asked about at once. A guess.
const LOOKS_AT_ONCE: usize = 16;

/// How long the other disks get, once enough have their blocks to read the span. A paused storage node may
/// cost a call 250 ms.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(180);

/// How many found spans are remembered. It is those of a few of the longest files, or some megabytes.
const MAX_REMEMBERED: usize = 4 * MAX_SPANS;

/// The spans that were lately found in a region. Looking for those of a long file can outlast a request,
/// and then the next goes on where that one stopped.
#[derive(Default)]
pub struct FoundSpans(Mutex<HashSet<(RegionId, SpanId)>>);

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, |node, _, FindBlocks { file, layout }| async move {
        node.volume_that_lacks(file, &layout).await
    });
}

fn require_checksum(found: u32, claimed: u32) -> Result<(), RpcError> {
    if found != claimed {
        return Err(RpcError::Malformed("the file does not match its checksum".into()));
    }
    Ok(())
}

impl Node {
    /// Gives a user's new file an epoch that no site has, unless all of its spans are found. Its group then
    /// refuses it with [`FsError::SiteChanged`](tidewater_protocol::FsError::SiteChanged), or knows it for a repeat.
    pub async fn confirm_blocks(
        &self,
        context: &Context,
        group: GroupId,
        op: &mut Op,
    ) -> Result<(), RpcError> {
        let (Op::Save { file, .. } | Op::Claim { file, .. }) = op else { return Ok(()) };
        if let NewContents::Inline { bytes, crc } = &file.contents {
            return require_checksum(crc32c(bytes), *crc);
        }
        for extent in file.joined().unwrap_or_default() {
            if let Extent::Inline { bytes, crc } = extent {
                require_checksum(crc32c(bytes), *crc)?;
            }
        }
        let Some(layout) = file.layout().filter(|_| context.role.user().is_some()) else {
            return Ok(());
        };
        if !self.must_forward(context, group) {
            self.require_leader(group)?;
        }
        if let Some(volume) = Box::pin(self.volume_that_lacks(file.id, layout)).await?
            && !Box::pin(self.does_another_find(group, file.id, layout)).await
        {
            file.epochs.insert(volume, Epoch::default());
            return Ok(());
        }
        require_checksum(layout.spans.iter().copied().fold(0, crc32c_extend), layout.crc)
    }

    /// This node may be the only one without a route to the disks, and a save cannot always go to another.
    async fn does_another_find(&self, group: GroupId, file: FileId, layout: &Layout) -> bool {
        let (map, call) = (self.map(), FindBlocks { file, layout: layout.clone() });
        let others = map.replicas(group, self.region).iter().filter(|&&node| node != self.id);
        let answers: FuturesUnordered<_> = others.map(|&it| self.call_node(it, &call)).collect();
        answers.any(|answer| ready(answer == Ok(None))).await
    }

    /// The volume of a span of the file that is not found, if there is one.
    async fn volume_that_lacks(
        &self,
        file: FileId,
        layout: &Layout,
    ) -> Result<Option<VolumeId>, RpcError> {
        let (region, mut volumes) = (layout.origin, BTreeMap::new());
        let ids: BTreeSet<_> = layout.spans.iter().map(|span| span.volume).collect();
        let get = |id| async move { (id, self.volume(GetVolume { region, id }).await) };
        let mut replies = stream::iter(ids).map(get).buffered(LOOKS_AT_ONCE);
        while let Some((id, reply)) = replies.next().await {
            match reply?.filter(|volume| volume.sites.contains_key(&region)) {
                Some(volume) => volumes.insert(id, volume),
                None => return Ok(Some(id)),
            };
        }
        let (volumes, slow) = (&volumes, &Mutex::default());
        let look = |number: usize| async move {
            let volume = &volumes[&layout.spans[number].volume];
            let span = SpanId::new(file, number, layout.spans[number], volume.geometry);
            let is_known = self.found_spans.0.lock().contains(&(region, span));
            if !is_known && !self.is_stored(span, &volume.sites[&region], slow).await {
                return Some(volume.id);
            }
            let mut found = self.found_spans.0.lock();
            if found.len() == MAX_REMEMBERED {
                found.clear();
            }
            found.insert((region, span));
            None
        };
        let looks = stream::iter(0..layout.spans.len()).map(look).buffer_unordered(LOOKS_AT_ONCE);
        Ok(looks.filter_map(ready).next().await)
    }

    /// Whether the span can be read, and no disk says that it lacks its block, unless its place has a
    /// successor. A disk that has kept this waiting is added to the `slow` ones, which are not waited for.
    async fn is_stored(&self, span: SpanId, site: &Site, slow: &Mutex<BTreeSet<DiskAt>>) -> bool {
        let ask = |(index, at): (usize, DiskAt)| async move {
            let call = ConfirmBlock { disk: at.disk, epoch: Epoch::ANY, block: span.block(index) };
            (index, at, self.call_node(at.node, &call).await)
        };
        let mut calls: FuturesUnordered<_> = site.holders().map(ask).collect();
        let mut unheard: BTreeSet<_> = site.holders().map(|(_, at)| at).collect();
        let (mut found, mut deadline) = (BTreeSet::new(), None);
        while let Some((index, at, answer)) = match deadline {
            Some(_) if unheard.is_subset(&slow.lock()) => None,
            Some(deadline) => timeout_at(deadline, calls.next()).await.unwrap_or(None),
            None => calls.next().await,
        } {
            match answer {
                Ok(Ok(())) => _ = found.insert(index),
                Ok(Err(BlockServiceError::Missing | BlockServiceError::Full))
                    if site.successor(index).is_none() =>
                {
                    return false;
                }
                Ok(Err(_)) => {}
                Err(_) => _ = slow.lock().insert(at),
            }
            unheard.remove(&at);
            if found.len() >= span.geometry.data() {
                deadline.get_or_insert(Instant::now() + STRAGGLER_TIMEOUT);
            }
        }
        slow.lock().extend(unheard);
        found.len() >= span.geometry.data()
    }
}
