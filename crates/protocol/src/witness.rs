//! What a storage node remembers of its region's tide mark.
//!
//! Metadata machines that are all restored from images agree with each other, and cannot tell. A storage node
//! can, as a *witness*. Its word can only make a node wait that would have gone on.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{GroupId, Time, call};

/// What is known to have happened. Every field only rises, until the primary is restored from a backup.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Testimony {
    /// How far each group had come. Only disks that format 13 wrote have this, and nothing goes by it.
    pub groups: BTreeMap<GroupId, Milestones>,
    /// A tide mark that the witness's region has had.
    pub tide_mark: Time,
}

/// Entries of one group's log, each as its term and its index.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Milestones {
    /// This one was committed.
    pub committed: (u64, u64),
    /// An operator has had the voter counted that was suspended here, or earlier.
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
