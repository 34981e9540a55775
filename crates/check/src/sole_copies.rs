//! Finding the files that would be lost if only some regions were left.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use tidewater_client::{Client, Error, Result};
use tidewater_protocol::inspect::Row;
use tidewater_protocol::{FileId, RpcError, Time};

use crate::sieve::Suspects;
use crate::stages::State;
use crate::survey::read_rows;
use crate::{Check, Depth, Findings, Named, Problem, Scope, Workspace};

/// The records that are whole in none of some regions.
#[derive(Debug, Default)]
pub struct SoleCopies {
    /// The instant of the tree in which they have those names.
    pub time: Time,
    /// Each, as in [`Findings::names`].
    pub records: BTreeMap<FileId, BTreeSet<Named>>,
}

impl SoleCopies {
    /// Every entry that has any of those bytes.
    pub fn names(&self) -> BTreeSet<&Named> {
        self.records.values().flatten().collect()
    }
}

/// What is whole in none of the regions of `clients`, by its names in the first. Without visiting blocks, this goes
/// only by what each region has copied.
pub async fn whole_in_none(clients: &[Client], depth: Depth) -> Result<SoleCopies> {
    let lacking = try_join_all(clients.iter().map(|client| lacking(client, depth))).await?;
    let files = lacking.into_iter().reduce(|all, here| &all & &here).unwrap_or_default();
    let Some(client) = clients.first().filter(|_| !files.is_empty()) else {
        return Ok(SoleCopies::default());
    };
    let check = Check { client, scope: Depth::Tree.into(), on_progress: &drop };
    let workspace = &mut Workspace::temporary(std::env::temp_dir());
    let (time, Findings { mut names, problems, .. }) =
        check.run_from(State::suspecting(files.clone()), None, workspace).await?;
    if problems.iter().any(|it| matches!(it, Problem::StrandedIntent { .. })) {
        return Err(Error::RetryLater(RpcError::Behind));
    }
    let records = files.into_iter().map(|file| (file, names.remove(&file).unwrap_or_default()));
    Ok(SoleCopies { time, records: records.collect() })
}

/// The files that the client's region has not copied, or has not every block of.
async fn lacking(client: &Client, depth: Depth) -> Result<Suspects> {
    let time = client.sync().await?;
    // This comes first. A file that is copied meanwhile is then in this list, or has its blocks visited.
    let mut files = Suspects::default();
    let take = |row| {
        if let Row::Record { file, is_here: false, .. } = row {
            files.insert(file);
        }
        Ok(())
    };
    read_rows(client, time, take).await?;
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
