//! Regions, nodes, disks and clocks that are out of order for long.

use std::cell::Cell;
use std::time::Duration;

use futures::future::{try_join, try_join_all};
use tidewater_protocol::volume::{Geometry, Health};
use tidewater_protocol::{GroupId, MAX_INLINE_BYTES, NodeKind, RegionId};
use tokio::time::sleep;

use super::{OUTAGE, Outage};
use crate::archive::{Blocks, Saved};
use crate::audit;
use crate::check::Violation;
use crate::cluster::TIMEOUT;
use crate::faults::clocks::YEAR_NS;
use crate::faults::{Nemesis, Struck};
use crate::history::Op;
use crate::sim::{Death, Harm, Route, Side, Trouble};

/// How long a voter has been dead when others reboot.
const LONG_DEAD: Duration = Duration::from_secs(60);

/// Kept as three copies.
const SMALL_FILE_BYTES: u64 = 2_000;

/// The busy shard has about 100 kB, and gains 10 kB of log a second. The smallest log holds 8 kB, and
/// the slowest snapshot goes at 5 kB a second.
const BUSY_FILES: usize = 32;
const BUSY_PAUSE: Duration = Duration::from_millis(100);

impl Nemesis<'_> {
    /// Cuts off a region, or its power. Unless it is the primary, the others must go on freeing space.
    pub(super) async fn region_away(&self, outage: &Outage) -> Struck {
        let (region, scratch) = (self.any_region(), self.file_everywhere("/scratch").await?);
        let remover = self.cluster.caller(RegionId::FIRST).await?;
        let nodes = [NodeKind::Meta, NodeKind::Storage].map(|it| self.cluster.nodes(region, it));
        let is_dark = self.world.chance(0.5);
        let _unproven = self.unproven.read().await;
        let claims = self.claim_all(nodes.concat().into_iter().filter(|_| is_dark));
        claims.iter().for_each(|claim| claim.node.machine.stop(Death::PowerCut));
        let cut = self.world.afflict(Route::around(Side::Region(region)), Trouble::Cut);
        if region == RegionId::FIRST {
            outage.last().await;
        } else {
            remover.insist("rm /scratch").await?;
            outage.last().await;
            for other in self.cluster.map().region_ids().filter(|&other| other != region) {
                audit::until_erased(self.cluster, other, &scratch).await?;
            }
        }
        self.world.mend(cut);
        try_join_all(claims.into_iter().map(|claim| self.recover(claim))).await.map(drop)
    }

    /// Cuts off a region while one shard is large and busy. The region must then catch up, although
    /// the log may overflow in less time than a snapshot of that shard takes.
    pub(super) async fn catch_up_under_load(&self, outage: &Outage) -> Struck {
        let region = RegionId(self.world.draw(1..self.cluster.shape.regions as u8));
        let writer = self.cluster.caller(RegionId::FIRST).await?;
        writer.must(Op::MakeDir { path: format!("/busy-{}", writer.machine), mode: 0o755 }).await?;
        let is_over = Cell::new(false);
        let writing = async {
            for name in (0..BUSY_FILES).cycle().take_while(|_| !is_over.get()) {
                let path = format!("/busy-{}/{name}", writer.machine);
                writer.call(Saved::op(self.world, path, MAX_INLINE_BYTES as u64)).await;
                sleep(BUSY_PAUSE).await;
            }
            Ok(())
        };
        let absence = async {
            let cut = self.world.afflict(Route::around(Side::Region(region)), Trouble::Cut);
            outage.last().await;
            self.world.mend(cut);
            self.cluster.until_regions_keep_up().await.map(|()| is_over.set(true))
        };
        try_join(writing, absence).await.map(drop)
    }

    /// A region replaces a file, and its storage goes dark before any other has the new version. It
    /// might never return, so the old version must outlast the retention period.
    pub(super) async fn storage_away_before_the_copy(&self, outage: &Outage) -> Struck {
        let (region, mut others) =
            (self.any_region(), Vec::from_iter(self.cluster.map().region_ids()));
        others.retain(|&other| other != region);
        let old = self.file_everywhere("/replaced").await?;
        let writer = self.cluster.caller(region).await?;
        writer.client.sync().await.map_err(Violation::of)?;
        let old_contents = writer.insist("get /replaced").await?;
        // The registry may only now have heard of a disk that was emptied just before. Its repair needs the primary.
        self.cluster.until_storage_is_whole().await?;

        let claims = self.claim_all(self.cluster.nodes(region, NodeKind::Storage));
        let storage = Side::of(claims.iter().map(|claim| &claim.node.machine));
        let cut_from = |&other| {
            self.world.afflict(Route::between(storage.clone(), Side::Region(other)), Trouble::Cut)
        };
        let cuts: Vec<_> = others.iter().map(cut_from).collect();
        Saved::new(&writer, old.path, SMALL_FILE_BYTES).await?;
        claims.iter().for_each(|claim| claim.node.machine.stop(Death::PowerCut));
        cuts.into_iter().for_each(|cut| self.world.mend(cut));
        outage.last().await;

        self.cluster.until_regions_keep_up().await?;
        let rescuer = self.cluster.caller(self.world.pick(&others)).await?;
        rescuer.insist("restore /replaced").await?;
        let restored = rescuer.insist("get /replaced").await?;
        claims.iter().for_each(|claim| claim.node.start());
        let wrong = || Violation(format!("{restored} was restored, and not {old_contents}"));
        (restored == old_contents).then_some(()).ok_or_else(wrong)
    }

    /// Keeps a storage node dead until its disks have been rebuilt on others, if there are enough. Half
    /// of the time every copy of one of its files has rotted, which must not stop the repair of the rest.
    pub(super) async fn dead_storage_node(&self, outage: &Outage) -> Struck {
        let (region, doomed) = (self.any_region(), self.file_everywhere("/doomed").await?);
        let blocks_in = |region| Blocks::on_running_nodes(self.cluster, region);
        let holders: Vec<_> = blocks_in(region).of(doomed.id).map(|it| it.0.clone()).collect();
        let claim = self.claim_all([self.world.pick(&holders)]).remove(0);
        if self.world.chance(0.5) {
            self.world.note(format_args!("every block of {doomed:?} rots"));
            for blocks in self.cluster.map().region_ids().map(blocks_in) {
                blocks.of(doomed.id).for_each(|(_, disk, name)| disk.harm(name, Harm::Flipped));
            }
        }
        claim.node.machine.stop(self.any_death());
        outage.last().await;
        if Geometry::ALL.iter().all(|it| it.width() != self.cluster.shape.storage_nodes) {
            self.until_rebuilt(region).await?;
        }
        claim.node.start();
        sleep(audit::NOTICE_TIME).await;
        audit::until_loss_is_reported(self.cluster, &doomed).await?;
        let remover = self.cluster.caller(RegionId::FIRST).await?;
        remover.insist(Op::Remove { path: doomed.path }).await.map(drop)
    }

    /// One voter is long dead when others of its set lose power. With trusted marks, the set must serve with
    /// no operator.
    pub(super) async fn dead_voter_and_reboot(&self, outage: &Outage) -> Struck {
        let (_members, _unproven) = (self.changing_map.lock().await, self.unproven.write().await);
        self.cluster.trust_marks(true).await?;
        let mut voters = self.cluster.voters(GroupId::Coordinator);
        let dead = self.claim_all([voters.swap_remove(self.world.draw(0..voters.len()))]).remove(0);
        dead.node.machine.stop(self.any_death());
        outage.last().await;
        sleep(LONG_DEAD - OUTAGE).await;

        for rebooted in self.claim_all(self.some_of(voters, 1)) {
            rebooted.node.machine.stop(Death::PowerCut);
            rebooted.node.start();
        }
        let writer = self.cluster.caller(RegionId::FIRST).await?;
        writer.script(&["mkdir /rebooted", "rmdir /rebooted"]).await?;
        self.recover(dead).await?;
        self.cluster.trust_marks(false).await
    }

    /// Fills every disk of one kind in a region. Storage nodes must still free space. Metadata nodes
    /// may stop, and are started again when there is room.
    pub(super) async fn full_region(&self, outage: &Outage) -> Struck {
        let region = self.any_region();
        if self.world.chance(0.5) {
            return self.full_metadata_disks(region, outage).await;
        }
        let scratch = self.file_everywhere("/scratch").await?;
        let remover = self.cluster.caller(RegionId::FIRST).await?;
        let nodes = self.cluster.nodes(region, NodeKind::Storage);
        let disks: Vec<_> = nodes.iter().flat_map(|it| self.cluster.storage_disks(it.id)).collect();
        self.world.note(format_args!("the storage of region {region} is full"));
        disks.iter().for_each(|disk| disk.set_device_bytes(0));
        remover.insist("rm /scratch").await?;
        outage.last().await;
        audit::until_erased(self.cluster, region, &scratch).await?;
        disks.iter().for_each(|disk| disk.set_device_bytes(u64::MAX));
        Ok(())
    }

    async fn full_metadata_disks(&self, region: RegionId, outage: &Outage) -> Struck {
        let _unproven = self.unproven.read().await;
        let claims = self.claim_all(self.cluster.nodes(region, NodeKind::Meta));
        self.world.note(format_args!("the metadata disks of region {region} are full"));
        for node in claims.iter().map(|claim| &claim.node) {
            node.allow_giving_up(true);
            self.cluster.meta_disks(node.id).set_full(true);
        }
        outage.last().await;
        for node in claims.iter().map(|claim| &claim.node) {
            node.machine.stop(Death::Kill);
            self.cluster.meta_disks(node.id).set_full(false);
            node.allow_giving_up(false);
        }
        try_join_all(claims.into_iter().map(|claim| self.recover(claim))).await.map(drop)
    }

    /// A time server is a year ahead, and most or all of the primary's metadata nodes believe it.
    pub(super) async fn clocks_ahead(&self, outage: &Outage) -> Struck {
        let nodes = self.cluster.nodes(RegionId::FIRST, NodeKind::Meta);
        let majority = nodes.len() / 2 + 1;
        let nodes = self.some_of(nodes, majority);
        nodes.iter().for_each(|node| node.machine.set_clock_error(YEAR_NS));
        outage.last().await;
        nodes.iter().for_each(|node| node.machine.set_clock_error(0));
        Ok(())
    }

    async fn file_everywhere(&self, path: &str) -> Result<Saved, Violation> {
        let writer = self.cluster.caller(RegionId::FIRST).await?;
        let file = Saved::new(&writer, path.into(), SMALL_FILE_BYTES).await?;
        file.until_everywhere(self.cluster).await.map(|()| file)
    }

    async fn until_rebuilt(&self, region: RegionId) -> Struck {
        let is_rebuilt = async || {
            let registry = self.cluster.map().replicas(GroupId::Registry, region)[0];
            let registry = self.cluster.node(registry).machine;
            let all = self.cluster.observer.call(registry.name(), &Health).await;
            let health = all.map_err(|it| it.to_string())?.swap_remove(usize::from(region.0));
            let unfinished = || format!("the repair of region {region} has not ended: {health:?}");
            (health.degraded_volumes == 0).then_some(()).ok_or_else(unfinished)
        };
        self.world.until(TIMEOUT, is_rebuilt).await
    }
}
