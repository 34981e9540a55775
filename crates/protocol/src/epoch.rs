//! The count of how often the primary region has changed.
//!
//! A region that was the primary may come back and go on counting terms, versions and ids from where it stopped.
//! So the epoch is in the top bits of each of those. Nothing of an earlier epoch then equals or outranks anything of
//! a later one. In a term those bits count only the changes that gave up writes, so that a planned one is no term jump.

use serde::{Deserialize, Serialize};

use crate::{ClusterMap, Date};

/// Ten bits allow 1,023 changes, and leave a term room for any wall clock in microseconds.
const BITS: u32 = 10;

/// How often the cluster's primary region has changed.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PrimaryEpoch(pub u16);

impl PrimaryEpoch {
    /// The last that a cluster can have.
    pub const MAX: PrimaryEpoch = PrimaryEpoch((1 << BITS) - 1);

    /// The epoch of a Raft term, a coordinator's leadership or a map's version, and the rest of that number.
    pub fn split(number: u64) -> (PrimaryEpoch, u64) {
        (PrimaryEpoch((number >> (u64::BITS - BITS)) as u16), number & u64::MAX >> BITS)
    }

    /// The inverse of [`PrimaryEpoch::split`].
    pub fn join(self, rest: u64) -> u64 {
        u64::from(self.0) << (u64::BITS - BITS) | rest
    }

    /// The term that voters of this epoch jump to when their wall clock shows `wall`.
    ///
    /// A map's version rounds a term down, so an epoch's terms begin at a number that this leaves alone.
    pub fn term_at(self, wall: Date) -> u64 {
        let first = self.join(0).next_multiple_of(ClusterMap::ORDINALS);
        first + u64::try_from(wall.0 / 1000).unwrap_or(0)
    }

    /// The id that this epoch makes from a counter, whose values other epochs may also have reached.
    pub fn id(self, count: u32) -> u32 {
        assert!(count <= u32::MAX >> BITS, "an epoch has no more ids");
        u32::from(self.0) << (u32::BITS - BITS) | count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn epoch_zero_leaves_terms_and_ids_as_the_first_release_made_them() {
        let zero = PrimaryEpoch::default();
        assert_eq!(zero.term_at(Date(1_800_000_000_123_456_789)), 1_800_000_000_123_456);
        assert_eq!((zero.term_at(Date(-1000)), zero.id(100_007), zero.join(5)), (0, 100_007, 5));
    }

    #[test]
    fn no_wall_clock_takes_a_term_or_a_maps_version_out_of_its_epoch() {
        let map = ClusterMap { version: 1, ..tidewater_formats::example() };
        for epoch in (0..=PrimaryEpoch::MAX.0).map(PrimaryEpoch) {
            for wall in [i64::MIN, 0, 1_800_000_000_000_000_000, i64::MAX] {
                let term = epoch.term_at(Date(wall));
                // Term jumps and elections go on from there: a billion jumps are far more than a cluster sees.
                for number in [term, map.version_in(term), term + (1 << 50)] {
                    assert_eq!(PrimaryEpoch::split(number).0, epoch);
                }
            }
            assert!(epoch.0 == 0 || PrimaryEpoch(epoch.0 - 1).id(u32::MAX >> BITS) < epoch.id(0));
        }
    }
}
