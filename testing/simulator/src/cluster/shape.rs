//! How large a simulated cluster is.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use tidewater_consensus::Limits;
use tidewater_protocol::format::Level;
use tidewater_protocol::registry::StoragePolicy;
use tidewater_protocol::{ClusterId, ClusterMap, Node, NodeId, NodeKind, Region, RegionId};

use crate::sim::{Machine, World};

const REGION_NAMES: [&str; 3] = ["east", "west", "north"];

/// The cluster to found.
#[derive(Debug, Clone)]
pub struct Shape {
    /// How many regions, up to three.
    pub regions: usize,
    /// How many replica sets the primary has.
    pub sets: usize,
    /// How many nodes each of the primary's sets has.
    pub voters: usize,
    /// How many replica sets each other region has.
    pub learner_sets: usize,
    /// How many nodes each of those has.
    pub learners: usize,
    /// How many storage nodes each region has. Without any, files must fit in their entries.
    pub storage_nodes: usize,
    /// How many disks each of those has.
    pub disks: usize,
    /// The cap of each disk.
    pub disk_bytes: u64,
    /// The regions whose storage nodes keep erased blocks, and for how long.
    pub keep_erased: BTreeMap<RegionId, Duration>,
    /// How long a server's healthy disk takes for a sync, or for any other work.
    pub disk_latency_ms: RangeInclusive<u64>,
    /// Whether a read that misses the cache takes that long too.
    pub slow_reads: bool,
    /// How many shards.
    pub shards: u16,
    /// How long removed files are kept.
    pub retention: Duration,
    /// When disks are given up, files are taken for abandoned, and blocks are checked.
    pub care: StoragePolicy,
    /// How soon logs are cut, and snapshots therefore needed.
    pub limits: Limits,
    /// The size of each metadata node's log, if it can overflow.
    pub log_bytes: Option<u64>,
    /// The format level. Below the newest, the cluster is one whose upgrade has yet to be finalized.
    pub level: Level,
}

impl Default for Shape {
    /// Three nodes in one region, whose logs are so short that any absence takes a snapshot.
    fn default() -> Shape {
        Shape {
            regions: 1,
            sets: 1,
            voters: 3,
            learner_sets: 1,
            learners: 3,
            storage_nodes: 0,
            disks: 1,
            disk_bytes: 1 << 30,
            keep_erased: BTreeMap::new(),
            disk_latency_ms: Machine::DISK_LATENCY_MS,
            slow_reads: false,
            shards: 4,
            retention: ClusterMap::DEFAULT_RETENTION,
            care: StoragePolicy::DEV,
            log_bytes: None,
            level: Level::NEWEST,
            limits: Limits {
                min_log_entries: 2,
                max_log_entries: 8,
                flush_bytes: 2048,
                chunk_bytes: 1024,
                chunks_per_pull: 4,
                cache_bytes: 4096,
                inline_entries: 2,
                ..Limits::default()
            },
        }
    }
}

impl Shape {
    /// A shape drawn at random. Small ones come more often, since they cost less.
    pub fn draw(world: &World) -> Shape {
        let min_log_entries = world.pick(&[1, 4, 32]);
        Shape {
            regions: world.pick(&[1, 1, 1, 2, 2, 3]),
            sets: world.pick(&[1, 1, 2]),
            voters: world.pick(&[3, 3, 5]),
            learners: world.pick(&[1, 3, 3]),
            // Unless disks are slower than the network, nothing is ever answered while a sync runs.
            disk_latency_ms: 1..=world.pick(&[3, 3, 10, 40]),
            shards: world.draw(2..=8),
            limits: Limits {
                min_log_entries,
                max_log_entries: min_log_entries * world.pick(&[2, 8, 100]),
                flush_bytes: world.pick(&[256, 4096, 1 << 20]),
                chunk_bytes: world.pick(&[512, 4096, 1 << 20]),
                chunks_per_pull: 4,
                // From room for a few rows to room for all.
                cache_bytes: 1024 * min_log_entries.pow(2),
                inline_entries: min_log_entries as usize / 4,
                ..Limits::default()
            },
            slow_reads: world.pick(&[false, false, true]),
            ..Shape::default()
        }
    }

    /// Makes the logs, and the windows of flow control, small enough for a few clients to fill them.
    pub fn tighten(&mut self, world: &World) {
        self.log_bytes = Some(world.pick(&[8 << 10, 64 << 10]));
        self.limits.window_bytes = world.pick(&[16 << 10, 64 << 10]);
    }

    /// The map that such a cluster is founded with.
    pub fn map(&self) -> ClusterMap {
        let region = |name: &&str| Region::new(*name, Vec::new());
        let mut map = ClusterMap {
            cluster: ClusterId(1),
            version: 1,
            shards: self.shards.try_into().expect("a shape has a few shards"),
            retention: self.retention,
            care: self.care,
            regions: REGION_NAMES[..self.regions].iter().map(region).collect(),
            nodes: Default::default(),
            revoked: Default::default(),
            primary: Default::default(),
            epoch: Default::default(),
            level: self.level,
            upgraded_at: None,
        };
        for region in map.region_ids() {
            let is_primary = region == RegionId::FIRST;
            let (sets, size) = if is_primary {
                (self.sets, self.voters)
            } else {
                (self.learner_sets, self.learners)
            };
            for _ in 0..sets {
                let set = (0..size).map(|_| add_node(&mut map, region, NodeKind::Meta)).collect();
                map.regions[usize::from(region.0)].sets.push(set);
            }
            for _ in 0..self.storage_nodes {
                add_node(&mut map, region, NodeKind::Storage);
            }
        }
        map
    }
}

/// Adds a node to the map, under an id above all that are in it, and in no replica set yet.
pub fn add_node(map: &mut ClusterMap, region: RegionId, kind: NodeKind) -> NodeId {
    let id = NodeId(map.nodes.keys().last().map_or(1, |last| last.0 + 1));
    let name = format!("{}-{id}", map.region_name(region));
    map.nodes.insert(id, Node { address: name.clone(), name, region, kind, rack: None });
    id
}
