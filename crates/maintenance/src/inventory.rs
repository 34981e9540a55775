//! The union of what some disks hold of one volume, a page at a time.

use std::collections::BTreeMap;

use futures::future::join_all;
use tidewater_protocol::VolumeId;
use tidewater_protocol::block::{BlockId, ListBlocks, Listing, SpanId};
use tidewater_protocol::volume::{DiskAt, Geometry};

use crate::worker::{Maintenance, TaskError};

/// Spans in the order of their ids, each with the disks that hold their block of it.
pub type Page = BTreeMap<SpanId, Vec<DiskAt>>;

pub struct Inventory {
    volume: VolumeId,
    geometry: Geometry,
    /// The disks that have answered every time, each with the index of the blocks that it should hold.
    pub disks: Vec<(usize, DiskAt)>,
    /// Those that have not, and why.
    pub absent: Vec<(DiskAt, TaskError)>,
    after: Option<BlockId>,
    more: bool,
}

impl Inventory {
    pub fn new(volume: VolumeId, geometry: Geometry, disks: Vec<(usize, DiskAt)>) -> Inventory {
        Inventory { volume, geometry, disks, absent: Vec::new(), after: None, more: true }
    }

    pub fn has_heard(&self, at: DiskAt) -> bool {
        self.disks.iter().any(|&(_, each)| each == at)
    }

    /// The next page, unless the last has been read.
    pub async fn next(&mut self, worker: &Maintenance) -> Option<Page> {
        if !self.more {
            return None;
        }
        let (volume, after) = (self.volume, self.after);
        let list = |&(_, at): &(usize, DiskAt)| {
            worker.ask(at.node, ListBlocks { disk: at.disk, volume, after })
        };
        let replies = join_all(self.disks.iter().map(list)).await;
        let mut listings: Vec<(usize, DiskAt, Listing)> = Vec::new();
        for ((index, at), reply) in std::mem::take(&mut self.disks).into_iter().zip(replies) {
            match reply {
                Ok(listing) => listings.push((index, at, listing)),
                Err(setback) => self.absent.push((at, setback)),
            }
        }
        // Beyond the end of the shortest listing that goes on, it is not known who holds what.
        let unfinished = listings.iter().filter(|(.., listing)| listing.more);
        let last = unfinished.filter_map(|(.., listing)| listing.blocks.last()).min().copied();
        self.after = last.map(|last| BlockId { index: u8::MAX, ..last });
        self.more = last.is_some();

        let mut page = Page::new();
        for (index, at, listing) in listings {
            self.disks.push((index, at));
            let belongs = |block: &BlockId| {
                (usize::from(block.index), block.span.geometry) == (index, self.geometry)
                    && self.after.is_none_or(|end| *block <= end)
            };
            for block in listing.blocks.into_iter().filter(belongs) {
                page.entry(block.span).or_default().push(at);
            }
        }
        Some(page)
    }
}
