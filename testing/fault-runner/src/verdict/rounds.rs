//! Checks one round against every promise that it bears on.

use std::ops::Range;
use std::time::Duration;

use tidewater_client::RegionId;
use tidewater_simulator::check::{
    closed_is_visible, linearizable, never_back_in_time, one_timeline,
};
use tidewater_simulator::history::{Answer, Data, Op, Outcome, Record};
use tidewater_simulator::sharing::{self, Ending, Step};

use super::findings::{Findings, Promise};
use super::{claim, ledger};
use crate::record::{Fault, Game, Header, Round};

/// A region has this long to notice that it is cut off.
const NOTICE_S: f64 = 3.0;

/// A call that began this long before a cut ended must not have waited for that.
const PROMPT_S: f64 = 5.0;

/// A node that has just come back is the one most likely to answer wrongly.
const AFTERMATH_S: f64 = 2.0;

/// A region may show its old tree for this long after a cut. A guess, for a busy machine.
const CATCH_UP_S: f64 = 10.0;

/// The faults, on the clock of one record.
pub struct Circumstances {
    troubled: Vec<Range<Duration>>,
    cuts: Vec<Cut>,
    /// When only one node was in trouble, and how.
    alone: Vec<(Range<Duration>, String)>,
}

struct Cut {
    /// Those that cannot reach the primary.
    regions: Vec<RegionId>,
    /// When a call has to begin, to be sure to meet the cut and nothing but the cut.
    sure: Range<Duration>,
    healed: Duration,
    /// From when the primary may have purged what those regions still list, if the cut lasted so long.
    abandoned: Option<Duration>,
    /// Whether no other fault could excuse a call that got no answer.
    is_alone: bool,
}

impl Circumstances {
    pub fn new(header: &Header, faults: &[Fault]) -> Circumstances {
        let at = |unix_s: f64| Duration::from_secs_f64((unix_s - header.began_unix_s).max(0.0));
        let cut = |fault: &Fault| {
            let is_cut_off = |id: &u8| {
                [0, usize::from(*id)].iter().any(|&it| header.regions[it] == fault.target)
            };
            let overlaps = |other: &&Fault| {
                other.began_unix_s < fault.ended_unix_s && fault.began_unix_s < other.ended_unix_s
            };
            Cut {
                regions: (1..header.regions.len() as u8).filter(is_cut_off).map(RegionId).collect(),
                sure: at(fault.began_unix_s + NOTICE_S)..at(fault.ended_unix_s - PROMPT_S),
                healed: at(fault.ended_unix_s),
                abandoned: Some(at(fault.began_unix_s) + header.region_grace)
                    .filter(|&it| it <= at(fault.ended_unix_s)),
                is_alone: faults.iter().filter(overlaps).count() == 1,
            }
        };
        let troubled =
            faults.iter().map(|it| at(it.began_unix_s)..at(it.ended_unix_s + AFTERMATH_S));
        let cuts = faults.iter().filter(|fault| fault.kind == Fault::CUT).map(cut);
        let alone = faults.iter().filter(|fault| fault.kind.starts_with(Fault::ALONE)).map(|it| {
            (at(it.began_unix_s)..at(it.ended_unix_s), format!("{} {}", it.target, it.kind))
        });
        Circumstances { troubled: troubled.collect(), cuts: cuts.collect(), alone: alone.collect() }
    }

    /// Whether the region of a read had been given up, and had not caught up when it began.
    fn was_given_up(&self, region: RegionId, read: Range<Duration>) -> bool {
        self.cuts.iter().any(|cut| {
            cut.regions.contains(&region)
                && cut.abandoned.is_some_and(|it| it <= read.end)
                && read.start < cut.healed + Duration::from_secs_f64(CATCH_UP_S)
        })
    }
}

/// Checks a round on files that several clients write.
pub fn check_sharing(
    dir: &str,
    steps: &[Step],
    circumstances: &Circumstances,
    findings: &mut Findings,
) {
    for step in steps.iter().filter(|it| it.ending == Ending::Gone) {
        let is_due = circumstances.was_given_up(step.region, step.during.clone());
        let why = format!("{dir}: a version was purged under its reader:\n  {step:?}");
        findings.judge(
            if is_due { Promise::H4 } else { Promise::P1 },
            "errors that are not retryable",
            1,
            Err(why),
        );
    }
    let verdict = sharing::check(steps).map_err(|why| format!("{dir}: {why}"));
    findings.judge(Promise::P1, "appends, locks, updates and claims", steps.len(), verdict);
}

/// Checks `round`, and the `visits` that other processes paid to it.
pub fn check(round: &Round, visits: &[Round], circumstances: &Circumstances) -> Findings {
    let mut findings = Findings { troubled: circumstances.troubled.clone(), ..Findings::default() };
    for cut in &circumstances.cuts {
        check_cut(round, cut, &mut findings);
    }
    for (lasted, trouble) in &circumstances.alone {
        for call in round.calls.iter().filter(|call| lasted.contains(&call.began)) {
            let verdict = call.result().map(drop).ok_or_else(|| format!("{trouble}: {call}"));
            findings.judge(Promise::P6, "calls while one node was in trouble", 1, verdict);
        }
    }
    match round.game {
        Game::Race => check_race(&round.calls, &mut findings),
        Game::Claim => claim::check(round, &mut findings),
        Game::Ledger => ledger::check(round, visits, &mut findings),
        // The rest is checked with the ledger that was visited.
        Game::Visit => return findings,
    }
    check_bytes(round, visits, circumstances, &mut findings);
    findings
}

fn check_race(calls: &[Record], findings: &mut Findings) {
    let answered = calls.iter().filter(|call| call.result().is_some());
    let ordered = answered.clone().filter(|it| it.region == RegionId::FIRST || it.is_applied());
    findings.judge(Promise::P2, "racing calls linearized", ordered.count(), linearizable(calls));
    let verdict = never_back_in_time(calls).and(closed_is_visible(calls)).and(one_timeline(calls));
    findings.judge(Promise::P7, "racing calls replayed by log time", answered.count(), verdict);
}

/// Whatever is read is the whole of something that was saved, and whose save was not refused.
fn check_bytes(
    round: &Round,
    visits: &[Round],
    circumstances: &Circumstances,
    findings: &mut Findings,
) {
    let saves = |data: Option<Data>| {
        let is_of =
            move |op: &Op| matches!(op, Op::Save { data: saved, .. } if Some(*saved) == data);
        round.calls.iter().filter(move |call| is_of(&call.op))
    };
    for read in round.calls.iter().chain(visits.iter().flat_map(|visit| &visit.calls)) {
        let Some(Ok(Answer::Data(data))) = read.result() else { continue };
        let verdict = saves(*data).next().map(drop).ok_or_else(|| format!("wrong bytes: {read}"));
        let is_primary = read.region == RegionId::FIRST;
        let what = if is_primary { "files read in the primary" } else { "files read elsewhere" };
        findings.judge_call(Promise::P3, what, read, verdict);
    }
    // A file that was moved away may have been removed under its new name.
    let retires = |it: &Record, read: &Record| {
        let Op::Get { path: own } = &read.op else { return false };
        let takes_it = match &it.op {
            Op::Remove { path } => path == own,
            Op::Move { from, to, replace } => from == own || (*replace && to == own),
            _ => false,
        };
        takes_it && it.outcome != Outcome::Refused
    };
    for read in round.gone.iter().map(|&place| &round.calls[place]) {
        let is_due = circumstances.was_given_up(read.region, read.began..read.ended)
            && round.calls.iter().any(|it| retires(it, read));
        let promise = if is_due { Promise::H4 } else { Promise::P3 };
        findings.judge(promise, "errors that are not retryable", 1, Err(format!("EIO: {read}")));
    }
    for surprise in &round.surprises {
        findings.judge(Promise::P3, "errors that are not retryable", 1, Err(surprise));
    }
    for refused in round.calls.iter().filter(|call| call.outcome == Outcome::Refused) {
        let Op::Save { data, .. } = refused.op else { continue };
        let was_read = |call: &&Record| call.result() == Some(&Ok(Answer::Data(Some(data))));
        let is_final = saves(Some(data)).all(|save| save.outcome == Outcome::Refused);
        let read = round.calls.iter().find(was_read).filter(|_| is_final);
        let verdict = read.map_or(Ok(()), |read| Err(format!("{refused}\n  and yet {read}")));
        findings.judge(Promise::P5, "refused saves never read", 1, verdict);
    }
}

/// While a region cannot reach the primary, its writes are refused and its reads go on.
fn check_cut(round: &Round, cut: &Cut, findings: &mut Findings) {
    let is_within = |it: &Record| cut.regions.contains(&it.region) && cut.sure.contains(&it.began);
    for (place, call) in round.calls.iter().enumerate().filter(|it| is_within(it.1)) {
        let is_prompt = call.ended <= cut.healed;
        let (what, is_right) = match (&call.op, &call.outcome) {
            (op, _) if op.is_write() && !cut.is_alone => {
                ("writes while cut off", !(is_prompt && call.is_applied()))
            }
            (op, outcome) if op.is_write() => {
                let is_no = matches!(outcome, Outcome::Refused | Outcome::Answered(_, Err(_)));
                ("writes while cut off", is_prompt && is_no && !round.busy.contains(&place))
            }
            _ if !cut.is_alone => continue,
            // The bytes may not have been copied yet, which P3 allows.
            (Op::Get { .. }, _) if !is_prompt || call.result().is_none() => continue,
            _ => ("reads while cut off", is_prompt && call.result().is_some()),
        };
        let healed = cut.healed.as_secs_f64();
        let verdict =
            is_right.then_some(()).ok_or_else(|| format!("cut until {healed:.3}: {call}"));
        findings.judge(Promise::P5, what, 1, verdict);
    }
}
