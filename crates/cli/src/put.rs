//! Copying local files in.

use std::fs::{File, Metadata};
use std::io::Read;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use indicatif::ProgressBar;
use tidewater_client::{Client, Error, FsError, run_steps, umask};
use tidewater_protocol::Entry;
use walkdir::WalkDir;

use crate::exit::{Exit, complain};
use crate::options::Options;
use crate::paths::{Taken, destinations, sources_and_target};
use crate::transfer::{AfterError, CHUNK_BYTES, PARALLEL_FILES, in_parallel, progress_bar, upload};

/// How long an upload waits to learn whether it is in vain. A guess: several trips to the primary.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(3);

/// Copy files or trees in. Nobody sees a file until all of it is safely stored
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tidewater put model.bin /shared/model.bin\n  \
                        tidewater put -r ./dataset /shared/dataset\n  \
                        date | tidewater put --replace - /shared/last-run")]
#[command(override_usage = "tidewater put [OPTIONS] <LOCAL>... <PATH>")]
pub struct Put {
    /// Copy a directory with all that is in it
    #[arg(short, short_alias = 'R', long)]
    recursive: bool,
    /// Atomically replace files that exist, and add to directories that do
    ///
    /// A file keeps its owner, permissions and lock, but is closed to those who cannot read LOCAL. So in a sticky
    /// directory a stranger's file does not get private bytes: a new file takes its place.
    #[arg(long)]
    replace: bool,
    /// Local files or directories, or - for stdin. Then PATH: the new path or, after several or with a slash at its end, the directory to put them in
    #[arg(required = true, value_name = "LOCAL")]
    operands: Vec<PathBuf>,
}

/// Something local, and where it goes.
struct Item {
    local: PathBuf,
    metadata: Metadata,
    /// How far it is below the path that the user gave.
    depth: usize,
    path: PathBuf,
}

#[derive(Clone)]
struct Upload {
    client: Client,
    replace: bool,
    bar: ProgressBar,
}

impl Put {
    pub async fn run(self, options: &Options) -> Result<()> {
        let (sources, target) = sources_and_target(&self.operands)?;
        let mut items = Vec::new();
        if sources != [Path::new("-")] {
            for (local, path) in sources.iter().zip(destinations(sources, target)?) {
                let depth = usize::from(path != target);
                items.extend(self.survey(local.clone(), path, depth)?);
            }
        }
        if sources.len() > 1 {
            // What is in a source such as `.` goes beside the others.
            let mut taken = Taken::default();
            let mut files = items.iter().filter(|item| !item.metadata.is_dir());
            files.try_for_each(|file| taken.take(&file.path, &file.local))?;
        }
        options.write(async |client| self.upload(client.clone(), items, target).await).await
    }

    async fn upload(&self, client: Client, items: Vec<Item>, target: &Path) -> Result<()> {
        let total_bytes = items.iter().map(Item::size).reduce(|sum, size| sum + size);
        let upload = Upload { client, replace: self.replace, bar: progress_bar(total_bytes)? };
        if items.is_empty() {
            let saved = upload.stream(std::io::stdin(), 0, None, target).await;
            return saved.with_context(|| target.display().to_string());
        }
        let (mut dirs, files): (Vec<_>, Vec<_>) =
            items.into_iter().partition(|item| item.metadata.is_dir());
        dirs.sort_by_key(|dir| dir.depth);
        if dirs.first().is_some_and(|dir| dir.depth > 0) {
            let checked = require_no_planted_link(&upload.client, target).await;
            checked.with_context(|| target.display().to_string())?;
        }
        if self.replace && dirs.first().is_some_and(|dir| dir.depth > 0) {
            let made = upload.client.make_dir_all(target, 0o777 & !umask() | 0o700).await;
            made.with_context(|| target.display().to_string())?;
        }
        for level in dirs.chunk_by(|a, b| a.depth == b.depth) {
            let making = level.iter().map(|dir| upload.of(dir).make_dir(dir));
            run_steps(making.collect(), PARALLEL_FILES).await?;
        }
        let is_refused = Arc::new(AtomicBool::new(false));
        let transfers = files.into_iter().map(|file| {
            let (upload, is_refused) = (upload.of(&file), is_refused.clone());
            (file.size(), async move {
                match upload.file(file).await {
                    Err(error) if is_about_one_file(&error) => complain(&error),
                    saved => return saved,
                }
                is_refused.store(true, Relaxed);
                Ok(())
            })
        });
        in_parallel(&upload.client, transfers, AfterError::Finish).await?;
        if is_refused.load(Relaxed) {
            bail!(Exit::no(""));
        }
        Ok(())
    }

    fn survey(&self, local: PathBuf, path: PathBuf, depth: usize) -> Result<Vec<Item>> {
        let metadata = local.metadata().with_context(|| local.display().to_string())?;
        if !metadata.is_dir() {
            return Ok(vec![Item { local, metadata, depth, path }]);
        }
        if !self.recursive {
            bail!(Exit::usage(format!("{} is a directory, which needs -r", local.display())));
        }
        let mut items = Vec::new();
        for entry in WalkDir::new(&local).min_depth(1) {
            let entry = entry?;
            let (metadata, depth) = (entry.metadata()?, depth + entry.depth());
            if !(metadata.is_file() || metadata.is_dir() || metadata.is_symlink()) {
                bail!("{} is no file, directory or symbolic link", entry.path().display());
            }
            let path = path.join(entry.path().strip_prefix(&local)?);
            items.push(Item { local: entry.into_path(), metadata, depth, path });
        }
        items.push(Item { local, metadata, depth, path });
        Ok(items)
    }
}

impl Item {
    fn size(&self) -> u64 {
        if self.metadata.is_file() { self.metadata.len() } else { 0 }
    }

    fn mode(&self) -> u16 {
        self.metadata.mode() as u16 & 0o777
    }
}

impl Upload {
    /// Below the target no link is followed, not even one that takes a directory's place meanwhile.
    fn of(&self, item: &Item) -> Upload {
        Upload { client: self.client.without_links_in_last(item.depth), ..self.clone() }
    }

    async fn make_dir(self, dir: &Item) -> Result<()> {
        // Its owner has yet to fill it.
        let mode = dir.mode() & !umask() | 0o700;
        let made = match (self.replace, dir.depth) {
            (true, 0) => {
                self.client.make_dir_and_parents(&dir.path, mode, 0o777 & !umask()).await.map(drop)
            }
            (true, _) => make_or_find_dir(&self.client, &dir.path, mode).await,
            (false, _) => self.client.make_dir(&dir.path, mode).await.map(drop),
        };
        made.with_context(|| dir.path.display().to_string())
    }

    async fn file(self, item: Item) -> Result<()> {
        let local = || item.local.display().to_string();
        let saved = if item.metadata.is_symlink() {
            self.link(&item.local.read_link().with_context(local)?, &item.path).await
        } else {
            let file = File::open(&item.local).with_context(local)?;
            self.stream(file, item.size(), Some(item.mode()), &item.path).await
        };
        saved.with_context(|| item.path.display().to_string())
    }

    async fn link(&self, target: &Path, path: &Path) -> Result<()> {
        spare_target_of_link(&self.client, &path.with_file_name(target), path).await?;
        let target = target.as_os_str().as_bytes();
        match self.replace {
            true => self.client.replace_with_symlink(target, path).await?,
            false => self.client.symlink(target, path).await?,
        };
        Ok(())
    }

    async fn stream(
        &self,
        from: impl Read + Send + 'static,
        size: u64,
        source_mode: Option<u16>,
        path: &Path,
    ) -> Result<()> {
        let mut writer = self.client.create_like_cp(path, source_mode, self.replace).await?;
        // Only the close decides, but nobody wants to wait for a long upload to hear this.
        if !self.replace
            && size > CHUNK_BYTES as u64
            && self.client.lookup(path).await.is_ok()
            // A region that lags may show a file that has been removed.
            && self.client.with_timeout(CATCH_UP_TIMEOUT).sync().await.is_ok()
            && let Ok(found) = self.client.lookup(path).await
        {
            bail!(Error::FsError(FsError::Exists, found.time));
        }
        // A pipe, which has no mode here, or a long file can outlast the retention period.
        if source_mode.is_none() || size > CHUNK_BYTES as u64 {
            writer.note_implied_parents().await?;
        }
        upload(from, size, &mut writer, &self.bar).await?;
        Ok(writer.close().await.map(drop)?)
    }
}

/// Refuses a stranger's link as the directory that a tree is to go into. Any other failure is left to the writes.
pub async fn require_no_planted_link(client: &Client, dir: &Path) -> tidewater_client::Result<()> {
    match client.stat_to_change(dir).await {
        Err(error) if error.is(FsError::AccessDenied) => Err(error),
        _ => Ok(()),
    }
}

/// Accepts a directory that exists, but not a link to one: it may lead out of the target.
pub async fn make_or_find_dir(
    client: &Client,
    path: &Path,
    mode: u16,
) -> tidewater_client::Result<()> {
    match client.make_dir(path, mode).await {
        Err(error) if error.is(FsError::Exists) => {
            let found = client.lookup(path).await.map_err(Error::before_write)?;
            match found.value.entry {
                Entry::Directory(_) => Ok(()),
                Entry::File(_) => Err(Error::FsError(FsError::NotDirectory, found.time)),
            }
        }
        made => made.map(drop),
    }
}

/// Whether the other files are still worth trying, as `cp` would.
fn is_about_one_file(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::FsError(no, _)) if *no != FsError::NoSpace)
}

/// Refuses to put a symbolic link that leads to `target` in the place of that very file.
pub async fn spare_target_of_link(client: &Client, target: &Path, place: &Path) -> Result<()> {
    let client = client.without_links_in_last(0);
    let is_same = async { Ok(client.lstat(place).await?.id == client.stat(target).await?.id) };
    match is_same.await {
        Ok(true) => Err(Error::from(FsError::Invalid)).context(LINK_ONTO_TARGET),
        Ok(false) | Err(Error::FsError(..)) => Ok(()),
        Err(error) => Err(error.before_write().into()),
    }
}

pub const LINK_ONTO_TARGET: &str = "a link would replace the file that it leads to";
