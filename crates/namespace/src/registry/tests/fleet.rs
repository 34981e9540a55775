//! What keeps a large registry cheap: heartbeats of changes, plans from events, short log entries, and edits.

use tidewater_protocol::registry::VolumeEdit;
use tidewater_protocol::volume::Volume;

use super::super::log_entries;
use super::*;

#[test]
fn a_heartbeat_of_changes_counts_only_after_the_one_before_it() {
    let (mut world, node) = (World::started(&[8]), NodeId(1));
    let mut changed = world.nodes[&node][0];
    fill(&mut changed, 50);
    world.silence([1]);
    let hear = |world: &mut World, sequences: std::ops::Range<u64>| -> Vec<bool> {
        let hear = |sequence| {
            let changes = Heartbeat { sequence, is_whole: false, ..heartbeat(node, &[changed]) };
            (world.census.hear(&world.map, &changes), world.tick()).0
        };
        sequences.map(hear).collect()
    };
    assert_eq!(hear(&mut world, 1..13), [true; 12]);
    assert_eq!((world.health(EAST).disks, world.health(EAST).used_bytes), (16, changed.used_bytes));
    assert_eq!(hear(&mut world, 14..26), [false; 12]);
    assert_eq!(world.health(EAST).disks, 14);
}

#[test]
fn a_node_that_was_paused_until_its_disks_were_forgotten_must_name_them_again() {
    let mut world = World::started(&[8]);
    world.silence([1]);
    world.run(15);
    assert_eq!(world.catalog.disks().len(), 14);
    let next = Heartbeat { sequence: 1, is_whole: false, ..heartbeat(NodeId(1), &[]) };
    assert!(!world.census.hear(&world.map, &next));
}

#[test]
fn whatever_calls_for_a_plan_is_an_event_and_rest_and_writes_are_not() {
    fn first(world: &mut World) -> &mut Vec<DiskReport> {
        world.nodes.get_mut(&NodeId(1)).unwrap()
    }
    type Change = fn(&mut World);
    let changes: [Change; 7] = [
        |world| world.silence([1]),
        |world| first(world).truncate(1),
        |world| fill(&mut first(world)[0], 95),
        |world| first(world)[0].generation.starts += 1,
        |world| _ = world.add_node(EAST, 2),
        |world| _ = world.apply(CatalogChange::Drain(world.drain(&[1]))),
        |world| {
            let carried = std::mem::take(first(world));
            world.nodes.get_mut(&NodeId(2)).unwrap().extend(carried);
        },
    ];
    for (number, change) in changes.into_iter().enumerate() {
        let mut world = World::started(&[8]);
        world.run(20);
        let events = world.census.events();
        first(&mut world)[0].used_bytes += 4096;
        assert_eq!((world.wait(5), world.census.events()), (0, events));
        change(&mut world);
        let was_event = (0..100).find_map(|_| {
            let events = world.census.events();
            (world.tick() > 0).then(|| world.census.events() > events)
        });
        assert_eq!(was_event, Some(true), "change {number}");
    }
}

#[test]
fn log_entries_are_short_and_keep_the_first_disks_of_a_node_together() {
    let mut world = World::new(&[20], 50);
    for (&node, disks) in &world.nodes {
        world.census.hear(&world.map, &heartbeat(node, disks));
    }
    let plan = world.survey().plan(1);
    let entries = log_entries(plan.clone());
    assert_eq!((plan.len(), entries.concat()), (1000, plan));
    assert!(entries.iter().all(|entry| entry.len().is_multiple_of(50) && entry.len() <= 150));
}

#[test]
fn following_the_edits_gives_the_whole_table_until_a_replica_has_none() {
    let mut world = World::started(&[8]);
    let (mut mirror, mut after) = (BTreeMap::new(), 0);
    let carried = world.nodes.insert(NodeId(2), Vec::new()).unwrap();
    world.nodes.get_mut(&NodeId(3)).unwrap().extend(carried);
    world.silence([1]);
    for _ in 0..30 {
        world.run(1);
        let changes = world.survey().changes(&VolumeChanges { after, takes_edits: true });
        for edit in changes.edits {
            match *edit {
                VolumeEdit::Opened(id, geometry) => {
                    mirror.insert(id, Volume { id, geometry, sites: BTreeMap::new() });
                }
                VolumeEdit::Site(id, region, ref edit) => {
                    let sites = &mut mirror.get_mut(&id).unwrap().sites;
                    sites.insert(region, edit.apply(sites.get(&region)).unwrap());
                }
            }
        }
        after = changes.version;
    }
    assert_eq!(mirror.len() as u32, world.catalog.next_id().0);
    assert!(mirror.values().all(|volume| Some(volume) == world.catalog.volume(volume.id)));

    world.catalog = Catalog::load(&world.state).unwrap();
    let changes = world.survey().changes(&VolumeChanges { after: after - 1, takes_edits: true });
    assert_eq!((changes.volumes.len(), changes.edits.len(), changes.version), (1, 0, after));
}

#[test]
fn a_copy_of_the_catalog_and_the_census_stays_as_it_was() {
    let mut world = World::started(&[8]);
    let (catalog, census, before) =
        (world.catalog.clone(), world.census.clone(), world.health(EAST));
    world.silence([1]);
    world.run(15);
    let copy = StorageView { catalog: &catalog, census: &census, ..world.survey() };
    assert!(copy.health(EAST, EAST, &Probe::default()) == before && world.health(EAST) != before);
}
