//! A disk: blocks that are written once, within a cap, under their volumes' epochs.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use tidewater_protocol::block::{BlockId, Listing, PAGE_BYTES, Refusal};
use tidewater_protocol::volume::Epoch;
use tidewater_protocol::{ClusterId, DiskId, VolumeId};

use crate::block_files::BlockFiles;
use crate::epochs::Epochs;
use crate::file_system::forgive;
use crate::pages::Extent;
use crate::space::Space;
use crate::{Block, BlockStore, FileSystem, OpenError, Usage, identity};

/// Changes to one block take turns. Blocks share this many locks, so that few others wait with them.
const LOCKS: usize = 4096;

/// The file that tries whether a disk can be written again.
const PROBE: &str = "probe";

/// One directory of blocks. Every method but [`Disk::id`] may block.
pub struct Disk {
    cluster: ClusterId,
    id: DiskId,
    files: Arc<dyn FileSystem>,
    store: Box<dyn BlockStore>,
    epochs: Epochs,
    space: Space,
    locks: Vec<Mutex<()>>,
    /// Whether the device has failed since it was last probed.
    suspect: AtomicBool,
}

impl Disk {
    /// Opens the disk in `files`. If that is empty, it becomes a new disk with the id `fresh`.
    pub fn open(
        files: Arc<dyn FileSystem>,
        cluster: ClusterId,
        fresh: DiskId,
        cap_bytes: u64,
    ) -> Result<Disk, OpenError> {
        let id = identity::establish(&*files, cluster, fresh)?;
        let epochs = Epochs::open(files.clone())?;
        let store = Box::new(BlockFiles::open(files.clone())?);
        let mut used_bytes = 0;
        for volume in store.volumes()? {
            used_bytes += store.list(volume)?.iter().map(|&id| store.cost_bytes(id)).sum::<u64>();
        }
        let space = Space::new(cap_bytes, used_bytes);
        let locks = (0..LOCKS).map(|_| Mutex::default()).collect();
        Ok(Disk { cluster, id, files, store, epochs, space, locks, suspect: false.into() })
    }

    /// Its id.
    pub fn id(&self) -> DiskId {
        self.id
    }

    /// How full it is. This fails if it has been emptied or unmounted, or cannot be written.
    pub fn usage(&self) -> Result<Usage, Refusal> {
        self.attempt(|| {
            self.files.open(&identity::file_name(self.cluster, self.id))?;
            if self.suspect.swap(false, Relaxed) {
                forgive(ErrorKind::StorageFull, self.probe())?;
            }
            Ok(self.space.usage(self.files.available_bytes()?))
        })
    }

    fn probe(&self) -> io::Result<()> {
        let mut file = self.files.create(PROBE)?;
        file.append(&[0; PAGE_BYTES])?;
        file.sync()?;
        forgive(ErrorKind::NotFound, self.files.remove(PROBE))
    }

    /// Durably stores a new block. One that is there already must be the same.
    pub fn write(&self, block: &Block, epoch: Epoch) -> Result<(), Refusal> {
        self.change(block.id(), epoch, |is_there| {
            if !is_there {
                return self.add(block, |usage| usage.room_bytes);
            }
            match self.read_block(block.id()) {
                Ok(stored) if stored == *block => Ok(()),
                Ok(_) | Err(Refusal::Damaged) => Err(Refusal::Conflict),
                Err(other) => Err(other),
            }
        })
    }

    /// Durably stores a block in place of whatever is there, in the slack if need be.
    pub fn replace(&self, block: &Block, epoch: Epoch) -> Result<(), Refusal> {
        self.change(block.id(), epoch, |is_there| match is_there {
            true => self.attempt(|| self.store.put(block)),
            false => self.add(block, |usage| usage.capacity_bytes.saturating_sub(usage.used_bytes)),
        })
    }

    /// Acknowledges a block that is there already, without reading it.
    pub fn confirm(&self, block: BlockId, epoch: Epoch) -> Result<(), Refusal> {
        Extent::of(block, &(0..1))?;
        self.change(block, epoch, |is_there| {
            if is_there {
                return Ok(());
            }
            let usage = self.space.usage(self.attempt(|| self.files.available_bytes())?);
            let fits = self.store.cost_bytes(block) <= usage.room_bytes;
            Err(if fits { Refusal::Missing } else { Refusal::Full })
        })
    }

    /// Runs `put`, which is told whether the block is there, and makes what it did durable.
    fn change(
        &self,
        block: BlockId,
        epoch: Epoch,
        put: impl FnOnce(bool) -> Result<(), Refusal>,
    ) -> Result<(), Refusal> {
        let volume = block.span.volume;
        self.epochs.admit(volume, epoch)?;
        let turn = self.lock(block);
        put(self.attempt(|| self.store.contains(block))?)?;
        drop(turn);
        self.attempt(|| self.store.sync(volume))?;
        // This is the check that counts. If it passes, the block showed before the epoch rose, so
        // any listing under the new epoch has it. If not, the block is left to be reaped.
        self.epochs.admit(volume, epoch)
    }

    fn add(&self, block: &Block, allowance: fn(Usage) -> u64) -> Result<(), Refusal> {
        let cost = self.store.cost_bytes(block.id());
        self.space.take(cost, self.attempt(|| self.files.available_bytes())?, allowance)?;
        self.attempt(|| self.store.put(block)).inspect_err(|_| self.space.give_back(cost))
    }

    /// Reads the checksums and the bytes of some pages, without comparing them.
    pub fn read(&self, block: BlockId, pages: Range<u32>) -> Result<(Bytes, Bytes), Refusal> {
        Extent::of(block, &pages)?;
        self.store.read(block, pages).map_err(|error| match error.kind() {
            ErrorKind::NotFound => Refusal::Missing,
            ErrorKind::UnexpectedEof => Refusal::Damaged,
            // One bad sector is no reason to give up a disk, and writing the block again mends it.
            _ => {
                self.refusal(error);
                self.usage().err().unwrap_or(Refusal::Damaged)
            }
        })
    }

    /// Reads a whole block, and checks it.
    pub fn read_block(&self, block: BlockId) -> Result<Block, Refusal> {
        let (sums, data) = self.read(block, block.span.pages())?;
        Block::check(block, sums, data)
    }

    /// Durably erases those of `blocks` that are there.
    pub fn erase(&self, blocks: &[BlockId]) -> Result<(), Refusal> {
        for &block in blocks.iter().filter(|block| block.is_valid()) {
            let _turn = self.lock(block);
            if self.attempt(|| self.store.remove(block))? {
                self.space.give_back(self.store.cost_bytes(block));
            }
        }
        let volumes: BTreeSet<_> = blocks.iter().map(|block| block.span.volume).collect();
        volumes.into_iter().try_for_each(|volume| self.sync_if_present(volume))
    }

    fn sync_if_present(&self, volume: VolumeId) -> Result<(), Refusal> {
        self.attempt(|| forgive(ErrorKind::NotFound, self.store.sync(volume)))
    }

    /// Durably refuses writes to `volume` under any epoch before this one. Returns the epoch that is
    /// now enforced.
    pub fn enforce(&self, volume: VolumeId, epoch: Epoch) -> Result<Epoch, Refusal> {
        self.attempt(|| self.epochs.raise(volume, epoch))
    }

    /// A page of the blocks of `volume`.
    pub fn list(&self, volume: VolumeId, after: Option<BlockId>) -> Result<Listing, Refusal> {
        let epoch = self.epochs.get(volume);
        let mut blocks = self.attempt(|| self.store.list(volume))?;
        // Repair will count on what is listed, so a power cut must not take any of it back.
        self.sync_if_present(volume)?;
        // A directory that has been unmounted looks empty, and that is not the same thing.
        self.usage()?;
        blocks.retain(|&block| Some(block) > after);
        blocks.sort_unstable();
        let more = blocks.len() > Listing::MAX_BLOCKS;
        blocks.truncate(Listing::MAX_BLOCKS);
        Ok(Listing { epoch, blocks, more })
    }

    /// Every volume that it holds blocks of, and perhaps some that it did, in order.
    pub fn volumes(&self) -> Result<Vec<VolumeId>, Refusal> {
        let mut volumes = self.attempt(|| self.store.volumes())?;
        volumes.sort_unstable();
        Ok(volumes)
    }

    fn lock(&self, block: BlockId) -> MutexGuard<'_, ()> {
        let spread = block.span.file.random().wrapping_add(block.span.number.into());
        self.locks[spread as usize % LOCKS].lock()
    }

    fn attempt<T>(&self, work: impl FnOnce() -> io::Result<T>) -> Result<T, Refusal> {
        work().map_err(|error| self.refusal(error))
    }

    fn refusal(&self, error: io::Error) -> Refusal {
        if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) {
            return Refusal::Full;
        }
        if !self.suspect.swap(true, Relaxed) {
            tracing::warn!(disk = %self.id, %error, "a disk failed");
        }
        Refusal::Broken
    }
}
