//! Where a stored block's bytes and [sums](crate::pages) lie.
//!
//! Each group of 256 KiB is followed by its own rows and by a copy of the footer. So any pages and their proof
//! are one stretch of the disk, and cost one seek. The copies take 0.3% of a block of 4 MiB.
//!
//! Disk format 5 kept all sums after the last byte. For a block of one group that is the same thing, and it packed
//! no others. Its longer files are still read, and are told by their length.

use std::io::{self, ErrorKind};
use std::ops::Range;

use bytes::Bytes;
use tidewater_protocol::block::{BlockId, PAGE_BYTES};

use crate::hash_tree::GROUP_PAGES;
use crate::pages::{Extent, ROW_BYTES, cut_sums, footer_bytes, group_count};
use crate::{Block, OpenFile, Wait};

const GROUP_BYTES: usize = GROUP_PAGES * PAGE_BYTES;
const GROUP_ROWS_BYTES: usize = GROUP_PAGES * ROW_BYTES;

/// The length of a whole block with its sums.
pub(crate) fn stored_bytes(block: BlockId) -> usize {
    format_5_bytes(block) + group_count(block).saturating_sub(1) * footer_bytes(block)
}

fn format_5_bytes(block: BlockId) -> usize {
    block.span.block_bytes() + block.span.pages().len() * ROW_BYTES + footer_bytes(block)
}

/// What is written for a block, end to end.
pub(crate) fn stretches(block: &Block) -> Vec<&[u8]> {
    let (rows, footer) = block.sums().split_at(block.sums().len() - footer_bytes(block.id()));
    let groups = block.data().chunks(GROUP_BYTES).zip(rows.chunks(GROUP_ROWS_BYTES));
    groups.flat_map(|(data, rows)| [data, rows, footer]).collect()
}

/// Reads the sums and the bytes of some pages of a block that is stored from `start` on.
pub(crate) fn read(
    block: BlockId,
    pages: &Range<u32>,
    file: &dyn OpenFile,
    start: usize,
    wait: Wait,
) -> io::Result<(Bytes, Bytes)> {
    let wanted = Extent::of(block, pages).map_err(io::Error::other)?.data;
    let (footer, first) = (footer_bytes(block), wanted.start / GROUP_BYTES);
    let lengths_of = |group: usize| {
        let bytes = group * GROUP_BYTES..block.span.block_bytes().min((group + 1) * GROUP_BYTES);
        let rows = bytes.len().div_ceil(PAGE_BYTES) * ROW_BYTES;
        [bytes.end - bytes.start.max(wanted.start), rows + footer]
    };
    let groups: Vec<_> = (first..wanted.end.div_ceil(GROUP_BYTES)).map(lengths_of).collect();
    let from = start + wanted.start + first * (GROUP_ROWS_BYTES + footer);
    let unwanted = groups.iter().map(|[data, _]| data).sum::<usize>() - wanted.len();
    let [data, sums] = if wait == Wait::Never && unwanted > 0 {
        // Memory does not seek, so the rest of the last group is passed over.
        let (mut lengths, end) =
            (groups.clone(), from + groups.as_flattened().iter().sum::<usize>());
        let [data, sums] = lengths.pop().expect("some pages are wanted");
        lengths.push([data - unwanted, 0]);
        let [data, earlier] = file.read_in_turns(from, &lengths)?;
        [data, [earlier, file.read(end - sums..end)?].concat().into()]
    } else {
        file.read_in_turns(from, &groups)?
    };
    Ok((join_sums(sums, &groups, footer)?, data.slice(..wanted.len())))
}

/// The rows of the `groups`, and one footer. The copies must agree, or a scrub would miss damage that a reader meets.
fn join_sums(stored: Bytes, groups: &[[usize; 2]], footer_bytes: usize) -> io::Result<Bytes> {
    if groups.len() == 1 {
        return Ok(stored);
    }
    let (footer, mut rest) = (&stored[stored.len() - footer_bytes..], &stored[..]);
    let mut sums = Vec::with_capacity(stored.len());
    for &[_, len] in groups {
        let (group, later) = rest.split_at(len);
        sums.extend(group.strip_suffix(footer).ok_or(ErrorKind::InvalidData)?);
        rest = later;
    }
    sums.extend(footer);
    Ok(sums.into())
}

/// Like [`read`], for a block that has a file of its own, of either format.
pub(crate) fn read_file(
    block: BlockId,
    pages: &Range<u32>,
    file: &dyn OpenFile,
    wait: Wait,
) -> io::Result<(Bytes, Bytes)> {
    let Extent { data, rows } = Extent::of(block, pages).map_err(io::Error::other)?;
    let (len, end) = (block.span.block_bytes(), format_5_bytes(block));
    if file.size_bytes()? != end {
        read(block, pages, file, 0, wait)
    } else if data.len() == len {
        file.read_in_turns(0, &[[len, end - len]]).map(|[data, sums]| (sums, data))
    } else {
        Ok((cut_sums(block, &file.read(len + rows.start..end)?, 0..rows.len()), file.read(data)?))
    }
}
