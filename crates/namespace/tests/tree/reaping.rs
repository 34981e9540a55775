//! The decisions that let blocks be erased, against everything that wants to keep them.

use std::time::Duration;

use tidewater_namespace::shard::{Command, Output};
use tidewater_protocol::upkeep::{ChoreKind, Finished, Task};
use tidewater_protocol::write::{Op, Removed};
use tidewater_protocol::{DirId, FileId, FsError, RegionId, Time};

use crate::world::*;

const WEST: RegionId = RegionId(1);

fn chores(world: &World, region: RegionId) -> Vec<(ChoreKind, FileId)> {
    let shard = world.shard(0);
    let chores = shard.files().chores(&world.shards[0].state, region, 0);
    chores.map(|chore| chore.map(|it| (it.kind, it.file)).unwrap()).collect()
}

fn is_kept(world: &World, file: FileId) -> bool {
    world.shard(0).files().layout(&world.shards[0].state, file).unwrap().is_some()
}

fn held(world: &World) -> Vec<Removed> {
    let held = world.shard(0).held(&world.shards[0].state, None).unwrap();
    held.into_iter().map(|it| it.version).collect()
}

fn fence(world: &mut World, shard: usize, file: FileId) -> bool {
    world.on_shard(shard, Command::Upkeep(Task::Fence(vec![file]))) == Output::Fenced(vec![file])
}

/// Saves and removes a file in `dir`, and returns the operation that restores it to `/a/back`.
fn remove_one(world: &mut World, dir: DirId) -> Op {
    world.run(save(at(dir, "f"), file(1))).unwrap();
    let until = world.run(Op::Remove { at: at(dir, "f") }).unwrap();
    Op::Restore { from: Removed { dir, name: name("f"), until }, to: at(A, "back"), replace: false }
}

#[test]
fn a_file_is_either_saved_or_fenced() {
    let mut world = World::new();
    world.run(save(at(A, "f"), file(1))).unwrap();
    assert!(!fence(&mut world, 0, file(1)));
    assert!(!fence(&mut world, 1, file(1)), "only its home can tell");
    assert!(fence(&mut world, 0, file(2)));
    assert_eq!(world.run(save(at(A, "g"), file(2))), Err(FsError::Fenced));
    assert_eq!(world.run(save(at(B, "g"), file(2))), Err(FsError::Fenced));
}

#[test]
fn when_the_clocks_jump_a_year_a_fenced_file_stays_fenced_and_an_open_one_is_saved() {
    let mut world = World::new();
    assert!(fence(&mut world, 0, file(1)));
    world.shards[0].now = Time::ZERO + Duration::from_secs(365 * 24 * 60 * 60);
    world.on_shard(0, Command::Prune(Time::MAX));

    assert_eq!(world.run(save(at(A, "f"), file(1))), Err(FsError::Fenced));
    world.run(save(at(A, "f"), file(2))).unwrap();
}

#[test]
fn a_save_into_another_shard_cannot_be_fenced_once_it_is_prepared() {
    let mut world = World::new();
    let request = world.request(save(at(B, "f"), file(1)));
    world.begin(&request);
    world.advance();
    assert!(!fence(&mut world, 0, file(1)));
    world.finish();
    assert!(is_kept(&world, file(1)) && world.ls(B) == "f");
}

fn done(chores: Vec<(u64, FileId)>, suspected: Time) -> Command {
    Command::Upkeep(Task::Done(WEST, Finished { chores, suspected, ..Finished::default() }))
}

#[test]
fn a_report_counts_only_under_the_latest_suspicion_of_its_region() {
    let mut world = World::new();
    world.run(save(at(A, "f"), file(1))).unwrap();
    for (region, time) in [(WEST, 2), (WEST, 1), (RegionId::FIRST, 3), (RegionId(200), 3)] {
        world.on_shard(0, Command::Upkeep(Task::Suspect(region, Time(time))));
    }
    for (suspected, backlog_bytes) in [(0, 5000), (1, 5000), (3, 5000), (2, 0)] {
        world.on_shard(0, done(vec![(0, file(1))], Time(suspected)));
        assert_eq!(world.shard(0).files().backlog_bytes(), [0, backlog_bytes]);
    }
}

#[test]
fn a_move_leaves_nothing_to_purge_and_a_replace_does() {
    let mut world = World::new();
    world.run(save(at(A, "f"), file(1))).unwrap();
    world.run(save(at(A, "g"), file(2))).unwrap();
    world.run(mv(at(A, "f"), at(A, "g"))).unwrap();
    assert_eq!(world.shard(0).files().backlog_bytes(), [0, 10_000]);
    world.on_shard(0, Command::Prune(Time::MAX));
    assert!(is_kept(&world, file(2)), "it is held");
    world.on_shard(0, Command::Release(held(&world)));

    assert_eq!([is_kept(&world, file(1)), is_kept(&world, file(2))], [true, false]);
    assert_eq!(chores(&world, RegionId::FIRST), [(ChoreKind::Erase, file(2))]);
    assert_eq!(chores(&world, WEST), [(ChoreKind::Copy, file(1)), (ChoreKind::Erase, file(2))]);
    world.on_shard(0, done(vec![(0, file(2))], Time::ZERO));
    assert_eq!(world.shard(0).files().backlog_bytes(), [0, 5000], "that is another file's number");
    world.on_shard(0, done(vec![(0, file(1)), (0, file(1)), (1, file(2))], Time::ZERO));
    assert_eq!(world.shard(0).files().backlog_bytes(), [0, 0]);
}

#[test]
fn a_restore_that_overtakes_a_release_keeps_the_versions_that_wait_for_it() {
    for is_finished in [false, true] {
        let mut world = World::new();
        (1..=3).for_each(|number| _ = world.run(save(at(A, "f"), file(number))).unwrap());
        world.on_shard(0, Command::Prune(Time::MAX));
        let chain = held(&world);
        let restore = Op::Restore { from: chain[0].clone(), to: at(B, "back"), replace: false };
        let request = world.request(restore);
        world.begin(&request);
        if is_finished {
            world.finish()
        } else {
            world.advance()
        }
        world.on_shard(0, Command::Release(chain.clone()));
        world.finish();

        assert!((1..=3).all(|number| is_kept(&world, file(number))) && world.ls(B) == "back");
        assert!(held(&world).contains(&chain[1]));
    }
}

#[test]
fn the_queue_of_a_region_that_is_away_shrinks_to_one_copy_for_each_file() {
    let mut world = World::new();
    world.run(save(at(A, "kept"), file(0))).unwrap();
    for number in 1..600 {
        world.run(save(at(A, "f"), file(number))).unwrap();
        world.run(Op::Remove { at: at(A, "f") }).unwrap();
    }
    world.on_shard(0, Command::Prune(Time::MAX));
    let overdue = world.shards[0].now;
    world.run(save(at(A, "f"), file(600))).unwrap();
    world.run(Op::Remove { at: at(A, "f") }).unwrap();
    world.on_shard(0, Command::Prune(Time::MAX));
    assert_eq!(world.shard(0).files().erasures_dropped(WEST), Time::ZERO);

    while world.shard(0).files().any_chore_due(&world.shards[0].state, overdue).unwrap() {
        world.on_shard(0, Command::ExpireChores(overdue));
    }
    assert_eq!(chores(&world, WEST), [(ChoreKind::Copy, file(0)), (ChoreKind::Erase, file(600))]);
    assert!(world.shard(0).files().erasures_dropped(WEST) > overdue);

    world.on_shard(0, Command::RetireRegion(WEST));
    world.run(save(at(A, "f"), file(601))).unwrap();
    world.on_shard(0, done(vec![(0, file(0))], Time::ZERO));
    world.on_shard(0, Command::ExpireChores(Time::ZERO));
    assert_eq!(chores(&world, WEST), []);
    assert_eq!(world.shard(0).files().backlog_bytes(), [0, 0]);
}

#[test]
fn a_removed_file_is_either_restored_or_purged() {
    let mut world = World::new();
    let restore = remove_one(&mut world, A);
    world.run(restore.clone()).unwrap();
    world.on_shard(0, Command::Prune(Time::MAX));
    assert!(is_kept(&world, file(1)));

    let mut world = World::new();
    let restore = remove_one(&mut world, A);
    world.on_shard(0, Command::Prune(Time::MAX));
    assert_eq!(world.run(restore), Err(FsError::NotFound));
    assert!(!is_kept(&world, file(1)));
}

#[test]
fn a_prepared_restore_holds_back_the_purge() {
    let mut world = World::new();
    let restore = remove_one(&mut world, B);
    let request = world.request(restore);
    world.begin(&request);
    world.advance();
    world.on_shard(1, Command::Prune(Time::MAX));
    world.finish();
    world.on_shard(1, Command::Prune(Time::MAX));
    assert_eq!(world.shard(1).files().unrelayed(&world.shards[1].state).unwrap(), []);
    assert_eq!(world.ls(A), "back");
}

#[test]
fn a_purge_away_from_home_is_kept_until_it_has_been_relayed() {
    let mut world = World::new();
    remove_one(&mut world, B);
    world.on_shard(1, Command::Prune(Time::MAX));
    let unrelayed =
        |world: &World| world.shard(1).files().unrelayed(&world.shards[1].state).unwrap();
    assert_eq!(unrelayed(&world), [file(1)]);
    world.on_shard(0, Command::Upkeep(Task::Purge(vec![file(1)])));
    world.on_shard(1, Command::Relayed(vec![file(1)]));
    assert!(unrelayed(&world).is_empty() && !is_kept(&world, file(1)));
}

#[test]
fn a_shard_that_keeps_running_has_the_same_chores_as_its_store_and_reads_the_newest_from_memory() {
    let mut world = World::new();
    let mut running = world.shard(0);
    let chore = |number: u64| vec![(number, file(number))];
    for number in 0..400 {
        let request = world.request(save(at(A, &number.to_string()), file(number)));
        let and_then = match number {
            50 | 60 => Command::Upkeep(Task::Lost(WEST, chore(number - 2))),
            70 => Command::Upkeep(Task::Found(vec![file(48)])),
            100 => Command::ExpireChores(Time::MAX),
            399 => Command::Upkeep(Task::Purge(vec![file(1), file(397)])),
            _ => done(chore(number / 7 * 5), Time::ZERO),
        };
        for command in [Command::write(request.split().0), and_then] {
            let replica = &mut world.shards[0];
            replica.now = replica.now.next();
            running
                .apply(&mut replica.state, &mut replica.now, Default::default(), command)
                .unwrap();
        }
        let (loaded, state) = (world.shard(0), &world.shards[0].state);
        for (region, from) in [(WEST, number / 2), (WEST, 0), (RegionId::FIRST, 0)] {
            let [kept, stored] = [&running, &loaded].map(|it| {
                Vec::from_iter(it.files().chores(state, region, from).map(Result::unwrap))
            });
            assert_eq!(kept, stored, "after {number}, from {from}");
        }
    }
    let no_store = tidewater_kv::MemoryState::default();
    assert_eq!(running.files().chores(&no_store, WEST, 390).count(), 11);
}
