//! What each kind of read finds in a directory, now or at a past time.
//!
//! The state at a past time is the live entries that are old enough, and those in the history that
//! had begun by then and not yet ended.
//!
//! Before the history begins, some of those are missing. A version that is found is right all the
//! same, so such a read fails only if its answer may have been pruned.

use tidewater_kv::{KvError, State};
use tidewater_protocol::read::{Answer, Found, Lookup, Scope, StatDir, When};
use tidewater_protocol::{Access, Call, DirId, Directory, FsError, Name, Redact, Time, Timed};

use super::{Detached, Polled, dirs, history};
use crate::rules::times_at;

/// A read of one directory.
pub trait Query: Call<Reply = Answer<Self::Value>> + Clone {
    /// What it finds.
    type Value: Redact + Send + 'static;
    /// What it remembers from one step to the next, if it can take several.
    type Progress: Default + Send + 'static;
    /// The permissions that it needs on the directory.
    const NEEDS: u16;
    /// Whether it can read a directory that has been removed, by its handle.
    const READS_REMOVED: bool = false;
    /// Whether it can read a time before the history begins, since it can tell when something is missing.
    const READS_PRUNED: bool = false;

    /// Who reads which directory, and as of when.
    fn scope(&self) -> &Scope;

    /// The one name that it looks at, unless it looks at all of them.
    fn name(&self) -> Option<&Name> {
        None
    }

    /// Whether its next step may meet so many of the store's tombstones that it must not hold the shard.
    fn may_be_slow(&self, _view: &View, _progress: &Self::Progress) -> bool {
        false
    }

    /// Reads, once nothing is in the way. `None` means that it has done one step, and needs another.
    fn read(
        &self,
        view: &View,
        progress: &mut Self::Progress,
    ) -> Result<Option<Result<Self::Value, FsError>>, KvError>;
}

/// A directory at one time.
pub struct View<'a> {
    pub(super) state: &'a dyn State,
    pub(super) id: DirId,
    directory: Directory,
    /// How many live entries it has.
    pub(super) entries: usize,
    pub(super) has_many_tombstones: bool,
    /// [`Time::MAX`] for the newest state.
    pub(super) time: Time,
    /// Whether its entries may have changed since.
    pub(super) is_past: bool,
    /// The versions that had ended by then have been pruned.
    pub(super) history_begins: Time,
    /// Whether those took its attributes of that time with them. Its permissions are known all the same.
    lacks_attributes: bool,
}

/// Reads the state at `read_at`, and dates the answer `time`. They differ when the newest state is
/// read.
pub(super) fn answer<Q: Query>(
    query: &Q,
    progress: &mut Q::Progress,
    state: &dyn State,
    read_at: Time,
    time: Time,
    history_begins: Time,
) -> Result<Polled<Answer<Q::Value>>, KvError> {
    let Scope { user, dir, .. } = query.scope();
    let is_pruned = read_at < history_begins;
    // The path to a removed directory may lead to another one by now.
    let even_removed = Q::READS_REMOVED && dir.via.is_empty();
    let view = View::of(state, dir.id, read_at, history_begins, even_removed).inspect_err(|_| {
        // The error may only mean that the directory's row is not in memory. Asking for the entry
        // as well has both fetched from the disk at once, before the read is tried again.
        query.name().map(|name| dirs::entry_in(state, dir.id, name, false));
    });
    let value = match view? {
        view if is_pruned && (view.is_none() || !Q::READS_PRUNED) => Some(Err(FsError::Pruned)),
        Some(view) if view.directory.access.allows(user, Q::NEEDS) => {
            if query.may_be_slow(&view, progress)
                && let Some(state) = dirs::ENTRIES.detach(state, &dir.id)
            {
                return Ok(Polled::Detached(Detached { state, read_at, time, history_begins }));
            }
            query.read(&view, progress)?
        }
        Some(_) => Some(Err(FsError::AccessDenied)),
        None => Some(Err(dir.gone())),
    };
    Ok(value.map_or(Polled::Paused, |value| Polled::Ready(Timed { time, value })))
}

impl<'a> View<'a> {
    pub(super) fn of(
        state: &'a dyn State,
        id: DirId,
        time: Time,
        history_begins: Time,
        even_removed: bool,
    ) -> Result<Option<View<'a>>, KvError> {
        let removed_by = if even_removed { Time::ZERO } else { time };
        let last = dirs::last_unless_removed_by(state, id, removed_by)?;
        let Some(last) = last else { return Ok(None) };
        let is_past = last.version.time > time || last.version.value.changed > time;
        let (entries, has_many_tombstones) = (last.entries as usize, last.has_many_tombstones());
        let is_open_alike = time < history_begins && last.access_since <= time;
        let lasting = is_open_alike.then(|| last.version.value.clone());
        let version = history::dir_at(state, id, last.version, time)?;
        let lacks_attributes = version.is_none();
        Ok(version.map(|it| it.value).or(lasting).map(|directory| View {
            state,
            id,
            directory,
            entries,
            has_many_tombstones,
            time,
            is_past,
            history_begins,
            lacks_attributes,
        }))
    }

    pub(super) fn is_pruned(&self) -> bool {
        self.time < self.history_begins
    }

    /// Whether `name` may have led elsewhere since.
    fn may_have_changed(&self, name: &Name) -> Result<bool, KvError> {
        Ok(self.is_past
            || dirs::entry_in(self.state, self.id, name, self.has_many_tombstones)?.is_some())
    }

    fn was_purged(
        &self,
        Lookup { name, is_of_walk, .. }: &Lookup,
        found: &Found,
    ) -> Result<bool, KvError> {
        let live = dirs::entry_in(self.state, self.id, name, self.has_many_tombstones)?;
        if live.is_some_and(|live| live.since <= self.time) {
            return Ok(false);
        }
        Ok(match history::end_if_purged(self.state, self.id, name, self.time)? {
            Some(until) => {
                !(*is_of_walk && super::usage::are_remains_whole(self.state, until, found)?)
            }
            None => false,
        })
    }

    pub(super) fn entry(&self, name: &Name) -> Result<Option<Found>, KvError> {
        match dirs::entry_in(self.state, self.id, name, self.has_many_tombstones)? {
            Some(live) if live.since <= self.time => Ok(Some(live)),
            None if !self.is_past => Ok(None),
            _ => history::entry_at(self.state, self.id, name, self.time),
        }
    }
}

impl Query for Lookup {
    type Value = Found;
    type Progress = ();
    const NEEDS: u16 = Access::SEARCH;
    const READS_PRUNED: bool = true;

    fn scope(&self) -> &Scope {
        &self.scope
    }

    fn name(&self) -> Option<&Name> {
        Some(&self.name)
    }

    fn read(&self, view: &View, (): &mut ()) -> Result<Option<Result<Found, FsError>>, KvError> {
        Ok(Some(match view.entry(&self.name)? {
            None if view.is_pruned() && view.may_have_changed(&self.name)? => Err(FsError::Pruned),
            Some(found)
                if matches!(self.scope.when, When::At(_)) && view.was_purged(self, &found)? =>
            {
                Err(FsError::Purged)
            }
            found => found.ok_or(FsError::NotFound),
        }))
    }
}

impl Query for StatDir {
    type Value = Directory;
    type Progress = ();
    const NEEDS: u16 = 0;
    const READS_PRUNED: bool = true;

    fn scope(&self) -> &Scope {
        &self.scope
    }

    fn read(
        &self,
        view: &View,
        (): &mut (),
    ) -> Result<Option<Result<Directory, FsError>>, KvError> {
        if view.lacks_attributes {
            return Ok(Some(Err(FsError::Pruned)));
        }
        let mut directory = view.directory.clone();
        if directory.changed > view.time {
            directory.ctime = directory.ctime - directory.changed.since(view.time);
            directory.changed = view.time;
            directory.times.mtime_ns = times_at(directory.ctime).mtime_ns;
            directory.subdirectories = None;
        }
        Ok(Some(Ok(directory)))
    }
}
