//! What the registry's leader does next: rebuild, drain, rebalance, and keep volumes open.
//!
//! A plan is made afresh from the catalog and the census each time, so a new leader carries on where
//! the old one stopped. It only appoints successors. The storage nodes do the copying.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_protocol::volume::{DiskAt, Geometry, Site, Successor};
use tidewater_protocol::{NodeId, RegionId, VolumeId};

use super::catalog::Disk;
use super::pool::{Member, Pool};
use super::survey::SPARE_MACHINES;
use super::{CatalogChange, StorageView};

/// A plan stops growing at this many amendments, which keeps it to one modest log entry.
const MAX_AMENDMENTS: usize = 2048;

/// How many coded volumes each disk is listed in. That many others share in rebuilding it.
const CODED_PLACES: usize = 80;

/// How many volumes of copies each disk is listed in. They hold few of the bytes.
const COPIES_PLACES: usize = 6;

/// Even the smallest cluster has this many volumes of each geometry, to fill its disks evenly.
const MIN_VOLUMES: usize = 64;

/// A move closes its volume to writers, so those that can wait go a few at a time to each disk.
const MAX_INCOMING: u32 = 4;

/// A disk this full sheds volumes to disks that are emptier by [`CROWDED_MARGIN`].
const CROWDED: f64 = 0.9;
const CROWDED_MARGIN: f64 = 0.1;

/// For how long a disk that came in the place of a missing one may yet be taken away again, all such
/// disks at once. It is a guess at how long a mount can be overlooked: a weekend.
pub(super) const PROBATION: Duration = Duration::from_secs(3 * 24 * 60 * 60);

/// A disk that is being written has its generation logged once in as many heartbeats as there are disks,
/// divided by this. So a cluster of any size logs 8 generations a second at most, apart from starts and
/// stops. That is a guess at what costs nothing.
const GENERATIONS_PER_HEARTBEAT: usize = 4;

impl StorageView<'_> {
    /// The amendments to log next, the most urgent first. `seed` makes its random choices.
    pub fn plan(&self, seed: u64) -> Vec<CatalogChange> {
        let mut plan = Plan { survey: *self, amendments: Vec::new(), touched: BTreeSet::new() };
        plan.relocate();
        plan.enrol();
        // Disks that have just been heard should get their share of whatever is placed.
        if !plan.amendments.is_empty() {
            return plan.amendments;
        }
        let known = |&region: &RegionId| self.census.contact(region).allows_planning();
        let regions = self.map.region_ids().filter(known);
        let mut pools: Vec<_> = regions.map(|region| Pool::new(self, region, seed)).collect();
        for pool in &mut pools {
            plan.rebuild(pool);
            plan.separate(pool);
            plan.place_missing(pool);
            plan.reserve(pool);
            plan.shed(pool);
            if pool.is_nearly_whole {
                Geometry::ALL.into_iter().for_each(|geometry| plan.rebalance(pool, geometry));
            }
        }
        plan.open(&mut pools);
        plan.log_generations();
        plan.amendments
    }
}

struct Plan<'a> {
    survey: StorageView<'a>,
    amendments: Vec<CatalogChange>,
    /// The sites that this plan changes. A second change would find its epoch over.
    touched: BTreeSet<(RegionId, VolumeId)>,
}

impl<'a> Plan<'a> {
    fn is_full(&self) -> bool {
        self.amendments.len() >= MAX_AMENDMENTS
    }

    /// Follows the disks that have fallen silent, and are heard from another machine of their region.
    fn relocate(&mut self) {
        let survey @ StorageView { map, catalog, census } = self.survey;
        let moved = census.reports().filter_map(|(to, _)| {
            let disk = catalog.disk(to.disk).filter(|disk| disk.at != to)?;
            let is_moved =
                census.heard(disk.at).is_silent() && map.nodes.get(&to.node)?.region == disk.region;
            is_moved.then(|| (to, survey.generation(disk)))
        });
        let moved: BTreeSet<_> = moved.collect();
        // Each rewrites every volume of its disk.
        let moved = moved.into_iter().take(MAX_AMENDMENTS / (CODED_PLACES + COPIES_PLACES));
        self.amendments
            .extend(moved.map(|(to, generation)| CatalogChange::Relocate { to, generation }));
    }

    /// Logs what heartbeats have told of generations, for when every replica has been restarted. It is
    /// done when a disk has started or stopped, which is when disks are copied and put back, and seldom
    /// in between.
    fn log_generations(&mut self) {
        let StorageView { catalog, census, .. } = self.survey;
        let step = (catalog.disks().len() / GENERATIONS_PER_HEARTBEAT) as u32;
        let advance = |disk: &Disk| {
            let (heard, logged) = (census.heard(disk.at), disk.generation);
            let is_due = heard.is_silent()
                || heard.generation.starts > logged.starts
                || heard.generation.writes >= logged.writes.saturating_add(step);
            (heard.generation > logged && is_due)
                .then_some(CatalogChange::Advance(disk.at.disk, heard.generation))
        };
        let room = MAX_AMENDMENTS.saturating_sub(self.amendments.len());
        self.amendments.extend(catalog.disks().filter_map(advance).take(room));
    }

    /// Takes in the new disks that may be, and forgets dead ones that no volume involves.
    fn enrol(&mut self) {
        let StorageView { map, catalog, census } = self.survey;
        let is_due =
            |&(at, _): &(DiskAt, _)| catalog.disk(at.disk).is_none() && self.survey.may_enrol(at);
        let mut news: Vec<(DiskAt, _)> = census.reports().filter(is_due).collect();
        news.sort_by_key(|&(at, _)| at);
        // A node's first disks go in together. Those that came second would need an operator.
        for disks in news.chunk_by(|(a, _), (b, _)| a.node == b.node) {
            let Some(node) = map.nodes.get(&disks[0].0.node).filter(|_| !self.is_full()) else {
                continue;
            };
            let is_missing = |at| !census.is_in_last_heartbeat(at);
            let on_probation = catalog.accepted_on(disks[0].0.node).any(is_missing);
            self.amendments.extend(disks.iter().map(|&(at, report)| CatalogChange::Enrol {
                at,
                region: node.region,
                capacity_bytes: report.capacity_bytes,
                on_probation,
            }));
        }
        // A drained disk is remembered while its node is in the map, in case it is switched on again.
        let gone = catalog.disks().filter(|disk| {
            census.heard(disk.at).is_dead(map)
                && catalog.load_of(disk.at.disk).volumes.is_empty()
                && !(disk.draining && map.nodes.contains_key(&disk.at.node))
        });
        let gone = gone.map(|disk| CatalogChange::Forget(disk.at.disk));
        let proven = catalog
            .disks()
            .filter(|disk| disk.on_probation && census.heard(disk.at).known_for >= PROBATION);
        let proven = proven.map(|disk| CatalogChange::Trust(disk.at.disk));
        let room = MAX_AMENDMENTS.saturating_sub(self.amendments.len());
        self.amendments.extend(gone.chain(proven).take(room));
    }

    /// Appoints successors to dead disks, and dismisses those that are dead, draining or full. One that
    /// is stalled is replaced if there is a better one. Otherwise it goes on trying, and keeps what it has.
    fn rebuild(&mut self, pool: &mut Pool) {
        let survey = self.survey;
        let StorageView { map, catalog, census } = survey;
        let is_dead = |at: DiskAt| census.heard(at).is_dead(map);
        let dead = catalog.disks_in(pool.region).filter(|disk| is_dead(disk.at));
        let hit = dead.flat_map(|disk| catalog.load_of(disk.at.disk).volumes.iter().copied());
        let hit: BTreeSet<_> = hit.chain(catalog.moving(pool.region)).collect();
        let mut hit: Vec<_> = hit.into_iter().filter_map(|id| self.site(pool, id)).collect();
        hit.sort_by_cached_key(|(_, geometry, site)| {
            let silent = site.disks.iter().filter(|&&at| census.heard(at).is_silent()).count();
            Reverse(silent as isize - geometry.parity() as isize)
        });
        for (id, geometry, site) in hit {
            let mut next = site.clone();
            next.successors.retain(|successor| {
                let draining = catalog.disk(successor.at.disk).is_none_or(|disk| disk.draining);
                !is_dead(successor.at) && !draining && survey.has_slack(successor.at)
            });
            for successor in &mut next.successors {
                successor.rebuilds = is_dead(site.disks[usize::from(successor.index)]);
            }
            for position in 0..next.successors.len() {
                let Successor { index, at, rebuilds, .. } = next.successors[position];
                let is_better = |new: &Member| {
                    !new.is_stalled
                        && (rebuilds || new.has_room)
                        && fits(&next, index.into(), new.at)
                };
                if census.heard(at).report.is_some_and(|report| report.is_stalled)
                    && let Some(at) = pool.successor(geometry, is_better)
                {
                    next.successors[position] = successor(site, index.into(), at, rebuilds);
                }
            }
            for (index, &at) in site.disks.iter().enumerate() {
                if is_dead(at)
                    && next.successor(index).is_none()
                    && let Some(at) = pool.successor(geometry, |new| fits(&next, index, new.at))
                {
                    next.successors.push(successor(site, index, at, true));
                }
            }
            if next != *site && !self.is_full() {
                self.appoint(pool, id, site, next.successors);
            }
        }
    }

    /// Relieves one of two disks of a site that have come to be in one machine.
    fn separate(&mut self, pool: &mut Pool) {
        let StorageView { catalog, census, .. } = self.survey;
        for id in catalog.colocated(pool.region) {
            let Some((_, geometry, site)) = self.site(pool, id) else { continue };
            // A disk that is silent is dead, or has been moved too.
            let answers = |&(_, at): &(_, DiskAt)| !census.heard(at).is_silent();
            if self.may_move(pool, id, site)
                && let Some([_, (index, _)]) = site.colocated().find(|two| two.iter().all(answers))
                && let Some(to) = pool.successor(geometry, |new| fits(site, index, new.at))
            {
                self.appoint(pool, id, site, vec![successor(site, index, to, false)]);
            }
        }
    }

    /// Gives sites to the volumes that were opened while this region could not take them.
    fn place_missing(&mut self, pool: &mut Pool) {
        let (catalog, region) = (self.survey.catalog, pool.region);
        for geometry in Geometry::ALL {
            let all = catalog.volumes_of(geometry);
            let missing = all.iter().filter(|&&id| catalog.site(id, region).is_none());
            let count = all.len() - catalog.sites(region, geometry);
            for &volume in missing.take(count) {
                if self.is_full() || !self.place(pool, volume, geometry, &[]) {
                    break;
                }
            }
        }
    }

    /// Where disks are crowded, keeps the emptiest disk that could stand in for a missing one free of
    /// moves that can wait. Those would spread its room over all disks, and a large volume might then fit
    /// on none. A disk that replaces a dead one is there before the grace period ends, so this begins early.
    fn reserve(&self, pool: &mut Pool) {
        let StorageView { catalog, census, .. } = self.survey;
        if !pool.members.iter().any(|member| member.fullness > CROWDED) {
            return;
        }
        let region = pool.region;
        let mut emptiest_first: Vec<_> = pool.members.iter_mut().collect();
        emptiest_first.sort_by(|a, b| a.fullness.total_cmp(&b.fullness));
        let is_missing =
            |&at: &DiskAt| census.heard(at).is_silent() || !census.is_in_last_heartbeat(at);
        for missing in catalog.disks_in(region).map(|disk| disk.at).filter(is_missing) {
            let volumes = catalog.load_of(missing.disk).volumes.iter();
            for site in volumes.filter_map(|&id| catalog.site(id, region)) {
                let Some(index) = site.disks.iter().position(|&at| at == missing) else { continue };
                let could_succeed = |at| {
                    fits(site, index, at) || site.successor(index).is_some_and(|next| next.at == at)
                };
                if let Some(member) = emptiest_first.iter_mut().find(|it| could_succeed(it.at)) {
                    member.is_reserved = true;
                }
            }
        }
    }

    /// Moves volumes off draining disks, and off those that are much fuller than others.
    fn shed(&mut self, pool: &mut Pool) {
        let catalog = self.survey.catalog;
        let draining = catalog.disks_in(pool.region).filter(|disk| disk.draining);
        let draining = draining.map(|disk| (disk.at, f64::MAX, usize::MAX));
        let crowded = pool.members.iter().filter(|member| member.fullness > CROWDED);
        // What a crowded disk sheds shows in its use only later, so it sheds one volume at a time.
        let crowded = crowded.map(|member| (member.at, member.fullness - CROWDED_MARGIN, 1));
        for (from, emptier_than, at_once) in draining.chain(crowded).collect::<Vec<_>>() {
            let can_wait = catalog.disk(from.disk).is_some_and(|disk| !disk.draining);
            let takes = |new: &Member| {
                new.has_room
                    && new.incoming < MAX_INCOMING
                    && new.fullness < emptier_than
                    && !(can_wait && new.is_reserved)
            };
            if !pool.members.iter().any(takes) {
                continue;
            }
            let places = self.places_on(pool, from);
            let leaving =
                places.iter().filter(|(.., site, index)| site.successor(*index).is_some());
            let mut allowed = at_once.saturating_sub(leaving.count());
            for (id, geometry, site, index) in places {
                if allowed > 0
                    && self.may_move(pool, id, site)
                    && let Some(to) =
                        pool.successor(geometry, |new| takes(new) && fits(site, index, new.at))
                {
                    self.appoint(pool, id, site, vec![successor(site, index, to, false)]);
                    allowed -= 1;
                }
            }
        }
    }

    /// Lets each disk that has less than its share of places take one from a disk that has more.
    fn rebalance(&mut self, pool: &mut Pool, geometry: Geometry) {
        let is_short = pool.is_short(geometry);
        for position in 0..pool.members.len() {
            let to = pool.members[position];
            let short = is_short(&to) && !to.is_stalled && !to.is_reserved;
            if !short || to.fullness > CROWDED - CROWDED_MARGIN || to.incoming >= MAX_INCOMING {
                continue;
            }
            // Each move leaves the giver no worse off than the taker, so none is ever undone.
            let gives = |from: &Member| from.density(geometry, -1) >= to.density(geometry, 1);
            let Some(&mut from) = pool.best(gives, |from| (0, -from.density(geometry, 0))) else {
                continue;
            };
            let movable =
                self.places_on(pool, from.at).into_iter().find(|&(id, of, site, index)| {
                    of == geometry
                        && self.may_move(pool, id, site)
                        && fits(site, index, to.at)
                        && self.outlasts_probation(geometry, site, index, to.at)
                });
            if let Some((id, _, site, index)) = movable {
                self.appoint(pool, id, site, vec![successor(site, index, to.at, false)]);
                pool.members[position].places[geometry as usize] += 1;
                pool.members[position].incoming += 1;
                if let Some(from) = pool.members.iter_mut().find(|each| each.at == from.at) {
                    from.places[geometry as usize] -= 1;
                }
            }
        }
    }

    /// Opens volumes until each disk has its number, and no two machines can close them all.
    fn open(&mut self, pools: &mut [Pool]) {
        let catalog = self.survey.catalog;
        // New disks first take their share of the volumes that hold something. If they were given
        // new ones instead, the numbers would be even but the bytes would not.
        let is_growing = |pool: &Pool| {
            let moves = self.touched.iter().any(|&(region, _)| region == pool.region)
                || catalog.moving(pool.region).next().is_some();
            moves && pool.members.iter().any(pool.is_short(self.survey.code()))
        };
        let is_even = !pools.iter().any(is_growing);
        let mut next = catalog.next_id();
        for geometry in self.survey.geometries() {
            let able = pools.iter().filter(|pool| pool.machines >= geometry.width());
            let Some(disks) = able.map(|pool| pool.members.len()).max() else { continue };
            let places = if geometry == Geometry::Copies { COPIES_PLACES } else { CODED_PLACES };
            let wanted = (disks * places / geometry.width()).max(MIN_VOLUMES);
            let have = catalog.volumes_of(geometry).len();
            let count = if is_even || have < wanted / 2 { wanted.saturating_sub(have) } else { 0 };
            // For each volume to open, the machines that it must keep off in each region.
            let mut avoided = vec![vec![Vec::new(); pools.len()]; count.min(MAX_AMENDMENTS)];
            if count == 0 && have < 2 * wanted {
                let weak: Vec<_> = pools.iter().map(|pool| self.weakness(pool, geometry)).collect();
                if weak.iter().any(Option::is_some) {
                    avoided.push(weak.into_iter().map(Option::unwrap_or_default).collect());
                }
            }
            for avoided in avoided {
                if self.is_full() {
                    return;
                }
                self.amendments.push(CatalogChange::Open { id: next, geometry });
                for (pool, avoid) in pools.iter_mut().zip(avoided) {
                    self.place(pool, next, geometry, &avoid);
                }
                next.0 += 1;
            }
        }
    }

    /// A few machines whose death would leave the region no open volume of `geometry`, although the
    /// rest could hold one. Writers cannot wait for the registry to notice, so it looks ahead.
    fn weakness(&self, pool: &Pool, geometry: Geometry) -> Option<Vec<NodeId>> {
        let StorageView { catalog, .. } = self.survey;
        let spare = pool.machines.checked_sub(geometry.width())?.min(SPARE_MACHINES);
        if catalog.sites(pool.region, geometry) < catalog.volumes_of(geometry).len() {
            return None;
        }
        let takes_files = |&at: &DiskAt| self.survey.is_in_service(at) && self.survey.has_room(at);
        let sites =
            catalog.volumes_of(geometry).iter().filter_map(|&id| catalog.site(id, pool.region));
        // A site that is being moved will be open soon enough, on its successors.
        let open = sites.map(final_disks).filter(|disks| disks.iter().all(takes_files));
        closers(open, Vec::new(), spare)
    }

    fn place(&mut self, pool: &mut Pool, volume: VolumeId, of: Geometry, avoid: &[NodeId]) -> bool {
        let disks = if pool.machines >= of.width() { pool.site(of, avoid) } else { None };
        let Some(disks) = disks else { return false };
        self.amendments.push(CatalogChange::Place { volume, region: pool.region, disks });
        true
    }

    fn appoint(&mut self, pool: &Pool, volume: VolumeId, site: &Site, successors: Vec<Successor>) {
        let region = pool.region;
        self.touched.insert((region, volume));
        self.amendments.push(CatalogChange::Appoint {
            volume,
            region,
            epoch: site.epoch,
            successors,
        });
    }

    /// Whether the site, with `new` at `index`, could lose all of its disks that are on probation. The
    /// disks that they stand in for would return without what had been moved to them.
    fn outlasts_probation(
        &self,
        geometry: Geometry,
        site: &Site,
        index: usize,
        new: DiskAt,
    ) -> bool {
        let is_on_probation =
            |at: DiskAt| self.survey.catalog.disk(at.disk).is_some_and(|disk| disk.on_probation);
        let others = site.holders().filter(|&(other, at)| other != index && is_on_probation(at));
        !is_on_probation(new) || others.count() < geometry.parity()
    }

    fn may_move(&self, pool: &Pool, id: VolumeId, site: &Site) -> bool {
        !self.is_full() && site.successors.is_empty() && !self.touched.contains(&(pool.region, id))
    }

    fn site(&self, pool: &Pool, id: VolumeId) -> Option<(VolumeId, Geometry, &'a Site)> {
        let volume = self.survey.catalog.volume(id)?;
        Some((id, volume.geometry, volume.sites.get(&pool.region)?))
    }

    /// The sites that list `at`, and where. They start at a random one.
    fn places_on(&self, pool: &mut Pool, at: DiskAt) -> Vec<(VolumeId, Geometry, &'a Site, usize)> {
        let volumes = self.survey.catalog.load_of(at.disk).volumes.iter();
        let sites = volumes.filter_map(|&id| self.site(pool, id));
        let mut places: Vec<_> = sites
            .filter_map(|(id, geometry, site)| {
                Some((id, geometry, site, site.disks.iter().position(|&each| each == at)?))
            })
            .collect();
        let start = pool.draw() as usize % places.len().max(1);
        places.rotate_left(start);
        places
    }
}

/// Whether `new` may succeed the disk at `index`. It may share a machine with that disk only.
fn fits(site: &Site, index: usize, new: DiskAt) -> bool {
    site.holders().all(|(other, at)| at != new && (other == index || at.node != new.node))
}

fn successor(site: &Site, index: usize, at: DiskAt, rebuilds: bool) -> Successor {
    Successor { index: index as u8, at, since: site.epoch.next(), rebuilds }
}

/// The disks that a site will list once its successors are complete.
fn final_disks(site: &Site) -> Vec<DiskAt> {
    let final_disk = |(index, &at)| site.successor(index).map_or(at, |next| next.at);
    site.disks.iter().enumerate().map(final_disk).collect()
}

/// Adds at most `more` machines to `dead` so that every one of `sites` has a disk on one of them.
fn closers(
    mut sites: impl Iterator<Item = Vec<DiskAt>> + Clone,
    dead: Vec<NodeId>,
    more: usize,
) -> Option<Vec<NodeId>> {
    let survives = |disks: &Vec<DiskAt>| disks.iter().all(|at| !dead.contains(&at.node));
    let Some(survivor) = sites.find(survives) else { return Some(dead) };
    let more = more.checked_sub(1)?;
    survivor.iter().find_map(|at| closers(sites.clone(), [&dead[..], &[at.node]].concat(), more))
}
