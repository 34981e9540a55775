//! For how long the shard has been up, which is what its history ages by.
//!
//! Cluster time will not do. It goes on while one of several replica sets is down, and that set's time
//! leaps when it meets the others again, perhaps just after it has logged a removal. So the shard's
//! leaders count the time for which they serve, and log it. See journal/counted-time.md.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_protocol::{Time, Timed};
use tidewater_store::{Fault, State};

use crate::table::{Cell, Table};

const UPTIME: Cell<Uptime> = Table::new(b'U');

/// Spread over the history, so many delay its pruning by a percent or two.
const MAX_READINGS: usize = 128;

/// The shard's total uptime at some log times, oldest first.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Uptime(Vec<Timed<Duration>>);

impl Uptime {
    pub(super) fn load(state: &dyn State) -> Result<Uptime, Fault> {
        UPTIME.load(state)
    }

    /// When it was last added to.
    pub fn logged_at(&self) -> Time {
        self.0.last().map_or(Time::ZERO, |last| last.time)
    }

    /// The latest time since which the shard is known to have been up for `age` in all.
    pub fn ago(&self, age: Duration) -> Time {
        let total = self.total();
        let reading = self.0.iter().rfind(|reading| total - reading.value >= age);
        reading.map_or(Time::ZERO, |reading| reading.time)
    }

    /// Takes in what a leader has `counted` since the last reading.
    pub(super) fn add(
        &mut self,
        state: &mut dyn State,
        now: Time,
        counted: Duration,
        history_begins: Time,
    ) {
        self.push(Timed { time: now, value: self.total().saturating_add(counted) }, history_begins);
        UPTIME.put(state, &(), self);
    }

    /// To forget a reading only makes [`Uptime::ago`] earlier, which is safe.
    fn push(&mut self, reading: Timed<Duration>, history_begins: Time) {
        self.0.retain(|reading| reading.time >= history_begins);
        self.0.push(reading);
        let gap_without = |&at: &usize| self.0[at + 1].value - self.0[at - 1].value;
        if self.0.len() > MAX_READINGS
            && let Some(least_missed) = (1..MAX_READINGS).min_by_key(gap_without)
        {
            self.0.remove(least_missed);
        }
    }

    fn total(&self) -> Duration {
        self.0.last().map_or(Duration::ZERO, |last| last.value)
    }
}

pin_tables!(UPTIME);

#[test]
fn a_days_retention_ends_a_little_late_and_never_early() {
    let (day, mut uptime, mut begins) = (Duration::from_hours(24), Uptime::default(), Time::ZERO);
    for value in (0..10 * 24 * 60).map(Duration::from_mins) {
        let time = Time::ZERO + value;
        uptime.push(Timed { time, value }, begins);
        assert!(uptime.0.len() <= MAX_READINGS);
        begins = begins.max(uptime.ago(day));
        assert!((value.min(day)..day + day / 32).contains(&time.since(begins)), "at {time:?}");
    }
}
