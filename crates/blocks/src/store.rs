//! What a disk asks of whatever arranges its blocks.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use tidewater_protocol::VolumeId;
use tidewater_protocol::block::BlockId;

use crate::Block;

/// Blocks by their ids. Every call may block, and no two change the same block at once.
///
/// A change shows at once, and is durable after the next [`sync`](BlockStore::sync) of its volume.
/// A crash before that leaves the block whole, as it was either before the change or after it.
pub trait BlockStore: Send + Sync {
    /// Stores a block, in place of any with its id.
    fn put(&self, block: &Block) -> io::Result<()>;

    /// Removes a block, and says whether it was there.
    fn remove(&self, block: BlockId) -> io::Result<bool>;

    /// Makes every change to a volume durable.
    fn sync(&self, volume: VolumeId) -> io::Result<()>;

    /// Whether a block is there, sound or not.
    fn contains(&self, block: BlockId) -> io::Result<bool>;

    /// Reads the checksums and the bytes of some pages, unchecked. The error is
    /// [`io::ErrorKind::NotFound`] without the block, and [`io::ErrorKind::UnexpectedEof`] if it is
    /// cut short.
    fn read(&self, block: BlockId, pages: Range<u32>) -> io::Result<(Bytes, Bytes)>;

    /// The blocks of a volume, in any order.
    fn list(&self, volume: VolumeId) -> io::Result<Vec<BlockId>>;

    /// Every volume that has blocks, and perhaps some that had.
    fn volumes(&self) -> io::Result<Vec<VolumeId>>;

    /// How much of the device a block takes.
    fn cost_bytes(&self, block: BlockId) -> u64;
}
