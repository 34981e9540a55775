//! A Bloom filter that keeps all of a key's bits in one word, so that a probe costs one miss of the processor's cache.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// With four bits set for each, about one probe in 200 is a false positive.
const HASHES_PER_WORD: usize = 4;
const BITS_PER_HASH: u32 = 4;

/// One thread may add to it while others probe it.
pub struct Filter(Box<[AtomicU64]>);

impl Filter {
    pub fn with_capacity(hashes: usize) -> Filter {
        Filter((0..=hashes / HASHES_PER_WORD).map(|_| AtomicU64::new(0)).collect())
    }

    /// One that may contain anything.
    pub fn saturated() -> Filter {
        Filter([AtomicU64::new(u64::MAX)].into())
    }

    pub fn add(&self, hash: u64) {
        let (word, bits) = self.place_of(hash);
        word.store(word.load(Relaxed) | bits, Relaxed);
    }

    pub fn may_contain(&self, hash: u64) -> bool {
        let (word, bits) = self.place_of(hash);
        word.load(Relaxed) & bits == bits
    }

    /// The high half of the hash chooses the word, and the low half its bits.
    fn place_of(&self, hash: u64) -> (&AtomicU64, u64) {
        let word = ((hash >> 32) * self.0.len() as u64) >> 32;
        let bit = |number: u32| 1 << (hash >> (number * u64::BITS.ilog2()) & 63);
        (&self.0[word as usize], (0..BITS_PER_HASH).map(bit).fold(0, |bits, it| bits | it))
    }
}
