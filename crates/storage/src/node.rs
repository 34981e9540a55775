//! The disks of one node, and how work gets its turn on them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tidewater_blocks::{Disk, FileSystem, LocalDirectory, OpenError, Usage};
use tidewater_net::Env;
use tidewater_net::Room;
use tidewater_protocol::block::{BlockId, BlockServiceError};
use tidewater_protocol::format::Level;
use tidewater_protocol::generation::Generation;
use tidewater_protocol::{ClusterId, DiskId, RegionId, Time, VolumeId};
use tokio::time::{sleep, timeout};

use crate::arm::Arm;
use crate::batches::Batches;
use crate::crowds::Crowds;
use crate::leftovers::Orphans;
use crate::probes::Probes;
use crate::suspects::Suspects;
use crate::unsaved::UnsavedBlocks;

/// How long work may wait for its turn and run. A disk that takes longer is as good as broken.
pub(crate) const DISK_TIMEOUT: Duration = Duration::from_secs(30);

/// A disk that takes longer than this to say how full it is counts as failed, for now.
const USAGE_TIMEOUT: Duration = Duration::from_secs(1);

/// The pause between two attempts to open a disk that fails. A guess.
const REOPEN_PAUSE: Duration = Duration::from_secs(10);

/// A node starts without the disks that take this much longer to open than the others. They join when they have. A guess.
const START_TIMEOUT: Duration = Duration::from_secs(15);

/// Whom work is for. Each kind has its own turns at a disk, so that none queues behind another, and
/// a disk that hangs holds only so many threads and buffers.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Urgency {
    /// A user who reads.
    Read,
    /// A user who writes. These wait for fsync, and many at once share the device's flushes.
    Write,
    /// Copy, repair, scrub and reap.
    Background,
    /// Whoever asks how the disk is.
    Health,
}

impl Urgency {
    /// How many of each kind run on one disk at once, in the order of the kinds.
    pub(crate) const TURNS: [usize; 4] = [16, 48, 8, 2];
}

/// A disk that is about to be opened.
pub struct DiskConfig {
    /// What people call it.
    pub name: String,
    /// Its directory.
    pub files: Arc<dyn FileSystem>,
    /// The most that its blocks may take.
    pub cap_bytes: u64,
    /// For how much of its running time it keeps each erased block, which backups need. It is off by default, since that
    /// takes the room of all that is erased in the time. Turn it on in one region (journal/keeping-erased-blocks.md).
    pub keep_erased: Option<Duration>,
}

impl DiskConfig {
    /// A real directory, which is made if need be, and locked against other processes.
    pub fn local(path: &Path, cap_bytes: u64) -> Result<DiskConfig, StartError> {
        let name = path.display().to_string();
        match LocalDirectory::lock(path) {
            Ok(files) => {
                Ok(DiskConfig { name, files: Arc::new(files), cap_bytes, keep_erased: None })
            }
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Err(StartError::InUse(name)),
            Err(error) => Err(StartError::Unusable(name, error.into())),
        }
    }

    async fn open(&self, env: &Env, cluster: ClusterId) -> Result<Disk, OpenError> {
        let (files, fresh, cap_bytes) = (self.files.clone(), DiskId(env.random()), self.cap_bytes);
        let newest = env.release().newest;
        let disk = env.blocking(move || Disk::open_up_to(newest, files, cluster, fresh, cap_bytes));
        Ok(disk.await?.keeping_erased(self.keep_erased))
    }
}

/// A mistake in a node's list of disks.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum StartError {
    #[error("disk {0} is in use by another process; is this node running already?")]
    InUse(String),
    #[error("disk {0} is a copy of another disk of this node")]
    Duplicate(String),
    #[error("cannot use {0} as a disk: {1}")]
    Unusable(String, OpenError),
}

/// A storage node's disks.
pub struct Storage {
    pub(crate) env: Env,
    pub(crate) region: RegionId,
    /// A slot for each configured disk, which is filled once that has been opened.
    drives: Vec<OnceLock<Drive>>,
    /// Held while a slot is filled, so that no two get the same disk.
    admitting: Mutex<()>,
    pub(crate) suspects: Suspects,
    pub(crate) leftovers: Mutex<Orphans>,
    unsaved: Mutex<UnsavedBlocks>,
    pub(crate) crowds: Mutex<Crowds>,
    pub(crate) readers: crate::readers::Readers,
    /// What it can testify to beyond what its disks hold.
    pub(crate) briefed: Mutex<tidewater_protocol::witness::Testimony>,
    user_calls: AtomicU64,
    damaged_blocks: AtomicU64,
}

pub(crate) struct Drive {
    pub disk: Arc<Disk>,
    pub batches: Batches,
    pub arm: Arm,
    probes: Probes,
    turns: [Room; 4],
}

impl Storage {
    /// Opens the disks. One that hangs or fails to be read is left out until it works, so that the others still serve.
    pub async fn open(
        env: &Env,
        cluster: ClusterId,
        region: RegionId,
        disks: Vec<DiskConfig>,
    ) -> Result<Arc<Storage>, StartError> {
        let storage = Arc::new(Storage {
            env: env.clone(),
            region,
            drives: disks.iter().map(|_| OnceLock::new()).collect(),
            admitting: Mutex::default(),
            suspects: Suspects::default(),
            leftovers: Mutex::default(),
            unsaved: Mutex::default(),
            briefed: Mutex::default(),
            crowds: Mutex::default(),
            readers: Default::default(),
            user_calls: 0.into(),
            damaged_blocks: 0.into(),
        });
        let open = |(slot, config)| storage.clone().open_disk(cluster, slot, config);
        let mut opening = FuturesUnordered::from_iter(disks.into_iter().enumerate().map(open));
        while !opening.is_empty() {
            match timeout(START_TIMEOUT, opening.select_next_some()).await {
                Ok(opened) => opened?,
                Err(_) if storage.drives().next().is_none() => {}
                Err(_) => break,
            }
        }
        if !opening.is_empty() {
            tracing::error!(disks = opening.len(), "starting without disks that do not answer");
            env.spawn(async move {
                while let Some(opened) = opening.next().await {
                    _ = opened
                        .inspect_err(|error| tracing::error!(%error, "left out a disk for good"));
                }
            });
        }
        Ok(storage)
    }

    async fn open_disk(
        self: Arc<Self>,
        cluster: ClusterId,
        slot: usize,
        config: DiskConfig,
    ) -> Result<(), StartError> {
        let opened = config.open(&self.env, cluster).await;
        match self.admit(slot, &config, opened) {
            Err(StartError::Unusable(name, OpenError::Io(error))) => {
                tracing::error!(name, %error, "left out a disk");
                self.env.spawn(reopen(Arc::downgrade(&self), cluster, slot, config));
                Ok(())
            }
            outcome => outcome,
        }
    }

    /// Puts a disk to work, if it has been opened.
    fn admit(
        &self,
        slot: usize,
        DiskConfig { name, .. }: &DiskConfig,
        opened: Result<Disk, OpenError>,
    ) -> Result<(), StartError> {
        let disk = Arc::new(opened.map_err(|error| StartError::Unusable(name.clone(), error))?);
        let _alone = self.admitting.lock();
        if self.find(disk.id()).is_some() {
            return Err(StartError::Duplicate(name.clone()));
        }
        if disk.tick_period().is_some() {
            self.env.spawn(crate::kept::count_uptime(self.env.clone(), Arc::downgrade(&disk)));
        }
        let turns = Urgency::TURNS.map(|turns| self.env.room("a disk's turns", turns));
        let batches = Batches::new(&self.env, disk.clone());
        let is_new = self.drives[slot].set(Drive {
            disk,
            batches,
            arm: Arm::default(),
            probes: Probes::new(),
            turns,
        });
        assert!(is_new.is_ok(), "a disk is admitted once");
        Ok(())
    }

    fn drives(&self) -> impl Iterator<Item = &Drive> {
        self.drives.iter().filter_map(OnceLock::get)
    }

    fn find(&self, disk: DiskId) -> Option<&Drive> {
        self.drives().find(|drive| drive.disk.id() == disk)
    }

    /// One of [`Storage::disks`].
    fn disk(&self, disk: DiskId) -> &Disk {
        &self.find(disk).expect("a disk that was opened stays").disk
    }

    /// Runs `work` on a disk when its turn comes, on a thread that may block.
    pub async fn on_disk<T: Send + 'static>(
        &self,
        disk: DiskId,
        urgency: Urgency,
        work: impl FnOnce(&Disk) -> Result<T, BlockServiceError> + Send + 'static,
    ) -> Result<T, BlockServiceError> {
        let Drive { disk, turns, arm, .. } = self.drive(disk, urgency)?;
        let _user = matches!(urgency, Urgency::Read | Urgency::Write).then(|| arm.wanted());
        let run = async {
            let turn = turns[urgency as usize].take(1).await;
            let disk = disk.clone();
            // The turn goes with the work, which runs on even if nobody waits for it any more.
            let work = move || {
                let _turn = turn;
                work(&disk)
            };
            self.env.blocking(work).await
        };
        timeout(DISK_TIMEOUT, run).await.unwrap_or(Err(BlockServiceError::Broken))
    }

    /// Waits until a spinning disk can spare the time to move so many bytes for a repair or a scrub.
    pub async fn yield_to_users(&self, disk: DiskId, bytes: usize) {
        if let Some(drive) = self.find(disk) {
            drive.arm.turn(bytes).await;
        }
    }

    /// Tells every disk [whether it spins](Disk::set_spinning).
    pub fn set_spinning(&self, spin: bool) {
        self.drives().for_each(|drive| drive.disk.set_spinning(spin));
    }

    /// Finds a disk for a piece of work, and counts that if it is a user's.
    pub(crate) fn drive(
        &self,
        disk: DiskId,
        urgency: Urgency,
    ) -> Result<&Drive, BlockServiceError> {
        if matches!(urgency, Urgency::Read | Urgency::Write) {
            self.user_calls.fetch_add(1, Relaxed);
        }
        let drive = self.find(disk).ok_or(BlockServiceError::NoSuchDisk)?;
        // A reader may yet be served from memory, and asks other disks if this one is slow.
        if urgency != Urgency::Read && drive.probes.hangs() {
            Err(BlockServiceError::Broken)
        } else {
            Ok(drive)
        }
    }

    /// Every disk that has been opened so far, working or not, in order.
    pub fn disks(&self) -> Vec<DiskId> {
        let mut disks: Vec<_> = self.drives().map(|drive| drive.disk.id()).collect();
        disks.sort_unstable();
        disks
    }

    /// The [level](Disk::level) of one of [`Storage::disks`].
    pub fn level(&self, disk: DiskId) -> Level {
        self.disk(disk).level()
    }

    /// For how long one of [`Storage::disks`] [keeps erased blocks](DiskConfig::keep_erased).
    pub fn keep_erased(&self, disk: DiskId) -> Option<Duration> {
        self.disk(disk).keep_erased()
    }

    /// The generation of one of [`Storage::disks`].
    pub fn generation(&self, disk: DiskId) -> Generation {
        self.disk(disk).generation()
    }

    /// Whether a user's write has lately waited long for one of [`Storage::disks`].
    pub fn is_slow(&self, disk: DiskId) -> bool {
        self.find(disk).is_some_and(|drive| drive.batches.is_slow())
    }

    /// The [latest birth](Disk::latest_birth_at_start) on one of [`Storage::disks`].
    pub fn latest_birth_at_start(&self, disk: DiskId) -> Time {
        self.disk(disk).latest_birth_at_start()
    }

    /// Whether one of [`Storage::disks`] has acknowledged a block since its generation last advanced.
    pub fn is_written(&self, disk: DiskId) -> bool {
        self.disk(disk).is_written()
    }

    /// What one of [`Storage::disks`] has [acknowledged](Disk::acknowledged).
    pub fn acknowledged(&self, disk: DiskId) -> BTreeMap<VolumeId, u64> {
        self.disk(disk).acknowledged()
    }

    /// How many reads and writes users have asked for. Background work slows down while it rises.
    pub fn user_calls(&self) -> u64 {
        self.user_calls.load(Relaxed)
    }

    /// How full each disk is. Those that have failed or hang are left out.
    pub async fn usage(&self) -> Vec<(DiskId, Usage)> {
        self.drives().for_each(|drive| drive.probes.start_if_due(&self.env, &drive.disk));
        let asking = self.disks().into_iter().map(|id| async move {
            let usage = timeout(USAGE_TIMEOUT, self.on_disk(id, Urgency::Health, Disk::usage));
            Some((id, usage.await.ok()?.ok()?))
        });
        join_all(asking).await.into_iter().flatten().collect()
    }

    /// Waits for a block that a reader has reported, and that is indeed damaged or missing here.
    /// Whether a missing one ought to be here is for the caller to find out.
    pub async fn next_damaged(&self) -> (DiskId, BlockId) {
        loop {
            let (disk, block) = self.suspects.next().await;
            let check = self.on_disk(disk, Urgency::Background, move |disk| disk.read_block(block));
            match check.await {
                Err(BlockServiceError::Damaged) => self.note_damage(disk, block),
                Err(BlockServiceError::Missing) => {}
                _ => continue,
            }
            return (disk, block);
        }
    }

    /// Logs and counts a block that was found with wrong bytes.
    pub fn note_damage(&self, disk: DiskId, block: BlockId) {
        tracing::warn!(%disk, ?block, "a block is damaged");
        self.damaged_blocks.fetch_add(1, Relaxed);
    }

    /// How often that has happened.
    pub fn damaged_blocks(&self) -> u64 {
        self.damaged_blocks.load(Relaxed)
    }

    /// The blocks whose files may not be saved.
    pub fn unsaved(&self) -> parking_lot::MutexGuard<'_, UnsavedBlocks> {
        self.unsaved.lock()
    }

    /// Follows every write of a block, which may have come just after the block's erasure.
    pub fn note_stored(&self, disk: DiskId, block: BlockId) {
        self.leftovers.lock().handle_stored(disk, block);
    }

    /// The blocks that have come to look left over since the last call. Their files are all closed.
    pub fn take_leftovers(&self) -> BTreeSet<(DiskId, BlockId)> {
        self.leftovers.lock().take()
    }
}

/// Tries a disk that was left out until it opens, or turns out to be a mistake, or the node stops.
async fn reopen(storage: Weak<Storage>, cluster: ClusterId, slot: usize, config: DiskConfig) {
    loop {
        sleep(REOPEN_PAUSE).await;
        let Some(storage) = storage.upgrade() else { return };
        let opened = config.open(&storage.env, cluster).await;
        match storage.admit(slot, &config, opened) {
            Err(StartError::Unusable(_, OpenError::Io(_))) => {}
            Err(error) => return tracing::error!(%error, "left out a disk for good"),
            Ok(()) => return tracing::info!(config.name, "a disk that was left out works"),
        }
    }
}
