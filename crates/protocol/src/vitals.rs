//! What a node counts and measures about itself, for those who watch it. Nothing is decided by it.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::codec::Added;
use crate::registry::DiskReport;
use crate::{Date, call};

/// Asks a node of either kind for its counts, which all start at zero with its process.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vitals;
call!(Vitals => NodeVitals);

/// The reply to [`Vitals`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeVitals {
    /// How long it has been serving.
    pub uptime: Duration,
    /// The calls that it has answered, by the number of their method.
    pub calls: BTreeMap<u8, Tally>,
    /// Its machine's wall clock.
    pub wall_clock: Date,
    /// The cluster's date at the same moment, unless it has yet to reach the cluster.
    pub clock: Option<Date>,
    /// The credentials that it has been shown and that expire soonest: when, and for which role.
    pub expiries: Vec<(Date, String)>,
    /// What only its kind of node has.
    pub duties: RoleStats,
}

/// The part of [`NodeVitals`] that depends on the kind of node.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum RoleStats {
    /// Those of a metadata node.
    Meta {
        /// How many reads of each shard it has been asked for.
        reads: Vec<u64>,
        /// What has become of the calls that came as datagrams.
        #[serde(default, with = "Added::<2000>")]
        port: PortCounts,
    },
    /// Those of a storage node.
    Storage {
        /// Those of its disks that work.
        disks: Vec<DiskReport>,
        /// How often the scrub or a reader has found a block with wrong bytes.
        damaged_blocks: u64,
        /// What its maintenance worker has done about that, and about lost disks.
        mending: Mending,
    },
}

/// A metadata node's counts of its read port.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PortCounts {
    /// How often its threads have looked for work.
    pub rounds: u64,
    /// The clients' calls that they answered themselves.
    pub answered: u64,
    /// Those that had to wait, and were left to an ordinary handler.
    pub handed_over: u64,
    /// Those that waited too long at an overloaded node, and whose callers were told when to come back.
    pub deferred: u64,
    /// The packets that were garbled or replayed, or had no good ticket.
    pub rejected_packets: u64,
    /// The writes that came as datagrams.
    pub writes: u64,
}

impl PortCounts {
    /// The counts of both.
    pub fn plus(self, other: PortCounts) -> PortCounts {
        PortCounts {
            rounds: self.rounds + other.rounds,
            answered: self.answered + other.answered,
            handed_over: self.handed_over + other.handed_over,
            deferred: self.deferred + other.deferred,
            rejected_packets: self.rejected_packets + other.rejected_packets,
            writes: self.writes + other.writes,
        }
    }
}

/// A storage node's counts of repair.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mending {
    /// How many blocks were written again, or for a disk that takes another's place.
    pub restored_blocks: u64,
    /// Their size.
    pub restored_bytes: u64,
    /// How often a block of a saved file could be had neither in this region nor from another.
    pub failed_repairs: u64,
}

/// The answered calls of one method.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// How many waited for at most each of [`Tally::BOUNDS_US`] and longer than the one before.
    /// The last waited longer than all of those.
    pub waits: [u64; Tally::BOUNDS_US.len() + 1],
    /// All their waits together.
    pub waited_us: u64,
    /// How many of them ended in a [`RpcError`](crate::RpcError).
    pub failures: u64,
    /// How many of those were turned away because the node was overloaded.
    pub busy: u64,
}

impl Tally {
    /// Each bound that Tidewater sets on a wait is among these. They are closest where the
    /// round trips between regions lie.
    pub const BOUNDS_US: [u64; 18] = [
        100, 200, 500, 1_000, 2_000, 5_000, 10_000, 20_000, 50_000, 75_000, 100_000, 150_000,
        200_000, 300_000, 500_000, 1_000_000, 2_000_000, 5_000_000,
    ];

    /// Counts a call that waited so long.
    pub fn count(&mut self, wait_us: u64) {
        self.waits[Tally::BOUNDS_US.partition_point(|&bound| bound < wait_us)] += 1;
        self.waited_us += wait_us;
    }

    /// How many calls there were.
    pub fn calls(&self) -> u64 {
        self.waits.iter().copied().fold(0, u64::saturating_add)
    }

    /// The calls of both.
    pub fn plus(&self, other: &Tally) -> Tally {
        self.combine(other, u64::saturating_add)
    }

    /// The calls that were answered after `earlier` was counted.
    pub fn since(&self, earlier: &Tally) -> Tally {
        self.combine(earlier, u64::saturating_sub)
    }

    fn combine(&self, other: &Tally, by: fn(u64, u64) -> u64) -> Tally {
        Tally {
            waits: std::array::from_fn(|index| by(self.waits[index], other.waits[index])),
            waited_us: by(self.waited_us, other.waited_us),
            failures: by(self.failures, other.failures),
            busy: by(self.busy, other.busy),
        }
    }
}
