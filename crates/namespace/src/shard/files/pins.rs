//! Files that are open.
//!
//! A reader keeps its version whatever becomes of the name. So a client that has had a file open for a part
//! of the retention period *pins* it now and then. A pin ages as a removal does, and the file's purge is put
//! off until the pin is pruned. A file has one pin however many have it open, and no user can renew that for good.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_kv::{KvError, State};
use tidewater_protocol::inspect::Row;
use tidewater_protocol::{FileId, Time};

use super::{Files, ONE_RUN, RECORDS, tails};
use crate::Inspection;
use crate::table::{Table, due_keys};

/// By the id of a record or a tail, and by when each ends.
const PINS: Table<(u64, FileId), Pinned> = Table::in_runs(b'n');
const BY_END: Table<(u64, Time, FileId), ()> = Table::in_runs(b'N');

/// A pin begins to age this long after it was renewed, so that a reader has time to renew it
/// however short the retention is. A guess.
const LASTS: Duration = Duration::from_secs(5);

/// A pin that is younger than this is not renewed. It is as often as a client tries, and far less than [`LASTS`].
const SHORTEST_RENEWAL: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct Pinned {
    ends: Time,
    /// When the file would have been purged.
    purge_due: Option<Time>,
}

impl Pinned {
    fn is_exhausted(&self, now: Time, at_most: Duration) -> bool {
        self.purge_due.is_some_and(|due| now.since(due) >= at_most)
    }
}

/// The ids of the record and the tail of `file`, as far as it has them.
fn parts(state: &dyn State, file: FileId) -> Result<impl Iterator<Item = FileId> + use<>, KvError> {
    let whole = RECORDS.get(state, &file)?.map(|_| file);
    Ok(whole.into_iter().chain(tails::of(state, file)?))
}

/// Pins the record and the tail of `file`, unless their purge has been put off for `at_most` already.
pub fn renew(
    state: &mut dyn State,
    now: Time,
    file: FileId,
    at_most: Duration,
) -> Result<(), KvError> {
    for id in parts(state, file)? {
        let old = PINS.get(state, &(ONE_RUN, id))?;
        if !old.as_ref().is_some_and(|old| old.is_exhausted(now, at_most)) {
            let purge_due = old.as_ref().and_then(|old| old.purge_due);
            if let Some(old) = old {
                BY_END.delete(state, &(ONE_RUN, old.ends, id));
            }
            PINS.put(state, &(ONE_RUN, id), &Pinned { ends: now + LASTS, purge_due });
            BY_END.put(state, &(ONE_RUN, now + LASTS, id), &());
        }
    }
    Ok(())
}

/// Returns whether `id` is pinned, and will be purged when that ends.
pub fn put_off_purge(state: &mut dyn State, now: Time, id: FileId) -> Result<bool, KvError> {
    let Some(pin) = PINS.get(state, &(ONE_RUN, id))? else { return Ok(false) };
    PINS.put(state, &(ONE_RUN, id), &Pinned { purge_due: pin.purge_due.or(Some(now)), ..pin });
    Ok(true)
}

pub fn is_pinned(state: &dyn State, id: FileId) -> Result<bool, KvError> {
    Ok(PINS.get(state, &(ONE_RUN, id))?.is_some())
}

/// Whether `id` will be purged when its pin ends.
pub fn is_purge_due(state: &dyn State, id: FileId) -> Result<bool, KvError> {
    Ok(PINS.get(state, &(ONE_RUN, id))?.is_some_and(|pin| pin.purge_due.is_some()))
}

fn ended_by(
    state: &dyn State,
    time: Time,
) -> impl Iterator<Item = Result<(u64, Time, FileId), KvError>> {
    due_keys(BY_END.queue(state, &ONE_RUN, &()), move |key| key.1 <= time)
}

impl Files {
    /// Whether to pin `file` would keep anything for longer. Any reader can ask for pins, and must not fill the log with them.
    pub fn is_worth_pinning(
        &self,
        state: &dyn State,
        now: Time,
        file: FileId,
        at_most: Duration,
    ) -> Result<bool, KvError> {
        let is_due = |pin: Pinned| {
            pin.ends + SHORTEST_RENEWAL <= now + LASTS && !pin.is_exhausted(now, at_most)
        };
        for id in parts(state, file)? {
            if PINS.get(state, &(ONE_RUN, id))?.is_none_or(is_due) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(crate) fn any_pin_ended_by(&self, state: &dyn State, time: Time) -> Result<bool, KvError> {
        Ok(ended_by(state, time).next().transpose()?.is_some())
    }

    /// Drops a batch of the pins that ended by `until`.
    pub(crate) fn prune_pins(
        &mut self,
        state: &mut dyn State,
        now: Time,
        until: Time,
    ) -> Result<(), KvError> {
        for key @ (_, _, id) in ended_by(state, until).collect::<Result<Vec<_>, _>>()? {
            let pin = PINS.get(state, &(ONE_RUN, id))?;
            BY_END.delete(state, &key);
            PINS.delete(state, &(ONE_RUN, id));
            if pin.is_some_and(|pin| pin.purge_due.is_some()) {
                self.purge(state, now, id)?;
            }
        }
        Ok(())
    }
}

pub fn inspect(state: &dyn State, page: &mut Inspection) -> Result<(), KvError> {
    PINS.inspect(state, page, |(_, id), pin| Ok(pin.purge_due.map(|_| Row::Unrelayed(id))))
}

pin_tables!(PINS, BY_END);
