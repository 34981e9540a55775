//! One replica set has come back from a backup, so the shards and the coordinator disagree.

use tidewater_protocol::write::{Change, Op};
use tidewater_protocol::{DirId, No, Resolved};

use crate::world::*;

#[test]
fn a_directory_that_its_shard_has_lost_takes_nothing_and_can_be_moved_and_removed() {
    let mut world = World::new();
    world.run(save(at(A, "f"), file(1))).unwrap();
    world.shards[1].state = Default::default();
    let change = Change { mode: Some(0o700), ..Change::default() };
    for op in [
        Op::MakeDir { at: at(B, "d"), mode: 0o755 },
        Op::ChangeDir { dir: Resolved::handle(B), change },
        mv(at(A, "f"), at(B, "f")),
    ] {
        assert_eq!(world.run(op).err(), Some(No::NotFound));
    }
    world.run(mv(at(DirId::ROOT, "b"), at(A, "b"))).unwrap();
    world.run(Op::RemoveDir { at: at(A, "b"), emptied_after: Default::default() }).unwrap();
    assert_eq!(world.ls(A), "f");
}

#[test]
fn a_name_that_a_shard_has_got_back_does_not_remove_a_directory_that_has_moved_on() {
    let mut world = World::new();
    let backup = world.shards[0].state.clone();
    world.run(mv(at(DirId::ROOT, "b"), at(DirId::ROOT, "c"))).unwrap();
    world.run(save(at(B, "f"), file(1))).unwrap();
    world.shards[0].state = backup;
    assert_eq!(
        world
            .run(Op::RemoveDir { at: at(DirId::ROOT, "b"), emptied_after: Default::default() })
            .err(),
        Some(No::NotEmpty)
    );
    assert_eq!(world.ls(B), "f");
}

#[test]
fn a_coordinator_that_has_lost_its_log_begins_a_later_reign_than_the_shards_have_seen() {
    let mut world = World::new();
    world.take_over();
    world.finish();
    world.roll_back_coordinator();
    world.take_over_in(1 << 40);
    world.make_dir(DirId::ROOT, "c", DirId(13));
    assert_eq!(world.ls(DirId::ROOT), "a b c");
    world.run(save(at(A, "f"), file(1))).unwrap();
    assert_eq!(world.run(rmdir(DirId::ROOT, "a")).err(), Some(No::NotEmpty));
}

fn rmdir(parent: DirId, name: &str) -> Op {
    Op::RemoveDir { at: at(parent, name), emptied_after: Default::default() }
}

const C: DirId = DirId(13);
const D: DirId = DirId(14);

/// Has /a/c/d and /b, all of which the coordinator has lost.
fn with_lost_directories() -> World {
    let mut world = World::new();
    world.make_dir(A, "c", C);
    world.make_dir(C, "d", D);
    world.roll_back_coordinator();
    world.take_over_in(1 << 40);
    world
}

#[test]
fn directories_that_the_coordinator_has_lost_can_be_removed_once_they_are_empty() {
    let mut world = with_lost_directories();
    world.run(save(at(D, "f"), file(1))).unwrap();
    assert_eq!(world.run(rmdir(C, "d")).err(), Some(No::NotEmpty));
    world.run(mv(at(D, "f"), at(B, "f"))).unwrap();
    for (parent, name) in [(C, "d"), (A, "c"), (DirId::ROOT, "a")] {
        world.run(rmdir(parent, name)).unwrap();
        assert_eq!(world.run(rmdir(parent, name)).err(), Some(No::NotFound));
    }
    assert_eq!([world.ls(DirId::ROOT), world.ls(B)], ["b", "f"]);
}

#[test]
fn they_can_be_moved_and_changed_but_not_moved_into_themselves() {
    let mut world = with_lost_directories();
    assert_eq!(world.run(mv(at(DirId::ROOT, "a"), at(D, "a"))).err(), Some(No::IntoItself));
    let change = Change { mode: Some(0o700), ..Change::default() };
    world.run(Op::ChangeDir { dir: Resolved::handle(B), change }).unwrap();
    world.run(mv(at(A, "c"), at(B, "moved"))).unwrap();
    world.make_dir(D, "e", DirId(15));
    assert_eq!([world.ls(A), world.ls(B), world.ls(C), world.ls(D)], ["", "moved", "d", "e"]);
}

#[test]
fn a_directory_whose_move_the_coordinator_has_lost_is_found_under_its_new_name() {
    let mut world = World::new();
    let backup = world.coordinator.state.clone();
    world.run(mv(at(DirId::ROOT, "b"), at(A, "moved"))).unwrap();
    world.make_dir(DirId::ROOT, "b", C);
    world.coordinator.state = backup;
    world.take_over_in(1 << 40);
    world.run(rmdir(DirId::ROOT, "b")).unwrap();
    assert_eq!(world.run(rmdir(DirId::ROOT, "a")).err(), Some(No::NotEmpty));
    world.run(rmdir(A, "moved")).unwrap();
    world.run(rmdir(DirId::ROOT, "a")).unwrap();
}

#[test]
fn a_name_can_be_removed_whose_directory_both_its_shard_and_the_coordinator_have_lost() {
    let mut world = with_lost_directories();
    world.shards[1].state = Default::default();
    world.run(rmdir(DirId::ROOT, "b")).unwrap();
    assert_eq!(world.ls(DirId::ROOT), "a");
}

#[test]
fn a_move_that_the_coordinator_has_lost_lets_no_directory_into_itself() {
    let mut world = World::new();
    let backup = world.coordinator.state.clone();
    let moved = world.run(mv(at(DirId::ROOT, "b"), at(A, "b"))).unwrap();
    world.coordinator.state = backup;
    world.take_over_in(1 << 40);
    let mut to = at(B, "a");
    to.dir = Resolved { id: B, via: vec![A, B], at: moved };
    assert_eq!(world.run(mv(at(DirId::ROOT, "a"), to)).err(), Some(No::IntoItself));
}

// Bug 961 is open.
#[test]
#[should_panic(expected = "it stays listed")]
fn a_second_name_that_a_shard_has_got_back_can_be_removed() {
    let mut world = World::new();
    let backup = world.shards[0].state.clone();
    world.run(mv(at(DirId::ROOT, "a"), at(B, "a"))).unwrap();
    world.run(rmdir(B, "a")).unwrap();
    world.shards[0].state = backup;
    assert_eq!(world.run(rmdir(DirId::ROOT, "a")).err(), None, "it stays listed");
}
