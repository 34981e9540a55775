//! Multiplying rows of bytes by a matrix over GF(2^8), with AVX-512 and GFNI.
//!
//! The library's kernels are half as wide, and load each input once for every four products. This one keeps all
//! products in registers, so it loads each input once. journal/the-byte-path.md has the figures.

#![allow(unsafe_code, reason = "vector instructions that are chosen at run time have no safe form")]

use std::arch::x86_64::{
    _MM_HINT_T1, _mm_prefetch, _mm512_gf2p8affine_epi64_epi8, _mm512_mask_storeu_epi8,
    _mm512_maskz_loadu_epi8, _mm512_set1_epi64, _mm512_setzero_si512, _mm512_xor_si512,
};
use std::sync::LazyLock;

const VECTOR_BYTES: usize = 64;

/// Each input is fetched this far ahead. In a fingerprint that is the same place in the next tile.
const AHEAD_BYTES: usize = 32 << 10;

/// A matrix of which the processor is known to have the instructions.
pub(crate) struct Matrix {
    /// Column by column, each coefficient as the 8 by 8 bits that multiply a byte by it.
    coefficients: Vec<u64>,
    rows: usize,
}

impl Matrix {
    /// Takes a matrix row by row. Returns nothing on another processor, or for a number of rows that no code here has.
    pub fn new(coefficients: &[u8], rows: usize) -> Option<Matrix> {
        static AS_BITS: LazyLock<[u64; 256]> =
            LazyLock::new(|| std::array::from_fn(|it| as_bits(it as u8)));
        let is_supported = is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("gfni");
        if !is_supported || !matches!(rows, 2 | 4 | 10) {
            return None;
        }
        let (as_bits, mut by_column) = (&*AS_BITS, vec![0; coefficients.len()]);
        for (row, values) in coefficients.chunks(coefficients.len() / rows).enumerate() {
            for (column, &value) in by_column.chunks_exact_mut(rows).zip(values) {
                column[row] = as_bits[usize::from(value)];
            }
        }
        Some(Matrix { coefficients: by_column, rows })
    }

    /// There is an input for each column, and a product for each row. All have one length.
    pub fn multiply(&self, inputs: &[&[u8]], products: &mut [&mut [u8]]) {
        // SAFETY: `new` has seen that the processor has the instructions.
        unsafe {
            match self.rows {
                2 => multiply::<2>(&self.coefficients, inputs, products),
                4 => multiply::<4>(&self.coefficients, inputs, products),
                _ => multiply::<10>(&self.coefficients, inputs, products),
            }
        }
    }
}

/// Byte `7 - i` of the result selects the bits of an input that add up to bit `i` of its product.
fn as_bits(coefficient: u8) -> u64 {
    let selector = |bit: usize| {
        let of_input =
            |input: u32| (rusty_erasure::gf::mul(coefficient, 1u8 << input) >> bit & 1) << input;
        (0..u8::BITS).map(of_input).sum()
    };
    u64::from_be_bytes(std::array::from_fn(selector))
}

#[target_feature(enable = "avx512f,avx512bw,gfni")]
fn multiply<const ROWS: usize>(matrix: &[u64], inputs: &[&[u8]], products: &mut [&mut [u8]]) {
    let (columns, len) = (matrix.as_chunks::<ROWS>().0, inputs[0].len());
    assert!(columns.len() == inputs.len() && products.len() == ROWS);
    assert!(inputs.iter().all(|it| it.len() == len) && products.iter().all(|it| it.len() == len));
    for start in (0..len).step_by(2 * VECTOR_BYTES) {
        let starts = [start, start + VECTOR_BYTES];
        let mask =
            |start| !u64::MAX.unbounded_shl(len.saturating_sub(start).min(VECTOR_BYTES) as u32);
        let masks = [mask(starts[0]), mask(starts[1])];
        let mut sums = [[_mm512_setzero_si512(); 2]; ROWS];
        for (input, column) in inputs.iter().zip(columns) {
            let mut bytes = [_mm512_setzero_si512(); 2];
            for half in 0..2 {
                let from = input.as_ptr().wrapping_add(starts[half]).cast::<i8>();
                _mm_prefetch::<_MM_HINT_T1>(from.wrapping_add(AHEAD_BYTES));
                // SAFETY: the mask has only bytes before `len`, and others are not touched.
                bytes[half] = unsafe { _mm512_maskz_loadu_epi8(masks[half], from) };
            }
            for (sum, &coefficient) in sums.iter_mut().zip(column) {
                let coefficient = _mm512_set1_epi64(coefficient as i64);
                for half in 0..2 {
                    let term = _mm512_gf2p8affine_epi64_epi8::<0>(bytes[half], coefficient);
                    sum[half] = _mm512_xor_si512(sum[half], term);
                }
            }
        }
        for row in 0..ROWS {
            for half in 0..2 {
                let to = products[row].as_mut_ptr().wrapping_add(starts[half]).cast();
                // SAFETY: likewise.
                unsafe { _mm512_mask_storeu_epi8(to, masks[half], sums[row][half]) };
            }
        }
    }
}
