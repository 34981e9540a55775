//! Racks: machines that can fail together.
//!
//! A site outlasts the loss of a rack if no rack has more of its disks than it has parity. One that would
//! not is *exposed*. A node that is in no rack fails alone.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_protocol::volume::{Geometry, Site};
use tidewater_protocol::{ClusterMap, NodeId};

/// The rack of each node that has one, as the map says. A rack is known by the first of its nodes.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(super) struct Racks(BTreeMap<NodeId, NodeId>);

impl Racks {
    pub fn of(map: &ClusterMap) -> Racks {
        let mut firsts = BTreeMap::new();
        let racked = map.nodes.iter().filter_map(|(&id, node)| {
            Some((id, *firsts.entry((node.region, node.rack.as_ref()?)).or_insert(id)))
        });
        Racks(racked.collect())
    }

    pub fn any(&self) -> bool {
        !self.0.is_empty()
    }

    pub fn rack(&self, node: NodeId) -> NodeId {
        self.0.get(&node).copied().unwrap_or(node)
    }

    /// How many of `nodes` are in the rack of `node`.
    pub fn beside(&self, node: NodeId, nodes: impl Iterator<Item = NodeId>) -> usize {
        let rack = self.rack(node);
        nodes.filter(|&other| self.rack(other) == rack).count()
    }

    /// The places of a site that are in a rack with too many of them.
    pub fn exposed(&self, geometry: Geometry, site: &Site) -> impl Iterator<Item = usize> {
        let racks: Vec<_> = site.disks.iter().map(|at| self.0.get(&at.node).copied()).collect();
        let count = |racks: &[_], rack| racks.iter().filter(|&&other| other == rack).count();
        (0..racks.len()).filter(move |&index| {
            racks[index].is_some() && count(&racks, racks[index]) > geometry.parity()
        })
    }

    /// Whether the rack of `node` can take the place at `index`, whichever successors come to be listed.
    pub fn has_room(&self, geometry: Geometry, site: &Site, index: usize, node: NodeId) -> bool {
        let rack = self.rack(node);
        let others = site.holders().filter(|&(at, it)| at != index && self.rack(it.node) == rack);
        others.fold(0u32, |places, (at, _)| places | 1 << at).count_ones()
            < geometry.parity() as u32
    }

    /// Whether a site that is not exposed can be made of these machines.
    pub fn suffice(&self, geometry: Geometry, machines: &BTreeSet<NodeId>) -> bool {
        let mut racks = BTreeMap::<_, usize>::new();
        machines.iter().for_each(|&node| *racks.entry(self.rack(node)).or_default() += 1);
        racks.values().map(|&count| count.min(geometry.parity())).sum::<usize>() >= geometry.width()
    }
}
