//! A homomorphic fingerprint: a short, random function of a block that is linear over the field of the
//! erasure code. So the fingerprint of a parity block is the parity of the data blocks' fingerprints.
//!
//! It is computed in rounds. A round cuts its input into tiles of [`ROWS`] rows, and replaces each tile with
//! [`COMBINATIONS`] random combinations of its rows. Two inputs that differ do so in some column of some
//! tile, and each combination hides that difference with probability 1/256.
//!
//! This is part of the disk format, since span ids depend on it.

use bytes::Bytes;

use crate::code::Multiplier;

const ROWS: usize = 64;

/// A round hides a difference with probability 2^-80. With at most 7 rounds, and 364 ways to choose blocks
/// that disagree, forging parity takes more tries than the 2^64 of a collision of span digests.
const COMBINATIONS: usize = 10;

/// A row is a multiple of the width of the library's vector instructions, and a tile fits a core's
/// first cache. Rows of 256 bytes were no faster.
const MIN_ROW_BYTES: usize = 32;
const MAX_ROW_BYTES: usize = 512;

/// The length of a fingerprint.
pub(crate) const FINGERPRINT_BYTES: usize = COMBINATIONS * MIN_ROW_BYTES;

/// The fingerprints of blocks of one length, by the function that `seed` draws.
pub(crate) fn fingerprints(seed: &[u8], blocks: &[Bytes]) -> Vec<Bytes> {
    let mut hasher = blake3::Hasher::new_derive_key("tidewater span fingerprint");
    let mut random = hasher.update(seed).finalize_xof();
    let (mut blocks, mut coefficients) = (blocks.to_vec(), [0; COMBINATIONS * ROWS]);
    loop {
        random.fill(&mut coefficients);
        let multiplier = Multiplier::new(&coefficients);
        blocks.iter_mut().for_each(|block| *block = round(&multiplier, block));
        if blocks.iter().all(|block| block.len() <= FINGERPRINT_BYTES) {
            return blocks;
        }
    }
}

fn round(multiplier: &Multiplier, input: &[u8]) -> Bytes {
    let row_bytes = |tile: &[u8]| tile.len().div_ceil(ROWS).next_multiple_of(MIN_ROW_BYTES);
    let tiles = input.chunks(ROWS * MAX_ROW_BYTES);
    let mut output = vec![0; tiles.clone().map(row_bytes).sum::<usize>() * COMBINATIONS];
    for (tile, combined) in tiles.zip(output.chunks_mut(COMBINATIONS * MAX_ROW_BYTES)) {
        let (row_bytes, mut padded) = (row_bytes(tile), Vec::new());
        if tile.len() < ROWS * row_bytes {
            padded = vec![0; ROWS * row_bytes];
            padded[..tile.len()].copy_from_slice(tile);
        }
        let tile = if padded.is_empty() { tile } else { &padded };
        let rows: [_; ROWS] = std::array::from_fn(|row| &tile[row * row_bytes..][..row_bytes]);
        let mut combined: Vec<_> = combined.chunks_mut(row_bytes).collect();
        multiplier.multiply(&rows, &mut combined);
    }
    output.into()
}
