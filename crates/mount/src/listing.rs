//! An open directory: a snapshot that is read a page at a time, with the reader's own new files among it.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_client::{Client, DirId, Listing, Name, No, Stat, Time};

use crate::changes::Stamp;
use crate::draft::Draft;
use crate::error::Result;
use crate::inodes::stat_of;
use crate::listings::Recent;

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
    pub asked: Stamp,
    /// The drafts that there were when the snapshot was taken.
    drafts: BTreeMap<Name, Arc<Draft>>,
    page: Option<Page>,
    /// The position of each page up to that one, and the name that it comes after.
    starts: BTreeMap<u64, Option<Name>>,
}

struct Page {
    /// How many items come before it.
    start: u64,
    items: Vec<(Name, Item)>,
    listing: Arc<Listing>,
}

impl Cursor {
    pub fn new(client: Client, dir: DirId) -> Cursor {
        let asked = Stamp::before_all_changes();
        Cursor { client, dir, asked, drafts: BTreeMap::new(), page: None, starts: BTreeMap::new() }
    }

    pub fn is_begun(&self) -> bool {
        self.page.is_some()
    }

    /// Takes a new snapshot, with no drafts in it.
    pub async fn read_anew(&mut self) -> Result<()> {
        let asked = Stamp::before_all_changes();
        let listing = self.client.list_page(self.dir, None).await?.into();
        self.rewind(BTreeMap::new(), Recent { listing, asked });
        Ok(())
    }

    /// Begins a new snapshot. The `drafts` are older, so one that is saved meanwhile is in one or the other.
    pub fn rewind(&mut self, drafts: BTreeMap<Name, Arc<Draft>>, first_page: Recent) {
        (self.drafts, self.starts) = (drafts, BTreeMap::from([(0, None)]));
        (self.asked, self.page) = (first_page.asked, Some(self.page(0, None, first_page.listing)));
    }

    /// Some items from `position` on. None only at the end.
    pub async fn items(&mut self, position: u64) -> Result<&[(Name, Item)]> {
        while let Some(Page { start, items, listing }) = &self.page {
            let end = start + items.len() as u64;
            let (start, after) = match listing.entries.last() {
                _ if position < *start => {
                    let earlier = self.starts.range(..=position).next_back();
                    earlier.map_or((0, None), |(start, after)| (*start, after.clone()))
                }
                Some((last, _)) if position >= end && listing.more => (end, Some(last.clone())),
                _ => break,
            };
            let listing = self.list(listing.time, &after).await?;
            self.page = Some(self.page(start, after.as_ref(), listing.into()));
            self.starts.split_off(&start);
            self.starts.insert(start, after);
        }
        let page = self.page.as_ref();
        Ok(page.and_then(|it| it.items.get((position - it.start) as usize..)).unwrap_or_default())
    }

    /// A page of the snapshot of `time`, or of a new one if the directory has been open for longer than the
    /// retention period. Going on by name still shows once each entry that was there all along, as POSIX asks.
    async fn list(&self, time: Time, after: &Option<Name>) -> Result<Listing> {
        match self.client.at(time).list_page(self.dir, after.clone()).await {
            Err(error) if error.is(No::Pruned) => {
                Ok(self.client.list_page(self.dir, after.clone()).await?)
            }
            listing => Ok(listing?),
        }
    }

    fn page(&self, start: u64, after: Option<&Name>, listing: Arc<Listing>) -> Page {
        let until = listing.entries.last().filter(|_| listing.more).map(|(name, _)| name);
        let belongs = |name| Some(name) > after && until.is_none_or(|until| name <= until);
        let drafts = self.drafts.iter().filter(|(name, _)| belongs(*name));
        let drafts = drafts.map(|(name, draft)| (name.clone(), Item::Draft(draft.clone())));
        let saved = |(name, listed): &(Name, _)| {
            (name.clone(), Item::Saved(stat_of(*listed, listing.time)))
        };
        let mut items: Vec<_> = listing.entries.iter().map(saved).chain(drafts).collect();
        // Both keep the order, so what is saved comes first and stays.
        items.sort_by(|a, b| a.0.cmp(&b.0));
        items.dedup_by(|a, b| a.0 == b.0);
        Page { start, items, listing }
    }
}
