//! What the checks examined, and what they found, for each promise.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::ops::Range;
use std::time::Duration;

use serde::Serialize;
use tidewater_simulator::history::Record;

/// The most violations of one promise that are described.
const MAX_EXAMPLES: usize = 10;

/// The promises of the README, and the rest of what a trial asks of a cluster.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Promise {
    P1,
    P2,
    P3,
    P4,
    P5,
    P6,
    P7,
    /// A file that was purged while its region was away says "retry" there.
    H4,
    /// Every answer to the main job is right.
    MainJob,
    /// The room of removed files comes back.
    Space,
    /// After an accident every region catches up, while the load goes on.
    CatchUp,
    /// `status` says OK when all is well, and only then.
    Status,
    /// New files have the right date once the clocks are right.
    Dates,
    /// The trial itself ran to its end.
    Trial,
}

#[derive(Debug, Default, Serialize)]
pub struct Finding {
    /// How many of each kind of thing were looked at.
    pub examined: BTreeMap<&'static str, u64>,
    pub violations: u64,
    pub examples: Vec<String>,
}

#[derive(Debug, Default, Serialize)]
pub struct Findings {
    #[serde(flatten)]
    pub by_promise: BTreeMap<Promise, Finding>,
    /// When nodes were failing, on the clock of the record being judged.
    #[serde(skip)]
    pub troubled: Vec<Range<Duration>>,
}

impl Findings {
    /// Enters one verdict on `count` things.
    pub fn judge(
        &mut self,
        promise: Promise,
        what: &'static str,
        count: usize,
        verdict: Result<(), impl Display>,
    ) {
        let finding = self.by_promise.entry(promise).or_default();
        *finding.examined.entry(what).or_default() += count as u64;
        if let Err(violation) = verdict {
            finding.violations += 1;
            finding.keep([violation.to_string()]);
        }
    }

    /// Enters a verdict on one call. If a fault was in force, it is a verdict on P6 as well.
    pub fn judge_call(
        &mut self,
        promise: Promise,
        what: &'static str,
        call: &Record,
        verdict: Result<(), String>,
    ) {
        if self.troubled.iter().any(|time| time.start < call.ended && call.began < time.end) {
            self.judge(Promise::P6, "verdicts on calls during faults", 1, verdict.clone());
        }
        self.judge(promise, what, 1, verdict);
    }

    pub fn add(&mut self, other: Findings) {
        for (promise, theirs) in other.by_promise {
            let ours = self.by_promise.entry(promise).or_default();
            for (what, count) in theirs.examined {
                *ours.examined.entry(what).or_default() += count;
            }
            ours.violations += theirs.violations;
            ours.keep(theirs.examples);
        }
    }

    pub fn broken(&self) -> Vec<Promise> {
        let broken = self.by_promise.iter().filter(|(_, finding)| finding.violations > 0);
        broken.map(|(&promise, _)| promise).collect()
    }
}

impl Finding {
    fn keep(&mut self, examples: impl IntoIterator<Item = String>) {
        self.examples.extend(examples);
        self.examples.truncate(MAX_EXAMPLES);
    }
}
