//! Prefetching what some work used the last time.
//!
//! Work that follows pointers through cold memory waits for each in turn, and no address is known before the last has come.
//! But the same client, or the same directory, leads to the same places each time. So the work says what it [`touch`]es,
//! and next time all of that is fetched at once. Addresses are only ever prefetched, so one that is out of date does no harm.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use crate::prefetch::{CACHE_LINE_BYTES, prefetch_line};

const MAX_PLACES: usize = 32;

thread_local! {
    /// What has been touched so far. While nothing is recorded it counts as full.
    static TOUCHED: (Cell<usize>, [Cell<usize>; MAX_PLACES]) =
        const { (Cell::new(MAX_PLACES), [const { Cell::new(0) }; MAX_PLACES]) };
}

/// Up to `N` places in memory. Each is the address of a cache line, with a count of lines in its low bits.
pub struct Footprint<const N: usize>([AtomicUsize; N]);

/// Prefetches up to 4 KB of `value`, and adds that to the footprint that this thread is recording, if any.
#[inline]
pub fn touch<T: ?Sized>(value: &T) -> &T {
    note(std::ptr::from_ref(value).addr(), size_of_val(value));
    value
}

/// The same for a shared value, with the counts of references that lie before it.
#[inline]
pub fn touch_shared<T: ?Sized>(value: &Arc<T>) {
    const COUNTS_BYTES: usize = 2 * size_of::<usize>();
    note(Arc::as_ptr(value).addr() - COUNTS_BYTES, COUNTS_BYTES + size_of_val(&**value));
}

fn note(address: usize, bytes: usize) {
    let offset = address % CACHE_LINE_BYTES;
    let place =
        address - offset + (offset + bytes).div_ceil(CACHE_LINE_BYTES).min(CACHE_LINE_BYTES - 1);
    prefetch_place(place);
    TOUCHED.with(|(len, places)| {
        if len.get() < MAX_PLACES && places[..len.get()].iter().all(|it| it.get() != place) {
            places[len.replace(len.get() + 1)].set(place);
        }
    });
}

fn prefetch_place(place: usize) {
    let lines = (0..place % CACHE_LINE_BYTES).map(|line| place + line * CACHE_LINE_BYTES);
    lines.for_each(|address| prefetch_line(std::ptr::without_provenance(address)));
}

impl<const N: usize> Default for Footprint<N> {
    fn default() -> Self {
        Footprint([const { AtomicUsize::new(0) }; N])
    }
}

impl<const N: usize> Clone for Footprint<N> {
    fn clone(&self) -> Self {
        Footprint(self.0.each_ref().map(|place| place.load(Relaxed).into()))
    }
}

impl<const N: usize> Footprint<N> {
    /// Starts to load all its places.
    pub fn prefetch(&self) {
        self.0.iter().for_each(|place| prefetch_place(place.load(Relaxed)));
    }

    /// Does `work`, and becomes the first places that it has touched, if its result `is_typical`.
    pub fn record<R>(&self, work: impl FnOnce() -> R, is_typical: impl FnOnce(&R) -> bool) -> R {
        TOUCHED.with(|(len, _)| len.set(0));
        let result = work();
        TOUCHED.with(|(len, places)| {
            let touched = places[..len.replace(MAX_PLACES)].iter().map(Cell::get);
            if is_typical(&result) {
                // Mostly nothing has changed, and then threads go on sharing the lines.
                let pairs = self.0.iter().zip(touched.chain(std::iter::repeat(0)));
                let changed = pairs.filter(|(old, new)| old.load(Relaxed) != *new);
                changed.for_each(|(old, new)| old.store(new, Relaxed));
            }
        });
        result
    }
}

#[test]
fn a_footprint_is_the_first_places_of_the_last_typical_work() {
    #[repr(align(64))]
    struct Lines([u8; 8192]);
    let (Lines(bytes), footprint) = (&Lines([0; 8192]), Footprint::<2>::default());
    let start = bytes.as_ptr().addr();
    let after = |ranges: &[(usize, usize)], is_typical| {
        let work = || ranges.iter().for_each(|&(from, to)| _ = touch(&bytes[from..to]));
        footprint.record(work, |()| is_typical);
        touch(&bytes[999]);
        footprint.0.each_ref().map(|place| place.load(Relaxed))
    };
    assert_eq!(
        after(&[(60, 70), (60, 70), (64, 8192), (0, 1)], true),
        [start + 2, start + 64 + 63]
    );
    assert_eq!(after(&[(0, 64)], true), [start + 1, 0]);
    assert_eq!(after(&[(500, 501)], false), [start + 1, 0]);
}
