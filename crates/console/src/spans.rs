//! Where a file's spans are. Each disk is asked, since a volume's site says only where they belong.

use futures::future::{join_all, try_join_all};
use serde::Serialize;
use tidewater_client::{Client, Error, FileId, FsError, RegionId, Result};
use tidewater_protocol::block::{BlockId, BlockServiceError, ReadBlock, SpanId};
use tidewater_protocol::volume::{DiskAt, GetVolumes, Volume};
use tidewater_protocol::{Contents, Entry, GroupId, Layout, VolumeId};

use crate::files::{Moment, kind_name};
use crate::names::{Label, visible};
use crate::sample::ask;

/// Each costs a call to each of its disks in each region.
const SPANS_ON_A_PAGE: usize = 16;

/// Its id is left out, since to know that is to be allowed to read it.
#[derive(Serialize)]
pub struct File {
    path: Vec<Label>,
    kind: &'static str,
    size: u64,
    mode: String,
    owner: String,
    changed: Moment,
    /// Where a symbolic link leads.
    target: Option<String>,
    /// There are none if all of it is in its directory's shard.
    spans: Option<Spans>,
}

#[derive(Serialize)]
struct Spans {
    origin: Option<String>,
    regions: Vec<String>,
    count: usize,
    page: Vec<Span>,
}

#[derive(Serialize)]
struct Span {
    number: usize,
    offset: u64,
    size: u32,
    volume: u32,
    /// How many of its blocks hold its own bytes. Any that many give it back.
    data_blocks: usize,
    /// For each region, its blocks in order, or none if its volume has no site there yet.
    sites: Vec<Vec<Block>>,
}

#[derive(Serialize)]
struct Block {
    node: Option<String>,
    disk: String,
    state: &'static str,
}

/// Describes the file at `path`, with its spans from number `from`.
pub async fn file(client: &Client, path: &[u8], from: usize) -> Result<File> {
    let found = client.lookup(path).await?;
    let Entry::File(file) = found.value.entry else {
        return Err(Error::FsError(FsError::IsDirectory, found.time));
    };
    let layout = match &file.contents {
        Contents::Stored(stored) => Some(client.layout_of(file.id, stored, found.time).await?),
        _ => None,
    };
    Ok(File {
        path: Label::along(path),
        kind: kind_name(file.contents.kind()),
        size: file.size(),
        mode: format!("{:04o}", file.access.mode),
        owner: format!("{}:{}", file.access.uid, file.access.gid),
        changed: found.value.ctime.into(),
        target: if let Contents::Symlink(to) = &file.contents { Some(visible(to)) } else { None },
        spans: match layout {
            Some(layout) => Some(spans(client, file.id, &layout, from).await?),
            None => None,
        },
    })
}

async fn spans(client: &Client, file: FileId, layout: &Layout, from: usize) -> Result<Spans> {
    let numbers = (from..layout.spans.len()).take(SPANS_ON_A_PAGE);
    let page = try_join_all(numbers.map(|number| span(client, file, layout, number))).await?;
    let map = client.map();
    let regions = map.region_ids().map(|region| map.region_name(region).into()).collect();
    let origin = map.regions.get(usize::from(layout.origin.0)).map(|region| region.name.clone());
    Ok(Spans { origin, regions, count: layout.spans.len(), page })
}

async fn span(client: &Client, file: FileId, layout: &Layout, number: usize) -> Result<Span> {
    let span = layout.spans[number];
    let regions = client.map().region_ids();
    let volumes = try_join_all(regions.map(|region| volume(client, region, span.volume))).await?;
    let sites = volumes.iter().map(|volume| {
        let disks = volume.iter().flat_map(|volume| {
            let id = SpanId::new(file, number, span, volume.geometry);
            let disks = volume.sites.values().flat_map(|site| &site.disks).enumerate();
            disks.map(move |(index, &at)| block(client, at, id.block(index)))
        });
        join_all(disks)
    });
    let sites: Vec<_> = sites.collect();
    Ok(Span {
        number,
        offset: layout.spans[..number].iter().map(|span| u64::from(span.len)).sum(),
        size: span.len,
        volume: span.volume.0,
        data_blocks: volumes.iter().flatten().next().map_or(0, |volume| volume.geometry.data()),
        sites: join_all(sites).await,
    })
}

async fn volume(client: &Client, region: RegionId, id: VolumeId) -> Result<Option<Volume>> {
    let page = client.call_replica(GroupId::Registry, &GetVolumes { region, around: id }).await?;
    Ok(page.into_iter().find(|volume| volume.id == id))
}

/// Reads one page, so a block that is `present` may still have damage for the scrub to find.
async fn block(client: &Client, at: DiskAt, block: BlockId) -> Block {
    let state = match ask(client, at.node, &ReadBlock { disk: at.disk, block, pages: 0..1 }).await {
        Some(Ok(_)) => "present",
        Some(Err(BlockServiceError::Missing | BlockServiceError::NoSuchDisk)) => "missing",
        Some(Err(_)) => "damaged",
        None => "silent",
    };
    let node = client.map().nodes.get(&at.node).map(|node| node.name.clone());
    Block { node, disk: at.disk.to_string(), state }
}
