//! What a node keeps in memory of all its machines' stored keys: the fronts of runs, and single rows.
//!
//! Each kind has its own room. While there is room to spare, reading one row brings in its whole run.
//! But a wide run is a costly way to hold one hot row, so once the room for runs has filled, only a
//! scan brings a run in, or keeps it there.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use foldhash::fast::FixedState;
use quick_cache::sync::DefaultLifecycle;
use quick_cache::{OptionsBuilder, Weighter};
use smallvec::SmallVec;

use crate::front::Front;
use crate::rows::Rows;
use crate::run::Head;

/// How much of a run is read at a time: a page of a listing. A flush copies all of each segment that it changes.
const SEGMENT_BYTES: usize = 192 << 10;

/// The rest of a run that is larger is read from the store each time. A guess, which is some 70,000 entries.
const MAX_FRONT_BYTES: usize = 8 << 20;

/// What a run costs beyond its own bytes: its slot, half a slot to remember one that was evicted,
/// their places in the hash table, and the count of references to its bytes.
const RUN_OVERHEAD_BYTES: usize = 352;

/// A guess, by which the cache sizes its memory of what it has evicted.
const TYPICAL_RUN_BYTES: u64 = 4096;

/// The cache is divided into this many parts, each with its own lock.
pub const PARTS: usize = 64;

/// Most keys fit inside, and then comparing them follows no pointer.
pub type Key = SmallVec<[u8; 32]>;

/// Whose keys these are. A state that a snapshot replaces gets a new one.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Owner(pub u64);

/// The cache that the [`Overlay`](crate::Overlay)s of one node share.
pub struct Cache {
    pub(crate) runs: Runs,
    pub(crate) rows: Rows,
    owners: AtomicU64,
    /// Whether the room for runs has ever been nearly full. It stays set, since finding out anew
    /// would take the lock of every part.
    has_filled: AtomicBool,
}

type Runs = quick_cache::sync::Cache<(Owner, Head), Arc<Front>, BySize, FixedState>;

impl Cache {
    /// An empty cache that grows to `bytes`.
    pub fn new(bytes: u64) -> Cache {
        let (runs, rows) = (runs(bytes / 3), Rows::new(bytes / 3 * 2));
        Cache { runs, rows, owners: AtomicU64::new(0), has_filled: AtomicBool::new(bytes == 0) }
    }

    pub(crate) fn new_owner(&self) -> Owner {
        Owner(self.owners.fetch_add(1, Relaxed))
    }

    /// Whether a run can be brought in without pushing another out.
    pub(crate) fn has_spare_room(&self) -> bool {
        !self.has_filled.load(Relaxed)
    }

    /// Must follow the growth of runs now and then. It takes the lock of every part.
    pub(crate) fn measure_room(&self) {
        if self.has_spare_room() && self.runs.weight() >= self.runs.capacity() / 4 * 3 {
            self.has_filled.store(true, Relaxed);
        }
    }

    pub(crate) fn segment_bytes(&self) -> usize {
        SEGMENT_BYTES.min(self.max_front_bytes())
    }

    /// A front of this size is not extended. One that has been, and has then grown, still fits in its part of the cache.
    pub(crate) fn max_front_bytes(&self) -> usize {
        MAX_FRONT_BYTES.min(self.runs.shard_capacity() as usize / 3)
    }
}

fn runs(bytes: u64) -> Runs {
    let mut options = OptionsBuilder::new();
    options.shards(PARTS).weight_capacity(bytes);
    let options = options.estimated_items_capacity((bytes / TYPICAL_RUN_BYTES) as usize).build();
    let options = options.expect("both capacities are set");
    Runs::with_options(options, BySize, FixedState::default(), DefaultLifecycle::default())
}

#[derive(Clone)]
pub struct BySize;

impl Weighter<(Owner, Head), Arc<Front>> for BySize {
    fn weight(&self, _: &(Owner, Head), front: &Arc<Front>) -> u64 {
        (RUN_OVERHEAD_BYTES + front.size_bytes()) as u64
    }
}
