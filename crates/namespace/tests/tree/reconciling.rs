//! Writing lost records again, against everything that can happen during a pass.

use std::collections::BTreeMap;

use tidewater_namespace::shard::{Command, Output};
use tidewater_protocol::reconcile::{ListSuspects, ListedFile, Progress, Step, Suspects};
use tidewater_protocol::upkeep::Task;
use tidewater_protocol::write::{Op, Removed};
use tidewater_protocol::{FileId, ShardId, Time};

use crate::world::*;

/// Shard 1 lists file 1 as `/b/f`, and shard 0 has lost its record.
fn with_a_lost_record() -> World {
    let mut world = World::new();
    let (state, now) = (world.shards[0].state.clone(), world.shards[0].now);
    world.run(save(at(A, "f"), file(1))).unwrap();
    world.run(mv(at(A, "f"), at(B, "f"))).unwrap();
    world.shards[0] = Replica { state, now };
    world.jump_shards_term(0);
    world.jump_term();
    world.finish();
    world
}

fn step(world: &mut World, shard: usize, step: Step) -> Progress {
    let Output::Progress(progress) = world.on_shard(shard, Command::Reconcile(step)) else {
        unreachable!()
    };
    progress
}

fn begin(world: &mut World) -> [Time; 2] {
    let began = [0, 1].map(|shard| step(world, shard, Step::Begin).began.unwrap());
    world.shards.iter_mut().for_each(|it| it.now = began[0].max(began[1]));
    began
}

fn suspects(world: &World, shard: usize, began: [Time; 2]) -> Option<Vec<ListedFile>> {
    page(world, shard, began).map(|page| page.files)
}

fn page(world: &World, shard: usize, began: [Time; 2]) -> Option<Suspects> {
    let lost_after = world.shard(0).files().progress().lost_after.unwrap_or(Time::MAX);
    let (at, homes) = (began[0].max(began[1]), BTreeMap::from([(ShardId(0), lost_after)]));
    let (id, from) = (ShardId(shard as u16), Default::default());
    let call = ListSuspects { shard: id, began: began[shard], at, homes, from, seen: at };
    let Replica { state, now } = &world.shards[shard];
    world.shard(shard).suspects(state, *now, &call).unwrap()
}

fn has_record(world: &World, file: FileId) -> bool {
    world.shard(0).files().layout(&world.shards[0].state, file).unwrap().is_some()
}

fn fence(world: &mut World, file: FileId) -> bool {
    world.on_shard(0, Command::Upkeep(Task::Fence(vec![file]))) == Output::Fenced(vec![file])
}

#[test]
fn nothing_is_fenced_from_a_term_jump_to_the_end_of_a_pass_that_began_after_it() {
    let mut world = with_a_lost_record();
    let first = begin(&mut world);
    let lost_after = world.shard(0).files().progress().lost_after;
    world.jump_shards_term(0);
    assert_eq!(step(&mut world, 0, Step::End(first[0])), Progress { lost_after, began: None });
    assert_eq!(suspects(&world, 0, first), None);

    let second = begin(&mut world);
    step(&mut world, 0, Step::End(first[0]));
    assert!(!fence(&mut world, file(1)) && !fence(&mut world, file(2)));
    let files = suspects(&world, 1, second).unwrap();
    step(&mut world, 0, Step::Keep(second[0], files));
    step(&mut world, 0, Step::End(second[0]));
    assert!(has_record(&world, file(1)) && fence(&mut world, file(2)));
}

#[test]
fn a_file_that_leaves_for_a_shard_that_has_been_read_is_found_in_the_history() {
    for is_removed in [false, true] {
        let mut world = with_a_lost_record();
        let removal = is_removed.then(|| world.run(Op::Remove { at: at(B, "f") }).unwrap());
        let began = begin(&mut world);
        assert_eq!(suspects(&world, 0, began).unwrap(), []);
        let leave = removal.map_or(mv(at(B, "f"), at(A, "f")), |until| {
            let from = Removed { dir: B, name: name("f"), until };
            Op::Restore { from, to: at(A, "f"), replace: false }
        });
        world.run(leave).unwrap();
        world.on_shard(1, Command::Prune(Time::MAX));
        assert_eq!(suspects(&world, 1, began).unwrap().len(), 1);
    }
}

#[test]
fn a_purged_file_gets_no_record_again() {
    let mut world = World::new();
    world.jump_shards_term(0);
    world.run(save(at(A, "f"), file(1))).unwrap();
    let began = begin(&mut world);
    let keep = Step::Keep(began[0], suspects(&world, 0, began).unwrap());
    world.on_shard(0, Command::Upkeep(Task::Purge(vec![file(1)])));
    step(&mut world, 0, keep.clone());
    step(&mut world, 0, Step::End(began[0]));
    world.on_shard(0, Command::Prune(Time::ZERO));
    step(&mut world, 0, keep);
    assert!(!has_record(&world, file(1)));
}

#[test]
fn nor_does_one_that_only_the_history_of_a_move_remembers() {
    let mut world = with_a_lost_record();
    world.run(mv(at(B, "f"), at(A, "f"))).unwrap();
    world.run(mv(at(A, "f"), at(B, "f"))).unwrap();
    world.run(Op::Remove { at: at(B, "f") }).unwrap();
    world.on_shard(1, Command::Prune(Time::MAX));
    let began = begin(&mut world);
    assert!([0, 1].iter().all(|&shard| suspects(&world, shard, began).unwrap().is_empty()));
}

#[test]
fn a_settle_that_was_lost_counts_though_its_time_is_before_the_end_of_the_backup() {
    let mut world = World::new();
    let request = world.request(save(at(B, "f"), file(1)));
    world.begin(&request);
    world.steps();
    world.gather_votes();
    world.shards[0].now = world.shards[0].now + std::time::Duration::from_secs(60);
    let (state, now) = (world.shards[0].state.clone(), world.shards[0].now);
    world.finish();
    world.shards[0] = Replica { state, now };
    world.jump_shards_term(0);
    world.jump_term();
    world.finish();
    assert!(!has_record(&world, file(1)));
    let began = begin(&mut world);
    assert_eq!(suspects(&world, 1, began).unwrap().len(), 1);
}

/// Shard 1 lists file 1 as `/b/f`, and shard 0 has lost the move, so it lists `/a/f`.
fn with_two_names() -> World {
    let mut world = World::new();
    world.run(save(at(A, "f"), file(1))).unwrap();
    let (state, now) = (world.shards[0].state.clone(), world.shards[0].now);
    world.run(mv(at(A, "f"), at(B, "f"))).unwrap();
    world.shards[0] = Replica { state, now };
    world.jump_shards_term(0);
    world.jump_term();
    world.finish();
    world
}

/// Tells shard 0 of the owners on `shard`.
fn count(world: &mut World, shard: usize, began: [Time; 2]) {
    let owners = page(world, shard, began).unwrap().owners;
    step(world, 0, Step::Count(began[0], owners));
}

fn end_and_prune(world: &mut World, began: [Time; 2]) {
    for shard in [1, 0] {
        step(world, shard, Step::End(began[shard]));
        prune_and_relay(world, shard);
    }
}

fn prune_and_relay(world: &mut World, shard: usize) {
    world.on_shard(shard, Command::Prune(Time::MAX));
    let files = world.shard(shard).files().unrelayed(&world.shards[shard].state).unwrap();
    world.on_shard(0, Command::Upkeep(Task::Purge(files.clone())));
    world.on_shard(shard, Command::Relayed(files));
}

#[test]
fn a_file_with_two_names_outlives_one_that_expires_before_the_pass() {
    for (shard, dir) in [(0, A), (1, B)] {
        let mut world = with_two_names();
        world.run(Op::Remove { at: at(dir, "f") }).unwrap();
        prune_and_relay(&mut world, shard);
        let began = begin(&mut world);
        (0..2).for_each(|shard| count(&mut world, shard, began));
        end_and_prune(&mut world, began);
        assert!(has_record(&world, file(1)));
    }
}

#[test]
fn a_shard_whose_term_has_jumped_sends_no_purge_to_a_home_that_knows_of_no_loss() {
    let mut world = World::new();
    world.run(save(at(B, "f"), file(1))).unwrap();
    let (state, now) = (world.shards[1].state.clone(), world.shards[1].now);
    world.run(mv(at(B, "f"), at(A, "f"))).unwrap();
    world.shards[1] = Replica { state, now };
    world.jump_shards_term(1);
    world.jump_term();
    world.finish();
    world.run(Op::Remove { at: at(B, "f") }).unwrap();
    prune_and_relay(&mut world, 1);
    let began = begin(&mut world);
    (0..2).for_each(|shard| count(&mut world, shard, began));
    end_and_prune(&mut world, began);
    assert!(has_record(&world, file(1)));
}

#[test]
fn one_owner_is_not_taken_for_two_though_it_moves_and_is_seen_again() {
    let mut world = World::new();
    world.jump_shards_term(0);
    world.run(save(at(A, "f"), file(1))).unwrap();
    let mut began = [Time::ZERO; 2];
    for (from, to) in [(A, B), (B, A)] {
        began = begin(&mut world);
        (0..2).for_each(|shard| count(&mut world, shard, began));
        world.run(mv(at(from, "f"), at(to, "f"))).unwrap();
        (0..2).for_each(|shard| count(&mut world, shard, began));
    }
    world.run(Op::Remove { at: at(A, "f") }).unwrap();
    end_and_prune(&mut world, began);
    assert!(!has_record(&world, file(1)));
    world.on_shard(0, Command::Prune(Time::MAX));
    let Replica { state, now } = &world.shards[0];
    assert!(!world.shard(0).needs_pruning(state, *now, Time::MAX).unwrap());
}

#[test]
fn a_file_with_two_names_outlives_the_pin_of_one_that_had_expired() {
    let mut world = World::new();
    world.run(save(at(A, "f"), file(1))).unwrap();
    world.run(mv(at(A, "f"), at(B, "f"))).unwrap();
    let (state, now) = (world.shards[1].state.clone(), world.shards[1].now);
    world.run(mv(at(B, "f"), at(A, "f"))).unwrap();
    let removed = world.run(Op::Remove { at: at(A, "f") }).unwrap();
    world.on_shard(0, Command::Upkeep(Task::Pin(vec![file(1)], std::time::Duration::MAX)));
    world.on_shard(0, Command::Prune(removed));
    world.shards[1] = Replica { state, now };
    world.jump_shards_term(1);
    world.jump_term();
    world.finish();
    let began = begin(&mut world);
    (0..2).for_each(|shard| count(&mut world, shard, began));
    end_and_prune(&mut world, began);
    assert!(has_record(&world, file(1)));
    world.shards[0].now = world.shards[0].now + std::time::Duration::from_secs(60);
    prune_and_relay(&mut world, 0);
    assert!(has_record(&world, file(1)), "the listed file was purged");
}

#[test]
fn a_file_with_two_names_outlives_a_purge_that_was_yet_to_be_relayed() {
    let mut world = World::new();
    world.run(save(at(A, "f"), file(1))).unwrap();
    let (state, now) = (world.shards[0].state.clone(), world.shards[0].now);
    world.run(mv(at(A, "f"), at(B, "f"))).unwrap();
    let removed = world.run(Op::Remove { at: at(B, "f") }).unwrap();
    world.on_shard(1, Command::Prune(removed));
    world.shards[0] = Replica { state, now };
    world.jump_shards_term(0);
    world.jump_term();
    world.finish();
    let began = begin(&mut world);
    (0..2).for_each(|shard| count(&mut world, shard, began));
    assert!(has_record(&world, file(1)));
    end_and_prune(&mut world, began);
    assert!(has_record(&world, file(1)), "the listed file was purged");
}

#[test]
fn nor_does_it_matter_when_during_the_pass_that_purge_is_relayed() {
    for order in [[0, 1], [1, 0]] {
        for is_relayed in [false, true] {
            let mut world = with_two_names();
            let removed = world.run(Op::Remove { at: at(B, "f") }).unwrap();
            world.on_shard(1, Command::Prune(removed));
            let began = begin(&mut world);
            count(&mut world, order[0], began);
            if is_relayed {
                world.on_shard(0, Command::Upkeep(Task::Purge(vec![file(1)])));
                world.on_shard(1, Command::Relayed(vec![file(1)]));
            }
            count(&mut world, order[1], began);
            end_and_prune(&mut world, began);
            assert!(has_record(&world, file(1)), "{order:?}, {is_relayed}");
        }
    }
}

#[test]
fn a_purge_that_a_pass_sees_at_both_ends_is_no_second_owner() {
    let mut world = World::new();
    world.run(save(at(B, "f"), file(1))).unwrap();
    let removed = world.run(Op::Remove { at: at(B, "f") }).unwrap();
    world.on_shard(1, Command::Prune(removed));
    world.jump_shards_term(0);
    let began = begin(&mut world);
    world.on_shard(0, Command::Upkeep(Task::Purge(vec![file(1)])));
    [0, 1, 1].into_iter().for_each(|shard| count(&mut world, shard, began));
    end_and_prune(&mut world, began);
    assert!(!has_record(&world, file(1)));
}
