//! The pointers from what has ended to its [successors](tidewater_protocol::successors). They are pruned with it.

use serde::{Deserialize, Serialize};
use tidewater_kv::{KvError, State};
use tidewater_protocol::codec::{Added, Since};
use tidewater_protocol::read::Found;
use tidewater_protocol::successors::{Descent, DirSettings, DirSuccessor, FileSuccessor};
use tidewater_protocol::write::Removed;
use tidewater_protocol::{DirId, Entry, Name, Time};

use super::history::{self, Ending, Past};
use super::{Shard, dirs};
use crate::table::Table;

/// The directories that were restored for one that was removed.
const DIR_SUCCESSORS: Table<DirId, Since<1, DirSuccessors>> = Table::new(b'^');

#[derive(Serialize, Deserialize)]
struct DirSuccessors {
    last: DirSuccessor,
    #[serde(default, with = "Added::<5607>")]
    earlier: Vec<DirSuccessor>,
}

/// How many successors one version keeps: its first, which may be another link, and the copies that were last restored. A guess.
const MAX_SUCCESSORS: usize = 16;

pub fn add(
    state: &mut dyn State,
    now: Time,
    version: Removed,
    successor: Since<1, FileSuccessor>,
) -> Result<(), KvError> {
    let version = Removed { until: version.until.min(now), ..version };
    let Some(mut past) = history::get(state, &version)? else { return Ok(()) };
    let earlier = with_room(past.successors.map(Since::into_inner).unwrap_or_default());
    past.successors =
        Some(successor.map(|successor| earlier.into_iter().chain([successor]).collect()));
    history::update(state, &version, &past);
    Ok(())
}

fn with_room<T>(mut successors: Vec<T>) -> Vec<T> {
    if successors.len() == MAX_SUCCESSORS {
        successors.remove(1);
    }
    successors
}

/// The successors of a version of `name`.
pub fn of(
    state: &dyn State,
    dir: DirId,
    name: &Name,
    past: &Past,
) -> Result<Vec<FileSuccessor>, KvError> {
    let mut successors = past.successors.as_deref().cloned().unwrap_or_default();
    // A restore under the same name needs no pointer, so it is followed at every format level.
    if let (&Ending::Restored(time), Entry::File(old)) = (&past.ending, &past.found.entry) {
        let next = match dirs::entry(state, dir, name)? {
            Some(live) if live.since <= time => Some(live),
            _ => history::entry_at(state, dir, name, time)?,
        };
        if let Some(Found { entry: Entry::File(new), .. }) = next
            && new.id == old.id
            && new.inode() != old.inode()
            && successors.iter().all(|it| it.inode != new.inode())
        {
            successors.push(FileSuccessor::new(dir, name.clone(), time, new.inode()));
        }
    }
    Ok(successors)
}

pub fn add_for_dir(
    state: &mut dyn State,
    time: Time,
    dir: DirId,
    successor: Since<1, DirId>,
    descent: Option<Descent>,
) -> Result<(), KvError> {
    if history::removed_dir(state, dir)?.is_some() {
        let earlier = if descent.is_some() { with_room(of_dir(state, dir)?) } else { Vec::new() };
        let last = DirSuccessor { time, dir: *successor, descent: descent.unwrap_or_default() };
        DIR_SUCCESSORS.put(state, &dir, &successor.map(|_| DirSuccessors { last, earlier }));
    }
    Ok(())
}

fn of_dir(state: &dyn State, dir: DirId) -> Result<Vec<DirSuccessor>, KvError> {
    let successors = DIR_SUCCESSORS.get(state, &dir)?.map(Since::into_inner);
    Ok(successors.map_or(Vec::new(), |it| [it.earlier, vec![it.last]].concat()))
}

pub fn forget_dir(state: &mut dyn State, dir: DirId) -> Result<(), KvError> {
    if DIR_SUCCESSORS.get(state, &dir)?.is_some() {
        DIR_SUCCESSORS.delete(state, &dir);
    }
    Ok(())
}

impl Shard {
    /// The directories that were restored for `dir` by `time`.
    pub fn successors_of_dir(
        &self,
        state: &dyn State,
        dir: DirId,
        time: Time,
    ) -> Result<Vec<DirSuccessor>, KvError> {
        Ok(of_dir(state, dir)?.into_iter().filter(|it| it.time <= time).collect())
    }

    /// The settings that `dir` had when it was removed, which its successor gets.
    pub fn last_settings(&self, state: &dyn State, dir: DirId) -> Result<DirSettings, KvError> {
        Ok(history::emptied(state, dir)?.settings())
    }
}

pin_tables!(DIR_SUCCESSORS);
