//! Runs many seeds at once, each in a world of its own.

use std::num::NonZero;
use std::ops::{ControlFlow, Range};
use std::sync::mpsc;
use std::thread;

use parking_lot::Mutex;

/// Each sweep fills the machine, so tests that run side by side take turns at it.
static TURN: Mutex<()> = Mutex::new(());

/// How many cores this process may use.
pub fn cores() -> usize {
    thread::available_parallelism().map_or(1, NonZero::get)
}

/// Calls `run` for each seed on that many threads, and shows `inspect` the results as they come,
/// until it breaks off.
pub fn sweep<R: Send, B>(
    seeds: Range<u64>,
    threads: usize,
    run: impl Fn(u64) -> R + Sync,
    mut inspect: impl FnMut(u64, R) -> ControlFlow<B>,
) -> Option<B> {
    let _turn = TURN.lock();
    let seeds = Mutex::new(seeds);
    let next = || seeds.lock().next();
    thread::scope(|scope| {
        let (sender, results) = mpsc::sync_channel(threads);
        for sender in vec![sender; threads] {
            let mut runs = std::iter::from_fn(&next).map(|seed| (seed, run(seed)));
            scope.spawn(move || runs.try_for_each(|result| sender.send(result).ok()));
        }
        results.into_iter().try_for_each(|(seed, result)| inspect(seed, result)).break_value()
    })
}
