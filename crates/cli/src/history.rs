//! Listing a name's versions, and bringing one back.

use std::path::{Path, PathBuf};

use anyhow::Result;
use jiff::Timestamp;
use serde::Serialize;
use tidewater_client::{Client, Date, Error, FsError, Reader, RestoredDir};

use crate::options::Options;
use crate::times::When;
use crate::{output, paths};

/// How many of the removals that a restore leaves out are named.
const MAX_LEFT_OUT: usize = 20;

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
            for it in tidewater_client::History::of(&client, path).await?.versions().await? {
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
/// A directory gets what it held when its removal began. That time is printed, with the last removals before it,
/// which are left out. After `tidewater rm -r` it is exact, even if that took several runs. Other removals count as
/// one until a pause of 30 s.
///
/// If part of a directory is past its retention, it gets the rest and the exit code is 1. If the restore is
/// interrupted, run it again. Unless you are root, the files of other users in it come back as your copies, if you
/// may read them. What you may not read, and devices, are left out, and the exit code is 1.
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
            paths::for_each(&self.paths, async |path| match date {
                _ if self.unfinished => Ok(restore_unfinished(client, path).await?),
                Some(date) => Ok(restore_as_of(client, path, date).await?),
                None => match client.restore_and_report(path).await? {
                    (_, Some(dir)) => report(client, path, dir).await,
                    (_, None) => Ok(()),
                },
            })
            .await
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

async fn restore_as_of(client: &Client, path: &Path, date: Date) -> Result<(), Error> {
    match client.restore_as_of(path, date).await {
        Err(error) if error.is(FsError::IsDirectory) => {
            client.restore_dir_as_of(path, date).await.map(drop)
        }
        restored => restored.map(drop),
    }
}

async fn report(client: &Client, path: &Path, dir: RestoredDir) -> Result<()> {
    // The directory is back, so the command must not fail for want of the calendar.
    let calendar = client.calendar().await.ok();
    let date =
        |time| timestamp(calendar.as_ref().map_or(client.date_of(time), |it| it.date_of(time)));
    let mut lines = vec![format!("{} is back as of {}", path.display(), date(dir.as_of)?)];
    if !dir.left_out.is_empty() {
        lines
            .push("Left out, as removed earlier. `restore --at TIME PATH` brings one back:".into());
    }
    for (until, below) in dir.left_out.iter().take(MAX_LEFT_OUT) {
        let below = path.join(String::from_utf8_lossy(below).as_ref());
        lines.push(format!("  {:.9}  {}", date(until.previous())?, below.display()));
    }
    if let more @ 1.. = dir.left_out.len().saturating_sub(MAX_LEFT_OUT) {
        lines.push(format!("  and {more} more"));
    }
    output::lines(lines)
}
