//! Drives the store alone with keys like a node's, to compare the libraries below it.
//!
//!     compare load DIR FILES            # saves that many files, as fast as it can
//!     compare read DIR FILES SECONDS    # what the caches above it would miss, beside steady saves
//!     compare count DIR                 # writes numbered batches for ever, and prints the synced
//!     compare check DIR SYNCED          # after a power cut: are they all there, whole and in order?

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tidewater_store::{Batch, DiskStore, Source, Store, Ward, successor};
use xxhash_rust::xxh3::xxh3_64;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CACHE_BYTES: u64 = 64 << 20;
const WIDTH: u64 = 40;
const READERS: u64 = 32;
const COUNTED_KEYS: u64 = 5000;

fn mix(number: u64) -> u64 {
    xxh3_64(&number.to_le_bytes())
}

fn table(dir: u64, tag: u8) -> Vec<u8> {
    vec![1, 0, mix(dir) as u8, 0, 0, 0, 0, tag]
}

fn row_of(dir: u64, tag: u8) -> Vec<u8> {
    [&table(dir, tag)[..], &mix(dir).to_be_bytes()].concat()
}

fn key(file: u64) -> Vec<u8> {
    [row_of(file / WIDTH, 0xe5), format!("file-{file:012}").into()].concat()
}

fn time(file: u64) -> [u8; 8] {
    (1_798_000_000_000_000_000 + file * 5003).to_le_bytes()
}

fn value(file: u64) -> Bytes {
    let id = [0, 0, 107, 54, 1, (file >> 18) as u8, 0, mix(file / WIDTH) as u8];
    let (random, mtime) = (mix(!file).to_le_bytes(), mix(file ^ 1 << 62).to_le_bytes());
    [&time(file)[..], &[1], &id, &random, &[164, 3, 0, 0, 1], &mtime, &[0; 4]].concat().into()
}

/// The entries, their directories and their pages of outcomes, in the order of a flush.
fn saves(files: std::ops::Range<u64>) -> Batch {
    let mut batch = Batch::new();
    for file in files {
        batch.push((key(file).into(), Some(value(file))));
        if file % WIDTH == 0 {
            batch.push((row_of(file / WIDTH, b'd').into(), Some(value(file).slice(..32))));
        }
        if file % 24 == 0 {
            let slot = |it| {
                [time(it), mix(it % 8).to_le_bytes(), it.to_be_bytes(), time(it + 900), [0; 8]]
            };
            let page: Vec<u8> = (file..file + 24).flat_map(slot).flatten().collect();
            let bound = [&table(file, b'o')[..], &file.to_be_bytes(), &[7; 16]].concat();
            batch.push((bound.into(), Some(page.into())));
        }
    }
    batch.sort();
    batch
}

fn timed<R>(waits: &mut Vec<Duration>, work: impl FnOnce() -> R) -> R {
    let start = Instant::now();
    let result = work();
    waits.push(start.elapsed());
    result
}

fn show(name: &str, mut waits: Vec<Duration>) {
    waits.sort();
    let at = |share: f64| waits[((waits.len() - 1) as f64 * share) as usize].as_secs_f64() * 1e3;
    print!("{name} n={} p50={:.3} p99={:.2} max={:.0}ms ", waits.len(), at(0.5), at(0.99), at(1.0));
}

fn load(store: &DiskStore, files: u64) {
    let mut waits = Vec::new();
    for first in (0..files).step_by(20_000) {
        let batch = saves(first..first + 20_000);
        timed(&mut waits, || store.write(batch, true).unwrap());
    }
    show("flush", waits);
}

/// Of twenty calls, seventeen get a file, two a name that is missing, and one lists a directory.
fn reader(store: &DiskStore, files: u64, seed: u64, stop: &AtomicBool) -> [Vec<Duration>; 2] {
    let [mut gets, mut lists] = [Vec::new(), Vec::new()];
    for turn in (seed << 40..).take_while(|_| !stop.load(Relaxed)) {
        let file = mix(turn) % files;
        let head = row_of(file / WIDTH, 0xe5);
        let list = || store.scan(&head, &successor(&head)).map(Result::unwrap).count() as u64;
        let mut get = |key: Vec<u8>| timed(&mut gets, || store.get(&key).unwrap());
        match turn % 20 {
            0 => assert_eq!(timed(&mut lists, list), WIDTH),
            1 | 2 => assert_eq!(get([key(file), vec![b'x']].concat()), None),
            _ => assert_eq!(get(key(file)), Some(value(file))),
        }
    }
    [gets, lists]
}

fn read(store: &DiskStore, files: u64, seconds: u64) {
    let stop = &AtomicBool::new(false);
    std::thread::scope(|scope| {
        let spawn = |seed| scope.spawn(move || reader(store, files, seed, stop));
        let readers: Vec<_> = (0..READERS).map(spawn).collect();
        let (start, mut flushes) = (Instant::now(), Vec::new());
        for first in (files..).step_by(5000).take_while(|_| start.elapsed().as_secs() < seconds) {
            timed(&mut flushes, || store.write(saves(first..first + 5000), true).unwrap());
            std::thread::sleep(Duration::from_millis(500));
        }
        stop.store(true, Relaxed);
        let waits: Vec<_> = readers.into_iter().map(|reader| reader.join().unwrap()).collect();
        for (kind, name) in ["get", "list"].into_iter().enumerate() {
            show(name, waits.iter().flat_map(|it| it[kind].iter().copied()).collect());
        }
        show("flush", flushes);
    });
}

fn counted(number: u64) -> impl Iterator<Item = u64> {
    number * COUNTED_KEYS..(number + 1) * COUNTED_KEYS
}

fn count(store: &DiskStore) {
    for number in 0.. {
        let batch = counted(number).map(|file| (key(file).into(), Some(value(file)))).collect();
        store.write(batch, number % 3 == 0).unwrap();
        if number % 3 == 0 {
            println!("{number}");
        }
    }
}

fn check(store: &DiskStore, synced: u64) {
    let rows = store.scan(&[1], &[2]).map(Result::unwrap).count() as u64;
    assert!(rows.is_multiple_of(COUNTED_KEYS), "a batch is torn");
    assert!(rows / COUNTED_KEYS > synced, "a synced batch is lost");
    for file in (0..rows).step_by(97) {
        assert_eq!(store.get(&key(file)).unwrap(), Some(value(file)), "there is a hole");
    }
    print!("whole, with {} batches after the last known sync", rows / COUNTED_KEYS - synced - 1);
}

fn main() {
    let words: Vec<_> = std::env::args().collect();
    let number = |at: usize| words[at].parse().unwrap();
    let store = DiskStore::open(Ward::new(words[2].clone().into()), CACHE_BYTES).unwrap();
    match &words[1][..] {
        "load" => load(&store, number(3)),
        "read" => read(&store, number(3), number(4)),
        "count" => count(&store),
        _ => check(&store, number(3)),
    }
    println!();
}
