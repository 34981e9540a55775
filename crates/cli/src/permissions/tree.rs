//! Editing whole subtrees, a level at a time.
//!
//! Each write names its file by the whole path and follows no link below the top. So whoever can write in the tree
//! cannot lead root's `chown -R` out of it.

use std::cell::RefCell;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use tidewater_client::{Client, Error, FsError, Kind, Listed, run_steps};
use tokio::sync::Semaphore;

use super::Edit;
use crate::paths::Refusals;

/// Guesses. With as many writes under way, a region 100 ms from the primary can make 10,000 a second.
const PARALLEL_DIRECTORIES: usize = 256;
const PARALLEL_WRITES: usize = 1024;

struct Editor<'a> {
    client: &'a Client,
    edit: &'a Edit,
    writes: Semaphore,
    refusals: RefCell<Refusals>,
}

/// Edits each of `tops` and all that is below it. A directory comes before its entries.
pub(super) async fn edit(client: &Client, edit: &Edit, tops: &[PathBuf]) -> Result<()> {
    let writes = Semaphore::new(PARALLEL_WRITES);
    let editor = Editor { client, edit, writes, refusals: RefCell::default() };
    client.catch_up().await?;
    for top in tops {
        let is_directory = editor.edit_top(top).await?;
        let (mut level, mut depth) = (Vec::from_iter(is_directory.then(|| top.clone())), 0);
        while !level.is_empty() {
            let steps = level.iter().map(|dir| editor.edit_entries(dir, depth)).collect();
            (level, depth) = (run_steps(steps, PARALLEL_DIRECTORIES).await?.concat(), depth + 1);
        }
    }
    editor.refusals.into_inner().end()
}

impl Editor<'_> {
    /// Returns whether it is a directory.
    async fn edit_top(&self, top: &Path) -> Result<bool> {
        let Editor { client, edit, .. } = self;
        let follows = !edit.applies_to_links();
        let stat = if follows { client.stat(top).await } else { client.lstat(top).await };
        let Some(stat) = self.note(top, stat.map_err(Error::before_write))? else {
            return Ok(false);
        };
        let change = edit.change_of(stat.kind, stat.access.mode);
        let changed = match follows {
            true => client.change(top, change).await,
            false => client.lchange(top, change).await,
        };
        self.note(top, changed)?;
        Ok(stat.kind == Kind::Directory)
    }

    /// Returns the subdirectories of `dir`, which is `depth` names below its top.
    async fn edit_entries(&self, dir: &Path, depth: usize) -> Result<Vec<PathBuf>> {
        let lister = self.client.without_links_in_last(depth);
        let writer = &self.client.without_links_in_last(depth + 1);
        let (mut subdirectories, mut after) = (Vec::new(), None);
        loop {
            let page = unless_gone(lister.list_page(dir, after).await.map_err(Error::before_write));
            let Some(page) = self.note(dir, page)?.flatten() else { return Ok(subdirectories) };
            let steps = page.entries.iter().map(async |(name, listed)| {
                let path = dir.join(OsStr::from_bytes(name.as_bytes()));
                let _turn = self.writes.acquire().await;
                let edited = unless_gone(Box::pin(self.edit_entry(writer, &path, listed)).await);
                self.note(&path, edited)?;
                anyhow::Ok(matches!(listed, Listed::Directory(_)).then_some(path))
            });
            let edited = run_steps(steps.collect(), PARALLEL_WRITES).await?;
            subdirectories.extend(edited.into_iter().flatten());
            after = page.entries.last().filter(|_| page.more).map(|(name, _)| name.clone());
            if after.is_none() {
                return Ok(subdirectories);
            }
        }
    }

    async fn edit_entry(&self, writer: &Client, path: &Path, listed: &Listed) -> Result<(), Error> {
        match listed {
            Listed::File(it) if it.kind == Kind::Symlink && !self.edit.applies_to_links() => {}
            Listed::File(file) => {
                let change = self.edit.change_of(file.kind, file.access.mode);
                writer.change_file(path, file.inode(), change).await?;
            }
            Listed::Directory(_) => {
                let stat = writer.stat(path).await.map_err(Error::before_write)?;
                writer.change(path, self.edit.change_of(stat.kind, stat.access.mode)).await?;
            }
        }
        Ok(())
    }

    fn note<T>(&self, path: &Path, result: Result<T, Error>) -> Result<Option<T>> {
        self.refusals.borrow_mut().note(path, result)
    }
}

/// What somebody else has removed or replaced meanwhile needs no change.
fn unless_gone<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(error) if error.is(FsError::NotFound) => Ok(None),
        result => result.map(Some),
    }
}
