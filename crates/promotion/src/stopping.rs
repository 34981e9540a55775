//! Making sure that the old primary has stopped before another begins.
//!
//! A primary that runs on confirms writes which the rejoin gives up, and in time erases files that the survivors list.
//! There are three ways to be sure, and a promotion that has none of them is refused:
//!
//! * The survivors are most of the regions, so the primary's lease runs out (`metadata/primary_lease.rs`).
//! * All its metadata nodes answer the command, which deposes them.
//! * The operator says that it is switched off.
//!
//! Without such a majority, every region outside the survivors must be stopped. The survivors may have missed a rejoin
//! or a move, so any of those regions may be the primary.

use std::time::Duration;

use futures::future::pending;
use tidewater_protocol::transition::{Conclude, GetStanding, Resolution, Standing};
use tidewater_protocol::{NodeId, NodeKind, RegionId, RegionState, Time};
use tokio::time::timeout;

use crate::{Operator, Promotion, Refusal};

impl Operator {
    /// The regions that go on taking writes unless this command tells each of their nodes.
    pub(crate) fn to_depose(&self, promotion: &Promotion) -> Vec<RegionId> {
        let is_counted = |it: &RegionId| self.map.region_state(*it) != RegionState::Retired;
        let mut regions = Vec::from_iter(self.map.all_region_ids().filter(is_counted));
        let survivors = self.survivors(promotion);
        if survivors.len() > regions.len() / 2 {
            return Vec::new();
        }
        regions.retain(|it| !survivors.contains(it) && !promotion.switched_off.contains(it));
        regions
    }

    /// Refuses a promotion that could not stop the old primary. This changes nothing.
    pub(crate) async fn require_stoppable(&self, promotion: &Promotion) -> Result<(), Refusal> {
        for region in self.to_depose(promotion) {
            self.require_of_all(region, |_| true).await?;
        }
        Ok(())
    }

    /// Tells all nodes of `region` of the promotion in `news`, and fails unless each has stored that it is deposed.
    pub(crate) async fn stop(&self, region: RegionId, news: &Resolution) -> Result<(), Refusal> {
        self.ask(self.metadata_nodes(region).iter(), &Conclude(news.clone())).await;
        self.require_of_all(region, |it| it.is_deposed).await
    }

    /// Waits until the `old` primary's lease has run out, or all its nodes have heard the `news`.
    pub(crate) async fn outwait(&self, old: RegionId, news: &Resolution, lease_left: Duration) {
        let tell = async {
            if self.stop(old, news).await.is_err() {
                pending().await
            }
        };
        _ = timeout(lease_left, tell).await;
    }

    async fn require_of_all(
        &self,
        region: RegionId,
        test: impl Fn(&Standing) -> bool,
    ) -> Result<(), Refusal> {
        let nodes = self.metadata_nodes(region);
        let mut said = self.ask(nodes.iter(), &GetStanding(Time::MAX)).await;
        // A map that the survivors have not seen may have more nodes.
        said.retain(|_, it| test(it) && it.map.version <= self.map.version);
        let refusal = || Refusal::MayRunOn(self.map.region_name(region).into());
        (said.len() == nodes.len()).then_some(()).ok_or_else(refusal)
    }

    fn metadata_nodes(&self, region: RegionId) -> Vec<NodeId> {
        self.map.nodes_in(region, NodeKind::Meta).map(|(id, _)| id).collect()
    }
}
