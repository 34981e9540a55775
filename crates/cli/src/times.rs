//! Durations and times, as a user writes them.

use std::time::Duration;

use jiff::{SignedDuration, Timestamp};
use tidewater_client::{Client, Date};
pub use tidewater_deploy::parse_duration as duration;

/// Whole seconds, as in `1h 30m 5s`.
pub fn in_words(duration: Duration) -> String {
    format!("{:#}", SignedDuration::from_secs(duration.as_secs() as i64))
}

/// A date in full, as `--at` takes it.
pub fn rfc3339(date: Date) -> String {
    Timestamp::from_nanosecond(date.0.into()).expect("every date is in range").to_string()
}

/// A time as a user gives it: in RFC 3339, or as in `10m ago`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum When {
    At(Timestamp),
    Ago(Duration),
}

impl std::str::FromStr for When {
    type Err = &'static str;
    fn from_str(text: &str) -> Result<When, Self::Err> {
        let when = match text.strip_suffix(" ago") {
            Some(ago) => duration(ago).ok().map(When::Ago),
            None => text.parse().ok().map(When::At),
        };
        when.ok_or("expected a time such as 2027-01-31T12:00:00Z or \"10m ago\"")
    }
}

impl When {
    /// Nanoseconds since 1970. "Ago" counts by the cluster's clock, not by this machine's.
    pub fn since_1970_ns(self, client: &Client) -> i128 {
        match self {
            When::At(at) => at.as_nanosecond(),
            When::Ago(ago) => (client.date() - ago).0.into(),
        }
    }

    /// The same as a date, or the nearest that there is.
    pub fn date(self, client: &Client) -> Date {
        Date(self.since_1970_ns(client).clamp(i64::MIN.into(), i64::MAX.into()) as i64)
    }
}

#[test]
fn times_and_durations_parse() {
    let at = |seconds| Ok(When::At(Timestamp::from_second(seconds).unwrap()));
    assert_eq!("1970-01-01T01:00:05+01:00".parse(), at(5));
    assert_eq!("10m ago".parse(), Ok(When::Ago(Duration::from_secs(600))));
    assert!("10m".parse::<When>().is_err());
    assert_eq!(duration("1.5s").unwrap(), Duration::from_millis(1500));
    assert_eq!(duration("2d").unwrap(), Duration::from_secs(48 * 3600));
    assert!(duration("-1s").is_err() && duration("soon").is_err());
}
