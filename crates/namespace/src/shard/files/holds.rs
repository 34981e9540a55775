//! Records and tails that snapshots keep from being purged.
//!
//! A *hold* is at the file's home, where its purge is decided, so it lasts wherever the file is moved.
//! It is a reference count beside the file's owner: the last of them to let go purges the file. Each is
//! counted in the step that writes or drops its batch, so the count is exact even after a restore.

use serde::{Deserialize, Serialize};
use tidewater_kv::{KvError, State};
use tidewater_protocol::inspect::Row;
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::{FileId, Time};

use super::{Files, owners};
use crate::Inspection;
use crate::table::Table;

const HOLDS: Table<FileId, Holds> = Table::new(b'7');

#[derive(Default, Serialize, Deserialize)]
struct Holds {
    count: u32,
    /// Whether the file's owner has let it go.
    is_purge_due: bool,
}

pub fn add(state: &mut dyn State, id: FileId) -> Result<(), KvError> {
    let holds = HOLDS.get(state, &id)?.unwrap_or_default();
    HOLDS.put(state, &id, &Holds { count: holds.count + 1, ..holds });
    Ok(())
}

/// Returns whether `id` is held, and will be purged with its last hold.
pub fn put_off_purge(state: &mut dyn State, id: FileId) -> Result<bool, KvError> {
    let holds = HOLDS.get(state, &id)?.filter(|_| !planted::is(Bug::PurgeHeldFile));
    Ok(holds.map(|it| HOLDS.put(state, &id, &Holds { is_purge_due: true, ..it })).is_some())
}

/// If the `pass` has found no owner of `id`, that owner's purge came in the time that this shard has lost.
pub fn note_if_unowned(state: &mut dyn State, pass: Time, id: FileId) -> Result<(), KvError> {
    if !owners::was_seen(state, pass, id)? {
        put_off_purge(state, id)?;
    }
    Ok(())
}

/// Whether `id` will be purged with its last hold.
pub fn is_purge_due(state: &dyn State, id: FileId) -> Result<bool, KvError> {
    Ok(HOLDS.get(state, &id)?.is_some_and(|holds| holds.is_purge_due))
}

impl Files {
    /// Whether the record or the tail `id` is here, and some snapshot holds it.
    pub fn is_held(&self, state: &dyn State, id: FileId) -> Result<bool, KvError> {
        Ok(HOLDS.get(state, &id)?.is_some() && self.knows(state, id)?)
    }

    pub(in crate::shard) fn end_hold(
        &mut self,
        state: &mut dyn State,
        now: Time,
        id: FileId,
    ) -> Result<(), KvError> {
        let holds = HOLDS.get(state, &id)?.unwrap_or_default();
        if holds.count > 1 {
            HOLDS.put(state, &id, &Holds { count: holds.count - 1, ..holds });
            return Ok(());
        }
        HOLDS.delete(state, &id);
        if holds.is_purge_due { self.purge(state, now, id) } else { Ok(()) }
    }
}

/// A file that only snapshots keep is shown as a purge that waits.
pub fn inspect(state: &dyn State, page: &mut Inspection) -> Result<(), KvError> {
    HOLDS.inspect(state, page, |id, holds| Ok(holds.is_purge_due.then_some(Row::Unrelayed(id))))
}

pin_tables!(HOLDS);
