//! Writing a replica's state to the store, and cutting its log behind that.
//!
//! Entries are applied in memory. A *flush* syncs the changes since the last one, together with a
//! checkpoint that says how far they go. Until then the log is the only durable copy of them, so it
//! is never cut beyond the last flush.

use tidewater_store::{Changes, Fault};

use super::{Context, Replica};
use crate::Machine;
use crate::group::Contents;
use crate::layout::Checkpoint;

/// How far the state has come on its way to the store.
pub struct Flushes {
    /// The applied index as last given to the store, and as last synced.
    given_index: u64,
    synced_index: u64,
}

impl Flushes {
    /// For a state that the store has whole, as of `index`.
    pub fn at(index: u64) -> Flushes {
        Flushes { given_index: index, synced_index: index }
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

    pub fn handle_flushed(&mut self, cx: &mut Context<M>) -> Result<(), Fault> {
        if self.is_installing() {
            return self.end_install(cx);
        }
        if let Some(contents) = &mut *self.shown.contents.write() {
            contents.state.end_flush();
        }
        self.flushes.synced_index = self.flushes.given_index;
        self.trim_log(cx);
        Ok(())
    }

    /// How far the store has synced the state. The log is never cut beyond this.
    pub(super) fn flushed_index(&self) -> u64 {
        self.flushes.synced_index
    }
}
