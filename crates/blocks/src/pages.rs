//! Page checksums, and bytes that are known to match them.
//!
//! A page's checksum is its CRC32C, xored with a number that comes from the block's id and the
//! page's place. So a good page from the wrong file, span, block or offset is as bad as a garbled one.

use std::io;
use std::ops::{Deref, Range};

use bytes::Bytes;
use crc_fast::CrcAlgorithm;
use tidewater_protocol::Span;
use tidewater_protocol::block::{BlockId, PAGE_BYTES, Refusal};

use crate::{OpenFile, name};

/// The length of one page's checksum.
const SUM_BYTES: usize = 4;

/// The CRC32C of `bytes`.
pub fn crc32c(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

/// The CRC32C of some bytes followed by a span, from the CRC32C of each.
pub fn crc32c_extend(head: u32, tail: Span) -> u32 {
    // Combining takes far longer than this test, and most files have one span.
    if head == 0 {
        return tail.crc;
    }
    let algorithm = CrcAlgorithm::Crc32Iscsi;
    crc_fast::checksum_combine(algorithm, head.into(), tail.crc.into(), tail.len.into()) as u32
}

fn sums_of(block: BlockId, first_page: u32, data: &[u8]) -> impl Iterator<Item = [u8; SUM_BYTES]> {
    let binding = crc32c(name::of(block).as_bytes());
    let pages = data.chunks(PAGE_BYTES).zip(first_page..);
    pages.map(move |(page, number)| (crc32c(page) ^ binding.wrapping_add(number)).to_le_bytes())
}

/// Where some pages are among a block's bytes, and among its checksums.
pub(crate) struct Extent {
    pub data: Range<usize>,
    pub sums: Range<usize>,
}

impl Extent {
    pub fn of(block: BlockId, pages: &Range<u32>) -> Result<Extent, Refusal> {
        if !block.is_valid() || pages.is_empty() || pages.end > block.span.pages().end {
            return Err(Refusal::Invalid);
        }
        let (start, end) = (pages.start as usize, pages.end as usize);
        Ok(Extent {
            data: start * PAGE_BYTES..block.span.block_bytes().min(end * PAGE_BYTES),
            sums: start * SUM_BYTES..end * SUM_BYTES,
        })
    }

    /// Reads the checksums and the bytes of some pages of a block that is stored from `start` on: its
    /// bytes, and then their checksums.
    pub fn read(
        block: BlockId,
        pages: &Range<u32>,
        file: &dyn OpenFile,
        start: usize,
    ) -> io::Result<(Bytes, Bytes)> {
        let Extent { data, sums } = Extent::of(block, pages).map_err(io::Error::other)?;
        let read = |from, part: Range<usize>| file.read(from + part.start..from + part.end);
        let len = block.span.block_bytes();
        if data.len() == len {
            let mut all = read(start, 0..len + sums.end)?;
            return Ok((all.split_off(len), all));
        }
        Ok((read(start + len, sums)?, read(start, data)?))
    }

    /// The length of a whole block with its checksums.
    pub fn stored_bytes(block: BlockId) -> usize {
        block.span.block_bytes() + block.span.pages().len() * SUM_BYTES
    }
}

/// Consecutive pages of one block, which match their checksums.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Pages {
    id: BlockId,
    range: Range<u32>,
    sums: Bytes,
    data: Bytes,
}

impl Pages {
    /// Accepts `data` if it is exactly those pages of that block, by their `sums`.
    pub fn check(
        id: BlockId,
        range: Range<u32>,
        sums: Bytes,
        data: Bytes,
    ) -> Result<Pages, Refusal> {
        let extent = Extent::of(id, &range)?;
        let is_whole = data.len() == extent.data.len() && sums.len() == extent.sums.len();
        if !is_whole || !sums_of(id, range.start, &data).eq(sums.as_chunks().0.iter().copied()) {
            return Err(Refusal::Damaged);
        }
        Ok(Pages { id, range, sums, data })
    }

    /// The block that they are from.
    pub fn id(&self) -> BlockId {
        self.id
    }

    /// Their checksums.
    pub fn sums(&self) -> &Bytes {
        &self.sums
    }

    /// Their bytes.
    pub fn data(&self) -> &Bytes {
        &self.data
    }

    /// Some of them, by their numbers in the block. Nothing is copied.
    pub fn slice(&self, range: Range<u32>) -> Result<Pages, Refusal> {
        if range.start < self.range.start || range.end > self.range.end {
            return Err(Refusal::Invalid);
        }
        let (all, part) = (Extent::of(self.id, &self.range)?, Extent::of(self.id, &range)?);
        let within =
            |part: Range<usize>, all: Range<usize>| part.start - all.start..part.end - all.start;
        let sums = self.sums.slice(within(part.sums, all.sums));
        Ok(Pages { id: self.id, range, sums, data: self.data.slice(within(part.data, all.data)) })
    }
}

/// All the pages of a block.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Block(Pages);

impl Block {
    /// Computes the checksums of a block that was just coded.
    pub fn seal(id: BlockId, data: Bytes) -> Block {
        assert!(id.is_valid() && data.len() == id.span.block_bytes());
        let sums = sums_of(id, 0, &data).collect::<Vec<_>>().into_flattened().into();
        Block(Pages { id, range: id.span.pages(), sums, data })
    }

    /// Accepts `data` if it is exactly that block, by its `sums`.
    pub fn check(id: BlockId, sums: Bytes, data: Bytes) -> Result<Block, Refusal> {
        Pages::check(id, id.span.pages(), sums, data).map(Block)
    }
}

impl Deref for Block {
    type Target = Pages;

    fn deref(&self) -> &Pages {
        &self.0
    }
}
