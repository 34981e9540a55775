//! Letting committed entries gather at a follower that nobody reads.
//!
//! Most of what an entry costs is fetching its group's rows into the processor's cache, which a run
//! of entries does once. Whoever could notice the delay ends it.

use std::sync::atomic::Ordering::Relaxed;

use super::{Context, Replica};
use crate::Machine;

/// Entries gather until there are this many, or for this long since the last were applied.
const GATHER_ENTRIES: u64 = 12;
const GATHER_PULSES: u64 = 2;

/// After a read none gather for this long. Halfway through, the next read is noted again.
const HURRY_PULSES: u64 = 40;

#[derive(Default)]
pub struct Gathering {
    until: u64,
    hurried_until: u64,
}

impl<M: Machine> Replica<M> {
    /// A learner's entries come gathered already, and its region's mark waits for them.
    pub fn is_gathering(&self, cx: &Context<M>) -> bool {
        (self.gathering.hurried_until..self.gathering.until).contains(&cx.pulse)
            && self.other_leader().is_some()
            && self.backlog() < GATHER_ENTRIES
            && self.is_voter()
    }

    pub fn begin_gathering(&mut self, cx: &Context<M>) {
        self.gathering.until = cx.pulse + GATHER_PULSES;
    }

    /// It has readers.
    pub fn hurry(&mut self, cx: &Context<M>) {
        self.gathering.hurried_until = cx.pulse + HURRY_PULSES;
    }

    pub(super) fn listen_for_readers(&self, cx: &Context<M>) {
        if cx.pulse + HURRY_PULSES / 2 >= self.gathering.hurried_until {
            self.shown.is_read.store(false, Relaxed);
        }
    }
}
