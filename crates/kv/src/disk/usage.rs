//! Measuring what a store takes of its disk, and what it would take after a compaction.

use std::io;

use bytes::Bytes;
use fjall::{AbstractTree, Keyspace};

use crate::Room;

/// A look is repeated, at most so often, if the free room has changed by more than so much meanwhile. Guesses.
const MAX_LOOKS: usize = 4;
const STEADY_BYTES: u64 = 2 << 20;

/// What a table needs for a row beside its key and value, with its index and filter. A guess from above.
const ROW_BYTES: usize = 16;

pub fn look(keys: &Keyspace) -> io::Result<Room> {
    let mut room = look_once(keys)?;
    // A file that is deleted during a look counts as neither free nor borrowed.
    for _ in 1..MAX_LOOKS {
        if room.free_bytes.abs_diff(free_and_size(keys)?.0) <= STEADY_BYTES {
            break;
        }
        room = look_once(keys)?;
    }
    Ok(room)
}

fn look_once(keys: &Keyspace) -> io::Result<Room> {
    let ((free_bytes, size_bytes), version) = (free_and_size(keys)?, keys.tree.current_version());
    let runs = version.iter_levels().skip(1).flat_map(|level| level.iter());
    let tables = runs.flat_map(|run| run.iter()).map(|table| {
        let (keys, copy) = (&table.metadata.key_range, Bytes::copy_from_slice);
        (copy(keys.min())..=copy(keys.max()), table.metadata.file_size)
    });
    let held_bytes = keys.disk_space();
    let borrowed_bytes = match held_bytes <= Room::SMALL_STORE_BYTES {
        true => bytes_of_table_files(keys).saturating_sub(held_bytes),
        false => 0,
    };
    Ok(Room {
        free_bytes,
        size_bytes,
        promised_bytes: keys.path().ancestors().nth(2).map_or(0, super::journal::bytes_to_come),
        held_bytes,
        borrowed_bytes,
        tables: tables.collect(),
    })
}

fn free_and_size(keys: &Keyspace) -> io::Result<(u64, u64)> {
    let disk = rustix::fs::statvfs(keys.path())?;
    // A file system that does not know its size says that it has none.
    let free_bytes = if disk.f_blocks == 0 { u64::MAX } else { disk.f_bavail * disk.f_frsize };
    Ok((free_bytes, disk.f_blocks * disk.f_frsize))
}

/// With those that are still being written, and those that have been replaced.
fn bytes_of_table_files(keys: &Keyspace) -> u64 {
    let entries = keys.path().join("tables").read_dir().into_iter().flatten().flatten();
    entries.filter_map(|entry| Some(entry.metadata().ok()?.len())).sum()
}

/// The most that tables of only the live rows would take, unless that is above `limit_bytes`. It reads them all.
pub fn live_bytes(keys: &Keyspace, limit_bytes: u64) -> fjall::Result<Option<u64>> {
    let mut bytes = 0;
    for row in keys.iter() {
        let (key, value) = row.into_inner()?;
        bytes += (key.len() + value.len() + ROW_BYTES) as u64;
        if bytes > limit_bytes {
            return Ok(None);
        }
    }
    Ok(Some(bytes))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{CorruptionGuard, DiskStore, Store};

    #[test]
    fn the_room_of_a_compaction_an_old_journal_and_removed_rows_is_known_to_come_back() {
        let directory = tempfile::tempdir().unwrap();
        let store =
            DiskStore::open(CorruptionGuard::new(directory.path().join("store")), 1 << 20).unwrap();
        let row = |key: u8, value: Option<Vec<u8>>| (vec![key].into(), value.map(Bytes::from));
        store.write((1..=100).map(|key| row(key, Some(vec![key; 1000]))).collect(), true).unwrap();
        store.settle().unwrap();
        store.write((2..=100).map(|key| row(key, None)).collect(), true).unwrap();
        let keys = &store.tree.keys;
        assert!(matches!(live_bytes(keys, 2000), Ok(Some(1000..1200))));
        assert!(matches!(live_bytes(keys, 1000), Ok(None)));

        let before = look(keys).unwrap();
        std::fs::write(keys.path().join("tables/999"), vec![1; 3 << 20]).unwrap();
        std::fs::write(keys.path().join("../../999.jnl"), vec![1; 5 << 20]).unwrap();
        let after = look(keys).unwrap();
        assert!(before.borrowed_bytes < 1 << 20);
        assert_eq!(after.borrowed_bytes - before.borrowed_bytes, 3 << 20);
        assert_eq!((before.promised_bytes - after.promised_bytes) >> 20, 5);
    }
}
