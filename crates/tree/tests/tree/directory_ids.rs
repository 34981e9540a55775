//! What the coordinator keeps of directories that are gone.

use tidewater_protocol::read::Found;
use tidewater_protocol::write::{HORIZON, Op};
use tidewater_protocol::{DirId, Entry};
use tidewater_tree::coordinator::Command;

use crate::world::{A, B, LATEST, World, at, lookup, mv};

fn make(world: &mut World, name: &str, wanted: DirId) -> DirId {
    world.make_dir(A, name, wanted);
    match world.read(&lookup(at(A, name), LATEST)) {
        Some(Ok(Found { entry: Entry::Directory(id), .. })) => id,
        other => panic!("{other:?}"),
    }
}

#[test]
fn an_id_is_not_used_again_until_its_removal_is_forgotten() {
    let (mut world, id) = (World::new(), DirId(100));
    assert_eq!(make(&mut world, "first", id), id);
    let removed = world.run(Op::RemoveDir { at: at(A, "first") }).unwrap();
    world.on_coordinator(Command::ForgetRemoved(removed.previous()));
    assert_ne!(make(&mut world, "second", id), id);
    world.on_coordinator(Command::ForgetRemoved(removed));
    assert_eq!(make(&mut world, "third", id), id);
}

#[test]
fn directories_that_are_made_moved_and_removed_leave_no_rows_in_the_end() {
    let mut world = World::new();
    let mut rows_after = |numbers: std::ops::Range<u64>| {
        for number in numbers {
            let name = number.to_string();
            make(&mut world, &name, DirId(100 + number));
            world.run(mv(at(A, &name), at(B, "moved"))).unwrap();
        }
        let removed = world.run(Op::RemoveDir { at: at(B, "moved") }).unwrap();
        world.coordinator.now = removed + HORIZON * 2;
        world.shards.iter_mut().for_each(|shard| shard.now = removed + HORIZON * 2);
        world.on_coordinator(Command::Prune);
        world.on_coordinator(Command::ForgetRemoved(removed));
        world.coordinator.state.rows()
    };
    assert_eq!(rows_after(0..1), rows_after(1..10));
}
