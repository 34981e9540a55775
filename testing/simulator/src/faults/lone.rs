//! Long troubles of one node at a time, through which every call must be answered.

use std::time::Duration;

use tidewater_protocol::NodeKind;
use tokio::time::sleep;

use super::{Nemesis, Struck};
use crate::sim::{Death, Machine, Route, Side, Trouble};

/// How long each lasts. It is over twice what a call is given, so none can simply wait it out.
const LASTS: Duration = Duration::from_secs(22);

/// Just short of what counts as a stall.
const SLOW_SYNC_MS: u64 = 900;

/// What can be wrong with one node.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Lone {
    /// It is stopped.
    Dead(Death),
    /// It is frozen.
    Paused,
    /// Its disks finish nothing.
    HungDisk,
    /// It has lost its route to everyone. This and the next are one way or both.
    Isolated,
    /// It has lost its route to one metadata node.
    WithoutPeer,
    /// It has lost its route to one other region.
    WithoutRegion,
    /// It has lost its route to all other regions.
    WithoutAbroad,
    /// It has lost its route to the clients.
    WithoutClients,
    /// Each of its connections breaks as soon as it is used.
    Resetting,
    /// Its disks take most of a second for each sync.
    SlowDisk,
}

impl Lone {
    /// Every kind but the last three, which have seeds of their own.
    pub const ALL: [Lone; 8] = [
        Lone::Dead(Death::Kill),
        Lone::Dead(Death::PowerCut),
        Lone::Paused,
        Lone::HungDisk,
        Lone::Isolated,
        Lone::WithoutPeer,
        Lone::WithoutRegion,
        Lone::WithoutAbroad,
    ];
}

impl Nemesis<'_> {
    /// Troubles one node, and waits until the cluster is whole again.
    pub async fn trouble_one(&self, kind: Lone) -> Struck {
        let (node, map) = (self.victim().await, self.cluster.map());
        let machine = &node.machine;
        self.world.note(format_args!("{machine} is in trouble: {kind:?}"));
        let abroad: Vec<_> = map.region_ids().filter(|&it| it != machine.region()).collect();
        match kind {
            Lone::Dead(death) => {
                self.stop_mid_stride(machine, death).await;
                sleep(LASTS).await;
                node.start();
            }
            Lone::Paused => {
                machine.set_paused(true);
                sleep(LASTS).await;
                machine.set_paused(false);
            }
            Lone::HungDisk => {
                let lasts_ms = LASTS.as_millis() as u64;
                machine.set_disk_latency(lasts_ms..=lasts_ms);
                sleep(LASTS).await;
                machine.set_disk_latency(self.cluster.shape.disk_latency_ms.clone());
                // What began in the last moment hangs for as long again.
                sleep(LASTS).await;
            }
            Lone::SlowDisk => {
                machine.set_disk_latency(SLOW_SYNC_MS..=SLOW_SYNC_MS);
                sleep(LASTS).await;
                machine.set_disk_latency(self.cluster.shape.disk_latency_ms.clone());
            }
            Lone::Resetting => {
                let route = Route::around(Side::of([machine]));
                let resets = self.world.afflict(route, Trouble::Reset(1.0));
                sleep(LASTS).await;
                self.world.mend(resets);
            }
            Lone::Isolated => self.cut_from(machine, vec![Side::Rest]).await,
            Lone::WithoutClients => self.cut_from(machine, vec![Side::Clients]).await,
            Lone::WithoutRegion if !abroad.is_empty() => {
                self.cut_from(machine, vec![Side::Region(self.world.pick(&abroad))]).await;
            }
            Lone::WithoutAbroad if !abroad.is_empty() => {
                self.cut_from(machine, abroad.into_iter().map(Side::Region).collect()).await;
            }
            Lone::WithoutPeer | Lone::WithoutRegion | Lone::WithoutAbroad => {
                let all = map.region_ids().flat_map(|it| self.cluster.nodes(it, NodeKind::Meta));
                let peers: Vec<_> = all.filter(|peer| peer.id != node.id).collect();
                self.cut_from(machine, vec![Side::of([&self.world.pick(&peers).machine])]).await;
            }
        }
        self.cluster.until_regions_keep_up().await?;
        self.cluster.until_storage_is_whole().await
    }

    async fn cut_from(&self, machine: &Machine, sides: Vec<Side>) {
        let routes = sides.into_iter().map(|side| self.any_way(Side::of([machine]), side));
        let cuts: Vec<_> = routes.map(|route| self.world.afflict(route, Trouble::Cut)).collect();
        sleep(LASTS).await;
        cuts.into_iter().for_each(|cut| self.world.mend(cut));
    }
}
