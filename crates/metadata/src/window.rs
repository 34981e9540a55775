//! When the next batch may leave: a wave to one node, or a command to the coordinator's log.
//!
//! A batch that waits grows, and so costs less for each thing in it. But if only a fixed number could be
//! under way, the wait would grow with the round trip, and be longest just when everything else is slow.
//! So beyond a few, batches leave at a steady pace.

use std::time::Duration;

use tokio::time::Instant;

/// A batch leaves at once while fewer than this many batches, and things in them, are under way.
const FEW_BATCHES: usize = 4;
const FEW_ITEMS: usize = 64;

/// Otherwise it leaves this long after the last, and never while this many are under way.
const PACE: Duration = Duration::from_millis(2);
const MAX_BATCHES: usize = 32;

/// The batches that are under way to one place.
#[derive(Default)]
pub struct Window {
    batches: usize,
    items: usize,
    last_left: Option<Instant>,
}

impl Window {
    /// No timer marks its opening. While it is shut batches are under way, and each return is a chance to look.
    pub fn is_open(&self, now: Instant) -> bool {
        (self.batches < FEW_BATCHES && self.items < FEW_ITEMS)
            || (self.batches < MAX_BATCHES && self.last_left.is_none_or(|last| now - last >= PACE))
    }

    pub fn handle_departure(&mut self, items: usize, now: Instant) {
        (self.batches, self.items) = (self.batches + 1, self.items + items);
        self.last_left = Some(now);
    }

    pub fn handle_return(&mut self, items: usize) {
        (self.batches, self.items) = (self.batches - 1, self.items - items);
    }
}
