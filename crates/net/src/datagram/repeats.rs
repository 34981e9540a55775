//! When a call that has not been answered is sent again.
//!
//! The timeout is TCP's (RFC 6298), with a far lower floor, so a lost packet costs a few round trips. But a crowd that
//! repeated every late call so soon would feed each overload. So early repeats have a budget, which answers refill.

use std::time::Duration;

/// A read that has lost a packet still ends within its bound of 10 ms.
const MIN_TIMEOUT: Duration = Duration::from_millis(5);

/// It takes this many answers to earn an early repeat, so those add at most an eighth to a server's load.
const ANSWERS_PER_REPEAT: u32 = 8;

/// One lost packet may have held this many calls.
const MAX_SAVED_REPEATS: u32 = 12;

/// What a new channel has saved. A guess.
const FIRST_SAVED_REPEATS: u32 = 3;

pub struct RepeatTimer {
    round_trip_us: u32,
    deviation_us: u32,
    saved_answers: u32,
}

impl Default for RepeatTimer {
    fn default() -> RepeatTimer {
        let saved_answers = FIRST_SAVED_REPEATS * ANSWERS_PER_REPEAT;
        RepeatTimer { round_trip_us: 0, deviation_us: 0, saved_answers }
    }
}

impl RepeatTimer {
    /// A call is timed from its first packet, so repeats that were needless lengthen the timeout.
    pub fn handle_answer(&mut self, took: Duration, is_crowded: bool) {
        let took_us = took.min(Duration::from_secs(1)).as_micros() as u32;
        self.deviation_us = (3 * self.deviation_us + self.round_trip_us.abs_diff(took_us)) / 4;
        self.round_trip_us = (7 * self.round_trip_us + took_us) / 8;
        let earned = self.saved_answers + u32::from(!is_crowded);
        self.saved_answers = earned.min(MAX_SAVED_REPEATS * ANSWERS_PER_REPEAT);
    }

    pub fn timeout(&self) -> Duration {
        Duration::from_micros((self.round_trip_us + 4 * self.deviation_us).into()).max(MIN_TIMEOUT)
    }

    pub fn take_early_repeat(&mut self) -> bool {
        let left = self.saved_answers.checked_sub(ANSWERS_PER_REPEAT);
        left.inspect(|&left| self.saved_answers = left).is_some()
    }
}
