//! Leaving other mounts a chance at an exclusive lock.
//!
//! The primary keeps no queue. Another mount's waiter asks a few times a second, while one on this mount is woken by the
//! unlock and asks at once. So two busy processes here could pass a lock between them for ever.

use std::time::{Duration, Instant};

/// For how long a mount passes a lock on before it leaves a gap. A guess, which costs a busy lock a tenth of its time.
const LONGEST_RUN: Duration = Duration::from_secs(4);

/// The longest pause of a waiter, and a round trip from the furthest region.
const GAP: Duration = Duration::from_millis(400);

/// The time for which this mount has had a file's exclusive lease, with no gap.
#[derive(Default)]
pub struct Run {
    began: Option<Instant>,
    /// Nothing while it has the lease.
    given_back: Option<Instant>,
}

impl Run {
    pub fn note_taken(&mut self) {
        if self.given_back.take().is_none_or(|it| it.elapsed() >= GAP) {
            self.began = Some(Instant::now());
        }
    }

    pub fn note_given_back(&mut self) {
        self.given_back = Some(Instant::now());
    }

    /// Whether a call that can wait should not ask for the lease yet.
    pub fn is_in_gap(&self) -> bool {
        let Some((began, ended)) = self.began.zip(self.given_back) else { return false };
        ended - began >= LONGEST_RUN && ended.elapsed() < GAP
    }
}
