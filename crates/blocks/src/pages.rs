//! Page checksums, and bytes that are known to match them.
//!
//! A page's checksum is its CRC32C, xored with a number that comes from the block's id and the
//! page's place. So a good page from the wrong file, span, block or offset is as bad as a garbled one.
//!
//! CRCs stop accidents, but anybody can forge them. So a block's *sums* also prove its pages against the span's
//! digest. They are a *row* for each page, with its checksum and its hash, and then a *footer*: the hashes of the
//! groups of pages, the summary of the cross-checksum, and a CRC32C of those. A read of some pages gets the
//! rows of their groups, and the footer.

use std::ops::{Deref, Range};

use bytes::Bytes;
use tidewater_protocol::Span;
use tidewater_protocol::block::{BlockId, BlockServiceError, PAGE_BYTES};
use tidewater_protocol::volume::Geometry;

use crate::cross_checksum::hash_count;
use crate::hash_tree::{self, GROUP_PAGES, Hash};
use crate::name;
use crate::page_hashes::page_hashes;
use crate::scan::{Scan, crc32c_by_pages};

/// The length of one page's checksum.
const SUM_BYTES: usize = 4;

/// A page's checksum, and then its hash.
pub(crate) const ROW_BYTES: usize = SUM_BYTES + size_of::<Hash>();

/// The CRC32C of `bytes`.
pub fn crc32c(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

/// The CRC32C of some bytes followed by a span, from the CRC32C of each.
pub fn crc32c_extend(head: u32, tail: Span) -> u32 {
    crc32c_shift(head, tail.len) ^ tail.crc
}

/// What bytes with the CRC32C `head` add to that of all, when `len` more follow them.
pub(crate) fn crc32c_shift(mut head: u32, mut len: u32) -> u32 {
    // Each byte that follows multiplies the head by x^8. The library's way is too slow for a server to check a long layout.
    let mut power = 1 << (31 - 8);
    while head != 0 && len != 0 {
        if len & 1 == 1 {
            head = product(head, power);
        }
        (power, len) = (product(power, power), len >> 1);
    }
    head
}

/// Multiplies two polynomials modulo that of CRC32C. The highest bit of each stands for x^0.
fn product(left: u32, mut right: u32) -> u32 {
    const POLYNOMIAL: u32 = 0x82F6_3B78;
    let mut sum = 0;
    for bit in (0..u32::BITS).rev() {
        sum ^= (left >> bit & 1) * right;
        right = (right >> 1) ^ ((right & 1) * POLYNOMIAL);
    }
    sum
}

/// What each page's CRC is xored with to give its checksum. That covers the page's hash too, so that damage to the hash is
/// noticed without hashing.
fn masks(
    block: BlockId,
    first_page: u32,
    hashes: impl Iterator<Item = Hash>,
) -> impl Iterator<Item = u32> {
    let binding = binding(block);
    hashes.zip(first_page..).map(move |(hash, number)| crc32c(&hash) ^ binding.wrapping_add(number))
}

fn binding(block: BlockId) -> u32 {
    crc32c(name::of(block).as_bytes())
}

/// The `sums` of a read of `block` from `first_page` on, as they would be if the block were called `alias`.
pub fn rebind_sums(sums: &[u8], first_page: u32, block: BlockId, alias: BlockId) -> Bytes {
    let (old, new, mut sums) = (binding(block), binding(alias), sums.to_vec());
    let rows_bytes = sums.len().saturating_sub(footer_bytes(block));
    let numbers = first_page - first_page % GROUP_PAGES as u32..;
    for (row, number) in sums[..rows_bytes].chunks_mut(ROW_BYTES).zip(numbers) {
        let change = (old.wrapping_add(number) ^ new.wrapping_add(number)).to_le_bytes();
        row.iter_mut().zip(change).for_each(|(byte, change)| *byte ^= change);
    }
    sums.into()
}

pub(crate) fn group_count(block: BlockId) -> usize {
    block.span.pages().len().div_ceil(GROUP_PAGES)
}

fn summary_bytes(block: BlockId) -> usize {
    (hash_count(block.span.geometry) + 1) * blake3::OUT_LEN
}

pub(crate) fn footer_bytes(block: BlockId) -> usize {
    group_count(block) * size_of::<Hash>() + summary_bytes(block) + SUM_BYTES
}

fn hash_in(row: &[u8; ROW_BYTES]) -> Hash {
    *row.last_chunk().expect("a row ends in a hash")
}

/// Some rows of `sums`, by their offsets in it, and its footer.
pub(crate) fn cut_sums(block: BlockId, sums: &Bytes, rows: Range<usize>) -> Bytes {
    let footer = sums.len() - footer_bytes(block);
    if rows.end == footer {
        return sums.slice(rows.start..);
    }
    [&sums[rows], &sums[footer..]].concat().into()
}

/// Where some pages are among a block's bytes, and where the rows of their groups are among its sums.
pub(crate) struct Extent {
    pub data: Range<usize>,
    pub rows: Range<usize>,
}

impl Extent {
    pub fn of(block: BlockId, pages: &Range<u32>) -> Result<Extent, BlockServiceError> {
        if !block.is_valid() || pages.is_empty() || pages.end > block.span.pages().end {
            return Err(BlockServiceError::Invalid);
        }
        let (start, end) = (pages.start as usize, pages.end as usize);
        let end_row = end.next_multiple_of(GROUP_PAGES).min(block.span.pages().len());
        Ok(Extent {
            data: start * PAGE_BYTES..block.span.block_bytes().min(end * PAGE_BYTES),
            rows: (start - start % GROUP_PAGES) * ROW_BYTES..end_row * ROW_BYTES,
        })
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
    ) -> Result<Pages, BlockServiceError> {
        let pages = Pages::unchecked(id, range, sums, data)?;
        let is_sound = pages.have_crcs(pages.data.chunks(PAGE_BYTES).map(crc32c));
        if is_sound { Ok(pages) } else { Err(BlockServiceError::Damaged) }
    }

    /// Does what [`Pages::check`] and then [`Pages::authenticate`] do, in one pass over the bytes.
    pub fn check_authentic(
        id: BlockId,
        range: Range<u32>,
        sums: Bytes,
        data: Bytes,
    ) -> Result<Pages, BlockServiceError> {
        let pages = Pages::unchecked(id, range, sums, data)?;
        let Scan { crcs, hashes } = Scan::of(&pages.data);
        let is_sound = pages.have_crcs(crcs.into_iter()) && pages.have_hashes(hashes.into_iter());
        if is_sound { Ok(pages) } else { Err(BlockServiceError::Damaged) }
    }

    /// Checks only the lengths. The result must not leave this crate.
    pub(crate) fn unchecked(
        id: BlockId,
        range: Range<u32>,
        sums: Bytes,
        data: Bytes,
    ) -> Result<Pages, BlockServiceError> {
        let extent = Extent::of(id, &range)?;
        if data.len() != extent.data.len() || sums.len() != extent.rows.len() + footer_bytes(id) {
            return Err(BlockServiceError::Damaged);
        }
        Ok(Pages { id, range, sums, data })
    }

    /// Accepts them only if they are what the span's writer wrote, by the digest in the span's id.
    pub fn authenticate(self) -> Result<Pages, BlockServiceError> {
        let is_authentic = self.have_hashes(page_hashes(&self.data));
        if is_authentic { Ok(self) } else { Err(BlockServiceError::Damaged) }
    }

    /// Whether their sums lead from the `computed` hashes of their bytes to the span's digest.
    fn have_hashes(&self, computed: impl Iterator<Item = Hash>) -> bool {
        let (rows, footer, _) = self.split_sums();
        let (groups, summary) = footer.split_at(group_count(self.id) * size_of::<Hash>());
        let (groups, roots) = (groups.as_chunks().0, summary.as_chunks::<{ blake3::OUT_LEN }>().0);
        let index = usize::from(self.id.index) % hash_count(self.id.span.geometry);
        let (hashes, first): (Vec<_>, _) =
            (rows.iter().map(hash_in).collect(), self.range.start as usize);
        hash_tree::hash(summary) == self.id.span.digest.0
            && hash_tree::root(groups) == roots[index]
            && hash_tree::groups(&hashes).zip(&groups[first / GROUP_PAGES..]).all(|(a, b)| a == *b)
            && computed.eq(self.own_rows().map(hash_in))
    }

    /// Whether their sums are whole, and name the `computed` CRCs of their bytes.
    pub(crate) fn have_crcs(&self, computed: impl Iterator<Item = u32>) -> bool {
        let (_, footer, crc) = self.split_sums();
        crc == crc32c(footer).to_le_bytes() && computed.eq(self.crcs())
    }

    /// The CRC of each page, as the sums have it.
    fn crcs(&self) -> impl Iterator<Item = u32> {
        let masks = masks(self.id, self.range.start, self.own_rows().map(hash_in));
        let sum_in = |row: &[u8; ROW_BYTES]| u32::from_le_bytes(row.as_chunks().0[0]);
        self.own_rows().zip(masks).map(move |(row, mask)| sum_in(row) ^ mask)
    }

    /// The CRC32C of bytes with the CRC32C `head`, followed by the first `len` of these. It reads less than a page.
    pub fn crc32c_after(&self, head: u32, len: usize) -> u32 {
        crc32c_by_pages(head, &self.data[..len], self.crcs())
    }

    /// The rows, the footer without its CRC, and that.
    fn split_sums(&self) -> (&[[u8; ROW_BYTES]], &[u8], &[u8]) {
        let (rows, footer) = self.sums.split_at(self.sums.len() - footer_bytes(self.id));
        let (footer, crc) = footer.split_at(footer.len() - SUM_BYTES);
        (rows.as_chunks().0, footer, crc)
    }

    /// The rows of these pages, without the rest of their groups.
    fn own_rows(&self) -> impl Iterator<Item = &[u8; ROW_BYTES]> {
        self.split_sums().0[self.range.start as usize % GROUP_PAGES..][..self.range.len()].iter()
    }

    /// The block that they are from.
    pub fn id(&self) -> BlockId {
        self.id
    }

    /// Their checksums, and their proof.
    pub fn sums(&self) -> &Bytes {
        &self.sums
    }

    /// Their bytes.
    pub fn data(&self) -> &Bytes {
        &self.data
    }

    /// Some of them, by their numbers in the block. Their bytes are not copied.
    pub fn slice(&self, range: Range<u32>) -> Result<Pages, BlockServiceError> {
        if range.start < self.range.start || range.end > self.range.end {
            return Err(BlockServiceError::Invalid);
        }
        let (all, part) = (Extent::of(self.id, &self.range)?, Extent::of(self.id, &range)?);
        let within =
            |part: Range<usize>, all: Range<usize>| part.start - all.start..part.end - all.start;
        let sums = cut_sums(self.id, &self.sums, within(part.rows, all.rows));
        Ok(Pages { id: self.id, range, sums, data: self.data.slice(within(part.data, all.data)) })
    }
}

/// All the pages of a block.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Block(Pages);

impl Block {
    /// Gives any bytes the checksums of block `id`, as a forger would. No reader accepts them.
    pub fn seal(id: BlockId, data: Bytes) -> Block {
        let scan = Scan::of(&data);
        Block::with_proof(id, data, &scan, &vec![0; summary_bytes(id)])
    }

    /// Computes the sums of a block that has this `scan`, in a span whose cross-checksum has this `summary`.
    pub(crate) fn with_proof(id: BlockId, data: Bytes, scan: &Scan, summary: &[u8]) -> Block {
        assert!(id.is_valid() && data.len() == id.span.block_bytes());
        let sums_bytes = id.span.pages().len() * ROW_BYTES + footer_bytes(id);
        let mut sums = Vec::with_capacity(sums_bytes);
        let masks = masks(id, 0, scan.hashes.iter().copied());
        for ((crc, mask), hash) in scan.crcs.iter().zip(masks).zip(&scan.hashes) {
            sums.extend_from_slice(&(crc ^ mask).to_le_bytes());
            sums.extend_from_slice(hash);
        }
        let footer = sums.len();
        sums.extend_from_slice(scan.groups().as_flattened());
        sums.extend_from_slice(summary);
        sums.extend(crc32c(&sums[footer..]).to_le_bytes());
        assert_eq!(sums.len(), sums_bytes);
        let sums = sums.into();
        Block(Pages { id, range: id.span.pages(), sums, data })
    }

    /// Accepts `data` if it is exactly that block, by its `sums`.
    pub fn check(id: BlockId, sums: Bytes, data: Bytes) -> Result<Block, BlockServiceError> {
        Pages::check(id, id.span.pages(), sums, data).map(Block)
    }

    /// Like [`Pages::check_authentic`].
    pub fn check_authentic(
        id: BlockId,
        sums: Bytes,
        data: Bytes,
    ) -> Result<Block, BlockServiceError> {
        Pages::check_authentic(id, id.span.pages(), sums, data).map(Block)
    }

    /// The CRC32C of the span's bytes in it, unless its padding is not zeros. A parity block has none of either.
    pub fn crc32c_of_text(&self) -> Option<u32> {
        let BlockId { span, index } = self.id;
        if span.geometry != Geometry::Copies && usize::from(index) >= span.geometry.data() {
            return Some(0);
        }
        let start = usize::from(index) % span.geometry.data() * self.data.len();
        let len = (span.len as usize).saturating_sub(start).min(self.data.len());
        self.data[len..].iter().all(|&byte| byte == 0).then(|| self.crc32c_after(0, len))
    }

    /// Like [`Pages::authenticate`].
    pub fn authenticate(self) -> Result<Block, BlockServiceError> {
        self.0.authenticate().map(Block)
    }
}

impl Deref for Block {
    type Target = Pages;

    fn deref(&self) -> &Pages {
        &self.0
    }
}
