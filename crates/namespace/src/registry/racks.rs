//! Racks, as the placement of blocks sees them.
//!
//! A site outlasts the loss of a rack if no rack has more of its disks than it has parity. A site that would not is
//! *exposed*. The catalog takes such a site, because two lost disks are likelier than a lost rack, and a repair must
//! not wait for a rack. The planner avoids exposed sites, and moves them when it can.

use std::collections::BTreeMap;

use imbl::OrdSet;
use parking_lot::Mutex;
use tidewater_protocol::volume::{Geometry, Site};
use tidewater_protocol::{ClusterMap, HashMap, NodeId, NodeKind, RegionId, VolumeId};

use super::Catalog;
use super::disks::set_member;

/// How many machines of a region may die without stopping its writers.
pub(super) const SPARE_MACHINES: usize = 2;

/// A rack, known by the first of its storage nodes. A node that names no rack is one by itself.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rack(NodeId);

/// What follows from one map for the placement of blocks.
#[derive(Debug)]
pub(super) struct Racks {
    named: HashMap<NodeId, Rack>,
    machines: BTreeMap<RegionId, usize>,
    /// Whether some region has racks enough for the narrow code, but not for the wide one.
    pub is_wide_too_wide: bool,
    /// It is brought up to date by whoever needs it, and not as entries are applied, since a new map would then
    /// take a pass over all volumes under the registry's lock.
    exposed: Mutex<Exposed>,
}

#[derive(Debug, Default)]
struct Exposed {
    /// The version of the catalog that it has reached.
    version: u64,
    volumes: BTreeMap<RegionId, OrdSet<VolumeId>>,
}

impl Racks {
    pub fn new(map: &ClusterMap) -> Racks {
        let (named, machines, is_wide_too_wide, exposed) = Default::default();
        let mut racks = Racks { named, machines, is_wide_too_wide, exposed };
        for region in map.region_ids() {
            let (nodes, mut firsts) = (|| map.nodes_in(region, NodeKind::Storage), BTreeMap::new());
            racks.named.extend(nodes().filter_map(|(id, node)| {
                Some((id, *firsts.entry(node.rack.as_ref()?).or_insert(Rack(id))))
            }));
            racks.machines.insert(region, nodes().count());
            let holds = |geometry| racks.suffice(geometry, nodes().map(|(id, _)| id));
            let is_too_wide = nodes().count() >= Geometry::Wide.width()
                && holds(Geometry::Narrow)
                && !holds(Geometry::Wide);
            racks.is_wide_too_wide |= is_too_wide;
        }
        racks
    }

    /// How many storage nodes the map gives to `region`.
    pub fn machines(&self, region: RegionId) -> usize {
        self.machines.get(&region).copied().unwrap_or(0)
    }

    /// The geometry for large files: the widest that every region can hold. It depends on the map
    /// alone, so cutting off a region changes nothing. One too small for any volume has no say.
    pub fn code(&self) -> Geometry {
        let machines = self.machines.values().filter(|&&count| count >= Geometry::Copies.width());
        let fewest = machines.min().copied().unwrap_or(0);
        if fewest >= Geometry::Wide.width() + SPARE_MACHINES && !self.is_wide_too_wide {
            Geometry::Wide
        } else if fewest >= Geometry::Narrow.width() {
            Geometry::Narrow
        } else {
            Geometry::Copies
        }
    }

    pub fn of(&self, node: NodeId) -> Rack {
        self.named.get(&node).copied().unwrap_or(Rack(node))
    }

    /// Whether a site that is not exposed can be made of these distinct machines.
    pub fn suffice(&self, geometry: Geometry, machines: impl IntoIterator<Item = NodeId>) -> bool {
        let mut counts = BTreeMap::<_, usize>::new();
        let mut usable = machines.into_iter().filter(|&node| {
            let count = counts.entry(self.of(node)).or_default();
            *count += 1;
            *count <= geometry.parity()
        });
        usable.nth(geometry.width() - 1).is_some()
    }

    /// The racks that cannot take the place at `index`, whichever successors come to be listed.
    pub fn full(&self, geometry: Geometry, site: &Site, index: usize) -> Vec<Rack> {
        let others = site.holders().filter(|&(place, _)| place != index);
        let mut places: Vec<_> = others.map(|(place, at)| (self.of(at.node), place)).collect();
        places.sort_unstable();
        places.dedup();
        let racks = places.chunk_by(|a, b| a.0 == b.0);
        racks.filter(|places| places.len() >= geometry.parity()).map(|places| places[0].0).collect()
    }

    /// The volumes whose site in `region` is exposed, in this catalog or a slightly newer copy of it. The first call
    /// looks at every volume, and later ones at those that have changed.
    pub fn exposed(&self, catalog: &Catalog, region: RegionId) -> OrdSet<VolumeId> {
        if self.named.is_empty() {
            return OrdSet::new();
        }
        let (mut exposed, mut racks) = (self.exposed.lock(), Vec::new());
        for (version, volume) in catalog.changes(exposed.version) {
            for (&region, site) in &volume.sites {
                racks.clear();
                racks.extend(site.disks.iter().map(|at| self.of(at.node)));
                racks.sort_unstable();
                let is_exposed =
                    racks.chunk_by(Rack::eq).any(|it| it.len() > volume.geometry.parity());
                set_member(exposed.volumes.entry(region).or_default(), volume.id, is_exposed);
            }
            exposed.version = *version;
        }
        exposed.volumes.get(&region).cloned().unwrap_or_default()
    }
}
