//! Editing whole subtrees, a level at a time.
//!
//! A tree is listed at one instant, so no rename hides a part of it. Directories are named by their ids and no link below
//! the top is followed, so whoever can write in the tree cannot lead root's `chown -R` out of it. A file can be reached
//! only by its name. If it has lost that meanwhile, another pass looks for its inode, and for what has that name now.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use tidewater_client::{Client, DirId, Error, FsError, Id, Kind, Listed, Listing, Name, run_steps};
use tidewater_protocol::InodeNumber;
use tokio::sync::Semaphore;

use super::{Edit, Mode};
use crate::paths::Refusals;

/// Guesses. With as many writes under way, a region 100 ms from the primary can make 10,000 a second.
const PARALLEL_DIRECTORIES: usize = 256;
const PARALLEL_WRITES: usize = 1024;

/// A file that gets away in each of so many passes is reported. A guess.
const MAX_PASSES: usize = 8;

struct Editor<'a> {
    client: &'a Client,
    edit: &'a Edit,
    writes: Semaphore,
    refusals: RefCell<Refusals>,
    /// After the first pass, the only files that are left to edit.
    sought: Option<Files>,
    /// The files that have lost their names during this pass.
    missed: RefCell<Files>,
}

#[derive(Default)]
struct Files {
    paths: BTreeMap<InodeNumber, PathBuf>,
    /// The names that they had. An editor gives a replacement the permissions that it found.
    places: BTreeSet<(DirId, Name)>,
}

impl Files {
    fn has(&self, inode: InodeNumber, dir: DirId, name: &Name) -> bool {
        self.paths.contains_key(&inode) || self.places.contains(&(dir, name.clone()))
    }
}

/// A directory whose entries are to be edited.
struct Unlisted {
    id: DirId,
    /// Only for messages.
    path: PathBuf,
    /// The view that lists it.
    instant: Client,
}

/// Edits each of `tops` and all that is below it. A directory comes before its entries.
pub(super) async fn edit(client: &Client, edit: &Edit, tops: &[PathBuf]) -> Result<()> {
    let (writes, (refusals, missed)) = (Semaphore::new(PARALLEL_WRITES), Default::default());
    let mut editor = Editor { client, edit, writes, refusals, sought: None, missed };
    client.catch_up().await?;
    for top in tops {
        if let Some(dir) = editor.edit_top(top).await? {
            editor.edit_below(dir, top).await?;
        }
    }
    editor.refusals.into_inner().end()
}

impl Editor<'_> {
    /// Returns its id if it is a directory.
    async fn edit_top(&self, top: &Path) -> Result<Option<DirId>> {
        let Editor { client, edit, .. } = self;
        let follows = !edit.applies_to_links() || top.as_os_str().as_bytes().ends_with(b"/");
        let stat = if follows { client.stat_to_change(top).await } else { client.lstat(top).await };
        let Some(stat) = self.note(top, stat.map_err(Error::before_write))? else {
            return Ok(None);
        };
        let change = edit.change_of(stat.kind, stat.access.mode);
        let (changed, dir) = match stat.id {
            Id::Directory(dir) => (client.change(dir, change).await, Some(dir)),
            Id::File(_) if follows => (client.change(top, change).await, None),
            Id::File(_) => (client.lchange(top, change).await, None),
        };
        self.note(top, changed).map(|_| dir)
    }

    async fn edit_below(&mut self, id: DirId, top: &Path) -> Result<()> {
        self.sought = None;
        for _ in 0..MAX_PASSES {
            let instant = self.client.snapshot().await.map_err(Error::before_write)?;
            let mut level = vec![Unlisted { id, path: top.into(), instant }];
            let mut met = BTreeSet::from([id]);
            while !level.is_empty() {
                let steps = level.into_iter().map(|dir| self.edit_entries(dir)).collect();
                level =
                    run_steps(steps, PARALLEL_DIRECTORIES).await?.into_iter().flatten().collect();
                // A restore from a backup can leave a directory inside itself.
                level.retain(|dir: &Unlisted| met.insert(dir.id));
            }
            if self.sought.insert(self.missed.take()).paths.is_empty() {
                return Ok(());
            }
        }
        for path in self.sought.iter().flat_map(|it| it.paths.values()) {
            self.note::<()>(path, Err(FsError::Outdated.into()))?;
        }
        Ok(())
    }

    /// Returns the subdirectories of `dir`.
    async fn edit_entries(&self, mut dir: Unlisted) -> Result<Vec<Unlisted>> {
        let (mut subdirectories, mut after) = (Vec::new(), None);
        loop {
            let page = unless_gone(self.list(&mut dir, after).await.map_err(Error::before_write));
            let Some(page) = self.note(&dir.path, page)?.flatten() else {
                return Ok(subdirectories);
            };
            let steps = page.entries.iter().map(async |(name, listed)| {
                let _turn = self.writes.acquire().await;
                Box::pin(self.edit_entry(&dir, name, listed)).await
            });
            let edited = run_steps(steps.collect(), PARALLEL_WRITES).await?;
            subdirectories.extend(edited.into_iter().flatten());
            after = page.entries.last().filter(|_| page.more).map(|(name, _)| name.clone());
            if after.is_none() {
                return Ok(subdirectories);
            }
        }
    }

    async fn list(&self, dir: &mut Unlisted, after: Option<Name>) -> Result<Listing, Error> {
        match dir.instant.list_page(dir.id, after.clone()).await {
            // This command may have opened it, which does not open its past.
            Err(error) if error.is(FsError::AccessDenied) => {
                dir.instant = self.client.snapshot().await?;
                dir.instant.list_page(dir.id, after).await
            }
            page => page,
        }
    }

    /// Returns the entry if it is a directory.
    async fn edit_entry(
        &self,
        dir: &Unlisted,
        name: &Name,
        listed: &Listed,
    ) -> Result<Option<Unlisted>> {
        let path = dir.path.join(OsStr::from_bytes(name.as_bytes()));
        match *listed {
            Listed::Directory(id) => {
                if self.sought.is_none() {
                    self.note(&path, unless_gone(self.edit_dir(id).await))?;
                }
                return Ok(Some(Unlisted { id, path, instant: dir.instant.clone() }));
            }
            Listed::File(it) if it.kind == Kind::Symlink && !self.edit.applies_to_links() => {}
            Listed::File(it)
                if self.sought.as_ref().is_some_and(|all| !all.has(it.inode(), dir.id, name)) => {}
            Listed::File(it) => match self.edit_file((dir.id, name), it.inode()).await {
                Err(error) if error.is(FsError::NotFound) => {
                    let mut missed = self.missed.borrow_mut();
                    missed.paths.insert(it.inode(), path);
                    missed.places.insert((dir.id, name.clone()));
                }
                edited => _ = self.note(&path, edited)?,
            },
        }
        Ok(None)
    }

    async fn edit_dir(&self, dir: DirId) -> Result<(), Error> {
        let stat = self.client.stat(dir).await.map_err(Error::before_write)?;
        self.client.change(dir, self.edit.change_of(stat.kind, stat.access.mode)).await.map(drop)
    }

    async fn edit_file(&self, at: (DirId, &Name), inode: InodeNumber) -> Result<(), Error> {
        // The listing may be old by now, and its mode would undo another's `chmod`.
        let mode = match self.edit {
            Edit::Mode(Mode::Symbolic(_), _) => {
                self.client.lstat(at).await.map_err(Error::before_write)?.access.mode
            }
            _ => 0,
        };
        self.client.change_file(at, inode, self.edit.change_of(Kind::File, mode)).await.map(drop)
    }

    fn note<T>(&self, path: &Path, result: Result<T, Error>) -> Result<Option<T>> {
        self.refusals.borrow_mut().note(path, result)
    }
}

/// A directory that is not found by its id has been removed, and needs no change.
fn unless_gone<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(error) if error.is(FsError::NotFound) => Ok(None),
        result => result.map(Some),
    }
}
