//! Records and tails that snapshots keep from being purged.
//!
//! A pin is at the file's home, where its purge is decided, so it holds wherever the file is moved.
//! It is a reference count beside the file's owner: the last of them to let go purges the file.

use serde::{Deserialize, Serialize};
use tidewater_protocol::inspect::Row;
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::{FileId, SnapshotId, Time};
use tidewater_store::{Fault, State};

use super::Files;
use crate::Inspection;
use crate::table::Table;

const PINS: Table<FileId, Pin> = Table::new(b'7');

/// What each snapshot has pinned here, in the numbered batches in which it came.
const BATCHES: Table<(SnapshotId, u32), Vec<FileId>> = Table::new(b'8');

#[derive(Default, Serialize, Deserialize)]
struct Pin {
    snapshots: u32,
    /// Whether the file's owner has let it go.
    is_purge_due: bool,
}

impl Files {
    /// Pins a batch of files, unless the batch of that number is here already.
    pub(in crate::shard) fn pin(
        &self,
        state: &mut dyn State,
        batch: (SnapshotId, u32),
        files: Vec<FileId>,
    ) -> Result<(), Fault> {
        if BATCHES.get(state, &batch)?.is_some() {
            return Ok(());
        }
        for file in &files {
            let pin = PINS.get(state, file)?.unwrap_or_default();
            PINS.put(state, file, &Pin { snapshots: pin.snapshots + 1, ..pin });
        }
        BATCHES.insert(state, &batch, &files);
        Ok(())
    }

    /// Takes away one batch of the pins of `snapshot`, and returns whether there was any.
    pub(in crate::shard) fn unpin(
        &mut self,
        state: &mut dyn State,
        now: Time,
        snapshot: SnapshotId,
    ) -> Result<bool, Fault> {
        let Some((batch, files)) = BATCHES.scan(state, &snapshot, &()).next().transpose()? else {
            return Ok(false);
        };
        BATCHES.delete(state, &batch);
        for file in files {
            let pin = PINS.get(state, &file)?;
            let pin = pin.ok_or_else(|| Fault(format!("file {file} has lost its pin")))?;
            if pin.snapshots > 1 {
                PINS.put(state, &file, &Pin { snapshots: pin.snapshots - 1, ..pin });
                continue;
            }
            PINS.delete(state, &file);
            if pin.is_purge_due {
                self.purge(state, now, file)?;
            }
        }
        Ok(true)
    }
}

/// If `file` is pinned, notes that its last pin must purge it, and returns true.
pub fn put_off_purge(state: &mut dyn State, file: FileId) -> Result<bool, Fault> {
    let pin = PINS.get(state, &file)?.filter(|_| !planted::is(Bug::PurgePinnedFile));
    Ok(pin.map(|pin| PINS.put(state, &file, &Pin { is_purge_due: true, ..pin })).is_some())
}

pub fn inspect(state: &dyn State, page: &mut Inspection) -> Result<(), Fault> {
    PINS.inspect(state, page, |file, Pin { snapshots, .. }| {
        Ok(Some(Row::Pinned { file, snapshots }))
    })?;
    BATCHES.inspect(state, page, |(snapshot, _), files| Ok(Some(Row::Pins { snapshot, files })))
}

pin_tables!(PINS, BATCHES);
