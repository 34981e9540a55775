//! Copying within the cluster. A copy shares the stored bytes of its original.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use tidewater_client::{
    Client, Error, Excerpt, Found, FsError, Listed, Onto, Stat, Timed, TreeEntry, run_steps, umask,
};
use tidewater_protocol::write::NewContents;
use tidewater_protocol::{Access, Contents, Entry};

use crate::exit::Exit;
use crate::options::Options;
use crate::paths::{Refusals, destinations, sources_and_target};
use crate::put::{make_or_find_dir, spare_target_of_link};
use crate::times::When;
use crate::transfer::PARALLEL_FILES;

/// It bounds the memory of the copies that wait for their turn.
const FILES_PER_BATCH: usize = 64 * PARALLEL_FILES;

/// Copy files or trees within the cluster, each file atomically. No bytes are moved: a copy shares them with its original
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tidewater cp /shared/model.bin /jobs/7/model.bin\n  \
                        tidewater cp -r /.snapshots/monday/data /shared/data\n  \
                        tidewater cp -r --at \"2h ago\" /jobs/7 /jobs/7-before")]
#[command(override_usage = "tidewater cp [OPTIONS] <FROM>... <TO>")]
pub struct Cp {
    /// Copy a directory with all that is in it at one instant
    #[arg(short, short_alias = 'R', long)]
    recursive: bool,
    /// Fail for each file that exists, instead of replacing it as `put --replace` does
    #[arg(short, long, alias = "no-clobber")]
    no_replace: bool,
    /// Copy what was there at that time: RFC 3339, or as in "10m ago"
    #[arg(long, value_name = "TIME")]
    at: Option<When>,
    /// What to copy, then TO: the copy's path or, after several or with a slash at its end, the directory to copy into
    #[arg(required = true, value_name = "FROM")]
    paths: Vec<PathBuf>,
}

impl Cp {
    pub async fn run(self, options: &Options) -> Result<()> {
        let (sources, target) = sources_and_target(&self.paths)?;
        let destinations = destinations(sources, target)?;
        let copy_all = async |client: &Client| {
            // A region that lags would copy an old version.
            client.catch_up().await?;
            let source = match self.at {
                Some(when) => {
                    let past = client.at_date(when.date(client.date())).await;
                    past.map_err(Error::before_write)?.snapshot().await?
                }
                None => client.clone(),
            };
            let copying = Copying {
                client,
                source: &source,
                replace: !self.no_replace,
                refusals: Mutex::default(),
            };
            for (from, to) in sources.iter().zip(destinations) {
                let copied = match source.find_readable(from).await {
                    Ok(found) if matches!(found.value.entry, Entry::File(_)) => {
                        copying.file(client, found, from, &to).await
                    }
                    Ok(_) if self.recursive => {
                        copying.tree(from, &to, usize::from(to != target)).await
                    }
                    Ok(_) => bail!(Exit::usage(format!(
                        "{} is a directory, which needs -r",
                        from.display()
                    ))),
                    Err(error) => Err(error.before_write().into()),
                };
                copying.note(from, &to, copied)?;
            }
            copying.refusals.into_inner().end()
        };
        options.write(copy_all).await
    }
}

struct Copying<'a> {
    client: &'a Client,
    /// The same, or its view of the time that is copied.
    source: &'a Client,
    replace: bool,
    refusals: Mutex<Refusals>,
}

impl Copying<'_> {
    fn note(&self, from: &Path, to: &Path, copied: Result<()>) -> Result<()> {
        let both = format!("{} to {}", from.display(), to.display());
        self.refusals.lock().note(both.as_ref(), copied).map(drop)
    }

    async fn file(
        &self,
        client: &Client,
        found: Timed<Found>,
        from: &Path,
        to: &Path,
    ) -> Result<()> {
        let Entry::File(file) = &found.value.entry else {
            bail!(Error::from(FsError::IsDirectory))
        };
        if let Contents::Symlink(target) = &file.contents {
            let target = to.with_file_name(OsStr::from_bytes(target));
            spare_target_of_link(client, &target, to).await?;
        }
        let access = self.source.access_of_copy(from, &Stat::of_found(&found)?).await;
        let mode = access.map_err(Error::before_write)?.mode;
        let mut writer = client.create_like_cp(to, Some(mode), self.replace).await?;
        let anew = if self.replace { Onto::Replace } else { Onto::Nothing };
        match &file.contents {
            Contents::Symlink(target) => writer
                .set_onto(anew)
                .set_mode(file.access.mode)
                .set_contents(NewContents::Symlink(target.clone())),
            Contents::Special(special) => {
                writer.set_onto(anew).set_contents(NewContents::Special(*special))
            }
            _ if file.access.allows(client.user(), Access::READ) => {
                writer.join(&[Excerpt::whole(found)]).await?
            }
            _ => bail!(Error::from(FsError::AccessDenied)),
        }
        Ok(writer.close().await.map(drop)?)
    }

    /// The last `depth` names of `to` are not the user's own. No link is followed there, or below.
    async fn tree(&self, from: &Path, to: &Path, depth: usize) -> Result<()> {
        let survey = async {
            let instant = self.source.snapshot().await?;
            let tree = instant.list_tree(from).await?.value;
            let top_mode = instant.mode_of_copy(from).await?;
            Ok((instant, tree, top_mode))
        };
        let (instant, tree, top_mode) = &survey.await.map_err(Error::before_write)?;
        let (mask, below) =
            (umask(), |entry: &TreeEntry| PathBuf::from(OsStr::from_bytes(&entry.path)));
        // Its owner has yet to fill it.
        let mode_for = |original: u16| original & 0o777 & !mask | 0o700;
        match depth {
            0 => self
                .client
                .make_dir_and_parents(to, mode_for(*top_mode), 0o777 & !mask)
                .await
                .map(drop)?,
            _ => {
                crate::put::require_no_planted_link(self.client, to.parent().unwrap_or(to)).await?;
                make_or_find_dir(self.client, to, mode_for(*top_mode)).await?
            }
        }
        let level = |entry: &TreeEntry| entry.path.split(|&byte| byte == b'/').count();
        let client_for = |entry| self.client.without_links_in_last(depth + level(entry));
        let (mut dirs, files): (Vec<_>, Vec<_>) =
            tree.iter().partition(|it| matches!(it.listed, Listed::Directory(_)));
        dirs.sort_by_key(|dir| level(dir));
        for dirs in dirs.chunk_by(|a, b| level(a) == level(b)) {
            let making = dirs.iter().map(async |&dir| {
                let (original, path) =
                    (instant.mode_of_copy(from.join(below(dir))).await, to.join(below(dir)));
                let mode = mode_for(original.map_err(Error::before_write)?);
                make_or_find_dir(&client_for(dir), &path, mode)
                    .await
                    .with_context(|| path.display().to_string())
            });
            run_steps(making.collect(), PARALLEL_FILES).await?;
        }
        for files in files.chunks(FILES_PER_BATCH) {
            let copies = files.iter().map(async |&file| {
                let (from, to) = (from.join(below(file)), to.join(below(file)));
                let copy = async {
                    let found = instant.lookup(&from).await.map_err(Error::before_write)?;
                    self.file(&client_for(file), found, &from, &to).await
                };
                self.note(&from, &to, Box::pin(copy).await)
            });
            run_steps(copies.collect(), PARALLEL_FILES).await?;
        }
        Ok(())
    }
}
