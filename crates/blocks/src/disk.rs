//! A disk: blocks that are written once, within a cap, under their volumes' epochs.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use tidewater_protocol::block::{BlockId, BlockServiceError, Listing, PAGE_BYTES, SpanId};
use tidewater_protocol::format::Level;
use tidewater_protocol::generation::Generation;
use tidewater_protocol::volume::Epoch;
use tidewater_protocol::witness::Testimony;
use tidewater_protocol::{ClusterId, DiskId, Time, VolumeId};

use crate::epochs::Epochs;
use crate::file_system::forgive;
use crate::generation::GenerationFile;
use crate::held::Held;
use crate::kept::Kept;
use crate::pages::Extent;
use crate::space::Space;
use crate::store::{MAX_PACKED_BLOCKS, Store, cost_bytes};
use crate::{
    Block, FileSystem, OpenError, ScrubTimes, SweepMark, Usage, Wait, identity, scrub_times,
    sweep_mark, testimony,
};

/// Changes to one block take turns. Blocks share this many locks, so that few others wait with them.
const LOCKS: usize = 4096;

/// Writers wait for an erasure, so a long one is done this many blocks at a time.
const ERASED_AT_ONCE: usize = 64;

/// The same for a disk that spins and keeps them. It may have to copy 4 MiB for each, in 60 ms.
const COPIED_AT_ONCE: usize = 8;

/// The file that tries whether a device works, and what is in it. Zeros need not reach the device.
pub(crate) const PROBE: &str = "probe";
const PROBE_BYTE: u8 = 0x5a;

/// One directory of blocks. Its methods may block, unless they say otherwise.
pub struct Disk {
    identity: identity::Identity,
    files: Arc<dyn FileSystem>,
    store: Store,
    kept: Kept,
    held: Held,
    epochs: Epochs,
    generation: GenerationFile,
    space: Space,
    locks: Vec<Mutex<()>>,
    /// How many blocks of each volume it has acknowledged since it was opened.
    acknowledged: Mutex<BTreeMap<VolumeId, u64>>,
    /// Whether the device has failed since it last passed a probe.
    suspect: AtomicBool,
    /// Erasures queue here, before they take any lock that writers need. So a write waits for the syncs of one
    /// erasure, however many are due. Behind eight, on a disk whose syncs took 20 ms, publishes were refused.
    erasing: Mutex<()>,
    probing: Mutex<()>,
    testifying: Mutex<()>,
}

impl Disk {
    /// Opens the disk in `files`. If that is empty, it becomes a new disk with the id `fresh`.
    pub fn open(
        files: Arc<dyn FileSystem>,
        cluster: ClusterId,
        fresh: DiskId,
        cap_bytes: u64,
    ) -> Result<Disk, OpenError> {
        Disk::open_up_to(Level::NEWEST, files, cluster, fresh, cap_bytes)
    }

    /// The same, for a release that knows no level after `newest`.
    pub fn open_up_to(
        newest: Level,
        files: Arc<dyn FileSystem>,
        cluster: ClusterId,
        fresh: DiskId,
        cap_bytes: u64,
    ) -> Result<Disk, OpenError> {
        let identity = identity::establish(&*files, cluster, fresh, newest)?;
        let epochs = Epochs::open(files.clone())?;
        let generation = GenerationFile::open(files.clone())?;
        let space = Space::new(cap_bytes);
        let store = Store::open(files.clone(), MAX_PACKED_BLOCKS, &space)?;
        let kept = Kept::open(files.clone(), &space)?;
        let locks = (0..LOCKS).map(|_| Mutex::default()).collect();
        Ok(Disk {
            identity,
            files,
            store,
            kept,
            held: Held::default(),
            epochs,
            generation,
            space,
            locks,
            acknowledged: Mutex::default(),
            suspect: false.into(),
            erasing: Mutex::default(),
            probing: Mutex::default(),
            testifying: Mutex::default(),
        })
    }

    /// Has it keep each block that is erased or overwritten, for that much of the time that [`Disk::tick`] counts.
    pub fn keeping_erased(mut self, keep_for: Option<Duration>) -> Disk {
        self.kept.keep_for = keep_for;
        self
    }

    /// What was given to [`Disk::keeping_erased`]. This does not block.
    pub fn keep_erased(&self) -> Option<Duration> {
        self.kept.keep_for
    }

    /// How long to wait before the next [`Disk::tick`], unless it keeps nothing and never will. This does not block.
    pub fn tick_period(&self) -> Option<Duration> {
        self.kept.tick_period()
    }

    /// Durably notes that it has run for one such `period` since the last call, and gives up the kept blocks whose time is up.
    pub fn tick(&self, period: Duration) -> Result<(), BlockServiceError> {
        for some in self.held.tick(period).chunks(ERASED_AT_ONCE) {
            let _alone = self.erasing.lock();
            let _turns = self.lock(some.iter().copied());
            self.remove(&Vec::from_iter(some.iter().copied().filter(|&it| self.held.is_due(it))))?;
        }
        self.attempt(|| self.kept.tick(period, &self.space))
    }

    /// Its id. This does not block.
    pub fn id(&self) -> DiskId {
        self.identity.disk
    }

    /// The level that it is durably marked with. Nothing of a later one may be put on it. This does not block.
    pub fn level(&self) -> Level {
        self.identity.level()
    }

    /// Durably marks it with `level`, unless it has that or a higher one.
    pub fn raise_level(&self, level: Level) -> Result<(), BlockServiceError> {
        self.attempt(|| self.identity.raise(&*self.files, level))
    }

    /// Says whether the device has to seek, which decides what is packed from now on. This does not block.
    pub fn set_spinning(&self, spins: bool) {
        self.store.spins.store(spins, Relaxed);
    }

    /// Whether a new block would be packed. Such blocks are best written many at a time. This does not block.
    pub fn would_pack(&self, block: BlockId) -> bool {
        self.store.would_pack(block)
    }

    /// How full it is. This fails if it has been emptied or unmounted, or cannot be written.
    pub fn usage(&self) -> Result<Usage, BlockServiceError> {
        self.attempt(|| {
            self.identity.confirm(&*self.files)?;
            // A device may take longer to fail than the next caller does to come.
            if self.suspect.load(Relaxed) {
                self.try_device()?;
                self.store.restore_directories()?;
                self.suspect.store(false, Relaxed);
            }
            self.measure()
        })
    }

    fn measure(&self) -> io::Result<Usage> {
        self.space.note_device(self.files.available_bytes()?);
        Ok(self.space.usage())
    }

    /// Tries whether the device itself works. If not, [`Disk::usage`] fails until it does.
    pub fn probe(&self) -> Result<(), BlockServiceError> {
        self.usage().and_then(|_| self.attempt(|| self.try_device()))
    }

    /// Writes a page, syncs it and reads it back. A device that is full passes.
    fn try_device(&self) -> io::Result<()> {
        let _alone = self.probing.lock();
        let round_trip = || {
            let mut file = self.files.create(PROBE)?;
            file.write_at(0, &[&[PROBE_BYTE; PAGE_BYTES]])?;
            file.sync()?;
            file.uncache();
            let read = self.files.open(PROBE, Wait::AsNeeded)?.read(0..PAGE_BYTES)?;
            // The name stays, so that whoever copies the directory does not see it come and go.
            file.truncate(0)?;
            file.sync()?;
            match read.iter().all(|&byte| byte == PROBE_BYTE) {
                true => Ok(()),
                false => Err(io::Error::other("it gave back other bytes than were written")),
            }
        };
        forgive(ErrorKind::QuotaExceeded, forgive(ErrorKind::StorageFull, round_trip()))
    }

    /// Durably stores a new block. One that is there already must be the same.
    pub fn write(&self, block: &Block, epoch: Epoch) -> Result<(), BlockServiceError> {
        self.write_all(&[(block, epoch)])[0]
    }

    /// Like [`Disk::write`] of each block, except that the [packed](Disk::would_pack) ones share syncs.
    pub fn write_all<'a>(
        &self,
        writes: &[(&'a Block, Epoch)],
    ) -> Vec<Result<(), BlockServiceError>> {
        let _turns = self.lock(writes.iter().map(|(block, _)| block.id()));
        let (measured, mut new) = (self.attempt(|| self.measure()), Vec::<&Block>::new());
        let mut admit = |&(block, epoch): &(&'a Block, Epoch)| {
            measured.and_then(|_| self.epochs.admit(block.id().span.volume, epoch))?;
            self.take_room_if_new(block, &mut new)
        };
        let admitted: Vec<_> = writes.iter().map(&mut admit).collect();
        let added = self.add(&new);
        let finish =
            |(admitted, &(block, epoch)): (Result<(), BlockServiceError>, &(&Block, _))| {
                admitted.and(added).and_then(|()| self.acknowledge(block.id(), epoch))
            };
        admitted.into_iter().zip(writes).map(finish).collect()
    }

    /// Adds a block to the `new` ones of a batch, unless the very same is among them or is stored.
    fn take_room_if_new<'a>(
        &self,
        block: &'a Block,
        new: &mut Vec<&'a Block>,
    ) -> Result<(), BlockServiceError> {
        let id = block.id();
        let other = match new.iter().find(|other| other.id() == id) {
            Some(&other) => Ok(other.clone()),
            None if self.attempt(|| self.store.contains(id))? => self.read_block(id),
            None => {
                self.space.take(id, |usage| usage.room_bytes)?;
                new.push(block);
                return Ok(());
            }
        };
        match other {
            Ok(other) if other == *block => Ok(()),
            Ok(_) | Err(BlockServiceError::Damaged) => Err(BlockServiceError::Conflict),
            Err(refusal) => Err(refusal),
        }
    }

    /// Durably stores a block in place of whatever is there, in the slack if need be.
    pub fn replace(&self, block: &Block, epoch: Epoch) -> Result<(), BlockServiceError> {
        let (id, _turn) = (block.id(), self.lock([block.id()]));
        self.epochs.admit(id.span.volume, epoch)?;
        let slack = |usage: Usage| usage.capacity_bytes.saturating_sub(usage.used_bytes);
        if self.attempt(|| self.store.contains(id))? {
            if self.kept.keep_for.is_some()
                && let Some(old) = self.worth_keeping(id)?.filter(|old| old != block)
            {
                if slack(self.attempt(|| self.measure())?) < cost_bytes(id) {
                    return Err(BlockServiceError::Full);
                }
                self.add_kept(&[old], &[])?;
            }
            self.attempt(|| self.store.put(&[block]))?;
        } else {
            self.attempt(|| self.measure())?;
            self.space.take(id, slack)?;
            self.add(&[block])?;
        }
        self.acknowledge(id, epoch)
    }

    /// Acknowledges a block that is there already, without reading it.
    pub fn confirm(&self, block: BlockId, epoch: Epoch) -> Result<(), BlockServiceError> {
        Extent::of(block, &(0..1))?;
        self.epochs.admit(block.span.volume, epoch)?;
        let (usage, _turn) = (self.attempt(|| self.measure())?, self.lock([block]));
        match self.attempt(|| self.store.contains(block))? {
            true => self.acknowledge(block, epoch),
            false if cost_bytes(block) <= usage.room_bytes => Err(BlockServiceError::Missing),
            false => Err(BlockServiceError::Full),
        }
    }

    /// What [`Disk::confirm`] would say, unless the device has just failed or filled, if the index of packed
    /// blocks is enough to tell. This does not block.
    pub fn confirm_from_index(
        &self,
        block: BlockId,
        epoch: Epoch,
    ) -> Option<Result<(), BlockServiceError>> {
        if !block.is_valid() || self.suspect.load(Relaxed) {
            return None;
        }
        self.epochs.admit(block.span.volume, epoch).ok()?;
        if self.store.surely_lacks(block) {
            let has_room = cost_bytes(block) <= self.space.usage().room_bytes;
            return has_room.then_some(Err(BlockServiceError::Missing));
        }
        let _turn = self.locks[lock_number(block)].try_lock()?;
        self.store.is_packed(block).then(|| self.acknowledge(block, epoch))
    }

    /// Stores blocks whose room has been taken.
    fn add(&self, blocks: &[&Block]) -> Result<(), BlockServiceError> {
        self.attempt(|| self.store.put(blocks)).inspect_err(|_| {
            let is_unstored = |id: &BlockId| !self.store.contains(*id).unwrap_or(false);
            let unstored = blocks.iter().map(|block| block.id()).filter(is_unstored);
            unstored.for_each(|id| self.space.give_back(id));
        })
    }

    /// Makes a block that is there durable, and checks its writer's epoch again.
    fn acknowledge(&self, block: BlockId, epoch: Epoch) -> Result<(), BlockServiceError> {
        self.held.release(block, &self.space);
        self.attempt(|| self.store.sync_block(block))?;
        self.generation.note_write();
        *self.acknowledged.lock().entry(block.span.volume).or_default() += 1;
        // This is the check that counts. If it passes, the block showed before the epoch rose, so
        // any listing under the new epoch has it. If not, the block is left to be reaped.
        self.epochs.admit(block.span.volume, epoch)
    }

    /// Reads the checksums and the bytes of some pages, without comparing them.
    pub fn read(
        &self,
        block: BlockId,
        pages: Range<u32>,
    ) -> Result<(Bytes, Bytes), BlockServiceError> {
        self.read_waiting(block, pages, Wait::AsNeeded)
    }

    /// Like [`Disk::read`], but a disk that spins reads the rest of the block too, so that it is in the cache.
    pub fn read_ahead(
        &self,
        block: BlockId,
        pages: Range<u32>,
    ) -> Result<(Bytes, Bytes), BlockServiceError> {
        if self.store.spins.load(Relaxed) && block.is_valid() && pages.end < block.span.pages().end
        {
            _ = self.read(block, pages.start..block.span.pages().end);
        }
        self.read(block, pages)
    }

    fn read_waiting(
        &self,
        block: BlockId,
        pages: Range<u32>,
        wait: Wait,
    ) -> Result<(Bytes, Bytes), BlockServiceError> {
        Extent::of(block, &pages)?;
        self.store.read(block, &pages, wait).map_err(|error| match error.kind() {
            ErrorKind::NotFound => BlockServiceError::Missing,
            ErrorKind::UnexpectedEof | ErrorKind::InvalidData => BlockServiceError::Damaged,
            // One bad sector is no reason to give up a disk, and writing the block again mends it.
            _ => {
                self.refusal(error);
                self.usage().err().unwrap_or(BlockServiceError::Damaged)
            }
        })
    }

    /// Like [`Disk::read`], if that needs no more than memory. This does not block.
    pub fn read_cached(&self, block: BlockId, pages: &Range<u32>) -> Option<(Bytes, Bytes)> {
        self.store.read(block, pages, Wait::Never).ok()
    }

    /// Reads a whole block, and checks it.
    pub fn read_block(&self, block: BlockId) -> Result<Block, BlockServiceError> {
        let (sums, data) = self.read(block, block.span.pages())?;
        Block::check(block, sums, data)
    }

    /// The same, as the device has it. The page cache may still have a sound copy of a block that has rotted there.
    pub fn read_from_device(&self, block: BlockId) -> Result<Block, BlockServiceError> {
        let (sums, data) = self.read_waiting(block, block.span.pages(), Wait::Always)?;
        Block::check(block, sums, data)
    }

    /// Checks a whole block, as the device has it, against its span's digest. Returns whether the record of where it is had to be mended.
    pub fn scrub(&self, id: BlockId) -> Result<bool, BlockServiceError> {
        let block = self.read_from_device(id)?.authenticate()?;
        let _turn = self.lock([id]);
        self.attempt(|| self.store.keep_listed(&block))
    }

    /// Durably erases those of `blocks` that are there. It needs no room: see [`Held`].
    pub fn erase(&self, blocks: &[BlockId]) -> Result<(), BlockServiceError> {
        let blocks: BTreeSet<_> = blocks.iter().copied().filter(|it| it.is_valid()).collect();
        let volumes: BTreeSet<_> = blocks.iter().map(|block| block.span.volume).collect();
        // Blocks that are of an age mostly share a segment.
        let mut blocks = Vec::from_iter(blocks);
        blocks.sort_by_key(|block| block.span.file);
        let keeps = self.kept.keep_for.is_some();
        let is_slow = keeps && self.store.spins.load(Relaxed);
        for some in blocks.chunks(if is_slow { COPIED_AT_ONCE } else { ERASED_AT_ONCE }) {
            let _alone = self.erasing.lock();
            let _turns = self.lock(some.iter().copied());
            let some = Vec::from_iter(some.iter().copied().filter(|&it| !self.held.contains(it)));
            match if keeps { self.keep(&some) } else { Ok(()) } {
                Err(BlockServiceError::Full) => self.hold(&some)?,
                kept => kept.and_then(|()| self.remove(&some))?,
            }
        }
        volumes.into_iter().try_for_each(|volume| self.attempt(|| self.store.sync_volume(volume)))
    }

    /// The caller holds their locks.
    fn remove(&self, blocks: &[BlockId]) -> Result<(), BlockServiceError> {
        let gone = |block| {
            self.held.release(block, &self.space);
            self.space.give_back(block);
        };
        self.attempt(|| self.store.remove(blocks, gone))
    }

    /// Keeps those of `blocks` that are there in their places, which needs no room. The caller holds their locks.
    fn hold(&self, blocks: &[BlockId]) -> Result<(), BlockServiceError> {
        // Part of the next tick has passed already, and must not count.
        let time = self.kept.keep_for.into_iter().chain(self.kept.tick_period()).sum();
        for &id in blocks {
            if self.attempt(|| self.store.contains(id))? {
                self.held.hold(id, time, &self.space);
            }
        }
        Ok(())
    }

    /// Durably keeps those of `blocks` that are there. The caller holds their locks.
    fn keep(&self, blocks: &[BlockId]) -> Result<(), BlockServiceError> {
        let (mut copies, mut linked) = (Vec::new(), Vec::new());
        for &id in blocks {
            if !self.attempt(|| self.store.contains(id))? {
                continue;
            }
            match !self.store.is_packed(id) && self.attempt(|| self.kept.can_link(id))? {
                true => linked.push(id),
                false => copies.extend(self.worth_keeping(id)?),
            }
        }
        self.add_kept(&copies, &linked)
    }

    fn add_kept(&self, copies: &[Block], linked: &[BlockId]) -> Result<(), BlockServiceError> {
        let spins = self.store.spins.load(Relaxed);
        self.attempt(|| self.kept.add((copies, linked), spins, &self.space))
    }

    /// A block that is there, unless it is damaged or forged. One error of the device looks like damage, so it is read twice.
    fn worth_keeping(&self, id: BlockId) -> Result<Option<Block>, BlockServiceError> {
        match self.read_authentic(id).or_else(|_| self.read_authentic(id)) {
            Err(BlockServiceError::Damaged) => Ok(None),
            read => read.map(Some),
        }
    }

    fn read_authentic(&self, id: BlockId) -> Result<Block, BlockServiceError> {
        let (sums, data) = self.read(id, id.span.pages())?;
        Block::check_authentic(id, sums, data)
    }

    /// Reads a whole block that matches its span's digest, even if that is only kept.
    pub fn read_even_if_erased(&self, id: BlockId) -> Result<Block, BlockServiceError> {
        // A block is kept before it is erased, so in this order it is not missed.
        match self.read_authentic(id) {
            Err(BlockServiceError::Invalid) => Err(BlockServiceError::Invalid),
            read => read.or_else(|refusal| self.kept.read(id).ok_or(refusal)),
        }
    }

    /// The blocks of a span that it has or keeps, sound or not.
    pub fn find_even_if_erased(
        &self,
        span: SpanId,
    ) -> Result<BTreeSet<BlockId>, BlockServiceError> {
        let live = self.attempt(|| self.store.blocks_of(span))?;
        Ok(live.into_iter().chain(self.attempt(|| self.kept.blocks_of(span))?).collect())
    }

    /// Durably refuses writes to `volume` under any epoch before this one. Returns the epoch that is
    /// now enforced.
    pub fn enforce(&self, volume: VolumeId, epoch: Epoch) -> Result<Epoch, BlockServiceError> {
        self.attempt(|| self.epochs.raise(volume, epoch))
    }

    /// Its generation. This does not block.
    pub fn generation(&self) -> Generation {
        self.generation.get()
    }

    /// When the youngest file was born that it had a block of when it was opened. This does not block.
    pub fn latest_birth_at_start(&self) -> Time {
        self.store.latest_birth_at_start
    }

    /// Whether it has acknowledged a block since its generation last advanced. This does not block.
    pub fn is_written(&self) -> bool {
        self.generation.is_written()
    }

    /// How many blocks of each volume it has acknowledged since it was opened. This does not block.
    pub fn acknowledged(&self) -> BTreeMap<VolumeId, u64> {
        self.acknowledged.lock().clone()
    }

    /// Durably advances its generation to `next`, unless it is there already.
    pub fn advance_generation(&self, next: Generation) -> Result<(), BlockServiceError> {
        self.attempt(|| self.generation.advance(next))
    }

    /// A page of the blocks of `volume`.
    pub fn list(
        &self,
        volume: VolumeId,
        after: Option<BlockId>,
    ) -> Result<Listing, BlockServiceError> {
        let epoch = self.epochs.get(volume);
        let mut blocks = self.attempt(|| self.store.list(volume))?;
        // Repair will count on what is listed, so a power cut must not take any of it back.
        self.attempt(|| self.store.sync_volume(volume))?;
        // A directory that has been unmounted looks empty, and that is not the same thing.
        self.usage()?;
        blocks.retain(|&block| Some(block) > after && !self.held.contains(block));
        blocks.sort_unstable();
        let more = blocks.len() > Listing::MAX_BLOCKS;
        blocks.truncate(Listing::MAX_BLOCKS);
        Ok(Listing { epoch, blocks, more })
    }

    /// Every volume that it holds blocks of, and perhaps some that it did, in order.
    pub fn volumes(&self) -> Result<Vec<VolumeId>, BlockServiceError> {
        self.attempt(|| self.store.volumes())
    }

    /// What was last given to [`Disk::set_scrub_times`], unless that cannot be read.
    pub fn scrub_times(&self) -> Option<ScrubTimes> {
        scrub_times::load(&*self.files)
    }

    /// Durably notes when each volume was last scrubbed. Calls must take turns.
    pub fn set_scrub_times(&self, times: &ScrubTimes) -> Result<(), BlockServiceError> {
        self.attempt(|| scrub_times::save(&*self.files, times))
    }

    /// What was last given to [`Disk::set_sweep_mark`].
    pub fn sweep_mark(&self) -> Result<SweepMark, BlockServiceError> {
        self.attempt(|| sweep_mark::load(&*self.files))
    }

    /// Durably notes how far it has been swept. Calls must take turns.
    pub fn set_sweep_mark(&self, mark: SweepMark) -> Result<(), BlockServiceError> {
        self.attempt(|| sweep_mark::save(&*self.files, mark))
    }

    /// All that was given to [`Disk::add_testimony`]. A disk that has been emptied does not answer.
    pub fn testimony(&self) -> Result<Testimony, BlockServiceError> {
        let _alone = self.testifying.lock();
        self.usage().and_then(|_| self.attempt(|| testimony::load(&*self.files)))
    }

    /// Durably adds to what the disk can testify to.
    pub fn add_testimony(&self, news: &Testimony) -> Result<(), BlockServiceError> {
        let _alone = self.testifying.lock();
        self.usage().and_then(|_| self.attempt(|| testimony::add(&*self.files, news)))
    }

    /// Durably takes back its testimony to any tide mark after `latest`.
    pub fn lower_tide_mark(&self, latest: Time) -> Result<(), BlockServiceError> {
        let _alone = self.testifying.lock();
        self.usage().and_then(|_| self.attempt(|| testimony::lower(&*self.files, latest)))
    }

    /// Locks are taken in the order of their numbers, so those who take several cannot deadlock.
    fn lock(&self, blocks: impl IntoIterator<Item = BlockId>) -> Vec<MutexGuard<'_, ()>> {
        let numbers: BTreeSet<_> = blocks.into_iter().map(lock_number).collect();
        numbers.into_iter().map(|number| self.locks[number].lock()).collect()
    }

    fn attempt<T>(&self, work: impl FnOnce() -> io::Result<T>) -> Result<T, BlockServiceError> {
        work().map_err(|error| self.refusal(error))
    }

    fn refusal(&self, error: io::Error) -> BlockServiceError {
        if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) {
            return BlockServiceError::Full;
        }
        if !self.suspect.swap(true, Relaxed) {
            tracing::warn!(disk = %self.id(), %error, "a disk failed");
        }
        BlockServiceError::Broken
    }
}

fn lock_number(block: BlockId) -> usize {
    block.span.file.random().wrapping_add(block.span.number.into()) as usize % LOCKS
}
