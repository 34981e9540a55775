//! Racks and flash, in the imaginary world of [`super::tests`].

use std::collections::BTreeMap;

use tidewater_protocol::placement::{DiskClass, Placement};
use tidewater_protocol::volume::{Geometry, OpenVolumes, Site, Volume};
use tidewater_protocol::{NodeId, VolumeId};

use super::catalog::Catalog;
use super::tests::{CAPACITY_BYTES, EAST, World, fill};

impl World {
    /// Deals the nodes into that many racks.
    fn set_racks(&mut self, racks: u32) {
        for (id, node) in &mut self.map.nodes {
            node.rack = Some((id.0 % racks).to_string());
        }
        self.catalog.follow_racks(&self.map);
    }

    /// The least that any site could lose besides a whole rack. It is worked out apart from the catalog.
    fn margin_without_a_rack(&self) -> isize {
        let margin = |(id, site): (VolumeId, &Site)| {
            let mut racks = BTreeMap::<_, isize>::new();
            site.disks
                .iter()
                .for_each(|at| *racks.entry(&self.map.nodes[&at.node].rack).or_default() += 1);
            self.catalog.volume(id).unwrap().geometry.parity() as isize
                - racks.values().max().unwrap()
        };
        self.sites(EAST).map(margin).min().unwrap()
    }

    /// Eight machines, each with a flash disk and a spinning one.
    fn tiered() -> World {
        let mut world = World::new(&[8], 2);
        world.nodes.values_mut().for_each(|disks| disks[0].class = DiskClass::Flash);
        world.run(3);
        world
    }

    fn coded_for(&self, placement: Placement) -> Vec<Volume> {
        self.survey().opening(&OpenVolumes::new(EAST, placement), 5).coded
    }

    fn is_on(&self, id: VolumeId, class: DiskClass) -> bool {
        let mut disks = self.catalog.site(id, EAST).unwrap().disks.iter();
        disks.all(|at| self.catalog.class_of(at.disk) == Some(class))
    }

    /// Spreads that part of all the flash over the open volumes, and lets some seconds pass.
    fn write(&mut self, placement: Placement, part: f64) {
        let open = self.coded_for(placement);
        let bytes = part * 8.0 * CAPACITY_BYTES as f64 / (6 * open.len()) as f64;
        open.iter().for_each(|volume| *self.sizes.entry(volume.id).or_default() += bytes as u64);
        self.run(8);
    }

    fn flash_fill(&self) -> f64 {
        let on_flash = self.sizes.iter().filter(|&(&id, _)| self.is_on(id, DiskClass::Flash));
        on_flash.map(|(_, &bytes)| 6.0 * bytes as f64).sum::<f64>() / (8 * CAPACITY_BYTES) as f64
    }
}

#[test]
fn no_rack_gets_more_than_the_parity_through_deaths_drains_and_growth() {
    for (machines, racks) in [(9, 3), (12, 4), (20, 5)] {
        let mut world = World::new(&[machines], 2);
        world.set_racks(racks);
        let run = |world: &mut World, seconds| {
            for _ in 0..seconds {
                world.run(1);
                assert!(world.margin_without_a_rack() >= 0, "{machines} machines");
            }
        };
        run(&mut world, 2);
        world.silence([1]);
        run(&mut world, 14);
        world.apply(super::Amendment::Drain(world.drain(&[2])));
        run(&mut world, 30);
        world.add_node(EAST, 2);
        world.set_racks(racks);
        run(&mut world, 90);
        assert_eq!([1, 2].map(|node| world.places_on(node)), [0, 0]);
        assert!(2 * world.places_on(machines + 1) > world.places_on(1 + racks));
    }
}

#[test]
fn a_rack_that_is_gone_is_rebuilt_on_too_few_and_its_return_spreads_the_sites_again() {
    let mut world = World::new(&[12], 1);
    world.set_racks(3);
    world.run(2);
    world.silence([3, 6, 9, 12]);
    world.run(20);
    let health = world.health(EAST);
    assert!(health.degraded_volumes == 0 && health.exposed_volumes > 0, "{health:?}");
    world.silence([]);
    world.run(40);
    assert_eq!((world.health(EAST).exposed_volumes, world.margin_without_a_rack()), (0, 0));
}

#[test]
fn racks_that_are_named_later_are_followed_if_they_are_enough() {
    let mut world = World::started(&[9]);
    world.set_racks(2);
    world.run(20);
    let health = world.health(EAST);
    assert!(health.lacks_racks && health.exposed_volumes > 0);
    assert_eq!(world.run(3), 0);
    world.set_racks(3);
    assert_eq!(Catalog::load(&world.state, &world.map).unwrap(), world.catalog);
    let is_safe = |volume: &Volume| !world.catalog.is_exposed(volume.id, EAST);
    assert!(world.coded_for(Placement::Auto).iter().all(is_safe));
    world.run(40);
    assert_eq!((world.health(EAST).exposed_volumes, world.margin_without_a_rack()), (0, 0));
    assert_eq!(world.run(3), 0);
}

#[test]
fn the_wide_code_is_not_taken_where_only_the_narrow_one_outlasts_a_rack() {
    let code = |racks| {
        let mut world = World::new(&[16], 1);
        world.set_racks(racks);
        world.run(2);
        world.coded_for(Placement::Auto)[0].geometry
    };
    assert_eq!([2, 3, 4].map(code), [Geometry::Wide, Geometry::Narrow, Geometry::Wide]);
}

#[test]
fn each_placement_gets_its_class_until_the_flash_is_full() {
    let mut world = World::tiered();
    let classes = |world: &World| {
        Placement::ALL.map(|placement| {
            let open = world.coded_for(placement);
            let is_all =
                |&class: &_| !open.is_empty() && open.iter().all(|it| world.is_on(it.id, class));
            [DiskClass::Flash, DiskClass::Spinning].into_iter().find(is_all).unwrap()
        })
    };
    assert_eq!(classes(&world), [DiskClass::Flash, DiskClass::Flash, DiskClass::Spinning]);
    world.silence([1]);
    world.run(15);
    assert_eq!(classes(&world), [DiskClass::Flash, DiskClass::Flash, DiskClass::Spinning]);
    world.nodes.values_mut().for_each(|disks| fill(&mut disks[0], 100));
    world.tick();
    assert_eq!(classes(&world), [DiskClass::Spinning; 3]);
}

#[test]
fn old_volumes_leave_the_flash_to_new_ones_and_are_used_again_once_they_are_empty() {
    let mut world = World::tiered();
    world.write(Placement::Flash, 0.3);
    let pinned = world.sizes.clone();
    let pass_through = |world: &mut World| {
        for _ in 0..8 {
            world.write(Placement::Auto, 0.15);
            assert!(world.flash_fill() <= 0.75);
            assert!(
                world
                    .coded_for(Placement::Auto)
                    .iter()
                    .all(|it| world.is_on(it.id, DiskClass::Flash))
            );
        }
        assert!(
            world.flash_fill() > 0.7 && pinned.keys().all(|&id| world.is_on(id, DiskClass::Flash))
        );
        assert_eq!(world.run(3), 0);
        world.catalog.next_id().0
    };
    let before = world.catalog.next_id().0;
    let first = pass_through(&mut world);
    world.sizes = pinned.clone();
    let second = pass_through(&mut world);
    assert!(first > before + 30 && second < first + 10, "{before} {first} {second}");
}

#[test]
fn flash_that_is_on_too_few_machines_for_the_code_takes_only_small_files() {
    let mut world = World::started(&[8]);
    (1..=3)
        .for_each(|node| world.nodes.get_mut(&NodeId(node)).unwrap()[0].class = DiskClass::Flash);
    world.run(40);
    let opening = world.opening(EAST, &[]);
    assert!(opening.copies.iter().all(|it| world.is_on(it.id, DiskClass::Flash)));
    assert!(opening.coded.iter().all(|it| world.is_on(it.id, DiskClass::Spinning)));
    assert!(opening.has_flash_tier && !opening.copies.is_empty() && !opening.coded.is_empty());
}
