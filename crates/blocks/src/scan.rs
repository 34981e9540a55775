//! One pass over a block that yields the CRC and the hash of each page.
//!
//! A block of 4 MiB does not fit a core's cache, so each pass over all of it would wait for memory. Whoever has
//! more to compute does so tile by tile, while the tile is still in the cache.

use std::sync::LazyLock;

use crc_fast::{CrcAlgorithm, Digest};
use tidewater_protocol::block::PAGE_BYTES;

use crate::crc32c;
use crate::hash_tree::{self, Hash};
use crate::page_hashes::page_hashes;
use crate::pages::crc32c_shift;

/// The pages that BLAKE3 takes at once. Those of all 14 blocks of a span fit a second-level cache of 1 MiB.
pub(crate) const TILE_BYTES: usize = 64 << 10;

/// What is known of each page so far.
#[derive(Debug, Clone)]
pub(crate) struct Scan {
    pub crcs: Vec<u32>,
    pub hashes: Vec<Hash>,
}

impl Scan {
    /// For that many bytes, of which none has been seen.
    pub fn expecting(bytes: usize) -> Scan {
        let pages = bytes.div_ceil(PAGE_BYTES);
        Scan { crcs: Vec::with_capacity(pages), hashes: Vec::with_capacity(pages) }
    }

    pub fn of(pages: &[u8]) -> Scan {
        let mut scan = Scan::expecting(pages.len());
        pages.chunks(TILE_BYTES).for_each(|tile| scan.add(tile));
        scan
    }

    /// Only the last tile may end within a page.
    pub fn add(&mut self, tile: &[u8]) {
        // The CRCs come first, since they read in order, which the processor's prefetching follows.
        self.crcs.extend(tile.chunks(PAGE_BYTES).map(crc32c));
        self.hashes.extend(page_hashes(tile));
    }

    /// Adds the scan of the pages that follow.
    pub fn append(&mut self, later: Scan) {
        self.crcs.extend(later.crcs);
        self.hashes.extend(later.hashes);
    }

    /// The hashes of the groups of a whole block.
    pub fn groups(&self) -> Vec<Hash> {
        hash_tree::groups(&self.hashes).collect()
    }
}

/// The CRC32C of some bytes followed by `text`, from the CRC32C of the former and those of the pages that `text` begins.
pub(crate) fn crc32c_by_pages(head: u32, text: &[u8], pages: impl IntoIterator<Item = u32>) -> u32 {
    // A shift is linear, so it is the sum of the shifts of four bytes.
    static SHIFTED: LazyLock<[[u32; 256]; 4]> = LazyLock::new(|| {
        // Each short command makes this table, so only single bits are shifted the slow way.
        let bits: [_; 32] = std::array::from_fn(|bit| crc32c_shift(1 << bit, PAGE_BYTES as u32));
        let shifted = |at: usize, byte: usize| {
            (0..8).filter(|bit| byte >> bit & 1 == 1).fold(0, |sum, bit| sum ^ bits[8 * at + bit])
        };
        std::array::from_fn(|at| std::array::from_fn(|byte| shifted(at, byte)))
    });
    let (whole, rest) = text.as_chunks::<PAGE_BYTES>();
    let append = |head: u32, page| {
        let parts = SHIFTED.iter().zip(head.to_le_bytes());
        parts.fold(page, |sum: u32, (table, byte)| sum ^ table[usize::from(byte)])
    };
    let head = pages.into_iter().take(whole.len()).fold(head, append);
    let mut digest = Digest::new_with_init_state(CrcAlgorithm::Crc32Iscsi, (!head).into());
    digest.update(rest);
    digest.finalize() as u32
}

#[test]
fn a_crc_from_those_of_the_pages_is_that_of_the_bytes() {
    let mut bytes = vec![0; 40 * PAGE_BYTES];
    blake3::Hasher::new().finalize_xof().fill(&mut bytes);
    for head in [0, 1, 5000] {
        let (crc, block) = (crc32c(&bytes[..head]), &bytes[head..]);
        for len in (0..block.len()).step_by(PAGE_BYTES / 2).chain([1, block.len()]) {
            let by_pages = crc32c_by_pages(crc, &block[..len], Scan::of(block).crcs);
            assert_eq!(by_pages, crc32c(&bytes[..head + len]), "{head} {len}");
        }
    }
}
