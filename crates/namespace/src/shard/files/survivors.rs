//! The records that outlive a purged tail while they are not yet in every region.
//!
//! A held version knows only the id of its replacement. If that file lives on through a link or a copy, its own tail
//! may be purged while its bytes are still in one region. These rows then lead from its id to those bytes.

use tidewater_kv::{KvError, State};
use tidewater_protocol::FileId;
use tidewater_protocol::codec::Since;

use super::{Files, ONE_RUN, shares, tails};
use crate::level;
use crate::table::Table;

/// By file and record, and the reverse. A row goes with its record. Each table is one run, since it is nearly always empty.
const SURVIVORS: Table<(u64, FileId, FileId), Since<1, ()>> = Table::in_runs(b'|');
const SURVIVED: Table<(u64, FileId, FileId), Since<1, ()>> = Table::in_runs(b'{');

impl Files {
    /// Comes before `tail` is purged.
    pub(super) fn note_survivors(
        &self,
        state: &mut dyn State,
        tail: FileId,
    ) -> Result<(), KvError> {
        let Ok(row) = Since::new(level::of(state)?, ()) else { return Ok(()) };
        let may_lack_any = self.has_placed || self.backlog_bytes().iter().any(|&bytes| bytes > 0);
        let Some(file) = tails::file_of(state, tail)?.filter(|_| may_lack_any) else {
            return Ok(());
        };
        for record in tails::first_records(state, tail)? {
            if shares::is_shared(state, record)?
                && self.holders(state, record)?.is_some_and(|regions| regions.len() < 2)
            {
                SURVIVORS.put(state, &(ONE_RUN, file, record), &row);
                SURVIVED.put(state, &(ONE_RUN, record, file), &row);
            }
        }
        Ok(())
    }

    /// The records that were in one region when the tail of `file` was purged, and that other files still have.
    pub fn survivors(&self, state: &dyn State, file: FileId) -> Result<Vec<FileId>, KvError> {
        SURVIVORS.scan(state, &(ONE_RUN, file), &()).map(|row| Ok(row?.0.2)).collect()
    }
}

/// Reads what [`forget`] will.
pub fn rehearse(state: &dyn State, record: FileId) -> Result<(), KvError> {
    SURVIVED.scan(state, &(ONE_RUN, record), &()).try_for_each(|row| row.map(drop))
}

/// Comes when `record` is purged.
pub fn forget(state: &mut dyn State, record: FileId) -> Result<(), KvError> {
    for ((.., file), _) in
        SURVIVED.scan(state, &(ONE_RUN, record), &()).collect::<Result<Vec<_>, _>>()?
    {
        SURVIVORS.delete(state, &(ONE_RUN, file, record));
        SURVIVED.delete(state, &(ONE_RUN, record, file));
    }
    Ok(())
}

pin_tables!(SURVIVORS, SURVIVED);
