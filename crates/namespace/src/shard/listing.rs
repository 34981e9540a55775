//! Listings, which may have to pass over any number of rows and so are read in short steps.
//!
//! The caller releases the shard between steps. It keeps going until it has a page, rather than
//! give the client a place to go on from, since that would be a name from another time, which the
//! user may have no right to see.
//!
//! A page at a past time merges the live entries that are old enough with the versions that have
//! ended since. The history has two indexes to find those by, and each has its bad case:
//!
//! * By time, all that ended soon enough after must be read, whatever its name. That is little at
//!   the tide mark and in a small directory, but much if a large one has been emptied since.
//! * By name, the scan stops at the end of the page, but passes over the names of all other times.
//!
//! So the two scans take turns, and the page costs at most twice what the better one does.
//!
//! A scan by name also steps over the store's tombstones, which no count of rows bounds. A step that may
//! meet many of them reads a copy of the directory, and does not hold the shard at all.

use tidewater_kv::KvError;
use tidewater_protocol::read::{List, ListRemoved, Listed, Page, RemovedPage, Scope};
use tidewater_protocol::{Access, Entry, FsError, Name, Time};

use super::history::{Ending, TimeCursor};
use super::queries::{Query, View};
use super::{dirs, first_page, history};

/// How many rows each scan passes over in one step. It is as many as a full page has, so a step
/// holds the shard for about as long as any listing does.
pub(super) const STEP_ROWS: usize = List::MAX_LIMIT as usize + 1;

/// How far the search for one page has got.
#[derive(Debug, Default)]
pub struct ListProgress {
    /// Whether it has taken a step. The first reads no history by name, so that it need not be a copy.
    is_begun: bool,
    /// The first entries among those found so far. One beyond the page shows that there are more.
    found: Vec<(Name, Listed)>,
    /// Whether an entry may have ended since the listing's time.
    is_past: bool,
    /// When the newest live entry that was found began.
    newest: Time,
    /// The last name that the scan of the live entries has read, and whether it needs no more.
    live_after: Option<Name>,
    is_live_done: bool,
    /// The last name that the scan of the history by name has finished with.
    ended_after: Option<Name>,
    by_time: TimeCursor,
}

impl Query for List {
    type Value = Page;
    type Progress = ListProgress;
    const NEEDS: u16 = Access::READ | Access::SEARCH;
    const READS_PRUNED: bool = true;

    fn scope(&self) -> &Scope {
        &self.scope
    }

    fn may_be_slow(&self, view: &View, progress: &ListProgress) -> bool {
        let is_cached =
            || dirs::ENTRIES.has_rows(view.state, &(view.id, self.after.clone()), STEP_ROWS);
        progress.is_begun || (view.has_many_tombstones && view.entries > 0 && !is_cached())
    }

    fn read(
        &self,
        view: &View,
        progress: &mut ListProgress,
    ) -> Result<Option<Result<Page, FsError>>, KvError> {
        let limit = self.limit.clamp(1, List::MAX_LIMIT) as usize;
        let is_first = self.after.is_none() && self.limit >= List::MAX_LIMIT && !view.is_past;
        if is_first
            && !progress.is_begun
            && let Some(page) = first_page::at(view.state, view.id, view.time)
        {
            return Ok(Some(Ok(page)));
        }
        let mut step = Step { view, after: &self.after, wanted: limit + 1, progress };
        let is_complete = step.run()?;
        if view.is_pruned() && progress.is_past {
            return Ok(Some(Err(FsError::Pruned)));
        }
        if !is_complete {
            return Ok(None);
        }
        let mut entries = std::mem::take(&mut progress.found);
        let more = entries.len() > limit;
        entries.truncate(limit);
        let page = Page { entries: entries.into(), more };
        if is_first && !progress.is_past {
            first_page::keep(view.state, view.id, &page, progress.newest);
        }
        Ok(Some(Ok(page)))
    }
}

/// One step of the search for a page.
///
/// Between steps an entry may end, and move from the live ones to the history. It is not missed,
/// because no scan of the history passes a name before the scan of the live entries has.
struct Step<'a> {
    view: &'a View<'a>,
    after: &'a Option<Name>,
    wanted: usize,
    progress: &'a mut ListProgress,
}

impl Step<'_> {
    /// Returns whether the page is complete.
    fn run(&mut self) -> Result<bool, KvError> {
        if !self.progress.is_live_done {
            self.scan_live()?;
        }
        if self.progress.is_live_done && (!self.progress.is_past || self.scan_ended_by_time()?) {
            return Ok(true);
        }
        Ok(std::mem::replace(&mut self.progress.is_begun, true) && self.scan_ended_by_name()?)
    }

    fn scan_live(&mut self) -> Result<(), KvError> {
        let View { state, id, time, .. } = *self.view;
        let mut found = Vec::with_capacity(self.view.entries.min(self.wanted));
        let (mut skipped, mut stopped_at) = (0, None);
        let after = self.progress.live_after.clone().max(self.after.clone());
        // An empty directory has only tombstones to step over.
        let rows =
            if self.view.has_many_tombstones && self.view.entries == 0 { 0 } else { usize::MAX };
        for row in dirs::entries(state, id, &after).take(rows) {
            let (name, entry) = row?;
            if entry.since <= time {
                self.progress.newest = entry.since.max(self.progress.newest);
                found.push((name, Listed::from(&entry)));
                if found.len() == self.wanted {
                    break;
                }
            } else {
                skipped += 1;
                if skipped == STEP_ROWS {
                    stopped_at = Some(name);
                    break;
                }
            }
        }
        self.progress.is_past |= self.view.is_past || skipped > 0;
        self.progress.is_live_done = stopped_at.is_none();
        self.progress.live_after = stopped_at;
        self.add(found);
        Ok(())
    }

    /// Returns whether it has read all that may have been there at the listing's time.
    fn scan_ended_by_time(&mut self) -> Result<bool, KvError> {
        let View { state, id, time, .. } = *self.view;
        let cursor = &mut self.progress.by_time;
        let mut found = history::entries_at(state, id, time, cursor, STEP_ROWS)?;
        found.retain(|(name, _)| Some(name) > self.after.as_ref());
        found.sort_unstable_by(|a, b| a.0.cmp(&b.0));
        self.add(found);
        Ok(self.progress.by_time.is_at_end())
    }

    /// Returns whether the page is complete.
    fn scan_ended_by_name(&mut self) -> Result<bool, KvError> {
        let View { state, id, time, .. } = *self.view;
        let after = self.progress.ended_after.clone().max(self.after.clone());
        let last = [self.last_on_page(), self.progress.live_after.as_ref()];
        let last = last.into_iter().flatten().min().cloned();
        let rows = history::versions(state, id, None, after.map(|name| (name, Time::MAX)));
        let (mut found, mut stopped_at) = (Vec::new(), None);
        for (count, row) in (1..).zip(rows) {
            let (name, until, past) = row?;
            if last.as_ref().is_some_and(|last| name > *last) {
                break;
            }
            if count == STEP_ROWS {
                // One name may have any number of versions, and the next step begins after them.
                let entry = history::entry_at(state, id, &name, time)?;
                found.extend(entry.map(|entry| (name.clone(), Listed::from(&entry))));
                stopped_at = Some(name);
                break;
            }
            if (past.found.since..until).contains(&time) {
                found.push((name, Listed::from(&past.found)));
            }
        }
        self.add(found);
        // Both scans by name have read up to here. Nothing means that they have reached the end.
        self.progress.ended_after = stopped_at.or(last);
        let reached = self.progress.ended_after.as_ref();
        Ok(reached.is_none() || self.last_on_page().is_some_and(|last| Some(last) <= reached))
    }

    /// The name beyond which nothing is wanted, once enough have been found.
    fn last_on_page(&self) -> Option<&Name> {
        self.progress.found.get(self.wanted - 1).map(|(name, _)| name)
    }

    /// Merges in `sorted` entries, which another scan may have found too.
    fn add(&mut self, sorted: Vec<(Name, Listed)>) {
        let found = &mut self.progress.found;
        if found.is_empty() {
            *found = sorted;
        } else if !sorted.is_empty() {
            found.extend(sorted);
            found.sort_by(|a, b| a.0.cmp(&b.0));
        } else {
            return;
        }
        if self.progress.is_past {
            found.dedup_by(|a, b| a.0 == b.0);
        }
        found.truncate(self.wanted);
    }
}

impl Query for ListRemoved {
    type Value = RemovedPage;
    /// The last version that has been passed over.
    type Progress = Option<(Name, Time)>;
    const NEEDS: u16 = Access::READ | Access::SEARCH;
    const READS_REMOVED: bool = true;

    fn scope(&self) -> &Scope {
        &self.scope
    }

    fn name(&self) -> Option<&Name> {
        self.only.as_ref()
    }

    fn may_be_slow(&self, _: &View, _: &Self::Progress) -> bool {
        true
    }

    fn read(
        &self,
        view: &View,
        passed: &mut Self::Progress,
    ) -> Result<Option<Result<RemovedPage, FsError>>, KvError> {
        let after = passed.clone().or_else(|| self.after.clone());
        let emptied = history::emptied(view.state, view.id)?;
        let mut page = RemovedPage { entries: Vec::new(), more: false, emptied };
        let rows = history::versions(view.state, view.id, self.only.as_ref(), after);
        for (count, row) in (1..).zip(rows) {
            let (name, until, past) = row?;
            if count >= STEP_ROWS && !page.entries.is_empty() {
                page.more = true;
                break;
            }
            let is_moved = match past.ending {
                Ending::MovedTo(..) => true,
                Ending::LivesOn => matches!(past.found.entry, Entry::Directory(_)),
                _ => false,
            };
            let is_wanted = past.ending.was_restorable_at(view.time)
                || (self.with_purged && past.ending == Ending::Purged)
                || (self.with_moved && is_moved);
            if until <= view.time && is_wanted {
                page.entries.push((until, name, past.bulk, Listed::from(&past.found)));
            } else if count == STEP_ROWS {
                *passed = Some((name, until));
                return Ok(None);
            }
        }
        Ok(Some(Ok(page)))
    }
}
