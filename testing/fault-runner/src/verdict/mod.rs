//! Holds records against the promises, one round at a time.
//!
//! Real time orders calls only within one record. Between records there is only log time. Wall
//! clocks place the faults, which decide no more than what P5 and P6 ask of a call.

mod claim;
mod findings;
mod ledger;
mod report;
mod rounds;
#[cfg(test)]
mod tests;
mod timeline;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::Result;
use parking_lot::Mutex;
use rayon::iter::{ParallelBridge, ParallelIterator};

pub use self::findings::{Findings, Promise};
pub use self::report::{AFTERMATH_S, Report};
use self::rounds::Circumstances;
use self::timeline::Timeline;
use crate::record::{self, Fault, Game, Line, Round};

/// Check records against each promise
#[derive(clap::Args)]
#[command(after_help = r#"Example:
  tidewater-fault-runner check east.gz west.gz north.gz --faults faults.jsonl --out report

A list of faults has a line like this for each. Any kind will do, but "cut" says that the target is
a region which could reach no other for all of that time:
  {"kind": "cut", "target": "west", "began_unix_s": 1798777000.5, "ended_unix_s": 1798777020.0}"#)]
pub struct Check {
    /// The records of loads that ran on one cluster
    #[arg(required = true)]
    records: Vec<PathBuf>,
    /// The list of faults
    #[arg(long)]
    faults: Option<PathBuf>,
    /// A directory to write report.md and report.json to
    #[arg(long)]
    out: Option<PathBuf>,
}

impl Check {
    pub fn run(self) -> Result<bool> {
        let faults = self.faults.as_deref().map(Fault::load_all).transpose()?;
        judge(&self.records, &faults.unwrap_or_default())?.publish(self.out.as_deref())
    }
}

pub fn judge(records: &[PathBuf], faults: &[Fault]) -> Result<Report> {
    let (mut findings, mut timeline) = (Findings::default(), Timeline::default());
    let mut visits = BTreeMap::new();
    for path in records {
        survey(path, faults, &mut findings, &mut timeline, &mut visits)?;
    }
    timeline.check_recovery(faults, &mut findings);

    let findings = Mutex::new(findings);
    for path in records {
        let (header, lines) = record::read(path)?;
        let circumstances = Circumstances::new(&header, faults);
        lines.par_bridge().for_each(|line| {
            let Line::Round(round) = line else { return };
            let visits = visits.get(&round.dir).map_or(&[][..], Vec::as_slice);
            let found = rounds::check(&round, visits, &circumstances);
            findings.lock().add(found);
        });
    }
    Ok(Report::new(findings.into_inner(), &timeline, faults))
}

/// Takes from a record all that is not about one round alone.
fn survey(
    path: &Path,
    faults: &[Fault],
    findings: &mut Findings,
    timeline: &mut Timeline,
    visits: &mut BTreeMap<String, Vec<Round>>,
) -> Result<()> {
    let (header, lines) = record::read(path)?;
    let circumstances = Circumstances::new(&header, faults);
    let mut end = Err(format!("{} has no end", path.display()));
    for line in lines {
        match line {
            Line::Round(round) => {
                round.calls.iter().for_each(|call| timeline.enter(&header, call));
                if round.game == Game::Visit {
                    visits.entry(round.dir.clone()).or_default().push(round);
                }
            }
            Line::MainJob { began, report } => {
                timeline
                    .enter_main_job(header.began_unix_s + began.as_secs_f64(), &report.timeline);
                judge_main_job(&report, findings);
            }
            Line::Sharing { dir, steps } => {
                rounds::check_sharing(&dir, &steps, &circumstances, findings);
            }
            Line::Header(_) => {}
            Line::End => end = Ok(()),
        }
    }
    findings.judge(Promise::Trial, "records", 1, end);
    Ok(())
}

fn judge_main_job(report: &tidewater_bench::Report, findings: &mut Findings) {
    let answers = report.ops.values().map(|op| op.count).sum::<u64>() + report.wrong_answers;
    let verdict = match report.wrong_answers {
        0 => Ok(()),
        count => Err(format!("{count} wrong answers:\n{}", report.wrong_examples.join("\n"))),
    };
    findings.judge(Promise::MainJob, "answers", answers as usize, verdict);
    let verdict = report.audited.then_some(()).ok_or("its files could not be audited");
    findings.judge(Promise::MainJob, "audits", 1, verdict);
}
