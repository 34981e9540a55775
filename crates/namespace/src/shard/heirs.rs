//! The pointers from what has ended to its [heirs](tidewater_protocol::heirs). They are pruned with it.

use serde::{Deserialize, Serialize};
use tidewater_kv::{KvError, State};
use tidewater_protocol::codec::{Added, Since};
use tidewater_protocol::heirs::{Descent, DirHeir, Heir};
use tidewater_protocol::quota::Amount;
use tidewater_protocol::read::Found;
use tidewater_protocol::write::Removed;
use tidewater_protocol::{DirId, Entry, Name, Time};

use super::history::{self, Ending, Past};
use super::{Shard, dirs};
use crate::table::Table;

/// The directories that were restored for one that was removed.
const DIR_HEIRS: Table<DirId, Since<1, DirHeirs>> = Table::new(b'^');

#[derive(Serialize, Deserialize)]
struct DirHeirs {
    last: DirHeir,
    #[serde(default, with = "Added::<5607>")]
    earlier: Vec<DirHeir>,
}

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
    let earlier = with_room(past.heirs.map(Since::into_inner).unwrap_or_default());
    past.heirs = Some(heir.map(|heir| earlier.into_iter().chain([heir]).collect()));
    history::update(state, &version, &past);
    Ok(())
}

fn with_room<T>(mut heirs: Vec<T>) -> Vec<T> {
    if heirs.len() == MAX_HEIRS {
        heirs.remove(1);
    }
    heirs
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
            && heirs.iter().all(|it| it.inode != new.inode())
        {
            heirs.push(Heir::new(dir, name.clone(), time, new.inode()));
        }
    }
    Ok(heirs)
}

pub fn add_for_dir(
    state: &mut dyn State,
    time: Time,
    dir: DirId,
    heir: Since<1, DirId>,
    descent: Option<Descent>,
) -> Result<(), KvError> {
    if history::removed_dir(state, dir)?.is_some() {
        let earlier = if descent.is_some() { with_room(of_dir(state, dir)?) } else { Vec::new() };
        let last = DirHeir { time, dir: *heir, descent: descent.unwrap_or_default() };
        DIR_HEIRS.put(state, &dir, &heir.map(|_| DirHeirs { last, earlier }));
    }
    Ok(())
}

fn of_dir(state: &dyn State, dir: DirId) -> Result<Vec<DirHeir>, KvError> {
    let heirs = DIR_HEIRS.get(state, &dir)?.map(Since::into_inner);
    Ok(heirs.map_or(Vec::new(), |it| [it.earlier, vec![it.last]].concat()))
}

pub fn forget_dir(state: &mut dyn State, dir: DirId) -> Result<(), KvError> {
    if DIR_HEIRS.get(state, &dir)?.is_some() {
        DIR_HEIRS.delete(state, &dir);
    }
    Ok(())
}

impl Shard {
    /// The directories that were restored for `dir` by `time`.
    pub fn heirs_of_dir(
        &self,
        state: &dyn State,
        dir: DirId,
        time: Time,
    ) -> Result<Vec<DirHeir>, KvError> {
        Ok(of_dir(state, dir)?.into_iter().filter(|it| it.time <= time).collect())
    }

    /// The limits that `dir` had when it was removed, which its heir gets.
    pub fn last_quota(&self, state: &dyn State, dir: DirId) -> Result<Option<Amount>, KvError> {
        Ok(history::emptied(state, dir)?.quota.map(Since::into_inner))
    }
}

pin_tables!(DIR_HEIRS);
