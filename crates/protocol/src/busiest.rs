//! Who makes the most calls and moves the most bytes, for `tidewater top`.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{DirId, FsError, Time, call};

/// Asks a metadata node who has made the most reads and writes of the tree through it lately, and a storage node who has
/// moved the most bytes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetBusiest;
call!(GetBusiest => Busiest);

/// A count is never too high. It is too low by at most a 250th of all, and exact unless hundreds take part.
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

/// A number of calls, or of bytes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallCounts {
    /// Reads and writes.
    pub calls: u64,
    /// The writes among them.
    pub writes: u64,
    /// What a storage node has sent to clients.
    pub read_bytes: u64,
    /// What it has had from them.
    pub written_bytes: u64,
}

impl CallCounts {
    /// One read of the tree.
    pub const READ: CallCounts =
        CallCounts { calls: 1, writes: 0, read_bytes: 0, written_bytes: 0 };

    /// Moving this much takes servers about as long as a call does. A guess.
    pub const BYTES_PER_CALL: u64 = 32 << 10;

    /// What callers are ranked by, in bytes.
    pub fn weight(&self) -> u64 {
        self.calls * CallCounts::BYTES_PER_CALL + self.read_bytes + self.written_bytes
    }
}

impl std::ops::AddAssign for CallCounts {
    fn add_assign(&mut self, more: CallCounts) {
        self.calls += more.calls;
        self.writes += more.writes;
        self.read_bytes += more.read_bytes;
        self.written_bytes += more.written_bytes;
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
