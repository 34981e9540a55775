//! Durations, written in the same way in files and on the command line.

use std::time::Duration;

use serde::{Deserialize, Deserializer, de};
use tidewater_protocol::when::EXPECTED_DURATION;
pub use tidewater_protocol::when::parse_duration;

/// Shorter settings would fail calls that are merely under way.
pub const MIN_SETTING: Duration = Duration::from_secs(1);

/// Reads one of a cluster's settings from a file.
pub(crate) fn setting<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Duration>, D::Error> {
    let text = String::deserialize(from)
        .map_err(|_| de::Error::custom(format!("{EXPECTED_DURATION}, in quotes")))?;
    match parse_duration(&text).map_err(de::Error::custom)? {
        short if short < MIN_SETTING => Err(de::Error::custom("it must be a second at least")),
        duration => Ok(Some(duration)),
    }
}
