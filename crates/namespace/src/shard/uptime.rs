//! For how long the shard has been up, which is what its history ages by.
//!
//! Cluster time will not do. It goes on while one of several replica sets is down, and that set's time
//! jumps when it meets the others again, perhaps just after it has logged a removal. So the shard's
//! leaders count the time for which they serve, and log it. See journal/counted-time.md.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_kv::{KvError, State};
use tidewater_protocol::Time;

use crate::table::{Cell, Table};

const UPTIME: Cell<Uptime> = Table::new(b'U');

/// Spread over the history, so many delay its pruning after an outage by a percent or two.
const MAX_READINGS: usize = 128;

/// The shard's total uptime at some log times, oldest first.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Uptime(Vec<Reading>);

#[derive(Debug, Default, Clone, Copy, Serialize, Deserialize)]
struct Reading {
    at: Moment,
    total: Duration,
}

/// A log time, and how far the other regions had got by then.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moment {
    /// The log time.
    pub time: Time,
    /// The lowest tide mark.
    pub shown: Time,
}

impl Moment {
    fn lag(self) -> Duration {
        self.time.since(self.shown)
    }
}

impl Uptime {
    pub(super) fn load(state: &dyn State) -> Result<Uptime, KvError> {
        UPTIME.load(state)
    }

    /// When it was last added to.
    pub fn logged_at(&self) -> Time {
        self.last().at.time
    }

    /// The latest moment since which the shard is known to have been up for `age` in all.
    pub fn ago(&self, age: Duration) -> Moment {
        let Some(wanted) = self.last().total.checked_sub(age) else { return Moment::default() };
        let (earlier, later) = self.0.split_at(self.0.partition_point(|it| it.total <= wanted));
        let before = earlier.last().copied().unwrap_or_default();
        let Some(after) = later.first() else { return before.at };
        // Uptime runs no faster than log time, so any outage between the two is taken to come last.
        let time = after.at.time.min(before.at.time + (wanted - before.total));
        Moment { time, shown: before.at.shown.max(time - before.at.lag().max(after.at.lag())) }
    }

    /// Takes in what a leader has `counted` since the last reading.
    pub(super) fn add(
        &mut self,
        state: &mut dyn State,
        now: Moment,
        counted: Duration,
        history_begins: Time,
    ) {
        self.push(now, counted, history_begins);
        UPTIME.put(state, &(), self);
    }

    /// To forget a reading only makes the time that [`Uptime::ago`] gives earlier, which is safe.
    pub(super) fn push(&mut self, now: Moment, counted: Duration, history_begins: Time) {
        let last = self.last();
        let at = Moment { shown: now.shown.max(last.at.shown), ..now };
        let pruned = self.0.partition_point(|it| it.at.time < history_begins);
        self.0.drain(..pruned.saturating_sub(1));
        self.0.push(Reading { at, total: last.total.saturating_add(counted) });
        let gap_without = |&at: &usize| self.0[at + 1].total - self.0[at - 1].total;
        if self.0.len() > MAX_READINGS
            && let Some(least_missed) = (1..MAX_READINGS).min_by_key(gap_without)
        {
            self.0.remove(least_missed);
        }
    }

    fn last(&self) -> Reading {
        self.0.last().copied().unwrap_or_default()
    }
}

pin_tables!(UPTIME);

#[test]
fn a_days_retention_ends_a_little_late_after_an_outage_and_never_early() {
    let (day, minute) = (Duration::from_hours(24), Duration::from_mins(1));
    let (mut uptime, mut times, mut begins) = (Uptime::default(), vec![Time::ZERO], Time::ZERO);
    for count in 1..10 * 24 * 60 {
        let time = times[count - 1] + if count % 2000 == 0 { day } else { minute };
        times.push(time);
        uptime.push(Moment { time, shown: time }, minute, begins);
        assert!(uptime.0.len() <= MAX_READINGS);
        begins = uptime.ago(day).shown;
        let [earliest, latest] = [25, 24].map(|hours| times[count.saturating_sub(hours * 60)]);
        assert!((earliest..=latest).contains(&begins), "at {time:?}");
    }
}
