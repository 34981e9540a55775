//! Opened packets that wait, as bytes, for one confirmation of their whole batch. There is no socket or clock in here.
//!
//! No call of theirs has been decoded or has any state. Once the peers have answered, each runs to completion.

use std::collections::VecDeque;
use std::ops::Range;

use tokio::time::Instant;

use super::outgoing::ReplyTo;
use crate::datagram::Calls;

/// The buffers of this many batches are used again. More are held only while the peers are late.
const MAX_SPARES: usize = 4;

pub struct HeldBatches<C> {
    /// Those of this round.
    fresh: Packets,
    /// Oldest first.
    closed: VecDeque<Batch<C>>,
    spares: Vec<Packets>,
    calls: usize,
}

pub struct Batch<C> {
    pub confirmation: C,
    pub began: Instant,
    pub held: Packets,
}

#[derive(Default)]
pub struct Packets {
    pub packets: Vec<Packet>,
    pub records: Vec<u8>,
}

pub struct Packet {
    pub to: ReplyTo,
    pub arrived: Instant,
    pub count: usize,
    records: Range<usize>,
}

impl Packet {
    /// `records` are those of its batch.
    pub fn calls<'a>(&self, records: &'a [u8]) -> Calls<'a> {
        Calls { uid: self.to.share, records: &records[self.records.clone()] }
    }
}

impl<C> Default for HeldBatches<C> {
    fn default() -> Self {
        let (fresh, closed, spares) = Default::default();
        HeldBatches { fresh, closed, spares, calls: 0 }
    }
}

impl<C> HeldBatches<C> {
    pub fn calls(&self) -> usize {
        self.calls
    }

    /// Holds a packet that has `count` calls.
    pub fn push(&mut self, to: ReplyTo, arrived: Instant, calls: &Calls, count: usize) {
        let Packets { packets, records } = &mut self.fresh;
        let start = records.len();
        records.extend_from_slice(calls.records);
        packets.push(Packet { to, arrived, count, records: start..records.len() });
        self.calls += count;
    }

    /// Makes a batch of the round's packets. Its confirmation begins only now, after all of them have arrived.
    pub fn close(&mut self, now: Instant, confirmation: impl FnOnce() -> C) {
        if !self.fresh.packets.is_empty() {
            let held = std::mem::replace(&mut self.fresh, self.spares.pop().unwrap_or_default());
            self.closed.push_back(Batch { confirmation: confirmation(), began: now, held });
        }
    }

    /// Takes the oldest batch if it `is_ready`. No later one can be ready before it.
    pub fn pop_if(&mut self, is_ready: impl FnOnce(&mut Batch<C>) -> bool) -> Option<Batch<C>> {
        let batch = self.closed.pop_front_if(is_ready)?;
        self.calls -= batch.held.packets.iter().map(|it| it.count).sum::<usize>();
        Some(batch)
    }

    /// Takes back the buffers of a batch that has been served.
    pub fn recycle(&mut self, mut held: Packets) {
        if self.spares.len() < MAX_SPARES {
            held.packets.clear();
            held.records.clear();
            self.spares.push(held);
        }
    }

    /// Drops the packets of some callers from the batches.
    pub fn retain(&mut self, keep: impl Fn(&ReplyTo) -> bool) {
        for batch in &mut self.closed {
            let dropped = batch.held.packets.extract_if(.., |it| !keep(&it.to));
            self.calls -= dropped.map(|it| it.count).sum::<usize>();
        }
    }
}
