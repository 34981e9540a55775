//! How a snapshot's manifest is laid out: as a B-tree that is written once, from left to right.
//!
//! Its leaves hold [`Stretch`]es of directories, and are what clients are given. The index above them
//! has names from directories that a user may not list, so only nodes read it.

use std::collections::VecDeque;
use std::mem::take;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_protocol::read::Found;
use tidewater_protocol::snapshot::Ancestors;
use tidewater_protocol::snapshot::manifest::{Position, Stretch};
use tidewater_protocol::{DirId, Directory, Name, ShardCount, ShardId, SnapshotId, codec};

/// A page ends once it is this long. A guess: a Python environment has some tens of such pages, and
/// a client that wants one file does not get much more than that file.
pub const PAGE_BYTES: usize = 64 << 10;

/// The number of the page at the top of the index.
pub const ROOT_PAGE: u32 = 0;

/// A position in a directory.
pub type Key = (DirId, Position);

/// One page.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Page {
    /// The pages below this one, each by its first key.
    Index(Vec<(Key, u32)>),
    /// The encoding of some [`Stretch`]es.
    Leaf(Bytes),
}

/// The shard that keeps a page. The pages of one snapshot go to all shards in turn.
pub fn shard_of(shards: ShardCount, snapshot: SnapshotId, page: u32) -> ShardId {
    ShardId((snapshot.0.wrapping_add(page.into()) % u64::from(u16::from(shards))) as u16)
}

/// The page below an index that covers `key`, if any can.
pub fn child_for(index: &[(Key, u32)], key: &Key) -> Option<u32> {
    index[..index.partition_point(|(first, _)| first <= key)].last().map(|&(_, page)| page)
}

/// Takes directories and their entries in order, and gives out pages. It holds one page of each level.
#[derive(Debug)]
pub struct ManifestWriter {
    page_bytes: usize,
    leaf: Unfinished<Stretch>,
    /// The lowest level comes first.
    index: Vec<Unfinished<(Key, u32)>>,
    last_number: u32,
    finished: VecDeque<(u32, Page)>,
}

#[derive(Debug)]
struct Unfinished<T> {
    items: Vec<T>,
    bytes: usize,
}

impl<T> Default for Unfinished<T> {
    fn default() -> Self {
        Unfinished { items: Vec::new(), bytes: 0 }
    }
}

impl<T: Serialize> Unfinished<T> {
    fn push(&mut self, item: T) {
        self.bytes += codec::size(&item);
        self.items.push(item);
    }
}

impl ManifestWriter {
    /// A writer of pages that are about `page_bytes` long.
    pub fn new(page_bytes: usize) -> ManifestWriter {
        let (leaf, index, finished) = Default::default();
        ManifestWriter { page_bytes, leaf, index, last_number: ROOT_PAGE, finished }
    }

    /// Begins the next directory.
    pub fn add_dir(&mut self, dir: DirId, directory: Directory, ancestors: Ancestors) {
        assert!(self.leaf.items.last().is_none_or(|last| last.dir < dir), "in order");
        if self.leaf.bytes >= self.page_bytes {
            self.end_leaf();
        }
        let (start, end, entries) = (Position::START, None, Vec::new());
        self.leaf.push(Stretch { dir, directory, ancestors, start, end, entries });
    }

    /// Adds the next entry of that directory.
    pub fn add_entry(&mut self, name: Name, found: Found) {
        if self.leaf.bytes >= self.page_bytes {
            let (last, start) = (self.last_stretch(), Position::of(&name));
            last.end = Some(start.clone());
            let (directory, ancestors) = (last.directory.clone(), last.ancestors.clone());
            let next =
                Stretch { dir: last.dir, directory, ancestors, start, end: None, entries: vec![] };
            self.end_leaf();
            self.leaf.push(next);
        }
        let entry = (name, found);
        self.leaf.bytes += codec::size(&entry);
        let entries = &mut self.last_stretch().entries;
        assert!(entries.last().is_none_or(|last| last.0 < entry.0), "in order");
        entries.push(entry);
    }

    /// Finishes all pages. The root is the last.
    pub fn finish(&mut self) {
        self.end_leaf();
        let mut level = 0;
        while level + 1 < self.index.len() {
            self.end_index(level);
            level += 1;
        }
        self.finished.push_back((ROOT_PAGE, Page::Index(take(&mut self.index[level]).items)));
    }

    /// A page that is finished, with its number.
    pub fn poll_page(&mut self) -> Option<(u32, Page)> {
        self.finished.pop_front()
    }

    fn last_stretch(&mut self) -> &mut Stretch {
        self.leaf.items.last_mut().expect("a directory comes before its entries")
    }

    fn end_leaf(&mut self) {
        let stretches = take(&mut self.leaf).items;
        let first = (stretches[0].dir, stretches[0].start.clone());
        self.add_page(0, first, Page::Leaf(codec::encode(&stretches).into()));
    }

    fn end_index(&mut self, level: usize) {
        let children = take(&mut self.index[level]).items;
        self.add_page(level + 1, children[0].0.clone(), Page::Index(children));
    }

    /// Numbers a page, and enters it in the index at `level`.
    fn add_page(&mut self, level: usize, first: Key, page: Page) {
        if level == self.index.len() {
            self.index.push(Unfinished::default());
        } else if self.index[level].bytes >= self.page_bytes {
            self.end_index(level);
        }
        self.last_number += 1;
        self.index[level].push((first, self.last_number));
        self.finished.push_back((self.last_number, page));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use tidewater_formats::example;

    use super::*;

    #[test]
    fn every_position_leads_to_the_one_stretch_that_covers_it() {
        let name = |number: u32| Name::new(format!("{number:04}")).unwrap();
        let (snapshot, sizes) = (SnapshotId(7), [0, 1, 500, 0, 0, 3, 77, 0]);
        for page_bytes in [40, 200, 1000, PAGE_BYTES] {
            let mut writer = ManifestWriter::new(page_bytes);
            for (dir, size) in (0..).zip(sizes) {
                writer.add_dir(snapshot.dir(dir), example(), Ancestors::default());
                (0..size).for_each(|entry| writer.add_entry(name(2 * entry + 1), example()));
            }
            writer.finish();
            let pages: BTreeMap<_, _> = std::iter::from_fn(|| writer.poll_page()).collect();
            let stretches_at = |key: &Key| {
                let mut number = ROOT_PAGE;
                loop {
                    match &pages[&number] {
                        Page::Index(index) => number = child_for(index, key).unwrap(),
                        Page::Leaf(bytes) => break codec::decode::<Vec<Stretch>>(bytes).unwrap(),
                    }
                }
            };
            for (dir, size) in (0..).zip(sizes) {
                for wanted in 0..2 * size + 2 {
                    let key = (snapshot.dir(dir), Position::of(&name(wanted)));
                    let mut covering = stretches_at(&key);
                    covering.retain(|stretch| stretch.covers(key.0, &key.1));
                    assert_eq!(covering.len(), 1);
                    let found = covering[0].entries_from(&key.1).first();
                    let is_there = wanted % 2 == 1 && wanted < 2 * size;
                    assert_eq!(found.is_some_and(|it| it.0 == name(wanted)), is_there);
                }
            }
        }
    }
}
