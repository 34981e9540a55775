//! Listing a subtree at one instant, many directories at once, with no entry held for longer than its page.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use futures::future::LocalBoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tidewater_client::{Client, DirId, Error, Listed, Listing, Name};
use tidewater_protocol::Descent;

use crate::paths::Refusals;

/// How many pages are read at once.
const PARALLEL_PAGES: usize = 64;

/// A directory of the walk, with whatever its caller has noted of it.
#[derive(Clone)]
pub struct Visit<T> {
    descent: Descent,
    pub path: PathBuf,
    pub note: T,
}

impl<T> Visit<T> {
    /// How far it is below the top.
    pub fn depth(&self) -> usize {
        self.descent.depth()
    }

    pub fn path_of(&self, name: &Name) -> PathBuf {
        self.path.join(OsStr::from_bytes(name.as_bytes()))
    }
}

/// What came of reading one page of a directory.
type Read<T> = (Visit<T>, Result<Listing, Error>);

/// It goes depth first, and reads a directory's next page only after the subdirectories on the last. So what waits is
/// bounded by the tree's depth, however wide that is.
pub struct TreeWalk<'a, T> {
    snapshot: &'a Client,
    /// Each with the name that its page comes after.
    waiting: Vec<(Visit<T>, Option<Name>)>,
    running: FuturesUnordered<LocalBoxFuture<'a, Read<T>>>,
}

impl<'a, T: Clone + 'a> TreeWalk<'a, T> {
    pub fn new(snapshot: &'a Client, top: DirId, path: &Path, note: T) -> Self {
        let top = Visit { descent: Descent::from_top(top), path: path.into(), note };
        TreeWalk { snapshot, waiting: vec![(top, None)], running: FuturesUnordered::new() }
    }

    /// Some entries of some directory. One that cannot be listed is noted among the `refusals`, and left out.
    pub async fn next_page(
        &mut self,
        refusals: &mut Refusals,
    ) -> Result<Option<(Visit<T>, Vec<(Name, Listed)>)>> {
        loop {
            while self.running.len() < PARALLEL_PAGES
                && let Some((visit, after)) = self.waiting.pop()
            {
                let page = self.snapshot.list_page(visit.descent.dir(), after);
                self.running.push(page.map(|page| (visit, page)).boxed_local());
            }
            let Some((visit, page)) = self.running.next().await else { return Ok(None) };
            let Some(page) = refusals.note(&visit.path, page)? else { continue };
            if let Some((last, _)) = page.entries.last().filter(|_| page.more) {
                self.waiting.push((visit.clone(), Some(last.clone())));
            }
            return Ok(Some((visit, page.entries)));
        }
    }

    /// Has the walk go on into a directory that was on a page of `parent`.
    pub fn enter(
        &mut self,
        parent: &Visit<T>,
        (name, dir): (&Name, DirId),
        note: T,
        refusals: &mut Refusals,
    ) -> Result<()> {
        let path = parent.path_of(name);
        let descent = refusals.note(&path, parent.descent.enter(dir).map_err(Error::from))?;
        self.waiting.extend(descent.map(|descent| (Visit { descent, path, note }, None)));
        Ok(())
    }
}
