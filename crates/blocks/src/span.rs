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

use crate::{Block, code, cross_checksum};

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
        let (len, crc) = measure(stretches).ok_or(BlockServiceError::Invalid)?;
        let digest = SpanDigest::default();
        let id = SpanId { volume, file, number, geometry, len, crc, digest };
        Ok(CodedSpan::seal(id, encode(id, stretches)?, true))
    }

    /// Codes span `id` again from its bytes, in any stretches, if they match its CRC.
    pub fn again(id: SpanId, stretches: &[Bytes]) -> Result<CodedSpan, BlockServiceError> {
        if !CodedSpan::matches(id, stretches) {
            return Err(BlockServiceError::Damaged);
        }
        Ok(CodedSpan::seal(id, encode(id, stretches)?, false))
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
        let span = CodedSpan::seal(id, [data, &code::parity(id.geometry, data)].concat(), false);
        if span.matches_digest() { Ok(span) } else { Err(BlockServiceError::Damaged) }
    }

    /// Whether `stretches`, end to end, have the length and the checksum of span `id`.
    pub fn matches(id: SpanId, stretches: &[Bytes]) -> bool {
        measure(stretches) == Some((id.len, id.crc))
    }

    /// A span that `is_new` gets its digest here.
    fn seal(mut id: SpanId, blocks: Vec<Bytes>, is_new: bool) -> CodedSpan {
        let (cross_checksum, trees) = cross_checksum::compute(id.geometry, &blocks);
        if is_new {
            id.digest = cross_checksum::digest(&cross_checksum);
        }
        let summary = cross_checksum::summary(&cross_checksum);
        let seal = |(index, (data, tree))| Block::with_proof(id.block(index), data, tree, &summary);
        let blocks = blocks.into_iter().zip(trees.iter().cycle()).enumerate().map(seal).collect();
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

/// The bytes of every block of span `id`.
fn encode(id: SpanId, stretches: &[Bytes]) -> Result<Vec<Bytes>, BlockServiceError> {
    if !id.is_valid() {
        return Err(BlockServiceError::Invalid);
    }
    let mut rest = stretches.iter().cloned().collect();
    let mut blocks: Vec<_> =
        (0..id.geometry.data()).map(|_| take_padded(&mut rest, id.block_bytes())).collect();
    blocks.extend(code::parity(id.geometry, &blocks));
    Ok(blocks)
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
