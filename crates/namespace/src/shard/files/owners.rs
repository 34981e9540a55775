//! Finding the files that have two owners, and keeping them for good.
//!
//! A file is purged when its one owner is pruned. But a shard that comes back from a backup can bring back
//! an owner that had handed the file on. No table leads from a file to its owners, so a pass of `reconcile`
//! tells each home of them all, and the home remembers the first until the pass has ended.
//!
//! Such a file is never purged. A purge does not say which owner sent it and may be repeated, so the
//! home could not tell the last one.

use tidewater_kv::{KvError, State};
use tidewater_protocol::inspect::Row;
use tidewater_protocol::reconcile::Owner;
use tidewater_protocol::{FileId, Time};

use super::{DEFERRED, Files, ONE_RUN, holds, pins, shares};
use crate::Inspection;
use crate::table::{Cell, Table, due_keys};

/// The owner of a record or a tail that a pass saw first, and when that pass began here.
const FIRST_OWNERS: Table<FileId, (Time, Owner)> = Table::new(b'j');

/// Where to go on dropping those once no pass needs them, unless there are none.
const DROP_FROM: Cell<Option<FileId>> = Table::new(b'J');

/// The records and tails that have had two owners at once.
const OWNED_TWICE: Table<FileId, ()> = Table::new(b'm');

/// Notes the `owners` that the pass which `began` has seen. It may see one several times.
pub fn count(
    state: &mut dyn State,
    began: Time,
    owners: Vec<(FileId, Option<Owner>)>,
) -> Result<(), KvError> {
    DROP_FROM.put(state, &(), &Some(FileId([0; 16])));
    for (id, owner) in owners {
        let has_another = match (FIRST_OWNERS.get(state, &id)?, owner) {
            (Some((pass, first)), owner) if pass == began => Some(first) != owner,
            // It is as if that purge had been relayed now.
            (_, None) => {
                DEFERRED.put(state, &(ONE_RUN, id), &());
                false
            }
            (_, Some(owner)) => {
                FIRST_OWNERS.put(state, &id, &(began, owner));
                // The other owner may have been pruned before the pass began.
                is_purge_put_off(state, id)?
            }
        };
        if has_another {
            OWNED_TWICE.put(state, &id, &());
        }
    }
    Ok(())
}

/// Reads what [`count`] will for `id`.
pub fn rehearse_counting(state: &dyn State, id: FileId) -> Result<(), KvError> {
    FIRST_OWNERS.rehearse(state, &id)?;
    is_purge_put_off(state, id).map(drop)
}

fn is_purge_put_off(state: &dyn State, id: FileId) -> Result<bool, KvError> {
    Ok(DEFERRED.get(state, &(ONE_RUN, id))?.is_some()
        || pins::is_purge_due(state, id)?
        || holds::is_purge_due(state, id)?)
}

/// Whether the pass that `began` then has seen an owner of `id`.
pub fn was_seen(state: &dyn State, began: Time, id: FileId) -> Result<bool, KvError> {
    Ok(FIRST_OWNERS.get(state, &id)?.is_some_and(|(pass, _)| pass == began))
}

pub fn has_had_two(state: &dyn State, id: FileId) -> Result<bool, KvError> {
    Ok(OWNED_TWICE.get(state, &id)?.is_some())
}

impl Files {
    /// Whether an owner has let go of `id`, and only something else keeps it. The leader logs that as a further owner,
    /// since [`count`] must do what it does in releases that overlook shares.
    pub fn has_been_let_go(&self, state: &dyn State, id: FileId) -> Result<bool, KvError> {
        Ok(is_purge_put_off(state, id)? || shares::is_purge_due(state, id)?)
    }

    pub(crate) fn any_stale_owner(&self, state: &dyn State) -> Result<bool, KvError> {
        Ok(!self.is_reconciling() && DROP_FROM.load(state)?.is_some())
    }

    /// Drops a batch of the notes of passes that are over.
    pub(crate) fn prune_owners(&self, state: &mut dyn State) -> Result<(), KvError> {
        let Some(from) = DROP_FROM.load(state)?.filter(|_| !self.is_reconciling()) else {
            return Ok(());
        };
        let batch = due_keys(FIRST_OWNERS.scan(state, &(), &from), |_| true);
        let batch: Vec<_> = batch.collect::<Result<_, _>>()?;
        batch.iter().for_each(|id| FIRST_OWNERS.delete(state, id));
        DROP_FROM.put(state, &(), &batch.last().copied());
        Ok(())
    }
}

/// They are shown as purges that wait, so that `check` knows why they outlast their names.
pub fn inspect(state: &dyn State, page: &mut Inspection) -> Result<(), KvError> {
    OWNED_TWICE.inspect(state, page, |id, ()| Ok(Some(Row::Unrelayed(id))))
}

pin_tables!(FIRST_OWNERS, DROP_FROM, OWNED_TWICE);
