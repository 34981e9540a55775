//! The bytes between a socket and its cipher.
//!
//! Each thread has one large buffer that its connections take in turn. So that stays in the processor's cache, and an
//! idle connection holds no memory.

use std::cell::Cell;

/// One system call moves about this much.
pub const BATCH_BYTES: usize = 256 << 10;

/// There is room for the headers and tags of a batch, and for a record that is left over from the last.
const LARGE_BYTES: usize = BATCH_BYTES + (20 << 10);

/// A connection that is left with no more than this copies it out, so none holds over five times what it has.
const COPIED_BYTES: usize = 64 << 10;

thread_local!(static SPARE: Cell<Vec<u8>> = const { Cell::new(Vec::new()) });

#[derive(Default)]
pub struct Staging {
    pub bytes: Vec<u8>,
    /// What is before this has been dealt with.
    pub start: usize,
}

impl Staging {
    pub fn rest(&self) -> &[u8] {
        &self.bytes[self.start..]
    }

    /// Makes room for a batch behind the rest.
    pub fn enlarge(&mut self) {
        if self.bytes.capacity() < LARGE_BYTES {
            let mut large = SPARE.take();
            large.clear();
            large.reserve_exact(LARGE_BYTES);
            large.extend_from_slice(self.rest());
            self.bytes = large;
        } else {
            self.bytes.drain(..self.start);
        }
        self.start = 0;
    }

    /// Gives the large buffer back, unless much is left in it.
    pub fn shrink(&mut self) {
        if self.bytes.capacity() >= LARGE_BYTES && self.rest().len() <= COPIED_BYTES {
            let rest = Staging { bytes: self.rest().to_vec(), start: 0 };
            SPARE.set(std::mem::replace(self, rest).bytes);
        } else if self.rest().is_empty() {
            *self = Staging::default();
        }
    }
}
