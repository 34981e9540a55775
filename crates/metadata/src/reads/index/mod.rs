//! The flat index: busy directories, with every answer encoded already. A hit decodes no row and encodes no entry.
//!
//! # Why it is never stale
//!
//! The index stands in for rows, and for nothing else. A read is confirmed, waits for intents and has its path checked by the
//! same rules as any other, under the shard's lock. Only then does it look here.
//!
//! Each replica's index is part of its [`Machine`], and ends with it. A directory enters under the shard's lock, in the step that
//! reads its rows. It leaves when one of them is written, in `watched`, before that lock is released. Debug builds also
//! compare each hit with the rules, in `check`.
//!
//! `flat` is one directory, `filler` chooses which are kept, and `hint` prefetches them. See journal/flat-index.md.

mod check;
mod filler;
mod flat;
mod hint;
mod watched;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::RwLock;
use tidewater_protocol::{DirId, HashMap, Role, RpcError, ShardId, Timed};

use super::rules::Read;
use crate::machine::{Group, Machine};
use crate::node::Node;
pub use filler::IndexFiller;
use flat::FlatDirectory;
pub use flat::Indexed;
pub use hint::Hint;

/// Each shard counts the misses of this many directories. So a directory is filled only if it misses twice before many others
/// have, which one in the long tail of a large tree seldom does.
const MISS_COUNTERS: usize = 64;

/// A directory that could not be filled is asked for again after this many misses. A guess.
const MISSES_PER_REQUEST: u32 = 64;

/// The index of one replica.
pub struct ShardIndex {
    /// Readers share the shard's lock, and so need this one to add a directory.
    directories: RwLock<HashMap<DirId, Arc<FlatDirectory>>>,
    /// Each is a fingerprint of a directory, plus its misses modulo [`MISSES_PER_REQUEST`].
    misses: Box<[AtomicU32; MISS_COUNTERS]>,
}

/// The encoded value of an answer.
pub struct Hit {
    directory: Arc<FlatDirectory>,
    range: Range<usize>,
}

impl Hit {
    pub fn bytes(&self) -> &[u8] {
        self.directory.bytes(self.range.clone())
    }
}

impl Default for ShardIndex {
    fn default() -> ShardIndex {
        let misses = Box::new([const { AtomicU32::new(0) }; MISS_COUNTERS]);
        ShardIndex { directories: RwLock::default(), misses }
    }
}

impl ShardIndex {
    /// Counts a miss, and says whether it is the one that is `needed` to ask for the directory. Threads that race only lose counts.
    fn handle_miss(&self, dir: DirId, needed: u32) -> bool {
        let (counter, fingerprint) = self.counter_of(dir);
        let old = counter.load(Relaxed);
        let is_known = old - old % MISSES_PER_REQUEST == fingerprint;
        let misses = if is_known { old.wrapping_add(1) % MISSES_PER_REQUEST } else { 1 };
        counter.store(fingerprint + misses, Relaxed);
        misses == needed
    }

    fn counter_of(&self, dir: DirId) -> (&AtomicU32, u32) {
        let hash = (dir.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32;
        let place = (hash / (u32::MAX / MISS_COUNTERS as u32 + 1)) as usize;
        (&self.misses[place], hash.wrapping_mul(MISSES_PER_REQUEST))
    }

    fn insert(&self, dir: DirId, flat: FlatDirectory) {
        self.counter_of(dir).0.store(0, Relaxed);
        self.directories.write().insert(dir, Arc::new(flat));
    }

    /// Drops the directories that have had no hit since the last sweep.
    fn sweep(&self) {
        let unused: Vec<_> = self.directories.write().extract_if(|_, it| !it.take_use()).collect();
        // Only now, since readers miss while the table is locked.
        drop(unused);
    }
}

impl<Q: Indexed> Read<Q> {
    /// The answer that [`Read::step`] would give now, if the index has it. It waits for no lock.
    pub fn step_by_index(
        &mut self,
        node: &Node,
        role: &Role,
        query: &Q,
    ) -> Result<Option<Timed<Hit>>, RpcError> {
        // What a user may see of the past takes further checks.
        if !self.is_prepared || query.is_of_the_past() {
            return Ok(None);
        }
        let (dir, id, reading) = (query.scope().dir.id, self.shard, &mut self.reading);
        let hit = node.host.try_read(id.into(), |machine: &Machine, state, now| {
            let shard = ShardId::machine(machine);
            let cleared = reading.cleared(query, shard, now)?;
            let Some(directory) = machine.index.directories.try_read()?.get(&dir).cloned() else {
                if machine.index.handle_miss(dir, node.index_filler.misses_needed()) {
                    node.index_filler.request(dir);
                }
                return None;
            };
            let range = directory.answer(query, role, cleared.read_at)?;
            let hit = Timed { time: cleared.time, value: Hit { directory, range } };
            if cfg!(debug_assertions) {
                check::against_the_rules(&hit, role, query, state, |state| {
                    reading.poll(query, shard, state, now)
                });
            }
            Some(hit)
        });
        Ok(hit?.flatten())
    }
}

#[test]
fn a_directory_is_asked_for_at_its_second_miss_and_seldom_after_that() {
    let index = ShardIndex::default();
    assert!(!(1..100_000).any(|id| index.handle_miss(DirId(id), 2)));
    let asked = Vec::from_iter((1..=140).filter(|_| index.handle_miss(DirId(1 << 40), 2)));
    assert_eq!(asked, [2, 66, 130]);
}
