//! Large buffers, kept to be used again.
//!
//! A block's buffer is filled on one thread and freed on another. An allocator with a heap for each
//! thread then holds several times what is in use, and the kernel zeroes fresh pages for it all the time.
//!
//! So a buffer goes round: [`BufferPool::take`] gives it out, [`BufferPool::lend`] turns it into `Bytes` once it
//! is filled, and it comes back when the last slice of those is dropped.

mod prefetch;

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
pub use prefetch::{prefetch, prefetch_address};

/// Shorter buffers are left to the allocator.
const MIN_BYTES: usize = 64 << 10;

/// Sizes are rounded up to one of this many between two powers of two, so that a buffer fits others.
const SIZES_PER_DOUBLING: usize = 8;

/// Buffers that nobody is using. Clones share them.
#[derive(Clone)]
pub struct BufferPool(Arc<Mutex<Shelf>>);

struct Shelf {
    oldest_first: VecDeque<Vec<u8>>,
    bytes: usize,
    max_bytes: usize,
}

/// A buffer that goes back when the last slice of it is dropped.
struct Lent(Vec<u8>, BufferPool);

impl BufferPool {
    /// Keeps at most that many bytes. Beyond that, the buffers that have waited longest are freed.
    pub fn new(max_bytes: usize) -> BufferPool {
        BufferPool(Arc::new(Mutex::new(Shelf {
            oldest_first: VecDeque::new(),
            bytes: 0,
            max_bytes,
        })))
    }

    /// An empty buffer with room for `bytes` at least.
    pub fn take(&self, bytes: usize) -> Vec<u8> {
        let mut buffer = self.take_as_left(bytes);
        buffer.clear();
        buffer
    }

    /// A buffer of that length, which holds whatever its last user left, and is to be overwritten.
    pub fn take_filled(&self, bytes: usize) -> Vec<u8> {
        let mut buffer = self.take_as_left(bytes);
        buffer.resize(bytes, 0);
        buffer
    }

    /// The newest spare that fits and is not twice too large, or else a new buffer.
    fn take_as_left(&self, bytes: usize) -> Vec<u8> {
        if bytes < MIN_BYTES {
            return Vec::with_capacity(bytes);
        }
        let capacity = bytes.next_multiple_of((1 << bytes.ilog2()) / SIZES_PER_DOUBLING);
        let mut shelf = self.0.lock();
        let fits = |spare: &Vec<u8>| (bytes..2 * capacity).contains(&spare.capacity());
        let newest = shelf.oldest_first.iter().rposition(fits);
        let spare = newest.and_then(|at| shelf.remove(at));
        drop(shelf);
        spare.unwrap_or_else(|| Vec::with_capacity(capacity))
    }

    /// Shares a buffer that has been filled. It becomes a spare again when nobody uses it.
    pub fn lend(&self, buffer: Vec<u8>) -> Bytes {
        match buffer.len() {
            ..MIN_BYTES => buffer.into(),
            _ => Bytes::from_owner(Lent(buffer, self.clone())),
        }
    }
}

impl Shelf {
    fn remove(&mut self, at: usize) -> Option<Vec<u8>> {
        self.oldest_first.remove(at).inspect(|spare| self.bytes -= spare.capacity())
    }
}

impl AsRef<[u8]> for Lent {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Lent {
    fn drop(&mut self) {
        let Lent(buffer, BufferPool(shelf)) = self;
        let mut shelf = shelf.lock();
        shelf.bytes += buffer.capacity();
        shelf.oldest_first.push_back(std::mem::take(buffer));
        while shelf.bytes > shelf.max_bytes {
            shelf.remove(0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_buffer_comes_back_empty_when_its_last_slice_goes_and_only_so_many_are_kept() {
        let spares = BufferPool::new(250_000);
        let lend = || {
            let mut buffer = spares.take(100_000);
            buffer.resize(100_000, 7);
            spares.lend(buffer)
        };
        let (slice, others) = (lend().slice(..1), [lend(), lend(), lend()]);
        drop(others);
        assert_eq!(spares.0.lock().oldest_first.len(), 2);
        let address = slice.as_ptr();
        drop(slice);
        let again = spares.take(101_000);
        assert_eq!((again.as_ptr(), again.len()), (address, 0));
    }
}
