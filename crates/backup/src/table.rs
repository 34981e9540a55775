//! A *table* is a file of rows in the order of their keys, as an SSTable is.
//!
//! It has blocks of rows, then an index with the first key, the length and the checksum of each block, and at last the
//! index's checksum and length. The manifest repeats that checksum, and so vouches for every byte.

use std::fs::File;
use std::io::Write;
use std::marker::PhantomData;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidewater_net::Env;
use tidewater_protocol::codec;
use xxhash_rust::xxh3::xxh3_128;

use crate::directory::{Directory, Draft, TABLE, damaged};

/// A lookup decodes a block, and an open table has 100 bytes of memory for each.
const BLOCK_BYTES: usize = 64 << 10;

const FOOTER_BYTES: usize = size_of::<Checksum>() + size_of::<u64>();

pub type Checksum = [u8; 16];

pub trait Row: Clone + Serialize + DeserializeOwned + Send + Sync + 'static {}
impl<T: Clone + Serialize + DeserializeOwned + Send + Sync + 'static> Row for T {}

/// The name of a table's file, with the types of its keys and values.
pub struct TableName<K, V>(pub String, PhantomData<(K, V)>);

impl<K, V> TableName<K, V> {
    pub fn new(stem: &str) -> TableName<K, V> {
        TableName(format!("{stem}{TABLE}"), PhantomData)
    }
}

#[derive(Serialize, Deserialize)]
struct Index<K> {
    /// The id of its backup. A table that an earlier attempt has left is of another instant.
    backup: u64,
    blocks: Vec<BlockAt<K>>,
}

#[derive(Serialize, Deserialize)]
struct BlockAt<K> {
    first: K,
    offset: u64,
    len: usize,
    checksum: Checksum,
}

fn checksum(bytes: &[u8]) -> Checksum {
    xxh3_128(bytes).to_le_bytes()
}

pub struct TableWriter<K, V> {
    draft: Draft,
    index: Index<K>,
    offset: u64,
    rows: Vec<(K, V)>,
    rows_bytes: usize,
}

impl<K: Row + Ord, V: Row> TableWriter<K, V> {
    pub fn new(directory: &Directory, name: &TableName<K, V>, backup: u64) -> Result<Self> {
        let (draft, index) = (directory.draft(&name.0)?, Index { backup, blocks: Vec::new() });
        Ok(TableWriter { draft, index, offset: 0, rows: Vec::new(), rows_bytes: 0 })
    }

    pub fn push(&mut self, key: K, value: V) -> Result<()> {
        ensure!(self.rows.last().is_none_or(|last| last.0 < key), "a node sent rows out of order");
        if self.rows_bytes >= BLOCK_BYTES {
            self.end_block()?;
        }
        let row = (key, value);
        self.rows_bytes += codec::size(&row);
        self.rows.push(row);
        Ok(())
    }

    fn end_block(&mut self) -> Result<()> {
        let Some((first, _)) = self.rows.first() else { return Ok(()) };
        let (first, bytes, offset) = (first.clone(), codec::encode(&self.rows), self.offset);
        self.draft.file.write_all(&bytes)?;
        let (len, checksum) = (bytes.len(), checksum(&bytes));
        self.index.blocks.push(BlockAt { first, offset, len, checksum });
        self.rows.clear();
        (self.offset, self.rows_bytes) = (offset + len as u64, 0);
        Ok(())
    }

    fn close(mut self) -> Result<Draft> {
        self.end_block()?;
        let (index, mut draft) = (codec::encode(&self.index), self.draft);
        let len = (index.len() as u64).to_le_bytes();
        draft.file.write_all(&[&index[..], &checksum(&index), &len].concat())?;
        Ok(draft)
    }

    pub async fn finish(self, env: &Env) -> Result<()> {
        env.blocking(|| Ok(self.close()?.publish()?)).await
    }
}

/// It holds no descriptor, since a backup can have 20,000 tables.
pub struct Table<K, V> {
    path: PathBuf,
    blocks: Vec<BlockAt<K>>,
    pub checksum: Checksum,
    pub len_bytes: u64,
    values: PhantomData<V>,
}

impl<K: Row + Ord, V: Row> Table<K, V> {
    pub fn open(directory: &Directory, name: &TableName<K, V>, backup: u64) -> Result<Arc<Self>> {
        let path = directory.0.join(&name.0);
        let file = File::open(&path).with_context(|| path.display().to_string())?;
        let len_bytes = file.metadata()?.len();
        let read_index = || {
            let (end, mut footer) =
                (len_bytes.checked_sub(FOOTER_BYTES as u64)?, [0; FOOTER_BYTES]);
            file.read_exact_at(&mut footer, end).ok()?;
            let (&sum, len) = (footer.first_chunk()?, u64::from_le_bytes(*footer.last_chunk()?));
            let bytes = read_checked(&file, end.checked_sub(len)?, len as usize, sum)?;
            let index: Index<K> = codec::decode(&bytes).ok()?;
            let blocks_end = index.blocks.last().map_or(0, |it| it.offset + it.len as u64);
            (index.backup == backup && blocks_end == end - len).then_some((index.blocks, sum))
        };
        let (blocks, checksum) = read_index().ok_or_else(|| damaged(&path))?;
        Ok(Arc::new(Table { path, blocks, checksum, len_bytes, values: PhantomData }))
    }

    fn block(&self, &BlockAt { offset, len, checksum, .. }: &BlockAt<K>) -> Result<Vec<(K, V)>> {
        let path = || self.path.display().to_string();
        let bytes =
            read_checked(&File::open(&self.path).with_context(path)?, offset, len, checksum);
        codec::decode(&bytes.ok_or_else(|| damaged(&self.path))?).with_context(path)
    }

    /// Every row, a block at a time.
    pub fn blocks(&self) -> impl Iterator<Item = Result<Vec<(K, V)>>> {
        self.blocks.iter().map(|at| self.block(at))
    }

    /// Reads all of it.
    pub fn verify(&self) -> Result<()> {
        self.blocks().try_for_each(|block| block.map(drop))
    }

    pub fn get(&self, key: &K) -> Result<Option<V>> {
        let after = self.blocks.partition_point(|it| it.first <= *key);
        let Some(at) = self.blocks[..after].last() else { return Ok(None) };
        Ok(self.block(at)?.into_iter().find(|row| row.0 == *key).map(|row| row.1))
    }

    /// The rows whose keys have that `prefix`. It reads no block that can have none.
    pub fn rows<P: Ord + Copy + Send + 'static>(
        self: Arc<Self>,
        prefix: P,
        prefix_of: fn(&K) -> P,
    ) -> impl Iterator<Item = Result<(K, V)>> + Send + 'static {
        let start = self.blocks.partition_point(|it| prefix_of(&it.first) < prefix);
        let end = self.blocks.partition_point(|it| prefix_of(&it.first) <= prefix);
        (start.saturating_sub(1)..end).flat_map(move |number| {
            let (rows, error) = match self.block(&self.blocks[number]) {
                Ok(rows) => (rows, None),
                Err(error) => (Vec::new(), Some(Err(error))),
            };
            rows.into_iter().filter(move |row| prefix_of(&row.0) == prefix).map(Ok).chain(error)
        })
    }
}

fn read_checked(file: &File, offset: u64, len: usize, sum: Checksum) -> Option<Vec<u8>> {
    let mut bytes = vec![0; len];
    file.read_exact_at(&mut bytes, offset).ok()?;
    (checksum(&bytes) == sum).then_some(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    type Key = (u32, u32);

    fn write(directory: &Directory, rows: u32) -> TableName<Key, String> {
        let name = TableName::new("test");
        let mut writer = TableWriter::new(directory, &name, 7).unwrap();
        (0..rows).for_each(|it| writer.push((it / 1000 * 2, it), format!("{it:090}")).unwrap());
        writer.close().unwrap().publish().unwrap();
        name
    }

    #[test]
    fn rows_are_found_by_key_and_by_prefix_across_blocks() {
        let temporary = tempfile::tempdir().unwrap();
        let directory = Directory(temporary.path().into());
        let name = write(&directory, 5000);
        let table = Table::open(&directory, &name, 7).unwrap();
        assert!(table.blocks.len() > 5 && Table::open(&directory, &name, 8).is_err());
        for prefix in 0..12 {
            let found = table.clone().rows(prefix, |key| key.0).map(|row| row.unwrap().0.1);
            assert!(found.eq((0..5000).filter(|it| it / 1000 * 2 == prefix)), "{prefix}");
        }
        for BlockAt { first, .. } in &table.blocks {
            assert_eq!(table.get(first).unwrap(), Some(format!("{:090}", first.1)));
            assert_eq!(table.get(&(first.0 + 1, first.1)).unwrap(), None);
        }
    }

    #[test]
    fn every_changed_byte_and_every_shorter_length_is_noticed() {
        let temporary = tempfile::tempdir().unwrap();
        let directory = Directory(temporary.path().into());
        let name = write(&directory, 3);
        let path = temporary.path().join(&name.0);
        let whole = std::fs::read(&path).unwrap();
        assert_eq!(xxh3_128(&whole), 0x564cedfa3407f6688d77e39c43fe6851, "the format has changed");
        for at in 0..whole.len() {
            let mut changed = whole.clone();
            changed[at] ^= 1;
            for bytes in [&changed[..], &whole[..at]] {
                std::fs::write(&path, bytes).unwrap();
                assert!(Table::open(&directory, &name, 7).and_then(|it| it.verify()).is_err());
            }
        }
    }
}
