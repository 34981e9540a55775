//! A transaction on its way to its decision.

use serde::{Deserialize, Serialize};
use tidewater_protocol::DirId;
use tidewater_protocol::txn::{Lock, Vote};
use tidewater_protocol::write::Mutation;

use super::reach::Participants;

/// A request, and what else it takes to run it the same way on every replica.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Txn {
    /// The request.
    pub request: Mutation,
    /// A random id, in case it makes a directory.
    pub new_dir: DirId,
    /// Whether it moves a directory, whose name is then `vacated`.
    pub(super) vacates: bool,
    /// The locks that an earlier attempt has found it to need, because it meets linked files.
    pub(super) for_links: Vec<Lock>,
}

impl Txn {
    /// A transaction that has yet to be queued.
    pub fn new(request: Mutation, new_dir: DirId) -> Txn {
        Txn { request, new_dir, vacates: false, for_links: Vec::new() }
    }
}

/// A transaction that is ready for its decision.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prepared {
    pub(super) txn: Txn,
    /// The shards that hold an intent for it.
    pub(super) reach: Participants,
    /// The votes of those shards, in one.
    pub(super) vote: Vote,
    /// Its locks on whole directories, and on the paths through them.
    pub(super) on_dirs: Vec<Lock>,
}
