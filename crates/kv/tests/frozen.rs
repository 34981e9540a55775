//! A frozen view of the real store, as a snapshot is sent from for minutes.

use std::fs;
use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use bytes::Bytes;
use tempfile::TempDir;
use tidewater_kv::{CorruptionGuard, DiskStore, Store};
use xxhash_rust::xxh3::xxh3_64;

const KEYS: u8 = 32;
const VALUE_BYTES: usize = 32 << 10;
const ROUNDS: u8 = 100;

/// Bytes that do not compress.
fn value(key: u8, round: u8) -> Bytes {
    let word = |at: usize| xxh3_64(&[key, round, at as u8, (at >> 8) as u8]).to_le_bytes();
    (0..VALUE_BYTES / 8).flat_map(word).collect()
}

fn table_bytes(path: &Path) -> u64 {
    let Ok(entries) = fs::read_dir(path) else {
        let is_table = path.parent().is_some_and(|parent| parent.ends_with("tables"));
        return path.metadata().ok().filter(|_| is_table).map_or(0, |file| file.len());
    };
    entries.flatten().map(|entry| table_bytes(&entry.path())).sum()
}

#[test]
fn it_keeps_its_own_contents_and_not_all_that_is_overwritten_meanwhile() {
    let directory = TempDir::new().unwrap();
    let store =
        DiskStore::open(CorruptionGuard::new(directory.path().join("store")), 1 << 20).unwrap();
    let overwrite = |round| {
        let batch = (0..KEYS).map(|key| (vec![key].into(), Some(value(key, round))));
        store.write(batch.collect(), false).unwrap();
    };
    (0..=5).for_each(overwrite);
    store.write(vec![(vec![0].into(), None)], false).unwrap();
    let frozen = store.freeze();
    (6..ROUNDS).for_each(overwrite);

    let contents = (1..KEYS).map(|key| (Bytes::from(vec![key]), value(key, 5)));
    assert!(frozen.scan(&[], &[0xff]).map(Result::unwrap).eq(contents));
    assert_eq!((frozen.get(&[0]).unwrap(), frozen.get(&[1]).unwrap()), (None, Some(value(1, 5))));

    // Compaction may be behind on a busy machine, and removes files only as writes go on.
    let is_small = (0..100).any(|_| {
        overwrite(0);
        sleep(Duration::from_millis(200));
        let rounds = table_bytes(directory.path()) / (u64::from(KEYS) * VALUE_BYTES as u64);
        (1..u64::from(ROUNDS) / 2).contains(&rounds)
    });
    assert!(is_small, "{} bytes", table_bytes(directory.path()));
}
