//! Checks one region of a running cluster. It changes nothing, and needs an admin's credential.
//!
//! It reads the rows of every shard and of the coordinator, and judges the tree of one instant. Then it visits
//! every block, and walks through the snapshots. Much may change meanwhile: a file is purged, or a volume is
//! repaired. So whatever looks wrong is looked for again in a second round, and only what both find is a problem.
//!
//! `stages` has that order, and `pass` reads the rows. `tree` takes notes of them, which go to `piles` on a local
//! disk: a few bytes of each file in the first round, enough for the `sieve` to suspect it, and the suspects whole in the second.

mod blocks;
mod dirs;
mod doubts;
mod links;
mod pass;
mod piles;
mod problem;
mod rows;
mod sieve;
mod snapshots;
mod sole_copies;
mod stages;
mod survey;
mod tails;
mod tree;
mod usage;
mod walk;
mod workspace;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidewater_client::{Client, DirId, FileId, Name, Result};
use tidewater_protocol::RegionId;

pub use piles::{Pile, Piles, Spill};
pub use problem::{Damage, Problem};
pub use sole_copies::{SoleCopies, unreadable, whole_in_none};
pub use stages::{Check, Progress, Stage};
pub use survey::{Survey, survey};
pub use walk::{Reached, walk};
pub use workspace::Workspace;

/// A name in a directory.
pub type Place = (DirId, Name);

/// One name of a file.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Named {
    /// For people. It need not be UTF-8, and starts with an id where it does not reach the root.
    pub path: Vec<u8>,
    /// For looking it up.
    pub place: Place,
}

/// The most files that get a closer look, and the most problems of the tree that are kept. They take some hundred bytes each.
const MAX_SUSPECTS: usize = 1 << 20;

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
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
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
    /// For the records that the problems name by their ids, every entry that has some of their bytes: links, copies
    /// and those in snapshots too. A record that only the history keeps has none.
    pub names: BTreeMap<FileId, BTreeSet<Named>>,
    /// The entry of each [`Problem::BadRecord`] and [`Problem::BrokenTail`].
    #[serde(default, with = "tidewater_protocol::codec::Added::<6450>")]
    pub broken: BTreeMap<Problem, Named>,
}

impl Findings {
    /// The paths of all [`Findings::names`], as text.
    pub fn paths(&self) -> Vec<String> {
        self.names.values().flatten().map(|it| text_of(&it.path)).collect()
    }
}

/// A path as text, with `\xNN` for each byte that is not UTF-8, so that two names never look the same.
fn text_of(path: &[u8]) -> String {
    path.utf8_chunks().map(|it| format!("{}{}", it.valid(), it.invalid().escape_ascii())).collect()
}

/// Checks the region of `client`, with no checkpoints and no word of its progress.
pub async fn check(client: &Client, scope: impl Into<Scope<'_>>) -> Result<Findings> {
    let check = Check { client, scope: scope.into(), on_progress: &drop };
    check.run(&mut Workspace::temporary(std::env::temp_dir())).await
}
