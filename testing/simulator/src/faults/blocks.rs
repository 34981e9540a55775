//! Faults of the storage nodes' disks.
//!
//! Only two nodes in each region ever lose anything. A span's blocks are on different nodes, so no
//! span meets more failures than it is promised to survive, however long repair takes.

use tidewater_protocol::NodeKind;

use super::{Claim, Nemesis};
use crate::sim::{Files, Harm};

const UNLUCKY_NODES: usize = 2;

impl Nemesis<'_> {
    /// Flips, tears, loses and misplaces some blocks of a disk, and some whole segments, without a sign.
    pub(super) fn rot_blocks(&self) {
        let Some((claim, disk)) = self.unlucky_disk() else { return };
        let share = self.world.pick(&[0.1, 0.5, 1.0]);
        let (mut blocks, mut segments) = (disk.blocks(), disk.segments());
        blocks.retain(|_| self.world.chance(share));
        blocks.dedup();
        segments.retain(|_| self.world.chance(share / 4.0));
        for path in blocks.into_iter().chain(segments) {
            let harm = self.world.pick(&Harm::ALL);
            self.world.note(format_args!("{}: {harm:?} {path}", claim.node.machine));
            disk.harm(&path, harm);
        }
    }

    /// Has somebody else fill the device under a disk, for a while.
    pub(super) async fn full_block_disk(&self) {
        let Some((claim, disk)) = self.unlucky_disk() else { return };
        self.world.note(format_args!("a disk of {} is full", claim.node.machine));
        disk.set_device_bytes(0);
        self.linger().await;
        disk.set_device_bytes(u64::MAX);
    }

    /// Has a disk fail in the middle of something, and work again later.
    pub(super) async fn failing_block_disk(&self) {
        let Some((claim, disk)) = self.unlucky_disk() else { return };
        self.world.note(format_args!("a disk of {} fails", claim.node.machine));
        let doomed = disk.clone();
        disk.interrupt(self.world.draw(0..20), move || doomed.set_failing(true));
        self.linger().await;
        disk.spare();
        disk.set_failing(false);
    }

    /// Brings a node back with a disk as it was a while ago, or with an empty one.
    pub(super) async fn swap_block_disk(&self) {
        let Some((claim, disk)) = self.unlucky_disk() else { return };
        let (age, image) = self.world.pick(&[("old", disk.copy()), ("empty", Files::new(0))]);
        self.linger().await;
        self.stop_mid_stride(&claim.node.machine, self.any_death()).await;
        self.world.note(format_args!("{} gets an {age} disk", claim.node.machine));
        disk.restore(&image);
        self.linger().await;
        claim.node.start();
    }

    fn unlucky_disk(&self) -> Option<(Claim<'_>, Files)> {
        let nodes = self.cluster.nodes(self.any_region(), NodeKind::Storage);
        let claim = self.claim(self.world.pick(nodes.get(..UNLUCKY_NODES)?))?;
        let disk = self.world.pick(&self.cluster.storage_disks(claim.node.id));
        Some((claim, disk))
    }
}
