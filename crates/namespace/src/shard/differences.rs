//! What has changed in a directory between two times, at the cost of what has changed.
//!
//! The history lists by time the versions that have ended. That leaves the names that were added. A small directory is
//! scanned for those. A large one keeps an index of them, which is pruned with the history, so that only
//! additions to large directories pay for it.

use std::collections::BTreeSet;

use tidewater_kv::{KvError, State};
use tidewater_protocol::changes::{Changes, ListChanges, NameChange};
use tidewater_protocol::codec::Since;
use tidewater_protocol::read::{Listed, Scope};
use tidewater_protocol::{Access, DirId, FsError, Name, Time};

use super::dirs::{self, Live};
use super::history;
use super::queries::{Query, View};
use crate::table::Table;

/// The names that were added to large directories, by when.
const ADDED: Table<(DirId, Time, Name), Since<2, ()>> = Table::new(b'@');

/// A directory with more entries is large. A scan of so many costs as much as a page of a listing.
const MAX_SCANNED: u64 = 1024;

/// One reply reads no more rows than this of each index. A guess, which keeps its work near that of a page too.
const MAX_ROWS: usize = 256;

/// Keeps the index in step with a change of `live`, which is as it is afterwards. The change may have `added` a name.
pub fn index(
    state: &mut dyn State,
    dir: DirId,
    live: &mut Live,
    added: Option<(Time, Name)>,
) -> Result<(), KvError> {
    match (live.indexed_since, added) {
        _ if live.entries <= MAX_SCANNED => live.indexed_since = None,
        // No addition so far is later than the directory's last change.
        (None, _) => {
            let changed = live.version.value.changed;
            live.indexed_since = Since::new(crate::level::of(state)?, changed).ok();
        }
        (Some(since), Some((time, name))) => {
            ADDED.insert(state, &(dir, time, name.clone()), &since.map(drop));
            history::end_absence(state, dir, time, name);
        }
        (Some(_), None) => {}
    }
    Ok(())
}

/// Deletes an addition that has left the history.
pub fn prune(state: &mut dyn State, dir: DirId, time: Time, name: Name) {
    ADDED.delete(state, &(dir, time, name));
}

/// Whether a listing of `dir` may differ from that of `time`. It reads a few rows.
pub fn has_changed(state: &dyn State, dir: DirId, time: Time) -> Result<bool, KvError> {
    Ok(dirs::get(state, dir)?.is_none_or(|live| live.version.value.changed > time)
        || history::ends_in(state, dir, time, 1)?.iter().any(|ends| !ends.is_empty()))
}

impl Query for ListChanges {
    type Value = Changes;
    type Progress = ();
    const NEEDS: u16 = Access::READ | Access::SEARCH;

    fn scope(&self) -> &Scope {
        &self.scope
    }

    fn may_be_slow(&self, _: &View, (): &()) -> bool {
        true
    }

    fn read(&self, view: &View, (): &mut ()) -> Result<Option<Result<Changes, FsError>>, KvError> {
        let View { state, id, history_begins, .. } = *view;
        let mut changes = Changes { names: Some(Vec::new()), cut_at: None, branch: 0 };
        if self.since < history_begins {
            return Ok(Some(Err(FsError::Pruned)));
        } else if self.since >= view.time {
            return Ok(Some(Ok(changes)));
        }
        let Some(earlier) = View::of(state, id, self.since, history_begins, false)? else {
            return Ok(Some(Ok(Changes { names: None, ..changes })));
        };
        let Some((names, cut_at)) = candidates(view, self.since)? else {
            return Ok(Some(Ok(Changes { names: None, ..changes })));
        };
        let at_cut = cut_at.map(|cut| View::of(state, id, cut, history_begins, false));
        let at_cut = at_cut.transpose()?.flatten();
        let later = at_cut.as_ref().unwrap_or(view);
        for name in names {
            let listed = |view: &View| Ok(view.entry(&name)?.as_ref().map(Listed::from));
            let (before, after): (_, Result<_, KvError>) = (listed(&earlier)?, listed(later));
            let change = NameChange { name, before, after: after? };
            if change.before != change.after {
                changes.names.get_or_insert_default().push(change);
            }
        }
        Ok(Some(Ok(Changes { cut_at, ..changes })))
    }
}

/// Names that may have changed, and the time up to which they are all of those, unless that is the view's own.
type Candidates = (BTreeSet<Name>, Option<Time>);

/// The names that may have changed after `since`, if they can be found for less than two listings cost.
fn candidates(view: &View, since: Time) -> Result<Option<Candidates>, KvError> {
    let View { state, id, .. } = *view;
    let Some(live) = dirs::get(state, id)? else { return Ok(None) };
    let mut lists = history::ends_in(state, id, since, MAX_ROWS)?;
    let mut names = BTreeSet::new();
    let mut cut_at = None;
    let has_same_names = live.version.value.changed <= since;
    if has_same_names || live.indexed_since.is_some_and(|it| *it <= since) {
        let added = ADDED.scan(state, &id, &since.next()).take(MAX_ROWS);
        lists.push(
            added.map(|row| row.map(|((_, at, name), _)| (at, name))).collect::<Result<_, _>>()?,
        );
        // A full list may lack others of its last row's time.
        let ends = lists.iter().filter_map(|list| Some(list.get(MAX_ROWS - 1)?.0.previous()));
        cut_at = ends.min().filter(|&cut| cut < view.time);
        if cut_at == Some(since) {
            return Ok(None);
        }
        lists.iter_mut().for_each(|list| list.retain(|(at, _)| *at <= cut_at.unwrap_or(view.time)));
    } else if live.entries <= MAX_SCANNED && lists.iter().all(|list| list.len() < MAX_ROWS) {
        // A name that was added is live, or else has a version that has ended, however much later.
        for row in dirs::entries(state, id, &None).take(live.entries as usize) {
            let (name, found) = row?;
            names.extend((found.since > since).then_some(name));
        }
    } else {
        return Ok(None);
    }
    names.extend(lists.into_iter().flatten().map(|(_, name)| name));
    Ok(Some((names, cut_at)))
}

pin_tables!(ADDED);
