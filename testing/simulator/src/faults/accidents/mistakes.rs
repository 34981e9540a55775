//! What operators get wrong, and notice much later.

use futures::future::try_join_all;
use tidewater_consensus::memory::Image;
use tidewater_protocol::registry::{Drain, ListDisks};
use tidewater_protocol::{GroupId, NodeKind};

use super::Outage;
use crate::check::Violation;
use crate::cluster::Node;
use crate::faults::{Nemesis, Struck};
use crate::sim::{Death, Files};

/// One more than P1 lets a span lose.
const TOO_MANY_NODES: usize = 3;

impl Nemesis<'_> {
    /// Storage nodes boot before their disks are mounted, and find empty directories. What they write
    /// there is hidden when the disks are mounted at last.
    pub(super) async fn unmounted_disks(&self, outage: &Outage) -> Struck {
        let nodes = self.cluster.nodes(self.any_region(), NodeKind::Storage);
        let claims = self.claim_all(self.some_of(nodes, TOO_MANY_NODES));
        let mut unmounted = Vec::new();
        for node in claims.iter().map(|claim| &claim.node) {
            let empty = vec![Files::new(0); self.cluster.shape.disks];
            unmounted.push(self.take_disks(node));
            self.cluster.set_accepts_new_disks(node.id, false);
            self.boot_with(node, &empty, "no");
        }
        outage.last().await;
        for (claim, disks) in claims.iter().zip(unmounted) {
            claim.node.machine.stop(self.any_death());
            self.cluster.set_accepts_new_disks(claim.node.id, true);
            self.boot_with(&claim.node, &disks, "its own");
        }
        Ok(())
    }

    /// The same befalls a whole replica set of the primary. It must not begin again from nothing, and
    /// must serve with no operator once its disks are back.
    pub(super) async fn unmounted_metadata_disks(&self, outage: &Outage) -> Struck {
        let (_members, _unproven) = (self.changing_map.lock().await, self.unproven.write().await);
        let groups: Vec<_> = self.cluster.map().shards.groups().collect();
        let claims = self.claim_all(self.cluster.voters(self.world.pick(&groups)));
        let mut unmounted = Vec::new();
        for node in claims.iter().map(|claim| &claim.node) {
            node.machine.stop(self.any_death());
            let disks = self.cluster.meta_disks(node.id);
            unmounted.push(disks.image());
            disks.restore(Image::default());
        }
        claims.iter().for_each(|claim| claim.node.start());
        outage.last().await;
        for (claim, image) in claims.iter().zip(unmounted) {
            claim.node.machine.stop(self.any_death());
            self.cluster.meta_disks(claim.node.id).restore(image);
        }
        try_join_all(claims.into_iter().map(|claim| self.recover(claim))).await.map(drop)
    }

    /// After maintenance, each of some storage nodes is given the disks of the next.
    pub(super) async fn exchanged_disks(&self, outage: &Outage) -> Struck {
        let nodes = self.cluster.nodes(self.any_region(), NodeKind::Storage);
        let claims = self.claim_all(self.some_of(nodes, 2));
        let move_disks = |places, whose| {
            let mut disks: Vec<_> = claims.iter().map(|it| self.take_disks(&it.node)).collect();
            disks.rotate_left(places);
            claims
                .iter()
                .zip(disks)
                .for_each(|(it, disks)| self.boot_with(&it.node, &disks, whose));
        };
        move_disks(1, "another's");
        outage.last().await;
        move_disks(claims.len() - 1, "its own");
        Ok(())
    }

    /// An operator drains more nodes than the region can spare, and then takes that back.
    pub(super) async fn drained_too_much(&self, outage: &Outage) -> Struck {
        let (region, operator) = (self.any_region(), self.cluster.operator().await?);
        let nodes = self.some_of(self.cluster.nodes(region, NodeKind::Storage), TOO_MANY_NODES);
        let listed = operator.call_replica(GroupId::Registry, &ListDisks(region)).await;
        let mut disks = listed.map_err(Violation::of)?;
        disks.retain(|disk| nodes.iter().any(|node| node.id == disk.at.node));
        let disks: Vec<_> = disks.iter().map(|disk| disk.at.disk).collect();
        let set_draining = async |draining| {
            let call = Drain { disks: disks.clone(), draining, ticket: None };
            let verdict = operator.call_leader(GroupId::Registry, &call).await;
            self.world.note(format_args!("{call:?} -> {verdict:?}"));
            // The registry may refuse.
            verdict.map(drop).map_err(Violation::of)
        };
        set_draining(true).await?;
        outage.last().await;
        set_draining(false).await
    }

    /// Switches a storage node off, and returns what is on its disks.
    fn take_disks(&self, node: &Node) -> Vec<Files> {
        node.machine.stop(Death::PowerCut);
        self.cluster.storage_disks(node.id).iter().map(Files::copy).collect()
    }

    fn boot_with(&self, node: &Node, disks: &[Files], whose: &str) {
        self.world.note(format_args!("{} has {whose} disks", node.machine));
        let slots = self.cluster.storage_disks(node.id);
        slots.iter().zip(disks).for_each(|(slot, disk)| slot.restore(disk));
        node.start();
    }
}
