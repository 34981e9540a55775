//! Exactly once: the outcome of every mutation, stored in the same write as its effect.
//!
//! An outcome is dropped only once its request is past the horizon, and a request past the horizon is
//! never run. Both go by log time, which never falls, so no request finds a gap between the two.
//!
//! Outcomes are kept in pages, like the leaves of a B-tree, so that the store sees one row for many.
//! Requests sort by when they were first sent. Nearly all belong to one of the last pages, which
//! are in memory, and the first pages expire whole.

use std::collections::BTreeSet;

use bytes::Bytes;
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::write::{HORIZON, Outcome, RequestId};
use tidewater_protocol::{ClientId, Failure, Time, codec};
use tidewater_store::{Fault, State};

use crate::key::Key;
use crate::table::{Cell, Raw, Table, decode, due_keys};

/// A page is stored under its *bound*, and holds the requests up to that from the bound before.
const PAGES: Table<RequestId, Raw> = Table::new(b'o');
const LAST_BOUND: RequestId =
    RequestId { first_sent: Time::MAX, client: ClientId(u64::MAX), sequence: u64::MAX };

/// Where pruning got to. Starting there saves stepping over what the store has yet to compact away.
const PRUNED: Cell<Time> = Table::new(b'O');

/// A page that reaches the first size gives its lowest requests to a new page of the second.
const FULL_SLOTS: usize = 32;
const SPLIT_SLOTS: usize = 24;

/// The page of a request that is older than this many pages takes a scan to find.
const MAX_KNOWN_BOUNDS: usize = 512;

/// A page is slots in no order. Each has a request's id as a key, the length of its outcome, and that.
type Slot = [u8; SLOT_BYTES];
const ID_BYTES: usize = 24;
const SLOT_BYTES: usize = 44;

/// The outcomes of one state machine.
#[derive(Debug)]
pub struct Outcomes {
    /// The highest bounds, without a gap. It only saves time, so replicas need not agree on it.
    bounds: BTreeSet<RequestId>,
}

impl Default for Outcomes {
    fn default() -> Outcomes {
        Outcomes { bounds: [LAST_BOUND].into() }
    }
}

impl Outcomes {
    /// The reply to a request that must not be run, because it has been or may have been.
    pub fn recall(
        &self,
        state: &dyn State,
        id: &RequestId,
        now: Time,
    ) -> Result<Option<Result<Outcome, Failure>>, Fault> {
        let ((_, page), key) = (self.page_of(state, id)?, id.to_bytes());
        Ok(match slots(&page).iter().find(|slot| slot[..ID_BYTES] == key) {
            Some(_) if planted::is(Bug::ForgetOutcomes) => None,
            Some(slot) => Some(Ok(outcome_in(slot)?)),
            None => is_past_horizon(id, now).then_some(Err(Failure::Expired)),
        })
    }

    /// Stores the outcome of a request that has none.
    pub fn remember(
        &mut self,
        state: &mut dyn State,
        id: &RequestId,
        outcome: &Outcome,
        now: Time,
    ) -> Result<(), Fault> {
        // A transaction can outlast the horizon. Pruning may have passed its place by then.
        if is_past_horizon(id, now) {
            return Ok(());
        }
        let (bound, page) = self.page_of(state, id)?;
        let mut slots = [slots(&page), &[slot_of(id, outcome)]].concat();
        if slots.len() >= FULL_SLOTS {
            slots.sort_unstable();
            let new_bound = id_in(&slots[SPLIT_SLOTS - 1]);
            PAGES.put(state, &new_bound, &page_from(slots.drain(..SPLIT_SLOTS).collect()));
            if self.bounds.contains(&bound) {
                self.bounds.insert(new_bound);
            }
            if self.bounds.len() > MAX_KNOWN_BOUNDS {
                self.bounds.pop_first();
            }
        }
        PAGES.put(state, &bound, &page_from(slots));
        Ok(())
    }

    /// Whether [`Outcomes::prune`] would drop anything.
    pub fn any_expired(&self, state: &dyn State, now: Time) -> Result<bool, Fault> {
        Ok(expired(state, now)?.next().transpose()?.is_some() || is_last_expired(state, now)?)
    }

    /// Drops a batch of the pages whose requests are all past the horizon.
    pub fn prune(&mut self, state: &mut dyn State, now: Time) -> Result<(), Fault> {
        let expired: Vec<_> = expired(state, now)?.collect::<Result<_, _>>()?;
        for bound in expired {
            PAGES.delete(state, &bound);
            PRUNED.put(state, &(), &bound.first_sent);
            self.bounds.remove(&bound);
        }
        if is_last_expired(state, now)? {
            PAGES.delete(state, &LAST_BOUND);
        }
        Ok(())
    }

    /// The page that `id` belongs to, and its bound.
    fn page_of(&self, state: &dyn State, id: &RequestId) -> Result<(RequestId, Raw), Fault> {
        if self.bounds.first() < Some(id) {
            let bound = *self.bounds.range(id..).next().expect("nothing is above the last bound");
            return Ok((bound, PAGES.get(state, &bound)?.unwrap_or_default()));
        }
        Ok(PAGES.scan(state, &(), id).next().transpose()?.unwrap_or((LAST_BOUND, Raw::default())))
    }
}

fn slots(page: &Raw) -> &[Slot] {
    page.0.as_chunks().0
}

fn page_from(slots: Vec<Slot>) -> Raw {
    Raw(slots.into_flattened().into())
}

fn slot_of(id: &RequestId, outcome: &Outcome) -> Slot {
    let mut slot = id.to_bytes();
    slot.push(0);
    codec::encode_into(outcome, &mut slot);
    slot[ID_BYTES] = (slot.len() - ID_BYTES - 1) as u8;
    slot.resize(slot.len().max(SLOT_BYTES), 0);
    slot.try_into().expect("an outcome is a time, and an id or a no")
}

fn id_in(slot: &Slot) -> RequestId {
    Key::read(&mut Bytes::copy_from_slice(slot)).expect("any bytes make an id")
}

fn outcome_in(slot: &Slot) -> Result<Outcome, Fault> {
    decode(slot[ID_BYTES + 1..].get(..slot[ID_BYTES].into()).unwrap_or_default())
}

fn expired(
    state: &dyn State,
    now: Time,
) -> Result<impl Iterator<Item = Result<RequestId, Fault>>, Fault> {
    let rows = PAGES.scan(state, &(), &PRUNED.load(state)?);
    Ok(due_keys(rows, move |bound| is_past_horizon(bound, now)))
}

fn is_last_expired(state: &dyn State, now: Time) -> Result<bool, Fault> {
    let newest =
        PAGES.get(state, &LAST_BOUND)?.and_then(|page| slots(&page).iter().max().map(id_in));
    Ok(newest.is_some_and(|id| is_past_horizon(&id, now)))
}

fn is_past_horizon(id: &RequestId, now: Time) -> bool {
    id.first_sent + HORIZON < now
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::time::Duration;

    use proptest::collection::vec;
    use proptest::prelude::*;
    use tidewater_protocol::{DirId, No, Timed};
    use tidewater_store::MemoryState;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(8))]

        /// One replica is restarted all the time, and the other never.
        #[test]
        fn every_request_is_recalled_or_expired_in_whatever_order_they_come(
            ages_s in vec(prop_oneof![0..3u64, 0..700u64], 0..1500),
        ) {
            let (mut state, mut outcomes) = (MemoryState::default(), Outcomes::default());
            let (mut restarted, mut model) = (MemoryState::default(), BTreeMap::new());
            let mut now = Time::ZERO + HORIZON * 2;
            for (sequence, age_s) in (0..).zip(ages_s) {
                now = now + Duration::from_secs(1);
                let first_sent = now - Duration::from_secs(age_s);
                let id = RequestId { first_sent, client: ClientId(age_s), sequence };
                let expired = is_past_horizon(&id, now).then_some(Err(Failure::Expired));
                assert_eq!(outcomes.recall(&state, &id, now).unwrap(), expired);
                let value = if age_s == 0 { Err(No::Exists) } else { Ok(Some(DirId(!age_s))) };
                let outcome = Timed { time: now, value };
                for (it, state) in [(&mut outcomes, &mut state), (&mut <_>::default(), &mut restarted)] {
                    it.remember(state, &id, &outcome, now).unwrap();
                    it.prune(state, now).unwrap();
                }
                model.insert(id, outcome);
            }
            assert_eq!(state, restarted);
            for (id, outcome) in model {
                let recalled = outcomes.recall(&state, &id, now).unwrap().unwrap();
                assert!(recalled == Ok(outcome) || (is_past_horizon(&id, now) && recalled.is_err()));
            }
            outcomes.prune(&mut state, now + HORIZON * 2).unwrap();
            assert_eq!(PAGES.all(&state).count(), 0);
        }
    }
}
