//! The real log and the real store, with the power cut before every sync. A cut can hit all voters at
//! once, so it must neither lose what was synced nor leave anything that passes for damage.

mod supply;

use std::fs::File;
use std::ops::Range;
use std::path::Path;

use bytes::Bytes;
use nix::errno::Errno;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use supply::{Cut, Supply};
use tidewater_consensus::{Disks, Entry, FileLog, GroupWrite, Log, LogWrite, WalConfig};
use tidewater_kv::{CorruptionGuard, DiskStore, KvError, Store, Trouble};
use tidewater_protocol::{ClusterId, GroupId, NodeId, ShardId};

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

fn append(log: &dyn Log, index: u64) -> Result<(), KvError> {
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

fn put(store: &dyn Store, number: u64, sync: bool) -> Result<(), KvError> {
    let batch = vec![(key(number), Some(value(number))), ("last".into(), Some(key(number)))];
    store.write(batch, sync)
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
    let disks = tidewater_consensus::open(
        &directory.join("data"),
        None,
        cluster,
        NodeId(1),
        CACHE_BYTES,
        256 << 20,
    );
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
            put(&*store, stored + 1, true).unwrap();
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
                put(&*store, number, sync).unwrap();
                confirmed = if sync { number } else { confirmed };
                supply.confirm(confirmed).into_iter().for_each(check);
            }
        }
    }
}

/// How many syncs fail in a row. All of them leave what a kill would. A single one also shows that its
/// error is not passed over.
const FAILURES: [u32; 2] = [u32::MAX, 1];

/// A process that is killed leaves names and bytes that are not durable, and the next one builds on them.
/// `write` makes a numbered write durable, and `last` gives the number of the last.
fn kill_again_and_again<T>(
    (seeds, max_syncs): (Range<u64>, u32),
    open: impl Fn(CorruptionGuard) -> Result<T, KvError>,
    write: impl Fn(&T, u64) -> Result<(), KvError>,
    last: impl Fn(&T) -> u64,
) {
    let open = |directory: &Path| {
        let opened = open(CorruptionGuard::new(directory.join("ward")))?;
        let synced = File::open(directory).and_then(|names| names.sync_all());
        synced.map(|()| opened).map_err(|error| KvError(error.to_string()))
    };
    for (seed, failures) in seeds.flat_map(|seed| FAILURES.map(|failures| (seed, failures))) {
        let (supply, mut rng) = (Supply::new(seed), StdRng::seed_from_u64(seed));
        let check = |Cut { remains, confirmed }| {
            assert!(last(&open(remains.path()).unwrap()) >= confirmed, "seed {seed}, {failures}");
        };
        let run_until_killed = || {
            let opened = open(supply.path())?;
            (last(&opened) + 1..).try_for_each(|number| {
                write(&opened, number).map(|()| supply.confirm(number).into_iter().for_each(check))
            })
        };
        for _ in 0..10 {
            supply.fail_after(rng.random_range(0..max_syncs), failures);
            run_until_killed().unwrap_err();
        }
    }
}

#[test]
fn a_log_keeps_all_that_was_synced_though_its_writer_is_killed_again_and_again() {
    let ring = WalConfig { segment_bytes: 8000, segments: 8 };
    let write = |log: &FileLog, index: u64| {
        if index.is_multiple_of(8) {
            log.tidy(0)?;
        }
        append(log, index)
    };
    kill_again_and_again(
        (0..20, 12),
        |it| FileLog::open(it, (), ring),
        write,
        |log| last_in_log(log),
    );
}

#[test]
fn a_store_keeps_all_that_was_synced_though_its_writer_is_killed_again_and_again() {
    let open = |ward| DiskStore::open(ward, CACHE_BYTES / 4);
    let write = |store: &DiskStore, number| put(store, number, true);
    kill_again_and_again((0..4, 50), open, write, |store| last_in_store(store));
}

#[test]
fn syncs_that_fail_at_random_cost_a_data_directory_nothing() {
    fail_syncs_at_random(Errno::EIO);
}

#[test]
fn nor_if_they_fail_like_a_read_at_a_damaged_offset() {
    fail_syncs_at_random(Errno::EINVAL);
}

fn fail_syncs_at_random(error: Errno) {
    let (supply, cluster) = (Supply::new(0), ClusterId(rand::random()));
    let data = supply.path().join("data");
    let Disks { log, store, .. } = open(supply.path(), cluster);
    append(&*log, 1).and_then(|()| put(&*store, 1, true)).unwrap();
    drop((log, store));
    supply.set_flakiness(0.2, error);
    for _ in 0..40 {
        drop(tidewater_consensus::open(&data, None, cluster, NodeId(1), CACHE_BYTES, 256 << 20));
        supply.confirm(0);
    }
    supply.set_flakiness(0.0, error);
    let Disks { log, store, .. } = open(supply.path(), cluster);
    assert_eq!((last_in_log(&*log), last_in_store(&*store)), (1, 1));
}

#[test]
fn a_store_keeps_all_that_is_sound_though_its_salvage_is_cut_short() {
    cut_salvage_short(|ward, _| drop(ward.report(Trouble::damage("a checksum is wrong"))));
}

#[test]
fn a_store_that_does_not_open_keeps_all_though_its_rebuilding_is_cut_short() {
    cut_salvage_short(|_, directory| {
        for table in std::fs::read_dir(directory.join("keyspaces/1/tables")).unwrap() {
            let file = File::options().write(true).open(table.unwrap().path()).unwrap();
            file.set_len(file.metadata().unwrap().len() - 10).and(file.sync_all()).unwrap();
        }
    });
}

fn cut_salvage_short(harm: impl Fn(&CorruptionGuard, &Path)) {
    let ward = |directory: &Path| CorruptionGuard::new(directory.join("ward"));
    let open = |directory: &Path| {
        let everything = || Bytes::new()..Bytes::from_static(&[0xff]);
        DiskStore::open_or_salvage(ward(directory), CACHE_BYTES, |it| {
            it.copy(everything()).map(drop)
        })
    };
    let supply = Supply::new(0);
    let store = open(supply.path()).unwrap();
    (1..=10).try_for_each(|number| put(&store, number, true)).unwrap();
    store.settle().unwrap();
    drop(store);
    File::open(supply.path()).unwrap().sync_all().unwrap();
    harm(&ward(supply.path()), &supply.path().join("ward"));
    supply.confirm(10);
    for successes in (20..).step_by(9) {
        supply.fail_after(successes, u32::MAX);
        let opened = open(supply.path()).map(|store| last_in_store(&store));
        for Cut { remains, .. } in supply.confirm(10) {
            assert_eq!(last_in_store(&open(remains.path()).unwrap()), 10);
        }
        if let Ok(last) = opened {
            return assert_eq!((last, ward(supply.path()).set_aside_so_far().len()), (10, 1));
        }
    }
}

/// A store is set aside and replaced by renames, so a model that could drop both names would lose it by chance.
#[test]
fn a_cut_leaves_what_is_renamed_under_one_name_at_least() {
    for seed in 0..200 {
        let supply = Supply::new(seed);
        let sync = || File::open(supply.path()).unwrap().sync_all().unwrap();
        std::fs::create_dir(supply.path().join("old")).unwrap();
        sync();
        supply.confirm(0);
        std::fs::rename(supply.path().join("old"), supply.path().join("new")).unwrap();
        sync();
        for Cut { remains, .. } in supply.confirm(0) {
            assert!(remains.path().read_dir().unwrap().next().is_some(), "seed {seed}");
        }
    }
}
