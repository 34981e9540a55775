//! How much room a store takes, and how much its disk has left.

use std::ops::RangeInclusive;

use bytes::Bytes;

/// Room is short unless the disk has it for this many more stores. A guess.
const AMPLE_STORES: u64 = 2;

/// A recent look at a store's disk.
#[derive(Debug, Default)]
pub struct Room {
    /// The size of the disk.
    pub size_bytes: u64,
    /// What the disk has left.
    pub free_bytes: u64,
    /// How much of that the store's journal will take before it is begun anew, however little the store holds.
    pub promised_bytes: u64,
    /// What the store's tables take.
    pub held_bytes: u64,
    /// What compactions take beside those until they have ended. It is counted only for a small store.
    pub borrowed_bytes: u64,
    /// The keys and the size of each table, but for the newest few, which each span all keys.
    pub tables: Vec<(RangeInclusive<Bytes>, u64)>,
}

impl Room {
    /// Up to this size a store is compacted whole, which needs room for a second copy. A guess.
    pub const SMALL_STORE_BYTES: u64 = 512 << 20;

    /// Whether the store could not simply be replaced beside itself.
    pub fn is_short(&self) -> bool {
        self.free_bytes / AMPLE_STORES < self.held_bytes
    }

    /// The size of the tables that may hold a key from `from` up to, but not including, `to`.
    pub fn bytes_between(&self, from: &[u8], to: &[u8]) -> u64 {
        let overlapping = self.tables.iter().filter(|(it, _)| it.start() < to && it.end() >= from);
        overlapping.map(|(_, bytes)| bytes).sum()
    }
}
