//! The answers to "is my data safe?" and "what is slow?", in plain words.
//!
//! The limits are those of the alert rules, but nothing here waits to see whether a fault lasts.

mod safety;
mod speed;

use serde::Serialize;

pub use safety::safety;
pub use speed::speed;

#[derive(Serialize)]
pub struct Verdict {
    level: Level,
    headline: &'static str,
    /// The worst first.
    findings: Vec<Finding>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
enum Level {
    /// Calls fail now.
    Down,
    /// One more fault breaks a promise.
    Risk,
    /// Somebody should look.
    Warn,
    Good,
}

#[derive(Serialize)]
struct Finding {
    level: Level,
    text: String,
}

impl Level {
    fn says(self, text: String) -> Finding {
        Finding { level: self, text }
    }
}

impl Verdict {
    fn new(mut findings: Vec<Finding>, headline: fn(Level) -> &'static str) -> Verdict {
        findings.sort_by_key(|finding| finding.level);
        let level = findings.first().map_or(Level::Good, |worst| worst.level);
        Verdict { level, headline: headline(level), findings }
    }
}
