//! Letting committed entries gather at a follower that nobody reads.
//!
//! Most of what applying an entry costs is fetching its group's rows into the processor's cache, and
//! several entries in a row pay that once. Only a reader could notice the delay, and one ends it.

use std::sync::atomic::Ordering::Relaxed;

use super::{Context, Replica};
use crate::Machine;

/// Entries gather until there are this many, or for this long since the last were applied.
const GATHER_ENTRIES: u64 = 12;
const GATHER_TICKS: u64 = 2;

/// After a read none gather for this long. Halfway through, the next read is noted again.
const HURRY_TICKS: u64 = 40;

#[derive(Default)]
pub struct Gathering {
    /// The tick at which the entries that have gathered are applied.
    until: u64,
    /// The tick before which none gather, since there has been a reader.
    hurried_until: u64,
}

impl<M: Machine> Replica<M> {
    /// Whether its entries should wait for more. A learner's never do: they come gathered already,
    /// and its region's tide mark waits for them.
    pub fn is_gathering(&self, cx: &Context<M>) -> bool {
        (self.gathering.hurried_until..self.gathering.until).contains(&cx.tick)
            && self.other_leader().is_some()
            && self.backlog() < GATHER_ENTRIES
            && self.is_voter()
    }

    pub fn begin_gathering(&mut self, cx: &Context<M>) {
        self.gathering.until = cx.tick + GATHER_TICKS;
    }

    /// A reader has come, so entries are applied at once for a while.
    pub fn hurry(&mut self, cx: &Context<M>) {
        self.gathering.hurried_until = cx.tick + HURRY_TICKS;
    }

    /// Has the next reader say so again, in time to keep up the hurry.
    pub(super) fn listen_for_readers(&self, cx: &Context<M>) {
        if cx.tick + HURRY_TICKS / 2 >= self.gathering.hurried_until {
            self.shown.is_read.store(false, Relaxed);
        }
    }
}
