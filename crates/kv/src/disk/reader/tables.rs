//! The tables of one version of fjall's tree, and the search through them.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use fjall::{AbstractTree, Keyspace};
use smallvec::SmallVec;

use super::rows::Rows;
use super::stem::Stem;
use super::table::IndexedTable;
use super::{Stop, Wait};
use crate::Scan;

/// A scan that spans more is left to fjall, which reads a block at a time. These hold about a page of a listing.
const MAX_SCANNED_BLOCKS: usize = 16;

pub struct Tables {
    /// The newest come first. Each is what fjall calls a run: tables in key order that do not overlap.
    sorted: Vec<Vec<Placed>>,
}

/// With the stems of its first and last key at hand, most comparisons follow no pointer.
struct Placed {
    first: Stem,
    last: Stem,
    table: Arc<IndexedTable>,
}

impl Placed {
    fn ends_before(&self, key: &[u8], stem: Stem) -> bool {
        self.last.cmp(&stem).then_with(|| self.table.last_key().cmp(key)).is_lt()
    }

    fn begins_after(&self, key: &[u8], stem: Stem) -> bool {
        self.first.cmp(&stem).then_with(|| self.table.first_key().cmp(key)).is_gt()
    }
}

/// One version of the tree.
pub struct Version {
    pub id: u64,
    /// The serial number of the last write that its tables have.
    pub last_write: u64,
    /// Nothing if any of them cannot be indexed.
    pub tables: Option<Tables>,
}

impl Version {
    /// Reads the indexes of the tables that are not `known`.
    pub fn current(keys: &Keyspace, known: Option<&Tables>) -> Version {
        let (tree, version) = (&keys.tree, keys.tree.current_version());
        let known = known.into_iter().flat_map(|it| it.sorted.iter().flatten());
        let known: HashMap<_, _> = known.map(|it| (it.table.id(), &it.table)).collect();
        let place = |table: &lsm_tree::Table| {
            let (id, open_files) = (table.id(), tree.tree_config().descriptor_table.as_ref()?);
            let table = match known.get(&id) {
                Some(&table) => table.clone(),
                None => IndexedTable::open(table, (tree.id(), id).into(), open_files)?.into(),
            };
            let (first, last) = (Stem::of(table.first_key()), Stem::of(table.last_key()));
            Some(Placed { first, last, table })
        };
        let runs = version.iter_levels().flat_map(|level| level.iter());
        // All are opened even if one fails, since that also turns their read-ahead off.
        let placed = Vec::from_iter(runs.map(|run| Vec::from_iter(run.iter().map(place))));
        let sorted: Option<_> = placed.into_iter().map(|run| run.into_iter().collect()).collect();
        let last_key = version.iter_tables().map(|it| it.metadata.key_range.max()).max();
        Version {
            id: version.id(),
            last_write: last_key.and_then(|key| super::serial_of(key)).unwrap_or(0),
            tables: sorted.map(|sorted| Tables { sorted }),
        }
    }
}

impl Tables {
    /// All but the oldest, which have nearly all stems, and nine tenths of the bytes.
    pub fn upper(&self) -> impl Iterator<Item = &Arc<IndexedTable>> {
        let upper = self.sorted.split_last().map_or(&[][..], |(_, upper)| upper);
        upper.iter().flatten().map(|it| &it.table)
    }

    /// `hash` is that of `key`.
    pub fn get(&self, key: &[u8], hash: u64, wait: Wait) -> Result<Option<Bytes>, Stop> {
        let stem = Stem::of(key);
        let stem_hash = stem.hash();
        for sorted in &self.sorted {
            if let Some(placed) = sorted.get(sorted.partition_point(|it| it.ends_before(key, stem)))
                && !placed.begins_after(key, stem)
                && placed.table.may_have_stem(stem_hash)
                && let Some(found) = placed.table.get(key, hash, wait)?
            {
                // A copy, since the value would keep its whole block in memory.
                return Ok((!found.is_tombstone()).then(|| Bytes::copy_from_slice(&found.value)));
            }
        }
        Ok(None)
    }

    /// The rows from `from` up to `to`, which all have that `stem`.
    pub fn scan(
        &self,
        from: &[u8],
        to: &[u8],
        stem: Stem,
        wait: Wait,
    ) -> Result<Scan<'static>, Stop> {
        let (hash, last) = (stem.hash(), Stem::of(to));
        let overlapping = self.sorted.iter().flat_map(|sorted| {
            let first = sorted.partition_point(|it| it.ends_before(from, stem));
            sorted[first..].iter().take_while(|it| !it.begins_after(to, last))
        });
        let tables = overlapping.map(|it| &it.table).filter(|it| it.may_have_stem(hash));
        let parts: SmallVec<[_; 8]> = tables.map(|it| (it, it.blocks_between(from, to))).collect();
        if parts.iter().map(|(_, blocks)| blocks.len()).sum::<usize>() > MAX_SCANNED_BLOCKS {
            return Err(Stop::Unable);
        }
        // Every table is asked before any is given up on, so that their reads overlap.
        let read = Vec::from_iter(parts.iter().map(|(it, blocks)| it.read(blocks.clone(), wait)));
        if wait == Wait::ForDisk || read.iter().any(Result::is_err) {
            for ((table, numbers), blocks) in parts.iter().zip(&read) {
                table.keep(numbers.start, blocks.as_deref().unwrap_or_default());
            }
        }
        let mut rows = Rows::default();
        for blocks in read {
            blocks?.iter().for_each(|block| rows.add(block, from, to));
        }
        Ok(rows.into_scan())
    }
}
