//! Checks one region of a running cluster. It changes nothing, and needs an admin's credential.
//!
//! It reads the rows of every shard and of the coordinator, judges the tree of one instant, and visits
//! every block on the way. Much may change meanwhile: a file is purged, or a volume is repaired. So
//! whatever looks wrong is looked for again in a second pass, and only what both find is a problem.
//!
//! The first pass keeps a few bytes of each file, enough to suspect it. The second keeps the suspects whole.

mod blocks;
mod pass;
mod problem;
mod rows;
mod sieve;
mod snapshots;
mod sole_copies;
mod tails;
mod tree;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_client::{Client, DirId, FileId, Name, Result};
use tidewater_protocol::RegionId;
use tokio::time::sleep;

pub use problem::{Damage, Problem};
pub use sole_copies::whole_in_none;

/// A name in a directory.
type Place = (DirId, Name);

/// Long enough for a transaction to settle, and for a change to reach another region.
const PAUSE_BETWEEN_PASSES: Duration = Duration::from_secs(1);

/// How closely blocks are looked at.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Depth {
    /// None is visited.
    Tree,
    /// Each must be there, up to its last page.
    Presence,
    /// Each is read whole, and compared with its checksums, its span's and its parity.
    Contents,
}

/// What a check looks at.
#[derive(Debug, Clone, Copy)]
pub struct Scope<'a> {
    /// How closely.
    pub depth: Depth,
    /// The regions that the caller checks too. A file that is not copied yet is left to one of those if it
    /// is there. Otherwise it is visited where it is.
    pub also_checked: &'a [RegionId],
}

impl From<Depth> for Scope<'_> {
    fn from(depth: Depth) -> Self {
        Scope { depth, also_checked: &[] }
    }
}

/// What a check saw.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Findings {
    /// How many directories there are.
    pub directories: u64,
    /// How many files there are.
    pub files: u64,
    /// How many snapshots there are.
    pub snapshots: u64,
    /// How many blocks were visited, those of removed files too.
    pub blocks: u64,
    /// What is wrong.
    pub problems: BTreeSet<Problem>,
    /// Where the files are that the problems name by their ids, unless they have been removed.
    pub paths: BTreeMap<FileId, String>,
}

/// Checks the region of `client`.
pub async fn check(client: &Client, scope: impl Into<Scope<'_>>) -> Result<Findings> {
    let scope = scope.into();
    let (mut findings, suspects) = pass::run(client, scope, None).await?;
    findings.problems.extend(diverged(client).await?);
    if findings.problems.is_empty() && suspects.is_empty() {
        return Ok(findings);
    }
    sleep(PAUSE_BETWEEN_PASSES).await;
    let (mut second, _) = pass::run(client, scope, Some(&suspects)).await?;
    second.problems.extend(diverged(client).await?);
    second.problems.retain(|it| it.follows_suspicion() || it.was_among(&findings.problems));
    second.problems.extend(findings.problems.take(&Problem::TooMany));
    Ok(Findings { blocks: findings.blocks, ..second })
}

async fn diverged(client: &Client) -> Result<Vec<Problem>> {
    let status = client.status().await?;
    let diverged = status.diverged.keys().map(|id| &status.map.nodes[id]);
    let here = diverged.filter(|node| node.region == client.region());
    Ok(here.map(|node| Problem::Diverged { node: node.name.clone() }).collect())
}
