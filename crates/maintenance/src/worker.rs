//! What all of a maintenance worker's tasks share, and the heartbeat that tells the registry of its disks.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use tidewater_blocks::{Disk, Usage};
use tidewater_client::Client;
use tidewater_client::contents::BlockIo;
use tidewater_net::Peers;
use tidewater_protocol::block::{BlockServiceError, SpanId};
use tidewater_protocol::registry::{DiskReport, Heartbeat};
use tidewater_protocol::vitals::Mending;
use tidewater_protocol::{DiskId, NodeId, RegionId, RpcError, Time, VolumeId};
use tidewater_storage::{Storage, Urgency};
use tokio::time::{Instant, sleep};

use crate::ages::Postdated;
use crate::courier::SpanFetcher;
use crate::detour::Fills;
use crate::heartbeats::Heartbeats;
use crate::lending::Lending;
use crate::long_link::LongLinks;
use crate::mirror::VolumeCache;
use crate::node::NewDisks;
use crate::pace::Throttle;
use crate::rollback::{Occasion, Standing};
use crate::slices::SliceCache;
use crate::strays::Visits;

/// The connections to each node that carry what readers wait for. Lane 0 is left to small calls.
const URGENT_LANES: Range<u8> = 1..3;

/// Those for the rest, in a pool of their own. One TCP stream cannot fill a long link.
const BACKGROUND_LANES: Range<u8> = 0..5;

/// Volumes share this many locks.
const VOLUME_LOCKS: usize = 1024;

/// Why a piece of work was not done. The work is tried again later.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum TaskError {
    #[error(transparent)]
    Disk(#[from] BlockServiceError),
    #[error(transparent)]
    Node(#[from] RpcError),
    #[error(transparent)]
    Metadata(#[from] tidewater_client::Error),
    #[error("the volume has no known site in that region")]
    NoSite,
    #[error("too few of the volume's disks answer")]
    TooFewDisks,
    #[error("too few of the span's blocks can be read")]
    TooFewBlocks,
    #[error("too few of the span's blocks are whole, or they do not match its digest")]
    BeyondRepair,
}

impl TaskError {
    /// Whether it is the span that cannot be read, and not this node that cannot do its part.
    pub fn is_unreadable(&self) -> bool {
        matches!(self, TaskError::TooFewBlocks | TaskError::BeyondRepair)
    }
}

/// How far the worker has got on one disk.
#[derive(Debug, Clone, Copy, Default)]
pub struct DiskProgress {
    pub standing: Standing,
    /// The disk's last start or rollback, once its standing is known.
    pub occasion: Option<Occasion>,
    /// The last of those after which the disk has been compared with its peers.
    pub checked: Option<Occasion>,
    /// How often it has been found to be an older copy of itself.
    pub rollbacks: u32,
    /// When the volume that has waited longest for its scrub had its last one.
    pub oldest_scrub: Option<Time>,
    /// Until when it is reported as [stalled](DiskReport::is_stalled).
    pub stalled_until: Option<Instant>,
}

impl DiskProgress {
    pub fn is_checked(&self) -> bool {
        self.occasion.is_some() && self.checked == self.occasion
    }
}

/// One of this node's disks, in its place in one volume.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub volume: VolumeId,
    pub index: usize,
    pub disk: DiskId,
}

pub struct Maintenance {
    pub node: NodeId,
    pub region: RegionId,
    pub client: Client,
    pub storage: Arc<Storage>,
    pub urgent: BlockIo,
    pub background: BlockIo,
    pub behind_users: BlockIo,
    pub mirror: VolumeCache,
    pub courier: SpanFetcher,
    pub links: LongLinks,
    pub fills: Fills,
    pub lending: Lending,
    pub slices: SliceCache,
    pub pace: Throttle,
    pub postdated: Postdated,
    /// The disks that worked at the last heartbeat.
    working: Mutex<Vec<DiskId>>,
    pub progress: Mutex<BTreeMap<DiskId, DiskProgress>>,
    pub visits: Visits,
    /// Held while a disk's standing or generation changes.
    pub advancing: Mutex<BTreeMap<DiskId, Arc<tokio::sync::Mutex<()>>>>,
    pub mending: Mutex<Mending>,
    /// The spans that a mend has failed for, until the registry has been told.
    pub unmended: Mutex<BTreeSet<SpanId>>,
    volume_locks: Vec<tokio::sync::Mutex<()>>,
}

impl Maintenance {
    pub fn new(node: NodeId, client: Client, storage: Arc<Storage>) -> Arc<Maintenance> {
        let io = |peers| BlockIo::new(client.env().clone(), peers).unhurried();
        let background = io(Peers::patient(client.env().clone())).on_lanes(BACKGROUND_LANES);
        Arc::new(Maintenance {
            urgent: io(client.peers().clone()).on_lanes(URGENT_LANES),
            behind_users: background.clone().behind_users(),
            background,
            node,
            region: client.region(),
            mirror: VolumeCache::new(node),
            courier: SpanFetcher::new(client.env()),
            links: LongLinks::default(),
            fills: Fills::default(),
            lending: Lending::new(),
            slices: SliceCache::new(),
            pace: Throttle::new(client.env(), storage.clone()),
            postdated: Postdated::default(),
            working: Mutex::default(),
            progress: Mutex::default(),
            visits: Visits::default(),
            advancing: Mutex::default(),
            mending: Mutex::default(),
            unmended: Mutex::default(),
            volume_locks: (0..VOLUME_LOCKS).map(|_| Default::default()).collect(),
            client,
            storage,
        })
    }

    /// Runs all of the worker's tasks, for good.
    pub async fn run(self: &Arc<Self>, new_disks: NewDisks) {
        let worker = || self.clone();
        let loops = [
            worker().beat(new_disks).boxed(),
            worker().store_tide_mark().boxed(),
            worker().forget_lost_tide_marks().boxed(),
            worker().follow_registry().boxed(),
            worker().shun_laggards().boxed(),
            worker().follow_generations().boxed(),
            worker().follow_chores().boxed(),
            worker().repair().boxed(),
            worker().mend_reported().boxed(),
            worker().erase_leftovers().boxed(),
            worker().count_unsaved().boxed(),
            worker().scrub().boxed(),
            worker().sweep().boxed(),
            worker().settle_strays().boxed(),
            worker().follow_losses().boxed(),
            worker().copy_replacements().boxed(),
            worker().report_unmended().boxed(),
        ];
        join_all(loops.map(|work| self.client.env().spawn_owned(work))).await;
    }

    async fn beat(self: Arc<Self>, new_disks: NewDisks) {
        let mut heartbeats = Heartbeats::new(self.node, self.client.clone(), new_disks);
        loop {
            let disks = disk_reports(&self.storage, Some(&self)).await;
            *self.working.lock() = disks.iter().map(|disk| disk.id).collect();
            heartbeats.send(disks);
            self.courier.expire();
            self.lending.expire();
            let disks_spin = self.client.map().care.spinning_disks;
            self.storage.set_spinning(disks_spin);
            self.pace.observe(disks_spin);
            sleep(Heartbeat::PERIOD).await;
        }
    }

    pub fn disks(&self) -> Vec<DiskId> {
        self.working.lock().clone()
    }

    pub fn progress_of(&self, disk: DiskId) -> DiskProgress {
        self.progress.lock().get(&disk).copied().unwrap_or_default()
    }

    /// Runs `work` on one of this node's disks, behind what users want of it.
    pub async fn on_disk<T: Send + 'static>(
        &self,
        disk: DiskId,
        work: impl FnOnce(&Disk) -> Result<T, BlockServiceError> + Send + 'static,
    ) -> Result<T, TaskError> {
        Ok(self.storage.on_disk(disk, Urgency::Background, work).await?)
    }

    /// Keeps this node from filling a successor while it erases what an earlier role left there.
    pub async fn lock_volume(&self, volume: VolumeId) -> tokio::sync::MutexGuard<'_, ()> {
        self.volume_locks[volume.0 as usize % VOLUME_LOCKS].lock().await
    }
}

/// How the disks that work are. None has been checked before there is a worker.
pub async fn disk_reports(storage: &Storage, worker: Option<&Maintenance>) -> Vec<DiskReport> {
    let report = |(id, usage): (DiskId, Usage)| {
        let progress = worker.map(|worker| worker.progress_of(id)).unwrap_or_default();
        let oldest_scrub = progress.oldest_scrub;
        // The version comes first, so that the count is at least as new.
        let volumes_version = worker.map_or(0, |worker| worker.mirror.version());
        let owed_blocks = worker.and_then(|worker| worker.owed_blocks(id));
        let (checked, generation) = (progress.is_checked(), storage.generation(id));
        let since = |(worker, oldest): (&Maintenance, Time)| worker.client.now().since(oldest);
        let scrub_age = worker.zip(oldest_scrub).map_or(Duration::ZERO, since);
        let Usage { capacity_bytes, used_bytes, copies_bytes, kept_bytes, room_bytes } = usage;
        DiskReport {
            id,
            capacity_bytes,
            used_bytes,
            copies_bytes,
            unsaved_bytes: storage.unsaved().bytes_on(id).min(used_bytes),
            kept_bytes,
            keep_erased: storage.keep_erased(id),
            room_bytes,
            checked,
            is_stalled: progress.stalled_until > Some(Instant::now()),
            is_slow: storage.is_slow(id),
            generation,
            scrub_age,
            owed_blocks,
            volumes_version,
        }
    };
    storage.usage().await.into_iter().map(report).collect()
}
