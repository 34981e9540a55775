//! A false condition gives the same error on a shard as in a transaction, and has a fixed rank among the other errors.

use tidewater_protocol::format::Level;
use tidewater_protocol::lease::{Lease, Leased};
use tidewater_protocol::write::{
    Change, Condition, Detour, DirCondition, Mutate, NewContents, NewFile, Onto, Op,
};
use tidewater_protocol::{DirId, FsError, Inode, LeaseId, Resolved, Time, User};

use crate::world::*;

#[test]
fn shards_and_the_coordinator_find_the_same_error_first() {
    let stale = || Condition::Path(Detour::Entry(at(A, "f"), Time::ZERO));
    let lost = || Condition::Holds(Lease { on: Leased::File(Inode::of(file(1))), id: LeaseId(1) });
    let vacant = || Condition::Dir(DirCondition::Vacant(A, name("f"), Time::ZERO));
    let same = |number| Condition::SameFile(Inode::of(file(number)).number());
    let touch = |at| Op::ChangeFile { at, change: Change::default(), stream_end: None };
    let put =
        |onto| Op::Save { at: at(A, "f"), file: NewFile::new(file(3), NewContents::EMPTY), onto };
    let (root, other) = (|| User::ROOT, || User { uid: 7, gid: 7, ..User::ROOT });
    for to_coordinator in [false, true] {
        for (user, op, conditions, expected) in [
            (other(), put(Onto::Nothing), vec![vacant(), lost(), stale()], Err(FsError::StalePath)),
            (other(), put(Onto::Nothing), vec![vacant(), lost()], Err(FsError::AccessDenied)),
            (root(), put(Onto::Nothing), vec![vacant(), lost()], Err(FsError::LeaseLost)),
            (root(), put(Onto::Nothing), vec![vacant()], Err(FsError::Exists)),
            (root(), put(Onto::Replace), vec![vacant()], Err(FsError::Outdated)),
            (root(), put(Onto::Replace), vec![], Ok(())),
            (root(), touch(at(A, "f")), vec![Condition::NotSymlink, same(1)], Ok(())),
            (root(), touch(at(A, "f")), vec![same(2)], Err(FsError::NotFound)),
            (root(), touch(at(A, "link")), vec![Condition::NotSymlink], Err(FsError::NotFound)),
            (root(), touch(at(A, "link")), vec![same(2)], Ok(())),
            (root(), touch(at(DirId::ROOT, "a")), vec![same(1)], Err(FsError::NotFound)),
            (
                root(),
                touch(at(DirId::ROOT, "a")),
                vec![Condition::NotSymlink],
                Err(FsError::IsDirectory),
            ),
        ] {
            let mut world = World::new();
            world.shards.iter_mut().chain([&mut world.coordinator]).for_each(|it| {
                tidewater_namespace::level::raise(&mut it.state, Level::NEWEST);
            });
            let link = NewFile::new(file(2), NewContents::Symlink("f".into()));
            let change = Change { mode: Some(0o700), ..Change::default() };
            world.run(save(at(A, "f"), file(1))).unwrap();
            world.run(Op::Save { at: at(A, "link"), file: link, onto: Onto::Nothing }).unwrap();
            world.run(Op::ChangeDir { dir: Resolved::handle(A), change }).unwrap();

            let request = Mutate { user, conditions, to_coordinator, ..world.request(op) };
            assert_eq!(tidewater_namespace::validate(&request, &world.map), Ok(()));
            assert_eq!(world.send(&request).unwrap().value.map(drop), expected, "{request:?}");
        }
    }
}

#[test]
fn a_condition_that_its_operation_does_not_lock_is_invalid() {
    let mut world = World::new();
    let inode = Inode::of(file(1));
    for condition in [
        Condition::LastRemoved(Time::ZERO),
        Condition::Holds(Lease { on: Leased::File(inode), id: LeaseId(1) }),
        Condition::NotSymlink,
        Condition::SameFile(inode.number()),
        Condition::Dir(DirCondition::NoQuota(A)),
    ] {
        let request = world.request(Op::Remove { at: at(A, "f") });
        let request = Mutate { conditions: vec![condition], ..request };
        assert_eq!(tidewater_namespace::validate(&request, &world.map), Err(FsError::Invalid));
    }
}
