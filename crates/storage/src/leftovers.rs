//! Blocks that no chore will erase, and that should not have to wait for the sweep.
//!
//! A slow write, copy or repair can land after its block was erased.
//! Being here is no decision: it only has the maintenance worker ask the file's home.

use std::collections::{BTreeSet, VecDeque};

use tidewater_protocol::block::BlockId;
use tidewater_protocol::{DiskId, FileId, VolumeId};

/// The most that is remembered of either kind. What is forgotten is left to the sweep.
const MAX_KEPT: usize = 65_536;

#[derive(Default)]
pub struct Orphans {
    /// The files that lately were done with a volume, and the same with the oldest first.
    done: BTreeSet<(FileId, VolumeId)>,
    by_age: VecDeque<(FileId, VolumeId)>,
    blocks: BTreeSet<(DiskId, BlockId)>,
}

impl Orphans {
    /// Notes that the block's file has no more use for its volume.
    pub fn handle_done(&mut self, block: BlockId) {
        let key = (block.span.file, block.span.volume);
        if self.done.insert(key) {
            self.by_age.push_back(key);
        }
        if self.by_age.len() > MAX_KEPT {
            self.by_age.pop_front().map(|oldest| self.done.remove(&oldest));
        }
    }

    /// Notes that a disk may hold the block.
    pub fn handle_stored(&mut self, disk: DiskId, block: BlockId) {
        let is_done = self.done.contains(&(block.span.file, block.span.volume));
        if is_done && self.blocks.len() < MAX_KEPT {
            self.blocks.insert((disk, block));
        }
    }

    pub fn take(&mut self) -> BTreeSet<(DiskId, BlockId)> {
        std::mem::take(&mut self.blocks)
    }
}
