//! Keeping repair and scrub behind users.
//!
//! A node that no user is using mends as fast as its memory allows. Otherwise it mends a little at a
//! time and rests in between, so that the queues in front of disks and links stay short. Users' load
//! is spread evenly, so what one node sees of it tells of its peers too.
//!
//! The allowances are for each disk, since a node of a hundred disks has a hundred times as much to mend.
//!
//! A spinning disk is short of time before its node's link is, and rations that itself, for the reads of other
//! nodes too. So work on one does not rest for longer when it has been made to wait.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_net::{Env, Room};
use tidewater_protocol::block::SpanId;
use tidewater_protocol::{ClusterMap, DiskId, NodeKind, RegionId};
use tidewater_storage::{Storage, disk_time};
use tokio::time::{Instant, sleep, sleep_until};

/// How many bytes of spans may be mended at once for each disk. A longer span goes alone. More would only lengthen
/// the queues that the next user finds.
const MEMORY_BYTES: u32 = 32 << 20;

/// Further disks add no memory.
const MAX_MEMORIES: usize = 32;

/// Users come in bursts, so they are expected back for this long.
const USERS_LINGER: Duration = Duration::from_secs(5);

/// How many bytes may be mended at once on a disk while there are users.
const YIELDING_BYTES: u32 = 2 << 20;

/// A short span counts as this long. It costs a seek all the same.
const MIN_COST_BYTES: u32 = 256 << 10;

/// While there are users, mending rests this many times as long as it works.
const REST_PER_WORK: u32 = 9;

/// Work that took long was probably waiting for a node, and not loading it.
const MAX_REST: Duration = Duration::from_secs(1);

/// While there are users, mending takes at most one part in this many of a spinning disk's time, even if they
/// want little of that disk. That is 27 MB/s, for which ten times as much crosses the node's link. A guess.
const SPINNING_PARTS: u32 = 4;

/// How many spans a region's sweeps and scrubs ask about in a second, and the least and the most for one node. The target's
/// new files and scrubs come to 205,000 a second, and each costs a metadata node about one read of its disk.
const QUESTIONS_PER_S: u32 = 500_000;
const QUESTIONS_OF_A_NODE_PER_S: RangeInclusive<u32> = 400..=10_000;

/// A node that has not asked for so long may make up for it.
const QUESTIONS_SAVED_UP: Duration = Duration::from_secs(1);

pub struct Throttle {
    /// When the questions so far will have been paid for.
    asked_until: Mutex<Instant>,
    storage: Arc<Storage>,
    disks_spin: AtomicBool,
    env: Env,
    memory: Room,
    yielding: Mutex<BTreeMap<DiskId, Room>>,
    /// How many calls users have made, and when that count last rose.
    users: Mutex<(u64, Option<Instant>)>,
}

impl Throttle {
    pub fn new(env: &Env, storage: Arc<Storage>) -> Throttle {
        let disks = storage.disks().len();
        Throttle {
            storage,
            asked_until: Mutex::new(Instant::now()),
            disks_spin: false.into(),
            env: env.clone(),
            memory: env.room(
                "the memory of repairs",
                MEMORY_BYTES as usize * disks.clamp(1, MAX_MEMORIES),
            ),
            yielding: Mutex::default(),
            users: Mutex::default(),
        }
    }

    /// Takes the count of users' calls so far, and the cluster's setting.
    pub fn observe(&self, disks_spin: bool) {
        self.disks_spin.store(disks_spin, Relaxed);
        let (user_calls, mut users) = (self.storage.user_calls(), self.users.lock());
        if users.0 != user_calls {
            *users = (user_calls, Some(Instant::now()));
        }
    }

    fn has_users(&self) -> bool {
        self.users.lock().1.is_some_and(|last| last.elapsed() < USERS_LINGER)
    }

    /// Waits until a sweep or a scrub in `region` may ask the shards about so many `spans`.
    pub async fn ask_about(&self, spans: usize, map: &ClusterMap, region: RegionId) {
        let (least, most) = QUESTIONS_OF_A_NODE_PER_S.into_inner();
        let nodes = map.nodes_in(region, NodeKind::Storage).count().max(1) as u32;
        let time = Duration::from_secs(spans as u64) / (QUESTIONS_PER_S / nodes).clamp(least, most);
        let wait = {
            let (now, mut until) = (Instant::now(), self.asked_until.lock());
            *until = now.max(*until) + time;
            (*until - now).saturating_sub(QUESTIONS_SAVED_UP)
        };
        if !wait.is_zero() {
            sleep(wait).await;
        }
    }

    /// Runs `work` on a span when there is memory for it, whatever the users are doing.
    pub async fn at_once<T>(&self, span: SpanId, work: impl Future<Output = T>) -> T {
        let _memory = self.memory.take(span.len.min(MEMORY_BYTES) as usize).await;
        work.await
    }

    /// Runs `work` on a span, for one of this node's disks, when it will not be in the users' way.
    pub async fn behind_users<T>(
        &self,
        disk: DiskId,
        span: SpanId,
        work: impl Future<Output = T>,
    ) -> T {
        let new = || self.env.room("a disk's work behind its users", YIELDING_BYTES as usize);
        let allowance = self.yielding.lock().entry(disk).or_insert_with(new).clone();
        let turn = allowance.take(span.len.max(MIN_COST_BYTES) as usize).await;
        if !self.has_users() {
            drop(turn);
            return self.at_once(span, work).await;
        }
        let spins = self.disks_spin.load(Relaxed);
        if spins {
            self.storage.yield_to_users(disk, span.block_bytes()).await;
        }
        let began = Instant::now();
        let result = self.at_once(span, work).await;
        match spins {
            true => sleep_until(began + disk_time(span.block_bytes()) * SPINNING_PARTS).await,
            false => sleep((began.elapsed() * REST_PER_WORK).min(MAX_REST)).await,
        }
        result
    }
}
