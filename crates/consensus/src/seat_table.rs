//! What every write and every greeting asks about a node's replicas, where it can be read without a lock.
//!
//! [`Seats`] has the same facts for those who wait for a change. Here each group takes ten bytes, so a look at all of
//! them touches some forty cache lines, and no replica.

use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};

use tidewater_protocol::{GroupId, NodeId};

use crate::Seats;

/// In place of a leader's id, which has 32 bits.
const NO_LEADER: u64 = u64::MAX;

/// Only the driver writes to it.
pub struct SeatTable {
    /// All by the group's number.
    leaders: Box<[AtomicU64]>,
    admits_readers: Box<[AtomicBool]>,
    has_diverged: Box<[AtomicBool]>,
    term_jump: AtomicU64,
}

impl SeatTable {
    pub fn new(groups: usize) -> SeatTable {
        let flags = || (0..groups).map(|_| AtomicBool::new(false)).collect();
        SeatTable {
            leaders: (0..groups).map(|_| AtomicU64::new(NO_LEADER)).collect(),
            admits_readers: flags(),
            has_diverged: flags(),
            term_jump: AtomicU64::new(0),
        }
    }

    /// Follows a change of `group` in `seats`. It must come before those who wait for that are woken.
    pub fn follow(&self, group: GroupId, seats: &Seats) {
        let leader = seats.get(&group).and_then(|seat| seat.leader);
        let leader = leader.map_or(NO_LEADER, |node| node.0.into());
        let term_jump = seats.values().map(|seat| seat.term_jump).max();
        self.term_jump.store(term_jump.unwrap_or_default(), Release);
        self.leaders[group.number() as usize].store(leader, Release);
    }

    pub fn set_standing(&self, group: GroupId, admits_readers: bool, has_diverged: bool) {
        // These seldom change, and a store would take their line from every reader's cache.
        for (flags, value) in
            [(&self.admits_readers, admits_readers), (&self.has_diverged, has_diverged)]
        {
            if is_set(flags, group) != value {
                flags[group.number() as usize].store(value, Release);
            }
        }
    }

    pub fn leader(&self, group: GroupId) -> Option<NodeId> {
        self.leaders.get(group.number() as usize)?.load(Acquire).try_into().ok().map(NodeId)
    }

    pub fn admits_readers(&self, group: GroupId) -> bool {
        is_set(&self.admits_readers, group)
    }

    pub fn has_diverged(&self, group: GroupId) -> bool {
        is_set(&self.has_diverged, group)
    }

    /// The highest of any seat.
    pub fn term_jump(&self) -> u64 {
        self.term_jump.load(Acquire)
    }
}

fn is_set(flags: &[AtomicBool], group: GroupId) -> bool {
    flags.get(group.number() as usize).is_some_and(|flag| flag.load(Acquire))
}
