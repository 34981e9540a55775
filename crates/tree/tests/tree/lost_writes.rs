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
        Some(No::NotFound)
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
    assert_eq!(
        world
            .run(Op::RemoveDir { at: at(DirId::ROOT, "a"), emptied_after: Default::default() })
            .err(),
        Some(No::NotFound)
    );
}

// Bug 883 is open.
#[test]
#[should_panic(expected = "it stays listed")]
fn a_directory_that_the_coordinator_has_lost_can_be_removed() {
    let mut world = World::new();
    world.roll_back_coordinator();
    world.take_over_in(1 << 40);
    let op = Op::RemoveDir { at: at(DirId::ROOT, "a"), emptied_after: Default::default() };
    assert_eq!(world.run(op).err(), None, "it stays listed");
}
