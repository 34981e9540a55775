//! What was answered in each second, and whether service came back after each fault.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::Serialize;
use tidewater_simulator::history::{Outcome, Record};

use super::findings::{Findings, Promise};
use crate::record::{Fault, Header};

/// Each region must write and read again within this long of a fault's end.
const RECOVERY_S: i64 = 60;

/// The calls that ended in some stretch of time.
#[derive(Debug, Clone, Copy, Default, Serialize)]
pub struct Tally {
    pub main_job_ops: u64,
    pub main_job_errors: u64,
    pub main_job_longest_wait_ms: f64,
    /// These and the rest count the recorded calls.
    pub reads: u64,
    pub writes: u64,
    pub refused: u64,
    pub unknown: u64,
    pub retry_later: u64,
    pub longest_wait_ms: f64,
}

/// For each Unix second, each region's tally. The main job's is under no region's name.
#[derive(Default)]
pub struct Timeline(BTreeMap<i64, BTreeMap<String, Tally>>);

impl Tally {
    fn add(mut self, other: &Tally) -> Tally {
        self.main_job_ops += other.main_job_ops;
        self.main_job_errors += other.main_job_errors;
        self.main_job_longest_wait_ms =
            self.main_job_longest_wait_ms.max(other.main_job_longest_wait_ms);
        self.reads += other.reads;
        self.writes += other.writes;
        self.refused += other.refused;
        self.unknown += other.unknown;
        self.retry_later += other.retry_later;
        self.longest_wait_ms = self.longest_wait_ms.max(other.longest_wait_ms);
        self
    }
}

impl Timeline {
    pub fn enter(&mut self, header: &Header, call: &Record) {
        let region = header.regions.get(usize::from(call.region.0)).map_or("?", String::as_str);
        let tally = self.at(header.began_unix_s + call.ended.as_secs_f64(), region);
        *match call.outcome {
            Outcome::Answered(..) if call.is_applied() => &mut tally.writes,
            Outcome::Answered(..) => &mut tally.reads,
            Outcome::Refused => &mut tally.refused,
            Outcome::Unknown => &mut tally.unknown,
            Outcome::RetryLater => &mut tally.retry_later,
        } += 1;
        let wait_ms = call.ended.saturating_sub(call.began).as_millis() as f64;
        tally.longest_wait_ms = tally.longest_wait_ms.max(wait_ms);
    }

    pub fn enter_main_job(&mut self, began_unix_s: f64, seconds: &[tidewater_bench::Second]) {
        for (index, second) in seconds.iter().enumerate() {
            let tally = self.at(began_unix_s + index as f64 + 0.5, "");
            *tally = tally.add(&Tally {
                main_job_ops: second.ops,
                main_job_errors: second.errors,
                main_job_longest_wait_ms: second.longest_wait_ms,
                ..Tally::default()
            });
        }
    }

    /// The first second, and the one after the last.
    pub fn span(&self) -> Range<i64> {
        let ends = self.0.keys().next().zip(self.0.keys().next_back());
        ends.map_or(0..0, |(&first, &last)| first..last + 1)
    }

    /// The sum over some seconds, in one region or in all.
    pub fn sum(&self, seconds: Range<i64>, region: Option<&str>) -> Tally {
        let seconds = seconds.start..seconds.end.max(seconds.start);
        let tallies = self.0.range(seconds).flat_map(|(_, regions)| regions);
        let wanted = tallies.filter(|(name, _)| region.is_none_or(|region| region == *name));
        wanted.fold(Tally::default(), |sum, (_, tally)| sum.add(tally))
    }

    /// A fault costs time, and no more: each region that had load has service again soon after.
    pub fn check_recovery(&self, faults: &[Fault], findings: &mut Findings) {
        let mut last_calls = BTreeMap::new();
        for (&second, regions) in &self.0 {
            last_calls.extend(regions.keys().filter(|it| !it.is_empty()).map(|it| (it, second)));
        }
        for fault in faults {
            // The time runs from when no fault is in force any more.
            let mut ended = fault.ended_unix_s;
            while let Some(other) =
                faults.iter().find(|it| (it.began_unix_s..it.ended_unix_s).contains(&ended))
            {
                ended = other.ended_unix_s;
            }
            let window = ended as i64..ended as i64 + RECOVERY_S;
            for (region, &last_call) in &last_calls {
                let after = self.sum(window.clone(), Some(region));
                let verdict = match after.reads > 0 && after.writes > 0 {
                    true => Ok(()),
                    false if last_call < window.end => continue,
                    false => Err(format!("{region} did not come back from {fault:?}: {after:?}")),
                };
                findings.judge(Promise::P6, "recoveries of a region from a fault", 1, verdict);
            }
        }
    }

    fn at(&mut self, unix_s: f64, region: &str) -> &mut Tally {
        self.0.entry(unix_s as i64).or_default().entry(region.into()).or_default()
    }
}
