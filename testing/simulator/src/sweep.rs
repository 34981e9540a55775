//! Runs many seeds at once, each in a world of its own.

use std::num::NonZero;
use std::ops::{ControlFlow, Range};
use std::sync::mpsc;
use std::thread;

use parking_lot::{Condvar, Mutex};

/// How many seeds are running, and the signal that one has ended. Tests sweep side by side, and share
/// the cores by this, so that one with few seeds leaves none idle.
static RUNNING: Mutex<usize> = Mutex::new(0);
static ENDED: Condvar = Condvar::new();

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
    let seeds = Mutex::new(seeds);
    let run_next = || {
        let _turn = Turn::wait(threads);
        let seed = seeds.lock().next()?;
        Some((seed, run(seed)))
    };
    thread::scope(|scope| {
        let (sender, results) = mpsc::sync_channel(threads);
        for sender in vec![sender; threads] {
            let mut runs = std::iter::from_fn(&run_next);
            scope.spawn(move || runs.try_for_each(|result| sender.send(result).ok()));
        }
        let ended = results.into_iter().try_for_each(|(seed, result)| inspect(seed, result));
        // Threads that still wait for a turn must find nothing left to run.
        *seeds.lock() = 0..0;
        ended.break_value()
    })
}

/// Leave to run one seed.
struct Turn;

impl Turn {
    fn wait(most_at_once: usize) -> Turn {
        let mut running = RUNNING.lock();
        ENDED.wait_while(&mut running, |running| *running >= most_at_once);
        *running += 1;
        Turn
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        *RUNNING.lock() -= 1;
        ENDED.notify_one();
    }
}
