//! Durations, written in the same way in files and on the command line.

use std::time::Duration;

use serde::{Deserialize, Deserializer, Serializer, de};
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

/// Writes one in the longest unit that keeps it exact.
pub(crate) fn write_setting<S: Serializer>(
    setting: &Option<Duration>,
    to: S,
) -> Result<S::Ok, S::Error> {
    let ms = setting.unwrap_or_default().as_millis();
    let units = [(86_400_000, "d"), (3_600_000, "h"), (60_000, "m"), (1000, "s")];
    let (per, unit) = units.into_iter().find(|it| ms.is_multiple_of(it.0)).unwrap_or((1, "ms"));
    to.serialize_str(&format!("{}{unit}", ms / per))
}
