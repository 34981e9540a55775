//! A registry that hears imaginary nodes, whose successors are complete as soon as asked.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_kv::MemoryState;
use tidewater_protocol::block::SpanId;
use tidewater_protocol::fetch::claim;
use tidewater_protocol::generation::{Generation, ListGenerations};
use tidewater_protocol::losses::{Losses, ReportLosses};
use tidewater_protocol::registry::{
    AcceptDisks, ConfirmSite, DiskReport, Drain, Heartbeat, StoragePolicy, Succeed, VolumeChanges,
};
use tidewater_protocol::volume::{
    DiskAt, Geometry, OpenVolumes, Opening, Probe, RegionHealth, Site,
};
use tidewater_protocol::{
    ClusterId, ClusterMap, DiskId, FileId, Node, NodeId, NodeKind, Region, RegionId, ShardId, Span,
    Time, VolumeId,
};

use super::catalog::Catalog;
use super::{Amended, CatalogChange, DiskLiveness, Racks, StorageView};

mod fleet;
mod racks;

const EAST: RegionId = RegionId(0);
const WEST: RegionId = RegionId(1);
const CAPACITY_BYTES: u64 = 1 << 30;

struct World {
    map: ClusterMap,
    racks: Racks,
    state: MemoryState,
    catalog: Catalog,
    census: DiskLiveness,
    nodes: BTreeMap<NodeId, Vec<DiskReport>>,
    unheard: BTreeSet<NodeId>,
    random: u64,
    now: Time,
}

impl World {
    /// Regions with these numbers of machines, none of which has been heard yet.
    fn new(machines: &[u32], disks_each: usize) -> World {
        let region = |_| Region::new("", Vec::new());
        let map = ClusterMap {
            cluster: ClusterId(1),
            version: 1,
            shards: 1.try_into().unwrap(),
            retention: ClusterMap::DEFAULT_RETENTION,
            care: StoragePolicy::DEV,
            regions: machines.iter().map(region).collect(),
            nodes: BTreeMap::new(),
            revoked: Default::default(),
            primary: Default::default(),
            epoch: Default::default(),
            level: Default::default(),
            upgraded_at: None,
        };
        let (state, catalog, census, nodes, unheard, now) = Default::default();
        let racks = Racks::new(&map);
        let mut world =
            World { map, racks, state, catalog, census, nodes, unheard, random: 7, now };
        for (region, &count) in world.map.region_ids().zip(machines) {
            (0..count).for_each(|_| _ = world.add_node(region, disks_each));
        }
        world
    }

    fn started(machines: &[u32]) -> World {
        let mut world = World::new(machines, 2);
        world.run(3);
        world
    }

    fn draw(&mut self) -> u64 {
        self.random = claim(NodeId(9), self.random);
        self.random
    }

    fn add_node(&mut self, region: RegionId, disks: usize) -> NodeId {
        let id = NodeId(self.nodes.len() as u32 + 1);
        let (name, address, rack) = Default::default();
        self.map.nodes.insert(id, Node { name, region, kind: NodeKind::Storage, address, rack });
        self.racks = Racks::new(&self.map);
        self.fit_new_disks(id, disks);
        id
    }

    fn fit_new_disks(&mut self, node: NodeId, count: usize) {
        let disk = |_| DiskReport {
            checked: true,
            ..DiskReport::empty(DiskId(self.draw()), CAPACITY_BYTES)
        };
        let disks = (0..count).map(disk).collect();
        self.nodes.insert(node, disks);
    }

    fn survey(&self) -> StorageView<'_> {
        StorageView {
            map: &self.map,
            racks: &self.racks,
            catalog: &self.catalog,
            census: &self.census,
        }
    }

    fn apply(&mut self, amendment: CatalogChange) -> Amended {
        self.now = self.now.next();
        self.catalog.apply(&mut self.state, self.now, amendment)
    }

    /// One tick, and plans until there is nothing to do. Returns how many amendments they held.
    fn tick(&mut self) -> usize {
        for (&node, disks) in self.nodes.iter().filter(|(id, _)| !self.unheard.contains(id)) {
            self.census.hear(&self.map, &heartbeat(node, disks));
        }
        self.census.tick(&self.map, &self.catalog);
        let mut count = 0;
        loop {
            let seed = self.draw();
            let plan = self.survey().plan(seed);
            if plan.is_empty() {
                return count;
            }
            count += plan.len();
            for amendment in plan {
                assert_eq!(self.apply(amendment.clone()), Amended::Done, "{amendment:?}");
            }
        }
    }

    /// Lets time pass in which no successor is completed.
    fn wait(&mut self, seconds: u64) -> usize {
        let ticks = Duration::from_secs(seconds).div_duration_f64(DiskLiveness::TICK) as u64;
        (0..ticks).map(|_| self.tick()).sum()
    }

    /// Lets time pass in which each successor takes a second.
    fn run(&mut self, seconds: u64) -> usize {
        (0..seconds).map(|_| self.complete_successors() + self.wait(1)).sum()
    }

    fn complete_successors(&mut self) -> usize {
        let calls: Vec<_> =
            self.map.region_ids().flat_map(|region| self.successors(region)).collect();
        for call in &calls {
            assert_eq!(self.apply(CatalogChange::Succeed(call.clone())), Amended::Done);
        }
        calls.len()
    }

    fn successors(&self, region: RegionId) -> Vec<Succeed> {
        let of = |(volume, site): (VolumeId, &Site)| {
            let call = |disk| Succeed { volume, region, epoch: site.epoch, disk };
            site.successors.iter().map(|next| call(next.at.disk)).collect::<Vec<_>>()
        };
        self.sites(region).flat_map(of).collect()
    }

    /// The disks that are being filled because another is given up for dead.
    fn rebuilders(&self, region: RegionId) -> BTreeSet<DiskId> {
        let successors = self.sites(region).flat_map(|(_, site)| &site.successors);
        successors.filter(|next| next.rebuilds).map(|next| next.at.disk).collect()
    }

    fn sites(&self, region: RegionId) -> impl Iterator<Item = (VolumeId, &Site)> {
        let ids = (0..self.catalog.next_id().0).map(VolumeId);
        ids.filter_map(move |id| Some((id, self.catalog.site(id, region)?)))
    }

    fn places_on(&self, node: u32) -> usize {
        let disks = self.sites(EAST).flat_map(|(_, site)| &site.disks);
        disks.filter(|at| at.node == NodeId(node)).count()
    }

    fn opening(&self, region: RegionId, avoid: &[u32]) -> Opening {
        let avoid_nodes = avoid.iter().copied().map(NodeId).collect();
        self.survey().opening(&OpenVolumes { region, avoid_nodes, avoid_disks: Vec::new() }, 5)
    }

    fn health(&self, region: RegionId) -> RegionHealth {
        self.survey().health(region, EAST, &Probe::default())
    }

    fn unaccepted(&self) -> Vec<DiskAt> {
        let disks = self.survey().disks(EAST).into_iter();
        disks.filter(|disk| disk.is_unaccepted).map(|disk| disk.at).collect()
    }

    fn silence(&mut self, nodes: impl IntoIterator<Item = u32>) {
        self.unheard = nodes.into_iter().map(NodeId).collect();
    }

    fn drain(&self, nodes: &[u32]) -> Drain {
        let disks = nodes.iter().flat_map(|&node| &self.nodes[&NodeId(node)]);
        Drain { disks: disks.map(|disk| disk.id).collect(), draining: true, ticket: None }
    }

    fn assert_any_two_can_die(&self) {
        for (a, b) in (1..=8).flat_map(|a| (1..a).map(move |b| (a, b))) {
            let opening = self.opening(EAST, &[a, b]);
            assert!(!opening.coded.is_empty() && !opening.copies.is_empty(), "without {a} and {b}");
        }
    }
}

fn heartbeat(node: NodeId, disks: &[DiskReport]) -> Heartbeat {
    let (sequence, accepts_new_disks, tide_mark) = Default::default();
    Heartbeat { node, sequence, is_whole: true, disks: disks.into(), accepts_new_disks, tide_mark }
}

fn fill(disk: &mut DiskReport, percent: u64) {
    disk.used_bytes = CAPACITY_BYTES / 100 * percent;
    disk.room_bytes = CAPACITY_BYTES - disk.used_bytes;
}

#[test]
fn the_code_is_the_widest_that_every_region_with_storage_can_hold() {
    let code = |machines: &[u32]| {
        let world = World::started(machines);
        assert!(world.map.region_ids().all(|region| world.health(region).ready));
        assert!(!world.opening(EAST, &[]).copies.is_empty());
        world.opening(EAST, &[]).coded.first().map(|volume| volume.geometry)
    };
    assert_eq!(code(&[16, 16]), Some(Geometry::Wide));
    assert_eq!(code(&[16, 0]), Some(Geometry::Wide));
    assert_eq!(code(&[16, 15]), Some(Geometry::Narrow));
    assert_eq!(code(&[6]), Some(Geometry::Narrow));
    assert_eq!(code(&[8, 3]), None);
}

#[test]
fn writers_are_kept_from_a_slow_node_unless_all_are_slow() {
    let mut world = World::started(&[16]);
    let mut offered_with_slow = |nodes: std::ops::RangeInclusive<u32>| {
        for (node, disks) in &mut world.nodes {
            disks.iter_mut().for_each(|it| it.is_slow = nodes.contains(&node.0));
        }
        world.run(1);
        let copies = world.opening(EAST, &[]).copies;
        copies.iter().flat_map(|it| &it.sites[&EAST].disks).any(|at| at.node == NodeId(1))
    };
    assert_eq!([2..=2, 1..=1, 1..=16].map(&mut offered_with_slow), [true, false, true]);
}

#[test]
fn a_code_is_not_offered_while_a_region_that_began_later_is_too_small_for_it() {
    let mut world = World::started(&[16, 0]);
    for (more, code) in [(2, Some(Geometry::Wide)), (1, None), (3, Some(Geometry::Narrow))] {
        (0..more).for_each(|_| _ = world.add_node(WEST, 2));
        world.run(5);
        assert_eq!(world.opening(EAST, &[]).coded.first().map(|volume| volume.geometry), code);
        assert!(!world.opening(EAST, &[]).copies.is_empty());
    }
}

#[test]
fn any_two_of_eight_machines_can_die_before_and_after_a_repair() {
    for seed in 0..20 {
        let mut world = World::new(&[8], 1);
        world.random = seed;
        world.run(2);
        world.assert_any_two_can_die();
        world.silence([1, 2]);
        world.run(15);
        world.silence([]);
        world.run(60);
        world.assert_any_two_can_die();
    }
}

#[test]
fn a_dead_node_is_rebuilt_by_all_the_others_after_the_grace_period() {
    let mut world = World::started(&[8]);
    let places = world.places_on(1);
    world.silence([1]);
    world.wait(9);
    assert_eq!(world.health(EAST).degraded_volumes as usize, places);
    assert_eq!(world.successors(EAST), []);
    world.wait(2);
    assert_eq!(world.rebuilders(EAST).len(), 14);
    world.run(1);
    assert_eq!((world.places_on(1), world.health(EAST).degraded_volumes), (0, 0));
    assert_eq!(world.survey().disks(EAST).len(), 14);
    assert_eq!(Catalog::load(&world.state).unwrap(), world.catalog);
}

#[test]
fn a_dead_node_owes_nothing_at_any_moment_after_it_has_been_rebuilt_until_it_is_back() {
    let mut world = World::started(&[8]);
    let owes = |world: &World| {
        let mut disks = world.survey().disks_ever(EAST).into_iter();
        disks.any(|disk| disk.at.node == NodeId(1) && disk.owed_blocks != Some(0))
    };
    world.silence([1]);
    while world.places_on(1) > 0 {
        world.tick();
        world.complete_successors();
    }
    for _ in 0..100 {
        assert!(!owes(&world));
        world.tick();
    }
    world.unheard.clear();
    world.tick();
    assert!(owes(&world));
}

#[test]
fn an_emptied_node_is_refilled_even_if_there_is_no_other_machine() {
    let mut world = World::started(&[6]);
    world.fit_new_disks(NodeId(1), 2);
    world.run(30);
    assert!(world.health(EAST).degraded_volumes > 0);
    let unaccepted = world.unaccepted();
    assert_eq!(unaccepted.len(), 2);
    world.apply(CatalogChange::AcceptDisks(AcceptDisks(unaccepted)));
    world.run(20);
    assert_eq!(world.health(EAST).degraded_volumes, 0);
}

#[test]
fn a_node_whose_disks_were_forgotten_gets_them_back_unasked_but_no_others() {
    let mut world = World::started(&[8]);
    let real = world.nodes[&NodeId(1)].clone();
    world.fit_new_disks(NodeId(1), 2);
    world.run(30);
    assert_eq!((world.places_on(1), world.catalog.disks().count()), (0, 14));
    assert_eq!(world.unaccepted().len(), 2);
    world.nodes.insert(NodeId(1), real);
    world.run(10);
    assert!(world.places_on(1) > 0 && world.unaccepted().is_empty());
    assert_eq!(Catalog::load(&world.state).unwrap(), world.catalog);
}

#[test]
fn no_site_is_moved_onto_more_replacement_disks_than_it_can_lose_until_their_probation_is_over() {
    let (mut world, nodes) = (World::started(&[9]), [1, 2, 3].map(NodeId));
    world.silence(1..=3);
    world.run(20);
    world.silence([]);
    nodes.into_iter().for_each(|node| world.fit_new_disks(node, 2));
    world.run(1);
    let old = world.catalog.next_id().0 as usize;
    world.apply(CatalogChange::AcceptDisks(AcceptDisks(world.unaccepted())));
    world.run(60);
    let on_new =
        |(_, site): (_, &Site)| site.disks.iter().filter(|at| nodes.contains(&at.node)).count();
    assert_eq!(world.sites(EAST).take(old).map(on_new).max(), Some(2));
    world.census.skip(super::plan::PROBATION);
    world.run(1);
    assert!(world.catalog.disks().all(|disk| !disk.on_probation));
}

#[test]
fn a_volume_stays_suspect_if_it_is_reported_again_or_has_more_lost_spans_than_fit() {
    let (mut world, volume) = (World::started(&[8]), VolumeId(0));
    let report = |world: &mut World, report| {
        world.apply(CatalogChange::ReportLosses(report));
        assert_eq!(Catalog::load(&world.state).unwrap(), world.catalog);
        (world.health(EAST).lost_spans as usize, world.health(EAST).suspect_volumes)
    };
    let span = Span { volume, len: 1, crc: 0, digest: Default::default() };
    let span = |number| SpanId::new(FileId([1; 16]), number, span, Geometry::Copies);
    let losing = |numbers: std::ops::Range<usize>| ReportLosses {
        lost: numbers.map(span).collect(),
        ..ReportLosses::new(EAST)
    };
    let clearing = |cleared| ReportLosses { cleared, ..ReportLosses::new(EAST) };
    let most = Losses::MAX_SPANS;
    assert_eq!(report(&mut world, losing(0..most)), (most, 0));
    assert_eq!(report(&mut world, losing(0..1)), (most, 0));
    assert_eq!(report(&mut world, losing(most..most + 1)), (most, 1));

    let audited = world.survey().losses(EAST);
    world.silence([world.catalog.site(volume, EAST).unwrap().disks[0].node.0]);
    world.run(15);
    assert_eq!(report(&mut world, losing(most..most + 1)), (most, 1));
    assert_eq!(report(&mut world, clearing(audited)), (0, 1));
    let audited = world.survey().losses(EAST);
    assert_eq!(report(&mut world, clearing(audited)), (0, 0));
}

#[test]
fn a_full_list_of_incomplete_spans_takes_one_more_for_each_other_volume() {
    let mut world = World::started(&[8]);
    for (volume, count) in [(0, Losses::MAX_SPANS + 1), (1, 2), (1, 3)] {
        let span = Span { volume: VolumeId(volume), len: 1, crc: 0, digest: Default::default() };
        let span = |number| SpanId::new(FileId([1; 16]), number, span, Geometry::Copies);
        let incomplete = (0..count).map(span).collect();
        let report = ReportLosses { incomplete, ..ReportLosses::new(EAST) };
        world.apply(CatalogChange::ReportLosses(report));
    }
    assert_eq!(world.survey().losses(EAST).incomplete.len(), Losses::MAX_SPANS + 1);
    assert_eq!(world.health(EAST).degraded_volumes, 2);
}

#[test]
fn a_full_list_of_incomplete_spans_keeps_the_oldest_of_each_volume() {
    let mut world = World::started(&[8]);
    let span = Span { volume: VolumeId(0), len: 1, crc: 0, digest: Default::default() };
    let span = |born| {
        let file = FileId::new(ShardId(born as u16 % 3), Time(born << 30), 0);
        SpanId::new(file, 0, span, Geometry::Copies)
    };
    for births in [10..10 + Losses::MAX_SPANS as u64, 5..8, 7..9] {
        let incomplete = births.map(span).collect();
        let report = ReportLosses { incomplete, ..ReportLosses::new(EAST) };
        world.apply(CatalogChange::ReportLosses(report));
    }
    let incomplete = world.survey().losses(EAST).incomplete;
    assert_eq!((incomplete.len(), incomplete.first()), (Losses::MAX_SPANS, Some(&span(5))));
}

#[test]
fn a_late_audit_does_not_clear_a_volume_that_was_cleared_and_reported_anew() {
    let mut world = World::started(&[8]);
    let report = ReportLosses { suspect: [VolumeId(0)].into(), ..ReportLosses::new(EAST) };
    world.apply(CatalogChange::ReportLosses(report.clone()));
    let clearing = ReportLosses { cleared: world.survey().losses(EAST), ..ReportLosses::new(EAST) };
    for report in [clearing.clone(), report, clearing] {
        world.apply(CatalogChange::ReportLosses(report));
    }
    assert_eq!(world.health(EAST).suspect_volumes, 1);
}

#[test]
fn an_audit_does_not_clear_a_volume_that_was_reported_again_in_the_same_epoch() {
    let mut world = World::started(&[8]);
    let report = ReportLosses { suspect: [VolumeId(0)].into(), ..ReportLosses::new(EAST) };
    world.apply(CatalogChange::ReportLosses(report.clone()));
    let cleared = world.survey().losses(EAST);
    world.apply(CatalogChange::ReportLosses(report));
    world.apply(CatalogChange::ReportLosses(ReportLosses { cleared, ..ReportLosses::new(EAST) }));
    assert_eq!(world.health(EAST).suspect_volumes, 1);
}

#[test]
fn generations_are_logged_at_starts_and_stops_and_seldom_in_between() {
    let mut world = World::started(&[200]);
    let advance = |world: &mut World, next: fn(Generation) -> Generation| {
        world.nodes.values_mut().flatten().for_each(|it| it.generation = next(it.generation));
        world.tick()
    };
    world.run(5);
    assert_eq!(advance(&mut world, Generation::after_start), 400);
    let logged: usize = (0..150).map(|_| advance(&mut world, Generation::after_write)).sum();
    assert!((1..=150 * 4).contains(&logged), "{logged}");
    world.silence([1]);
    assert_eq!(world.wait(3), 2);

    world.census = DiskLiveness::default();
    let disk = world.nodes[&NodeId(1)][0];
    let remembered = world.survey().generations(&ListGenerations(vec![disk.id])).disks;
    assert_eq!(remembered[&disk.id], (NodeId(1), disk.generation));
    world.silence([]);
    world.tick();
    assert_eq!(world.health(EAST).degraded_volumes, 0);
    world.nodes.get_mut(&NodeId(1)).unwrap()[0].generation.writes -= 1;
    world.tick();
    assert!(world.health(EAST).degraded_volumes > 0);
}

#[test]
fn disks_that_are_carried_to_one_machine_keep_their_places_until_their_volumes_are_spread_again() {
    let mut world = World::started(&[8]);
    let carried = world.nodes.insert(NodeId(1), Vec::new()).unwrap();
    let places = world.places_on(1) + world.places_on(2);
    world.nodes.get_mut(&NodeId(2)).unwrap().extend(carried);
    world.wait(3);
    let doubled = |world: &World| {
        let on_second = |site: &Site| site.disks.iter().filter(|at| at.node.0 == 2).count();
        world.sites(EAST).filter(|(_, site)| on_second(site) > 1).count()
    };
    assert!(world.places_on(2) == places && doubled(&world) > 0);
    assert_eq!(world.health(EAST).degraded_volumes as usize, doubled(&world));
    assert_eq!(Catalog::load(&world.state).unwrap(), world.catalog);
    world.run(2);
    assert_eq!((doubled(&world), world.health(EAST).degraded_volumes), (0, 0));
}

#[test]
fn a_copy_of_a_disk_that_still_answers_takes_none_of_its_places() {
    let mut world = World::started(&[8]);
    let (places, copy) = (world.places_on(1), world.nodes[&NodeId(1)][0]);
    world.nodes.get_mut(&NodeId(2)).unwrap().push(copy);
    world.run(15);
    assert_eq!(world.places_on(1), places);
}

#[test]
fn a_cut_off_region_is_not_dead_and_stops_nobody() {
    let mut world = World::new(&[8, 8], 2);
    world.silence(9..=16);
    world.run(2);
    assert!(world.health(EAST).ready && !world.health(WEST).ready);
    world.silence([]);
    world.run(2);
    assert_eq!(world.health(WEST).volumes, world.health(EAST).volumes);

    world.silence(9..=16);
    for _ in 0..400 {
        assert_eq!((world.tick(), world.health(WEST).degraded_volumes), (0, 0));
    }
    // The nodes find their way back one by one.
    for first in 10..=16 {
        world.silence(first..=16);
        world.wait(1);
        assert_eq!(world.successors(WEST), []);
    }
    // Only with all of them back may it even out their shares.
    world.silence([]);
    world.wait(1);
    assert!(world.rebuilders(WEST).is_empty());
}

#[test]
fn a_replica_that_has_just_started_waits_out_the_grace_period_itself() {
    let mut world = World::started(&[8]);
    world.silence([1]);
    world.wait(9);
    world.census = DiskLiveness::default();
    assert!(!world.opening(EAST, &[]).coded.is_empty());
    world.wait(9);
    assert_eq!(world.successors(EAST), []);
    world.wait(2);
    assert_ne!(world.successors(EAST), []);
}

#[test]
fn a_dead_successor_is_replaced_and_cannot_succeed() {
    let mut world = World::started(&[9]);
    world.silence([1]);
    world.wait(11);
    let doomed = world.nodes[&NodeId(2)][0].id;
    let late = world.successors(EAST).into_iter().find(|call| call.disk == doomed).unwrap();
    world.silence([1, 2]);
    world.wait(11);
    assert!(matches!(world.apply(CatalogChange::Succeed(late)), Amended::Refused(_)));
    world.run(1);
    assert_eq!(world.places_on(1) + world.places_on(2), 0);
}

#[test]
fn a_stalled_successor_is_replaced_unless_all_are_stalled() {
    for stalled in [2..=2, 2..=8] {
        let mut world = World::started(&[8]);
        world.silence([1]);
        world.wait(11);
        let (disk, count) = (world.nodes[&NodeId(2)][0].id, world.successors(EAST).len());
        assert!(world.rebuilders(EAST).contains(&disk));
        for node in stalled.clone().map(NodeId) {
            world.nodes.get_mut(&node).unwrap().iter_mut().for_each(|it| it.is_stalled = true);
        }
        world.wait(1);
        assert_eq!(world.rebuilders(EAST).contains(&disk), stalled.count() > 1);
        assert_eq!((world.successors(EAST).len(), world.wait(5)), (count, 0));
    }
}

#[test]
fn a_new_node_takes_its_share_of_the_old_volumes_and_then_all_is_still() {
    let mut world = World::started(&[8]);
    let old = world.catalog.next_id();
    let new = world.add_node(EAST, 2);
    world.run(40);
    let on_new = |site: &Site| site.disks.iter().any(|at| at.node == new);
    let taken = world.sites(EAST).filter(|(id, site)| *id < old && on_new(site)).count();
    let places: usize =
        world.sites(EAST).take(old.0 as usize).map(|(_, site)| site.disks.len()).sum();
    assert!(taken * 10 >= places / 9 * 9, "{taken} of {places}");
    assert_eq!(world.run(20), 0);
}

#[test]
fn a_draining_disk_stays_listed_until_it_is_succeeded_and_only_the_latest_site_is_confirmed() {
    let mut world = World::started(&[8]);
    let disk = world.nodes[&NodeId(1)][0].id;
    let volume = *world.catalog.load_of(disk).volumes.first().unwrap();
    let site = |world: &World| world.catalog.site(volume, EAST).unwrap().clone();
    let confirm = |epoch| CatalogChange::ConfirmSite(ConfirmSite { volume, region: EAST, epoch });
    assert_eq!(world.apply(CatalogChange::Drain(world.drain(&[1]))), Amended::Done);
    world.wait(2);
    let before = site(&world);
    assert!(before.disks.iter().any(|at| at.disk == disk));
    assert_eq!(world.apply(confirm(before.epoch)), Amended::Done);
    assert_eq!(world.health(EAST).degraded_volumes, 0);
    world.run(20);
    assert!(matches!(world.apply(confirm(before.epoch)), Amended::Refused(_)));
    assert_eq!(world.apply(confirm(site(&world).epoch)), Amended::Done);
    assert_eq!(world.places_on(1), 0);
}

#[test]
fn a_drain_that_leaves_too_few_machines_or_too_little_room_is_refused() {
    let mut world = World::started(&[8]);
    assert!(matches!(
        world.apply(CatalogChange::Drain(world.drain(&[1, 2, 3]))),
        Amended::Refused(_)
    ));
    assert_eq!(world.survey().check_drain(&world.drain(&[1, 2])), Ok(()));
    world.nodes.values_mut().flatten().for_each(|disk| fill(disk, 90));
    world.silence([8]);
    world.wait(3);
    assert!(world.survey().check_drain(&world.drain(&[1, 2])).unwrap_err().contains("machines"));
    assert!(world.survey().check_drain(&world.drain(&[1])).unwrap_err().contains("bytes"));
}

#[test]
fn a_drain_counts_only_the_room_of_machines_that_may_take_its_blocks() {
    let may_drain = |machines, percent, are_copies: bool| {
        let mut world = World::started(&[machines]);
        for disk in world.nodes.values_mut().flatten() {
            fill(disk, percent);
            disk.copies_bytes = if are_copies { disk.used_bytes } else { 0 };
        }
        world.tick();
        let disks = vec![world.nodes[&NodeId(1)][0].id];
        world.survey().check_drain(&Drain { disks, draining: true, ticket: None }).is_ok()
    };
    // With six machines, a block of 4+2 can go only to the other disk of its own.
    assert!(may_drain(6, 45, false) && !may_drain(6, 55, false));
    assert!(may_drain(6, 80, true) && may_drain(8, 80, false));
}

#[test]
fn writers_can_tell_full_disks_from_dead_ones() {
    let mut world = World::started(&[8]);
    world.silence(1..=3);
    world.wait(3);
    let opening = world.opening(EAST, &[]);
    assert!(opening.coded.is_empty() && !opening.copies.is_empty() && !opening.full);
    world.silence([]);
    world.nodes.values_mut().flatten().for_each(|disk| fill(disk, 100));
    world.wait(1);
    assert_eq!(world.opening(EAST, &[]), Opening { full: true, ..Opening::default() });
}

#[test]
fn a_few_full_disks_do_not_make_an_empty_region_full() {
    for (machines, percent, is_full) in [(6, 0, false), (7, 0, false), (6, 70, true), (7, 70, true)]
    {
        let mut world = World::started(&[machines]);
        for (node, disks) in &mut world.nodes {
            // Five machines are left, which is too few for any code.
            disks.iter_mut().for_each(|disk| fill(disk, if node.0 > 5 { 100 } else { percent }));
        }
        world.wait(1);
        let opening = world.opening(EAST, &[]);
        assert!(opening.coded.is_empty() && !opening.copies.is_empty());
        assert_eq!(opening.full, is_full, "{machines} machines, {percent}% used");
    }
}

#[test]
fn a_disk_whose_device_is_full_of_something_else_sheds_all_its_volumes() {
    let mut world = World::started(&[8]);
    let disk = &mut world.nodes.get_mut(&NodeId(1)).unwrap()[0];
    (disk.capacity_bytes, disk.used_bytes, disk.room_bytes) = (40 << 20, 10 << 20, 0);
    let id = disk.id;
    world.run(200);
    assert_eq!(world.catalog.load_of(id).volumes, []);
}

#[test]
fn a_crowded_disk_sheds_one_volume_at_a_time() {
    let mut world = World::started(&[8]);
    fill(&mut world.nodes.get_mut(&NodeId(1)).unwrap()[0], 95);
    world.wait(2);
    assert_eq!(world.successors(EAST).len(), 1);
}

#[test]
fn a_disk_that_is_crowded_by_kept_blocks_sheds_nothing() {
    let mut world = World::started(&[8]);
    let disk = &mut world.nodes.get_mut(&NodeId(1)).unwrap()[0];
    fill(disk, 95);
    disk.kept_bytes = disk.used_bytes / 2;
    world.wait(2);
    assert_eq!(world.successors(EAST), []);
}

/// Successors here need room for their volume, and one that finds none is stalled after 30 s.
#[test]
fn a_disk_that_replaces_a_dead_one_in_a_full_region_keeps_its_room_for_the_repair() {
    let share = |id: VolumeId| if id.0.is_multiple_of(16) { 10 << 20 } else { 1 << 19 };
    let used = |world: &World, disk: DiskId| -> u64 {
        let lists = |site: &Site| site.disks.iter().any(|at| at.disk == disk);
        world.sites(EAST).filter(|(_, site)| lists(site)).map(|(id, _)| share(id)).sum()
    };
    for seed in 0..10 {
        let mut world = World::new(&[8], 1);
        world.random = seed;
        world.run(3);
        let size =
            |(&node, disks): (_, &Vec<DiskReport>)| (node, used(&world, disks[0].id) / 95 * 100);
        let sizes: BTreeMap<NodeId, u64> = world.nodes.iter().map(size).collect();
        world.fit_new_disks(NodeId(1), 1);
        let mut failures: BTreeMap<NodeId, u32> = BTreeMap::new();
        for _ in 0..120 {
            for (&node, &size) in &sizes {
                let used = used(&world, world.nodes[&node][0].id);
                let disk = &mut world.nodes.get_mut(&node).unwrap()[0];
                (disk.capacity_bytes, disk.used_bytes) = (size, used);
                disk.room_bytes = (size / 100 * 95).saturating_sub(used);
                disk.is_stalled = failures.get(&node) >= Some(&30);
            }
            world.wait(1);
            world.apply(CatalogChange::AcceptDisks(AcceptDisks(world.unaccepted())));
            let mut failing = BTreeSet::new();
            for call in world.successors(EAST) {
                let node = world.catalog.disk(call.disk).unwrap().at.node;
                if used(&world, call.disk) + share(call.volume) <= sizes[&node] {
                    world.apply(CatalogChange::Succeed(call));
                } else {
                    failing.insert(node);
                }
            }
            failing.into_iter().for_each(|node| *failures.entry(node).or_default() += 1);
        }
        assert_eq!(world.health(EAST).degraded_volumes, 0, "seed {seed}");
    }
}

#[test]
fn crowded_disks_shed_to_a_new_one_only_once_the_repair_is_over() {
    let mut world = World::started(&[8]);
    world.nodes.values_mut().flatten().for_each(|disk| fill(disk, 95));
    world.map.care.repair_grace = Duration::from_secs(60);
    world.silence([1]);
    world.wait(3);
    let new = world.add_node(EAST, 1);
    let is_moving_in = |world: &World| {
        let mut successors = world.sites(EAST).flat_map(|(_, site)| &site.successors);
        successors.any(|next| next.at.node == new && !next.rebuilds)
    };
    for _ in 0..70 {
        world.wait(1);
        assert!(!is_moving_in(&world));
    }
    world.run(1);
    assert!(world.health(EAST).degraded_volumes == 0 && is_moving_in(&world));
}

#[test]
fn absurd_sizes_of_disks_do_not_overflow() {
    let mut world = World::started(&[8]);
    for disk in world.nodes.values_mut().flatten() {
        (disk.capacity_bytes, disk.room_bytes) = (u64::MAX, u64::MAX);
    }
    world.tick();
    assert_eq!(world.health(EAST).capacity_bytes, u64::MAX);
    let disks = vec![world.nodes[&NodeId(1)][0].id];
    assert_eq!(world.survey().check_drain(&Drain { disks, draining: true, ticket: None }), Ok(()));
}

#[test]
fn following_the_changes_gives_the_whole_table() {
    let mut world = World::started(&[8]);
    let (mut mirror, mut after) = (BTreeMap::new(), 0);
    world.silence([1]);
    for _ in 0..15 {
        world.run(1);
        let changes = world.survey().changes(&VolumeChanges { after, takes_edits: false });
        mirror.extend(changes.volumes.into_iter().map(|volume| (volume.id, volume)));
        after = changes.version;
    }
    assert_eq!(mirror.len() as u32, world.catalog.next_id().0);
    assert!(mirror.values().all(|volume| Some(&**volume) == world.catalog.volume(volume.id)));
}

#[test]
fn twenty_thousand_disks_share_a_repair() {
    let mut world = World::new(&[200], 100);
    world.wait(1);
    assert!((150_000..160_000).contains(&world.catalog.next_id().0));
    let loads =
        || world.catalog.disks().map(|disk| world.catalog.load_of(disk.at.disk).volumes.len());
    assert!(loads().all(|volumes| (82..=90).contains(&volumes)));
    world.silence([1]);
    world.wait(11);
    assert_eq!(world.rebuilders(EAST).len(), world.places_on(1));
}

#[test]
fn a_change_of_the_map_keeps_its_epoch_and_the_epoch_is_stored() {
    use super::{Command, Output, Registry};
    use tidewater_protocol::{PrimaryEpoch, node::BadMap};
    let World { mut map, mut state, now, .. } = World::new(&[0], 0);
    let (name, address, rack) = Default::default();
    map.nodes
        .insert(NodeId(1), Node { name, region: RegionId(0), kind: NodeKind::Meta, address, rack });
    (map.regions[0].sets, map.epoch) = (vec![vec![NodeId(1)]], PrimaryEpoch(3));
    let mut registry = Registry::load(&map, &state).unwrap();
    for (epoch, is_taken) in [(0, false), (4, false), (3, true)] {
        let next = ClusterMap { version: 2, epoch: PrimaryEpoch(epoch), ..map.clone() };
        let output = registry.apply(&mut state, now, Command::ChangeMap { map: next, term: 1 });
        assert_eq!(
            matches!(output, Output::MapSet(Err(BadMap::Invalid(_)))),
            !is_taken,
            "{output:?}"
        );
    }
    let founding = ClusterMap { epoch: PrimaryEpoch(0), ..map };
    assert_eq!(Registry::load(&founding, &state).unwrap().map().epoch, PrimaryEpoch(3));
}
