//! Numbers and lists, as people read them.

use std::time::Duration;

use jiff::SignedDuration;

/// A longer list of names is cut short.
const MAX_NAMED: usize = 5;

/// `part` in hundredths of `whole`, rounded up.
pub fn percent(part: u64, whole: u64) -> u64 {
    (u128::from(part) * 100).div_ceil(whole.max(1).into()) as u64
}

/// As in "1 volume" and "2 volumes".
pub fn count(number: usize, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

/// The first few names, and how many more there are.
pub fn some_of(names: &[String]) -> String {
    match names.split_at(names.len().min(MAX_NAMED)) {
        (all, []) => all.join(", "),
        (first, rest) => format!("{} and {} more", first.join(", "), rest.len()),
    }
}

/// Whole seconds, as in `1h 30m 5s`.
pub fn in_words(duration: Duration) -> String {
    format!("{:#}", SignedDuration::from_secs(duration.as_secs() as i64))
}
