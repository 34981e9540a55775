//! Postdating: promising the shards that a transaction will not commit before its votes are likely to be in.
//!
//! An intent holds back safe time, and with it the answer to every later write from another region. But
//! it need do so only from the earliest time at which it can commit. So the driver names such a time in the
//! prepare, the vote repeats it, and the decision comes after it like after any vote.
//!
//! Nothing rests on the forecast being right. One that is too early holds the tide mark for longer, and one
//! that is too late makes its transaction wait, since a decision ahead of the clock would drag all clocks along.

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_protocol::Time;

/// The forecast goes by this many of the latest votings at most, and is not made from fewer than this.
const MAX_VOTINGS: usize = 32;
const MIN_VOTINGS: usize = 4;

/// A voting says nothing of how things are this much later.
const MAX_AGE: Duration = Duration::from_millis(500);

/// A shorter promise would gain less than it costs to wait for a timer.
const MIN_LEAD: Duration = Duration::from_millis(2);

/// The longest that a transaction waits for a forecast that was too late.
const MAX_LEAD: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
pub struct PrepareLatency {
    /// When each ended, and how long it took.
    votings: VecDeque<(Time, Duration)>,
}

impl PrepareLatency {
    /// Notes that a transaction's votes were all in at `now`.
    pub fn note(&mut self, began: Time, now: Time) {
        if self.votings.len() == MAX_VOTINGS {
            self.votings.pop_front();
        }
        self.votings.push_back((now, now.since(began).min(MAX_LEAD)));
    }

    /// When half of the votings that begin `now` will be over, if that is known and worth telling.
    pub fn end_of_voting(&self, now: Time) -> Option<Time> {
        let recent = self.votings.iter().filter(|(ended, _)| now.since(*ended) < MAX_AGE);
        let mut lengths: Vec<_> = recent.map(|(_, length)| *length).collect();
        let middle = lengths.len() / 2;
        let lead =
            (lengths.len() >= MIN_VOTINGS).then(|| *lengths.select_nth_unstable(middle).1)?;
        (lead >= MIN_LEAD).then(|| now + lead)
    }
}
