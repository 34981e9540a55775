//! Telling a disk from an older copy of itself, such as a backup or a virtual machine's snapshot.
//!
//! A disk keeps a durable counter, its *generation*, and advances it at each start and after writes.
//! Heartbeats tell it to the registry, which remembers the highest. A disk that is found below that has
//! been *rolled back*. It stays below until it has been repaired, and meanwhile its having no block of
//! a span is no evidence that there is no such span.
//!
//! The registry hears of a generation only after the writes that it stands for, so a disk that has started
//! may lack the last moment of its earlier life without being found out. Until it has been compared with
//! its peers, it is no witness of files that were young when it stopped.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::block::BlockServiceError;
use crate::{DiskId, NodeId, call};

/// How far a disk has got in its life.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Generation {
    /// How often it has been started, or repaired after a rollback.
    pub starts: u32,
    /// In how many heartbeat periods it has been written since.
    pub writes: u32,
}

impl Generation {
    /// The generation of a disk that starts after this one.
    pub fn after_start(self) -> Generation {
        Generation { starts: self.starts.saturating_add(1), writes: 0 }
    }

    /// The generation of a disk that has been written in this one.
    pub fn after_write(self) -> Generation {
        Generation { writes: self.writes.saturating_add(1), ..self }
    }
}

/// Asks a replica of the registry what it remembers of some disks.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListGenerations(pub Vec<DiskId>);
call!(ListGenerations => Generations);

/// The reply to [`ListGenerations`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generations {
    /// The [version](crate::registry::Changes::version) that the replica's volumes have reached.
    pub version: u64,
    /// For each of the disks that is enrolled, its node and its highest generation.
    pub disks: BTreeMap<DiskId, (NodeId, Generation)>,
}

/// Asks a storage node whether one of its disks has been rolled back, and is yet to be repaired. The
/// refusal is [`BlockServiceError::Pending`] if the node cannot tell yet.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct IsRolledBack(pub DiskId);
call!(IsRolledBack => Result<bool, BlockServiceError>);

/// Asks a storage node whether one of its disks has been compared with its peers since it last started.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct IsChecked(pub DiskId);
call!(IsChecked => Result<bool, BlockServiceError>);
