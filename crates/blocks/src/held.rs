//! Erased blocks that are kept where they lie, because the device has no room for [a kept copy](crate::kept).
//!
//! Such a block is no longer listed, and is removed when its time is up. Nothing of this is stored, since that would take room
//! too. After a restart it is an ordinary block that no file has, which the scrub has erased, and so kept, once more.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_protocol::block::BlockId;

use crate::space::Space;
use crate::store::cost_bytes;

/// Whoever holds or releases a block has that block's lock.
#[derive(Default)]
pub(crate) struct Held(Mutex<State>);

#[derive(Default)]
struct State {
    /// The sum of all ticks.
    uptime: Duration,
    /// The uptime at which each block's time is up.
    until: BTreeMap<BlockId, Duration>,
}

impl Held {
    /// Counts a block that is in the store as kept, for that much uptime. One that is held already keeps its time.
    pub fn hold(&self, block: BlockId, time: Duration, space: &Space) {
        let State { uptime, until } = &mut *self.0.lock();
        until.entry(block).or_insert_with(|| {
            space.give_back(block);
            space.count_kept(cost_bytes(block));
            uptime.saturating_add(time)
        });
    }

    /// Makes a block an ordinary one again, if it is held: it is wanted after all, or is about to be removed.
    pub fn release(&self, block: BlockId, space: &Space) {
        if self.0.lock().until.remove(&block).is_some() {
            space.count(block);
            space.release_kept(cost_bytes(block));
        }
    }

    pub fn contains(&self, block: BlockId) -> bool {
        self.0.lock().until.contains_key(&block)
    }

    pub fn is_due(&self, block: BlockId) -> bool {
        let state = self.0.lock();
        state.until.get(&block).is_some_and(|&until| until <= state.uptime)
    }

    /// Adds a `period` to the uptime, and returns the blocks whose time is up.
    pub fn tick(&self, period: Duration) -> Vec<BlockId> {
        let State { uptime, until } = &mut *self.0.lock();
        *uptime += period;
        until.iter().filter(|(_, until)| *until <= uptime).map(|(&block, _)| block).collect()
    }
}
