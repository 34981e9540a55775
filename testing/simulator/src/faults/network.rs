//! Faults between the machines.

use super::Nemesis;
use crate::sim::{Route, Side, Trouble};

impl Nemesis<'_> {
    /// Cuts a node off from everyone, or from just one other.
    pub(super) async fn isolate(&self) {
        let (victim, other) = (self.victim().await.machine, self.victim().await.machine);
        let rest = self.world.pick(&[Side::Rest, Side::Rest, Side::of([&other])]);
        self.trouble(self.any_way(Side::of([&victim]), rest), Trouble::Cut).await;
    }

    /// Parts the machines in two, so that a leader can keep some clients and lose its followers.
    pub(super) async fn split(&self) {
        let (victim, machines) = (self.victim().await.machine, self.world.machines());
        let side = machines.iter().filter(|&it| *it == victim || self.world.chance(0.35));
        self.trouble(self.any_way(Side::of(side), Side::Rest), Trouble::Cut).await;
    }

    /// Cuts a region off from the others.
    pub(super) async fn cut_region(&self) {
        self.trouble(self.any_way(Side::Region(self.any_region()), Side::Rest), Trouble::Cut).await;
    }

    /// Delays what one node sends to a region or to one node. If it leads, its shards lag there.
    pub(super) async fn lag(&self) {
        let (from, to) = (self.victim().await.machine, self.victim().await.machine);
        let to = self.world.pick(&[Side::Region(self.any_region()), Side::of([&to])]);
        let lag = Trouble::Lag(self.world.draw_ms(10..1_500));
        self.trouble(Route::one_way(Side::of([&from]), to), lag).await;
    }

    /// Stalls, loses or repeats some of the traffic, or breaks connections.
    pub(super) async fn noise(&self) {
        let around_one = Route::around(Side::of([&self.victim().await.machine]));
        let route = self.world.pick(&[around_one, Route::everywhere()]);
        let kinds = [Trouble::Stall, Trouble::Loss, Trouble::Duplication, Trouble::Reset];
        let trouble = self.world.pick(&kinds)(self.world.pick(&[0.003, 0.03, 0.2]));
        self.trouble(route, trouble).await;
    }

    pub(super) fn any_way(&self, one: Side, other: Side) -> Route {
        match self.world.draw(0..4) {
            0 => Route::one_way(one, other),
            1 => Route::one_way(other, one),
            _ => Route::between(one, other),
        }
    }

    async fn trouble(&self, route: Route, trouble: Trouble) {
        let id = self.world.afflict(route, trouble);
        self.linger().await;
        self.world.mend(id);
    }
}
