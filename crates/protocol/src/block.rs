//! Blocks, and the calls that storage nodes answer about them.
//!
//! A span is cut into equal, contiguous data blocks, the last padded with zeros, and parity blocks of
//! the same length follow. A block is checksummed in pages. In a call, the checksums are in the
//! message and the bytes are the payload, so that bytes are never copied to be sent.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::volume::{Epoch, Geometry};
use crate::{DiskId, FileId, RegionId, Span, SpanDigest, VolumeId, call};

/// How many bytes one checksum covers. The last page of a block may be shorter.
pub const PAGE_BYTES: usize = 4096;

/// The longest span.
pub const MAX_SPAN_BYTES: usize = 64_000_000;

/// The longest block. It is a whole span as writers cut it for 10+4, which has to be kept as copies if too
/// many machines fail before it is stored.
pub const MAX_BLOCK_BYTES: usize = 40 << 20;

/// The length of each block of a full span. It takes a spinning disk several times as long to move
/// as to seek to, and is short enough that a failure or a hedge wastes little.
pub const FULL_BLOCK_BYTES: usize = 4 << 20;

/// A span is kept as copies if its blocks would be shorter than this. Then no read of this length
/// meets more than two disks, and small files cost three writes and one read whatever the code.
pub const MIN_CODED_BLOCK_BYTES: usize = 64 << 10;

/// The length up to which a block is sure to fit in `room_bytes` of a disk, with its checksums and padding.
pub fn longest_block_in(room_bytes: u64) -> usize {
    let pages = (room_bytes / PAGE_BYTES as u64).saturating_sub(1);
    ((pages - pages / 64) * PAGE_BYTES as u64).min(MAX_BLOCK_BYTES as u64) as usize
}

/// One span of one file, as coded in one volume. It says all that is needed to read, check and
/// rebuild the span, so repair needs nothing but the listings of disks, even for an unsaved file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SpanId {
    /// The volume.
    pub volume: VolumeId,
    /// The file. Its id cannot be guessed, and to know it is to be allowed to read.
    pub file: FileId,
    /// Its place among the spans of the file.
    pub number: u32,
    /// The volume's geometry.
    pub geometry: Geometry,
    /// How many of the file's bytes it holds.
    pub len: u32,
    /// Their CRC32C.
    pub crc: u32,
    /// What holds the writer to one text.
    pub digest: SpanDigest,
}

impl SpanId {
    /// Whether it is the span that `layout` has in its place.
    pub fn is_in(self, layout: &crate::Layout) -> bool {
        layout.spans.get(self.number as usize) == Some(&self.span())
    }

    /// The span at place `number` in a file's layout, whose volume has that geometry.
    pub fn new(file: FileId, number: usize, span: Span, geometry: Geometry) -> SpanId {
        let Span { volume, len, crc, digest } = span;
        SpanId { volume, file, number: number as u32, geometry, len, crc, digest }
    }

    /// What a layout says of it, with its place there.
    pub fn numbered(self) -> crate::NumberedSpan {
        crate::NumberedSpan { number: self.number, span: self.span() }
    }

    /// What a layout says of it.
    pub fn span(self) -> Span {
        Span { volume: self.volume, len: self.len, crc: self.crc, digest: self.digest }
    }

    /// The block on the disk at `index` in its volume.
    pub fn block(self, index: usize) -> BlockId {
        BlockId { span: self, index: index as u8 }
    }

    /// The length of each of its blocks.
    pub fn block_bytes(self) -> usize {
        (self.len as usize).div_ceil(self.geometry.data())
    }

    /// All the pages of any one of its blocks.
    pub fn pages(self) -> Range<u32> {
        0..self.block_bytes().div_ceil(PAGE_BYTES) as u32
    }

    /// Whether its length is one that a span of its geometry can have.
    pub fn is_valid(self) -> bool {
        (1..=MAX_SPAN_BYTES).contains(&(self.len as usize)) && self.block_bytes() <= MAX_BLOCK_BYTES
    }
}

/// One block. It has the same id and the same bytes in every region.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlockId {
    /// Of which span.
    pub span: SpanId,
    /// The place of its disk in the volume.
    pub index: u8,
}

impl BlockId {
    /// Whether there can be such a block.
    pub fn is_valid(self) -> bool {
        self.span.is_valid() && usize::from(self.index) < self.span.geometry.width()
    }
}

/// Why a storage node did not do what it was asked.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BlockServiceError {
    #[error("the node has no such disk")]
    NoSuchDisk,
    #[error("the disk is failing")]
    Broken,
    #[error("the disk is full")]
    Full,
    #[error("the volume has a later epoch")]
    StaleEpoch,
    #[error("the block is there already, with other bytes")]
    Conflict,
    #[error("the block is not there")]
    Missing,
    #[error("the bytes do not match their checksums")]
    Damaged,
    #[error("there can be no such block, or no such pages in it")]
    Invalid,
    #[error("the span is still on its way from another region")]
    Pending,
    #[error("so many want the block that {0} nodes should share its readers")]
    Crowded(u8),
    #[error("the node cannot reach the disks that may have the span")]
    OutOfReach,
}

/// The secret of a file's writer. The random part of the file's id is its hash.
///
/// Checksums stop accidents, not forgery. If the id were enough to write with, whoever may read a file
/// could put other bytes where its blocks have yet to arrive.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteKey(pub [u64; 2]);

impl WriteKey {
    /// The random part of the ids that this key can write.
    pub fn id_part(self) -> u64 {
        hash(self.0.map(u64::to_le_bytes).as_flattened())
    }

    /// For the [inode](crate::InodeSalt) of a file that it writes. The id tells nothing of it.
    pub fn salt(self) -> u64 {
        hash([self.0[0], self.0[1], 0].map(u64::to_le_bytes).as_flattened())
    }

    /// Whether this is the key of `file`.
    pub fn fits(self, file: FileId) -> bool {
        self.id_part() == file.random()
    }
}

/// The first 64 bits of a SHA-256.
pub fn hash(secret: &[u8]) -> u64 {
    u64::from_le_bytes(*Sha256::digest(secret).first_chunk().expect("a hash is longer than that"))
}

/// What lets a storage node tell, from one block alone, that all blocks of a span decode to one text.
/// `tidewater_blocks::cross_checksum` says how.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CrossChecksum {
    /// The root of a BLAKE3 tree over the pages of each block. Copies have one hash between them.
    pub hashes: Vec<[u8; 32]>,
    /// The fingerprint of each data block. Copies need none.
    pub fingerprints: Vec<Bytes>,
}

/// What a writer shows with each block.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriterProof {
    /// The key to the block's file.
    pub key: WriteKey,
    /// The cross-checksum whose digest is in the block's id.
    pub cross_checksum: CrossChecksum,
}

/// Stores the payload as a block, and answers once that is durable. A repeat is harmless.
///
/// Any epoch is accepted that is not below the one the disk enforces. It is only compared, never
/// stored, so a writer that makes one up endangers nothing but its own file.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteBlock {
    /// Where.
    pub disk: DiskId,
    /// The epoch of the list in which the writer found that disk.
    pub epoch: Epoch,
    /// The block.
    pub block: BlockId,
    /// The checksum of each page, and what proves it to a reader. `tidewater_blocks::Pages` reads them.
    pub sums: Bytes,
    /// A node of the disk's region needs none. It passes on only what writers have proved.
    pub proof: Option<WriterProof>,
}
call!(WriteBlock => Result<(), BlockServiceError>);

/// Like [`WriteBlock`], for repair: it overwrites what is there, and may use the disk's slack.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplaceBlock(pub WriteBlock);
call!(ReplaceBlock => Result<(), BlockServiceError>);

/// Acknowledges a block that is there already, as a [`WriteBlock`] of it would. Of one that is not,
/// it says [`BlockServiceError::Missing`], or [`BlockServiceError::Full`] if writing it would be in vain.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConfirmBlock {
    /// Where.
    pub disk: DiskId,
    /// The epoch of the list in which the caller found that disk.
    pub epoch: Epoch,
    /// The block.
    pub block: BlockId,
}
call!(ConfirmBlock => Result<(), BlockServiceError>);

/// Reads pages of a block. The reply is their checksums, and its payload their bytes. The node does
/// not compare the two: the reader has to anyway.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadBlock {
    /// Where.
    pub disk: DiskId,
    /// The block.
    pub block: BlockId,
    /// Which pages.
    pub pages: Range<u32>,
}
call!(ReadBlock => Result<Bytes, BlockServiceError>);

/// Like [`ReadBlock`], for a reader that can go elsewhere if it is told [`BlockServiceError::Crowded`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TryReadBlock(pub ReadBlock);
call!(TryReadBlock => Result<Bytes, BlockServiceError>);

/// Like [`ReadBlock`], for a repair that can wait. A spinning disk gives those a small part of its time while users want it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadBehindUsers(pub ReadBlock);
call!(ReadBehindUsers => Result<Bytes, BlockServiceError>);

/// Has a node check its own block against the span's digest, and send none of it. The reply is the CRC32C of the span's bytes
/// in that block, or nothing if the block matches its checksums but is not what the digest and the span's length allow.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct VerifyBlock {
    /// The disk.
    pub disk: DiskId,
    /// The block.
    pub block: BlockId,
}
call!(VerifyBlock => Result<Option<u32>, BlockServiceError>);

/// Reads pages of a crowded block from the memory of one of its [`lenders`](crate::fetch::lenders),
/// which replies as to a [`ReadBlock`]. Its refusal says nothing of the block's disk. A node that is bringing the span
/// from another region answers as to a [`FetchBlock`], but none sets out for this call.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BorrowBlock {
    /// The block.
    pub block: BlockId,
    /// Which pages.
    pub pages: Range<u32>,
}
call!(BorrowBlock => Result<Bytes, BlockServiceError>);

/// Reads pages of a block whose span cannot be read in this region. The node brings the span from
/// another one, once however many ask, and replies as to a [`ReadBlock`]. It answers within a second
/// or so, with [`BlockServiceError::Pending`] if need be, and with [`BlockServiceError::Missing`] if no region has it now.
/// After [`BlockServiceError::OutOfReach`] the next courier may do better.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FetchBlock {
    /// The region that the file was written in.
    pub origin: RegionId,
    /// The block.
    pub block: BlockId,
    /// Which pages.
    pub pages: Range<u32>,
    /// Whether the answer may be [`BlockServiceError::Crowded`], as to a [`TryReadBlock`].
    pub unless_crowded: bool,
}
call!(FetchBlock => Result<Bytes, BlockServiceError>);

/// A notice that a reader found a block damaged or missing. The node takes nobody's word for it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportDamage {
    /// Where.
    pub disk: DiskId,
    /// The block.
    pub block: BlockId,
}
call!(ReportDamage => ());

/// Makes a disk refuse, for good, writes to a volume under any earlier epoch. A listing that begins
/// after the reply holds every block that the disk ever acknowledges under those.
/// The reply is the epoch that it now enforces, which may be a later one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EnforceEpoch {
    /// The disk.
    pub disk: DiskId,
    /// The volume.
    pub volume: VolumeId,
    /// The epoch.
    pub epoch: Epoch,
}
call!(EnforceEpoch => Result<Epoch, BlockServiceError>);

/// Lists a page of the blocks that a disk durably holds of a volume, in the order of their ids.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListBlocks {
    /// The disk.
    pub disk: DiskId,
    /// The volume.
    pub volume: VolumeId,
    /// The last block of the previous page.
    pub after: Option<BlockId>,
}
call!(ListBlocks => Result<Listing, BlockServiceError>);

/// Asks a storage node in which volumes its disks may have blocks. From this one on, each comes with the geometry of one of those.
/// The registry knows that of the earlier ones, which are not looked into, and come with [`Geometry::of`] their numbers.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListVolumes(pub VolumeId);
call!(ListVolumes => Vec<(VolumeId, Geometry)>);

impl ListVolumes {
    /// Only the first so many of each disk are listed. A guess, ten times the places that a disk is given.
    pub const MAX_PER_DISK: usize = 1024;
}

/// The reply to [`ListBlocks`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    /// The epoch that the disk enforced before it looked, or zero if it was never told one.
    pub epoch: Epoch,
    /// At most [`Listing::MAX_BLOCKS`] blocks.
    pub blocks: Vec<BlockId>,
    /// Whether others follow.
    pub more: bool,
}

impl Listing {
    /// The most blocks on a page, and in one [`EraseBlocks`].
    pub const MAX_BLOCKS: usize = 16_384;
}

/// Durably erases those of these blocks that are there.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EraseBlocks {
    /// Where.
    pub disk: DiskId,
    /// The blocks.
    pub blocks: Vec<BlockId>,
}
call!(EraseBlocks => Result<(), BlockServiceError>);

/// The most blocks in one [`ConfirmBlocks`], [`ReadBlocks`] or [`WriteBlocks`].
pub const MAX_BATCH_BLOCKS: usize = 256;

/// The most bytes of blocks that one of those moves. A spinning disk writes them in 30 ms, for which a user may wait.
pub const MAX_BATCH_BYTES: usize = 4 << 20;

/// Many [`ConfirmBlock`]s for one node, each with its own answer.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConfirmBlocks(pub Vec<ConfirmBlock>);
call!(ConfirmBlocks => Result<Vec<Result<(), BlockServiceError>>, BlockServiceError>);

/// Reads many whole blocks of one node. The reply says which could be read, and the payload has their bytes,
/// end to end. No checksums come with them: the caller must go by each span's digest.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadBlocks(pub Vec<(DiskId, BlockId)>);
call!(ReadBlocks => Result<Vec<Result<(), BlockServiceError>>, BlockServiceError>);

/// Many [`WriteBlock`]s from a node of the same region, each with its own answer. The payload has their bytes,
/// end to end. Those for one disk share its syncs.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteBlocks(pub Vec<WriteBlock>);
call!(WriteBlocks => Result<Vec<Result<(), BlockServiceError>>, BlockServiceError>);
