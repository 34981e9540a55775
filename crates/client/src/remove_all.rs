//! Removing a whole subtree, which is many operations.

use futures::{StreamExt, TryStreamExt, stream};
use tidewater_protocol::read::Listed;
use tidewater_protocol::{DirId, Entry, Name, No, Time};

use crate::error::IsNo;
use crate::path::{Ending, Path};
use crate::read::LastLink;
use crate::{AsPath, Client, Error, Result};

/// [`Client::remove_all`] empties so many directories at once, and removes so many entries of each.
const PARALLEL_DIRECTORIES: usize = 32;
const PARALLEL_REMOVES: usize = 64;

struct Subdirectory {
    id: DirId,
    entry: (DirId, Name),
}

/// What someone else has removed meanwhile is gone too.
async fn remove_each(removals: Vec<impl Future<Output = Result<Time>>>) -> Result<()> {
    let results = stream::iter(removals).buffer_unordered(PARALLEL_REMOVES);
    results.map(|it| if it.is_no(No::NotFound) { Ok(()) } else { it.map(drop) }).try_collect().await
}

impl Client {
    /// Removes a file, or a directory with all that is in it. Links are removed, never followed.
    pub async fn remove_all(&self, path: impl AsPath) -> Result<Time> {
        let parsed = Path::new(&path)?;
        if parsed.ending == Ending::Dot {
            return Err(No::Invalid.into());
        }
        let found = self.find(&parsed.without_slash(), LastLink::Keep).await;
        let Entry::Directory(dir) = found.map_err(Error::before_write)?.value.entry else {
            return self.remove(path).await;
        };
        self.empty_dir(dir).await?;
        self.remove_dir(path).await
    }

    /// Works by ids, so that a directory which is swapped for a link leads it nowhere else. The files
    /// go level by level on the way down, and the directories on the way back up.
    async fn empty_dir(&self, top: DirId) -> Result<()> {
        let mut levels = vec![self.remove_files_in(top).await?];
        while let Some(level) = levels.last().filter(|level| !level.is_empty()) {
            let emptied: Vec<_> = level.iter().map(|dir| self.remove_files_in(dir.id)).collect();
            let below =
                stream::iter(emptied).buffer_unordered(PARALLEL_DIRECTORIES).try_concat().await?;
            levels.push(below);
        }
        for level in levels.into_iter().rev() {
            remove_each(level.into_iter().map(|dir| self.remove_dir(dir.entry)).collect()).await?;
        }
        Ok(())
    }

    /// Returns what is left in `dir`.
    async fn remove_files_in(&self, dir: DirId) -> Result<Vec<Subdirectory>> {
        let (mut left, mut after) = (Vec::new(), None);
        loop {
            let page = match self.list_page(dir, after).await {
                Err(error) if error.is(No::NotFound) => return Ok(Vec::new()),
                page => page.map_err(Error::before_write)?,
            };
            after = page.entries.last().filter(|_| page.more).map(|(name, _)| name.clone());
            let mut files = Vec::new();
            for (name, listed) in page.entries {
                match listed {
                    Listed::Directory(id) => left.push(Subdirectory { id, entry: (dir, name) }),
                    Listed::File(_) => files.push(self.remove((dir, name))),
                }
            }
            remove_each(files).await?;
            if after.is_none() {
                return Ok(left);
            }
        }
    }
}
