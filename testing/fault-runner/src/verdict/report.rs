//! The report of a trial, as Markdown and as JSON.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::path::Path;

use anyhow::Result;
use serde::Serialize;

use super::findings::Findings;
use super::timeline::{Tally, Timeline};
use crate::record::Fault;

/// Calls that end this long after a fault are still put down to it.
pub const AFTERMATH_S: i64 = 3;

#[derive(Serialize)]
pub struct Report {
    pub promises: Findings,
    /// Whatever else is worth knowing, in words.
    pub notes: Vec<String>,
    total: Tally,
    faults: Vec<Struck>,
    began_unix_s: i64,
    seconds: Vec<Tally>,
}

/// A fault, and the calls that ended during it and just after.
#[derive(Serialize)]
struct Struck {
    #[serde(flatten)]
    fault: Fault,
    main_job_ops_per_s: u64,
    calls: Tally,
}

impl Report {
    pub(super) fn new(promises: Findings, timeline: &Timeline, faults: &[Fault]) -> Report {
        let span = timeline.span();
        let struck = |fault: &Fault| {
            let (began, ended) = (fault.began_unix_s as i64, fault.ended_unix_s as i64);
            let seconds = began..ended.max(began) + AFTERMATH_S;
            let calls = timeline.sum(seconds.clone(), None);
            let main_job_ops_per_s = calls.main_job_ops / seconds.count() as u64;
            Struck { fault: fault.clone(), main_job_ops_per_s, calls }
        };
        Report {
            promises,
            notes: Vec::new(),
            total: timeline.sum(span.clone(), None),
            faults: faults.iter().map(struck).collect(),
            began_unix_s: span.start,
            seconds: span.map(|second| timeline.sum(second..second + 1, None)).collect(),
        }
    }

    /// Prints it, and writes it into `dir` if there is one. Returns whether every promise was kept.
    pub fn publish(&self, dir: Option<&Path>) -> Result<bool> {
        print!("{self}");
        if let Some(dir) = dir {
            std::fs::create_dir_all(dir)?;
            std::fs::write(dir.join("report.md"), self.to_string())?;
            std::fs::write(dir.join("report.json"), serde_json::to_vec(self)?)?;
        }
        Ok(self.promises.broken().is_empty())
    }

    fn write_promises(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "\n| Promise | Violations | Examined |\n|---|---|---|")?;
        for (promise, finding) in &self.promises.by_promise {
            let examined = finding.examined.iter().map(|(what, count)| format!("{count} {what}"));
            let examined = examined.collect::<Vec<_>>().join("; ");
            writeln!(f, "| {promise:?} | {} | {examined} |", finding.violations)?;
        }
        for (promise, finding) in &self.promises.by_promise {
            for example in &finding.examples {
                writeln!(f, "\n{promise:?} is broken:\n```\n{example}\n```")?;
            }
        }
        Ok(())
    }

    fn write_kinds(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let mut kinds = BTreeMap::<_, Vec<f64>>::new();
        for Struck { fault, calls, .. } in &self.faults {
            kinds.entry(&fault.kind).or_default().push(calls.main_job_longest_wait_ms);
        }
        writeln!(f, "\n## {} faults\n", self.faults.len())?;
        writeln!(f, "| Fault | Count | The main job's longest wait (ms): median | worst |")?;
        writeln!(f, "|---|---|---|---|")?;
        for (kind, mut waits_ms) in kinds {
            waits_ms.sort_by(f64::total_cmp);
            let count = waits_ms.len();
            let (median, worst) = (waits_ms[count / 2], waits_ms[count - 1]);
            writeln!(f, "| {kind} | {count} | {median:.0} | {worst:.0} |")?;
        }
        Ok(())
    }

    fn write_faults(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "\n## Timeline\n")?;
        writeln!(
            f,
            "| At (s) | For (s) | Fault | Target | Main job: ops/s | errors | longest wait (ms) \
             | Rounds: answered | refused | unknown | retry later | longest wait (ms) |\n|{}",
            "---|".repeat(12)
        )?;
        for Struck { fault, main_job_ops_per_s, calls } in &self.faults {
            let Fault { kind, target, began_unix_s, ended_unix_s } = fault;
            let (at, lasted) =
                (began_unix_s - self.began_unix_s as f64, ended_unix_s - began_unix_s);
            let Tally { main_job_errors, main_job_longest_wait_ms, longest_wait_ms, .. } = calls;
            let Tally { reads, writes, refused, unknown, retry_later, .. } = calls;
            writeln!(
                f,
                "| {at:.0} | {lasted:.1} | {kind} | {target} | {main_job_ops_per_s} \
                 | {main_job_errors} | {main_job_longest_wait_ms:.0} | {} | {refused} | {unknown} \
                 | {retry_later} | {longest_wait_ms:.0} |",
                reads + writes
            )?;
        }
        Ok(())
    }
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match &self.promises.broken()[..] {
            [] => writeln!(f, "# Every promise was kept\n")?,
            broken => writeln!(f, "# FAILED: {broken:?}\n")?,
        }
        let Tally { main_job_ops, main_job_errors, main_job_longest_wait_ms, .. } = self.total;
        let Tally { reads, writes, refused, unknown, retry_later, longest_wait_ms, .. } =
            self.total;
        writeln!(
            f,
            "- The main job had {main_job_ops} right answers and {main_job_errors} errors in {} s. \
             Its longest wait was {main_job_longest_wait_ms:.0} ms.\n\
             - The rounds had {writes} writes applied, {reads} other answers, {refused} writes refused, \
             {unknown} of unknown outcome, and {retry_later} reads to retry. Their longest wait was \
             {longest_wait_ms:.0} ms.",
            self.seconds.len()
        )?;
        self.notes.iter().try_for_each(|note| writeln!(f, "- {note}"))?;
        self.write_promises(f)?;
        self.write_kinds(f)?;
        self.write_faults(f)
    }
}
