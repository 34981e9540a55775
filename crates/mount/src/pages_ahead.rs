//! Reads the remaining pages of a slow listing before its snapshot is pruned, and keeps them for its reader.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_client::{Client, DirId, Error, Listing, Name};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::JoinHandle;

/// How many pages all listings together may keep: about 100 MB, or twice that with the longest names. A guess.
static ROOM: Semaphore = Semaphore::const_new(500);
/// A listing is slow after this, or after a part of the retention period if that is shorter. Both are guesses.
const SLOW_AFTER: Duration = Duration::from_secs(10);
const PARTS_OF_RETENTION: u32 = 8;
/// The pause after a page was out of reach. A guess.
const RETRY_AFTER: Duration = Duration::from_secs(1);

pub struct PagesAhead {
    kept: Arc<Mutex<Kept>>,
    task: JoinHandle<()>,
}

struct Kept {
    /// Each page, by the name that it comes after.
    pages: BTreeMap<Name, (Listing, SemaphorePermit<'static>)>,
    /// The name after which neither the reader nor the task has read. None at the end.
    unread_after: Option<Name>,
}

impl PagesAhead {
    /// For the pages that follow the `first`, if any do.
    pub fn after(client: &Client, first: &Listing) -> Option<PagesAhead> {
        let unread_after = Some(goes_on_after(first)?);
        let kept = Arc::new(Mutex::new(Kept { pages: BTreeMap::new(), unread_after }));
        let task = tokio::spawn(read(client.at(first.time), first.dir, kept.clone()));
        Some(PagesAhead { kept, task })
    }

    pub fn take(&self, after: &Name) -> Option<Listing> {
        self.kept.lock().pages.remove(after).map(|(page, _)| page)
    }

    /// Notes that the reader has this `page`, wherever it came from.
    pub fn reached(&self, page: &Listing) {
        let (mut kept, next) = (self.kept.lock(), goes_on_after(page));
        kept.pages.retain(|after, _| next.as_ref().is_some_and(|next| after >= next));
        kept.unread_after = kept.unread_after.take().zip(next).map(|(old, new)| old.max(new));
    }
}

impl Drop for PagesAhead {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn read(snapshot: Client, dir: DirId, kept: Arc<Mutex<Kept>>) {
    tokio::time::sleep(SLOW_AFTER.min(snapshot.map().retention / PARTS_OF_RETENTION)).await;
    while let Ok(room) = ROOM.acquire().await {
        let Some(after) = kept.lock().unread_after.clone() else { return };
        match snapshot.list_page(dir, Some(after.clone())).await {
            Ok(page) => {
                let mut kept = kept.lock();
                // The reader may have got there first.
                if kept.unread_after.as_ref() == Some(&after) {
                    kept.unread_after = goes_on_after(&page);
                    kept.pages.insert(after, (page, room));
                }
            }
            Err(Error::FsError(..) | Error::Forbidden) => return,
            Err(_) => tokio::time::sleep(RETRY_AFTER).await,
        }
    }
}

fn goes_on_after(page: &Listing) -> Option<Name> {
    page.entries.last().filter(|_| page.more).map(|(name, _)| name.clone())
}
