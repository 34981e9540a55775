//! Where a disk keeps each block: short ones [packed](crate::packs), long ones in [files](crate::block_files).
//!
//! Making and syncing a file costs more than writing a short block. A long one hides that cost, and in
//! a file it needs no memory, is written beside others at the same time, and is freed whole.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use tidewater_protocol::block::{BlockId, FULL_BLOCK_BYTES, SpanId};
use tidewater_protocol::{Time, VolumeId};

use crate::block_files::BlockFiles;
use crate::file_system::forgive;
use crate::layout::stored_bytes;
use crate::packs::Packs;
use crate::space::Space;
use crate::{Block, FileSystem, Wait};

/// The longest block that is packed, unless the disk spins.
const MAX_PACKED_BYTES: usize = 256 << 10;

/// The most blocks that a disk packs, which bounds their index in memory. Further ones get files.
pub(crate) const MAX_PACKED_BLOCKS: usize = 2_000_000;

/// What file systems round a file's size up to.
const ALLOCATION_BYTES: usize = 4096;

/// Whether a block is short enough to be packed on any device.
fn is_short(block: BlockId) -> bool {
    block.span.block_bytes() <= MAX_PACKED_BYTES
}

/// How much of the device a block takes.
pub(crate) fn cost_bytes(block: BlockId) -> u64 {
    stored_bytes(block).next_multiple_of(ALLOCATION_BYTES) as u64
}

/// Blocks by their ids. Calls may block, and no two change the same block at once.
///
/// A change is durable after the next sync of its block or its volume. A crash before that leaves the
/// block whole, as it was either before the change or after it.
pub(crate) struct Store {
    packs: Packs,
    files: BlockFiles,
    max_packed_blocks: usize,
    /// Whether any short block may have a file.
    has_overflowed: AtomicBool,
    /// Whether the device has to seek.
    pub spins: AtomicBool,
    pub latest_birth_at_start: Time,
}

impl Store {
    /// Opens the store, and counts its blocks in `space`.
    pub fn open(
        files: Arc<dyn FileSystem>,
        max_packed_blocks: usize,
        space: &Space,
    ) -> io::Result<Store> {
        let (packs, files) = (Packs::open(files.clone())?, BlockFiles::open(files)?);
        let mut has_overflowed = false;
        let mut latest_birth_at_start = Time::ZERO;
        let mut count = |block: BlockId| {
            space.count(block);
            latest_birth_at_start = latest_birth_at_start.max(block.span.file.born());
        };
        for volume in packs.volumes() {
            packs.list(volume).into_iter().for_each(&mut count);
        }
        for volume in files.volumes()? {
            for block in files.list(volume)? {
                count(block);
                has_overflowed |= is_short(block);
            }
        }
        let has_overflowed = has_overflowed.into();
        Ok(Store {
            packs,
            files,
            max_packed_blocks,
            has_overflowed,
            spins: false.into(),
            latest_birth_at_start,
        })
    }

    /// Makes its directories again if they have gone, and fails if they cannot be read. A device that is full passes.
    pub fn restore_directories(&self) -> io::Result<()> {
        let restored = self.packs.restore_directory().and_then(|()| self.files.restore_directory());
        forgive(ErrorKind::QuotaExceeded, forgive(ErrorKind::StorageFull, restored))
    }

    /// A spinning disk packs all but full blocks, so that they share the seeks of a write, and need none for an inode.
    /// The second half of the index is kept for short ones.
    pub fn would_pack(&self, block: BlockId) -> bool {
        is_short(block)
            || self.spins.load(Relaxed)
                && block.span.block_bytes() < FULL_BLOCK_BYTES
                && self.packs.len() < self.max_packed_blocks / 2
    }

    fn may_have_file(&self, block: BlockId) -> bool {
        !is_short(block) || self.has_overflowed.load(Relaxed)
    }

    fn has_file(&self, block: BlockId) -> io::Result<bool> {
        Ok(self.may_have_file(block) && self.files.contains(block)?)
    }

    /// Whether a block is there, sound or not.
    pub fn contains(&self, block: BlockId) -> io::Result<bool> {
        Ok(self.packs.contains(block) || self.has_file(block)?)
    }

    /// Whether a block is in a segment, and so is durable. This does not block.
    pub fn is_packed(&self, block: BlockId) -> bool {
        self.packs.contains(block)
    }

    /// Whether it is known, without blocking, that a block is not there.
    pub fn surely_lacks(&self, block: BlockId) -> bool {
        !self.may_have_file(block) && !self.packs.contains(block)
    }

    /// Stores blocks, in place of any with their ids. If this fails, some may be stored.
    pub fn put(&self, blocks: &[&Block]) -> io::Result<()> {
        let has_room = self.packs.len() < self.max_packed_blocks;
        let mut packing = Vec::new();
        for &block in blocks {
            let id = block.id();
            if self.packs.contains(id) || self.would_pack(id) && has_room && !self.has_file(id)? {
                packing.push(block);
            } else {
                self.has_overflowed.fetch_or(is_short(id), Relaxed);
                self.files.put(block)?;
            }
        }
        if packing.is_empty() { Ok(()) } else { self.packs.put(&packing) }
    }

    /// Stores a block that is not here yet, by having `link` give its path to the file that another store has at that path.
    pub fn adopt(&self, block: BlockId, link: impl Fn(&str) -> io::Result<()>) -> io::Result<()> {
        self.has_overflowed.fetch_or(is_short(block), Relaxed);
        self.files.adopt(block, link)
    }

    /// The blocks of a span that are there, sound or not.
    pub fn blocks_of(&self, span: SpanId) -> io::Result<Vec<BlockId>> {
        let blocks = (0..span.geometry.width()).map(|index| span.block(index));
        blocks.filter_map(|it| self.contains(it).map(|has| has.then_some(it)).transpose()).collect()
    }

    /// Sees to it that a boot would find a sound block, and says whether it would not have.
    pub fn keep_listed(&self, block: &Block) -> io::Result<bool> {
        // A slot in a sector that cannot be read cannot be written alone, so then the block moves.
        self.packs.mend_slot(block.id()).or_else(|_| self.packs.put(&[block]).map(|()| true))
    }

    /// Removes those of `blocks` that are there. `gone` is told of each, even if it then fails.
    pub fn remove(&self, blocks: &[BlockId], gone: impl Fn(BlockId)) -> io::Result<()> {
        let (packed, others): (Vec<_>, Vec<_>) =
            blocks.iter().partition(|&&block| self.packs.contains(block));
        packed.iter().copied().for_each(&gone);
        // The files go even if this fails, since it may need their room.
        let unpacked = self.packs.remove(&packed);
        for block in others {
            if self.may_have_file(block) && self.files.remove(block)? {
                gone(block);
            }
        }
        unpacked
    }

    /// Makes the last change to a block durable.
    pub fn sync_block(&self, block: BlockId) -> io::Result<()> {
        if self.packs.contains(block) { Ok(()) } else { self.files.sync(block.span.volume) }
    }

    /// Makes every change to a volume durable.
    pub fn sync_volume(&self, volume: VolumeId) -> io::Result<()> {
        forgive(ErrorKind::NotFound, self.files.sync(volume))
    }

    /// Reads the checksums and the bytes of some pages, unchecked. The error is
    /// [`ErrorKind::NotFound`] without the block, and [`ErrorKind::UnexpectedEof`] if it is cut short.
    pub fn read(
        &self,
        block: BlockId,
        pages: &Range<u32>,
        wait: Wait,
    ) -> io::Result<(Bytes, Bytes)> {
        self.packs.read(block, pages, wait).unwrap_or_else(|| self.files.read(block, pages, wait))
    }

    /// The blocks of a volume, in any order.
    pub fn list(&self, volume: VolumeId) -> io::Result<Vec<BlockId>> {
        Ok([self.packs.list(volume), self.files.list(volume)?].concat())
    }

    /// Every volume that has blocks, and perhaps some that had, in order.
    pub fn volumes(&self) -> io::Result<Vec<VolumeId>> {
        let mut volumes = [self.packs.volumes(), self.files.volumes()?].concat();
        volumes.sort_unstable();
        volumes.dedup();
        Ok(volumes)
    }
}

#[test]
fn short_blocks_get_files_while_the_index_is_full_and_are_never_in_both() {
    use tidewater_protocol::{FileId, volume::Geometry};

    let (dir, volume) = (tempfile::tempdir().unwrap(), VolumeId(0));
    let open = || {
        let (files, space) =
            (crate::LocalDirectory::lock(dir.path()).unwrap(), Space::new(1 << 20));
        Store::open(Arc::new(files), 2, &space).map(|store| (store, space.usage().used_bytes))
    };
    let blocks = [0, 1, 2].map(|number| {
        let bytes = [Bytes::from("short")];
        let span = crate::CodedSpan::new(volume, Geometry::Copies, FileId([1; 16]), number, &bytes);
        span.unwrap().blocks()[0].clone()
    });
    let [first, second, third] = blocks.each_ref().map(|block| block.id());
    let (store, _) = open().unwrap();
    blocks.iter().for_each(|block| store.put(&[block]).unwrap());
    assert_eq!(store.files.list(volume).unwrap(), [third]);
    store.remove(&[first], drop).unwrap();
    drop(store);

    let (store, used_bytes) = open().unwrap();
    assert!(used_bytes == 8192 && !store.surely_lacks(third));
    store.put(&[&blocks[2]]).unwrap();
    assert_eq!(store.list(volume).unwrap(), [second, third]);
    assert_eq!(store.read(third, &(0..1), Wait::AsNeeded).unwrap().1, "short");
    store.remove(&[second, third], drop).unwrap();
    assert_eq!(store.list(volume).unwrap(), []);
}
