//! Who makes the most calls, for `tidewater top`.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{DirId, FsError, Time, call};

/// Asks a metadata node who has made the most reads and writes of the tree through it lately.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetBusiest;
call!(GetBusiest => Busiest);

/// A count is never too high. It is too low by at most a 250th of all calls, and exact unless hundreds take part.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Busiest {
    /// The time that the counts cover.
    pub window: Duration,
    /// Everybody's calls.
    pub all: CallCounts,
    /// By the id of the user that a call speaks for.
    pub users: Vec<(u32, CallCounts)>,
    /// By the caller's IP address.
    pub machines: Vec<(String, CallCounts)>,
    /// By the directory that a call is made in. A move counts for both of its directories.
    pub directories: Vec<(DirId, CallCounts)>,
}

/// A number of calls.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallCounts {
    /// Reads and writes.
    pub calls: u64,
    /// The writes among them.
    pub writes: u64,
}

impl std::ops::AddAssign for CallCounts {
    fn add_assign(&mut self, more: CallCounts) {
        self.calls += more.calls;
        self.writes += more.writes;
    }
}

/// Asks a replica of a directory's shard for the directories from the root down to it, both included.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetAncestors {
    /// The directory.
    pub dir: DirId,
    /// A time that the caller has seen.
    pub time: Time,
}
call!(GetAncestors => Result<Vec<DirId>, FsError>);
