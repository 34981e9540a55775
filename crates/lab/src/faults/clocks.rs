//! Wall clocks that jump.

use tidewater_protocol::RegionId;

use super::Nemesis;

const SECOND_NS: i64 = 1_000_000_000;
const HOUR_NS: i64 = 60 * 60 * SECOND_NS;
const YEAR_NS: i64 = 365 * 24 * HOUR_NS;

impl Nemesis<'_> {
    /// Sets one machine's clock wrong for a while. Most of the primary's stay right, so nothing may
    /// expire because of it.
    pub(super) async fn wrong_clock(&self) {
        let any = self.world.pick(&self.world.machines());
        let machine = self.world.pick(&[self.victim().await.machine, any]);
        let counts = u32::from(machine.region() == RegionId::PRIMARY);
        let Ok(_wrong) = self.wrong_clocks.try_acquire_many(counts) else { return };
        machine.set_clock_error(self.any_error_ns());
        self.linger().await;
        machine.set_clock_error(0);
    }

    /// Sets every clock wrong, each by its own amount. Cluster time may leap ahead.
    pub(super) async fn all_clocks_wrong(&self) {
        let machines = self.world.machines();
        machines.iter().for_each(|machine| machine.set_clock_error(self.any_error_ns()));
        self.linger().await;
        machines.iter().for_each(|machine| machine.set_clock_error(0));
    }

    fn any_error_ns(&self) -> i64 {
        let most_ns = self.world.pick(&[SECOND_NS, HOUR_NS, YEAR_NS]);
        self.world.draw(-most_ns..=most_ns)
    }
}
