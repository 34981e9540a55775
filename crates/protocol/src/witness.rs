//! What nodes outside a replica set remember of it.
//!
//! Voters that all come back with old disks agree with each other, and cannot tell. A storage node
//! can, as a *witness*. It has no vote and no log. Its word can only make a node wait that would have gone on.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{GroupId, Time, call};

/// What is known to have happened. Every field only rises, until the primary is restored from a backup.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Testimony {
    /// How far each group has come.
    pub groups: BTreeMap<GroupId, Milestones>,
    /// A tide mark that the witness's region has had.
    pub tide_mark: Time,
}

/// Entries of one group's log, each as its term and its index.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Milestones {
    /// This one was committed.
    pub committed: (u64, u64),
    /// Only disks that format 13 wrote have this, and nothing goes by it.
    pub overridden: (u64, u64),
}

impl Testimony {
    /// Adds all that `other` knows.
    pub fn merge(&mut self, other: &Testimony) {
        self.tide_mark = self.tide_mark.max(other.tide_mark);
        for (&group, other) in &other.groups {
            let own = self.groups.entry(group).or_default();
            own.committed = own.committed.max(other.committed);
            own.overridden = own.overridden.max(other.overridden);
        }
    }
}

/// Asks a storage node what it can testify to.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AskWitness;
call!(AskWitness => Testimony);

/// Has a storage node remember something, on its disks.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TellWitness(pub Testimony);
call!(TellWitness => ());

/// The same, for as long as its process runs. This waits for no disk.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BriefWitness(pub Testimony);
call!(BriefWitness => ());
