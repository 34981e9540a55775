//! Which compaction comes next, given the room that the disk has left.
//!
//! A compaction needs room for its whole output, and a value that was replaced or removed keeps its room
//! until what hides it reaches the last level. fjall's fixed sizes let those two take more than the store
//! itself. It lets nobody choose the tables of a compaction, so this steers its leveled strategy by its
//! settings, anew for each step:
//!
//! - Tables are sized by the free room, so that a step needs only a part of it.
//! - Each level may hold a tenth of the next, counted up from the last: RocksDB's dynamic level sizes.
//! - Tombstones are too small to fill a level, so by themselves they may never go down. Where room is short,
//!   a snapshot therefore waits above the last level for the tombstones of the state that it replaces. Their
//!   keys are neighbours, so they then go down together.
//!
//! The settings decide only when keys move down, and never what a read finds.

use fjall::{AbstractTree, Keyspace};
use lsm_tree::compaction::Leveled;

use crate::Room;

/// A table takes this share of the free room, or of the store if that is larger. fjall reads at most 50
/// tables' worth of the next level in one step, so that needs at most a tenth.
const TABLE_SHARE: u64 = 512;

/// The upper bound is fjall's default.
pub const MIN_TABLE_BYTES: u64 = 1 << 20;
const MAX_TABLE_BYTES: u64 = 64 << 20;

/// Tables shrink by no more than this at once, so that a step can read three of the old ones.
const MOST_SHRINKING: u64 = 16;

/// Both are fjall's: the tables that the first level gathers, and how much a level is larger than the one above.
pub const FIRST_LEVEL_TABLES: u8 = 4;
const LEVEL_RATIO: u64 = 10;

/// The shares of the free room that snapshots may take above the last level while they wait, and that may
/// stay there when room is given back. Both are guesses.
const WAITING_SHARE: u64 = 2;
const STAYING_SHARE: u64 = 16;

/// As the size of a level: it is never full.
const UNBOUNDED: u64 = 1 << 60;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Aim {
    /// To write little.
    Usual,
    /// To keep a snapshot above the last level.
    Wait,
    /// To bring its tombstones to it, and then to merge both into the last level.
    Gather,
    Merge,
}

/// The strategies to try, until one finds work.
pub fn plan(keys: &Keyspace, room: &Room, aim: Aim) -> Vec<Leveled> {
    let version = keys.tree.current_version();
    let depth = version.iter_levels().skip(1).skip_while(|level| level.is_empty()).count() as u32;
    let last_bytes = version.iter_levels().last().map_or(0, |level| level.size());
    let largest_bytes = room.tables.iter().map(|&(_, bytes)| bytes).max().unwrap_or(0);
    let table_bytes = (room.free_bytes.max(last_bytes) / TABLE_SHARE)
        .max(largest_bytes / MOST_SHRINKING)
        .clamp(MIN_TABLE_BYTES, MAX_TABLE_BYTES);
    // The sizes of the levels below the top one, from those between it and the last by their height.
    let further = |between: &dyn Fn(u32) -> u64, last: u64| -> Vec<u64> {
        (1..depth.saturating_sub(1)).rev().map(between).chain([last]).collect()
    };
    let waiting_bytes = match aim == Aim::Wait && room.is_short() {
        true => room.free_bytes / WAITING_SHARE,
        false => 0,
    };
    let usual = |table_bytes: u64| {
        let top = table_bytes * u64::from(FIRST_LEVEL_TABLES);
        let share = |height| top.max(last_bytes / LEVEL_RATIO.pow(height));
        let between = |height| share(height) + if height == 1 { waiting_bytes } else { 0 };
        // fjall adds a level at the top once the last has outgrown this.
        let last = 2 * top * LEVEL_RATIO.pow(depth.saturating_sub(1));
        leveled(table_bytes, FIRST_LEVEL_TABLES, further(&between, last))
    };
    let mut plan = match aim {
        Aim::Usual | Aim::Wait => vec![usual(table_bytes)],
        Aim::Gather => {
            let between = |height| if height == 1 { UNBOUNDED } else { table_bytes };
            vec![leveled(table_bytes, 1, further(&between, last_bytes / 2 + 1))]
        }
        Aim::Merge => {
            // The last few tables of a level have scattered keys, and each spans much of the store.
            let few_bytes = table_bytes * u64::from(FIRST_LEVEL_TABLES);
            let between = |_| few_bytes.max(room.free_bytes / STAYING_SHARE);
            vec![leveled(table_bytes, FIRST_LEVEL_TABLES, further(&between, UNBOUNDED))]
        }
    };
    // If the fullest level has no step that is small enough, fjall takes none, and writers would wait for ever.
    if version.l0().table_count() > 2 * usize::from(FIRST_LEVEL_TABLES) {
        let larger = (1..=(MAX_TABLE_BYTES / MIN_TABLE_BYTES).ilog2()).map(|it| table_bytes << it);
        plan.extend(larger.map(usual));
    }
    plan
}

/// The first level and the one below may hold `tables` tables, and the further ones so many bytes each.
fn leveled(table_bytes: u64, tables: u8, further: Vec<u64>) -> Leveled {
    let mut above = table_bytes * u64::from(tables);
    let ratios =
        further.into_iter().map(|bytes| bytes as f32 / std::mem::replace(&mut above, bytes) as f32);
    Leveled::default()
        .with_table_target_size(table_bytes)
        .with_l0_threshold(tables)
        .with_level_ratio_policy(ratios.chain([LEVEL_RATIO as f32]).collect())
}

/// For fjall's own workers: no level is ever full by it, so they only flush.
pub fn never() -> Leveled {
    Leveled::default().with_table_target_size(1 << 48).with_l0_threshold(u8::MAX)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use fjall::Database;
    use xxhash_rust::xxh3::xxh3_128;

    use super::*;
    use crate::disk::recovery::options;
    use crate::disk::usage::look;

    /// A tree that is flushed and compacted in step with its writes, on a disk of a pretended size.
    struct Disk {
        database: Database,
        keys: Keyspace,
        size_bytes: u64,
    }

    /// A state has files of 1,000 bytes that do not compress, and a small row for each.
    fn rows(group: u8, generation: u8, files: u32) -> impl Iterator<Item = (Vec<u8>, Vec<u8>)> {
        let row = move |kind: u8, file: u32| {
            let key = [&[1, group, generation, kind][..], &file.to_be_bytes()].concat();
            let word = |at: u8| xxh3_128(&[&key[..], &[at]].concat()).to_le_bytes();
            (key.clone(), (0..if kind == 0 { 63 } else { 3 }).flat_map(word).collect())
        };
        (0..2).flat_map(move |kind| (0..files).map(move |file| row(kind, file)))
    }

    impl Disk {
        fn room(&self) -> Room {
            let room = look(&self.keys).unwrap();
            Room { free_bytes: self.size_bytes - room.held_bytes, ..room }
        }

        fn write(&self, rows: impl Iterator<Item = (Vec<u8>, Vec<u8>)>, aim: Aim) {
            for (key, value) in rows {
                let seqno = self.database.supervisor.seqno.next();
                if self.keys.tree.insert(key, value, seqno).1 > 2 << 20 {
                    self.flush(aim);
                }
            }
        }

        fn erase(&self, group: u8) {
            let (tree, keys) = (&self.keys.tree, [1, group, 0]..[1, group, 1]);
            tree.drop_range(keys.clone()).unwrap();
            for pair in tree.range(keys, u64::MAX, None) {
                let key = lsm_tree::Guard::key(pair).unwrap();
                tree.remove(key, self.database.supervisor.seqno.next());
            }
        }

        fn flush(&self, aim: Aim) {
            let (tree, seqno) = (&self.keys.tree, self.database.supervisor.seqno.next());
            // A checkpoint and the number of the write make every new table span all keys.
            tree.insert([0, seqno as u8], [], seqno);
            tree.insert([&[0xff][..], &seqno.to_be_bytes()].concat(), [], seqno);
            tree.flush_active_memtable(u64::MAX).unwrap();
            while plan(&self.keys, &self.room(), aim).into_iter().any(|it| self.step(it)) {}
        }

        fn step(&self, strategy: Leveled) -> bool {
            let (tree, free_bytes) = (&self.keys.tree, self.room().free_bytes);
            let (before, first_new) = (tree.current_version().id(), tree.next_table_id());
            tree.compact(Arc::new(strategy), u64::MAX).unwrap();
            let after = tree.current_version();
            let new = after.iter_tables().filter(|table| table.id() >= first_new);
            let new_bytes: u64 = new.map(|table| table.metadata.file_size).sum();
            assert!(new_bytes < free_bytes, "a step wrote {new_bytes} bytes into {free_bytes}");
            after.id() != before
        }
    }

    #[test]
    fn every_state_is_replaced_on_a_disk_that_is_over_half_full() {
        for (groups, files, wave) in [(8, 10_000, 1), (80, 1000, 10)] {
            let directory = tempfile::tempdir().unwrap();
            let database =
                Database::builder(&directory).worker_threads_unchecked(0).open().unwrap();
            let keys = database.keyspace("state", || options(1 << 30)).unwrap();
            let disk = Disk { database, keys, size_bytes: 150 << 20 };
            (0..groups).for_each(|group| disk.write(rows(group, 0, files), Aim::Usual));
            assert!(disk.room().held_bytes > disk.size_bytes / 2);
            for wave in Vec::from_iter(0..groups).chunks(wave) {
                wave.iter().for_each(|&group| disk.write(rows(group, 1, files), Aim::Wait));
                wave.iter().for_each(|&group| disk.erase(group));
                [Aim::Gather, Aim::Merge].into_iter().for_each(|aim| disk.flush(aim));
            }
            let found = disk.keys.tree.range([1]..[2], u64::MAX, None).map(|pair| {
                let (key, value) = lsm_tree::Guard::into_inner(pair).unwrap();
                (key.to_vec(), value.to_vec())
            });
            assert!(found.eq((0..groups).flat_map(|group| rows(group, 1, files))));
        }
    }
}
