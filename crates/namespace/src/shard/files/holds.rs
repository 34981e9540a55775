//! Records and tails that snapshots keep from being purged.
//!
//! A *hold* is at the file's home, where its purge is decided, so it lasts wherever the file is moved.
//! It is a reference count beside the file's owner: the last of them to let go purges the file. Each is
//! counted in the step that writes or drops its batch, so the count is exact even after a restore.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewater_kv::{KvError, State};
use tidewater_protocol::codec::Added;
use tidewater_protocol::inspect::Row;
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::quota::Usage;
use tidewater_protocol::{DirId, FileId, Time};

use super::{Files, RECORDS, owners};
use crate::Inspection;
use crate::shard::{tails, usage};
use crate::table::Table;

const HOLDS: Table<FileId, Holds> = Table::new(b'7');

#[derive(Default, Serialize, Deserialize)]
struct Holds {
    count: u32,
    /// Whether the file's owner has let it go.
    is_purge_due: bool,
    /// The quotas that the file was under when it was held.
    #[serde(default, with = "Added::<4004>")]
    quotas: Vec<DirId>,
    /// What those are charged, from when no version is charged for it any more.
    #[serde(default, with = "Added::<4005>")]
    charged_bytes: u64,
}

impl Holds {
    fn charge(&self) -> Usage {
        Usage { snapshot_bytes: self.charged_bytes, ..Usage::default() }
    }
}

/// What each quota is charged for the files that only snapshots keep.
pub fn charges(state: &dyn State) -> Result<BTreeMap<DirId, Usage>, KvError> {
    let mut sums = BTreeMap::<_, Usage>::new();
    for row in HOLDS.all(state) {
        let (_, holds) = row?;
        holds.quotas.iter().for_each(|&it| *sums.entry(it).or_default() += holds.charge());
    }
    Ok(sums)
}

pub fn add(state: &mut dyn State, id: FileId, quotas: &[DirId]) -> Result<(), KvError> {
    let mut holds = HOLDS.get(state, &id)?.unwrap_or_default();
    let more: Vec<_> = quotas.iter().copied().filter(|it| !holds.quotas.contains(it)).collect();
    if holds.is_purge_due {
        usage::add_to_quotas(state, &more, holds.charge())?;
    }
    holds.quotas.extend(more);
    HOLDS.put(state, &id, &Holds { count: holds.count + 1, ..holds });
    Ok(())
}

/// Returns whether `id` is held, and will be purged with its last hold.
pub fn put_off_purge(state: &mut dyn State, id: FileId) -> Result<bool, KvError> {
    let holds = HOLDS.get(state, &id)?.filter(|_| !planted::is(Bug::PurgeHeldFile));
    let Some(mut holds) = holds else { return Ok(false) };
    if !holds.is_purge_due && !holds.quotas.is_empty() {
        holds.charged_bytes = match RECORDS.get(state, &id)? {
            Some(record) => record.layout.size(),
            None => tails::newest_at(state, id, Time::MAX)?.map_or(0, |tail| tail.len),
        };
        usage::add_to_quotas(state, &holds.quotas, holds.charge())?;
    }
    HOLDS.put(state, &id, &Holds { is_purge_due: true, ..holds });
    Ok(true)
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
        usage::add_to_quotas(state, &holds.quotas, -holds.charge())?;
        if holds.is_purge_due { self.purge(state, now, id) } else { Ok(()) }
    }
}

/// A file that only snapshots keep is shown as a purge that waits.
pub fn inspect(state: &dyn State, page: &mut Inspection) -> Result<(), KvError> {
    HOLDS.inspect(state, page, |id, holds| Ok(holds.is_purge_due.then_some(Row::Unrelayed(id))))
}

pin_tables!(HOLDS);
