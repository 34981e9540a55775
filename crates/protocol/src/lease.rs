//! Leases: exclusive locks on files, and claims on free names.
//!
//! Each is a row in one shard, and lasts while its holder renews it. No clock is needed for safety: a
//! save that relies on a lease is checked against the row in the same step, so a holder that has been
//! replaced is refused (it is *fenced*), however long it slept.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{DirId, File, Inode, LeaseId, Name, ShardCount, ShardId, Time};

/// Others may take a lease that has not been renewed for this long. Until one does, its holder keeps
/// it. A guess: long enough to sit out a failover many times over, short enough to wait for.
pub const TERM: Duration = Duration::from_secs(30);

/// A claim is renewed this often. One that is renewed while another client waits for the name is taken
/// for a lock file, and its file is listed, empty. It is ten times the bound on a whole publish.
pub const LIST_CLAIM_AFTER: Duration = Duration::from_secs(1);

/// The most leases that one user has on one shard, which keeps them in memory. It leaves room for a
/// claim by each of 40,000 machines in one directory.
pub const MAX_LEASES_OF_A_USER: usize = 1 << 16;

/// A user who has this many leases on the shards of one node gets no more on a shard that has more than
/// its share of them. Each takes up to 1.3 kB, so that is at most about 330 MB.
pub const MAX_LEASES_ON_A_NODE: usize = 1 << 17;

/// What a lease is on.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Leased {
    /// A file, in all its versions: an advisory lock.
    File(Inode),
    /// A name that is free: a claim, as `O_EXCL` needs. It ends when the name gets an entry.
    Name(DirId, Name),
}

impl Leased {
    /// The shard that keeps the lease.
    pub fn shard(&self, shards: ShardCount) -> ShardId {
        match self {
            Leased::File(inode) => inode.home(),
            Leased::Name(dir, _) => shards.of(*dir),
        }
    }
}

/// A lease, as its holder names it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    /// What it is on.
    pub on: Leased,
    /// The holder's secret.
    pub id: LeaseId,
}

/// A lease, as its shard keeps it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// The holder's secret.
    pub id: LeaseId,
    /// The user who took it.
    pub uid: u32,
    /// When it was granted.
    pub since: Time,
    /// When it was granted or last renewed.
    pub renewed: Time,
    /// For a claim, the empty file that its holder's first save follows.
    pub unlisted: Option<Box<File>>,
}

impl Grant {
    /// Whether it keeps others out at `now`.
    pub fn excludes_at(&self, now: Time) -> bool {
        now.since(self.renewed) < TERM
    }
}
