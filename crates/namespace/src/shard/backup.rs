//! Reading a whole shard at one instant, for a backup.
//!
//! A page merges the live rows that are old enough with the versions that have ended since, as a listing does. It is read
//! in one go, so a row that ends between two pages is on exactly one.

use std::collections::BTreeSet;

use tidewater_kv::{KvError, State};
use tidewater_protocol::backup::{Scan, Scanned};
use tidewater_protocol::read::{Scope, StatDir, When};
use tidewater_protocol::{
    DirId, Directory, Entry, Extent, Name, Resolved, ShardCount, Tail, Time, User, codec,
};

use super::queries::{Query, View};
use super::{Shard, dirs, history};
use crate::key::InnerName;

/// A page ends once it has read about this much of a table. The shard's writes wait for it (journal/backups.md).
pub(super) const PAGE_BYTES: usize = 64 << 10;

/// The most directories or tails on a page. Each takes a seek of its own.
const PAGE_SEEKS: usize = 64;

type Place = (DirId, Name);

impl Shard {
    /// Answers a [`ScanDirs`](tidewater_protocol::backup::ScanDirs). The safe time must have passed its instant.
    pub fn scan_dirs(
        &self,
        state: &dyn State,
        shards: ShardCount,
        &Scan { shard, at, after }: &Scan<DirId>,
    ) -> Result<Option<Scanned<DirId, Directory>>, KvError> {
        if at < self.history_begins {
            return Ok(None);
        }
        // A root that has never changed has no row.
        let mut ids = BTreeSet::from_iter((shards.of(DirId::ROOT) == shard).then_some(DirId::ROOT));
        let live = dirs::DIRS.scan(state, &(), &after).map(|row| row.map(|(id, _)| id));
        let removed = history::REMOVED_DIRS.scan(state, &(), &after).map(|it| it.map(|(id, _)| id));
        for id in live.take(PAGE_SEEKS + 1).chain(removed.take(PAGE_SEEKS + 1)) {
            ids.insert(id?);
        }
        let mut page = Scanned { rows: Vec::new(), last: None };
        for (count, id) in (1..).zip(ids.into_iter().filter(|&id| Some(id) > after)) {
            if let Some(view) = View::of(state, id, at, self.history_begins, false)? {
                let scope =
                    Scope { user: User::ROOT, when: When::At(at), dir: Resolved::handle(id) };
                let Some(Ok(directory)) = StatDir { scope }.read(&view, &mut ())? else {
                    return Ok(None);
                };
                page.rows.push((id, directory));
            }
            if count == PAGE_SEEKS {
                page.last = Some(id);
                break;
            }
        }
        Ok(Some(page))
    }

    /// The same for a [`ScanEntries`](tidewater_protocol::backup::ScanEntries).
    pub fn scan_entries(
        &self,
        state: &dyn State,
        Scan { at, after, .. }: &Scan<Place>,
    ) -> Result<Option<Scanned<Place, Entry>>, KvError> {
        if *at < self.history_begins {
            return Ok(None);
        }
        let (mut page, mut bytes) = (Scanned { rows: Vec::new(), last: None }, 0);
        for row in dirs::ENTRIES.scan(state, &(), after) {
            let (place, found) = row?;
            if Some(&place) == after.as_ref() {
                continue;
            }
            bytes += place.1.as_bytes().len() + codec::size(&found);
            page.last = (bytes >= PAGE_BYTES).then(|| place.clone());
            page.rows.extend((found.since <= *at).then_some((place, found.entry)));
            if page.last.is_some() {
                break;
            }
        }
        add_ended(state, *at, after, &mut page)?;
        Ok(Some(page))
    }

    /// Answers a [`ScanTails`](tidewater_protocol::backup::ScanTails).
    pub fn scan_tails(
        &self,
        state: &dyn State,
        tails: &[(Tail, u64)],
    ) -> Result<Vec<Vec<(u64, Extent)>>, KvError> {
        let (mut pages, mut bytes) = (Vec::new(), 0);
        for &(tail, offset) in tails.iter().take(PAGE_SEEKS) {
            let page = self.files.extents(state, tail, offset)?.unwrap_or_default();
            let goes_on = tail.goes_on_at(&page).is_some();
            bytes += codec::size(&page);
            pages.push(page);
            if goes_on || bytes >= PAGE_BYTES {
                break;
            }
        }
        Ok(pages)
    }
}

/// Adds the entries that have ended since `at` to a page of live ones. Much history ends the page sooner.
fn add_ended(
    state: &dyn State,
    at: Time,
    after: &Option<Place>,
    page: &mut Scanned<Place, Entry>,
) -> Result<(), KvError> {
    let beyond = |(dir, name): Place| (dir, InnerName(name), Time::MAX);
    let (from, to) = (after.clone().map(beyond), page.last.clone().map(beyond));
    let (live, mut bytes) = (page.rows.len(), 0);
    for row in history::PAST_ENTRIES.scan_between(state, &from, to.as_ref(), at) {
        let ((dir, InnerName(name), until), past) = row?;
        bytes += name.as_bytes().len() + codec::size(&past);
        if bytes >= PAGE_BYTES {
            // One name may have any number of versions, and the next page begins after them.
            let (found, place) = (history::entry_at(state, dir, &name, at)?, (dir, name));
            page.rows.extend(found.map(|found| (place.clone(), found.entry)));
            page.rows.retain(|row| row.0 <= place);
            page.last = Some(place);
            break;
        }
        if (past.found.since..until).contains(&at) {
            page.rows.push(((dir, name), past.found.entry));
        }
    }
    if page.rows.len() > live || bytes >= PAGE_BYTES {
        page.rows.sort_by(|a, b| a.0.cmp(&b.0));
        page.rows.dedup_by(|a, b| a.0 == b.0);
    }
    Ok(())
}
