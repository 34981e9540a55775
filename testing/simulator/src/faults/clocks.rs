//! Wall clocks that jump. Nothing may expire because of it, however many do.

use tidewater_protocol::RegionId;

use super::Nemesis;
use crate::sim::Machine;

const SECOND_NS: i64 = 1_000_000_000;
const HOUR_NS: i64 = 60 * 60 * SECOND_NS;
pub(super) const YEAR_NS: i64 = 365 * 24 * HOUR_NS;

impl Nemesis<'_> {
    /// Sets one machine's clock wrong for a while.
    pub(super) async fn wrong_clock(&self) {
        let any = self.world.pick(&self.world.machines());
        self.set_wrong(&[self.world.pick(&[self.victim().await.machine, any])]).await;
    }

    /// Sets every clock wrong for a while, or only those of a bare majority of one replica set.
    pub(super) async fn all_clocks_wrong(&self) {
        let set = self.world.pick(self.cluster.map().sets(RegionId::FIRST));
        let most = set[set.len() / 2..].iter().map(|&id| self.cluster.node(id).machine).collect();
        self.set_wrong(&self.world.pick(&[most, self.world.machines()])).await;
    }

    /// They are all wrong alike, as if by one bad time server, or each by its own amount.
    async fn set_wrong(&self, machines: &[Machine]) {
        let shared_ns = self.world.chance(0.5).then(|| self.any_error_ns());
        for machine in machines {
            machine.set_clock_error(shared_ns.unwrap_or_else(|| self.any_error_ns()));
        }
        self.linger().await;
        machines.iter().for_each(|machine| machine.set_clock_error(0));
    }

    fn any_error_ns(&self) -> i64 {
        let most_ns = self.world.pick(&[SECOND_NS, HOUR_NS, YEAR_NS]);
        self.world.draw(-most_ns..=most_ns)
    }
}
