//! Buffers for very long frames, kept to be used again.
//!
//! Such a buffer is filled on one thread and freed on another. An allocator with a heap for each
//! thread then holds on to several times what is in use, and the more so the more cores there are.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

/// Shorter buffers are left to the allocator.
const MIN_BYTES: usize = 1 << 20;

/// Sizes are rounded up to a multiple of this, so that a buffer fits more than one.
const STEP_BYTES: usize = 256 << 10;

/// Beyond this, the buffers that have waited longest are freed.
const MAX_SPARE_BYTES: usize = 96 << 20;

#[derive(Default)]
pub struct Spares(Mutex<VecDeque<Vec<u8>>>);

/// A buffer that goes back when the last slice of it is dropped.
struct Lent(Vec<u8>, Arc<Spares>);

impl Spares {
    /// An empty buffer with room for `bytes`.
    pub fn take(&self, bytes: usize) -> Vec<u8> {
        if bytes < MIN_BYTES {
            return Vec::with_capacity(bytes);
        }
        let (capacity, mut spares) = (bytes.next_multiple_of(STEP_BYTES), self.0.lock());
        let newest = spares.iter().rposition(|spare| spare.capacity() == capacity);
        newest.and_then(|at| spares.remove(at)).unwrap_or_else(|| Vec::with_capacity(capacity))
    }

    /// Shares a buffer that has been filled.
    pub fn lend(self: &Arc<Self>, buffer: Vec<u8>) -> Bytes {
        match buffer.len() {
            ..MIN_BYTES => buffer.into(),
            _ => Bytes::from_owner(Lent(buffer, self.clone())),
        }
    }
}

impl AsRef<[u8]> for Lent {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Lent {
    fn drop(&mut self) {
        let Lent(buffer, spares) = self;
        buffer.clear();
        let mut spares = spares.0.lock();
        spares.push_back(std::mem::take(buffer));
        while spares.iter().map(Vec::capacity).sum::<usize>() > MAX_SPARE_BYTES {
            spares.pop_front();
        }
    }
}
