//! Choosing disks: the healthy ones of one region, with what one plan has put on them so far.

use std::collections::BTreeSet;

use tidewater_protocol::fetch::claim;
use tidewater_protocol::volume::{DiskAt, Geometry};
use tidewater_protocol::{NodeId, RegionId};

use super::StorageView;

/// Each choice is the best of this many disks, so its cost does not grow with the region.
const SAMPLE: usize = 64;

/// A disk is short of places while one more would leave it under this part of its share.
const FAIR_ENOUGH: f64 = 0.95;

/// A region is nearly whole while this part of its disks answer.
const NEARLY_WHOLE: f64 = 0.9;

/// Writers stop when a disk is this full. One that stops them sooner, because something else has filled its
/// device, counts as no emptier. Otherwise it would keep its places, and no copy from abroad could reach them.
const FULLNESS_WITHOUT_ROOM: f64 = 0.945;

/// A disk that answers and is not draining.
#[derive(Debug, Clone, Copy)]
pub(super) struct Member {
    pub at: DiskAt,
    pub capacity_bytes: u64,
    /// The part of it that is used, from 0 to 1.
    pub fullness: f64,
    /// Whether writers can add to it.
    pub has_room: bool,
    /// Whether repair can.
    pub has_slack: bool,
    pub is_stalled: bool,
    /// Whether its room is kept for repair, so that it takes no move that can wait.
    pub is_reserved: bool,
    /// This and `incoming` are as in its [`Load`](super::catalog::Load), plus what the plan adds.
    pub places: [u32; Geometry::ALL.len()],
    pub incoming: u32,
}

impl Member {
    /// Its places in volumes of `geometry` for each byte of its size, if it had `more` of them.
    pub fn density(&self, geometry: Geometry, more: i32) -> f64 {
        (f64::from(self.places[geometry as usize]) + f64::from(more)) / self.capacity_bytes as f64
    }
}

/// The disks of one region that volumes can be put on or taken from.
pub(super) struct Pool {
    pub region: RegionId,
    /// In the order of their ids, which are random. So any stretch of them is a fair sample.
    pub members: Vec<Member>,
    /// How many machines have a disk with room.
    pub machines: usize,
    /// Whether few enough disks are silent for the shares of the others to mean anything.
    pub is_nearly_whole: bool,
    draws: u64,
}

impl Pool {
    pub fn new(survey: &StorageView, region: RegionId, seed: u64) -> Pool {
        let healthy = survey.catalog.disks_in(region).filter(|disk| {
            survey.is_in_service(disk.at) && survey.census.heard(disk.at).report.is_some()
        });
        let members: Vec<_> = healthy
            .map(|disk| {
                let load = survey.catalog.load_of(disk.at.disk);
                let report = survey.report(disk);
                let capacity_bytes = report.capacity_bytes.max(1);
                let (has_room, used) = (survey.has_room(disk.at), report.used_bytes as f64);
                let least_fullness = if has_room { 0.0 } else { FULLNESS_WITHOUT_ROOM };
                Member {
                    at: disk.at,
                    capacity_bytes,
                    fullness: (used / capacity_bytes as f64).max(least_fullness),
                    has_room,
                    has_slack: survey.has_slack(disk.at),
                    is_stalled: report.is_stalled,
                    is_reserved: false,
                    places: load.places,
                    incoming: load.incoming,
                }
            })
            .collect();
        let with_room =
            members.iter().filter(|member| member.has_room).map(|member| member.at.node);
        let machines = with_room.collect::<BTreeSet<_>>().len();
        let disks = survey.catalog.disks_in(region).filter(|disk| !disk.draining).count();
        let is_nearly_whole = members.len() as f64 >= disks as f64 * NEARLY_WHOLE;
        Pool { region, members, machines, is_nearly_whole, draws: seed }
    }

    /// A test of whether a member has less than its share of the places in volumes of `geometry`.
    pub fn is_short(&self, geometry: Geometry) -> impl Fn(&Member) -> bool + use<> {
        let members = || self.members.iter();
        let places: f64 = members().map(|each| f64::from(each.places[geometry as usize])).sum();
        let fair = places / members().map(|each| each.capacity_bytes as f64).sum::<f64>();
        move |member| member.density(geometry, 1) < fair * FAIR_ENOUGH
    }

    /// Disks for a new site, on distinct machines and none in `avoid`.
    pub fn site(&mut self, geometry: Geometry, avoid: &[NodeId]) -> Option<Vec<DiskAt>> {
        let mut disks: Vec<DiskAt> = Vec::new();
        while disks.len() < geometry.width() {
            let fits = |member: &Member| {
                let node = member.at.node;
                member.has_room && !avoid.contains(&node) && disks.iter().all(|at| at.node != node)
            };
            let member = self.best(fits, |member| (0, member.density(geometry, 1)))?;
            member.places[geometry as usize] += 1;
            disks.push(member.at);
        }
        Some(disks)
    }

    /// A successor among the disks that `fit`. The one with the least to fill already is taken, and
    /// not the emptiest, so that the whole region shares a repair. One that is stalled comes last.
    pub fn successor(
        &mut self,
        geometry: Geometry,
        fits: impl Fn(&Member) -> bool,
    ) -> Option<DiskAt> {
        let fits = |member: &Member| member.has_slack && fits(member);
        let load = |member: &Member| if member.is_stalled { u32::MAX } else { member.incoming };
        let member = self.best(fits, |member| (load(member), member.density(geometry, 1)))?;
        member.places[geometry as usize] += 1;
        member.incoming += 1;
        Some(member.at)
    }

    /// The cheapest of a sample of the members that `fit`. Ties are broken at random, or the same
    /// disks would always be found together.
    pub fn best(
        &mut self,
        fits: impl Fn(&Member) -> bool,
        cost: impl Fn(&Member) -> (u32, f64),
    ) -> Option<&mut Member> {
        let random = self.draw();
        let start = random as usize % self.members.len().max(1);
        let (before, after) = self.members.split_at_mut(start);
        let sample = after.iter_mut().chain(before).filter(|member| fits(member)).take(SAMPLE);
        let ranked = sample.map(|member| (cost(member), claim(member.at.node, random), member));
        let best = ranked.min_by(|(a, a_luck, _), (b, b_luck, _)| {
            a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)).then(a_luck.cmp(b_luck))
        });
        best.map(|(_, _, member)| member)
    }

    /// The next of a repeatable series of random numbers.
    pub fn draw(&mut self) -> u64 {
        self.draws = claim(NodeId(1), self.draws);
        self.draws
    }
}
