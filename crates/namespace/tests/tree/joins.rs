//! Files that share the records of others: the bytes last exactly as long as some file has them.

use tidewater_namespace::shard::Command;
use tidewater_protocol::upkeep::Task;
use tidewater_protocol::write::{NewContents, NewFile, Onto, Op};
use tidewater_protocol::{DirId, Extent, FsError, Stored, Time};

use crate::world::*;

/// The size of each file that [`save`] makes.
const SIZE: u64 = 5000;

fn join_sized(dir: DirId, name: &str, number: u64, parts: &[u64], size: u64) -> Op {
    let extents = parts.iter().map(|&part| Extent::Stored(file(part), Stored::of_size(size)));
    let file = NewFile::new(file(number), NewContents::Joined(extents.collect()));
    Op::Save { at: at(dir, name), file, onto: Onto::Nothing }
}

fn join(dir: DirId, name: &str, number: u64, parts: &[u64]) -> Op {
    join_sized(dir, name, number, parts, SIZE)
}

/// Which of the files 1 and 2 have their records, once all has been purged that can be.
fn kept(world: &mut World) -> [bool; 2] {
    for _ in 0..3 {
        world.on_shard(1, Command::Prune(Time::MAX));
        let relayed = world.shard(1).files().unrelayed(&world.shards[1].state).unwrap();
        // A purge is relayed again in each round, as it may be.
        world.on_shard(0, Command::Upkeep(Task::Purge(relayed)));
        world.on_shard(0, Command::Prune(Time::MAX));
    }
    [1, 2].map(|it| {
        world.shard(0).files().layout(&world.shards[0].state, file(it)).unwrap().is_some()
    })
}

#[test]
fn a_record_lasts_until_its_owner_and_all_who_share_it_have_gone_in_any_order() {
    let files = [(B, "owner"), (A, "twice"), (B, "both")];
    for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        let mut world = World::new();
        world.run(save(at(B, "owner"), file(1))).unwrap();
        world.run(save(at(A, "other"), file(2))).unwrap();
        world.run(join(A, "twice", 3, &[1, 1])).unwrap();
        world.run(join(B, "both", 4, &[2, 1])).unwrap();
        for (step, (dir, name)) in order.map(|it| files[it]).into_iter().enumerate() {
            world.run(Op::Remove { at: at(dir, name) }).unwrap();
            assert_eq!(kept(&mut world), [step < 2, true], "{order:?}");
        }
    }
}

#[test]
fn a_record_is_not_purged_between_the_vote_on_a_join_and_its_settle() {
    for is_taken in [false, true] {
        let mut world = World::new();
        world.run(save(at(A, "part"), file(1))).unwrap();
        if is_taken {
            world.run(save(at(B, "whole"), file(2))).unwrap();
        }
        world.run(Op::Remove { at: at(A, "part") }).unwrap();
        let request = world.request(join(B, "whole", 3, &[1]));
        world.begin(&request);
        world.advance();
        assert_eq!(kept(&mut world), [true, is_taken]);
        world.finish();
        assert_eq!(kept(&mut world), [!is_taken, is_taken], "a join that is refused keeps nothing");
    }
}

#[test]
fn only_records_that_are_there_with_their_true_size_can_be_joined() {
    let mut world = World::new();
    world.run(save(at(A, "part"), file(1))).unwrap();
    for dir in [A, B] {
        assert_eq!(world.run(join(dir, "whole", 3, &[1, 2])), Err(FsError::Fenced));
        for size in [0, SIZE + 1, u64::MAX] {
            assert_eq!(
                world.run(join_sized(dir, "whole", 3, &[1, 1], size)),
                Err(FsError::Invalid)
            );
        }
    }
    world.run(Op::Remove { at: at(A, "part") }).unwrap();
    assert_eq!(kept(&mut world), [false, false]);
}

/// Saves file 2 with a record of its own, as these extents.
fn patch(dir: DirId, extents: Vec<Extent>) -> Op {
    let mut op = save(at(dir, "patched"), file(2));
    let Op::Save { file, .. } = &mut op else { unreachable!() };
    file.contents = NewContents::Patched(file.layout().unwrap().clone(), extents);
    op
}

fn slice(number: u64, size: u64, start: u64, len: u64) -> Extent {
    Extent::Slice { id: file(number), stored: Stored::of_size(size), start, len }
}

#[test]
fn a_patched_file_keeps_its_own_record_and_the_earlier_one_until_it_goes() {
    for dir in [A, B] {
        let mut world = World::new();
        world.run(save(at(A, "base"), file(1))).unwrap();
        let extents = [1, 2, 1, 2].map(|number| slice(number, SIZE, 10, 100));
        world.run(patch(dir, extents.into())).unwrap();
        world.run(Op::Remove { at: at(A, "base") }).unwrap();
        assert_eq!(kept(&mut world), [true, true]);
        world.run(Op::Remove { at: at(dir, "patched") }).unwrap();
        assert_eq!(kept(&mut world), [false, false]);
    }
}

#[test]
fn slices_must_lie_within_their_records_and_holes_are_bounded() {
    let mut world = World::new();
    world.run(save(at(A, "base"), file(1))).unwrap();
    let own = || slice(2, SIZE, 0, SIZE);
    for (extents, refusal) in [
        (vec![slice(1, SIZE, 0, 1)], FsError::Invalid),
        (vec![slice(2, SIZE + 1, 0, SIZE + 1)], FsError::Invalid),
        (vec![own(), slice(1, SIZE, 1, SIZE)], FsError::Invalid),
        (vec![own(), slice(1, SIZE, u64::MAX, 2)], FsError::Invalid),
        (vec![own(), slice(1, SIZE, 0, 0)], FsError::Invalid),
        (vec![own(), slice(1, SIZE, 0, 1), slice(1, u64::MAX, 0, u64::MAX)], FsError::Invalid),
        (vec![own(), slice(3, SIZE, 0, 1)], FsError::Fenced),
        (vec![own(), Extent::Hole(0)], FsError::Invalid),
        (vec![own(), Extent::Hole(u64::MAX), Extent::Hole(2)], FsError::TooLarge),
    ] {
        for dir in [A, B] {
            let request = world.request(patch(dir, extents.clone()));
            let valid = tidewater_namespace::validate(&request, &world.map);
            assert_eq!(valid.and_then(|()| world.run(request.op)), Err(refusal), "{extents:?}");
        }
    }
}
