//! Nodes that join and leave.

use tidewater_protocol::{ClusterMap, NodeId, NodeKind, RegionId};

use super::{Nemesis, Struck};
use crate::cluster::add_node;
use crate::sim::Death;

impl Nemesis<'_> {
    /// Replaces a node that still runs, adds one to its replica set, or adds a whole set, to which
    /// some shards then move.
    pub(super) async fn change_members(&self) -> Struck {
        let Ok(_changing) = self.changing_map.try_lock() else { return Ok(()) };
        let (node, mut map) = (self.victim().await, self.cluster.map());
        let region = node.machine.region();
        let Some(set) = set_of(&map, region, node.id) else { return Ok(()) };
        let mut sets = map.sets(region).to_vec();
        let mut add = || add_node(&mut map, region, NodeKind::Meta);
        match self.world.draw(0..4) {
            0 if sets.len() == 1 => sets.push(sets[0].iter().map(|_| add()).collect()),
            1 => sets[set].push(add()),
            _ => return self.replace(node.id).await,
        }
        map.replace_sets(region, sets);
        self.change_to(map).await
    }

    /// Switches a node off for good, and then replaces it.
    pub(super) async fn destroy_node(&self) -> Struck {
        let Ok(_changing) = self.changing_map.try_lock() else { return Ok(()) };
        let Some(claim) = self.claim_meta(self.victim().await) else { return Ok(()) };
        let region = usize::from(claim.node.machine.region().0);
        let Ok(_loss) = self.losses[region].try_acquire() else { return Ok(()) };
        let Ok(_gone) = self.unproven.try_write() else { return Ok(()) };
        self.stop_mid_stride(&claim.node.machine, Death::PowerCut).await;
        self.linger().await;
        self.replace(claim.node.id).await
    }

    async fn replace(&self, old: NodeId) -> Struck {
        let (mut map, region) = (self.cluster.map(), self.cluster.node(old).machine.region());
        let new = add_node(&mut map, region, NodeKind::Meta);
        map.nodes.remove(&old);
        let members = map.regions[usize::from(region.0)].sets.iter_mut().flatten();
        members.filter(|member| **member == old).for_each(|member| *member = new);
        self.change_to(map).await
    }

    async fn change_to(&self, map: ClusterMap) -> Struck {
        self.cluster.set_map(map).await?;
        self.cluster.until_caught_up().await
    }
}

fn set_of(map: &ClusterMap, region: RegionId, node: NodeId) -> Option<usize> {
    map.sets(region).iter().position(|set| set.contains(&node))
}
