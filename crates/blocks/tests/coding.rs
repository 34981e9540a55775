//! The erasure code and the checksums are a disk format: they must never change.

use bytes::Bytes;
use proptest::prelude::*;
use tidewater_blocks::{Block, CodedSpan, Pages, crc32c, crc32c_extend, pieces, rebuild};
use tidewater_protocol::block::{BlockId, BlockServiceError, MAX_BLOCK_BYTES, PAGE_BYTES, SpanId};
use tidewater_protocol::volume::Geometry;
use tidewater_protocol::{FileId, VolumeId};

fn pattern(len: usize) -> Bytes {
    (0..len as u32).map(|at| (at.wrapping_mul(0x9e37_79b1) >> 24) as u8).collect()
}

fn code(geometry: Geometry, bytes: &Bytes) -> CodedSpan {
    CodedSpan::new(VolumeId(7), geometry, FileId([0xab; 16]), 3, std::slice::from_ref(bytes))
        .unwrap()
}

fn any_geometry() -> impl Strategy<Value = Geometry> {
    proptest::sample::select(&Geometry::ALL[..])
}

/// The code as a textbook has it, sharing nothing with the library.
mod reference {
    fn multiply(a: u8, b: u8) -> u8 {
        (0..8).rev().fold(0, |product: u8, bit| {
            let doubled = (product << 1) ^ if product & 0x80 == 0 { 0 } else { 0x1d };
            doubled ^ if (b >> bit) & 1 == 1 { a } else { 0 }
        })
    }

    pub fn parity(row: usize, data: &[&[u8]]) -> Vec<u8> {
        let mut parity = vec![0; data[0].len()];
        for (column, block) in data.iter().enumerate() {
            let inverse = (1..=255).find(|&x| multiply(x, (row ^ column) as u8) == 1).unwrap();
            parity.iter_mut().zip(*block).for_each(|(sum, &byte)| *sum ^= multiply(inverse, byte));
        }
        parity
    }
}

/// The CRC32C of each parity block, as a separate program computed it, and that of its sums. The
/// checksums are bound to the span's id, so they pin its digest and the fingerprints too.
#[test]
fn golden_vectors() {
    let check = |geometry, expected: &[(u32, u32)]| {
        let span = code(geometry, &pattern(100_003));
        let digest = |block: &Block| (crc32c(block.data()), crc32c(block.sums()));
        let parity: Vec<_> =
            span.blocks()[span.id().geometry.data()..].iter().map(digest).collect();
        assert_eq!(parity, expected, "{parity:#010x?}");
    };
    assert_eq!(crc32c(b"123456789"), 0xe306_9283);
    check(Geometry::Copies, &[(0x597f1404, 0x2ecb777c), (0x597f1404, 0x653ee80b)]);
    check(Geometry::Narrow, &[(0x380415fa, 0xfbcffe0c), (0xe1eda00e, 0x281d418a)]);
    check(
        Geometry::Wide,
        &[
            (0xf6bb0e45, 0xc2d4460d),
            (0xdd574718, 0x5bb3430e),
            (0xa04050b7, 0xb3611d77),
            (0xca8d100a, 0xbb9b4ceb),
        ],
    );
}

#[test]
fn every_loss_within_parity_is_rebuilt_and_no_other() {
    for geometry in Geometry::ALL {
        let span = code(geometry, &pattern(1001));
        let data = |index: usize| span.blocks()[index].data().clone();
        for losses in 1..1u32 << geometry.width() {
            let is_lost = |index: &usize| (losses >> index) & 1 == 1;
            let lost: Vec<_> = (0..geometry.width()).filter(is_lost).collect();
            let known: Vec<_> =
                (0..geometry.width()).map(|i| (!is_lost(&i)).then(|| data(i))).collect();
            let all = lost.iter().map(|&index| data(index)).collect();
            assert_eq!(
                rebuild(geometry, &known, &lost),
                (lost.len() <= geometry.parity()).then_some(all)
            );
        }
    }
}

#[test]
fn a_good_page_from_the_wrong_place_is_damage() {
    // Every page of every copy has the same bytes, so only the binding can tell them apart.
    let span = code(Geometry::Copies, &vec![0; 2 * PAGE_BYTES].into());
    let (id, page) = (span.id(), span.blocks()[0].slice(0..1).unwrap());
    let check =
        |id: BlockId, pages| Pages::check(id, pages, page.sums().clone(), page.data().clone());
    assert_eq!(check(id.block(0), 0..1), Ok(page.clone()));
    // The sums have a row of 20 bytes for each page of the group.
    let mut swapped = page.sums().to_vec();
    swapped[..40].rotate_left(20);
    let moved = Pages::check(id.block(0), 1..2, swapped.into(), page.data().clone());
    assert_eq!(moved, Err(BlockServiceError::Damaged));
    assert_eq!(check(id.block(0), 0..2), Err(BlockServiceError::Damaged));
    assert_eq!(check(id.block(1), 0..1), Err(BlockServiceError::Damaged));
    for other in [
        SpanId { file: FileId([0xac; 16]), ..id },
        SpanId { volume: VolumeId(8), ..id },
        SpanId { number: 4, ..id },
        SpanId { crc: !id.crc, ..id },
    ] {
        assert_eq!(check(other.block(0), 0..1), Err(BlockServiceError::Damaged));
    }
}

/// The forger changes one page, and then as much of the proof as each level takes, with the right CRCs.
#[test]
fn a_forged_page_is_not_authentic_however_much_of_its_proof_is_forged_too() {
    const PAGES: usize = 150;
    for geometry in Geometry::ALL {
        let text = pattern(geometry.data() * (PAGES * PAGE_BYTES - 7));
        let real = code(geometry, &text).blocks()[0].clone();
        for pages in [0..1, 63..65, 70..71, 149..150, 0..150] {
            assert!(real.slice(pages).unwrap().authenticate().is_ok());
        }
        let mut other = text.to_vec();
        // The polynomial of CRC32C, so the page's checksum stays as it is.
        let unseen = [0xf1, 0x76, 0xec, 0x05, 0x01];
        other[70 * PAGE_BYTES..].iter_mut().zip(unseen).for_each(|(byte, bits)| *byte ^= bits);
        let other = code(geometry, &other.into()).blocks()[0].clone();
        let (forged, rows) = (Block::seal(real.id(), other.data().clone()), PAGES * 20);
        let (summary, end) = (rows + 3 * 16, real.sums().len() - 4);
        let lies = [&forged.sums()[..summary], &other.sums()[summary..]].concat();
        for forged_bytes in [0, rows, summary, end] {
            let mut sums = [&lies[..forged_bytes], &real.sums()[forged_bytes..end]].concat();
            sums.extend(crc32c(&sums[rows..]).to_le_bytes());
            let block = Block::check(real.id(), sums.into(), other.data().clone()).unwrap();
            for pages in [70..71, 60..130, 0..150] {
                assert_eq!(
                    block.slice(pages).unwrap().authenticate(),
                    Err(BlockServiceError::Damaged)
                );
            }
        }
    }
}

#[test]
fn the_proof_of_a_short_read_is_shorter_than_a_page() {
    let span = code(Geometry::Copies, &vec![0; 16 << 20].into());
    assert!(span.blocks()[0].slice(63..65).unwrap().sums().len() < PAGE_BYTES);
}

#[test]
fn padding_that_is_not_zeros_is_damage() {
    let span = code(Geometry::Narrow, &pattern(7));
    let mut data: Vec<_> = span.blocks()[..4].iter().map(|block| block.data().clone()).collect();
    assert!(CodedSpan::from_data_blocks(span.id(), &data).unwrap().matches_digest());
    data[3] = vec![data[3][0], 1].into();
    assert_eq!(CodedSpan::from_data_blocks(span.id(), &data), Err(BlockServiceError::Damaged));
}

#[test]
fn impossible_spans_and_pages_are_refused() {
    let new = |len| {
        CodedSpan::new(VolumeId(0), Geometry::Copies, FileId([0; 16]), 0, &[vec![0; len].into()])
    };
    assert_eq!(new(0).err(), Some(BlockServiceError::Invalid));
    assert_eq!(new(MAX_BLOCK_BYTES + 1).err(), Some(BlockServiceError::Invalid));
    let span = new(PAGE_BYTES + 1).unwrap();
    for pages in [0..0, 2..3, 0..u32::MAX] {
        assert_eq!(span.blocks()[0].slice(pages), Err(BlockServiceError::Invalid));
    }
}

#[test]
fn a_short_read_meets_two_blocks_at_most() {
    const READ: usize = 64 << 10;
    for geometry in Geometry::ALL {
        let id = code(geometry, &pattern(geometry.data() * READ)).id();
        for start in (0..id.len as usize).step_by(1021) {
            let pages: Vec<_> =
                pieces(id, start..start + READ).map(|piece| piece.pages().len()).collect();
            assert!(pages.len() <= 2 && pages.iter().sum::<usize>() <= READ / PAGE_BYTES + 2);
        }
    }
}

proptest! {
    #[test]
    fn parity_is_that_of_a_second_implementation(
        geometry in proptest::sample::select(&[Geometry::Narrow, Geometry::Wide][..]),
        bytes in proptest::collection::vec(any::<u8>(), 1..3000),
    ) {
        let span = code(geometry, &bytes.into());
        let blocks: Vec<&[u8]> = span.blocks().iter().map(|block| &block.data()[..]).collect();
        for row in geometry.data()..geometry.width() {
            prop_assert_eq!(blocks[row], reference::parity(row, &blocks[..geometry.data()]));
        }
    }

    #[test]
    fn pieces_are_the_bytes_asked_for(
        geometry in any_geometry(),
        len in prop_oneof![1..30usize, 1..100_000usize],
        (a, b) in (0.0..1.1, 0.0..1.1f64),
    ) {
        let (bytes, at) = (pattern(len), |part: f64| (part * len as f64) as usize);
        let (span, range) = (code(geometry, &bytes), at(b.min(a))..at(b.max(a)));
        let read = pieces(span.id(), range.clone()).map(|piece| {
            let pages = span.blocks()[piece.index].slice(piece.pages()).unwrap();
            piece.cut(piece.pages().start, pages.data())
        });
        prop_assert_eq!(read.collect::<Vec<_>>().concat(), &bytes[range.start.min(len)..range.end.min(len)]);
    }

    #[test]
    fn a_span_coded_again_is_identical(geometry in any_geometry(), len in 1..50_000usize, cut in 1..9000usize) {
        let bytes = pattern(len);
        let mut stretches: Vec<_> = bytes.chunks(cut).map(|chunk| bytes.slice_ref(chunk)).collect();
        let span = code(geometry, &bytes);
        prop_assert_eq!(stretches.iter().map(|part| code(geometry, part).id().span()).take(4).fold(0, crc32c_extend), crc32c(&bytes[..len.min(4 * cut)]));
        prop_assert_eq!(CodedSpan::again(span.id(), &stretches).unwrap().blocks().to_vec(), span.blocks());
        stretches[0] = stretches[0].iter().enumerate().map(|(at, byte)| byte ^ u8::from(at == 0)).collect();
        prop_assert_eq!(CodedSpan::again(span.id(), &stretches), Err(BlockServiceError::Damaged));
    }

    #[test]
    fn any_flipped_bit_is_damage(geometry in any_geometry(), len in 1..50_000usize, bit: usize) {
        let span = code(geometry, &pattern(len));
        let block = span.blocks().last().unwrap();
        let mut all = [&block.data()[..], block.sums()].concat();
        let at = bit / 8 % all.len();
        all[at] ^= 1 << (bit % 8);
        let sums = all.split_off(block.data().len());
        prop_assert_eq!(Block::check(block.id(), sums.into(), all.into()), Err(BlockServiceError::Damaged));
    }
}
