//! The layout of a segment: one file that holds many short blocks.
//!
//! It begins with a table of slots. A slot names one block and says where its bytes begin, and has a
//! checksum of its own, so damage to one costs no other. A block with its checksums starts
//! on a page of their own, so no write touches another block's sectors, and any block can be punched out.

use std::ops::Range;

use tidewater_protocol::block::{BlockId, PAGE_BYTES};
use tidewater_protocol::codec;

use crate::crc32c;
use crate::layout::stored_bytes;

/// How many blocks a segment is ever given.
pub const SLOTS: usize = 1024;

/// A slot is a CRC32C of the rest, a length, and that much of an encoded block id and page number.
/// None straddles two sectors.
pub const SLOT_BYTES: usize = 64;

/// The length of the table.
pub const TABLE_BYTES: usize = SLOTS * SLOT_BYTES;

/// Where a block is in its segment.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Spot {
    slot: u16,
    page: u32,
}

impl Spot {
    /// That of a segment's first block.
    pub(crate) const FIRST: Spot = Spot { slot: 0, page: (TABLE_BYTES / PAGE_BYTES) as u32 };

    /// The spot that follows, if `block` is in this one.
    pub(crate) fn after(self, block: BlockId) -> Spot {
        Spot { slot: self.slot + 1, page: (self.pages(block).end / PAGE_BYTES) as u32 }
    }

    /// The same slot, with its bytes where those of `other` are.
    pub(crate) fn moved_to(self, other: Spot) -> Spot {
        Spot { page: other.page, ..self }
    }

    /// How many slots there are from this one on.
    pub(crate) fn slots_left(self) -> usize {
        SLOTS - usize::from(self.slot)
    }

    /// Where its slot is in the file.
    pub fn slot(self) -> Range<usize> {
        let start = usize::from(self.slot) * SLOT_BYTES;
        start..start + SLOT_BYTES
    }

    /// Where the bytes and the checksums of `block` are in the file.
    pub fn bytes(self, block: BlockId) -> Range<usize> {
        let start = self.page as usize * PAGE_BYTES;
        start..start + stored_bytes(block)
    }

    /// The same, with the rest of their last page.
    pub(crate) fn pages(self, block: BlockId) -> Range<usize> {
        let bytes = self.bytes(block);
        bytes.start..bytes.end.next_multiple_of(PAGE_BYTES)
    }

    /// The slot that says that `block` is here.
    pub(crate) fn encode(self, block: BlockId) -> [u8; SLOT_BYTES] {
        let (mut slot, said) = ([0; SLOT_BYTES], codec::encode(&(block, self.page)));
        let (sum, rest) = slot.split_at_mut(4);
        rest[0] = said.len() as u8;
        rest[1..=said.len()].copy_from_slice(&said);
        sum.copy_from_slice(&crc32c(rest).to_le_bytes());
        slot
    }
}

/// The blocks that a table names. Slots that are clear or damaged are passed over.
pub fn contents(table: &[u8]) -> impl Iterator<Item = (BlockId, Spot)> {
    table.as_chunks::<SLOT_BYTES>().0.iter().take(SLOTS).zip(0..).filter_map(|(bytes, slot)| {
        let (sum, rest) = bytes.split_at(4);
        if rest[0] == 0 || sum != crc32c(rest).to_le_bytes() {
            return None;
        }
        let (block, page): (BlockId, u32) = codec::decode(rest.get(1..=rest[0].into())?).ok()?;
        (block.is_valid() && page >= Spot::FIRST.page).then_some((block, Spot { slot, page }))
    })
}
