//! No rack gets more of a site than the site can lose.

use super::*;

impl World {
    /// One region, with these numbers of machines in its racks.
    fn in_racks(sizes: &[u32]) -> World {
        let mut world = World::new(&[sizes.iter().sum()], 1);
        world.name_racks(sizes);
        world.run(3);
        world
    }

    fn name_racks(&mut self, sizes: &[u32]) {
        let racks = sizes.iter().enumerate().flat_map(|(rack, &size)| (0..size).map(move |_| rack));
        self.map
            .nodes
            .values_mut()
            .zip(racks)
            .for_each(|(it, rack)| it.rack = Some(rack.to_string()));
        self.racks = Racks::new(&self.map);
    }

    /// Counted from the map, and compared with what the registry says.
    fn exposed(&self) -> usize {
        let is_exposed = |&(id, site): &(VolumeId, &Site)| {
            let rack = |at: &DiskAt| &self.map.nodes[&at.node].rack;
            let beside = |at| site.disks.iter().filter(|it| rack(it) == rack(at)).count();
            site.disks
                .iter()
                .any(|at| beside(at) > self.catalog.volume(id).unwrap().geometry.parity())
        };
        let exposed = self.sites(EAST).filter(is_exposed).count();
        assert_eq!(self.health(EAST).exposed_volumes as usize, exposed);
        exposed
    }

    /// Completes the successors one by one, and looks after each.
    fn run_unexposed(&mut self, seconds: u64) {
        for _ in 0..seconds {
            for call in self.successors(EAST) {
                self.apply(CatalogChange::Succeed(call));
                assert_eq!(self.health(EAST).exposed_volumes, 0);
            }
            self.wait(1);
            assert_eq!(self.exposed(), 0);
        }
    }
}

#[test]
fn the_code_is_the_widest_that_outlasts_a_rack_and_too_few_racks_are_reported() {
    let (narrow, wide) = (Geometry::Narrow, Geometry::Wide);
    for (racks, code, lacks) in [
        (&[3, 3, 2][..], narrow, None),
        (&[6, 6, 6], narrow, None),
        (&[4, 4, 4, 4], wide, None),
        (&[12, 4, 4, 1], narrow, None),
        (&[4, 4], narrow, Some(narrow)),
        (&[4, 3, 1], narrow, Some(narrow)),
        (&[8, 8], wide, Some(wide)),
    ] {
        let mut world = World::in_racks(racks);
        assert_eq!(world.opening(EAST, &[]).coded[0].geometry, code, "{racks:?}");
        assert_eq!(world.health(EAST).lacks_racks_for, lacks, "{racks:?}");
        assert_eq!(world.exposed() > 0, lacks.is_some(), "{racks:?}");
        world.run(10);
        assert_eq!(world.run(3), 0, "{racks:?} never come to rest");
    }
}

#[test]
fn repair_growth_crowding_and_drains_expose_nothing() {
    for size in [3, 5] {
        let mut world = World::in_racks(&[size; 4]);
        world.silence([1]);
        world.run_unexposed(14);
        let new = world.add_node(EAST, 2);
        world.name_racks(&[size, size, size, size + 1]);
        fill(&mut world.nodes.get_mut(&NodeId(2)).unwrap()[0], 95);
        world.run_unexposed(30);
        assert_eq!(world.survey().check_drain(&world.drain(&[6])), Ok(()));
        world.apply(CatalogChange::Drain(world.drain(&[6])));
        world.run_unexposed(30);
        assert!(world.places_on(1) + world.places_on(6) == 0 && world.places_on(new.0) > 50);
    }
}

#[test]
fn a_cluster_spreads_itself_once_its_nodes_name_their_racks() {
    for racks in [&[3, 3, 2][..], &[2, 2, 2, 2], &[5, 5, 5, 5], &[8, 5, 4, 3]] {
        let mut world = World::started(&[racks.iter().sum()]);
        world.name_racks(racks);
        let mut exposed = world.exposed();
        assert_eq!(exposed > 0, racks[0] as usize > Geometry::Copies.parity());
        for _ in 0..60 {
            world.run(1);
            assert!(world.exposed() <= std::mem::replace(&mut exposed, world.exposed()));
            let opening = world.opening(EAST, &[]);
            assert!(!opening.coded.is_empty() && !opening.copies.is_empty());
        }
        assert_eq!((exposed, world.run(10)), (0, 0), "{racks:?}");
    }
}

#[test]
fn wide_volumes_in_three_racks_are_reported_and_new_files_get_the_narrow_code() {
    let mut world = World::started(&[18]);
    world.name_racks(&[6, 6, 6]);
    world.run(20);
    assert_eq!(world.opening(EAST, &[]).coded[0].geometry, Geometry::Narrow);
    assert_eq!(world.health(EAST).lacks_racks_for, Some(Geometry::Wide));
    assert_eq!(world.exposed(), world.catalog.sites(EAST, Geometry::Wide));
}

#[test]
fn a_lost_rack_is_rebuilt_in_the_others_and_gets_its_share_back() {
    let mut world = World::in_racks(&[3, 3, 3]);
    world.silence(1..=3);
    world.run_unexposed(8);
    assert_eq!(world.health(EAST).unreadable_volumes, 0);
    assert!(!world.opening(EAST, &[]).copies.is_empty());
    world.run(10);
    let health = world.health(EAST);
    assert_eq!((health.degraded_volumes, health.lacks_racks_for), (0, Some(Geometry::Narrow)));
    world.silence([]);
    world.run(90);
    assert_eq!((world.exposed(), world.run(10)), (0, 0));
}

#[test]
fn writers_go_on_in_the_last_of_two_racks() {
    let mut world = World::in_racks(&[1, 4]);
    assert_eq!(world.exposed(), 0);
    world.silence([1]);
    world.wait(9);
    assert!(!world.opening(EAST, &[]).copies.is_empty());
}

#[test]
fn a_drain_is_refused_if_it_leaves_too_few_racks_or_its_rack_too_little_room() {
    let mut world = World::in_racks(&[3, 3, 2]);
    assert!(world.survey().check_drain(&world.drain(&[8])).unwrap_err().contains("rack"));
    assert_eq!(world.survey().check_drain(&world.drain(&[1])), Ok(()));
    world.nodes.values_mut().take(3).flatten().for_each(|disk| fill(disk, 75));
    world.tick();
    assert!(world.survey().check_drain(&world.drain(&[1])).unwrap_err().contains("room"));
}

#[test]
fn a_drain_that_leaves_too_few_racks_is_refused_while_another_node_is_down() {
    let mut world = World::in_racks(&[4, 2, 2]);
    world.map.care.repair_grace = Duration::from_mins(15);
    world.silence([5]);
    world.wait(9);
    assert!(world.survey().check_drain(&world.drain(&[8])).unwrap_err().contains("rack"));
}

#[test]
fn a_rack_that_returns_with_new_disks_gets_its_share_beside_an_earlier_new_disk() {
    let mut world = World::in_racks(&[3, 3, 3]);
    for nodes in [1..=1, 7..=9] {
        world.silence(nodes.clone());
        world.run(20);
        world.silence([]);
        nodes.for_each(|node| world.fit_new_disks(NodeId(node), 1));
        world.run(1);
        world.apply(CatalogChange::AcceptDisks(AcceptDisks(world.unaccepted())));
        world.run(90);
    }
    assert_eq!(world.exposed(), 0);
}

#[test]
fn the_disk_that_is_reserved_for_a_repair_is_in_a_rack_that_can_take_it() {
    let mut world = World::in_racks(&[3, 3, 3]);
    world.nodes.values_mut().flatten().for_each(|disk| fill(disk, 95));
    world.map.care.repair_grace = Duration::from_secs(60);
    world.silence([1]);
    world.wait(3);
    // The emptier of the two is in a rack that has its two blocks of every coded volume.
    let [needed, emptier] = [(); 2].map(|()| world.add_node(EAST, 1));
    fill(&mut world.nodes.get_mut(&needed).unwrap()[0], 10);
    for (node, rack) in [(needed, "0"), (emptier, "2")] {
        world.map.nodes.get_mut(&node).unwrap().rack = Some(rack.into());
    }
    world.racks = Racks::new(&world.map);
    world.wait(20);
    assert!(world.successors(EAST).iter().all(|call| call.disk != world.nodes[&needed][0].id));
}
