//! Exactly once: the outcome of every mutation, stored in the same write as its effect.
//!
//! An outcome is dropped only once its request is past the horizon, and a request past the horizon is
//! never run. Both go by log time, which never falls, so no request finds a gap between the two.

use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::write::{HORIZON, Outcome, RequestId};
use tidewater_protocol::{Failure, Time};
use tidewater_store::{Fault, State};

use crate::table::{Cell, Table, due_keys};

const OUTCOMES: Table<RequestId, Outcome> = Table::new(b'o');

/// Where pruning got to. Starting there saves stepping over what the store has yet to compact away.
const PRUNED: Cell<Time> = Table::new(b'O');

/// The reply to a request that must not be run, because it has been or may have been.
pub fn recall(
    state: &dyn State,
    id: &RequestId,
    now: Time,
) -> Result<Option<Result<Outcome, Failure>>, Fault> {
    Ok(match OUTCOMES.get(state, id)? {
        Some(_) if planted::is(Bug::ForgetOutcomes) => None,
        Some(outcome) => Some(Ok(outcome)),
        None => is_past_horizon(id, now).then_some(Err(Failure::Expired)),
    })
}

pub fn remember(state: &mut dyn State, id: &RequestId, outcome: &Outcome, now: Time) {
    // A transaction can outlast the horizon. Pruning may have passed its place by then.
    if !is_past_horizon(id, now) {
        OUTCOMES.put(state, id, outcome);
    }
}

pub fn any_expired(state: &dyn State, now: Time) -> Result<bool, Fault> {
    Ok(expired(state, now)?.next().transpose()?.is_some())
}

pub fn prune(state: &mut dyn State, now: Time) -> Result<(), Fault> {
    let expired: Vec<_> = expired(state, now)?.collect::<Result<_, _>>()?;
    expired.iter().for_each(|id| OUTCOMES.delete(state, id));
    if let Some(last) = expired.last() {
        PRUNED.put(state, &(), &last.first_sent);
    }
    Ok(())
}

fn expired(
    state: &dyn State,
    now: Time,
) -> Result<impl Iterator<Item = Result<RequestId, Fault>>, Fault> {
    let rows = OUTCOMES.scan(state, &(), &PRUNED.load(state)?);
    Ok(due_keys(rows, move |id| is_past_horizon(id, now)))
}

fn is_past_horizon(id: &RequestId, now: Time) -> bool {
    id.first_sent + HORIZON < now
}
