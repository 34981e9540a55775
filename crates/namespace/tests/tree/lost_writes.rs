//! One replica set has come back from a backup, so the shards and the coordinator disagree.

use tidewater_namespace::coordinator;
use tidewater_protocol::write::{Change, Op};
use tidewater_protocol::{DirId, FsError, Resolved, Time, User};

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
        assert_eq!(world.run(op).err(), Some(FsError::NotFound));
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
        Some(FsError::NotEmpty)
    );
    assert_eq!(world.ls(B), "f");
}

#[test]
fn a_coordinator_that_has_lost_its_log_begins_a_later_leadership_than_the_shards_have_seen() {
    let mut world = World::new();
    world.take_over();
    world.finish();
    world.roll_back_coordinator();
    world.jump_term();
    world.make_dir(DirId::ROOT, "c", DirId(13));
    assert_eq!(world.ls(DirId::ROOT), "a b c");
    world.run(save(at(A, "f"), file(1))).unwrap();
    assert_eq!(world.run(rmdir(DirId::ROOT, "a")).err(), Some(FsError::NotEmpty));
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
    world.jump_term();
    world
}

#[test]
fn directories_that_the_coordinator_has_lost_can_be_removed_once_they_are_empty() {
    let mut world = with_lost_directories();
    world.run(save(at(D, "f"), file(1))).unwrap();
    assert_eq!(world.run(rmdir(C, "d")).err(), Some(FsError::NotEmpty));
    world.run(mv(at(D, "f"), at(B, "f"))).unwrap();
    for (parent, name) in [(C, "d"), (A, "c"), (DirId::ROOT, "a")] {
        world.run(rmdir(parent, name)).unwrap();
        assert_eq!(world.run(rmdir(parent, name)).err(), Some(FsError::NotFound));
    }
    assert_eq!([world.ls(DirId::ROOT), world.ls(B)], ["b", "f"]);
}

#[test]
fn they_can_be_moved_and_changed_but_not_moved_into_themselves() {
    let mut world = with_lost_directories();
    assert_eq!(world.run(mv(at(DirId::ROOT, "a"), at(D, "a"))).err(), Some(FsError::IntoItself));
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
    world.jump_term();
    world.run(rmdir(DirId::ROOT, "b")).unwrap();
    assert_eq!(world.run(rmdir(DirId::ROOT, "a")).err(), Some(FsError::NotEmpty));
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
    world.run(mv(at(DirId::ROOT, "b"), at(A, "b"))).unwrap();
    world.coordinator.state = backup;
    world.jump_term();
    let mut to = at(B, "a");
    assert_eq!(world.run(mv(at(DirId::ROOT, "a"), to.clone())).err(), Some(FsError::IntoItself));
    to.dir = Resolved { id: B, via: vec![A, B], at: world.coordinator.now };
    assert_eq!(world.run(mv(at(DirId::ROOT, "a"), to)).err(), Some(FsError::IntoItself));
}

#[test]
fn a_second_name_that_a_shard_has_got_back_can_be_removed() {
    let mut world = World::new();
    let backup = world.shards[0].state.clone();
    world.run(mv(at(DirId::ROOT, "a"), at(B, "a"))).unwrap();
    world.run(rmdir(B, "a")).unwrap();
    world.shards[0].state = backup;
    assert_eq!(world.run(rmdir(DirId::ROOT, "a")).err(), None, "it stays listed");
}

#[test]
fn the_old_name_of_a_directory_that_was_moved_is_removed_without_what_is_in_it() {
    let mut world = World::new();
    world.make_dir(DirId::ROOT, "c", C);
    world.run(save(at(C, "f"), file(1))).unwrap();
    let backup = world.shards[0].state.clone();
    world.run(mv(at(DirId::ROOT, "c"), at(B, "c"))).unwrap();
    world.shards[0].state = backup;
    world.jump_term();
    world.run(rmdir(DirId::ROOT, "c")).unwrap();
    assert_eq!([world.ls(DirId::ROOT), world.ls(B), world.ls(C)], ["a b", "c", "f"]);
    assert_eq!(world.run(rmdir(B, "c")).err(), Some(FsError::NotEmpty));
}

/// The other name is there, but only in a directory that no name leads to any more.
#[test]
fn but_not_if_it_is_the_only_way_to_them() {
    let mut world = World::new();
    world.make_dir(A, "c", C);
    world.run(save(at(C, "f"), file(1))).unwrap();
    let backup = world.shards[0].state.clone();
    world.make_dir(DirId::ROOT, "new", DirId(15));
    world.run(mv(at(A, "c"), at(DirId(15), "c"))).unwrap();
    world.shards[0].state = backup;
    world.jump_term();
    assert_eq!(world.run(rmdir(A, "c")).err(), Some(FsError::NotEmpty));
    world.run(mv(at(A, "c"), at(B, "c"))).unwrap();
    assert_eq!([world.ls(A), world.ls(B), world.ls(C)], ["", "c", "f"]);
}

/// Both the coordinator and the moved directory's own shard have it where it was.
#[test]
fn no_directory_moves_into_a_place_that_nobody_can_confirm() {
    let mut world = World::new();
    world.make_dir(B, "c", C);
    world.make_dir(B, "d", D);
    let backups = (world.coordinator.state.clone(), world.shards[0].state.clone());
    world.run(mv(at(B, "d"), at(C, "d"))).unwrap();
    (world.coordinator.state, world.shards[0].state) = backups;
    world.jump_term();
    assert_eq!(world.run(mv(at(B, "c"), at(D, "c"))).err(), Some(FsError::NotFound));
    let mut to = at(D, "c");
    to.dir = Resolved { id: D, via: vec![B, C, D], at: world.coordinator.now };
    assert_eq!(world.run(mv(at(B, "c"), to.clone())).err(), Some(FsError::IntoItself));
    to.name = name("a");
    world.run(mv(at(DirId::ROOT, "a"), to)).unwrap();
}

#[test]
fn the_coordinator_resolves_paths_until_it_and_a_shard_differ() {
    let resolved = |world: &World| {
        let found =
            coordinator::resolve(&world.coordinator.state, &User::ROOT, &[name("b")], Time::MAX);
        found.unwrap().value
    };
    let mut world = World::new();
    world.jump_term();
    assert_eq!(resolved(&world), [B]);
    let backup = world.coordinator.state.clone();
    world.run(mv(at(DirId::ROOT, "b"), at(A, "b"))).unwrap();
    world.coordinator.state = backup;
    world.jump_term();
    assert_eq!(resolved(&world), []);
}

#[test]
fn permissions_that_the_coordinator_has_lost_still_keep_others_out() {
    let mut world = World::new();
    let chmod = |mode| Op::ChangeDir {
        dir: Resolved::handle(B),
        change: Change { mode: Some(mode), ..Change::default() },
    };
    world.run(chmod(0o777)).unwrap();
    let backup = world.coordinator.state.clone();
    world.run(chmod(0o755)).unwrap();
    world.coordinator.state = backup;
    world.jump_term();
    let mut request = world.request(Op::MakeDir { at: at(B, "d"), mode: 0o755 });
    request.user = User { uid: 7, gid: 7, groups: Vec::new() };
    assert_eq!(world.send(&request).unwrap().value, Err(FsError::AccessDenied));
}
