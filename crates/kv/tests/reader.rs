//! Gets and short scans, which go past fjall to the blocks of its tables, find what a plain map has.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;
use tidewater_kv::{CorruptionGuard, DiskStore, Scan, Source, Store, successor};

/// Memtables of this size are flushed, and their tables compacted, many times in a test.
const MEMORY_BYTES: u64 = 256 << 10;

fn open(directory: &TempDir) -> DiskStore {
    DiskStore::open(CorruptionGuard::new(directory.path().join("store")), MEMORY_BYTES).unwrap()
}

fn all(scan: Scan<'_>) -> Vec<(Bytes, Bytes)> {
    scan.map(Result::unwrap).collect()
}

/// As on a server, the keys of a run share 16 bytes. Some end in 0xff.
fn head(run: u64) -> Vec<u8> {
    [&[1; 8][..], &(run * 0x55).to_be_bytes()].concat()
}

/// A few runs span many blocks, and most share one with others. Some keys are shorter than a head.
fn key(rng: &mut StdRng) -> Bytes {
    let runs = [4, 400][rng.random_range(0..2)];
    let mut key = head(rng.random_range(0..runs));
    match rng.random_range(0..20) {
        0 => key.truncate(rng.random_range(14..=16)),
        _ => key.extend(rng.random_range(0..4000 / runs).to_string().bytes()),
    }
    key.into()
}

#[test]
fn reads_find_what_a_map_has_through_flushes_compactions_and_restarts() {
    for seed in 0..2 {
        let (directory, rng) = (TempDir::new().unwrap(), &mut StdRng::seed_from_u64(seed));
        let (mut store, mut model) = (open(&directory), BTreeMap::<Bytes, Bytes>::new());
        let (mut gets_at_hand, mut scans_at_hand) = (0, 0);
        for round in 0..150 {
            let change = |_| {
                let value = format!("{round:0width$}", width = rng.random_range(0..200));
                (key(rng), rng.random_bool(0.7).then(|| Bytes::from(value)))
            };
            let batch: BTreeMap<_, _> = (0..[3, 400][round % 2]).map(change).collect();
            for (key, value) in batch.clone() {
                match value {
                    Some(value) => model.insert(key, value),
                    None => model.remove(&key),
                };
            }
            store.write(batch.into_iter().collect(), false).unwrap();
            match rng.random_range(0..20) {
                0..4 => store.settle().unwrap(),
                4 => store.compact().unwrap(),
                5 => {
                    drop(store);
                    store = open(&directory);
                }
                _ => {}
            }
            for _ in 0..100 {
                let (from, other) = (key(rng), key(rng));
                let expected = model.get(&from).cloned();
                assert_eq!(store.get(&from).unwrap(), expected);
                if let Ok(found) = store.try_get(&from) {
                    assert_eq!(found, expected);
                    gets_at_hand += 1;
                }
                let stem = &from[..from.len().min(16)];
                let to = match rng.random_bool(0.7) {
                    true => successor(stem),
                    false => [stem, &other[other.len().min(16)..]].concat(),
                };
                let rows = model.range(from.clone()..).take_while(|(key, _)| **key < to);
                let expected = Vec::from_iter(rows.map(|(key, it)| (key.clone(), it.clone())));
                assert_eq!(all(store.scan(&from, &to)), expected);
                if let Ok(found) = store.try_scan(&from, &to) {
                    assert_eq!(all(found), expected);
                    scans_at_hand += 1;
                }
            }
        }
        assert!(gets_at_hand > 1000 && scans_at_hand > 500, "{gets_at_hand}, {scans_at_hand}");
    }
}

#[test]
fn no_read_misses_a_write_while_memtables_become_tables() {
    const RUNS: u64 = 500;
    const WRITES: u64 = 20_000;
    let (directory, written) = (TempDir::new().unwrap(), AtomicU64::new(0));
    let store = open(&directory);
    let number = |value: &[u8]| u64::from_be_bytes(*value.first_chunk().unwrap());
    thread::scope(|scope| {
        scope.spawn(|| {
            for write in 0..WRITES {
                let value = [&write.to_be_bytes()[..], &[0; 200]].concat();
                store.write(vec![(head(write % RUNS).into(), Some(value.into()))], false).unwrap();
                written.store(write + 1, SeqCst);
                if write % 700 == 0 {
                    store.settle().unwrap();
                }
            }
        });
        while let done @ ..WRITES = written.load(SeqCst) {
            let Some(write) = done.checked_sub(rand::random_range(1..=RUNS)) else { continue };
            let key = head(write % RUNS);
            assert!(number(&store.get(&key).unwrap().unwrap()) >= write);
            assert!(number(&all(store.scan(&key, &successor(&key)))[0].1) >= write);
        }
    });
}
