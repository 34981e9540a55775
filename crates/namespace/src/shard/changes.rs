//! Finding out which watched names have changed. The history has that already, so watching adds nothing to a write.

use tidewater_kv::{KvError, State};
use tidewater_protocol::read::Watched;
use tidewater_protocol::{DirId, Entry, Name, Time};

use super::{dirs, history};

/// One look reads no more of the history than this. A guess, far above what a shard writes between two.
const MAX_CHANGES: usize = 4096;

/// Whether the name still has the version.
pub fn is_unchanged(state: &dyn State, watched: &Watched) -> Result<bool, KvError> {
    let entry = dirs::entry(state, watched.dir, &watched.name)?.map(|found| found.entry);
    Ok(matches!(entry, Some(Entry::File(file)) if file.version() == watched.version))
}

/// The names that have been changed or removed after `time`, unless they are too many to list.
pub fn changed_after(state: &dyn State, time: Time) -> Result<Option<Vec<(DirId, Name)>>, KvError> {
    let rows = history::ended_after(state, time).take(MAX_CHANGES);
    let rows = rows.collect::<Result<Vec<_>, _>>()?;
    let is_all = rows.len() < MAX_CHANGES;
    Ok(is_all.then(|| rows.into_iter().filter_map(|(dir, name)| Some((dir, name?))).collect()))
}
