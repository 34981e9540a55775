//! Durations and times, as a user writes them.

use std::time::Duration;

use jiff::SignedDuration;
pub use tidewater_protocol::when::{When, parse_duration as duration, rfc3339};

/// Whole seconds, as in `1h 30m 5s`.
pub fn in_words(duration: Duration) -> String {
    format!("{:#}", SignedDuration::from_secs(duration.as_secs() as i64))
}
