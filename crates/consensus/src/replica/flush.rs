//! Writing a replica's state to the store, and cutting its log behind that.
//!
//! Entries are applied in memory. A *flush* syncs the changes since the last one, together with a
//! checkpoint that says how far they go. Until then the log is the only durable copy of them, so it
//! is never cut beyond the last flush. Nor is it cut beyond the last that has [settled](tidewater_kv::Writes), or
//! one bad bit in each voter's store would lose all that was flushed after it.
//!
//! The driver never waits for a group's lock here, since whoever has that may be waiting for a core. A group that is
//! locked is *overdue*: its flush begins as soon as a batch has let go of it, and goes with the next.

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
    is_overdue: bool,
    /// The flush of a group that was overdue.
    begun: Option<Box<(Checkpoint, Changes)>>,
}

impl Flushes {
    /// For a state that the store has whole, as of `index`, since `write` or earlier.
    pub fn at(index: u64, write: u64) -> Flushes {
        let unsettled = [(write, index)].into();
        let (settled_index, is_overdue, begun) = Default::default();
        Flushes {
            given_index: index,
            synced_index: index,
            settled_index,
            unsettled,
            is_overdue,
            begun,
        }
    }
}

impl<M: Machine> Replica<M> {
    pub fn needs_flush(&self) -> bool {
        self.flushes.given_index < self.applied_index()
            || self.flushes.begun.is_some()
            || self.awaits_install()
    }

    pub fn is_flush_overdue(&self) -> bool {
        self.flushes.is_overdue
    }

    /// What the next flush writes for this group. The checkpoint that installs a snapshot goes this
    /// way too, with no changes, so that the store gets a group's checkpoints in order.
    pub fn take_flush(&mut self, cx: &mut Context<M>) -> Option<(Checkpoint, Option<Changes>)> {
        if let Some(checkpoint) = self.begin_install(cx) {
            self.flushes.is_overdue = false;
            return Some((checkpoint, None));
        }
        let begun = self.flushes.begun.take().map(|it| *it);
        begun
            .or_else(|| self.begin_flush())
            .map(|(checkpoint, changes)| (checkpoint, Some(changes)))
    }

    /// A batch has ended. No flush of an overdue group is under way, since the last one passed over it.
    pub(super) fn begin_overdue_flush(&mut self) {
        if self.flushes.is_overdue {
            self.flushes.begun = self.begin_flush().map(Box::new);
        }
    }

    fn begin_flush(&mut self) -> Option<(Checkpoint, Changes)> {
        let mut contents = self.shown.contents.try_write();
        self.flushes.is_overdue = contents.is_none();
        let Contents { state, applied, .. } = contents.as_deref_mut()?.as_mut()?;
        self.flushes.given_index = applied.position.index;
        let checkpoint = Checkpoint { applied: applied.clone(), generation: self.state.generation };
        state.end_flush();
        Some((checkpoint, state.begin_flush(applied.time.0)))
    }

    pub fn handle_flushed(&mut self, cx: &mut Context<M>) -> Result<(), KvError> {
        if self.is_installing() {
            return self.end_install(cx);
        }
        // Otherwise the changes stay in memory until the next flush, which does no harm.
        if let Some(Some(contents)) = self.shown.contents.try_write().as_deref_mut() {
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
