//! Erased blocks that a disk keeps for a time, so that a backup can still read them: the setting `keep_erased`.
//!
//! A block is put here durably before it leaves the disk's [`Store`], so nothing else on the node has to know of kept
//! blocks. Those that are erased at about the same time form a *batch*: a store of its own in `kept/CLOSES.KEEP/`, which
//! is removed whole. A long block gets there by a hard link, and a packed one is copied.
//!
//! Time is the disk's *uptime*, the name of an empty file, `kept/uptime.MS`. Only [`Kept::tick`] advances it, so no
//! wall clock, no outage and no caller can shorten the time. See journal/keeping-erased-blocks.md.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use tidewater_protocol::VolumeId;
use tidewater_protocol::block::{BlockId, SpanId};

use crate::file_system::{forgive, restore_directory};
use crate::space::Space;
use crate::store::{MAX_PACKED_BLOCKS, Store, cost_bytes};
use crate::subdirectory::Subdirectory;
use crate::{Block, FileSystem, Wait, block_files, packs};

/// The directory that holds it all. A disk that has never kept a block has none.
pub(crate) const DIR: &str = "kept";

const UPTIME: &str = "uptime.";

/// A batch takes blocks for this part of the time. So 3% more room is used on average, and a search looks in 17 places.
const BATCHES: u32 = 16;

/// The uptime is stored this often in the time, within these bounds. A restart loses one tick at most.
const TICKS: u32 = 64;
const SHORTEST_TICK: Duration = Duration::from_millis(100);
const LONGEST_TICK: Duration = Duration::from_mins(1);

pub(crate) struct Kept {
    files: Arc<dyn FileSystem>,
    /// The setting. Without it nothing more is kept, and each batch lasts as long as it was meant to.
    pub keep_for: Option<Duration>,
    /// By their directories.
    batches: RwLock<BTreeMap<String, Arc<Batch>>>,
    /// Held while blocks are added, so that the uptime cannot pass them meanwhile.
    clock: Mutex<Clock>,
}

struct Clock {
    /// Only ever what is durable.
    uptime: Duration,
    /// The batch that takes blocks. None is added to after a boot.
    open: Option<Arc<Batch>>,
}

struct Batch {
    dir: String,
    /// All uptime beyond this has passed after its last block was erased.
    closes: Duration,
    /// The setting under which it was made.
    keep_for: Duration,
    store: Store,
    bytes: AtomicU64,
    /// Spares a search the batches that cannot have a block.
    volumes: Mutex<BTreeSet<VolumeId>>,
}

fn millis(text: &str) -> Option<Duration> {
    text.parse().ok().map(Duration::from_millis)
}

fn tick_for(keep_for: Duration) -> Duration {
    Duration::from_millis((keep_for / TICKS).clamp(SHORTEST_TICK, LONGEST_TICK).as_millis() as u64)
}

impl Kept {
    /// Finds what is kept, and counts it in `space`.
    pub fn open(files: Arc<dyn FileSystem>, space: &Space) -> io::Result<Kept> {
        let names = forgive(ErrorKind::NotFound, files.list(DIR))?;
        if !names.is_empty() {
            // The last process may have died between making a name and syncing it.
            files.sync_dir(DIR)?;
        }
        let uptimes = names.iter().filter_map(|name| millis(name.strip_prefix(UPTIME)?));
        let (uptime, mut batches) = (uptimes.max().unwrap_or_default(), BTreeMap::new());
        for name in &names {
            let times = name.split_once('.').and_then(|(a, b)| millis(a).zip(millis(b)));
            let Some((closes, keep_for)) = times else { continue };
            // Only a batch that was half made or half removed needs room to open. It waits for the next boot.
            let opened = Batch::open(&files, format!("{DIR}/{name}"), closes.min(uptime), keep_for);
            if let Some(batch) = forgive(ErrorKind::StorageFull, opened.map(Some))? {
                space.count_kept(batch.bytes.load(Relaxed));
                batches.insert(batch.dir.clone(), Arc::new(batch));
            }
        }
        let clock = Mutex::new(Clock { uptime, open: None });
        Ok(Kept { files, keep_for: None, batches: batches.into(), clock })
    }

    /// The time from one [`Kept::tick`] to the next, unless none is needed any more.
    pub fn tick_period(&self) -> Option<Duration> {
        let meant = || self.batches.read().values().map(|batch| batch.keep_for).min();
        self.keep_for.or_else(meant).map(tick_for)
    }

    /// Whether `block` can be [linked](Kept::add). A link must not replace a kept block, which may be the only sound one.
    /// The caller holds the block's lock.
    pub fn can_link(&self, block: BlockId) -> io::Result<bool> {
        let open = self.clock.lock().open.clone();
        open.map_or(Ok(true), |batch| batch.store.contains(block).map(|has| !has))
    }

    /// Durably keeps the `copies`, which are authentic, and the blocks whose files are to be `linked`.
    pub fn add(
        &self,
        (copies, linked): (&[Block], &[BlockId]),
        spins: bool,
        space: &Space,
    ) -> io::Result<()> {
        let ids = Vec::from_iter(copies.iter().map(|it| it.id()).chain(linked.iter().copied()));
        let Some(keep_for) = self.keep_for.filter(|_| !ids.is_empty()) else { return Ok(()) };
        let mut clock = self.clock.lock();
        let batch = self.open_batch(&mut clock, keep_for)?;
        let (store, mut new) = (&batch.store, Vec::new());
        store.spins.store(spins, Relaxed);
        for &id in &ids {
            new.extend((!store.contains(id)?).then_some(id));
        }
        let volumes = BTreeSet::from_iter(ids.iter().map(|id| id.span.volume));
        batch.volumes.lock().extend(&volumes);
        let link = |path: &str| self.files.link(path, &format!("{}/{path}", batch.dir));
        let added = (store.put(&Vec::from_iter(copies)))
            .and_then(|()| linked.iter().try_for_each(|&id| store.adopt(id, link)));
        new.retain(|&id| added.is_ok() || store.contains(id).unwrap_or(false));
        let bytes = new.into_iter().map(cost_bytes).sum();
        batch.bytes.fetch_add(bytes, Relaxed);
        space.count_kept(bytes);
        added.and_then(|()| volumes.into_iter().try_for_each(|it| store.sync_volume(it)))
    }

    fn open_batch(&self, clock: &mut Clock, keep_for: Duration) -> io::Result<Arc<Batch>> {
        // Part of the next tick has passed already, and must not count for a block that is erased now.
        let earliest = clock.uptime + tick_for(keep_for);
        if let Some(batch) = clock.open.clone().filter(|batch| batch.closes >= earliest) {
            return Ok(batch);
        }
        let (closes, dir) = ((earliest + keep_for / BATCHES).as_millis() as u64..)
            .map(|ms| (Duration::from_millis(ms), format!("{DIR}/{ms}.{}", keep_for.as_millis())))
            .find(|(_, dir)| !self.batches.read().contains_key(dir))
            .expect("few names are taken");
        restore_directory(&*self.files, DIR)?;
        forgive(ErrorKind::AlreadyExists, self.files.make_dir(&dir))?;
        self.files.sync_dir(DIR)?;
        let batch = Arc::new(Batch::open(&self.files, dir.clone(), closes, keep_for)?);
        self.batches.write().insert(dir, batch.clone());
        Ok(clock.open.insert(batch).clone())
    }

    /// Notes that the node has run for a `period` since the last call returned, and removes the batches whose time is up.
    pub fn tick(&self, period: Duration, space: &Space) -> io::Result<()> {
        let batches = Vec::from_iter(self.batches.read().values().cloned());
        if batches.is_empty() {
            return Ok(());
        }
        let uptime = self.advance(period)?;
        for batch in batches {
            if uptime >= batch.closes.saturating_add(self.keep_for.unwrap_or(batch.keep_for)) {
                batch.remove(&*self.files)?;
                self.batches.write().remove(&batch.dir);
                space.release_kept(batch.bytes.load(Relaxed));
            }
        }
        Ok(())
    }

    /// A rename needs no new inode, so time passes on a full device too. If there are two uptimes, the higher counts.
    fn advance(&self, period: Duration) -> io::Result<Duration> {
        let mut clock = self.clock.lock();
        let path = format!("{DIR}/{UPTIME}{}", (clock.uptime + period).as_millis());
        let mut names = self.files.list(DIR)?.into_iter().filter(|it| it.starts_with(UPTIME));
        match names.next() {
            Some(old) => self.files.rename(&format!("{DIR}/{old}"), &path)?,
            None => self.files.create(&path)?.sync()?,
        }
        self.files.sync_dir(DIR)?;
        clock.uptime += period;
        for old in names.map(|it| format!("{DIR}/{it}")).filter(|it| *it != path) {
            self.files.remove(&old)?;
        }
        Ok(clock.uptime)
    }

    fn batches_with(&self, volume: VolumeId) -> Vec<Arc<Batch>> {
        let batches = self.batches.read();
        batches.values().filter(|batch| batch.volumes.lock().contains(&volume)).cloned().collect()
    }

    /// The block, if any kept copy of it matches its span's digest.
    pub fn read(&self, id: BlockId) -> Option<Block> {
        self.batches_with(id.span.volume).into_iter().find_map(|batch| {
            let (sums, data) = batch.store.read(id, &id.span.pages(), Wait::AsNeeded).ok()?;
            Block::check_authentic(id, sums, data).ok()
        })
    }

    /// The kept blocks of a span, sound or not.
    pub fn blocks_of(&self, span: SpanId) -> io::Result<Vec<BlockId>> {
        let found = self.batches_with(span.volume).into_iter().map(|it| it.store.blocks_of(span));
        Ok(found.collect::<io::Result<Vec<_>>>()?.concat())
    }
}

impl Batch {
    fn open(
        files: &Arc<dyn FileSystem>,
        dir: String,
        closes: Duration,
        keep_for: Duration,
    ) -> io::Result<Batch> {
        let (own, space) = (Subdirectory::new(files.clone(), &dir), Space::new(u64::MAX));
        let store = Store::open(Arc::new(own), MAX_PACKED_BLOCKS / BATCHES as usize, &space)?;
        let volumes = Mutex::new(store.volumes()?.into_iter().collect());
        Ok(Batch { dir, closes, keep_for, store, bytes: space.usage().used_bytes.into(), volumes })
    }

    /// It need not be durable: what a crash brings back has had its time, and goes again.
    fn remove(&self, files: &dyn FileSystem) -> io::Result<()> {
        let children = |dir: &str| {
            let names = forgive(ErrorKind::NotFound, files.list(dir))?;
            io::Result::Ok(Vec::from_iter(names.iter().map(|name| format!("{dir}/{name}"))))
        };
        let [long, packed] = [block_files::DIR, packs::DIR].map(|it| format!("{}/{it}", self.dir));
        for dir in children(&long)?.into_iter().chain([long, packed, self.dir.clone()]) {
            children(&dir)?.iter().try_for_each(|file| files.remove(file))?;
            forgive(ErrorKind::NotFound, files.remove_dir(&dir))?;
        }
        Ok(())
    }
}
