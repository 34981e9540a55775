//! Calls for background work on files' blocks. All are idempotent.
//!
//! When a shard saves or purges a file it leaves a chore for each region in the same write. A chore
//! stays until that region says that it is done, so the queue is also the list of what to retry.

use serde::{Deserialize, Serialize};

use crate::{FileId, Layout, RegionId, ShardId, call};

/// Something that a region must do about a file.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chore {
    /// Its place in the queue of its shard. Later chores have higher numbers.
    pub number: u64,
    /// The file.
    pub file: FileId,
    /// What to do.
    pub kind: ChoreKind,
    /// Where the file's blocks are.
    pub layout: Layout,
}

/// What to do about a file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChoreKind {
    /// It was saved in another region: copy it here.
    Copy,
    /// It was purged: erase its blocks.
    Erase,
}

/// Reads the chores of the answering node's region. The reply has one list for each shard asked
/// about. If all would be empty, the node waits up to a second for one to come.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chores {
    /// Shards of one replica set, each with the lowest number wanted.
    pub from: Vec<(ShardId, u64)>,
    /// The most chores wanted from each.
    pub limit: u32,
}
call!(Chores => Vec<Vec<Chore>>);

/// Logs a task on a shard. It is routed like a [`Mutate`](crate::write::Mutate).
/// The reply is the files that a [`Task::Fence`] has fenced, and otherwise empty.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Upkeep {
    /// The shard.
    pub shard: ShardId,
    /// The task.
    pub task: Task,
}
call!(Upkeep => Vec<FileId>);

/// A change to a shard that no user sees.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Task {
    /// A region has done these chores.
    Done(RegionId, Vec<u64>),
    /// Makes sure that those of these files that have no record never get one. Their blocks may then
    /// be erased.
    Fence(Vec<FileId>),
    /// The history that owned these files has let them go.
    Purge(Vec<FileId>),
}

/// Reads the records of files of one home shard, as far as the answering replica has got.
/// A missing record never allows erasing anything: only [`Task::Fence`] does.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fates {
    /// The shard.
    pub shard: ShardId,
    /// The files.
    pub files: Vec<FileId>,
}
call!(Fates => Vec<Option<Layout>>);
