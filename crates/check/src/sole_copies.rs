//! Finding the files that would be lost if only some regions were left.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tidewater_client::{Client, Error, Result};
use tidewater_protocol::inspect::Row;
use tidewater_protocol::{FileId, GroupId, RpcError, Time};

use crate::pass::GROUPS_AT_ONCE;
use crate::rows::{Page, Pages};
use crate::sieve::Suspects;
use crate::stages::State;
use crate::{Check, Depth, Problem, Scope, Workspace};

/// The files that are whole in none of the regions of `clients`, each with its path unless it has
/// been removed. Without visiting blocks, this goes only by what each region has copied.
pub async fn whole_in_none(
    clients: &[Client],
    depth: Depth,
) -> Result<BTreeMap<FileId, Option<String>>> {
    let lacking = try_join_all(clients.iter().map(|client| lacking(client, depth))).await?;
    let files = lacking.into_iter().reduce(|all, here| &all & &here).unwrap_or_default();
    let Some(client) = clients.first().filter(|_| !files.is_empty()) else {
        return Ok(BTreeMap::new());
    };
    let check = Check { client, scope: Depth::Tree.into(), on_progress: &drop };
    let workspace = &mut Workspace::temporary(std::env::temp_dir());
    let mut paths = check.run_from(State::suspecting(files.clone()), None, workspace).await?.paths;
    Ok(files.into_iter().map(|file| (file, paths.remove(&file))).collect())
}

/// The files that the client's region has not copied, or has not every block of.
async fn lacking(client: &Client, depth: Depth) -> Result<Suspects> {
    let time = client.sync().await?;
    // This comes first. A file that is copied meanwhile is then in this list, or has its blocks visited.
    let shards = stream::iter(client.map().shards.all());
    let uncopied = shards.map(|shard| uncopied(client, shard.into(), time));
    let mut files: Suspects = uncopied.buffer_unordered(GROUPS_AT_ONCE).try_concat().await?;
    if depth != Depth::Tree {
        // What is in other regions only is in the list already.
        let also_checked = &Vec::from_iter(client.map().region_ids());
        let problems = crate::check(client, Scope { depth, also_checked }).await?.problems;
        if problems.iter().any(|it| matches!(it, Problem::TooMany | Problem::StrandedIntent { .. }))
        {
            return Err(Error::RetryLater(RpcError::Unreadable));
        }
        files.extend(problems.iter().filter_map(Problem::damaged_file));
    }
    Ok(files)
}

async fn uncopied(client: &Client, group: GroupId, time: Time) -> Result<Suspects> {
    let (mut pages, mut files) = (Pages::of(client, group, time), Suspects::default());
    loop {
        match pages.next().await? {
            Page::Rows(rows) => files.extend(rows.into_iter().filter_map(|row| match row {
                Row::Record { file, is_here: false, .. } => Some(file),
                _ => None,
            })),
            Page::Stranded => return Err(Error::RetryLater(RpcError::Behind)),
            Page::End => return Ok(files),
        }
    }
}
