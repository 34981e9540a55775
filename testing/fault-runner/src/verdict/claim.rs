//! Checks moves of one file that raced: one won at most, and the file is where that one put it.

use tidewater_client::RegionId;
use tidewater_simulator::history::{Answer, Op, Outcome, Record};

use super::findings::{Findings, Promise};
use crate::record::Round;

pub fn check(round: &Round, findings: &mut Findings) {
    for save in round.calls.iter().filter(|call| call.is_applied()) {
        let Op::Save { path, .. } = &save.op else { continue };
        let is_claim = |call: &&Record| matches!(&call.op, Op::Move { from, .. } if from == path);
        let claims: Vec<_> = round.calls.iter().filter(is_claim).collect();
        let verdict = one_winner(round, save, &claims).map_err(|problem| {
            claims
                .iter()
                .fold(format!("{path} {problem}:"), |text, call| format!("{text}\n  {call}"))
        });
        findings.judge(Promise::P2, "moves that raced for one file", claims.len(), verdict);
    }
}

fn one_winner(round: &Round, save: &Record, claims: &[&Record]) -> Result<(), String> {
    let won: Vec<_> = claims.iter().copied().filter(|claim| claim.is_applied()).collect();
    let unknown = claims.iter().copied().filter(|claim| claim.outcome == Outcome::Unknown);
    // Any other region may not have had the file yet.
    let had_it = |claim: &&Record| [RegionId::FIRST, save.region].contains(&claim.region);
    let is_taken = claims.iter().any(|claim| had_it(claim) && claim.result().is_some());
    let last_calls: Vec<_> = match won[..] {
        [] => unknown.chain((!is_taken).then_some(save)).collect(),
        [winner] => vec![winner],
        _ => return Err("was moved twice".into()),
    };
    if last_calls.is_empty() {
        return Err("was gone, though nobody moved it".into());
    }
    let Some((list, Ok(Answer::Listing(listing)))) =
        round.calls.last().and_then(|it| Some((it, it.result()?)))
    else {
        return Ok(());
    };
    let is_listed = |call: &&Record| {
        let path = call.op.paths().pop().unwrap_or_default();
        path.get(round.dir.len() + 1..).is_some_and(|path| listing.contains_key(path))
    };
    let shown: Vec<_> = claims.iter().copied().chain([save]).filter(is_listed).collect();
    let is_among = |call: &Record| last_calls.iter().any(|last| last.op == call.op);
    let may_lag = won.iter().all(|it| ![RegionId::FIRST, it.region].contains(&list.region));
    match shown[..] {
        [call] if is_among(call) || (may_lag && call.op == save.op) => Ok(()),
        _ => Err(format!("is not in its one place in\n  {list}\n  after")),
    }
}
