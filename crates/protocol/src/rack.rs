//! Racks: nodes of one region that can fail together. A node that names no rack fails alone.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{ClusterMap, NodeId, call};

/// The longest name of a rack. Every client is sent the rack of every node.
pub const MAX_RACK_BYTES: usize = 64;

/// Says what is wrong with the name of a rack, if anything is.
pub fn check_rack(name: &str) -> Result<(), String> {
    let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "-_./".contains(letter);
    if !(1..=MAX_RACK_BYTES).contains(&name.len()) || !name.chars().all(is_plain) {
        return Err(format!("a rack's name is 1 to {MAX_RACK_BYTES} letters, digits and -_./"));
    }
    Ok(())
}

/// A node's word on which rack it is in, which the registry puts in the map. It is routed like a
/// [`Mutate`](crate::write::Mutate).
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NameRack {
    /// The node.
    pub node: NodeId,
    /// Its rack, if it is in one.
    pub rack: Option<String>,
}
call!(NameRack => ());

impl ClusterMap {
    /// A rack whose loss would leave the replica set without a majority, though the loss of one node would not.
    pub fn critical_rack(&self, set: &[NodeId]) -> Option<&str> {
        let mut counts = BTreeMap::<_, usize>::new();
        for rack in set.iter().filter_map(|id| self.nodes.get(id)?.rack.as_deref()) {
            *counts.entry(rack).or_default() += 1;
        }
        let is_critical = |&(_, count): &(_, usize)| count > 1 && 2 * count >= set.len();
        counts.into_iter().find(is_critical).map(|(rack, _)| rack)
    }

    /// The same nodes in sets of the same sizes, with each rack's nodes dealt out among the sets, if that leaves no set a
    /// [critical rack](ClusterMap::critical_rack).
    pub fn sets_across_racks(&self, sets: &[Vec<NodeId>]) -> Option<Vec<Vec<NodeId>>> {
        let mut nodes = sets.concat();
        nodes.sort_by_key(|id| self.nodes.get(id).map(|node| &node.rack));
        let mut seats: Vec<_> =
            (0..sets.len()).flat_map(|set| (0..sets[set].len()).map(move |n| (n, set))).collect();
        seats.sort_unstable();
        let mut dealt = vec![Vec::new(); sets.len()];
        seats.into_iter().zip(nodes).for_each(|((_, set), node)| dealt[set].push(node));
        dealt.iter().all(|set| self.critical_rack(set).is_none()).then_some(dealt)
    }
}
