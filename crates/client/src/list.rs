//! Listings of one directory and of a whole subtree. Each is a snapshot, however long it takes.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidewater_protocol::read::{List, Listed};
use tidewater_protocol::{Descent, DirId, Name, Time, Timed};

use crate::path::{Ending, Path};
use crate::retry::Purpose;
use crate::walk::{Target, Walk};
use crate::{AsPath, Client, Result};

/// How many directories of a subtree are read at once.
const PARALLEL_LISTINGS: usize = 64;

/// Entries of a directory at one instant, in the order of their names' bytes.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Listing {
    /// The directory.
    pub dir: DirId,
    /// The instant.
    pub time: Time,
    /// The entries.
    pub entries: Vec<(Name, Listed)>,
    /// Whether this is a page that others follow.
    pub more: bool,
}

/// Something in a subtree.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct TreeEntry {
    /// Its path from the top of the subtree, with no slash at either end.
    pub path: Vec<u8>,
    /// What it is.
    pub listed: Listed,
}

impl Client {
    /// All entries of the directory at `path`.
    pub async fn list(&self, path: impl AsPath) -> Result<Listing> {
        let mut listing = self.list_page(path, None).await?;
        let held = listing.more.then(|| self.holding(listing.time));
        while let Some(page) = held.as_ref().unwrap_or(self).next_page(&listing).await? {
            listing.more = page.more && !page.entries.is_empty();
            listing.entries.extend(page.entries);
        }
        Ok(listing)
    }

    /// Up to [`List::MAX_LIMIT`] entries, from the start or from after a name.
    pub async fn list_page(&self, path: impl AsPath, after: Option<Name>) -> Result<Listing> {
        let path = Path::new(path)?;
        let mut walk = Walk::new(self, &path, Purpose::Read);
        loop {
            let page = walk.list(after.clone()).await;
            if walk.stands(&page).await? {
                return page;
            }
        }
    }

    /// The page that follows `page` in the same snapshot, wherever the directory has moved since.
    pub async fn next_page(&self, page: &Listing) -> Result<Option<Listing>> {
        let Some((last, _)) = page.entries.last().filter(|_| page.more) else { return Ok(None) };
        Box::pin(self.staying_at(page.time).list_page(page.dir, Some(last.clone()))).await.map(Some)
    }

    /// Everything below the directory at `path` at one instant. A directory comes just before what
    /// it holds. The timeout is for each page.
    pub async fn list_tree(&self, path: impl AsPath) -> Result<Timed<Vec<TreeEntry>>> {
        self.list_levels(path, usize::MAX).await
    }

    /// Like [`Client::list_tree`], but only so many levels down. The directory's entries are the first.
    pub async fn list_levels(
        &self,
        path: impl AsPath,
        levels: usize,
    ) -> Result<Timed<Vec<TreeEntry>>> {
        let snapshot = self.snapshot().await?;
        let top = snapshot.list(path).await?;
        let time = top.time;
        let list = |prefix: Vec<u8>, descent: Descent| {
            let snapshot = &snapshot;
            async move { (prefix, snapshot.list(descent.dir()).await, descent) }
        };
        let (mut tree, mut unlisted, mut running) =
            (Vec::new(), Vec::new(), FuturesUnordered::new());
        let descent = Descent::from_top(top.dir);
        let mut next = Some((Vec::new(), Ok(top), descent));
        while let Some((prefix, listing, descent)) = next {
            let level = 1 + descent.depth();
            for (name, listed) in listing?.entries {
                let path = [&prefix, name.as_bytes()].concat();
                if let Listed::Directory(dir) = listed
                    && level < levels
                {
                    unlisted.push(([&path, &b"/"[..]].concat(), descent.enter(dir)?));
                }
                tree.push(TreeEntry { path, listed });
            }
            while running.len() < PARALLEL_LISTINGS
                && let Some((prefix, descent)) = unlisted.pop()
            {
                running.push(list(prefix, descent));
            }
            next = running.next().await;
        }
        let is_slash = |byte: &u8| *byte == b'/';
        tree.sort_unstable_by(|a, b| a.path.split(is_slash).cmp(b.path.split(is_slash)));
        Ok(Timed { time, value: tree })
    }
}

impl Walk<'_> {
    async fn list(&mut self, after: Option<Name>) -> Result<Listing> {
        let list = |scope| List { scope, after: after.clone(), limit: List::MAX_LIMIT };
        let by_path = self.read_by_path(self.path.end(), |scope, _| Ok(list(scope))).await?;
        let (dir, Timed { time, value: page }) = match by_path {
            Some(answered) => answered,
            None => {
                let Target::Directory(dir) = self.target(Ending::Name).await? else {
                    unreachable!("the path is walked to its end")
                };
                if self.snapshots().has_dir(dir.id) {
                    return Box::pin(self.snapshots().list(dir.id, after)).await;
                }
                let call = list(self.scope(dir));
                let page = self.ask(&call.scope, &call).await?;
                (call.scope.dir, page)
            }
        };
        self.redate(&dir, self.path.end(), time);
        Ok(Listing { dir: dir.id, time, entries: page.entries.into_vec(), more: page.more })
    }
}
