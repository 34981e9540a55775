//! Processes that die or stand still.

use std::time::Duration;

use futures::future::try_join_all;
use tidewater_protocol::NodeKind;
use tokio::time::sleep;

use super::{Nemesis, Struck};
use crate::sim::{Death, Machine};

/// A process that is to die does so within this many steps, or this much time if it is idle.
const LAST_STEPS: u32 = 40;
pub(super) const LAST_MOMENTS: Duration = Duration::from_millis(200);

impl Nemesis<'_> {
    /// Kills a process and starts it again.
    pub(super) async fn kill(&self) {
        let Some(claim) = self.claim(self.victim().await) else { return };
        self.stop_mid_stride(&claim.node.machine, Death::Kill).await;
        self.linger().await;
        claim.node.start();
    }

    /// Cuts one machine's power.
    pub(super) async fn power_cut(&self) -> Struck {
        let Some(claim) = self.claim(self.victim().await) else { return Ok(()) };
        let Ok(_unproven) = self.unproven.try_read() else { return Ok(()) };
        self.stop_mid_stride(&claim.node.machine, Death::PowerCut).await;
        self.linger().await;
        self.recover(claim).await
    }

    /// Stops all of a region's metadata nodes at once. They come back one by one.
    pub(super) async fn blackout(&self) -> Struck {
        let Ok(_unproven) = self.unproven.try_read() else { return Ok(()) };
        let (nodes, death) =
            (self.cluster.nodes(self.any_region(), NodeKind::Meta), self.any_death());
        let outages = nodes.into_iter().filter_map(|node| self.claim(node)).map(async |claim| {
            claim.node.machine.stop(death);
            self.linger().await;
            self.recover(claim).await
        });
        try_join_all(outages).await.map(drop)
    }

    /// Freezes a server.
    pub(super) async fn pause(&self) {
        let Some(claim) = self.claim(self.victim().await) else { return };
        self.freeze(&claim.node.machine).await;
    }

    /// Freezes a client, which then goes on from what it knew before.
    pub(super) async fn pause_client(&self) {
        let mut clients = self.world.machines();
        clients.retain(|machine| machine.name().starts_with("client"));
        self.freeze(&self.world.pick(&clients)).await;
    }

    async fn freeze(&self, machine: &Machine) {
        machine.set_paused(true);
        self.linger().await;
        machine.set_paused(false);
    }

    /// Stops a process between two things that it does in the same instant, as no timer could.
    pub(super) async fn stop_mid_stride(&self, machine: &Machine, death: Death) {
        machine.stop_after(self.world.draw(0..LAST_STEPS), death);
        sleep(LAST_MOMENTS).await;
        machine.stop(death);
    }
}
