//! The erasure code: systematic Reed-Solomon over GF(2^8), with ISA-L's Cauchy matrix.
//!
//! Byte `n` of each parity block depends only on byte `n` of the data blocks. So any stretch of a
//! block can be rebuilt from the same stretch of the others.

use std::sync::LazyLock;

use bytes::Bytes;
use rusty_erasure::kernel::Kernels;
use rusty_erasure::tables::{TABLE_BYTES, init_tables};
use rusty_erasure::{Coder, Matrix, best_kernels};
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

/// Multiplies rows of bytes by a matrix.
pub(crate) struct Multiplier {
    kernels: Kernels,
    tables: Vec<u8>,
}

impl Multiplier {
    /// With GFNI, ten rows in groups of four take a sixth less time than in the library's groups of eight.
    const ROWS_AT_A_TIME: usize = 4;

    /// The matrix is given row by row.
    pub fn new(coefficients: &[u8]) -> Multiplier {
        Multiplier::with(best_kernels(), coefficients)
    }

    fn with(kernels: Kernels, coefficients: &[u8]) -> Multiplier {
        // Without GFNI the library computes each table anew, which takes a fingerprint of 200 KB as long as its multiplications.
        static TABLES: LazyLock<Vec<u8>> =
            LazyLock::new(|| init_tables(&Vec::from_iter(0..=u8::MAX)));
        let tables = if kernels.table_bytes == TABLE_BYTES {
            let all = TABLES.as_chunks::<TABLE_BYTES>().0;
            Vec::from_iter(coefficients.iter().map(|&it| all[usize::from(it)])).into_flattened()
        } else {
            (kernels.init)(coefficients)
        };
        Multiplier { kernels, tables }
    }

    /// There is an input for each column, and a product for each row. All have one length.
    pub fn multiply(&self, inputs: &[&[u8]], products: &mut [&mut [u8]]) {
        let row_bytes = inputs.len() * self.kernels.table_bytes;
        assert_eq!(self.tables.len(), products.len() * row_bytes);
        let groups = self.tables.chunks(Self::ROWS_AT_A_TIME * row_bytes);
        for (tables, products) in groups.zip(products.chunks_mut(Self::ROWS_AT_A_TIME)) {
            (self.kernels.encode)(tables, inputs, products);
        }
    }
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

/// The golden vectors show only the kernels of the processor that the tests run on.
#[test]
fn a_multiplier_agrees_with_plain_arithmetic() {
    let (coefficients, inputs) = (
        Vec::from_iter(0..=u8::MAX),
        Vec::from_iter((0..32u8).map(|it| [it.wrapping_mul(37); 96])),
    );
    let product = |row: &[u8]| {
        row.iter().zip(&inputs).fold(0, |sum, (&a, b)| sum ^ rusty_erasure::gf::mul(a, b[0]))
    };
    for kernels in ["scalar", "avx2", "auto"].into_iter().filter_map(rusty_erasure::kernels_named) {
        let inputs = Vec::from_iter(inputs.iter().map(|it| &it[..]));
        let products =
            produce(8, 96, |into| Multiplier::with(kernels, &coefficients).multiply(&inputs, into));
        assert_eq!(
            products,
            Vec::from_iter(coefficients.chunks(32).map(|row| vec![product(row); 96]))
        );
    }
}
