//! Choosing disks: the healthy ones of one region, with what one plan has put on them so far.

use std::collections::BTreeSet;

use tidewater_protocol::fetch::claim;
use tidewater_protocol::volume::{DiskAt, Geometry, Site};
use tidewater_protocol::{NodeId, RegionId};

use super::StorageView;
use super::racks::{Rack, Racks};
use super::survey::{has_room, has_slack};

/// Each choice is the best of this many disks, so its cost does not grow with the region.
const SAMPLE: usize = 64;

/// Where few disks fit, each choice looks at them all. Once a plan has looked at this many, which takes some tens of
/// milliseconds, each further choice looks only at a random stretch of [`HASTY_LOOKS`].
const THOROUGH_LOOKS: usize = 8_000_000;
const HASTY_LOOKS: usize = 256;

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
    pub rack: Rack,
    pub capacity_bytes: u64,
    /// The part of it that is used, from 0 to 1.
    pub fullness: f64,
    /// The part of that which is kept blocks. A volume that leaves the disk only adds to them.
    pub kept_share: f64,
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

/// What is asked of the successor to one disk of a site.
pub(super) struct Vacancy<'s> {
    site: &'s Site,
    index: usize,
    /// The racks that have as many of the site's other places as it can lose.
    full_racks: Vec<Rack>,
}

impl Vacancy<'_> {
    /// A successor may share a machine only with the disk that it succeeds.
    pub fn fits(&self, new: &Member) -> bool {
        let is_apart = |(other, at): (usize, DiskAt)| {
            at != new.at && (other == self.index || at.node != new.at.node)
        };
        !self.full_racks.contains(&new.rack) && self.site.holders().all(is_apart)
    }
}

/// The disks of one region that volumes can be put on or taken from.
pub(super) struct Pool<'a> {
    pub region: RegionId,
    /// In the order of their ids, which are random. So any stretch of them is a fair sample.
    pub members: Vec<Member>,
    /// The machines that have a member with room.
    pub machines: BTreeSet<NodeId>,
    /// Whether few enough disks are silent for the shares of the others to mean anything.
    pub is_nearly_whole: bool,
    racks: &'a Racks,
    /// For each geometry, whether the region has racks enough. Machines that are silent count, since they may be back soon.
    has_racks: [bool; Geometry::ALL.len()],
    /// The same, of the machines that answer.
    has_racks_now: [bool; Geometry::ALL.len()],
    looks: usize,
    draws: u64,
}

impl<'a> Pool<'a> {
    pub fn new(survey: &StorageView<'a>, region: RegionId, seed: u64) -> Pool<'a> {
        let StorageView { racks, catalog, census, .. } = *survey;
        let (mut members, mut disks) = (Vec::new(), 0);
        for disk in catalog.disks_in(region).filter(|disk| !disk.draining) {
            disks += 1;
            let heard = census.heard(disk.at);
            let Some(report) = heard.report.filter(|_| !heard.is_silent()) else { continue };
            let load = catalog.load_of(disk.at.disk);
            let capacity_bytes = report.capacity_bytes.max(1);
            let least_fullness = if has_room(&report) { 0.0 } else { FULLNESS_WITHOUT_ROOM };
            members.push(Member {
                at: disk.at,
                rack: racks.of(disk.at.node),
                capacity_bytes,
                fullness: (report.used_bytes as f64 / capacity_bytes as f64).max(least_fullness),
                kept_share: report.kept_bytes as f64 / capacity_bytes as f64,
                has_room: has_room(&report),
                has_slack: has_slack(&report),
                is_stalled: report.is_stalled,
                is_reserved: false,
                places: load.places,
                incoming: load.incoming,
            });
        }
        let answering: BTreeSet<_> = members.iter().map(|member| member.at.node).collect();
        let with_room = members.iter().filter(|member| member.has_room);
        Pool {
            region,
            machines: with_room.map(|member| member.at.node).collect(),
            is_nearly_whole: members.len() as f64 >= f64::from(disks) * NEARLY_WHOLE,
            members,
            racks,
            has_racks: Geometry::ALL
                .map(|it| racks.suffice(it, catalog.enrolled().serving(region))),
            has_racks_now: Geometry::ALL.map(|it| racks.suffice(it, answering.iter().copied())),
            looks: 0,
            draws: seed,
        }
    }

    pub fn member(&mut self, at: DiskAt) -> Option<&mut Member> {
        let position = self.members.binary_search_by_key(&at.disk, |member| member.at.disk);
        self.members.get_mut(position.ok()?)
    }

    /// Whether the machines that answer are in racks enough for a site that is not exposed.
    pub fn has_racks_now(&self, geometry: Geometry) -> bool {
        self.has_racks_now[geometry as usize]
    }

    /// The place at `index`, for a move that can wait for a disk in a suitable rack.
    pub fn vacancy<'s>(&self, geometry: Geometry, site: &'s Site, index: usize) -> Vacancy<'s> {
        let full_racks =
            self.has_racks[geometry as usize].then(|| self.racks.full(geometry, site, index));
        Vacancy { site, index, full_racks: full_racks.unwrap_or_default() }
    }

    /// The same for a move that cannot wait: first in a suitable rack, and then in any.
    pub fn urgent_vacancies<'s>(
        &self,
        geometry: Geometry,
        site: &'s Site,
        index: usize,
    ) -> impl Iterator<Item = Vacancy<'s>> + use<'s> {
        let spread = self.has_racks_now(geometry).then(|| self.vacancy(geometry, site, index));
        let anywhere = Vacancy { site, index, full_racks: Vec::new() };
        spread.filter(|it| !it.full_racks.is_empty()).into_iter().chain([anywhere])
    }

    /// The same for a drain, which goes to an unsuitable rack only if the others have no room.
    pub fn drain_vacancy<'s>(
        &self,
        geometry: Geometry,
        site: &'s Site,
        index: usize,
    ) -> Option<Vacancy<'s>> {
        let has_room = |it: &Vacancy| self.members.iter().any(|new| new.has_room && it.fits(new));
        self.urgent_vacancies(geometry, site, index).find(has_room)
    }

    /// Whether a new site must not be exposed. A coded site waits for a rack that is silent, but not for one that is full.
    /// A site of copies waits for neither, since writers have nothing else to fall back on.
    fn must_spread(&self, geometry: Geometry) -> bool {
        let waits = self.has_racks[geometry as usize] && !self.has_racks_now(geometry);
        waits && geometry != Geometry::Copies
            || self.racks.suffice(geometry, self.machines.iter().copied())
    }

    /// Whether a new site can be placed without the machines in `avoid`.
    pub fn can_hold(&self, geometry: Geometry, avoid: &[NodeId]) -> bool {
        let mut machines = self.machines.iter().copied().filter(|node| !avoid.contains(node));
        match self.must_spread(geometry) {
            true => self.racks.suffice(geometry, machines),
            false => machines.nth(geometry.width() - 1).is_some(),
        }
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
        if !self.can_hold(geometry, avoid) {
            return None;
        }
        let (mut disks, mut taken, mut racks) = (Vec::new(), avoid.to_vec(), Vec::new());
        let (mut full_racks, must_spread) = (Vec::new(), self.must_spread(geometry));
        while disks.len() < geometry.width() {
            let fits = |it: &Member| {
                it.has_room && !taken.contains(&it.at.node) && !full_racks.contains(&it.rack)
            };
            let member = self.best(fits, |member| (0, member.density(geometry, 1)))?;
            member.places[geometry as usize] += 1;
            disks.push(member.at);
            taken.push(member.at.node);
            racks.push(member.rack);
            let in_rack = racks.iter().filter(|&&rack| rack == member.rack).count();
            if must_spread && in_rack == geometry.parity() {
                full_racks.push(member.rack);
            }
        }
        Some(disks)
    }

    /// A successor among the disks that are `able`, in a suitable rack if any is.
    pub fn urgent_successor(
        &mut self,
        geometry: Geometry,
        site: &Site,
        index: usize,
        able: impl Fn(&Member) -> bool,
    ) -> Option<DiskAt> {
        let mut vacancies = self.urgent_vacancies(geometry, site, index);
        vacancies.find_map(|vacancy| self.successor(geometry, |new| able(new) && vacancy.fits(new)))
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
        let most = if self.looks < THOROUGH_LOOKS { usize::MAX } else { HASTY_LOOKS };
        let members = after.iter_mut().chain(before).take(most).inspect(|_| self.looks += 1);
        let sample = members.filter(|member| fits(member)).take(SAMPLE);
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
