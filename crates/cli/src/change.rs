//! The commands that change the tree without moving contents.

use std::collections::HashSet;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use tidewater_client::{Bulk, Change, Client, Error, FsError, Id, SetTime, WriteOptions, umask};

use crate::options::Options;
use crate::paths::{self, Refusals, destination, destinations, sources_and_target};
use crate::permissions::octal_mode;
use crate::times::When;

/// Does one write for each path in turn.
async fn for_each<T>(
    options: &Options,
    paths: &[PathBuf],
    write: impl AsyncFn(&Client, &Path) -> tidewater_client::Result<T>,
) -> Result<()> {
    options
        .write(async |client| paths::for_each(paths, async |it| write(client, it).await).await)
        .await
}

fn unless<T>(
    no: Option<FsError>,
    result: tidewater_client::Result<T>,
) -> tidewater_client::Result<()> {
    match result {
        Err(error) if no.is_some_and(|no| error.is(no)) => Ok(()),
        result => result.map(drop),
    }
}

/// Make directories
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater mkdir -p /jobs/7/output")]
pub struct Mkdir {
    /// Make those above it too, and accept any that exist
    #[arg(short, long)]
    parents: bool,
    /// The permission bits, in octal, but not of those above it [default: 777, less the umask]
    #[arg(short, long, value_parser = octal_mode)]
    mode: Option<u16>,
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<PathBuf>,
}

impl Mkdir {
    pub async fn run(self, options: &Options) -> Result<()> {
        let usual = 0o777 & !umask();
        let mode = self.mode.unwrap_or(usual);
        for_each(options, &self.paths, async |client, path| match self.parents {
            true => client.make_dir_and_parents(path, mode, usual).await,
            false => client.make_dir(path, mode).await,
        })
        .await
    }
}

/// Move or rename files or directories, each atomically
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tidewater mv /jobs/7/result /shared/result-7\n  \
                        tidewater mv /jobs/7/log /jobs/7/plot /shared/")]
#[command(override_usage = "tidewater mv [OPTIONS] <FROM>... <TO>")]
pub struct Mv {
    /// Fail if TO exists, instead of replacing it
    #[arg(short, long, alias = "no-clobber")]
    no_replace: bool,
    /// What to move, then TO: its new path or, after several or with a slash at its end, the directory to move into
    #[arg(required = true, value_name = "FROM")]
    paths: Vec<PathBuf>,
}

impl Mv {
    pub async fn run(self, options: &Options) -> Result<()> {
        let (sources, target) = sources_and_target(&self.paths)?;
        let destinations = destinations(sources, target)?;
        let move_all = async |client: &Client| {
            let mut refusals = Refusals::default();
            for (from, to) in sources.iter().zip(destinations) {
                let moved = match self.no_replace {
                    true => client.rename_no_replace(from, &to).await,
                    false => client.rename(from, &to).await,
                };
                refusals.note(format!("{} to {}", from.display(), to.display()).as_ref(), moved)?;
            }
            refusals.end()
        };
        options.write(move_all).await
    }
}

/// Remove files. They can be restored until the retention period has passed, or a full quota needs their room
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater rm -r /jobs/7")]
pub struct Rm {
    /// Remove directories too, with all that is in them
    #[arg(short, short_alias = 'R', long)]
    recursive: bool,
    /// Accept a path that does not exist
    #[arg(short, long)]
    force: bool,
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<PathBuf>,
}

impl Rm {
    pub async fn run(self, options: &Options) -> Result<()> {
        let from_root = |path: &Path| Path::new("/").join(path);
        let named: HashSet<_> = self.paths.iter().map(|path| from_root(path)).collect();
        let command = async |client: &Client| {
            let parents = named.iter().filter_map(|it| it.parent()).collect::<HashSet<_>>();
            let inner = match self.recursive && parents.len() > 1 {
                true => within(client, &named, parents).await?,
                false => HashSet::new(),
            };
            paths::for_each(&self.paths, async |path| {
                // If a directory above it goes too, a restore of that must bring it back.
                let is_inner = from_root(path).parent().is_some_and(|it| inner.contains(it));
                let bulk = is_inner.then_some(Bulk::Surely);
                let removed = match self.recursive {
                    true => client.with(WriteOptions::in_bulk(bulk)).remove_all(path).await,
                    false => client.remove(path).await,
                };
                unless(self.force.then_some(FsError::NotFound), removed)
            })
            .await
        };
        options.write(command).await
    }
}

/// Those of `dirs` that lead to one of `tops` or below it, by whatever links.
async fn within<'a>(
    client: &Client,
    tops: &HashSet<PathBuf>,
    dirs: HashSet<&'a Path>,
) -> Result<HashSet<&'a Path>> {
    fn if_there<T>(answer: Result<T, Error>) -> Result<Option<T>, Error> {
        match answer {
            Err(Error::FsError(..)) => Ok(None),
            answer => answer.map(Some).map_err(Error::before_write),
        }
    }
    // The removals go where the paths lead in the primary.
    client.catch_up().await?;
    let (mut top_ids, mut inner) = (HashSet::new(), HashSet::new());
    for top in tops {
        top_ids.extend(if_there(client.lstat(top).await)?.map(|it| it.id));
    }
    for dir in dirs {
        let above = if_there(client.directories_to(dir).await)?.unwrap_or_default();
        if above.into_iter().any(|it| top_ids.contains(&Id::Directory(it))) {
            inner.insert(dir);
        }
    }
    Ok(inner)
}

/// Remove empty directories
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater rmdir /jobs/7")]
pub struct Rmdir {
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<PathBuf>,
}

impl Rmdir {
    pub async fn run(self, options: &Options) -> Result<()> {
        for_each(options, &self.paths, async |client, path| client.remove_dir(path).await).await
    }
}

/// Make a hard or a symbolic link. A file cannot be changed in place while it has several hard links
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater ln -s result-7 /shared/latest")]
pub struct Ln {
    /// Make a symbolic link
    #[arg(short, long)]
    symbolic: bool,
    /// What the link leads to
    target: PathBuf,
    path: PathBuf,
}

impl Ln {
    pub async fn run(self, options: &Options) -> Result<()> {
        let target = self.target.as_os_str().as_bytes();
        let path = destination(&self.target, 1, &self.path);
        for_each(options, &[path], async |client, path| match self.symbolic {
            true => client.symlink(target, path).await.map(drop),
            false => client.link(target, path).await.map(drop),
        })
        .await
    }
}

/// Set the times of access and modification, making an empty file if there is none
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater touch /jobs/7/done")]
pub struct Touch {
    /// The time to set instead of now: RFC 3339, or as in "10m ago"
    #[arg(short, long, value_name = "TIME")]
    date: Option<When>,
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<PathBuf>,
}

impl Touch {
    pub async fn run(self, options: &Options) -> Result<()> {
        for_each(options, &self.paths, async |client, path| {
            let given = self.date.map(|when| i64::try_from(when.since_1970_ns(client.date())));
            let time =
                given.transpose().map_err(|_| FsError::Invalid)?.map_or(SetTime::Now, SetTime::To);
            let change = Change { mtime: Some(time), atime: Some(time), ..Change::default() };
            touch(client, path.to_owned(), change).await
        })
        .await
    }
}

/// Changes what `path` leads to, or makes it. A link that leads nowhere gets its target made.
async fn touch(client: &Client, mut path: PathBuf, change: Change) -> tidewater_client::Result<()> {
    for _ in 0..=paths::MAX_LINKS {
        match client.change(&path, change).await {
            Err(error) if error.is(FsError::NotFound) => {}
            changed => return changed.map(drop),
        }
        let mut writer = client.create(&path).await?;
        writer.set_like_cp(None, false).set_change(change);
        match writer.close().await {
            Err(error) if error.is(FsError::Exists) => {}
            made => return made.map(drop),
        }
        match client.read_link(&path).await {
            Ok(target) => path.set_file_name(OsStr::from_bytes(&target.value)),
            // Somebody else has just made it.
            Err(Error::FsError(..)) => {}
            Err(error) => return Err(error.before_write()),
        }
    }
    Err(FsError::SymlinkLoop.into())
}
