//! `admin lost-files`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tidewater_check::{Depth, whole_in_none};
use tidewater_client::{Client, Error};
use tidewater_protocol::read::Found;
use tidewater_protocol::{Entry, FileId, Time, Timed};

use super::Cluster;
use crate::output::{self, or_dash};
use crate::times::rfc3339;

/// How many files are looked into at once, and how far back in each. Both are guesses.
const FILES_AT_ONCE: usize = 32;
const MAX_VERSIONS: usize = 64;

/// A version that gives no bytes for this long counts as unreadable. A guess, well above a fetch from another continent.
const READ_PATIENCE: Duration = Duration::from_secs(3);

/// List the files whose bytes are in no region, or only in one that is lost
///
/// Each comes with its owner, and a time at which `get --at` finds the last version that can be read.
#[derive(Clone, clap::Args)]
#[command(after_help = "Example:\n  tidewater admin lost-files --json")]
pub struct LostFiles {
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct LostFile {
    path: String,
    uid: u32,
    size: u64,
    last_readable: Option<String>,
}

type Lost = BTreeMap<FileId, Option<String>>;

impl LostFiles {
    pub async fn run(self, Cluster { client, options }: &Cluster<'_>) -> Result<()> {
        let (map, file) = (client.map(), options.cluster_file()?);
        let connect = |it| Client::from_file(&file, Some(map.region_name(it)), options.timeout);
        let regions = try_join_all(map.region_ids().map(connect)).await?;
        // A region may have all of a file, and not have logged that yet. The wait fails if any file is lost.
        join_all(regions.iter().map(Client::sync_contents)).await;
        let lost = whole_in_none(&regions, Depth::Tree).await.context("cannot ask every region")?;

        let (now, paths) = (client.snapshot().await?, BTreeSet::from_iter(lost.values().flatten()));
        let files = stream::iter(paths).map(|path| describe(&now, path, &lost));
        let files: Vec<_> = files.buffered(FILES_AT_ONCE).try_collect().await?;
        let files = Vec::from_iter(files.into_iter().flatten());
        if self.json {
            return output::json(&files);
        }
        let row = |it: LostFile| {
            [it.uid.to_string(), it.size.to_string(), or_dash(it.last_readable), it.path]
        };
        output::table(["UID", "SIZE", "LAST READABLE", "PATH"], files.into_iter().map(row))
    }
}

/// Nothing if the file has been removed meanwhile.
async fn describe(client: &Client, path: &str, lost: &Lost) -> Result<Option<LostFile>> {
    let Some(Found { entry: Entry::File(file), since, .. }) =
        find(client, path).await?.map(|it| it.value)
    else {
        return Ok(None);
    };
    let last_readable = match last_readable(client, path, since, lost).await? {
        Some(time) => Some(rfc3339(client.calendar().await?.date_of(time))),
        None => None,
    };
    Ok(Some(LostFile { path: path.into(), uid: file.access.uid, size: file.size(), last_readable }))
}

/// A time in the middle of the life of the newest version before `until` that can be read through.
async fn last_readable(
    client: &Client,
    path: &str,
    mut until: Time,
    lost: &Lost,
) -> Result<Option<Time>> {
    for _ in 0..MAX_VERSIONS {
        let past = client.at(Time(until.0 - 1));
        let Some(found) = find(&past, path).await? else { break };
        let Found { entry: Entry::File(ref file), since, .. } = found.value else { break };
        let read = async |found| {
            let mut reader = past.with_timeout(READ_PATIENCE).open_found(found).await?;
            while reader.read().await?.is_some() {}
            Ok::<_, Error>(())
        };
        if !file.records().any(|it| lost.contains_key(&it)) && read(found).await.is_ok() {
            return Ok(Some(Time(since.0.midpoint(until.0))));
        }
        until = since;
    }
    Ok(None)
}

async fn find(client: &Client, path: &str) -> Result<Option<Timed<Found>>> {
    match client.lookup(path).await {
        Err(Error::FsError(..)) => Ok(None),
        found => Ok(Some(found?)),
    }
}
