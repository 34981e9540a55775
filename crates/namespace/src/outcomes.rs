//! Exactly once: the outcome of every mutation, stored in the same write as its effect.
//!
//! An outcome is dropped only once its request is past the horizon, and a request past the horizon is
//! never run. Both go by log time, which never falls, so no request finds a gap between the two.
//!
//! Outcomes are kept in pages, like the leaves of a B-tree, so that the store sees one row for many.
//! Requests sort by when they were first sent. Nearly all belong to the last page, which is in
//! memory, and the first pages expire whole.

use std::borrow::Cow;
use std::collections::BTreeSet;

use bytes::Bytes;
use tidewater_kv::{KvError, State};
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::write::{HORIZON, Outcome, RequestId};
use tidewater_protocol::{ClientId, RpcError, Time, codec};

use crate::key::Key;
use crate::table::{Cell, Table, Value, decode, due_keys};

/// A page is stored under its *bound*, and holds the requests up to that from the bound before.
const PAGES: Table<RequestId, Page> = Table::new(b'o');
const LAST_BOUND: RequestId =
    RequestId { first_sent: Time::MAX, client: ClientId(u64::MAX), sequence: u64::MAX };

/// Where pruning got to. Starting there saves stepping over what the store has yet to compact away.
const PRUNED: Cell<Time> = Table::new(b'O');

/// A page that reaches the first size gives its lowest requests to a new page of the second.
const FULL_SLOTS: usize = 32;
const SPLIT_SLOTS: usize = 24;

/// The page of a request that is older than this many pages takes a scan to find.
const MAX_KNOWN_BOUNDS: usize = 512;

/// Slots in no order, one after another. A *slot* is a request's id as a key, the length of its
/// outcome in one byte, and that outcome.
#[derive(Debug, Default)]
struct Page(Vec<u8>);

const ID_BYTES: usize = 24;

/// The outcomes of one state machine.
#[derive(Debug)]
pub struct ReplyCache {
    /// The highest bounds, without a gap. It only saves time, so replicas need not agree on it.
    bounds: BTreeSet<RequestId>,
    /// A copy of the page at [`LAST_BOUND`].
    last: Page,
    /// What is known of that page without going through it.
    outline: Outline,
}

/// Nearly every request is newer than all that came before, and so is known to be new, and to belong to the last page.
#[derive(Debug)]
struct Outline {
    slots: usize,
    oldest: Option<RequestId>,
    newest: Option<RequestId>,
}

impl Outline {
    fn of(page: &Page) -> Outline {
        let (oldest, newest) = (page.slots().min().map(id_in), page.slots().max().map(id_in));
        Outline { slots: page.slots().count(), oldest, newest }
    }

    fn is_before(&self, id: &RequestId) -> bool {
        self.newest.is_some_and(|newest| newest < *id)
    }
}

impl ReplyCache {
    pub fn load(state: &dyn State) -> Result<ReplyCache, KvError> {
        let last = page_at(state, &LAST_BOUND)?;
        Ok(ReplyCache { bounds: [LAST_BOUND].into(), outline: Outline::of(&last), last })
    }

    /// The reply to a request that must not be run, because it has been or may have been.
    pub fn recall(
        &self,
        state: &dyn State,
        id: &RequestId,
        now: Time,
    ) -> Result<Option<Result<Outcome, RpcError>>, KvError> {
        let page = match self.bound_of(state, id)? {
            LAST_BOUND => &self.last,
            bound => &page_at(state, &bound)?,
        };
        let slot = if self.outline.is_before(id) { None } else { page.find(id) };
        Ok(match slot {
            Some(_) if planted::is(Bug::ForgetOutcomes) => None,
            Some(slot) => Some(Ok(decode(&slot[ID_BYTES + 1..])?)),
            None => is_past_horizon(id, now).then_some(Err(RpcError::Expired)),
        })
    }

    /// Stores the outcome of a request that has none.
    pub fn remember(
        &mut self,
        state: &mut dyn State,
        id: &RequestId,
        outcome: &Outcome,
        now: Time,
    ) -> Result<(), KvError> {
        // A transaction can outlast the horizon. Pruning may have passed its place by then.
        if is_past_horizon(id, now) {
            return Ok(());
        }
        let bound = self.bound_of(state, id)?;
        let page = match bound {
            LAST_BOUND => &mut self.last,
            _ => &mut page_at(state, &bound)?,
        };
        page.push(id, outcome);
        let slots = match bound {
            LAST_BOUND => {
                self.outline.slots += 1;
                self.outline.oldest = self.outline.oldest.or(Some(*id)).min(Some(*id));
                self.outline.newest = self.outline.newest.max(Some(*id));
                self.outline.slots
            }
            _ => page.slots().count(),
        };
        if slots >= FULL_SLOTS {
            let (new_bound, lowest) = page.split();
            if bound == LAST_BOUND {
                self.outline = Outline::of(page);
            }
            PAGES.put(state, &new_bound, &lowest);
            if self.bounds.contains(&bound) {
                self.bounds.insert(new_bound);
            }
            if self.bounds.len() > MAX_KNOWN_BOUNDS {
                self.bounds.pop_first();
            }
        }
        PAGES.put(state, &bound, page);
        Ok(())
    }

    /// Whether [`ReplyCache::prune`] would drop anything.
    pub fn any_expired(&self, state: &dyn State, now: Time) -> Result<bool, KvError> {
        Ok(expired(state, now)?.next().transpose()?.is_some() || self.is_last_expired(now))
    }

    /// Drops a batch of the pages whose requests are all past the horizon.
    pub fn prune(&mut self, state: &mut dyn State, now: Time) -> Result<(), KvError> {
        let expired: Vec<_> = expired(state, now)?.collect::<Result<_, _>>()?;
        for bound in expired {
            PAGES.delete(state, &bound);
            PRUNED.put(state, &(), &bound.first_sent);
            self.bounds.remove(&bound);
        }
        if self.is_last_expired(now) {
            self.last.0.clear();
            self.outline = Outline::of(&self.last);
            PAGES.delete(state, &LAST_BOUND);
        }
        Ok(())
    }

    fn is_last_expired(&self, now: Time) -> bool {
        self.outline.newest.is_some_and(|newest| is_past_horizon(&newest, now))
    }

    /// The bound of the page that `id` belongs to.
    fn bound_of(&self, state: &dyn State, id: &RequestId) -> Result<RequestId, KvError> {
        if self.outline.oldest.is_some_and(|oldest| oldest <= *id) {
            return Ok(LAST_BOUND);
        }
        if self.bounds.first() < Some(id) {
            return Ok(*self.bounds.range(id..).next().expect("nothing is above the last bound"));
        }
        Ok(PAGES.scan(state, &(), id).next().transpose()?.map_or(LAST_BOUND, |(bound, _)| bound))
    }
}

impl Page {
    fn slots(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let len = ID_BYTES + 1 + usize::from(*rest.get(ID_BYTES)?);
            rest.split_off(..len)
        })
    }

    fn find(&self, id: &RequestId) -> Option<&[u8]> {
        let key: [u8; ID_BYTES] = id.to_bytes()[..].try_into().expect("an id is three numbers");
        self.slots().find(|slot| slot.first_chunk() == Some(&key))
    }

    fn push(&mut self, id: &RequestId, outcome: &Outcome) {
        self.0.extend_from_slice(&id.to_bytes());
        let start = self.0.len() + 1;
        self.0.push(0);
        codec::encode_into(outcome, &mut self.0);
        self.0[start - 1] = (self.0.len() - start).try_into().expect("an outcome is a few numbers");
    }

    /// Takes out the lowest requests, and returns their bound and their page.
    fn split(&mut self) -> (RequestId, Page) {
        let mut slots: Vec<_> = self.slots().collect();
        slots.sort_unstable();
        let (lowest, rest) = slots.split_at(SPLIT_SLOTS);
        let split = (id_in(lowest[SPLIT_SLOTS - 1]), Page(lowest.concat()));
        let rest = rest.concat();
        self.0.clear();
        self.0.extend(rest);
        split
    }
}

impl Value for Page {
    fn to_stored<'a>(&'a self, _: &mut [u8]) -> Cow<'a, [u8]> {
        Cow::Borrowed(&self.0)
    }

    fn from_stored(bytes: &[u8]) -> Result<Page, KvError> {
        Ok(Page(bytes.into()))
    }
}

fn page_at(state: &dyn State, bound: &RequestId) -> Result<Page, KvError> {
    Ok(PAGES.get(state, bound)?.unwrap_or_default())
}

fn id_in(slot: &[u8]) -> RequestId {
    Key::read(&mut Bytes::copy_from_slice(slot)).expect("any bytes make an id")
}

fn expired(
    state: &dyn State,
    now: Time,
) -> Result<impl Iterator<Item = Result<RequestId, KvError>>, KvError> {
    let rows = PAGES.queue(state, &(), &PRUNED.load(state)?);
    Ok(due_keys(rows, move |bound| is_past_horizon(bound, now)))
}

fn is_past_horizon(id: &RequestId, now: Time) -> bool {
    id.first_sent + HORIZON < now
}

pin_tables!(PRUNED);

#[cfg(test)]
tidewater_formats::pin!(Wire, Metadata: |samples| {
    use tidewater_formats::example;
    let mut page = Page::default();
    page.push(&example(), &example());
    samples.bytes("PAGES", [&PAGES.example_key()[..], &page.0].concat()).of::<Outcome>();
    samples.bytes("last bound", LAST_BOUND.to_bytes());
});

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::time::Duration;

    use proptest::collection::vec;
    use proptest::prelude::*;
    use tidewater_kv::MemoryState;
    use tidewater_protocol::write::Made;
    use tidewater_protocol::{DirId, FsError, Timed};

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(8))]

        /// One replica is restarted all the time, and the other never.
        #[test]
        fn every_request_is_recalled_or_expired_in_whatever_order_they_come(
            ages_s in vec(prop_oneof![0..3u64, 0..700u64], 0..1500),
        ) {
            let mut state = MemoryState::default();
            let mut outcomes = ReplyCache::load(&state).unwrap();
            let (mut restarted, mut model) = (MemoryState::default(), BTreeMap::new());
            let mut now = Time::ZERO + HORIZON * 2;
            for (sequence, age_s) in (0..).zip(ages_s) {
                now = now + Duration::from_secs(1);
                let first_sent = now - Duration::from_secs(age_s);
                let id = RequestId { first_sent, client: ClientId(age_s), sequence };
                let expired = is_past_horizon(&id, now).then_some(Err(RpcError::Expired));
                assert_eq!(outcomes.recall(&state, &id, now).unwrap(), expired);
                let value = if age_s == 0 { Err(FsError::Exists) } else { Ok(Some(Made::Directory(DirId(!age_s)))) };
                let outcome = Timed { time: now, value };
                let mut loaded = ReplyCache::load(&restarted).unwrap();
                for (it, state) in [(&mut outcomes, &mut state), (&mut loaded, &mut restarted)] {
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
