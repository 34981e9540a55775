//! The answers to "is my data safe?" and "what is slow?", in plain words.
//!
//! The first is that of `tidewater status`. The second goes by the limits of the alert rules, but does not wait to see whether a fault lasts.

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
    /// Calls are stuck.
    Risk,
    /// Somebody should look.
    Warn,
    Good,
}

#[derive(Serialize)]
struct Finding {
    level: Level,
    text: String,
    /// What to do about it.
    advice: Option<String>,
}

impl Level {
    fn says(self, text: String) -> Finding {
        Finding { level: self, text, advice: None }
    }
}

impl Verdict {
    fn new(mut findings: Vec<Finding>, headline: fn(Level) -> &'static str) -> Verdict {
        findings.sort_by_key(|finding| finding.level);
        let level = findings.first().map_or(Level::Good, |worst| worst.level);
        Verdict { level, headline: headline(level), findings }
    }
}
