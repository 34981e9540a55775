//! Choosing disks: the healthy ones of one region, with what one plan has put on them so far.

use std::collections::BTreeSet;

use tidewater_protocol::fetch::claim;
use tidewater_protocol::placement::DiskClass;
use tidewater_protocol::volume::{DiskAt, Geometry, Site};
use tidewater_protocol::{NodeId, RegionId};

use super::Survey;
use super::racks::Racks;

/// Each choice is the best of this many disks, so its cost does not grow with the region.
const SAMPLE: usize = 64;

/// A disk is short of places while one more would leave it under this part of its share.
const FAIR_ENOUGH: f64 = 0.95;

/// A region is nearly whole while this part of its disks answer.
const NEARLY_WHOLE: f64 = 0.9;

/// A disk that answers and is not draining.
#[derive(Debug, Clone, Copy)]
pub(super) struct Member {
    pub at: DiskAt,
    pub class: DiskClass,
    pub capacity_bytes: u64,
    /// The part of it that is used, from 0 to 1.
    pub fullness: f64,
    /// Whether writers can add to it.
    pub has_room: bool,
    /// Whether repair can.
    pub has_slack: bool,
    /// Whether it has booted with blocks, and has yet to compare its strays with their replacements.
    pub may_owe: bool,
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

/// What is asked of a disk, besides being in a machine of its own.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Wish {
    /// That its rack has room.
    pub spreads: bool,
    pub class: Option<DiskClass>,
}

impl Wish {
    /// Itself, and then what will do if that cannot be had. Safety comes before speed.
    pub fn or_less(self) -> Vec<Wish> {
        let any_class = |wish| [wish, Wish { class: None, ..wish }];
        let mut all = any_class(self).to_vec();
        all.extend(
            self.spreads.then(|| any_class(Wish { spreads: false, ..self })).into_iter().flatten(),
        );
        all.dedup();
        all
    }

    pub fn admits(self, member: &Member) -> bool {
        self.class.is_none_or(|class| class == member.class)
    }
}

/// The disks of one region that volumes can be put on or taken from.
pub(super) struct Pool<'a> {
    pub region: RegionId,
    /// In the order of their ids, which are random. So any stretch of them is a fair sample.
    pub members: Vec<Member>,
    /// How many machines have a disk with room.
    pub machines: usize,
    /// Whether few enough disks are silent for the shares of the others to mean anything.
    pub is_nearly_whole: bool,
    /// How many flash disks the region has, and their size. Those that are silent count too.
    pub flash: (usize, u64),
    /// For each geometry and class, what the region's disks allow a site to ask for. It does not change
    /// while some of them are away, or their return would move everything back.
    wishes: [[Wish; 2]; Geometry::ALL.len()],
    racks: &'a Racks,
    draws: u64,
}

impl<'a> Pool<'a> {
    pub fn new(survey: &Survey<'a>, region: RegionId, seed: u64) -> Pool<'a> {
        let healthy = survey.catalog.disks_in(region).filter(|disk| {
            survey.is_in_service(disk.at) && survey.census.heard(disk.at).report.is_some()
        });
        let members: Vec<_> = healthy
            .map(|disk| {
                let load = survey.catalog.load_of(disk.at.disk);
                let report = survey.report(disk);
                let capacity_bytes = report.capacity_bytes.max(1);
                Member {
                    at: disk.at,
                    class: disk.class,
                    capacity_bytes,
                    fullness: report.used_bytes as f64 / capacity_bytes as f64,
                    has_room: survey.has_room(disk.at),
                    has_slack: survey.has_slack(disk.at),
                    may_owe: report.owed_blocks.is_none() && report.used_bytes > 0,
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

        let (mut flash, mut by_class) = ((0, 0u64), [BTreeSet::new(), BTreeSet::new()]);
        for disk in survey.catalog.disks_in(region).filter(|disk| !disk.draining) {
            by_class[disk.class as usize].insert(disk.at.node);
            if disk.class == DiskClass::Flash {
                flash = (flash.0 + 1, flash.1.saturating_add(survey.report(disk).capacity_bytes));
            }
        }
        let (racks, all) = (&survey.catalog.racks, &by_class[0] | &by_class[1]);
        let wishes = Geometry::ALL.map(|geometry| {
            let spreads = racks.suffice(geometry, &all);
            [DiskClass::Spinning, DiskClass::Flash].map(|class| {
                let machines = &by_class[class as usize];
                let suffices = suffice(racks, geometry, spreads, machines);
                Wish { spreads, class: suffices.then_some(class) }
            })
        });
        Pool { region, members, machines, is_nearly_whole, flash, wishes, racks, draws: seed }
    }

    /// What a site of that geometry and class asks of its disks.
    pub fn wish(&self, geometry: Geometry, class: DiskClass) -> Wish {
        self.wishes[geometry as usize][class as usize]
    }

    /// Whether each class alone can hold sites of `geometry`.
    pub fn is_tiered(&self, geometry: Geometry) -> bool {
        self.wishes[geometry as usize].iter().all(|wish| wish.class.is_some())
    }

    /// Whether a new site could have its wish now, without the machines in `avoid`.
    pub fn can_grant(&self, geometry: Geometry, wish: Wish, avoid: &[NodeId]) -> bool {
        let members = self.members.iter().filter(|member| member.has_room && wish.admits(member));
        let machines = members.map(|member| member.at.node).filter(|node| !avoid.contains(node));
        suffice(self.racks, geometry, wish.spreads, &machines.collect())
    }

    /// Whether `new` may succeed the disk at `index`. It may share a machine with that disk only.
    pub fn fits<'s>(
        &self,
        geometry: Geometry,
        site: &'s Site,
        index: usize,
        wish: Wish,
    ) -> impl Fn(&Member) -> bool + use<'a, 's> {
        let racks = self.racks;
        move |new| {
            let is_apart = |(other, at): (usize, DiskAt)| {
                at != new.at && (other == index || at.node != new.at.node)
            };
            wish.admits(new)
                && site.holders().all(is_apart)
                && (!wish.spreads || racks.has_room(geometry, site, index, new.at.node))
        }
    }

    /// A test of whether a member has less than its share of the places that its class has in volumes of `geometry`.
    pub fn is_short(&self, geometry: Geometry) -> impl Fn(&Member) -> bool + use<> {
        let fair = [DiskClass::Spinning, DiskClass::Flash].map(|class| {
            let members = || self.members.iter().filter(|member| member.class == class);
            let places: f64 = members().map(|each| f64::from(each.places[geometry as usize])).sum();
            places / members().map(|each| each.capacity_bytes as f64).sum::<f64>()
        });
        move |member| member.density(geometry, 1) < fair[member.class as usize] * FAIR_ENOUGH
    }

    /// Disks for a new site, on distinct machines and none in `avoid`.
    pub fn site(
        &mut self,
        geometry: Geometry,
        wish: Wish,
        avoid: &[NodeId],
    ) -> Option<Vec<DiskAt>> {
        let (mut disks, racks) = (Vec::<DiskAt>::new(), self.racks);
        while disks.len() < geometry.width() {
            let fits = |member: &Member| {
                let node = member.at.node;
                let mut nodes = disks.iter().map(|at| at.node);
                (member.has_room && wish.admits(member) && !avoid.contains(&node))
                    && (!wish.spreads || racks.beside(node, nodes.clone()) < geometry.parity())
                    && nodes.all(|other| other != node)
            };
            disks.push(self.best(fits, |member| (0, member.density(geometry, 1)))?.at);
        }
        for at in &disks {
            let found = self.members.binary_search_by_key(&at.disk, |member| member.at.disk);
            self.members[found.expect("members are in order")].places[geometry as usize] += 1;
        }
        Some(disks)
    }

    /// As much of a site's wish as a successor to the disk at `index` can have, of the members that are `able`.
    pub fn best_wish(
        &self,
        geometry: Geometry,
        site: &Site,
        index: usize,
        able: fn(&Member) -> bool,
    ) -> Option<Wish> {
        self.wish(geometry, site.class).or_less().into_iter().find(|&wish| {
            let fits = self.fits(geometry, site, index, wish);
            self.members.iter().any(|new| able(new) && fits(new))
        })
    }

    /// A successor to the disk at `index` that cannot wait.
    pub fn any_successor(
        &mut self,
        geometry: Geometry,
        site: &Site,
        index: usize,
    ) -> Option<DiskAt> {
        let wish = self.best_wish(geometry, site, index, |new| new.has_slack)?;
        self.successor(geometry, self.fits(geometry, site, index, wish))
    }

    /// A successor among the disks that `fit`. The one with the least to fill already is taken, and
    /// not the emptiest, so that the whole region shares a repair.
    pub fn successor(
        &mut self,
        geometry: Geometry,
        fits: impl Fn(&Member) -> bool,
    ) -> Option<DiskAt> {
        let fits = |member: &Member| member.has_slack && fits(member);
        let member = self.best(fits, |member| (member.incoming, member.density(geometry, 1)))?;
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

fn suffice(racks: &Racks, geometry: Geometry, spreads: bool, machines: &BTreeSet<NodeId>) -> bool {
    if spreads { racks.suffice(geometry, machines) } else { machines.len() >= geometry.width() }
}
