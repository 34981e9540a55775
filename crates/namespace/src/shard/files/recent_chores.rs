//! A copy in memory of the end of a region's queue.
//!
//! Nearly every chore is read once, and dropped seconds later. Without the copy each of those searches the store, on every replica.
//! It only saves time, so replicas need not agree on it.

use std::collections::VecDeque;
use std::sync::Arc;

use tidewater_protocol::upkeep::ReplicationTask;

/// A few seconds of a shard's share of 10,000 files a second, in about 20 kB.
const MAX_CHORES: usize = 128;
const MAX_SPANS: usize = 2 * MAX_CHORES;

#[derive(Debug)]
pub struct RecentChores {
    /// Every chore from this number on is here.
    whole_from: u64,
    /// In order. The regions share them.
    chores: VecDeque<Arc<ReplicationTask>>,
    spans: usize,
}

impl RecentChores {
    /// Begins with the number that the next chore will have.
    pub fn starting_at(number: u64) -> RecentChores {
        RecentChores { whole_from: number, chores: VecDeque::new(), spans: 0 }
    }

    /// The chores from `number` on, if all of them are here.
    pub fn since(&self, number: u64) -> Option<impl Iterator<Item = &Arc<ReplicationTask>>> {
        (number >= self.whole_from).then(|| self.chores.range(self.place_of(number)..))
    }

    /// Takes a chore with a higher number than any before.
    pub fn add(&mut self, chore: &Arc<ReplicationTask>) {
        if self.chores.len() == MAX_CHORES {
            self.forget_through(self.chores[0].number);
        }
        self.spans += chore.layout.spans.len();
        self.chores.push_back(chore.clone());
        while self.spans > MAX_SPANS {
            self.forget_through(self.chores[0].number);
        }
    }

    pub fn remove(&mut self, number: u64) {
        let place = self.place_of(number);
        if self.chores.get(place).is_some_and(|chore| chore.number == number) {
            self.spans -= self.chores.remove(place).map_or(0, |chore| chore.layout.spans.len());
        }
    }

    /// Leaves the chores up to `number` to the store.
    pub fn forget_through(&mut self, number: u64) {
        self.whole_from = self.whole_from.max(number + 1);
        while let Some(chore) = self.chores.pop_front_if(|chore| chore.number <= number) {
            self.spans -= chore.layout.spans.len();
        }
    }

    fn place_of(&self, number: u64) -> usize {
        // Chores are done in order, and each one that a search looks at is cold in the processor's cache.
        match self.chores.front() {
            Some(first) if first.number < number => {
                self.chores.partition_point(|chore| chore.number < number)
            }
            _ => 0,
        }
    }
}
