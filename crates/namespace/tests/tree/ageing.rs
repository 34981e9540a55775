//! A tree that stays the same size keeps as many rows, however long it is worked on.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_kv::State;
use tidewater_namespace::shard::Command;
use tidewater_namespace::{coordinator, level};
use tidewater_protocol::codec::Since;
use tidewater_protocol::format::Level;
use tidewater_protocol::upkeep::{Finished, Task};
use tidewater_protocol::write::{Made, Op};
use tidewater_protocol::{DirId, FileId, FsError, RegionId, ShardId, Time};

use crate::world::{A, B, World, at, mv, save};

const DAY: Duration = Duration::from_hours(24);

fn at_level_2() -> World {
    let mut world = World::new();
    for replica in world.shards.iter_mut().chain([&mut world.coordinator]) {
        level::raise(&mut replica.state, Level(2));
    }
    world
}

/// Lets time pass, and does what leaders and storage nodes would.
fn age(world: &mut World, by: Duration, abandon_after: Duration) {
    let now = world.shards[0].now.max(world.shards[1].now).max(world.coordinator.now) + by;
    world.shards.iter_mut().chain([&mut world.coordinator]).for_each(|it| it.now = now);
    for id in [1, 0] {
        world.on_shard(id, Command::Prune(now));
        let (shard, state) = (world.shard(id), &world.shards[id].state);
        let held = shard.held(state, None).unwrap().into_iter().map(|it| it.version).collect();
        let unrelayed = shard.files().unrelayed(state).unwrap();
        let fences = shard.files().droppable_fences(state, now, abandon_after).unwrap();
        world.on_shard(id, Command::Release(held));
        world.on_shard(0, Command::Upkeep(Task::Purge(unrelayed.clone())));
        world.on_shard(id, Command::Relayed(unrelayed));
        fences.map(|it| world.on_shard(id, Command::DropFences(Since::in_base(it))));
    }
    for region in [RegionId(0), RegionId(1)] {
        let shard = world.shard(0);
        let chores = shard.files().chores(&world.shards[0].state, region, 0).map(Result::unwrap);
        let chores = chores.map(|it| (it.number, it.file)).collect();
        world.on_shard(
            0,
            Command::Upkeep(Task::Done(region, Finished { chores, ..Finished::default() })),
        );
    }
    (0..3).for_each(|_| _ = world.on_coordinator(coordinator::Command::Prune));
}

/// The coordinator is offered the same few ids again and again.
fn make_and_remove(world: &mut World, random: u64) -> DirId {
    let request = world.request(Op::MakeDir { at: at(A, "job"), mode: 0o755 });
    world.begin_with(&request, DirId(random));
    world.finish();
    let Ok(Some(Made::Directory(id))) = world.send(&request).unwrap().value else { panic!() };
    world.run(Op::RemoveDir { at: at(A, "job"), emptied_after: None }).unwrap();
    id
}

/// By group and table.
fn rows(world: &World) -> BTreeMap<(usize, char), usize> {
    let mut counts = BTreeMap::new();
    for (group, replica) in world.shards.iter().chain([&world.coordinator]).enumerate() {
        for row in replica.state.scan(&[], &[0xff]) {
            *counts.entry((group, row.unwrap().0[0].into())).or_default() += 1;
        }
    }
    counts
}

#[test]
fn no_table_grows_in_90_days_and_no_id_is_used_again() {
    let (mut world, mut dirs, mut files) = (at_level_2(), BTreeSet::new(), Vec::new());
    let mut settled = BTreeMap::new();
    for day in 0..90 {
        for number in 0..3 {
            assert!(dirs.insert(make_and_remove(&mut world, 100 + number)));
            files.push(FileId::new(ShardId(0), world.shards[0].now, number));
            world.run(save(at(A, "f"), files[files.len() - 1])).unwrap();
            world.run(mv(at(A, "f"), at(B, "f"))).unwrap();
            world.run(Op::Remove { at: at(B, "f") }).unwrap();
            age(&mut world, DAY / 3, DAY);
        }
        match day {
            5 => settled = rows(&world),
            6.. => assert_eq!(rows(&world), settled, "on day {day}"),
            _ => {}
        }
    }
    assert!(settled[&(0, 'f')] > 0, "no file was purged young");
    for file in files {
        assert_eq!(world.run(save(at(A, "late"), file)), Err(FsError::Fenced));
    }
}

#[test]
fn the_floor_of_fences_passes_no_file_that_is_younger_than_abandon_after() {
    for abandon_after in [Duration::from_secs(1), DAY * 40] {
        let (mut world, file) =
            (at_level_2(), |number| FileId::new(ShardId(0), Time::ZERO, number));
        world.on_shard(0, Command::Upkeep(Task::Fence(vec![file(9)])));
        age(&mut world, abandon_after.max(DAY), abandon_after);
        world.run(save(at(A, "open"), file(1))).unwrap();
        age(&mut world, abandon_after.max(DAY) / 3, abandon_after);
        assert!(!rows(&world).contains_key(&(0, 'f')));
        assert_eq!(world.run(save(at(A, "late"), file(9))), Err(FsError::Fenced));
    }
}

#[test]
fn a_tree_that_may_have_lost_directories_draws_all_bits_of_an_id_for_two_days() {
    let mut world = at_level_2();
    age(&mut world, DAY * 10, DAY);
    assert_eq!(make_and_remove(&mut world, 7 << 48), DirId(10 << 48));
    world.jump_term();
    assert_eq!(make_and_remove(&mut world, 7 << 48), DirId(17 << 48));
    age(&mut world, DAY * 2, DAY);
    assert_eq!(make_and_remove(&mut world, 7 << 48), DirId(12 << 48));
    world.jump_term();
    assert!((0xd0..=0xff).all(|top| !make_and_remove(&mut world, top << 56).is_reserved()));
}
