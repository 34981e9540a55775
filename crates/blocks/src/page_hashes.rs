//! The BLAKE3 hashes of many pages at once.
//!
//! A page is four of BLAKE3's chunks, so `blake3::hash` fills only four of a processor's sixteen lanes. Here each lane
//! takes another page. That needs a part of the library that is not stable, so its version is pinned.

use blake3::platform::Platform;
use blake3::{BLOCK_LEN, CHUNK_LEN, IncrementCounter, OUT_LEN};
use tidewater_protocol::block::PAGE_BYTES;

use crate::hash_tree::{Hash, hash};

// From BLAKE3's specification.
const IV: [u32; 8] = [
    0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19,
];
const CHUNK_START: u8 = 1;
const CHUNK_END: u8 = 2;
const PARENT: u8 = 4;
const ROOT: u8 = 8;

const _: () = assert!(PAGE_BYTES == 4 * CHUNK_LEN);

/// The [`hash`] of each page of `bytes`. The last may be short.
pub(crate) fn page_hashes(bytes: &[u8]) -> impl Iterator<Item = Hash> {
    let (sixteens, rest) = bytes.as_chunks::<{ 16 * PAGE_BYTES }>();
    let (eights, rest) = rest.as_chunks::<{ 8 * PAGE_BYTES }>();
    (sixteens.iter().flat_map(|pages| of_batch::<16>(pages)))
        .chain(eights.iter().flat_map(|pages| of_batch::<8>(pages)))
        .chain(rest.chunks(PAGE_BYTES).map(hash))
}

fn of_batch<const LANES: usize>(pages: &[u8]) -> [Hash; LANES] {
    let (platform, chunks, same) = (Platform::detect(), pages.as_chunks().0, IncrementCounter::No);
    let [a, b, c, d] = std::array::from_fn(|number| {
        let inputs: [&[u8; CHUNK_LEN]; LANES] =
            std::array::from_fn(|page| &chunks[4 * page + number]);
        let mut nodes = [[0; OUT_LEN]; LANES];
        let (counter, out) = (number as u64, nodes.as_flattened_mut());
        platform.hash_many(&inputs, &IV, counter, same, 0, CHUNK_START, CHUNK_END, out);
        nodes
    });
    let parents = |left: [[u8; OUT_LEN]; LANES], right: [_; LANES], flags| {
        let pairs: [_; LANES] = std::array::from_fn(|page| [left[page], right[page]]);
        let blocks = pairs.as_flattened().as_flattened().as_chunks().0;
        let inputs: [&[u8; BLOCK_LEN]; LANES] = std::array::from_fn(|page| &blocks[page]);
        let mut nodes = [[0; OUT_LEN]; LANES];
        platform.hash_many(&inputs, &IV, 0, same, flags, 0, 0, nodes.as_flattened_mut());
        nodes
    };
    let roots = parents(parents(a, b, PARENT), parents(c, d, PARENT), PARENT | ROOT);
    roots.map(|root| *root.first_chunk().expect("a hash is longer"))
}

#[test]
fn they_are_the_hashes_of_the_pages_one_by_one() {
    let mut bytes = vec![0; 50 * PAGE_BYTES];
    blake3::Hasher::new().finalize_xof().fill(&mut bytes);
    for len in (0..bytes.len()).step_by(PAGE_BYTES / 2) {
        assert!(page_hashes(&bytes[..len]).eq(bytes[..len].chunks(PAGE_BYTES).map(hash)), "{len}");
    }
}
