//! Where a table's blocks are, by their last keys. fjall has such an index too, but shows it to nobody.

use std::ops::Range;

use lsm_tree::table::IndexBlock;
use tidewater_buffers::prefetch;

use super::stem::Stem;

/// A search first goes through the stems of every so-manieth block, which are few enough to stay in the processor's cache.
const BLOCKS_PER_SAMPLE: usize = 16;

pub struct BlockIndex {
    samples: Box<[Stem]>,
    /// One for each block, and one for the end of the last.
    starts: Box<[Start]>,
    last_keys: Box<[u8]>,
}

/// Where a block begins in the file, and its last key in `last_keys`.
#[derive(Clone, Copy, Default)]
struct Start {
    block: u32,
    key: u32,
}

impl BlockIndex {
    /// Nothing unless the blocks follow each other from the start of the file, within 4 GiB.
    pub fn of(block: &IndexBlock) -> Option<BlockIndex> {
        let (bytes, mut last_keys, mut samples) = (block.as_slice(), Vec::new(), Vec::new());
        let (mut starts, mut start) = (Vec::with_capacity(block.len() + 1), Start::default());
        for item in block.iter() {
            if *item.offset != u64::from(start.block) || item.prefix.is_some() {
                return None;
            }
            let key = &bytes[item.end_key.0..item.end_key.1];
            if starts.len() % BLOCKS_PER_SAMPLE == 0 {
                samples.push(Stem::of(key));
            }
            last_keys.extend_from_slice(key);
            starts.push(start);
            let block = start.block.checked_add(item.size)?;
            start = Start { block, key: last_keys.len().try_into().ok()? };
        }
        starts.push(start);
        // A copy has no spare room.
        let last_keys = last_keys[..].into();
        Some(BlockIndex { samples: samples.into(), starts: starts.into(), last_keys })
    }

    pub fn blocks(&self) -> usize {
        self.starts.len() - 1
    }

    /// The first block whose last key is not below `key`, or [`BlockIndex::blocks`] if there is none.
    pub fn seek(&self, key: &[u8]) -> usize {
        let stem = Stem::of(key);
        let below = self.samples.partition_point(|it| *it < stem);
        let not_above = match self.samples.get(below) == Some(&stem) {
            true => self.samples.partition_point(|it| *it <= stem),
            false => below,
        };
        let mut low = below.saturating_sub(1) * BLOCKS_PER_SAMPLE;
        let mut high = self.blocks().min(not_above * BLOCKS_PER_SAMPLE);
        if below == not_above {
            prefetch(
                &self.last_keys[self.starts[low].key as usize..self.starts[high].key as usize],
            );
        }
        while low < high {
            let middle = low.midpoint(high);
            if self.last_key(middle) < key { low = middle + 1 } else { high = middle }
        }
        low
    }

    /// The bytes of the file that those `blocks` take.
    pub fn bytes_of(&self, blocks: Range<usize>) -> Range<u64> {
        self.starts[blocks.start].block.into()..self.starts[blocks.end].block.into()
    }

    fn last_key(&self, block: usize) -> &[u8] {
        &self.last_keys[self.starts[block].key as usize..self.starts[block + 1].key as usize]
    }
}
