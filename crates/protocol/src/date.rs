//! Dates, and how they relate to cluster time.
//!
//! [`Time`] orders events and measures ages, and no wall clock moves it. A [`Date`] is only for
//! people and programs to look at, so a wrong one can make nothing expire.

use std::ops::Sub;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Time;

/// Nanoseconds since 1970, by some wall clock. Arithmetic on it saturates.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Date(#[serde(with = "postcard::fixint::le")] pub i64);

impl Date {
    /// How long after `earlier` this is, or zero.
    pub fn since(self, earlier: Date) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0).try_into().unwrap_or(0))
    }
}

impl Sub<Duration> for Date {
    type Output = Date;
    fn sub(self, duration: Duration) -> Date {
        Date(self.0.saturating_sub(duration.as_nanos().try_into().unwrap_or(i64::MAX)))
    }
}

/// What is added to a cluster time to give its date, in nanoseconds. It changes when wall clocks
/// jump, and after an outage, during which cluster time stands still.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DateOffset(#[serde(with = "postcard::fixint::le")] pub i64);

impl DateOffset {
    /// The offset by which `time` has that `date`.
    pub fn between(time: Time, date: Date) -> DateOffset {
        DateOffset(date.0.saturating_sub_unsigned(time.0))
    }

    /// The date of `time`.
    pub fn date_of(self, time: Time) -> Date {
        Date(self.0.saturating_add_unsigned(time.0))
    }

    /// The time of `date`, or zero for a date before that.
    pub fn time_of(self, date: Date) -> Time {
        Time::ZERO + date.since(Date(self.0))
    }

    /// How far apart the two date any one time.
    pub fn distance(self, other: DateOffset) -> Duration {
        Duration::from_nanos(self.0.abs_diff(other.0))
    }
}
