//! A scrub reads the device, since the page cache can hide rot.

use std::fs;

use rand::Rng;
use tidewater_kv::{CorruptionGuard, DiskStore, Store};

/// How much this thread has read from devices, if Linux counts that.
fn device_bytes() -> Option<u64> {
    let counts = fs::read_to_string("/proc/thread-self/io").ok()?;
    counts.lines().find_map(|line| line.strip_prefix("read_bytes: "))?.parse().ok()
}

#[test]
fn a_scrub_reads_a_cached_table_from_the_device() {
    const TABLE_BYTES: u64 = 1_000_000;
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let is_on_ext4 = rustix::fs::statfs(directory.path()).unwrap().f_type == libc::EXT4_SUPER_MAGIC;
    if !is_on_ext4 || device_bytes().is_none() {
        return eprintln!("not tested: the reads of this file system may not be counted");
    }
    let ward = CorruptionGuard::new(directory.path().join("store"));
    let store = DiskStore::open(ward, 1 << 30).unwrap();
    let row = |key: u64| {
        let mut value = vec![0; 1000];
        rand::rng().fill_bytes(&mut value);
        (key.to_be_bytes().to_vec().into(), Some(value.into()))
    };
    store.write((0..TABLE_BYTES / 1000).map(row).collect(), true).unwrap();
    store.settle().unwrap();
    for _ in 0..2 {
        let before = device_bytes().unwrap();
        store.scrub(0).unwrap().expect("the store has a table");
        assert!(device_bytes().unwrap() - before >= TABLE_BYTES);
    }
}
