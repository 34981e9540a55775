//! An open directory: a snapshot that is read a page at a time, with the reader's own new files among it.
//!
//! If the snapshot is pruned while the directory is open, the listing goes on after its last name in a
//! new one. POSIX allows that: each entry that is there throughout is listed once. But a position counts
//! entries, so a `seekdir` back fails if the new snapshot has other names on the way.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use tidewater_client::{Client, DirId, Listing, Name, No, Stat, Time};

use crate::draft::Draft;
use crate::error::{Error, Result};
use crate::inodes::stat_of;

/// What a name in a listing leads to.
pub enum Item {
    Saved(Stat),
    Draft(Arc<Draft>),
}

pub struct Cursor {
    /// Acts for whoever opened the directory.
    client: Client,
    dir: DirId,
    /// The drafts that there were when the snapshot was taken.
    drafts: BTreeMap<Name, Arc<Draft>>,
    page: Option<Page>,
    /// The pages that have been read, by their start: the time of each, and a hash of its names.
    read: BTreeMap<u64, (Time, u64)>,
}

struct Page {
    /// How many items come before it.
    start: u64,
    items: Vec<(Name, Item)>,
    listing: Listing,
}

impl Cursor {
    pub fn new(client: Client, dir: DirId) -> Cursor {
        Cursor { client, dir, drafts: BTreeMap::new(), page: None, read: BTreeMap::new() }
    }

    pub fn is_begun(&self) -> bool {
        self.page.is_some()
    }

    /// Takes a new snapshot, and returns its time. The `drafts` are older, so one that is saved meanwhile is in one or the other.
    pub async fn rewind(&mut self, drafts: BTreeMap<Name, Arc<Draft>>) -> Result<Time> {
        self.drafts = drafts;
        let listing = self.client.list_page(self.dir, None).await?;
        let time = listing.time;
        self.read.clear();
        self.turn_to(self.page(0, None, listing))?;
        Ok(time)
    }

    /// Some items from `position` on. None only at the end.
    pub async fn items(&mut self, position: u64) -> Result<&[(Name, Item)]> {
        while let Some(Page { start, items, listing }) = &self.page {
            let end = start + items.len() as u64;
            let next = if position < *start {
                self.page(0, None, self.list(listing, None).await?)
            } else if position >= end
                && let Some((last, _)) = listing.entries.last().filter(|_| listing.more)
            {
                self.page(end, Some(last), self.list(listing, Some(last)).await?)
            } else {
                break;
            };
            self.turn_to(next)?;
        }
        let page = self.page.as_ref();
        Ok(page.and_then(|it| it.items.get((position - it.start) as usize..)).unwrap_or_default())
    }

    fn turn_to(&mut self, page: Page) -> Result<()> {
        let mut hasher = DefaultHasher::new();
        page.items.iter().for_each(|(name, _)| name.hash(&mut hasher));
        let (time, names) = (page.listing.time, hasher.finish());
        let before = *self.read.entry(page.start).or_insert((time, names));
        if before.0 != time && before.1 != names {
            return Err(Error(libc::ESTALE));
        }
        self.page = Some(page);
        Ok(())
    }

    /// A page of the same snapshot as `other`, or of a new one if that has been pruned.
    async fn list(&self, other: &Listing, after: Option<&Name>) -> Result<Listing> {
        match self.client.at(other.time).list_page(self.dir, after.cloned()).await {
            Err(error) if error.is(No::Pruned) => {
                Ok(self.client.list_page(self.dir, after.cloned()).await?)
            }
            page => Ok(page?),
        }
    }

    fn page(&self, start: u64, after: Option<&Name>, listing: Listing) -> Page {
        let until = listing.entries.last().filter(|_| listing.more).map(|(name, _)| name);
        let belongs = |name| Some(name) > after && until.is_none_or(|until| name <= until);
        let drafts = self.drafts.iter().filter(|(name, _)| belongs(*name));
        let mut items: BTreeMap<_, _> =
            drafts.map(|(name, draft)| (name.clone(), Item::Draft(draft.clone()))).collect();
        for (name, listed) in &listing.entries {
            items.insert(name.clone(), Item::Saved(stat_of(*listed, listing.time)));
        }
        Page { start, items: items.into_iter().collect(), listing }
    }
}
