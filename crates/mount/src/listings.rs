//! The listings that a mount with `--cache` has read lately. Each answers for all the names in its directory, the
//! absent ones too, so a directory that is searched again and again is listed instead.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_client::{DirId, Listed, Listing, Name};

use crate::changes::Stamp;

/// A listing is fetched once lookups have cost as much as it will: it is taken to cost two, and one more for so
/// many entries. Guesses.
const LOOKUPS_PER_LISTING: usize = 2;
const ENTRIES_PER_LOOKUP: usize = 100;

/// How many entries are kept in all, which is some 30 MB. A directory counts as one.
const MAX_ENTRIES: usize = 200_000;

/// How long a directory's size is remembered once its listing is out of date. A guess.
const REMEMBER_SIZE_FOR: Duration = Duration::from_secs(10);

/// The first page of a directory, and when it was asked for.
#[derive(Clone)]
pub struct Recent {
    pub listing: Arc<Listing>,
    pub asked: Stamp,
}

impl Recent {
    /// What `name` leads to, if anything. The outer option is empty if the name is beyond this page.
    pub fn find(&self, name: &Name) -> Option<Option<Listed>> {
        let Listing { entries, more, .. } = &*self.listing;
        match entries.binary_search_by(|(listed, _)| listed.cmp(name)) {
            Ok(position) => Some(Some(entries[position].1)),
            Err(position) => (position < entries.len() || !more).then_some(None),
        }
    }
}

/// Where the answer to a lookup should come from.
pub enum Source {
    Listing(Recent),
    NewListing,
    Lookup,
}

#[derive(Default)]
pub struct Listings(Mutex<Table>);

#[derive(Default)]
struct Table {
    directories: HashMap<DirId, Directory>,
    entries: usize,
}

struct Directory {
    /// When its listing was asked for, or the first of the `lookups`.
    since: Stamp,
    listing: Option<Arc<Listing>>,
    lookups: usize,
    /// How many entries its last listing had.
    size: usize,
}

impl Directory {
    fn recent(&self) -> Option<Recent> {
        Some(Recent { listing: self.listing.clone()?, asked: self.since })
    }

    fn entries(&self) -> usize {
        1 + self.listing.as_ref().map_or(0, |listing| listing.entries.len())
    }
}

impl Listings {
    pub fn get(&self, dir: DirId) -> Option<Recent> {
        self.0.lock().directories.get(&dir)?.recent()
    }

    /// Counts a lookup in `dir` that begins `now`.
    pub fn source(&self, dir: DirId, now: Stamp, is_fresh: impl Fn(Stamp) -> bool) -> Source {
        let mut table = self.0.lock();
        match table.directories.get_mut(&dir) {
            Some(known) if is_fresh(known.since) => {
                known.lookups += 1;
                let is_due = known.lookups == LOOKUPS_PER_LISTING + known.size / ENTRIES_PER_LOOKUP;
                let otherwise = if is_due { Source::NewListing } else { Source::Lookup };
                known.recent().map_or(otherwise, Source::Listing)
            }
            old => {
                let size = old.map_or(0, |old| old.size);
                table.put(dir, Directory { since: now, listing: None, lookups: 1, size });
                Source::Lookup
            }
        }
    }

    pub fn keep(&self, Recent { listing, asked }: Recent) {
        let (dir, size) = (listing.dir, listing.entries.len());
        self.0
            .lock()
            .put(dir, Directory { since: asked, listing: Some(listing), lookups: 0, size });
    }

    /// Drops the listings that are older than `time`.
    pub fn drop_old(&self, time: Duration) {
        let mut table = self.0.lock();
        table.directories.retain(|_, it| {
            let Some(overdue) = it.since.at.elapsed().checked_sub(time) else { return true };
            it.listing = None;
            overdue < REMEMBER_SIZE_FOR
        });
        table.entries = table.directories.values().map(Directory::entries).sum();
    }
}

impl Table {
    fn put(&mut self, dir: DirId, directory: Directory) {
        if self.entries + directory.entries() > MAX_ENTRIES {
            *self = Table::default();
        }
        self.entries += directory.entries();
        self.entries -= self.directories.insert(dir, directory).map_or(0, |old| old.entries());
    }
}
