//! The offsets by which the cluster has dated its times, so that the past can be read by date.

use std::cmp::Reverse;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::codec::{Added, Since};
use crate::{Date, DateOffset, Time, call};

/// Asks a replica of the registry for the calendar. A replica that may lack an era says that it is behind.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetCalendar {
    /// The date whose time is wanted, if any.
    pub date: Option<Date>,
}
call!(GetCalendar => Calendar);

/// Cluster time, divided into eras. An outage or a jump of most wall clocks begins a new one.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Calendar(Vec<Era>);

/// A stretch of cluster time in which one offset gives the dates. It lasts until the next begins.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Era {
    /// When the era before was last seen to be right.
    pub from: Time,
    /// When that was seen to be wrong. Times between the two may have been dated by either.
    pub noticed: Time,
    /// What gives its dates.
    pub offset: DateOffset,
    /// Whether it stands for several eras, so that its dates cannot be told apart.
    #[serde(default, with = "Added::<980>")]
    pub merged: Option<Since<3, ()>>,
}

impl Calendar {
    /// No more eras are kept. A guess: it keeps a calendar within 16 KiB, and covers a month of
    /// wall clocks that drift by 3 seconds a day.
    pub const MAX_ERAS: usize = 1024;

    /// Makes room for one more era, unless the oldest ended before `needed_from` and so may be forgotten. It merges
    /// the two neighbours whose dates are the fewest to lose.
    pub fn make_room(&mut self, needed_from: Time, mark: Since<3, ()>) {
        if self.0.len() < Self::MAX_ERAS || self.0[1].from < needed_from {
            return;
        }
        let known = |at: usize| match self.0[at].merged {
            Some(_) => Duration::ZERO,
            None => self.0[at + 1].from.since(self.0[at].from),
        };
        if let Some(at) = (0..self.0.len() - 2).min_by_key(|&at| known(at) + known(at + 1)) {
            self.0.remove(at + 1);
            self.0[at].merged = Some(mark);
        }
    }

    /// Ends the present era, and begins another. If there is no room, the oldest is forgotten.
    pub fn begin(&mut self, era: Era) {
        let from = self.0.last().map_or(era.from, |present| present.from.max(era.from));
        self.0.push(Era { from, ..era });
        self.0.drain(..self.0.len().saturating_sub(Self::MAX_ERAS));
    }

    /// The offset of the present era. A cluster that has only just been bootstrapped has none.
    pub fn offset(&self) -> Option<DateOffset> {
        self.0.last().map(|era| era.offset)
    }

    /// The date that it was at `time`.
    pub fn date_of(&self, time: Time) -> Date {
        let begun = self.0.partition_point(|era| era.from <= time);
        let era = self.0.get(begun.saturating_sub(1));
        era.map(|era| era.offset).unwrap_or_default().date_of(time)
    }

    /// The time at which it was `date`, for someone who asks at the time `now`.
    ///
    /// A date that came twice is taken from the longer era, since clocks are right for longer than
    /// they are wrong. For a date that was skipped, it is the time of the skip. There is none for a date
    /// that may be of a merged era.
    pub fn time_of(&self, date: Date, now: Time) -> Option<Time> {
        let (Some(&first), Some(&last)) = (self.0.first(), self.0.last()) else { return Some(now) };
        let if_none_merged = |time| self.0.iter().all(|it| it.merged.is_none()).then_some(time);
        let future = Era { from: now, noticed: now, ..last };
        let eras = self.0.iter().zip(self.0.iter().skip(1).chain([&future]));
        let begun = eras.filter(|(era, _)| era.offset.date_of(era.from) <= date);
        let beyond = |era: &Era, next: &Era| date.since(era.offset.date_of(next.noticed));
        match begun
            .min_by_key(|(era, next)| (beyond(era, next), Reverse(next.from.since(era.from))))
        {
            Some((era, next)) if *era != last && beyond(era, next) > Duration::ZERO => {
                if_none_merged(next.from)
            }
            Some((era, _)) => era.merged.is_none().then(|| era.offset.time_of(date)),
            None => if_none_merged(first.offset.time_of(date).min(first.from)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Eras as pairs of a beginning and an offset, and dates with their times. Each era is noticed
    /// two nanoseconds late, and it is now 1,000.
    fn check(eras: &[(u64, i64)], expected: &[(i64, u64)]) {
        let mut calendar = Calendar::default();
        for &(from, offset) in eras {
            calendar.begin(Era {
                from: Time(from),
                noticed: Time(from + 2),
                offset: DateOffset(offset),
                merged: None,
            });
        }
        for &(date, time) in expected {
            assert_eq!(calendar.time_of(Date(date), Time(1000)), Some(Time(time)), "date {date}");
        }
    }

    #[test]
    fn a_full_calendar_gives_the_right_time_for_a_date_or_none() {
        let (mut calendar, mut from, mut dates) = (Calendar::default(), 0, Vec::new());
        for number in 0..3 * Calendar::MAX_ERAS as u64 {
            let (offset, length) = (DateOffset(50 * number as i64), 10 + number * 7919 % 1000);
            calendar.make_room(Time::ZERO, Since::new(crate::format::Level::NEWEST, ()).unwrap());
            calendar.begin(Era { from: Time(from), noticed: Time(from), offset, merged: None });
            dates.push((Time(from + 5), offset.date_of(Time(from + 5)), length));
            from += length;
        }
        assert_eq!(calendar.0.len(), Calendar::MAX_ERAS);
        for (time, date, length) in dates {
            let found = calendar.time_of(date, Time(from));
            assert!(found == Some(time) || found.is_none() && length < 990, "{time:?}: {found:?}");
        }
    }

    #[test]
    fn a_date_in_an_outage_shows_the_tree_as_the_outage_found_it() {
        let dates = [(0, 0), (5003, 3), (5099, 99), (6000, 100), (8101, 101), (9500, 1500)];
        check(&[(10, 5000), (100, 8000)], &dates);
    }

    #[test]
    fn clocks_that_were_briefly_wrong_hide_no_right_date() {
        check(
            &[(0, 5000), (500, 5300), (510, 5000)],
            &[(5501, 501), (5505, 500), (5805, 805), (5511, 511)],
        );
        check(&[(0, 5000), (500, 4700), (510, 5000)], &[(5205, 205), (5505, 500), (5511, 511)]);
    }

    #[test]
    fn a_wrong_date_that_was_never_right_leads_to_when_it_was_given_out() {
        check(&[(0, 5000), (500, 90_000), (510, 5000)], &[(90_505, 505), (6001, 1001)]);
        check(&[(0, 90_000), (10, 5000)], &[(90_005, 5), (5020, 20), (5005, 0)]);
    }
}
