//! Writing a replica's state to the store, and cutting its log behind that.
//!
//! Entries are applied in memory. A *flush* syncs the changes since the last one, together with a
//! checkpoint that says how far they go. Until then the log is the only durable copy of them, so it
//! is never cut beyond the last flush. Nor is it cut beyond the last that has [settled](tidewater_kv::Writes), or
//! one bad bit in each voter's store would lose all that was flushed after it.

use std::collections::VecDeque;

use tidewater_kv::{Changes, KvError};

use super::{Context, Replica};
use crate::Machine;
use crate::group::Contents;
use crate::layout::{Checkpoint, FOUNDING};

/// How far the state has come on its way to the store.
pub struct Flushes {
    /// The applied index as last given to the store, and as last synced.
    given_index: u64,
    synced_index: u64,
    /// The last that has settled, and each later one with the number of its write. Each of those has a
    /// checkpoint in the store's memtable, which bounds them.
    settled_index: u64,
    unsettled: VecDeque<(u64, u64)>,
}

impl Flushes {
    /// For a state that the store has whole, as of `index`, since `write` or earlier.
    pub fn at(index: u64, write: u64) -> Flushes {
        let unsettled = [(write, index)].into();
        Flushes { given_index: index, synced_index: index, settled_index: 0, unsettled }
    }
}

impl<M: Machine> Replica<M> {
    pub fn needs_flush(&self) -> bool {
        self.flushes.given_index < self.applied_index() || self.awaits_install()
    }

    /// What the next flush writes for this group. The checkpoint that installs a snapshot goes this
    /// way too, with no changes, so that the store gets a group's checkpoints in order.
    pub fn take_flush(&mut self, cx: &mut Context<M>) -> Option<(Checkpoint, Option<Changes>)> {
        if let Some(checkpoint) = self.begin_install(cx) {
            return Some((checkpoint, None));
        }
        let mut contents = self.shown.contents.write();
        let Contents { state, applied, .. } = contents.as_mut()?;
        self.flushes.given_index = applied.position.index;
        let checkpoint = Checkpoint { applied: applied.clone(), generation: self.state.generation };
        Some((checkpoint, Some(state.begin_flush())))
    }

    pub fn handle_flushed(&mut self, cx: &mut Context<M>) -> Result<(), KvError> {
        if self.is_installing() {
            return self.end_install(cx);
        }
        if let Some(contents) = &mut *self.shown.contents.write() {
            contents.state.end_flush();
        }
        self.flushes.synced_index = self.flushes.given_index;
        self.flushes.unsettled.push_back((cx.writes.last, self.flushes.synced_index));
        self.trim_log(cx);
        Ok(())
    }

    /// How far the store has synced the state.
    pub fn flushed_index(&self) -> u64 {
        self.flushes.synced_index
    }

    /// Whether only the store's journal has a part of the state. So it is after a snapshot, or a salvage.
    pub fn is_only_in_journal(&mut self, cx: &Context<M>) -> bool {
        self.settled_index(cx).max(FOUNDING.index) < self.tail().cut().index
    }

    /// How far the state has settled. The log is never cut beyond this.
    pub(super) fn settled_index(&mut self, cx: &Context<M>) -> u64 {
        let Flushes { settled_index, unsettled, .. } = &mut self.flushes;
        let count = unsettled.partition_point(|&(write, _)| write <= cx.writes.settled);
        *settled_index = unsettled.drain(..count).next_back().map_or(*settled_index, |it| it.1);
        *settled_index
    }
}
