//! Lost writes leave two entries with one tail, and each keeps what is appended to it.

use tidewater_namespace::shard::Command;
use tidewater_protocol::write::{NewContents, NewFile, Onto, Op, Removed};
use tidewater_protocol::{DirId, Entry, Extent, Place, Tail, Time};

use crate::world::*;

fn appending(at: Place, text: &'static str) -> Op {
    let new = NewFile::new(file(1), NewContents::Inline { bytes: text.into(), crc: 0 });
    Op::Save { at, file: new, onto: Onto::Append(None) }
}

fn append(world: &mut World, dir: DirId, text: &'static str) -> Time {
    world.run(appending(at(dir, "f"), text)).unwrap()
}

fn tail(world: &World, dir: DirId) -> Tail {
    let found = world.read(&lookup(at(dir, "f"), LATEST)).unwrap().unwrap();
    let Entry::File(file) = found.entry else { unreachable!() };
    file.tail.unwrap()
}

/// Has a `?` for each byte that cannot be read.
fn text_of(world: &World, tail: Tail) -> String {
    let (home, state, mut text) = (world.shard(0), &world.shards[0].state, String::new());
    assert!(home.files().has_tail_key(state, tail).unwrap());
    while (text.len() as u64) < tail.len {
        let Some(page) = home.files().extents(state, tail, text.len() as u64).unwrap() else {
            text.push('?');
            continue;
        };
        for (end, extent) in page {
            let Extent::Inline { bytes, .. } = extent else { unreachable!() };
            text.push_str(str::from_utf8(&bytes).unwrap());
            assert_eq!(text.len() as u64, end);
        }
    }
    text
}

fn text(world: &World, dir: DirId) -> String {
    text_of(world, tail(world, dir))
}

fn back_up(replica: &Replica) -> Replica {
    Replica { state: replica.state.clone(), now: replica.now }
}

fn restore(world: &mut World, shard: usize, backup: Replica) {
    let now = world.shards[shard].now;
    world.shards[shard] = backup;
    world.jump_shards_term(shard);
    world.shards[shard].now = now;
}

/// A file with a tail, whose home is shard 0, is listed in `dir`.
fn with_a_tail_in(dir: DirId) -> World {
    let mut world = World::new();
    append(&mut world, A, "0");
    append(&mut world, A, "1");
    if dir != A {
        world.run(mv(at(A, "f"), at(dir, "f"))).unwrap();
    }
    world
}

/// Shard 1 has lost the move of `/b/f` to `/a/f`, after which that was appended to.
fn with_two_names() -> World {
    let mut world = with_a_tail_in(B);
    let backup = back_up(&world.shards[1]);
    append(&mut world, B, "x");
    world.run(mv(at(B, "f"), at(A, "f"))).unwrap();
    append(&mut world, A, "y");
    restore(&mut world, 1, backup);
    world.jump_term();
    world
}

#[test]
fn appends_by_two_names_are_kept_apart_though_their_lengths_are_alike() {
    let mut world = with_two_names();
    for (dir, text) in [(B, "a"), (B, "b"), (B, "c"), (A, "z"), (A, "!"), (B, "de")] {
        append(&mut world, dir, text);
    }
    assert_eq!([text(&world, A), text(&world, B)], ["01xyz!", "01abcde"]);
    assert_eq!(tail(&world, B).branch.start, 2, "one branch is enough");
}

#[test]
fn a_name_that_came_back_may_be_moved_or_undeleted_before_it_is_appended_to() {
    for is_undeleted in [false, true] {
        let mut world = with_two_names();
        let to = at(DirId::ROOT, "f");
        let leave = if is_undeleted {
            let until = world.run(Op::Remove { at: at(B, "f") }).unwrap();
            let from = Removed { dir: B, name: name("f"), until };
            Op::Restore { from, to, replace: false }
        } else {
            mv(at(B, "f"), to)
        };
        world.run(leave).unwrap();
        append(&mut world, DirId::ROOT, "a");
        assert_eq!([text(&world, A), text(&world, DirId::ROOT)], ["01xy", "01a"]);
    }
}

#[test]
fn a_name_never_reads_the_bytes_of_another_in_place_of_those_that_it_has_lost() {
    let mut world = with_a_tail_in(A);
    let backup = back_up(&world.shards[0]);
    world.run(mv(at(A, "f"), at(B, "f"))).unwrap();
    append(&mut world, B, "x");
    restore(&mut world, 0, backup);
    world.jump_term();
    append(&mut world, A, "a");
    append(&mut world, B, "y");
    assert_eq!([text(&world, A), text(&world, B)], ["01a", "01?y"]);
}

#[test]
fn a_move_that_is_settled_again_after_a_restore_brings_back_a_name_too() {
    let mut world = with_a_tail_in(A);
    let request = world.request(mv(at(A, "f"), at(B, "f")));
    world.begin(&request);
    world.advance();
    let (settles, backup) = (world.steps(), back_up(&world.shards[1]));
    assert_eq!(world.shard(1).intents(), 1);
    world.finish();
    world.run(mv(at(B, "f"), at(A, "f"))).unwrap();
    append(&mut world, A, "x");
    restore(&mut world, 1, backup);
    settles.iter().for_each(|steps| _ = world.deliver(steps));
    world.jump_term();
    append(&mut world, B, "a");
    assert_eq!([text(&world, A), text(&world, B)], ["01x", "01a"]);
}

#[test]
fn so_does_half_a_move_whose_decision_the_coordinator_has_lost() {
    let mut world = with_a_tail_in(A);
    let (request, backup) =
        (world.request(mv(at(A, "f"), at(B, "f"))), back_up(&world.coordinator));
    world.begin(&request);
    world.advance();
    let settle = world.steps().into_iter().find(|steps| steps.shard.0 == 1).unwrap();
    world.deliver(&settle);
    world.coordinator.state = backup.state;
    world.take_over_in(1 << 40);
    world.finish();
    append(&mut world, B, "x");
    append(&mut world, A, "a");
    assert_eq!([text(&world, A), text(&world, B)], ["01a", "01x"]);
}

#[test]
fn each_earlier_length_is_found_on_the_way_back_to_the_trunk() {
    let mut world = with_two_names();
    let mut versions = vec![(world.shards[0].now, "01".to_owned())];
    for part in ["a", "b", "c", "d"] {
        versions.push((append(&mut world, B, part), text(&world, B)));
        if part != "b" {
            world.jump_shards_term(1);
        }
    }
    let newest = append(&mut world, A, "z");
    let (home, state) = (world.shard(0), &world.shards[0].state);
    for (time, text) in &versions {
        let earlier =
            home.files().tail_at(state, tail(&world, B), *time).unwrap().unwrap().unwrap();
        assert_eq!(&text_of(&world, earlier), text);
        assert!(tail(&world, B).may_follow(earlier));
    }
    assert!(!tail(&world, A).may_follow(tail(&world, B)));
    let newest_at = |time| home.files().tail_of(state, file(1), time).unwrap();
    assert_eq!(newest_at(versions[4].0), Some(tail(&world, B)));
    assert_eq!(newest_at(newest), Some(tail(&world, A)));
}

#[test]
fn a_key_opens_no_more_of_the_trunk_than_its_branch_has() {
    let mut world = with_two_names();
    append(&mut world, B, "abc");
    let mut forged = tail(&world, B);
    forged.branch.start += 2;
    assert!(!world.shard(0).files().has_tail_key(&world.shards[0].state, forged).unwrap());
}

#[test]
fn all_branches_are_purged_with_their_tail() {
    let (mut world, mut tails) = (with_a_tail_in(B), Vec::new());
    for number in 0..1500 {
        if number % 400 == 399 {
            world.jump_shards_term(1);
        }
        append(&mut world, B, "a");
        tails.push(tail(&world, B));
    }
    world.run(mv(at(B, "f"), at(A, "f"))).unwrap();
    world.run(Op::Remove { at: at(A, "f") }).unwrap();
    (0..8).for_each(|_| _ = world.on_shard(0, Command::Prune(Time::MAX)));
    let (home, state) = (world.shard(0), &world.shards[0].state);
    assert!(tails.into_iter().all(|tail| !home.files().has_tail_key(state, tail).unwrap()));
}
