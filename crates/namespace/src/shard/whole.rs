//! A directory as a whole, for a reader that keeps its own copy. Such a copy is good until one of its rows is written.

use tidewater_kv::{KvError, State};
use tidewater_protocol::read::Found;
use tidewater_protocol::{DirId, Directory, Name, Time};

use super::dirs;

/// The live rows of one directory.
pub struct WholeDirectory {
    /// Its own attributes.
    pub directory: Directory,
    /// In the order of their names.
    pub entries: Vec<(Name, Found)>,
    /// A read at this time or later finds just these, and needs no history.
    pub since: Time,
}

impl WholeDirectory {
    /// Nothing if `dir` does not exist, or its scan would take longer than one of `max_entries`.
    pub fn read(state: &dyn State, dir: DirId, max_entries: u64) -> Result<Option<Self>, KvError> {
        let is_quick = |it: &dirs::Live| it.entries <= max_entries && !it.has_many_tombstones();
        let Some(live) = dirs::get(state, dir)?.filter(is_quick) else { return Ok(None) };
        let entries: Vec<_> = dirs::entries(state, dir, &None).collect::<Result<_, _>>()?;
        let changed = live.version.time.max(live.version.value.changed);
        let since = entries.iter().fold(changed, |time, (_, found)| time.max(found.since));
        Ok(Some(WholeDirectory { directory: live.version.value, entries, since }))
    }

    /// The directory whose copy is outdated by a write to the row at `key`, if there is one.
    #[inline]
    pub fn changed_by(key: &[u8]) -> Option<DirId> {
        let (&tag, rest) = key.split_first()?;
        let id = rest.first_chunk().filter(|_| dirs::TAGS.contains(&tag))?;
        Some(DirId(u64::from_be_bytes(*id)))
    }
}
