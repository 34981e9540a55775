//! How much of a group's log is kept for followers that are behind.
//!
//! A follower catches up from the log if that still reaches back to it. Otherwise it pulls a
//! snapshot, and then needs all that was logged meanwhile. If that has been compacted too it must
//! start again, and under steady load it would do so for ever.
//!
//! So voters keep whatever a follower can use, until the node's log is full. The log then loses its
//! oldest entries, whoever needs them, which is what bounds the disk. But it may grow beyond its usual
//! size in proportion to the snapshots that are being sent, so a long transfer is not overtaken.
//! journal/catching-up.md has the reasoning and the measurements.

use tidewater_protocol::NodeId;

use super::replication::Follower;
use super::{Context, Replica};
use crate::Machine;

/// How many bytes of log each byte of a snapshot makes room for. The transfer then stays ahead of any
/// load that leaves it a fifth of the link. Chosen, not tuned.
const LOG_BYTES_PER_SNAPSHOT_BYTE: u64 = 4;

/// No follower gets more entries kept than this, which is half of what the log's index can hold.
const MOST_ENTRIES: u64 = 1 << 25;

/// A follower that is this far behind is catching up, and not merely far away: it is a fifth of a
/// second of the busiest group.
const FAR_BEHIND_ENTRIES: u64 = 10_000;

impl<M: Machine> Replica<M> {
    /// The index after which some follower still needs the log. One that is behind the start of the
    /// log needs a snapshot anyway, so a follower that stays away stops holding anything back.
    pub(super) fn needed_by_followers(&self) -> u64 {
        self.lowest_need(|_| true).min(self.committed_index())
    }

    /// How far the node's log may outgrow its usual size for the sake of this group.
    pub fn extra_log_bytes(&self) -> u64 {
        let sent = self.served_followers().map(|(_, follower)| follower.snapshot_bytes);
        sent.max().unwrap_or(0).saturating_mul(LOG_BYTES_PER_SNAPSHOT_BYTE)
    }

    /// Whether a follower is catching up with more log than another voter is sure to have.
    pub(super) fn is_feeding_a_laggard(&self, cx: &Context<M>) -> bool {
        let recent = FAR_BEHIND_ENTRIES.min(cx.limits.max_log_entries);
        let is_in_touch = |node| cx.links.is_in_touch(node);
        self.uploads.keys().copied().any(is_in_touch)
            || self.lowest_need(is_in_touch) < self.applied_index().saturating_sub(recent)
    }

    /// Cuts the entries that nobody needs, and the excess of those kept for a follower that is away.
    pub(super) fn trim_log(&mut self, cx: &mut Context<M>) {
        let (flushed, limits) = (self.flushed_index(), cx.limits);
        let needed_after = self.kept_after().min(flushed);
        let is_present = |node| cx.links.is_in_touch(node) || self.uploads.contains_key(&node);
        let excess = flushed.saturating_sub(limits.max_log_entries);
        let index = needed_after
            .saturating_sub(limits.min_log_entries)
            .max(excess.min(self.lowest_need(is_present)))
            .max(flushed.saturating_sub(MOST_ENTRIES))
            .min(self.settled_index(cx));
        // A cut costs a write, so it waits until it is worth one.
        if index > self.tail().cut().index + limits.min_log_entries / 4 {
            self.cut_log(cx, index);
        }
    }

    /// Cuts the log up to `index`, as far as no follower needs it.
    pub fn cut_unneeded(&mut self, cx: &mut Context<M>, index: u64) {
        self.cut_log(cx, index.min(self.kept_after()));
    }

    /// Cuts the log, whoever needs it, but only behind a state that has settled. It asks for the rest to.
    pub fn cut_log(&mut self, cx: &mut Context<M>, index: u64) {
        let wanted = index.min(self.flushed_index()).min(self.done_index());
        let index = wanted.min(self.settled_index(cx));
        cx.needs_settling |= wanted > index.max(self.tail().cut().index);
        if index > self.tail().cut().index {
            self.raft.mut_store().cut_to(index);
            self.durability.is_record_stale = true;
        }
    }

    /// A learner never leads, so it keeps nothing for others.
    fn kept_after(&self) -> u64 {
        if self.is_voter() { self.needed_after } else { u64::MAX }
    }

    fn lowest_need(&self, counts: impl Fn(NodeId) -> bool) -> u64 {
        let counted = self.served_followers().filter(|(node, _)| counts(**node));
        counted.map(|(_, follower)| follower.needs_after).min().unwrap_or(u64::MAX)
    }

    /// The followers that this log can serve, now or once they have their snapshot.
    fn served_followers(&self) -> impl Iterator<Item = (&NodeId, &Follower)> {
        let (cut, followers) =
            (self.tail().cut(), self.leadership.iter().flat_map(|it| &it.followers));
        followers.filter(move |(_, follower)| follower.needs_after >= cut.index)
    }
}
