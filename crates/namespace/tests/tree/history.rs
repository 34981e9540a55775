//! Reading the past.

use tidewater_namespace::shard::Command;
use tidewater_protocol::read::{StatDir, When};
use tidewater_protocol::write::{Change, Op};
use tidewater_protocol::{DirId, Entry, FsError, Resolved};

use crate::world::*;

#[test]
fn every_past_state_can_be_listed_by_the_page_until_it_is_pruned() {
    let mut world = World::new();
    let ops = [
        (save(at(A, "m"), file(1)), "m"),
        (save(at(A, "c"), file(2)), "c m"),
        (save(at(A, "x"), file(3)), "c m x"),
        (save(at(A, "d"), file(4)), "c d m x"),
        (save(at(A, "m"), file(5)), "c d m x"),
        (mv(at(A, "c"), at(A, "y")), "d m x y"),
        (Op::Remove { at: at(A, "d") }, "m x y"),
        (mv(at(A, "x"), at(B, "x")), "m y"),
        (save(at(A, "c"), file(6)), "c m y"),
    ];
    let states = ops.map(|(op, names)| (world.run(op).unwrap(), names));
    for (time, names) in states {
        assert_eq!(world.names(A, When::At(time)), Some(Ok(names.into())));
    }
    let id_at = |step: usize| match world.read(&lookup(at(A, "m"), When::At(states[step].0))) {
        Some(Ok(found)) => {
            if let Entry::File(file) = found.entry {
                file.id
            } else {
                panic!()
            }
        }
        other => panic!("{other:?}"),
    };
    assert_eq!([id_at(3), id_at(4)], [file(1), file(5)]);

    world.on_shard(0, Command::Prune(states[5].0));
    assert_eq!(world.names(A, When::At(states[4].0)), Some(Err(FsError::Pruned)));
    assert_eq!(world.names(A, When::At(states[5].0)), Some(Ok(states[5].1.into())));
}

#[test]
fn what_has_not_changed_can_be_read_before_the_history_begins() {
    let mut world = World::new();
    world.run(save(at(A, "same"), file(1))).unwrap();
    let then = When::At(world.run(save(at(A, "gone"), file(2))).unwrap());
    let removed = world.run(Op::Remove { at: at(A, "gone") }).unwrap();
    world.on_shard(0, Command::Prune(removed));
    assert!(matches!(world.read(&lookup(at(A, "same"), then)), Some(Ok(_))));
    assert_eq!(world.read(&lookup(at(A, "gone"), then)), Some(Err(FsError::Pruned)));
    assert_eq!(world.names(A, then), Some(Err(FsError::Pruned)));
}

#[test]
fn it_can_be_read_in_a_directory_that_has_been_touched_since_unless_that_has_other_permissions() {
    let mut world = World::new();
    let then = When::At(world.run(save(at(A, "same"), file(1))).unwrap());
    for (mode, is_read) in [(0o755, true), (0o700, false)] {
        let change = Change { mode: Some(mode), ..Change::default() };
        let changed = world.run(Op::ChangeDir { dir: Resolved::handle(A), change }).unwrap();
        world.on_shard(0, Command::Prune(changed));
        let found = world.read(&lookup(at(A, "same"), then)).unwrap();
        assert_eq!(found.err(), (!is_read).then_some(FsError::Pruned));
        let stat = StatDir { scope: scope(Resolved::handle(A), then) };
        assert_eq!(world.read(&stat), Some(Err(FsError::Pruned)));
    }
}

#[test]
fn a_directory_has_its_old_permissions_and_entries_at_an_old_time() {
    let mut world = World::new();
    let filled = world.run(save(at(A, "f"), file(1))).unwrap();
    let change = Change { mode: Some(0o700), ..Change::default() };
    let closed = world.run(Op::ChangeDir { dir: Resolved::handle(A), change }).unwrap();
    world.run(Op::Remove { at: at(A, "f") }).unwrap();
    let removed =
        world.run(Op::RemoveDir { at: at(DirId::ROOT, "a"), emptied_after: None }).unwrap();

    let mode_at = |time| {
        let stat = StatDir { scope: scope(Resolved::handle(A), When::At(time)) };
        world.read(&stat).unwrap().map(|directory| directory.access.mode)
    };
    assert_eq!(
        [filled, closed, removed].map(mode_at),
        [Ok(0o755), Ok(0o700), Err(FsError::NotFound)]
    );
    assert_eq!(world.names(A, When::At(closed)), Some(Ok("f".into())));
}

#[test]
fn the_mtime_moves_even_when_a_move_settles_behind_a_later_change() {
    let mut world = World::new();
    world.run(save(at(B, "f"), file(1))).unwrap();
    let request = world.request(mv(at(B, "f"), at(A, "f")));
    world.begin(&request);
    world.advance();
    world.shards[0].now.0 += 1000;
    let saved = world.run(save(at(A, "g"), file(2))).unwrap();
    world.finish();
    let stat = world.read(&StatDir { scope: scope(Resolved::handle(A), LATEST) });
    assert!(stat.unwrap().unwrap().times.mtime_ns > saved.0.cast_signed());
}
