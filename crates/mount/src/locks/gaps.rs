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
    given_back: Option<Instant>,
    /// When the last run that was too long ended. Calls that cannot wait begin the next, and do not prolong the gap.
    gap_began: Option<Instant>,
}

impl Run {
    pub fn note_taken(&mut self) {
        if self.began.is_none() || self.given_back.is_none_or(|it| it.elapsed() >= GAP) {
            self.began = Some(Instant::now());
        }
    }

    pub fn note_given_back(&mut self) {
        self.given_back = Some(Instant::now());
        if self.began.take_if(|it| it.elapsed() >= LONGEST_RUN).is_some() {
            self.gap_began = self.given_back;
        }
    }

    /// Whether a call that can wait should not ask for the lease yet.
    pub fn is_in_gap(&self) -> bool {
        self.gap_began.is_some_and(|it| it.elapsed() < GAP)
    }
}
