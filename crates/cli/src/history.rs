//! Listing a name's versions, and bringing one back.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use jiff::Timestamp;
use serde::Serialize;
use tidewater_client::{Client, Date, Difference, Error, FsError, Reader, RestoredDir};

use crate::exit::{Exit, complain};
use crate::options::Options;
use crate::times::When;
use crate::{output, paths};

/// List the versions of a file that are still kept, newest first
///
/// An unfinished version holds what a mount could not save: the bytes of a writer that was killed, or of a save
/// that was refused or lost a race. Only its writer and root see it. `cat`, `get` and `restore` take the newest
/// with --unfinished, and any other version with --at and its time.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater history /jobs/7/model.bin")]
pub struct History {
    /// Print JSON
    #[arg(long)]
    json: bool,
    path: PathBuf,
}

#[derive(Serialize)]
struct Version {
    time: Timestamp,
    size: u64,
    unfinished: bool,
}

impl History {
    pub async fn run(self, options: &Options) -> Result<()> {
        let client = options.reader().await?;
        let show = async |path: &Path| {
            let mut versions = Vec::new();
            for it in tidewater_client::History::whole(&client, path).await?.versions().await? {
                let (time, size, unfinished) = (timestamp(it.date)?, it.size, it.is_unfinished);
                versions.push(Version { time, size, unfinished });
            }
            if self.json {
                return output::json(&versions);
            }
            let row = |it: &Version| {
                let state = if it.unfinished { "unfinished" } else { "saved" };
                [format!("{:.9}", it.time), it.size.to_string(), state.into()]
            };
            output::table(["TIME", "SIZE", "STATE"], versions.iter().map(row))
        };
        paths::for_each(std::slice::from_ref(&self.path), show).await
    }
}

fn timestamp(date: Date) -> Result<Timestamp> {
    Ok(Timestamp::from_nanosecond(date.0.into())?)
}

/// Opens the file at `path`, or else its newest `unfinished` version.
pub async fn open(client: &Client, path: &Path, unfinished: bool) -> Result<Reader, Error> {
    match unfinished {
        true => tidewater_client::History::of(client, path).await?.open_unfinished().await,
        false => client.open(path).await,
    }
}

/// Bring back the last removed or replaced version of a file or a directory
///
/// A directory gets what it held when its removal began. That time is printed, with the removals before it, which
/// are left out. After `tidewater rm -r` it is exact, even if that took several runs. Other removals count as
/// one until a pause of 30 s. If an interrupted run on a mount may have taken what is left out, the exit code is 1.
///
/// If a part of a directory cannot come back, it gets the rest, each such part is named, and the exit code is 1. If the
/// restore is interrupted, run it again. Unless you are root, the files of other users in it come back as your copies,
/// if you may read them, and devices do not.
///
/// A restore undoes no chown, and gives back no permission that was taken away.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tidewater restore /shared/result-7\n  \
                        tidewater restore --at '3h ago' /shared/result-7\n  \
                        tidewater restore --unfinished /jobs/7/model.bin")]
pub struct Restore {
    /// Instead, what a file or a removed directory held at TIME. For a file before the retention period, the next
    /// version that is still kept, less what was appended since
    #[arg(long, value_name = "TIME")]
    at: Option<When>,
    /// Instead, the newest unfinished version: see `history`
    #[arg(long, conflicts_with = "at")]
    unfinished: bool,
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<PathBuf>,
}

impl Restore {
    pub async fn run(self, options: &Options) -> Result<()> {
        let command = async |client: &Client| {
            // "10m ago" is one date for all paths, however long they take.
            let date = self.at.map(|when| when.date(client.date()));
            let mut differs = false;
            let restore = async |path: &Path| {
                let dir = match date {
                    _ if self.unfinished => {
                        restore_unfinished(client, path).await.map(|()| None)?
                    }
                    Some(date) => restore_as_of(client, path, date).await?,
                    None => client.restore_and_report(path).await?.1,
                };
                if let (None, Some(date)) = (&dir, date)
                    && is_regrouped(client, path, date).await == Ok(true)
                {
                    complain(
                        &anyhow::Error::new(Difference::Regrouped)
                            .context(path.display().to_string()),
                    );
                    differs = true;
                }
                let Some(dir) = dir else { return Ok(()) };
                differs |= name_differences(path, &dir);
                if date.is_none() { report_removal(client, path, &dir).await } else { Ok(()) }
            };
            paths::for_each(&self.paths, restore).await?;
            if differs { Err(Exit::no("").into()) } else { Ok(()) }
        };
        options.write(command).await
    }
}

async fn restore_unfinished(client: &Client, path: &Path) -> Result<(), Error> {
    // A region that lags could take an older version for the newest.
    client.sync().await.map_err(Error::before_write)?;
    let history = tidewater_client::History::of(client, path).await.map_err(Error::before_write)?;
    history.restore_unfinished().await.map(drop)
}

async fn restore_as_of(client: &Client, path: &Path, date: Date) -> Result<Option<RestoredDir>> {
    match client.restore_as_of(path, date).await {
        Err(error) if error.is(FsError::IsDirectory) => {
            Ok(Some(client.restore_dir_as_of_and_report(path, date).await?))
        }
        restored => Ok(restored.map(|_| None)?),
    }
}

/// Whether the file that is back is a copy which could not have the group of that `date`.
async fn is_regrouped(client: &Client, path: &Path, date: Date) -> Result<bool, Error> {
    let (old, user) = (client.at_date(date).await?.lstat(path).await?, client.user());
    if user.is_root() || user.is_in(old.access.gid) {
        return Ok(false);
    }
    let new = client.lstat(path).await?;
    let counts = new.access.uid == old.access.uid || new.access.mode != old.access.mode;
    Ok(new.id != old.id && new.inode() != old.inode() && new.access.gid != old.access.gid && counts)
}

/// Says when the directory's removal began, and what had been removed before.
async fn report_removal(client: &Client, path: &Path, dir: &RestoredDir) -> Result<()> {
    // The directory is back, so the command must not fail for want of the calendar.
    let calendar = client.calendar().await.ok();
    let date =
        |time| timestamp(calendar.as_ref().map_or(client.date_of(time), |it| it.date_of(time)));
    let how = if dir.differences.is_empty() { "back" } else { "back in part" };
    let mut lines = vec![format!("{} is {how} as of {}", path.display(), date(dir.as_of)?)];
    if !dir.left_out.is_empty() {
        lines.push("Left out, as removed earlier. `restore --at TIME` brings back one, or the directory as it was then:".into());
    }
    for (began, below) in &dir.left_out {
        lines.push(format!("  {:.9}  {}", date(began.previous())?, join(path, below).display()));
    }
    output::lines(lines)
}

/// Names all that differs, and says whether anything does.
fn name_differences(path: &Path, dir: &RestoredDir) -> bool {
    for (below, difference) in &dir.differences {
        complain(&anyhow::Error::new(*difference).context(join(path, below).display().to_string()));
    }
    !dir.differences.is_empty()
}

fn join(path: &Path, below: &[u8]) -> PathBuf {
    path.join(OsStr::from_bytes(below)).components().collect()
}
