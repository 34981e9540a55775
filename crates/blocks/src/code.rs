//! The erasure code: systematic Reed-Solomon over GF(2^8), with ISA-L's Cauchy matrix.
//!
//! Byte `n` of each parity block depends only on byte `n` of the data blocks. So any stretch of a
//! block can be rebuilt from the same stretch of the others.

use std::sync::LazyLock;

use bytes::Bytes;
use rusty_erasure::kernel::Kernels;
use rusty_erasure::tables::{TABLE_BYTES, init_tables};
use rusty_erasure::{Coder, Matrix, best_kernels, gf};
use tidewater_buffers::BufferPool;
use tidewater_protocol::volume::Geometry;

/// The most that a process keeps of the buffers that parity was computed in: that of four full spans.
const MAX_SPARE_BYTES: usize = 64 << 20;

fn coder(geometry: Geometry) -> Coder {
    let matrix = Matrix::cauchy(geometry.data(), geometry.parity());
    matrix.and_then(rusty_erasure::coder).expect("every geometry fits the field")
}

/// Makes `count` blocks of `len` bytes, all of which `fill` must write.
pub(crate) fn produce(count: usize, len: usize, fill: impl FnOnce(&mut [&mut [u8]])) -> Vec<Bytes> {
    static SPARES: LazyLock<BufferPool> = LazyLock::new(|| BufferPool::new(MAX_SPARE_BYTES));
    let mut blocks: Vec<_> = (0..count).map(|_| SPARES.take_filled(len)).collect();
    fill(&mut blocks.iter_mut().map(Vec::as_mut_slice).collect::<Vec<_>>());
    blocks.into_iter().map(|block| SPARES.lend(block)).collect()
}

/// What makes the parity blocks of a geometry that is not one of copies.
pub(crate) fn encoder(geometry: Geometry) -> &'static Multiplier {
    static ENCODERS: LazyLock<[Multiplier; Geometry::ALL.len()]> = LazyLock::new(|| {
        Geometry::ALL.map(|geometry| {
            let row = |row: usize| (0..geometry.data()).map(move |it| gf::inv((row ^ it) as u8));
            let rows = (geometry.data()..geometry.width()).flat_map(row);
            Multiplier::new(&Vec::from_iter(rows), geometry.parity())
        })
    });
    &ENCODERS[Geometry::ALL.iter().position(|&it| it == geometry).expect("it lists all")]
}

/// The parity blocks for these data blocks, which all have one length.
pub(crate) fn parity(geometry: Geometry, data: &[Bytes]) -> Vec<Bytes> {
    if geometry == Geometry::Copies {
        return vec![data[0].clone(); geometry.parity()];
    }
    let data: Vec<&[u8]> = data.iter().map(Bytes::as_ref).collect();
    produce(geometry.parity(), data[0].len(), |parity| encoder(geometry).multiply(&data, parity))
}

/// Multiplies rows of bytes by a matrix, with the best instructions that the processor has.
pub(crate) enum Multiplier {
    #[cfg(target_arch = "x86_64")]
    Gfni(crate::gfni::Matrix),
    Library {
        kernels: Kernels,
        tables: Vec<u8>,
    },
}

impl Multiplier {
    /// With GFNI, ten rows in groups of four take a sixth less time than in the library's groups of eight.
    const ROWS_AT_A_TIME: usize = 4;

    /// The matrix is given row by row.
    pub fn new(coefficients: &[u8], rows: usize) -> Multiplier {
        assert!(coefficients.len().is_multiple_of(rows));
        #[cfg(target_arch = "x86_64")]
        if let Some(matrix) = crate::gfni::Matrix::new(coefficients, rows) {
            return Multiplier::Gfni(matrix);
        }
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
        Multiplier::Library { kernels, tables }
    }

    /// There is an input for each column, and a product for each row. All have one length.
    pub fn multiply(&self, inputs: &[&[u8]], products: &mut [&mut [u8]]) {
        match self {
            #[cfg(target_arch = "x86_64")]
            Multiplier::Gfni(matrix) => matrix.multiply(inputs, products),
            Multiplier::Library { kernels, tables } => {
                let row_bytes = inputs.len() * kernels.table_bytes;
                assert_eq!(tables.len(), products.len() * row_bytes);
                let groups = tables.chunks(Self::ROWS_AT_A_TIME * row_bytes);
                for (tables, products) in groups.zip(products.chunks_mut(Self::ROWS_AT_A_TIME)) {
                    (kernels.encode)(tables, inputs, products);
                }
            }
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
    let mut random = blake3::Hasher::new().finalize_xof();
    for (rows, columns) in [(2, 4), (4, 10), (8, 32), (10, 64)] {
        let coefficients = Vec::from_iter((0..=u8::MAX).rev().cycle().take(rows * columns));
        let named = ["scalar", "avx2", "auto"].into_iter().filter_map(rusty_erasure::kernels_named);
        let mut multipliers = Vec::from_iter(named.map(|it| Multiplier::with(it, &coefficients)));
        multipliers.push(Multiplier::new(&coefficients, rows));
        for len in [1, 31, 32, 63, 64, 65, 96, 127, 128, 129, 500, 512] {
            let mut bytes = vec![0; columns * len];
            random.fill(&mut bytes);
            let inputs = Vec::from_iter(bytes.chunks(len));
            let product = |row: &[u8], at: usize| {
                row.iter().zip(&inputs).fold(0, |sum, (&a, b)| sum ^ gf::mul(a, b[at]))
            };
            // A byte after each product shows a store that goes too far.
            let expected = |row| (0..len).map(move |at| product(row, at)).chain([0xaa]);
            let expected = Vec::from_iter(coefficients.chunks(columns).flat_map(expected));
            for multiplier in &multipliers {
                let mut all = vec![0xaa; rows * (len + 1)];
                let products = all.chunks_mut(len + 1).map(|it| &mut it[..len]);
                multiplier.multiply(&inputs, &mut Vec::from_iter(products));
                assert_eq!(all, expected, "{rows} by {columns}, of {len}");
            }
        }
    }
}

#[test]
fn the_parity_is_the_librarys() {
    for geometry in [Geometry::Narrow, Geometry::Wide] {
        let block = |index| Bytes::from_iter((0..1000).map(|at| (at * at / (index + 1)) as u8));
        let data = Vec::from_iter((0..geometry.data()).map(block));
        let inputs = Vec::from_iter(data.iter().map(|it| &it[..]));
        let encode = |parity: &mut [&mut [u8]]| coder(geometry).encode(&inputs, parity).unwrap();
        assert_eq!(parity(geometry, &data), produce(geometry.parity(), 1000, encode));
    }
}
