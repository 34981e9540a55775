//! Copying files out.

use std::ffi::OsStr;
use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use indicatif::ProgressBar;
use tidewater_client::{Client, Kind, Listed, Reader};

use crate::exit::Exit;
use crate::options::Options;
use crate::paths::{self, Refusals, destination, sources_and_target};
use crate::process::stop_signal;
use crate::times::When;
use crate::transfer::{in_parallel, local_io, progress_bar};

/// Copy files or trees out. A local file appears only once all of it has been verified
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tidewater get /shared/model.bin model.bin\n  \
                        tidewater get -r /shared/dataset ./dataset\n  \
                        tidewater get /shared/last-run -")]
#[command(override_usage = "tidewater get [OPTIONS] <PATH>... <LOCAL>")]
pub struct Get {
    /// Copy a directory with all that is in it at one instant
    #[arg(short, short_alias = 'R', long)]
    recursive: bool,
    /// Copy what was there at that time: RFC 3339, or as in "10m ago"
    ///
    /// The permissions of that time apply. So `chmod` and `rm` keep nobody from what they could read
    /// before, until the retention period has passed.
    #[arg(long, value_name = "TIME")]
    at: Option<When>,
    /// What to copy, then LOCAL: the copy, or - for stdout. A single file or several paths go into it if it is a directory
    #[arg(required = true, value_name = "PATH")]
    operands: Vec<PathBuf>,
}

impl Get {
    pub async fn run(self, options: &Options) -> Result<()> {
        sources_and_target(&self.operands)?;
        let client = options.reader_at(self.at).await?;
        let (stopped, env) = (stop_signal()?, client.env().clone());
        // Ending the task removes the drafts of the files that are not whole yet.
        tokio::select! {
            copied = env.spawn_owned(self.copy(client)) => copied,
            exit = stopped => Err(exit.into()),
        }
    }

    async fn copy(self, client: Client) -> Result<()> {
        let (sources, target) = sources_and_target(&self.operands)?;
        let (mut refusals, to_stdout) = (Refusals::default(), target == Path::new("-"));
        if sources.len() > 1 && !to_stdout && !target.is_dir() {
            bail!(Exit::usage(format!("{} is not a directory", target.display())));
        }
        for path in sources {
            let local = match sources.len() {
                several @ 2.. if !to_stdout => destination(path, several, target),
                _ => target.to_owned(),
            };
            let download = Download { path: path.clone(), local };
            refusals.note(path, download.run(&client, self.recursive).await)?;
        }
        refusals.end()
    }
}

/// Print files. Each byte is verified before it is printed
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater cat /jobs/7/log /jobs/8/log | grep error")]
pub struct Cat {
    /// Print what was there at that time: RFC 3339, or as in "10m ago"
    #[arg(long, value_name = "TIME")]
    at: Option<When>,
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<PathBuf>,
}

impl Cat {
    pub async fn run(self, options: &Options) -> Result<()> {
        let (client, bar) = (options.reader_at(self.at).await?, ProgressBar::hidden());
        let print = async |path: &Path| stream(client.open(path).await?, stdout()?, &bar).await;
        paths::for_each(&self.paths, print).await
    }
}

/// Rust's own stdout would search all these bytes for line ends.
fn stdout() -> io::Result<File> {
    Ok(File::from(io::stdout().as_fd().try_clone_to_owned()?))
}

/// One path, and where it goes.
struct Download {
    path: PathBuf,
    local: PathBuf,
}

impl Download {
    async fn run(&self, client: &Client, recursive: bool) -> Result<()> {
        if recursive && client.stat(&self.path).await?.kind == Kind::Directory {
            return self.tree(&client.snapshot().await?).await;
        }
        self.single(client.open(&self.path).await?).await
    }

    async fn single(&self, reader: Reader) -> Result<()> {
        let bar = progress_bar(Some(reader.stat().size))?;
        if self.local == Path::new("-") {
            return stream(reader, stdout()?, &bar).await;
        }
        let local = match self.path.file_name() {
            Some(name) if self.local.is_dir() => self.local.join(name),
            _ => self.local.clone(),
        };
        // A device or a pipe is written to, and must not be replaced.
        if local.metadata().is_ok_and(|there| !there.is_file()) {
            let device = File::options().write(true).open(&local);
            return stream(reader, device.with_context(|| local.display().to_string())?, &bar)
                .await;
        }
        save(reader, &local.canonicalize().unwrap_or(local), &bar).await
    }

    async fn tree(&self, snapshot: &Client) -> Result<()> {
        if self.local == Path::new("-") {
            bail!(Exit::usage("a directory cannot go to stdout"));
        }
        let tree = snapshot.list_tree(&self.path).await?.value;
        fs::create_dir_all(&self.local).with_context(|| self.local.display().to_string())?;
        let mut files = Vec::new();
        for entry in tree {
            let below = OsStr::from_bytes(&entry.path);
            let (path, local) = (self.path.join(below), self.local.join(below));
            match entry.listed {
                Listed::File(file) => files.push((file, path, local)),
                Listed::Directory(_) => {
                    make_dir(&local).with_context(|| local.display().to_string())?
                }
            }
        }
        let bar = progress_bar(Some(files.iter().map(|(file, ..)| file.size).sum()))?;
        let transfers = files.into_iter().map(|(file, path, local)| {
            let (snapshot, bar) = (snapshot.clone(), bar.clone());
            (file.size, async move {
                let copied = match file.kind {
                    Kind::Symlink => link(&snapshot, &path, &local).await,
                    _ => async { save(snapshot.open(&path).await?, &local, &bar).await }.await,
                };
                copied.with_context(|| path.display().to_string())
            })
        });
        in_parallel(snapshot, transfers).await
    }
}

/// Accepts a directory that exists, but not a link to one: an earlier copy may have planted it.
fn make_dir(local: &Path) -> io::Result<()> {
    match local.symlink_metadata() {
        Ok(there) if there.is_dir() => Ok(()),
        _ => fs::create_dir(local),
    }
}

/// Makes drafts beside `local`, which vanish unless they are persisted.
fn drafts(local: &Path) -> (tempfile::Builder<'static, 'static>, &Path) {
    let mut builder = tempfile::Builder::new();
    builder.prefix(".tidewater-");
    (builder, local.parent().unwrap_or(local))
}

async fn link(snapshot: &Client, path: &Path, local: &Path) -> Result<()> {
    let (target, (builder, dir)) = (snapshot.read_link(path).await?.value, drafts(local));
    let draft = builder.make_in(dir, |draft| symlink(OsStr::from_bytes(&target), draft))?;
    Ok(draft.persist(local).map_err(io::Error::from)?)
}

async fn save(reader: Reader, local: &Path, bar: &ProgressBar) -> Result<()> {
    let cannot_write = || format!("cannot write {}", local.display());
    let (mut builder, dir) = drafts(local);
    builder.permissions(Permissions::from_mode(u32::from(reader.stat().access.mode) & 0o777));
    let (file, draft) = builder.tempfile_in(dir).with_context(cannot_write)?.into_parts();
    stream(reader, file, bar).await?;
    draft.persist(local).map_err(io::Error::from).with_context(cannot_write)
}

async fn stream(mut reader: Reader, mut to: File, bar: &ProgressBar) -> Result<()> {
    while let Some(bytes) = reader.read().await.map_err(tidewater_client::Error::after_lookup)? {
        bar.inc(bytes.len() as u64);
        to = local_io(move || to.write_all(&bytes).map(|()| to)).await?;
    }
    Ok(())
}
