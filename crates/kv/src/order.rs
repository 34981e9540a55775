//! The order of the keys of a layer.
//!
//! Keys are added far more often than they are scanned. So a new one goes on the end of an unsorted list, which is
//! merged into a sorted array only once it is long, or a scan has had to go through it. In a B-tree, each key would cost
//! a walk through nodes that are cold in the processor's cache.

use std::cmp::Ordering;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use crate::records::{RecordId, Records};

/// After a scan the list may hold this many, or the square root of all, which balances merging against scanning.
const MIN_UNSORTED: usize = 32;

/// It never holds more. A guess: a scan passes over so many in about the time that it takes to read a row from the store.
const MAX_UNSORTED: usize = 1024;

#[derive(Default)]
pub struct Order {
    sorted: Vec<Key>,
    unsorted: Vec<Key>,
    /// Since the last merge.
    was_scanned: AtomicBool,
}

impl Clone for Order {
    fn clone(&self) -> Order {
        Order { sorted: self.sorted.clone(), unsorted: self.unsorted.clone(), ..Order::default() }
    }
}

/// With its first bytes at hand, most comparisons need not look at the record. In a busy directory the first nine are the
/// same for all, and names begin alike.
#[derive(Clone, Copy)]
struct Key {
    prefix: Prefix,
    record: RecordId,
}

/// With a record it fills half a cache line.
type Prefix = [u32; 7];

fn prefix_of(key: &[u8]) -> Prefix {
    let mut bytes = [0; size_of::<Prefix>()];
    let length = key.len().min(bytes.len());
    bytes[..length].copy_from_slice(&key[..length]);
    std::array::from_fn(|at| u32::from_be_bytes(bytes.as_chunks().0[at]))
}

/// Like [`slice::partition_point`], by steps that double from the end. So it keeps to memory that a merge moves anyway.
fn partition_point_from_end(keys: &[Key], is_before: impl Fn(&Key) -> bool) -> usize {
    let (mut end, mut step) = (keys.len(), 1);
    while step <= end && !is_before(&keys[end - step]) {
        (end, step) = (end - step, 2 * step);
    }
    let start = (end + 1).saturating_sub(step);
    start + keys[start..end].partition_point(is_before)
}

impl Key {
    fn compare(&self, records: &Records, other: &Key) -> Ordering {
        let whole = || records.key(self.record).cmp(records.key(other.record));
        self.prefix.cmp(&other.prefix).then_with(whole)
    }

    /// The test of whether a key comes before `bound`.
    fn before(records: &Records, bound: &[u8]) -> impl Fn(&Key) -> bool {
        let prefix = prefix_of(bound);
        move |key| key.prefix.cmp(&prefix).then_with(|| records.key(key.record).cmp(bound)).is_lt()
    }
}

impl Order {
    pub fn len(&self) -> usize {
        self.sorted.len() + self.unsorted.len()
    }

    /// Starts to load the place of the next few keys into the processor's cache.
    pub fn prefetch_end(&self) {
        tidewater_buffers::prefetch_address(self.unsorted.as_ptr_range().end.cast::<[Key; 4]>());
    }

    /// `record` has `key`.
    pub fn add(&mut self, records: &Records, key: &[u8], record: RecordId) {
        self.unsorted.push(Key { prefix: prefix_of(key), record });
        let length = self.unsorted.len();
        if length >= MAX_UNSORTED
            || (*self.was_scanned.get_mut()
                && length >= MIN_UNSORTED.max(self.sorted.len().isqrt()))
        {
            self.merge(records);
        }
    }

    pub fn retain(&mut self, is_kept: impl Fn(RecordId) -> bool) {
        self.sorted.retain(|key| is_kept(key.record));
        self.unsorted.retain(|key| is_kept(key.record));
    }

    /// The keys from `from` up to `to`, or to the last.
    pub fn range<'a>(
        &'a self,
        records: &'a Records,
        from: &[u8],
        to: Option<&[u8]>,
    ) -> impl Iterator<Item = RecordId> + use<'a> {
        // Looking first keeps the cache line shared among readers.
        if !self.was_scanned.load(Relaxed) {
            self.was_scanned.store(true, Relaxed);
        }
        let is_early = Key::before(records, from);
        let is_before_end = to.map(|to| Key::before(records, to));
        let is_in_time = |key: &Key| is_before_end.as_ref().is_none_or(|is_before| is_before(key));
        let sorted = &self.sorted[self.sorted.partition_point(&is_early)..];
        let mut sorted = match sorted.first().is_some_and(is_in_time) {
            true => &sorted[..sorted.partition_point(is_in_time)],
            false => &[],
        };
        let others = self.unsorted.iter().filter(|key| !is_early(key) && is_in_time(key));
        let mut others: Vec<_> = others.copied().collect();
        others.sort_unstable_by(|a, b| b.compare(records, a));
        std::iter::from_fn(move || {
            let is_first = |other: &mut Key| {
                sorted.first().is_none_or(|it| other.compare(records, it).is_lt())
            };
            let next = others.pop_if(is_first).or_else(|| sorted.split_off_first().copied());
            next.map(|key| key.record)
        })
    }

    /// Works from the highest key down, so that each old one moves only once.
    fn merge(&mut self, records: &Records) {
        *self.was_scanned.get_mut() = false;
        self.unsorted.sort_unstable_by(|a, b| a.compare(records, b));
        let mut unmoved = self.sorted.len();
        self.sorted.extend_from_slice(&self.unsorted);
        while let Some(key) = self.unsorted.pop() {
            let at = partition_point_from_end(&self.sorted[..unmoved], |it| {
                it.compare(records, &key).is_lt()
            });
            let place = at + self.unsorted.len();
            self.sorted.copy_within(at..unmoved, place + 1);
            (self.sorted[place], unmoved) = (key, at);
        }
    }
}
