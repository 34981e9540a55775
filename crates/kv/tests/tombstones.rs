//! A scan of a run steps over no deleted row twice, however wide the run is or was.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_kv::{Batch, Cache, IN_RUN, KvError, Overlay, Scan, Source, State, Write, successor};

const HEAD: [u8; 9] = [IN_RUN; 9];
const PAGE_ROWS: usize = 1000;

/// A store that never compacts, and counts the tombstones that its scans meet.
#[derive(Default)]
struct Uncompacted {
    rows: Mutex<BTreeMap<Bytes, Option<Bytes>>>,
    met: AtomicUsize,
}

impl Source for Uncompacted {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, KvError> {
        Ok(self.rows.lock().get(key).cloned().flatten())
    }

    fn scan(&self, from: &[u8], to: &[u8]) -> Scan<'_> {
        let keys = Bytes::copy_from_slice(from)..Bytes::copy_from_slice(to);
        let rows: Vec<_> =
            self.rows.lock().range(keys).map(|(k, v)| (k.clone(), v.clone())).collect();
        Box::new(rows.into_iter().filter_map(|(key, value)| {
            self.met.fetch_add(value.is_none().into(), Relaxed);
            Some(Ok((key, value?)))
        }))
    }
}

/// Keeps `live` rows in a run while 500 come and go in each round, and reads the first page after each.
fn check(live: u32, name: fn(u32) -> u32) {
    let store = Arc::new(Uncompacted::default());
    let mut state = Overlay::new(store.clone(), Arc::new(Cache::new(4 << 30)), "prefix".into());
    let key = |number| [&HEAD[..], &name(number).to_be_bytes()].concat();
    (0..live).for_each(|number| state.write(&key(number), Write::Put(&[0; 100])));
    for round in 0..40 {
        let oldest = round * 500;
        for number in oldest..oldest + 500 {
            state.write(&key(number + live), Write::Put(&[0; 100]));
            state.write(&key(number), Write::Delete);
        }
        let (changes, mut batch) = (state.begin_flush(0), Batch::new());
        changes.add_to(&mut batch);
        store.rows.lock().extend(batch);
        changes.written();
        state.end_flush();

        let mut expected: Vec<_> = (oldest + 500..oldest + 500 + live).map(key).collect();
        expected.sort();
        let page = state.scan(&HEAD, &successor(&HEAD)).take(PAGE_ROWS).map(|row| row.unwrap().0);
        assert!(page.eq(expected.into_iter().take(PAGE_ROWS)));
        assert!(state.has_rows(&HEAD, PAGE_ROWS));
        assert!(store.met.load(Relaxed) <= oldest as usize + 500);
    }
}

#[test]
fn rows_that_go_in_the_order_of_their_keys_are_stepped_over_once() {
    [0, 10, 10_000].into_iter().for_each(|live| check(live, |number| number));
}

#[test]
fn so_are_rows_with_scattered_keys() {
    [0, 10, 10_000].into_iter().for_each(|live| check(live, u32::reverse_bits));
}
