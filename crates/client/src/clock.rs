//! What a client knows of cluster time. Its own wall clock plays no part.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_protocol::Time;
use tokio::time::Instant;

pub(crate) struct Clock {
    seen: AtomicU64,
    reading: Mutex<Reading>,
}

/// A node's clock, read at some moment between `asked` and `heard`.
#[derive(Clone, Copy)]
pub(crate) struct Reading {
    pub time: Time,
    pub asked: Instant,
    pub heard: Instant,
}

impl Clock {
    pub fn new(reading: Reading) -> Clock {
        Clock { seen: AtomicU64::new(0), reading: Mutex::new(reading) }
    }

    /// The highest time in any answer.
    pub fn seen(&self) -> Time {
        Time(self.seen.load(Ordering::Acquire))
    }

    pub fn saw(&self, time: Time) {
        // Most answers bring nothing new, and then threads need not take turns at writing.
        if time > self.seen() {
            self.seen.fetch_max(time.0, Ordering::AcqRel);
        }
    }

    pub fn set(&self, reading: Reading) {
        *self.reading.lock() = reading;
    }

    /// Cluster time by dead reckoning from the last reading.
    pub fn now(&self) -> Time {
        let mut reading = self.reading.lock();
        let reckoned = reading.time + reading.heard.elapsed();
        // An answer from the future shows that the cluster's clocks have jumped ahead.
        let behind = self.seen().since(reckoned);
        reading.time = reading.time + behind;
        reckoned + behind
    }

    /// For how long the reckoning may have drifted.
    pub fn age(&self) -> Duration {
        self.reading.lock().asked.elapsed()
    }
}
