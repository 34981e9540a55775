//! The real log and the real store, with the power cut before every sync. A cut can hit all voters at
//! once, so it must neither lose what was synced nor leave anything that passes for damage.

mod supply;

use std::path::Path;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use supply::{Cut, Supply};
use tidewater_consensus::{Disks, Entry, FileLog, GroupWrite, Log, LogWrite, Ring};
use tidewater_protocol::{ClusterId, GroupId, NodeId, ShardId};
use tidewater_store::{Fault, Store, Ward};

const GROUP: GroupId = GroupId::Shard(ShardId(0));

/// How many entries the log keeps, so that its segments are used again.
const KEPT_ENTRIES: u64 = 10;

/// So little that the store flushes and compacts all the time.
const CACHE_BYTES: u64 = 32 << 10;

/// Up to a few sectors, and sometimes enough for the store's journal to compress it.
fn value(number: u64) -> Bytes {
    let mut rng = StdRng::seed_from_u64(number);
    (0..rng.random_range(1..6000)).map(|_| rng.random::<u8>()).collect()
}

fn key(number: u64) -> Bytes {
    format!("{number:020}").into()
}

fn first_kept(last: u64) -> u64 {
    last.saturating_sub(KEPT_ENTRIES) + 1
}

fn entry(index: u64) -> Entry {
    Entry { index, term: 1, data: value(index) }
}

fn append(log: &dyn Log, index: u64) -> Result<(), Fault> {
    let (entries, first_index) = (vec![entry(index)], first_kept(index));
    let group = GroupWrite { group: GROUP, clear: false, entries, first_index, record: key(index) };
    log.write(LogWrite { header: key(index), groups: vec![group] })
}

/// Checks the log, and returns the number of its last write.
fn last_in_log(log: &dyn Log) -> u64 {
    let recovered = log.recover().unwrap();
    let last = recovered.header.map_or(0, |it| str::from_utf8(&it).unwrap().parse().unwrap());
    let expected: Vec<_> = (first_kept(last)..=last).map(entry).collect();
    assert!(log.read(GROUP, first_kept(last)..u64::MAX, usize::MAX).unwrap() == expected);
    assert!(!recovered.is_cut_short);
    last
}

fn put(store: &dyn Store, number: u64, sync: bool) {
    let batch = vec![(key(number), Some(value(number))), ("last".into(), Some(key(number)))];
    store.write(batch, sync).unwrap();
}

/// Checks the store, and returns the number of its last write.
fn last_in_store(store: &dyn Store) -> u64 {
    let pairs: Vec<_> = store.scan(b"0", b"1").map(Result::unwrap).collect();
    let last = pairs.len() as u64;
    assert!(pairs.into_iter().eq((1..=last).map(|number| (key(number), value(number)))));
    assert_eq!(store.get(b"last").unwrap(), (last > 0).then(|| key(last)));
    last
}

fn open(directory: &Path, cluster: ClusterId) -> Disks {
    let disks = tidewater_consensus::open(&directory.join("data"), cluster, NodeId(1), CACHE_BYTES);
    tidewater_consensus::forget_high_water(cluster, NodeId(1)).unwrap();
    disks.unwrap()
}

#[test]
fn a_data_directory_keeps_all_that_was_synced() {
    for seed in 0..4 {
        let (supply, cluster) = (Supply::new(seed), ClusterId(rand::random()));
        let check = |Cut { remains, confirmed }| {
            let Disks { log, store, .. } = open(remains.path(), cluster);
            let (logged, stored) = (last_in_log(&*log), last_in_store(&*store));
            assert!(logged.min(stored) >= confirmed, "{logged}, {stored} of {confirmed} are left");
            // What is written next must not be hidden behind what was torn.
            put(&*store, stored + 1, true);
            drop((log, store));
            assert_eq!(last_in_store(&*open(remains.path(), cluster).store), stored + 1);
        };
        let mut confirmed = 0;
        // The store writes its journal in one way when it is new, and in another after a restart.
        for numbers in [1..=30, 31..=60] {
            let Disks { log, store, .. } = open(supply.path(), cluster);
            for number in numbers {
                let sync = number % 3 == 0;
                append(&*log, number).unwrap();
                put(&*store, number, sync);
                confirmed = if sync { number } else { confirmed };
                supply.confirm(confirmed).into_iter().for_each(check);
            }
        }
    }
}

/// A process that is killed leaves files and frames that are not durable. The next one builds on them.
#[test]
fn a_log_keeps_all_that_was_synced_though_its_writer_is_killed_again_and_again() {
    let open = |directory: &Path| {
        let ring = Ring { segment_bytes: 8000, segments: 8 };
        FileLog::open(Ward::new(directory.to_owned()), (), ring)
    };
    for seed in 0..20 {
        let (supply, mut rng) = (Supply::new(seed), StdRng::seed_from_u64(seed));
        let check = |Cut { remains, confirmed }| {
            assert!(last_in_log(&open(remains.path()).unwrap()) >= confirmed, "seed {seed}");
        };
        let run_until_killed = || -> Result<(), Fault> {
            let log = open(supply.path())?;
            for index in last_in_log(&log) + 1.. {
                append(&log, index)?;
                supply.confirm(index).into_iter().for_each(check);
                if index % 8 == 0 {
                    log.tidy()?;
                }
            }
            unreachable!()
        };
        for _ in 0..10 {
            supply.fail_after(rng.random_range(0..12));
            run_until_killed().unwrap_err();
        }
    }
}
