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

    /// Cuts the entries that every member has, and the excess of those kept for one that is away.
    /// A follower that is in touch and catching up by the log is never cut off from it.
    fn trim_log(&mut self, cx: &Context<M>) {
        let (flushed, limits) = (self.flushes.synced_index, cx.limits);
        let needless = self.everywhere.min(flushed).saturating_sub(limits.min_log_entries);
        let excess = flushed.saturating_sub(limits.max_log_entries).min(self.replicated_index(cx));
        let index = needless.max(excess);
        // A cut costs a write, so it waits until it is worth one.
        if index > self.tail().cut().index + limits.min_log_entries / 4 {
            self.cut_log(index);
        }
    }

    /// Cuts the log, but only behind a synced state, and not past a snapshot that is being sent.
    pub fn cut_log(&mut self, index: u64) {
        let sent = self.uploads.values().map(|upload| upload.index());
        let done = self.flushes.synced_index.min(self.done_index());
        let index = sent.fold(index.min(done), Ord::min);
        if index > self.tail().cut().index {
            self.raft.mut_store().cut_to(index);
            self.durability.is_record_stale = true;
        }
    }
}
