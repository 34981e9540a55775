//! An overlay on the real store behaves like a plain map, whenever it is flushed.

use std::sync::Arc;

use bytes::Bytes;
use proptest::collection::vec;
use proptest::prelude::*;
use tempfile::TempDir;
use tidewater_store::{Batch, DiskStore, MemoryState, Overlay, Scan, State, Store, Ward};

/// It ends in 0xff, and has neighbours on both sides that must never show.
const PREFIX: &[u8] = &[1, 0xff];
const NEIGHBOURS: [&[u8]; 2] = [&[1, 0xfe, 9], &[2]];

#[derive(Debug, Clone)]
enum Step {
    Put(Bytes, Bytes),
    Delete(Bytes),
    Read(Bytes, Bytes),
    /// Takes the next of a flush's three steps: begin, write and end.
    Flush,
    Freeze,
}

fn key() -> impl Strategy<Value = Bytes> {
    let short = vec(prop_oneof![Just(0), Just(1), Just(0xff)], 0..3);
    prop_oneof![9 => short, 1 => Just(vec![7; 400])].prop_map(Bytes::from)
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        3 => (key(), key()).prop_map(|(key, value)| Step::Put(key, value)),
        2 => key().prop_map(Step::Delete),
        4 => (key(), key()).prop_map(|(from, to)| Step::Read(from, to)),
        3 => Just(Step::Flush),
        1 => Just(Step::Freeze),
    ]
}

fn all(scan: Scan<'_>) -> Vec<(Bytes, Bytes)> {
    scan.map(Result::unwrap).collect()
}

fn open(directory: &TempDir) -> Arc<DiskStore> {
    Arc::new(DiskStore::open(Ward::new(directory.path().join("store")), 1 << 20).unwrap())
}

fn check(steps: Vec<Step>) {
    let directory = TempDir::new().unwrap();
    let store = open(&directory);
    store.write(NEIGHBOURS.map(|key| (key.into(), Some("foreign".into()))).into(), false).unwrap();
    let (mut overlay, mut model) =
        (Overlay::new(store.clone(), PREFIX.into()), MemoryState::default());
    let (mut flushes, mut batch, mut frozen) = (0, Batch::new(), Vec::new());
    for step in steps.into_iter().chain(vec![Step::Flush; 5]) {
        match step {
            Step::Put(key, value) => {
                overlay.put(key.clone(), value.clone());
                model.put(key, value);
            }
            Step::Delete(key) => {
                overlay.delete(key.clone());
                model.delete(key);
            }
            Step::Read(from, to) => {
                assert_eq!(overlay.get(&from).unwrap(), model.get(&from).unwrap());
                assert_eq!(all(overlay.scan(&from, &to)), all(model.scan(&from, &to)));
            }
            Step::Flush => {
                match flushes % 3 {
                    0 => overlay.begin_flush().add_to(&mut batch),
                    1 => store.write(std::mem::take(&mut batch), false).unwrap(),
                    _ => overlay.end_flush(),
                }
                flushes += 1;
            }
            Step::Freeze => frozen.push((overlay.freeze(store.freeze()), model.clone())),
        }
    }
    let everything = |model: &MemoryState| all(model.scan(&[], &[0xff; 3]));
    for (overlay, model) in frozen {
        assert_eq!(all(overlay.scan_from(&[])), everything(&model));
    }
    drop((overlay, store));
    assert_eq!(
        all(Overlay::new(open(&directory), PREFIX.into()).scan_from(&[])),
        everything(&model)
    );
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn an_overlay_is_a_map(steps in vec(step(), 0..200)) {
        check(steps);
    }
}
