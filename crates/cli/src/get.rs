//! Copying files out.
//!
//! Whatever is done to the local disk for each entry of a tree goes through [`local_io`]. A slow disk would otherwise
//! block every thread of the runtime, and the client could not tell the cluster which instant to keep for its walk.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs::{self, DirBuilder, File, Metadata, Permissions};
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, fchown, symlink};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use indicatif::ProgressBar;
use rustix::fs::{CWD, FileType, XattrFlags, mknodat};
use rustix::io::Errno;
use tempfile::TempPath;
use tidewater_client::{
    Client, Error, FsError, History, Kind, Listed, Reader, Stat, bits_for_copy, run_steps,
};
use tidewater_protocol::read::FileStat;
use tidewater_protocol::{Access, Special};

use crate::cache::CacheOptions;
use crate::exit::Exit;
use crate::history;
use crate::options::Options;
use crate::paths::{self, MAX_LINKS, Refusals, Taken, destinations, sources_and_target};
use crate::process::stop_signal;
use crate::times::When;
use crate::transfer::{AfterError, PARALLEL_FILES, in_parallel, local_io, progress_bar};

/// Copy files or trees out. A local file appears only once all of it has been verified
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tidewater get /shared/model.bin model.bin\n  \
                        tidewater get -r /shared/dataset ./dataset\n  \
                        tidewater get --unfinished /jobs/7/model.bin model.part\n  \
                        tidewater get /shared/last-run -")]
#[command(override_usage = "tidewater get [OPTIONS] <PATH>... <LOCAL>")]
pub struct Get {
    /// Copy a directory with all that is in it at one instant. Devices are left out, and the exit code is then 1
    #[arg(short, short_alias = 'R', long)]
    recursive: bool,
    /// Copy what was there at that time: RFC 3339, or as in "10m ago"
    ///
    /// The permissions of that time apply, and with one user's credential the present ones too. So `chmod`
    /// closes the past of a file. One that was removed keeps the permissions that it last had.
    #[arg(long, value_name = "TIME")]
    at: Option<When>,
    /// Copy the newest unfinished version: see `history`
    #[arg(long, conflicts_with_all = ["at", "recursive"])]
    unfinished: bool,
    #[command(flatten)]
    disk_cache: CacheOptions,
    /// What to copy, then LOCAL: the copy, or - for stdout. A single file or several paths go into it if it is a directory
    #[arg(required = true, value_name = "PATH")]
    operands: Vec<PathBuf>,
}

impl Get {
    pub async fn run(self, options: &Options) -> Result<()> {
        sources_and_target(&self.operands)?;
        let client = options.reader_at(self.at).await?;
        self.disk_cache.apply(&client)?;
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
        let locals = match sources.len() {
            2.. if !to_stdout => destinations(sources, target)?,
            count => vec![target.to_owned(); count],
        };
        let mut taken = (sources.len() > 1).then(Taken::default);
        for (path, local) in sources.iter().zip(locals) {
            let is_named = local == target;
            let mut download = Download { path: path.clone(), local, is_named, taken };
            refusals.note(path, download.run(&client, &self).await)?;
            taken = download.taken;
        }
        refusals.end()
    }
}

/// Print files. Each byte is verified before it is printed
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tidewater cat /jobs/7/log /jobs/8/log | grep error\n  \
                        tidewater cat --unfinished /jobs/7/results.csv")]
pub struct Cat {
    /// Print what was there at that time: RFC 3339, or as in "10m ago"
    #[arg(long, value_name = "TIME")]
    at: Option<When>,
    /// Print the newest unfinished version: see `history`
    #[arg(long, conflicts_with = "at")]
    unfinished: bool,
    #[command(flatten)]
    disk_cache: CacheOptions,
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<PathBuf>,
}

impl Cat {
    pub async fn run(self, options: &Options) -> Result<()> {
        let (client, bar) = (options.reader_at(self.at).await?, ProgressBar::hidden());
        self.disk_cache.apply(&client)?;
        let print = async |path: &Path| {
            stream(history::open(&client, path, self.unfinished).await?, stdout()?, &bar).await
        };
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
    /// Whether the user has named `local` itself, and not the directory that it is in.
    is_named: bool,
    /// The local files of the whole command, if it has several sources. Links can lead two of them to one.
    taken: Option<Taken>,
}

impl Download {
    async fn run(&mut self, client: &Client, get: &Get) -> Result<()> {
        if get.recursive && client.stat(&self.path).await?.kind == Kind::Directory {
            return self.tree(&client.snapshot().await?).await;
        }
        let reader = history::open(client, &self.path, get.unfinished).await?;
        let access = match get.unfinished {
            true => History::of(client, &self.path).await?.access_of_copy(&reader.stat()).await?,
            false => client.access_of_copy(&self.path, &reader.stat()).await?,
        };
        self.single(reader, access).await
    }

    async fn single(&mut self, reader: Reader, access: Access) -> Result<()> {
        let bar = progress_bar(Some(reader.stat().size))?;
        if self.local == Path::new("-") {
            return stream(reader, stdout()?, &bar).await;
        }
        let local = match self.path.file_name() {
            Some(name) if self.is_named && self.local.is_dir() => self.local.join(name),
            _ => self.local.clone(),
        };
        let name = || local.display().to_string();
        // A device or a pipe is written to, and must not be replaced.
        let is_special = match local.metadata() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => false,
            // The kernel may refuse to follow a stranger's link.
            there => !there.with_context(name)?.is_file(),
        };
        match beyond_links(&local).with_context(name)?.filter(|_| !is_special) {
            Some(file) => {
                self.take(&file, &self.path.clone())?;
                save(reader, access, &file, &bar).await
            }
            None => stream(reader, open_in_place(&local).with_context(name)?, &bar).await,
        }
    }

    async fn tree(&mut self, snapshot: &Client) -> Result<()> {
        if self.local == Path::new("-") {
            bail!(Exit::usage("a directory cannot go to stdout"));
        }
        let tree = snapshot.list_tree(&self.path).await?.value;
        let dirs = tree.iter().filter_map(|entry| match entry.listed {
            Listed::Directory(dir) => {
                Some(async move { snapshot.mode_of_copy(dir).await.map(|mode| (dir, mode)) })
            }
            Listed::File(_) => None,
        });
        let modes = HashMap::<_, _>::from_iter(run_steps(dirs.collect(), PARALLEL_FILES).await?);
        let top_mode = snapshot.mode_of_copy(&self.path).await?;
        if !(self.is_named && self.local.is_dir()) {
            let above = self.local.parent().map_or(Ok(()), fs::create_dir_all);
            let made = above.and_then(|()| make_dir(&self.local, top_mode));
            made.with_context(|| self.local.display().to_string())?;
        }
        let (mut files, mut devices) = (Vec::new(), Vec::new());
        for entry in tree {
            let below = OsStr::from_bytes(&entry.path);
            let (path, local) = (self.path.join(below), self.local.join(below));
            match entry.listed {
                // Mounts are `nodev`, and a copy must not open this machine's devices either.
                Listed::File(FileStat {
                    kind: Kind::Special(Special::CharDevice(_) | Special::BlockDevice(_)),
                    ..
                }) => devices.push(path.display().to_string()),
                Listed::File(file) => {
                    self.take(&local, &path)?;
                    files.push((file, path, local));
                }
                Listed::Directory(dir) => {
                    let (shown, mode) = (local.display().to_string(), modes[&dir]);
                    local_io(move || make_dir(&local, mode)).await.context(shown)?
                }
            }
        }
        let bar = progress_bar(Some(files.iter().map(|(file, ..)| file.size).sum()))?;
        let transfers = files.into_iter().map(|(file, path, local)| {
            let (snapshot, bar) = (snapshot.clone(), bar.clone());
            (file.size, async move {
                let copied = copy_entry(&snapshot, (&path, file), local, &bar).await;
                copied.with_context(|| path.display().to_string())
            })
        });
        in_parallel(snapshot, transfers, AfterError::Drop).await?;
        if !devices.is_empty() {
            let refusal = anyhow::Error::from(Error::from(FsError::NotPermitted));
            return Err(refusal.context(format!("devices are not copied: {}", devices.join(", "))));
        }
        Ok(())
    }

    fn take(&mut self, local: &Path, source: &Path) -> Result<()> {
        let Some(taken) = &mut self.taken else { return Ok(()) };
        let real = local.parent().and_then(|dir| dir.canonicalize().ok()).zip(local.file_name());
        taken.take(&real.map_or(local.to_owned(), |(dir, name)| dir.join(name)), source)
    }
}

/// The path that `local` leads to through links, which may be free. `None` if it names a descriptor,
/// as /dev/stdout does: a file that took that name would not be the one that is open.
fn beyond_links(local: &Path) -> io::Result<Option<PathBuf>> {
    let mut path = std::path::absolute(local)?;
    for _ in 0..MAX_LINKS {
        let (Ok(target), Some(dir)) = (path.read_link(), path.parent()) else {
            return Ok(Some(path));
        };
        if rustix::fs::statfs(dir)?.f_type == rustix::fs::PROC_SUPER_MAGIC {
            return Ok(None);
        }
        path = dir.join(target);
    }
    Err(Errno::LOOP.into())
}

/// Opens what cannot be replaced. If that is our own output, the bytes go where its next ones would.
fn open_in_place(local: &Path) -> io::Result<File> {
    let there = local.metadata()?;
    for output in [io::stdout().as_fd(), io::stderr().as_fd()] {
        let output = File::from(output.try_clone_to_owned()?);
        if output.metadata().is_ok_and(|it| (it.dev(), it.ino()) == (there.dev(), there.ino())) {
            return Ok(output);
        }
    }
    File::options().write(true).truncate(there.is_file()).open(local)
}

/// Accepts a directory that exists, but not a link to one: an earlier copy may have planted it.
fn make_dir(local: &Path, mode: u16) -> io::Result<()> {
    match local.symlink_metadata() {
        Ok(there) if there.is_dir() => Ok(()),
        // Its owner has yet to fill it.
        _ => DirBuilder::new().mode(u32::from(mode) & 0o777 | 0o700).create(local),
    }
}

/// Makes drafts beside `local`, which vanish unless they are persisted.
fn drafts(local: &Path) -> (tempfile::Builder<'static, 'static>, &Path) {
    let mut builder = tempfile::Builder::new();
    builder.prefix(".tidewater-");
    (builder, local.parent().unwrap_or(local))
}

async fn copy_entry(
    snapshot: &Client,
    (path, file): (&Path, FileStat),
    local: PathBuf,
    bar: &ProgressBar,
) -> Result<()> {
    let access = snapshot.access_of_copy(path, &Stat::of_file(file, snapshot.seen())).await?;
    match file.kind {
        Kind::Symlink => link(snapshot, path, local).await,
        Kind::Special(Special::Fifo) => node(FileType::Fifo, access, local).await,
        Kind::Special(Special::Socket) => node(FileType::Socket, access, local).await,
        _ => save(snapshot.open(path).await?, access, &local, bar).await,
    }
}

async fn link(snapshot: &Client, path: &Path, local: PathBuf) -> Result<()> {
    let target = snapshot.read_link(path).await?.value;
    local_io(move || Ok(make_link(OsStr::from_bytes(&target), &local))).await?
}

fn make_link(target: &OsStr, local: &Path) -> Result<()> {
    let (builder, dir) = drafts(local);
    let real = |path: &Path| path.canonicalize().ok();
    let leads_to = real(&local.with_file_name(target));
    if !local.is_symlink() && leads_to.is_some() && leads_to == real(local) {
        anyhow::bail!(crate::put::LINK_ONTO_TARGET);
    }
    let draft = builder.make_in(dir, |draft| symlink(target, draft))?;
    Ok(draft.persist(local).map_err(io::Error::from)?)
}

/// Makes a FIFO or a socket, as `cp -r` does.
async fn node(kind: FileType, source: Access, local: PathBuf) -> Result<()> {
    local_io(move || {
        let (mode, (builder, dir)) = (u32::from(source.mode & 0o777).into(), drafts(&local));
        let draft = builder.make_in(dir, |draft| Ok(mknodat(CWD, draft, kind, mode, 0)?))?;
        Ok(draft.persist(&local)?)
    })
    .await
}

async fn save(reader: Reader, source: Access, local: &Path, bar: &ProgressBar) -> Result<()> {
    let cannot_write = || format!("cannot write {}", local.display());
    let (beside, name) = (local.to_owned(), local.to_owned());
    let (file, draft) =
        local_io(move || make_draft(&beside, source)).await.with_context(cannot_write)?;
    stream(reader, file, bar).await?;
    local_io(move || Ok(draft.persist(name)?)).await.with_context(cannot_write)
}

/// An empty file that is to become `local`, with the permissions that it will have there.
fn make_draft(local: &Path, source: Access) -> io::Result<(File, TempPath)> {
    let (mut builder, dir) = drafts(local);
    let there = local.symlink_metadata().ok().filter(|there| there.is_file());
    let mode = if there.is_some() { 0o600 } else { source.mode & 0o777 };
    builder.permissions(Permissions::from_mode(mode.into()));
    let (file, draft) = builder.tempfile_in(dir)?.into_parts();
    if let Some(there) = there {
        keep_access(&file, local, &there, source)?;
    }
    Ok((file, draft))
}

/// Gives `draft` the owner, group and permissions of the file that is `there`, as `cp` would leave them.
/// But it is closed to those who cannot read the `source`.
fn keep_access(draft: &File, local: &Path, there: &Metadata, source: Access) -> io::Result<()> {
    const ACL: &str = "system.posix_acl_access";
    let mut mode = there.mode() & 0o777 & u32::from(bits_for_copy(source.mode));
    let keeps_group =
        draft.metadata()?.gid() == there.gid() || fchown(draft, None, Some(there.gid())).is_ok();
    // With an access control list, the bits of the group are only the most that the list may grant.
    let mut list = vec![0; 4096];
    let mut keeps_list = || match rustix::fs::lgetxattr(local, ACL, &mut list) {
        Ok(len) => rustix::fs::fsetxattr(draft, ACL, &list[..len], XattrFlags::empty()).is_ok(),
        Err(error) => error != Errno::RANGE,
    };
    if !(keeps_group && keeps_list()) {
        // The group gets no more than all others.
        mode &= 0o707 | mode << 3;
    }
    draft.set_permissions(Permissions::from_mode(mode))?;
    if source.mode & 0o004 != 0 || source.uid == there.uid() {
        // Only root can give a file away.
        _ = fchown(draft, Some(there.uid()), None);
    }
    Ok(())
}

async fn stream(mut reader: Reader, mut to: File, bar: &ProgressBar) -> Result<()> {
    while let Some(bytes) = reader.read().await? {
        bar.inc(bytes.len() as u64);
        to = local_io(move || to.write_all(&bytes).map(|()| to)).await?;
    }
    // Dropping a file would hide the error of its close, which on a mount is that of its save.
    let sync = move || match to.metadata()?.is_file().then(|| to.sync_all()) {
        // Some files cannot be synced, such as those of /proc.
        Some(Err(error)) if Errno::from_io_error(&error) != Some(Errno::INVAL) => Err(error),
        _ => Ok(()),
    };
    local_io(sync).await
}
