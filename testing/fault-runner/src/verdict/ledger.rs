//! Checks a ledger. One client wrote it, one call after another, so the states that it went through
//! are known, and each read must show one that its reader was allowed to see. This needs no log
//! times, so it holds mounts to the same promises as the library.

use std::collections::BTreeSet;

use tidewater_client::{FsError, RegionId};
use tidewater_simulator::check::one_timeline;
use tidewater_simulator::history::{Answer, Op, Outcome, Record};
use tidewater_simulator::model::Tree;

use super::findings::{Findings, Promise};
use crate::record::{AUDITOR, Round};

/// The writes that were or may have been applied, and the tree before each and after the last.
struct Past<'a> {
    writes: Vec<&'a Record>,
    trees: Vec<Tree>,
    mounts: &'a BTreeSet<u32>,
}

pub fn check(round: &Round, visits: &[Round], findings: &mut Findings) {
    let past = Past::replay(round, findings);
    past.check_reads(round, true, findings);
    visits.iter().for_each(|visit| past.check_reads(visit, false, findings));
    check_audit(round, findings);

    // Log times pin each answer to one state, where real time allows several.
    if !past.writes.iter().any(|write| round.mounts.contains(&write.client)) {
        let own = round.calls.iter().filter(|call| !round.mounts.contains(&call.client));
        let visitors = visits.iter().flat_map(|visit| &visit.calls);
        let visitors = visitors.map(|call| Record { client: u32::MAX, ..call.clone() });
        let history: Vec<_> = own.cloned().chain(visitors).collect();
        findings.judge(Promise::P7, "ledgers replayed by log time", 1, one_timeline(&history));
    }
}

/// The last audit must have had an answer to every call.
fn check_audit(round: &Round, findings: &mut Findings) {
    let audit = round.calls.iter().rev().filter(|call| call.client == AUDITOR);
    let mut unanswered = None;
    for call in audit {
        unanswered = unanswered.or(call.result().is_none().then_some(call));
        if matches!(call.op, Op::List { .. }) {
            let verdict = unanswered.map_or(Ok(()), |call| Err(format!("unreadable: {call}")));
            return findings.judge(Promise::P1, "ledgers audited", 1, verdict);
        }
    }
    findings.judge(Promise::P1, "ledgers audited", 1, Err(format!("{} was not", round.dir)));
}

impl<'a> Past<'a> {
    fn replay(round: &'a Round, findings: &mut Findings) -> Past<'a> {
        let (mut tree, mut writes) = (Tree::default(), Vec::new());
        let mut trees = vec![tree.clone()];
        for write in round.calls.iter().filter(|call| call.op.is_write()) {
            if write.result().is_some() {
                let verdict = write.is_applied().then_some(());
                let verdict = verdict.ok_or_else(|| format!("it met its own effect: {write}"));
                findings.judge_call(
                    Promise::P4,
                    "writes that can succeed only once",
                    write,
                    verdict,
                );
            }
            if write.is_applied() || write.outcome == Outcome::Unknown {
                let verdict = tree.apply(&write.user, &write.op).map(drop);
                let verdict = verdict.map_err(|no| format!("{write}, but the model says {no:?}"));
                findings.judge_call(Promise::P2, "writes to ledgers", write, verdict);
                writes.push(write);
                trees.push(tree.clone());
            }
        }
        Past { writes, trees, mounts: &round.mounts }
    }

    /// Real time orders the reads among themselves, and against the writes only if `is_own`.
    fn check_reads(&self, round: &Round, is_own: bool, findings: &mut Findings) {
        let is_read = |call: &&Record| !call.op.is_write() && call.result().is_some();
        let mut reads: Vec<_> = round.calls.iter().filter(is_read).collect();
        reads.sort_by_key(|read| read.began);
        let mut seen: Vec<(&Record, usize)> = Vec::new();
        for read in reads {
            let binds = |earlier: &Record| {
                let are_in_primary = [earlier.region, read.region] == [RegionId::FIRST; 2];
                earlier.ended <= read.began && (earlier.client == read.client || are_in_primary)
            };
            let floor = seen.iter().filter(|(earlier, _)| binds(earlier)).map(|&(_, state)| state);
            let (first, last) = if is_own { self.bounds(read) } else { (0, self.writes.len()) };
            let first = floor.fold(first, usize::max);
            let is_mount = is_own && self.mounts.contains(&read.client);
            let state = (first..=last).find(|&state| self.shows(state, read, is_mount));
            seen.extend(state.map(|state| (read, state)));
            let verdict = state.map(drop).ok_or_else(|| self.explain(read, first, last, is_mount));
            let (promise, what) = match (read.region == RegionId::FIRST, is_mount) {
                _ if read.client == AUDITOR => (Promise::P1, "files and listings read back"),
                (true, false) => (Promise::P2, "reads of ledgers in the primary"),
                (true, true) => (Promise::P2, "reads of ledgers through a mount in the primary"),
                (false, false) => (Promise::P7, "reads of ledgers elsewhere"),
                (false, true) => (Promise::P7, "reads of ledgers through a mount elsewhere"),
            };
            findings.judge_call(promise, what, read, verdict);
        }
    }

    /// The earliest and the latest state that a read may show.
    fn bounds(&self, read: &Record) -> (usize, usize) {
        let is_due = |write: &&Record| {
            let is_near = [RegionId::FIRST, write.region].contains(&read.region);
            is_near && write.is_applied() && write.ended <= read.began
        };
        let first = self.writes.iter().rposition(is_due).map_or(0, |index| index + 1);
        (first, self.writes.iter().filter(|write| write.began < read.ended).count())
    }

    fn shows(&self, state: usize, read: &Record, is_mount: bool) -> bool {
        let expected = self.trees[state].clone().apply(&read.user, &read.op);
        read.result().is_some_and(|result| agree(result, &expected, is_mount))
    }

    fn explain(&self, read: &Record, first: usize, last: usize, is_mount: bool) -> String {
        let shown: Vec<_> =
            (0..self.trees.len()).filter(|&state| self.shows(state, read, is_mount)).collect();
        let write = first.checked_sub(1).map(|index| format!("\n  after {}", self.writes[index]));
        let write = write.unwrap_or_default();
        format!("{read}\n  shows states {shown:?}, where {first} to {last} are allowed{write}")
    }
}

/// Owners and modes are left out, since a mount's are those of its process.
fn agree(
    result: &Result<Answer, FsError>,
    expected: &Result<Answer, FsError>,
    is_mount: bool,
) -> bool {
    let (Ok(Answer::Listing(listed)), Ok(Answer::Listing(expected))) = (result, expected) else {
        return result == expected;
    };
    let sizes = [listed, expected].map(|it| it.values().map(|stat| stat.map(|stat| stat.size)));
    let [sizes, expected_sizes] = sizes;
    listed.keys().eq(expected.keys()) && (is_mount || sizes.eq(expected_sizes))
}
