//! How a span's bytes lie in its blocks.
//!
//! Data block `i` is simply the `i`th stretch of the span. So a block is a slice of the writer's
//! buffer, a short read meets one block or two, and a whole read meets them all.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use tidewater_protocol::block::{BlockServiceError, CrossChecksum, PAGE_BYTES, SpanId};
use tidewater_protocol::volume::Geometry;
use tidewater_protocol::{FileId, SpanDigest, VolumeId};

use crate::scan::{Scan, TILE_BYTES, crc32c_by_pages};
use crate::{Block, code, cross_checksum, side_by_side};

/// A thread codes this much of each block at a time.
const STRIPE_BYTES: usize = 4 * TILE_BYTES;

/// Every block of one span.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CodedSpan {
    id: SpanId,
    blocks: Vec<Block>,
    cross_checksum: CrossChecksum,
    is_new: bool,
}

impl CodedSpan {
    /// Codes bytes, in any stretches, as span `number` of a file, unless they are none or too many.
    pub fn new(
        volume: VolumeId,
        geometry: Geometry,
        file: FileId,
        number: u32,
        stretches: &[Bytes],
    ) -> Result<CodedSpan, BlockServiceError> {
        let len = stretches.iter().map(Bytes::len).sum::<usize>();
        let len = len.try_into().map_err(|_| BlockServiceError::Invalid)?;
        let digest = SpanDigest::default();
        let id = SpanId { volume, file, number, geometry, len, crc: 0, digest };
        Ok(CodedSpan::code(id, cut(id, stretches)?, true))
    }

    /// Codes span `id` again from its bytes, in any stretches, if they match its CRC.
    pub fn again(id: SpanId, stretches: &[Bytes]) -> Result<CodedSpan, BlockServiceError> {
        if !CodedSpan::matches(id, stretches) {
            return Err(BlockServiceError::Damaged);
        }
        Ok(CodedSpan::code(id, cut(id, stretches)?, false))
    }

    /// Like [`CodedSpan::again`], from its data blocks. Padding that is not zeros is damage: coded
    /// again, the span would get parity that disagrees with the parity that is stored.
    pub fn from_data_blocks(id: SpanId, data: &[Bytes]) -> Result<CodedSpan, BlockServiceError> {
        let (mut left, mut stretches) = (id.len as usize, Vec::new());
        for block in data {
            let (text, padding) = block.split_at(left.min(block.len()));
            if padding.iter().any(|&byte| byte != 0) {
                return Err(BlockServiceError::Damaged);
            }
            left -= text.len();
            stretches.push(block.slice(..text.len()));
        }
        CodedSpan::again(id, &stretches)
    }

    /// Like [`CodedSpan::from_data_blocks`], but it goes by the digest, which disks have checked. The CRC
    /// and the padding are only the writer's word, and a storage node can forge bytes that match them.
    pub fn as_written(id: SpanId, data: &[Bytes]) -> Result<CodedSpan, BlockServiceError> {
        let is_block = |block: &Bytes| block.len() == id.block_bytes();
        if !id.is_valid() || data.len() != id.geometry.data() || !data.iter().all(is_block) {
            return Err(BlockServiceError::Invalid);
        }
        let span = CodedSpan::code(id, data.to_vec(), false);
        if span.matches_digest() { Ok(span) } else { Err(BlockServiceError::Damaged) }
    }

    /// Whether `stretches`, end to end, have the length and the checksum of span `id`.
    pub fn matches(id: SpanId, stretches: &[Bytes]) -> bool {
        measure(stretches) == Some((id.len, id.crc))
    }

    /// Makes all blocks from the data blocks. A span that `is_new` gets its CRC and its digest here.
    fn code(mut id: SpanId, mut blocks: Vec<Bytes>, is_new: bool) -> CodedSpan {
        let scans = add_parity(id.geometry, &mut blocks);
        let cross_checksum = cross_checksum::compute(id.geometry, &blocks, &scans);
        let summary = cross_checksum::summary(&cross_checksum);
        if is_new {
            id.crc = pieces(id, 0..id.len as usize).fold(0, |head, Piece { index, bytes }| {
                crc32c_by_pages(head, &blocks[index][bytes], scans[index].crcs.iter().copied())
            });
            id.digest = cross_checksum::digest(&cross_checksum);
        }
        let seal = |(index, (data, scan))| Block::with_proof(id.block(index), data, scan, &summary);
        let blocks = blocks.into_iter().zip(scans.iter().cycle()).enumerate().map(seal).collect();
        CodedSpan { id, blocks, cross_checksum, is_new }
    }

    /// Whether its blocks are those that the digest in its id names.
    pub fn matches_digest(&self) -> bool {
        cross_checksum::digest(&self.cross_checksum) == self.id.digest
    }

    /// What a writer must send with each block, if the span is [new](CodedSpan::new).
    pub fn cross_checksum(&self) -> Option<&CrossChecksum> {
        self.is_new.then_some(&self.cross_checksum)
    }

    /// Which span it is.
    pub fn id(&self) -> SpanId {
        self.id
    }

    /// Its blocks, in the order of its volume's disks.
    pub fn blocks(&self) -> &[Block] {
        &self.blocks
    }
}

/// The data blocks of span `id`.
fn cut(id: SpanId, stretches: &[Bytes]) -> Result<Vec<Bytes>, BlockServiceError> {
    if !id.is_valid() {
        return Err(BlockServiceError::Invalid);
    }
    let mut rest = stretches.iter().cloned().collect();
    Ok((0..id.geometry.data()).map(|_| take_padded(&mut rest, id.block_bytes())).collect())
}

/// Adds the other blocks to the data blocks, and returns the scan of each that has a hash of its own. It is one pass.
fn add_parity(geometry: Geometry, blocks: &mut Vec<Bytes>) -> Vec<Scan> {
    if geometry == Geometry::Copies {
        blocks.extend(code::parity(geometry, blocks));
        return vec![Scan::of(&blocks[0])];
    }
    let (len, mut scanned) = (blocks[0].len(), Vec::new());
    let parity = code::produce(geometry.parity(), len, |parity| {
        let mut rests = Vec::from_iter(parity.iter_mut().map(|it| it.chunks_mut(STRIPE_BYTES)));
        let stripes = (0..len).step_by(STRIPE_BYTES).map(|start| {
            let data = blocks.iter().map(|it| &it[start..len.min(start + STRIPE_BYTES)]);
            (Vec::from_iter(data), Vec::from_iter(rests.iter_mut().flat_map(Iterator::next)))
        });
        scanned = side_by_side::map(geometry.data() * len, stripes, |(data, mut parity)| {
            code_stripe(geometry, &data, &mut parity)
        });
    });
    blocks.extend(parity);
    let join = |mut scans: Vec<Scan>, later: Vec<Scan>| {
        scans.iter_mut().zip(later).for_each(|(scan, later)| scan.append(later));
        scans
    };
    scanned.into_iter().reduce(join).expect("no block is empty")
}

/// Computes the same stretch of each parity block, tile by tile, and returns the scans of all blocks' stretches.
fn code_stripe(geometry: Geometry, data: &[&[u8]], parity: &mut [&mut [u8]]) -> Vec<Scan> {
    let len = data[0].len();
    let mut scans = Vec::from_iter((0..geometry.width()).map(|_| Scan::expecting(len)));
    let (of_data, of_parity) = scans.split_at_mut(geometry.data());
    for start in (0..len).step_by(TILE_BYTES) {
        let tile = start..len.min(start + TILE_BYTES);
        let data = Vec::from_iter(data.iter().map(|it| &it[tile.clone()]));
        let mut parity = Vec::from_iter(parity.iter_mut().map(|it| &mut it[tile.clone()]));
        code::encoder(geometry).multiply(&data, &mut parity);
        of_data.iter_mut().zip(data).for_each(|(scan, tile)| scan.add(tile));
        of_parity.iter_mut().zip(parity).for_each(|(scan, tile)| scan.add(tile));
    }
    scans
}

/// The length and the CRC32C of stretches laid end to end.
fn measure(stretches: &[Bytes]) -> Option<(u32, u32)> {
    let mut digest = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc32Iscsi);
    stretches.iter().for_each(|stretch| digest.update(stretch));
    Some((digest.get_amount().try_into().ok()?, digest.finalize() as u32))
}

/// Takes `len` bytes off the front, or all there are and then zeros. It copies only if it must.
fn take_padded(stretches: &mut VecDeque<Bytes>, len: usize) -> Bytes {
    let mut joined = Vec::new();
    while let Some(front) = stretches.front_mut().filter(|_| joined.len() < len) {
        let part = front.split_to(front.len().min(len - joined.len()));
        stretches.pop_front_if(|front| front.is_empty());
        if part.len() == len {
            return part;
        }
        joined.reserve_exact(len - joined.len());
        joined.extend_from_slice(&part);
    }
    joined.resize(len, 0);
    joined.into()
}

/// The part of a read that falls in one data block.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Piece {
    /// The block.
    pub index: usize,
    /// The bytes of the block that are wanted.
    pub bytes: Range<usize>,
}

impl Piece {
    /// The pages that hold those bytes.
    pub fn pages(&self) -> Range<u32> {
        (self.bytes.start / PAGE_BYTES) as u32..self.bytes.end.div_ceil(PAGE_BYTES) as u32
    }

    /// Cuts the wanted bytes out of a stretch of the block that begins at `first_page`.
    pub fn cut(&self, first_page: u32, stretch: &Bytes) -> Bytes {
        let offset = first_page as usize * PAGE_BYTES;
        stretch.slice(self.bytes.start - offset..self.bytes.end - offset)
    }
}

/// Where the bytes of a span in `range` are, in order. What lies past its end is left out.
pub fn pieces(span: SpanId, range: Range<usize>) -> impl Iterator<Item = Piece> {
    let (len, end) = (span.block_bytes(), range.end.min(span.len as usize));
    (0..span.geometry.data()).filter_map(move |index| {
        let within = |offset: usize| offset.saturating_sub(index * len).min(len);
        let bytes = within(range.start)..within(end);
        (!bytes.is_empty()).then_some(Piece { index, bytes })
    })
}

/// A storage node checks each block by itself, in order, so it would refuse stripes or fingerprints that were mixed up.
#[test]
fn a_span_that_is_coded_on_several_threads_is_accepted_by_its_disks() {
    for (geometry, len) in [(Geometry::Narrow, 16 << 20), (Geometry::Wide, (13 << 20) + 12_345)] {
        let mut bytes = vec![0; len];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        let text = [Bytes::from(bytes)];
        let span = CodedSpan::new(VolumeId(0), geometry, FileId([1; 16]), 0, &text).unwrap();
        assert!(CodedSpan::matches(span.id(), &text));
        for block in span.blocks() {
            let (sums, data) = (block.sums().clone(), block.data().clone());
            let checked = cross_checksum::verify(block.id(), sums, data, &span.cross_checksum);
            assert!(checked.as_ref() == Ok(block), "{geometry:?}");
        }
    }
}
