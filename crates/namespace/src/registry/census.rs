//! Which disks answer, as one replica hears them.
//!
//! Time here is counted in ticks, and never read from a clock. So a replica that was paused, or whose
//! clock jumped, finds that no time has passed, and a replica that has just started waits out the
//! whole grace period itself.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_protocol::generation::Generation;
use tidewater_protocol::registry::{DiskReport, Heartbeat};
use tidewater_protocol::volume::DiskAt;
use tidewater_protocol::{ClusterMap, DiskId, HashMap, NodeId, NodeKind, RegionId};

use super::Catalog;

/// A disk that has been unheard for this long is kept from writers, and its volumes are degraded.
const SILENT_AFTER: Duration = Duration::from_secs(2);

/// A node counts as in touch for this long. It is less than [`SILENT_AFTER`] by more than one
/// heartbeat, so that a region is seen to be cut off before any of its disks is seen to be silent.
const IN_TOUCH_FOR: Duration = Duration::from_millis(1250);

/// How long to wait for the rest of a region's nodes after a new disk appears. Volumes opened on
/// the first few would only have to be moved.
const GATHER_FOR: Duration = Duration::from_secs(10);

/// What one replica has heard of all disks.
#[derive(Debug, Default)]
pub struct DiskLiveness {
    disks: HashMap<DiskAt, Heard>,
    /// How long ago each node was last heard.
    nodes: HashMap<NodeId, Duration>,
    /// The disks that each node named then.
    last_heartbeats: HashMap<NodeId, Vec<DiskId>>,
    regions: BTreeMap<RegionId, Contact>,
}

/// What has been heard of one disk.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Heard {
    /// Its last report, unless there has been none since this replica started.
    pub report: Option<DiskReport>,
    /// The highest generation in any of its reports.
    pub generation: Generation,
    /// Whether its node was started with an operator's word that new disks are to be enrolled.
    pub is_accepted: bool,
    /// For how long this replica has known of it.
    pub known_for: Duration,
    unheard: Duration,
    /// The part of that time in which most of its region was heard, and so the fault was its own.
    pub silence: Duration,
}

impl Heard {
    pub fn is_silent(&self) -> bool {
        self.unheard >= SILENT_AFTER
    }

    /// Whether it is silent by a fault of its own, and not because its region is out of reach.
    pub fn is_silent_alone(&self) -> bool {
        self.silence >= SILENT_AFTER
    }

    pub fn is_dead(&self, map: &ClusterMap) -> bool {
        self.silence >= map.care.repair_grace.max(SILENT_AFTER)
    }
}

/// How well one region is heard.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Contact {
    /// Whether any of its storage nodes is in touch.
    pub any: bool,
    /// Whether at least half of those that have disks in service are.
    pub most: bool,
    /// Whether all are.
    pub all: bool,
    since_new_disk: Duration,
}

impl Contact {
    /// Whether enough is known of the region to decide anything about it.
    pub fn allows_planning(&self) -> bool {
        self.most && (self.all || self.since_new_disk >= GATHER_FOR)
    }
}

impl DiskLiveness {
    /// How often [`Registry::tick`](super::Registry::tick) is to be called. Ticks that are late must not be made up for.
    pub const TICK: Duration = Duration::from_millis(250);

    /// Notes a heartbeat.
    pub fn hear(&mut self, map: &ClusterMap, heartbeat: &Heartbeat) {
        let node = heartbeat.node;
        let Some(region) = map.nodes.get(&node).map(|node| node.region) else { return };
        self.nodes.insert(node, Duration::ZERO);
        let reports = heartbeat.disks.iter().take(Heartbeat::MAX_DISKS);
        self.last_heartbeats.insert(node, reports.clone().map(|report| report.id).collect());
        for &report in reports {
            let (at, is_accepted) = (DiskAt { node, disk: report.id }, heartbeat.accepts_new_disks);
            let Heard { known_for, generation, .. } = self.heard(at);
            let (generation, report) = (generation.max(report.generation), Some(report));
            let heard = Heard { report, generation, is_accepted, known_for, ..Heard::default() };
            if self.disks.insert(at, heard).is_none() {
                self.regions.entry(region).or_default().since_new_disk = Duration::ZERO;
            }
        }
    }

    /// Lets one [`DiskLiveness::TICK`] pass.
    pub(super) fn tick(&mut self, map: &ClusterMap, catalog: &Catalog) {
        self.nodes.retain(|id, _| map.nodes.contains_key(id));
        self.last_heartbeats.retain(|id, _| map.nodes.contains_key(id));
        for region in map.region_ids() {
            let contact = self.reckon(map, catalog, region);
            self.regions.insert(region, contact);
        }
        for disk in catalog.disks() {
            let heard = self.disks.entry(disk.at).or_default();
            if self.regions.get(&disk.region).is_some_and(|contact| contact.most) {
                heard.silence += Self::TICK;
            }
        }
        self.disks.retain(|at, heard| {
            heard.unheard += Self::TICK;
            heard.known_for += Self::TICK;
            !heard.is_silent() || catalog.disk(at.disk).is_some_and(|disk| disk.at == *at)
        });
        for (id, _) in map.nodes.iter().filter(|(_, node)| node.kind == NodeKind::Storage) {
            *self.nodes.entry(*id).or_insert(IN_TOUCH_FOR) += Self::TICK;
        }
    }

    fn reckon(&self, map: &ClusterMap, catalog: &Catalog, region: RegionId) -> Contact {
        let in_touch = |node: NodeId| self.nodes.get(&node).is_some_and(|&ago| ago < IN_TOUCH_FOR);
        let nodes = || map.nodes_in(region, NodeKind::Storage).map(|(id, _)| id);
        let serving =
            catalog.disks_in(region).filter(|disk| !disk.draining).map(|disk| disk.at.node);
        let serving: HashMap<_, _> =
            serving.filter(|id| map.nodes.contains_key(id)).map(|id| (id, in_touch(id))).collect();
        Contact {
            any: nodes().any(in_touch),
            most: 2 * serving.values().filter(|&&heard| heard).count() >= serving.len().max(1),
            all: nodes().all(in_touch),
            since_new_disk: self.contact(region).since_new_disk + Self::TICK,
        }
    }

    pub(super) fn heard(&self, at: DiskAt) -> Heard {
        self.disks.get(&at).copied().unwrap_or_default()
    }

    /// Whether the disk was in the last heartbeat of its node.
    pub(super) fn is_in_last_heartbeat(&self, at: DiskAt) -> bool {
        self.last_heartbeats.get(&at.node).is_some_and(|disks| disks.contains(&at.disk))
    }

    /// Lets time pass for a test that cannot tick through it.
    #[cfg(test)]
    pub(super) fn skip(&mut self, time: Duration) {
        self.disks.values_mut().for_each(|heard| heard.known_for += time);
    }

    pub(super) fn contact(&self, region: RegionId) -> Contact {
        self.regions.get(&region).copied().unwrap_or_default()
    }

    /// Every disk that has been heard lately, enrolled or not.
    pub(super) fn reports(&self) -> impl Iterator<Item = (DiskAt, DiskReport)> {
        let lately = self.disks.iter().filter(|(_, heard)| !heard.is_silent());
        lately.filter_map(|(&at, heard)| Some((at, heard.report?)))
    }

    /// The storage nodes that have not been heard lately.
    pub fn silent_nodes(&self) -> Vec<NodeId> {
        self.nodes.iter().filter(|&(_, &ago)| ago >= SILENT_AFTER).map(|(&id, _)| id).collect()
    }
}
