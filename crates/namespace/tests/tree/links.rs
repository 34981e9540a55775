//! Hard links whose names are on two shards.

use std::time::Duration;

use tidewater_namespace::{level, shard};
use tidewater_protocol::format::Level;
use tidewater_protocol::link::{LinkId, LinkSource};
use tidewater_protocol::txn::{Effect, Fact};
use tidewater_protocol::write::{Change, Mutate, NewContents, NewFile, Onto, Op};
use tidewater_protocol::{DirId, Entry, File, Place, Time, codec};

use crate::world::*;

fn file_at(world: &World, place: Place) -> File {
    let found = world.read(&lookup(place, LATEST)).unwrap().unwrap();
    let Entry::File(file) = found.entry else { panic!("{found:?}") };
    file
}

fn empty(number: u64, at: Place, link_of: Option<Box<LinkSource>>) -> Op {
    let file = NewFile { link_of, ..NewFile::new(file(number), NewContents::EMPTY) };
    Op::Save { at, file, onto: Onto::Nothing }
}

fn link(world: &World, from: Place, to: Place) -> Op {
    let version = file_at(world, from.clone()).version();
    empty(world.coordinator.now.0, to, Some(Box::new(LinkSource { at: from, version })))
}

fn chmod(at: Place) -> Op {
    Op::ChangeFile {
        at,
        stream_end: None,
        change: Change { mode: Some(0o600), ..Change::default() },
    }
}

fn begin(world: &mut World, op: Op) {
    let request = Mutate { to_coordinator: true, ..world.request(op) };
    world.begin(&request);
}

fn count(world: &World, id: Option<LinkId>) -> u32 {
    id.map_or(1, |id| {
        world
            .shard(0)
            .count_links(&world.shards[0].state, id, Time::MAX)
            .unwrap()
            .flatten()
            .unwrap()
            .0
    })
}

/// The link of `/a/old` to `/b/new` is decided.
fn linking() -> World {
    let mut world = World::new();
    world.run(empty(0, at(A, "old"), None)).unwrap();
    let op = link(&world, at(A, "old"), at(B, "new"));
    begin(&mut world, op);
    world.advance();
    world
}

#[test]
fn a_use_of_a_new_name_waits_for_the_settle_that_begins_its_list() {
    for (kind, names, mode) in [(0, 2, 0o600), (1, 1, 0o644), (2, 2, 0o644), (3, 3, 0o644)] {
        let mut world = linking();
        world.steps();
        let late = world.leader.under_way.remove(0);
        assert!(late.settles[0].effects.iter().any(|it| matches!(it, Effect::Links(..))));
        world.gather_votes();
        let op = match kind {
            0 => chmod(at(B, "new")),
            1 => Op::Remove { at: at(B, "new") },
            2 => mv(at(B, "new"), at(B, "other")),
            _ => link(&world, at(B, "new"), at(B, "other")),
        };
        begin(&mut world, op);
        (0..8).for_each(|_| world.advance());
        world.leader.under_way.push(late);
        world.finish();

        let old = file_at(&world, at(A, "old"));
        assert_eq!((count(&world, old.link), old.access.mode), (names, mode), "{kind}");
        for name in world.ls(B).split_whitespace() {
            assert_eq!(file_at(&world, at(B, name)).link, old.link, "{kind}");
        }
    }
}

#[test]
fn a_change_of_attributes_mends_a_list_that_missed_a_removal() {
    let mut world = linking();
    world.finish();
    begin(&mut world, Op::Remove { at: at(B, "new") });
    world.advance();
    world.steps();
    for steps in std::mem::take(&mut world.leader.under_way) {
        let mut votes = world.deliver(&steps);
        votes.iter_mut().for_each(|vote| vote.facts.retain(|it| !matches!(it, Fact::Links(..))));
        world.leader.driver().handle_votes(steps, votes);
    }
    world.finish();
    assert_eq!((count(&world, file_at(&world, at(A, "old")).link), world.ls(B)), (2, "".into()));
    begin(&mut world, chmod(at(A, "old")));
    world.finish();
    assert_eq!(file_at(&world, at(A, "old")).link, None);
}

#[test]
fn the_votes_of_a_batch_are_bounded_however_short_its_prepares_are() {
    const FILES: u64 = 80;
    const NAMES: u32 = 100;
    let mut world = World::new();
    let first = |file: u64| at(A, &file.to_string());
    for file in 0..FILES {
        world.run(empty(file, first(file), None)).unwrap();
        for name in 1..NAMES {
            world.run(link(&world, first(file), at(A, &format!("{file}.{name:0250}")))).unwrap();
        }
    }
    (0..FILES).for_each(|file| begin(&mut world, mv(first(file), at(B, &file.to_string()))));
    world.advance();
    let batch = world.steps().remove(0);
    assert_eq!(batch.prepares.len() as u64, FILES);
    assert!(codec::size(&world.deliver(&batch)) < 1200 << 10);
    world.finish();
    for file in 0..FILES {
        assert_eq!(count(&world, file_at(&world, at(B, &file.to_string())).link), NAMES);
    }
}

/// A world at the newest level, in which `/a/f` is also `/c/g`. Both directories are on shard 0.
fn linked_on_one_shard() -> (World, DirId) {
    let (mut world, other) = (World::new(), DirId(12));
    world.shards.iter_mut().for_each(|it| level::raise(&mut it.state, Level::NEWEST));
    level::raise(&mut world.coordinator.state, Level::NEWEST);
    world.make_dir(DirId::ROOT, "c", other);
    world.run(empty(0, at(A, "f"), None)).unwrap();
    world.run(link(&world, at(A, "f"), at(other, "g"))).unwrap();
    (world, other)
}

#[test]
fn a_chmod_comes_after_an_answered_move_beside_another_name_of_its_file() {
    let (mut world, other) = linked_on_one_shard();
    world.run(save(at(other, "x"), file(1))).unwrap();
    world.coordinator.now = world.shards[0].now + Duration::from_secs(1);
    begin(&mut world, mv(at(other, "x"), at(B, "x")));
    world.advance();
    let moved = world.leader.driver().poll_answer().unwrap().1.unwrap().time;
    assert!(world.run(chmod(at(A, "f"))).unwrap() > moved);
    world.finish();
    assert_eq!(file_at(&world, at(other, "g")).access.mode, 0o600);
}

#[test]
fn a_count_of_the_past_is_right_until_it_is_pruned_and_then_unknown() {
    let (mut world, other) = linked_on_one_shard();
    let (id, two) = (file_at(&world, at(A, "f")).link.unwrap(), world.shards[0].now);
    let three = world.run(link(&world, at(A, "f"), at(A, "h"))).unwrap();
    world.run(Op::Remove { at: at(A, "h") }).unwrap();
    let one = world.run(Op::Remove { at: at(other, "g") }).unwrap();
    let counts = |world: &World| {
        let count = |at| world.shard(0).count_links(&world.shards[0].state, id, at).unwrap();
        [two, three, one].map(|at| count(at).map(|it| it.map_or(1, |(names, _)| names)))
    };
    assert_eq!(counts(&world), [Some(2), Some(3), Some(1)]);
    world.on_shard(0, shard::Command::Prune(three));
    assert_eq!(counts(&world), [None, Some(3), Some(1)]);
    world.on_shard(0, shard::Command::Prune(one));
    assert_eq!(counts(&world), [None, None, Some(1)]);
    assert!(!world.shard(0).has_history(&world.shards[0].state).unwrap());
}

/// What a shard says of a time at which a file had two names, if those have changed at the first level.
fn past_counts_of_the_first_level(change: impl Fn(&World) -> Op) -> [Option<u32>; 3] {
    let mut world = World::new();
    world.run(empty(0, at(A, "f"), None)).unwrap();
    let mark = world.run(link(&world, at(A, "f"), at(A, "g"))).unwrap();
    let id = file_at(&world, at(A, "f")).link.unwrap();
    let count = |world: &World, at| {
        let known = world.shard(0).count_links(&world.shards[0].state, id, at).unwrap();
        known.map(|it| it.map_or(1, |(names, _)| names))
    };
    assert_eq!(count(&world, mark), Some(2));
    let changed = world.run(change(&world)).unwrap();
    let before_the_rise = count(&world, mark);
    level::raise(&mut world.shards[0].state, Level::NEWEST);
    world.shard(0).begin_counting_links(&mut world.shards[0].state, changed).unwrap();
    [before_the_rise, count(&world, mark), count(&world, changed)]
}

#[test]
fn a_count_that_ended_at_the_first_level_is_unknown() {
    let counts = past_counts_of_the_first_level(|world| link(world, at(A, "f"), at(A, "h")));
    assert_eq!(counts, [None, None, Some(3)]);
}

#[test]
fn nor_is_it_1_once_the_other_name_has_gone() {
    let counts = past_counts_of_the_first_level(|_| Op::Remove { at: at(A, "g") });
    assert_eq!(counts, [None, None, Some(1)]);
}
