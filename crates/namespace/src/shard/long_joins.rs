//! The pieces of joined files that are too many for their entries, kept by the shard that lists the file.
//!
//! A home that comes back from a backup makes a lost join again from these, as from [`File::pieces`]. They are a row of
//! their own, so that no lookup reads them and no version repeats them. Each operation that lists such a file writes the
//! row again, and it is dropped with the last version that had the file here. The home itself needs none.

use tidewater_kv::{KvError, State};
use tidewater_protocol::codec::Since;
use tidewater_protocol::reconcile::LongJoin;
use tidewater_protocol::{Extent, File, FileId, Time};

use super::Shard;
use crate::table::Table;

/// By the id of the tail, with when the file last got a name here.
const LONG_JOINS: Table<FileId, Since<1, (Time, Vec<Extent>)>> = Table::new(b'<');

pub fn keep(state: &mut dyn State, time: Time, join: Since<1, LongJoin>) {
    let tail = join.0;
    LONG_JOINS.put(state, &tail, &join.map(|(_, extents)| (time, extents)));
}

/// Comes when a version is dropped with which `file` lost its name at `until`.
pub fn forget(state: &mut dyn State, file: &File, until: Time) -> Result<(), KvError> {
    if let Some(tail) = file.long_join()
        && LONG_JOINS.get(state, &tail)?.is_some_and(|row| row.0 < until)
    {
        LONG_JOINS.delete(state, &tail);
    }
    Ok(())
}

impl Shard {
    /// The extents that `tail` was joined from, if this shard has them.
    pub fn long_join(
        &self,
        state: &dyn State,
        tail: FileId,
    ) -> Result<Option<Vec<Extent>>, KvError> {
        match LONG_JOINS.get(state, &tail)? {
            Some(row) => Ok(Some(row.into_inner().1)),
            None => self.files.joined_from(state, tail),
        }
    }
}

pin_tables!(LONG_JOINS);
