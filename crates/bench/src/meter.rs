//! Counting and timing the calls of one thread's clients in one region.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use hdrhistogram::Histogram;
use parking_lot::{Mutex, MutexGuard};
use tokio::time::Instant;

use crate::fault::{Checked, Fault, REFUSED};
use crate::workload::Op;
use crate::{Longest, Second};

/// The most wrong answers and errors that are described, each.
pub(crate) const MAX_EXAMPLES: usize = 10;

const HISTOGRAM_DIGITS: u8 = 3;

pub(crate) struct Meter {
    /// The time that is measured.
    window: Range<Instant>,
    tally: Mutex<Tally>,
}

#[derive(Default)]
pub(crate) struct Tally {
    pub ops: BTreeMap<Op, Waits>,
    /// Right answers at any time, not only in the window.
    pub all_ops: u64,
    pub read_bytes: u64,
    pub written_bytes: u64,
    pub errors: BTreeMap<&'static str, u64>,
    pub error_examples: Vec<String>,
    pub wrong_answers: u64,
    pub wrong_examples: Vec<String>,
    pub longest_wait: Duration,
    pub timeline: Vec<Second>,
    /// For the same seconds.
    pub longest: Vec<Longest>,
    /// How long after they were due the calls of an open loop began.
    pub sent_late: Waits,
}

/// The right answers to one operation.
#[derive(Clone)]
pub(crate) struct Waits {
    /// How many came within the window.
    pub count: u64,
    /// Their waits in microseconds, and those of the calls that were still open when it ended.
    pub micros: Histogram<u64>,
}

impl Default for Waits {
    fn default() -> Waits {
        Waits { count: 0, micros: Histogram::new(HISTOGRAM_DIGITS).expect("3 digits are allowed") }
    }
}

impl Waits {
    pub fn add(&mut self, other: &Waits) {
        self.count += other.count;
        self.micros.auto(true);
        self.micros.add(&other.micros).expect("the histogram grows as needed");
    }
}

impl Meter {
    pub fn new(window: Range<Instant>) -> Meter {
        let seconds = (window.end - window.start).as_secs_f64().ceil() as usize;
        let (timeline, longest) =
            (vec![Second::default(); seconds], vec![Longest::default(); seconds]);
        let tally = Tally { timeline, longest, ..Tally::default() };
        Meter { window, tally: Mutex::new(tally) }
    }

    pub fn window(&self) -> &Range<Instant> {
        &self.window
    }

    pub fn tally(&self) -> MutexGuard<'_, Tally> {
        self.tally.lock()
    }

    pub fn read(&self, bytes: u64) {
        if self.window.contains(&Instant::now()) {
            self.tally().read_bytes += bytes;
        }
    }

    pub fn wrote(&self, bytes: u64) {
        if self.window.contains(&Instant::now()) {
            self.tally().written_bytes += bytes;
        }
    }

    /// Enters a call that was `due` then and has `ended`. Faults count even in the warm-up.
    pub fn record(&self, op: Op, due: Instant, ended: Instant, checked: Checked) {
        let (mut tally, wait, is_right) = (self.tally(), ended - due, checked.is_ok());
        let is_refused =
            checked.as_ref().is_err_and(|fault| fault.kind_of_error() == Some(REFUSED));
        match checked {
            Ok(()) => tally.all_ops += 1,
            Err(fault) => tally.fault(op.name(), fault),
        }
        if ended < self.window.start {
            return;
        }
        let in_window = u64::from(ended < self.window.end);
        if is_right {
            let waits = tally.ops.entry(op).or_default();
            waits.count += in_window;
            waits.micros.record(wait.as_micros() as u64).expect("the histogram grows as needed");
        }
        tally.longest_wait = tally.longest_wait.max(wait);
        let second = ((ended - self.window.start).as_secs() as usize).min(tally.timeline.len() - 1);
        tally.longest[second].count_wait(op, wait);
        let second = &mut tally.timeline[second];
        if is_right {
            second.ops += in_window;
            second.count_wait(wait);
        }
        second.errors += u64::from(!is_right);
        second.refused += u64::from(is_refused);
        second.longest_wait_ms = second.longest_wait_ms.max(wait.as_micros() as f64 / 1e3);
    }

    /// Enters how late a call of an open loop `began`. Its wait includes that.
    pub fn record_start(&self, due: Instant, began: Instant) {
        if self.window.contains(&due) {
            let Waits { count, micros } = &mut self.tally().sent_late;
            *count += 1;
            micros.record((began - due).as_micros() as u64).expect("the histogram grows as needed");
        }
    }

    /// Enters calls of an open loop that were never made, since the cluster had fallen so far behind.
    pub fn never_sent(&self, count: u64, first_due: Instant) {
        let mut tally = self.tally();
        *tally.errors.entry("never_sent").or_default() += count;
        tally.longest_wait = tally.longest_wait.max(first_due.elapsed());
    }
}

impl Tally {
    pub fn fault(&mut self, during: &str, fault: Fault) {
        let (count, examples) = match fault.kind_of_error() {
            Some(kind) => (self.errors.entry(kind).or_default(), &mut self.error_examples),
            None => (&mut self.wrong_answers, &mut self.wrong_examples),
        };
        *count += 1;
        if examples.len() < MAX_EXAMPLES {
            keep_example(examples, format!("{during}: {fault}"));
        }
    }
}

pub(crate) fn keep_example(examples: &mut Vec<String>, example: String) {
    if examples.len() < MAX_EXAMPLES && !examples.contains(&example) {
        examples.push(example);
    }
}
