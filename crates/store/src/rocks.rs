//! The store on RocksDB, which takes the place of the one on fjall with the feature `rocksdb`.

use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, DB, DBCompressionType, DBRawIterator, DBRecoveryMode,
    ErrorKind, Options, ReadOptions, Snapshot, WriteBatch, WriteOptions,
};

use crate::pace::Pace;
use crate::{Batch, Fault, Scan, Source, Store, Trouble, Ward};

const MEMTABLE_BYTES: u64 = 32 << 20;
const FILTER_BITS_PER_KEY: f64 = 10.0;
const BACKGROUND_JOBS: i32 = 4;

/// A [`Store`] in a directory.
pub struct DiskStore {
    database: Arc<DB>,
    ward: Ward,
    pace: Pace,
}

impl DiskStore {
    /// Opens the ward's directory, empty if it was damaged. Its cache of blocks grows to `cache_bytes`.
    pub fn open(ward: Ward, cache_bytes: u64) -> Result<DiskStore, Fault> {
        let database = ward.open(|directory| recover(directory, cache_bytes).map_err(trouble))?;
        Ok(DiskStore { database: Arc::new(database), ward, pace: Pace::default() })
    }
}

fn recover(directory: &Path, cache_bytes: u64) -> Result<DB, rocksdb::Error> {
    let mut tables = BlockBasedOptions::default();
    tables.set_block_cache(&rocksdb::Cache::new_lru_cache(cache_bytes as usize));
    tables.set_bloom_filter(FILTER_BITS_PER_KEY, false);
    tables.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
    tables.set_partition_filters(true);
    tables.set_cache_index_and_filter_blocks(true);
    tables.set_pin_top_level_index_and_filter(true);
    tables.set_pin_l0_filter_and_index_blocks_in_cache(true);

    let mut options = Options::default();
    options.create_if_missing(true);
    options.set_block_based_table_factory(&tables);
    options.set_write_buffer_size(MEMTABLE_BYTES.min(cache_bytes) as usize);
    options.set_compression_type(DBCompressionType::Lz4);
    options.set_level_compaction_dynamic_level_bytes(true);
    options.set_max_background_jobs(BACKGROUND_JOBS);
    options.set_wal_recovery_mode(DBRecoveryMode::PointInTime);
    DB::open(&options, directory)
}

fn trouble(error: rocksdb::Error) -> Trouble {
    Trouble { is_damage: error.kind() == ErrorKind::Corruption, reason: error.into_string() }
}

fn value(
    ward: &Ward,
    found: Result<Option<Vec<u8>>, rocksdb::Error>,
) -> Result<Option<Bytes>, Fault> {
    Ok(found.map_err(|error| ward.report(trouble(error)))?.map(Bytes::from))
}

fn up_to(end: &[u8]) -> ReadOptions {
    let mut options = ReadOptions::default();
    options.set_iterate_upper_bound(end);
    options
}

fn pairs<'a>(ward: &'a Ward, mut cursor: DBRawIterator<'a>, from: &[u8]) -> Scan<'a> {
    cursor.seek(from);
    Box::new(std::iter::from_fn(move || {
        let Some((key, value)) = cursor.item() else {
            return cursor.status().err().map(|error| Err(ward.report(trouble(error))));
        };
        let pair = (Bytes::copy_from_slice(key), Bytes::copy_from_slice(value));
        cursor.next();
        Some(Ok(pair))
    }))
}

impl Source for DiskStore {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, Fault> {
        value(&self.ward, self.pace.time(|| self.database.get(key)))
    }

    fn scan(&self, from: &[u8], to: &[u8]) -> Scan<'_> {
        pairs(&self.ward, self.database.raw_iterator_opt(up_to(to.max(from))), from)
    }

    fn is_slow(&self) -> bool {
        self.pace.is_slow()
    }
}

impl Store for DiskStore {
    fn write(&self, changes: Batch, sync: bool) -> Result<(), Fault> {
        let (mut batch, mut options) = (WriteBatch::default(), WriteOptions::default());
        for (key, value) in changes {
            match value {
                Some(value) => batch.put(key, value),
                None => batch.delete(key),
            }
        }
        options.set_sync(sync);
        self.database.write_opt(batch, &options).map_err(|error| self.ward.report(trouble(error)))
    }

    fn freeze(&self) -> Arc<dyn Source> {
        let owner = (self.database.clone(), self.ward.clone());
        Arc::new(Frozen::new(owner, |(database, _)| database.snapshot()))
    }
}

self_cell::self_cell! {
    struct Frozen {
        owner: (Arc<DB>, Ward),
        #[covariant]
        dependent: Snapshot,
    }
}

impl Source for Frozen {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, Fault> {
        value(&self.borrow_owner().1, self.borrow_dependent().get(key))
    }

    fn scan(&self, from: &[u8], to: &[u8]) -> Scan<'_> {
        let cursor = self.borrow_dependent().raw_iterator_opt(up_to(to.max(from)));
        pairs(&self.borrow_owner().1, cursor, from)
    }
}
