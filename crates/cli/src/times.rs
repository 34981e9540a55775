//! Durations and times, as a user writes them.

pub use tidewater_health::words::in_words;
pub use tidewater_protocol::when::{When, parse_duration as duration, rfc3339};
