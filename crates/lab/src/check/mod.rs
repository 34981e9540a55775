//! Checkers of histories. Each starts from an empty tree, and needs every call that was made.
//!
//! A refused write is left out of what the checkers explain. So if it is ever seen, they fail.

mod order;
mod search;

use std::fmt;
use std::time::Duration;

use tidewater_protocol::{RegionId, Time};

pub use self::order::{closed_is_visible, never_back_in_time};
use self::search::Search;
use crate::history::{Answer, Outcome, Record};

/// What is wrong with a history, in words.
#[derive(Clone, PartialEq, Eq)]
pub struct Violation(pub String);

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl fmt::Debug for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// Runs every checker.
pub fn all(history: &[Record]) -> Result<(), Violation> {
    never_back_in_time(history)?;
    closed_is_visible(history)?;
    one_timeline(history)?;
    linearizable(history)
}

/// Every write, and every answer in the primary region, took effect at one instant during its call.
///
/// A listing counts as one read of each name here. That it is a snapshot is for [`one_timeline`].
pub fn linearizable(history: &[Record]) -> Result<(), Violation> {
    let mut search = Search::default();
    for record in history {
        // A call that begins at the instant when another ends comes after it.
        let tick = |instant: Duration| 2 * instant.as_nanos() as i64;
        let began = tick(record.began) + 1;
        let ended = tick(record.ended).max(began);
        match record.result() {
            None if record.outcome == Outcome::Unknown => search.perhaps_after(began, record),
            None => {}
            // Other regions may lag, and a no can come from their own copy of the tree.
            Some(_) if record.region != RegionId::PRIMARY && !record.is_applied() => {}
            Some(Ok(Answer::Listing(_))) => search.name_by_name(began, ended, record),
            Some(_) => search.between(began, ended, record),
        }
    }
    search.run().map_err(|why| Violation(format!("not linearizable: {why}")))
}

/// Replaying the writes in the order of their log times explains every answer in every region, as
/// of that answer's log time. So each listing is one cut through the tree, with each file once.
pub fn one_timeline(history: &[Record]) -> Result<(), Violation> {
    let mut times: Vec<Time> = history.iter().filter_map(Record::time).collect();
    times.sort_unstable();
    let tick = |time: Time| 2 * times.partition_point(|&other| other < time) as i64;
    let mut search = Search::default();
    for record in history {
        match record.outcome {
            // Whatever only looks sees the writes that have its own time.
            Outcome::Answered(time, _) => {
                let at = tick(time) + i64::from(!record.is_applied());
                search.between(at, at, record);
            }
            Outcome::Unknown => search.perhaps_after(tick(seen_before(history, record)), record),
            Outcome::Refused | Outcome::RetryLater => {}
        }
    }
    search.run().map_err(|why| Violation(format!("no timeline fits: {why}")))
}

/// The highest time that the client of `record` had seen when it made that call.
fn seen_before(history: &[Record], record: &Record) -> Time {
    let before = |other: &&Record| other.client == record.client && other.ended <= record.began;
    history.iter().filter(before).filter_map(Record::time).max().unwrap_or(Time::ZERO)
}
