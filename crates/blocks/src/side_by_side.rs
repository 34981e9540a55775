//! Coding one long span on a few cores.
//!
//! A client has a fixed number of bytes on their way, so its rate is that over the time that a span takes, and coding on
//! one core is much of that time. See journal/the-byte-path.md.

use std::num::NonZeroUsize;
use std::sync::LazyLock;
use std::thread::{self, Builder};

use parking_lot::Mutex;

/// A thread gets at least so many bytes, beside which starting it costs little.
const BYTES_FOR_A_THREAD: usize = 4 << 20;

/// With this many, sending a span takes longer than coding it.
const MAX_THREADS: usize = 4;

/// Does `work` on each of `items`, which have so many `bytes` in all, and returns the results in order.
pub(crate) fn map<T, R: Send>(
    bytes: usize,
    items: impl Iterator<Item = T> + Send,
    work: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    static CORES: LazyLock<usize> =
        LazyLock::new(|| thread::available_parallelism().map_or(1, NonZeroUsize::get));
    if bytes < 2 * BYTES_FOR_A_THREAD {
        return items.map(work).collect();
    }
    let (items, results) = (Mutex::new(items.enumerate()), Mutex::new(Vec::new()));
    let next = || items.lock().next();
    let take_part = || {
        while let Some((number, item)) = next() {
            let result = work(item);
            results.lock().push((number, result));
        }
    };
    thread::scope(|scope| {
        for _ in 1..(bytes / BYTES_FOR_A_THREAD).min(MAX_THREADS).min(*CORES) {
            // If no thread can be started, the others do its part.
            _ = Builder::new().name("coding".into()).spawn_scoped(scope, take_part);
        }
        take_part();
    });
    let mut results = results.into_inner();
    results.sort_unstable_by_key(|&(number, _)| number);
    results.into_iter().map(|(_, result)| result).collect()
}
