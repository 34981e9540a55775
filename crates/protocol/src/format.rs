//! The versions of all that is sent, logged or stored. A program opens what any earlier release stored, and
//! refuses what a later one did.
//!
//! A cluster stores only what its [`Level`] allows, whatever releases its servers run. So they can be upgraded one by
//! one, and can go back, until an operator raises the level: see [`upgrade`](crate::upgrade).
//!
//! The repository's `formats/` has samples of each version, and says when to raise one.

use std::fmt;

use serde::{Deserialize, Serialize};

/// All that nodes and clients send. The two ends agree on it in the TLS handshake, by ALPN.
pub const WIRE: &str = "tidewater/9";

/// All that a metadata node's directory can hold.
pub const METADATA_FORMAT: u32 = Level::NEWEST.metadata_format();

/// The oldest metadata directory that a node opens, and so migrates to the first level.
pub const OLDEST_METADATA_FORMAT: u32 = 13;

/// All that can be on a storage node's disk: its names, its checksums and its erasure code.
pub const DISK_FORMAT: u32 = Level::NEWEST.disk_format();

/// The oldest disk that a node opens, and so marks as one of the first level.
pub const OLDEST_DISK_FORMAT: u32 = 5;

/// A cluster file or a node's file, with the founding map in it.
pub const CONFIG_FORMAT: u32 = 2;

/// A level of the stored formats. Each release that stores anything new has the next, and knows all before it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Level(pub u16);

impl Level {
    /// That of release 0.2.0.
    pub const FIRST: Level = Level(0);

    /// The lowest that is ever in force. Every program that speaks this [`WIRE`] knows it, so a cluster that was stopped
    /// at a lower level needs no `admin finalize` to get here. Only stored rows and log entries can be of a lower one.
    pub const BASE: Level = Level(2);

    /// The newest that this build knows.
    pub const NEWEST: Level = Level(3);

    /// What a metadata directory of this level is marked with.
    pub const fn metadata_format(self) -> u32 {
        14 + self.0 as u32
    }

    /// What a disk of this level is marked with.
    pub const fn disk_format(self) -> u32 {
        6 + self.0 as u32
    }

    /// This level and all before it.
    pub fn and_earlier(self) -> impl Iterator<Item = Level> {
        (0..=self.0).map(Level)
    }

    /// Fails if a program whose newest level is this one must leave data of level `found` alone.
    pub fn admit(self, found: Level) -> Result<(), TooOld> {
        if found <= self { Ok(()) } else { Err(TooOld { found, newest: self }) }
    }
}

impl fmt::Display for Level {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "format level {}", self.0)
    }
}

/// The cluster has been finalized at a level that this program does not know.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error(
    "the cluster has been finalized at {found}, and this release knows none after {newest}; upgrade this program"
)]
pub struct TooOld {
    found: Level,
    newest: Level,
}
