//! Counting the room that unsaved uploads take, so that an operator can tell why a region is full.
//!
//! A storage node does not hear of a save. So it lists the long blocks that writers store, until the maintenance worker has found
//! their files saved or fenced. The count decides nothing.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_protocol::block::BlockId;
use tidewater_protocol::{DiskId, FileId};

/// Shorter blocks are not counted, so a question to a file's home is cheap beside the bytes that it is about.
const MIN_BLOCK_BYTES: usize = 1 << 20;

/// Nor are blocks beyond this many. A guess: about ten megabytes of memory.
const MAX_BLOCKS: usize = 1 << 17;

/// The blocks whose files are not known to be saved or fenced.
#[derive(Default)]
pub struct UnsavedBlocks {
    by_file: BTreeMap<FileId, BTreeSet<(DiskId, BlockId)>>,
    count: usize,
    bytes: BTreeMap<DiskId, u64>,
}

impl UnsavedBlocks {
    /// Lists a block whose file may not be saved.
    pub fn add(&mut self, disk: DiskId, block: BlockId) {
        if block.span.block_bytes() >= MIN_BLOCK_BYTES && self.count < MAX_BLOCKS {
            let is_new = self.by_file.entry(block.span.file).or_default().insert((disk, block));
            self.count += usize::from(is_new);
        }
    }

    /// The files to ask about.
    pub fn files(&self) -> Vec<FileId> {
        self.by_file.keys().copied().collect()
    }

    /// Takes in that of the files which were `asked` about, only these are `unsaved`.
    pub fn handle_answer(&mut self, asked: &[FileId], unsaved: &BTreeSet<FileId>) {
        for file in asked.iter().filter(|it| !unsaved.contains(it)) {
            self.count -= self.by_file.remove(file).map_or(0, |blocks| blocks.len());
        }
        self.bytes.clear();
        for &(disk, block) in unsaved.iter().filter_map(|it| self.by_file.get(it)).flatten() {
            *self.bytes.entry(disk).or_default() += block.span.block_bytes() as u64;
        }
    }

    /// How much of `disk` was unsaved at the last answer.
    pub fn bytes_on(&self, disk: DiskId) -> u64 {
        self.bytes.get(&disk).copied().unwrap_or(0)
    }
}
