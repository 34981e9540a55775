//! Durations, written in the same way in files and on the command line.

use std::time::Duration;

use serde::{Deserialize, Deserializer, de};

/// Shorter settings would fail calls that are merely under way.
pub const MIN_SETTING: Duration = Duration::from_secs(1);

const EXPECTED: &str = "expected a duration such as 30s, 10m or 7d";

/// Parses a duration such as `30s`, `500ms`, `1h 30m` or `7d`.
pub fn parse_duration(text: &str) -> Result<Duration, &'static str> {
    let span: jiff::Span = text.parse().or(Err(EXPECTED))?;
    let signed = span.to_duration(jiff::SpanRelativeTo::days_are_24_hours()).or(Err(EXPECTED))?;
    signed.try_into().or(Err(EXPECTED))
}

/// Reads one of a cluster's settings from a file.
pub(crate) fn setting<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Duration>, D::Error> {
    let text = String::deserialize(from)
        .map_err(|_| de::Error::custom(format!("{EXPECTED}, in quotes")))?;
    match parse_duration(&text).map_err(de::Error::custom)? {
        short if short < MIN_SETTING => Err(de::Error::custom("it must be a second at least")),
        duration => Ok(Some(duration)),
    }
}
