//! `tidewater export`: copies a tree out as it was at one instant, with its owners, permissions, times and attributes.
//!
//! This file walks the cluster. [`tree`] writes the local side, for `backup get` too.

pub mod directory;
mod links;
mod node;
mod takeover;
mod target;
pub mod tree;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures::{Stream, TryFutureExt, TryStreamExt, stream};
use tidewater_client::{
    AsPath, Client, DirId, Entry, Error, Found, FsError, Id, Listed, Name, Stat, Timed,
};
use tokio::sync::OnceCell;

use self::directory::LocalDir;
use self::tree::LocalTree;
use crate::exit::Exit;
use crate::options::Options;
use crate::paths::{Refusals, absolute};
use crate::times::When;
use crate::transfer::PARALLEL_FILES;
use crate::transfer::attributes::Attributes;
use crate::transfer::report::Report;
use crate::tree_walk::TreeWalk;

/// Copy a tree out with its owners, permissions, times and attributes. Run again, it copies only what is missing or changed
///
/// LOCAL becomes a copy of PATH as it was at one instant. A file counts as changed if its size or its time of modification
/// differs, and is then replaced. What is only in LOCAL stays, and a directory that holds any is not opened to others. The command ends with a list of what it could not keep, and
/// exits with 1 if an entry could not be copied at all. Keeping other users' files as theirs takes root's rights.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tidewater export /projects /mnt/vault/projects\n  \
                        tidewater export /projects /mnt/vault/projects --verify")]
pub struct Export {
    /// A directory or a file in the cluster
    path: PathBuf,
    /// What it is to be called on this machine
    local: PathBuf,
    /// Copy what was there at that time: RFC 3339, or as in "10m ago"
    #[arg(long, value_name = "TIME")]
    at: Option<When>,
    /// Compare the bytes of each earlier copy, and copy it again if they differ
    #[arg(long)]
    verify: bool,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

impl Export {
    pub async fn run(self, options: &Options) -> Result<()> {
        let snapshot = options.reader_at(self.at).await?.snapshot().await?;
        let (path, report) = (absolute(&self.path), Arc::new(Report::new("exported")?));
        let top = snapshot.stat(&path).await.with_context(|| path.display().to_string())?.id;
        let (mut refusals, may_recover) = (Refusals::default(), Arc::new(AtomicBool::new(false)));
        let ended = LocalTree::write(&self.local, self.verify, &report, async |tree| {
            let exporter = Exporter { snapshot, tree, may_recover: may_recover.clone() };
            match top {
                Id::Directory(dir) => Arc::new(exporter).tree(dir, &path, &mut refusals).await,
                _ => exporter.lone_file(&path).await,
            }
        })
        .await;
        report.print(self.json)?;
        ended?;
        let message = format!("{} of the entries could not be exported", report.failed());
        match report.failed() {
            0 => refusals.end(),
            _ if may_recover.load(Relaxed) => bail!(Exit::retry_later(message)),
            _ => bail!(Exit::no(message)),
        }
    }
}

fn file_of(found: &Timed<Found>) -> Result<&tidewater_protocol::File, Error> {
    match &found.value.entry {
        Entry::File(file) => Ok(file),
        Entry::Directory(_) => Err(FsError::IsDirectory.into()),
    }
}

struct Exporter {
    snapshot: Client,
    tree: Arc<LocalTree>,
    /// Whether the bytes of some file were out of reach.
    may_recover: Arc<AtomicBool>,
}

/// A directory that the walk has met. Its copy is made, and holds a descriptor, only once its first page has come.
struct Directory {
    id: DirId,
    path: PathBuf,
    place: Option<(Arc<Directory>, Name)>,
    copy: OnceCell<Option<Arc<LocalDir>>>,
}

impl Drop for Directory {
    /// A loop, since a drop that recursed would need stack for each level of the tree.
    fn drop(&mut self) {
        self.copy.take();
        let mut above = self.place.take();
        while let Some(mut last) = above.and_then(|(parent, _)| Arc::into_inner(parent)) {
            above = last.place.take();
        }
    }
}

impl Exporter {
    async fn tree(self: Arc<Self>, top: DirId, path: &Path, refusals: &mut Refusals) -> Result<()> {
        let directory =
            |id, path, place| Arc::new(Directory { id, path, place, copy: OnceCell::new() });
        let walk = TreeWalk::new(&self.snapshot, top, path, directory(top, path.into(), None));
        let pages = stream::try_unfold((walk, refusals), async |(mut walk, refusals)| {
            let Some((visit, entries)) = walk.next_page(refusals).await? else { return Ok(None) };
            // The step with no name makes the directory, which may be empty.
            let mut steps = vec![Ok((visit.note.clone(), None))];
            for (name, listed) in entries {
                if let Listed::Directory(id) = listed {
                    let place = Some((visit.note.clone(), name.clone()));
                    let child = directory(id, visit.path_of(&name), place);
                    walk.enter(&visit, (&name, id), child, refusals)?;
                } else {
                    steps.push(Ok((visit.note.clone(), Some((visit.path_of(&name), name)))));
                }
            }
            anyhow::Ok(Some((stream::iter(steps), (walk, refusals))))
        });
        let spawn = |(directory, file): (Arc<Directory>, Option<(PathBuf, Name)>)| {
            let exporter = self.clone();
            self.snapshot.env().spawn_owned(async move {
                match (exporter.copy_of(&directory).await?, file) {
                    (Some(copy), Some((path, name))) => {
                        let entry = (directory.id, &name);
                        let found = exporter.snapshot.lookup(entry).await;
                        exporter.file((&copy, &name), (entry, &path), found).await
                    }
                    _ => Ok(()),
                }
            })
        };
        pages.try_flatten().try_for_each_concurrent(PARALLEL_FILES, spawn).await
    }

    /// `None` if it, or one above it, has been reported as not exported.
    async fn copy_of(&self, directory: &Directory) -> Result<Option<Arc<LocalDir>>> {
        let way_up = std::iter::successors(Some(directory), |it| Some(&*it.place.as_ref()?.0));
        let unmade = Vec::from_iter(way_up.take_while(|it| !it.copy.initialized()));
        for it in unmade.into_iter().rev() {
            it.copy.get_or_try_init(|| self.make_copy(it)).await?;
        }
        Ok(directory.copy.get().cloned().flatten())
    }

    /// Its parent has had its turn.
    async fn make_copy(&self, it: &Directory) -> Result<Option<Arc<LocalDir>>> {
        let Some(original) = self.judge(&it.path, self.attributes(it.id).await)? else {
            return Ok(None);
        };
        let Some((parent, name)) = &it.place else {
            return self.tree.top(&it.path, original).await.map(Some);
        };
        let Some(Some(parent)) = parent.copy.get() else { return Ok(None) };
        self.tree.directory((parent, name), &it.path, original).await
    }

    async fn attributes(&self, dir: DirId) -> Result<Attributes, Error> {
        let (stat, xattrs) = tokio::try_join!(self.snapshot.stat(dir), self.snapshot.xattrs(dir))?;
        let access = self.snapshot.access_of_copy(dir, &stat).await?;
        Ok(Attributes::new(stat.access, stat.times, xattrs.value).with(access))
    }

    async fn lone_file(&self, path: &Path) -> Result<()> {
        let found = self.snapshot.find_readable(path).await;
        let Some(found) = self.judge(path, found)? else { return Ok(()) };
        let (directory, name) = self.tree.place_of_lone_file(file_of(&found)?).await?;
        self.file((&directory, &name), (path, path), Ok(found)).await
    }

    async fn file(
        &self,
        place: (&LocalDir, &Name),
        (entry, path): (impl AsPath, &Path),
        found: Result<Timed<Found>, Error>,
    ) -> Result<()> {
        let Some(found) = self.judge(path, found)? else { return Ok(()) };
        let file = file_of(&found)?;
        // Whoever may not read a file is shown its entry without the bytes and the extended attributes.
        let is_closed = file.contents.kind() == tidewater_client::Kind::File
            && !file.access.allows(self.snapshot.user(), tidewater_protocol::Access::READ);
        if is_closed {
            return self.judge(path, Err::<(), _>(FsError::AccessDenied.into())).map(drop);
        }
        let access = self.snapshot.access_of_copy(entry, &Stat::of_found(&found)?).await;
        let Some(access) = self.judge(path, access)? else { return Ok(()) };
        self.tree.file(place, path, (file, access), || self.read(found.clone())).await
    }

    /// A file whose bytes are out of reach does not end the run, or one that is lost would keep all others in.
    fn read(&self, found: Timed<Found>) -> impl Stream<Item = Result<Bytes>> {
        let pieces = |reader| {
            stream::try_unfold(reader, async |mut reader: tidewater_client::Reader| {
                Ok(reader.read().await?.map(|bytes| (bytes, reader)))
            })
        };
        self.snapshot.open_found(found).map_ok(pieces).try_flatten_stream().map_err(
            |error: Error| {
                self.may_recover.fetch_or(!matches!(error, Error::FsError(..)), Relaxed);
                error.into()
            },
        )
    }

    /// Reports a definite no about one entry. An outage of the metadata ends the run.
    fn judge<T>(&self, path: &Path, answer: Result<T, Error>) -> Result<Option<T>> {
        match answer {
            Ok(_) | Err(Error::FsError(..)) => self.tree.judge(path, answer.map_err(Into::into)),
            Err(error) => Err(error).with_context(|| path.display().to_string()),
        }
    }
}
