//! An open directory: a snapshot that is read a page at a time, with the reader's own new files among it.
//!
//! A snapshot is pruned after the retention period, so a slow reader's remaining pages are read ahead and kept.
//! If a page is missing even so, the listing is read again from its start in a new snapshot. It goes on only if
//! the pages that it has read before are the same there, so that the whole is still of one instant. Otherwise it
//! fails with `ESTALE`.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use tidewater_client::{Client, DirId, FsError, Listing, Name, Stat, Time};

use crate::changes::Asked;
use crate::draft::Draft;
use crate::error::{Error, Result};
use crate::inodes::{Place, number_of, stat_of};
use crate::pages_ahead::PagesAhead;

/// What a name in a listing leads to.
pub enum Item {
    Saved(Stat),
    Draft(Arc<Draft>),
}

pub struct Cursor {
    /// Acts for whoever opened the directory.
    pub client: Client,
    dir: DirId,
    /// When the snapshot was asked for.
    pub asked: Option<Asked>,
    /// The drafts that there were when the snapshot was taken.
    drafts: BTreeMap<Name, Arc<Draft>>,
    page: Option<Page>,
    ahead: Option<PagesAhead>,
    /// The pages that have been read, by their start: the time of each, and a hash of its entries.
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
        Cursor {
            client,
            dir,
            asked: None,
            drafts: BTreeMap::new(),
            page: None,
            ahead: None,
            read: BTreeMap::new(),
        }
    }

    pub fn is_begun(&self) -> bool {
        self.page.is_some()
    }

    /// Begins a snapshot at its `first` page. The `drafts` were gathered before, so one that is saved meanwhile is in one or the other.
    pub fn rewind(&mut self, drafts: BTreeMap<Name, Arc<Draft>>, first: Listing) -> Result<()> {
        self.drafts = drafts;
        self.read.clear();
        self.turn_to(self.page(0, None, first))
    }

    /// Some items from `position` on. None only at the end.
    pub async fn items(&mut self, position: u64) -> Result<&[(Name, Item)]> {
        let mut is_renewed = false;
        while let Some(Page { start, items, listing }) = &self.page {
            let end = start + items.len() as u64;
            let (start, after) = match listing.entries.last().filter(|_| listing.more) {
                _ if position < *start => (0, None),
                Some((last, _)) if position >= end => (end, Some(last)),
                _ => break,
            };
            let next = match self.ahead.as_ref().zip(after).and_then(|(it, name)| it.take(name)) {
                Some(kept) => Ok(kept),
                None => self.client.at(listing.time).list_page(self.dir, after.cloned()).await,
            };
            let next = match next {
                Err(error) if error.is(FsError::Pruned) => {
                    // If the way back here takes longer than the retention period, it would never end.
                    if std::mem::replace(&mut is_renewed, true) {
                        return Err(Error(libc::ESTALE));
                    }
                    self.first_page_of_new_snapshot().await?
                }
                listing => self.page(start, after, listing?),
            };
            self.turn_to(next)?;
        }
        let page = self.page.as_ref();
        Ok(page.and_then(|it| it.items.get((position - it.start) as usize..)).unwrap_or_default())
    }

    fn turn_to(&mut self, page: Page) -> Result<()> {
        let mut hasher = DefaultHasher::new();
        page.listing.more.hash(&mut hasher);
        for (name, item) in &page.items {
            let number = if let Item::Saved(stat) = item { Some(number_of(stat)) } else { None };
            (name, number).hash(&mut hasher);
        }
        let (time, entries) = (page.listing.time, hasher.finish());
        let before = *self.read.entry(page.start).or_insert((time, entries));
        if before.0 != time && before.1 != entries {
            return Err(Error(libc::ESTALE));
        }
        match &self.ahead {
            Some(ahead) if page.start > 0 => ahead.reached(&page.listing),
            _ => self.ahead = PagesAhead::after(&self.client, &page.listing),
        }
        self.page = Some(page);
        Ok(())
    }

    async fn first_page_of_new_snapshot(&mut self) -> Result<Page> {
        // A draft that has been saved since is in the new snapshot, perhaps under another name.
        self.drafts.retain(|name, draft| {
            !draft.is_listed() && draft.place() == Some(Place { dir: self.dir, name: name.clone() })
        });
        Ok(self.page(0, None, self.client.list_page(self.dir, None).await?))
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
