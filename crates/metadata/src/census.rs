//! This replica's census of disks, and surveys of it that hold up nobody.
//!
//! A pass over 60,000 disks takes milliseconds, and the node serves shards too. So the census is copied on write: a reader
//! takes it out of the lock, and a heartbeat or a tick that finds it shared copies the records of the nodes, but not
//! those of the disks. A long survey reads such a census and a snapshot of the catalog, on a thread that may block.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_namespace::registry::{DiskLiveness, StorageView};
use tidewater_protocol::registry::{Heartbeat, Summons};
use tidewater_protocol::volume::{Probe, RegionHealth};
use tidewater_protocol::{ClusterMap, GroupId, HashMap, NodeId, RpcError};
use tokio::time::{Instant, sleep};

use crate::machine::TheRegistry;
use crate::node::Node;

/// How often a silent storage node is told where the metadata nodes are.
const SUMMONS_PERIOD: Duration = Duration::from_secs(2);

/// How long a drain waits to hear how full the disks are. It is less than a client waits before it asks again.
const HEARTBEAT_TIMEOUT: Duration = Heartbeat::PERIOD.saturating_mul(2);

/// Writers ask for open volumes every 30 s, so after this long there are none.
const WRITERS_LINGER: Duration = Duration::from_secs(120);

/// How often a reader looks whether the registry has applied its entries. Timers are no finer.
const APPLY_POLL: Duration = Duration::from_millis(1);

/// After so many looks it queues for the lock, since a replica that catches up is always applying.
const MAX_APPLY_POLLS: usize = 16;

#[derive(Default)]
pub struct Census {
    /// When this replica was last asked for open volumes.
    last_writer: Mutex<Option<Instant>>,
    heard: Mutex<Heard>,
    /// Held through each long survey for a caller, so that all callers take one thread between them. It has the last
    /// answer to `Health`, which every `statfs` asks for, and when that was begun.
    turn: tokio::sync::Mutex<Option<(Instant, Vec<RegionHealth>)>>,
}

/// The two change together, so a node that was heard at some time has its reports of that time in the census.
#[derive(Default)]
struct Heard {
    disks: Arc<DiskLiveness>,
    /// When each storage node's last heartbeat came. The census counts only in ticks.
    at: HashMap<NodeId, Instant>,
}

impl Census {
    pub fn note_writer(&self) {
        *self.last_writer.lock() = Some(Instant::now());
    }

    /// Whether the cluster is in use, so that the registry's bulk work has to leave room for others.
    pub fn has_writers(&self) -> bool {
        self.last_writer.lock().is_some_and(|last| last.elapsed() < WRITERS_LINGER)
    }

    /// Returns whether the heartbeat could be used.
    pub fn hear(&self, map: &ClusterMap, heartbeat: &Heartbeat) -> bool {
        let mut heard = self.heard.lock();
        let is_used = Arc::make_mut(&mut heard.disks).hear(map, heartbeat);
        if is_used {
            heard.at.insert(heartbeat.node, Instant::now());
        }
        is_used
    }

    pub fn latest(&self) -> Arc<DiskLiveness> {
        self.heard.lock().disks.clone()
    }

    /// A test of whether a node had been heard within `time` before this call.
    pub fn heard_within(&self, time: Duration) -> impl Fn(NodeId) -> bool + use<> {
        let (heard_at, asked) = (self.heard.lock().at.clone(), Instant::now());
        move |node| heard_at.get(&node).is_some_and(|&at| asked - at <= time)
    }

    /// Waits for a new heartbeat of each storage node that is not silent, but not for long.
    pub async fn until_heard_anew(&self, map: &ClusterMap) {
        let asked = Instant::now();
        let is_any_due = || {
            let Heard { disks, at } = &*self.heard.lock();
            let is_due = |id| map.nodes.contains_key(id) && !disks.silent_nodes().contains(id);
            at.iter().any(|(id, &at)| at < asked && is_due(id))
        };
        while is_any_due() && asked.elapsed() < HEARTBEAT_TIMEOUT {
            sleep(HEARTBEAT_TIMEOUT / 20).await;
        }
    }
}

pub async fn count_ticks(node: Arc<Node>) {
    loop {
        sleep(DiskLiveness::TICK).await;
        until_applied(&node).await;
        // A node that holds no replica of the registry has nothing to count.
        _ = node.read(TheRegistry, |registry, _, _| {
            registry.tick(Arc::make_mut(&mut node.census.heard.lock().disks));
            Ok(())
        });
    }
}

/// Each summons is a whole map, and a whole region may be silent. So they are sent evenly over the period.
pub async fn summon_the_silent(node: Arc<Node>) {
    loop {
        let (map, mut silent) = (node.map(), node.census.latest().silent_nodes().clone());
        silent.retain(|id| map.nodes.get(id).is_some_and(|it| it.region == node.region));
        let (pause, mut summons) = (SUMMONS_PERIOD / (silent.len() as u32 + 1), None);
        for peer in silent.into_iter().filter_map(|id| node.peer(id).ok()) {
            peer.notify(summons.get_or_insert_with(|| Summons((*map).clone())));
            sleep(pause).await;
        }
        sleep(pause).await;
    }
}

/// An entry of a plan takes milliseconds to apply. So many ask meanwhile that every thread would wait for its lock.
async fn until_applied(node: &Node) {
    for _ in 0..MAX_APPLY_POLLS {
        if !node.host.is_applying(GroupId::Registry) {
            break;
        }
        sleep(APPLY_POLL).await;
    }
}

/// For a question that takes microseconds, however far behind this replica is.
pub async fn survey<R>(node: &Node, read: impl FnOnce(StorageView) -> R) -> Result<R, RpcError> {
    until_applied(node).await;
    node.read(TheRegistry, |registry, _, _| Ok(read(registry.survey(&node.census.latest()))))
}

/// For a question that takes longer.
pub async fn survey_aside<R: Send + 'static>(
    node: &Node,
    read: impl FnOnce(StorageView) -> R + Send + 'static,
) -> Result<R, RpcError> {
    until_applied(node).await;
    let snapshot = node.read(TheRegistry, |it, _, _| Ok(it.snapshot(node.census.latest())))?;
    Ok(node.env.blocking(move || read(snapshot.survey())).await)
}

/// For a caller's question that looks at every disk.
pub async fn survey_in_turn<R: Send + 'static>(
    node: &Node,
    read: impl FnOnce(StorageView) -> R + Send + 'static,
) -> Result<R, RpcError> {
    let _turn = node.census.turn.lock().await;
    survey_aside(node, read).await
}

/// The health of every region. Callers that wait together share one survey, which began after they asked.
pub async fn health(node: &Node) -> Result<Vec<RegionHealth>, RpcError> {
    let asked = Instant::now();
    let mut last = node.census.turn.lock().await;
    if let Some((_, health)) = last.as_ref().filter(|(began, _)| *began > asked) {
        return Ok(health.clone());
    }
    let (began, regions, from) = (Instant::now(), node.map().all_region_ids(), node.region);
    let health = survey_aside(node, move |survey| {
        regions.map(|region| survey.health(region, from, &Probe::default())).collect()
    });
    Ok(last.insert((began, health.await?)).1.clone())
}
