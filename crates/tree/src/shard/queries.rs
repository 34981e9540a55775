//! What each kind of read finds in a directory, now or at a past time.
//!
//! The state at a past time is the live entries that are old enough, and those in the history that
//! had begun by then and not yet ended.

use std::collections::BTreeMap;

use tidewater_protocol::read::{
    Answer, Found, List, ListRemoved, Listed, Lookup, Page, RemovedPage, Scope, StatDir,
};
use tidewater_protocol::{Access, Call, DirId, Directory, Name, No, Time, Timed, Veil};
use tidewater_store::{Fault, State};

use super::dirs::Live;
use super::{Shard, dirs, history};
use crate::rules::times_at;

/// A read of one directory.
pub trait Query: Call<Reply = Answer<Self::Value>> {
    /// What it finds.
    type Value: Veil;
    /// The permissions that it needs on the directory.
    const NEEDS: u16;
    /// Whether it can read a directory that has been removed, by its handle.
    const READS_REMOVED: bool = false;

    /// Who reads which directory, and as of when.
    fn scope(&self) -> &Scope;

    /// The one name that it looks at, unless it looks at all of them.
    fn name(&self) -> Option<&Name> {
        None
    }

    /// Reads, once nothing is in the way.
    fn read(&self, view: &View) -> Result<Result<Self::Value, No>, Fault>;
}

/// A directory at one time.
pub struct View<'a> {
    state: &'a dyn State,
    id: DirId,
    directory: Directory,
    /// A guess at how many entries it has.
    entries: usize,
    /// [`Time::MAX`] for the newest state.
    time: Time,
    /// Whether its entries may have changed since.
    is_past: bool,
}

/// Reads the state at `read_at`, and dates the answer `time`. They differ when the newest state is
/// read.
pub(super) fn answer<Q: Query>(
    query: &Q,
    shard: &Shard,
    state: &dyn State,
    read_at: Time,
    time: Time,
) -> Result<Answer<Q::Value>, Fault> {
    let Scope { user, dir, .. } = query.scope();
    if read_at < shard.history_begins {
        return Ok(Timed { time, value: Err(No::Pruned) });
    }
    // The path to a removed directory may lead to another one by now.
    let even_removed = Q::READS_REMOVED && dir.via.is_empty();
    let view = View::of(state, dir.id, read_at, even_removed).inspect_err(|_| {
        // The error may only mean that the directory's row is not in memory. Asking for the entry
        // as well has both fetched from the disk at once, before the read is tried again.
        query.name().map(|name| dirs::entry(state, dir.id, name));
    });
    let value = match view? {
        Some(view) if view.directory.access.allows(user, Q::NEEDS) => query.read(&view)?,
        Some(_) => Err(No::AccessDenied),
        None => Err(dir.gone()),
    };
    Ok(Timed { time, value })
}

impl<'a> View<'a> {
    fn of(
        state: &'a dyn State,
        id: DirId,
        time: Time,
        even_removed: bool,
    ) -> Result<Option<View<'a>>, Fault> {
        let directory = match dirs::get(state, id)? {
            Some(Live { version, entries }) if version.time <= time => {
                let (directory, is_past) = (version.value, version.value.changed > time);
                let entries = entries as usize;
                return Ok(Some(View { state, id, directory, entries, time, is_past }));
            }
            None if even_removed => history::last_of_dir(state, id)?,
            _ => history::dir_at(state, id, time)?,
        };
        Ok(directory.map(|directory| View {
            state,
            id,
            directory,
            entries: 0,
            time,
            is_past: true,
        }))
    }

    /// The entries of that time that have ended since.
    fn ended(&self) -> impl Iterator<Item = Result<(Name, Found), Fault>> {
        history::entries_at(self.state, self.id, self.time)
    }
}

impl Query for Lookup {
    type Value = Found;
    const NEEDS: u16 = Access::SEARCH;

    fn scope(&self) -> &Scope {
        &self.scope
    }

    fn name(&self) -> Option<&Name> {
        Some(&self.name)
    }

    fn read(&self, view: &View) -> Result<Result<Found, No>, Fault> {
        match dirs::entry(view.state, view.id, &self.name)? {
            Some(live) if live.since <= view.time => return Ok(Ok(live)),
            None if !view.is_past => return Ok(Err(No::NotFound)),
            _ => {}
        }
        let ended = view.ended().find(|row| !matches!(row, Ok((name, _)) if *name != self.name));
        Ok(ended.transpose()?.map(|(_, found)| found).ok_or(No::NotFound))
    }
}

impl Query for StatDir {
    type Value = Directory;
    const NEEDS: u16 = 0;

    fn scope(&self) -> &Scope {
        &self.scope
    }

    fn read(&self, view: &View) -> Result<Result<Directory, No>, Fault> {
        let mut directory = view.directory;
        if directory.changed > view.time {
            directory.ctime = directory.ctime - directory.changed.since(view.time);
            directory.changed = view.time;
            directory.times.mtime_ns = times_at(directory.ctime).mtime_ns;
            directory.subdirectories = None;
        }
        Ok(Ok(directory))
    }
}

impl Query for List {
    type Value = Page;
    const NEEDS: u16 = Access::READ | Access::SEARCH;

    fn scope(&self) -> &Scope {
        &self.scope
    }

    fn read(&self, view: &View) -> Result<Result<Page, No>, Fault> {
        let limit = self.limit.clamp(1, List::MAX_LIMIT) as usize;
        // One entry beyond the limit shows whether there are more.
        let mut entries = Vec::with_capacity(view.entries.min(limit + 1));
        let mut is_past = view.is_past;
        for row in dirs::entries(view.state, view.id, &self.after) {
            let (name, found) = row?;
            if found.since > view.time {
                is_past = true;
                continue;
            }
            entries.push((name, Listed::from(&found)));
            if entries.len() > limit {
                break;
            }
        }
        if is_past {
            let mut merged = BTreeMap::from_iter(entries);
            for row in view.ended() {
                let (name, found) = row?;
                if Some(&name) > self.after.as_ref() {
                    merged.insert(name, Listed::from(&found));
                }
                if merged.len() > limit + 1 {
                    merged.pop_last();
                }
            }
            entries = merged.into_iter().collect();
        }
        let more = entries.len() > limit;
        entries.truncate(limit);
        Ok(Ok(Page { entries, more }))
    }
}

impl Query for ListRemoved {
    type Value = RemovedPage;
    const NEEDS: u16 = Access::READ | Access::SEARCH;
    const READS_REMOVED: bool = true;

    fn scope(&self) -> &Scope {
        &self.scope
    }

    fn read(&self, view: &View) -> Result<Result<RemovedPage, No>, Fault> {
        let mut page = RemovedPage { entries: Vec::new(), next: None };
        for (count, row) in (0..).zip(history::entries_from(view.state, view.id, &self.from)) {
            let ((_, until, name), past) = row?;
            if until > view.time {
                break;
            }
            if count == List::MAX_LIMIT {
                page.next = Some((until, name));
                break;
            }
            if past.ending.was_restorable_at(view.time) {
                page.entries.push((until, name, Listed::from(&past.found)));
            }
        }
        Ok(Ok(page))
    }
}
