//! How much of what a learner has applied it would apply again after a power cut.
//!
//! A learner applies committed entries without waiting for its own disk. Otherwise its readers would wait for that disk
//! whenever its peers had moved their region's tide mark on. But all that it *promises* goes by its synced log: its
//! acknowledgements, the safe time that counts toward that mark, and how far a promotion finds it. And readers are shown no
//! later time than that, or than the mark, which most of the region has synced.
//!
//! A voter's committed entries are on most voters' disks, so all that it has applied counts.

use std::collections::VecDeque;

use tidewater_protocol::Time;
use tidewater_protocol::planted::{self, Bug};

use super::Replica;
use crate::Machine;

/// A state that the replica has had.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Reached {
    pub index: u64,
    pub time: Time,
    /// What [`Machine::safe_time_limit`] said of it.
    pub safe_time_limit: Time,
}

#[derive(Default)]
pub struct Lasting {
    /// The latest that counts.
    pub reached: Reached,
    /// One for each later batch, in order.
    ahead: VecDeque<Reached>,
}

impl Lasting {
    pub fn at(reached: Reached) -> Lasting {
        Lasting { reached, ahead: VecDeque::new() }
    }
}

impl<M: Machine> Replica<M> {
    pub(super) fn handle_reached(&mut self, reached: Reached) {
        match self.lasting.ahead.is_empty() && reached.index <= self.lasting_index() {
            true => self.lasting.reached = reached,
            false => self.lasting.ahead.push_back(reached),
        }
    }

    /// Must follow each write of the log, and each change of members.
    pub(super) fn follow_synced_log(&mut self) {
        while self.lasting.ahead.front().is_some_and(|next| next.index <= self.lasting_index()) {
            self.lasting.reached = self.lasting.ahead.pop_front().expect("it was looked at");
        }
    }

    /// How far the entries count, once they are applied. The store is given no state beyond that.
    pub fn lasting_index(&self) -> u64 {
        match self.is_voter() || planted::is(Bug::CountUnsyncedEntries) {
            true => u64::MAX,
            false => self.synced_index().max(self.lasting.reached.index),
        }
    }

    /// How far the disk has the log, and knows it to be committed.
    pub(super) fn synced_index(&self) -> u64 {
        self.safe_index().min(self.durability.synced_commit)
    }
}
