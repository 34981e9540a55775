//! An overlay on the real store behaves like a plain map, whenever it is flushed and whatever is cached.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use proptest::collection::vec;
use proptest::prelude::*;
use tempfile::TempDir;
use tidewater_kv::{
    Batch, Cache, Changes, CorruptionGuard, DiskStore, IN_RUN, KvError, MemoryState, Miss,
    NotAtHand, Overlay, Rehearsal, Scan, Source, State, Store, Write, successor,
};

/// It ends in 0xff, and has neighbours on both sides that must never show.
const PREFIX: &[u8] = &[1, 0xff];
const NEIGHBOURS: [&[u8]; 2] = [&[1, 0xfe, 9], &[2]];

#[derive(Debug, Clone)]
enum Step {
    Put(Bytes, Bytes),
    Delete(Bytes),
    Read(Bytes, Bytes),
    /// Reads so many rows of the queue, from a key on.
    Peek(Bytes, usize),
    /// Takes the next of a flush's four steps: begin, write, tell the cache and end.
    Flush,
    Freeze,
    /// Copies one of the two runs, which is read at the end.
    Detach(u8),
}

fn key() -> impl Strategy<Value = Bytes> {
    let short = vec(prop_oneof![Just(0), Just(1), Just(0xff)], 0..3);
    let in_run = (0xfe..=0xffu8, short.clone())
        .prop_map(|(run, rest)| [&[IN_RUN][..], &[0; 7], &[run], &rest].concat());
    prop_oneof![4 => short, 9 => in_run, 1 => Just(vec![7; 400])].prop_map(Bytes::from)
}

/// The queue's keys end here.
const QUEUE_END: &[u8] = &[9, 40];

fn queued_key() -> impl Strategy<Value = Bytes> {
    (0..44u8).prop_map(|place| vec![9, place].into())
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        3 => (key(), key()).prop_map(|(key, value)| Step::Put(key, value)),
        2 => key().prop_map(Step::Delete),
        4 => (key(), key()).prop_map(|(from, to)| Step::Read(from, to)),
        3 => (queued_key(), any::<u8>(), 0..2000usize)
            .prop_map(|(key, byte, len)| Step::Put(key, vec![byte; len].into())),
        1 => queued_key().prop_map(Step::Delete),
        3 => (queued_key(), 0..12usize).prop_map(|(from, rows)| Step::Peek(from, rows)),
        4 => Just(Step::Flush),
        1 => Just(Step::Freeze),
        1 => (0xfe..=0xffu8).prop_map(Step::Detach),
    ]
}

fn all(scan: Scan<'_>) -> Vec<(Bytes, Bytes)> {
    scan.map(Result::unwrap).collect()
}

fn open(directory: &TempDir) -> Arc<DiskStore> {
    Arc::new(
        DiskStore::open(CorruptionGuard::new(directory.path().join("store")), 1 << 20).unwrap(),
    )
}

fn check(cache_bytes: u64, steps: Vec<Step>) {
    let overlay = |store| Overlay::new(store, Arc::new(Cache::new(cache_bytes)), PREFIX.into());
    let directory = TempDir::new().unwrap();
    let store = open(&directory);
    store.write(NEIGHBOURS.map(|key| (key.into(), Some("foreign".into()))).into(), false).unwrap();
    let (mut state, mut model) = (overlay(store.clone()), MemoryState::default());
    let (mut flushes, mut changes, mut frozen, mut detached) = (0u64, None, Vec::new(), Vec::new());
    let mut written = BTreeMap::new();
    for step in steps.into_iter().chain(vec![Step::Flush; 7]) {
        match step {
            Step::Put(key, value) => {
                let is_insert = model.get(&key).unwrap().is_none() && value.len() % 2 == 0;
                let write = if is_insert { Write::Insert(&value) } else { Write::Put(&value) };
                written.insert(key.clone(), flushes);
                state.write(&key, write);
                model.write(&key, write);
            }
            Step::Delete(key) => {
                state.write(&key, Write::Delete);
                model.write(&key, Write::Delete);
                // The store may still have the row, and a flush of it may be under way.
                if key.len() % 2 == 0 {
                    state.note_absent(&key);
                }
                if let Some(head) = key.get(..9).filter(|head| head[0] & IN_RUN != 0)
                    && model.scan(head, &successor(head)).next().is_none()
                {
                    state.note_absent(head);
                }
            }
            Step::Read(from, to) => {
                assert_eq!(state.get(&from).unwrap(), model.get(&from).unwrap());
                assert_eq!(all(state.scan(&from, &to)), all(model.scan(&from, &to)));
                // A row that was written since a flush began is found, whatever else is.
                let recent = all(state.scan_since(&from, &to, flushes.saturating_sub(5)));
                let is_recent = |row: &(Bytes, _)| written[&row.0] > flushes.saturating_sub(5);
                let mut wanted = all(model.scan(&from, &to)).into_iter().filter(is_recent);
                assert!(wanted.all(|row| recent.contains(&row)));
                let rehearse = |it: &dyn State| {
                    (it.get(&from).unwrap().map(Bytes::from), all(it.scan(&from, &to)))
                };
                if let Err(mut miss) = state.if_resident(|it| it.get(&to).is_ok()) {
                    let _ = miss.try_fetch();
                }
                assert_eq!(state.get(&to).unwrap(), model.get(&to).unwrap());
                let mut rehearsal = Rehearsal::default();
                let found = (0..2).find_map(|_| {
                    rehearsal.run(&state, rehearse).map_err(|it| it.fetch().unwrap()).ok()
                });
                assert!(found.is_none_or(|found| found == rehearse(&model)));
                if let Some(head) = from.get(..9) {
                    let rows =
                        Bytes::from(format!("{:?}", all(model.scan(head, &successor(head)))));
                    assert!(state.note(head).is_none_or(|note| note == rows));
                    state.keep_note(head, &|| rows.clone());
                }
            }
            Step::Peek(from, rows) => {
                let peek =
                    |it: &dyn State| all(Box::new(it.scan_queue(&from, QUEUE_END).take(rows)));
                let mut rehearsal = Rehearsal::default();
                let found = (0..rows % 4).find_map(|_| {
                    rehearsal.run(&state, peek).map_err(|it| it.fetch().unwrap()).ok()
                });
                assert_eq!(found.unwrap_or_else(|| peek(&state)), peek(&model));
            }
            Step::Flush => {
                match flushes % 4 {
                    0 => changes = Some(state.begin_flush(flushes)),
                    1 => {
                        let mut batch = Batch::new();
                        changes.as_ref().unwrap().add_to(&mut batch);
                        store.write(batch, false).unwrap();
                        if flushes % 40 == 5 {
                            store.settle().unwrap();
                        }
                    }
                    2 => changes.take().unwrap().written(),
                    _ => state.end_flush(),
                }
                flushes += 1;
            }
            Step::Freeze => frozen.push((state.freeze(store.freeze()), model.clone())),
            Step::Detach(run) => {
                let head = [&[IN_RUN][..], &u64::from(run).to_be_bytes()].concat();
                detached.push((head.clone(), state.detach(&head).unwrap(), model.clone()));
                // An older copy is read now, and must not put what is out of date into the cache.
                let (head, copy, model) = &detached[detached.len().saturating_sub(2)];
                assert_eq!(
                    all(copy.scan(head, &successor(head))),
                    all(model.scan(head, &successor(head)))
                );
            }
        }
    }
    for (head, copy, model) in detached {
        assert_eq!(copy.get(&head).unwrap(), model.get(&head).unwrap());
        let end = successor(&head);
        assert_eq!(all(copy.scan(&head, &end)), all(model.scan(&head, &end)));
    }
    let everything = |model: &MemoryState| all(model.scan(&[], &[0xff; 3]));
    for (overlay, model) in frozen {
        assert_eq!(all(overlay.scan_from(&[])), everything(&model));
    }
    drop((state, changes, store));
    assert_eq!(all(overlay(open(&directory)).scan_from(&[])), everything(&model));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn an_overlay_is_a_map(
        cache_bytes in prop_oneof![0..2000u64, 0..20_000u64, Just(1 << 20)],
        steps in vec(step(), 0..640),
    ) {
        check(cache_bytes, steps);
    }
}

/// A store that says that it is slow, and that a flush can overtake in the middle of a read.
struct Slow {
    store: Arc<DiskStore>,
    overtaking: Mutex<Option<Changes>>,
}

impl Slow {
    fn after_reading<T>(&self, found: T) -> T {
        if let Some(changes) = self.overtaking.lock().take() {
            let mut batch = Batch::new();
            changes.add_to(&mut batch);
            self.store.write(batch, false).unwrap();
            changes.written();
        }
        found
    }
}

impl Source for Slow {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, KvError> {
        self.after_reading(self.store.get(key))
    }

    fn scan(&self, from: &[u8], to: &[u8]) -> Scan<'_> {
        Box::new(self.after_reading(all(self.store.scan(from, to))).into_iter().map(Ok))
    }

    fn try_get(&self, key: &[u8]) -> Result<Option<Bytes>, NotAtHand> {
        Ok(self.get(key).unwrap())
    }

    fn try_scan(&self, from: &[u8], to: &[u8]) -> Result<Scan<'static>, NotAtHand> {
        Ok(Box::new(all(self.scan(from, to)).into_iter().map(Ok)))
    }

    fn may_wait(&self) -> bool {
        true
    }
}

#[test]
fn a_fetch_fills_the_cache_unless_a_flush_overtakes_it() {
    let ways: [fn(Miss); 2] =
        [|miss| miss.fetch().unwrap(), |mut miss| assert!(miss.try_fetch().is_err())];
    let keys = [&b"r"[..], b"a row", b"\x80 a row of a run"];
    for (key, fetch) in keys.into_iter().flat_map(|key| ways.map(|way| (key, way))) {
        let directory = TempDir::new().unwrap();
        let slow = Arc::new(Slow { store: open(&directory), overtaking: Mutex::default() });
        let mut state = Overlay::new(slow.clone(), Arc::new(Cache::new(1 << 20)), PREFIX.into());
        let read = |state: &Overlay| {
            state.if_resident(|it| it.get(key).unwrap_or_default().map(Bytes::from))
        };

        let miss = read(&state).unwrap_err();
        state.write(key, Write::Put(b"new"));
        *slow.overtaking.lock() = Some(state.begin_flush(0));
        fetch(miss);
        state.end_flush();

        read(&state).unwrap_err().fetch().unwrap();
        assert_eq!(read(&state).ok(), Some(Some("new".into())));
    }
}

#[test]
fn the_head_of_a_queue_stays_in_memory_unless_a_flush_overtakes_its_fetch() {
    let directory = TempDir::new().unwrap();
    let slow = Arc::new(Slow { store: open(&directory), overtaking: Mutex::default() });
    let mut state = Overlay::new(slow.clone(), Arc::new(Cache::new(0)), PREFIX.into());
    let first = |state: &Overlay| {
        Rehearsal::default()
            .run(state, |it| it.scan_queue(b"q", b"r").next().map(|it| it.unwrap().0))
    };

    let miss = first(&state).unwrap_err();
    state.write(b"q2", Write::Put(b""));
    *slow.overtaking.lock() = Some(state.begin_flush(0));
    miss.fetch().unwrap();
    state.end_flush();
    first(&state).unwrap_err().fetch().unwrap();
    assert_eq!(first(&state).ok(), Some(Some("q2".into())));

    state.write(b"q1", Write::Put(b""));
    *slow.overtaking.lock() = Some(state.begin_flush(1));
    slow.after_reading(());
    state.end_flush();
    assert_eq!(first(&state).ok(), Some(Some("q1".into())));
}

#[test]
fn a_row_can_be_read_without_its_run() {
    let (directory, key) = (TempDir::new().unwrap(), b"\x80 a row of a run");
    let state = Overlay::new(open(&directory), Arc::new(Cache::new(1 << 20)), PREFIX.into());
    assert!(state.get_alone(key).unwrap().is_none() && !state.has_rows(key, 1));
    assert!(state.get(b"\x80 a row of the same").unwrap().is_none() && state.has_rows(key, 1));
}

#[test]
fn one_fetch_brings_all_that_a_read_has_missed() {
    let directory = TempDir::new().unwrap();
    let slow = Arc::new(Slow { store: open(&directory), overtaking: Mutex::default() });
    let state = Overlay::new(slow, Arc::new(Cache::new(1 << 20)), PREFIX.into());
    let read = || state.if_resident(|it| [b"one", b"two"].map(|key| it.get(key).is_ok()));

    read().unwrap_err().fetch().unwrap();
    assert_eq!(read().ok(), Some([true; 2]));
}

#[test]
fn what_was_noted_absent_stays_in_memory_through_a_flush() {
    let directory = TempDir::new().unwrap();
    let store = open(&directory);
    let mut state = Overlay::new(store.clone(), Arc::new(Cache::new(1 << 20)), PREFIX.into());
    let head = [IN_RUN, 0, 0, 0, 0, 0, 0, 0, 1];
    let [written, missing] = [b"a", b"b"].map(|name| [&head[..], name].concat());
    for key in [&head[..], b"row"] {
        state.note_absent(key);
    }
    for key in [&written[..], b"row", b"other"] {
        state.write(key, Write::Insert(b"value"));
    }
    let (changes, mut batch) = (state.begin_flush(1), Batch::new());
    changes.add_to(&mut batch);
    store.write(batch, false).unwrap();
    changes.written();
    state.end_flush();
    let known = [&written[..], &missing, b"row", b"other"]
        .map(|key| state.get_in_memory(key).map(|value| value.is_some()));
    assert_eq!(known, [Some(true), Some(false), Some(true), None]);
}
