//! Where a directory was at some time, and who could pass through it.

use tidewater_kv::{KvError, State};
use tidewater_protocol::txn::Lock;
use tidewater_protocol::{Access, DirId, Resolved, Time, Timed};

use super::{Shard, dirs, history};

/// A directory's parent and its permissions, each with a time since which it has been so.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Position {
    /// The directory that it is in.
    pub parent: Timed<DirId>,
    /// Its own permissions.
    pub access: Timed<Access>,
}

impl Shard {
    /// The position of `dir` at `time`, unless it did not exist then or that has been pruned.
    pub fn position(
        &self,
        state: &dyn State,
        dir: DirId,
        time: Time,
    ) -> Result<Option<Position>, KvError> {
        let Some(last) = dirs::last_unless_removed_by(state, dir, time)? else { return Ok(None) };
        let parent = history::parent_at(state, dir, last.parent, time)?;
        // Its other attributes change more often, and a held version outlasts their history.
        let lasting = Timed { time: last.access_since, value: last.version.value.access };
        let version = history::dir_at(state, dir, last.version, time)?;
        let access = version.map(|Timed { time, value }| Timed { time, value: value.access });
        let access = access.or(Some(lasting).filter(|it| it.time <= time));
        Ok(parent.zip(access).map(|(parent, access)| Position { parent, access }))
    }

    /// The last parent and permissions of `dir`, if it has been removed and that has not been pruned.
    pub fn last_position(
        &self,
        state: &dyn State,
        dir: DirId,
    ) -> Result<Option<(DirId, Access)>, KvError> {
        let last = history::removed_dir(state, dir)?.map(|it| it.value);
        Ok(last.map(|last| (last.parent.value, last.version.value.access)))
    }

    /// Whether an open transaction may turn out to have changed the position of `dir` by `time`.
    pub fn may_yet_change(&self, dir: DirId, time: Time) -> bool {
        let locks = self.intents.locks();
        let held = [locks.on(&Lock::PathsThrough(dir)), locks.on_dir(dir)];
        held.into_iter().flatten().any(|held| held.commits_after < time)
    }

    /// Whether `path` held from its own time until `time`. `None` while an open transaction may turn
    /// out to have broken it.
    pub fn path_held(&self, path: &Resolved, time: Time) -> Option<bool> {
        let is_open = self.intents.on_path(path).is_some_and(|held| held.commits_after < time);
        (!is_open).then(|| self.breaks.holds(path, time))
    }
}
