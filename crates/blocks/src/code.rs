//! The erasure code: systematic Reed-Solomon over GF(2^8), with ISA-L's Cauchy matrix.
//!
//! Byte `n` of each parity block depends only on byte `n` of the data blocks. So any stretch of a
//! block can be rebuilt from the same stretch of the others.

use bytes::Bytes;
use rusty_erasure::{Coder, Matrix};
use tidewater_protocol::volume::Geometry;

fn coder(geometry: Geometry) -> Coder {
    let matrix = Matrix::cauchy(geometry.data(), geometry.parity());
    matrix.and_then(rusty_erasure::coder).expect("every geometry fits the field")
}

/// Makes `count` blocks of `len` bytes, and lets `fill` write them.
fn produce(count: usize, len: usize, fill: impl FnOnce(&mut [&mut [u8]])) -> Vec<Bytes> {
    let mut blocks: Vec<_> = (0..count).map(|_| vec![0; len]).collect();
    fill(&mut blocks.iter_mut().map(Vec::as_mut_slice).collect::<Vec<_>>());
    blocks.into_iter().map(Bytes::from).collect()
}

/// The parity blocks for these data blocks, which all have one length.
pub(crate) fn parity(geometry: Geometry, data: &[Bytes]) -> Vec<Bytes> {
    if geometry == Geometry::Copies {
        return vec![data[0].clone(); geometry.parity()];
    }
    let data: Vec<&[u8]> = data.iter().map(Bytes::as_ref).collect();
    produce(geometry.parity(), data[0].len(), |parity| {
        coder(geometry).encode(&data, parity).expect("the data blocks have one length");
    })
}

/// Multiplies rows of bytes by a matrix that has `columns` of the `coefficients` in each of its rows.
pub(crate) fn multiplier(columns: usize, coefficients: &[u8]) -> Coder {
    // The library takes the matrix of a systematic code, which begins with the identity.
    let mut cells = vec![0; columns * columns];
    cells.iter_mut().step_by(columns + 1).for_each(|cell| *cell = 1);
    cells.extend(coefficients);
    let matrix = Matrix::from_bytes(cells.len() / columns, columns, cells);
    matrix.and_then(rusty_erasure::coder).expect("the matrix fits the field")
}

/// Computes a stretch of each `wanted` block from the same stretch of those that are `known`, which
/// has a place for every block of the span. Returns `None` if too few are known.
///
/// # Panics
/// If the known stretches differ in length, or an index is outside the geometry.
pub fn rebuild(
    geometry: Geometry,
    known: &[Option<Bytes>],
    wanted: &[usize],
) -> Option<Vec<Bytes>> {
    let any = known.iter().flatten().nth(geometry.data() - 1)?;
    if geometry == Geometry::Copies || wanted.is_empty() {
        return Some(vec![any.clone(); wanted.len()]);
    }
    let known: Vec<_> = known.iter().map(Option::as_deref).collect();
    Some(produce(wanted.len(), any.len(), |rebuilt| {
        coder(geometry).recover(&known, wanted, rebuilt).expect("enough blocks, of one length");
    }))
}
