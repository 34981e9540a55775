//! What a client knows of cluster time and the date. Its own wall clock plays no part.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_protocol::node::ClockReading;
use tidewater_protocol::{DateOffset, Time};
use tokio::time::Instant;

/// What `seen_anew` is while there is no [`Recount`]. No time is later.
const NOT_COUNTED: u64 = u64::MAX;

pub(crate) struct Clock {
    seen: AtomicU64,
    /// The highest time in the answers since a [`Recount`] began.
    seen_anew: AtomicU64,
    tide_mark: AtomicU64,
    reading: Mutex<Reading>,
    /// The last reading of a clock that was running, or else the first.
    running: Mutex<Reading>,
}

/// A node's clock, read at some moment between `asked` and `heard`.
#[derive(Clone, Copy)]
pub(crate) struct Reading {
    pub node: ClockReading,
    pub asked: Instant,
    pub heard: Instant,
}

/// Keeps apart the times that are seen from now on, so that the earlier ones can be forgotten.
pub(crate) struct Recount<'a>(&'a Clock);

impl Recount<'_> {
    /// Replaces the earlier times with `newest`, which was asked for after the recount began.
    pub fn finish(self, newest: Time) {
        let Clock { seen, seen_anew, reading, running, .. } = self.0;
        let mut reading = reading.lock();
        seen.store(newest.0.max(seen_anew.load(SeqCst)), SeqCst);
        // An answer that came just before that found `seen` too high to raise.
        seen.fetch_max(seen_anew.load(SeqCst), SeqCst);
        (reading.node.time, reading.node.stopped_for) = (newest, Duration::ZERO);
        reading.heard = Instant::now();
        *running.lock() = *reading;
    }
}

impl Drop for Recount<'_> {
    fn drop(&mut self) {
        self.0.seen_anew.store(NOT_COUNTED, SeqCst);
    }
}

impl Clock {
    pub fn new(reading: Reading) -> Clock {
        Clock {
            seen: AtomicU64::new(0),
            seen_anew: AtomicU64::new(NOT_COUNTED),
            tide_mark: AtomicU64::new(0),
            reading: Mutex::new(reading),
            running: Mutex::new(reading),
        }
    }

    /// The highest time in any answer.
    pub fn seen(&self) -> Time {
        Time(self.seen.load(Ordering::Acquire))
    }

    pub fn saw(&self, time: Time) {
        // Most answers bring nothing new, and then threads need not take turns at writing.
        for highest in [&self.seen_anew, &self.seen] {
            if time.0 > highest.load(SeqCst) {
                highest.fetch_max(time.0, SeqCst);
            }
        }
    }

    /// Begins a recount, unless one is under way.
    pub fn recount(&self) -> Option<Recount<'_>> {
        self.seen_anew.compare_exchange(NOT_COUNTED, 0, SeqCst, SeqCst).ok().map(|_| Recount(self))
    }

    pub fn tide_mark(&self) -> Time {
        Time(self.tide_mark.load(Ordering::Relaxed))
    }

    /// Not the highest is kept but the last, since a restore of the primary takes the mark back.
    pub fn saw_tide_mark(&self, mark: Time) {
        if mark > Time::ZERO {
            self.tide_mark.store(mark.0, Ordering::Relaxed);
        }
    }

    pub fn set(&self, reading: Reading) {
        *self.reading.lock() = reading;
        if reading.node.stopped_for.is_zero() {
            *self.running.lock() = reading;
        }
    }

    /// Cluster time if it has never stood still since a node was last seen to follow it. A node that has stopped
    /// forgets for how long whenever it hears of a later time, so [`Clock::now`] can be behind that.
    pub fn uninterrupted(&self) -> Time {
        let Reading { node, heard, .. } = *self.running.lock();
        self.now().max(node.time + heard.elapsed())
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
