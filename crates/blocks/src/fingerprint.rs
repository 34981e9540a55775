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
use crate::scan;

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

const TILE_BYTES: usize = ROWS * MAX_ROW_BYTES;

/// One function from blocks to their fingerprints.
pub(crate) struct Fingerprinter {
    rounds: Vec<Multiplier>,
}

impl Fingerprinter {
    /// The function that `seed` draws, for blocks of `len` bytes.
    pub fn new(seed: &[u8], mut len: usize) -> Fingerprinter {
        let mut hasher = blake3::Hasher::new_derive_key("tidewater span fingerprint");
        let mut random = hasher.update(seed).finalize_xof();
        let (mut rounds, mut coefficients) = (Vec::new(), [0; COMBINATIONS * ROWS]);
        while rounds.is_empty() || len > FINGERPRINT_BYTES {
            random.fill(&mut coefficients);
            rounds.push(Multiplier::new(&coefficients, COMBINATIONS));
            len = combined_bytes(len);
        }
        Fingerprinter { rounds }
    }

    /// The fingerprint of `block`. Each [tile of a scan](scan::TILE_BYTES) is first given to `visit`, which leaves it in the cache.
    pub fn of(&self, block: &[u8], mut visit: impl FnMut(&[u8])) -> Bytes {
        // What a round yields goes on to the next as soon as it fills a tile, so that it too stays in the cache.
        let mut yields = vec![Vec::new(); self.rounds.len()];
        for tile in block.chunks(scan::TILE_BYTES) {
            visit(tile);
            round(&self.rounds[0], tile, &mut yields[0]);
            self.pass_on(&mut yields, |len| len - len % TILE_BYTES);
        }
        self.pass_on(&mut yields, |len| len);
        yields.pop().expect("there is a round").into()
    }

    /// Gives each round but the first as many bytes of the one before as are `ready`.
    fn pass_on(&self, yields: &mut [Vec<u8>], ready: fn(usize) -> usize) {
        for (number, multiplier) in self.rounds.iter().enumerate().skip(1) {
            let [input, output] =
                yields.get_disjoint_mut([number - 1, number]).expect("they differ");
            let len = ready(input.len());
            round(multiplier, &input[..len], output);
            input.drain(..len);
        }
    }
}

const _: () = assert!(scan::TILE_BYTES.is_multiple_of(TILE_BYTES));

fn row_bytes(tile_bytes: usize) -> usize {
    tile_bytes.div_ceil(ROWS).next_multiple_of(MIN_ROW_BYTES)
}

/// How many bytes a round makes of so many.
fn combined_bytes(len: usize) -> usize {
    (len / TILE_BYTES * MAX_ROW_BYTES + row_bytes(len % TILE_BYTES)) * COMBINATIONS
}

/// Adds the combinations of each tile of `input` to `output`.
fn round(multiplier: &Multiplier, input: &[u8], output: &mut Vec<u8>) {
    let start = output.len();
    output.resize(start + combined_bytes(input.len()), 0);
    let combined = output[start..].chunks_mut(COMBINATIONS * MAX_ROW_BYTES);
    for (tile, combined) in input.chunks(TILE_BYTES).zip(combined) {
        // A short tile is padded with zeros.
        let (row_bytes, mut torn) = (row_bytes(tile.len()), [0; MAX_ROW_BYTES]);
        let (whole, rest) = tile.split_at(tile.len() - tile.len() % row_bytes);
        torn[..rest.len()].copy_from_slice(rest);
        let mut rows = whole.chunks(row_bytes).chain([&torn[..row_bytes]]);
        let rows: [_; ROWS] =
            std::array::from_fn(|_| rows.next().unwrap_or(&[0; MAX_ROW_BYTES][..row_bytes]));
        let mut combined = combined.chunks_mut(row_bytes);
        let mut combined: [_; COMBINATIONS] =
            std::array::from_fn(|_| combined.next().expect("room was made for each"));
        multiplier.multiply(&rows, &mut combined);
    }
}

/// The definition, with one whole round after another and no vector instructions.
#[test]
fn a_fingerprint_is_what_plain_arithmetic_gives() {
    let mut bytes = vec![0; 1_500_001];
    blake3::Hasher::new().finalize_xof().fill(&mut bytes);
    for len in [1, 320, 2048, 2049, 32_767, 32_768, 65_536, 200_000, 229_376, bytes.len()] {
        let mut hasher = blake3::Hasher::new_derive_key("tidewater span fingerprint");
        let (mut random, mut plain) =
            (hasher.update(b"seed").finalize_xof(), bytes[..len].to_vec());
        loop {
            let mut coefficients = [0; COMBINATIONS * ROWS];
            random.fill(&mut coefficients);
            for tile in std::mem::take(&mut plain).chunks(TILE_BYTES) {
                let width = row_bytes(tile.len());
                for factors in coefficients.chunks(ROWS) {
                    plain.extend((0..width).map(|column| {
                        let terms = tile.iter().skip(column).step_by(width).zip(factors);
                        terms.fold(0, |sum, (&a, &b)| sum ^ rusty_erasure::gf::mul(a, b))
                    }));
                }
            }
            if plain.len() <= FINGERPRINT_BYTES {
                break;
            }
        }
        assert_eq!(Fingerprinter::new(b"seed", len).of(&bytes[..len], |_| {}), plain, "{len}");
    }
}
