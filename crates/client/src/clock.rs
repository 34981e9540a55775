//! What a client knows of cluster time and the date. Its own wall clock plays no part.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_protocol::node::ClockReading;
use tidewater_protocol::{DateOffset, Time};
use tokio::time::Instant;

pub(crate) struct Clock {
    seen: AtomicU64,
    tide_mark: AtomicU64,
    reading: Mutex<Reading>,
}

/// A node's clock, read at some moment between `asked` and `heard`.
#[derive(Clone, Copy)]
pub(crate) struct Reading {
    pub node: ClockReading,
    pub asked: Instant,
    pub heard: Instant,
}

impl Clock {
    pub fn new(reading: Reading) -> Clock {
        Clock {
            seen: AtomicU64::new(0),
            tide_mark: AtomicU64::new(0),
            reading: Mutex::new(reading),
        }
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

    pub fn tide_mark(&self) -> Time {
        Time(self.tide_mark.load(Ordering::Relaxed))
    }

    pub fn saw_tide_mark(&self, mark: Time) {
        self.tide_mark.fetch_max(mark.0, Ordering::Relaxed);
    }

    pub fn set(&self, reading: Reading) {
        *self.reading.lock() = reading;
    }

    /// Cluster time by dead reckoning from the last reading.
    pub fn now(&self) -> Time {
        let mut reading = self.reading.lock();
        let reckoned = reading.node.time + reading.node.stopped_for + reading.heard.elapsed();
        // An answer from the future shows that the node which was asked was behind.
        let behind = self.seen().since(reckoned);
        reading.node.time = reading.node.time + behind;
        reckoned + behind
    }

    /// Whether the node that was last asked could not hear most voters.
    pub fn is_stopped(&self) -> bool {
        !self.reading.lock().node.stopped_for.is_zero()
    }

    pub fn offset(&self) -> DateOffset {
        self.reading.lock().node.offset
    }

    /// For how long the reckoning may have drifted, here or on the node.
    pub fn age(&self) -> Duration {
        let reading = self.reading.lock();
        reading.asked.elapsed().saturating_add(reading.node.stopped_for)
    }
}
