//! One of fjall's tables, with what it takes to find a key's block before reading it.

use std::fs::File;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use lsm_tree::table::block::BlockType;
use lsm_tree::table::{Block, BlockOffset, DataBlock, IndexBlock};
use lsm_tree::{DescriptorTable, GlobalTableId, InternalValue, SeqNo, Table};
use smallvec::SmallVec;

use super::file;
use super::filter::Filter;
use super::index::BlockIndex;
use super::stem::Stem;
use super::{Stop, Wait};

pub struct IndexedTable {
    /// fjall keeps the file while this is held.
    table: Table,
    id: GlobalTableId,
    open_files: Arc<DescriptorTable>,
    index: BlockIndex,
    /// The stems of its keys, once they have been read. There are none if that failed.
    stems: OnceLock<Option<Filter>>,
}

impl IndexedTable {
    /// Nothing if its index is in partitions, as early releases wrote it, or cannot be read.
    pub fn open(
        table: &Table,
        id: GlobalTableId,
        open_files: &Arc<DescriptorTable>,
    ) -> Option<IndexedTable> {
        let file = Arc::new(file::open(&table.path).ok()?);
        open_files.insert_for_table(id, file.clone());
        let whole = table.regions.index.is_none().then_some(table.regions.tli)?;
        let block = Block::from_file(&file, whole, table.metadata.index_block_compression).ok()?;
        let index = BlockIndex::of(&IndexBlock::new(block))?;
        let (table, open_files) = (table.clone(), open_files.clone());
        Some(IndexedTable { table, id, open_files, index, stems: OnceLock::new() })
    }

    pub fn id(&self) -> u64 {
        self.id.table_id()
    }

    pub fn first_key(&self) -> &[u8] {
        self.table.metadata.key_range.min()
    }

    pub fn last_key(&self) -> &[u8] {
        self.table.metadata.key_range.max()
    }

    pub fn has_read_stems(&self) -> bool {
        self.stems.get().is_some()
    }

    /// Reads the whole table. If it is damaged, whoever needs its rows will say so.
    pub fn read_stems(&self) {
        self.stems.get_or_init(|| {
            let (mut hashes, mut last) = (Vec::new(), None);
            for row in self.table.scan().ok()? {
                let stem = Stem::of(&row.ok()?.key.user_key);
                if last.replace(stem) != Some(stem) {
                    hashes.push(stem.hash());
                }
            }
            let filter = Filter::with_capacity(hashes.len());
            hashes.into_iter().for_each(|hash| filter.add(hash));
            Some(filter)
        });
    }

    pub fn may_have_stem(&self, hash: u64) -> bool {
        self.stems.get().and_then(Option::as_ref).is_none_or(|it| it.may_contain(hash))
    }

    /// The newest value or tombstone of `key`, which has that `hash`.
    pub fn get(&self, key: &[u8], hash: u64, wait: Wait) -> Result<Option<InternalValue>, Stop> {
        if let Some(filter) = &self.table.pinned_filter_block
            && !filter.maybe_contains_hash(hash)?
        {
            return Ok(None);
        }
        let number = self.index.seek(key);
        let blocks = self.read(number..self.index.blocks().min(number + 1), wait)?;
        let found = blocks.first().and_then(|block| block.point_read(key, SeqNo::MAX));
        if found.is_none() || wait == Wait::ForDisk {
            self.keep(number, &blocks);
        }
        Ok(found)
    }

    /// The blocks that may have a key from `from` up to `to`.
    pub fn blocks_between(&self, from: &[u8], to: &[u8]) -> Range<usize> {
        self.index.seek(from)..self.index.blocks().min(self.index.seek(to) + 1)
    }

    /// Takes them from fjall's cache of blocks if that has all, and otherwise in one read.
    #[allow(clippy::slow_vector_initialization, reason = "see the comment there")]
    pub fn read(&self, blocks: Range<usize>, wait: Wait) -> Result<SmallVec<[DataBlock; 1]>, Stop> {
        let (cache, bytes_of) = (&self.table.cache, |it: usize| self.index.bytes_of(it..it + 1));
        let cached = |it| cache.get_block(self.id, BlockOffset(bytes_of(it).start));
        if let Some(all) = blocks.clone().map(|it| cached(it).map(DataBlock::new)).collect() {
            return Ok(all);
        }
        let span = self.index.bytes_of(blocks.clone());
        // `vec!` would ask for zeroed memory, which is never a block that this thread has just freed.
        let mut bytes = Vec::new();
        bytes.resize((span.end - span.start) as usize, 0);
        file::read(&*self.file(wait)?, &mut bytes, span.start, wait)?;
        let decode = |number| {
            let Range { start, end } = bytes_of(number);
            let mut own = &bytes[(start - span.start) as usize..(end - span.start) as usize];
            let block = Block::from_reader(&mut own, self.table.metadata.data_block_compression)?;
            if block.header.block_type != BlockType::Data {
                return Err(lsm_tree::Error::InvalidHeader("Block").into());
            }
            Ok(DataBlock::new(block))
        };
        blocks.map(decode).collect()
    }

    /// Puts `blocks`, from number `first` on, into fjall's cache. That is for a read which will be made again: one that needs another
    /// table too and may not wait for it, or a [rehearsal](crate::rehearsal). A crowd's blocks would only push each other out.
    pub fn keep(&self, first: usize, blocks: &[DataBlock]) {
        for (number, block) in (first..).zip(blocks) {
            let offset = BlockOffset(self.index.bytes_of(number..number).start);
            self.table.cache.insert_block(self.id, offset, block.inner.clone());
        }
    }

    fn file(&self, wait: Wait) -> Result<Arc<File>, Stop> {
        match self.open_files.access_for_table(&self.id) {
            Some(file) => Ok(file),
            None if wait == Wait::Never => Err(Stop::Unable),
            None => {
                let file = Arc::new(file::open(&self.table.path)?);
                self.open_files.insert_for_table(self.id, file.clone());
                Ok(file)
            }
        }
    }
}
