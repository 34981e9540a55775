//! The figures of a run. Those of its parts add up, histograms and all.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use hdrhistogram::serialization::{Deserializer, Serializer, V2DeflateSerializer};
use serde::{Deserialize, Serialize};

use crate::meter::{Tally, Waits, keep_example};
use crate::workload::Op;
use crate::{Error, Plan};

/// What a run measured. `workloads/README.md` defines each figure.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[allow(missing_docs, reason = "they are defined there")]
pub struct Report {
    pub ops_per_s: f64,
    pub read_mb_per_s: f64,
    pub write_mb_per_s: f64,
    pub wrong_answers: u64,
    pub errors: u64,
    pub longest_wait_ms: f64,
    pub requests_per_op: f64,
    pub ops: BTreeMap<String, OpReport>,
    pub regions: BTreeMap<String, BTreeMap<String, OpReport>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sent_late: Option<OpReport>,
    pub timeline: Vec<Second>,
    #[serde(default)]
    pub longest_by_region: BTreeMap<String, Vec<Longest>>,
    pub errors_by_kind: BTreeMap<String, u64>,
    pub error_examples: Vec<String>,
    pub wrong_examples: Vec<String>,
    pub audited: bool,
    pub requests: u64,
    pub clients: usize,
    pub duration_s: f64,
    pub seed: u64,
    pub top: String,
}

/// The right answers to one operation.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the names say it")]
pub struct OpReport {
    pub per_s: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
    pub count: u64,
    /// Not in `ops`: the waits in microseconds, as a compressed HdrHistogram in Base64.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    histogram: String,
}

/// The calls that ended in one second.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Second {
    /// How many were answered rightly.
    pub ops: u64,
    /// How many were not.
    pub errors: u64,
    /// How many of those were writes that were refused.
    #[serde(default)]
    pub refused: u64,
    /// The longest that any had waited.
    pub longest_wait_ms: f64,
    /// The right answers by their wait: under 1 ms, under 2, under 4 and so on. The last has the rest.
    #[serde(default)]
    pub waits: [u32; 16],
}

impl Second {
    pub(crate) fn count_wait(&mut self, wait: Duration) {
        let bits = (u128::BITS - wait.as_millis().leading_zeros()) as usize;
        self.waits[bits.min(self.waits.len() - 1)] += 1;
    }

    pub(crate) fn add(&mut self, other: &Second) {
        self.ops += other.ops;
        self.errors += other.errors;
        self.refused += other.refused;
        self.waits.iter_mut().zip(other.waits).for_each(|(sum, count)| *sum += count);
        self.longest_wait_ms = self.longest_wait_ms.max(other.longest_wait_ms);
    }
}

/// The longest waits among the calls that ended in one second, in one region.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Longest {
    /// Of those that read metadata.
    pub lookup_ms: u64,
    /// Of those that read a file's bytes.
    pub read_ms: u64,
    /// Of all others.
    pub write_ms: u64,
}

impl Longest {
    pub(crate) fn count_wait(&mut self, op: Op, wait: Duration) {
        let longest_ms = match op {
            Op::Stat | Op::StatMissing | Op::Open | Op::List | Op::Lookup => &mut self.lookup_ms,
            Op::Read | Op::ReadRange => &mut self.read_ms,
            _ => &mut self.write_ms,
        };
        *longest_ms = (*longest_ms).max(wait.as_millis() as u64);
    }

    fn add(&mut self, other: &Longest) {
        self.lookup_ms = self.lookup_ms.max(other.lookup_ms);
        self.read_ms = self.read_ms.max(other.read_ms);
        self.write_ms = self.write_ms.max(other.write_ms);
    }
}

impl OpReport {
    fn new(waits: &Waits, duration_s: f64) -> OpReport {
        let mut encoded = Vec::new();
        V2DeflateSerializer::new().serialize(&waits.micros, &mut encoded).expect("a Vec takes all");
        let ms_at = |quantile| waits.micros.value_at_quantile(quantile) as f64 / 1e3;
        OpReport {
            per_s: waits.count as f64 / duration_s,
            p50_ms: ms_at(0.5),
            p99_ms: ms_at(0.99),
            max_ms: ms_at(1.0),
            count: waits.count,
            histogram: BASE64_STANDARD.encode(encoded),
        }
    }

    fn waits(&self) -> Result<Waits, Error> {
        let bytes = BASE64_STANDARD.decode(&self.histogram).ok();
        let micros = bytes.and_then(|bytes| Deserializer::new().deserialize(&mut &bytes[..]).ok());
        let micros = micros.ok_or_else(|| Error::Usage("a histogram cannot be read".into()))?;
        Ok(Waits { count: self.count, micros })
    }
}

impl Report {
    /// The report of a run that has made no calls.
    pub(crate) fn empty(plan: &Plan) -> Report {
        let (seed, top, duration_s) = (plan.seed, plan.top.clone(), plan.duration.as_secs_f64());
        Report { seed, top, duration_s, audited: true, ..Report::default() }
    }

    /// One meter's share, ready to be merged.
    pub(crate) fn of(plan: &Plan, region: &str, tally: &Tally) -> Report {
        let duration_s = plan.duration.as_secs_f64();
        // What a job of one operation does to keep itself in stock is not that operation.
        let ops = tally.ops.iter().filter(|(op, _)| plan.workload.has(**op)).map(|(op, waits)| {
            (plan.workload.label.unwrap_or(op.name()).to_owned(), OpReport::new(waits, duration_s))
        });
        Report {
            read_mb_per_s: tally.read_bytes as f64 / 1e6 / duration_s,
            write_mb_per_s: tally.written_bytes as f64 / 1e6 / duration_s,
            wrong_answers: tally.wrong_answers,
            longest_wait_ms: tally.longest_wait.as_micros() as f64 / 1e3,
            regions: [(region.to_owned(), ops.collect())].into(),
            sent_late: (tally.sent_late.count > 0)
                .then(|| OpReport::new(&tally.sent_late, duration_s)),
            timeline: tally.timeline.clone(),
            longest_by_region: [(region.to_owned(), tally.longest.clone())].into(),
            errors_by_kind: tally
                .errors
                .iter()
                .map(|(&kind, &count)| (kind.into(), count))
                .collect(),
            error_examples: tally.error_examples.clone(),
            wrong_examples: tally.wrong_examples.clone(),
            ..Report::empty(plan)
        }
    }

    /// The report of a whole run, from those of its parts.
    pub fn merge(parts: &[Report]) -> Result<Report, Error> {
        let first = parts.first().ok_or_else(|| Error::Usage("there is no report".into()))?;
        let (seed, top, duration_s) = (first.seed, first.top.clone(), first.duration_s);
        let mut whole = Report { seed, top, duration_s, audited: true, ..Report::default() };
        let mut regions: BTreeMap<&String, BTreeMap<&String, Waits>> = BTreeMap::new();
        let mut ops: BTreeMap<&String, Waits> = BTreeMap::new();
        let mut sent_late = None::<Waits>;
        for part in parts {
            whole.add_totals(part)?;
            if let Some(late) = &part.sent_late {
                sent_late.get_or_insert_default().add(&late.waits()?);
            }
            for (region, part_ops) in &part.regions {
                for (op, report) in part_ops {
                    let waits = report.waits()?;
                    regions.entry(region).or_default().entry(op).or_default().add(&waits);
                    ops.entry(op).or_default().add(&waits);
                }
            }
        }
        let reports = |ops: BTreeMap<&String, Waits>| -> BTreeMap<_, _> {
            ops.iter().map(|(&op, waits)| (op.clone(), OpReport::new(waits, duration_s))).collect()
        };
        whole.regions =
            regions.into_iter().map(|(name, ops)| (name.clone(), reports(ops))).collect();
        whole.ops = reports(ops);
        whole.sent_late = sent_late.map(|late| OpReport::new(&late, duration_s));
        whole.ops.values_mut().for_each(|op| op.histogram.clear());
        let count = whole.ops.values().map(|op| op.count).sum::<u64>() as f64;
        whole.ops_per_s = count / duration_s;
        whole.requests_per_op = whole.requests as f64 / count.max(1.0);
        whole.errors = whole.errors_by_kind.values().sum();
        Ok(whole)
    }

    fn add_totals(&mut self, part: &Report) -> Result<(), Error> {
        if (part.seed, &part.top, part.duration_s) != (self.seed, &self.top, self.duration_s) {
            return Err(Error::Usage("the reports are not of the same run".into()));
        }
        self.read_mb_per_s += part.read_mb_per_s;
        self.write_mb_per_s += part.write_mb_per_s;
        self.wrong_answers += part.wrong_answers;
        self.longest_wait_ms = self.longest_wait_ms.max(part.longest_wait_ms);
        self.requests += part.requests;
        self.clients += part.clients;
        self.audited &= part.audited;
        self.timeline.resize(self.timeline.len().max(part.timeline.len()), Second::default());
        self.timeline.iter_mut().zip(&part.timeline).for_each(|(sum, second)| sum.add(second));
        for (region, seconds) in &part.longest_by_region {
            let sums = self.longest_by_region.entry(region.clone()).or_default();
            sums.resize(sums.len().max(seconds.len()), Longest::default());
            sums.iter_mut().zip(seconds).for_each(|(sum, second)| sum.add(second));
        }
        for (kind, count) in &part.errors_by_kind {
            *self.errors_by_kind.entry(kind.clone()).or_default() += count;
        }
        part.error_examples.iter().for_each(|e| keep_example(&mut self.error_examples, e.clone()));
        part.wrong_examples.iter().for_each(|e| keep_example(&mut self.wrong_examples, e.clone()));
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:<16}{:>12}{:>10}{:>10}{:>10}", "", "per s", "p50 ms", "p99 ms", "max ms")?;
        for (name, OpReport { per_s, p50_ms, p99_ms, max_ms, .. }) in &self.ops {
            writeln!(f, "{name:<16}{per_s:>12.1}{p50_ms:>10.2}{p99_ms:>10.2}{max_ms:>10.1}")?;
        }
        let Report { ops_per_s, clients, requests_per_op, read_mb_per_s, write_mb_per_s, .. } =
            self;
        writeln!(f)?;
        write!(f, "{ops_per_s:.0} operations/s by {clients} clients")?;
        // A mount does not tell its callers.
        if self.requests > 0 {
            write!(f, ", {requests_per_op:.2} requests each")?;
        }
        writeln!(f)?;
        writeln!(f, "{read_mb_per_s:.1} MB/s read, {write_mb_per_s:.1} MB/s written")?;
        let Report { wrong_answers, errors, longest_wait_ms, seed, .. } = self;
        write!(
            f,
            "{wrong_answers} wrong answers, {errors} errors, longest wait {longest_wait_ms:.0} ms (seed {seed})"
        )?;
        if !self.audited {
            write!(f, "\nThe audit could not be finished.")?;
        }
        self.error_examples.iter().try_for_each(|example| write!(f, "\n  error in {example}"))?;
        self.wrong_examples.iter().try_for_each(|example| write!(f, "\n  WRONG {example}"))
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;
    use crate::Micro;
    use crate::meter::Meter;
    use crate::workload::Op;

    const SECOND: Duration = Duration::from_secs(1);

    /// A part in which `count` calls each waited `wait_ms`, and as many ended in the warm-up.
    fn part(plan: &Plan, count: usize, wait_ms: u64) -> Report {
        let start = Instant::now() + SECOND;
        let meter = Meter::new(start..start + plan.duration);
        for _ in 0..count {
            meter.record(Op::Lookup, start - SECOND, start - SECOND / 2, Ok(()));
            meter.record(Op::Lookup, start, start + Duration::from_millis(wait_ms), Ok(()));
        }
        let report = Report::of(plan, "east", &meter.tally());
        Report::merge(&[report]).unwrap()
    }

    #[test]
    fn percentiles_of_a_whole_run_come_from_all_its_calls() {
        let plan = Plan { duration: 2 * SECOND, ..Plan::new(Micro::Lookup.workload()) };
        let whole = Report::merge(&[part(&plan, 980, 1), part(&plan, 20, 1500)]).unwrap();
        let lookup = &whole.ops["lookup"];
        assert_eq!((whole.ops_per_s, lookup.p50_ms, lookup.p99_ms.round()), (500.0, 1.0, 1500.0));
        assert_eq!(whole.timeline.iter().map(|second| second.ops).collect::<Vec<_>>(), [980, 20]);

        let other = Plan { seed: plan.seed + 1, ..plan.clone() };
        assert!(Report::merge(&[part(&plan, 1, 1), part(&other, 1, 1)]).is_err());
    }
}
