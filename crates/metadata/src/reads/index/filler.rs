//! One task fills the index with the directories that the read port has missed, and keeps it within its budget.
//!
//! It works at a bounded pace and drops the requests that it has no time for. The busier a directory is, the more often it is
//! requested, so the busiest get in first. Eviction is CLOCK, whose hand moves a shard at a time.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_kv::State;
use tidewater_namespace::shard::WholeDirectory;
use tidewater_protocol::{DirId, HashMap, ShardId};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::flat::{FlatDirectory, MAX_ENTRIES};
use crate::machine::{Machine, WholeMachine};
use crate::node::Node;

/// Room for some 5,000 files. Memory is taken only as it is needed.
const MIN_BYTES: usize = 1 << 20;

const MAX_REQUESTS: usize = 128;

/// Work is counted in entries, of about 0.5 µs each. A directory's own row counts as this many.
const ENTRIES_PER_DIRECTORY: u32 = 8;

/// The rest for each entry. While there is room, filling takes about a fifth of a core. Once directories are evicted for it, it
/// gains little, and takes a hundredth.
const REST_WITH_ROOM: Duration = Duration::from_micros(2);
const REST_WHEN_FULL: Duration = Duration::from_micros(50);
const FULL_FOR: Duration = Duration::from_secs(10);

/// At which of its misses in a row a directory is requested. In a tree that is larger than the index, most that miss twice are
/// not read again before they are evicted, and each costs a scan of the disk. See journal/pruning-from-memory.md.
const MISSES_WITH_ROOM: u32 = 2;
const MISSES_WHEN_FULL: u32 = 16;

/// The task sleeps once it owes this much rest, or has no requests left. So the port seldom has to wake it.
const MIN_REST: Duration = Duration::from_millis(2);

/// A directory is not filled again for this long for each of its entries, so one that keeps changing costs next to nothing.
const REFILL_GAP: Duration = Duration::from_millis(1);

pub struct IndexFiller {
    budget_bytes: usize,
    total_bytes: Arc<AtomicUsize>,
    /// Whether it has lately had to evict.
    is_full: AtomicBool,
    requests: Mutex<Vec<DirId>>,
    has_requests: Notify,
}

impl IndexFiller {
    /// The index of all shards together grows to about `bytes`.
    pub fn new(bytes: u64) -> IndexFiller {
        let (total_bytes, is_full, requests, has_requests) = Default::default();
        let budget_bytes = (bytes as usize).max(MIN_BYTES);
        IndexFiller { budget_bytes, total_bytes, is_full, requests, has_requests }
    }

    pub fn budget_bytes(&self) -> usize {
        self.budget_bytes
    }

    pub(super) fn misses_needed(&self) -> u32 {
        if self.is_full.load(Relaxed) { MISSES_WHEN_FULL } else { MISSES_WITH_ROOM }
    }

    pub(super) fn request(&self, dir: DirId) {
        if let Some(mut requests) = self.requests.try_lock().filter(|it| it.len() < MAX_REQUESTS) {
            requests.push(dir);
            self.has_requests.notify_one();
        }
    }

    /// Never returns.
    pub async fn run(node: Arc<Node>) {
        let (filler, mut hand) = (&node.index_filler, node.shards.all().cycle());
        let (mut not_before, mut full_until) = (HashMap::<DirId, Instant>::default(), None);
        loop {
            filler.has_requests.notified().await;
            let mut rest = Duration::ZERO;
            while let Some(dir) = filler.next_request() {
                let now = Instant::now();
                if not_before.len() == not_before.capacity() {
                    not_before.retain(|_, until| now < *until);
                    not_before.reserve(not_before.len());
                }
                if not_before.get(&dir).is_some_and(|&until| now < until) {
                    continue;
                }
                let work = ENTRIES_PER_DIRECTORY + filler.fill(&node, dir).await;
                not_before.insert(dir, now + work * REFILL_GAP);
                if filler.is_over_budget() {
                    filler.evict(&node, &mut hand).await;
                    full_until = Some(now + FULL_FOR);
                }
                let is_full = Some(now) < full_until;
                filler.is_full.store(is_full, Relaxed);
                rest += work * if is_full { REST_WHEN_FULL } else { REST_WITH_ROOM };
                if rest >= MIN_REST {
                    sleep(std::mem::take(&mut rest)).await;
                }
            }
            sleep(MIN_REST).await;
        }
    }

    fn next_request(&self) -> Option<DirId> {
        self.requests.lock().pop()
    }

    fn is_over_budget(&self) -> bool {
        self.total_bytes.load(Relaxed) > self.budget_bytes
    }

    /// Returns how many entries it has read. No write can come between that and the insertion, since the shard is locked.
    async fn fill(&self, node: &Node, dir: DirId) -> u32 {
        let upgraded_at = crate::tokens::upgraded_at(node);
        let fill = |machine: &Machine, state: &dyn State, _| {
            if machine.index.directories.read().contains_key(&dir) {
                return Ok(0);
            }
            let Some(whole) = WholeDirectory::read(state, dir, MAX_ENTRIES)? else { return Ok(0) };
            let flat = FlatDirectory::new(&whole, upgraded_at, self.total_bytes.clone());
            // One directory must not push out all others.
            if flat.size_bytes() <= self.budget_bytes / 4 {
                machine.index.insert(dir, flat);
            }
            Ok(whole.entries.len() as u32)
        };
        node.read_or_fetch(WholeMachine(node.shards.of(dir)), fill).await.unwrap_or(0)
    }

    /// Two laps would empty the index, but for what is in use at this moment.
    async fn evict(&self, node: &Node, hand: &mut impl Iterator<Item = ShardId>) {
        for shard in hand.take(2 * node.shards.all().len()) {
            _ = node.host.try_read(shard.into(), |machine, _, _| machine.index.sweep());
            if !self.is_over_budget() {
                return;
            }
            tokio::task::yield_now().await;
        }
    }
}
