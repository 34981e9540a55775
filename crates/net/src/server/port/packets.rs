//! A batch of packets in one buffer, which is used again for the next.

use std::ops::Range;

use crate::datagram::Source;

/// Each item is a packet, or a train of them, and the other end.
#[derive(Default)]
pub struct Packets {
    bytes: Vec<u8>,
    items: Vec<(Source, Range<usize>)>,
}

impl Packets {
    pub fn push(&mut self, other_end: Source, bytes: &[u8]) {
        self.items.push((other_end, self.bytes.len()..self.bytes.len() + bytes.len()));
        self.bytes.extend_from_slice(bytes);
    }

    pub fn iter(&self) -> impl Iterator<Item = (Source, &[u8])> {
        self.items.iter().map(|(other_end, range)| (*other_end, &self.bytes[range.clone()]))
    }

    /// Shows `take` each item, to change as it likes, and empties the batch.
    pub fn drain(&mut self, mut take: impl FnMut(&mut [u8], Source)) {
        self.items.drain(..).for_each(|(other_end, range)| take(&mut self.bytes[range], other_end));
        self.bytes.clear();
    }

    pub fn clear(&mut self) {
        self.items.clear();
        self.bytes.clear();
    }
}
