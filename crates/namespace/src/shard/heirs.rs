//! The pointers from what has ended to its [heirs](tidewater_protocol::heirs). They are pruned with it.

use tidewater_kv::{KvError, State};
use tidewater_protocol::codec::Since;
use tidewater_protocol::heirs::Heir;
use tidewater_protocol::read::Found;
use tidewater_protocol::write::Removed;
use tidewater_protocol::{DirId, Entry, Name, Time, Timed};

use super::history::{self, Ending, Past};
use super::{Shard, dirs};
use crate::table::Table;

/// The directory that was last restored for one that was removed, and when.
const DIR_HEIRS: Table<DirId, Since<1, Timed<DirId>>> = Table::new(b'^');

/// How many heirs one version keeps: its first, which may be another link, and the copies that were last restored. A guess.
const MAX_HEIRS: usize = 16;

pub fn add(
    state: &mut dyn State,
    now: Time,
    version: Removed,
    heir: Since<1, Heir>,
) -> Result<(), KvError> {
    let version = Removed { until: version.until.min(now), ..version };
    let Some(mut past) = history::get(state, &version)? else { return Ok(()) };
    let mut earlier = past.heirs.map(Since::into_inner).unwrap_or_default();
    if earlier.len() == MAX_HEIRS {
        earlier.remove(1);
    }
    past.heirs = Some(heir.map(|heir| earlier.into_iter().chain([heir]).collect()));
    history::update(state, &version, &past);
    Ok(())
}

/// The heirs of a version of `name`.
pub fn of(state: &dyn State, dir: DirId, name: &Name, past: &Past) -> Result<Vec<Heir>, KvError> {
    let mut heirs = past.heirs.as_deref().cloned().unwrap_or_default();
    // A restore under the same name needs no pointer, so it is followed at every format level.
    if let (&Ending::Restored(time), Entry::File(old)) = (&past.ending, &past.found.entry) {
        let next = match dirs::entry(state, dir, name)? {
            Some(live) if live.since <= time => Some(live),
            _ => history::entry_at(state, dir, name, time)?,
        };
        if let Some(Found { entry: Entry::File(new), .. }) = next
            && new.id == old.id
            && new.inode() != old.inode()
        {
            heirs.push(Heir { dir, name: name.clone(), time, inode: new.inode() });
        }
    }
    Ok(heirs)
}

pub fn set_for_dir(
    state: &mut dyn State,
    time: Time,
    dir: DirId,
    heir: Since<1, DirId>,
) -> Result<(), KvError> {
    if history::removed_dir(state, dir)?.is_some() {
        DIR_HEIRS.put(state, &dir, &heir.map(|value| Timed { time, value }));
    }
    Ok(())
}

pub fn forget_dir(state: &mut dyn State, dir: DirId) -> Result<(), KvError> {
    if DIR_HEIRS.get(state, &dir)?.is_some() {
        DIR_HEIRS.delete(state, &dir);
    }
    Ok(())
}

impl Shard {
    /// The directory that was last restored for `dir`, if that was by `time`.
    pub fn heir_of_dir(
        &self,
        state: &dyn State,
        dir: DirId,
        time: Time,
    ) -> Result<Option<DirId>, KvError> {
        Ok(DIR_HEIRS.get(state, &dir)?.filter(|it| it.time <= time).map(|it| it.value))
    }
}

pin_tables!(DIR_HEIRS);
