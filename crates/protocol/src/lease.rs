//! Leases: locks on files, and claims on free names.
//!
//! Each is a row in one shard, and lasts while its holder renews it. No clock is needed for safety: a
//! save that relies on a lease is checked against the row in the same step, so a holder that has been
//! replaced is refused (it is *fenced*), however long it slept.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{DirId, File, Inode, LeaseId, Name, ShardCount, ShardId, Time, call};

/// Others may take a lease that has not been renewed for this long. Until one does, its holder keeps
/// it. A guess: long enough to sit out a failover many times over, short enough to wait for.
pub const TERM: Duration = Duration::from_secs(30);

/// A claim is renewed this often. One that is renewed while another client waits for the name is taken
/// for a lock file, and its file is listed, empty. It is ten times the bound on a whole publish.
pub const LIST_CLAIM_AFTER: Duration = Duration::from_secs(1);

/// The longest that a truncation keeps other saves waiting. It needs a few round trips, and if it takes longer it is
/// only tried again. A guess, well within a waiting writer's timeout.
pub const MAX_PAUSE: Duration = Duration::from_secs(10);

/// The most leases that one user has on one shard, which keeps them in memory. It leaves room for a
/// claim by each of 40,000 machines in one directory.
pub const MAX_LEASES_OF_A_USER: usize = 1 << 16;

/// A user who has this many leases on the shards of one node gets no more on a shard that has more than
/// its share of them. Each takes up to 1.3 kB, so that is at most about 330 MB.
pub const MAX_LEASES_ON_A_NODE: usize = 1 << 17;

/// Whose leases those of a `read-only` credential of the user `uid` count among. They have a share of their own, so that
/// they cannot use up what the same user's writers need. Systems keep their users below 2^31.
pub fn read_only_account(uid: u32) -> u32 {
    uid | 1 << 31
}

/// The most ranges that one lease lists. A guess: SQLite needs three.
pub const MAX_RANGES: usize = 16;

/// What a lease is on.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Leased {
    /// A file, in all its versions: its advisory exclusive lock.
    File(Inode),
    /// A name that is free: a claim, as `O_EXCL` needs. It ends when the name gets an entry, and until
    /// then keeps its directory from being removed.
    /// Or a name that has a file: a [pause](crate::write::Op::Pause), whose grant has no unlisted file.
    Name(DirId, Name),
    /// One holder's advisory shared lock on a file. It ends with its term, since nobody takes its place.
    Share(Inode, LeaseId),
}

impl Leased {
    /// The shard that keeps the lease.
    pub fn shard(&self, shards: ShardCount) -> ShardId {
        match self {
            Leased::File(inode) | Leased::Share(inode, _) => inode.home(),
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
    /// For a lock, the bytes that it covers.
    pub ranges: Ranges,
    /// For a lock, the [`LockRequest::turn`] that set those.
    pub turn: u64,
    /// For a pause, whether it keeps the file from being replaced.
    #[serde(default, with = "crate::codec::Added::<6503>")]
    pub for_link: Option<crate::codec::Since<1, ()>>,
}

impl Grant {
    /// Whether it keeps others out at `now`.
    pub fn excludes_at(&self, now: Time) -> bool {
        now.since(self.renewed) < TERM
    }
}

/// Takes a lock on a file, or changes the bytes that it covers.
///
/// A file has at most one exclusive lock, whatever its bytes, since a save is of the whole file. A shared
/// lock and the exclusive one conflict only where their bytes overlap.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockRequest {
    /// The file.
    pub inode: Inode,
    /// The holder's secret.
    pub id: LeaseId,
    /// Whether others may hold it too.
    pub is_shared: bool,
    /// All the bytes that it is to cover.
    pub ranges: Ranges,
    /// Zero to take the lock, and then higher for each change, so that one that arrives late does nothing.
    pub turn: u64,
    /// The holder's lock of the other kind, which is not in the way. If that is a shared lock that has been
    /// lost, the answer is [`FsError::Outdated`](crate::FsError::Outdated).
    pub beside: Option<LeaseId>,
    /// Whether it only asks if the lock would be granted.
    pub is_test: bool,
}

impl LockRequest {
    /// Takes the exclusive lock on all of a file.
    pub fn whole(inode: Inode, id: LeaseId) -> LockRequest {
        let ranges = Ranges::new([(0, u64::MAX)]);
        LockRequest { inode, id, is_shared: false, ranges, turn: 0, beside: None, is_test: false }
    }

    /// The lease that it takes or changes.
    pub fn lease(&self) -> Lease {
        let LockRequest { inode, id, .. } = *self;
        Lease {
            on: if self.is_shared { Leased::Share(inode, id) } else { Leased::File(inode) },
            id,
        }
    }
}

/// Asks the caller's own region, while the primary is out of reach, about a file's exclusive lock. The answer is when
/// that was granted and the bytes that it covers, if it was held at the time `at` and the region has not seen it end.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastKnownLock {
    /// The file. Only those who may open it know this.
    pub inode: Inode,
    /// The time of a read in this region.
    pub at: Time,
}
call!(LastKnownLock => Option<(Time, Ranges)>);

/// Stretches of a file, each as its first and last byte.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ranges(Vec<(u64, u64)>);

impl Ranges {
    /// Covers all of `ranges`. If that takes more than [`MAX_RANGES`], it covers the first gaps too.
    pub fn new(ranges: impl IntoIterator<Item = (u64, u64)>) -> Ranges {
        let mut ranges: Vec<_> = ranges.into_iter().collect();
        ranges.sort_unstable();
        ranges.dedup_by(|next, kept| {
            let joins = next.0 <= kept.1.saturating_add(1);
            if joins {
                kept.1 = kept.1.max(next.1);
            }
            joins
        });
        let surplus = ranges.len().saturating_sub(MAX_RANGES);
        if surplus > 0 {
            ranges[surplus].0 = ranges[0].0;
            ranges.drain(..surplus);
        }
        Ranges(ranges)
    }

    /// The stretches.
    pub fn as_slice(&self) -> &[(u64, u64)] {
        &self.0
    }

    /// Whether it covers nothing.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether some byte is in both.
    pub fn overlaps(&self, other: &Ranges) -> bool {
        self.0.iter().any(|own| other.0.iter().any(|it| own.0 <= it.1 && it.0 <= own.1))
    }

    /// Whether it has every byte of `other`.
    pub fn covers(&self, other: &Ranges) -> bool {
        other.0.iter().all(|it| self.0.iter().any(|own| own.0 <= it.0 && it.1 <= own.1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_are_joined_and_bounded_but_lose_no_byte() {
        assert_eq!(Ranges::new([(7, 7), (3, 5), (0, 2), (4, 4)]).as_slice(), [(0, 5), (7, 7)]);
        let scattered = (0..100).map(|n| (2 * n, 2 * n));
        let ranges = Ranges::new(scattered.clone());
        assert_eq!(ranges.as_slice().len(), MAX_RANGES);
        assert!(scattered.into_iter().all(|it| ranges.covers(&Ranges::new([it]))));
    }
}
