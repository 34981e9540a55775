//! Finding the files that would be lost if only some regions were left.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use tidewater_client::{Client, Error, Result};
use tidewater_protocol::inspect::Row;
use tidewater_protocol::{FileId, RpcError, Time, Timed};

use crate::doubts::Doubted;
use crate::sieve::Suspects;
use crate::stages::State;
use crate::survey::read_rows;
use crate::{Check, Depth, Findings, Named, Problem, Scope, Workspace, pass};

/// The records that are whole in none of some regions.
#[derive(Debug, Default)]
pub struct SoleCopies {
    /// The instant of the tree in which they have those names.
    pub time: Time,
    /// Each, as in [`Findings::names`].
    pub records: BTreeMap<FileId, BTreeSet<Named>>,
    /// The entries whose record or extents are missing or wrong. Only [`unreadable`] looks for those.
    pub broken: BTreeSet<Named>,
}

impl SoleCopies {
    /// Every entry that has any of those bytes.
    pub fn names(&self) -> BTreeSet<&Named> {
        self.records.values().flatten().collect()
    }
}

/// What is whole in none of the regions of `clients`, by its names in the first. At [`Depth::Tree`] this goes by what
/// each region has copied, and visits only the blocks of files whose every copy the registry doubts.
pub async fn whole_in_none(clients: &[Client], depth: Depth) -> Result<SoleCopies> {
    match lacking_in_all(clients, depth).await? {
        files if files.is_empty() => Ok(SoleCopies::default()),
        files => name(&clients[0], State::suspecting(files.clone()), files).await,
    }
}

/// Like [`whole_in_none`] at [`Depth::Tree`], with the files whose rows their home has lost. It checks the whole tree.
pub async fn unreadable(clients: &[Client]) -> Result<SoleCopies> {
    let files = lacking_in_all(clients, Depth::Tree).await?;
    name(&clients[0], State::also_suspecting(files.clone()), files).await
}

async fn lacking_in_all(clients: &[Client], depth: Depth) -> Result<Suspects> {
    let lacking = try_join_all(clients.iter().map(|client| lacking(client, depth))).await?;
    let (files, doubted): (Vec<_>, Vec<_>) = lacking.into_iter().unzip();
    let mut files = files.into_iter().reduce(|all, here| &all & &here).unwrap_or_default();
    for Timed { time, value: doubted } in doubted.into_iter().flatten() {
        if !files.is_empty() {
            doubted.acquit(time, &mut files).await?;
        }
    }
    Ok(files)
}

/// Finds the names of `files` by a check from `state`.
async fn name(client: &Client, state: State, files: Suspects) -> Result<SoleCopies> {
    let check = Check { client, scope: Depth::Tree.into(), on_progress: &drop };
    let workspace = &mut Workspace::temporary(std::env::temp_dir());
    let (time, Findings { mut names, problems, broken, .. }) =
        check.run_from(state, None, workspace).await?;
    if problems.iter().any(|it| matches!(it, Problem::StrandedIntent { .. })) {
        return Err(Error::RetryLater(RpcError::Behind));
    }
    let records = files.into_iter().map(|file| (file, names.remove(&file).unwrap_or_default()));
    let broken = broken.into_iter().filter(|(it, _)| problems.contains(it)).map(|(_, it)| it);
    Ok(SoleCopies { time, records: records.collect(), broken: broken.collect() })
}

/// The files that the client's region has not copied, or has not every block of. If some are there only for
/// the registry's doubts, those are returned too.
async fn lacking(client: &Client, depth: Depth) -> Result<(Suspects, Option<Timed<Doubted<'_>>>)> {
    // A primary that yields to a rival answers no catch-up, and needs none.
    let time =
        if client.is_in_primary() { pass::instant(client).await? } else { client.sync().await? };
    let (doubted, mut is_any_doubted) = (Doubted::in_region_of(client).await?, false);
    // This comes first. A file that is copied meanwhile is then in this list, or has its blocks visited.
    let mut files = Suspects::default();
    let take = |row| {
        if let Row::Record { file, layout, is_here, .. } = row
            && (!is_here || depth == Depth::Tree && doubted.covers(file, &layout))
        {
            is_any_doubted |= is_here;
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
    Ok((files, is_any_doubted.then_some(Timed { time, value: doubted })))
}
