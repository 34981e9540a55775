//! The *remains* of a version that was purged early: its record and its tail, which count against nothing any more.
//!
//! A region that lags may still list the version, and a client that could not be asked may have it open. So a row here
//! owns them in the version's place, until the shard's leader knows that nobody reads them and has them *collected*.

use tidewater_kv::{KvError, State};
use tidewater_protocol::codec::Since;
use tidewater_protocol::inspect::Row;
use tidewater_protocol::read::Found;
use tidewater_protocol::write::Removed;
use tidewater_protocol::{DirId, Entry, FileId, Name, Time};

use super::{ONE_RUN, PURGE_BATCH};
use crate::shard::Shard;
use crate::table::Table;
use crate::{Inspection, level};

const REMAINS: Table<(u64, RemainsKey), Since<1, Version>> = Table::in_runs(b'~');

/// When the version ended, and the id of its record or of its tail.
pub type RemainsKey = (Time, FileId);
type Version = (DirId, Name, Found);

/// A batch of the remains from `from` on, oldest first, each with the id by which its file is opened, and a time
/// before which that was not listed.
pub fn remains(
    state: &dyn State,
    from: Option<RemainsKey>,
) -> Result<Vec<(RemainsKey, FileId, Time)>, KvError> {
    let describe = |((_, key), version): (_, Since<1, Version>)| match &version.2.entry {
        Entry::File(file) => (key, file.id, file.unsaved_until().min(version.2.since)),
        Entry::Directory(_) => unreachable!("only files leave remains"),
    };
    REMAINS.scan(state, &ONE_RUN, &from).take(PURGE_BATCH).map(|row| row.map(describe)).collect()
}

/// Whether there are any.
pub fn has_remains(state: &dyn State) -> Result<bool, KvError> {
    Ok(REMAINS.queue(state, &ONE_RUN, &()).next().transpose()?.is_some())
}

/// Whether all the bytes of a purged version that lasted `until` then are still kept.
pub fn are_remains_whole(state: &dyn State, until: Time, found: &Found) -> Result<bool, KvError> {
    let Entry::File(file) = &found.entry else { return Ok(false) };
    file.records()
        .try_fold(true, |all, id| Ok(all && REMAINS.get(state, &(ONE_RUN, (until, id)))?.is_some()))
}

impl Shard {
    /// Takes over the file of a version that is being purged. Before format level 1 that is let go at once.
    pub(super) fn keep_remains(
        &mut self,
        state: &mut dyn State,
        now: Time,
        Removed { dir, name, until }: &Removed,
        found: &Found,
    ) -> Result<(), KvError> {
        let Entry::File(file) = &found.entry else { return Ok(()) };
        let Ok(row) = Since::new(level::of(state)?, (*dir, name.clone(), found.clone())) else {
            return self.files.let_go(state, now, file);
        };
        file.records().for_each(|id| REMAINS.put(state, &(ONE_RUN, (*until, id)), &row));
        Ok(())
    }

    /// Lets go of remains as pruning does of a version, and under the same conditions.
    pub(super) fn collect(
        &mut self,
        state: &mut dyn State,
        now: Time,
        keys: Vec<RemainsKey>,
    ) -> Result<(), KvError> {
        let prunable = self.purgeable_until(now);
        for key @ (until, id) in keys {
            if until <= prunable && REMAINS.get(state, &(ONE_RUN, key))?.is_some() {
                REMAINS.delete(state, &(ONE_RUN, key));
                self.files.let_go_of(state, now, id)?;
            }
        }
        Ok(())
    }
}

/// To `check` they are purges that wait.
pub(in crate::shard) fn inspect(state: &dyn State, page: &mut Inspection) -> Result<(), KvError> {
    REMAINS.inspect(state, page, |(_, (_, id)), _| Ok(Some(Row::Unrelayed(id))))
}

/// To a pass of `reconcile` they are the owners that their versions were.
pub(in crate::shard) fn inspect_owners(
    state: &dyn State,
    page: &mut Inspection,
) -> Result<(), KvError> {
    REMAINS.inspect(state, page, |(_, (until, _)), version| {
        let (dir, name, found) = version.into_inner();
        Ok(Some(Row::Entry { dir, name, found, until, replaced_by: None }))
    })
}

pin_tables!(REMAINS);
