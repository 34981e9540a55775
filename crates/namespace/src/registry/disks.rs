//! The catalog's tables of disks, with their indexes by node.

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};
use tidewater_kv::{KvError, State};
use tidewater_protocol::fetch::claim;
use tidewater_protocol::generation::Generation;
use tidewater_protocol::volume::DiskAt;
use tidewater_protocol::{DiskId, NodeId, RegionId};

use crate::table::Table;

const DISKS: Table<DiskId, Disk> = Table::new(b'd');

/// Every disk that was ever enrolled or accepted, with its last node. A row outlasts its disk, so that a
/// disk that was given up for dead is known when it returns.
const ACCEPTED: Table<DiskId, NodeId> = Table::new(b'a');

/// What is logged about a disk. Its health and use are not: see [`DiskLiveness`](super::DiskLiveness).
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Disk {
    pub at: DiskAt,
    pub region: RegionId,
    /// Its size when it was enrolled.
    pub capacity_bytes: u64,
    pub draining: bool,
    /// Whether it came while another disk of its node was missing, and not long ago. If the other was
    /// only not mounted, this one will vanish when that is put right.
    pub on_probation: bool,
    /// A generation that it has reached. A replica may have heard of a later one.
    pub generation: Generation,
    /// The version of the catalog in which it last left a site, or in which it was enrolled.
    pub left_in: u64,
}

impl Disk {
    pub fn new(at: DiskAt, region: RegionId, capacity_bytes: u64, on_probation: bool) -> Disk {
        let generation = Generation::default();
        Disk { at, region, capacity_bytes, draining: false, on_probation, generation, left_in: 0 }
    }
}

/// Stands for a set of disks, so that two sets are compared without a look at either.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct DiskSetHash(u64);

impl DiskSetHash {
    /// Adds a disk that is not in the set, or removes one that is.
    fn toggled(self, disk: DiskId) -> DiskSetHash {
        DiskSetHash(self.0 ^ claim(NodeId(1), disk.0))
    }
}

impl FromIterator<DiskId> for DiskSetHash {
    fn from_iter<I: IntoIterator<Item = DiskId>>(disks: I) -> DiskSetHash {
        disks.into_iter().fold(DiskSetHash::default(), DiskSetHash::toggled)
    }
}

/// A summary of the disks that are enrolled on one node.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Machine {
    pub region: RegionId,
    pub disk_set: DiskSetHash,
    disks: i32,
    draining: i32,
}

impl Machine {
    /// Whether it has a disk that is not draining.
    pub fn serves(&self) -> bool {
        self.draining < self.disks
    }
}

/// The disks that are enrolled, and those that may be.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(super) struct DiskTable {
    disks: OrdMap<DiskId, Disk>,
    by_node: OrdSet<DiskAt>,
    machines: OrdMap<NodeId, Machine>,
    draining: OrdSet<DiskId>,
    accepted: OrdMap<DiskId, NodeId>,
    accepted_by_node: OrdSet<DiskAt>,
}

impl DiskTable {
    pub fn load(state: &dyn State) -> Result<DiskTable, KvError> {
        let mut table = DiskTable::default();
        for row in DISKS.all(state) {
            table.index(row?.1);
        }
        for row in ACCEPTED.all(state) {
            let (disk, node) = row?;
            table.index_accepted(DiskAt { node, disk });
        }
        Ok(table)
    }

    pub fn store(&mut self, state: &mut dyn State, disk: Disk) {
        DISKS.put(state, &disk.at.disk, &disk);
        self.index(disk);
    }

    pub fn remove(&mut self, state: &mut dyn State, id: DiskId) {
        DISKS.delete(state, &id);
        if let Some(old) = self.disks.remove(&id) {
            self.count(&old, -1);
        }
    }

    pub fn accept(&mut self, state: &mut dyn State, at: DiskAt) {
        ACCEPTED.put(state, &at.disk, &at.node);
        self.index_accepted(at);
    }

    fn index(&mut self, disk: Disk) {
        let old = self.disks.insert(disk.at.disk, disk);
        if old.is_none_or(|old| (old.at, old.draining) != (disk.at, disk.draining)) {
            old.iter().for_each(|old| self.count(old, -1));
            self.count(&disk, 1);
        }
    }

    /// Adds a disk to the indexes, or with a `sign` of minus one takes it out.
    fn count(&mut self, &Disk { at, region, draining, .. }: &Disk, sign: i32) {
        set_member(&mut self.by_node, at, sign > 0);
        set_member(&mut self.draining, at.disk, sign > 0 && draining);
        let machine = self.machines.entry(at.node).or_default();
        (machine.region, machine.disk_set) = (region, machine.disk_set.toggled(at.disk));
        machine.disks += sign;
        machine.draining += sign * i32::from(draining);
        if machine.disks == 0 {
            self.machines.remove(&at.node);
        }
    }

    fn index_accepted(&mut self, at: DiskAt) {
        if let Some(node) = self.accepted.insert(at.disk, at.node) {
            self.accepted_by_node.remove(&DiskAt { node, ..at });
        }
        self.accepted_by_node.insert(at);
    }

    pub fn get(&self, id: DiskId) -> Option<&Disk> {
        self.disks.get(&id)
    }

    /// In the order of their ids.
    pub fn all(&self) -> impl ExactSizeIterator<Item = &Disk> {
        self.disks.values()
    }

    pub fn is_draining(&self, id: DiskId) -> bool {
        self.draining.contains(&id)
    }

    pub fn draining(&self) -> impl Iterator<Item = &Disk> {
        self.draining.iter().map(|id| &self.disks[id])
    }

    /// The disks that are enrolled on `node`.
    pub fn on(&self, node: NodeId) -> impl Iterator<Item = DiskId> {
        of_node(&self.by_node, node).map(|at| at.disk)
    }

    pub fn machine(&self, node: NodeId) -> Option<Machine> {
        self.machines.get(&node).copied()
    }

    pub fn machines(&self) -> impl Iterator<Item = (NodeId, Machine)> {
        self.machines.iter().map(|(&node, &machine)| (node, machine))
    }

    /// The nodes of `region` that have a disk which is not draining.
    pub fn serving(&self, region: RegionId) -> impl Iterator<Item = NodeId> {
        let serving = self.machines().filter(move |(_, it)| it.region == region && it.serves());
        serving.map(|(node, _)| node)
    }

    /// Whether a disk can be enrolled without an operator: it is known, or its node has never had one.
    pub fn welcomes(&self, at: DiskAt) -> bool {
        self.accepted.contains_key(&at.disk) || self.accepted_on(at.node).next().is_none()
    }

    /// Every disk that a node has had, unless another has had it since.
    pub fn accepted_on(&self, node: NodeId) -> impl Iterator<Item = DiskAt> {
        of_node(&self.accepted_by_node, node)
    }

    pub fn accepted_count(&self) -> usize {
        self.accepted.len()
    }
}

fn of_node(disks: &OrdSet<DiskAt>, node: NodeId) -> impl Iterator<Item = DiskAt> {
    let at = |disk| DiskAt { node, disk: DiskId(disk) };
    disks.range(at(0)..=at(u64::MAX)).copied()
}

/// A set that stays as it is is not written to, since that would copy a part that it shares with its clones.
pub(super) fn set_member<T: Ord + Clone>(set: &mut OrdSet<T>, value: T, is_member: bool) {
    match (set.contains(&value), is_member) {
        (false, true) => drop(set.insert(value)),
        (true, false) => drop(set.remove(&value)),
        _ => {}
    }
}

pin_tables!(DISKS, ACCEPTED);
