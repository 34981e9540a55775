//! Which disks answer, as one replica hears them.
//!
//! Time here is counted in ticks, and never read from a clock. So a replica that was paused, or whose
//! clock jumped, finds that no time has passed, and a replica that has just started waits out the
//! whole grace period itself.
//!
//! No counter is kept for each disk. A node's record has the moment of its last heartbeat, from which the silence
//! of its disks follows. So a tick looks at each node, and only at the disks of a node that has lost some.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::generation::Generation;
use tidewater_protocol::registry::{DiskReport, Heartbeat};
use tidewater_protocol::volume::DiskAt;
use tidewater_protocol::{ClusterMap, DiskId, HashMap, NodeId, NodeKind, RegionId};

use super::Catalog;
use super::disks::{DiskSetHash, Machine};
use super::survey::{has_room, has_slack};

/// A disk that has been unheard for this long is kept from writers, and its volumes are degraded.
const SILENT_AFTER: Duration = Duration::from_secs(2);

/// A node counts as in touch for this long. It is less than [`SILENT_AFTER`] by more than one
/// heartbeat, so that a region is seen to be cut off before any of its disks is seen to be silent.
const IN_TOUCH_FOR: Duration = Duration::from_millis(1250);

/// How long to wait for the rest of a region's nodes after a new disk appears. Volumes opened on
/// the first few would only have to be moved.
const GATHER_FOR: Duration = Duration::from_secs(10);

/// What one replica has heard of all disks. A clone shares the records of the disks.
#[derive(Debug, Clone, Default)]
pub struct DiskLiveness {
    nodes: HashMap<NodeId, NodeRecord>,
    silent_nodes: BTreeSet<NodeId>,
    clocks: Clocks,
    events: u64,
}

#[derive(Debug, Clone, Default)]
struct Clocks {
    uptime: Duration,
    regions: BTreeMap<RegionId, Contact>,
}

/// A reading of the two clocks that silence is measured by.
#[derive(Debug, Clone, Copy)]
struct Moment {
    uptime: Duration,
    /// The part of the uptime in which most of the region was heard.
    in_contact: Duration,
}

#[derive(Debug, Clone)]
struct NodeRecord {
    region: RegionId,
    /// The number of its last heartbeat, unless the next must be whole: there has been none since this replica started, or
    /// the node fell silent and some of its reports were dropped.
    sequence: Option<u64>,
    /// When that heartbeat came, or else when this replica learned of the node.
    heard_at: Moment,
    /// The disks that it names or has lately named, and those that are enrolled on it, in the order of their ids.
    disks: Arc<Vec<DiskRecord>>,
    disk_set: DiskSetHash,
    has_missing_disks: bool,
    /// What the catalog said of the node, and its [`NodeRecord::lapses`], when `disks` were last brought up to date.
    reconciled: Option<(Option<Machine>, usize)>,
}

#[derive(Debug, Clone, Copy)]
struct DiskRecord {
    id: DiskId,
    report: Option<DiskReport>,
    generation: Generation,
    is_accepted: bool,
    known_since: Duration,
    /// When it was last heard, if it was not in its node's last heartbeat.
    missing_since: Option<Moment>,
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
    pub is_in_last_heartbeat: bool,
    /// For how long this replica has known of it.
    pub known_for: Duration,
    pub unheard: Duration,
    /// The part of that time in which most of its region was heard, and so the fault was its own.
    pub silence: Duration,
}

impl Heard {
    fn between(then: Moment, now: Moment) -> Heard {
        let (unheard, silence) = (now.uptime - then.uptime, now.in_contact - then.in_contact);
        Heard { unheard, silence, ..Heard::default() }
    }

    pub fn is_silent(&self) -> bool {
        self.unheard >= SILENT_AFTER
    }

    /// Whether it was silent already so long `ago`.
    pub fn was_silent(&self, ago: Duration) -> bool {
        self.unheard.saturating_sub(ago) >= SILENT_AFTER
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
    in_contact: Duration,
}

impl Contact {
    /// Whether enough is known of the region to decide anything about it.
    pub fn allows_planning(&self) -> bool {
        self.most && (self.all || self.since_new_disk >= GATHER_FOR)
    }
}

impl Clocks {
    fn now(&self, region: RegionId) -> Moment {
        let in_contact = self.regions.get(&region).map_or(Duration::ZERO, |it| it.in_contact);
        Moment { uptime: self.uptime, in_contact }
    }
}

impl DiskRecord {
    fn unheard(id: DiskId, now: Moment) -> DiskRecord {
        let (report, generation, is_accepted) = Default::default();
        let (known_since, missing_since) = (now.uptime, Some(now));
        DiskRecord { id, report, generation, is_accepted, known_since, missing_since }
    }

    /// Returns whether the report may call for a plan.
    fn hear(&mut self, report: DiskReport, is_accepted: bool) -> bool {
        let gist = |it: DiskReport| {
            let percent = it.used_bytes / (it.capacity_bytes / 100).max(1);
            (has_room(&it), has_slack(&it), percent, it.is_stalled, it.generation.starts)
        };
        let is_news = self.missing_since.take().is_some()
            || self.is_accepted != is_accepted
            || self.report.map(gist) != Some(gist(report));
        self.generation = self.generation.max(report.generation);
        (self.report, self.is_accepted) = (Some(report), is_accepted);
        is_news
    }
}

impl NodeRecord {
    fn new(region: RegionId, heard_at: Moment) -> NodeRecord {
        let (sequence, disks, disk_set, has_missing_disks, reconciled) = Default::default();
        NodeRecord { region, sequence, heard_at, disks, disk_set, has_missing_disks, reconciled }
    }

    fn position(&self, disk: DiskId) -> Result<usize, usize> {
        self.disks.binary_search_by_key(&disk, |it| it.id)
    }

    /// The disk's record, which is made if there is none.
    fn record(&mut self, disk: DiskId, now: Moment) -> &mut DiskRecord {
        let (found, disks) = (self.position(disk), Arc::make_mut(&mut self.disks));
        let (Ok(position) | Err(position)) = found;
        if found.is_err() {
            disks.insert(position, DiskRecord::unheard(disk, now));
        }
        &mut disks[position]
    }

    /// Notes which disks a whole heartbeat leaves out. Returns whether any of them was in the one before.
    fn miss_all_but(&mut self, reports: &[DiskReport]) -> bool {
        let named: BTreeSet<_> = reports.iter().map(|report| report.id).collect();
        let mut is_news = false;
        for disk in Arc::make_mut(&mut self.disks) {
            if disk.missing_since.is_none() && !named.contains(&disk.id) {
                (disk.missing_since, is_news) = (Some(self.heard_at), true);
            }
        }
        is_news
    }

    fn summarize(&mut self) {
        self.disk_set = self.disks.iter().map(|disk| disk.id).collect();
        self.has_missing_disks = self.disks.iter().any(|disk| disk.missing_since.is_some());
    }

    fn heard(&self, disk: &DiskRecord, now: Moment) -> Heard {
        Heard {
            report: disk.report,
            generation: disk.generation,
            is_accepted: disk.is_accepted,
            is_in_last_heartbeat: disk.missing_since.is_none(),
            known_for: now.uptime - disk.known_since,
            ..Heard::between(disk.missing_since.unwrap_or(self.heard_at), now)
        }
    }

    /// A count that rises when the node or one of its disks falls silent, and again when that is given up for dead.
    fn lapses(&self, map: &ClusterMap, now: Moment) -> usize {
        let disks = if self.has_missing_disks { &self.disks[..] } else { &[] };
        let moments = disks.iter().filter_map(|disk| disk.missing_since).chain([self.heard_at]);
        let lapses = |it: Heard| usize::from(it.is_silent()) + usize::from(it.is_dead(map));
        moments.map(|then| lapses(Heard::between(then, now))).sum()
    }

    /// Begins to count the silence of enrolled disks that were never heard, and drops silent ones that are not enrolled.
    fn reconcile(&mut self, enrolled: BTreeSet<DiskId>, last_tick: Moment, now: Moment) {
        enrolled.iter().for_each(|&disk| _ = self.record(disk, last_tick));
        let heard_at = self.heard_at;
        let dropped = Arc::make_mut(&mut self.disks).extract_if(.., |disk| {
            !enrolled.contains(&disk.id)
                && Heard::between(disk.missing_since.unwrap_or(heard_at), now).is_silent()
        });
        if dropped.filter(|disk| disk.missing_since.is_none()).count() > 0 {
            self.sequence = None;
        }
        self.summarize();
    }
}

impl DiskLiveness {
    /// How often [`Registry::tick`](super::Registry::tick) is to be called. Ticks that are late must not be made up for.
    pub const TICK: Duration = Duration::from_millis(250);

    /// Notes a heartbeat. Returns false if it cannot be used: its node is unknown, or it has only the changes since
    /// a heartbeat that was missed.
    pub fn hear(&mut self, map: &ClusterMap, heartbeat: &Heartbeat) -> bool {
        let id = heartbeat.node;
        let Some(region) = map.nodes.get(&id).map(|node| node.region) else { return false };
        let clocks = &mut self.clocks;
        let node =
            self.nodes.entry(id).or_insert_with(|| NodeRecord::new(region, clocks.now(region)));
        if !heartbeat.is_whole && node.sequence != Some(heartbeat.sequence.wrapping_sub(1)) {
            return false;
        }
        let reports = &heartbeat.disks[..heartbeat.disks.len().min(Heartbeat::MAX_DISKS)];
        let (now, known) = (clocks.now(node.region), node.disks.len());
        let mut is_news = heartbeat.is_whole && node.miss_all_but(reports);
        for &report in reports {
            if heartbeat.is_whole || node.position(report.id).is_ok() {
                is_news |= node.record(report.id, now).hear(report, heartbeat.accepts_new_disks);
            }
        }
        if node.disks.len() > known {
            clocks.regions.entry(region).or_default().since_new_disk = Duration::ZERO;
        }
        if is_news {
            node.summarize();
            node.reconciled = None;
        }
        (node.sequence, node.heard_at) = (Some(heartbeat.sequence), now);
        self.silent_nodes.remove(&id);
        true
    }

    /// Lets one [`DiskLiveness::TICK`] pass.
    pub(super) fn tick(&mut self, map: &ClusterMap, catalog: &Catalog) {
        let last_tick = self.clocks.clone();
        let storage = || map.nodes.iter().filter(|(_, node)| node.kind == NodeKind::Storage);
        let machines = catalog.enrolled().machines().map(|(id, machine)| (id, machine.region));
        for (id, region) in storage().map(|(&id, node)| (id, node.region)).chain(machines) {
            self.nodes.entry(id).or_insert_with(|| NodeRecord::new(region, last_tick.now(region)));
        }
        for region in map.region_ids() {
            let (before, after) = (self.contact(region), self.reckon(map, catalog, region));
            self.events += u64::from(before.allows_planning() != after.allows_planning());
            self.clocks.regions.insert(region, after);
        }
        self.clocks.uptime += Self::TICK;
        self.nodes.retain(|&id, node| {
            let (machine, now) = (catalog.enrolled().machine(id), self.clocks.now(node.region));
            if node.reconciled != Some((machine, node.lapses(map, now))) {
                let enrolled = catalog.enrolled().on(id).collect();
                node.reconcile(enrolled, last_tick.now(node.region), now);
                node.reconciled = Some((machine, node.lapses(map, now)));
                self.events += 1;
            }
            machine.is_some() || map.nodes.contains_key(&id)
        });
        let is_silent = |&id: &NodeId| self.unheard_for(id) >= SILENT_AFTER;
        self.silent_nodes = storage().map(|(&id, _)| id).filter(is_silent).collect();
    }

    /// A node that has never been heard begins out of touch.
    fn unheard_for(&self, id: NodeId) -> Duration {
        let node = &self.nodes[&id];
        let head_start = if node.sequence.is_some() { Duration::ZERO } else { IN_TOUCH_FOR };
        self.clocks.uptime - node.heard_at.uptime + head_start
    }

    fn reckon(&self, map: &ClusterMap, catalog: &Catalog, region: RegionId) -> Contact {
        let (mut any, mut all, mut serving, mut heard) = (false, true, 0, 0);
        for (id, _) in map.nodes_in(region, NodeKind::Storage) {
            let is_in_touch = self.unheard_for(id) < IN_TOUCH_FOR;
            (any, all) = (any || is_in_touch, all && is_in_touch);
            if catalog.enrolled().machine(id).is_some_and(|machine| machine.serves()) {
                (serving, heard) = (serving + 1, heard + usize::from(is_in_touch));
            }
        }
        let (most, before) = (2 * heard >= serving.max(1), self.contact(region));
        let in_contact = before.in_contact + if most { Self::TICK } else { Duration::ZERO };
        Contact { any, most, all, since_new_disk: before.since_new_disk + Self::TICK, in_contact }
    }

    /// A count that rises, at a tick, if anything has been heard or missed that may call for a plan.
    pub(super) fn events(&self) -> u64 {
        self.events
    }

    pub(super) fn ticks(&self) -> u128 {
        self.clocks.uptime.as_millis() / Self::TICK.as_millis()
    }

    pub(super) fn heard(&self, at: DiskAt) -> Heard {
        let heard = self.nodes.get(&at.node).and_then(|node| {
            Some(
                node.heard(&node.disks[node.position(at.disk).ok()?], self.clocks.now(node.region)),
            )
        });
        heard.unwrap_or_default()
    }

    /// Lets time pass, with nothing falling silent, for a test that cannot tick through it.
    #[cfg(test)]
    pub(super) fn skip(&mut self, time: Duration) {
        self.clocks.uptime += time;
        self.nodes.values_mut().for_each(|node| node.heard_at.uptime += time);
    }

    pub(super) fn contact(&self, region: RegionId) -> Contact {
        self.clocks.regions.get(&region).copied().unwrap_or_default()
    }

    /// The disks of those nodes that are `wanted`, in no order.
    fn disks_of(
        &self,
        wanted: impl Fn(NodeId, &NodeRecord) -> bool,
    ) -> impl Iterator<Item = (DiskAt, Heard)> {
        self.nodes.iter().filter(move |&(&id, node)| wanted(id, node)).flat_map(|(&id, node)| {
            let now = self.clocks.now(node.region);
            node.disks.iter().map(move |it| (DiskAt { node: id, disk: it.id }, node.heard(it, now)))
        })
    }

    /// The disks that have been heard lately from a node on which they are not enrolled.
    pub(super) fn unenrolled(
        &self,
        catalog: &Catalog,
    ) -> impl Iterator<Item = (DiskAt, DiskReport)> {
        let differs = |id, node: &NodeRecord| {
            catalog.enrolled().machine(id).is_none_or(|machine| machine.disk_set != node.disk_set)
        };
        let lately = self.disks_of(differs).filter(|(at, heard)| {
            !heard.is_silent() && catalog.disk(at.disk).is_none_or(|disk| disk.at != *at)
        });
        lately.filter_map(|(at, heard)| Some((at, heard.report?)))
    }

    /// The disks, enrolled or not, that are silent or were not in their node's last heartbeat.
    pub(super) fn missing(&self) -> impl Iterator<Item = (DiskAt, Heard)> {
        let lacks_any = |_, node: &NodeRecord| {
            node.has_missing_disks || self.clocks.uptime - node.heard_at.uptime >= SILENT_AFTER
        };
        self.disks_of(lacks_any).filter(|(_, it)| it.is_silent() || !it.is_in_last_heartbeat)
    }

    /// The storage nodes that have not been heard lately.
    pub fn silent_nodes(&self) -> &BTreeSet<NodeId> {
        &self.silent_nodes
    }
}
