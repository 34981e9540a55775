//! Durations and dates, as users write them in files, on the command line and in Python.

use std::time::Duration;

use jiff::Timestamp;

use crate::Date;

/// What is said of a text that is no duration.
pub const EXPECTED_DURATION: &str = "expected a duration such as 30s, 10m or 7d";

/// Parses a duration such as `30s`, `500ms`, `1h 30m` or `7d`.
pub fn parse_duration(text: &str) -> Result<Duration, &'static str> {
    let span: jiff::Span = text.parse().or(Err(EXPECTED_DURATION))?;
    let signed = span.to_duration(jiff::SpanRelativeTo::days_are_24_hours());
    signed.ok().and_then(|it| it.try_into().ok()).ok_or(EXPECTED_DURATION)
}

/// A date in RFC 3339, or as in `10m ago`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum When {
    /// At that instant.
    At(Timestamp),
    /// That long before today's date.
    Ago(Duration),
}

impl std::str::FromStr for When {
    type Err = &'static str;
    fn from_str(text: &str) -> Result<When, Self::Err> {
        let when = match text.strip_suffix(" ago") {
            Some(ago) => parse_duration(ago).ok().map(When::Ago),
            None => text.parse().ok().map(When::At),
        };
        when.ok_or("expected a time such as 2027-01-31T12:00:00Z or \"10m ago\"")
    }
}

impl When {
    /// Nanoseconds since 1970.
    pub fn since_1970_ns(self, today: Date) -> i128 {
        match self {
            When::At(at) => at.as_nanosecond(),
            When::Ago(ago) => (today - ago).0.into(),
        }
    }

    /// The same as a date, or the nearest that there is.
    pub fn date(self, today: Date) -> Date {
        Date(self.since_1970_ns(today).clamp(i64::MIN.into(), i64::MAX.into()) as i64)
    }
}

/// A date in full, as [`When`] parses it.
pub fn rfc3339(date: Date) -> String {
    Timestamp::from_nanosecond(date.0.into()).expect("every date is in range").to_string()
}

#[test]
fn times_and_durations_parse() {
    let at = |seconds| Ok(When::At(Timestamp::from_second(seconds).unwrap()));
    assert_eq!("1970-01-01T01:00:05+01:00".parse(), at(5));
    assert_eq!("10m ago".parse(), Ok(When::Ago(Duration::from_secs(600))));
    assert!("10m".parse::<When>().is_err());
    assert_eq!(parse_duration("1.5s").unwrap(), Duration::from_millis(1500));
    assert_eq!(parse_duration("2d").unwrap(), Duration::from_secs(48 * 3600));
    assert!(parse_duration("-1s").is_err() && parse_duration("soon").is_err());
}
